"""An open file."""

import ctypes
import errno
import io
import itertools
import math
import operator
import os
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from types import SimpleNamespace
from typing import Any, NamedTuple, TypeVar

import numpy as np
import numpy.typing as npt

from ._handle import Handle
from ._library import BATCH_REQUEST, check_result, load_library
from ._wrappers import (
    FileCloser,
    FileUsage,
    FlushBarrier,
    LockedCallback,
    OpenState,
    is_pass_through,
    run_all,
)
from .protection import Protection
from .status import FileStatus, read_status

# Any C-contiguous object with the buffer protocol, which Python 3.11 has no type for.
Buffer = Any
Array = TypeVar("Array", bound=npt.NDArray[Any])

# The longest that a waiting call stays in the library, where Ctrl-C cannot interrupt it.
_WAIT_SLICE_SECONDS = 1.0
# The longest that follow() keeps records that it has read ahead, which a truncate can outdate.
_MAX_FOLLOW_AGE_SECONDS = 0.1
# Begins the message of a timeout in which the servers have answered.
_UNSAVED_RANGE_PREFIX = "range not saved"
_READ_ALL_BYTES = 4 << 20
_FOLLOW_BATCH_BYTES = 8 << 20
_MAX_FOLLOW_BATCH_RECORDS = 1024
_NO_OFFSET = 2**64 - 1
_CLOSED_STATE = SimpleNamespace(is_closed=True)


class Record(NamedTuple):
    """A complete, saved record. `number` counts from the first record of the file."""

    number: int
    data: npt.NDArray[np.uint8]


class SurveyLayout(NamedTuple):
    """What `seamfs survey create` has stored. `record_count` is None if it is not planned."""

    record_size: int
    header_size: int
    writer_count: int
    record_count: int | None


def convert_to_milliseconds(seconds: float) -> int:
    return math.ceil(min(max(seconds * 1000, 0), 2**32 - 1))


def check_offset(offset: int) -> int:
    if not 0 <= offset < 2**63:
        raise ValueError(f"{offset} is not a valid offset or size")
    return int(offset)


def _get_address(array: npt.NDArray[Any]) -> int:
    """Unlike `array.ctypes`, this imports no module, so it also works while Python exits."""
    return int(array.__array_interface__["data"][0])


def _view_bytes(buffer: Buffer, is_output: bool) -> tuple[Any, int]:
    """Returns a ctypes argument that references the bytes of `buffer`, and their count."""
    if isinstance(buffer, bytes) and not is_output:
        return buffer, len(buffer)
    view = memoryview(buffer)
    if not view.c_contiguous or (is_output and view.readonly) or view.format == "O":
        raise ValueError("the buffer must hold C-contiguous data, and be writable for a read")
    if view.nbytes == 0:
        return None, 0
    if view.readonly:
        array = np.frombuffer(view, np.uint8)
        pointer = ctypes.c_void_p(_get_address(array))
        vars(pointer)["owner"] = array
        return pointer, view.nbytes
    return ctypes.byref(ctypes.c_char.from_buffer(view)), view.nbytes


def _is_from_wrapper(data: Buffer) -> bool:
    """The buffered classes of io pass views that have no underlying object."""
    return isinstance(data, memoryview) and data.obj is None


def _make_requests(
    offsets: npt.ArrayLike, rows: npt.NDArray[Any], *, is_output: bool
) -> npt.NDArray[Any]:
    offsets = np.asarray(offsets)
    if offsets.shape != rows.shape[:1] or offsets.ndim != 1:
        raise ValueError(f"offsets has shape {offsets.shape}, the array has {rows.shape}")
    requests = np.zeros(len(offsets), BATCH_REQUEST)
    if not len(offsets):
        return requests
    if offsets.dtype.kind not in "iu" or offsets.min() < 0:
        raise ValueError("offsets must be non-negative integers")
    row_bytes = _view_bytes(rows, is_output)[1] // len(offsets)
    requests["buffer"] = _get_address(rows) + np.arange(len(offsets)) * row_bytes
    requests["length"] = row_bytes
    requests["offset"] = offsets
    return requests


class File(io.RawIOBase):
    """An unbuffered binary file, from Client.open(). Calls release the GIL.

    The methods that take an offset are thread-safe. read(), write() and seek() share a position.
    Timeouts are in seconds, and None waits without limit.
    """

    # For an open file it runs no bytecode, and thus no signal handler, whose exception io would
    # replace.
    closed: Any = property(operator.attrgetter("_state.is_closed"))

    def __init__(self, handle: Handle, client_handle: Handle, flags: int) -> None:
        self._usage = FileUsage()
        self._state: OpenState | FlushBarrier | FileCloser | SimpleNamespace = OpenState(
            self._usage
        )
        self._library = load_library()
        self._handle = handle
        self._client_handle = client_handle
        self._flags = flags
        # The offset and bytes of a write() that appended them and then raised an exception.
        self._interrupted_append: tuple[int, bytes] | None = None
        self._position = self.stat().st_size if flags & os.O_APPEND else 0

    def pwrite(self, data: Buffer, offset: int) -> int:
        """Caches all of `data`. It is saved by fsync() and close()."""
        return self._handle.call(
            self._library.seamfs_pwrite, *_view_bytes(data, False), check_offset(offset)
        )

    def append(self, data: Buffer) -> int:
        """Saves `data` at the end of the file, atomically across nodes, and returns its offset."""
        return self._append_bytes(data, ctypes.c_uint64())

    def _append_bytes(self, data: Buffer, offset: ctypes.c_uint64) -> int:
        self._interrupted_append = None
        self._handle.call(
            self._library.seamfs_append, *_view_bytes(data, False), ctypes.byref(offset)
        )
        return offset.value

    def hint_writes(self, offset: int, length: int, stride: int, count: int) -> None:
        """Announces `count` writes of `length` bytes at offset + i * stride."""
        pattern = map(check_offset, (offset, length, stride, count))
        self._handle.call(self._library.seamfs_hint_writes, *pattern)

    def scatter(self, offsets: npt.ArrayLike, rows: npt.NDArray[Any]) -> None:
        """Writes rows[i] at offsets[i]. The writes share a round trip, at any offsets."""
        self._write_batch(_make_requests(offsets, rows, is_output=False))

    def pwrite_batch(self, writes: Iterable[tuple[Buffer, int]]) -> None:
        """As scatter(), for (buffer, offset) pairs of any lengths."""
        views = []
        for buffer, offset in writes:
            pointer, length = _view_bytes(buffer, False)
            if type(writes) not in (list, tuple):  # An iterator may refill its buffer.
                pointer = memoryview(buffer).tobytes()
            views.append((pointer, length, check_offset(offset)))
        requests = [
            (ctypes.cast(pointer, ctypes.c_void_p).value or 0, length, offset, 0)
            for pointer, length, offset in views
        ]
        self._write_batch(np.array(requests, BATCH_REQUEST))

    def _write_batch(self, requests: npt.NDArray[Any]) -> None:
        self._handle.call(self._library.seamfs_pwrite_batch, _get_address(requests), len(requests))
        check_result(int(requests["result"].min(initial=0)))

    def fsync(self) -> None:
        self._handle.call(self._library.seamfs_fsync)

    def pread(self, length: int, offset: int) -> bytes:
        """Returns `length` bytes, or fewer at the end of the file. Holes read as zeros."""
        buffer = np.empty(length, np.uint8)
        return buffer[: self.pread_into(buffer, offset)].tobytes()

    def pread_into(self, buffer: Buffer, offset: int) -> int:
        """As pread(), into a NumPy array or another buffer. Returns the byte count."""
        return self._handle.call(
            self._library.seamfs_pread, *_view_bytes(buffer, True), check_offset(offset)
        )

    def pread_wait(self, buffer: Array, offset: int, timeout: float | None = None) -> Array:
        """Waits until all bytes for `buffer` are saved, and reads them. Raises TimeoutError."""
        arguments = (*_view_bytes(buffer, True), check_offset(offset))
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        while True:
            wait_seconds = min(deadline - time.monotonic(), _WAIT_SLICE_SECONDS)
            try:
                self._handle.call(
                    self._library.seamfs_pread_wait,
                    *arguments,
                    convert_to_milliseconds(wait_seconds),
                )
                return buffer
            except TimeoutError:
                if time.monotonic() >= deadline:
                    raise

    def gather(self, offsets: npt.ArrayLike, output: Array) -> Array:
        """Fills output[i] from offsets[i], with all reads in flight together.

        Raises EOFError if the file ends within one of the ranges.
        """
        requests = self._read_batch(offsets, output, None)
        short_offsets = requests["offset"][requests["result"] != requests["length"]]
        if short_offsets.size:
            raise EOFError(f"the file ends within the read at offset {short_offsets[0]}")
        return output

    def gather_saved(
        self, offsets: npt.ArrayLike, output: npt.NDArray[Any], timeout: float | None
    ) -> npt.NDArray[np.bool_]:
        """As gather(), but waits for saved bytes. Returns which rows were filled in time."""
        batch_timeout = _WAIT_SLICE_SECONDS if timeout is None else timeout
        requests = self._read_batch(offsets, output, batch_timeout)
        is_filled: npt.NDArray[np.bool_] = requests["result"] >= 0
        if timeout is None:
            for index in np.flatnonzero(~is_filled):
                self.pread_wait(output[index : index + 1], int(requests["offset"][index]))
                is_filled[index] = True
        return is_filled

    def follow(
        self,
        record_size: int | None = None,
        *,
        header_size: int | None = None,
        start: int = 0,
        stop: int | None = None,
        step: int = 1,
        timeout: float | None = None,
    ) -> Iterator[Record]:
        """Yields the records range(start, stop, step) in order, each once it is completely saved.

        `record_size`, `header_size` and `stop` default to the file's survey layout, unless
        `record_size` differs from it. Without `stop`, it ends at the end of a sealed file. Raises
        TimeoutError if the next record does not arrive within `timeout`, or if a sealed file lacks
        it.
        """
        layout = self.get_survey_layout() if None in (record_size, header_size, stop) else None
        if layout is not None and record_size in (None, layout.record_size):
            record_size = layout.record_size
            header_size = layout.header_size if header_size is None else header_size
            stop = layout.record_count if stop is None else stop
        if record_size is None:
            raise ValueError("record_size is required: the file has no survey layout")
        header_size = header_size or 0
        if record_size <= 0 or step <= 0 or start < 0:
            raise ValueError(f"invalid {record_size=}, {start=} or {step=}")
        max_batch_size = min(max(_FOLLOW_BATCH_BYTES // record_size, 1), _MAX_FOLLOW_BATCH_RECORDS)
        numbers = range(start, sys.maxsize if stop is None else stop, step)
        batch_size = 1
        while batch := numbers[:batch_size]:
            offsets = header_size + np.array(batch) * record_size
            rows = np.empty((len(batch), record_size), np.uint8)
            # A row that is read before a wait can be older than the rows that precede it.
            is_saved = self.gather_saved(offsets, rows, 0)
            saved_count = len(list(itertools.takewhile(bool, is_saved)))
            if saved_count == 0 and not self._wait_for_record(rows[0], offsets[0], timeout):
                if stop is None and self.stat().st_size <= offsets[0]:
                    return
                message = f"the file is sealed, and record {batch[0]} is missing or incomplete"
                raise TimeoutError(errno.ETIMEDOUT, message)
            expiry_time = time.monotonic() + _MAX_FOLLOW_AGE_SECONDS
            yielded_count = 0
            for record in map(Record, batch[: max(saved_count, 1)], rows):
                yield record
                yielded_count += 1
                if time.monotonic() >= expiry_time:
                    break
            numbers = numbers[yielded_count:]
            batch_size = min(2 * yielded_count, max_batch_size)

    def _wait_for_record(self, row: npt.NDArray[Any], offset: int, timeout: float | None) -> bool:
        """As pread_wait(), but returns False if the file is sealed and lacks the record."""
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        is_sealed = False
        while True:
            wait_seconds = 0 if is_sealed else min(deadline - time.monotonic(), _WAIT_SLICE_SECONDS)
            try:
                self.pread_wait(row, offset, wait_seconds)
                return True
            except TimeoutError as error:
                if str(error.strerror).startswith(_UNSAVED_RANGE_PREFIX):
                    if is_sealed:
                        return False
                    # The record may be saved between that read and the seal, so a read follows.
                    if is_sealed := Protection.SEALED in self.get_protection():
                        continue
                if time.monotonic() >= deadline:
                    raise

    def get_survey_layout(self) -> SurveyLayout | None:
        """Returns None if the file has none."""
        fields = (ctypes.c_uint64 * 8)()
        try:
            self._handle.call(self._library.seamfs_get_survey_layout, fields)
        except OSError as error:
            if error.errno == errno.ENODATA:
                return None
            raise
        return SurveyLayout(fields[0], fields[1], fields[2], fields[3] or None)

    def get_protection(self) -> Protection:
        return Protection(self._handle.call(self._library.seamfs_get_file_protection))

    def _read_batch(
        self, offsets: npt.ArrayLike, output: npt.NDArray[Any], timeout: float | None
    ) -> npt.NDArray[Any]:
        requests = _make_requests(offsets, output, is_output=True)
        batch = (_get_address(requests), len(requests))
        if timeout is None:
            self._handle.call(self._library.seamfs_pread_batch, *batch)
        else:
            milliseconds = convert_to_milliseconds(timeout)
            self._handle.call(self._library.seamfs_pread_wait_batch, *batch, milliseconds)
        results = requests["result"]
        check_result(int(results[results != -errno.ETIMEDOUT].min(initial=0)))
        return requests

    def stat(self) -> FileStatus:
        return read_status(lambda output: self._handle.call(self._library.seamfs_fstat, output))

    def _check_open(self) -> None:
        if self._state is _CLOSED_STATE:
            raise ValueError("the file is closed")

    def readable(self) -> bool:
        self._check_open()
        return self._flags & os.O_ACCMODE != os.O_WRONLY

    def writable(self) -> bool:
        self._check_open()
        self._usage.is_wrapped = self._is_writable()
        if self._usage.is_wrapped and self._usage.refuses_wrappers:
            raise ValueError("the file accepts no io wrapper after Python's last exit handler")
        return self._is_writable()

    def _is_writable(self) -> bool:
        return self._flags & os.O_ACCMODE != os.O_RDONLY

    def seekable(self) -> bool:
        self._check_open()
        return True

    def readinto(self, buffer: Buffer) -> int:
        byte_count = self.pread_into(buffer, self._position)
        self._position += byte_count
        return byte_count

    def readall(self) -> bytes:
        return b"".join(iter(self._read_next_block, b""))

    def _read_next_block(self) -> bytes:
        """Returns b"" only if no node has written beyond the position."""
        if block := self.read(_READ_ALL_BYTES):
            return block
        # The size omits other nodes' unsaved writes beyond that range. seek_data saves the first.
        try:
            self._handle.call(self._library.seamfs_seek_data, self._position + _READ_ALL_BYTES)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return b""
            raise
        return self.read(_READ_ALL_BYTES) or b""

    def write(self, data: Buffer) -> int:
        byte_count = memoryview(data).nbytes
        if self._flags & os.O_APPEND and byte_count:
            output_offset = ctypes.c_uint64(_NO_OFFSET)
            try:
                offset, byte_count = self._find_interrupted_append(data) or (
                    self._append_bytes(data, output_offset),
                    byte_count,
                )
            except BaseException:
                # A signal handler raises only after the append, and io's buffers then repeat it.
                if output_offset.value != _NO_OFFSET and _is_from_wrapper(data):
                    self._interrupted_append = output_offset.value, memoryview(data).tobytes()
                    if is_pass_through(self, byte_count):
                        self._interrupted_append = None
                raise
            self._interrupted_append = None
            self._position = offset + byte_count
        else:
            self._write_at_position(data, byte_count)
        if self._usage.closer is not None:  # Client.close() may have returned already.
            self._sync_before_close()
        return byte_count

    def _write_at_position(self, data: Buffer, byte_count: int) -> None:
        """Advances the position first, so that concurrent writes get disjoint ranges."""
        offset = self._position
        try:
            self._position = offset + byte_count  # No call lies between the load and this store.
            self.pwrite(data, offset)
        except BaseException:
            if self._position == offset + byte_count:
                self._position = offset
            raise

    def _find_interrupted_append(self, data: Buffer) -> tuple[int, int] | None:
        """Returns the offset and length of the prefix of `data` that is already appended."""
        if self._interrupted_append is None or not _is_from_wrapper(data):
            return None
        offset, prefix = self._interrupted_append
        if is_pass_through(self, len(prefix)):  # A second signal can abort this check in write().
            return None
        is_repeated = memoryview(data).tobytes().startswith(prefix)
        if is_repeated and self.stat().st_size >= offset + len(prefix):
            return offset, len(prefix)
        return None

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._check_open()
        if whence == os.SEEK_CUR:
            offset += self._position
        elif whence == os.SEEK_END:
            offset += self.stat().st_size
        elif whence != os.SEEK_SET:
            raise ValueError(f"unsupported {whence=}")
        self._position = check_offset(offset)
        return self._position

    def truncate(self, size: int | LockedCallback | None = None) -> int:
        if isinstance(size, LockedCallback):
            size.function()
            return 0
        size = self._position if size is None else check_offset(size)
        self._handle.call(self._library.seamfs_ftruncate, size)
        return size

    def fallocate(self, offset: int, length: int) -> None:
        """Reserves space for the range and extends the file to its end, or fails with ENOSPC."""
        self._handle.call(
            self._library.seamfs_fallocate, check_offset(offset), check_offset(length)
        )

    def close(self) -> None:
        """Saves the writes, after the calls of other threads have returned."""
        if sys.is_finalizing():
            return  # A later finalizer may still write. The library closes the file at exit.
        try:
            if self._usage.closer is not None and not self._handle.is_inherited():
                self._usage.closer.save()
        finally:
            try:
                self._handle.close(self._free)
            finally:
                self._state = _CLOSED_STATE
                super().close()

    def _flush_wrappers(self, wrappers: list[io.IOBase]) -> None:
        """Flushes `wrappers`, which are ordered innermost first, beside other threads' writes."""
        flushes = [wrapper.flush for wrapper in reversed(wrappers)]
        state = self._state
        if not isinstance(state, OpenState):
            return run_all(flushes)
        barrier = FlushBarrier(state, wrappers)
        with barrier.block_calls():
            try:
                # A concurrent close replaces the state. No call lies between a test and its store.
                if self._state is state:
                    self._state = barrier
                run_all(flushes)
            finally:
                if self._state is barrier:
                    self._state = state

    def _begin_close(self, on_late_close: Callable[[], None]) -> FileCloser:
        """From now on, a wrapper accepts only the bytes that the result will save."""
        if self._usage.closer is None:
            self._usage.closer = FileCloser(
                self, self._usage, self._sync_before_close, on_late_close
            )
        self._handle.admit_call = self._usage.closer.admit_call
        if self._state is not _CLOSED_STATE:
            self._state = self._usage.closer
        return self._usage.closer

    def _cancel_close(self) -> None:
        self._usage.closer = self._handle.admit_call = None
        if self._state is not _CLOSED_STATE:
            self._state = OpenState(self._usage)

    def _sync_before_close(self) -> None:
        self._handle.call_unless_closed(self._library.seamfs_fsync)

    def _free(self, pointer: ctypes.c_void_p) -> int:
        return self._client_handle.call_unless_closed(
            lambda _: int(self._library.seamfs_close(pointer))
        )
