#!/usr/bin/env python3
"""Measures restarts, repair and collection in a stripe set with many tiny stripes.

Fills a local cluster of six servers with two surveys, restarts servers for 1 s, and overwrites one
survey. It then overwrites the other and replaces a disk, while a third server restarts every few
seconds. A million stripes need about 8 GB.
"""

import argparse
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from season import Season

SERVER_COUNT = 6
WRITER_COUNT = 64
RECORD_BYTES = 512
STRIPE_RECORD_COUNT = 3
TIMEOUT_S = 900


class LargeSet(Season):
    survey_stripe_count = 0

    def write_survey(self, index: int, seed: int, *options: object) -> None:
        byte_count = self.survey_stripe_count * STRIPE_RECORD_COUNT * RECORD_BYTES
        self.run_command(
            *("bench", "survey", self.client_file, "--file", f"survey-{index}", "--seed", seed),
            *("--bytes", byte_count, "--record-size", RECORD_BYTES, "--writers", WRITER_COUNT),
            *(options or ("--readers", 0, "--writer-slice", f"0:{WRITER_COUNT}", "--keep")),
            *("--fsync-interval", STRIPE_RECORD_COUNT),
        )

    def measure_wait(self, step: str, condition: Callable[[], bool]) -> None:
        start_time = time.monotonic()
        while not condition():
            if time.monotonic() > start_time + TIMEOUT_S:
                raise TimeoutError(f"{step} takes over {TIMEOUT_S} s")
            time.sleep(1)
        print(f"{step}: {time.monotonic() - start_time:.1f} s", flush=True)

    def overwrite_survey(self, index: int, step: str) -> None:
        def sum_stored_bytes() -> int:
            while 0 in (counts := [server["stored_bytes"] for server in self.list_statistics()]):
                time.sleep(0.3)  # A server is down.
            return sum(counts)

        max_bytes = 1.05 * sum_stored_bytes()  # Nine tenths of the survey's space have returned.
        start_time = time.monotonic()
        self.write_survey(index, 2)
        write_s = time.monotonic() - start_time
        print(f"overwrite: {write_s:.1f} s, {sum_stored_bytes() = }", flush=True)
        self.measure_wait(step, lambda: sum_stored_bytes() <= max_bytes)

    def restart_last_server_repeatedly(self) -> None:
        while not self.is_over.wait(3):
            self.kill_server(SERVER_COUNT - 1)
            time.sleep(1)
            self.run_command("local", "start", self.directory, f"server-{SERVER_COUNT - 1}")

    def replace_disk(self) -> None:
        def count_rebuilt_fragments() -> int:
            servers = self.list_statistics()[:-1]
            return sum(statistics.get("rebuilt_fragments_total", 0) for statistics in servers)

        self.kill_server(3)
        time.sleep(1)
        shutil.rmtree(self.directory / "server-3" / "data")
        self.run_command("local", "start", self.directory, "server-3")
        old_count = count_rebuilt_fragments()
        time.sleep(30)
        print(f"fragments rebuilt in 30 s: {count_rebuilt_fragments() - old_count}", flush=True)

    def run_measurements(self) -> None:
        self.create_cluster(SERVER_COUNT, "min_stripe_kib = 1\nreplacement_timeout_s = 3600", 2048)
        for index in range(2):
            self.write_survey(index, 1)
        time.sleep(5)
        self.wait_until_healthy(f"{self.sum_statistic('fragment_writes_total')} fragments written")
        for index in (5, 0, 3):
            self.kill_server(index)
            time.sleep(1)
            start_time = time.monotonic()
            self.run_command("local", "start", self.directory, f"server-{index}")
            self.wait_until_healthy(f"restart of server-{index}")
            print(f"healthy after {time.monotonic() - start_time:.1f} s", flush=True)
        self.overwrite_survey(0, "collection")
        with ThreadPoolExecutor() as executor:
            restarts = executor.submit(self.restart_last_server_repeatedly)
            try:
                self.overwrite_survey(1, "collection with a flapping server")
                self.replace_disk()
            finally:
                self.is_over.set()
            restarts.result()
        self.wait_until_healthy("repair")
        for index in range(2):
            self.write_survey(index, 2, "--verify")
        print("both surveys are verified")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", help="the program")
    parser.add_argument("directory", type=Path, help="for the cluster")
    parser.add_argument("--stripes", type=int, default=1_000_000)
    options = parser.parse_args()
    cluster = LargeSet(options.seamfs, options.directory, capacity_mib=3072)
    cluster.survey_stripe_count = options.stripes // 2
    try:
        cluster.run_measurements()
    finally:
        cluster.run_command("local", "down", options.directory)


if __name__ == "__main__":
    main()
