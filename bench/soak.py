#!/usr/bin/env python3
"""Writes, verifies and deletes survey after survey on a new local cluster.

Prints one line for each survey: the rate, the largest resident sizes and the failure counts.
"""

import argparse
import json
import re
import subprocess
import time
from pathlib import Path
from typing import Any


def run_json(*command: str, check: bool = True) -> Any:
    return json.loads(subprocess.run(command, capture_output=True, check=check).stdout)


def get_resident_mib(pid_file: Path) -> int:
    status = Path(f"/proc/{int(pid_file.read_text())}/status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) // 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", help="the program")
    parser.add_argument("directory", type=Path, help="for the cluster")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("survey_options", nargs="*", help="for `seamfs bench survey`, after --")
    options = parser.parse_intermixed_args()
    cluster_file = str(options.directory / "client.toml")

    subprocess.run([options.seamfs, "local", "up", options.directory], check=True)
    try:
        print("seconds gb_per_second client_mib server_mib server_failures expired_sessions")
        start_time = time.monotonic()
        while time.monotonic() - start_time < 60 * options.minutes:
            report = run_json(
                options.seamfs, "bench", "survey", cluster_file, "--json", *options.survey_options
            )
            status = run_json(options.seamfs, "status", cluster_file, "--json")
            print(
                round(time.monotonic() - start_time),
                round(report["saved_gb_per_second"], 3),
                max(report["peak_rss_mib"].values()),
                max(map(get_resident_mib, options.directory.glob("server-*/pid"))),
                status["manager_statistics"]["server_failures_total"],
                status["manager_statistics"]["expired_sessions_total"],
                flush=True,
            )
    finally:
        subprocess.run([options.seamfs, "local", "down", options.directory], check=True)


if __name__ == "__main__":
    main()
