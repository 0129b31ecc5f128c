"""The connection to a cluster, and its namespace."""

import atexit
import contextlib
import ctypes
import functools
import os
import threading
import time
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Self

from ._exit import WorkerExit
from ._handle import Handle
from ._library import (
    STATISTICS_NAMES,
    UNLIMITED,
    DirectoryEntry,
    EventFields,
    LatencyBucket,
    Options,
    QuotaFields,
    Statistics,
    check_result,
    load_library,
)
from ._wrappers import FileCloser, find_wrappers, run_all
from .file import File, check_offset, convert_to_milliseconds
from .protection import Event, Protection, Quota, convert_event
from .status import FileStatus, read_status

PathLike = str | bytes | os.PathLike[str] | os.PathLike[bytes]

_FLAGS_BY_MODE = {
    "r": os.O_RDONLY,
    "w": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
    "x": os.O_WRONLY | os.O_CREAT | os.O_EXCL,
    "a": os.O_WRONLY | os.O_CREAT | os.O_APPEND,
    "c": os.O_WRONLY | os.O_CREAT,
}
_ATTRIBUTE_BUFFER_BYTES = 65536  # The limit of Linux for a value and for a list of names.
# At exit, for a daemon thread that may be in a call of a TextIOWrapper.
_LATE_CALL_TIMEOUT_MS = 500

_connected_clients: set["Client"] = set()


@atexit.register
def _save_clients_at_exit() -> None:
    run_all([client._save_at_exit for client in _connected_clients.copy()])


class _LastExitHandler:
    """atexit releases its arguments after the last handler, and before Python is finalized."""

    def __del__(self) -> None:
        run_all([client._close_wrapped_files for client in _connected_clients.copy()])


atexit.register(id, _LastExitHandler())


def _encode_path(path: PathLike) -> bytes:
    encoded = os.fsencode(path)
    if b"\0" in encoded:
        raise ValueError(f"{path!r} contains a null byte")
    return encoded


def _parse_mode(mode: str) -> int:
    flags = _FLAGS_BY_MODE.get(mode.replace("b", "", 1).replace("+", "", 1))
    if flags is None:
        raise ValueError(f"mode {mode!r} is not one of r, w, x, a and c, with an optional +")
    return flags & ~os.O_ACCMODE | os.O_RDWR if "+" in mode else flags


class Client:
    """One node's session and cache. Thread-safe. A child process needs a Client of its own.

    Options that are None have the value of the cluster file. `connect_timeout` is in seconds.
    """

    def __init__(
        self,
        cluster_file: PathLike,
        *,
        cache_bytes: int | None = None,
        node_name: str | bytes | None = None,
        connect_timeout: float | None = None,
    ) -> None:
        self._library = load_library()
        options = Options(
            cache_bytes or 0,
            None if node_name is None else _encode_path(node_name),
            convert_to_milliseconds(connect_timeout or 0),
        )
        self._handle = Handle("client")
        check_result(
            self._library.seamfs_connect(
                _encode_path(cluster_file),
                ctypes.byref(options),
                ctypes.byref(self._handle.pointer),
            )
        )
        self._files: weakref.WeakSet[File] = weakref.WeakSet()
        # Reentrant, because a signal handler may call close().
        self._files_lock = threading.RLock()
        self._is_closing = False
        self._refuses_wrappers = False
        self._closers: list[FileCloser] = []  # Keeps the wrappers alive until they are closed.
        self._is_disconnect_deferred = False
        _connected_clients.add(self)
        self._worker_exit = WorkerExit(self._save_files, self._close_at_worker_exit)

    def _save_files(self) -> None:
        """Saves the files and their wrappers, which stay open."""
        if self._handle.is_inherited():
            return
        with self._files_lock:
            files = [file for file in self._files if file._usage.closer is None]
        wrapped_files = [file for file in files if file._usage.is_wrapped]
        stacks = zip(wrapped_files, find_wrappers(wrapped_files), strict=True)
        run_all(
            [
                *(functools.partial(file._flush_wrappers, stack) for file, stack in stacks),
                *(file.fsync for file in files if file._is_writable()),
                *(closer.save for closer in self._closers),
            ]
        )

    def _save_at_exit(self) -> None:
        """Leaves the files open for later exit handlers."""
        if self._is_closing:
            self.close()
            return
        if self._handle.is_inherited():
            return
        self._save_files()
        with self._files_lock:
            files = [file for file in self._files if file._usage.is_wrapped]
        for stack in find_wrappers(files):
            # The close() of a subclass may write, and Python may never finalize the object.
            if any(isinstance(type(wrapper).close, types.FunctionType) for wrapper in stack):
                run_all([wrapper.close for wrapper in reversed(stack)])

    def _close_wrapped_files(self) -> None:
        """Python may never flush a wrapper again. The library saves and closes the other files."""
        if self._handle.is_inherited():
            return
        with self._files_lock:
            self._refuses_wrappers = True
            for file in self._files:
                file._usage.refuses_wrappers = True
            files = [file for file in self._files if file._usage.is_wrapped]
        closers = self._begin_close(files)
        with contextlib.ExitStack() as cleanup:
            for closer in closers:
                cleanup.callback(closer.raise_error)
                cleanup.callback(closer.close, is_forced=True)
            for closer in closers:
                closer.close()
            for _ in range(_LATE_CALL_TIMEOUT_MS):  # A stall of the process does not count.
                if all(closer.is_finished for closer in closers):
                    break
                time.sleep(0.001)

    def _begin_close(self, files: list[File]) -> list[FileCloser]:
        with self._files_lock:
            closers = [file._begin_close(self._finish_deferred_close) for file in files]
            self._closers = closers
        # One search of the heap serves all files.
        wrapped_files = [file for file in files if file._usage.is_wrapped]
        for file, wrappers in zip(wrapped_files, find_wrappers(wrapped_files), strict=True):
            file._begin_close(self._finish_deferred_close).set_wrappers(wrappers)
        return closers

    def _close_at_worker_exit(self) -> None:
        try:
            self.close()
        finally:
            self._disconnect()  # Only daemon threads remain.

    def close(self) -> None:
        """Saves and closes the open files and their io wrappers, then disconnects."""
        if self._handle.is_inherited():
            return
        with self._files_lock:
            self._is_closing = True
            files = list(self._files)
        closers = self._begin_close(files)
        if any(closer.find_locked_buffer() is not None for closer in closers):
            for file in files:
                file._cancel_close()
            self._closers = []
            raise RuntimeError("reentrant call of Client.close() inside a call of an io buffer")
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self._finish_close)
            for closer in closers:
                cleanup.callback(closer.raise_error)
                cleanup.callback(closer.close)

    def _finish_close(self) -> None:
        self._handle.admit_call = lambda: False
        self._is_disconnect_deferred = True
        if all(closer.is_finished for closer in self._closers):
            self._disconnect()

    def _finish_deferred_close(self) -> None:
        """Runs in the last thread that may have been in a call of a TextIOWrapper."""
        if self._is_disconnect_deferred and all(closer.is_successful() for closer in self._closers):
            self._disconnect()

    def _disconnect(self) -> None:
        try:
            self._handle.close(self._library.seamfs_disconnect_checked)
        finally:
            # Last, so that an exit waits for the close() of a daemon thread.
            self._closers = []
            _connected_clients.discard(self)
            self._worker_exit.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def open(self, path: PathLike, mode: str = "r", permissions: int = 0o666) -> File:
        """Opens a binary file. Besides the modes of open(), "c" creates without truncating."""
        flags = _parse_mode(mode)
        # Disconnecting frees every file, so it must wait until this one is registered or closed.
        with self._handle.get_use_lock():
            handle = self._handle.open_child(
                "file", self._library.seamfs_open, _encode_path(path), flags, permissions
            )
            file = File(handle, self._handle, flags)
            with self._files_lock:
                self._files.add(file)
                file._usage.refuses_wrappers = self._refuses_wrappers
            if self._is_closing:
                file.close()
                raise ValueError("the client is closed")
        return file

    def stat(self, path: PathLike) -> FileStatus:
        return read_status(
            lambda output: self._handle.call(self._library.seamfs_stat, _encode_path(path), output)
        )

    def mkdir(self, path: PathLike, permissions: int = 0o777) -> None:
        self._handle.call(self._library.seamfs_mkdir, _encode_path(path), permissions)

    def rmdir(self, path: PathLike) -> None:
        self._handle.call(self._library.seamfs_rmdir, _encode_path(path))

    def unlink(self, path: PathLike, *, permanently: bool = False) -> None:
        """Moves the file to the trash, unless `permanently`."""
        library = self._library
        function = library.seamfs_unlink_permanently if permanently else library.seamfs_unlink
        self._handle.call(function, _encode_path(path))

    def rename(self, old_path: PathLike, new_path: PathLike) -> None:
        self._handle.call(
            self._library.seamfs_rename, _encode_path(old_path), _encode_path(new_path)
        )

    def link(self, old_path: PathLike, new_path: PathLike) -> None:
        """Creates a hard link."""
        self._handle.call(self._library.seamfs_link, _encode_path(old_path), _encode_path(new_path))

    def getxattr(self, path: PathLike, name: str | bytes) -> bytes:
        return self._read_attribute_bytes(
            self._library.seamfs_getxattr, _encode_path(path), _encode_path(name)
        )

    def setxattr(self, path: PathLike, name: str | bytes, value: bytes, flags: int = 0) -> None:
        """`flags` is 0, os.XATTR_CREATE or os.XATTR_REPLACE."""
        data = memoryview(value).tobytes()
        function = self._library.seamfs_setxattr
        self._handle.call(function, _encode_path(path), _encode_path(name), data, len(data), flags)

    def listxattr(self, path: PathLike) -> list[str]:
        """Returns the names in byte order, decoded as by os.fsdecode()."""
        names = self._read_attribute_bytes(self._library.seamfs_listxattr, _encode_path(path))
        return [os.fsdecode(name) for name in names.split(b"\0")[:-1]]

    def removexattr(self, path: PathLike, name: str | bytes) -> None:
        self._handle.call(self._library.seamfs_removexattr, _encode_path(path), _encode_path(name))

    def _read_attribute_bytes(self, function: Callable[..., int], *arguments: bytes) -> bytes:
        buffer = ctypes.create_string_buffer(_ATTRIBUTE_BUFFER_BYTES)
        length = self._handle.call(function, *arguments, buffer, len(buffer))
        return buffer.raw[:length]

    def listdir(self, path: PathLike = "/") -> list[str]:
        """Returns the names in byte order, decoded as by os.fsdecode()."""
        return list(self._read_directory(path))

    def _read_directory(self, path: PathLike) -> dict[str, int]:
        """Returns the mode of each entry by name. Symbolic links are not followed."""
        library = self._library
        entry = DirectoryEntry()
        modes = {}
        with self._handle.get_use_lock():
            directory = self._handle.open_child(
                "directory", library.seamfs_opendir, _encode_path(path)
            )
            try:
                while directory.call(library.seamfs_readdir, ctypes.byref(entry)):
                    modes[os.fsdecode(entry.name)] = entry.mode
            finally:
                library.seamfs_closedir(directory.pointer)
        return modes

    def protect(self, path: PathLike, *, write_once: bool = False) -> None:
        """Refuses to shrink, delete or replace the file, or the directory's new files.

        With `write_once`, their saved bytes never change either.
        """
        library = self._library
        function = library.seamfs_protect_write_once if write_once else library.seamfs_protect
        self._handle.call(function, _encode_path(path))

    def unprotect(self, path: PathLike) -> None:
        """Needs the admin certificate."""
        self._handle.call(self._library.seamfs_unprotect, _encode_path(path))

    def seal(self, path: PathLike, *, complete_bytes: int = 0) -> None:
        """Refuses every change. Fails with ENODATA if the first `complete_bytes` have a hole."""
        self._handle.call(self._library.seamfs_seal, _encode_path(path), 0, complete_bytes)

    def unseal(self, path: PathLike) -> None:
        """Needs the admin certificate."""
        self._handle.call(self._library.seamfs_unseal, _encode_path(path))

    def get_protection(self, path: PathLike) -> Protection:
        return Protection(
            self._handle.call(self._library.seamfs_get_protection, _encode_path(path))
        )

    def reserve(self, path: PathLike, size: int) -> None:
        """Reserves space for the first `size` bytes of the file, which is created if necessary."""
        self._handle.call(self._library.seamfs_reserve, _encode_path(path), check_offset(size))

    def unreserve(self, path: PathLike) -> None:
        """Needs the admin certificate if the file is protected."""
        self._handle.call(self._library.seamfs_unreserve, _encode_path(path))

    def get_reservation(self, path: PathLike) -> int:
        """Returns the reserved bytes that the file has not written yet."""
        return self._handle.call(self._library.seamfs_get_reservation, _encode_path(path))

    def set_quota(
        self, path: PathLike, max_bytes: int | None, max_name_count: int | None = None
    ) -> None:
        """Replaces both limits of a directory. None is no limit. Needs the admin certificate."""
        limits = [
            UNLIMITED if limit is None else check_offset(limit)
            for limit in (max_bytes, max_name_count)
        ]
        self._handle.call(self._library.seamfs_set_quota, _encode_path(path), *limits)

    def remove_quota(self, path: PathLike) -> None:
        """Needs the admin certificate."""
        self._handle.call(self._library.seamfs_remove_quota, _encode_path(path))

    def get_quota(self, path: PathLike) -> Quota:
        """Returns the nearest quota at or above `path`. Fails with ENODATA if there is none."""
        fields = QuotaFields()
        self._handle.call(self._library.seamfs_get_quota, _encode_path(path), fields)
        max_bytes, max_name_count = (None if limit == UNLIMITED else limit for limit in fields[:2])
        return Quota(max_bytes, max_name_count, fields[2], fields[3])

    def list_trash(self) -> list[Event]:
        """Returns the deleted and replaced files that can be restored, oldest first."""
        return list(self._read_events(self._library.seamfs_list_trash, 0))

    def restore(self, entry: Event, path: PathLike | None = None) -> None:
        """Moves an entry of list_trash() to `path`, by default its old one."""
        encoded_path = _encode_path(entry.path if path is None else path)
        self._handle.call(self._library.seamfs_restore, entry.id, encoded_path)

    def purge(self, entry: Event) -> None:
        """Deletes an entry of list_trash(). Needs the admin certificate."""
        self._handle.call(self._library.seamfs_purge, entry.id)

    def read_audit_log(self, previous_id: int = 0) -> Iterator[Event]:
        """Yields the events after `previous_id`. Needs the admin certificate."""
        return self._read_events(self._library.seamfs_read_audit_log, previous_id)

    def _read_events(self, function: Callable[..., int], previous_id: int) -> Iterator[Event]:
        page = (EventFields * 250)()
        while count := self._handle.call(function, previous_id, page, len(page)):
            yield from map(convert_event, page[:count])
            previous_id = page[count - 1].id

    def get_statistics(self) -> dict[str, int]:
        """Returns the fields of seamfs_statistics."""
        statistics = Statistics()
        self._handle.call(self._library.seamfs_get_statistics, statistics)
        return dict(zip(STATISTICS_NAMES, statistics, strict=False))

    def get_latencies(self) -> dict[str, dict[int, int]]:
        """Returns each phase's histogram: the counts by their bucket's upper bound in ns."""
        function = self._library.seamfs_get_latencies
        buckets = (LatencyBucket * 0)()
        while (bucket_count := self._handle.call(function, buckets, len(buckets))) > len(buckets):
            buckets = (LatencyBucket * (2 * bucket_count))()
        histograms: dict[str, dict[int, int]] = {}
        for bucket in buckets[:bucket_count]:
            histograms.setdefault(bucket.phase.decode(), {})[bucket.upper_bound_ns] = bucket.count
        return histograms
