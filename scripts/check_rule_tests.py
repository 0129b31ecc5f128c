#!/usr/bin/env python3
"""Fails if src/ has a SEAMFS_RULE name that no test disables."""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
RULE_SEARCH_FILE = REPOSITORY / "tests/simulation/runner/CMakeLists.txt"


def find_matches(directory: str, pattern: str) -> set[str]:
    """Searches the C++ code below `directory`, without its comments."""
    paths = (path for path in (REPOSITORY / directory).rglob("*") if path.suffix in (".cc", ".h"))
    texts = (re.sub(r"//.*", "", path.read_text()) for path in paths)
    return {match for text in texts for match in re.findall(pattern, text)}


def main() -> int:
    rules = find_matches("src", r'SEAMFS_RULE\(\s*"([^"]+)"\s*\)')
    disabled_rules = find_matches("tests", r'"([\w.]+)"')
    disabled_rules.update(
        re.findall(r"([\w.]+):", re.sub(r"#.*", "", RULE_SEARCH_FILE.read_text()))
    )
    for path in (REPOSITORY / "tests").rglob("CMakeLists.txt"):
        disabled_rules.update(re.findall(r"^seamfs_add_rule_test\((\S+)", path.read_text(), re.M))
    for rule in sorted(rules - disabled_rules):
        print(f'src: error: no test disables SEAMFS_RULE("{rule}")')
    return 0 if rules <= disabled_rules else 1


if __name__ == "__main__":
    sys.exit(main())
