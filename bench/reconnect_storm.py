#!/usr/bin/env python3
"""Starts many paced writers at once, restarts nodes under them, and prints how the cluster copes.

Exits with 1 if a call fails, a record is wrong, or the writers do not regain their rate.

Example: scripts/isolate.sh --tmpfs bench/reconnect_storm.py build/release/bin --writers 2000
"""

import argparse
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

WRITERS_PER_PROCESS = 100
OUTAGE_SECONDS = 5
SAMPLE_SECONDS = 5
MAX_SAMPLE_COUNT = 24
MAX_QUIET_SAVE_SECONDS = 2


@dataclass
class Counters:
    started_count: int
    start_seconds: float
    saved_count: int
    max_save_seconds: float


def send_line(processes: list[subprocess.Popen[str]]) -> None:
    for process in processes:
        print(file=process.stdin, flush=True)


def read_counters(processes: list[subprocess.Popen[str]]) -> Counters:
    rows = []
    for process in processes:
        assert process.stdout
        rows.append(list(map(float, process.stdout.readline().split())))
    if not all(rows):
        sys.exit("a writer has failed")
    started, start_seconds, saved, save_seconds = zip(*rows, strict=True)
    return Counters(int(sum(started)), max(start_seconds), int(sum(saved)), max(save_seconds))


def query_counters(processes: list[subprocess.Popen[str]]) -> Counters:
    send_line(processes)
    return read_counters(processes)


def count_accepted_sockets() -> int:
    """Counts those of this network namespace."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def sum_cpu_seconds(process_ids: list[int]) -> float:
    paths = (Path(f"/proc/{process_id}/stat") for process_id in process_ids)
    rows = (path.read_text().rsplit(")", 1)[1].split() for path in paths)
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def measure_start(cluster: Path, processes: list[subprocess.Popen[str]], writer_count: int) -> None:
    read_counters(processes)
    process_ids = [int(path.read_text()) for path in cluster.glob("*/pid")]
    process_ids += [process.pid for process in processes]
    socket_count, cpu_seconds = count_accepted_sockets(), sum_cpu_seconds(process_ids)
    send_line(processes)
    while (counters := query_counters(processes)).started_count < writer_count:
        time.sleep(0.2)
    print(
        f"start: all first records saved after {counters.start_seconds:.1f} s,"
        f" {count_accepted_sockets() - socket_count} sockets,"
        f" {sum_cpu_seconds(process_ids) - cpu_seconds:.0f} core-seconds",
        flush=True,
    )


def wait_for_rate(
    name: str, processes: list[subprocess.Popen[str]], rate: float, socket_count: int
) -> None:
    """Returns after the first sample that has 90% of `rate` and no slow save.

    `socket_count` is the result of count_accepted_sockets() before the fault.
    """
    start_time = time.monotonic()
    previous = query_counters(processes)
    max_save_seconds = previous.max_save_seconds
    for _ in range(MAX_SAMPLE_COUNT):
        time.sleep(SAMPLE_SECONDS)
        counters = query_counters(processes)
        max_save_seconds = max(max_save_seconds, counters.max_save_seconds)
        share = (counters.saved_count - previous.saved_count) / SAMPLE_SECONDS / rate
        if share >= 0.9 and counters.max_save_seconds < MAX_QUIET_SAVE_SECONDS:
            print(
                f"{name}: {share:.0%} of the rate after {time.monotonic() - start_time:.0f} s,"
                f" longest save {max_save_seconds:.2f} s,"
                f" {count_accepted_sockets() - socket_count} sockets",
                flush=True,
            )
            return
        previous = counters
    sys.exit(f"{name}: still {share:.0%} of the rate, longest save {max_save_seconds:.2f} s")


def list_failing_nodes(seamfs: Path, cluster: Path, fault: str) -> list[str]:
    if fault == "manager":
        status = subprocess.run(
            [seamfs, "status", cluster / "client.toml", "--json"], capture_output=True, check=False
        )
        return [f"manager-{json.loads(status.stdout)['leading_manager']}"]
    return ["server-1"] if fault == "server" else [path.name for path in cluster.glob("server-*")]


def restart_nodes(seamfs: Path, cluster: Path, nodes: list[str]) -> None:
    for node in nodes:
        os.kill(int((cluster / node / "pid").read_text()), signal.SIGKILL)
    time.sleep(OUTAGE_SECONDS)
    commands = [[seamfs, "local", "start", cluster, node] for node in nodes]
    with ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(subprocess.check_output, commands))


def run_storms(arguments: argparse.Namespace, seamfs: Path, cluster: Path) -> None:
    processes = []
    try:
        for first in range(0, arguments.writers, WRITERS_PER_PROCESS):
            end = min(first + WRITERS_PER_PROCESS, arguments.writers)
            numbers = map(str, [first, end, arguments.writers, arguments.interval_ms])
            command = [str(seamfs.with_name("client_fleet")), f"{cluster}/client.toml", *numbers]
            processes.append(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            )
        measure_start(cluster, processes, arguments.writers)
        time.sleep(arguments.interval_ms / 1000)
        rate = arguments.writers * 1000 / arguments.interval_ms
        wait_for_rate("no fault", processes, rate, count_accepted_sockets())
        for fault in arguments.faults:
            socket_count = count_accepted_sockets()
            restart_nodes(seamfs, cluster, list_failing_nodes(seamfs, cluster, fault))
            wait_for_rate(fault, processes, rate, socket_count)
        for process in processes:
            assert process.stdin
            process.stdin.close()
        if any(process.wait() for process in processes):
            sys.exit("a writer has failed")
    finally:
        for process in processes:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directory", type=Path, help="has seamfs and client_fleet")
    parser.add_argument("--writers", type=int, default=600)
    parser.add_argument("--interval-ms", type=int, default=5000, help="between a writer's records")
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--disks", type=int, default=2)
    faults = ["server", "manager", "all"]
    parser.add_argument("--faults", nargs="*", choices=faults, default=faults)
    arguments = parser.parse_args()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    seamfs = arguments.program_directory.absolute() / "seamfs"
    options = [f"--servers={arguments.servers}", f"--disks={arguments.disks}", "--capacity-mib=512"]
    with tempfile.TemporaryDirectory(prefix="seamfs-") as cluster:
        try:
            subprocess.check_output([seamfs, "local", "up", cluster, *options])
            run_storms(arguments, seamfs, Path(cluster))
        finally:
            subprocess.check_output([seamfs, "local", "down", cluster])


if __name__ == "__main__":
    main()
