#!/usr/bin/python3
"""Compares an fsync for each record with the regular survey, or measures the space of small writes.

Starts a new local cluster for each program and round, so that the programs alternate. Run it under
delay_loopback.py to add a round trip.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

SLOW_WRITER_BYTES_PER_SECOND = 800_000
MAX_AGE_SECONDS = 60
SAMPLED_SECONDS = 40


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program, self.directory = program, directory
        self.cluster_file = directory / "client.toml"

    def start_survey(self, *arguments: object) -> subprocess.Popen[bytes]:
        command = [self.program, "bench", "survey", self.cluster_file, "--json", *arguments]
        return subprocess.Popen(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    def sum_statistics(self) -> Counter[str]:
        command = [str(self.program), "status", str(self.cluster_file), "--json"]
        status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
        totals: Counter[str] = Counter()
        for server in status["servers"]:
            totals.update(server["statistics"])
        return totals

    def sum_server_cpu_seconds(self) -> float:
        tick_count = 0
        for pid_file in self.directory.glob("server-*/pid"):
            fields = Path(f"/proc/{int(pid_file.read_text())}/stat").read_text().split()
            tick_count += int(fields[13]) + int(fields[14])
        return tick_count / os.sysconf("SC_CLK_TCK")


def wait_for_report(survey: subprocess.Popen[bytes]) -> Any:
    output, _ = survey.communicate()
    if survey.returncode != 0:
        raise RuntimeError(f"the survey has failed: exit_status={survey.returncode}")
    return json.loads(output)


def measure_rates(cluster: Cluster, options: argparse.Namespace) -> None:
    rates = []
    for fsync_interval in (32, 1):
        old_totals, old_cpu_seconds = cluster.sum_statistics(), cluster.sum_server_cpu_seconds()
        report = wait_for_report(
            cluster.start_survey(
                *("--writers", options.writers, "--readers", options.writers // 10),
                *("--bytes", options.bytes, "--fsync-interval", fsync_interval),
            )
        )
        saved_bytes = report["saved_bytes"]
        server_seconds = cluster.sum_server_cpu_seconds() - old_cpu_seconds
        time.sleep(1)  # For the servers' next reports.
        totals = cluster.sum_statistics() - old_totals
        rates.append(report["saved_gb_per_second"])
        print(
            f"  {fsync_interval=}: {rates[-1]:.3f} GB/s,"
            f" fsync p50 {report['fsync_latency_ms']['p50']:.1f} ms,"
            f" p99 {report['fsync_latency_ms']['p99']:.1f} ms; for each saved GB"
            f" {server_seconds / saved_bytes * 1e9:.1f} server core-seconds,"
            f" {sum(report['cpu_seconds'].values()) / saved_bytes * 1e9:.1f} of the clients,"
            f" {totals['disk_written_bytes_total'] / saved_bytes:.2f} GB written to disks"
        )
    single = wait_for_report(
        cluster.start_survey(
            "--writers", 1, "--readers", 0, "--bytes", "50MB", "--fsync-interval", 1
        )
    )
    print(
        f"  ratio {rates[1] / rates[0]:.2f};"
        f" one writer's fsync p50 {single['fsync_latency_ms']['p50']:.3f} ms"
    )


def measure_space(cluster: Cluster, options: argparse.Namespace) -> None:
    """While the writers keep their rate, the stored bytes grow by the final size of their records.

    That holds from the age at which records reach that size.
    """
    survey = cluster.start_survey(
        *("--writers", options.writers, "--readers", 2, "--fsync-interval", options.fsync_interval),
        *("--rate", options.writers * SLOW_WRITER_BYTES_PER_SECOND),
        *("--duration", MAX_AGE_SECONDS + SAMPLED_SECONDS),
    )
    time.sleep(MAX_AGE_SECONDS)
    samples = []
    end_time = time.monotonic() + SAMPLED_SECONDS
    while time.monotonic() < end_time:
        samples.append(cluster.sum_statistics())
        time.sleep(1)
    wait_for_report(survey)
    regression = statistics.linear_regression(
        [sample["saved_bytes_total"] for sample in samples],
        [sample["stored_bytes"] for sample in samples],
    )
    print(f"  {regression.slope:.2f} bytes for each byte")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["rate", "space"])
    parser.add_argument("directory", type=Path, help="for the cluster; must not exist")
    parser.add_argument("programs", type=Path, nargs="+", help="builds of seamfs")
    parser.add_argument("--servers", default="16")
    parser.add_argument("--writers", type=int, default=400)
    parser.add_argument("--bytes", default="8GB", help="of each run of `rate`")
    parser.add_argument("--fsync-interval", type=int, default=32, help="for `space`")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], help="as for `seamfs local up`")
    options = parser.parse_args()
    measure = measure_rates if options.measurement == "rate" else measure_space
    settings = [f"--set={setting}" for setting in ["trash_retention_s=0", *options.set]]
    for program in options.programs * options.rounds:
        print(program, flush=True)
        options.directory.mkdir()
        try:
            subprocess.run(
                [
                    program,
                    "local",
                    "up",
                    options.directory,
                    "--servers",
                    options.servers,
                    *settings,
                ],
                stdout=subprocess.DEVNULL,
                check=True,
            )
            measure(Cluster(program, options.directory), options)
        finally:
            subprocess.run([program, "local", "down", options.directory], check=False)
            shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
