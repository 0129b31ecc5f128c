"""Calls libseamfs.so directly, for tests of return values that the Python package hides."""

import contextlib
import ctypes
import os
from ctypes import byref, c_size_t, c_ssize_t, c_uint64, c_void_p

from local_cluster import LIBRARY
from seamfs._library import Stat

LONG_RESULT_FUNCTIONS = {"pwrite", "pread", "pread_wait", "append", "seek_data", "seek_hole"}
LONG_RESULT_FUNCTIONS |= {"getxattr", "listxattr"}


class ReadRequest(ctypes.Structure):
    _fields_ = [
        ("buffer", c_void_p),
        ("length", c_size_t),
        ("offset", c_uint64),
        ("result", c_ssize_t),
    ]


def convert_argument(argument):
    if isinstance(argument, int):
        return ctypes.c_int64(argument)
    return os.fsencode(argument) if isinstance(argument, str | os.PathLike) else argument


def call(name, *arguments):
    """Returns the result of seamfs_NAME."""
    function = getattr(ctypes.CDLL(str(LIBRARY)), f"seamfs_{name}")
    function.restype = c_ssize_t if name in LONG_RESULT_FUNCTIONS else ctypes.c_int
    return function(*map(convert_argument, arguments))


def get_error_message():
    function = ctypes.CDLL(str(LIBRARY)).seamfs_get_error_message
    function.restype = ctypes.c_char_p
    return function().decode()


@contextlib.contextmanager
def connect(cluster):
    client = c_void_p()
    assert call("connect", cluster.client_file, None, byref(client)) == 0, get_error_message()
    try:
        yield client
    finally:
        call("disconnect", client)


def try_open(client, path, flags, mode=0o644):
    """Returns the result of seamfs_open, and closes the file."""
    file = c_void_p()
    return call("open", client, path, flags, mode, byref(file)) or call("close", file)


def open_file(client, path, flags=os.O_RDWR | os.O_CREAT, mode=0o644):
    file = c_void_p()
    assert call("open", client, path, flags, mode, byref(file)) == 0, get_error_message()
    return file


def write(file, data, offset):
    assert call("pwrite", file, data, len(data), offset) == len(data), get_error_message()


def read(file, length, offset):
    buffer = ctypes.create_string_buffer(b"\xa5" * length, length)
    result = call("pread", file, buffer, length, offset)
    assert result >= 0, get_error_message()
    return buffer.raw[:result]


def get_status(function, *arguments):
    """Returns the output of stat, lstat or fstat."""
    status = Stat()
    assert call(function, *arguments, byref(status)) == 0, get_error_message()
    return status
