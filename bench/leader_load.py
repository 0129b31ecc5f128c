#!/usr/bin/env python3
"""Measures the leading manager's CPU time in a large fleet that grows.

The managers and etcd are real. The servers and clients are the mocks of mock_fleet.cc. Exits with 1
if the leader is deposed, marks a target down, or uses a whole core in any phase.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

MANAGERS = ("manager-0", "manager-1", "manager-2")
CLIENTS_PER_PROCESS = 1000
PHASE_TIMEOUT_S = 300
POLL_INTERVAL_S = 2


def get_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Fleet:
    def __init__(self, options: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
        self.options = options
        self.directory = directory
        self.stack = stack
        self.leader_index = 0
        self.max_core_count = 0.0
        stack.callback(self.run_seamfs, "local", "down", directory)

    def run_seamfs(self, *arguments: object) -> str:
        command = [str(part) for part in (self.options.seamfs, *arguments)]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout

    def write_node_files(self, server_count: int) -> None:
        lines = ['listen_host = "127.0.0.1"']
        for index in range(len(MANAGERS)):
            lines += ["[[manager]]", 'host = "127.0.0.1"', f"port = {20000 + 4 * index}"]
            lines += [f'etcd_directory = "../etcd-{index}"']
        directories = json.dumps([f"data-{index}" for index in range(self.options.disks)])
        for index in range(server_count):
            lines += ["[[server]]", f"id = {index}", 'host = "127.0.0.1"']
            lines += [f"port = {20100 + 4 * index}", f'failure_domain = "server-{index}"']
            lines += [f"data_directories = {directories}"]
        (self.directory / "cluster.toml").write_text("\n".join(lines) + "\n")
        self.run_seamfs("init", self.directory / "cluster.toml", self.directory)

    def start_managers(self) -> None:
        with ThreadPoolExecutor() as executor:
            for name in MANAGERS:
                executor.submit(self.run_seamfs, "local", "start", self.directory, name)

    def start_mock(self, *arguments: object) -> None:
        command = [str(part) for part in (self.options.mock_fleet, *arguments)]
        self.stack.callback(self.stack.enter_context(subprocess.Popen(command)).kill)

    def start_servers(self, server_ids: range) -> None:
        paths = [self.directory / f"server-{server_id}/node.toml" for server_id in server_ids]
        self.start_mock("servers", *paths)

    def start_clients(self) -> None:
        for first in range(0, self.options.clients, CLIENTS_PER_PROCESS):
            count = min(CLIENTS_PER_PROCESS, self.options.clients - first)
            self.start_mock("clients", self.directory / "client.toml", self.leader_index, count)
            self.wait_for_sessions(first + count)

    def wait_for_sessions(self, count: int) -> None:
        self.wait_for_status(lambda status: int(status["manager_statistics"]["sessions"]) >= count)

    def get_status(self) -> dict[str, Any]:
        output = self.run_seamfs("status", self.directory / "client.toml", "--json")
        return dict(json.loads(output or "{}"))

    def wait_for_status(self, condition: Callable[[dict[str, Any]], bool]) -> dict[str, Any]:
        deadline = time.monotonic() + PHASE_TIMEOUT_S
        while not ((status := self.get_status()).get("groups") and condition(status)):
            if time.monotonic() > deadline:
                sys.exit(f"no result after {PHASE_TIMEOUT_S} s: term_count={self.count_terms()}")
            time.sleep(POLL_INTERVAL_S)
        return status

    def wait_for_balance(self, server_count: int) -> None:
        """Waits until three consecutive polls find all servers and no moving group."""
        results = []

        def is_balanced(status: dict[str, Any]) -> bool:
            results.append(len(status["servers"]) == server_count and status["moving_groups"] == 0)
            return results[-3:] == [True] * 3

        self.leader_index = self.wait_for_status(is_balanced)["leading_manager"]

    def find_log_lines(self, text: str) -> list[str]:
        logs = [(self.directory / name / "log").read_text() for name in MANAGERS]
        return [line for log in logs for line in log.splitlines() if text in line]

    def count_terms(self) -> int:
        return len(self.find_log_lines(" leads: term="))

    @contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        process_id = int((self.directory / MANAGERS[self.leader_index] / "pid").read_text())
        start_cpu_seconds, start_time = get_cpu_seconds(process_id), time.monotonic()
        yield
        duration_s = time.monotonic() - start_time
        core_count = (get_cpu_seconds(process_id) - start_cpu_seconds) / duration_s
        self.max_core_count = max(self.max_core_count, core_count)
        print(
            f"{name}: duration_s={duration_s:.1f} leader_cores={core_count:.2f} "
            f"term_count={self.count_terms()}",
            flush=True,
        )


def measure_fleet(fleet: Fleet) -> bool:
    server_count = fleet.options.servers
    final_server_count = server_count + fleet.options.added_servers
    fleet.write_node_files(server_count)
    fleet.start_managers()
    fleet.start_servers(range(server_count))
    fleet.wait_for_balance(server_count)
    fleet.write_node_files(final_server_count)
    term_count = fleet.count_terms()
    with fleet.measure_phase("clients connect"):
        fleet.start_clients()
    with fleet.measure_phase("steady"):
        time.sleep(10)
    with fleet.measure_phase("status queries"):
        for _ in range(10):
            fleet.get_status()
    with fleet.measure_phase("servers join"):
        fleet.start_servers(range(server_count, final_server_count))
        fleet.wait_for_balance(final_server_count)
    failures = fleet.find_log_lines(" is down because ")
    print(*fleet.find_log_lines(" no longer leads"), *failures[:10], sep="\n")
    return fleet.count_terms() == term_count and not failures and fleet.max_core_count < 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", type=Path, help="the seamfs program")
    parser.add_argument("mock_fleet", type=Path, help="the mock_fleet program")
    parser.add_argument("--servers", type=int, default=250)
    parser.add_argument("--disks", type=int, default=8, help="of each server")
    parser.add_argument("--added-servers", type=int, default=50)
    parser.add_argument("--clients", type=int, default=4000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        has_passed = measure_fleet(Fleet(options, Path(directory), stack))
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
