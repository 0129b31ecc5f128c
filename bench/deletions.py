#!/usr/bin/env python3
"""Measures deletions, a full restart and a recovery, before and after millions of deletions.

Real calls would take an hour, so add_tombstones.cc writes the tombstones into a metadata backup,
from which the cluster is recovered. Needs the seamfs Python package.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import seamfs
from leader_load import get_cpu_seconds

SERVER_COUNT = 6
THREAD_COUNT = 16
SAVED_BYTES = os.urandom(3 << 20)
# A tombstone follows the unlink by a second, and its save and the deletion by up to another.
SETTLE_TIME_S = 3


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.admin_file = directory / "admin.toml"
        self.client_file = directory / "client.toml"

    def run_seamfs(self, *arguments: object, check: bool = True) -> str:
        command = [str(part) for part in (self.program, *arguments)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout

    def stop(self) -> None:
        self.run_seamfs("local", "down", self.directory)

    def start_nodes(self) -> None:
        """Unlike `seamfs local up`, does not wait for service."""
        with ThreadPoolExecutor(3 + SERVER_COUNT) as executor:
            for path in self.directory.glob("*/node.toml"):
                executor.submit(self.run_seamfs, "local", "start", self.directory, path.parent.name)

    def verify_saved_file(self) -> None:
        with seamfs.Client(self.client_file) as client, client.open("/saved") as file:
            assert file.read() == SAVED_BYTES

    def sum_cpu_seconds(self, pattern: str) -> float:
        paths = self.directory.glob(f"{pattern}/pid")
        return sum(get_cpu_seconds(int(path.read_text())) for path in paths)

    def measure_deletions(self, name: str, count: int) -> None:
        with (
            seamfs.Client(self.client_file) as client,
            ThreadPoolExecutor(THREAD_COUNT) as executor,
        ):
            paths = [f"/{name}-{index}" for index in range(2 * count)]
            list(executor.map(lambda path: client.open(path, "w").close(), paths))
            time.sleep(SETTLE_TIME_S)
            start = [self.sum_cpu_seconds(pattern) for pattern in ("manager-*", "server-*")]
            list(executor.map(lambda path: client.unlink(path, permanently=True), paths[::2]))
            time.sleep(SETTLE_TIME_S)
            end = [self.sum_cpu_seconds(pattern) for pattern in ("manager-*", "server-*")]
        print(
            f"{name}: {count} deletions: manager_cpu_s={end[0] - start[0]:.2f} "
            f"cpu_s_per_server={(end[1] - start[1]) / SERVER_COUNT:.2f}"
        )

    def measure_restart(self, name: str) -> None:
        self.stop()
        start_time = time.monotonic()
        self.start_nodes()
        self.verify_saved_file()
        duration_s = time.monotonic() - start_time
        time.sleep(SETTLE_TIME_S)
        state_bytes = (self.directory / "server-0/data/metadata/state").stat().st_size
        status = Path(f"/proc/{(self.directory / 'server-0/pid').read_text().strip()}/status")
        memory_kib = int(status.read_text().partition("RssAnon:")[2].split()[0])
        print(f"{name}: restart: {duration_s=:.1f} {state_bytes=} server_mib={memory_kib >> 10}")

    def recover_from(self, name: str, backup_file: Path) -> None:
        self.stop()
        for path in self.directory.glob("etcd-*/data"):
            shutil.rmtree(path)
        for path in self.directory.glob("server-*/data/metadata/backup"):
            path.unlink()
        start_time = time.monotonic()
        self.start_nodes()
        self.run_seamfs("recover", self.admin_file, "--from", backup_file)
        self.verify_saved_file()
        status = json.loads(self.run_seamfs("status", self.admin_file, "--json", check=False))
        print(
            f"{name}: duration_s={time.monotonic() - start_time:.1f} "
            f"term={status['manager_statistics']['term']}"
        )


def run_benchmark(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run_seamfs("local", "up", cluster.directory, "--servers", SERVER_COUNT)
    with seamfs.Client(cluster.client_file) as client, client.open("/saved", "w") as file:
        file.write(SAVED_BYTES)
    cluster.measure_deletions("before", options.measured_count)
    cluster.measure_restart("before")
    old_backup, new_backup = cluster.directory / "old.backup", cluster.directory / "new.backup"
    cluster.run_seamfs("backup", cluster.admin_file, old_backup)
    shutil.copy(old_backup, new_backup)
    subprocess.run([options.add_tombstones, new_backup, str(options.tombstone_count)], check=True)
    cluster.recover_from("recovery with the tombstones in the backup", new_backup)
    cluster.measure_deletions("after", options.measured_count)
    cluster.measure_restart("after")
    cluster.recover_from("recovery with the tombstones on the disks", old_backup)
    cluster.measure_restart("recovered")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", type=Path, help="the seamfs program")
    parser.add_argument("add_tombstones", type=Path, help="the add_tombstones program")
    parser.add_argument("--tombstone-count", type=int, default=5_000_000)
    parser.add_argument("--measured-count", type=int, default=2000, help="of real deletions")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.seamfs, Path(directory))
        try:
            run_benchmark(cluster, options)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
