#!/usr/bin/env python3
"""Takes a nearly full local cluster through a season of maintenance, under a running survey.

Every server is stopped in turn for longer than the replacement timeout, a
disk is replaced, two servers are added, and a survey is rewritten in place. Fails if an application
sees an error, if the disks end more than a tenth apart, or if they store over 1.1 times the bytes
of a survey that is written anew. The default size needs 25 GB. On much smaller disks, 70% is within
the margins of docs/internals/space.md.
"""

import argparse
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from os import kill
from pathlib import Path
from typing import Any

from soak import run_json

SERVER_COUNT = 12
REPLACEMENT_TIMEOUT_S = 5
SURVEY_BYTES = 200_000_000
HEALTH_TIMEOUT_S = 300
WRITE_OPTIONS = ("--readers", 0, "--rate", "400MB", "--keep")


class Season:
    def __init__(self, program: str, directory: Path, capacity_mib: int) -> None:
        self.program, self.directory, self.capacity_mib = program, directory, capacity_mib
        self.client_file = str(directory / "client.toml")
        self.start_time = time.monotonic()
        self.is_over = threading.Event()

    def run_command(self, *arguments: object) -> None:
        command = [self.program, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stdout}{result.stderr}")

    def start_servers(self, count: int) -> None:
        options = ("--servers", count, "--capacity-mib", self.capacity_mib)
        self.run_command("local", "up", self.directory, *options)

    def run_survey(self, *options: object) -> None:
        self.run_command("bench", "survey", self.client_file, "--writers", 4, *options)

    def save_survey(self, index: int, seed: int, *options: object) -> None:
        contents = ("--file", f"survey-{index}", "--bytes", SURVEY_BYTES, "--seed", seed)
        self.run_survey(*contents, *(options or WRITE_OPTIONS))

    def run_background_surveys(self) -> int:
        survey_count = 0
        while not self.is_over.is_set():
            self.run_survey("--readers", 1, "--bytes", "60MB", "--rate", "20MB")
            survey_count += 1
        return survey_count

    def list_statistics(self) -> list[dict[str, Any]]:
        status = run_json(self.program, "status", self.client_file, "--json", check=False)
        return [server["statistics"] for server in status["servers"]]

    def sum_statistic(self, name: str) -> int:
        return sum(int(statistics.get(name, 0)) for statistics in self.list_statistics())

    def get_utilization(self) -> float:
        stored_bytes = self.sum_statistic("stored_bytes")
        return stored_bytes / (stored_bytes + self.sum_statistic("available_bytes"))

    def wait_until_healthy(self, step: str) -> None:
        time.sleep(1)
        deadline = time.monotonic() + HEALTH_TIMEOUT_S
        command = [self.program, "status", self.client_file]
        while (result := subprocess.run(command, capture_output=True, check=False)).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"not healthy after {step}: {result.stdout.decode()}")
            time.sleep(0.3)
        stored_mb = [statistics["stored_bytes"] // 10**6 for statistics in self.list_statistics()]
        print(f"{time.monotonic() - self.start_time:4.0f} s {step}: {stored_mb=}", flush=True)

    def kill_server(self, index: int) -> None:
        kill(int((self.directory / f"server-{index}" / "pid").read_text()), signal.SIGKILL)

    def restart_server(self, index: int, *, downtime_s: float, replaces_disk: bool) -> None:
        node = self.directory / f"server-{index}"
        self.kill_server(index)
        time.sleep(downtime_s)
        if replaces_disk:
            shutil.rmtree(node / "data")
        self.run_command("local", "start", self.directory, node.name)
        self.wait_until_healthy(f"{'new disk in' if replaces_disk else 'restart of'} {node.name}")

    def create_cluster(self, server_count: int, settings: str, memory_mib: int) -> None:
        self.start_servers(server_count)
        self.run_command("local", "down", self.directory)
        specification = self.directory / "cluster.toml"
        text = specification.read_text().replace("[[server]]", f"[[server]]\n{memory_mib = }")
        specification.write_text(f"{settings}\n{text}")
        self.start_servers(server_count)
        self.wait_until_healthy("start")

    def fill_cluster(self) -> int:
        """Returns the number of saved surveys."""
        self.create_cluster(SERVER_COUNT, f"replacement_timeout_s = {REPLACEMENT_TIMEOUT_S}", 256)
        survey_count = 0
        while self.get_utilization() < 0.68:
            self.save_survey(survey_count, 1)
            survey_count += 1
        self.wait_until_healthy(f"filled to {self.get_utilization():.0%}")
        return survey_count

    def run_season(self) -> bool:
        survey_count = self.fill_cluster()
        with ThreadPoolExecutor() as executor:
            background = executor.submit(self.run_background_surveys)
            try:
                for index in range(SERVER_COUNT):
                    downtime_s = REPLACEMENT_TIMEOUT_S + 5
                    self.restart_server(index, downtime_s=downtime_s, replaces_disk=False)
                    if background.done():
                        background.result()
                self.restart_server(3, downtime_s=2, replaces_disk=True)
                self.start_servers(SERVER_COUNT + 2)
                self.wait_until_healthy("two servers added")
                self.save_survey(0, 2, *WRITE_OPTIONS, "--writer-slice", "0:4")
                self.wait_until_healthy("survey rewritten")
            finally:
                self.is_over.set()
            print(f"{background.result()} surveys were written and verified meanwhile")
        for index in range(survey_count):
            self.save_survey(index, 2 if index == 0 else 1, "--verify")
        time.sleep(30)
        self.wait_until_healthy("all surveys verified")
        stored_bytes = [statistics["stored_bytes"] for statistics in self.list_statistics()]
        self.save_survey(survey_count, 1)
        time.sleep(12)
        new_survey_bytes = self.sum_statistic("stored_bytes") - sum(stored_bytes)
        disk_ratio = max(stored_bytes) / min(stored_bytes)
        size_ratio = sum(stored_bytes) / survey_count / new_survey_bytes
        print(f"fullest over emptiest disk: {disk_ratio:.3f}; over new surveys: {size_ratio:.3f}")
        return bool(disk_ratio <= 1.1 and size_ratio <= 1.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", help="the program")
    parser.add_argument("directory", type=Path, help="for the cluster")
    parser.add_argument("--capacity-mib", type=int, default=2048, help="of each disk")
    options = parser.parse_args()
    season = Season(options.seamfs, options.directory, options.capacity_mib)
    try:
        sys.exit(0 if season.run_season() else 1)
    finally:
        season.run_command("local", "down", options.directory)


if __name__ == "__main__":
    main()
