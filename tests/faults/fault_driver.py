"""Injects seeded faults, within the documented fault model, into a NamespaceCluster.

A round starts from a healthy cluster in which every client makes progress. It runs a sequence of
server faults, a sequence of control-plane faults and one client fault concurrently. Only the first
fault of a sequence may damage a disk.
"""

import concurrent.futures
import contextlib
import errno
import functools
import itertools
import json
import os
import random
import shutil
import signal
import time

from namespace_cluster import (
    CLIENTS,
    DISK_SIZE,
    ETCD_MEMBERS,
    HOSTS,
    MANAGERS,
    RUNNING_STATES,
    SERVERS,
    get_network_prefix,
    partition_host,
    read_log,
    run_command,
    wait_until,
)

EXPIRY_SECONDS = 12  # Above the default session timeout of 10 s.
MIN_EXPIRY_SECONDS = 6  # The last renewal may precede the fault by a third of that timeout.
LATE_MANAGER_SECONDS = [0, 2, 5, 9]  # Two etcd members wait 3 s for the third.
FULL_CLUSTER_SECONDS = 16
FIRST_FREE_BYTES, LAST_FREE_BYTES = 256 << 20, 64 << 20  # Of each disk, while they shrink.
SLOW_LINK_QDISC = ["tbf", "rate", "4mbit", "burst", "64kb", "latency", "200ms"]
PROCESS_FAULTS = ["kill", "pause", "partition", "one_way_partition"]
SERVER_DISK_FAULTS = ["old_disk", "empty_disk", "segment_corruption", "index_corruption"]
SERVER_DISK_FAULTS += ["full_disk"]
CLUSTER_FAULTS = ["full_restart", "full_restart_without_server"]
CLUSTER_FAULTS += ["full_restart_with_old_disks", "full_restart_with_empty_disks"]
CLIENT_FAULTS = [("kill", False)]
CLIENT_FAULTS += [
    (kind, is_expiring) for kind in PROCESS_FAULTS[1:] for is_expiring in (False, False, True)
]


def draw_without_replacement(generator, items):
    """Yields shuffled copies of `items` without end, so that short runs cover every item."""
    while True:
        yield from generator.sample(items, len(items))


def list_manager_processes(host):
    return [host, host.replace("manager", "etcd")] if host in MANAGERS else [host]


def corrupt_file(path, generator, damage_count):
    """Flips a bit or overwrites a sector at `damage_count` offsets in the written part."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        written_size = len(file.read().rstrip(b"\0"))
        for _ in range(damage_count if written_size else 0):
            offset = generator.randrange(written_size)
            if generator.random() < 0.5:
                damage = bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1])
            else:
                offset -= offset % 512
                damage = generator.randbytes(min(512, written_size - offset))
            os.pwrite(file.fileno(), damage, offset)


class Fault:
    """One fault on `host`. Each inject_KIND() method returns once the fault has been removed."""

    def __init__(self, cluster, kind, host, seed, is_expiring=False):
        self.cluster, self.kind, self.host = cluster, kind, host
        self.random = random.Random(seed)
        self.duration = EXPIRY_SECONDS if is_expiring else self.random.choice([0.1, 0.6, 1.5, 2.5])
        self.record = {"kind": f"{host.split('-')[0]} {kind}", "host": host}
        if host in CLIENTS:
            self.record["client"] = CLIENTS.index(host)
        if is_expiring:
            self.record.update(
                kind=f"client {kind} past lease",
                errors=["EIO", "short append"],
                delay=MIN_EXPIRY_SECONDS,
            )

    def run_injection(self):
        getattr(self, f"inject_{self.kind}")()

    def inject_kill(self):
        self.cluster.kill_nodes([self.host])
        time.sleep(self.duration)
        if self.host in CLIENTS:
            self.record["errors"] = ["killed"]
            self._restart_client()
        elif self.host not in ETCD_MEMBERS:  # The manager restarts its etcd member.
            self.cluster.start_node(self.host)

    def _restart_client(self):
        """Also records until when `seamfs status`, beside the connect, finds no service."""
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            start = executor.submit(self.cluster.start_client, self.host)
            wait_until(lambda: self.cluster.get_status().get("serving"), "the cluster serves")
            self.record["service_time"] = time.time()
            start.result()

    def inject_double_kill(self):
        hosts = self.random.sample(SERVERS if self.host in SERVERS else MANAGERS, 2)
        self._restart_hosts(hosts)

    def _restart_hosts(self, hosts, damage_disks=None, missing_host=None, late_host=None):
        """Kills `hosts` at once. One manager among them restarts later than the others."""
        managers = [host for host in hosts if host in MANAGERS]
        late_host = late_host or (self.random.choice(managers) if managers else None)
        self.record.update(host=hosts, late_host=late_host)
        start_time = time.time()
        self.cluster.kill_nodes([name for host in hosts for name in list_manager_processes(host)])
        if damage_disks:
            damage_disks()
        time.sleep(self.duration)
        for host in self.random.sample(hosts, len(hosts)):
            if host not in (missing_host, late_host):
                self.cluster.start_node(host)
                time.sleep(self.random.uniform(0, 1 if host in MANAGERS else 0.1))
        if not managers:
            return
        majority_time = time.time()
        time.sleep(self.random.choice(LATE_MANAGER_SECONDS))
        self.cluster.start_node(late_host)
        # A new session needs two managers, or all three if one has an old or empty disk.
        outage = [start_time, time.time() if damage_disks else majority_time]
        errors = ["ETIMEDOUT", "ECONNREFUSED"] if managers == MANAGERS else ["ETIMEDOUT"]
        self.record.update(connect_errors=errors, outage=outage)

    def inject_long_quorum_loss(self):
        """Calls must wait, and not fail, although the outage exceeds the session timeout."""
        self.duration = EXPIRY_SECONDS
        self.inject_double_kill()

    def inject_full_restart(self):
        self._restart_hosts(SERVERS + MANAGERS)

    def inject_full_restart_without_server(self):
        missing_host = self.record["missing_host"] = self.random.choice(SERVERS)
        self._restart_hosts(SERVERS + MANAGERS, missing_host=missing_host)
        self._wait_for_status("serving", missing_host)
        time.sleep(1)
        self.cluster.start_node(missing_host)

    def _wait_for_status(self, field, missing_host):
        def has_status():
            status = self.cluster.get_status()
            return (
                status.get(field)
                and status["servers"][SERVERS.index(missing_host)]["state"] not in RUNNING_STATES
            )

        wait_until(has_status, f"the cluster is {field} without {missing_host}")

    def inject_replacement(self):
        self.cluster.kill_nodes([self.host])
        self._wait_for_status("fully_replicated", self.host)
        self.cluster.start_node(self.host)

    @contextlib.contextmanager
    def _pause_processes(self, names):
        self.cluster.send_signal(names, signal.SIGSTOP)
        try:
            yield
        finally:
            self.cluster.send_signal(names, signal.SIGCONT)

    def inject_pause(self):
        with self._pause_processes([self.host]):
            time.sleep(self.duration)

    def inject_partition(self, directions=("input", "output")):
        others = [host for host in SERVERS if host != self.host]
        choices = [HOSTS, HOSTS, SERVERS, MANAGERS, SERVERS + MANAGERS]
        choices.append([self.random.choice(others)])
        if self.host not in CLIENTS:
            choices.append(CLIENTS)
        peers = self.random.choice(choices)
        self.record.update(peers=peers, directions=directions)
        if not set(SERVERS) <= set(peers):  # A client that reaches most servers keeps its leases.
            self.record.pop("errors", None)
        with partition_host(self.host, peers, directions):
            time.sleep(self.duration)

    def inject_isolation_of_all(self):
        """Cuts the managers off from servers and clients, and in half the cases from each other."""
        peers = self.random.choice([HOSTS, SERVERS + CLIENTS])
        start_time = time.time()
        with contextlib.ExitStack() as partitions:
            for host in MANAGERS:
                partitions.enter_context(partition_host(host, peers, ("input", "output")))
            time.sleep(EXPIRY_SECONDS)
        self.record.update(host=MANAGERS, peers=peers)
        self.record.update(connect_errors=["ETIMEDOUT"], outage=[start_time, time.time()])

    def inject_slow_link(self):
        """Limits one direction until `seamfs status` names the server (P10)."""
        is_sending = self.record["is_sending"] = self.random.random() < 0.5
        prefix, device = (get_network_prefix(self.host), "eth0") if is_sending else ([], self.host)

        def is_reported_slow():
            servers = self.cluster.get_status().get("servers")
            return servers and servers[SERVERS.index(self.host)]["state"] == "slow"

        run_command(*prefix, "tc", "qdisc", "add", "dev", device, "root", *SLOW_LINK_QDISC)
        try:
            wait_until(is_reported_slow, f"`seamfs status` reports {self.host} as slow")
            self.cluster.throttled_servers.add(self.host)
            time.sleep(self.duration)
        finally:
            run_command(*prefix, "tc", "qdisc", "delete", "dev", device, "root")

    def inject_one_way_partition(self):
        self.inject_partition([self.random.choice(["input", "output"])])

    def inject_empty_disk(self):
        self.cluster.kill_nodes(list_manager_processes(self.host))
        self.cluster.empty_disk(self.host)
        self.cluster.start_node(self.host)

    def _copy_disk(self, host):
        """Takes a crash-consistent copy of the data directory."""
        directory = self.cluster.get_data_directory(host)
        with self._pause_processes(list_manager_processes(host)):
            time.sleep(0.05)
            self.cluster.check_disk_space([host])
            run_command("cp", "-a", directory, directory.with_name("copy"))

    def _restore_disk(self, host):
        directory = self.cluster.get_data_directory(host)
        shutil.rmtree(directory)
        directory.with_name("copy").rename(directory)

    def inject_old_disk(self):
        self._copy_disk(self.host)
        time.sleep(2 + self.duration)
        self.cluster.kill_nodes(list_manager_processes(self.host))
        self._restore_disk(self.host)
        self.cluster.start_node(self.host)

    def inject_full_restart_with_old_disks(self):
        hosts = self.record["damaged_hosts"] = [self.host, self.random.choice(MANAGERS)]
        for host in hosts:
            self._copy_disk(host)
        time.sleep(3)
        self.cluster.wait_until_healthy()
        # Only the late manager's member then has the newest log.
        lagging_host, late_host = self.random.sample(sorted(set(MANAGERS) - set(hosts)), 2)
        self.cluster.kill_nodes(list_manager_processes(lagging_host))
        time.sleep(3)
        self._restart_hosts(
            SERVERS + MANAGERS, lambda: list(map(self._restore_disk, hosts)), late_host=late_host
        )

    def inject_full_restart_with_empty_disks(self):
        hosts = self.record["damaged_hosts"] = [self.host, self.random.choice(MANAGERS)]
        self._restart_hosts(SERVERS + MANAGERS, lambda: list(map(self.cluster.empty_disk, hosts)))

    def _corrupt_files(self, patterns, damage_count):
        is_restarted = self.record["is_restarted"] = self.random.random() < 0.6
        if is_restarted:
            self.cluster.kill_nodes([self.host])
        directory = self.cluster.get_data_directory(self.host)
        paths = sorted(path for pattern in patterns for path in directory.glob(pattern))
        for path in self.random.sample(paths, min(4, len(paths))):
            corrupt_file(path, self.random, damage_count)
        if is_restarted:
            self.cluster.start_node(self.host)
        time.sleep(1 + self.duration)

    def inject_segment_corruption(self):
        self._corrupt_files(["segments/*.segment"], 30)

    def inject_index_corruption(self):
        self._corrupt_files(["index/*.sst", "index/MANIFEST-*"][: self.random.randint(1, 2)], 1)

    def inject_full_disk(self):
        """Shrinks the file system to a little above its usage, and fills the remainder."""
        self.record["errors"] = ["ENOSPC", "short append"]
        disk = self.cluster.get_data_directory(self.host).parent
        size = shutil.disk_usage(disk).used + (128 << 20)
        run_command("mount", "-o", f"remount,size={size}", disk)
        deadline = time.monotonic() + 1.5 + self.duration
        with open(disk / "filler", "wb", buffering=0) as filler:
            while time.monotonic() < deadline:
                try:
                    filler.write(bytes(1 << 20))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    time.sleep(0.02)
        (disk / "filler").unlink()
        run_command("mount", "-o", f"remount,size={DISK_SIZE}", disk)

    def inject_full_cluster(self):
        """Shrinks all disks until the workload has filled them, and then restarts one server."""
        self.record["errors"] = ["ENOSPC", "short append"]
        disks = [self.cluster.get_data_directory(host).parent for host in SERVERS]
        logs = {path: path.stat().st_size for path in self.cluster.list_history_paths()}
        free_bytes = FIRST_FREE_BYTES

        def shrink_disks_until_refusal():
            nonlocal free_bytes
            for disk in disks:
                usage = shutil.disk_usage(disk)
                size = min(usage.total, usage.used + free_bytes)
                run_command("mount", "-o", f"remount,size={size}", disk)
            free_bytes = max(LAST_FREE_BYTES, free_bytes * 9 // 10)
            time.sleep(1)
            return any('"ENOSPC"' in read_log(path, offset) for path, offset in logs.items())

        try:
            wait_until(shrink_disks_until_refusal, "a call fails with ENOSPC")
            time.sleep(FULL_CLUSTER_SECONDS / 2)
            self.inject_kill()
            time.sleep(FULL_CLUSTER_SECONDS / 2)
        finally:
            for disk in disks:
                run_command("mount", "-o", f"remount,size={DISK_SIZE}", disk)


class FaultDriver:
    def __init__(self, cluster, seed, fills_disks=False):
        self._cluster, self._seed, self._fills_disks = cluster, seed, fills_disks
        self.records = []

    def _inject_fault(self, fault):
        fault.record["start_time"] = time.time()
        self.records.append(fault.record)
        try:
            fault.run_injection()
        finally:
            fault.record["end_time"] = time.time()
            with open(self._cluster.output_directory / "faults.jsonl", "a") as log_file:
                log_file.write(json.dumps(fault.record) + "\n")

    def _inject_sequence(self, faults):
        for fault in faults:
            time.sleep(fault.random.uniform(0, 3 if fault.host in CLIENTS else 0.7))
            self._inject_fault(fault)

    def _generate_rounds(self):
        """Yields lists of fault sequences that run concurrently."""
        generator = random.Random(self._seed)
        draw_items = functools.partial(draw_without_replacement, generator)
        first_kinds = draw_items(
            [*SERVER_DISK_FAULTS, *CLUSTER_FAULTS, "double_kill", "replacement", "slow_link"]
        )
        server_kinds = draw_items(PROCESS_FAULTS)
        control_disk_kinds = draw_items(
            ["old_disk", "empty_disk"] + ["double_kill", "long_quorum_loss", "isolation_of_all"]
        )
        control_kinds = draw_items(
            [(kind, MANAGERS) for kind in PROCESS_FAULTS]
            + [(kind, ETCD_MEMBERS) for kind in PROCESS_FAULTS[:2]]
        )

        client_kinds = draw_items(CLIENT_FAULTS)
        # Corruption stays latent, so on several servers it could hit every replica of a chunk.
        corrupted_server = generator.choice(SERVERS)

        def create_fault(kind, hosts, is_expiring=False):
            host = generator.choice(hosts)
            fault = Fault(self._cluster, kind, host, generator.random(), is_expiring)
            if hosts is MANAGERS and kind.endswith("_disk"):
                fault.record["kind"] = f"etcd {kind}"
            return fault

        for kind in itertools.repeat("full_cluster") if self._fills_disks else first_kinds:
            first_hosts = [corrupted_server] if kind.endswith("_corruption") else SERVERS
            server_faults = [create_fault(kind, first_hosts)]
            server_faults += [create_fault(next(server_kinds), SERVERS) for _ in range(2)]
            client_kind, is_expiring = next(client_kinds)
            client_faults = [create_fault(client_kind, CLIENTS, is_expiring)]
            if kind in CLUSTER_FAULTS:
                server_faults[0].record["kind"] = f"cluster {kind}"
                yield [server_faults, client_faults]
                continue
            control_faults = [create_fault(next(control_disk_kinds), MANAGERS)]
            control_faults += [create_fault(*next(control_kinds)) for _ in range(2)]
            yield [server_faults, control_faults, client_faults]

    def inject_faults(self, fault_count):
        """Runs rounds until at least `fault_count` faults have been injected."""
        rounds = self._generate_rounds()
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            while len(self.records) < fault_count:
                sequences = next(rounds)
                if sequences[0][0].kind == "slow_link":  # Few servers may be demoted at once.
                    self._cluster.wait_until_no_server_is_demoted()
                self._cluster.check_disk_space(SERVERS + MANAGERS)
                self._cluster.wait_for_client_progress()
                list(executor.map(self._inject_sequence, sequences))
                self._cluster.wait_until_healthy()
