"""Declares libseamfs.so to ctypes, which releases the GIL for each call."""

import ctypes
import functools
import os
import platform
from ctypes import (
    c_char,
    c_char_p,
    c_int,
    c_int64,
    c_size_t,
    c_ssize_t,
    c_uint32,
    c_uint64,
    c_void_p,
)
from pathlib import Path

import numpy as np

_SONAME = "libseamfs.so.0"

# seamfs_read_request or seamfs_write_request, as an array element, so that a batch is built
# without a Python loop.
BATCH_REQUEST = np.dtype(
    [("buffer", np.uintp), ("length", np.uintp), ("offset", np.uint64), ("result", np.intp)]
)


class Options(ctypes.Structure):
    _fields_ = [
        ("cache_bytes", c_uint64),
        ("node_name", c_char_p),
        ("connect_timeout_ms", c_uint32),
        ("reserved", c_uint32 * 11),
    ]


class DirectoryEntry(ctypes.Structure):
    _fields_ = [("inode", c_uint64), ("mode", c_uint32), ("name", c_char * 256)]


class EventFields(ctypes.Structure):
    _fields_ = [
        ("id", c_uint64),
        ("time_ns", c_int64),
        ("inode", c_uint64),
        ("size", c_int64),
        ("uid", c_int64),
        ("session", c_uint64),
        ("process_id", c_uint32),
        ("is_admin", c_uint32),
        ("reserved", c_uint64 * 4),
        ("action", c_char * 32),
        ("node_name", c_char * 256),
        ("path", c_char * 4096),
        ("detail", c_char * 4096),
    ]


class LatencyBucket(ctypes.Structure):
    _fields_ = [("phase", c_char_p), ("upper_bound_ns", c_uint64), ("count", c_uint64)]


class Stat(ctypes.Structure):
    """struct stat of x86-64, or the generic layout of the other 64-bit Linux architectures."""

    _fields_ = [
        ("device", c_uint64),
        ("inode", c_uint64),
        *(
            [("link_count", c_uint64), ("mode", c_uint32)]
            if platform.machine() == "x86_64"
            else [("mode", c_uint32), ("link_count", c_uint32)]
        ),
        ("uid", c_uint32),
        ("gid", c_uint32),
        ("unused", c_uint64 * (1 if platform.machine() == "x86_64" else 2)),
        ("size", c_int64),
        ("block_fields", c_int64 * 2),
        ("access_time", c_int64 * 2),
        ("modification_time", c_int64 * 2),
        ("change_time", c_int64 * 2),
        ("reserved", c_int64 * 3),
    ]


STATISTICS_NAMES = (
    "written_bytes",
    "saved_bytes",
    "read_bytes",
    "cache_hit_bytes",
    "flush_requests",
    "lease_round_trips",
    "lease_waits",
    "revokes",
    "callbacks",
    "cached_bytes",
    "dirty_bytes",
)
Statistics = c_uint64 * 24
QuotaFields = c_uint64 * 8
UNLIMITED = 2**64 - 1

_TRANSFER = (c_void_p, c_void_p, c_size_t, c_uint64)
_SIGNATURES: dict[str, tuple[type | None, tuple[type, ...]]] = {
    "connect": (c_int, (c_char_p, c_void_p, c_void_p)),
    "disconnect_checked": (c_int, (c_void_p,)),
    "get_error_message": (c_char_p, ()),
    "get_statistics": (c_int, (c_void_p, c_void_p)),
    "get_latencies": (c_ssize_t, (c_void_p, c_void_p, c_size_t)),
    "open": (c_int, (c_void_p, c_char_p, c_int, c_uint32, c_void_p)),
    "close": (c_int, (c_void_p,)),
    "pwrite": (c_ssize_t, _TRANSFER),
    "append": (c_ssize_t, (c_void_p, c_void_p, c_size_t, c_void_p)),
    "hint_writes": (c_int, (c_void_p, c_uint64, c_uint64, c_uint64, c_uint64)),
    "pread": (c_ssize_t, _TRANSFER),
    "pread_wait": (c_ssize_t, (*_TRANSFER, c_uint32)),
    "pwrite_batch": (c_ssize_t, (c_void_p, c_void_p, c_size_t)),
    "pread_batch": (c_ssize_t, (c_void_p, c_void_p, c_size_t)),
    "pread_wait_batch": (c_ssize_t, (c_void_p, c_void_p, c_size_t, c_uint32)),
    "fsync": (c_int, (c_void_p,)),
    "fstat": (c_int, (c_void_p, c_void_p)),
    "ftruncate": (c_int, (c_void_p, c_uint64)),
    "fallocate": (c_int, (c_void_p, c_uint64, c_uint64)),
    "seek_data": (c_int64, (c_void_p, c_uint64)),
    "stat": (c_int, (c_void_p, c_char_p, c_void_p)),
    "mkdir": (c_int, (c_void_p, c_char_p, c_uint32)),
    "rmdir": (c_int, (c_void_p, c_char_p)),
    "unlink": (c_int, (c_void_p, c_char_p)),
    "rename": (c_int, (c_void_p, c_char_p, c_char_p)),
    "link": (c_int, (c_void_p, c_char_p, c_char_p)),
    "getxattr": (c_ssize_t, (c_void_p, c_char_p, c_char_p, c_void_p, c_size_t)),
    "setxattr": (c_int, (c_void_p, c_char_p, c_char_p, c_char_p, c_size_t, c_int)),
    "listxattr": (c_ssize_t, (c_void_p, c_char_p, c_void_p, c_size_t)),
    "removexattr": (c_int, (c_void_p, c_char_p, c_char_p)),
    "protect": (c_int, (c_void_p, c_char_p)),
    "protect_write_once": (c_int, (c_void_p, c_char_p)),
    "unprotect": (c_int, (c_void_p, c_char_p)),
    "seal": (c_int, (c_void_p, c_char_p, c_uint64, c_uint64)),
    "unseal": (c_int, (c_void_p, c_char_p)),
    "get_protection": (c_int, (c_void_p, c_char_p)),
    "get_file_protection": (c_int, (c_void_p,)),
    "get_survey_layout": (c_int, (c_void_p, c_void_p)),
    "reserve": (c_int, (c_void_p, c_char_p, c_uint64)),
    "unreserve": (c_int, (c_void_p, c_char_p)),
    "get_reservation": (c_int64, (c_void_p, c_char_p)),
    "set_quota": (c_int, (c_void_p, c_char_p, c_uint64, c_uint64)),
    "remove_quota": (c_int, (c_void_p, c_char_p)),
    "get_quota": (c_int, (c_void_p, c_char_p, c_void_p)),
    "unlink_permanently": (c_int, (c_void_p, c_char_p)),
    "list_trash": (c_ssize_t, (c_void_p, c_uint64, c_void_p, c_size_t)),
    "read_audit_log": (c_ssize_t, (c_void_p, c_uint64, c_void_p, c_size_t)),
    "restore": (c_int, (c_void_p, c_uint64, c_char_p)),
    "purge": (c_int, (c_void_p, c_uint64)),
    "opendir": (c_int, (c_void_p, c_char_p, c_void_p)),
    "readdir": (c_int, (c_void_p, c_void_p)),
    "closedir": (None, (c_void_p,)),
}


@functools.cache
def load_library() -> ctypes.CDLL:
    """Loads $SEAMFS_LIBRARY, else the library of the wheel, of this checkout or of the system."""
    package_directory = Path(__file__).resolve().parent
    paths = [package_directory / _SONAME, package_directory / "../../build/release/lib" / _SONAME]
    default_library = next((str(path) for path in paths if path.exists()), _SONAME)
    library = ctypes.CDLL(os.environ.get("SEAMFS_LIBRARY", default_library))
    for name, (result_type, argument_types) in _SIGNATURES.items():
        function = getattr(library, f"seamfs_{name}")
        function.restype = result_type
        function.argtypes = argument_types
    return library


def check_result(result: int) -> int:
    """Raises the OSError for a negative errno, with the library's message."""
    if result < 0:
        message = load_library().seamfs_get_error_message()
        raise OSError(-result, message.decode(errors="replace"))
    return result
