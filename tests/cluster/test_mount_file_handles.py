"""File handles, which an NFS server gives to its clients, are valid on every mount."""

import contextlib
import ctypes
import errno
import os
import struct

import pytest
from local_cluster import expect_errno, run_seamfs, wait_until

AT_FDCWD = -100
MAX_HANDLE_BYTES = 128

libc = ctypes.CDLL(None, use_errno=True)


def get_file_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_BYTES), 8 + MAX_HANDLE_BYTES)
    mount_id = ctypes.byref(ctypes.c_int())
    assert libc.name_to_handle_at(AT_FDCWD, bytes(path), handle, mount_id, 0) == 0
    return handle


@contextlib.contextmanager
def open_file_handle(mount, handle, flags=os.O_RDONLY):
    mount_descriptor = os.open(mount, os.O_RDONLY)
    descriptor = libc.open_by_handle_at(mount_descriptor, handle, flags)
    error_code = ctypes.get_errno()
    os.close(mount_descriptor)
    if descriptor < 0:
        if error_code == errno.EPERM:
            pytest.skip("open_by_handle_at needs CAP_DAC_READ_SEARCH")
        raise OSError(error_code, os.strerror(error_code))
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def can_write(mount, handle):
    try:
        with open_file_handle(mount, handle, os.O_WRONLY):
            return True
    except OSError as error:
        assert error.errno == errno.ESTALE
        return False


def test_file_opens_on_a_mount_that_has_not_looked_it_up(mounts, directories):
    path = directories[0] / "file"
    path.write_bytes(b"first")
    handle = get_file_handle(path)
    path = path.rename(directories[0] / "renamed")
    with open_file_handle(mounts[1], handle, os.O_RDWR | os.O_APPEND) as descriptor:
        assert os.fstat(descriptor).st_size == 5
        with open(path, "ab") as file:
            file.write(b" second")
        os.write(descriptor, b" third")
        assert os.pread(descriptor, 100, 0) == b"first second third"
    assert path.read_bytes() == (directories[1] / "renamed").read_bytes() == b"first second third"


def test_directory_opens_at_its_current_path(mounts, directories):
    (directories[0] / "old" / "inner" / "child").mkdir(parents=True)
    handle = get_file_handle(directories[0] / "old" / "inner")
    (directories[0] / "old").rename(directories[0] / "new")
    with open_file_handle(mounts[1], handle) as descriptor:
        assert os.listdir(descriptor) == ["child"]
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(directories[1] / "new" / "inner")
        (directories[0] / "new" / "inner").rename(directories[0] / "moved")
        assert sorted(os.listdir(directories[1])) == ["moved", "new"]
        assert os.path.samestat(os.fstat(descriptor), (directories[1] / "moved").stat())


@pytest.mark.parametrize("is_directory", [False, True])
def test_handle_is_stale_after_deletion(mounts, directories, is_directory):
    path = directories[0] / "entry"
    path.mkdir() if is_directory else path.write_bytes(b"in the trash")
    handle = get_file_handle(path)
    path.rmdir() if is_directory else path.unlink()
    path.write_bytes(b"successor")
    with pytest.raises(OSError) as failure, open_file_handle(mounts[1], handle):
        pass
    assert failure.value.errno == errno.ESTALE


def test_handle_cannot_change_a_deleted_file_that_the_kernel_caches(mounts, directories):
    path = directories[0] / "file"
    (directories[1] / "file").write_bytes(b"in the trash")
    handle = get_file_handle(path)
    with open_file_handle(mounts[0], handle, os.O_PATH) as descriptor:
        (directories[1] / "file").unlink()
        # The mount keeps files open for a while after any ESTALE, as that of an earlier test.
        wait_until(lambda: not can_write(mounts[0], handle), timeout=30)
        with expect_errno(errno.ESTALE):
            os.truncate(f"/proc/self/fd/{descriptor}", 0)


def test_deleted_file_that_is_open_can_be_reopened(directories, descriptors):
    (directories[1] / "file").unlink()
    with open(f"/proc/self/fd/{descriptors[0]}", "wb") as file:
        file.write(b"reopened")
    assert os.pread(descriptors[1], 100, 0) == b"reopened"


def test_empty_protected_file_can_be_deleted_after_a_stale_handle(cluster, mounts, directories):
    (directories[1] / "removed").mkdir()
    handle = get_file_handle(directories[1] / "removed")
    (directories[1] / "removed").rmdir()
    run_seamfs("protect", cluster.client_file, directories[0].name)
    (directories[0] / "lock.pid").touch()
    with expect_errno(errno.ESTALE), open_file_handle(mounts[0], handle):
        pass
    (directories[0] / "lock.pid").unlink()


def test_directory_opens_in_a_mount_of_a_subdirectory(private_cluster):
    private_cluster.start("--servers", 3)
    whole_mount = private_cluster.mount()
    (whole_mount / "team" / "line" / "inner").mkdir(parents=True)
    (whole_mount / "other").mkdir()
    mount = private_cluster.mount("-o", "subdirectory=/team")
    with open_file_handle(mount, get_file_handle(whole_mount / "team/line/inner")) as descriptor:
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(mount / "line" / "inner")
    outside_handle = get_file_handle(whole_mount / "other")
    with pytest.raises(OSError) as failure, open_file_handle(mount, outside_handle):
        pass
    assert failure.value.errno == errno.ESTALE
