"""WRITE requests whose offset fits both an append and a positioned write, or two appends."""

import ctypes
import errno
import fcntl
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from linux_aio import UringQueue, has_io_uring, write_with_aio
from local_cluster import RECORD_SIZE, expect_errno
from test_mount_appends import KERNEL_VERSION, LIBC, MIB, PROT_NONE, run_mount_process
from test_mount_page_races import HoldPoints

RECORD = b"r" * RECORD_SIZE


@pytest.fixture
def held_mount(cluster, tmp_path_factory, monkeypatch):
    """A new mount and its hold points."""
    hold_directory, mount = (tmp_path_factory.mktemp(name) for name in ("hold", "mount"))
    monkeypatch.setenv("SEAMFS_HOLD_DIRECTORY", str(hold_directory))
    with run_mount_process(cluster, mount):
        hold_points = HoldPoints(hold_directory)
        yield mount, hold_points
        hold_points.release_all()


@pytest.mark.skipif(not has_io_uring(), reason="needs io_uring")
def test_uring_append_with_a_reused_entry_fills_no_hole(descriptors, unique_name, held_mount):
    mount, hold_points = held_mount
    with (
        open(mount / unique_name / "file", "wb") as file,
        UringQueue() as queue,
        ThreadPoolExecutor(1) as pool,
    ):
        os.pwritev(descriptors[0], [RECORD], RECORD_SIZE, os.RWF_DSYNC)
        append = (queue.write, file.fileno(), b"append", 0, os.RWF_APPEND)
        result = hold_points.start_call("write_inspection", pool, *append)
        queue.clear_entries()
        hold_points.release("write_inspection")
        with expect_errno(errno.ESTALE):
            result.result()
        assert pool.submit(*append).result() == 6
    assert os.pread(descriptors[0], 3 * RECORD_SIZE, 0) == bytes(RECORD_SIZE) + RECORD + b"append"


@pytest.mark.skipif(not has_io_uring(), reason="needs io_uring")
def test_uring_append_beside_a_completed_entry_fills_no_hole(directories):
    """The idle ring's entry has the append's descriptor number, buffer and stale offset."""
    with UringQueue() as idle_queue, UringQueue() as queue:
        with open(directories[0] / "private", "wb") as file:
            descriptor = file.fileno()
            assert idle_queue.write(descriptor, RECORD, 0) == RECORD_SIZE
        with open(directories[0] / "file", "wb") as file:
            assert file.fileno() == descriptor
            os.truncate(directories[1] / "file", 2 * RECORD_SIZE)
            with expect_errno(errno.ESTALE):
                queue.write(descriptor, RECORD, 0, os.RWF_APPEND)
            assert queue.write(descriptor, RECORD, 0, os.RWF_APPEND) == RECORD_SIZE
    assert (directories[1] / "file").read_bytes() == bytes(2 * RECORD_SIZE) + RECORD


@pytest.mark.skipif(not has_io_uring(), reason="needs io_uring")
@pytest.mark.xfail(
    KERNEL_VERSION >= (6, 10),
    reason="a completed entry looks like one in flight",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_uring_append_with_only_a_completed_entry_fills_no_hole(
    descriptors, unique_name, held_mount
):
    mount, hold_points = held_mount
    with UringQueue() as idle_queue, UringQueue() as queue, ThreadPoolExecutor(1) as pool:
        with open(mount / unique_name / "private", "wb") as file:
            descriptor = file.fileno()
            idle_queue.write(descriptor, RECORD, 0)
        with open(mount / unique_name / "file", "wb") as file:
            assert file.fileno() == descriptor
            os.ftruncate(descriptors[0], 2 * RECORD_SIZE)
            append = (queue.write, descriptor, RECORD, 0, os.RWF_APPEND)
            result = hold_points.start_call("write_inspection", pool, *append)
            queue.clear_entries()
            hold_points.release("write_inspection")
            if result.exception() is None:
                pytest.fail("the append was accepted at a stale size")
            assert result.exception().errno == errno.ESTALE


def stat_in_another_thread(path):
    thread = threading.Thread(target=os.stat, args=[path])
    thread.start()
    thread.join()


def test_aio_write_fills_a_hole_after_fcntl_has_set_o_direct(directories):
    with open(directories[0] / "file", "wb") as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        assert write_with_aio(file.fileno(), RECORD, 0) == RECORD_SIZE
        os.truncate(directories[1] / "file", 3 * RECORD_SIZE)
        stat_in_another_thread(directories[0] / "file")
        assert write_with_aio(file.fileno(), RECORD, RECORD_SIZE) == RECORD_SIZE
    assert (directories[1] / "file").read_bytes() == RECORD * 2 + bytes(RECORD_SIZE)


def test_aio_overwrite_succeeds_at_a_size_that_another_thread_has_replaced(directories):
    (directories[1] / "file").write_bytes(RECORD)
    with open(os.open(directories[0] / "file", os.O_WRONLY | os.O_DIRECT), "wb") as file:
        with open(directories[1] / "file", "ab") as other:
            other.write(RECORD * 2)
        stat_in_another_thread(directories[0] / "file")
        assert write_with_aio(file.fileno(), b"new", RECORD_SIZE) == 3
    assert (directories[1] / "file").read_bytes() == RECORD + b"new" + RECORD[3:] + RECORD


def test_append_after_an_unnoticed_short_append_is_a_new_call(descriptors, unique_name, held_mount):
    """The buffer becomes unreadable after the mount has decided to expect a second piece."""
    mount, hold_points = held_mount
    with (
        open(mount / unique_name / "file", "ab") as file,
        mmap.mmap(-1, 2 * MIB) as buffer,
        ThreadPoolExecutor(1) as pool,
    ):
        buffer.write(b"a" * len(buffer))
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + MIB)
        result = hold_points.start_call("write", pool, os.write, file.fileno(), buffer)
        assert LIBC.mprotect(address, MIB, PROT_NONE) == 0
        hold_points.release("write")
        assert result.result() == MIB
        assert LIBC.mprotect(address, MIB, mmap.PROT_READ) == 0
        fcntl.fcntl(descriptors[0], fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptors[0], b"other")  # Waits until the mount has given up the append lock.
        assert pool.submit(os.write, file.fileno(), buffer).result() == 2 * MIB
    expected = b"a" * MIB + b"other" + b"a" * (2 * MIB)
    assert hash(os.pread(descriptors[0], 4 * MIB, 0)) == hash(expected)
