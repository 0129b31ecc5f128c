#!/usr/bin/python3
"""Runs feature_workloads.py on three mounts under faults. Needs root."""

import argparse
import collections
import concurrent.futures
import functools
import json
import os
import random
import shutil
import subprocess
import sys
import time
import traceback
from pathlib import Path

import feature_workloads
from campaign import BUILD_DIRECTORY, ISOLATION_PREFIX
from fault_driver import EXPIRY_SECONDS, PROCESS_FAULTS, Fault
from feature_workloads import FEATURE_WORKLOADS, MAX_NAME_COUNT, run_concurrently
from history import read_events
from namespace_cluster import (
    CLIENTS,
    MANAGERS,
    SERVERS,
    NamespaceCluster,
    read_log,
    wait_until,
)
from workloads import RECORD_SIZE

MOUNT_HOSTS = CLIENTS[:3]
PING_PONG_ROW_COUNT = 400
MAX_REVOKES_PER_RECORD = 0.05  # Leases on whole pages would need about one.


class FeatureFault(Fault):
    def inject_double_empty_disk(self):
        hosts = self.random.sample(SERVERS, 2)
        self._restart_hosts(hosts, lambda: list(map(self.cluster.empty_disk, hosts)))


class FeatureCluster(NamespaceCluster):
    def start_client(self, host):
        if host in MOUNT_HOSTS:
            self.mounts.append(self._start_mount(host))

    def start_cluster(self):
        self.mounts, self.workloads = [], {}
        super().start_cluster()

    def start_workloads(self):
        for name in FEATURE_WORKLOADS:
            (self.mounts[0] / name).mkdir()
        for name in ("write-once", "crashed-writer"):
            self.run_seamfs("protect", self.client_file, name, "--write-once").check_returncode()
        admin_file = self.client_file.with_name("admin.toml")
        arguments = ["quota", "set", admin_file, "/quota", "1GiB", "--names", str(MAX_NAME_COUNT)]
        self.run_seamfs(*arguments).check_returncode()
        for name in FEATURE_WORKLOADS:
            command = [sys.executable, feature_workloads.__file__, name, str(self._seed)]
            command += [self._seamfs, self.state_directory, *self.mounts]
            with (
                open(self.get_call_log(name), "a") as call_log,
                open(self.output_directory / f"workload-{name}.log", "a") as error_log,
            ):
                self.workloads[name] = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=call_log, stderr=error_log, text=True
                )

    def get_call_log(self, name):
        return self.output_directory / f"calls-{name}.jsonl"

    def wait_for_client_progress(self):
        def has_finished_step(name, offset):
            has_exited = self.workloads[name].poll() is not None
            return has_exited or '"run_step"' in read_log(self.get_call_log(name), offset)

        offsets = {name: self.get_call_log(name).stat().st_size for name in self.workloads}
        for name, offset in offsets.items():
            wait_until(functools.partial(has_finished_step, name, offset), f"{name} makes progress")

    def verify_through_new_mount(self):
        mount = self._start_mount(CLIENTS[3])
        for name, process in self.workloads.items():
            process.communicate(f"{mount}\n", timeout=120)
            if process.returncode != 0:
                log = read_log(self.output_directory / f"workload-{name}.log", 0)
                self.problems.append(f"workload {name} failed: {log[-1500:]}")


def count_boundary_revokes(cluster):
    """Writes neighbouring records from all mounts in turn, and returns the servers' revokes."""
    record_count = PING_PONG_ROW_COUNT * len(cluster.mounts)
    content = os.urandom(record_count * RECORD_SIZE)
    paths = [mount / "ping-pong" for mount in cluster.mounts]
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in paths]
    for index in range(record_count):
        offset = index * RECORD_SIZE
        os.pwrite(descriptors[index % len(paths)], content[offset : offset + RECORD_SIZE], offset)
    run_concurrently([functools.partial(os.close, descriptor) for descriptor in descriptors])
    statistics = []

    def has_reported_all_bytes():
        statistics[:] = [each.get("statistics", {}) for each in cluster.get_status()["servers"]]
        return sum(int(each.get("saved_bytes_total", 0)) for each in statistics) >= len(content)

    wait_until(has_reported_all_bytes, "the servers report the written bytes")
    revoke_count = sum(int(each["revokes_total"]) for each in statistics)
    assert revoke_count <= MAX_REVOKES_PER_RECORD * record_count, f"{revoke_count} revokes"
    assert all(path.read_bytes() == content for path in paths), "the ping-pong file differs"
    return {"records": record_count, "revokes": revoke_count}


def generate_rounds(cluster, generator):
    """Yields lists of fault sequences that run concurrently."""

    def create_fault(kind, hosts, is_expiring=False):
        return FeatureFault(cluster, kind, generator.choice(hosts), generator.random(), is_expiring)

    kinds = ["full_restart", "double_kill", generator.choice(["old_disk", "empty_disk"])]
    for kind in [*generator.sample(kinds, len(kinds)), "double_empty_disk"]:
        client_kind, is_expiring = generator.choice(PROCESS_FAULTS[1:]), generator.random() < 0.5
        sequences = [[create_fault(kind, SERVERS)]]
        sequences.append([create_fault(client_kind, MOUNT_HOSTS, is_expiring)])
        if kind != "double_empty_disk":  # The fault model needs the other servers to keep running.
            sequences[0].append(create_fault(generator.choice(PROCESS_FAULTS), SERVERS))
        if kind != "full_restart":  # One of the three is the leader.
            hosts = generator.sample(MANAGERS, len(MANAGERS))
            sequences.append(
                [create_fault(generator.choice(PROCESS_FAULTS), [host]) for host in hosts]
            )
        yield sequences


def inject_faults(cluster, seed, records):
    def inject_sequence(faults):
        for fault in faults:
            time.sleep(fault.random.uniform(0, 2))
            fault.record["start_time"] = time.time()
            records.append(fault.record)
            fault.run_injection()
            fault.record["end_time"] = time.time()

    generator = random.Random(seed)
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        for sequences in generate_rounds(cluster, generator):
            cluster.wait_for_client_progress()
            list(executor.map(inject_sequence, sequences))
            cluster.wait_until_healthy()
    # Only a complete repair of the two empty disks lets the final state survive this.
    emptied_hosts = next(each["host"] for each in records if "double_empty_disk" in each["kind"])
    hosts = generator.sample(sorted(set(SERVERS) - set(emptied_hosts)), 2)
    records.append({"kind": "server double_loss", "host": hosts, "start_time": time.time()})
    cluster.kill_nodes(hosts)
    cluster.wait_for_client_progress()


def check_calls(cluster, faults):
    """Returns the counts of the calls. An EIO needs a client that was absent during the call."""
    counts = collections.Counter()
    absences = [fault for fault in faults if "EIO" in fault.get("errors", ())]
    for name in cluster.workloads:
        for call in read_events(cluster.get_call_log(name)):
            outcome = call.get("error", "ok" if "result" in call else "failed")
            if call["call"] in ("run_copy", "call"):  # An exit status.
                outcome = call.get("result")
            counts[f"{name} {call['call']} {outcome}"] += 1
            if outcome == "EIO" and not any(
                call["end_time"] >= fault["start_time"] + fault["delay"]
                and call["start_time"] <= fault["start_time"] + EXPIRY_SECONDS + 10
                for fault in absences
            ):
                cluster.problems.append(f"EIO without an absent client: {call}")
    return counts


def run_seed(directory, seed):
    directory.mkdir(parents=True)
    executable = shutil.copy(BUILD_DIRECTORY / "bin/seamfs", directory)  # As in campaign.py.
    cluster = FeatureCluster(directory, directory, seed, rate=0)
    faults, result = [], {}
    try:
        cluster.start_cluster()
        result["ping-pong"] = count_boundary_revokes(cluster)
        cluster.start_workloads()
        inject_faults(cluster, seed, faults)
        cluster.verify_through_new_mount()
    except Exception:
        cluster.problems.append(f"at {time.time():.3f}: {traceback.format_exc()}")
        (directory / "status.json").write_text(json.dumps(cluster.get_status(), indent=2))
    os.unlink(executable)
    result.update(calls=check_calls(cluster, faults), faults=faults, violations=cluster.problems)
    (directory / "result.json").write_text(json.dumps(result, indent=2))
    for problem in cluster.problems:
        print(f"VIOLATION seed {seed}: {problem}")
    call_count, violation_count = result["calls"].total(), len(cluster.problems)
    print(f"seed {seed}: {call_count} calls, {len(faults)} faults, {violation_count} violations")
    return violation_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda path: Path(path).resolve(), help="new")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if os.getppid() != 1 or os.getpid() != 2:
        sys.exit(subprocess.call([*ISOLATION_PREFIX, sys.executable, *sys.argv]))
    sys.exit(run_seed(options.output_directory, options.seed) > 0)


if __name__ == "__main__":
    main()
