"""Saves the writes that are still buffered when a client or its process ends."""

import contextlib
import gc
import io
import multiprocessing
import multiprocessing.util
import sys
import threading
from collections.abc import Callable, Sequence

_WRAPPER_TYPES = (io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)


class _ExitThread(threading.Thread):
    """Runs its target after the main thread and the application's non-daemon threads have ended."""

    def run(self) -> None:
        joined_threads: set[threading.Thread] = set()
        while threads := [
            thread
            for thread in threading.enumerate()
            # The main thread of a worker inherits `daemon` from the thread that forked it.
            if (not thread.daemon or thread is threading.main_thread())
            and not isinstance(thread, (_ExitThread, threading._DummyThread))
            and thread not in joined_threads
        ]:
            for thread in threads:
                with contextlib.suppress(RuntimeError):  # The thread is still starting.
                    thread.join()
                    joined_threads.add(thread)
        super().run()


def _remove_main_thread_from_pool() -> None:
    """A worker that a thread pool has forked would fail to join itself, and join no thread."""
    pool_module = sys.modules.get("concurrent.futures.thread")
    getattr(pool_module, "_threads_queues", {}).pop(threading.main_thread(), None)


class WorkerExit:
    """Runs `save` when this multiprocessing worker ends, and `close` after its threads have ended.

    A forked worker skips atexit, and runs its finalizers before it joins its threads.
    """

    def __init__(self, save: Callable[[], None], close: Callable[[], None]) -> None:
        self._callbacks: tuple[Callable[[], None], Callable[[], None]] | None = (save, close)
        # A fork server's worker imports the main module, and then drops all finalizers.
        multiprocessing.util.register_after_fork(self, WorkerExit._register_finalizer)
        self._finalizer: multiprocessing.util.Finalize | None = None
        self._register_finalizer()

    def cancel(self) -> None:
        self._callbacks = None
        if self._finalizer is not None:
            self._finalizer.cancel()

    def _register_finalizer(self) -> None:
        if multiprocessing.parent_process() is None:
            return  # The process runs its atexit handlers.
        self._finalizer = multiprocessing.util.Finalize(None, self._finalize, exitpriority=0)
        if multiprocessing.util.is_exiting():
            self._finalizer()

    def _finalize(self) -> None:
        if self._callbacks is None:
            return
        save, close = self._callbacks
        # A spawned worker's atexit handlers may still write. The application can change this value.
        is_spawned = multiprocessing.get_start_method(allow_none=True) == "spawn"
        _remove_main_thread_from_pool()
        try:
            save()
        finally:
            _ExitThread(target=save if is_spawned else close, daemon=False).start()


def find_wrappers(streams: Sequence[io.IOBase]) -> list[io.IOBase]:
    """Returns the io objects that buffer writes to `streams`, innermost first."""
    wrappers: list[io.IOBase] = []
    # io does not notify a stream that it is wrapped, so only the garbage collector knows.
    while streams:
        gc.unfreeze()  # get_referrers() omits frozen objects.
        streams = [
            referrer
            for referrer in gc.get_referrers(*streams)
            if issubclass(type(referrer), _WRAPPER_TYPES) and referrer not in wrappers
        ]
        wrappers += streams
    return wrappers


def get_stream(wrapper: object) -> object:
    """Returns the stream directly below `wrapper`, or None if `wrapper` is detached."""
    return getattr(wrapper, "buffer" if isinstance(wrapper, io.TextIOWrapper) else "raw", None)


def group_wrappers(wrappers: Sequence[io.IOBase]) -> dict[int, list[io.IOBase]]:
    """Groups `wrappers` by the id() of their innermost stream, and keeps their order."""
    wrappers_by_stream_id: dict[int, list[io.IOBase]] = {}
    for wrapper in wrappers:
        stream = get_stream(wrapper)
        while isinstance(stream, _WRAPPER_TYPES):
            stream = get_stream(stream)
        wrappers_by_stream_id.setdefault(id(stream), []).append(wrapper)
    return wrappers_by_stream_id


def flush_wrapper(wrapper: io.IOBase) -> None:
    with contextlib.suppress(ValueError):  # The wrapper is closed or detached.
        wrapper.flush()


def close_wrapper(wrapper: io.IOBase) -> None:
    with contextlib.suppress(ValueError):  # The wrapper is detached.
        wrapper.close()


def check_uninterrupted(wrapper: io.IOBase) -> None:
    """Raises RuntimeError in a signal handler that has interrupted a call of `wrapper`."""
    if isinstance(wrapper, io.BufferedIOBase):
        with contextlib.suppress(ValueError):  # The wrapper is closed or detached.
            wrapper.write(b"")
