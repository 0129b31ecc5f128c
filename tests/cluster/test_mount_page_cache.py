"""Mounts with `-o page_cache`, which read files through the kernel's cache under file leases."""

import contextlib
import errno
import mmap
import os
import random
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
import seamfs
from local_cluster import (
    RECORD_SIZE,
    expect_errno,
    pause_processes,
    run_seamfs,
    start_mount_process,
    wait_until,
)
from test_mount_page_races import HoldPoints

CONTENT = random.randbytes(3 * RECORD_SIZE)


@pytest.fixture(scope="module")
def cached_mount(cluster):
    return cluster.mount("-o", "page_cache")


@pytest.fixture
def paths(cached_mount, mounts, unique_name):
    """A file with CONTENT, on the mount with the option and on another one."""
    (mounts[0] / unique_name).write_bytes(CONTENT)
    return cached_mount / unique_name, mounts[0] / unique_name


def map_file(file):
    return mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ)


def open_cached_file(path):
    """Waits until the last writer's leases are released, and reads the file into the cache."""

    def try_open():
        file = path.open("rb", 0)
        try:
            map_file(file).close()
        except OSError as error:
            assert error.errno == errno.ENODEV
            file.close()
            return None
        return file

    file = wait_until(try_open)
    read_file(file)
    return file


def read_file(file):
    return os.pread(file.fileno(), 100 * RECORD_SIZE, 0)


def write_at(path, offset, data):
    with path.open("r+b", 0) as file:
        os.pwrite(file.fileno(), data, offset)


def test_numpy_maps_an_unsealed_file_and_sees_later_writes(paths):
    local, remote = paths
    expected = np.arange(100_000)
    with remote.open("wb") as file:
        np.save(file, expected)
    with open_cached_file(local):
        array = np.load(local, mmap_mode="r")
    assert np.array_equal(array, expected)
    write_at(remote, array.offset, np.int64(-1).tobytes())
    assert array[0] == -1


def test_writable_descriptor_has_no_shared_mapping(paths):
    with open_cached_file(paths[0]), paths[0].open("r+b", 0) as file, expect_errno(errno.ENODEV):
        mmap.mmap(file.fileno(), 0)


@pytest.mark.parametrize("writer_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("change", ["overwrite", "growth", "truncate", "fallocate"])
def test_read_sees_a_change_at_once(paths, tmp_path, change, writer_index):
    model = tmp_path / "model"
    model.write_bytes(CONTENT)
    for _ in range(5):
        size, data = model.stat().st_size, random.randbytes(100)
        offset = random.randrange(size // 2, size)
        with open_cached_file(paths[0]) as reader, contextlib.ExitStack() as stack:
            for path in (model, paths[writer_index]):
                writer = stack.enter_context(path.open("r+b", 0)).fileno()
                read_file(reader)
                if change == "truncate":
                    os.ftruncate(writer, offset)
                elif change == "fallocate":
                    os.posix_fallocate(writer, size, 100)
                else:
                    os.pwrite(writer, data, offset if change == "overwrite" else size + 5000)
            assert read_file(reader) == model.read_bytes()


def test_fstat_sees_changed_attributes_at_once(paths):
    local, remote = paths
    with open_cached_file(local) as reader:
        remote.chmod(0o600)
        assert stat.S_IMODE(os.fstat(reader.fileno()).st_mode) == 0o600
    with open_cached_file(local) as reader:
        remote.unlink()
        assert os.fstat(reader.fileno()).st_nlink == 0


@pytest.mark.loads_library
def test_file_with_a_writer_bypasses_the_cache(cluster, paths, unique_name):
    with seamfs.Client(cluster.client_file) as client, client.open(unique_name, "r+") as writer:
        writer.hint_writes(0, 100, RECORD_SIZE, 100)
        writer.pwrite(b"w" * 100, 0)
        with paths[0].open("rb", 0) as reader:
            assert read_file(reader) == b"w" * 100 + CONTENT[100:]
            with expect_errno(errno.ENODEV):
                map_file(reader)
        assert client.get_statistics()["revokes"] == 0


@pytest.mark.loads_library
@pytest.mark.parametrize("was_sealed", [False, True], ids=["file_lease", "lifted_seal"])
def test_read_sees_unsaved_growth_by_many_writers(cluster, paths, unique_name, was_sealed):
    """A size query has at most three writers flush."""
    writer_count, row_count, length = 5, 10, 100
    if was_sealed:
        run_seamfs("seal", cluster.client_file, unique_name)
    with open_cached_file(paths[1 if was_sealed else 0]) as reader, contextlib.ExitStack() as stack:
        if was_sealed:
            run_seamfs("unseal", cluster.admin_file, unique_name)
        writers = []
        for index in range(writer_count):
            client = stack.enter_context(seamfs.Client(cluster.client_file))
            writers.append(stack.enter_context(client.open(unique_name, "r+")))
            writers[-1].pwrite(CONTENT[index : index + 1], index)  # Ends the file lease.
            offset = len(CONTENT) + index * length
            writers[-1].hint_writes(offset, length, writer_count * length, 10_000)
        for index in range(writer_count * row_count):
            data, offset = random.randbytes(length), len(CONTENT) + index * length
            writers[index % writer_count].pwrite(data, offset)
            assert os.pread(reader.fileno(), length, offset) == data


def get_suspension_prefix():
    """Returns a command prefix that sets CLOCK_BOOTTIME ahead, as a suspension does, if it can."""
    prefix = ["unshare", "--time", "--boottime", "1000"]
    expected_uptime = time.clock_gettime(time.CLOCK_BOOTTIME) + 999
    result = subprocess.run([*prefix, "cat", "/proc/uptime"], capture_output=True, check=False)
    is_supported = result.returncode == 0 and float(result.stdout.split()[0]) >= expected_uptime
    return prefix if is_supported else []


def test_mount_that_stops_before_a_reply_serves_no_stale_page(
    private_cluster, tmp_path_factory, monkeypatch
):
    """The reply was prepared under the file lease, and precedes the notification of its end."""
    private_cluster.start("--servers", 3, "--memory-mib", 256)
    remote = private_cluster.mount() / "file"
    remote.write_bytes(b"old")
    hold_directory, mount = (tmp_path_factory.mktemp(name) for name in ("hold", "mount"))
    monkeypatch.setenv("SEAMFS_HOLD_DIRECTORY", str(hold_directory))
    hold_points = HoldPoints(hold_directory)
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(1))
        prefix, options = get_suspension_prefix(), ("-o", "page_cache")
        process = stack.enter_context(start_mount_process(private_cluster, mount, prefix, options))
        reader = stack.enter_context(open_cached_file(mount / "file"))
        is_written = threading.Event()
        stack.callback(is_written.set)
        stack.callback(hold_points.release_all)

        def read_after_held_reply():
            while not is_written.is_set():
                read_file(reader)
            return read_file(reader)

        content = hold_points.start_call("cached_attribute_reply", pool, read_after_held_reply)
        with pause_processes([process.pid]):
            write_at(remote, 0, b"new")
            is_written.set()
            (hold_directory / "attribute_notification").touch()
            hold_points.release("cached_attribute_reply")
        wait([content], timeout=1)  # Only a stale read ends while the notification is held.
        hold_points.release_all()
        assert content.result() == b"new"
