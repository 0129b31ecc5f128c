"""Logs the start and the result of each call as JSON lines."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import json
import mmap
import os
import random
import time

from payload import APPEND_ID_FLAG, CELL_SIZE, encode_runs, generate_payload

POISON_BYTE = b"\xa5"
WAIT_TIMEOUT_MS = 50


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


def record_stat(log, backend, path):
    """Logs stat(`path`) as the only call of a handle."""
    fields = {"variant": "stat", "path": path, "handle": log.allocate_id()}
    return log.record_call(
        "fstat", lambda: backend.stat(path), lambda size: {"result": size}, **fields
    )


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

    def fallocate(self, size):
        self._record_call(
            "fallocate", lambda: self._backend.fallocate(self._file, 0, size), offset=size
        )

    def close(self):
        self._record_call("close", lambda: self._backend.close(self._file))
