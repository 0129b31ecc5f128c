"""Every kind of system call that moves the bytes of a file or reports its size."""

import contextlib
import errno
import fcntl
import mmap
import os
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from linux_aio import AioQueue, UringQueue, has_io_uring

MAX_ATTEMPT_COUNT = 100


@contextlib.contextmanager
def repeat_in_background(*functions):
    is_stopped = threading.Event()

    def repeat_call(function):
        while not is_stopped.is_set():
            function()

    with ThreadPoolExecutor(len(functions)) as pool:
        results = pool.map(repeat_call, functions)
        try:
            yield
        finally:
            is_stopped.set()
            list(results)


def read_in_pieces(read_piece, length, offset):
    """Repeats `read_piece(length, offset)` until it has returned `length` bytes or none."""
    content = b""
    while len(content) < length:
        if not (piece := read_piece(length - len(content), offset + len(content))):
            break
        content += piece
    return content


class Caller(contextlib.ExitStack):
    """The descriptors with which one thread uses one file."""

    def __init__(self, path, is_traceable):
        super().__init__()
        self.path, self.is_traceable = path, is_traceable
        self.descriptor = self._own(os.open(path, os.O_RDWR))
        self._direct = self._own(os.open(path, os.O_RDWR | os.O_DIRECT))
        self._appending = self._own(os.open(path, os.O_WRONLY | os.O_APPEND))
        self._copy = self._own(os.open(path.with_name(uuid.uuid4().hex), os.O_RDWR | os.O_CREAT))
        self._memory = self._own(os.memfd_create("buffer"))
        self._pipe_output, self._pipe_input = map(self._own, os.pipe())
        self._aio = self.enter_context(AioQueue())
        self._uring = self.enter_context(UringQueue()) if has_io_uring() else None

    def _own(self, descriptor):
        self.callback(os.close, descriptor)
        return descriptor

    def _retry_if_ambiguous(self, function, *arguments, is_visible=True):
        """Only a call that the mount cannot inspect may fail with ESTALE."""
        for _ in range(0 if self.is_traceable and is_visible else MAX_ATTEMPT_COUNT):
            try:
                return function(*arguments)
            except OSError as error:
                assert error.errno == errno.ESTALE, error
        return function(*arguments)

    # Each barrier returns the size, if it reports one.

    def barrier_open(self):
        os.close(os.open(self.path, os.O_RDONLY))

    def barrier_fstat(self):
        return os.fstat(self.descriptor).st_size

    def barrier_stat(self):
        return self.path.stat().st_size

    def barrier_seek_end(self):
        return os.lseek(self.descriptor, 0, os.SEEK_END)

    def barrier_seek_data(self):
        os.lseek(self.descriptor, 0, os.SEEK_DATA)

    def barrier_lockf(self):
        fcntl.lockf(self.descriptor, fcntl.LOCK_SH)
        fcntl.lockf(self.descriptor, fcntl.LOCK_UN)

    def barrier_flock(self):
        fcntl.flock(self.descriptor, fcntl.LOCK_SH)
        fcntl.flock(self.descriptor, fcntl.LOCK_UN)

    def read_pread(self, length, offset):
        return os.pread(self.descriptor, length, offset)

    def read_preadv(self, length, offset):
        buffers = [bytearray(b"\xee" * size) for size in (length // 3, length - length // 3)]
        byte_count = os.preadv(self.descriptor, buffers, offset)
        return b"".join(buffers)[:byte_count]

    def read_aio(self, length, offset):
        return self._aio.read(self._direct, length, offset)

    def read_uring(self, length, offset):
        return self._uring.read(self.descriptor, length, offset)

    def read_sendfile(self, length, offset):
        def read_piece(piece_length, position):
            os.lseek(self._memory, 0, os.SEEK_SET)
            byte_count = os.sendfile(self._memory, self.descriptor, position, piece_length)
            return os.pread(self._memory, byte_count, 0)

        return read_in_pieces(read_piece, length, offset)

    def read_splice(self, length, offset):
        def read_piece(piece_length, position):
            byte_count = os.splice(self.descriptor, self._pipe_input, piece_length, position)
            return os.read(self._pipe_output, byte_count)

        return read_in_pieces(read_piece, length, offset)

    def read_copy_file_range(self, length, offset):
        def read_piece(piece_length, position):
            byte_count = os.copy_file_range(self.descriptor, self._copy, piece_length, position, 0)
            return os.pread(self._copy, byte_count, 0)

        return read_in_pieces(read_piece, length, offset)

    def read_mapping(self, length, offset):
        """Copies with write(), so that a missing page is an error instead of SIGBUS."""
        with (
            mmap.mmap(self.descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping,
            memoryview(mapping)[offset : offset + length] as view,
        ):
            return os.pread(self._memory, os.pwrite(self._memory, view, 0), 0)

    def write_pwrite(self, data, offset):
        return self._retry_if_ambiguous(os.pwrite, self.descriptor, data, offset)

    def write_writev(self, data, offset):
        os.lseek(self.descriptor, offset, os.SEEK_SET)
        return self._retry_if_ambiguous(os.writev, self.descriptor, [data[:9], data[9:]])

    def write_aio(self, data, offset):
        arguments = (self._direct, data, offset)
        return self._retry_if_ambiguous(self._aio.write, *arguments, is_visible=False)

    def write_uring(self, data, offset):
        arguments = (self.descriptor, data, offset)
        return self._retry_if_ambiguous(self._uring.write, *arguments, is_visible=False)

    def write_sendfile(self, data, offset):
        os.pwrite(self._memory, data, 0)
        os.lseek(self.descriptor, offset, os.SEEK_SET)
        return self._retry_if_ambiguous(os.sendfile, self.descriptor, self._memory, 0, len(data))

    def write_splice(self, data, offset):
        byte_count = os.write(self._pipe_input, data[: 8 * mmap.PAGESIZE])
        arguments = (self._pipe_output, self.descriptor, byte_count, None, offset)
        assert self._retry_if_ambiguous(os.splice, *arguments) == byte_count
        return byte_count

    def write_copy_file_range(self, data, offset):
        os.pwrite(self._copy, data, 0)
        return os.copy_file_range(self._copy, self.descriptor, len(data), 0, offset)

    def append_write(self, data):
        return os.write(self._appending, data)

    def append_uring_descriptor(self, data):
        return self._uring.write(self._appending, data, 0)

    def append_flag_pwritev2(self, data):
        return self._retry_if_ambiguous(os.pwritev, self.descriptor, [data], 0, os.RWF_APPEND)

    def append_flag_aio(self, data):
        arguments = (self._direct, data, 0, os.RWF_APPEND)
        return self._retry_if_ambiguous(self._aio.write, *arguments, is_visible=False)

    def append_flag_uring(self, data):
        arguments = (self.descriptor, data, 0, os.RWF_APPEND)
        return self._retry_if_ambiguous(self._uring.write, *arguments, is_visible=False)

    def extend_under_lock(self, data):
        fcntl.flock(self.descriptor, fcntl.LOCK_EX)
        try:
            os.lseek(self.descriptor, 0, os.SEEK_END)
            return os.write(self.descriptor, data)
        finally:
            fcntl.flock(self.descriptor, fcntl.LOCK_UN)

    def truncate_descriptor(self, size):
        self._retry_if_ambiguous(os.ftruncate, self.descriptor, size)

    def truncate_path(self, size):
        os.truncate(self.path, size)

    def fail_asynchronous_write(self):
        """The kernel then truncates the file to its cached size."""
        try:
            self._aio.write(self._direct, None, 1 << 40)
        except OSError as error:
            assert error.errno == errno.EFAULT, error


def list_methods(prefix):
    names = [name for name in sorted(vars(Caller)) if name.startswith(prefix)]
    return [name for name in names if "uring" not in name or has_io_uring()]
