"""Times stat, open, lock and small-file creation on a mount, and counts the manager's requests.

Usage: metadata_calls.py SEAMFS_PROGRAM CLUSTER_FILE MOUNT_POINT

The counts exclude the idle rate of heartbeats and renewals, so the cluster must have no other load.
"""

import fcntl
import json
import os
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path

CALL_COUNT = 1000


def read_request_count() -> tuple[int, float]:
    command = [sys.argv[1], "status", sys.argv[2], "--json"]
    status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    return int(status["manager_statistics"]["requests_total"]), time.monotonic()


def measure_call(name: str, call: Callable[[int], object], idle_rate: float) -> None:
    durations = []
    start_count, start_time = read_request_count()
    for index in range(CALL_COUNT):
        call_start_time = time.perf_counter()
        call(index)
        durations.append(time.perf_counter() - call_start_time)
    end_count, end_time = read_request_count()
    request_count = end_count - start_count - idle_rate * (end_time - start_time)
    print(
        f"{name:24}{statistics.median(durations) * 1e6:8.0f} us"
        f"{max(request_count, 0) / CALL_COUNT:6.1f} manager requests"
    )


def main() -> None:
    directory = Path(sys.argv[3], uuid.uuid4().hex, "line")
    directory.mkdir(parents=True)
    path = directory / "file"
    path.write_bytes(b"x")
    start_count, start_time = read_request_count()
    time.sleep(3)
    end_count, end_time = read_request_count()
    idle_rate = (end_count - start_count) / (end_time - start_time)
    descriptor = os.open(path, os.O_RDWR)

    def lock_file(_: int) -> None:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.fstat(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)

    calls: dict[str, Callable[[int], object]] = {
        "stat of a directory": lambda _: directory.stat(),
        "stat of a file": lambda _: path.stat(),
        "open, close": lambda _: os.close(os.open(path, os.O_RDONLY)),
        "lock, fstat, unlock": lock_file,
        "create, write, close": lambda index: (directory / str(index)).write_bytes(b"x" * 1000),
        "unlink": lambda index: (directory / str(index)).unlink(),
    }
    for name, call in calls.items():
        measure_call(name, call, idle_rate)


if __name__ == "__main__":
    main()
