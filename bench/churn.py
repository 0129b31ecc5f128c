#!/usr/bin/env python3
"""Writes, overwrites, truncates and deletes files on a new local cluster, and kills the writers.

Needs PYTHONPATH=python. Prints the stored bytes over the live bytes and their parity, and the
resident sizes. A writer verifies its file before it truncates or deletes it, and at the end.
"""

import argparse
import multiprocessing
import random
import subprocess
import time
from collections import Counter
from pathlib import Path

import numpy as np
import seamfs
from soak import get_resident_mib, run_json

RECORD_SIZE = 47008
BATCH_RECORD_COUNT = 32
REPORT_INTERVAL = 10


def generate_record(seed: int) -> bytes:
    """The seed of a hole is 0."""
    if seed == 0:
        return bytes(RECORD_SIZE)
    return np.random.SFC64(seed).random_raw(RECORD_SIZE // 8).tobytes()


class Writer:
    """A process with one file. The records' seeds are in shared memory, and survive SIGKILL."""

    def __init__(self, cluster_file: str, path: str, record_count: int, byte_rate: float) -> None:
        self.cluster_file, self.path = cluster_file, path
        self.batch_interval = BATCH_RECORD_COUNT * RECORD_SIZE / byte_rate
        # Each record has its saved seed or its pending one.
        self.saved_seeds, self.pending_seeds = (
            np.ctypeslib.as_array(multiprocessing.RawArray("q", record_count)) for _ in range(2)
        )
        self.is_stopping = multiprocessing.RawValue("b")
        self.start_process()

    def start_process(self) -> None:
        self.process = multiprocessing.Process(target=self.run_workload, daemon=True)
        self.process.start()

    def restart_process(self) -> None:
        self.process.kill()
        self.process.join()
        self.start_process()

    def verify_records(self, file: seamfs.File, indexes: list[int]) -> None:
        for index in indexes:
            data = file.pread(RECORD_SIZE, index * RECORD_SIZE).ljust(RECORD_SIZE, b"\0")
            matches = [
                np.frombuffer(data, np.uint8) == np.frombuffer(generate_record(seed), np.uint8)
                for seed in {self.saved_seeds[index], self.pending_seeds[index]}
            ]
            if not np.any(matches, axis=0).all():
                raise ValueError(f"wrong bytes: path={self.path} record_index={index}")

    def save_records(self, file: seamfs.File, indexes: list[int]) -> None:
        for index in indexes:
            file.pwrite(generate_record(self.pending_seeds[index]), index * RECORD_SIZE)
        file.fsync()
        self.saved_seeds[indexes] = self.pending_seeds[indexes]

    def select_batch(self) -> list[int]:
        """Fills holes, or overwrites adjacent or strided records, mostly at low offsets."""
        holes = np.flatnonzero(self.saved_seeds == 0)
        if len(holes) > 0 and random.random() < 0.8:
            return [int(index) for index in holes[:BATCH_RECORD_COUNT]]
        first = int(len(self.saved_seeds) * random.random() ** 2)
        stride = random.choice([1, 1, 1, 2, 7])
        return list(range(first, len(self.saved_seeds), stride)[:BATCH_RECORD_COUNT])

    def run_workload(self) -> None:
        record_count = len(self.saved_seeds)
        with seamfs.Client(self.cluster_file, cache_bytes=32 << 20) as client:
            file = client.open(self.path, "c+")
            interrupted = np.flatnonzero(self.saved_seeds != self.pending_seeds).tolist()
            self.verify_records(file, interrupted)
            if interrupted and self.pending_seeds[interrupted[0]] == 0:
                file.truncate(interrupted[0] * RECORD_SIZE)
                self.pending_seeds[interrupted[0] :] = self.saved_seeds[interrupted[0] :] = 0
            else:
                self.save_records(file, interrupted)
            next_batch_time = time.monotonic()
            while not self.is_stopping.value:
                if random.random() < BATCH_RECORD_COUNT / record_count / 3:
                    kept_count = random.choice([0, random.randrange(record_count)])
                    self.verify_records(file, list(range(record_count)))
                    self.pending_seeds[kept_count:] = 0
                    if kept_count > 0:
                        file.truncate(kept_count * RECORD_SIZE)
                    else:
                        file.close()
                        client.unlink(self.path, permanently=True)
                        file = client.open(self.path, "c+")
                    self.saved_seeds[kept_count:] = 0
                indexes = self.select_batch()
                self.verify_records(file, random.sample(indexes, 1))
                self.pending_seeds[indexes] = [random.randrange(1, 1 << 62) for _ in indexes]
                self.save_records(file, indexes)
                next_batch_time += self.batch_interval
                time.sleep(max(0, next_batch_time - time.monotonic()))
            self.verify_records(file, list(range(record_count)))


def run_churn(options: argparse.Namespace) -> None:
    cluster_file = str(options.directory / "client.toml")
    record_count = int(options.file_mb * 1e6 / RECORD_SIZE)
    byte_rate = options.mb_per_second * 1e6 / options.writers
    writers = [
        Writer(cluster_file, f"churn-{index}", record_count, byte_rate)
        for index in range(options.writers)
    ]
    print(
        "seconds live_gb stored_ratio disk_ratio server_mib saved_gb deleted_gb rewritten_gb checks"
    )
    start_time = time.monotonic()
    while time.monotonic() - start_time < 60 * options.minutes:
        time.sleep(REPORT_INTERVAL)
        if not all(writer.process.is_alive() for writer in writers):
            break
        status = run_json(options.seamfs, "status", cluster_file, "--json", check=False)
        totals: Counter[str] = Counter()
        for server in status["servers"]:
            totals.update(server["statistics"])
        live_bytes = RECORD_SIZE * sum(np.count_nonzero(writer.saved_seeds) for writer in writers)
        disk_usage = subprocess.run(
            ["du", "-sB1", options.directory], capture_output=True, check=False
        )
        print(
            round(time.monotonic() - start_time),
            round(live_bytes / 1e9, 2),
            round(totals["stored_bytes"] / (live_bytes * options.coding_ratio), 3),
            round(int(disk_usage.stdout.split()[0]) / (live_bytes * options.coding_ratio), 3),
            max(map(get_resident_mib, options.directory.glob("server-*/pid"))),
            round(totals["saved_bytes_total"] / 1e9, 1),
            round(totals["collected_stripe_bytes_total"] / 1e9, 1),
            round(totals["rewritten_stripe_bytes_total"] / 1e9, 1),
            totals["checked_stripes_total"],
            flush=True,
        )
        random.choice(writers).restart_process()
    for writer in writers:
        writer.is_stopping.value = True
    for writer in writers:
        writer.process.join()
        if writer.process.exitcode != 0:
            raise SystemExit(f"the writer of {writer.path} failed")
    print("all bytes verified")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", help="the program")
    parser.add_argument("directory", type=Path, help="for the cluster")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--writers", type=int, default=8)
    parser.add_argument("--file-mb", type=float, default=500)
    parser.add_argument("--mb-per-second", type=float, default=50, help="of all writers together")
    parser.add_argument("--servers", default="6")
    parser.add_argument(
        "--coding-ratio", type=float, default=5 / 3, help="(k + m) / k of a full stripe"
    )
    options = parser.parse_args()
    subprocess.run(
        [options.seamfs, "local", "up", options.directory, "--servers", options.servers], check=True
    )
    try:
        run_churn(options)
    finally:
        subprocess.run([options.seamfs, "local", "down", options.directory], check=True)


if __name__ == "__main__":
    main()
