#!/usr/bin/env python3
"""Takes a new local cluster with a survey's index and many names through maintenance.

Needs PYTHONPATH=python. The records have a survey's stride but are short, so that their index takes
little space. Exits with 0 if all records and names are right afterwards.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
import seamfs

STRIDE = 47008
BATCH_RECORD_COUNT = 2048
SERVER_COUNT = 4
NAME_THREAD_COUNT = 128


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 1800
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} is still false")
        time.sleep(0.5)


@contextlib.contextmanager
def time_step(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_time:.1f} s", flush=True)


@dataclass
class Run:
    program: Path
    directory: Path
    records: int
    record_size: int
    names: int
    processes: int

    def run_command(self, *arguments: object, check: bool = True) -> str:
        command = [str(argument) for argument in (self.program, *arguments)]
        return subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=check
        ).stdout

    def get_status(self, *options: str) -> str:
        return self.run_command("status", self.directory / "client.toml", *options, check=False)

    def has_full_redundancy(self) -> bool:
        output = self.get_status("--json")
        status = json.loads(output) if output.startswith("{") else {}
        return bool(status.get("serving") and status["fully_replicated"])

    def connect_client(self) -> seamfs.Client:
        return seamfs.Client(self.directory / "client.toml")

    def run_in_parallel(self, function: Callable[[int], None]) -> None:
        with multiprocessing.get_context("spawn").Pool(self.processes) as pool:
            pool.map(function, range(self.processes))

    def generate_batches(
        self, process_index: int
    ) -> Iterator[tuple[npt.NDArray[np.int64], npt.NDArray[np.uint8]]]:
        starts = np.arange(0, self.records, BATCH_RECORD_COUNT)
        for start in np.array_split(starts, self.processes)[process_index]:
            offsets = np.arange(start, min(start + BATCH_RECORD_COUNT, self.records)) * STRIDE
            shape = (BATCH_RECORD_COUNT, self.record_size)
            rows = np.random.default_rng(start).integers(1, 256, shape, np.uint8)
            yield offsets, rows[: len(offsets)]

    def write_records(self, process_index: int) -> None:
        with self.connect_client() as client, client.open("survey", "c") as file:
            for offsets, rows in self.generate_batches(process_index):
                file.hint_writes(int(offsets[0]), self.record_size, STRIDE, len(offsets))
                file.scatter(offsets, rows)
                file.fsync()

    def verify_records(self, process_index: int) -> None:
        with self.connect_client() as client, client.open("survey") as file:
            assert file.stat().st_size == (self.records - 1) * STRIDE + self.record_size
            for offsets, rows in self.generate_batches(process_index):
                assert np.array_equal(file.gather(offsets, np.empty_like(rows)), rows), offsets[0]

    def create_names(self, process_index: int) -> None:
        indexes = range(process_index, self.names, self.processes)

        def create_share(thread_index: int) -> None:
            for index in indexes[thread_index::NAME_THREAD_COUNT]:
                client.mkdir(f"shots/{index}")

        with self.connect_client() as client, ThreadPoolExecutor(NAME_THREAD_COUNT) as pool:
            list(pool.map(create_share, range(NAME_THREAD_COUNT)))

    def restart_server(self, server_id: int, is_disk_replaced: bool = False) -> None:
        node = self.directory / f"server-{server_id}"
        os.kill(int((node / "pid").read_text()), signal.SIGKILL)
        time.sleep(2)
        # Rewriting some records makes the server's groups need a resync.
        with self.connect_client() as client, client.open("survey", "c") as file:
            for index, (offsets, rows) in enumerate(self.generate_batches(0)):
                if index < 100:
                    file.pwrite(rows[0], int(offsets[0]))
        if is_disk_replaced:
            shutil.rmtree(node / "data")
        self.run_command("local", "start", self.directory, node.name)
        wait_until(self.has_full_redundancy)

    def truncate_survey(self) -> None:
        self.records //= 2
        size = (self.records - 1) * STRIDE + self.record_size
        with self.connect_client() as client, client.open("survey", "r+") as file:
            file.truncate(size)
            file.truncate(2 * self.records * STRIDE)
            offsets = np.linspace(self.records, 2 * self.records - 1, 4096, dtype=np.int64) * STRIDE
            assert not file.gather(offsets, np.ones((4096, self.record_size), np.uint8)).any()
            file.truncate(size)

    def recover_metadata(self) -> None:
        self.run_command("local", "down", self.directory)
        for path in self.directory.glob("etcd-*/data"):
            shutil.rmtree(path)
        nodes = [path.parent.name for path in self.directory.glob("*/node.toml")]
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(
                pool.map(
                    lambda node: self.run_command("local", "start", self.directory, node), nodes
                )
            )
        wait_until(lambda: "seamfs recover" in self.get_status())
        self.run_command("recover", self.directory / "admin.toml")
        wait_until(self.has_full_redundancy)

    def create_namespace(self) -> None:
        with time_step(f"create {self.names} names"), self.connect_client() as client:
            client.mkdir("shots")
            self.run_in_parallel(self.create_names)

    def run_steps(self) -> None:
        with ThreadPoolExecutor(1) as pool:
            namespace = pool.submit(self.create_namespace)
            with time_step(f"write {self.records} records of {self.record_size} bytes"):
                self.run_in_parallel(self.write_records)
            namespace.result()
        subprocess.run(
            ["du", "-shl", *self.directory.glob("*/data/index"), self.directory], check=False
        )
        with time_step("rolling restart"):
            for server_id in range(SERVER_COUNT):
                self.restart_server(server_id)
        with time_step("disk replacement"):
            self.restart_server(1, is_disk_replaced=True)
        with time_step("verify"):
            self.run_in_parallel(self.verify_records)
        with time_step("truncate to half"):
            self.truncate_survey()
        with time_step("metadata recovery"):
            self.recover_metadata()
        with time_step("verify"), self.connect_client() as client:
            self.run_in_parallel(self.verify_records)
            assert sorted(map(int, client.listdir("shots"))) == list(range(self.names))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the seamfs command")
    parser.add_argument("directory", type=Path, help="new; kept only if the run fails")
    parser.add_argument("--records", type=int, default=42_500_000)
    parser.add_argument("--record-size", type=int, default=8)
    parser.add_argument("--names", type=int, default=1_000_000)
    parser.add_argument("--processes", type=int, default=8)
    run = Run(**vars(parser.parse_args()))
    run.directory.mkdir()
    try:
        run.run_command("local", "up", run.directory, "--servers", SERVER_COUNT)
        run.run_steps()
    finally:
        run.run_command("local", "down", run.directory)
    shutil.rmtree(run.directory)


if __name__ == "__main__":
    main()
