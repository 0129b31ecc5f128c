#!/usr/bin/env python3
"""Calculates what mappings from offsets to groups cost a survey whose writers keep in step.

For each mapping it prints the commits of an fsync, and the cores that the busiest primary needs in
its busiest 100 ms.
"""

import argparse
from collections.abc import Callable

import numpy as np
import numpy.typing as npt

MIB = 1 << 20
RECORD_BYTES = 47008
RECORDS_PER_SYNC = 32
WINDOW_SECONDS = 0.1

Offsets = npt.NDArray[np.int64]
Mapping = Callable[[Offsets], Offsets]


def make_spans(span_bytes: int, group_count: int) -> Mapping:
    return lambda offsets: offsets // span_bytes % group_count


def make_columns(stride: int, group_count: int) -> Mapping:
    column_count = min(group_count, stride // MIB)
    return lambda offsets: (offsets - offsets % MIB) % stride * column_count // stride


def calculate_cost(
    mapping: Mapping, writer_count: int, arguments: argparse.Namespace
) -> tuple[float, float]:
    sync_count = int(arguments.rate / RECORDS_PER_SYNC)  # In one second.
    batches, writers = np.divmod(np.arange(sync_count), writer_count)
    rows = batches[:, None] * RECORDS_PER_SYNC + np.arange(RECORDS_PER_SYNC)
    groups = mapping((rows * writer_count + writers[:, None]) * RECORD_BYTES)
    record_counts = np.zeros((sync_count, arguments.groups))
    np.add.at(record_counts, (np.arange(sync_count)[:, None], groups), 1)
    microseconds = record_counts * arguments.record_us + (record_counts > 0) * arguments.commit_us
    windows = np.array_split(microseconds, round(1 / WINDOW_SECONDS))
    cores = max(window.sum(axis=0).max() for window in windows) / 1e6 / WINDOW_SECONDS
    return float((record_counts > 0).sum() / sync_count), float(cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=32)
    parser.add_argument("--rate", type=float, default=1.06e6, help="records a second")
    parser.add_argument("--record-us", type=float, default=7, help="a record and its lookup")
    parser.add_argument("--commit-us", type=float, default=60, help="the fixed cost of a commit")
    parser.add_argument("--writers", type=int, nargs="+", default=[100, 400, 1000, 4000])
    arguments = parser.parse_args()
    for writer_count in arguments.writers:
        stride = writer_count * RECORD_BYTES
        mappings = {
            f"spans of {size} MiB": make_spans(size * MIB, arguments.groups)
            for size in (2048, 512, 128, 32, 1)
        }
        mappings["columns"] = make_columns(stride, arguments.groups)
        mappings["columns of 4/3 of the stride"] = make_columns(stride * 4 // 3, arguments.groups)
        mappings["columns of 1.13 strides"] = make_columns(int(stride * 1.13), arguments.groups)
        for name, mapping in mappings.items():
            commit_count, cores = calculate_cost(mapping, writer_count, arguments)
            print(f"{writer_count} writers, {name}: {commit_count:.1f} commits, {cores:.2f} cores")


if __name__ == "__main__":
    main()
