#!/usr/bin/env python3
"""Times one thread that reads a finished file with pread(), in several patterns.

`write` creates the files in DIRECTORY, and `read` prints the rates. Run them on different nodes.
"""

import argparse
import os
import random
import time
from collections.abc import Iterable
from pathlib import Path

RECORD_BYTES = 47_008
RECORD_COUNT = 20_000
FILE_BYTES = RECORD_COUNT * RECORD_BYTES
WRITER_COUNT = 40
FSYNC_INTERVAL = 25
# The file repeats with a period that is prime, and so no multiple of any stride.
PERIOD_BYTES = 4_194_301
CONTENTS = random.Random(0).randbytes(PERIOD_BYTES) * 2

Range = tuple[int, int]  # Offset and length.


def get_bytes(offset: int, length: int) -> bytes:
    return CONTENTS[offset % PERIOD_BYTES : offset % PERIOD_BYTES + length]


def write_files(directory: Path) -> None:
    """Saves one writer's records at a time, which gives the stripes of a survey."""
    with (directory / "patterns").open("xb", buffering=0) as file:
        step = WRITER_COUNT * FSYNC_INTERVAL
        for first_index in range(0, RECORD_COUNT, step):
            for writer in range(WRITER_COUNT):
                indexes = range(first_index + writer, first_index + step, WRITER_COUNT)
                for offset, length in list_records(indexes):
                    os.pwrite(file.fileno(), get_bytes(offset, length), offset)
                os.fsync(file.fileno())
    with (directory / "holes").open("xb", buffering=0) as file:
        file.truncate(FILE_BYTES)


def list_records(indexes: Iterable[int]) -> list[Range]:
    return [(index * RECORD_BYTES, RECORD_BYTES) for index in indexes]


def list_columns(writers: list[int]) -> list[Range]:
    rows = range(0, RECORD_COUNT, WRITER_COUNT)
    return list_records(row + writer for row in rows for writer in writers)


def list_blocks(length: int, stride: int) -> list[Range]:
    return [(offset, length) for offset in range(0, FILE_BYTES - length, stride)]


def measure_pattern(name: str, path: Path, ranges: list[Range], seconds: float) -> None:
    read_count = 0
    with path.open("rb", buffering=0) as file:
        start_time = time.monotonic()
        for offset, length in ranges:
            expected = bytes(length) if path.name == "holes" else get_bytes(offset, length)
            if os.pread(file.fileno(), length, offset) != expected:
                raise SystemExit(f"wrong bytes: pattern={name} offset={offset} length={length}")
            read_count += 1
            if time.monotonic() > start_time + seconds:
                break
        rate = read_count / (time.monotonic() - start_time)
    print(f"{name} {rate:.0f} reads/s {rate * ranges[0][1] / 1e6:.1f} MB/s", flush=True)


def read_files(directory: Path, seconds: float) -> None:
    random_records = list_records(random.Random(1).sample(range(RECORD_COUNT), RECORD_COUNT))
    patterns = {
        "random": random_records,
        "tar": list_blocks(10_240, 10_240),
        "file-order": list_records(range(RECORD_COUNT)),
        "1-MiB": list_blocks(2**20, 2**20),
        "spaced": list_columns(list(range(0, WRITER_COUNT, 4))),
        "adjacent": list_columns(list(range(10))),
        "scattered": list_columns(random.Random(2).sample(range(WRITER_COUNT), 10)),
        "depth-slice": list_blocks(4, 4240),
    }
    for name, ranges in patterns.items():
        measure_pattern(name, directory / "patterns", ranges, seconds)
    measure_pattern("holes", directory / "holes", random_records, seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["write", "read"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seconds", type=float, default=2, help="limit for each pattern")
    arguments = parser.parse_args()
    if arguments.command == "write":
        write_files(arguments.directory)
    else:
        read_files(arguments.directory, arguments.seconds)


if __name__ == "__main__":
    main()
