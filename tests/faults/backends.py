"""The same file calls through libseamfs.so or a mount. Failures raise OSError."""

import ctypes
import errno
import fcntl
import os
import struct
from ctypes import POINTER, byref, c_char_p, c_int, c_size_t, c_ssize_t, c_uint32, c_uint64
from ctypes import c_void_p as c_pointer

STAT_WORD_COUNT = 32
STAT_SIZE_WORD_INDEX = 6  # st_size on x86-64 and AArch64.
APPEND_SEGMENT_SIZE = 4000  # 256 segments, at which the kernel splits a write, are below 1 MiB.

SIGNATURES = {
    "connect": (c_int, c_char_p, c_pointer, POINTER(c_pointer)),
    "disconnect": (None, c_pointer),
    "get_error_message": (c_char_p,),
    "open": (c_int, c_pointer, c_char_p, c_int, c_uint32, POINTER(c_pointer)),
    "pwrite": (c_ssize_t, c_pointer, c_pointer, c_size_t, c_uint64),
    "pwrite_batch": (c_ssize_t, c_pointer, c_pointer, c_size_t),
    "append": (c_ssize_t, c_pointer, c_pointer, c_size_t, POINTER(c_uint64)),
    "pread": (c_ssize_t, c_pointer, c_pointer, c_size_t, c_uint64),
    "pread_wait": (c_ssize_t, c_pointer, c_pointer, c_size_t, c_uint64, c_uint32),
    "pread_batch": (c_ssize_t, c_pointer, c_pointer, c_size_t),
    "pread_wait_batch": (c_ssize_t, c_pointer, c_pointer, c_size_t, c_uint32),
    "lock": (c_int, c_pointer, c_int, c_uint64, c_uint64, c_int),
    "fsync": (c_int, c_pointer),
    "fstat": (c_int, c_pointer, c_pointer),
    "ftruncate": (c_int, c_pointer, c_uint64),
    "fallocate": (c_int, c_pointer, c_uint64, c_uint64),
    "stat": (c_int, c_pointer, c_char_p, c_pointer),
    "close": (c_int, c_pointer),
    "mkdir": (c_int, c_pointer, c_char_p, c_uint32),
    "rename": (c_int, c_pointer, c_char_p, c_char_p),
    "rmdir": (c_int, c_pointer, c_char_p),
    "opendir": (c_int, c_pointer, c_char_p, POINTER(c_pointer)),
    "readdir": (c_int, c_pointer, c_pointer),
    "closedir": (None, c_pointer),
}


class DirectoryEntry(ctypes.Structure):
    _fields_ = [("inode", c_uint64), ("mode", c_uint32), ("name", ctypes.c_char * 256)]


class BatchRequest(ctypes.Structure):
    """The layout of both seamfs_read_request and seamfs_write_request."""

    _fields_ = [
        ("buffer", c_pointer),
        ("length", c_size_t),
        ("offset", c_uint64),
        ("result", c_ssize_t),
    ]


class LibraryBackend:
    is_library = True
    append_variant = "seamfs_append"

    def __init__(self, library_path, cluster_file):
        self._library = ctypes.CDLL(library_path)
        for name, (result_type, *argument_types) in SIGNATURES.items():
            function = getattr(self._library, f"seamfs_{name}")
            function.restype, function.argtypes = result_type, argument_types
        self._cluster_file = cluster_file
        self._client = c_pointer()

    def _call_function(self, name, *arguments):
        result = getattr(self._library, f"seamfs_{name}")(*arguments)
        if result is not None and result < 0:
            raise OSError(-result, self._library.seamfs_get_error_message().decode())
        return result

    def connect(self):
        self._call_function("connect", self._cluster_file.encode(), None, byref(self._client))

    def disconnect(self):
        self._call_function("disconnect", self._client)

    def list_files(self):
        directory, entry, names = c_pointer(), DirectoryEntry(), []
        self._call_function("opendir", self._client, b"/", byref(directory))
        while self._call_function("readdir", directory, byref(entry)):
            names.append(entry.name.decode())
        self._call_function("closedir", directory)
        return names

    def change_namespace(self, name, *paths):
        mode = [0o755] if name == "mkdir" else []
        self._call_function(name, self._client, *(path.encode() for path in paths), *mode)

    def open(self, path, flags):
        file = c_pointer()
        self._call_function("open", self._client, path.encode(), flags, 0o644, byref(file))
        return file

    def pwrite(self, file, data, offset):
        return self._call_function("pwrite", file, data, len(data), offset)

    def append(self, file, data):
        """Returns the byte count and the offset."""
        offset = c_uint64()
        return self._call_function("append", file, data, len(data), byref(offset)), offset.value

    def run_batch(self, name, file, buffers, offsets, *arguments):
        """Runs seamfs_NAME_batch. Returns the byte count or negative errno of each request."""
        requests = (BatchRequest * len(buffers))()
        for index, (buffer, offset) in enumerate(zip(buffers, offsets, strict=True)):
            requests[index] = (ctypes.addressof(buffer), len(buffer), offset, -errno.EINPROGRESS)
        count = self._call_function(f"{name}_batch", file, requests, len(requests), *arguments)
        results = [request.result for request in requests]
        assert count == sum(result >= 0 for result in results), f"{count=}, but {results=}"
        return results

    def lock(self, file, lock_type, offset, length):
        self._call_function("lock", file, lock_type, offset, length, True)

    def pread(self, file, buffer, offset):
        return self._call_function("pread", file, buffer, len(buffer), offset)

    def pread_wait(self, file, buffer, offset, timeout_ms):
        return self._call_function("pread_wait", file, buffer, len(buffer), offset, timeout_ms)

    def fsync(self, file):
        self._call_function("fsync", file)

    def fstat(self, file):
        words = (c_uint64 * STAT_WORD_COUNT)()
        self._call_function("fstat", file, words)
        return words[STAT_SIZE_WORD_INDEX]

    def stat(self, path):
        words = (c_uint64 * STAT_WORD_COUNT)()
        self._call_function("stat", self._client, path.encode(), words)
        return words[STAT_SIZE_WORD_INDEX]

    def fallocate(self, file, offset, length):
        self._call_function("fallocate", file, offset, length)

    def ftruncate(self, file, size):
        self._call_function("ftruncate", file, size)

    def close(self, file):
        self._call_function("close", file)


class MountBackend:
    is_library = False
    append_variant = "RWF_APPEND"
    pwrite = staticmethod(os.pwrite)
    fsync = staticmethod(os.fsync)
    ftruncate = staticmethod(os.ftruncate)
    fallocate = staticmethod(os.posix_fallocate)
    close = staticmethod(os.close)

    def __init__(self, mount_point):
        self._mount_point = mount_point

    def connect(self):
        if not os.path.ismount(self._mount_point):
            raise SystemExit(f"--mount {self._mount_point} is not a mount point")

    def disconnect(self):
        pass

    def list_files(self):
        return os.listdir(self._mount_point)

    def change_namespace(self, name, *paths):
        getattr(os, name)(*(os.path.join(self._mount_point, path) for path in paths))

    def open(self, path, flags):
        return os.open(os.path.join(self._mount_point, path), flags, 0o644)

    def append(self, file, data):
        view, size = memoryview(data), APPEND_SEGMENT_SIZE
        segments = [view[begin : begin + size] for begin in range(0, len(data), size)]
        return os.pwritev(file, segments, 0, os.RWF_APPEND), None

    def lock(self, file, lock_type, offset, length):
        request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, length, 0)
        fcntl.fcntl(file, fcntl.F_SETLKW, request)

    def pread(self, file, buffer, offset):
        return os.preadv(file, [buffer], offset)

    def fstat(self, file):
        return os.fstat(file).st_size

    def stat(self, path):
        return os.stat(os.path.join(self._mount_point, path)).st_size
