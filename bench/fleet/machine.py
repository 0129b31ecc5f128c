#!/usr/bin/env python3
"""Runs one machine's part of a survey on separate machines.

Every machine runs the same commands with the same arguments except --index: `network`, `start` and
`survey`, and for a crash test `kill`, `start` and `verify`. The hosts are the managers, the
servers, the writer machines and the reader machines, in this order. report.py and plot.py summarize
their output directories.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

MANAGER_COUNT = 3
SAMPLE_SECONDS = 2
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRICS = ["flushes_total", "flush_microseconds_total"]
METRICS += ["disk_writes_total", "disk_write_microseconds_total", "rebuilt_fragment_bytes_total"]
NETWORK_STEP_SECONDS = 17
PROBE_INTERVAL_SECONDS = 0.05
PROBE_PORT = 7499  # Nothing may listen on it.


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster_directory: Path = options.directory / "cluster"
        self.environment = os.environ | {
            "LD_LIBRARY_PATH": str(options.programs.resolve() / "lib"),
            "PATH": f"{options.programs.resolve() / 'bin'}:{os.environ['PATH']}",
        }
        client_count = len(options.hosts) - MANAGER_COUNT - options.servers
        self.role_counts = {
            "manager": MANAGER_COUNT,
            "server": options.servers,
            "writer": options.writer_machines,
            "reader": client_count - options.writer_machines,
        }
        roles = [(role, index) for role, n in self.role_counts.items() for index in range(n)]
        self.role, self.role_index = roles[options.index]
        self.client_file = self.cluster_directory / "client.toml"
        self.node_file = self.cluster_directory / f"{self.role}-{self.role_index}" / "node.toml"
        self.round_trip_seconds: list[float] = []

    def start_program(self, arguments: list[Any], output_name: str) -> subprocess.Popen[bytes]:
        with (
            open(self.options.output / f"{output_name}.out", "w") as output,
            open(self.options.output / f"{output_name}.log", "w") as log,
        ):
            return subprocess.Popen(
                list(map(str, arguments)), stdout=output, stderr=log, env=self.environment
            )

    def query_cluster(self, command: str, *arguments: str) -> Any:
        command_line = ["seamfs", command, str(self.client_file), *arguments, "--json"]
        result = subprocess.run(
            command_line, env=self.environment, stdout=subprocess.PIPE, check=False
        )
        return json.loads(result.stdout or "{}")

    def measure_network(self) -> None:
        """Measures servers among themselves, writers to servers, and servers to readers."""
        servers = self.options.hosts[MANAGER_COUNT:][: self.options.servers]
        readers = self.options.hosts[len(self.options.hosts) - self.role_counts["reader"] :]
        program = [sys.executable, str(Path(__file__).parents[1] / "network_roofline.py")]
        result_file = self.options.output / "network"
        result_file.write_text("0 0")
        for sender, receiver, hosts, measured_role in [
            ("server", "server", servers, "server"),
            ("writer", "server", servers, "writer"),
            ("server", "reader", readers, "reader"),
        ]:
            end_time = time.monotonic() + NETWORK_STEP_SECONDS
            if self.role in (sender, receiver):
                index = self.role_index * len(hosts) // self.role_counts[sender]
                arguments = ["--index", str(index), *(hosts if self.role == sender else [])]
                rates = subprocess.check_output([*program, *arguments], text=True)
                if self.role == measured_role:
                    result_file.write_text(rates)
            time.sleep(max(0.0, end_time - time.monotonic()))

    def format_cluster_file(self) -> str:
        addresses = [socket.gethostbyname(host) for host in self.options.hosts]
        directory = self.options.directory
        lines = list(self.options.set)
        for address in addresses[:MANAGER_COUNT]:
            lines += ["[[manager]]", f'host = "{address}"', f'etcd_directory = "{directory}/etcd"']
        for server_id, address in enumerate(addresses[MANAGER_COUNT:][: self.options.servers]):
            lines += ["[[server]]", f"id = {server_id}", f'host = "{address}"']
            lines += [f'data_directories = ["{directory}/data"]', *self.options.set_server]
        return "\n".join(lines)

    def start_node(self) -> None:
        if not self.cluster_directory.exists():
            shutil.copytree(
                self.options.programs / "authority", self.cluster_directory / "authority"
            )
            cluster_file = self.options.directory / "cluster.toml"
            cluster_file.write_text(self.format_cluster_file())
            arguments = ["seamfs", "init", cluster_file, self.cluster_directory]
            subprocess.run(arguments, env=self.environment, check=True, stdout=subprocess.DEVNULL)
        if self.role in ("manager", "server"):
            process = self.start_program(["seamfs", self.role, self.node_file], "node")
            (self.options.directory / "pid").write_text(str(process.pid))

    def kill_node(self) -> None:
        """Kills the node and a manager's etcd member, if they run."""
        for pid_file in (self.options.directory / "pid", self.options.directory / "etcd" / "pid"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                os.kill(int(pid_file.read_text()), signal.SIGKILL)

    def kill_group_members(self) -> None:
        """Kills the primary and one backup of the survey's first group at --kill-time."""
        time.sleep(max(0.0, self.options.kill_time - 10 - time.time()))
        group = self.query_cluster("layout", self.options.name)["groups"][0]
        backup = min(set(group["in_sync_servers"]) - {group["primary_server"]})
        if self.role_index in (group["primary_server"], backup):
            time.sleep(max(0.0, self.options.kill_time - time.time()))
            self.kill_node()
            (self.options.output / f"{self.options.name}.killed").write_text(str(time.time()))

    def record_status(self) -> None:
        with open(self.options.output / f"{self.options.name}.status", "w", buffering=1) as output:
            while time.time() < self.options.end_time:
                status = self.query_cluster("status")
                status["down_or_demoted_servers"] = [
                    server["id"] for server in status.pop("servers", []) if server["state"] != "up"
                ]
                status.pop("group_servers", None)
                print(json.dumps({"time": time.time(), **status}), file=output)
                time.sleep(SAMPLE_SECONDS)

    def read_node_ticks(self) -> int | None:
        try:
            process_id = (self.options.directory / "pid").read_text()
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            return None
        return int(fields[11]) + int(fields[12])

    def read_server_metrics(self) -> dict[str, float]:
        """Returns the METRICS, which are 0 if this machine runs no server."""
        values = dict.fromkeys(METRICS, 0.0)
        if self.role != "server":
            return values
        address = tomllib.loads(self.node_file.read_text())["metrics_address"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with (
            contextlib.suppress(OSError),
            opener.open(f"http://{address}/metrics", None, 1) as page,
        ):
            for line in page.read().decode().splitlines():
                name, _, value = line.removeprefix("seamfs_server_").partition(" ")
                if name in values:
                    values[name] = float(value)
        return values

    def probe_round_trips(self) -> None:
        """Times refused connections to an idle manager, which wait in this machine's queues."""
        address = socket.gethostbyname(self.options.hosts[self.options.index % MANAGER_COUNT])
        while True:
            start_time = time.monotonic()
            with contextlib.suppress(OSError), socket.create_connection((address, PROBE_PORT), 1):
                pass
            self.round_trip_seconds.append(time.monotonic() - start_time)
            time.sleep(PROBE_INTERVAL_SECONDS)

    def read_counters(self) -> dict[str, float | None]:
        cpu_ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_FIELDS)]
        device = self.options.directory.stat().st_dev
        disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text()
        network = Path("/sys/class/net") / self.options.interface / "statistics"
        usage = shutil.disk_usage(self.options.directory)
        return {
            "time": round(time.time(), 2),
            **dict(zip(CPU_FIELDS, map(int, cpu_ticks), strict=True)),
            "node_ticks": self.read_node_ticks(),
            "disk_busy_ms": int(disk.split()[9]),
            "free_bytes": usage.free,
            "round_trips_total": len(self.round_trip_seconds),
            "round_trip_microseconds_total": round(1e6 * sum(self.round_trip_seconds)),
            **self.read_server_metrics(),
            **{
                name: int((network / name).read_text())
                for name in ("rx_bytes", "tx_bytes", "rx_packets", "tx_packets")
            },
        }

    def start_slice(self) -> subprocess.Popen[bytes]:
        node_count = getattr(self.options, f"{self.role}s")
        begin, end = (
            node_count * index // self.role_counts[self.role]
            for index in (self.role_index, self.role_index + 1)
        )
        return self.start_program(
            [
                *("seamfs", "bench", "survey", self.client_file, "--json"),
                *("--writers", self.options.writers, "--readers", self.options.readers),
                *(f"--{self.role}-slice", f"{begin}:{end}", "--file", self.options.name),
                *("--start-time", self.options.start_time, *self.options.survey_options.split()),
            ],
            self.options.name,
        )

    def run_survey(self) -> None:
        """Samples the counters until --end-time. A machine without nodes only samples."""
        if self.role in ("writer", "reader") and getattr(self.options, f"{self.role}s") > 0:
            self.start_slice()
        threading.Thread(target=self.probe_round_trips, daemon=True).start()
        if self.options.index == 0:
            threading.Thread(target=self.record_status, daemon=True).start()
        if self.role == "server" and self.options.kill_time:
            threading.Thread(target=self.kill_group_members, daemon=True).start()
        with open(self.options.output / f"{self.options.name}.samples", "w", buffering=1) as output:
            print(json.dumps({"role": self.role, "cores": os.cpu_count()}), file=output)
            for sample_time in range(
                self.options.start_time, self.options.end_time, SAMPLE_SECONDS
            ):
                time.sleep(max(0.0, sample_time - time.time()))
                print(json.dumps(self.read_counters(), separators=(",", ":")), file=output)

    def verify_survey(self) -> None:
        """Each writer and reader machine verifies its share of the file."""
        index = self.options.index - MANAGER_COUNT - self.options.servers
        if not 0 <= index < self.options.readers:
            return
        arguments = [
            *("seamfs", "bench", "survey", self.client_file, "--json", "--verify"),
            *("--writers", self.options.writers, "--readers", self.options.readers),
            *("--reader-slice", f"{index}:{index + 1}", "--file", self.options.name),
            *self.options.survey_options.split(),
        ]
        sys.exit(self.start_program(arguments, f"{self.options.name}-verify").wait())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs="+", required=True)
    parser.add_argument("--index", type=int, required=True, help="this machine's index in --hosts")
    parser.add_argument("--servers", type=int, required=True)
    parser.add_argument("--writer-machines", type=int, required=True)
    parser.add_argument("--programs", type=Path, required=True, help="the output of pack.sh")
    parser.add_argument("--directory", type=Path, required=True, help="absolute; for the data")
    parser.add_argument("--output", type=Path, required=True, help="directory for the results")
    commands = parser.add_subparsers(required=True)

    network = commands.add_parser("network", help="measure the raw TCP rates")
    network.set_defaults(function=Machine.measure_network)

    start = commands.add_parser("start", help="configure the machine, and start its node")
    start.add_argument("--set", action="append", default=[], help="a line of cluster.toml")
    start.add_argument("--set-server", action="append", default=[], help="a line of [[server]]")
    start.set_defaults(function=Machine.start_node)

    survey = commands.add_parser("survey", help="run a slice, and sample the machine's counters")
    survey.add_argument("--name", required=True, help="of the survey's file and of the results")
    survey.add_argument("--writers", type=int, default=400)
    survey.add_argument("--readers", type=int, default=40)
    survey.add_argument("--start-time", type=int, required=True, help="seconds since 1970")
    survey.add_argument("--end-time", type=int, required=True, help="of the sampling")
    survey.add_argument("--interface", required=True, help="the network interface to sample")
    survey.add_argument("--survey-options", default="", help="further ones of `bench survey`")
    survey.add_argument("--kill-time", type=int, help="of two servers of one of the file's groups")
    survey.set_defaults(function=Machine.run_survey)

    kill = commands.add_parser("kill", help="kill the machine's node")
    kill.set_defaults(function=Machine.kill_node)

    verify = commands.add_parser("verify", help="verify a finished survey")
    verify.add_argument("--name", required=True)
    verify.add_argument("--writers", type=int, default=400)
    verify.add_argument("--readers", type=int, required=True, help="one for each client machine")
    verify.add_argument("--survey-options", default="", help="further ones of `bench survey`")
    verify.set_defaults(function=Machine.verify_survey)

    options = parser.parse_args()
    options.function(Machine(options))


if __name__ == "__main__":
    main()
