"""A read-ahead locks its pages before their READ arrives, and invalidations wait for them."""

import contextlib
import ctypes
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from linux_aio import IOCB_CMD_PWRITE, check_result, libaio
from local_cluster import pause_processes
from test_mount_appends import MIB, run_mount_process
from test_mount_page_races import HoldPoints

MAX_BACKGROUND = 4096  # As the mount negotiates.
FILE_SIZE = 4 * MIB
DEADLOCK_TIMEOUT_SECONDS = 60


@pytest.fixture
def reader(cluster, descriptors, unique_name, tmp_path_factory, monkeypatch):
    """A new mount's process, its hold points, a thread pool and its descriptor of a 4 MiB file."""
    hold_directory, mount = (tmp_path_factory.mktemp(name) for name in ("hold", "mount"))
    os.pwritev(descriptors[0], [b"f" * FILE_SIZE], 0, os.RWF_DSYNC)
    monkeypatch.setenv("SEAMFS_HOLD_DIRECTORY", str(hold_directory))
    with ThreadPoolExecutor(2) as pool, run_mount_process(cluster, mount) as process:
        descriptor = os.open(mount / unique_name / "file", os.O_RDONLY)
        yield process, HoldPoints(hold_directory), pool, descriptor
    with contextlib.suppress(OSError):  # The mount has ended.
        os.close(descriptor)


def read_page(descriptor, offset):
    with open(os.devnull, "wb") as sink:
        assert os.sendfile(sink.fileno(), descriptor, offset, 1) == 1


def expect_completion(process, *calls):
    """Only the end of the mount releases deadlocked calls."""
    if wait(calls, DEADLOCK_TIMEOUT_SECONDS).not_done:
        process.kill()
        pytest.fail("the calls are deadlocked")
    for call in calls:
        call.result()


def test_page_read_completes_while_aio_writes_fill_the_background_queue(reader):
    process, _, pool, descriptor = reader
    read_page(descriptor, FILE_SIZE - 1)  # Writes invalidate pages from now on.
    context, data = ctypes.c_void_p(), ctypes.create_string_buffer(b"w")
    count = ctypes.c_long(MAX_BACKGROUND)
    check_result(libaio.io_setup(MAX_BACKGROUND, ctypes.byref(context)))
    with open(os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | os.O_DIRECT), "wb") as writer:
        fields = (IOCB_CMD_PWRITE, writer.fileno(), ctypes.addressof(data), 1, 0)
        block = ctypes.create_string_buffer(struct.pack("16xH2xiQQq16x", *fields))
        blocks = (ctypes.c_void_p * MAX_BACKGROUND)(*[ctypes.addressof(block)] * MAX_BACKGROUND)
        events = (ctypes.c_int64 * 4 * MAX_BACKGROUND)()
        with pause_processes([process.pid]):
            submission = pool.submit(libaio.io_submit, context, count, blocks)
            assert submission.result(DEADLOCK_TIMEOUT_SECONDS) == MAX_BACKGROUND
            read = pool.submit(read_page, descriptor, 0)
            time.sleep(0.2)  # It locks the page.
        completion = pool.submit(libaio.io_getevents, context, count, count, events, None)
        expect_completion(process, read, completion)
    check_result(libaio.io_destroy(context))
    assert {event[2] for event in events} == {1}


def test_truncate_completes_beside_a_read_ahead_of_several_requests(reader, descriptors):
    process, hold_points, pool, descriptor = reader
    read_page(descriptor, FILE_SIZE - 1)  # The truncate must revoke this lease.
    device = os.fstat(descriptor).st_dev
    name = f"{os.major(device)}:{os.minor(device)}" + ("-fuseblk" if os.major(device) else "")
    try:
        Path("/sys/class/bdi", name, "read_ahead_kb").write_text("2048")
    except OSError:
        pytest.skip("read_ahead_kb is not writable")
    advice = (os.posix_fadvise, descriptor, 2 * MIB, 2 * MIB, os.POSIX_FADV_WILLNEED)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_NORMAL)  # Applies the new window.
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    read_ahead = hold_points.start_call("page_read", pool, *advice)
    truncation = pool.submit(os.ftruncate, descriptors[0], 0)
    time.sleep(0.5)  # It freezes the file.
    hold_points.release("page_read")
    expect_completion(process, read_ahead, truncation)
