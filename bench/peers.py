#!/usr/bin/env python3
"""Times programs on mounts of SeamFS and of other file systems, alternately.

Prints each measurement, and then a table for each peer. Needs root, 40 GB in SCRATCH_DIRECTORY, and
in PATH: fio, tar, MPICH's mpiexec, ior with HDF5, mdtest, and NetCDF's ncgen and nccopy.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from applications import Applications, Rates
from one_machine import Benchmark, describe_result, rotate_names, run_command

WRITER_COUNT = 16
READER_COUNT = 2
MOUNT_COUNT = WRITER_COUNT + READER_COUNT
# Script and environment.
PEERS: dict[str, tuple[str, dict[str, str]]] = {
    "cephfs": ("cephfs.sh", {"CEPHFS_OSD_GIB": "4"}),
    "cephfs-uncached": (
        "cephfs.sh",
        {"CEPHFS_OSD_GIB": "4", "CEPH_ARGS": "--fuse_disable_pagecache=true"},
    ),
    "cephfs-lazyio": ("cephfs.sh", {"CEPHFS_OSD_GIB": "4", "CEPHFS_LAZYIO": "true"}),
    "glusterfs": ("glusterfs.sh", {}),
    "moosefs": ("moosefs.sh", {}),
}
# They give wrong bytes to readers that follow the writers, which would end a survey.
INCOHERENT_PEERS = {"cephfs", "cephfs-lazyio"}
WORKLOADS = ["survey", "ior-hard", "ior-easy", "netcdf", "tar", "mdtest"]


@contextmanager
def mount_seamfs(benchmark: Benchmark) -> Iterator[list[Path]]:
    mounts = [benchmark.directory / f"mount-{index}" for index in range(MOUNT_COUNT)]
    with benchmark.start_cluster(), ExitStack() as stack:
        for mount in mounts:
            mount.mkdir(exist_ok=True)
            run_command(benchmark.binary, "mount", benchmark.cluster / "client.toml", mount)
            stack.callback(run_command, "umount", "--lazy", mount)
        yield mounts


@contextmanager
def mount_peer(name: str, script_directory: Path, directory: Path) -> Iterator[list[Path]]:
    script_name, environment = PEERS[name]
    script = script_directory / script_name
    try:
        output = run_command(script, "up", directory, MOUNT_COUNT, environment=environment)
        yield [Path(mount) for mount in output.split()]
    finally:
        run_command(script, "down", directory)


def measure_survey(benchmark: Benchmark, system: str, mounts: list[Path]) -> Rates:
    reader_count = 0 if system in INCOHERENT_PEERS else READER_COUNT
    options = f"--writers {WRITER_COUNT} --readers {reader_count} {benchmark.size_option}"
    report = benchmark.run_survey(options + "".join(f" --mount {mount}" for mount in mounts))
    if problems := describe_result(report):
        raise RuntimeError(" ".join(problems))
    return {"saved MB/s": report["saved_gb_per_second"] * 1e3}


def measure_workload(benchmark: Benchmark, name: str, system: str, mounts: list[Path]) -> Rates:
    applications = Applications(mounts, benchmark.directory)
    workloads: dict[str, Callable[[], Rates]] = {
        "survey": lambda: measure_survey(benchmark, system, mounts),
        "ior-hard": applications.measure_ior_hard,
        "ior-easy": applications.measure_ior_easy,
        "netcdf": applications.measure_netcdf,
        "tar": applications.measure_tar,
        "mdtest": applications.measure_mdtest,
    }
    if name in ("survey", "ior-easy"):
        benchmark.wait_until_unthrottled()
    try:
        return workloads[name]()
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        print(f"{name} failed on {system}: {str(error)[-300:]}")
        return {}


def compare_with_peer(
    benchmark: Benchmark, peer: str, peer_mounts: list[Path], workloads: list[str], round_count: int
) -> None:
    rates: dict[str, dict[str, list[float]]] = defaultdict(lambda: {"seamfs": [], peer: []})
    for index in range(round_count):
        for workload in workloads:
            for system in rotate_names(["seamfs", peer], index):
                with ExitStack() as stack:
                    mounts = peer_mounts
                    if system == "seamfs":  # A new cluster, because the trash keeps deleted files.
                        mounts = stack.enter_context(mount_seamfs(benchmark))
                    result = measure_workload(benchmark, workload, system, mounts)
                figures = [f"{name}={rate:.0f}" for name, rate in result.items()]
                print(system, workload, f"load={os.getloadavg()[0]:.0f}", *figures, flush=True)
                for name, rate in result.items():
                    rates[f"{workload}, {name}"][system].append(rate)
    print(f"\n| | SeamFS | {peer} | Ratio of medians |\n|---|---|---|---|")
    for name, systems in rates.items():
        cells = [", ".join(f"{rate:.0f}" for rate in runs) for runs in systems.values()]
        own, other = (statistics.median(runs or [float("nan")]) for runs in systems.values())
        print("|", " | ".join([name, *cells, f"{own / other:.2f}"]), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument(
        "peer_scripts",
        type=Path,
        help="a directory with cephfs.sh, glusterfs.sh or moosefs.sh, each with the commands "
        "`up DIRECTORY MOUNT_COUNT`, which prints the mount points, and `down DIRECTORY`",
    )
    parser.add_argument("--binary", type=Path, default=Path("build/release/bin/seamfs"))
    parser.add_argument("--gigabytes", type=float, default=2, help="size of a survey")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--peers", nargs="+", choices=list(PEERS), default=["cephfs"])
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
        benchmark = Benchmark(arguments.binary.resolve(), Path(directory), arguments.gigabytes)
        benchmark.probe_write_rate()  # The reference, before a peer's setup can throttle the disk.
        for peer in arguments.peers:
            with mount_peer(peer, arguments.peer_scripts.resolve(), Path(directory, "p")) as mounts:
                compare_with_peer(benchmark, peer, mounts, arguments.workloads, arguments.rounds)


if __name__ == "__main__":
    main()
