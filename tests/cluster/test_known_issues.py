"""Open bugs. Each test asserts the correct behavior, and is strict unless timing affects it."""

import contextlib
import ctypes
import os

import pytest
from local_cluster import (
    RECORD_SIZE,
    start_mount_process,
)

MIB = 1 << 20
RECORD = b"r" * RECORD_SIZE


@pytest.mark.xfail(raises=AssertionError, reason="syncfs saves nothing on a default mount")
def test_syncfs_saves_accepted_writes(private_cluster, unique_name, tmp_path):
    private_cluster.start()
    with start_mount_process(private_cluster, tmp_path) as process:
        file = (tmp_path / unique_name).open("wb", 0)
        with contextlib.suppress(OSError), file:  # close() fails without the mount process.
            file.write(RECORD)
            ctypes.CDLL(None).syncfs(file.fileno())
            process.kill()
            process.wait()
    assert len((private_cluster.mount() / unique_name).read_bytes()) == RECORD_SIZE


@pytest.mark.xfail(raises=AssertionError, reason="an untraced RWF_APPEND uses a stale size")
def test_untraced_append_follows_a_remote_record(untraced_mounts, descriptors, unique_name):
    with open(os.open(untraced_mounts[0] / unique_name / "file", os.O_WRONLY), "wb") as file:
        os.pwrite(descriptors[1], RECORD, RECORD_SIZE)
        os.fsync(descriptors[1])
        with contextlib.suppress(OSError):
            os.pwritev(file.fileno(), [b"a" * RECORD_SIZE], 0, os.RWF_APPEND)
    assert os.pread(descriptors[1], 1, 0) == b"\0"


@pytest.mark.xfail(raises=AssertionError, reason="sendfile ends at a stale size")
def test_sendfile_sees_remote_growth(descriptors, tmp_path):
    os.pwrite(descriptors[1], RECORD, 0)
    os.fsync(descriptors[1])
    with (tmp_path / "copy").open("wb") as copy:
        assert os.sendfile(copy.fileno(), descriptors[0], 0, RECORD_SIZE) == RECORD_SIZE
