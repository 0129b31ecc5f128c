import contextlib
import ctypes
import errno
import fcntl
import functools
import io
import itertools
import os
import stat
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest
import seamfs
from known_issues import expect_known_issue, require_condition
from local_cluster import RECORD_SIZE, expect_errno, wait_until
from seamfs._library import load_library
from seamfs._wrappers import find_wrappers

pytestmark = pytest.mark.loads_library
CLONE_FS = 0x200


@pytest.fixture
def client(cluster):
    with seamfs.Client(cluster.client_file) as connected:
        yield connected


@pytest.fixture
def files(cluster, client, unique_name):
    """One new file, open on two nodes."""
    with seamfs.Client(cluster.client_file, cache_bytes=8 << 20) as other_client:
        yield client.open(unique_name, "x+"), other_client.open(unique_name, "r+")


def generate_records(record_count):
    return np.random.default_rng(1).integers(0, 256, (record_count, RECORD_SIZE), np.uint8)


def test_errors_name_their_cause(client, tmp_path):
    with pytest.raises(OSError, match="absent.toml"):
        seamfs.Client(tmp_path / "absent.toml")
    with pytest.raises(FileNotFoundError, match="absent"):
        client.open("absent")
    with pytest.raises(ValueError, match="rw"):
        client.open("absent", "rw")
    with pytest.raises(ValueError, match="null"):
        client.unlink("a\0b")


def test_file_object_works_with_io_and_numpy(client, unique_name):
    expected = np.arange(100_000, dtype=np.float32).reshape(100, -1)
    with client.open(unique_name, "wb") as file:
        np.save(file, expected)
    with client.open(unique_name) as file:
        assert np.array_equal(np.load(file), expected)
    with io.BufferedReader(client.open(unique_name)) as file:
        assert b"<f4" in file.readline()
    with client.open(unique_name, "a+") as file:
        assert file.truncate(3) == 3
        file.write(b"tail")
        assert file.tell() == 7
        assert file.seek(-4, os.SEEK_END) == 3
        assert file.read() == b"tail"


def test_read_to_end_includes_unsaved_writes(files):
    writer, reader = files
    for length in range(1, 20):
        writer.write(b"x")
        reader.seek(0)
        assert reader.read() == b"x" * length


def test_reads_into_numpy_buffers(files):
    writer, reader = files
    expected = np.linspace(0, 1, 5000)
    expected.flags.writeable = False
    assert writer.pwrite(expected, 240) == expected.nbytes
    output = np.full(5001, np.nan)
    assert reader.pread_into(output, 240) == expected.nbytes
    assert np.array_equal(output[:-1], expected)
    for invalid_output in (output[::2], expected, np.empty(3, object)):
        with pytest.raises(ValueError, match="buffer"):
            reader.pread_into(invalid_output, 0)


def test_gather(files):
    writer, reader = files
    records = generate_records(700)
    writer.pwrite(records, 0)
    order = np.random.default_rng(2).permutation(700)
    for length in (240, RECORD_SIZE):
        output = np.empty((700, length), np.uint8)
        assert np.array_equal(reader.gather(order * RECORD_SIZE, output), records[order, :length])
    with pytest.raises(EOFError):
        reader.gather([0, records.nbytes - 1], np.empty((2, 2), np.uint8))
    with pytest.raises(ValueError, match="shape"):
        reader.gather([0, 1], np.empty((3, 2), np.uint8))


def test_scatter(files):
    writer, reader = files
    records = generate_records(700)
    order = np.random.default_rng(3).permutation(700)
    writer.scatter(order * RECORD_SIZE, records[order])
    assert reader.pread(records.nbytes, 0) == records.tobytes()
    with pytest.raises(ValueError, match="shape"):
        writer.scatter([0, 1], records)


def test_pwrite_batch_stores_each_content_of_a_reused_buffer(files):
    def generate_writes():
        buffer = bytearray(1)
        for offset, value in enumerate(b"abc"):
            buffer[0] = value
            yield buffer, offset

    writer, reader = files
    writer.pwrite_batch(generate_writes())
    assert reader.pread(3, 0) == b"abc"


def test_pwrite_batch_applies_overlapping_writes_in_order(files):
    writer, reader = files
    large = bytes(5 << 20)
    writer.pwrite_batch([])
    writer.pwrite_batch(
        [
            (large, 0),
            (b"aaaa", 0),
            (bytearray(b"dd"), 4),
            (b"", 9),
            (memoryview(b"bb"), 1),
            (b"c", 2),
        ]
    )
    assert reader.pread(7, 0) == b"abcadd\0"
    with pytest.raises(OSError, match="size limit"):
        writer.pwrite_batch([(b"x", 2**63 - 1), (b"y", 0)])
    assert reader.pread(2, 0) == b"yb"


def test_follow_never_yields_a_partial_record(files):
    writer, reader = files
    records = generate_records(3)
    writer.pwrite(records[0], 3600)
    writer.pwrite(records[1, :240], 3600 + RECORD_SIZE)
    writer.pwrite(records[2], 3600 + 2 * RECORD_SIZE)
    writer.fsync()

    def read_first_record():
        survey = reader.follow(RECORD_SIZE, header_size=3600, timeout=2)
        with contextlib.suppress(TimeoutError):  # A loaded machine can stall the transfer.
            return next(survey), survey

    first_record, survey = wait_until(read_first_record)
    assert np.array_equal(first_record.data, records[0])
    with pytest.raises(TimeoutError):
        next(survey)


def test_follow_ends_at_the_end_of_a_sealed_file(files, client, unique_name):
    writer, reader = files
    writer.pwrite(b"aabb", 0)
    writer.fsync()
    survey = reader.follow(2)
    assert bytes(next(survey).data) == b"aa"
    writer.pwrite(b"cc", 4)
    client.seal(unique_name)
    assert [bytes(record.data) for record in survey] == [b"bb", b"cc"]


@pytest.mark.parametrize(
    ("offset", "data", "stop"),
    [(4, b"cc", None), (2, b"b", None), (0, b"aa", 2)],
    ids=["hole", "partial_record", "stop_beyond_the_end"],
)
def test_follow_reports_a_record_that_a_sealed_file_lacks(
    files, client, unique_name, offset, data, stop
):
    writer, reader = files
    writer.pwrite_batch([(b"aa", 0), (data, offset)])
    client.seal(unique_name)
    with pytest.raises(TimeoutError, match="record 1 is missing"):
        list(reader.follow(2, stop=stop))


def test_follow_runs_beside_a_writer_thread(files):
    writer, reader = files
    records = generate_records(500)

    def write_records():
        for index in np.arange(500).reshape(-1, 5)[:, ::-1].flat:
            writer.pwrite(records[index], index * RECORD_SIZE)

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(write_records)
        received = list(reader.follow(RECORD_SIZE, start=1, stop=500, step=2, timeout=60))
        result.result()
    assert [record.number for record in received] == list(range(1, 500, 2))
    assert np.array_equal([record.data for record in received], records[1::2])


def test_namespace(client, unique_name):
    client.mkdir(unique_name)
    with client.open(f"{unique_name}/a", "c", 0o600) as file:
        file.write(b"abc")
    client.rename(f"{unique_name}/a", f"{unique_name}/b")
    assert client.listdir(unique_name) == ["b"]
    status = client.stat(f"{unique_name}/b")
    assert (status.st_mode, status.st_size) == (stat.S_IFREG | 0o600, 3)
    assert status.st_mtime_ns >= client.stat(unique_name).st_mtime_ns - 3600 * 10**9
    assert client.get_statistics()["saved_bytes"] == 3
    assert sum(client.get_latencies()["fsync"].values()) >= 1
    with expect_errno(errno.ENOTEMPTY):
        client.rmdir(unique_name)
    client.unlink(f"{unique_name}/b")
    client.rmdir(unique_name)


def test_closing_the_client_saves_and_closes_its_files(cluster, client, unique_name):
    with seamfs.Client(cluster.client_file) as writer:
        file = writer.open(unique_name, "w")
        file.write(b"data")
    assert file.closed
    with pytest.raises(ValueError, match="closed"):
        file.fsync()
    assert client.open(unique_name).read() == b"data"


@pytest.mark.parametrize("mode", ["r", "r+", "w", "w+", "x", "x+", "a", "a+"])
def test_file_matches_builtin_file(client, unique_name, tmp_path, mode):
    calls = [
        ("tell",),
        ("read", 2),
        ("write", b"abc"),
        ("seek", 1),
        ("write", b""),
        ("readline",),
        ("write", b"de"),
        ("seek", -1, os.SEEK_CUR),
        ("truncate",),
        ("seek", 3, os.SEEK_END),
        ("write", b""),
        ("read",),
        ("write", b"f"),
        ("truncate", 30),
        ("seek", 0),
        ("read",),
        ("readable",),
        ("writable",),
        ("seekable",),
        ("flush",),
        ("close",),
    ]

    def run_call(file, name, *arguments):
        try:
            return getattr(file, name)(*arguments)
        except OSError:
            return OSError
        except ValueError:
            return ValueError

    def record_results(open_file, path):
        if "x" not in mode:
            with open_file(path, "w") as file:
                file.write(b"0123\n56789")
        with open_file(path, mode) as file:
            # The second pass runs on the closed file.
            results = [(call, run_call(file, *call), run_call(file, "tell")) for call in calls * 2]
        with open_file(path, "r") as file:
            return [*results, file.read()]

    assert record_results(client.open, unique_name) == record_results(io.FileIO, tmp_path / "file")


@pytest.mark.parametrize("timeout", [None, float("inf")])
def test_gather_saved_without_timeout_waits_for_holes(files, timeout):
    writer, reader = files
    writer.pwrite_batch([(b"a", 0), (b"c", 2)])
    writer.fsync()
    output = np.zeros(4, np.uint8)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(reader.gather_saved, range(4), output, timeout)
        wait([result], timeout=1.5)
        writer.pwrite_batch([(b"b", 1), (b"d", 3)])
        writer.fsync()
        assert result.result().all()
    assert output.tobytes() == b"abcd"


def test_concurrent_close_waits_and_reports_error(client, unique_name):
    file = client.open(unique_name, "w")
    free_file = file._free
    is_closing, may_finish = threading.Event(), threading.Event()

    def fail_close(address):
        is_closing.set()
        may_finish.wait()
        free_file(address)
        return -errno.EIO

    class ObservedLock:
        lock = threading.Lock()

        def __enter__(self):
            if is_closing.is_set():
                may_finish.set()
            self.lock.acquire()

        def __exit__(self, *exception):
            self.lock.release()

    file._free = fail_close
    file._handle._close_lock = ObservedLock()
    with ThreadPoolExecutor(1) as pool:
        first_close = pool.submit(file.close)
        is_closing.wait()
        try:
            with expect_errno(errno.EIO):
                file.close()
        finally:
            may_finish.set()
        assert first_close.exception().errno == errno.EIO


WORKER_PROGRAM = """
import io, multiprocessing, sys, threading, seamfs

def write_record():
    global writer
    writer = io.BufferedWriter(seamfs.Client(sys.argv[1]).open(sys.argv[2], "w"))
    writer.write(b"first")

def write_after_main_thread():
    threading.main_thread().join()
    if sys.argv[4] == "late_client":
        write_record()
    writer.write(b"last")

def run_worker():
    if sys.argv[4] == "early_client":
        write_record()
    threading.Thread(target=write_after_main_thread).start()

if __name__ == "__main__":
    worker = multiprocessing.get_context(sys.argv[3]).Process(target=run_worker)
    worker.start()
    worker.join()
    sys.exit(worker.exitcode)
"""


@pytest.fixture
def run_program(cluster, unique_name, tmp_path):
    def run_source(source, *arguments):
        program = tmp_path / "program.py"
        program.write_text(source)
        return subprocess.run(
            [sys.executable, program, cluster.client_file, unique_name, *arguments],
            env={**os.environ, "PYTHONPATH": str(Path(seamfs.__file__).parents[1])},
            stdout=subprocess.PIPE,
            check=True,
            timeout=120,
        ).stdout

    return run_source


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("scenario", ["early_client", "late_client"])
def test_worker_exit_saves_writes(client, unique_name, run_program, start_method, scenario):
    run_program(WORKER_PROGRAM, start_method, scenario)
    assert client.open(unique_name).read() == b"firstlast"


@pytest.mark.parametrize(
    "statements",
    [
        "writer = io.BufferedWriter(file); writer.write(b'data')",
        "writer = io.TextIOWrapper(file); writer.write('data')",
        "writer = io.TextIOWrapper(io.BufferedRandom(file)); writer.write('data')",
    ],
    ids=["buffered", "text", "buffered_text"],
)
def test_exit_flushes_io_wrappers(client, unique_name, run_program, statements):
    run_program(
        "import io, sys, seamfs\n"
        f"file = seamfs.Client(sys.argv[1]).open(sys.argv[2], 'w+')\n{statements}"
    )
    assert client.open(unique_name).read() == b"data"


EXIT_PROGRAM = """
import atexit, concurrent.futures, gc, io, multiprocessing, sys, threading

late_functions = []  # They run after the exit handler of the package.
atexit.register(lambda: [function() for function in late_functions])
import seamfs

class LateWriter:
    def __init__(self, stream):
        self.stream = stream

    def __del__(self):
        self.stream.write(b"data")
        self.stream.flush()

class TrailerWriter(io.BufferedWriter):
    def close(self):
        self.write(b"data")
        super().close()

def keep_in_daemon_thread(value):
    threading.Thread(target=lambda _: threading.Event().wait(), args=[value], daemon=True).start()

def open_writer(client):
    global writer
    writer = io.BufferedWriter(client.open(sys.argv[2], "w"))
    return writer

def write_data():
    open_writer(client).write(b"data")

def connect_and_write():
    open_writer(seamfs.Client(sys.argv[1])).write(b"data")

def write_with_other_start_method():
    multiprocessing.set_start_method("spawn", force=True)
    connect_and_write()

def write_at_exit():
    atexit.register(open_writer(seamfs.Client(sys.argv[1])).write, b"data")

def run_worker(start_method, function):
    worker = multiprocessing.get_context(start_method).Process(target=function)
    worker.start()
    worker.join()

client = seamfs.Client(sys.argv[1])
if __name__ == "__main__":
    exec(sys.argv[3])
"""


@pytest.mark.parametrize(
    "statement",
    [
        "run_worker('forkserver', write_data)",
        "concurrent.futures.ThreadPoolExecutor().submit(run_worker, 'fork', connect_and_write)"
        ".result()",
        "run_worker('spawn', write_at_exit)",
        "write_data(); gc.freeze()",
        "run_worker('fork', write_with_other_start_method)",
        "late_functions.append(lambda: open_writer(client).write(b'data'))",
        "open_writer(client).write(b'da'); late_functions.append(lambda: writer.write(b'ta'))",
        "writer = LateWriter(client.open(sys.argv[2], 'w'))",
        "keep_in_daemon_thread(TrailerWriter(client.open(sys.argv[2], 'w')))",
    ],
    ids=[
        "forkserver_import",
        "fork_in_thread_pool",
        "spawn_atexit",
        "frozen_wrapper",
        "start_method",
        "open_in_late_handler",
        "write_in_late_handler",
        "write_in_finalizer",
        "subclass_without_finalizer",
    ],
)
def test_exit_saves_writes(client, unique_name, run_program, statement):
    run_program(EXIT_PROGRAM, statement)
    assert client.open(unique_name).read() == b"data"


LATE_WRAPPER_PROGRAM = """
import atexit, io, logging, os, sys, threading

late_functions = []  # They run after the exit handler of the package.
atexit.register(lambda: [function() for function in late_functions])
import seamfs

file = seamfs.Client(sys.argv[1]).open(sys.argv[2], "w")
has_written = threading.Event()

def create_wrapper(file=file, kind=sys.argv[3], io=io):
    stream = file if kind == "text" else io.BufferedWriter(file)
    return stream if kind == "buffer" else io.TextIOWrapper(stream)

def write_byte(stream, data=b"x" if sys.argv[3] == "buffer" else "x", write=os.write):
    stream.write(data)
    write(1, b"x")  # Counts the accepted bytes.

def write_until_refused(stream):
    while True:
        write_byte(stream)
        has_written.set()

def start_daemon(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()

def wait_for_write():
    has_written.clear()
    has_written.wait()

class Finalizer:
    def __init__(self, function, *arguments):
        self.function, self.arguments = function, arguments

    def __del__(self):
        self.function(*self.arguments)

exec(sys.argv[4])
"""
LATE_WRAPPER_STATEMENTS = {
    "handler_beside_daemon": "wrapper = create_wrapper(); "
    "start_daemon(lambda: threading.Event().wait()); "
    "late_functions.append(lambda: write_byte(wrapper))",
    "busy_daemon": "start_daemon(write_until_refused, create_wrapper()); "
    "late_functions.append(wait_for_write)",
    "finalizer": "finalizer = Finalizer(write_byte, create_wrapper())",
    "finalizer_in_module": "logging.finalizer = Finalizer(write_byte, create_wrapper())",
    "wrapper_of_finalizer": "finalizer = Finalizer(lambda: (wrapper := create_wrapper(), "
    "setattr(wrapper, 'close', int), write_byte(wrapper)))",
}


@pytest.mark.parametrize("kind", ["buffer", "text", "buffered_text"])
@pytest.mark.parametrize("scenario", LATE_WRAPPER_STATEMENTS)
def test_exit_saves_every_byte_that_a_wrapper_accepts(
    client, unique_name, run_program, scenario, kind
):
    accepted_bytes = run_program(LATE_WRAPPER_PROGRAM, kind, LATE_WRAPPER_STATEMENTS[scenario])
    assert client.open(unique_name).read().startswith(accepted_bytes)
    assert accepted_bytes or "finalizer" in scenario


def test_flush_beside_a_write_of_a_text_wrapper_loses_nothing(client, unique_name, monkeypatch):
    """The exit handler flushes a wrapper while a daemon thread can still write to it."""
    pwrite = client._library.seamfs_pwrite
    is_flushing, has_written = threading.Event(), threading.Event()

    def delay_first_write(*arguments):
        if not is_flushing.is_set():
            is_flushing.set()
            has_written.wait()
        return pwrite(*arguments)

    monkeypatch.setattr(client._library, "seamfs_pwrite", delay_first_write)
    with io.TextIOWrapper(client.open(unique_name, "w")) as stream, ThreadPoolExecutor(1) as pool:
        stream.write("first")
        flush = pool.submit(stream.flush)
        is_flushing.wait()
        stream.write("x" * 10000)
        has_written.set()
        flush.result()
    assert client.open(unique_name).read() == b"first" + b"x" * 10000


@pytest.mark.parametrize("is_buffered", [False, True])
def test_flush_at_exit_keeps_the_order_of_a_thread(client, unique_name, is_buffered):
    """The exit handler has taken the pending text when the thread starts its next write."""
    is_flushing, has_written = threading.Event(), threading.Event()

    file = client.open(unique_name, "w")
    buffer = io.BufferedWriter(file) if is_buffered else file
    write = buffer.write

    def delay_first_write(data):
        if not is_flushing.is_set():
            is_flushing.set()
            has_written.wait(0.5)  # Expires if the other write waits, as it must.
        return write(data)

    buffer.write = delay_first_write
    with io.TextIOWrapper(buffer) as stream, ThreadPoolExecutor(1) as pool:
        stream.write("first")
        flush = pool.submit(client._save_files)
        is_flushing.wait()
        stream.write("x" * 10000)
        has_written.set()
        flush.result()
    assert client.open(unique_name).read() == b"first" + b"x" * 10000


def test_open_beside_client_close_returns_no_freed_file(client, unique_name, monkeypatch):
    open_file, close_handle = client._library.seamfs_open, client._handle.close
    is_opening, is_disconnecting = threading.Event(), threading.Event()

    def delay_open(*arguments):
        is_opening.set()
        is_disconnecting.wait()
        return open_file(*arguments)

    def observe_close(free):
        is_disconnecting.set()
        close_handle(free)

    monkeypatch.setattr(client._library, "seamfs_open", delay_open)
    monkeypatch.setattr(client._handle, "close", observe_close)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(client.open, unique_name, "w")
        is_opening.wait()
        client.close()
        with pytest.raises(ValueError, match="client is closed"):
            result.result()


SIGNAL_PROGRAM = """
import signal, sys, seamfs

client = seamfs.Client(sys.argv[1])
file = client.open(sys.argv[2], "w")
file.pwrite(b"data", 0)
library, name, is_after_call = client._library, "seamfs_" + sys.argv[3], sys.argv[4] == "after"
function = getattr(library, name)

def call_with_signal(*arguments):
    result = function(*arguments) if is_after_call else None
    signal.raise_signal(signal.SIGTERM)
    return result if is_after_call else function(*arguments)

setattr(library, name, call_with_signal)
signal.signal(signal.SIGTERM, lambda *arguments: client.close())
try:
    file.pwrite(b"data", 0)
    client.open(sys.argv[2], "a")
    client.listdir()
    file.close()
    client.stat("/")
except ValueError as error:
    sys.exit("is closed" not in str(error))
sys.exit("the signal handler did not close the client")
"""


@pytest.mark.parametrize("function", ["pwrite", "open", "opendir", "readdir", "close"])
@pytest.mark.parametrize("signal_time", ["before", "after"])
def test_signal_handler_can_close_during_a_call(
    client, unique_name, run_program, function, signal_time
):
    run_program(SIGNAL_PROGRAM, function, signal_time)
    assert client.open(unique_name).read() == b"data"


INTERRUPT_PROGRAM = """
import itertools, sys, seamfs

def interrupt_step(frame, event, argument):
    global remaining_count
    remaining_count -= event in ("call", "return")
    if remaining_count == 0:
        raise KeyboardInterrupt
    return interrupt_step

with seamfs.Client(sys.argv[1]) as client:
    for remaining_count in itertools.count(1):
        with client.open(sys.argv[2], "c") as file:
            sys.settrace(interrupt_step)
            try:
                file.pwrite(b"data", 0)
                sys.settrace(None)
                break
            except KeyboardInterrupt:
                pass
"""


def test_keyboard_interrupt_in_a_call_does_not_block_close(client, unique_name, run_program):
    run_program(INTERRUPT_PROGRAM)
    assert client.open(unique_name).read() == b"data"


def interrupt_next_append(monkeypatch):
    library = load_library()
    append = library.seamfs_append

    def append_and_interrupt(*arguments):
        monkeypatch.undo()
        append(*arguments)
        raise KeyboardInterrupt

    monkeypatch.setattr(library, "seamfs_append", append_and_interrupt)


def test_interrupted_append_of_a_wrapper_is_stored_once(client, unique_name, monkeypatch):
    with io.BufferedWriter(client.open(unique_name, "a")) as writer:
        writer.write(b"first")
        interrupt_next_append(monkeypatch)
        with pytest.raises(KeyboardInterrupt):
            writer.flush()
        writer.write(b"second")
        writer.flush()
        writer.write(b"first")
    assert client.open(unique_name).read() == b"firstsecondfirst"


@expect_known_issue("docs/known-issues.md, Python")
def test_interrupted_append_of_nested_buffers_is_stored_once(client, unique_name, monkeypatch):
    with io.BufferedWriter(io.BufferedWriter(client.open(unique_name, "a"), 2), 64) as writer:
        writer.write(b"record")
        interrupt_next_append(monkeypatch)
        with pytest.raises(KeyboardInterrupt):
            writer.flush()
    require_condition(client.open(unique_name).read() == b"record", "the record is repeated")


@pytest.mark.parametrize("wrapper_type", [io.BufferedWriter, io.BufferedRandom])
@pytest.mark.parametrize("buffer_size", [16, 1 << 16])
@pytest.mark.parametrize("excess_size", [-1, 0, 1])
def test_equal_record_after_an_interrupted_append_is_stored(
    client, unique_name, monkeypatch, wrapper_type, buffer_size, excess_size
):
    record = b"r" * (buffer_size + excess_size)
    with wrapper_type(client.open(unique_name, "a+"), buffer_size) as writer:
        interrupt_next_append(monkeypatch)
        with pytest.raises(KeyboardInterrupt):
            writer.write(record)
            writer.flush()
        assert writer.write(record) == len(record)
    assert client.stat(unique_name).st_size == 2 * len(record)


def test_interrupted_append_drops_no_write_of_the_next_wrapper(client, unique_name, monkeypatch):
    first_writer = io.BufferedWriter(client.open(unique_name, "a"), 2)
    interrupt_next_append(monkeypatch)
    with pytest.raises(KeyboardInterrupt):
        first_writer.write(b"data")
    with io.BufferedWriter(first_writer.detach()) as second_writer:
        second_writer.write(b"data")
    assert client.open(unique_name).read() == b"datadata"


def test_interrupted_unbuffered_append_shortens_no_later_write(client, unique_name, monkeypatch):
    with client.open(unique_name, "a") as file:
        interrupt_next_append(monkeypatch)
        with pytest.raises(KeyboardInterrupt):
            file.write(b".")
        assert file.write(b"..!") == 3
    assert client.open(unique_name).read() == b"...!"


def run_in_thread(function, *arguments):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *arguments).result()


def call_before_next(target, method_name, function):
    """Calls `function` once, at the start of the next call of a method of `target`."""

    def call_both(*arguments):
        delattr(target, method_name)
        function()
        return getattr(target, method_name)(*arguments)

    setattr(target, method_name, call_both)


WRAPPER_FACTORIES = {
    "buffer": io.BufferedWriter,
    "nested_buffers": lambda file: io.BufferedWriter(io.BufferedRandom(file, 64), 32),
    "text": io.TextIOWrapper,
    "buffered_text": lambda file: io.TextIOWrapper(io.BufferedWriter(file)),
}


def make_data(wrapper, text):
    return text if isinstance(wrapper, io.TextIOWrapper) else text.encode()


def is_connected(client):
    return bool(client._handle.pointer)


@pytest.mark.parametrize("kind", WRAPPER_FACTORIES)
def test_client_close_saves_and_closes_an_idle_wrapper(cluster, client, unique_name, kind):
    with seamfs.Client(cluster.client_file) as closing_client:
        wrapper = WRAPPER_FACTORIES[kind](closing_client.open(unique_name, "w+"))
        wrapper.write(make_data(wrapper, "data"))
    assert client.open(unique_name).read() == b"data"
    assert wrapper.closed and not is_connected(closing_client)


def test_client_close_searches_no_heap_without_a_wrapper(cluster, unique_name, monkeypatch):
    monkeypatch.delattr("gc.get_referrers")
    with seamfs.Client(cluster.client_file) as closing_client:
        file = closing_client.open(unique_name, "w")
    assert file.closed


@pytest.mark.parametrize("kind", WRAPPER_FACTORIES)
def test_busy_writer_is_refused_and_loses_nothing(cluster, client, unique_name, kind):
    closing_client = seamfs.Client(cluster.client_file)
    wrapper = WRAPPER_FACTORIES[kind](closing_client.open(unique_name, "w+"))
    has_started = threading.Event()

    def write_until_refused():
        for index in itertools.count():
            try:
                wrapper.write(make_data(wrapper, f"{index:099}\n"))
            except ValueError:
                return index
            has_started.set()

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(write_until_refused)
        has_started.wait()
        closing_client.close()
    expected = "".join(f"{index:099}\n" for index in range(result.result()))
    assert client.open(unique_name).read() == expected.encode()
    assert not is_connected(closing_client)


def test_wrapper_refuses_a_write_after_the_last_flush(client, unique_name):
    writer = io.BufferedWriter(client.open(unique_name, "w"))
    # The buffer's close() flushes again, and holds no lock meanwhile.
    errors = []

    def write_in_thread():
        with ThreadPoolExecutor(1) as pool:
            errors.append(pool.submit(writer.write, b"data").exception())

    call_before_next(writer, "close", write_in_thread)
    client.close()
    assert isinstance(errors[0], ValueError)


@pytest.mark.parametrize("kind", ["buffer", "buffered_text"])
@pytest.mark.parametrize("layer", ["wrapper", "file", "client"])
def test_close_in_another_thread_during_client_close_saves_the_buffers(
    cluster, client, unique_name, monkeypatch, kind, layer
):
    closing_client = seamfs.Client(cluster.client_file)
    file = closing_client.open(unique_name, "a")
    wrapper = WRAPPER_FACTORIES[kind](file)
    wrapper.write(make_data(wrapper, "data"))
    contents = []

    def close_in_thread(files):
        monkeypatch.undo()
        run_in_thread({"wrapper": wrapper, "file": file, "client": closing_client}[layer].close)
        contents.append(client.open(unique_name).read())
        return find_wrappers(files)

    monkeypatch.setattr("seamfs.client.find_wrappers", close_in_thread)
    closing_client.close()
    assert contents == [b"data"]


def test_buffered_write_runs_no_python_code(client, unique_name):
    """io replaces the exception of a signal handler that runs inside File.closed."""
    events = []
    with io.BufferedWriter(client.open(unique_name, "w")) as writer:
        sys.setprofile(lambda frame, event, argument: events.append((event, frame.f_code.co_name)))
        writer.write(b"data")
        sys.setprofile(None)
    assert ("call", "closed") not in events


def test_client_close_calls_the_close_of_a_wrapper_subclass(cluster, client, unique_name):
    class TrailerWriter(io.BufferedWriter):
        def close(self):
            self.write(b"trailer")
            super().close()

    with seamfs.Client(cluster.client_file) as closing_client:
        writer = TrailerWriter(closing_client.open(unique_name, "w"))
    assert writer.closed
    assert client.open(unique_name).read() == b"trailer"


@pytest.mark.parametrize("kind", ["text", "buffered_text"])
def test_client_close_during_a_text_flush_saves_the_text(cluster, client, unique_name, kind):
    closing_client = seamfs.Client(cluster.client_file)
    wrapper = WRAPPER_FACTORIES[kind](closing_client.open(unique_name, "w"))
    wrapper.write("data")
    # The wrapper has removed the text from its queue by then.
    call_before_next(wrapper.buffer, "write", lambda: run_in_thread(closing_client.close))
    with contextlib.suppress(ValueError):
        wrapper.flush()
    assert client.stat(unique_name).st_size == 4
    assert wrapper.closed and not is_connected(closing_client)


@expect_known_issue("docs/known-issues.md, Python")
def test_wrapper_is_closed_only_after_an_overlapping_flush(cluster, client, unique_name):
    closing_client = seamfs.Client(cluster.client_file)
    wrapper = io.TextIOWrapper(closing_client.open(unique_name, "w"))
    wrapper.write("data")
    observations = []

    def close_client():
        closing_client.close()
        observations.append((wrapper.closed, client.stat(unique_name).st_size))

    call_before_next(wrapper.buffer, "write", lambda: run_in_thread(close_client))
    with contextlib.suppress(ValueError):
        wrapper.flush()
    closing_client.close()
    require_condition(observations != [(True, 0)], "the wrapper was closed before its save")


@pytest.mark.parametrize("kind", ["text", "buffered_text"])
def test_text_write_that_overlaps_client_close_is_saved(cluster, client, unique_name, kind):
    closing_client = seamfs.Client(cluster.client_file)
    file = closing_client.open(unique_name, "w")
    wrapper = WRAPPER_FACTORIES[kind](file)
    call_before_next(wrapper.buffer, "write", lambda: run_in_thread(closing_client.close))
    accepted_count = 0
    with pytest.raises(ValueError, match="closed"):
        while True:
            accepted_count += wrapper.write("x" * 50)
    assert client.stat(unique_name).st_size == accepted_count
    assert not is_connected(closing_client)


def test_client_close_in_a_signal_handler_keeps_the_pending_text(cluster, client, unique_name):
    closing_client = seamfs.Client(cluster.client_file)
    file = closing_client.open(unique_name, "w")
    wrapper = io.TextIOWrapper(file)
    call_before_next(file, "pwrite", closing_client.close)  # A handler runs in the same thread.
    accepted_count = 0
    with pytest.raises(ValueError, match="closed"):
        while True:
            accepted_count += wrapper.write("x" * 50)
    assert client.stat(unique_name).st_size == accepted_count
    assert not is_connected(closing_client)


def test_client_refuses_calls_while_it_waits_for_an_idle_thread(cluster, client, unique_name):
    closing_client = seamfs.Client(cluster.client_file)
    file = closing_client.open(unique_name, "w")
    wrapper = io.TextIOWrapper(file)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(wrapper.write, "data").result()
        closing_client.close()
        assert client.stat(unique_name).st_size == 4
        for call in (closing_client.listdir, file.fsync, functools.partial(wrapper.write, "x")):
            with pytest.raises(ValueError, match="closed"):
                call()
    closing_client.close()
    assert not is_connected(closing_client)


@pytest.mark.parametrize("kind", ["buffer", "text"])
def test_wrapper_that_is_created_during_client_close_accepts_nothing(client, unique_name, kind):
    file = client.open(unique_name, "w")

    def close_and_confirm():
        run_in_thread(client.close)
        return True

    file.writable, file.seekable, file.tell = close_and_confirm, lambda: False, lambda: 0
    wrapper = WRAPPER_FACTORIES[kind](file)
    with pytest.raises(ValueError, match="closed"):
        wrapper.write(make_data(wrapper, "data"))


@pytest.mark.parametrize("kind", [*WRAPPER_FACTORIES, "subclass"])
def test_wrapper_is_saved_once_another_thread_sees_it_closed(
    cluster, client, unique_name, monkeypatch, kind
):
    class Writer(io.BufferedWriter):
        pass

    closing_client = seamfs.Client(cluster.client_file)
    wrapper = WRAPPER_FACTORIES.get(kind, Writer)(closing_client.open(unique_name, "w+"))
    wrapper.write(make_data(wrapper, "data"))
    observations = []

    def observe_in_thread(files):
        monkeypatch.undo()
        is_closed = run_in_thread(getattr, wrapper, "closed")
        observations.append((is_closed, client.stat(unique_name).st_size))
        return find_wrappers(files)

    monkeypatch.setattr("seamfs.client.find_wrappers", observe_in_thread)
    closing_client.close()
    assert observations == [(True, 4)]


@pytest.mark.parametrize("is_local", [False, True])
def test_interrupted_text_write_drops_earlier_text_as_over_a_local_file(
    client, unique_name, tmp_path, is_local
):
    """docs/python.md names this limit of CPython. No file gets the dropped text again."""

    def interrupt():
        raise KeyboardInterrupt

    file = io.FileIO(tmp_path / "file", "w+") if is_local else client.open(unique_name, "w+")
    with io.TextIOWrapper(file) as wrapper:
        wrapper.write("dropped")
        call_before_next(file, "write", interrupt)
        with pytest.raises(KeyboardInterrupt):
            wrapper.write("x" * 100_000)
        wrapper.write("later")
        wrapper.seek(0)
        assert wrapper.read() == "later"


@pytest.mark.parametrize("read_size", [5 << 20, 25 << 20])
def test_large_waiting_read_keeps_no_truncated_bytes(files, read_size):
    writer, reader = files
    writer.pwrite(b"a" * (4 << 20), 0)
    writer.fsync()
    reader.stat()  # Connects to every server, so that no part of the read starts late.
    rows = np.zeros((1, read_size), np.uint8)
    with ThreadPoolExecutor(1) as pool:
        read = pool.submit(reader.gather_saved, [0], rows, 120)
        wait_until(lambda: rows[0, 0])
        writer.truncate(0)
        writer.pwrite(b"b" * rows.size, 0)
        writer.fsync()
        assert read.result().all()
    assert (rows == ord("b")).all()


def test_large_waiting_reads_have_separate_results(files):
    writer, reader = files
    writer.pwrite(b"a" * (6 << 20), 0)
    writer.fsync()
    rows = np.zeros((2, 5 << 20), np.uint8)
    assert list(reader.gather_saved([2 << 20, 0], rows, 3)) == [False, True]
    assert (rows[1] == ord("a")).all()


def test_close_flushes_a_frozen_wrapper(client, unique_name, run_program):
    run_program(
        "import gc, io, sys, seamfs\n"
        "with seamfs.Client(sys.argv[1]) as client:\n"
        "    writer = io.BufferedWriter(client.open(sys.argv[2], 'w'))\n"
        "    writer.write(b'data')\n"
        "    gc.freeze()\n"
    )
    assert client.open(unique_name).read() == b"data"


def test_new_file_gets_the_umask_of_its_thread(client, unique_name):
    def create_file():
        if ctypes.CDLL(None).unshare(CLONE_FS) != 0:
            pytest.skip("unshare() is not permitted")
        os.umask(0o027)
        return client.open(unique_name, "x").stat().st_mode

    with ThreadPoolExecutor(1) as pool:
        assert stat.S_IMODE(pool.submit(create_file).result()) == 0o640


@pytest.mark.skipif(os.geteuid() != 0, reason="chroot() needs root")
def test_new_file_gets_the_umask_without_proc(client, unique_name, run_program, tmp_path):
    run_program(
        "import os, sys, seamfs\n"
        "client = seamfs.Client(sys.argv[1])\n"
        f"os.umask(0o027); os.chroot({str(tmp_path)!r})\n"
        "client.open(sys.argv[2], 'x')\n"
    )
    assert stat.S_IMODE(client.stat(unique_name).st_mode) == 0o640


@pytest.mark.parametrize(
    "interface",
    [
        "pread",
        "preadv",
        "small_buffers",
        "library",
        "readall",
        pytest.param(
            "direct_small_buffers",
            marks=pytest.mark.xfail(raises=EOFError, reason="the read ends at the hole"),
        ),
    ],
)
def test_large_read_sees_an_unsaved_record_behind_a_hole(
    cluster, client, descriptors, unique_name, interface
):
    path, hole_size = f"{unique_name}/file", 25 << 20
    if interface == "direct_small_buffers":
        fcntl.fcntl(descriptors[0], fcntl.F_SETFL, os.O_DIRECT)
    reader = client.open(path)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(seamfs.Client(cluster.client_file)) for _ in range(5)]
        writers = [writer_client.open(path, "r+") for writer_client in clients]
        offset = 0
        # Write-back can win any single round, and the expected failure ends the loop.
        for record in generate_records(500 if interface == "direct_small_buffers" else 10):
            for writer in writers:
                offset += writer.pwrite(record, offset)
            writers[0].pwrite(record, offset + hole_size)
            data = bytearray(hole_size + RECORD_SIZE)
            if interface == "pread":
                data = os.pread(descriptors[0], len(data), offset)
            elif interface == "readall":
                reader.seek(offset)
                data = reader.read()
            elif interface == "preadv":
                os.preadv(descriptors[0], [data], offset)
            elif interface.endswith("small_buffers"):
                buffers = [bytearray(1) for _ in range(300)] + [memoryview(data)[300:]]
                if os.preadv(descriptors[0], buffers, offset) <= hole_size:
                    raise EOFError("the read has ended before the record")
            else:
                reader.pread_into(data, offset)
            assert np.array_equal(np.frombuffer(data[hole_size:], np.uint8), record)
            offset += len(data)


def test_close_during_a_wrappers_write_keeps_its_bytes(client, unique_name, monkeypatch):
    with io.BufferedWriter(client.open(unique_name, "w")) as writer:
        writer.write(b"data")
        # This is where a signal handler would run.
        monkeypatch.setattr(load_library(), "seamfs_pwrite", lambda *_: client.close())
        with pytest.raises(RuntimeError, match="reentrant"):
            writer.flush()
        monkeypatch.undo()
    assert client.stat(unique_name).st_size == 4


LATE_FINALIZER_PROGRAM = """
import multiprocessing, multiprocessing.util, sys, threading, time, traceback
import seamfs

def is_joining(frame):
    return any(entry.name == "join" for entry in traceback.extract_stack(frame))

def write_record():
    # Waits until the client's exit thread has ended or joins this thread.
    for thread in set(threading.enumerate()) - {threading.current_thread()}:
        while (frame := sys._current_frames().get(thread.ident)) and not is_joining(frame):
            time.sleep(0.01)
    file.write(b"record")

def open_file():
    global file
    multiprocessing.util.Finalize(None, write_record, exitpriority=0)
    file = seamfs.Client(sys.argv[1]).open(sys.argv[2], "c")

def run_worker():
    process = multiprocessing.get_context("fork").Process(target=open_file)
    process.start()
    process.join()
"""


def test_worker_of_a_daemon_thread_saves_a_late_finalizer_write(client, unique_name, run_program):
    run_program(
        LATE_FINALIZER_PROGRAM
        + "thread = threading.Thread(target=run_worker, daemon=True); thread.start(); thread.join()"
    )
    assert client.stat(unique_name).st_size == len(b"record")


def test_worker_of_a_thread_pool_saves_a_late_finalizer_write(client, unique_name, run_program):
    run_program(
        LATE_FINALIZER_PROGRAM
        + "from concurrent.futures import ThreadPoolExecutor\n"
        + "with ThreadPoolExecutor(1) as pool: pool.submit(run_worker).result()"
    )
    assert client.stat(unique_name).st_size == len(b"record")


FOREIGN_THREAD_PROGRAM = """
import _thread

def run_foreign_thread():
    threading.current_thread()  # Registers a dummy thread, as the logging module would.
    run_worker()
    is_finished.set()

is_finished = threading.Event()
_thread.start_new_thread(run_foreign_thread, ())
is_finished.wait()
"""


def test_worker_of_a_foreign_thread_saves_a_late_finalizer_write(client, unique_name, run_program):
    run_program(LATE_FINALIZER_PROGRAM + FOREIGN_THREAD_PROGRAM)
    assert client.stat(unique_name).st_size == len(b"record")


LATE_CONNECTION_PROGRAM = """
import io, multiprocessing, multiprocessing.util, sys, threading
import seamfs

def write_record():
    global writer
    writer = io.BufferedWriter(seamfs.Client(sys.argv[1]).open(sys.argv[2], "c"))
    writer.write(b"record")

def register_finalizer():
    multiprocessing.util.Finalize(None, write_record, exitpriority=-1)

def run_worker():
    process = multiprocessing.get_context("fork").Process(target=register_finalizer)
    process.start()
    process.join()
"""


def test_worker_of_a_foreign_thread_saves_a_client_of_a_late_finalizer(
    client, unique_name, run_program
):
    run_program(LATE_CONNECTION_PROGRAM + FOREIGN_THREAD_PROGRAM)
    assert client.stat(unique_name).st_size == len(b"record")


SLOW_DAEMON_PROGRAM = """
import io, sys, threading
import seamfs

def block_write(data):
    has_started.set()
    threading.Event().wait()

has_started = threading.Event()
wrapper = io.TextIOWrapper(seamfs.Client(sys.argv[1]).open(sys.argv[2], "c"))
wrapper.write("record")
wrapper.buffer.write = block_write
threading.Thread(target=wrapper.flush, daemon=True).start()
has_started.wait()
del wrapper.buffer.write
"""


@expect_known_issue("docs/known-issues.md, Python")
def test_exit_saves_the_text_that_a_slow_daemon_thread_holds(client, unique_name, run_program):
    run_program(SLOW_DAEMON_PROGRAM)
    require_condition(client.stat(unique_name).st_size == len("record"), "the text is lost")


SET_ID_WRITER_PROGRAM = """
import os, sys
import seamfs

with seamfs.Client(sys.argv[1]) as client, client.open(sys.argv[2], "w") as file:
    os.chmod(sys.argv[3], 0o4777)
    os.seteuid(1001)
    file.write(b"new")
    file.fsync()
    os.seteuid(0)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_write_through_an_older_handle_clears_set_id_bits(client, mounts, unique_name, run_program):
    run_program(SET_ID_WRITER_PROGRAM, mounts[0] / unique_name)
    assert stat.S_IMODE(client.stat(unique_name).st_mode) == 0o777
