#!/usr/bin/env python3
"""Prints the rate of each kind of irregular acquisition as a share of the regular survey's.

Starts a cluster in SCRATCH_DIRECTORY. Run it under delay_loopback.py to add a round trip.
"""

import argparse
import json
import tempfile
from contextlib import ExitStack
from pathlib import Path

from cpu_cost import get_cpu_seconds
from one_machine import Report, run_command

RECORD_BYTES = 47_008
SHOT_ROW_COUNT = 32


def list_cases(writer_count: int, byte_count: int) -> list[str]:
    shot_count = max(1, byte_count // (writer_count * SHOT_ROW_COUNT * RECORD_BYTES))
    return [
        "--backlog=50",
        "--corrections=4",
        "--change-crew=4",
        "--change-crew=50",
        "--random-slots",
        "--random-sizes",
        "--sort",
        f"--shots={shot_count}",
    ]


def run_survey(command: list[object], server_ids: list[int]) -> Report:
    """Adds the rate and the CPU cost of all saved bytes, including sorted ones."""
    start_cpu_seconds = get_cpu_seconds(server_ids)
    report: Report = json.loads(run_command(*command))
    server_seconds = get_cpu_seconds(server_ids) - start_cpu_seconds
    raw = report["raw"]
    gigabytes = (raw["saved_bytes"] + raw["sorted_bytes"]) / 1e9
    end_time = raw["last_reader_end_time_ns" if raw["sorted_bytes"] else "last_writer_end_time_ns"]
    report["rate"] = gigabytes / (end_time - raw["start_time_ns"]) * 1e9
    report["server_cost"] = server_seconds / gigabytes
    report["client_cost"] = sum(report["cpu_seconds"].values()) / gigabytes
    return report


def format_report(report: Report) -> str:
    text = (
        f"{report['rate']:.2f} GB/s; core-s/GB: servers {report['server_cost']:.2f}"
        f" clients {report['client_cost']:.2f}; startup {report['startup_seconds']:.2f} s"
    )
    if report["revokes_per_record"] is None:
        return text
    fsync_count = sum(count for _, count in report["raw"]["fsync_latency"]["buckets"])
    commit_count = report["reference_commit_ms"]["count"] + report["inline_commit_ms"]["count"]
    return (
        f"{text}; per record: {report['lease_round_trips_per_record']:.3f} lease round trips,"
        f" {report['revokes_per_record']:.3f} revokes; {commit_count / fsync_count:.1f} commits"
        " per fsync"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--writers", type=int, default=100)
    parser.add_argument("--gigabytes", type=float, default=8)
    parser.add_argument("--mounts", type=int, default=0, help="that the nodes share; 0: the C API")
    parser.add_argument("--case", action="append", help="options of a survey; default: all cases")
    arguments = parser.parse_args()
    binary, byte_count = arguments.binary, int(arguments.gigabytes * 1e9)
    with ExitStack() as stack:
        scratch = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.scratch_directory))
        )
        cluster_file = scratch / "cluster" / "client.toml"
        stack.callback(run_command, binary, "local", "down", cluster_file.parent)
        run_command(binary, "local", "up", cluster_file.parent, "--servers", arguments.servers)
        server_ids = [int(path.read_text()) for path in scratch.glob("cluster/server-*/pid")]
        command: list[object] = [binary, "bench", "survey", cluster_file, "--json"]
        command += ["--writers", arguments.writers, "--readers", max(1, arguments.writers // 10)]
        command += ["--bytes", byte_count]
        for index in range(arguments.mounts):
            mount = scratch / f"mount-{index}"
            mount.mkdir()
            run_command(binary, "mount", cluster_file, mount)
            stack.callback(run_command, "fusermount3", "-uz", mount)
            command += ["--mount", mount]

        run_survey(command, server_ids)  # Allocates the servers' memory and segments.
        before = run_survey(command, server_ids)
        print(f"survey: {format_report(before)}", flush=True)
        for case in arguments.case or list_cases(arguments.writers, byte_count):
            report = run_survey(command + case.split(), server_ids)
            after = run_survey(command, server_ids)
            share = 2 * report["rate"] / (before["rate"] + after["rate"])
            print(f"{case}: {share:.2f}; {format_report(report)}", flush=True)
            before = after
        print(f"survey: {format_report(before)}")


if __name__ == "__main__":
    main()
