#!/usr/bin/python3
"""Compares segyio with pwrite and a local disk, and other write patterns with the survey.

Starts six servers in SCRATCH_DIRECTORY. Run it under delay_loopback.py to add a round trip.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import segyio  # type: ignore[import]
from one_machine import Report, run_command

REPOSITORY = Path(__file__).resolve().parents[1]
EXAMPLE = REPOSITORY / "examples" / "segy_survey.py"
TRACE_COUNT = 1000
RECORD_BYTES = 47_008
SAMPLES = np.random.default_rng(0).standard_normal(11_692, np.float32)
WRITER_COUNT = 3
PATTERNS = [
    "--channels 6",
    "--channels 16",
    "--channels 64",
    "--random-slots --batch-writes",
    "--change-stride 4",
    "--change-stride 100",
]


def time_call(function: Callable[[], None]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def write_with_segyio(path: Path) -> None:
    specification = segyio.spec()
    specification.format = segyio.SegySampleFormat.IEEE_FLOAT_4_BYTE
    specification.samples = range(len(SAMPLES))
    specification.tracecount = TRACE_COUNT
    with segyio.create(path, specification) as file:
        for index in range(TRACE_COUNT):
            file.header[index] = {segyio.TraceField.TRACE_SEQUENCE_LINE: index}
            file.trace[index] = SAMPLES


def write_with_pwrite(path: Path) -> None:
    with path.open("xb", buffering=0) as file:
        for offset in range(3600, 3600 + TRACE_COUNT * RECORD_BYTES, RECORD_BYTES):
            os.pwrite(file.fileno(), bytes(240), offset)
            os.pwrite(file.fileno(), SAMPLES.data, offset + 240)


def run_example(paths: list[Path]) -> None:
    """`paths` name one file on the node of each writer and of the verifier."""
    run_command(EXAMPLE, "create", paths[0], "--traces", TRACE_COUNT)
    writers = [
        subprocess.Popen([EXAMPLE, "write", path, f"--writer={index}", f"--writers={WRITER_COUNT}"])
        for index, path in enumerate(paths[:WRITER_COUNT])
    ]
    exit_statuses = [writer.wait() for writer in writers]
    if any(exit_statuses):
        raise RuntimeError(f"a writer has failed: {exit_statuses=}")
    run_command(EXAMPLE, "verify", paths[-1])


def measure_segyio(mounts: list[Path], local_directory: Path) -> None:
    megabytes = TRACE_COUNT * RECORD_BYTES / 1e6
    for mount in mounts:
        write_with_pwrite(mount / f"warm-up-{mount.name}")  # Connects to the servers.
    segyio_rate = megabytes / time_call(lambda: write_with_segyio(mounts[0] / "segyio"))
    pwrite_rate = megabytes / time_call(lambda: write_with_pwrite(mounts[0] / "pwrite"))
    print(
        f"segyio {segyio_rate:.1f} MB/s, pwrite {pwrite_rate:.1f}: {segyio_rate / pwrite_rate:.2f}"
    )
    seconds = time_call(lambda: run_example([mount / "example" for mount in mounts]))
    local_seconds = time_call(lambda: run_example([local_directory / "example"] * len(mounts)))
    print(f"example {seconds:.2f} s, local {local_seconds:.2f}: {seconds / local_seconds:.1f}")


def measure_patterns(binary: Path, cluster_file: Path, byte_count: int) -> None:
    def run_survey(pattern: str) -> Report:
        options = f"--json --writers 16 --readers 2 --bytes {byte_count} {pattern}"
        report: Report = json.loads(
            run_command(binary, "bench", "survey", cluster_file, *options.split())
        )
        return report

    run_survey("")  # Allocates the servers' memory and segments.
    survey_rates = [run_survey("")["saved_gb_per_second"]]
    for pattern in PATTERNS:
        report = run_survey(pattern)
        survey_rates.append(run_survey("")["saved_gb_per_second"])
        ratio = report["saved_gb_per_second"] / statistics.mean(survey_rates[-2:])
        round_trip_count = report["lease_round_trips_per_record"]
        print(f"{pattern}: {ratio:.2f}; {round_trip_count:.4f} lease round trips per record")
    print("survey GB/s:", *(f"{rate:.2f}" for rate in survey_rates))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build/release/bin/seamfs")
    parser.add_argument("--gigabytes", type=float, default=4, help="of each survey; 0 skips them")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        scratch, local = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (arguments.scratch_directory, Path("/var/tmp"))
        )
        cluster_file = scratch / "cluster" / "client.toml"
        stack.callback(run_command, arguments.binary, "local", "down", cluster_file.parent)
        run_command(arguments.binary, "local", "up", cluster_file.parent)
        mounts = [scratch / f"mount-{index}" for index in range(WRITER_COUNT + 1)]
        for mount in mounts:
            mount.mkdir()
            run_command(arguments.binary, "mount", cluster_file, mount)
            stack.callback(run_command, "fusermount3", "-uz", mount)
        measure_segyio(mounts, local)
        if arguments.gigabytes > 0:
            measure_patterns(arguments.binary, cluster_file, int(arguments.gigabytes * 1e9))


if __name__ == "__main__":
    main()
