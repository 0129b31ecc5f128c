"""File and namespace semantics through separate mounts."""

import ctypes
import errno
import mmap
import os
import random
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import seamfs
from local_cluster import RECORD_SIZE, expect_errno, wait_until

MIB = 1 << 20
OTHER_USER = 54321
AT_FDCWD = -100
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


def call_libc(name, *arguments):
    """Returns 0 or the errno."""
    return getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) and ctypes.get_errno()


def test_boundary_page_keeps_other_nodes_bytes(descriptors):
    first, second, reader = descriptors
    records = [random.randbytes(RECORD_SIZE) for _ in range(4)]
    os.pwrite(first, records[0], 0)
    os.pwrite(second, records[1], RECORD_SIZE)
    os.fsync(second)
    os.pwrite(first, records[3], 3 * RECORD_SIZE)
    os.fsync(first)
    records[2] = bytes(RECORD_SIZE)
    assert os.pread(reader, MIB, 0) == b"".join(records)


def test_open_descriptor_sees_rewrites_and_growth(descriptors):
    writer, reader, _ = descriptors
    for length in range(1000, 21000, 1000):
        data = random.randbytes(length)
        os.pwrite(writer, data, 0)
        for _ in range(3):
            assert os.pread(reader, MIB, 0) == data
        os.fsync(writer)
        assert os.fstat(reader).st_size == os.lseek(reader, 0, os.SEEK_END) == length


def test_read_of_many_small_extents(descriptors):
    writer, reader, _ = descriptors
    os.pwrite(writer, b"ab" * 2000, 0)
    for offset in range(4001, 8000, 2):
        os.pwrite(writer, b"c", offset)
    assert os.pread(reader, MIB, 0) == b"ab" * 2000 + b"\0c" * 2000


def test_truncate_drops_other_nodes_cached_bytes(descriptors):
    writer, truncator, reader = descriptors
    os.pwrite(writer, b"x" * (3 * MIB), 0)
    os.ftruncate(truncator, 10)
    os.ftruncate(truncator, 2 * MIB)
    os.fsync(writer)
    assert os.pread(reader, 4 * MIB, 0) == b"x" * 10 + bytes(2 * MIB - 10)


def test_seeks_report_holes_of_whole_blocks(descriptors):
    first, second, reader = descriptors
    os.ftruncate(reader, 5 * MIB)
    os.pwrite(first, b"x" * MIB, 613)
    os.pwrite(second, b"y" * 7, MIB + 1100)  # After a hole within two blocks.
    os.pwrite(reader, b"z", 3 * MIB + 1)
    assert os.lseek(reader, 0, os.SEEK_HOLE) == 0
    assert os.lseek(reader, 0, os.SEEK_DATA) == 512
    assert os.lseek(reader, 600, os.SEEK_DATA) == 600
    assert os.lseek(reader, 512, os.SEEK_HOLE) == MIB + 1536
    assert os.lseek(reader, MIB + 1536, os.SEEK_DATA) == 3 * MIB
    with expect_errno(errno.ENXIO):
        os.lseek(reader, 3 * MIB + 512, os.SEEK_DATA)
    with expect_errno(errno.ENXIO):
        os.lseek(reader, 5 * MIB, os.SEEK_HOLE)


def test_fallocate_only_grows(descriptors):
    first, second, _ = descriptors
    os.pwrite(first, b"data", 2 * MIB)
    os.posix_fallocate(second, 0, MIB)
    assert os.pread(second, 10, 2 * MIB) == b"data"
    os.posix_fallocate(second, MIB, 2 * MIB)
    extent = (ctypes.c_int64(0), ctypes.c_int64(9 * MIB))
    assert call_libc("fallocate", first, FALLOC_FL_KEEP_SIZE, *extent) == 0
    assert os.fstat(first).st_size == 3 * MIB
    punch_mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    assert call_libc("fallocate", first, punch_mode, *extent) == errno.EOPNOTSUPP


def test_modification_time(directories, descriptors):
    writer, path = descriptors[0], directories[1] / "file"
    for explicit_time in (10**18 + 1, 4 * 10**18, -(10**17) - 5):
        os.pwrite(writer, b"before", 0)
        os.utime(writer, ns=(7, explicit_time))
        os.fsync(writer)
        assert (path.stat().st_atime_ns, path.stat().st_mtime_ns) == (7, explicit_time)
        os.pwrite(writer, b"after", 0)
        os.fsync(writer)
        assert path.stat().st_mtime_ns == path.stat().st_ctime_ns
    write_time = path.stat().st_mtime_ns
    os.ftruncate(writer, 1)
    assert path.stat().st_mtime_ns > write_time


def test_directories(directories):
    first, second, _ = directories
    (first / "a" / "b").mkdir(parents=True)
    with expect_errno(errno.EEXIST):
        (second / "a").mkdir()
    with expect_errno(errno.ENOTEMPTY):
        (second / "a").rmdir()
    (second / "a").rename(second / "c")
    assert not (first / "a").exists()
    (first / "c" / "b").rmdir()
    assert os.listdir(second / "c") == []


def assert_seekdir_survives_removal(directory, names):
    libc = ctypes.CDLL(None)
    libc.opendir.restype = libc.readdir64.restype = ctypes.c_void_p
    libc.telldir.restype = ctypes.c_long
    stream = ctypes.c_void_p(libc.opendir(os.fsencode(directory)))

    def read_name():
        entry = libc.readdir64(stream)
        return entry and ctypes.string_at(entry + 19)  # The offset of d_name.

    try:
        while read_name() != names[9]:
            pass
        position = ctypes.c_long(libc.telldir(stream))
        assert list(iter(read_name, None)) == names[10:]
        (directory / os.fsdecode(names[0])).unlink()
        libc.seekdir(stream, position)
        assert read_name() == names[10]
    finally:
        libc.closedir(stream)


@pytest.mark.loads_library
def test_listing_spans_pages_and_names_are_bytes(cluster, directories):
    names = {f"file-{index}".encode() for index in range(2500)} | {b"\xff\xfe \n\\", b"n" * 255}
    parent = os.fsencode(directories[0].name)
    # The kernel would serialize the creation of files in one directory.
    with seamfs.Client(cluster.client_file) as client, ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda name: client.open(parent + b"/" + name, "x").close(), names))
    assert os.listdir(os.fsencode(directories[1])) == sorted(names)
    assert_seekdir_survives_removal(directories[1], sorted(names))
    with expect_errno(errno.ENAMETOOLONG):
        (directories[0] / ("n" * 256)).touch()


def test_rename_replaces_atomically(directories):
    first, second, _ = directories
    for version in (b"1", b"22"):
        (first / "temporary").write_bytes(version)
        (first / "temporary").replace(first / "current")
        assert (second / "current").read_bytes() == version
    (first / "other").touch()
    paths = (AT_FDCWD, bytes(second / "other"), AT_FDCWD, bytes(second / "current"))
    assert call_libc("renameat2", *paths, RENAME_NOREPLACE) == errno.EEXIST
    assert call_libc("renameat2", *paths, RENAME_EXCHANGE) == errno.EINVAL


@pytest.mark.parametrize("is_renamed_over", [False, True])
def test_open_file_outlives_its_name(directories, is_renamed_over):
    path = directories[0] / "file"
    with open(path, "w+b", buffering=0) as file:
        if is_renamed_over:
            (directories[0] / "new").touch()
            (directories[0] / "new").replace(path)
        else:
            path.unlink()
        file.write(b"kept")
        os.fsync(file.fileno())
        assert os.fstat(file.fileno()).st_nlink == 0
        assert os.pread(file.fileno(), 10, 0) == b"kept"


@pytest.mark.parametrize(("flags", "expected_count"), [(os.O_EXCL, 1), (0, 3)])
def test_concurrent_creation(directories, flags, expected_count):
    def create_file(path):
        try:
            os.close(os.open(path, os.O_CREAT | os.O_WRONLY | flags))
            return True
        except FileExistsError:
            return False

    with ThreadPoolExecutor(3) as pool:
        for index in range(20):
            paths = [directory / str(index) for directory in directories]
            assert sum(pool.map(create_file, paths)) == expected_count


def test_symlink(directories):
    first, second, _ = directories
    (first / "target").write_text("text")
    (first / "link").symlink_to("target")
    assert os.readlink(second / "link") == "target"
    assert (second / "link").lstat().st_size == len("target")
    assert (second / "link").read_text() == "text"


@needs_root
def test_permissions_follow_changes_on_other_nodes(directories):
    first, second, _ = directories

    def run_as_other_user(script):
        options = {"user": OTHER_USER, "group": OTHER_USER, "extra_groups": [], "cwd": second}
        return subprocess.run(["sh", "-c", script], check=False, **options).returncode

    (first / "file").write_text("text")
    (first / "file").chmod(0o600)
    assert run_as_other_user("cat file") != 0
    assert run_as_other_user("touch new") != 0
    os.chown(first / "file", OTHER_USER, -1)
    (first / "file").chmod(0o4700)
    assert run_as_other_user("echo more >> file") == 0
    assert stat.S_IMODE((first / "file").stat().st_mode) == 0o700

    (first / "shared").mkdir()
    os.chown(first / "shared", 0, 777)
    (first / "shared").chmod(0o2777)
    assert run_as_other_user("mkdir shared/new") == 0
    status = (first / "shared" / "new").stat()
    assert (status.st_uid, status.st_gid) == (OTHER_USER, 777)
    assert status.st_mode & stat.S_ISGID


def test_statfs(mounts):
    capacity = os.statvfs(mounts[0])
    assert 0 < capacity.f_bavail <= capacity.f_blocks
    assert capacity.f_namemax == 255


def test_unsupported_calls_have_documented_errors(directories, descriptors):
    path = directories[0] / "file"
    path.write_bytes(b"text")
    with expect_errno(errno.ENODEV):
        mmap.mmap(descriptors[0], 4)
    with mmap.mmap(descriptors[0], 4, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"text"
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(path, "system.name", b"value")
    with expect_errno(errno.EFBIG):
        os.pwrite(descriptors[0], b"x", 1 << 62)


def test_lookup_keeps_size_for_stat_and_private_mapping(directories):
    data = random.randbytes(3 * RECORD_SIZE)
    path = directories[1] / "file"
    for length in (RECORD_SIZE, len(data)):
        (directories[0] / "file").write_bytes(data[:length])
        assert path.stat().st_size == length
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        os.close(os.open(path, os.O_PATH))
        assert mapping[:] == data


def test_reader_always_finds_a_file_that_is_renamed_over(directories):
    first, second, _ = directories

    def replace_file(count):
        for _ in range(count):
            (first / "temporary").write_bytes(b"text")
            (first / "temporary").replace(first / "current")

    replace_file(1)
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(replace_file, 50)
        while not writer.done():
            assert (second / "current").stat().st_size == 4
        writer.result()


def test_parent_of_an_open_directory_follows_a_remote_rename(directories, request):
    (directories[0] / "child").mkdir()
    descriptor = os.open(directories[0] / "child", os.O_RDONLY)
    request.addfinalizer(lambda: os.close(descriptor))
    new_parent = directories[1] / "new_parent"
    new_parent.mkdir()
    (directories[1] / "child").rename(new_parent / "renamed")
    for _ in range(5):  # Repeats only if a stall may have exceeded the mount's timeout of 2 s.
        time.sleep(2)  # The documented bound.
        start_time = time.monotonic()
        parent = os.stat("..", dir_fd=descriptor)
        if time.monotonic() - start_time < 2:
            break
    assert parent.st_ino == new_parent.stat().st_ino
    assert os.readlink(f"/proc/self/fd/{descriptor}").endswith("/new_parent/renamed")


def test_chmod_keeps_the_time_of_a_write_that_replaced_a_future_time(directories):
    path = directories[0] / "file"
    path.touch()
    future_time_ns = path.stat().st_ctime_ns + 2 * 10**9
    os.utime(path, ns=(future_time_ns, future_time_ns))
    with open(path, "r+b") as file:
        file.write(b"new")
    expected = path.stat().st_mtime_ns
    wait_until(lambda: time.time_ns() > future_time_ns)
    path.chmod(0o600)
    assert path.stat().st_mtime_ns == expected != future_time_ns
