#!/usr/bin/env python3
"""Runs a survey on a new local cluster and prints its rate, latency and core-seconds per saved GB.

Example: bench/cpu_cost.py build/release/bin/seamfs /dev/shm --no-payload-encryption -- --bytes 10GB
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path


def get_cpu_seconds(process_ids: list[int]) -> float:
    """Leaves out the handshakes, whose cost does not grow with the data."""
    return sum(
        int((thread / "schedstat").read_text().split()[0]) / 1e9
        for process_id in process_ids
        for thread in Path(f"/proc/{process_id}/task").iterdir()
        if (thread / "comm").read_text() != "seamfs-connect\n"
    )


def count_tcp_segments() -> int:
    """Returns the segments that were sent in this network namespace."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def measure_survey(seamfs: Path, cluster: Path, survey_options: list[str]) -> None:
    server_ids = [int(path.read_text()) for path in cluster.glob("server-*/pid")]
    server_seconds = -get_cpu_seconds(server_ids)
    segment_count = -count_tcp_segments()
    command = [str(seamfs), "bench", "survey", str(cluster / "client.toml"), "--json"]
    report = json.loads(subprocess.check_output(command + survey_options))
    server_seconds += get_cpu_seconds(server_ids)
    segment_count += count_tcp_segments()

    seconds = {**report["cpu_seconds"], "servers": server_seconds}
    saved_gb = report["saved_bytes"] / 1e9
    costs = " ".join(f"{name} {value / saved_gb:.2f}" for name, value in seconds.items())
    latencies = " ".join(
        f"{name} {report[f'{name}_latency_ms']['p99'] or 0:.3g}"
        for name in ("write", "fsync", "write_to_read")
    )
    print(
        f"{report['saved_gb_per_second']:.2f} GB/s | core-s/GB: {costs} | p99 ms: {latencies}"
        f" | startup {report['startup_seconds']:.1f} s"
        f" | {segment_count / report['raw']['written_records']:.1f} TCP segments per record"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", type=Path, help="the program")
    parser.add_argument("directory", type=Path, help="parent of the temporary cluster directory")
    parser.add_argument("--no-payload-encryption", action="store_true")
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--disks", type=int, default=1, help="of each server")
    parser.add_argument("--runs", type=int, default=1, help="surveys, each removed before the next")
    parser.add_argument("survey_options", nargs="*", help="options of `seamfs bench survey`")
    arguments = parser.parse_intermixed_args()
    cluster_options = [f"--servers={arguments.servers}"]
    if arguments.disks != 1:  # The first version lacks the option.
        cluster_options.append(f"--disks={arguments.disks}")
    if arguments.no_payload_encryption:
        cluster_options.append("--no-payload-encryption")

    with tempfile.TemporaryDirectory(prefix="seamfs-", dir=arguments.directory) as cluster:
        try:
            subprocess.check_output([arguments.seamfs, "local", "up", cluster, *cluster_options])
            for _ in range(arguments.runs):
                measure_survey(arguments.seamfs, Path(cluster), arguments.survey_options)
        finally:
            subprocess.check_output([arguments.seamfs, "local", "down", cluster])


if __name__ == "__main__":
    main()
