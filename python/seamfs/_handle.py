"""Keeps Python threads from using a C object that another thread frees."""

import os
import threading
from collections.abc import Callable

from ._library import check_result


class Handle:
    """A pointer of the C API. Its context is one use; close() waits until no use remains."""

    def __init__(self, address: int, description: str) -> None:
        self._address = address
        self._description = description
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._is_unused = threading.Condition(self._lock)
        self._use_count = 0
        self.is_closed = False
        # Reentrant, because a signal handler may call close() during close().
        self._close_lock = threading.RLock()
        self._close_error: OSError | None = None

    def is_inherited(self) -> bool:
        """Returns whether the pointer was created before fork(), by another process."""
        return os.getpid() != self._process_id

    def __enter__(self) -> int:
        if self.is_inherited():
            raise ValueError(f"the {self._description} was opened before fork()")
        with self._lock:
            if self.is_closed:
                raise ValueError(f"the {self._description} is closed")
            self._use_count += 1
        return self._address

    def __exit__(self, *exception: object) -> None:
        with self._lock:
            self._use_count -= 1
            if self.is_closed:
                self._is_unused.notify_all()

    def call(self, function: Callable[..., int], *arguments: object) -> int:
        """Returns `function(pointer, *arguments)`, or raises its error."""
        with self as address:
            return check_result(function(address, *arguments))

    def close(self, free: Callable[[int], int]) -> None:
        """Calls `free(pointer)` once. A child process leaves its parent's objects alone."""
        if self.is_inherited():
            return
        previous_error = self._close_error
        with self._close_lock:
            if self._close_error is not None and previous_error is None:
                raise self._close_error  # A concurrent close() failed.
            with self._lock:
                if self.is_closed:
                    return
                self.is_closed = True
                self._is_unused.wait_for(lambda: self._use_count == 0)
            try:
                check_result(free(self._address))
            except OSError as error:
                self._close_error = error
                raise
