"""The connection to a cluster, and its namespace."""

import atexit
import contextlib
import ctypes
import os
import weakref
from typing import Self

from ._handle import Handle
from ._library import (
    STATISTICS_NAMES,
    DirectoryEntry,
    Options,
    Statistics,
    check_result,
    load_library,
)
from .file import File, convert_to_milliseconds
from .status import FileStatus, read_status

PathLike = str | bytes | os.PathLike[str] | os.PathLike[bytes]

_FLAGS_BY_MODE = {
    "r": os.O_RDONLY,
    "w": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
    "x": os.O_WRONLY | os.O_CREAT | os.O_EXCL,
    "a": os.O_WRONLY | os.O_CREAT | os.O_APPEND,
    "c": os.O_WRONLY | os.O_CREAT,
}


def _encode_path(path: PathLike) -> bytes:
    encoded = os.fsencode(path)
    if b"\0" in encoded:
        raise ValueError(f"path {path!r} contains a null byte")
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
        node_name: str | None = None,
        connect_timeout: float | None = None,
    ) -> None:
        self._library = load_library()
        options = Options(
            cache_bytes or 0,
            None if node_name is None else node_name.encode(),
            convert_to_milliseconds(connect_timeout or 0),
        )
        pointer = ctypes.c_void_p()
        check_result(
            self._library.seamfs_connect(
                _encode_path(cluster_file), ctypes.byref(options), ctypes.byref(pointer)
            )
        )
        self._handle = Handle(pointer.value or 0, "client")
        self._files: weakref.WeakSet[File] = weakref.WeakSet()
        atexit.register(self.close)

    def close(self) -> None:
        """Saves and closes the open files, then disconnects. Also runs at interpreter exit."""
        atexit.unregister(self.close)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self._handle.close, self._library.seamfs_disconnect_checked)
            for file in list(self._files):
                cleanup.callback(file.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def open(self, path: PathLike, mode: str = "r", permissions: int = 0o666) -> File:
        """Opens a binary file. Besides the modes of open(), "c" creates without truncating."""
        flags = _parse_mode(mode)
        pointer = ctypes.c_void_p()
        self._handle.call(
            self._library.seamfs_open, _encode_path(path), flags, permissions, ctypes.byref(pointer)
        )
        file = File(Handle(pointer.value or 0, "file"), self._handle, flags)
        self._files.add(file)
        return file

    def stat(self, path: PathLike) -> FileStatus:
        return read_status(
            lambda output: self._handle.call(self._library.seamfs_stat, _encode_path(path), output)
        )

    def mkdir(self, path: PathLike, permissions: int = 0o777) -> None:
        self._handle.call(self._library.seamfs_mkdir, _encode_path(path), permissions)

    def rmdir(self, path: PathLike) -> None:
        self._handle.call(self._library.seamfs_rmdir, _encode_path(path))

    def unlink(self, path: PathLike) -> None:
        self._handle.call(self._library.seamfs_unlink, _encode_path(path))

    def rename(self, old_path: PathLike, new_path: PathLike) -> None:
        self._handle.call(
            self._library.seamfs_rename, _encode_path(old_path), _encode_path(new_path)
        )

    def listdir(self, path: PathLike = "/") -> list[str]:
        """Returns the names in byte order, decoded as by os.fsdecode()."""
        library = self._library
        directory = ctypes.c_void_p()
        entry = DirectoryEntry()
        names = []
        with self._handle as client:
            check_result(
                library.seamfs_opendir(client, _encode_path(path), ctypes.byref(directory))
            )
            try:
                while check_result(library.seamfs_readdir(directory, ctypes.byref(entry))):
                    names.append(os.fsdecode(entry.name))
            finally:
                library.seamfs_closedir(directory)
        return names

    def get_statistics(self) -> dict[str, int]:
        """Returns the fields of seamfs_statistics."""
        statistics = Statistics()
        self._handle.call(self._library.seamfs_get_statistics, statistics)
        return dict(zip(STATISTICS_NAMES, statistics, strict=False))
