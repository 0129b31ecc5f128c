"""Saves the bytes in the io objects around a file, when its client is closed.

journal/decisions/python-wrappers.md has the reasons for this protocol.
"""

import contextlib
import functools
import gc
import io
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

_WRAPPER_TYPES = (io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)
# More calls of a buffer and of the file than one call of a TextIOWrapper makes.
_MAX_LATE_CALL_COUNT = 16


def find_wrappers(files: Sequence[io.IOBase]) -> list[list[io.IOBase]]:
    """Returns the io objects that buffer writes to each of `files`, innermost first."""
    wrappers: list[list[io.IOBase]] = [[] for _ in files]
    index_by_stream_id = {id(file): index for index, file in enumerate(files)}
    # io gives a stream no reference to its wrapper, so only the garbage collector knows it.
    streams = list(files)
    while streams:
        gc.unfreeze()  # get_referrers() omits frozen objects.
        referrers, streams = gc.get_referrers(*streams), []
        for referrer in referrers:
            if (
                issubclass(type(referrer), _WRAPPER_TYPES)
                and id(referrer) not in index_by_stream_id
            ):
                index = index_by_stream_id.get(id(_get_stream(referrer)))
                if index is not None:
                    index_by_stream_id[id(referrer)] = index
                    wrappers[index].append(referrer)
                    streams.append(referrer)
    return wrappers


def _get_stream(wrapper: object) -> object:
    """Returns the stream directly below `wrapper`, or None if `wrapper` is detached."""
    return getattr(wrapper, "buffer" if isinstance(wrapper, io.TextIOWrapper) else "raw", None)


def is_pass_through(file: io.IOBase, byte_count: int) -> bool:
    """Returns whether a write of `byte_count` bypasses the buffer of `file`, and is not retried."""
    max_buffered_size = sys.maxsize
    for wrapper in find_wrappers([file])[0]:
        if isinstance(wrapper, io.BufferedIOBase) and _get_stream(wrapper) is file:
            buffer_size = wrapper.__sizeof__() - type(wrapper).__basicsize__
            max_buffered_size = min(max_buffered_size, buffer_size)
    if sys.version_info >= (3, 13):  # A write of exactly buffer_size bypasses the buffer too.
        max_buffered_size -= 1
    return byte_count > max_buffered_size


def run_all(functions: Sequence[Callable[[], object]]) -> None:
    """Calls `functions` in order, also after an exception. Skips closed and detached streams."""
    with contextlib.ExitStack() as stack:
        for function in reversed(functions):
            stack.callback(_call_if_open, function)


def _call_if_open(function: Callable[[], object]) -> None:
    with contextlib.suppress(ValueError):
        function()


def _find_locked_buffer(wrappers: Sequence[io.IOBase]) -> io.IOBase | None:
    """Returns the innermost buffer whose lock this thread holds. It reads File.closed."""
    for wrapper in wrappers:
        if isinstance(wrapper, io.BufferedIOBase):
            try:
                _call_if_open(functools.partial(wrapper.write, b""))
            except RuntimeError:
                return wrapper
    return None


@dataclass
class FileUsage:
    is_wrapped: bool = False  # Each wrapper calls writable() when it is created.
    refuses_wrappers: bool = False  # Nothing would flush a new one.
    thread_ids: set[int] = field(default_factory=set)  # These may be in a call of a wrapper.
    closer: "FileCloser | None" = None


class OpenState(threading.local):
    """The source of File.closed for an open file. Each call of a wrapper starts by reading that."""

    is_closed = False

    def __init__(self, usage: FileUsage) -> None:  # Runs at the first read of each thread.
        usage.thread_ids.add(threading.get_ident())
        if usage.closer is not None:
            self.is_closed = usage.closer.is_closed


@dataclass
class LockedCallback:
    """File.truncate() calls `function` if it gets this object as its size.

    Only a buffer's truncate() holds its lock from a flush through a call of the file.
    """

    function: Callable[[], None]


class _ThreadState(threading.local):
    is_saving = False
    late_call_count = 0
    may_be_in_buffer_close = False

    @contextlib.contextmanager
    def enter_save(self) -> Iterator[None]:
        was_saving = self.is_saving
        try:
            self.is_saving = True
            yield
        finally:
            self.is_saving = was_saving


class FlushBarrier:
    """The source of File.closed while the wrappers of an open file are flushed at exit.

    A TextIOWrapper has no lock, so a later write could overtake the text that its flush has taken.
    Other threads' new calls therefore wait until the flush ends.
    """

    def __init__(self, state: OpenState, wrappers: Sequence[io.IOBase]) -> None:
        self._state = state
        self._wrappers = wrappers
        self._thread = _ThreadState()
        self._process_id = os.getpid()
        self._lock = threading.RLock()  # Never requested under the lock of a buffer.

    @property
    def is_closed(self) -> bool:
        if not self._thread.is_saving and os.getpid() == self._process_id:
            with self._thread.enter_save():
                if _find_locked_buffer(self._wrappers) is None:
                    with self._lock:
                        pass
        return self._state.is_closed

    @contextlib.contextmanager
    def block_calls(self) -> Iterator[None]:
        with self._lock, self._thread.enter_save():
            yield


class FileCloser:
    """Closes a file and its wrappers beside other threads, and is the source of File.closed.

    A thread reads `is_closed` as true only if the bytes that it has written are saved. A binary
    buffer is stopped under its lock. A TextIOWrapper has no lock, so the file stays usable until
    each thread that may be in one of its calls has started another call, or has ended.
    """

    def __init__(
        self,
        file: io.IOBase,
        usage: FileUsage,
        sync_file: Callable[[], None],
        on_late_close: Callable[[], None],
    ) -> None:
        self._wrappers: list[io.IOBase] | None = None  # Found once File.closed refuses writes.
        self._file = file
        self._usage = usage
        self._sync_file = sync_file
        self._on_late_close = on_late_close
        self._thread = _ThreadState()
        self._lock = threading.RLock()  # Never requested under the lock of a buffer.
        self._stopped_buffer_ids: set[int] = set()
        self._error: OSError | None = None
        self.is_finished = False

    @property
    def is_closed(self) -> bool:
        thread = self._thread
        if thread.is_saving:
            return False
        if (buffer := self.find_locked_buffer()) is not None:  # The caller is its write or close.
            if self._has_text_wrapper():
                return id(buffer) in self._stopped_buffer_ids or not self.admit_call()
            thread.may_be_in_buffer_close = id(buffer) not in self._stopped_buffer_ids
            return not thread.may_be_in_buffer_close
        if thread.may_be_in_buffer_close:  # Its flush must not fail.
            thread.may_be_in_buffer_close = False
            return False
        self.close()
        if self.is_finished:
            self._on_late_close()
        return True

    def admit_call(self) -> bool:
        """Returns whether a call may belong to a call of a TextIOWrapper that began earlier."""
        if self._thread.is_saving or not self._has_text_wrapper():
            return True
        self._thread.late_call_count += 1
        return (
            threading.get_ident() in self._usage.thread_ids
            and self._thread.late_call_count <= _MAX_LATE_CALL_COUNT
        )

    def find_locked_buffer(self) -> io.IOBase | None:
        """Returns the innermost buffer whose lock this thread holds."""
        with self._thread.enter_save():
            return _find_locked_buffer(self._get_wrappers())

    def save(self) -> None:
        """Saves the bytes of the wrappers, unless this thread is saving them or holds a lock."""
        if not self._thread.is_saving and self.find_locked_buffer() is None:
            with self._lock, self._thread.enter_save():
                run_all(self._list_save_steps())

    def close(self, *, is_forced: bool = False) -> None:
        """Saves all bytes. Closes the file if no thread can still add some, or if `is_forced`."""
        with self._lock, self._thread.enter_save():
            if self.is_finished:
                return
            if not self._is_write_interrupted():
                self._usage.thread_ids.discard(threading.get_ident())
            # A thread that ends after this test is covered by a later call.
            is_shared = not self._usage.thread_ids.isdisjoint(sys._current_frames())
            is_last_call = is_forced or not (is_shared and self._has_text_wrapper())
            try:
                run_all(self._list_close_steps() if is_last_call else self._list_save_steps())
            except OSError as error:
                self._error = self._error or error
            self.is_finished = is_last_call
            if is_last_call:
                self._wrappers = []

    def set_wrappers(self, wrappers: list[io.IOBase]) -> None:
        """Saves this object a search of its own."""
        if self._wrappers is None:
            self._wrappers = wrappers

    def is_successful(self) -> bool:
        return self.is_finished and self._error is None

    def raise_error(self) -> None:
        """Raises the first error of close(), which any thread may have run, once."""
        error, self._error = self._error, None
        if error is not None:
            raise error

    def _is_write_interrupted(self) -> bool:
        """Returns whether the caller is a signal handler inside a write() of the file."""
        return any(
            frame.f_code.co_name == "write" and frame.f_locals.get("self") is self._file
            for frame, _ in traceback.walk_stack(sys._getframe())
        )

    def _list_save_steps(self) -> list[Callable[[], object]]:
        return [*(wrapper.flush for wrapper in reversed(self._get_wrappers())), self._sync_file]

    def _list_close_steps(self) -> list[Callable[[], object]]:
        wrappers = self._get_wrappers()[::-1]
        # All are flushed before the first is closed, because that closes the file.
        return [
            *(functools.partial(self._stop_wrapper, wrapper) for wrapper in wrappers),
            *(wrapper.close for wrapper in wrappers),
            self._file.close,
        ]

    def _stop_wrapper(self, wrapper: io.IOBase) -> None:
        def stop_buffer() -> None:
            try:
                self._sync_file()
            finally:
                self._stopped_buffer_ids.add(id(wrapper))

        wrapper.flush()
        for buffer_type in (io.BufferedWriter, io.BufferedRandom):
            if isinstance(wrapper, buffer_type):
                buffer_type.truncate(wrapper, LockedCallback(stop_buffer))  # type: ignore[arg-type]

    def _get_wrappers(self) -> list[io.IOBase]:
        if self._wrappers is None:
            self._wrappers = find_wrappers([self._file])[0] if self._usage.is_wrapped else []
        return self._wrappers

    def _has_text_wrapper(self) -> bool:
        return any(isinstance(wrapper, io.TextIOWrapper) for wrapper in self._get_wrappers())
