#!/usr/bin/env python3
"""Runs a survey on a new local cluster, disturbs one server, and prints one JSON line per try."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SERVER_COUNT = 6
STARTUP_SECONDS = 6
HEALTH_TIMEOUT_SECONDS = 300
REPORT_KEYS = (
    "saved_gb_per_second",
    "write_latency_ms",
    "fsync_latency_ms",
    "wrong_bytes",
    "errors",
)


class Cluster:
    """A local cluster, with the faults that can be applied to one of its servers."""

    def __init__(self, program: Path, directory: Path, server: int) -> None:
        self.program = program
        self.directory = directory
        self.server = server
        self.client_file = directory / "client.toml"

    def run_command(self, *arguments: object) -> None:
        subprocess.run([self.program, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def send_signal(self, signal_number: int) -> None:
        os.kill(int((self.directory / f"server-{self.server}" / "pid").read_text()), signal_number)

    def get_status(self) -> Any:
        command = [str(self.program), "status", str(self.client_file), "--json"]
        return json.loads(subprocess.run(command, check=False, capture_output=True).stdout)

    def restart_server(self) -> None:
        self.send_signal(signal.SIGKILL)
        time.sleep(2)
        self.run_command("local", "start", self.directory, f"server-{self.server}")

    def rebuild_server(self) -> None:
        self.send_signal(signal.SIGKILL)
        time.sleep(1)
        self.run_command("remove-server", self.directory / "admin.toml", self.server)

    def add_and_drain_servers(self) -> None:
        self.run_command("local", "up", self.directory, "--servers", SERVER_COUNT + 1)
        self.run_command("drain", self.directory / "admin.toml", self.server)

    def wait_until_settled(self) -> None:
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        while (status := self.get_status())["degraded_groups"] + status["moving_groups"] > 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"groups are not fully replicated: {status['problems']}")
            time.sleep(0.2)


FAULTS: dict[str, Callable[[Cluster], None]] = {
    "none": lambda cluster: None,
    "kill": lambda cluster: cluster.send_signal(signal.SIGKILL),
    "pause": lambda cluster: cluster.send_signal(signal.SIGSTOP),
    "restart": Cluster.restart_server,
    "rebuild": Cluster.rebuild_server,
    "add-drain": Cluster.add_and_drain_servers,
}


def measure_fault(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    start_time = time.time() + STARTUP_SECONDS
    command = [cluster.program, "bench", "survey", cluster.client_file, "--json", "--keep"]
    command += ["--start-time", start_time, *options.survey_options]
    result: dict[str, Any] = {"fault": options.fault, "server": cluster.server}
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(list(map(str, command)), stdout=output):
            time.sleep(start_time + options.fault_time - time.time())
            FAULTS[options.fault](cluster)
            if options.fault not in ("kill", "pause"):
                cluster.wait_until_settled()
                result["seconds_to_redundancy"] = time.time() - start_time - options.fault_time
        output.seek(0)
        report = json.load(output)
    for key in REPORT_KEYS:
        result[key] = report[key]
    result["saved_bytes_by_second"] = report["raw"]["saved_bytes_by_second"]
    status = cluster.get_status()
    result["server_failures"] = status["manager_statistics"]["server_failures_total"]
    result["stored_bytes"] = [server["statistics"]["stored_bytes"] for server in status["servers"]]
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--program", type=Path, default=Path("build/release/bin/seamfs"))
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--tries", type=int, default=1)
    parser.add_argument("--fault-time", type=float, default=3, help="seconds after the start")
    parser.epilog = "Other options are passed to `seamfs bench survey`."
    options, survey_options = parser.parse_known_args()
    options.survey_options = survey_options
    for index in range(options.tries):
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            cluster = Cluster(options.program, Path(directory), index % SERVER_COUNT)
            cluster.run_command("local", "up", directory, "--servers", SERVER_COUNT)
            try:
                print(json.dumps(measure_fault(cluster, options)), flush=True)
            finally:
                if options.fault == "pause":
                    cluster.send_signal(signal.SIGKILL)
                cluster.run_command("local", "down", directory)


if __name__ == "__main__":
    main()
