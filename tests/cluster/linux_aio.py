"""One write through Linux AIO, for which Python has no binding."""

import ctypes
import os
import struct

IOCB_CMD_PWRITE = 1
libaio = ctypes.CDLL("libaio.so.1")


def write_with_aio(descriptor, data, offset, flags=0):
    """As os.pwritev(). `data` is bytes, or None for one byte at an unmapped address."""
    address = ctypes.cast(data, ctypes.c_void_p).value or 8
    fields = (flags, IOCB_CMD_PWRITE, descriptor, address, len(data) if data else 1, offset)
    control_block = ctypes.create_string_buffer(struct.pack("12xiH2xiQQq16x", *fields))
    control_blocks = (ctypes.c_void_p * 1)(ctypes.addressof(control_block))
    context, event, one = ctypes.c_void_p(), (ctypes.c_int64 * 4)(), ctypes.c_long(1)
    assert libaio.io_setup(1, ctypes.byref(context)) == 0
    assert libaio.io_submit(context, one, control_blocks) == 1
    assert libaio.io_getevents(context, one, one, event, None) == 1
    assert libaio.io_destroy(context) == 0
    if (result := event[2]) < 0:
        raise OSError(-result, os.strerror(-result))
    return result
