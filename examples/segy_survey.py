#!/usr/bin/python3
"""Several nodes write one SEG-Y file with unmodified segyio, each through its own mount.

segy_survey.py create /mnt/seamfs/line.sgy --traces 1000          on one node, first
segy_survey.py write /mnt/seamfs/line.sgy --writer 0 --writers 4  on each writer node
segy_survey.py verify /mnt/seamfs/line.sgy                        on any node
"""

import argparse
import os
import sys

import numpy as np
import numpy.typing as npt
import segyio  # type: ignore[import]

SAMPLE_COUNT = 11692
FILE_HEADER_SIZE = 3600
RECORD_SIZE = 240 + 4 * SAMPLE_COUNT  # 47,008 bytes.
TRACE_NUMBER = segyio.TraceField.TRACE_SEQUENCE_FILE


def generate_samples(trace_index: int) -> npt.NDArray[np.float32]:
    return np.random.default_rng(trace_index).standard_normal(SAMPLE_COUNT, np.float32)


def create_file(path: str, trace_count: int) -> None:
    specification = segyio.spec()
    specification.format = segyio.SegySampleFormat.IEEE_FLOAT_4_BYTE
    specification.samples = range(SAMPLE_COUNT)
    specification.tracecount = trace_count
    segyio.create(path, specification).close()
    # segyio.open() computes the trace count from the file size.
    os.truncate(path, FILE_HEADER_SIZE + trace_count * RECORD_SIZE)


def write_traces(path: str, writer: int, writer_count: int) -> None:
    with segyio.open(path, "r+", ignore_geometry=True) as file:
        for index in range(writer, file.tracecount, writer_count):
            file.header[index] = {TRACE_NUMBER: index + 1}
            file.trace[index] = generate_samples(index)


def verify_traces(path: str) -> None:
    with segyio.open(path, ignore_geometry=True) as file:
        for index in range(file.tracecount):
            has_number = file.header[index][TRACE_NUMBER] == index + 1
            if not has_number or not np.array_equal(file.trace[index], generate_samples(index)):
                sys.exit(f"trace {index} differs")
        print(f"verified {file.tracecount} traces")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("action", choices=["create", "write", "verify"])
    parser.add_argument("path")
    parser.add_argument("--traces", type=int, default=1000)
    parser.add_argument("--writer", type=int, default=0)
    parser.add_argument("--writers", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.action == "create":
        create_file(arguments.path, arguments.traces)
    elif arguments.action == "write":
        write_traces(arguments.path, arguments.writer, arguments.writers)
    else:
        verify_traces(arguments.path)


if __name__ == "__main__":
    main()
