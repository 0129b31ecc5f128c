"""A cluster in which every node has its own network namespace and its own tmpfs.

The caller must be root in private network, mount and PID namespaces: see campaign.py.
"""

import contextlib
import errno
import functools
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

from call_log import CallLog
from excuses import CONNECT_ERROR_SECONDS
from workloads import WORKLOADS, get_generation

SERVERS = [f"server-{index}" for index in range(6)]
MANAGERS = [f"manager-{index}" for index in range(3)]
ETCD_MEMBERS = [manager.replace("manager", "etcd") for manager in MANAGERS]
CLIENTS = [f"client-{index}" for index in range(5)]
MOUNT_CLIENTS = CLIENTS[1:3]
HOSTS = SERVERS + MANAGERS + CLIENTS
ADDRESSES = {host: f"10.213.0.{index + 10}" for index, host in enumerate(HOSTS)}
DISK_SIZE = "4g"
ETCD_CLIENT_PORT = 7402
PROGRESS_TIMEOUT_SECONDS = 90
DEMOTION_MESSAGE = " is demoted because its "
FIRST_DEMOTION_SECONDS, MAX_DEMOTION_SECONDS = 30, 660  # Rounded up.
RUNNING_STATES = ("up", "slow")
OLD_VERSION_SECONDS = 10
RECORDER = Path(__file__).with_name("recorder.py")


class ProgressError(Exception):
    """The cluster did not reach an expected state by itself."""


class FullDiskError(Exception):
    """The workload has filled a disk so far that further faults cannot be injected."""


def run_command(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, text=True, **options)


def wait_until(condition, description, timeout=PROGRESS_TIMEOUT_SECONDS):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise ProgressError(f"timeout after {timeout} s: {description}")
        time.sleep(0.15)


def read_log(log_path, offset):
    with open(log_path, "a+") as log_file:
        log_file.seek(offset)
        return log_file.read()


def has_calls_of_all_workloads(log_path, offset):
    text = read_log(log_path, offset)
    return all(f"-{workload.kind}-" in text for workload in WORKLOADS)


def get_network_prefix(host):
    return ["nsenter", f"--net=/run/netns/{host}"]


def create_network():
    os.makedirs("/run/netns", exist_ok=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
    commands = ["link set lo up", "link add bridge0 type bridge", "link set bridge0 up"]
    commands.append("address add 10.213.0.1/24 dev bridge0")
    for host in HOSTS:
        commands.append(f"netns add {host}")
        commands.append(f"link add {host} type veth peer name eth0 netns {host}")
        commands.append(f"link set {host} master bridge0 up")
    run_command("ip", "-batch", "-", input="\n".join(commands))
    for host, address in ADDRESSES.items():
        script = f"link set lo up\nlink set eth0 up\naddress add {address}/24 dev eth0"
        run_command(*get_network_prefix(host), "ip", "-batch", "-", input=script)


@contextlib.contextmanager
def partition_host(host, peers, directions):
    """Drops the packets between `host` and `peers`. `directions` has "input", "output" or both."""
    table = f"partition_{threading.get_native_id()}"
    addresses = ", ".join(ADDRESSES[peer] for peer in peers if peer != host)
    chains = "".join(
        f"chain {direction} {{ type filter hook {direction} priority 0; "
        f"ip {'saddr' if direction == 'input' else 'daddr'} {{ {addresses} }} drop; }}\n"
        for direction in directions
    )
    nft = [*get_network_prefix(host), "nft"]
    run_command(*nft, "-f", "-", input=f"table ip {table} {{\n{chains}}}\n")
    try:
        yield
    finally:
        run_command(*nft, "delete", "table", "ip", table)


class NamespaceCluster:
    def __init__(self, binary_directory, output_directory, seed, rate):
        self.output_directory = output_directory
        self.state_directory = output_directory / "state"
        self.client_file = self.state_directory / "client.toml"
        self.problems = []
        self.throttled_servers = set()  # Demoted by an injected fault, and not yet "up" again.
        self._seamfs = binary_directory / "seamfs"
        self._library = binary_directory / "libseamfs.so"
        self._seed, self._rate = seed, rate
        self._first_generation = get_generation()
        self._processes = {}
        self._lock = threading.RLock()

    def start_cluster(self, old_executable=None):
        """If given, `old_executable` creates the cluster and its first files."""
        if old_executable:
            self._upgrade_old_cluster(old_executable)
        else:
            self._create_nodes()
        for host in CLIENTS:
            self.start_client(host)

    def _upgrade_old_cluster(self, old_executable):
        new_executable, self._seamfs = self._seamfs, old_executable
        self._create_nodes()
        for host in MOUNT_CLIENTS:
            self.start_client(host)
        time.sleep(OLD_VERSION_SECONDS)
        self.stop_clients()
        self.send_signal(MOUNT_CLIENTS, signal.SIGTERM)
        self.wait_until_healthy()
        self.kill_nodes(HOSTS + ETCD_MEMBERS)
        self._seamfs = new_executable
        for host in MANAGERS + SERVERS:
            self.start_node(host)
        self.wait_until_healthy()

    def _create_nodes(self):
        create_network()
        self.state_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "tmpfs", self.state_directory)
        lines = ["replacement_timeout_s = 8"]
        for host in MANAGERS:
            lines += ["[[manager]]", f'host = "{ADDRESSES[host]}"', 'etcd_directory = "disk"']
        for index, host in enumerate(SERVERS):
            lines += ["[[server]]", f"id = {index}", f'host = "{ADDRESSES[host]}"']
            lines += ['data_directories = ["disk/data"]', "network_threads = 2", "memory_mib = 256"]
        description = self.state_directory / "cluster.toml"
        description.write_text("\n".join(lines))
        self.run_seamfs("init", description, self.state_directory).check_returncode()
        for host in MANAGERS + SERVERS:
            disk = self.get_data_directory(host).parent
            disk.mkdir()
            run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", disk)
            self.start_node(host)
        threading.Thread(target=self._supervise_nodes, daemon=True).start()
        self.wait_until_healthy()

    def run_seamfs(self, *arguments):
        return subprocess.run(
            [self._seamfs, *arguments],
            capture_output=True,
            text=True,
            timeout=PROGRESS_TIMEOUT_SECONDS,
            check=False,
        )

    def get_data_directory(self, host):
        return self.state_directory / host / "disk" / "data"

    def empty_disk(self, host):
        shutil.rmtree(self.get_data_directory(host))

    def check_disk_space(self, hosts):
        """Raises FullDiskError unless each disk has space for a copy of its data."""
        for host in hosts:
            usage = shutil.disk_usage(self.get_data_directory(host).parent)
            if usage.free < usage.used + (64 << 20):
                raise FullDiskError(f"{host} uses {usage.used >> 20} of {usage.total >> 20} MiB")

    def remove_disk_limits(self):
        """The warning about a nearly full disk would keep `seamfs status` from exiting with 0."""
        for host in SERVERS:
            run_command("mount", "-o", "remount,size=1t", self.get_data_directory(host).parent)

    def _spawn_process(self, name, host, *arguments):
        with open(self.output_directory / f"{name}.log", "a") as log_file:
            print(f"--- started at {time.time():.3f}", file=log_file, flush=True)
            command = [*get_network_prefix(host), *map(str, arguments)]
            self._processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        return self._processes[name]

    def start_node(self, host):
        node_file = self.state_directory / host / "node.toml"
        self._spawn_process(host, host, self._seamfs, host.split("-")[0], node_file)

    def _supervise_nodes(self):
        """Restarts the daemons that exit by themselves, as systemd does, and reports them."""
        while True:
            time.sleep(0.1)
            with self._lock:
                for host in SERVERS + MANAGERS:
                    if host in self._processes and self._processes[host].poll() is not None:
                        self._restart_exited_node(host, self._processes[host].returncode)

    def _restart_exited_node(self, host, exit_status):
        self.problems.append(f"{host} exited with status {exit_status} at {time.time():.3f}")
        time.sleep(1)
        self.start_node(host)

    def _start_mount(self, host):
        mount_point = self.state_directory / f"{host}-mount-{time.monotonic_ns()}"
        mount_point.mkdir()
        arguments = [self._seamfs, "mount", "--foreground", self.client_file, mount_point]
        log = CallLog(self.output_directory / f"history-{host}.jsonl", CLIENTS.index(host), False)

        def is_mounted():
            return str(mount_point) in Path("/proc/self/mounts").read_text()

        def run_mount():
            start_time = time.time()
            process = self._spawn_process(f"{host}-mount", host, *arguments)
            wait_until(lambda: is_mounted() or process.poll() is not None, f"{host} mounts")
            if process.returncode not in (None, 1):
                self.problems.append(f"the mount of {host} exited with status {process.returncode}")
            if not is_mounted():  # The command prints no errno, so its duration selects one.
                is_timeout = time.time() - start_time >= CONNECT_ERROR_SECONDS["ETIMEDOUT"][0]
                code = errno.ETIMEDOUT if is_timeout else errno.ECONNREFUSED
                raise OSError(code, f"mount exited with status {process.returncode}")

        log.record_connect(run_mount)
        log.append_event(event="exit")
        return mount_point

    def _spawn_recorder(self, name, host, *arguments):
        common = ["--library", self._library, "--cluster-file", self.client_file]
        common += ["--output", self.output_directory / f"history-{name}.jsonl"]
        return self._spawn_process(name, host, sys.executable, RECORDER, *common, *arguments)

    def start_client(self, host):
        arguments = ["--client-index", CLIENTS.index(host), "--client-count", len(CLIENTS)]
        arguments += ["--seed", self._seed, "--rate", self._rate, "--duration", 86400]
        arguments += ["--first-generation", self._first_generation]
        if host in MOUNT_CLIENTS:
            arguments += ["--mount", self._start_mount(host)]
        self._spawn_recorder(host, host, *arguments)

    def list_history_paths(self):
        return [self.output_directory / f"history-{host}.jsonl" for host in CLIENTS]

    def wait_for_client_progress(self):
        """Waits until each thread of each recorder has started another call."""
        paths = self.list_history_paths()
        offsets = {path: path.stat().st_size if path.exists() else 0 for path in paths}
        for path, offset in offsets.items():
            condition = functools.partial(has_calls_of_all_workloads, path, offset)
            wait_until(condition, f"every thread in {path.name} makes progress")

    def stop_clients(self):
        recorders = [self._processes.pop(host) for host in CLIENTS if host in self._processes]
        for recorder in recorders:
            recorder.terminate()
        wait_until(lambda: None not in [each.poll() for each in recorders], "the recorders exit")

    def run_final_read(self):
        recorder = self._spawn_recorder("final", CLIENTS[0], "--final-read")
        log_path = self.output_directory / "history-final.jsonl"
        log_path.touch()

        def has_progress(log_size):
            return recorder.poll() is not None or log_path.stat().st_size > log_size

        # The amount to read grows with the run, so the timeout applies to each call.
        while recorder.poll() is None:
            condition = functools.partial(has_progress, log_path.stat().st_size)
            wait_until(condition, "the final read makes progress")

    def _list_process_ids(self, name):
        """`name` is a host, or etcd-N for the etcd member of manager-N."""
        if name.startswith("etcd"):
            pid_file = self.get_data_directory(name.replace("etcd", "manager")).with_name("pid")
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, ValueError):
                process_id = int(pid_file.read_text())
                if Path(f"/proc/{process_id}/comm").read_text() == "etcd\n":
                    return [process_id]
            return []
        names = [name, f"{name}-mount"]
        return [self._processes[each].pid for each in names if each in self._processes]

    def send_signal(self, names, signal_number):
        """Returns the IDs of the processes that received the signal."""
        process_ids = []
        for name in names:
            for process_id in self._list_process_ids(name):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)
                    process_ids.append(process_id)
        return process_ids

    def kill_nodes(self, names):
        """Stops all processes before it kills any, so that none reacts to another's exit."""
        with self._lock:
            self.send_signal(names, signal.SIGSTOP)
            process_ids = self.send_signal(names, signal.SIGKILL)
            processes = [
                self._processes.pop(name)
                for name, process in list(self._processes.items())
                if process.pid in process_ids
            ]
        for process in processes:
            process.wait()
        wait_until(
            lambda: not any(os.path.exists(f"/proc/{each}/exe") for each in process_ids),
            f"{names} exit after SIGKILL",
        )

    def get_status(self):
        """Adds "is_healthy", which disregards demotions, because a loaded machine causes them, and
        stalled writers, because the faults kill clients."""
        result = self.run_seamfs("status", self.client_file, "--json")
        status = json.loads(result.stdout) if result.stdout.startswith("{") else {}
        has_only_expected_messages = bool(
            (status.get("problems") or status.get("warnings"))
            and all(DEMOTION_MESSAGE in problem for problem in status["problems"])
            and status["serving"]
            and status["fully_replicated"]
            and all(warning.startswith("writer ") for warning in status["warnings"])
        )
        return {**status, "is_healthy": result.returncode == 0 or has_only_expected_messages}

    def is_etcd_healthy(self):
        """Returns whether three voting members each answer a linearizable read."""
        directory = self.state_directory / MANAGERS[0]
        context = ssl.create_default_context(cafile=directory / "etcd-authority.pem")
        context.load_cert_chain(directory / "etcd.pem", directory / "etcd.key")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        opener = urllib.request.build_opener(*handlers)
        try:
            for host in MANAGERS:
                url = f"https://{ADDRESSES[host]}:{ETCD_CLIENT_PORT}/v3"
                opener.open(f"{url}/kv/range", b'{"key": "AA=="}', timeout=2).close()
                with opener.open(f"{url}/cluster/member/list", b"{}", timeout=2) as response:
                    members = json.load(response)["members"]
                if sum(not member.get("isLearner") for member in members) != len(MANAGERS):
                    return False
        except OSError:
            return False
        return True

    def scrub_disks(self):
        def is_scrub_finished():
            status = self.get_status()
            return status["is_healthy"] and not any(
                server.get("statistics", {}).get("scrubs_running", 1)
                for server in status["servers"]
            )

        admin_file = self.client_file.with_name("admin.toml")
        wait_until(
            lambda: self.run_seamfs("scrub", admin_file).returncode == 0, "`seamfs scrub` succeeds"
        )
        time.sleep(1.5)  # The request and the statistics travel with heartbeats.
        wait_until(is_scrub_finished, "the scrub finishes")

    def wait_until_no_server_is_demoted(self):
        def are_all_servers_up():
            return {server["state"] for server in self.get_status().get("servers", [])} == {"up"}

        wait_until(are_all_servers_up, "no server is demoted", MAX_DEMOTION_SECONDS)

    def wait_until_healthy(self):
        """After FIRST_DEMOTION_SECONDS, accepts demoted servers except `throttled_servers`."""
        demotion_deadline = time.monotonic() + FIRST_DEMOTION_SECONDS

        def is_healthy():
            status = self.get_status()
            if not status["is_healthy"]:
                return False
            states = {SERVERS[server["id"]]: server["state"] for server in status["servers"]}
            self.throttled_servers -= {host for host, state in states.items() if state == "up"}
            accepted_states = RUNNING_STATES if time.monotonic() > demotion_deadline else ("up",)
            return not self.throttled_servers and set(states.values()).issubset(accepted_states)

        wait_until(self.is_etcd_healthy, "etcd has three voting members")
        wait_until(is_healthy, "`seamfs status` is healthy and every server is up")
