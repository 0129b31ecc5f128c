"""Calls that the kernel answers without a request. docs/mount.md lists them as limits.

Each test asserts the ideal behavior, and is expected to fail with the known symptom only.
"""

import contextlib
import fcntl
import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from local_cluster import RECORD_SIZE, pause_processes, start_mount_process
from test_mount_appends import run_mount_process
from test_mount_file_handles import get_file_handle, open_file_handle

RECORD = b"r" * RECORD_SIZE


class KernelLimitError(Exception):
    """The known symptom of a limit."""


def expect_limit(reason):
    return pytest.mark.xfail(strict=True, raises=KernelLimitError, reason=reason)


@expect_limit("WRITE has no flag for RWF_APPEND")
def test_untraced_append_follows_a_remote_record(untraced_mounts, descriptors, unique_name):
    appended = b"a" * RECORD_SIZE
    with open(os.open(untraced_mounts[0] / unique_name / "file", os.O_WRONLY), "wb") as file:
        os.pwrite(descriptors[1], RECORD, RECORD_SIZE)
        os.fsync(descriptors[1])
        assert os.pwritev(file.fileno(), [appended], 0, os.RWF_APPEND) == RECORD_SIZE
    content = os.pread(descriptors[1], 4 * RECORD_SIZE, 0)
    if content == appended + RECORD:
        raise KernelLimitError("the append has filled the hole at offset 0")
    assert content == bytes(RECORD_SIZE) + RECORD + appended


@expect_limit("sendfile ends at the cached size")
def test_sendfile_sees_remote_growth(cluster, descriptors, unique_name, tmp_path):
    """The pause excludes the periodic refresh."""
    with (
        run_mount_process(cluster, tmp_path) as process,
        open(tmp_path / unique_name / "file", "rb") as source,
        open(os.devnull, "wb") as sink,
        ThreadPoolExecutor(1) as pool,
        pause_processes([process.pid]),
    ):
        os.pwritev(descriptors[1], [RECORD], 0, os.RWF_DSYNC)
        byte_count = pool.submit(os.sendfile, sink.fileno(), source.fileno(), 0, RECORD_SIZE)
        wait([byte_count], timeout=60)
    if byte_count.result() == 0:
        raise KernelLimitError("sendfile has returned 0 without a request")
    assert byte_count.result() == RECORD_SIZE


@expect_limit("the handle of every mount's root has the node ID 1")
def test_handle_of_a_subdirectory_root_opens_that_directory(
    cluster, mounts, directories, unique_name, tmp_path
):
    with start_mount_process(
        cluster, tmp_path, options=["-o", f"subdirectory={unique_name}"]
    ) as process:
        handle = get_file_handle(tmp_path)
        process.terminate()
        process.wait()
    with open_file_handle(mounts[0], handle) as descriptor:
        inode = os.fstat(descriptor).st_ino
    if inode == mounts[0].stat().st_ino:
        raise KernelLimitError("the handle has opened the other mount's root")
    assert inode == directories[0].stat().st_ino


@expect_limit("fuse_dir_operations has no flock")
def test_flock_of_a_directory_excludes_another_node(directories):
    with contextlib.ExitStack() as stack:
        first, second = (os.open(directory, os.O_RDONLY) for directory in directories[:2])
        for descriptor in (first, second):
            stack.callback(os.close, descriptor)
        fcntl.flock(first, fcntl.LOCK_EX)
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            raise KernelLimitError("two mounts hold an exclusive lock")
