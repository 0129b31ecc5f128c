"""The kernel checks calls against its cached mode and owner, which other nodes make stale."""

import contextlib
import ctypes
import errno
import os
import subprocess
import time

import pytest
from local_cluster import RECORD_SIZE, expect_errno, start_mount_process, wait_until
from test_mount_appends import AT_EMPTY_PATH, AT_STATX_DONT_SYNC, LIBC, run_mount_process
from test_mount_permissions import CALLER_UID, OTHER_UID, expect_refusal, switch_user

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
STATX_UID = 0x8
MNT_EXPIRE = 0x4


def get_cached_owner(descriptor):
    """Returns the kernel's uid without a request to the mount."""
    attributes = (ctypes.c_uint32 * 64)()  # A struct statx, whose stx_uid has the index 5.
    flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    assert LIBC.statx(descriptor, b"", flags, STATX_UID, attributes) == 0
    return attributes[5]


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@pytest.fixture
def directory(directories):
    """A descriptor of `directories[0]`, whose ancestors other users may not search."""
    directories[0].chmod(0o755)
    with open_descriptor(directories[0], os.O_RDONLY) as descriptor:
        yield descriptor


@pytest.fixture
def writer(directories):
    """The new file "file" with mode 0600. It is write-only, so it gets no periodic refresh."""
    with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT) as descriptor:
        yield descriptor


def extend_file(descriptor):
    """The mount then makes the kernel ignore the replies to LOOKUP and GETATTR."""
    os.write(descriptor, bytes(RECORD_SIZE))


def test_mode_that_another_node_restores_is_enforced(directories, directory, writer):
    os.fchmod(writer, 0o666)
    extend_file(writer)
    (directories[1] / "file").chmod(0o600)
    with switch_user(), expect_errno(errno.EACCES):
        os.open("file", os.O_WRONLY, dir_fd=directory)


def test_lazily_unmounted_mount_enforces_a_new_mode(cluster, directories, unique_name, tmp_path):
    """The mount process has no path to the file, so the kernel keeps the old mode."""
    with (
        run_mount_process(cluster, tmp_path),
        open_descriptor(tmp_path / unique_name / "file", os.O_WRONLY | os.O_CREAT) as writer,
    ):
        os.fchmod(writer, 0o666)
        subprocess.run(["fusermount3", "-uz", tmp_path], check=True)
        extend_file(writer)
        (directories[1] / "file").chmod(0o600)
        with switch_user(), expect_errno(errno.EACCES):
            os.open(f"/proc/self/fd/{writer}", os.O_WRONLY)


def test_new_owner_can_change_the_mode_by_path(directories, directory, writer):
    extend_file(writer)
    os.chown(directories[1] / "file", CALLER_UID, -1)
    with switch_user():
        os.chmod("file", 0o640, dir_fd=directory)


def test_new_owner_can_unlink_in_a_sticky_directory(directories, directory, writer):
    os.fchmod(directory, 0o1777)
    extend_file(writer)
    os.chown(directories[1] / "file", CALLER_UID, -1)
    with switch_user():
        os.unlink("file", dir_fd=directory)


@pytest.mark.parametrize("name", ["file", "."])
def test_new_owner_reaches_an_open_descriptor(directories, directory, writer, name):
    descriptor = writer if name == "file" else directory
    for uid in (OTHER_UID, CALLER_UID):
        os.chown(directories[1] / name, uid, -1)
        wait_until(lambda uid=uid: get_cached_owner(descriptor) == uid, timeout=60)
    with switch_user():
        os.fchmod(descriptor, 0o750)


def test_new_owner_reaches_the_root_of_a_mount(cluster, directories, unique_name, tmp_path):
    with (
        start_mount_process(cluster, tmp_path, options=["-o", f"subdirectory={unique_name}"]),
        open_descriptor(tmp_path, os.O_PATH) as root,
    ):
        os.fstat(root)
        os.chown(directories[1], CALLER_UID, -1)
        wait_until(lambda: get_cached_owner(root) == CALLER_UID, timeout=60)


@pytest.mark.parametrize("name", ["directory", "."])
def test_remote_chmod_does_not_use_an_idle_mount(cluster, directories, unique_name, tmp_path, name):
    """A use can fail umount with EBUSY. Any use since the first MNT_EXPIRE fails the second."""
    (directories[1] / "directory").mkdir()
    with start_mount_process(cluster, tmp_path, options=["-o", f"subdirectory={unique_name}"]):
        os.listdir(tmp_path / name)
        time.sleep(1)  # For RELEASEDIR and the probe at the start.
        assert LIBC.umount2(bytes(tmp_path), MNT_EXPIRE) == -1
        (directories[1] / name).chmod(0o711)
        time.sleep(0.5)
        assert LIBC.umount2(bytes(tmp_path), MNT_EXPIRE) == 0


@pytest.mark.parametrize("name", ["file", "."])
def test_former_owner_cannot_change_times(directories, directory, writer, name):
    descriptor = writer if name == "file" else directory
    os.fchown(descriptor, CALLER_UID, -1)
    os.chown(directories[1] / name, OTHER_UID, -1)
    with expect_refusal():
        os.utime(descriptor, (1, 1))
    with switch_user(), expect_errno(errno.EACCES):
        os.utime(descriptor)
    os.chmod(directories[1] / name, 0o777)
    with switch_user():
        os.utime(descriptor)
