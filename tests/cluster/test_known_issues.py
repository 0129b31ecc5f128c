"""Open bugs. Each test asserts the correct behavior, and can pass by timing or by the kernel."""

import contextlib
import ctypes
import fcntl
import functools
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from local_cluster import RECORD_SIZE, start_mount_process
from mount_calls import repeat_in_background

MIB = 1 << 20
RECORD = b"r" * RECORD_SIZE


@pytest.mark.xfail(raises=AssertionError, reason="syncfs saves nothing on a default mount")
def test_syncfs_saves_accepted_writes(private_cluster, unique_name, tmp_path):
    private_cluster.start()
    with start_mount_process(private_cluster, tmp_path) as process:
        file = (tmp_path / unique_name).open("wb", 0)
        with contextlib.suppress(OSError), file:  # close() fails without the mount process.
            file.write(RECORD)
            ctypes.CDLL(None).syncfs(file.fileno())
            process.kill()
            process.wait()
    assert len((private_cluster.mount() / unique_name).read_bytes()) == RECORD_SIZE


@pytest.mark.xfail(raises=AssertionError, reason="an untraced RWF_APPEND uses a stale size")
def test_untraced_append_follows_a_remote_record(untraced_mounts, descriptors, unique_name):
    with open(os.open(untraced_mounts[0] / unique_name / "file", os.O_WRONLY), "wb") as file:
        os.pwrite(descriptors[1], RECORD, RECORD_SIZE)
        os.fsync(descriptors[1])
        with contextlib.suppress(OSError):
            os.pwritev(file.fileno(), [b"a" * RECORD_SIZE], 0, os.RWF_APPEND)
    assert os.pread(descriptors[1], 1, 0) == b"\0"


@pytest.mark.xfail(raises=AssertionError, reason="sendfile ends at a stale size")
def test_sendfile_sees_remote_growth(descriptors, tmp_path):
    os.pwrite(descriptors[1], RECORD, 0)
    os.fsync(descriptors[1])
    with (tmp_path / "copy").open("wb") as copy:
        assert os.sendfile(copy.fileno(), descriptors[0], 0, RECORD_SIZE) == RECORD_SIZE


@pytest.mark.xfail(strict=False, reason="a SETATTR and a READ deadlock")
def test_truncate_does_not_await_the_timeout_of_a_page_read(descriptors):
    def change_size(descriptor):
        offset, start_time = random.randrange(900_000, 1_200_000), time.monotonic()
        if random.random() < 0.4:
            os.ftruncate(descriptor, random.choice([offset, 3 * MIB]))
        else:
            os.pwrite(descriptor, b"x" * 300, offset)
        assert time.monotonic() - start_time < 10  # The timeout of a short page read.
        time.sleep(random.uniform(0, 0.006))

    def read_pages():
        with contextlib.suppress(OSError), open(os.devnull, "wb") as sink:  # That timeout's ESTALE.
            os.sendfile(sink.fileno(), descriptors[0], random.randrange(900_000, 1_200_000), 50_000)

    changes = [functools.partial(change_size, descriptor) for descriptor in descriptors[:2]]
    with repeat_in_background(read_pages, *changes):
        time.sleep(5)


PAGE_READER = """
import os, sys
source, sink = os.open(sys.argv[1], os.O_RDWR), os.open(os.devnull, os.O_WRONLY)
while True:
    os.sendfile(sink, source, 0, 1 << 20)
    os.pwrite(source, b"x", 0)
"""


def stop_during_a_blocked_notification(process):
    """Stops `process` while one of its threads waits for a locked page. Skips after 20 s."""
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has exited.
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                is_blocked = "\nState:\tD" in (thread / "status").read_text()
                if is_blocked and "fuse_reverse_inval_inode" in (thread / "stack").read_text():
                    return
        process.send_signal(signal.SIGCONT)
        time.sleep(0.01)
    pytest.skip("no notification was blocked")


@pytest.mark.skipif(os.geteuid() != 0, reason="kernel stacks and a forced unmount need root")
@pytest.mark.xfail(
    raises=subprocess.TimeoutExpired,
    strict=False,
    reason="a blocked notification prevents the exit",
)
def test_mount_that_is_killed_while_it_drops_pages_exits(private_cluster, tmp_path):
    private_cluster.start()
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(start_mount_process(private_cluster, tmp_path))
        (tmp_path / "file").write_bytes(bytes(MIB))
        for _ in range(4):
            command = [sys.executable, "-c", PAGE_READER, tmp_path / "file"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        stack.callback(subprocess.run, ["umount", "-cfl", tmp_path], check=True)
        stop_during_a_blocked_notification(process)
        process.kill()
        process.wait(5)


@pytest.fixture
def child_descriptors(directories):
    """The new subdirectory "child" of `directories`, open on two mounts."""
    (directories[0] / "child").mkdir()
    opened = [os.open(directory / "child", os.O_RDONLY) for directory in directories[:2]]
    yield opened
    for descriptor in opened:
        os.close(descriptor)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the kernel locks locally")
def test_flock_of_a_directory_excludes_another_node(child_descriptors):
    fcntl.flock(child_descriptors[0], fcntl.LOCK_EX)
    with pytest.raises(BlockingIOError):
        fcntl.flock(child_descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
