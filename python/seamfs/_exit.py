"""Saves the writes of a multiprocessing worker, which may end without exit handlers."""

import contextlib
import multiprocessing
import multiprocessing.util
import sys
import threading
from collections.abc import Callable

# Finalizers run in descending order of priority, and those of the application may still write.
_LAST_PRIORITY = -sys.maxsize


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


def _is_main_thread_joinable() -> bool:
    """Returns False in a worker that was forked by a thread that Python has not started."""
    return not isinstance(threading.main_thread(), threading._DummyThread)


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
        self._finalizer = multiprocessing.util.Finalize(
            None, self._finalize, exitpriority=_LAST_PRIORITY
        )
        # The last finalizer may have run already.
        if not multiprocessing.util.is_exiting():
            return
        if _is_main_thread_joinable():
            self._finalizer()
        else:  # Only these handlers run between the last finalizer and the end of such a worker.
            threading._register_atexit(self._finalize)  # type: ignore[attr-defined]

    def _finalize(self) -> None:
        if self._callbacks is None:
            return
        save, close = self._callbacks
        # A spawned worker's atexit handlers may still write. The application can change this value.
        is_spawned = multiprocessing.get_start_method(allow_none=True) == "spawn"
        if not _is_main_thread_joinable():
            close()  # Such a worker ends after its last finalizer, and joins no thread.
            return
        _remove_main_thread_from_pool()
        try:
            save()
        finally:
            _ExitThread(target=save if is_spawned else close, daemon=False).start()
