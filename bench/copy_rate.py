#!/usr/bin/env python3
"""Copies a survey between two local clusters with `seamfs copy`, and with rsync between mounts.

Each copy goes to a new cluster, and is then verified record by record.

Example: bench/copy_rate.py build/release/bin/seamfs /dev/shm
"""

import argparse
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from one_machine import Benchmark, run_command


@contextmanager
def mount_new_cluster(arguments: argparse.Namespace) -> Iterator[tuple[Path, Path]]:
    """Yields the cluster file and the mount point."""
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        benchmark = Benchmark(arguments.seamfs, Path(directory), arguments.gigabytes)
        cluster_file, mount = benchmark.cluster / "client.toml", Path(directory, "mount")
        mount.mkdir()
        with benchmark.start_cluster():
            run_command(arguments.seamfs, "mount", cluster_file, mount)
            try:
                yield cluster_file, mount
            finally:
                run_command("fusermount3", "-uz", mount)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seamfs", type=Path, help="the program")
    parser.add_argument("directory", type=Path, help="parent of the temporary cluster directories")
    parser.add_argument("--gigabytes", type=float, default=4, help="size of the survey")
    arguments = parser.parse_args()
    survey = [arguments.seamfs, "bench", "survey", "--file=line", "--writers=40"]
    survey.append(f"--bytes={int(arguments.gigabytes * 1e9)}")

    with mount_new_cluster(arguments) as (source_file, source_mount):
        run_command(*survey, source_file, "--readers=0", "--keep")
        gigabytes = (source_mount / "line").stat().st_size / 1e9
        for program in ("seamfs copy", "rsync"):
            with mount_new_cluster(arguments) as (cluster_file, mount):
                start_time = time.monotonic()
                if program == "rsync":
                    run_command("rsync", "--fsync", source_mount / "line", mount / "line")
                else:
                    locations = [f"{path}:/line" for path in (source_file, cluster_file)]
                    run_command(arguments.seamfs, "copy", *locations)
                rate = gigabytes / (time.monotonic() - start_time)
                run_command(*survey, cluster_file, "--verify", "--readers=4")
                print(f"{program}: {rate:.2f} GB/s", flush=True)


if __name__ == "__main__":
    main()
