#!/usr/bin/env python3
"""Measures how one server process with several disks scales with its cores.

The server is pinned to the first cores, and `fragment_load` to those that it never gets. Where two
hardware threads share a core, each counts as one, and they are assigned together. The last run
has a process for each disk, which shows how the machine itself scales. The rates are of
stored bytes, of which 0.8 are also read.

Example: bench/core_scaling.py build/release/bin /dev/shm
"""

import argparse
import math
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from cpu_cost import get_cpu_seconds

# By then, a checkpoint has made the segments of a deleted file reusable.
RECYCLING_SECONDS = 2


def list_cpus() -> list[int]:
    def get_first_sibling(cpu: int) -> int:
        path = Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list")
        return int(path.read_text().replace("-", ",").split(",")[0])

    return sorted(sorted(os.sched_getaffinity(0)), key=get_first_sibling)


def restart_servers(seamfs: Path, cluster: Path, server_count: int, cpus: list[int]) -> list[int]:
    """Pins the first servers to `cpus`, with the default threads of such a machine.

    Returns their process IDs.
    """
    subprocess.check_output([seamfs, "local", "down", cluster])
    path = cluster / "cluster.toml"
    setting = f"network_threads = {math.ceil(max(len(cpus) - 3, 1) / server_count)}"
    path.write_text(re.sub(r"network_threads = \d+", setting, path.read_text()))
    subprocess.check_output([seamfs, "local", "up", cluster])
    ids = [int((cluster / f"server-{index}/pid").read_text()) for index in range(server_count)]
    for process_id in ids:
        subprocess.check_output(["taskset", "-apc", ",".join(map(str, cpus)), str(process_id)])
    return ids


def measure_rates(
    arguments: argparse.Namespace, server_count: int, cpu_sets: list[list[int]]
) -> Iterator[tuple[int, float, float]]:
    """Loads --disks disks in `server_count` processes, on each of `cpu_sets` in turn.

    Yields the core count, the stored GB/s and the servers' core-seconds per GB.
    """
    seamfs = arguments.program_directory / "seamfs"
    with tempfile.TemporaryDirectory(prefix="seamfs-", dir=arguments.directory) as cluster:
        # Stripes need four failure domains. The additional servers stay idle.
        options = [
            f"--servers={max(server_count, 4)}",
            f"--disks={arguments.disks // server_count}",
        ]
        command = [
            arguments.program_directory / "fragment_load",
            f"{cluster}/client.toml",
            f"--servers={server_count}",
            f"--gigabytes={arguments.gigabytes}",
            f"--senders={len(os.sched_getaffinity(0))}",
        ]
        try:
            subprocess.check_output([seamfs, "local", "up", cluster, *options])
            subprocess.check_output([*command, "--duration=60"])  # Allocates the segments.
            for cpus in cpu_sets:
                time.sleep(RECYCLING_SECONDS)
                process_ids = restart_servers(seamfs, Path(cluster), server_count, cpus)
                seconds = -get_cpu_seconds(process_ids)
                rate, gigabytes = map(float, subprocess.check_output(command).split())
                yield len(cpus), rate, (seconds + get_cpu_seconds(process_ids)) / gigabytes
        finally:
            subprocess.check_output([seamfs, "local", "down", cluster])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directory", type=Path, help="has seamfs and fragment_load")
    parser.add_argument("directory", type=Path, help="parent of the temporary cluster directory")
    parser.add_argument("--cores", type=int, nargs="+", default=[2, 4, 8, 16])
    parser.add_argument("--disks", type=int, default=8, choices=range(1, 33), metavar="1..32")
    parser.add_argument("--gigabytes", type=float, default=24, help="the most that one run stores")
    arguments = parser.parse_args()
    cpus, max_count = list_cpus(), max(arguments.cores)
    if min(arguments.cores) < 1 or max_count >= len(cpus):
        parser.error(f"--cores must be from 1 to {len(cpus) - 1}")
    os.sched_setaffinity(0, cpus[max_count:])

    first_rate_per_core = 0.0
    for server_count, core_counts in [(1, arguments.cores), (arguments.disks, [max_count])]:
        cpu_sets = [cpus[:count] for count in core_counts]
        for core_count, rate, cost in measure_rates(arguments, server_count, cpu_sets):
            first_rate_per_core = first_rate_per_core or rate / core_count
            print(
                f"processes={server_count} cores={core_count}: {rate:.2f} GB/s,"
                f" {cost:.2f} core-s/GB, {rate / core_count / first_rate_per_core:.2f} of linear",
                flush=True,
            )


if __name__ == "__main__":
    main()
