"""Checks that every relative link in the Markdown files names an existing file and heading."""

import re
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def read_without_code_blocks(page_path):
    return re.sub(r"^ *```.*?^ *```", "", page_path.read_text("utf-8"), flags=re.M | re.S)


def list_anchors(page_path):
    """Returns the anchors that GitHub derives from the headings of page_path."""
    headings = re.findall(r"^#+ (.+)$", read_without_code_blocks(page_path), flags=re.M)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(page_path):
    broken_links = []
    for link in re.findall(r"\]\(([^):\s]+)\)", read_without_code_blocks(page_path)):
        relative_path, _, anchor = link.partition("#")
        target_path = page_path.parent / relative_path if relative_path else page_path
        if not target_path.exists() or (anchor and anchor not in list_anchors(target_path)):
            broken_links.append(link)
    return broken_links


def test_missing_files_and_headings_are_detected(tmp_path):
    page_path = tmp_path / "page.md"
    page_path.write_text(
        "# Why is `fsync` slow?\n"
        "```sh\n# comment\n```\n"
        "[a](#why-is-fsync-slow) [b](page.md#comment) [c](missing.md) [d](https://example.org/)\n"
    )
    assert find_broken_links(page_path) == ["page.md#comment", "missing.md"]


def test_all_relative_links_resolve():
    page_paths = [*REPOSITORY_DIRECTORY.glob("*.md"), *REPOSITORY_DIRECTORY.glob("docs/**/*.md")]
    assert REPOSITORY_DIRECTORY / "README.md" in page_paths
    broken_links = [
        f"{page_path.relative_to(REPOSITORY_DIRECTORY)}: {link}"
        for page_path in page_paths
        for link in find_broken_links(page_path)
    ]
    assert not broken_links, "\n".join(broken_links)
