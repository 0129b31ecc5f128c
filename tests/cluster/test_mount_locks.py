"""O_APPEND, fcntl and flock across mounts."""

import contextlib
import errno
import fcntl
import os
import signal
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from local_cluster import RECORD_SIZE, SEAMFS, expect_errno, wait_until

FLOCK_FORMAT = "hhqqi4x"
LOCK_FUNCTIONS = ["lockf", "flock"]


def start_locker(function, path):
    """Starts a process that takes an exclusive lock and holds it until its stdin ends."""
    script = (
        f"import fcntl, sys; file = open({str(path)!r}, 'r+'); print('open', flush=True);"
        f"fcntl.{function}(file, fcntl.LOCK_EX); print('locked', flush=True); sys.stdin.read()"
    )
    process = subprocess.Popen(
        [sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert process.stdout.readline() == "open\n"
    return process


def is_sleeping(process):
    return Path(f"/proc/{process.pid}/stat").read_text().split()[2] == "S"


def test_appends_of_two_nodes_stay_intact(directories):
    def append_records(node):
        for index in range(100):
            with open(directories[node] / "log", "ab", buffering=0) as file:
                assert file.write(bytes([node * 100 + index]) * RECORD_SIZE) == RECORD_SIZE

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(append_records, range(2)))
    records = np.fromfile(directories[2] / "log", np.uint8).reshape(200, RECORD_SIZE)
    assert (records == records[:, :1]).all()
    assert sorted(records[:, 0]) == list(range(200))


def test_locked_read_modify_write_keeps_both_nodes_words(descriptors):
    def fill_words(node, value):
        descriptor = descriptors[node]
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 40000, 0)
        words = np.frombuffer(os.pread(descriptor, 40000, 0).ljust(40000, b"\0"), np.int32).copy()
        words[node::2] = value
        os.pwrite(descriptor, words, 0)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 40000, 0)

    with ThreadPoolExecutor(2) as pool:
        for value in range(1, 101):
            list(pool.map(fill_words, range(2), (value, -value)))
            words = np.frombuffer(os.pread(descriptors[2], 40000, 0), np.int32)
            assert words.tolist() == [value, -value] * 5000


def test_byte_range_conflicts(descriptors):
    first, second, _ = descriptors
    fcntl.lockf(first, fcntl.LOCK_SH, 100, 10)
    fcntl.lockf(second, fcntl.LOCK_SH | fcntl.LOCK_NB, 100, 0)
    fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 0)
    fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
    with expect_errno(errno.EAGAIN):
        fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 11, 0)
    query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    conflict = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(second, fcntl.F_GETLK, query))
    assert conflict == (fcntl.F_RDLCK, os.SEEK_SET, 10, 100, os.getpid())

    os.close(os.dup(first))  # Closing any descriptor releases the process's fcntl locks.
    fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_open_file_description_lock_ends_with_last_close(directories, descriptors):
    lock = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    with open(directories[0] / "file", "r+b") as file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, lock)
        os.close(os.dup(file.fileno()))
        with expect_errno(errno.EAGAIN):
            fcntl.fcntl(descriptors[1], fcntl.F_OFD_SETLK, lock)
    fcntl.fcntl(descriptors[1], fcntl.F_OFD_SETLKW, lock)


@contextlib.contextmanager
def delay_releases(path, control_directory):
    """Makes the kernel keep the RELEASE requests of the mount of `path` in its queue."""
    command = ["mount", "-t", "fusectl", "none", control_directory]
    if subprocess.run(command, check=False).returncode != 0:
        pytest.skip("mounting fusectl needs root")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", control_directory], check=True)
        stack.callback(path.read_bytes)  # The next RELEASE restarts the queue.
        device = path.stat().st_dev
        connection = os.major(device) << 20 | os.minor(device)  # The kernel's encoding.
        limit = control_directory / str(connection) / "max_background"
        stack.callback(limit.write_text, limit.read_text())
        limit.write_text("0")
        yield


def lock_description(descriptor, kind, offset, is_blocking=False):
    """Locks the whole file with flock, or the byte at `offset` with an OFD lock."""
    if kind == "flock":
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    else:
        lock = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW if is_blocking else fcntl.F_OFD_SETLK, lock)


@pytest.mark.parametrize("kind", ["flock", "ofd"])
def test_late_release_keeps_lock_of_newer_handle(directories, descriptors, tmp_path, kind):
    path = directories[0] / "file"
    with contextlib.ExitStack() as stack:
        # On one CPU, the next open reuses the address from which the kernel derives the owner.
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        with delay_releases(path, tmp_path):
            for offset in range(20):
                descriptor = os.open(path, os.O_RDWR)
                lock_description(descriptor, "flock", offset)
                lock_description(descriptor, "ofd", offset)
                os.close(descriptor)
            descriptor = os.open(path, os.O_RDWR)
            stack.callback(os.close, descriptor)
            lock_description(descriptor, kind, 20)
        for offset in range(20):  # Waits for each RELEASE.
            lock_description(descriptors[1], "ofd", offset, is_blocking=True)
        with expect_errno(errno.EAGAIN):
            if kind == "flock":
                fcntl.flock(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
            else:
                lock_description(descriptors[1], kind, 20)


def test_late_release_unlocks_bytes_between_newer_locks(directories, descriptors, tmp_path):
    path = directories[0] / "file"
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        with delay_releases(path, tmp_path):
            for offset in range(1, 21):
                with path.open("r+b") as file:
                    lock_description(file.fileno(), "ofd", offset)
            descriptor = os.open(path, os.O_RDWR)
            stack.callback(os.close, descriptor)
            lock_description(descriptor, "ofd", 0)
            lock_description(descriptor, "ofd", 21)

        def try_lock():
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB, 20, 1)
                return True

        wait_until(try_lock, timeout=60)


def test_two_flock_upgrades_do_not_deadlock(descriptors):
    def upgrade_lock(descriptor):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        return True

    for descriptor in descriptors:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    with ThreadPoolExecutor(3) as pool:
        assert all(pool.map(upgrade_lock, descriptors))


@pytest.mark.parametrize("function", LOCK_FUNCTIONS)
def test_lock_ends_with_its_process(directories, descriptors, function):
    set_lock = getattr(fcntl, function)
    with start_locker(function, directories[0] / "file") as holder:
        assert holder.stdout.readline() == "locked\n"
        with expect_errno(errno.EAGAIN):
            set_lock(descriptors[1], fcntl.LOCK_SH | fcntl.LOCK_NB)
        holder.kill()
    set_lock(descriptors[1], fcntl.LOCK_EX)


@pytest.mark.parametrize("function", LOCK_FUNCTIONS)
def test_blocked_locks_are_interruptible_and_allow_other_calls(directories, descriptors, function):
    set_lock = getattr(fcntl, function)
    set_lock(descriptors[0], fcntl.LOCK_EX)
    waiters = [start_locker(function, directories[1] / "file") for _ in range(16)]
    wait_until(lambda: all(map(is_sleeping, waiters)))
    os.pwrite(descriptors[1], b"served", 0)
    os.fsync(descriptors[1])

    for waiter in waiters:
        waiter.terminate()
        assert waiter.communicate()[0] == ""
        assert waiter.returncode == -signal.SIGTERM
    set_lock(descriptors[0], fcntl.LOCK_UN)
    set_lock(descriptors[2], fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_survives_restart_of_all_servers(private_cluster):
    private_cluster.start("--servers", 3)
    paths = [private_cluster.mount() / "file" for _ in range(2)]
    with open(paths[0], "w") as holder, open(paths[1], "w") as other:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        private_cluster.kill_nodes("server-0", "server-1", "server-2")
        private_cluster.start()
        with expect_errno(errno.EAGAIN):
            fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.lockf(holder, fcntl.LOCK_UN)
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.skipif(
    not {"asan", "tsan"}.isdisjoint(Path(SEAMFS).parts),
    reason="a sanitizer needs too much memory for 4,096 threads",
)
def test_lock_waiters_leave_workers_for_the_unlock(small_mount):
    max_waiter_count = 4096
    with (
        open(small_mount / "file", "w+b") as holder,
        open(small_mount / "file", "rb") as waiter,
        open(small_mount / "other", "w+b") as uncontended,
        ThreadPoolExecutor(max_waiter_count + 1) as pool,
    ):
        fcntl.flock(holder, fcntl.LOCK_EX)
        try:
            calls = [
                pool.submit(fcntl.flock, waiter, fcntl.LOCK_SH) for _ in range(max_waiter_count + 1)
            ]
            wait_until(lambda: any(call.done() for call in calls))
            fcntl.flock(uncontended, fcntl.LOCK_EX)
        finally:
            fcntl.flock(holder, fcntl.LOCK_UN)
    assert [call.exception().errno for call in calls if call.exception()] == [errno.ENOLCK]


def test_lock_beyond_the_maximum_file_size_is_refused(descriptors):
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2**62 - 1)
    with expect_errno(errno.EINVAL):
        fcntl.lockf(descriptors[0], fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2**63 - 2)
