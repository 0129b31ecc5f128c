"""Keeps Python threads and signal handlers from using a C object that has been freed."""

import ctypes
import os
import threading
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager

from ._library import check_result


class Handle:
    """A pointer of the C API. close() waits for the calls of other threads.

    A signal handler cannot wait for the call that it has interrupted. That call finds `pointer`
    reset to NULL, which the library refuses.
    """

    def __init__(self, description: str) -> None:
        self.pointer = ctypes.c_void_p()  # The output argument of the call that creates the object.
        # While the object is being closed, this decides which calls it still accepts.
        self.admit_call: Callable[[], bool] | None = None
        self._description = description
        self._process_id = os.getpid()
        self._children: weakref.WeakSet[Handle] = weakref.WeakSet()
        # Unlike a counter, a lock in a `with` statement is not leaked by KeyboardInterrupt.
        self._use_lock_by_thread: dict[int, threading.RLock] = {}
        self._is_closed = False
        self._is_freed = False
        # Reentrant, because a signal handler may call close() during close().
        self._close_lock = threading.RLock()
        self._close_error: OSError | None = None

    def is_inherited(self) -> bool:
        """Returns whether the pointer was created before fork(), by another process."""
        return os.getpid() != self._process_id

    def get_use_lock(self) -> AbstractContextManager[object]:
        """Returns this thread's lock, which close() in another thread waits for."""
        if self.is_inherited():
            raise ValueError(f"the {self._description} was opened before fork()")
        return self._use_lock_by_thread.setdefault(threading.get_ident(), threading.RLock())

    def call(self, function: Callable[..., int], *arguments: object) -> int:
        """Returns `function(pointer, *arguments)`, or raises its error."""
        if self.admit_call is not None and not self.admit_call():
            raise ValueError(f"the {self._description} is closed")
        return self.call_unless_closed(function, *arguments)

    def call_unless_closed(self, function: Callable[..., int], *arguments: object) -> int:
        """As call(), regardless of `admit_call`."""
        with self.get_use_lock():
            if not self._is_closed:
                result = function(self.pointer, *arguments)
                if result >= 0 or self.pointer:
                    return check_result(result)
        raise ValueError(f"the {self._description} is closed")

    def open_child(
        self, description: str, function: Callable[..., int], *arguments: object
    ) -> "Handle":
        """Returns the output of `function`, an object that is valid only as long as this one."""
        child = Handle(description)

        def open_object(pointer: ctypes.c_void_p) -> int:
            self._children.add(child)
            return function(pointer, *arguments, ctypes.byref(child.pointer))

        self.call(open_object)
        return child

    def close(self, free: Callable[[ctypes.c_void_p], int]) -> None:
        """Calls `free(pointer)` once. A child process leaves its parent's objects alone."""
        if self.is_inherited():
            return
        previous_error = self._close_error
        self._is_closed = True
        for use_lock in self._use_lock_by_thread.copy().values():
            with use_lock:
                pass
        with self._close_lock:
            if self._close_error is not None and previous_error is None:
                raise self._close_error  # A concurrent close() failed.
            if self._is_freed:
                return
            self._is_freed = True
            for child in self._children:
                child.pointer.value = None
            try:
                check_result(free(self.pointer))
            except OSError as error:
                self._close_error = error
                raise
            finally:
                self.pointer.value = None
