"""One mount changes the name or the times of a file that another mount has open."""

import contextlib
import functools
import os
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import c_library
import pytest


def test_open_file_survives_a_rename_by_another_node(directories):
    expected = os.urandom(3 << 20)
    (directories[0] / "file").write_bytes(expected)
    (directories[0] / "new").write_bytes(b"new")
    with open(directories[1] / "file", "rb") as reader:
        (directories[0] / "new").rename(directories[0] / "file")
        time.sleep(3)  # A file that no node has open is deleted within this time.
        assert reader.read() == expected
    assert (directories[1] / "file").read_bytes() == b"new"


def test_flush_keeps_a_later_modification_time(descriptors):
    writer, setter, _ = descriptors
    for index in range(20):
        os.pwrite(writer, b"record", index * 6)
        os.utime(setter, ns=(index, index))
        os.fsync(writer)
        assert os.fstat(setter).st_mtime_ns == index


def test_listing_in_progress_sees_another_nodes_changes(directories):
    writer, reader = directories[:2]
    names = [f"{index:02}" for index in range(40)]
    for name in names:
        (writer / name).write_bytes(b"old")
    time.sleep(2.5)  # The writer withdraws its declarations, which allows leases on the contents.
    assert os.listdir(reader) == names
    for index, name in enumerate(names):
        expected = b"old"
        if index % 10 == 9:
            expected = b"changed"
            (writer / name).write_bytes(expected)
        elif index % 10 == 4:
            expected = b"old and more"
            with (writer / name).open("ab") as file:
                file.write(b" and more")
        assert (reader / name).stat().st_size == len(expected)
        assert (reader / name).read_bytes() == expected


def test_descriptor_of_a_directory_sees_changes_at_once(directories, request):
    first, second = directories[:2]
    descriptor = os.open(first, os.O_DIRECTORY)
    request.addfinalizer(functools.partial(os.close, descriptor))
    for index, mode in enumerate((0o750, 0o700, 0o755)):
        assert os.fstat(descriptor).st_nlink == 2 + index
        second.chmod(mode)
        assert stat.S_IMODE(os.fstat(descriptor).st_mode) == mode
        (second / str(index)).mkdir()


def test_descriptor_of_a_file_sees_changes_at_once(directories):
    first, second = directories[:2]
    with open(first / "file", "wb") as file:
        for mode in (0o640, 0o600):
            (second / "file").chmod(mode)
            assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == mode
        (second / "file").unlink()
        assert os.fstat(file.fileno()).st_nlink == 0


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("call", ["rmdir", "rename"])
def test_removed_directory_keeps_its_attributes(directories, request, node, call):
    for name in ("old", "new"):
        (directories[0] / name).mkdir(0o750)
    descriptor = os.open(directories[0] / "old", os.O_DIRECTORY)
    request.addfinalizer(functools.partial(os.close, descriptor))
    before = os.fstat(descriptor)
    if call == "rmdir":
        (directories[node] / "old").rmdir()
    else:
        (directories[node] / "new").rename(directories[node] / "old")
    after = os.fstat(descriptor)
    assert (after.st_nlink, after.st_ino, after.st_mode) == (0, before.st_ino, before.st_mode)
    assert os.listdir(descriptor) == []
    os.fchmod(descriptor, 0o700)
    os.fchown(descriptor, -1, -1)
    os.utime(descriptor, ns=(1, 2))
    after = os.fstat(descriptor)
    assert (after.st_nlink, stat.S_IMODE(after.st_mode), after.st_mtime_ns) == (0, 0o700, 2)


def test_removed_symbolic_link_keeps_its_target(directories, request):
    (directories[0] / "link").symlink_to("target")
    descriptor = os.open(directories[0] / "link", os.O_PATH | os.O_NOFOLLOW)
    request.addfinalizer(functools.partial(os.close, descriptor))
    (directories[1] / "link").unlink()
    assert os.fstat(descriptor).st_nlink == 0
    assert os.readlink("", dir_fd=descriptor) == "target"


@pytest.mark.parametrize(
    "call", ["mount", "mount_without_ids", pytest.param("library", marks=pytest.mark.loads_library)]
)
def test_chown_keeps_a_concurrent_chmod(cluster, directories, unique_name, call):
    def change_owner():
        if call == "library":
            assert c_library.call("chown", client, f"{unique_name}/file", os.getuid(), -1) == 0
        else:
            os.chown(first, os.getuid() if call == "mount" else -1, -1)

    first, second = (directory / "file" for directory in directories[:2])
    first.touch()
    connection = c_library.connect(cluster) if call == "library" else contextlib.nullcontext()
    with connection as client, ThreadPoolExecutor(1) as pool:
        first.chmod(0o6755)
        change_owner()
        assert stat.S_IMODE(second.stat().st_mode) == 0o755
        for _ in range(50):
            first.chmod(0o6755)
            change = pool.submit(second.chmod, 0o600)
            change_owner()
            change.result()
            assert stat.S_IMODE(second.stat().st_mode) == 0o600
