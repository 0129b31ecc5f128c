#!/usr/bin/python3
"""Follows a survey while it is written, then gathers all its trace headers in one call."""

import argparse

import numpy as np
import seamfs

RECORD_SIZE = 47008
TRACE_HEADER_SIZE = 240


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file")
    parser.add_argument("path")
    parser.add_argument("record_count", type=int)
    arguments = parser.parse_args()

    with seamfs.Client(arguments.cluster_file) as client, client.open(arguments.path) as file:
        for record in file.follow(RECORD_SIZE, stop=arguments.record_count, timeout=60):
            print(f"record {record.number}: mean {record.data[TRACE_HEADER_SIZE:].mean():.1f}")

        headers = np.empty((arguments.record_count, TRACE_HEADER_SIZE), np.uint8)
        file.gather(np.arange(arguments.record_count) * RECORD_SIZE, headers)
        print(f"{len(np.unique(headers, axis=0))} distinct trace headers")


if __name__ == "__main__":
    main()
