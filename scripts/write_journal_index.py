#!/usr/bin/env python3
"""Rewrites the list in journal/README.md from the titles of the journal's files."""

import itertools
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parents[1] / "journal"
SECTION_ORDER = ("decisions", "measurements", "bugs")


def main() -> None:
    index_path = JOURNAL_DIRECTORY / "README.md"
    lines = [index_path.read_text().partition("\n## ")[0].rstrip()]
    paths = sorted(
        (path.relative_to(JOURNAL_DIRECTORY) for path in JOURNAL_DIRECTORY.glob("*/**/*.md")),
        key=lambda path: (SECTION_ORDER.index(path.parts[0]), path.parts),
    )
    for directory, section_paths in itertools.groupby(paths, key=lambda path: path.parent):
        lines.append(f"\n## {': '.join(directory.parts).capitalize()}\n")
        for path in section_paths:
            title = (JOURNAL_DIRECTORY / path).read_text().partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{title}]({path})")
    index_path.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
