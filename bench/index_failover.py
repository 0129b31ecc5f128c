#!/usr/bin/env python3
"""Measures the longest fsync when two members of a group with a large index are killed at once.

Needs PYTHONPATH=python. The records have a survey's stride but are short, so that their references
take little space. `local` does everything on a new cluster with one group. On other machines, set
`group_count = 8`, run `fill`, and kill two servers of the printed group while `probe` runs.
"""

import argparse
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
import seamfs

STRIDE = 47008
# A stripe needs 128 KiB for every 256 extents, and chunk boundaries split some records.
RECORD_SIZE = 528
BATCH_RECORD_COUNT = 1000
PROBE_COUNT = 61  # A prime, so that the probed records lie in all groups.
SERVER_COUNT = 6


def generate_batch(index: int) -> tuple[npt.NDArray[np.int64], npt.NDArray[np.uint8]]:
    offsets = np.arange(index * BATCH_RECORD_COUNT, (index + 1) * BATCH_RECORD_COUNT) * STRIDE
    shape = (BATCH_RECORD_COUNT, RECORD_SIZE)
    return offsets, np.random.default_rng(index).integers(1, 256, shape, np.uint8)


@dataclass
class Run:
    program: Path
    cluster_file: Path
    batch_count: int
    process_count: int

    def write_share(self, process_index: int) -> None:
        indexes = np.array_split(range(self.batch_count), self.process_count)[process_index]
        with seamfs.Client(self.cluster_file) as client, client.open("survey", "c") as file:
            first_offset = int(indexes[0]) * BATCH_RECORD_COUNT * STRIDE
            file.hint_writes(first_offset, RECORD_SIZE, STRIDE, len(indexes) * BATCH_RECORD_COUNT)
            for index in indexes:
                file.scatter(*generate_batch(index))
                file.fsync()

    def fill_file(self) -> list[int]:
        """Returns the servers of the first group, beginning with its primary."""
        with multiprocessing.get_context("spawn").Pool(self.process_count) as pool:
            pool.map(self.write_share, range(self.process_count))
        command = [str(self.program), "status", str(self.cluster_file), "--json"]
        status = json.loads(subprocess.run(command, check=False, capture_output=True).stdout)
        servers: list[int] = status["group_servers"][0]
        print(f"{self.batch_count * BATCH_RECORD_COUNT} records; group 0 is on servers {servers}")
        return servers

    def probe_file(self, duration: float) -> None:
        """Rewrites records throughout the file, and then verifies a sample of its batches."""
        indexes = np.linspace(0, self.batch_count - 1, PROBE_COUNT, dtype=np.int64)
        batches = [generate_batch(index) for index in indexes]
        longest_seconds = 0.0
        with seamfs.Client(self.cluster_file) as client, client.open("survey", "r+") as file:
            deadline = time.monotonic() + duration
            while (start_time := time.monotonic()) < deadline:
                for offsets, rows in batches:
                    file.pwrite(rows[0], int(offsets[0]))
                file.fsync()
                longest_seconds = max(longest_seconds, time.monotonic() - start_time)
                time.sleep(0.05)
            print(f"longest write and fsync: {longest_seconds:.2f} s", flush=True)
            for offsets, rows in batches:
                if not np.array_equal(file.gather(offsets, np.empty_like(rows)), rows):
                    raise SystemExit(f"wrong bytes in the batch at offset={offsets[0]}")

    def run_local_cluster(self, duration: float) -> None:
        directory = self.cluster_file.parent

        def run_local_command(action: str, *options: str) -> None:
            command = [str(self.program), "local", action, str(directory), *options]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        def kill_servers(servers: list[int]) -> None:
            for server in servers:
                os.kill(int((directory / f"server-{server}/pid").read_text()), signal.SIGKILL)

        # The first start only generates a cluster.toml with free ports.
        directory.mkdir()
        run_local_command("up", "--servers", str(SERVER_COUNT))
        run_local_command("down")
        description = (directory / "cluster.toml").read_text()
        shutil.rmtree(directory)
        directory.mkdir()
        (directory / "cluster.toml").write_text(f"group_count = 1\n{description}")
        try:
            run_local_command("up")
            threading.Timer(3, kill_servers, [self.fill_file()[:2]]).start()
            self.probe_file(duration)
        finally:
            run_local_command("down")
        shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["local", "fill", "probe"])
    parser.add_argument("path", type=Path, help="the cluster file, or a new directory for `local`")
    parser.add_argument("--program", type=Path, default=Path("build/release/bin/seamfs"))
    parser.add_argument("--records", type=int, default=5_320_000, help="default: 1/8 of 2 TB")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--duration", type=float, default=10, help="of the probe, in seconds")
    options = parser.parse_args()
    cluster_file = options.path / "client.toml" if options.action == "local" else options.path
    batch_count = options.records // BATCH_RECORD_COUNT
    run = Run(options.program, cluster_file, batch_count, options.processes)
    if options.action == "local":
        run.run_local_cluster(options.duration)
    elif options.action == "fill":
        run.fill_file()
    else:
        run.probe_file(options.duration)


if __name__ == "__main__":
    main()
