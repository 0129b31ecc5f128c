"""Saves the writes that are still buffered when a client or its process ends."""

import contextlib
import gc
import io
import multiprocessing
import multiprocessing.util
import threading
from collections.abc import Callable, Sequence

_WRAPPER_TYPES = (io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)


class _ExitThread(threading.Thread):
    """Runs its target after the application's non-daemon threads have ended."""

    def run(self) -> None:
        joined_threads: set[threading.Thread] = set()
        while threads := [
            thread
            for thread in threading.enumerate()
            if not (thread.daemon or isinstance(thread, _ExitThread) or thread in joined_threads)
        ]:
            for thread in threads:
                with contextlib.suppress(RuntimeError):  # The thread is still starting.
                    thread.join()
                    joined_threads.add(thread)
        super().run()


def register_worker_exit(callback: Callable[[], None]) -> Callable[[], None]:
    """Runs `callback` when this multiprocessing worker ends. Returns a function that cancels it.

    A forked worker skips atexit, and runs its finalizers before it joins its threads.
    """
    if multiprocessing.parent_process() is None:
        return lambda: None

    def start_thread() -> None:
        _ExitThread(target=callback, daemon=False).start()

    finalizer = multiprocessing.util.Finalize(None, start_thread, exitpriority=0)
    if multiprocessing.util.is_exiting():
        finalizer()
    return finalizer.cancel


def find_wrappers(streams: Sequence[io.IOBase]) -> list[io.IOBase]:
    """Returns the io objects that buffer writes to `streams`, innermost first."""
    wrappers: list[io.IOBase] = []
    # io does not notify a stream that it is wrapped, so only the garbage collector knows.
    while streams:
        streams = [
            referrer
            for referrer in gc.get_referrers(*streams)
            if issubclass(type(referrer), _WRAPPER_TYPES) and referrer not in wrappers
        ]
        wrappers += streams
    return wrappers


def flush_wrapper(wrapper: io.IOBase) -> None:
    with contextlib.suppress(ValueError):  # The wrapper is closed or detached.
        wrapper.flush()
