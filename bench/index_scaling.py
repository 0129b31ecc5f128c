#!/usr/bin/env python3
"""Runs index_load on a new local cluster, and prints the CPU time of its busiest server.

Each second's busiest server is scaled to the target rate. A server's time includes its work as a
backup. With --holes, it also times `seamfs holes` on the file.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import time
from pathlib import Path

TARGET_RECORDS_PER_SECOND = 1.06e6
CONNECT_SECONDS = 25  # Until several slices start together.


def read_cpu_seconds(directory: Path) -> list[float]:
    seconds = []
    for path in sorted(directory.glob("server-*/pid")):
        fields = Path(f"/proc/{int(path.read_text())}/stat").read_text().rpartition(")")[2].split()
        seconds.append((int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"))
    return seconds


def sum_slices(lines: tuple[str, ...]) -> dict[str, float]:
    reports = [json.loads(line) for line in lines]
    total = {key: sum(report[key] for report in reports) for key in reports[0]}
    return total | {"seconds": max(report["seconds"] for report in reports)}


def measure_load(
    programs: Path, directory: Path, slice_count: int, options: list[str]
) -> dict[str, float]:
    command = [str(programs / "index_load"), str(directory / "client.toml"), *options]
    if slice_count > 1:
        command += [f"--slices={slice_count}", f"--start-time={time.time() + CONNECT_SECONDS}"]
    processes = [
        subprocess.Popen([*command, f"--slice={index}"], stdout=subprocess.PIPE, text=True)
        for index in range(slice_count)
    ]
    outputs = zip(*(process.stdout or [] for process in processes), strict=False)
    samples = [(sum_slices(lines), read_cpu_seconds(directory)) for lines in outputs]
    for process in processes:
        process.communicate()
        if process.returncode != 0:
            raise RuntimeError(f"index_load exited with {process.returncode}")
    busiest_cores = []
    for (old, old_cpu), (new, new_cpu) in zip(samples[1:], samples[2:-1], strict=False):
        if record_count := new["saved_records"] - old["saved_records"]:
            seconds = max(after - before for before, after in zip(old_cpu, new_cpu, strict=True))
            busiest_cores.append(seconds / record_count * TARGET_RECORDS_PER_SECOND)
    last, last_cpu = samples[-1]
    record_count = last["saved_records"]
    return {
        "records_per_second": record_count / last["seconds"],
        "commits_per_sync": last["commits"] / record_count * 32,
        "server_us_per_record": (sum(last_cpu) - sum(samples[0][1])) / record_count * 1e6,
        "median_busiest_cores_at_target": statistics.median(busiest_cores or [float("nan")]),
        "max_busiest_cores_at_target": max(busiest_cores or [float("nan")]),
    }


def measure_holes(programs: Path, directory: Path) -> dict[str, float]:
    start_cpu = sum(read_cpu_seconds(directory))
    start_time = time.monotonic()
    command = [f"{programs}/seamfs", "holes", f"{directory}/client.toml", "index-load", "--json"]
    output = subprocess.run([*command, "--header-size", "3600"], stdout=subprocess.PIPE).stdout
    report = json.loads(output)
    return {
        "holes_seconds": time.monotonic() - start_time,
        "holes_server_cpu_seconds": sum(read_cpu_seconds(directory)) - start_cpu,
        "record_count": report["record_count"],
        "missing_record_count": report["missing_record_count"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the directory of seamfs and index_load")
    parser.add_argument("directory", type=Path, help="is created, and removed afterwards")
    parser.add_argument("--groups", type=int, default=8)
    parser.add_argument("--servers", type=int, help="default: one for each group")
    parser.add_argument("--slices", type=int, default=1, help="processes of index_load")
    parser.add_argument("--holes", action="store_true")
    parser.add_argument("options", nargs="*", help="for index_load, after --")
    arguments = parser.parse_intermixed_args()
    programs, directory = arguments.programs, arguments.directory
    directory.mkdir()
    settings = [f"--set={key}={arguments.groups}" for key in ("group_count", "index_group_count")]
    local = [programs / "seamfs", "local"]
    try:
        servers = f"--servers={arguments.servers or arguments.groups}"
        subprocess.run([*local, "up", directory, servers, *settings], check=True, stdout=2)
        print(
            json.dumps(measure_load(programs, directory, arguments.slices, arguments.options)),
            flush=True,
        )
        if arguments.holes:
            print(json.dumps(measure_holes(programs, directory)))
    finally:
        subprocess.run([*local, "down", directory], stdout=2)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
