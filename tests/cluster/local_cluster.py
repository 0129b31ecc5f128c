"""Drives a cluster of real processes through the `seamfs` command."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from failure_monitor import FailureMonitor

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("SEAMFS_BUILD_DIRECTORY", REPOSITORY / "build" / "test"))
SEAMFS = BUILD_DIRECTORY / "bin" / "seamfs"
LIBRARY = BUILD_DIRECTORY / "lib" / "libseamfs.so"
RECORD_SIZE = 47008
MANAGERS = ("manager-0", "manager-1", "manager-2")
# With these, a stall of the test machine is neither a failure nor a reason for a demotion.
LONG_TIMEOUT_OPTIONS = ("--set", "min_failure_timeout_s=60", "--set", "demote_slow_servers=false")


def run_seamfs(*arguments, check=True, timeout=600):
    result = subprocess.run(
        [SEAMFS, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, check=False
    )
    assert not check or result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result


def wait_until(condition, timeout=120):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{condition} is still false after {timeout} s"
        time.sleep(0.1)
    return result


@contextlib.contextmanager
def expect_errno(code):
    try:
        yield
    except OSError as error:
        assert error.errno == code, error
    else:
        raise AssertionError(f"expected OSError: {os.strerror(code)}")


def is_running(process_id):
    """True until the last thread has exited, which may be long after the first."""
    try:
        status = Path(f"/proc/{process_id}/status").read_text()
        return "\nState:\tZ" not in status or "\nThreads:\t1\n" not in status
    except (FileNotFoundError, ProcessLookupError):
        return False


@contextlib.contextmanager
def pause_processes(process_ids):
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in filter(is_running, process_ids):
            os.kill(process_id, signal.SIGCONT)


class LocalCluster:
    def __init__(self, directory, has_production_timeouts=False):
        self.directory = Path(directory)
        self.client_file = self.directory / "client.toml"
        self.admin_file = self.directory / "admin.toml"
        self._mounts = []
        self._monitored_nodes = set()  # No fault has been announced since their last start.
        self._timeout_options = () if has_production_timeouts else LONG_TIMEOUT_OPTIONS
        self.monitor = FailureMonitor(self.directory)

    def start(self, *options):
        """Runs `seamfs local up` with `options`."""
        # Until all nodes run, the first ones may report the others.
        self.allow_failures(*(f"server-{index}" for index in range(256)), *MANAGERS)
        run_seamfs("local", "up", self.directory, *self._timeout_options, *options)
        self._monitor_exits(*self.list_nodes())
        if self.is_healthy():
            self.monitor.scan_logs()
            self.monitor.faulty_nodes.clear()

    def allow_failures(self, *nodes):
        """Announces faults of `nodes`.

        Each may exit until its next start, and be marked down until start() finds the cluster
        healthy.
        """
        self._record_exits()
        self._monitored_nodes.difference_update(nodes)
        self.monitor.scan_logs()
        self.monitor.faulty_nodes.update(nodes)

    def _monitor_exits(self, *nodes):
        self._monitored_nodes.update(node for node in nodes if not node.startswith("etcd"))

    def _record_exits(self):
        for node in sorted(self._monitored_nodes):
            if not is_running(self.get_process_id(node)):
                self._monitored_nodes.remove(node)
                self.monitor.record_exit(node)

    def stop(self):
        self.unmount_all()
        self.allow_failures(*self.list_nodes())
        run_seamfs("local", "down", self.directory)

    def remove_data(self):
        """Deletes the data directories of all servers and etcd members, which must be stopped."""
        for data_directory in [*self.directory.glob("*/data"), *self.directory.glob("*/data-*/")]:
            shutil.rmtree(data_directory)

    def set_data_directories(self, server_id, names):
        """Edits cluster.toml. Takes effect with the next start() of the stopped server."""
        path = self.directory / "cluster.toml"
        tables = path.read_text().split("[[server]]")
        setting = f"data_directories = {json.dumps(names)}"
        tables[server_id + 1] = re.sub(
            r"data_directories = \[[^]]*]", setting, tables[server_id + 1]
        )
        path.write_text("[[server]]".join(tables))

    def start_node(self, node):
        self._record_exits()
        run_seamfs("local", "start", self.directory, node)
        self._monitor_exits(node)

    def list_nodes(self):
        return sorted(path.parent.name for path in self.directory.glob("*/pid"))

    def get_process_id(self, node):
        return int((self.directory / node / "pid").read_text())

    def kill_nodes(self, *nodes):
        """Stops all `nodes` before it kills any, so that none reacts to another's end."""
        self.allow_failures(*nodes)
        process_ids = [self.get_process_id(node) for node in nodes]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
        wait_until(lambda: not any(map(is_running, process_ids)))

    def get_status(self):
        return json.loads(run_seamfs("status", self.client_file, "--json", check=False).stdout)

    def is_healthy(self):
        return run_seamfs("status", self.client_file, check=False).returncode == 0

    def wait_until_healthy(self):
        wait_until(self.is_healthy)

    def mount(self, *options):
        """Returns the path of a new mount, which is a separate node with its own cache."""
        mount_point = self.directory / f"mount-{len(self._mounts)}"
        mount_point.mkdir(exist_ok=True)
        run_seamfs("mount", self.client_file, mount_point, *options)
        self._mounts.append(mount_point)
        return mount_point

    def unmount_all(self):
        while self._mounts:
            subprocess.run(["fusermount3", "-uz", self._mounts.pop()], check=False)


def kill_while_replicated(cluster, select_servers):
    """Kills and returns `select_servers(status)` while each group has all its members in sync.

    The balancer can start a move at any time, except while all servers are paused.
    """

    def get_settled_status():
        status = cluster.get_status()
        return status["fully_replicated"] and status["moving_groups"] == 0 and status

    def kill_if_settled():
        servers = [node for node in cluster.list_nodes() if node.startswith("server")]
        with pause_processes([cluster.get_process_id(server) for server in servers]):
            if not (status := get_settled_status()):
                return None
            selected_servers = select_servers(status)
            cluster.kill_nodes(*selected_servers)
            return selected_servers

    return wait_until(lambda: get_settled_status() and kill_if_settled())


@contextlib.contextmanager
def start_mount_process(cluster, path, command_prefix=(), options=()):
    command = [*command_prefix, SEAMFS, "mount", cluster.client_file, path, "--foreground"]
    command += options
    # The kernel sends SIGHUP to a process group that becomes orphaned while a member is stopped.
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            wait_until(path.is_mount)
            yield process
        finally:
            process.kill()
            subprocess.run(["fusermount3", "-uz", path], check=False)


def get_free_bytes(mount):
    space = os.statvfs(mount)
    return space.f_bavail * space.f_frsize
