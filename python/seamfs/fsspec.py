"""The fsspec driver, with which xarray, zarr, dask and pandas open `seamfs://` URLs."""

import contextlib
import datetime
import errno
import fnmatch
import functools
import glob
import io
import os
import posixpath
import shutil
import stat
import threading
from collections.abc import Callable, Iterator
from pathlib import PurePosixPath
from typing import Any, TypeVar

from fsspec import AbstractFileSystem, register_implementation
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import AbstractBufferedFile
from fsspec.utils import stringify_path

from .client import Client, PathLike
from .file import File

_DEFAULT_CLUSTER_FILE = "/etc/seamfs/client.toml"
_COPY_BUFFER_BYTES = 4 << 20
_LINE_BUFFER_BYTES = 64 << 10
_MAX_STALE_RETRY_COUNT = 100
_ABSENCE_ERRORS = (FileNotFoundError, IsADirectoryError, NotADirectoryError)
_OUTAGE_ERRNOS = (
    errno.ECONNREFUSED,
    errno.ECONNRESET,
    errno.EHOSTUNREACH,
    errno.ENETUNREACH,
    errno.EPIPE,
    errno.ETIMEDOUT,
)

# Libraries create many file system objects, which must share a session and a cache.
# The keys are the process ID, because a child cannot use what it inherits, and the options.
_clients: dict[tuple[object, ...], Client] = {}
_connect_locks: dict[tuple[object, ...], threading.Lock] = {}
# A connection with each of these cluster files has succeeded, here or in a parent process.
_verified_cluster_files: set[str] = set()

_Result = TypeVar("_Result")


class StorageError(Exception):
    """A failure of cat() or ls() other than absence. `__cause__` is the OSError.

    It is no OSError, because zarr and fsspec take those for missing chunks and empty directories.
    """

    def __init__(self, error_number: int, message: str) -> None:
        super().__init__(error_number, message)
        self.errno = error_number

    def __str__(self) -> str:
        return str(self.args[1])


@contextlib.contextmanager
def _convert_failures(path: object) -> Iterator[None]:
    try:
        yield
    except _ABSENCE_ERRORS:
        raise
    except OSError as error:
        message = f"cannot read {path!r}: {error}"
        raise StorageError(error.errno or errno.ENOTCONN, message) from error


def _retry_if_stale(function: Callable[[str], _Result], path: str) -> _Result:
    """ESTALE does not tell whether another node has removed `path` or has replaced it."""
    for _ in range(_MAX_STALE_RETRY_COUNT):
        try:
            return function(path)
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise
    return function(path)


def _may_contain_matches(directory: str, pattern: str) -> bool:
    """Assumes so after `**` or a character class, whose meanings depend on fsspec's version."""
    for name, name_pattern in zip(directory.split("/"), pattern.split("/"), strict=False):
        if "**" in name_pattern or "[" in name_pattern:
            return True
        if name and not fnmatch.fnmatchcase(name, name_pattern):
            return False
    return True


class SeamFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """`seamfs://a/b` and `seamfs:///a/b` both name /a/b. Writes create missing parents.

    `cluster_file` defaults to $SEAMFS_CLUSTER_FILE, else to /etc/seamfs/client.toml. The other
    options are those of Client. Without `connect_timeout`, a worker process waits through an
    outage if its parent has connected.
    """

    protocol = "seamfs"
    root_marker = "/"
    cachable = False  # A cached instance would ignore a change of $SEAMFS_CLUSTER_FILE.

    def __init__(
        self,
        cluster_file: PathLike | None = None,
        *,
        cache_bytes: int | None = None,
        node_name: str | None = None,
        connect_timeout: float | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        path = cluster_file or os.environ.get("SEAMFS_CLUSTER_FILE") or _DEFAULT_CLUSTER_FILE
        self._cluster_file = os.path.abspath(os.fsdecode(path))
        self._client_options: dict[str, Any] = {
            "cache_bytes": cache_bytes,
            "node_name": node_name,
            "connect_timeout": connect_timeout,
        }

    def __reduce__(self) -> tuple[Any, ...]:
        """A dask worker uses the same cluster, whatever its environment and working directory."""
        constructor = functools.partial(type(self), self._cluster_file, **self._client_options)
        return constructor, (), {"is_verified": self._cluster_file in _verified_cluster_files}

    def __setstate__(self, state: dict[str, bool]) -> None:
        if state["is_verified"]:
            _verified_cluster_files.add(self._cluster_file)

    @property
    def client(self) -> Client:
        """This process's connection, which stays open until the process exits."""
        key = (os.getpid(), self._cluster_file, *self._client_options.values())
        with _connect_locks.setdefault(key, threading.Lock()):
            if key not in _clients:
                _clients[key] = self._connect_client()
                _verified_cluster_files.add(self._cluster_file)
            return _clients[key]

    def _connect_client(self) -> Client:
        waits_through_outage = (
            self._cluster_file in _verified_cluster_files
            and self._client_options["connect_timeout"] is None
        )
        while True:
            try:
                return Client(self._cluster_file, **self._client_options)
            except OSError as error:  # An attempt during an outage lasts a second or more.
                if not waits_through_outage or error.errno not in _OUTAGE_ERRNOS:
                    # A missing cluster file must not count as a missing chunk.
                    raise ConnectionError(f"cannot connect to SeamFS: {error}") from error

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(element) for element in path]
        return "/" + stringify_path(path).removeprefix("seamfs://").strip("/")

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        status = _retry_if_stale(self.client.stat, path)
        type_names = {stat.S_IFREG: "file", stat.S_IFDIR: "directory"}
        return {
            "name": path,
            "size": status.st_size,
            "type": type_names.get(stat.S_IFMT(status.st_mode), "other"),
            "ino": status.st_ino,
            "mode": status.st_mode,
            "uid": status.st_uid,
            "gid": status.st_gid,
            "mtime": status.st_mtime_ns / 1e9,
        }

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.UTC)

    def glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        """The base class also lists directories that cannot match, and passes `options` to ls()."""
        return super().glob(path, *arguments, _pattern=self._strip_protocol(path), **options)

    def ls(self, path: str, detail: bool = False, _pattern: str = "**", **_: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            with _convert_failures(path):
                return self._list_entries(path, detail)
        except StorageError:
            if _may_contain_matches(path, _pattern):
                raise
            return []

    def _list_entries(self, path: str, detail: bool = False) -> list[Any]:
        try:
            modes = _retry_if_stale(self.client._read_directory, path)
        except NotADirectoryError:
            information = self.info(path)
            return [information if detail else path]
        modes = {posixpath.join(path, name): mode for name, mode in modes.items()}
        if not detail:
            return list(modes)
        entries = []
        for entry_path, mode in modes.items():
            if stat.S_ISLNK(mode):
                entries.append(self._describe_link(entry_path))
            else:
                with contextlib.suppress(FileNotFoundError):  # Another node has removed it.
                    entries.append(self.info(entry_path))
        return entries

    def _describe_link(self, path: str) -> dict[str, Any]:
        """Only a link to a file has its target's type, so that walk() follows no cycle."""
        with contextlib.suppress(PermissionError, FileNotFoundError):  # These concern the target.
            if self.isfile(path):
                return self.info(path) | {"islink": True}
        return {"name": path, "size": 0, "type": "other", "islink": True}

    def exists(self, path: str, **_: Any) -> bool:
        return self._get_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._get_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._get_type(path) == "directory"

    def _get_type(self, path: str) -> str | None:
        """Raises other errors than absence, which the base class would report as a missing file."""
        try:
            return str(self.info(path)["type"])
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
                raise
            return None

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        path = self._strip_protocol(path)
        if create_parents:
            self.makedirs(self._parent(path), exist_ok=True)
        self.client.mkdir(path)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok and self.isdir(path):
            return
        try:
            self.mkdir(path)
        except FileExistsError:
            if not exist_ok or not self.isdir(path):
                raise

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        _retry_if_stale(self.client.unlink, self._strip_protocol(path))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Moves files to the trash. Removes a symbolic link, and never its target."""
        if maxdepth is not None:
            raise NotImplementedError(f"rm() does not support {maxdepth=}")
        for pattern in self._strip_protocol(path if isinstance(path, list) else [path]):
            for match in reversed(self.glob(pattern)) if self._is_pattern(pattern) else [pattern]:
                self._remove_entry(match, recursive)

    def _remove_entry(self, path: str, is_recursive: bool) -> None:
        try:
            self.rm_file(path)
        except IsADirectoryError:
            for entry_path in self._list_entries(path) if is_recursive else []:
                # zarr takes FileNotFoundError for the absence of the whole tree.
                with contextlib.suppress(FileNotFoundError):
                    self._remove_entry(entry_path, is_recursive)
            self.rmdir(path)

    def mv(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any
    ) -> None:
        """Renames each source atomically, a directory with its contents.

        The base class copies and then removes, and can remove what it has not copied.
        """
        if maxdepth is not None:
            raise NotImplementedError(f"mv() does not support {maxdepth=}")
        renames = self._plan_renames(path1, path2)
        if len({destination for _, destination in renames}) < len(renames):
            raise ValueError(f"several sources of {path1!r} have the same destination")
        for source, destination in renames:
            self.makedirs(self._parent(destination), exist_ok=True)
            self.client.rename(source, destination)

    def _plan_renames(self, path1: Any, path2: Any) -> list[tuple[str, str]]:
        sources, target = self._strip_protocol(path1), self._strip_protocol(path2)
        if isinstance(path2, list):
            return list(zip(sources, target, strict=True))
        if isinstance(path1, list):
            return [(path, posixpath.join(target, posixpath.basename(path))) for path in sources]
        is_into_directory = stringify_path(path2).endswith("/") or self.isdir(target)
        if self._is_pattern(sources):
            # "a/**" can match "a". The rename of a directory includes the matches below it.
            matches = {path for path in self.glob(sources) if not sources.startswith(f"{path}/")}
            paths = sorted(
                path
                for path in matches
                if matches.isdisjoint(map(str, PurePosixPath(path).parents))
            )
            if not paths:
                raise FileNotFoundError(errno.ENOENT, "no path matches", sources)
        elif stringify_path(path1).endswith("/") and self.isdir(target):
            paths = self._list_entries(sources)  # In fsspec, the slash selects the entries.
        else:
            paths = [sources]
        if len(paths) == 1 and not is_into_directory:
            return [(paths[0], target)]
        root = posixpath.commonpath([self._parent(path) for path in paths] or ["/"])
        return [(path, posixpath.join(target, posixpath.relpath(path, root))) for path in paths]

    def _is_pattern(self, path: str) -> bool:
        return glob.has_magic(path) and not self.exists(path)

    def cat(
        self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
    ) -> Any:
        """`on_error` applies only to absent files. zarr replaces omitted chunks with zeros."""
        with _convert_failures(path):
            results = super().cat(
                path, recursive, "raise" if on_error == "raise" else "return", **options
            )
        if not isinstance(results, dict):
            return results
        for result_path, result in list(results.items()):
            if isinstance(result, _ABSENCE_ERRORS):
                if on_error != "return":
                    del results[result_path]
            elif isinstance(result, Exception):
                with _convert_failures(result_path):
                    raise result
        return results

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        """Returns the slice `start:end`. The base class reads to the end if `end` < `start`."""
        with self._open_file(path, "r") as file:
            start, end, _step = slice(start, end).indices(file.stat().st_size)
            return file.pread(max(end - start, 0), start)

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
            return
        with self._open_file(path1, "r") as source, self._open_file(path2, "c") as destination:
            if source.stat().st_ino == destination.stat().st_ino:
                raise shutil.SameFileError(f"{path1!r} and {path2!r} are the same file")
            destination.truncate(0)
            shutil.copyfileobj(source, destination, _COPY_BUFFER_BYTES)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: dict[str, Any] | None = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """The base class never closes a compressor's file, so nothing would report its errors."""
        if "b" in mode and "r" not in mode and (codec := get_compression(path, compression)):
            file = super().open(path, mode, block_size, cache_options, **options)
            return _CompressedWriter(compr[codec](file, mode=mode[0]), file)
        return super().open(path, mode, block_size, cache_options, compression, **options)

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any
    ) -> "File | _Reader":
        if mode == "rb":
            return _Reader(self, path, options.get("cache_type", "none"))
        if not autocommit:
            raise NotImplementedError(f"cannot write {path!r} in a transaction")
        return self._open_file(path, mode)

    def _open_file(self, path: str, mode: str) -> File:
        path = self._strip_protocol(path)
        try:
            return self.client.open(path, mode)
        except FileNotFoundError:
            if mode.startswith("r"):
                raise
        self.makedirs(self._parent(path), exist_ok=True)
        return self.client.open(path, mode)


class _CompressedWriter(io.BufferedIOBase):
    """Closes `file` after the compressor that writes to it."""

    def __init__(self, compressor: Any, file: File) -> None:
        self._compressor = compressor
        self._file = file

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return int(self._compressor.write(data))

    def seekable(self) -> bool:
        return bool(self._compressor.seekable())

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return int(self._compressor.seek(offset, whence))

    def tell(self) -> int:
        return int(self._compressor.tell())

    def flush(self) -> None:
        self._compressor.flush()

    def close(self) -> None:
        if not self.closed:
            with self._file, self._compressor:
                super().close()


class _Reader(AbstractBufferedFile):  # type: ignore[misc]
    """A file for reading that dask can pickle. It ends at the size that it had when opened."""

    def __init__(self, file_system: SeamFileSystem, path: str, cache_type: str) -> None:
        self._file = file_system._open_file(path, "r")
        self._cache_type = cache_type
        self._line_buffer = io.BytesIO()
        self._line_end = 0  # The offset in the file of the position of `_line_buffer`.
        self.details = {"name": path, "size": self._file.stat().st_size, "type": "file"}
        super().__init__(file_system, path, cache_type=cache_type)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Reader, (self.fs, self.path, self._cache_type), {"loc": self.loc}

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._file.pread(max(min(end, self.size) - start, 0), start)

    def readline(self) -> bytes:
        """The base class reads a block of 5 MiB for each line."""
        start = self.tell()
        if start != self._line_end or self.closed:
            self._line_buffer = io.BytesIO()
        parts = [self._line_buffer.readline()]
        self.seek(start + len(parts[0]))
        while not parts[-1].endswith(b"\n") and (block := self.read(_LINE_BUFFER_BYTES)):
            self._line_buffer = io.BytesIO(block)
            parts.append(self._line_buffer.readline())
        line = b"".join(parts)
        self._line_end = self.seek(start + len(line))
        return line

    def close(self) -> None:
        if hasattr(self, "fs"):  # The finalizer also runs if __init__() has failed.
            super().close()
            self._file.close()


register_implementation(SeamFileSystem.protocol, SeamFileSystem, clobber=True)
