"""Page reads beside calls that hold the inode lock. Hold points in the mount force each race."""

import contextlib
import errno
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from mount_calls import Caller
from test_mount_appends import get_cached_size, run_mount_process

INITIAL_SIZE = 10_000
PAGE_READ_TIMEOUT_SECONDS = 10


class HoldPoints:
    """Controls wait_at_hold_point() of one mount process."""

    def __init__(self, directory):
        self._directory = directory

    def start_call(self, name, pool, *call):
        """Returns the future of `call` once the mount waits at the hold point `name`."""
        (self._directory / name).touch()
        result = pool.submit(*call)
        wait_until((self._directory / f"{name}.held").exists)
        return result

    def release(self, *names):
        for name in names:
            (self._directory / f"{name}.held").unlink()

    def release_all(self):
        for path in self._directory.iterdir():
            path.unlink()


@pytest.fixture
def race(cluster, descriptors, unique_name, tmp_path_factory, monkeypatch):
    """Hold points, a thread pool and a Caller, for the file of `descriptors` on a new mount."""
    hold_directory, mount = (tmp_path_factory.mktemp(name) for name in ("hold", "mount"))
    os.pwritev(descriptors[0], [b"f" * INITIAL_SIZE], 0, os.RWF_DSYNC)
    monkeypatch.setenv("SEAMFS_HOLD_DIRECTORY", str(hold_directory))
    with contextlib.ExitStack() as stack:
        stack.enter_context(run_mount_process(cluster, mount))
        caller = stack.enter_context(Caller(mount / unique_name / "file", is_traceable=True))
        pool = stack.enter_context(ThreadPoolExecutor(3))
        hold_points = HoldPoints(hold_directory)
        stack.callback(hold_points.release_all)
        yield hold_points, pool, caller


def test_page_read_succeeds_beside_a_truncate_that_waits_for_its_page(race, descriptors):
    """The READ needs a smaller cached size, which only the reply to the SETATTR can set."""
    hold_points, pool, caller = race
    truncation = hold_points.start_call("setattr", pool, os.ftruncate, caller.descriptor, 6000)
    os.ftruncate(descriptors[0], 5000)
    content = hold_points.start_call("ignored_lookup", pool, caller.read_splice, 8192, 4096)
    start_time = time.monotonic()
    hold_points.release("setattr", "ignored_lookup")
    assert content.result() == b"f" * 904 + bytes(1000)
    truncation.result()
    assert time.monotonic() - start_time < PAGE_READ_TIMEOUT_SECONDS


def test_page_read_ends_beside_an_outdated_reply_to_a_truncate(race, descriptors):
    """The kernel applies a size above the end of the file, and then waits for the READ's page."""
    hold_points, pool, caller = race
    call = (os.ftruncate, caller.descriptor, 9000)
    truncation = hold_points.start_call("setattr_reply", pool, *call)
    os.ftruncate(descriptors[0], 5000)
    content = hold_points.start_call("page_read", pool, caller.read_splice, 8192, 4096)
    hold_points.release("setattr_reply")
    wait_until(lambda: get_cached_size(caller.descriptor) < INITIAL_SIZE)
    start_time = time.monotonic()
    hold_points.release("page_read")
    if error := content.exception():  # Its own READ has taken the page again after the read-ahead.
        assert error.errno == errno.ESTALE
    else:
        assert content.result() == b"f" * 904
    truncation.result()
    assert time.monotonic() - start_time < PAGE_READ_TIMEOUT_SECONDS


@pytest.mark.parametrize("hold_point", ["write", "page_read"])
def test_splice_beside_an_append_at_an_outdated_size_returns_no_zeros(
    race, descriptors, hold_point
):
    """The READ has locked the page at which the kernel places the append."""
    hold_points, pool, caller = race
    fcntl.fcntl(caller.descriptor, fcntl.F_SETFL, os.O_APPEND)
    append = hold_points.start_call("write", pool, os.write, caller.descriptor, b"+")
    os.ftruncate(descriptors[0], 9000)
    content = hold_points.start_call("page_read", pool, caller.read_splice, 4096, 8192)
    hold_points.release(hold_point, *({"write", "page_read"} - {hold_point}))
    assert content.result() == b"f" * 808
    assert append.result() == 1
    assert caller.read_splice(4096, 8192) == b"f" * 808
