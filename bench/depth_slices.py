#!/usr/bin/python3
"""Times repeated depth slices of a sealed survey on a mount, and of a local copy."""

import argparse
import os
import shutil
import time
from pathlib import Path

import numpy as np
import seamfs

RECORD_SIZE = 47008
FILE_NAME = "depth-slices"


def time_slices(path: Path, slice_count: int) -> tuple[float, int]:
    """Maps the file anew. Returns the duration in seconds, and the sum of the slices."""
    start_time = time.perf_counter()
    traces = np.memmap(path, np.uint32, "r").reshape(-1, RECORD_SIZE // 4)
    depths = np.linspace(60, traces.shape[1] - 1, slice_count, dtype=int)
    total = sum(int(traces[:, depth].sum()) for depth in depths)
    return time.perf_counter() - start_time, total


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("admin_file", type=Path)
    parser.add_argument("mount_point", type=Path)
    parser.add_argument("local_directory", type=Path)
    parser.add_argument("--records", type=int, default=64_000)
    parser.add_argument("--slices", type=int, default=10)
    arguments = parser.parse_args()
    mounted_path = arguments.mount_point / FILE_NAME
    local_path = arguments.local_directory / FILE_NAME
    with local_path.open("xb") as file:
        for _ in range(arguments.records):
            file.write(os.urandom(RECORD_SIZE))
        file.flush()
        os.fsync(file.fileno())
    shutil.copyfile(local_path, mounted_path)
    # Both files then enter the page cache in the same way.
    with local_path.open("rb") as cached_file:
        os.posix_fadvise(cached_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with (
        seamfs.Client(arguments.cluster_file) as client,
        seamfs.Client(arguments.admin_file) as admin,
    ):
        client.seal(FILE_NAME, complete_bytes=arguments.records * RECORD_SIZE)
        for round_index in range(5):
            local_s, expected_sum = time_slices(local_path, arguments.slices)
            mounted_s, actual_sum = time_slices(mounted_path, arguments.slices)
            assert actual_sum == expected_sum
            print(f"{round_index=} {local_s=:.3f} {mounted_s=:.3f} ratio={mounted_s / local_s:.2f}")
        admin.unseal(FILE_NAME)
        client.unlink(FILE_NAME, permanently=True)
    local_path.unlink()


if __name__ == "__main__":
    main()
