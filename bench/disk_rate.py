#!/usr/bin/env python3
"""Compares the write rate of servers on a real disk with that of fio, and of other releases.

Each round runs fio and then each program, on a new cluster of six servers. Prints one line for each
run, and then the medians. The cases:

  survey  A survey. fio writes six files. A program's rate is the bytes that it saves.
  single  bench/fragment_load, which must be beside the program, on one disk. fio writes one file.
"""

import argparse
import json
import os
import shutil
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from subprocess import PIPE, run

from one_machine import format_latency, rotate_names, run_command

SERVER_COUNT = 6
STATISTICS_DELAY_SECONDS = 1.2  # Servers report once per second.


def measure_fio_rate(directory: Path, file_count: int, byte_count: int) -> float:
    """Returns GB/s for writes like a full log's: 8 of 2 MiB in each file, from huge pages."""
    with tempfile.TemporaryDirectory(dir=directory) as fio_directory:
        output = run_command(
            *("fio", "--name=reference", "--output-format=json", "--thread", "--group_reporting"),
            *("--rw=write", "--direct=1", "--sync=dsync", "--ioengine=libaio"),
            *("--iomem_align=2m", "--bs=2m", "--iodepth=8", "--runtime=4"),
            f"--numjobs={file_count}",
            f"--size={byte_count // file_count >> 20}m",
            f"--directory={fio_directory}",
            environment={"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"},
        )
    return float(json.loads(output[output.index("{") :])["jobs"][0]["write"]["bw_bytes"]) / 1e9


@contextmanager
def start_cluster(program: Path, directory: Path) -> Iterator[Path]:
    try:
        run_command(program, "local", "up", directory, "--servers", SERVER_COUNT)
        yield directory / "client.toml"
    finally:
        run_command(program, "local", "down", directory)
        shutil.rmtree(directory)


def describe_disk_writes(program: Path, client_file: Path) -> str:
    time.sleep(STATISTICS_DELAY_SECONDS)
    status = run([program, "status", client_file, "--json"], stdout=PIPE, check=False)
    totals: Counter[str] = Counter()
    for server in json.loads(status.stdout)["servers"]:
        totals.update({name: int(value) for name, value in server["statistics"].items()})
    if not totals["disk_busy_microseconds_total"]:  # An older release may lack it.
        return ""
    write_kib = totals["disk_written_bytes_total"] / totals["disk_writes_total"] / 1024
    depth = totals["disk_write_microseconds_total"] / totals["disk_busy_microseconds_total"]
    return f"write_kib={write_kib:.0f} writes_in_progress={depth:.1f}"


def run_load(program: Path, client_file: Path, options: argparse.Namespace) -> tuple[float, str]:
    """Returns GB/s, and the latencies in ms as p50/p99."""
    if options.case == "single":
        output = run_command(
            program.with_name("fragment_load"),
            client_file,
            *("--senders", "16", "--queue-depth", "16", "--duration", "4"),
            f"--gigabytes={options.gigabytes}",
        )
        return float(output.split()[0]), ""
    arguments = [program, "bench", "survey", client_file, "--json", "--keep"]
    arguments += ["--writers", options.writers, "--readers", options.readers]
    arguments += ["--bytes", int(options.gigabytes * 1e9)]
    result = run(list(map(str, arguments)), capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"the survey of {program} failed: {result.stderr[-300:]}")
    report = json.loads(result.stdout)
    report["commit_latency_ms"] = report.get("reference_commit_ms")
    latencies = " ".join(format_latency(report, name) for name in ("fsync", "commit"))
    return report["saved_gb_per_second"], latencies


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=["survey", "single"])
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("programs", nargs="+", help="paths of seamfs")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--gigabytes", type=float, default=3)
    parser.add_argument("--writers", type=int, default=400)
    parser.add_argument("--readers", type=int, default=40)
    options = parser.parse_args()
    file_count = SERVER_COUNT if options.case == "survey" else 1
    rates = defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.scratch_directory) as directory_name:
        directory = Path(directory_name)
        for round_index in range(options.rounds):
            os.sync()
            rates["fio"].append(
                measure_fio_rate(directory, file_count, int(options.gigabytes * 1e9))
            )
            print(f"fio: {rates['fio'][-1]:.2f} GB/s", flush=True)
            for name in rotate_names(options.programs, round_index):
                os.sync()
                program = Path(name).absolute()
                with start_cluster(program, directory / "cluster") as client_file:
                    rate, latencies = run_load(program, client_file, options)
                    disk_writes = describe_disk_writes(program, client_file)
                rates[name].append(rate)
                print(f"{name}: {rate:.2f} GB/s {latencies} {disk_writes}", flush=True)
    for name, values in rates.items():
        median = statistics.median(values)
        ratio = median / statistics.median(rates["fio"])
        print(f"Median of {name}: {median:.2f} GB/s, {ratio:.2f} of fio")


if __name__ == "__main__":
    main()
