"""Checks that the sources avoid the constructs that abort on, or replace, invalid UTF-8."""

import re
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


@pytest.mark.parametrize(
    ("pattern", "example", "replacement"),
    [
        (r"\{\w*:(?:[^{}\s]|\{\w*\})*\?\}", '"{:<14?}"', "quote_bytes()"),
        (r"error_handler_t::", "Json::error_handler_t::replace", "format_json()"),
    ],
)
def test_sources_do_not_assume_valid_utf8(pattern, example, replacement):
    assert re.search(pattern, example)
    paths = [
        path
        for directory in ("src", "tests", "bench", "examples")
        for path in (REPOSITORY_DIRECTORY / directory).rglob("*")
        if path.suffix in (".cc", ".h", ".proto")
    ]
    assert paths
    violations = [
        f"{path.relative_to(REPOSITORY_DIRECTORY)}:{line_number}: use {replacement}"
        for path in paths
        for line_number, line in enumerate(path.read_text("utf-8").splitlines(), 1)
        if re.search(pattern, line)
    ]
    assert not violations, "\n".join(violations)
