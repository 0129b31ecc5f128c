"""The mount process: options, metrics, errors, signals and session expiry."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import http.client
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from local_cluster import (
    MANAGERS,
    RECORD_SIZE,
    SEAMFS,
    expect_errno,
    run_seamfs,
    start_mount_process,
    wait_until,
)
from test_mount_caches import KERNEL_VERSION, needs_root

SYS_PIDFD_GETFD = 438


def find_session(cluster, node_name):
    sessions = json.loads(run_seamfs("clients", cluster.admin_file, "--json").stdout)
    return next((session for session in sessions if session["node"] == node_name), None)


def read_metrics(port):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    connection.close()
    return {line.split()[0]: float(line.split()[1]) for line in lines if line.startswith("seamfs")}


@pytest.mark.parametrize(
    ("mount_point_name", "options", "expected_text"),
    [
        ("missing", [], "missing"),
        (".", ["-o", "no_such_option"], "unknown option(s): `-o no_such_option'"),
        (".", ["-o", "max_read=131072"], "maximum read size"),
        (".", ["-o", "cache_mib=1"], "cache_mib=1"),
    ],
)
def test_failure_is_one_line(cluster, tmp_path, mount_point_name, options, expected_text):
    mount_point = tmp_path / mount_point_name
    result = run_seamfs("mount", cluster.client_file, mount_point, *options, check=False)
    assert result.returncode == 1
    assert len(result.stderr.splitlines()) == 1
    assert expected_text in result.stderr
    assert not mount_point.is_mount()


def test_accepts_arguments_of_mount_helper(cluster):
    mount = cluster.mount("-n", "-o", "ro,_netdev,nofail,x-systemd.automount,cache_mib=16")
    with expect_errno(errno.EROFS):
        (mount / "file").touch()


def test_fstab_mount_blocks_calls_until_the_cluster_runs(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    (private_cluster.mount() / "file").write_bytes(b"saved")
    private_cluster.kill_nodes(*MANAGERS)
    helper = tmp_path / "sbin/mount.seamfs"
    helper.parent.mkdir()
    helper.write_bytes((Path(__file__).parents[2] / "src/client/fuse/mount.seamfs").read_bytes())
    (tmp_path / "bin").symlink_to(Path(SEAMFS).resolve().parent)
    mount = tmp_path / "mount"
    mount.mkdir()
    subprocess.run(["sh", helper, private_cluster.client_file, mount], check=True)
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["fusermount3", "-uz", mount], check=True)
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        content, space = pool.submit((mount / "file").read_bytes), pool.submit(os.statvfs, mount)
        finished, _ = concurrent.futures.wait([content, space], timeout=0.5)
        private_cluster.start()
        assert not finished
        assert content.result() == b"saved"
        assert space.result().f_blocks > 0


def test_mount_that_waits_for_the_cluster_can_be_unmounted(private_cluster):
    private_cluster.start("--servers", 3)
    private_cluster.kill_nodes(*MANAGERS)
    mount = private_cluster.mount("--wait-for-cluster")
    time.sleep(0.5)  # Lets a call of the mount process reach its own mount, if it makes one.
    subprocess.run(["fusermount3", "-u", mount], check=True)


@needs_root
def test_mount_has_the_source_and_options_of_its_fstab_line(cluster, tmp_path):
    mount = cluster.mount("-o", "noexec,noatime,sync")
    command = ["findmnt", "--noheadings", "--output", "SOURCE,OPTIONS", mount]
    source, options = subprocess.check_output(command, text=True).split()
    assert source == str(cluster.client_file)
    assert {"rw", "nosuid", "nodev", "noexec", "noatime", "sync"} <= set(options.split(","))
    (tmp_path / "fstab").write_text(f"{source} {mount} seamfs defaults 0 0\n")
    command = ["mount", "--all", "--fake", "--verbose", "--fstab", tmp_path / "fstab"]
    assert "already mounted" in subprocess.check_output(command, text=True)


@needs_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 18), reason="the kernel sends fuseblk no SYNCFS")
@pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="needs a loop device")
def test_syncfs_saves_accepted_writes(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    with start_mount_process(private_cluster, tmp_path) as process:
        file = (tmp_path / "file").open("wb", 0)
        with contextlib.suppress(OSError), file:  # close() fails without the mount process.
            file.write(bytes(RECORD_SIZE))
            assert ctypes.CDLL(None).syncfs(file.fileno()) == 0
            process.kill()
            process.wait()
    assert len((private_cluster.mount() / "file").read_bytes()) == RECORD_SIZE


@needs_root
def test_calls_fail_after_a_kill_that_leaves_the_device_open(private_cluster, tmp_path):
    """A copy of the descriptor stands in for a killed thread that waits for a locked page."""
    private_cluster.start("--servers", 3)
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        process = stack.enter_context(start_mount_process(private_cluster, tmp_path))
        entries = Path(f"/proc/{process.pid}/fd").iterdir()
        device = next(entry for entry in entries if entry.resolve() == Path("/dev/fuse"))
        stack.callback(os.close, process_descriptor := os.pidfd_open(process.pid))
        copy = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process_descriptor, int(device.name), 0)
        stack.callback(os.close, copy)
        process.kill()
        process.wait()
        error = pool.submit(os.statvfs, tmp_path).exception(60)
        assert error.errno in (errno.ENOTCONN, errno.ECONNABORTED)


def test_admin_certificate_is_refused_instead_of_waiting(cluster, mounts, unique_name, tmp_path):
    (mounts[0] / unique_name).write_bytes(b"record")
    for command in ("holes", "extents"):
        result = run_seamfs(command, cluster.admin_file, unique_name, check=False, timeout=60)
        assert "client.toml" in result.stderr
    run_seamfs("mount", cluster.admin_file, tmp_path)
    try:
        command = ["cat", tmp_path / unique_name]
        result = subprocess.run(command, capture_output=True, timeout=60, check=False)
        assert b"Permission denied" in result.stderr
    finally:
        subprocess.run(["fusermount3", "-uz", tmp_path], check=True)


def test_remount_reuses_the_metrics_port(cluster, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    for _ in range(2):
        run_seamfs("mount", cluster.client_file, tmp_path, "--metrics-address", f"127.0.0.1:{port}")
        try:
            assert read_metrics(port)["seamfs_client_written_bytes_total"] == 0
        finally:
            subprocess.run(["fusermount3", "-u", tmp_path], check=True)


@pytest.mark.parametrize("flag", [os.O_SYNC, os.O_DSYNC])
def test_synchronous_write_is_saved_when_it_returns(cluster, unique_name, flag):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    mount = cluster.mount("--metrics-address", f"127.0.0.1:{port}")
    descriptor = os.open(mount / unique_name, os.O_CREAT | os.O_WRONLY | flag)
    for count in range(1, 11):
        os.write(descriptor, bytes(RECORD_SIZE))
        assert read_metrics(port)["seamfs_client_saved_bytes_total"] == count * RECORD_SIZE
    os.close(descriptor)


def test_sigterm_saves_open_files_and_unmounts(cluster, mounts, tmp_path, unique_name):
    data = random.randbytes(5 << 20)
    command = [SEAMFS, "mount", cluster.client_file, tmp_path, "--foreground"]
    with subprocess.Popen([*command, "-o", f"node_name={unique_name}"]) as process:
        wait_until(tmp_path.is_mount)
        descriptor = os.open(tmp_path / unique_name, os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, data)
        process.terminate()
    assert process.returncode == 0
    with expect_errno(errno.ENOTCONN):
        os.close(descriptor)
    assert not tmp_path.is_mount()
    assert find_session(cluster, unique_name) is None
    assert (mounts[0] / unique_name).read_bytes() == data


def test_sigterm_saves_an_extended_batch(cluster, mounts, tmp_path, unique_name):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [SEAMFS, "mount", cluster.client_file, tmp_path, "--foreground"]
    records = []

    def write_record():
        """Returns True if more records are unsaved than a batch of 160 ms can hold."""
        time.sleep(0.05)
        records.append(random.randbytes(RECORD_SIZE))
        os.write(descriptor, records[-1])
        saved_count = read_metrics(port)["seamfs_client_saved_bytes_total"] / RECORD_SIZE
        return len(records) - saved_count >= 6

    with subprocess.Popen([*command, "--metrics-address", f"127.0.0.1:{port}"]) as process:
        try:
            wait_until(tmp_path.is_mount)
            descriptor = os.open(tmp_path / unique_name, os.O_CREAT | os.O_WRONLY)
            wait_until(write_record)
        finally:
            process.terminate()
    assert process.returncode == 0
    with expect_errno(errno.ENOTCONN):
        os.close(descriptor)
    assert (mounts[0] / unique_name).read_bytes() == b"".join(records)


def test_sigterm_after_lazy_unmount_keeps_the_next_mount(cluster, tmp_path, unique_name):
    command = [SEAMFS, "mount", cluster.client_file, tmp_path]
    with subprocess.Popen([*command, "--foreground"]) as process:
        wait_until(tmp_path.is_mount)
        descriptor = os.open(tmp_path / unique_name, os.O_CREAT | os.O_WRONLY)
        subprocess.run(["fusermount3", "-uz", tmp_path], check=True)
        subprocess.run(command, check=True)
        process.terminate()
    with expect_errno(errno.ENOTCONN):
        os.close(descriptor)
    assert process.returncode == 0
    assert (tmp_path / unique_name).exists()
    subprocess.run(["fusermount3", "-u", tmp_path], check=True)


def test_mount_recovers_after_session_expiry(cluster, mounts, unique_name):
    path = cluster.mount("-o", f"node_name={unique_name}") / unique_name
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"old")
    process_id = find_session(cluster, unique_name)["process_id"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        with open(mounts[0] / unique_name, "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # Granted when the stopped node's session expires.
            file.write(b"new")
    finally:
        os.kill(process_id, signal.SIGCONT)

    assert path.read_bytes() == b"new"
    for operation in (lambda: os.write(descriptor, b"late"), lambda: os.fsync(descriptor)):
        with expect_errno(errno.EIO):
            operation()
    with expect_errno(errno.EIO):
        os.close(descriptor)
    path.write_bytes(b"newer")
    assert (mounts[0] / unique_name).read_bytes() == b"newer"


def test_fstat_sees_a_truncate_without_managers(private_cluster):
    private_cluster.start("--servers", 3)
    first, second = private_cluster.mount(), private_cluster.mount()
    (first / "file").write_bytes(b"saved")
    with open(first / "file", "ab", buffering=0) as file:
        os.truncate(second / "file", 2)
        private_cluster.kill_nodes(*(f"manager-{index}" for index in range(3)))
        time.sleep(2.1)  # The root directory's attributes expire in the kernel and in the client.
        assert os.fstat(file.fileno()).st_size == 2


def test_open_file_works_without_managers(private_cluster):
    private_cluster.start("--servers", 3)
    mount = private_cluster.mount()
    managers = [f"manager-{index}" for index in range(3)]
    with open(mount / "file", "w+b", buffering=0) as file:
        private_cluster.kill_nodes(*managers)
        file.write(b"data")
        os.fsync(file.fileno())
        assert os.fstat(file.fileno()).st_size == 4
        private_cluster.start()
        (mount / "file").rename(mount / "renamed")
        assert os.pread(file.fileno(), 10, 0) == b"data"


def start_blocked_process(script, path):
    """Runs Python code with `path` open as `file`, from the time of the next line on stdin."""
    prologue = "import fcntl, os, sys; file = os.open(sys.argv[1], os.O_RDWR); print(); input()\n"
    command = [sys.executable, "-u", "-c", prologue + script, path]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    process.stdout.readline()
    return process


def test_fstat_of_a_truncated_file_outlasts_a_blocked_call_on_the_root(private_cluster):
    private_cluster.start("--servers", 3)
    first, second = private_cluster.mount(), private_cluster.mount()
    (first / "file").write_bytes(b"saved")
    (first / "other").touch()
    process = start_blocked_process("os.mkdir(sys.argv[1] + '.d')", first / "other")
    with open(first / "file", "ab") as file, concurrent.futures.ThreadPoolExecutor() as executor:
        os.truncate(second / "file", 2)
        private_cluster.kill_nodes(*(f"manager-{index}" for index in range(3)))
        process.stdin.write(b"\n")
        time.sleep(1)
        attributes = executor.submit(os.fstat, file.fileno())
        time.sleep(3)  # Beyond the timeout of the mount's own lookups.
        private_cluster.start()
        assert attributes.result().st_size == 2
    assert process.wait() == 0


@pytest.mark.parametrize("call", ["lseek", "fstat"])
def test_size_of_a_truncated_file_needs_no_lock_of_the_root(private_cluster, call):
    private_cluster.start("--servers", 3)
    first, second = private_cluster.mount(), private_cluster.mount()
    (first / "file").write_bytes(b"saved")
    (first / "other").touch()
    process = start_blocked_process("os.mkdir(sys.argv[1] + '.d')", first / "other")
    with open(first / "file", "ab") as file, concurrent.futures.ThreadPoolExecutor() as executor:
        os.truncate(second / "file", 2)
        private_cluster.kill_nodes(*(f"manager-{index}" for index in range(3)))
        try:
            process.stdin.write(b"\n")
            time.sleep(1)
            if call == "lseek":
                assert executor.submit(file.seek, 0, os.SEEK_END).result(30) == 2
            else:
                assert executor.submit(os.fstat, file.fileno()).result(30).st_size == 2
        finally:
            private_cluster.start()
    assert process.wait() == 0


@pytest.mark.parametrize("call", ["fstat", "flock"])
def test_call_on_a_truncated_file_outlasts_a_blocked_truncate(private_cluster, call):
    private_cluster.start("--servers", 3)
    first, second = private_cluster.mount(), private_cluster.mount()
    (first / "file").write_bytes(b"saved")
    with open(first / "file", "ab") as file, concurrent.futures.ThreadPoolExecutor() as executor:
        os.truncate(second / "file", 2)
        private_cluster.kill_nodes(*(f"manager-{index}" for index in range(3)))
        truncation = executor.submit(os.ftruncate, file.fileno(), 2)
        time.sleep(1)
        if call == "fstat":
            result = executor.submit(os.fstat, file.fileno())
        else:
            result = executor.submit(fcntl.flock, file, fcntl.LOCK_EX)
        time.sleep(5)  # Beyond the timeout of the mount's own lookups.
        private_cluster.start()
        truncation.result()
        result.result()
        assert os.fstat(file.fileno()).st_size == 2


def test_fatal_signal_ends_call_while_servers_are_down(private_cluster):
    private_cluster.start("--servers", 3)
    mount = private_cluster.mount()
    cases = {
        "read": ("os.read(file, 1)", signal.SIGKILL),
        "write": ("os.write(file, b'killed')", signal.SIGTERM),
        "lock": ("fcntl.lockf(file, fcntl.LOCK_EX)", signal.SIGKILL),
        "truncate": ("os.ftruncate(file, 0)", signal.SIGKILL),
        "handled": (
            "import signal; signal.signal(10, print); print(); os.fstat(file)",
            signal.SIGUSR1,
        ),
    }
    for name in cases:
        (mount / name).write_bytes(b"old")
    processes = {name: start_blocked_process(cases[name][0], mount / name) for name in cases}
    private_cluster.kill_nodes(*(f"server-{index}" for index in range(3)))
    for process in processes.values():
        process.stdin.write(b"\n")
    processes["handled"].stdout.readline()  # Its signal handler is installed.
    time.sleep(2)
    for name, process in processes.items():
        process.send_signal(cases[name][1])
    survivor = processes.pop("handled")
    for name, process in processes.items():
        assert process.wait(30) == -cases[name][1], name
    assert survivor.poll() is None

    private_cluster.start()
    assert survivor.wait(120) == 0
    for name in processes:
        with open(mount / name, "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(b"newest")
        assert (mount / name).read_bytes() == b"newest"


def test_core_signals_and_many_groups_end_a_blocked_call(private_cluster):
    private_cluster.start("--servers", 3)
    path = private_cluster.mount() / "file"
    path.write_bytes(b"old")
    no_core = "import resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0))"
    cases = [
        (f"{no_core}; signal.signal({number:d}, signal.SIG_DFL)", number)
        for number in (signal.SIGQUIT, signal.SIGABRT, signal.SIGXCPU)
    ]
    if os.geteuid() == 0:  # The signal sets then follow 4,096 bytes of /proc/TID/status.
        cases.append(("os.setgroups(range(10**9, 10**9 + 400))", signal.SIGKILL))
    cases.append(("signal.signal(signal.SIGQUIT, print)", signal.SIGQUIT))
    script = "import signal; {}; print(); os.read(file, 1)"
    processes = [start_blocked_process(script.format(setup), path) for setup, _ in cases]
    private_cluster.kill_nodes(*(f"server-{index}" for index in range(3)))
    for process in processes:
        process.stdin.write(b"\n")
        process.stdout.readline()
    time.sleep(2)
    for process, (_, number) in zip(processes, cases, strict=True):
        process.send_signal(number)
    survivor = processes.pop()
    try:
        for process, (_, number) in zip(processes, cases, strict=False):
            assert process.wait(30) == -number
        assert survivor.poll() is None
    finally:
        private_cluster.start()
    assert survivor.wait(120) == 0


def test_append_that_is_killed_before_it_starts_overwrites_nothing(private_cluster):
    private_cluster.start("--servers", 3)
    stale, other = private_cluster.mount() / "file", private_cluster.mount() / "file"
    stale.touch()
    scripts = ["os.pwrite(file, b'x', 100)", "os.pwritev(file, [b'+'], 0, os.RWF_APPEND)"]
    processes = [start_blocked_process(script, stale) for script in scripts]
    other.write_bytes(b"saved")
    private_cluster.kill_nodes(*(f"server-{index}" for index in range(3)))
    for process in processes:
        process.stdin.write(b"\n")
        time.sleep(1)
        process.kill()
        process.wait(30)
    private_cluster.start()
    assert stale.read_bytes().startswith(b"saved")
