#!/usr/bin/env python3
"""Prints the core-seconds per GB of an unpaced survey, a slow one, and a slow one with --poll.

Each runs on a new local cluster. The servers' time includes their handshakes, and after a slow
survey the --idle-seconds in which they convert its small writes.

Example: bench/slow_survey.py build/release/bin/seamfs /dev/shm --writers 100 --readers 10 --gb 1.5
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

RECORD_BYTES = 47008
WORKLOADS = ("unpaced", "slow", "poll")
REQUEST_KINDS = ("inline_commit", "stripe_write", "reference_commit", "lookup", "fragment_read")


def run_json_command(*command: object, check: bool = True) -> Any:
    words = [*map(str, command), "--json"]
    process = subprocess.run(words, capture_output=True, text=True, check=False)
    if check and process.returncode != 0:
        raise RuntimeError(f"{words} exited with {process.returncode}: {process.stderr[-2000:]}")
    return json.loads(process.stdout)


def get_server_cpu_seconds(cluster: Path) -> float:
    tick_count = 0
    for path in cluster.glob("server-*/pid"):
        fields = Path(f"/proc/{int(path.read_text())}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def get_stored_bytes(seamfs: Path, cluster: Path) -> int:
    status = run_json_command(seamfs, "status", cluster / "client.toml", check=False)
    return sum(server.get("statistics", {}).get("stored_bytes", 0) for server in status["servers"])


def list_survey_options(arguments: argparse.Namespace, workload: str) -> list[str]:
    options = [f"--writers={arguments.writers}", f"--readers={arguments.readers}"]
    options += [f"--bytes={int(arguments.gb * 1e9)}", "--keep", *arguments.survey_options]
    if workload != "unpaced":
        options.append(f"--rate={int(arguments.record_rate * arguments.writers * RECORD_BYTES)}")
    if workload == "poll":
        options.append("--poll")
    return options


def measure_survey(arguments: argparse.Namespace, cluster: Path, workload: str) -> float:
    """Prints the costs and latencies, and returns the core-seconds per GB."""
    seamfs = arguments.seamfs
    start_seconds = get_server_cpu_seconds(cluster)
    options = list_survey_options(arguments, workload)
    report = run_json_command(seamfs, "bench", "survey", cluster / "client.toml", *options)
    end_seconds = get_server_cpu_seconds(cluster)
    stored_bytes = [get_stored_bytes(seamfs, cluster)]
    seconds = {**report["cpu_seconds"], "servers": end_seconds - start_seconds}
    if workload != "unpaced":
        time.sleep(arguments.idle_seconds)
        seconds["afterwards"] = get_server_cpu_seconds(cluster) - end_seconds
        stored_bytes.append(get_stored_bytes(seamfs, cluster))

    saved_bytes = report["saved_bytes"]
    costs = {name: value * 1e9 / saved_bytes for name, value in seconds.items()}
    request_counts = {
        kind: (report.get(f"{kind}_ms") or {}).get("count", 0) * RECORD_BYTES / saved_bytes
        for kind in REQUEST_KINDS
    }
    request_counts["callback"] = report["callbacks_per_record"] or 0
    latencies = {name: report[f"{name}_latency_ms"] for name in ("fsync", "write_to_read")}
    print(
        f"{workload}: {sum(costs.values()):.1f} core-s/GB,",
        *(f"{name} {cost:.1f}" for name, cost in costs.items()),
        f"| {report['saved_gb_per_second']:.2f} GB/s | stored per byte",
        *(f"{byte_count / saved_bytes:.2f}" for byte_count in stored_bytes),
        "| p50/p99/max ms",
        *(
            name + " " + "/".join(f"{latency[key] or 0:.0f}" for key in ("p50", "p99", "max"))
            for name, latency in latencies.items()
        ),
        "| per record",
        *(f"{kind} {count:.2f}" for kind, count in request_counts.items()),
        flush=True,
    )
    return float(sum(costs.values()))


def measure_on_new_cluster(arguments: argparse.Namespace, workload: str) -> float:
    seamfs = arguments.seamfs
    with tempfile.TemporaryDirectory(prefix="seamfs-", dir=arguments.directory) as cluster:
        try:
            subprocess.check_output(
                [seamfs, "local", "up", cluster, f"--servers={arguments.servers}"]
            )
            return measure_survey(arguments, Path(cluster), workload)
        finally:
            subprocess.check_output([seamfs, "local", "down", cluster])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", type=Path, help="the program")
    parser.add_argument("directory", type=Path, help="parent of the temporary cluster directories")
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--writers", type=int, default=400)
    parser.add_argument("--readers", type=int, default=40)
    parser.add_argument("--gb", type=float, default=12)
    parser.add_argument("--record-rate", type=float, default=16, help="per second and slow writer")
    parser.add_argument("--idle-seconds", type=float, default=50)
    parser.add_argument("--workloads", default=",".join(WORKLOADS), help="separated by commas")
    parser.add_argument("survey_options", nargs="*", help="options of `seamfs bench survey`")
    arguments = parser.parse_intermixed_args()
    workloads = arguments.workloads.split(",")
    if not set(workloads) <= set(WORKLOADS):
        parser.error(f"--workloads={arguments.workloads} is not a subset of {WORKLOADS}")

    costs = {workload: measure_on_new_cluster(arguments, workload) for workload in workloads}
    if unpaced_cost := costs.pop("unpaced", None):
        for workload, cost in costs.items():
            print(f"{workload}/unpaced: {cost / unpaced_cost:.2f}")


if __name__ == "__main__":
    main()
