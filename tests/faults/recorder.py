#!/usr/bin/python3
"""Runs one client's workload and logs the start and the result of every call as JSON lines."""

import argparse
import collections
import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import functools
import itertools
import json
import mmap
import os
import random
import signal
import threading
import time

from backends import LibraryBackend, MountBackend
from payload import APPEND_ID_FLAG, CELL_SIZE, encode_runs, generate_payload, list_written_ranges

RECORD_SIZE = 47008
HEADER_SIZE = 3600
CHUNK_SIZE = 1 << 20
GENERATION_SECONDS = 15  # All clients move to new files at this interval.
POISON_BYTE = b"\xa5"
WAIT_TIMEOUT_MS = 50
FINAL_WAIT_TIMEOUT_MS = 30000


class CallLog:
    """Appends each line with one write(), so that the log survives SIGKILL."""

    def __init__(self, path, client_index, is_final):
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._process_token = random.SystemRandom().randrange(1, 1 << 36)
        self._call_ids = itertools.count(self._process_token << 28)
        os.write(self._descriptor, b"\n")  # Terminates a killed predecessor's partial line.
        self.append_event(event="process", client=client_index, is_final=is_final)

    def append_event(self, **fields):
        event = {"time": time.time(), "process": self._process_token, **fields}
        os.write(self._descriptor, json.dumps(event, separators=(",", ":")).encode() + b"\n")

    def allocate_id(self):
        return next(self._call_ids)

    def record_call(self, name, function, describe_result=None, call_id=None, **fields):
        """Logs and runs `function`. Returns its result, or raises its OSError."""
        call_id = call_id or self.allocate_id()
        self.append_event(event="start", id=call_id, name=name, **fields)
        try:
            result = function()
        except OSError as error:
            code = errno.errorcode[error.errno]
            self.append_event(event="end", id=call_id, error=code, message=error.strerror)
            raise
        end_time = time.time()
        details = describe_result(result) if describe_result else {}
        self.append_event(event="end", id=call_id, time=end_time, **details)
        return result

    def record_connect(self, function):
        """Logs and runs `function` until it succeeds, at most 10 times."""
        for _ in range(9):
            with contextlib.suppress(OSError):
                return self.record_call("connect", function)
        return self.record_call("connect", function)


def create_read_buffer(length):
    return ctypes.create_string_buffer(POISON_BYTE * length, length)


def describe_read(buffer, offset, count):
    if count < 0:
        return {"error": errno.errorcode[-count]}
    return {"result": count, "runs": encode_runs(buffer.raw[:count], offset)}


class RecordedFile:
    def __init__(self, log, backend, path, flags):
        self._log, self._backend, self._flags = log, backend, flags
        self._identity = {"path": path, "handle": log.allocate_id()}
        self._file = self._record_call("open", lambda: backend.open(path, flags))

    def _record_call(self, name, function, describe_result=None, **fields):
        return self._log.record_call(name, function, describe_result, **self._identity, **fields)

    def pwrite(self, offset, length):
        write_id = self._log.allocate_id()
        data = generate_payload(write_id, offset, offset + length)
        self._record_call(
            "pwrite",
            lambda: self._backend.pwrite(self._file, data, offset),
            lambda count: {"result": count},
            call_id=write_id,
            offset=offset,
            length=length,
        )

    def write_batch(self, ranges):
        """Logs each (offset, length) as a pwrite. Raises the OSError of a failed request."""
        if not self._backend.is_library:
            for offset, length in ranges:
                self.pwrite(offset, length)
            return
        offsets = [offset for offset, _ in ranges]
        requests = [(self._log.allocate_id(), *byte_range) for byte_range in ranges]
        buffers = [
            ctypes.create_string_buffer(generate_payload(write_id, offset, offset + length), length)
            for write_id, offset, length in requests
        ]
        fields = {"name": "pwrite", "variant": "batch", "batch_id": self._log.allocate_id()}
        for write_id, offset, length in requests:
            self._log.append_event(
                event="start", id=write_id, offset=offset, length=length, **self._identity, **fields
            )
        try:
            counts = self._backend.run_batch("pwrite", self._file, buffers, offsets)
        except OSError as error:
            counts = [-error.errno] * len(ranges)
        for (write_id, _, _), count in zip(requests, counts, strict=True):
            outcome = {"error": errno.errorcode[-count]} if count < 0 else {"result": count}
            self._log.append_event(event="end", id=write_id, **outcome)
        if min(counts) < 0:
            raise OSError(-min(counts), "seamfs_pwrite_batch failed")

    def append(self, length):
        write_id = self._log.allocate_id() | APPEND_ID_FLAG
        # The kernel splits a write at page boundaries of its buffer, which must be cell boundaries.
        data = (ctypes.c_char * length).from_buffer(mmap.mmap(-1, CELL_SIZE + length), CELL_SIZE)
        data.raw = generate_payload(write_id, 0, length)
        has_flag = self._flags & os.O_APPEND

        def append_data():
            if has_flag:
                return self._backend.pwrite(self._file, data, 0), None
            return self._backend.append(self._file, data)

        self._record_call(
            "pwrite",
            append_data,
            lambda result: {"result": result[0], "returned_offset": result[1]},
            call_id=write_id,
            variant="O_APPEND" if has_flag else self._backend.append_variant,
            length=length,
        )

    def _read_range(self, name, offset, length, **arguments):
        buffer = create_read_buffer(length)
        count = self._record_call(
            name,
            lambda: getattr(self._backend, name)(self._file, buffer, offset, **arguments),
            lambda count: describe_read(buffer, offset, count),
            offset=offset,
            length=length,
            **arguments,
        )
        return buffer.raw[:count]

    def pread(self, offset, length):
        return self._read_range("pread", offset, length)

    def pread_wait(self, offset, length):
        if not self._backend.is_library:
            self.pread(offset, length)
            return
        with contextlib.suppress(TimeoutError):
            self._read_range("pread_wait", offset, length, timeout_ms=WAIT_TIMEOUT_MS)

    def read_batch(self, ranges, **arguments):
        """Logs each (offset, length) as a pread, or as a pread_wait if given `timeout_ms`."""
        if not self._backend.is_library:
            for offset, length in ranges:
                self.pread(offset, length)
            return
        name = "pread_wait" if arguments else "pread"
        offsets = [offset for offset, _ in ranges]
        buffers = [create_read_buffer(length) for _, length in ranges]
        call_ids = [self._log.allocate_id() for _ in ranges]
        fields = {"name": name, "variant": "batch", **self._identity, **arguments}
        for call_id, (offset, length) in zip(call_ids, ranges, strict=True):
            self._log.append_event(
                event="start", id=call_id, offset=offset, length=length, **fields
            )
        try:
            counts = self._backend.run_batch(
                name, self._file, buffers, offsets, *arguments.values()
            )
        except OSError as error:
            counts = [-error.errno] * len(ranges)
        end_time = time.time()
        for call_id, *outcome in zip(call_ids, buffers, offsets, counts, strict=True):
            self._log.append_event(
                event="end", id=call_id, time=end_time, **describe_read(*outcome)
            )

    def lock(self, type_name, offset, length):
        self._record_call(
            "lock",
            lambda: self._backend.lock(self._file, getattr(fcntl, type_name), offset, length),
            variant=type_name,
            offset=offset,
            length=length,
        )

    def fsync(self):
        self._record_call("fsync", lambda: self._backend.fsync(self._file))

    def fstat(self):
        return self._record_call(
            "fstat", lambda: self._backend.fstat(self._file), lambda size: {"result": size}
        )

    def ftruncate(self, size):
        self._record_call(
            "ftruncate", lambda: self._backend.ftruncate(self._file, size), offset=size
        )

    def close(self):
        self._record_call("close", lambda: self._backend.close(self._file))


class Workload:
    """One thread's calls on one kind of file. Subclasses define `kind` and run_step()."""

    rate_share = 1.0
    open_flag_choices = (0,)

    def __init__(self, options, log, backend):
        self.options, self.log, self.backend = options, log, backend
        self.random = random.Random(f"{options.seed}/{options.client_index}/{self.kind}")

    def run_until_stopped(self, stop_event):
        first_generation = self.options.first_generation
        while not stop_event.is_set():
            generation, step_count = get_generation(), self.random.randint(5, 150)
            if self.random.random() < 0.2:
                generation, step_count = self.random.randint(first_generation, generation), 10
            try:
                path = f"{self.options.prefix}{self.kind}-{generation}"
                self.use_file(path, step_count, stop_event)
            except OSError:  # Logged by record_call().
                stop_event.wait(0.1)

    def use_file(self, path, step_count, stop_event):
        rate = self.options.rate * self.rate_share / (1 + self.options.client_index % 4)
        flags = os.O_RDWR | os.O_CREAT | self.random.choice(self.open_flag_choices)
        file = RecordedFile(self.log, self.backend, path, flags)
        try:
            for _ in range(step_count):
                if stop_event.is_set():
                    break
                self.run_step(file, path)
                if self.random.random() < 0.25:  # Bursts have a mean length of 4 steps.
                    time.sleep(self.random.expovariate(rate / 4))
        except OSError:
            file.fsync()  # P7: after a loss, this call and close must fail too.
        finally:
            file.close()

    def read_batch(self, file, ranges):
        file.read_batch(ranges, **self.random.choice([{}, {"timeout_ms": WAIT_TIMEOUT_MS}]))

    def choose_call(self, **weights):
        return self.random.choices(list(weights), list(weights.values()))[0]


class SurveyWorkload(Workload):
    """Interleaved records. A few writes replace another client's record, as a standby does."""

    kind = "survey"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._next_rows = collections.Counter()

    def _allocate_record(self, path):
        """Returns the offset and length of this client's next record."""
        slot = self._next_rows[path] * self.options.client_count + self.options.client_index
        self._next_rows[path] += 1
        return HEADER_SIZE + slot * RECORD_SIZE, RECORD_SIZE

    def run_step(self, file, path):
        row, client_count = self._next_rows[path], self.options.client_count
        slot = max(0, (row + 2) * client_count - int(self.random.expovariate(0.2 / client_count)))
        offset = HEADER_SIZE + slot * RECORD_SIZE
        weights = {"write": 45, "rewrite": 1, "fsync": 14, "pread": 20, "wait": 14, "fstat": 6}
        match self.choose_call(**weights, batch=4, write_batch=4):
            case "write":
                file.pwrite(*self._allocate_record(path))
            case "write_batch":
                record_count = self.random.randint(3, 10)
                file.write_batch([self._allocate_record(path) for _ in range(record_count)])
            case "rewrite":
                file.pwrite(offset, RECORD_SIZE)
            case "pread":
                file.pread(offset, RECORD_SIZE * self.random.choice([1, 1, 2, 5]))
            case "wait":
                file.pread_wait(offset, RECORD_SIZE)
            case "batch":  # Adjacent records or their headers, in any order and with repeats.
                length = self.random.choice([240, RECORD_SIZE])
                indexes = self.random.choices(range(max(0, slot - 8), slot + 1), k=8)
                self.read_batch(file, [(HEADER_SIZE + i * RECORD_SIZE, length) for i in indexes])
            case "fsync":
                file.fsync()
            case "fstat":
                file.fstat()


class OverlapWorkload(Workload):
    """Unaligned ranges of 1 byte to 128 KiB, most of them around one chunk boundary."""

    kind = "overlap"
    truncate_weight = 0
    write_batch_weight = 2

    def choose_range(self):
        length = int(2 ** self.random.uniform(0, 17))
        if self.random.random() < 0.004:
            length = CHUNK_SIZE + length
        if self.random.random() < 0.2:
            return self.random.randrange(4 * CHUNK_SIZE), length
        return max(0, int(self.random.gauss(CHUNK_SIZE - length / 2, 30000))), length

    def run_step(self, file, path):
        offset, length = self.choose_range()
        weights = {"write": 40, "fsync": 10, "pread": 25, "hot": 10, "wait": 5, "fstat": 8}
        weights.update(truncate=self.truncate_weight, write_batch=self.write_batch_weight)
        match self.choose_call(**weights, batch=4):
            case "write":
                file.pwrite(offset, length)
            case "write_batch":
                file.write_batch([self.choose_range() for _ in range(4)])
            case "pread":
                file.pread(offset, length)
            case "hot":  # A repeated range, which the client caches under a read lease.
                file.pread(CHUNK_SIZE - 20000, 40000)
            case "wait":
                file.pread_wait(offset, length)
            case "batch":
                self.read_batch(file, [self.choose_range() for _ in range(6)])
            case "fsync":
                file.fsync()
            case "fstat":
                file.fstat()
            case "truncate":
                file.ftruncate(offset if self.random.random() < 0.9 else 0)


class TruncateWorkload(OverlapWorkload):
    kind = "truncate"
    rate_share = 0.5
    truncate_weight = 4


class StripeWorkload(OverlapWorkload):
    """Overlapping ranges in 3 MiB. Half fill a stripe alone; the others crop references."""

    kind = "stripe"
    rate_share = 0.5
    truncate_weight = 1
    write_batch_weight = 4

    def choose_range(self):
        exponent_range = self.random.choice([(5, 17), (17, 19.5)])
        return self.random.randrange(3 * CHUNK_SIZE), int(2 ** self.random.uniform(*exponent_range))


class AppendWorkload(Workload):
    """Appends of 32 bytes to 2.5 MiB, and reads near the end of the file."""

    kind = "append"
    rate_share = 0.4
    open_flag_choices = (0, os.O_APPEND)

    def run_step(self, file, path):
        length = CELL_SIZE * int(2 ** self.random.uniform(0, 11))
        match self.choose_call(append=60, large_append=4, pread=36):
            case "append":
                file.append(length)
            case "large_append":
                file.append(length + self.random.randrange(CHUNK_SIZE, 2500000, CELL_SIZE))
            case "pread":
                file.pread(max(0, file.fstat() - length), 2 * length)


class LockWorkload(Workload):
    """A read or a write under a blocking fcntl lock, which is held for up to 0.4 s."""

    kind = "lock"

    def run_step(self, file, path):
        offset, length = self.random.randrange(4000), self.random.randint(1, 2000)
        is_exclusive = self.random.random() < 0.6
        file.lock("F_WRLCK" if is_exclusive else "F_RDLCK", offset, length)
        time.sleep(self.random.choice([0, 0.02, 0.1, 0.4]))
        (file.pwrite if is_exclusive else file.pread)(offset, length)
        file.lock("F_UNLCK", offset, length)

    def use_file(self, path, step_count, stop_event):
        super().use_file(path, 1 + step_count // 10, stop_event)  # Its steps are slow.


class NamespaceWorkload(Workload):
    """Creates, renames and removes a private directory.

    Each call depends on the last, so a lost or repeated change causes ENOENT or EEXIST.
    """

    kind = "namespace"

    def use_file(self, path, step_count, stop_event):
        paths = [f"directory-{path}-{self.log.allocate_id()}" for _ in range(1 + step_count // 10)]
        steps = [("mkdir", paths[0]), *(("rename", *pair) for pair in itertools.pairwise(paths))]
        for name, *entry_paths in [*steps, ("rmdir", paths[-1])]:
            function = functools.partial(self.backend.change_namespace, name, *entry_paths)
            self.log.record_call(name, function, entry_paths=entry_paths)
            stop_event.wait(self.random.expovariate(self.options.rate / 5))


WORKLOADS = [SurveyWorkload, OverlapWorkload, TruncateWorkload, StripeWorkload]
WORKLOADS += [AppendWorkload, LockWorkload, NamespaceWorkload]


def get_generation():
    return int(time.time()) // GENERATION_SECONDS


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
