"""Expected failures for the open issues of docs/known-issues.md.

A fix removes its test's mark, and replaces require_within_timeout() with wait_until(), whose
timeout suits a loaded machine.
"""

import os
import time

import pytest

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="injecting the fault needs root")


class KnownIssueError(Exception):
    """Only the assertion that an open issue violates raises this."""


def expect_known_issue(reason, is_strict=True):
    return pytest.mark.xfail(raises=KnownIssueError, reason=reason, strict=is_strict)


def require_condition(condition, message):
    if not condition:
        raise KnownIssueError(message)


def require_within_timeout(condition, message, timeout=20):
    """Raises KnownIssueError unless `condition()` becomes true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        require_condition(time.monotonic() < deadline, f"{message} after {timeout} s")
        time.sleep(0.5)
