"""Writes for which the kernel uses its cached file size, which other nodes make stale."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from linux_aio import UringQueue, has_io_uring, write_with_aio
from local_cluster import RECORD_SIZE, expect_errno, start_mount_process, wait_until
from test_mount_caches import KERNEL_VERSION

MIB = 1 << 20
RWF_NOAPPEND = 0x20
PROT_NONE = 0
AT_EMPTY_PATH = 0x1000
AT_STATX_DONT_SYNC = 0x4000
STATX_SIZE = 0x200
LIBC = ctypes.CDLL(None)
NEXT_PIECE_TIMEOUT_SECONDS = 3


def write_with_pwritev2(descriptor, data, offset, flags):
    return os.pwritev(descriptor, [data], offset, flags)


def append_with_write(descriptor, data):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    return os.write(descriptor, data)


def append_with_writev(descriptor, data):
    """The kernel splits a write after 256 segments, however short they are."""
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    step = len(data) // 1000
    return os.writev(
        descriptor, [data[start : start + step] for start in range(0, len(data), step)]
    )


def append_with_pwritev2(descriptor, data):
    return write_with_pwritev2(descriptor, data, 0, os.RWF_APPEND)


def append_with_aio(descriptor, data):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
    return write_with_aio(descriptor, data, 0, os.RWF_APPEND)


@pytest.mark.parametrize("write", [write_with_pwritev2, write_with_aio])
@pytest.mark.parametrize(
    ("flags", "expected"), [(os.RWF_APPEND, b"0123saved+"), (os.RWF_DSYNC, b"0123+aved")]
)
@pytest.mark.parametrize("size_source", ["write", "fstat", "fallocate", "ftruncate"])
def test_write_at_stale_size_follows_its_flags(descriptors, write, flags, expected, size_source):
    stale, other, reader = descriptors
    if size_source == "write":
        os.pwrite(stale, b"0123", 0)
    elif size_source == "fstat":
        os.ftruncate(other, 4)
        os.fstat(stale)
    elif size_source == "fallocate":
        os.posix_fallocate(stale, 0, 4)
    else:
        os.pwrite(stale, b"x", 100)
        os.ftruncate(stale, 4)
    os.pwrite(other, b"0123saved", 0)
    os.fsync(other)
    assert write(stale, b"+", 4, flags) == 1
    assert os.pread(reader, 100, 0) == expected


def test_rwf_append_after_reopening_with_o_trunc(directories, descriptors):
    stale, other, reader = descriptors
    os.pwrite(stale, b"old", 0)
    os.close(os.open(directories[0] / "file", os.O_WRONLY | os.O_TRUNC))
    os.pwrite(other, b"saved", 0)
    os.fsync(other)
    append_with_pwritev2(stale, b"+")
    assert os.pread(reader, 100, 0) == b"saved+"


@pytest.fixture
def stale_descriptor(directories):
    """The file "stale" of RECORD_SIZE bytes. It is write-only, so its size is never refreshed."""
    path = directories[0] / "stale"
    (directories[1] / "stale").write_bytes(b"f" * RECORD_SIZE)
    with open(os.open(path, os.O_WRONLY), "wb") as file:
        yield file.fileno()


needs_uring_entries = pytest.mark.skipif(
    not has_io_uring() or KERNEL_VERSION < (6, 10), reason="needs readable io_uring entries"
)


@needs_uring_entries
@pytest.mark.parametrize("is_grown", [True, False])
def test_uring_append_never_writes_at_a_stale_size(directories, stale_descriptor, is_grown):
    path = directories[1] / "stale"
    os.truncate(path, 3 * RECORD_SIZE if is_grown else 5)
    content = path.read_bytes()
    with UringQueue() as queue:
        with expect_errno(errno.ESTALE):
            queue.write(stale_descriptor, b"append", 0, os.RWF_APPEND)
        assert queue.write(stale_descriptor, b"append", 0, os.RWF_APPEND) == 6
    os.fsync(stale_descriptor)
    assert path.read_bytes() == content + b"append"


@needs_uring_entries
def test_positioned_uring_write_fills_a_hole_at_a_stale_size(directories, stale_descriptor):
    path = directories[1] / "stale"
    os.truncate(path, 3 * RECORD_SIZE)
    with UringQueue() as queue:
        assert queue.write(stale_descriptor, b"record", RECORD_SIZE) == 6
    assert path.read_bytes()[RECORD_SIZE:].startswith(b"record")


@needs_uring_entries
@pytest.mark.parametrize(("flags", "offset"), [(0, RECORD_SIZE), (os.RWF_APPEND, 3 * RECORD_SIZE)])
def test_uring_write_with_a_reused_entry_is_refused_once_at_a_stale_size(
    directories, stale_descriptor, flags, offset
):
    path = directories[1] / "stale"
    os.truncate(path, 3 * RECORD_SIZE)
    expected = bytearray(path.read_bytes())
    expected[offset : offset + 20] = b"r" * 20
    with UringQueue() as queue:
        queue.clears_entries = True
        refusal_count = 0
        for position in range(RECORD_SIZE, RECORD_SIZE + 20):
            try:  # The mount may still find an entry.
                assert queue.write(stale_descriptor, b"r", position, flags) == 1
            except OSError as error:
                assert error.errno == errno.ESTALE
                refusal_count += 1
                assert queue.write(stale_descriptor, b"r", position, flags) == 1
    assert refusal_count <= 1
    assert path.read_bytes() == expected


def test_rwf_noappend_overrides_o_append(descriptors):
    writer, _, reader = descriptors
    append_with_write(writer, b"0123")
    try:
        os.pwritev(writer, [b"+"], 1, RWF_NOAPPEND)
    except OSError as error:
        assert error.errno == errno.EOPNOTSUPP
        pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    assert os.pread(reader, 100, 0) == b"0+23"


@pytest.mark.parametrize(
    "append", [append_with_write, append_with_writev, append_with_pwritev2, append_with_aio]
)
@pytest.mark.parametrize("record_size", [RECORD_SIZE, MIB, 3 * MIB + 5])
def test_concurrent_appends_stay_contiguous(descriptors, append, record_size):
    records = [random.randbytes(record_size) for _ in range(12)]

    def append_records(node):
        for record in records[node :: len(descriptors)]:
            assert append(descriptors[node], record) == record_size

    with ThreadPoolExecutor(len(descriptors)) as pool:
        list(pool.map(append_records, range(len(descriptors))))
    content = os.pread(descriptors[0], (len(records) + 1) * record_size, 0)
    actual = [content[start : start + record_size] for start in range(0, len(content), record_size)]
    assert sorted(map(hash, actual)) == sorted(map(hash, records))


@pytest.mark.parametrize("call", ["truncate", "ftruncate", "open"])
def test_truncate_does_not_split_an_append(directories, descriptors, call):
    appender, other, reader = descriptors
    with ThreadPoolExecutor(1) as pool:
        byte_count = pool.submit(append_with_write, appender, b"x" * (32 * MIB))
        while os.fstat(other).st_size == 0 and not byte_count.done():
            pass
        if call == "open":
            os.close(os.open(directories[1] / "file", os.O_WRONLY | os.O_TRUNC))
        else:
            os.truncate(other if call == "ftruncate" else directories[1] / "file", 0)
        assert byte_count.result() == 32 * MIB
    assert os.fstat(reader).st_size == 0


@contextlib.contextmanager
def run_mount_process(cluster, path):
    """Leaves no dead session in the shared `cluster`."""
    with start_mount_process(cluster, path) as process:
        yield process
        process.terminate()
        process.wait()


@pytest.fixture
def pause_append(cluster, unique_name, tmp_path):
    """Returns a context manager that keeps an append of 3 MiB between its first two pieces.

    The second piece is a mapping of a file on a stopped mount. Its first page is resident, because
    the appender's mount reads a byte of it.
    """

    @contextlib.contextmanager
    def run_append(descriptor, observer):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        path = tmp_path / f"{unique_name}.source"
        path.write_bytes(b"x" * (2 * MIB - mmap.PAGESIZE))
        with (
            path.open("rb") as file,
            mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as tail,
            mmap.mmap(-1, MIB + mmap.PAGESIZE) as head,
            ThreadPoolExecutor(1) as pool,
        ):
            head.write(b"x" * len(head))
            with pause_process(process.pid):
                start_time = time.monotonic()
                result = pool.submit(os.writev, descriptor, [head, tail])
                wait_until(lambda: os.fstat(observer).st_size == MIB)
                yield result
            result.result()
            result.may_time_out = time.monotonic() - start_time >= NEXT_PIECE_TIMEOUT_SECONDS

    with run_mount_process(cluster, tmp_path) as process:
        yield run_append


@contextlib.contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize("sizes", [[0], [1000], [0, MIB], [0, 10 * MIB]])
def test_truncate_between_two_pieces_removes_the_later_ones(descriptors, pause_append, sizes):
    appender, other, reader = descriptors
    with pause_append(appender, other) as result:
        for size in sizes:
            os.ftruncate(other, size)
    assert result.result() == 3 * MIB or (result.may_time_out and result.result() == MIB)
    os.write(appender, b"next")
    expected = (b"x" * sizes[0]).ljust(sizes[-1], b"\0") + b"next"
    assert os.fstat(appender).st_size == len(expected)
    assert hash(os.pread(reader, 20 * MIB, 0)) == hash(expected)


def test_append_stays_whole_beside_an_overwrite(descriptors, pause_append):
    appender, other, reader = descriptors
    with pause_append(appender, other) as result:
        os.pwritev(other, [b"o" * MIB], 0, os.RWF_DSYNC)
    assert result.result() == 3 * MIB or (result.may_time_out and result.result() == MIB)
    assert hash(os.pread(reader, 4 * MIB, 0)) == hash((b"o" * MIB).ljust(result.result(), b"x"))


@pytest.mark.parametrize(
    ("offset", "length"), [(MIB + 100, 1), (MIB, 5), (MIB - 5, MIB + 10), (3 * MIB - 1, 7)]
)
def test_append_stays_whole_beside_a_write_into_its_next_piece(
    descriptors, pause_append, offset, length
):
    appender, other, reader = descriptors
    with pause_append(appender, other) as result:
        os.pwritev(other, [b"o" * length], offset, os.RWF_DSYNC)
    assert result.result() == 3 * MIB or (result.may_time_out and result.result() == MIB)
    expected = bytearray((b"x" * result.result()).ljust(offset, b"\0"))
    expected[offset : offset + length] = b"o" * length
    assert hash(os.pread(reader, 4 * MIB, 0)) == hash(bytes(expected))


def test_untraced_append_does_not_land_inside_a_running_append(
    descriptors, untraced_descriptor, pause_append
):
    appender, other, reader = descriptors

    def append_byte():
        with contextlib.suppress(OSError):  # ESTALE, after which the size is current.
            return os.pwritev(untraced_descriptor, [b"+"], 0, os.RWF_APPEND)
        return os.pwritev(untraced_descriptor, [b"+"], 0, os.RWF_APPEND)

    with ThreadPoolExecutor(1) as pool, pause_append(appender, other) as result:
        assert os.fstat(untraced_descriptor).st_size == MIB
        wait([pool.submit(append_byte)], timeout=0.5)  # Expires, because it needs the lock.
    assert hash(os.pread(reader, 4 * MIB, 0)) == hash(b"x" * result.result() + b"+")


def test_append_stays_whole_beside_a_truncate_and_rewrite(descriptors, pause_append):
    appender, other, reader = descriptors
    with pause_append(appender, other) as result:
        os.ftruncate(other, 0)
        os.pwritev(other, [b"o" * MIB], 0, os.RWF_DSYNC)
    assert result.result() == 3 * MIB or (result.may_time_out and result.result() == MIB)
    assert os.fstat(reader).st_size == MIB


def get_cached_size(descriptor: int) -> int:
    """Returns the kernel's size without a request to the mount."""
    attributes = (ctypes.c_uint64 * 32)()  # A struct statx, whose stx_size has the index 5.
    flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    assert LIBC.statx(descriptor, b"", flags, STATX_SIZE, attributes) == 0
    return attributes[5]


def test_append_after_a_remote_truncate_lowers_the_cached_size(
    directories, stale_descriptor, pause_append
):
    """Otherwise a read-ahead locks pages of the write, and each call waits for the other."""
    os.ftruncate(stale_descriptor, 10 * MIB)
    with (
        open(directories[1] / "stale", "wb") as other,
        pause_append(stale_descriptor, other.fileno()),
    ):
        wait_until(lambda: get_cached_size(stale_descriptor) == MIB)


def test_truncate_between_two_pieces_ends_an_untraced_append(
    descriptors, untraced_descriptor, pause_append
):
    with pause_append(untraced_descriptor, descriptors[0]) as result:
        os.ftruncate(descriptors[0], 0)
    # After the timeout, the second piece counts as a new call.
    assert result.may_time_out or (result.result(), os.fstat(descriptors[0]).st_size) == (MIB, 0)


def test_truncate_keeps_the_session_of_a_paused_appender(
    cluster, descriptors, unique_name, pause_append, tmp_path_factory
):
    mount = tmp_path_factory.mktemp("appender")
    with (
        run_mount_process(cluster, mount) as process,
        open(mount / unique_name / "file", "ab", buffering=0) as file,
        open(mount / unique_name / "other", "wb", buffering=0) as other_file,
    ):
        with pause_append(file.fileno(), descriptors[0]):
            (mount / unique_name / "barrier").touch()  # Waits until the first piece is saved.
            with pause_process(process.pid):
                os.ftruncate(descriptors[0], 0)
        other_file.write(b"record")
        os.fsync(other_file)
    assert os.fstat(descriptors[0]).st_size == 0


def test_append_stays_whole_beside_a_pause_of_its_mount(
    cluster, descriptors, unique_name, pause_append, tmp_path_factory
):
    """The second piece waits in the kernel's queue for longer than its timeout."""
    mount, pause_seconds = tmp_path_factory.mktemp("appender"), NEXT_PIECE_TIMEOUT_SECONDS + 0.2
    with (
        run_mount_process(cluster, mount) as process,
        open(mount / unique_name / "file", "ab", buffering=0) as file,
    ):
        start_time = time.monotonic()
        with pause_append(file.fileno(), descriptors[0]) as result:
            (mount / unique_name / "barrier").touch()  # Waits until the first piece is saved.
            process.send_signal(signal.SIGSTOP)
            threading.Timer(pause_seconds, process.send_signal, [signal.SIGCONT]).start()
        # The mount counts up to 0.2 s of its pause.
        counted_seconds = time.monotonic() - start_time - pause_seconds + 0.2
    assert result.result() == 3 * MIB or counted_seconds >= NEXT_PIECE_TIMEOUT_SECONDS


def test_append_that_ends_at_a_bad_address_releases_the_lock(descriptors):
    first, second, reader = descriptors
    with mmap.mmap(-1, 3 * MIB) as buffer:
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(address + MIB), MIB, PROT_NONE) == 0
        assert append_with_write(first, buffer) == MIB
    append_with_write(second, b"second")
    append_with_write(first, b"first")
    assert os.pread(reader, 100, MIB) == b"secondfirst"


@pytest.mark.parametrize("cause", ["size_limit", "bad_address"])
def test_append_after_a_short_append_is_a_new_call(descriptors, cause):
    writer, _, reader = descriptors
    start = 1 << 40  # The limit must not affect this process's other files.
    os.ftruncate(writer, start)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    mprotect = ctypes.CDLL(None).mprotect
    with mmap.mmap(-1, 3 * MIB) as buffer:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + MIB)
        try:
            if cause == "size_limit":
                resource.setrlimit(resource.RLIMIT_FSIZE, (start + MIB, limits[1]))
            else:
                assert mprotect(address, MIB, PROT_NONE) == 0
            assert append_with_write(writer, buffer) == MIB
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert mprotect(address, MIB, mmap.PROT_READ) == 0
        time.sleep(NEXT_PIECE_TIMEOUT_SECONDS + 1)
        assert append_with_write(writer, buffer) == 3 * MIB
    assert os.fstat(reader).st_size == start + 4 * MIB


@pytest.mark.parametrize(
    ("data", "offset", "code"), [(b"x", 1 << 62, errno.EFBIG), (None, 0, errno.EFAULT)]
)
def test_failed_asynchronous_write_keeps_other_nodes_bytes(descriptors, data, offset, code):
    stale, other, reader = descriptors
    os.pwrite(other, b"saved", 0)
    os.fsync(other)
    fcntl.fcntl(stale, fcntl.F_SETFL, os.O_DIRECT)
    with expect_errno(code):
        write_with_aio(stale, data, offset)
    assert os.pread(reader, 100, 0) == b"saved"
    os.ftruncate(stale, 0)
    assert os.pread(reader, 100, 0) == b""


@pytest.fixture
def untraced_descriptor(untraced_mounts, descriptors, unique_name):
    """The file of `descriptors`, on a mount whose PID namespace hides the callers."""
    with open(untraced_mounts[0] / unique_name / "file", "r+b", buffering=0) as file:
        yield file.fileno()


def test_large_append_of_untraced_caller_stays_contiguous(descriptors, untraced_descriptor):
    record_size = 3 * MIB + 5

    def append_records(descriptor, byte):
        for _ in range(6):
            assert append_with_write(descriptor, byte * record_size) == record_size

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(append_records, [untraced_descriptor, descriptors[0]], [b"a", b"b"]))
    for index in range(12):
        record = os.pread(descriptors[1], record_size, index * record_size)
        assert record.count(record[:1]) == record_size


def test_rollback_of_a_partly_failed_append_truncates_nothing(descriptors, untraced_descriptor):
    """The first piece meets the other node's bytes, and the second arrives at the true size."""
    other = descriptors[0]
    os.pwritev(other, [b"s" * MIB], 0, os.RWF_DSYNC)
    fcntl.fcntl(untraced_descriptor, fcntl.F_SETFL, os.O_DIRECT)
    page_aligned = (ctypes.c_char * (3 * MIB)).from_buffer(mmap.mmap(-1, 3 * MIB))
    try:
        write_with_aio(untraced_descriptor, page_aligned, 0, os.RWF_APPEND)
    except OSError as error:  # Unless the periodic refresh came first.
        assert error.errno == errno.ESTALE
    os.fsync(untraced_descriptor)
    # Another node could have appended after the later pieces, so they must stay.
    assert os.fstat(other).st_size >= 3 * MIB
    assert os.pread(other, MIB, 0) == b"s" * MIB


def test_rollback_after_a_successful_first_piece_keeps_other_nodes_bytes(descriptors):
    stale, other, reader = descriptors
    os.pwritev(other, [b"saved"], 0, os.RWF_DSYNC)
    fcntl.fcntl(stale, fcntl.F_SETFL, os.O_DIRECT)
    with expect_errno(errno.EFBIG):
        write_with_aio(stale, bytes(3 * MIB), (1 << 62) - 2 * MIB)
    assert os.pread(reader, 5, 0) == b"saved"


def test_failed_write_of_untraced_caller_keeps_other_nodes_bytes(descriptors, untraced_descriptor):
    os.pwrite(descriptors[0], b"saved", 0)
    os.fsync(descriptors[0])
    fcntl.fcntl(untraced_descriptor, fcntl.F_SETFL, os.O_DIRECT)
    with expect_errno(errno.EFBIG):
        write_with_aio(untraced_descriptor, b"x", 1 << 62)
    assert os.pread(descriptors[1], 100, 0) == b"saved"
