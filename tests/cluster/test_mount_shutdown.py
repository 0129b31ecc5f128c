"""The end of a mount saves its accepted writes, releases its locks and reports a loss."""

import contextlib
import errno
import fcntl
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import RECORD_SIZE, expect_errno, run_seamfs, start_mount_process, wait_until
from test_mount_command import find_session

RECORD = b"r" * RECORD_SIZE


def close_descriptor(descriptor):
    """Ignores the error of a mount that has ended."""
    with contextlib.suppress(OSError):
        os.close(descriptor)


@pytest.mark.skipif(os.geteuid() != 0, reason="umount -f needs root")
def test_forced_unmount_beside_a_lock_waiter_saves_and_unlocks(
    cluster, descriptors, unique_name, tmp_path
):
    with (
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor(1) as pool,
        start_mount_process(cluster, tmp_path) as process,
    ):
        holder, waiter = (os.open(tmp_path / unique_name / "file", os.O_RDWR) for _ in range(2))
        for descriptor in (holder, waiter):
            stack.callback(close_descriptor, descriptor)
        fcntl.flock(holder, fcntl.LOCK_EX)
        result = pool.submit(fcntl.flock, waiter, fcntl.LOCK_EX)
        with pytest.raises(TimeoutError):
            result.result(timeout=1)
        os.write(holder, RECORD)
        subprocess.run(["umount", "-f", tmp_path], check=False, capture_output=True)  # EBUSY.
        assert process.wait(30) == 0
    fcntl.flock(descriptors[0], fcntl.LOCK_EX)
    assert os.pread(descriptors[0], 2 * RECORD_SIZE, 0) == RECORD


def test_mount_that_has_lost_a_write_exits_with_an_error(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    with start_mount_process(private_cluster, tmp_path, options=["-o", "node_name=a"]) as process:
        descriptor = os.open(tmp_path / "file", os.O_WRONLY | os.O_CREAT)
        session = find_session(private_cluster, "a")["session"]
        run_seamfs("evict", private_cluster.admin_file, session)
        wait_until(
            lambda: (new := find_session(private_cluster, "a")) and new["session"] != session
        )
        with expect_errno(errno.EIO):
            os.close(descriptor)
        (tmp_path / "next").write_bytes(RECORD)
        subprocess.run(["fusermount3", "-uz", tmp_path], check=True)
        assert process.wait(30) == 1
