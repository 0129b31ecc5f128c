#!/usr/bin/env python3
"""Fills a new local cluster of servers of uneven speed with a paced, verified survey.

No server fails. SIGSTOP and SIGCONT imitate CPU steal: the slow servers are stopped for 20 to 220
ms and run for 40 to 100 ms in turn, and every server stalls for 50 to 250 ms once in 15 s on
average. The survey ends when `df` would show 5% free. The defaults need 15 GB in DIRECTORY.

Exits with 1 if the survey fails, its worst 10 s are below 0.9 of the paced rate, a resync begins,
status says Unavailable, two disks' fills differ by 20%, or the fsync p99 exceeds 160 ms.
"""

import argparse
import contextlib
import heapq
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from soak import run_json

SLOW_STOP_RANGE_S = (0.02, 0.22)
SLOW_RUN_RANGE_S = (0.04, 0.1)
STALL_RANGE_S = (0.05, 0.25)
STALL_INTERVAL_S = 15
SILENCE_TIMEOUT_S = 0.9  # A server that is stopped for longer counts as failed.
STRIPE_OVERHEAD = 1.28  # 12 + 3 fragments, with manifests and unequal lengths.
FINAL_FREE_SHARE = 0.05
MIN_RATE_RATIO = 0.9
MAX_FILL_SPREAD = 0.2
MAX_FSYNC_P99_MS = 160
FIRST_PORT = 21000
PORTS_PER_NODE = 4
MANAGER_COUNT = 3


def generate_phases(seed: int, is_slow: bool) -> Iterator[tuple[float, float]]:
    """Yields the seconds for which a server runs, and those for which it is then stopped."""
    generator = random.Random(seed)
    slow_period_s = (sum(SLOW_RUN_RANGE_S) + sum(SLOW_STOP_RANGE_S)) / 2
    while True:
        if is_slow:
            is_stall = generator.random() < slow_period_s / STALL_INTERVAL_S
            stop_range_s = STALL_RANGE_S if is_stall else SLOW_STOP_RANGE_S
            yield generator.uniform(*SLOW_RUN_RANGE_S), generator.uniform(*stop_range_s)
        else:
            run_s = 0.05 + generator.expovariate(1 / STALL_INTERVAL_S)
            yield run_s, generator.uniform(*STALL_RANGE_S)


class StallInjector(threading.Thread):
    """Stops and continues processes. `max_stop_s` is the longest time that one was stopped."""

    def __init__(self, phases_by_process: dict[int, Iterator[tuple[float, float]]]) -> None:
        super().__init__()
        self.phases_by_process = phases_by_process
        self.stop_event = threading.Event()
        self.max_stop_s = 0.0
        # The due time, the process, and the seconds for which to stop it, or 0 to continue it.
        self.events: list[tuple[float, int, float]] = []

    def schedule_stop(self, process_id: int) -> None:
        run_s, stop_s = next(self.phases_by_process[process_id])
        heapq.heappush(self.events, (time.monotonic() + run_s, process_id, stop_s))

    def run(self) -> None:
        with contextlib.suppress(OSError):  # A late SIGCONT would lengthen a stall.
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -10)
        for process_id in self.phases_by_process:
            self.schedule_stop(process_id)
        stop_times = {}
        try:
            while self.events and not self.stop_event.wait(self.events[0][0] - time.monotonic()):
                _, process_id, stop_s = heapq.heappop(self.events)
                os.kill(process_id, signal.SIGSTOP if stop_s else signal.SIGCONT)
                now = time.monotonic()
                if stop_s:
                    stop_times[process_id] = now
                    heapq.heappush(self.events, (now + stop_s, process_id, 0))
                else:
                    self.max_stop_s = max(self.max_stop_s, now - stop_times[process_id])
                    self.schedule_stop(process_id)
        finally:
            for process_id in self.phases_by_process:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGCONT)


def list_statistic(status: Any, name: str) -> list[int]:
    return [int(server["statistics"].get(name, 0)) for server in status["servers"]]


class Fleet:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.cluster_file = str(directory / "client.toml")

    def write_spec(self) -> None:
        ports = iter(range(FIRST_PORT, 2**16, PORTS_PER_NODE))
        lines = ['listen_host = "127.0.0.1"', *self.options.set]
        for index in range(MANAGER_COUNT):
            lines += ["[[manager]]", 'host = "127.0.0.1"', f"port = {next(ports)}"]
            lines += [f'etcd_directory = "../etcd-{index}"']
        for index in range(self.options.servers):
            lines += ["[[server]]", f"id = {index}", 'host = "127.0.0.1"', f"port = {next(ports)}"]
            lines += [f'failure_domain = "server-{index}"', 'data_directories = ["data"]']
            lines += ["network_threads = 1", "memory_mib = 256"]
            lines += [f"capacity_mib = {self.options.capacity_mib}"]
        (self.directory / "cluster.toml").write_text("\n".join(lines) + "\n")

    def get_status(self) -> Any:
        return run_json(self.options.seamfs, "status", self.cluster_file, "--json", check=False)

    def wait_until_healthy(self) -> Any:
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            status = self.get_status()
            is_settled = (
                status["serving"] and not status["problems"] and not status["moving_groups"]
            )
            if is_settled and all(list_statistic(status, "available_bytes")):
                return status
            time.sleep(0.3)
        raise TimeoutError(f"the cluster is not healthy after 90 s: {status['problems']}")

    def list_free_bytes(self, status: Any) -> list[float]:
        """Returns the bytes above two margins, which `df` counts. See docs/internals/space.md."""
        min_margin_bytes = min(128, self.options.capacity_mib / 10) * 2**20
        return [
            max(available - 2 * max(0.04 * (available + stored), min_margin_bytes), 0)
            for available, stored in zip(
                list_statistic(status, "available_bytes"),
                list_statistic(status, "stored_bytes"),
                strict=True,
            )
        ]

    def count_resyncs(self) -> int:
        logs = (path.read_bytes() for path in self.directory.glob("server-*/log"))
        return sum(log.count(b"resync of group=") for log in logs)

    def create_injector(self) -> StallInjector:
        server_count, slow_count = self.options.servers, self.options.slow_servers
        slow_servers = {(2 * n + 1) * server_count // (2 * slow_count) for n in range(slow_count)}
        return StallInjector(
            {
                int((self.directory / f"server-{index}/pid").read_text()): generate_phases(
                    1000 * self.options.seed + index, index in slow_servers
                )
                for index in range(0 if self.options.control else server_count)
            }
        )

    def run_survey(self, byte_count: int) -> tuple[Any, list[Any]]:
        """Returns the survey's report and the samples of the status."""
        command = [self.options.seamfs, "bench", "survey", self.cluster_file, "--json", "--keep"]
        command += ["--writers", "16", "--readers", "4", "--bytes", str(byte_count)]
        command += ["--rate", str(self.options.rate_mb * 10**6)]
        injector = self.create_injector()
        samples = []
        report_path = self.directory / "report.json"
        with report_path.open("w") as output, subprocess.Popen(command, stdout=output) as survey:
            injector.start()
            try:
                while survey.poll() is None:
                    samples.append(self.get_status())
                    time.sleep(0.25)
            finally:
                injector.stop_event.set()
                injector.join()
        if injector.max_stop_s >= SILENCE_TIMEOUT_S:
            raise RuntimeError(f"the machine is too busy: max_stop_s={injector.max_stop_s:.2f}")
        if survey.returncode != 0:
            raise RuntimeError(f"the survey failed with exit status {survey.returncode}")
        return json.loads(report_path.read_text()), samples

    def measure_survey(self) -> bool:
        """Prints the results, and returns whether they are within the limits."""
        usable_bytes = self.list_free_bytes(self.wait_until_healthy())
        capacity_bytes = self.options.servers * self.options.capacity_mib * 2**20
        byte_count = int((sum(usable_bytes) - FINAL_FREE_SHARE * capacity_bytes) / STRIPE_OVERHEAD)
        initial_resync_count = self.count_resyncs()
        report, samples = self.run_survey(byte_count)
        resync_count = self.count_resyncs() - initial_resync_count

        def list_fills(status: Any) -> list[float]:
            stored_bytes = list_statistic(status, "stored_bytes")
            return [stored / size for stored, size in zip(stored_bytes, usable_bytes, strict=True)]

        # The first second is incomplete, and so are the last ones, in which the writers end.
        raw = report["raw"]
        second_count = (raw["first_writer_end_time_ns"] - raw["start_time_ns"]) // 10**9
        timeline = raw["saved_bytes_by_second"][1:second_count]
        worst_bytes = min(sum(timeline[n : n + 10]) for n in range(max(len(timeline) - 9, 1)))
        rate_ratio = worst_bytes / 10 / (self.options.rate_mb * 10**6)
        fill_spread = max(max(fills) - min(fills) for fills in map(list_fills, samples))
        unavailable_count = sum(not sample["serving"] for sample in samples)
        final_status = samples[-1]
        print("final_fill_percent:", *(f"{100 * fill:.0f}" for fill in list_fills(final_status)))
        for name in ("fsync_latency_ms", "stripe_write_ms", "reference_commit_ms"):
            print(f"{name}:", *(f"{key}={report[name][key]:.0f}" for key in ("p50", "p99", "max")))
        stored_bytes = sum(list_statistic(final_status, "stored_bytes"))
        moved_bytes = sum(list_statistic(final_status, "rebuilt_fragment_bytes_total"))
        print(
            f"worst_10_s={rate_ratio:.2f} fill_spread={fill_spread:.1%} resyncs={resync_count}",
            f"unavailable={unavailable_count}/{len(samples)}",
            f"free={sum(self.list_free_bytes(final_status)) / capacity_bytes:.1%}",
            f"stored_per_byte={stored_bytes / report['saved_bytes']:.2f}",
            f"rebuilt_or_moved_mb={moved_bytes / 1e6:.0f}",
        )
        return bool(
            rate_ratio >= MIN_RATE_RATIO
            and fill_spread < MAX_FILL_SPREAD
            and report["fsync_latency_ms"]["p99"] <= MAX_FSYNC_P99_MS
            and resync_count == unavailable_count == 0
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", help="the program")
    parser.add_argument("directory", type=Path, help="for the cluster, usually on tmpfs")
    parser.add_argument("--servers", type=int, default=20)
    parser.add_argument("--slow-servers", type=int, default=4)
    parser.add_argument("--capacity-mib", type=int, default=768)
    parser.add_argument("--rate-mb", type=int, default=125)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--control", action="store_true", help="stop no server")
    parser.add_argument("--set", action="append", default=[], help="a line of the cluster spec")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="seamfs-uneven-", dir=options.directory) as directory:
        fleet = Fleet(options, Path(directory))
        fleet.write_spec()
        try:
            subprocess.run(
                [options.seamfs, "local", "up", directory], check=True, stdout=subprocess.DEVNULL
            )
            return 0 if fleet.measure_survey() else 1
        finally:
            subprocess.run([options.seamfs, "local", "down", directory], check=False)


if __name__ == "__main__":
    sys.exit(main())
