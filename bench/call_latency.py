"""Times the calls of call_latency.cc through the Python package, on the files that it left.

Usage: call_latency.py CLUSTER_FILE
"""

import statistics
import sys
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import seamfs

RECORD_SIZE = 47008
HEADER_SIZE = 240
CALL_COUNT = 2000
BATCH_SIZE = 1000


def measure(name: str, call: Callable[[int], object], items_per_call: int = 1) -> None:
    times = []
    for index in range(CALL_COUNT if items_per_call == 1 else 10):
        start = time.perf_counter()
        call(index)
        times.append(time.perf_counter() - start)
    print(f"Python {name:37}{statistics.median(times) * 1e6 / items_per_call:10.1f} us")


def measure_path(client: seamfs.Client, path: str) -> None:
    measure(f"stat {path}", lambda _: client.stat(path))
    measure(f"open and close {path}", lambda _: client.open(path).close())


def measure_reads(file: seamfs.File) -> None:
    buffer = memoryview(bytearray(1 << 20))

    def read_record(index: int, length: int) -> None:
        assert file.pread_into(buffer[:length], index * RECORD_SIZE) == length
        assert int.from_bytes(buffer[:8], sys.byteorder) == index

    def reread_record(length: int, index: int) -> None:
        read_record(9000 + index * index % 7, length)

    measure("fstat", lambda _: file.stat())
    measure("header scan", lambda index: read_record(index, HEADER_SIZE))
    measure("record scan", lambda index: read_record(CALL_COUNT + index, RECORD_SIZE))
    for length in (HEADER_SIZE, RECORD_SIZE, 1 << 20):
        measure(f"hot reread of {length} bytes", partial(reread_record, length))
    offsets = np.arange(10 * BATCH_SIZE).reshape(10, -1) * RECORD_SIZE
    headers = np.empty((BATCH_SIZE, HEADER_SIZE), np.uint8)
    measure(
        "header scan in batches, each", lambda row: file.gather(offsets[row], headers), BATCH_SIZE
    )


def main() -> None:
    with seamfs.Client(sys.argv[1]) as client:
        measure_path(client, "latency-small")
        measure_path(client, "latency-large")
        measure_reads(client.open("latency-large"))


if __name__ == "__main__":
    main()
