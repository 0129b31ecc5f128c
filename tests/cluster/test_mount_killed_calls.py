"""A call whose process is killed may still take effect, but never after a later call."""

import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from known_issues import expect_known_issue, require_within_timeout
from local_cluster import MANAGERS, SEAMFS, start_mount_process, wait_until
from test_mount_command import start_blocked_process
from test_outages import pause_processes

MIB = 1 << 20


@pytest.fixture
def lease_holder(cluster, tmp_path):
    """Yields the process ID and the path of a further mount."""
    with subprocess.Popen(
        [SEAMFS, "mount", cluster.client_file, tmp_path, "--foreground"], start_new_session=True
    ) as mount:
        wait_until(tmp_path.is_mount)
        yield mount.pid, tmp_path
        mount.terminate()


def kill_during_call(process):
    process.stdin.write(b"\n")
    time.sleep(1)
    process.kill()
    process.wait()


@pytest.mark.parametrize("function", ["lockf", "flock"])
def test_lock_outlasts_the_write_of_its_killed_holder(directories, lease_holder, function):
    process_id, holder_mount = lease_holder
    first, second, _ = directories
    (first / "lock").touch()
    (first / "data").write_bytes(bytes(2 * MIB))
    victim = start_blocked_process(
        f"fcntl.{function}(os.open({str(first / 'lock')!r}, os.O_RDWR), fcntl.LOCK_EX)\n"
        f"os.pwrite(file, b'a' * 4000, {MIB - 1000})",
        first / "data",
    )

    def write_under_lock():
        with (second / "lock").open("r+b") as lock:
            getattr(fcntl, function)(lock, fcntl.LOCK_EX)
            os.pwrite(successor.fileno(), b"b", MIB + 1000)
            os.fsync(successor)

    with (
        (holder_mount / first.name / "data").open("r+b") as holder,
        (second / "data").open("r+b") as successor,
        ThreadPoolExecutor(1) as pool,
    ):
        os.pwrite(holder.fileno(), b"c", MIB - 1000)
        with pause_processes([process_id]):
            kill_during_call(victim)
            result = pool.submit(write_under_lock)
            wait([result], timeout=2)
        result.result()
        with (first / "data").open("r+b") as reader:  # The open waits for the killed write.
            assert os.pread(reader.fileno(), 1, MIB + 1000) == b"b"


@pytest.mark.parametrize("call", ["os.unlink(target)", "os.rename(sys.argv[1], target)"])
def test_killed_removal_spares_a_later_write(private_cluster, call):
    private_cluster.start("--servers", 3)
    mount = private_cluster.mount()
    source, target = mount / "directory/source", mount / "target"
    source.parent.mkdir()
    source.write_bytes(b"old")
    target.write_bytes(b"old")
    # A change of a name first waits for the node's unsaved writes.
    victim = start_blocked_process(f"target = {str(target)!r}; {call}", source)
    server_ids = [private_cluster.get_process_id(f"server-{index}") for index in range(3)]
    with (mount / "other").open("wb", 0) as other, ThreadPoolExecutor(1) as pool:
        os.pwrite(other.fileno(), b"1", 0)
        with pause_processes(server_ids):
            pool.submit(os.pwrite, other.fileno(), b"2", 0)
            kill_during_call(victim)
            result = ThreadPoolExecutor(1).submit(Path.write_bytes, target, b"new")
            wait([result], timeout=1)
        result.result()
    (source.parent / "barrier").touch()  # Waits for the killed rename.
    (mount / "barrier").touch()
    assert target.read_bytes() == b"new"


def test_killed_query_blocks_no_unlock(private_cluster):
    private_cluster.start("--servers", 3)
    mount = private_cluster.mount()
    (mount / "directory").mkdir()
    directory = os.open(mount / "directory", os.O_RDONLY)
    lister = subprocess.Popen(
        [sys.executable, "-c", f"import os; input(); os.listdir({directory})"],
        stdin=subprocess.PIPE,
        pass_fds=[directory],
        bufsize=0,
    )
    manager_ids = [private_cluster.get_process_id(f"manager-{index}") for index in range(3)]
    with (mount / "lock").open("wb") as lock, ThreadPoolExecutor(1) as pool:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        with pause_processes(manager_ids):
            kill_during_call(lister)
            pool.submit(fcntl.lockf, lock, fcntl.LOCK_UN).result(60)
    os.close(directory)


@pytest.mark.parametrize(
    "script",
    [
        "fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)",
        "fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)",
        "fcntl.lockf(file, fcntl.LOCK_EX)",
    ],
    ids=["lockf", "flock", "blocking_lockf"],
)
def test_killed_lock_call_blocks_no_write_without_managers(private_cluster, script):
    private_cluster.start("--servers", 3)
    first, second = (private_cluster.mount() / "file" for _ in range(2))
    manager_ids = [private_cluster.get_process_id(node) for node in MANAGERS]
    with (
        first.open("wb", buffering=0) as file,
        second.open("wb") as holder,
        ThreadPoolExecutor(1) as pool,
    ):
        fcntl.lockf(holder, fcntl.LOCK_EX)
        victim = start_blocked_process(script, first)
        if "LOCK_NB" not in script:
            victim.stdin.write(b"\n")
        with pause_processes(manager_ids):
            time.sleep(3.5)  # Exceeds the validity of inode leases.
            fcntl.lockf(holder, fcntl.LOCK_UN)
            kill_during_call(victim)
            assert victim.returncode == -signal.SIGKILL
            assert pool.submit(file.write, b"record").result(30) == 6
            pool.submit(os.fsync, file).result(30)
        for lock_file in (fcntl.lockf, fcntl.flock):
            pool.submit(lock_file, holder, fcntl.LOCK_EX).result(60)


def test_killed_change_blocks_no_unlock_of_a_later_lock(private_cluster, tmp_path):
    private_cluster.start("--servers", 3, "--set", "session_timeout_s=600")
    mount = private_cluster.mount()
    (mount / "other").touch()
    truncater = start_blocked_process("os.ftruncate(file, 1)", mount / "other")
    with (
        start_mount_process(private_cluster, tmp_path) as holder,
        (tmp_path / "other").open("r+b", buffering=0) as held_file,
        (mount / "lock").open("wb") as lock,
        ThreadPoolExecutor(1) as pool,
    ):
        held_file.write(b"leased")  # The truncate waits for this write lease.
        with pause_processes([holder.pid]):
            kill_during_call(truncater)
            for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN):
                pool.submit(fcntl.lockf, lock, operation).result(60)


@expect_known_issue("docs/known-issues.md, The kernel caches", is_strict=False)
def test_killed_write_ends_behind_a_blocked_write(private_cluster):
    private_cluster.start("--servers", 3)
    path = private_cluster.mount() / "file"
    path.touch()
    blocker, victim = (start_blocked_process("os.pwrite(file, b'x', 0)", path) for _ in range(2))
    server_ids = [private_cluster.get_process_id(f"server-{index}") for index in range(3)]
    with blocker, victim, pause_processes(server_ids):
        for process in (blocker, victim):
            process.stdin.write(b"\n")
            time.sleep(0.5)
        victim.kill()
        require_within_timeout(lambda: victim.poll() is not None, "the write blocks", timeout=2)
