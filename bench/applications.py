"""Runs unmodified programs on the mounts of any file system, and returns their rates.

Another mount reads and verifies what one has written.
"""

import os
import re
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from one_machine import run_command

Rates = dict[str, float]

RANK_COUNT = 8
IOR_INTERFACES = ["POSIX", "MPIIO", "HDF5"]
TRACE_COUNT = 2000
SAMPLE_COUNT = 11_752
SMALL_FILE_COUNT = 300
SMALL_FILE_BYTES = 47_008
LARGE_FILE_BYTES = 200_000_000
MDTEST_FILES_PER_RANK = 50
TIMEOUT_SECONDS = 300


def time_command(command: str) -> float:
    start_time = time.monotonic()
    run_command("timeout", TIMEOUT_SECONDS, "bash", "-eo", "pipefail", "-c", command)
    return time.monotonic() - start_time


class Applications:
    def __init__(self, mounts: list[Path], local_directory: Path) -> None:
        self.mounts = mounts[:RANK_COUNT]
        self.local_directory = local_directory

    @contextmanager
    def make_directories(self) -> Iterator[tuple[Path, list[Path]]]:
        """Yields a local directory, and the paths of one shared directory on each mount."""
        with tempfile.TemporaryDirectory(dir=self.local_directory) as local:
            shared = [mount / Path(local).name for mount in self.mounts]
            shared[0].mkdir()
            try:
                yield Path(local), shared
            finally:
                shutil.rmtree(shared[0])

    def run_ranks(self, command: str) -> str:
        with self.make_directories() as (_, shared):
            ranks = " : ".join(f"-n 1 -wdir {directory} {command}" for directory in shared)
            # Otherwise IOR and mdtest see one node, and each rank reads its own writes.
            environment = {"IOR_FAKE_NODES": str(RANK_COUNT), "IOR_FAKE_TASK_PER_NODES": "1"}
            arguments = ["timeout", TIMEOUT_SECONDS, "mpiexec", *ranks.split()]
            return run_command(*arguments, environment=environment)

    def measure_ior(self, options: str) -> Rates:
        rates = {}
        for interface in IOR_INTERFACES:
            output = self.run_ranks(f"ior -a {interface} -w -r -R -C -e -G 1 -o ./ior {options}")
            results = re.findall(r"^(write|read) +([\d.]+)", output, re.MULTILINE)
            if not results or "incorrect" in output.lower():
                raise RuntimeError(f"ior with interface={interface} failed: {output[-200:]}")
            for phase, mib_per_second in results:
                rates[f"{interface} {phase} MB/s"] = float(mib_per_second) * 2**20 / 1e6
        return rates

    def measure_ior_hard(self) -> Rates:
        return self.measure_ior("-t 47008 -b 47008 -s 500")

    def measure_ior_easy(self) -> Rates:
        return self.measure_ior("-F -t 2m -b 96m")

    def measure_mdtest(self) -> Rates:
        """Every rank uses one directory, and small files as in IO500's mdtest-hard."""
        options = f"-F -n {MDTEST_FILES_PER_RANK} -w 3901 -e 3901 -N 1 -X -d ./mdtest"
        results = re.findall(
            r"^ *File (\w+)[ :]+([\d.]+)", self.run_ranks(f"mdtest {options}"), re.M
        )
        return {f"{phase} files/s": float(rate) for phase, rate in results}

    def measure_netcdf(self) -> Rates:
        byte_count = 4 * TRACE_COUNT * SAMPLE_COUNT
        rates = {}
        with self.make_directories() as (local, (writer, reader, *_)):
            (local / "cdl").write_text(
                f"netcdf survey {{ dimensions: trace = {TRACE_COUNT}; sample = {SAMPLE_COUNT};"
                " variables: int amplitude(trace, sample); }"
            )
            run_command("ncgen", "-k", "nc3", "-o", local / "input", local / "cdl")
            with (local / "input").open("r+b") as file:
                file.seek(-byte_count, os.SEEK_END)
                file.write(os.urandom(byte_count))
            for kind, options in {"nc3": "", "nc4": f"-c trace/1,sample/{SAMPLE_COUNT}"}.items():
                commands = {
                    "write": f"nccopy -k {kind} {options} {local}/input {writer}/{kind};"
                    f" sync {writer}/{kind}",
                    "read": f"nccopy -k nc3 {reader}/{kind} {local}/{kind}",
                }
                for phase, command in commands.items():
                    rates[f"{kind} {phase} MB/s"] = byte_count / 1e6 / time_command(command)
                run_command("cmp", local / "input", local / kind)
        return rates

    def measure_tar(self) -> Rates:
        small = self.time_tar(SMALL_FILE_COUNT, SMALL_FILE_BYTES)
        large = self.time_tar(1, LARGE_FILE_BYTES)
        del large["ls -l"]
        return {
            f"one file, {phase} MB/s": LARGE_FILE_BYTES / 1e6 / seconds
            for phase, seconds in large.items()
        } | {f"{phase} files/s": SMALL_FILE_COUNT / seconds for phase, seconds in small.items()}

    def time_tar(self, file_count: int, file_bytes: int) -> dict[str, float]:
        with self.make_directories() as (local, (writer, lister, reader, *_)):
            (local / "files").mkdir()
            for index in range(file_count):
                (local / "files" / f"shot-{index}").write_bytes(os.urandom(file_bytes))
            run_command("tar", "-cf", local / "input", "-C", local, "files")
            commands = {
                "extract": f"tar -xf {local}/input -C {writer}; sync {writer}/files/*",
                "ls -l": f"ls -l {lister}/files",
                "create": f"tar -cf {local}/output -C {reader} files",
            }
            seconds = {phase: time_command(command) for phase, command in commands.items()}
            run_command("tar", "--compare", "-f", local / "output", "-C", local)
        return seconds
