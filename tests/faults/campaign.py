#!/usr/bin/python3
"""Runs one cluster per seed under load and faults, and checks each history. Needs root."""

import argparse
import bisect
import collections
import json
import os
import shutil
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from checker import find_violations, load_history, summarize_calls
from fault_driver import FaultDriver
from namespace_cluster import CLIENTS, FullDiskError, NamespaceCluster

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("SEAMFS_BUILD_DIRECTORY", REPOSITORY / "build" / "test"))
# The shell is the PID namespace's init and reaps orphans. Its exit ends every process, mount and
# network namespace of the run.
ISOLATION_PREFIX = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]
ISOLATION_PREFIX += ["bash", "-c", '"$@"; exit $?', "init"]
STRIPE_COUNTERS = {"fragment_writes_total", "fragment_written_bytes_total"}
STRIPE_COUNTERS |= {"fragment_read_bytes_total", "rebuilt_fragments_total"}


def count_faults_under_load(faults, calls):
    """Counts the faults that started at most 1 s after a write was confirmed as saved."""
    saved_times = sorted(call.saved_time for call in calls if call.name == "pwrite")
    return sum(
        bisect.bisect(saved_times, fault["start_time"] - 1)
        < bisect.bisect(saved_times, fault["start_time"])
        for fault in faults
    )


def accumulate_counters(cluster, totals):
    """Adds up the servers' STRIPE_COUNTERS. A restart resets them, so totals are lower bounds."""
    last_values = collections.Counter()
    while True:
        time.sleep(1)
        for server in cluster.get_status().get("servers", []):
            for name in STRIPE_COUNTERS & server.get("statistics", {}).keys():
                value, last_value = int(server["statistics"][name]), last_values[server["id"], name]
                if value:  # A new leader reports 0 until it has the server's statistics.
                    totals[name] += value - last_value if value >= last_value else value
                    last_values[server["id"], name] = value


def run_seed(options):
    """Runs inside the namespaces, and writes result.json."""
    seed = options.isolated_seed
    directory = options.output_directory / f"seed-{seed}"
    directory.mkdir()
    cluster = NamespaceCluster(options.output_directory / "bin", directory, seed, options.rate)
    driver = FaultDriver(cluster, seed, options.fill_disks)
    counters = dict.fromkeys(STRIPE_COUNTERS, 0)
    try:
        cluster.start_cluster(options.upgrade_from)
        threading.Thread(target=accumulate_counters, args=(cluster, counters), daemon=True).start()
        try:
            driver.inject_faults(-(-options.faults // len(options.seeds)))
        except FullDiskError as error:
            cluster.problems.append(f"only {len(driver.records)} faults: {error}. Lower --rate.")
        cluster.stop_clients()
        cluster.remove_disk_limits()
        cluster.wait_until_healthy()
        cluster.run_final_read()
        cluster.scrub_disks()
    except Exception:
        cluster.problems.append(f"at {time.time():.3f}: {traceback.format_exc()}")
        (directory / "status.json").write_text(json.dumps(cluster.get_status(), indent=2))
        cluster.kill_nodes(CLIENTS)  # Logs that still grow would show reads of unknown writes.
    for log_path in cluster.state_directory.glob("manager-*/disk/log"):
        shutil.copy(log_path, directory / f"{log_path.parents[1].name}-etcd.log")
    processes, calls = load_history(directory.glob("history-*.jsonl"))
    violations = [("cluster", problem) for problem in cluster.problems]
    violations += find_violations(processes, calls, driver.records)
    server_logs = "".join(
        path.read_text(errors="replace") for path in directory.glob("server-*.log")
    )
    result = {
        "violations": violations,
        "faults": collections.Counter(fault["kind"] for fault in driver.records),
        "calls": summarize_calls(calls),
        "coverage": {
            "faults under load": count_faults_under_load(driver.records, calls),
            "repaired chunks": server_logs.count("repaired inode="),
            "rebuilt indexes": server_logs.count("rebuilt index"),
            "corrupt fragments": server_logs.count("corrupt fragment:"),
            **counters,
        },
    }
    (directory / "result.json").write_text(json.dumps(result, indent=2))


def run_campaign(options):
    """Runs all seeds in parallel, prints the totals and returns the number of violations."""
    binary_directory = options.output_directory / "bin"
    binary_directory.mkdir(parents=True)
    for path in ("bin/seamfs", "lib/libseamfs.so"):  # A concurrent build must not affect the run.
        shutil.copy(BUILD_DIRECTORY / path, binary_directory)
    command = [*ISOLATION_PREFIX, sys.executable, *sys.argv, "--isolated-seed"]
    runs = [subprocess.Popen([*command, str(seed)]) for seed in options.seeds]
    for run in runs:
        run.wait()
    shutil.rmtree(binary_directory)
    totals = collections.defaultdict(collections.Counter)
    violation_count = 0
    for seed in options.seeds:
        result = json.loads((options.output_directory / f"seed-{seed}/result.json").read_text())
        violations = result.pop("violations")
        violation_count += len(violations)
        for promise, description in violations[:10]:
            print(f"VIOLATION seed {seed} {promise}: {description}")
        for section, counters in result.items():
            totals[section].update(counters)
    print(json.dumps(totals, indent=2, sort_keys=True))
    print(f"{totals['faults'].total()} faults, {violation_count} violations")
    return violation_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda path: Path(path).resolve(), help="new")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--faults", type=int, default=300, help="minimum total over all seeds")
    parser.add_argument("--rate", type=float, default=50, help="see recorder.py")
    parser.add_argument(
        "--upgrade-from", type=os.path.abspath, help="an older `seamfs` that writes the first files"
    )
    parser.add_argument("--fill-disks", action="store_true", help="every round fills all disks")
    parser.add_argument("--isolated-seed", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.isolated_seed is None:
        sys.exit(run_campaign(options) > 0)
    if os.getppid() != 1 or os.getpid() != 2:
        parser.error("--isolated-seed is internal, and needs private namespaces")
    run_seed(options)


if __name__ == "__main__":
    main()
