"""Single operations through Linux AIO and io_uring, for which Python has no bindings."""

import ctypes
import mmap
import os
import struct

IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OP_READ, IORING_OP_WRITE = 22, 23
IORING_OFF_SQES = 0x10000000
IORING_ENTER_GETEVENTS = 1
libaio = ctypes.CDLL("libaio.so.1")
libc = ctypes.CDLL(None, use_errno=True)


def check_result(result):
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


class AsynchronousQueue:
    """Runs one operation at a time. A context manager."""

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def read(self, descriptor, length, offset):
        """As os.pread()."""
        buffer = ctypes.create_string_buffer(b"\xee" * length, length)
        arguments = (descriptor, ctypes.addressof(buffer), length, offset, 0)
        byte_count = check_result(self.run_operation(self.read_opcode, *arguments))
        return buffer.raw[:byte_count]

    def write(self, descriptor, data, offset, flags=0):
        """As os.pwritev(). `data` is bytes, or None for one byte at an unmapped address."""
        address = ctypes.cast(data, ctypes.c_void_p).value or 8
        arguments = (descriptor, address, len(data) if data else 1, offset, flags)
        return check_result(self.run_operation(self.write_opcode, *arguments))


class AioQueue(AsynchronousQueue):
    read_opcode, write_opcode = IOCB_CMD_PREAD, IOCB_CMD_PWRITE

    def __init__(self):
        self.on_submitted = lambda: None
        self._context = ctypes.c_void_p()
        check_result(libaio.io_setup(1, ctypes.byref(self._context)))

    def close(self):
        check_result(libaio.io_destroy(self._context))

    def run_operation(self, opcode, descriptor, address, length, offset, flags):
        fields = (flags, opcode, descriptor, address, length, offset)
        control_block = ctypes.create_string_buffer(struct.pack("12xiH2xiQQq16x", *fields))
        control_blocks = (ctypes.c_void_p * 1)(ctypes.addressof(control_block))
        event, one = (ctypes.c_int64 * 4)(), ctypes.c_long(1)
        assert libaio.io_submit(self._context, one, control_blocks) == 1
        self.on_submitted()
        while libaio.io_getevents(self._context, one, one, event, None) != 1:
            pass  # The end of an io_uring interrupts the wait.
        return event[2]


class UringQueue(AsynchronousQueue):
    read_opcode, write_opcode = IORING_OP_READ, IORING_OP_WRITE

    def __init__(self):
        parameters = (ctypes.c_uint32 * 30)()  # struct io_uring_params
        self._ring = libc.syscall(SYS_IO_URING_SETUP, 1, parameters)
        check_result(-ctypes.get_errno() if self._ring < 0 else 0)
        self._completion_count, self._submission_tail = parameters[1], parameters[11]
        self._completion_head, self._completion_tail = parameters[20], parameters[21]
        self._completions = parameters[25]
        self._queues = mmap.mmap(self._ring, mmap.PAGESIZE)
        self._entries = mmap.mmap(self._ring, mmap.PAGESIZE, offset=IORING_OFF_SQES)
        self._operation_count = 0
        self.clears_entries = False  # As a program that reuses an entry once it is submitted.

    def close(self):
        self._queues.close()
        self._entries.close()
        os.close(self._ring)

    def clear_entries(self):
        self._entries[:] = bytes(mmap.PAGESIZE)

    def run_operation(self, opcode, descriptor, address, length, offset, flags):
        fields = (opcode, descriptor, offset, address, length, flags)
        struct.pack_into("B3xiQQII32x", self._entries, 0, *fields)
        index = self._operation_count % self._completion_count
        self._operation_count += 1
        struct.pack_into("I", self._queues, self._submission_tail, self._operation_count)
        assert libc.syscall(SYS_IO_URING_ENTER, self._ring, 1, 0, 0, None, None) == 1
        if self.clears_entries:
            self.clear_entries()
        while self._read_field("I", self._completion_tail) != self._operation_count:
            libc.syscall(SYS_IO_URING_ENTER, self._ring, 0, 1, IORING_ENTER_GETEVENTS, None, None)
        result = self._read_field("i", self._completions + 16 * index + 8)
        struct.pack_into("I", self._queues, self._completion_head, self._operation_count)
        return result

    def _read_field(self, field_format, offset):
        return struct.unpack_from(field_format, self._queues, offset)[0]


def has_io_uring():
    """Containers often forbid it."""
    try:
        UringQueue().close()
    except OSError:
        return False
    return True


def write_with_aio(descriptor, data, offset, flags=0):
    with AioQueue() as queue:
        return queue.write(descriptor, data, offset, flags)
