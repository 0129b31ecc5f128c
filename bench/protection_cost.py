#!/usr/bin/python3
"""Alternates surveys without and with every protection in use, each on a new local cluster.

The protected survey has a write-once directory with a quota, a reservation, read-only readers,
files in the trash and revoked certificates.

Example: PYTHONPATH=python bench/protection_cost.py build/release/bin/seamfs /dev/shm --bytes 10GB
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import seamfs
from cpu_cost import get_cpu_seconds

SURVEY_PATH = "surveys/line.sgy"
START_DELAY_S = 4


def run_command(*command: object) -> bytes:
    return subprocess.check_output(list(map(str, command)))


def enable_protections(arguments: argparse.Namespace, cluster: Path) -> None:
    run_command(arguments.seamfs, "init", cluster / "cluster.toml", cluster, "--reader", "analyst")
    for serial in range(1, arguments.revocations + 1):
        run_command(arguments.seamfs, "revoke", cluster / "admin.toml", f"{serial:016x}")
    with seamfs.Client(cluster / "client.toml") as client:
        for _ in range(arguments.trashed_files):
            with client.open("deleted", "w") as file:
                file.write(b"record")
            client.unlink("deleted")
        client.protect("surveys", write_once=True)
    run_command(arguments.seamfs, "quota", "set", cluster / "admin.toml", "surveys", "1000TB")
    run_command(arguments.seamfs, "reserve", cluster / "client.toml", SURVEY_PATH, arguments.bytes)


def run_survey(arguments: argparse.Namespace, cluster: Path, reader_name: str) -> dict[str, float]:
    """Returns the rate in GB/s, and the core-seconds per GB of each kind of process."""
    process_ids = {
        f"{kind}s": [int(path.read_text()) for path in cluster.glob(f"{kind}-*/pid")]
        for kind in ("server", "manager", "etcd")
    }
    start_seconds = {kind: get_cpu_seconds(ids) for kind, ids in process_ids.items()}
    options = ["--file", SURVEY_PATH, "--bytes", arguments.bytes, "--json"]
    options += ["--writers", arguments.writers, "--readers", arguments.readers]
    options += ["--start-time", str(time.time() + START_DELAY_S), *arguments.survey_options]
    slices = {
        "writer": (cluster / "client.toml", arguments.writers),
        "reader": (cluster / f"{reader_name}.toml", arguments.readers),
    }
    processes = []
    for role, (cluster_file, count) in slices.items():
        command = [arguments.seamfs, "bench", "survey", cluster_file, f"--{role}-slice=0:{count}"]
        with (cluster / f"{role}.json").open("w") as output:
            processes.append(subprocess.Popen(command + options, stdout=output))
    exit_statuses = [process.wait() for process in processes]
    if any(exit_statuses):
        raise SystemExit(f"the survey failed: {exit_statuses=}")
    seconds = {
        kind: get_cpu_seconds(ids) - start_seconds[kind] for kind, ids in process_ids.items()
    }

    report_paths = [cluster / f"{role}.json" for role in slices]
    report = json.loads(run_command(arguments.seamfs, "bench", "merge", *report_paths, "--json"))
    seconds |= report["cpu_seconds"]
    seconds["total"] = sum(seconds.values())
    costs = {kind: value / report["saved_bytes"] * 1e9 for kind, value in seconds.items()}
    return {"GB/s": report["saved_gb_per_second"], **costs}


def measure_variant(arguments: argparse.Namespace, is_protected: bool) -> dict[str, float]:
    with tempfile.TemporaryDirectory(prefix="seamfs-", dir=arguments.directory) as directory:
        cluster = Path(directory)
        try:
            run_command(arguments.seamfs, "local", "up", cluster)
            with seamfs.Client(cluster / "client.toml") as client:
                client.mkdir("surveys")
            if is_protected:
                enable_protections(arguments, cluster)
            return run_survey(arguments, cluster, "analyst" if is_protected else "client")
        finally:
            run_command(arguments.seamfs, "local", "down", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", type=Path, help="the program")
    parser.add_argument("directory", type=Path, help="parent of the temporary cluster directories")
    parser.add_argument("--runs", type=int, default=3, help="surveys of each kind")
    parser.add_argument("--bytes", default="4GB")
    parser.add_argument("--writers", default="40")
    parser.add_argument("--readers", default="4")
    parser.add_argument("--revocations", type=int, default=200, help="revoked certificates")
    parser.add_argument("--trashed-files", type=int, default=1000, help="files in the trash")
    parser.add_argument("survey_options", nargs="*", help="options of `seamfs bench survey`")
    arguments = parser.parse_intermixed_args()

    print("The rate, then core-seconds per GB:")
    results: dict[str, list[dict[str, float]]] = {"plain": [], "protected": []}
    for _ in range(arguments.runs):
        for variant, runs in results.items():
            runs.append(measure_variant(arguments, variant == "protected"))
            figures = " ".join(f"{name} {value:.3f}" for name, value in runs[-1].items())
            print(f"{variant:9} {figures}", flush=True)
    for name in ("GB/s", "total"):
        plain, protected = (
            statistics.median(run[name] for run in runs) for runs in results.values()
        )
        print(f"{name}: median {protected:.3f} against {plain:.3f}, ratio {protected / plain:.3f}")


if __name__ == "__main__":
    main()
