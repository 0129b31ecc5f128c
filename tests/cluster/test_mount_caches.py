"""The kernel's cached sizes, pages and permissions, beyond what the differential test covers."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import subprocess

import pytest
from linux_aio import AioQueue
from local_cluster import RECORD_SIZE, expect_errno, run_seamfs, wait_until
from mount_calls import Caller, list_methods, repeat_in_background

KERNEL_VERSION = tuple(map(int, os.uname().release.split("-")[0].split(".")[:2]))
OTHER_USER = 54321

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def pause_nodes(cluster, nodes):
    """Returns a context manager that resumes them."""
    stack = contextlib.ExitStack()
    for process_id in map(cluster.get_process_id, nodes):
        os.kill(process_id, signal.SIGSTOP)
        stack.callback(os.kill, process_id, signal.SIGCONT)
    return stack


@pytest.mark.parametrize("method", list_methods("read_"))
def test_idle_reader_sees_growth_without_a_barrier(directories, descriptors, method):
    os.pwrite(descriptors[0], b"first", 0)
    os.fsync(descriptors[0])
    with Caller(directories[1] / "file", is_traceable=True) as reader:
        os.pwrite(descriptors[0], b"second", 5)
        os.fsync(descriptors[0])
        assert wait_until(lambda: getattr(reader, method)(100, 5)) == b"second"


@pytest.mark.parametrize("call", ["pread", "lseek"])
@pytest.mark.parametrize("mount_fixture", ["mounts", "untraced_mounts"])
def test_read_sees_growth_after_unseal(request, cluster, unique_name, mount_fixture, call):
    record = b"r" * RECORD_SIZE
    local, remote = (mount / unique_name for mount in request.getfixturevalue(mount_fixture)[:2])
    remote.write_bytes(record)
    run_seamfs("seal", cluster.client_file, unique_name)
    with local.open("rb", 0) as reader:
        reader.read(RECORD_SIZE)
        run_seamfs("unseal", cluster.admin_file, unique_name)
        with local.open("r+b", 0), remote.open("r+b", 0) as writer:
            local.chmod(0o664)
            os.pwrite(writer.fileno(), record, RECORD_SIZE)
            os.fsync(writer)
            if call == "lseek":
                assert reader.seek(0, os.SEEK_END) == 2 * RECORD_SIZE
            assert os.pread(reader.fileno(), RECORD_SIZE, RECORD_SIZE) == record


def test_splice_ends_at_another_nodes_truncate_beside_a_local_writer(directories, descriptors):
    os.ftruncate(descriptors[0], RECORD_SIZE)
    with (
        Caller(directories[1] / "file", is_traceable=True) as reader,
        repeat_in_background(lambda: os.pwrite(descriptors[1], b"\0", 0)),
    ):
        for size in range(RECORD_SIZE - 1, 0, -5000):
            os.ftruncate(descriptors[0], size)
            assert len(reader.read_splice(RECORD_SIZE, 0)) == size


@pytest.mark.parametrize("method", ["read_sendfile", "read_mapping"])
def test_read_ends_at_another_nodes_truncate_beside_failing_writes(
    untraced_mounts, descriptors, unique_name, method
):
    """The kernel ignores attributes during each truncate with which it undoes such a write."""
    os.ftruncate(descriptors[0], RECORD_SIZE)
    path = untraced_mounts[0] / unique_name / "file"
    with contextlib.ExitStack() as stack:
        reader, *writers = (stack.enter_context(Caller(path, is_traceable=False)) for _ in range(4))
        with repeat_in_background(*(writer.fail_asynchronous_write for writer in writers)):
            for size in range(RECORD_SIZE - 1, 0, -2500):
                os.ftruncate(descriptors[0], size)
                assert len(getattr(reader, method)(RECORD_SIZE, 0)) == size


@pytest.mark.parametrize("writer_index", [0, 1])
def test_private_mapping_follows_writes_into_data_and_holes(descriptors, writer_index):
    os.ftruncate(descriptors[0], 10 * RECORD_SIZE)
    expected = bytearray(10 * RECORD_SIZE)
    with mmap.mmap(descriptors[0], 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        for version in range(1, 21):
            assert mapping[:] == expected
            offset, record = version % 10 * RECORD_SIZE, bytes([version]) * RECORD_SIZE
            os.pwrite(descriptors[writer_index], record, offset)
            expected[offset : offset + RECORD_SIZE] = record


@pytest.mark.skipif(KERNEL_VERSION < (6, 7), reason="needs FUSE_DIRECT_IO_ALLOW_MMAP")
def test_read_only_mount_has_coherent_shared_mappings(cluster, descriptors, unique_name):
    os.pwrite(descriptors[0], b"old", 0)
    os.fsync(descriptors[0])
    with (
        open(cluster.mount("-o", "ro") / unique_name / "file", "rb") as file,
        mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ) as mapping,
    ):
        assert mapping[:] == b"old"
        os.pwrite(descriptors[0], b"new", 0)
        assert mapping[:] == b"new"


def test_pages_are_dropped_when_their_leases_cannot_be_renewed(private_cluster):
    private_cluster.start("--servers", 3)
    path = private_cluster.mount() / "file"
    path.write_bytes(b"text")
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))

        def is_page_cached():
            state = ctypes.c_ubyte()
            assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(state)) == 0
            return state.value & 1

        assert mapping[:] == b"text"
        assert is_page_cached()
        with pause_nodes(private_cluster, private_cluster.list_nodes()):
            wait_until(lambda: not is_page_cached())


def test_ambiguous_requests_fail_once_and_change_nothing(untraced_mounts, descriptors, unique_name):
    other = descriptors[0]
    with open(untraced_mounts[0] / unique_name / "file", "ab", buffering=0) as file:
        # A descriptor that cannot read gets no periodic refresh.
        stale = file.fileno()
        fcntl.fcntl(stale, fcntl.F_SETFL, 0)
        for call, expected in [
            (lambda: os.pwritev(stale, [b"+"], 0, os.RWF_APPEND), b"saved+"),
            (lambda: os.pwrite(stale, b"S", 6), b"saved+Saved"),
            (lambda: os.ftruncate(stale, 11), b"saved+Saved"),
        ]:
            os.pwritev(other, [b"saved"], 0, os.RWF_APPEND)
            content = os.pread(other, 100, 0)
            with expect_errno(errno.ESTALE):
                call()
            assert os.pread(other, 100, 0) == content
            call()
            assert os.pread(other, 100, 0) == expected


@pytest.mark.parametrize("barrier", list_methods("barrier_"))
def test_barrier_makes_a_write_at_the_old_size_unambiguous(
    untraced_mounts, descriptors, unique_name, barrier
):
    with Caller(untraced_mounts[0] / unique_name / "file", is_traceable=False) as caller:
        os.pwritev(descriptors[0], [b"saved"], 0, os.RWF_DSYNC)
        getattr(caller, barrier)()
        os.pwrite(caller.descriptor, b"S", 0)
    assert os.pread(descriptors[0], 100, 0) == b"Saved"


@needs_root
def test_chmod_takes_effect_while_the_file_changes(directories, descriptors):
    path, (first, second, _) = directories[0] / "file", descriptors
    options = {"user": OTHER_USER, "group": OTHER_USER, "extra_groups": [], "cwd": directories[1]}
    with repeat_in_background(
        lambda: os.pwritev(first, [b"x"], 0, os.RWF_APPEND),
        lambda: os.fstat(second),
        lambda: os.pwrite(second, b"y", 0),
    ):
        for mode in [0o600, 0o644] * 10:
            path.chmod(mode)
            result = subprocess.run(["test", "-r", "file"], check=False, **options)
            assert (result.returncode == 0) == (mode == 0o644)


def test_asynchronous_read_does_not_block_its_submission(private_cluster):
    private_cluster.start("--servers", 3)
    path = private_cluster.mount() / "file"
    path.write_bytes(b"text")
    with open(path, "rb") as file, AioQueue() as queue:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        with pause_nodes(private_cluster, ["server-0", "server-1", "server-2"]) as paused:
            queue.on_submitted = paused.close
            assert queue.read(file.fileno(), 100, 0) == b"text"


@pytest.fixture
def block_device_path(cluster, descriptors, unique_name, tmp_path):
    """The file of `descriptors` on a fuseblk mount."""
    (tmp_path / "image").write_bytes(bytes(mmap.PAGESIZE))
    command = ["losetup", "--find", "--show", tmp_path / "image"]
    device = subprocess.run(command, capture_output=True, text=True, check=False).stdout.strip()
    if not device:
        pytest.skip("no loop device is available")
    try:
        mount = cluster.mount("-o", f"blkdev,fsname={device}")
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)  # Deferred until the unmount.
    return mount / unique_name / "file"


@needs_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 18), reason="the kernel sends fuseblk no SYNCFS")
def test_syncfs_saves_on_a_block_device_mount(block_device_path, descriptors):
    with open(block_device_path, "r+b", buffering=0) as file:
        for size in range(2, 40, 2):
            os.pwrite(file.fileno(), b"x", size - 1)
            assert ctypes.CDLL(None).syncfs(file.fileno()) == 0
            assert os.fstat(descriptors[0]).st_size == size


@needs_root
def test_splice_on_a_block_device_mount_sees_growth_within_a_page(block_device_path, descriptors):
    with Caller(block_device_path, is_traceable=True) as reader:
        for size in range(1000, 5000, 1000):
            os.pwritev(descriptors[0], [b"x"], size - 1, os.RWF_DSYNC)
            assert reader.barrier_fstat() == size
            assert reader.read_splice(1000, size - 1) == b"x"
