"""Splices beside a growing file. The kernel zeroes cached bytes when a reply changes its size."""

import contextlib
import ctypes
import mmap
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from local_cluster import RECORD_SIZE, wait_until
from mount_calls import Caller, repeat_in_background
from test_mount_caches import pause_nodes

INITIAL_SIZE = 10_000
STARVATION_SECONDS = 0.7
BUSY_LOOP = f"""
import time
deadline = time.monotonic() + {STARVATION_SECONDS}
print(flush=True)
while time.monotonic() < deadline: pass
"""


@contextlib.contextmanager
def delay_reply(cluster, role, call):
    """Keeps the thread of `call`, which needs the nodes of `role`, from applying its reply.

    Yields the process that occupies the thread's CPU. A delay that is missed fails no test.
    """
    cpu = max(os.sched_getaffinity(0))
    command = ["taskset", "-c", str(cpu), "chrt", "--fifo", "1", sys.executable, "-c", BUSY_LOOP]
    nodes = [node for node in cluster.list_nodes() if node.startswith(role)]
    with (
        ThreadPoolExecutor(1, initializer=os.sched_setaffinity, initargs=(0, {cpu})) as pool,
        pause_nodes(cluster, nodes) as paused,
    ):
        result = pool.submit(call)
        time.sleep(STARVATION_SECONDS / 4)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            if not process.stdout.readline():
                pytest.skip("real-time scheduling is not permitted")
            paused.close()
            time.sleep(STARVATION_SECONDS / 4)
            yield process
        result.result()


@pytest.fixture
def private_paths(private_cluster):
    """One new file on two mounts of `private_cluster`."""
    private_cluster.start("--servers", 3)
    paths = [private_cluster.mount() / "file" for _ in range(2)]
    paths[0].write_bytes(b"f" * INITIAL_SIZE)
    return paths


def test_late_setattr_reply_zeroes_no_spliced_bytes(private_cluster, private_paths):
    pipe_output, pipe_input = os.pipe()
    with (
        open(pipe_output, "rb") as pipe,
        open(private_paths[0], "rb") as file,
        open(private_paths[1], "ab", buffering=0) as remote_file,
        ThreadPoolExecutor(1) as pool,
    ):
        with delay_reply(private_cluster, "manager", lambda: os.utime(file.fileno())) as process:
            remote_file.write(b"second")
            attributes = pool.submit(os.fstat, file.fileno())
            byte_count = 0
            while byte_count == 0 and process.poll() is None:
                byte_count = os.splice(file.fileno(), pipe_input, 100, INITIAL_SIZE)
        assert attributes.result().st_size == INITIAL_SIZE + 6
        os.splice(file.fileno(), pipe_input, 100, INITIAL_SIZE + byte_count)
        os.close(pipe_input)
        assert pipe.read() == b"second"


def test_late_append_reply_exposes_no_zeros_beyond_the_end(private_cluster, private_paths):
    with Caller(private_paths[0], is_traceable=True) as caller:
        os.truncate(private_paths[1], 1)
        with delay_reply(private_cluster, "server", lambda: caller.append_write(b"+")):
            assert caller.read_splice(100, 0) in (b"f", b"f+")
        assert caller.read_splice(100, 0) == b"f+"


def test_late_append_reply_exposes_no_zeros_after_a_later_truncate(private_cluster, private_paths):
    """The read-ahead of the splice locks a page that the appender must drop."""
    with contextlib.ExitStack() as stack:
        callers = [
            stack.enter_context(Caller(private_paths[0], is_traceable=True)) for _ in range(8)
        ]
        remote_file = stack.enter_context(open(private_paths[1], "r+b"))
        pool = stack.enter_context(ThreadPoolExecutor(len(callers)))
        with delay_reply(private_cluster, "server", lambda: callers[0].append_write(b"+")):
            wait_until(lambda: os.fstat(remote_file.fileno()).st_size > INITIAL_SIZE)
            remote_file.truncate(1)
            assert set(pool.map(lambda caller: caller.read_splice(100, 0), callers)) == {b"f"}
        assert callers[0].read_splice(100, 0) == b"f"


def test_splices_beside_an_append_at_an_outdated_size_return_no_zeros(directories, descriptors):
    """The read-ahead of a splice covers the page at which the kernel places the append."""

    def check_content(caller):
        assert caller.read_splice(100, 0) in (b"f", b"f+")

    with contextlib.ExitStack() as stack:
        path = directories[0] / "file"
        callers = [stack.enter_context(Caller(path, is_traceable=True)) for _ in range(4)]
        pool = stack.enter_context(ThreadPoolExecutor(1))
        for _ in range(30):
            os.pwrite(descriptors[0], b"f" * INITIAL_SIZE, 0)
            os.fsync(descriptors[0])
            os.ftruncate(descriptors[1], 1)
            append = pool.submit(callers[0].append_write, b"+")
            with repeat_in_background(*(partial(check_content, caller) for caller in callers)):
                assert append.result() == 1


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("call", ["utime", "fallocate"])
def test_splices_that_follow_appends_return_no_zeros(directories, descriptors, call, writer_index):
    path = directories[0] / "file"
    size = 0

    def check_tail():
        for read in (reader.read_sendfile, reader.read_splice):
            assert read(1 << 20, max(0, size - 5000)).find(0) == -1

    calls = {
        "utime": lambda: os.utime(descriptors[0]),
        "fallocate": lambda: size > 0 and os.posix_fallocate(descriptors[0], 0, size),
    }
    with (
        Caller(path, is_traceable=True) as reader,
        repeat_in_background(check_tail, calls[call], path.stat),
    ):
        for _ in range(100):
            size += os.pwritev(descriptors[writer_index], [b"x" * 1000], 0, os.RWF_APPEND)


def test_mapping_has_all_bytes_below_the_size_of_fstat(directories, descriptors):
    record_count = 2000
    length = ctypes.c_size_t(record_count * RECORD_SIZE)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p

    def write_records():
        for index in range(record_count):
            os.pwrite(descriptors[0], b"x" * RECORD_SIZE, index * RECORD_SIZE)

    with contextlib.ExitStack() as stack:
        reader = stack.enter_context(open(directories[0] / "file", "rb")).fileno()
        output = stack.enter_context(open(os.memfd_create("output"), "rb")).fileno()
        address = libc.mmap(
            None, length, mmap.PROT_READ, mmap.MAP_PRIVATE, reader, ctypes.c_long(0)
        )
        stack.callback(libc.munmap, ctypes.c_void_p(address), length)
        writer = stack.enter_context(ThreadPoolExecutor(1)).submit(write_records)
        while not writer.done():
            if size := os.fstat(reader).st_size:
                record = (ctypes.c_char * RECORD_SIZE).from_address(address + size - RECORD_SIZE)
                # The kernel's copy fails with EFAULT where a load would raise SIGBUS.
                assert os.pwrite(output, record, 0) == RECORD_SIZE
                assert os.pread(output, RECORD_SIZE, 0).count(b"x") == RECORD_SIZE
        writer.result()
