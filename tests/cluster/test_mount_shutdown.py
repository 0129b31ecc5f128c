"""The end of a mount saves its accepted writes, releases its locks and reports a loss."""

import contextlib
import errno
import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import RECORD_SIZE, expect_errno, run_seamfs, start_mount_process, wait_until
from test_mount_command import find_session

RECORD = b"r" * RECORD_SIZE
PAUSING_WRITER = """
import os, signal, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"record")
os.kill(int(sys.argv[2]), signal.SIGSTOP)
print("paused", flush=True)
input()
try:
    os.close(descriptor)
except OSError as error:
    print(error.errno)
"""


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


def evict_mount(cluster, node_name):
    """Returns the ended session."""
    session = find_session(cluster, node_name)["session"]
    run_seamfs("evict", cluster.admin_file, session)
    return session


def wait_for_new_session(cluster, node_name, old_session):
    wait_until(lambda: (new := find_session(cluster, node_name)) and new["session"] != old_session)


def test_mount_that_has_lost_a_write_exits_with_an_error(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    other_mount = private_cluster.mount()
    for name in "abcde":  # On a busy machine, the write-back can precede the pause.
        options = ["-o", f"node_name={name}"]
        with start_mount_process(private_cluster, tmp_path, options=options) as process:
            # A child of this process would wait for the paused mount to close an inherited file.
            command = [sys.executable, "-c", PAUSING_WRITER, tmp_path / name, str(process.pid)]
            writer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            try:
                assert writer.stdout.readline() == b"paused\n"
                session = evict_mount(private_cluster, name)
                is_lost = (other_mount / name).read_bytes() == b""
            finally:
                process.send_signal(signal.SIGCONT)
            wait_for_new_session(private_cluster, name, session)
            assert int(writer.communicate(b"\n")[0]) == errno.EIO
            if not is_lost:
                continue
            (tmp_path / "next").write_bytes(RECORD)
            subprocess.run(["fusermount3", "-uz", tmp_path], check=True)
            assert process.wait(30) == 1
            assert (other_mount / name).read_bytes() == b""
            return
    pytest.fail("each write was saved before the eviction")


def test_reader_of_an_ended_session_is_no_loss(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    with start_mount_process(private_cluster, tmp_path, options=["-o", "node_name=a"]) as process:
        descriptor = os.open(tmp_path / "file", os.O_RDONLY | os.O_CREAT)
        wait_for_new_session(private_cluster, "a", evict_mount(private_cluster, "a"))
        process.terminate()
        status = process.wait(30)
        close_descriptor(descriptor)
    assert status == 0


def test_closed_write_once_conflict_is_a_loss(cluster, directories, unique_name, tmp_path):
    run_seamfs("protect", cluster.client_file, unique_name, "--write-once")
    (directories[0] / "file").write_bytes(RECORD)
    with start_mount_process(cluster, tmp_path) as process:
        descriptor = os.open(tmp_path / unique_name / "file", os.O_WRONLY)
        os.write(descriptor, bytes(2 * RECORD_SIZE))
        with expect_errno(errno.EPERM):
            os.close(descriptor)
        time.sleep(0.5)  # RELEASE is asynchronous, and an open handle has its own report.
        process.terminate()
        assert process.wait(30) == 1
