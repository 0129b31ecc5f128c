"""The result of stat."""

from collections.abc import Callable
from ctypes import byref
from dataclasses import dataclass
from typing import Any

from ._library import Stat


@dataclass(frozen=True)
class FileStatus:
    """The fields have the meanings of os.stat_result's."""

    st_ino: int
    st_mode: int
    st_uid: int
    st_gid: int
    st_size: int
    st_mtime_ns: int


def read_status(fill: Callable[[Any], int]) -> FileStatus:
    """Converts the struct stat that `fill(pointer)` writes."""
    output = Stat()
    fill(byref(output))
    seconds, nanoseconds = output.modification_time
    return FileStatus(
        output.inode,
        output.mode,
        output.uid,
        output.gid,
        output.size,
        seconds * 10**9 + nanoseconds,
    )
