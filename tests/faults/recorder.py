#!/usr/bin/python3
"""Runs one client's workload and logs the start and the result of every call as JSON lines."""

import argparse
import concurrent.futures
import os
import signal
import threading

from backends import LibraryBackend, MountBackend
from call_log import CallLog, RecordedFile
from payload import list_written_ranges
from workloads import CHUNK_SIZE, WORKLOADS, get_generation

FINAL_WAIT_TIMEOUT_MS = 30000


def run_workloads(options, log, backend, stop_event):
    with concurrent.futures.ThreadPoolExecutor(len(WORKLOADS)) as executor:
        futures = [
            executor.submit(workload(options, log, backend).run_until_stopped, stop_event)
            for workload in WORKLOADS
        ]
        concurrent.futures.wait(futures, options.duration, concurrent.futures.FIRST_EXCEPTION)
        stop_event.set()
        for future in futures:
            future.result()


def read_all_files(options, log, backend):
    paths = sorted(path for path in backend.list_files() if path.startswith(options.prefix))
    for path in paths[options.client_index :: options.client_count]:
        file = RecordedFile(log, backend, path, os.O_RDONLY)
        for offset in range(0, file.fstat() + 1, CHUNK_SIZE):
            written_ranges = list(list_written_ranges(file.pread(offset, CHUNK_SIZE), offset))
            if written_ranges:  # These are saved, so a timeout is a violation.
                file.read_batch(written_ranges, timeout_ms=FINAL_WAIT_TIMEOUT_MS)
        file.close()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--library", help="path of libseamfs.so")
    parser.add_argument("--cluster-file", help="client.toml, with --library")
    parser.add_argument("--mount", help="a mount point that no other recorder uses")
    parser.add_argument("--client-index", type=int, default=0)
    parser.add_argument("--client-count", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60, help="seconds; SIGTERM ends it early")
    parser.add_argument("--rate", type=float, default=100, help="calls/s of the busiest thread")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--prefix", default="history-", help="of file names; unique per history")
    parser.add_argument(
        "--first-generation", type=int, default=get_generation(), help="of the files to revisit"
    )
    parser.add_argument("--final-read", action="store_true", help="read all files and exit")
    parser.add_argument("--output", required=True, help="the log, which is appended to")
    options = parser.parse_args()
    if not options.mount and not (options.library and options.cluster_file):
        parser.error("pass --mount, or both --library and --cluster-file")
    return options


def main():
    options = parse_options()
    stop_event = threading.Event()
    if not options.final_read:
        signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    log = CallLog(options.output, options.client_index, options.final_read)
    if options.mount:
        backend = MountBackend(options.mount)
    else:
        backend = LibraryBackend(options.library, options.cluster_file)
    log.record_connect(backend.connect)
    if options.final_read:
        read_all_files(options, log, backend)
    else:
        run_workloads(options, log, backend, stop_event)
    backend.disconnect()
    log.append_event(event="exit")


if __name__ == "__main__":
    main()
