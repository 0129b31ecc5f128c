"""Calls on one mount during and after another mount's renames."""

import contextlib
import errno
import functools
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from local_cluster import wait_until
from mount_calls import repeat_in_background
from test_mount_caches import pause_nodes

MOVE_TIMEOUT_SECONDS = 2  # For which the mount tries to move a directory's dentry.
MAX_TIMEOUT_COUNT = 5


def call_unless_move_times_out(function, *arguments):
    """Returns None for ESTALE after MOVE_TIMEOUT_SECONDS, as a stall causes. Raises it earlier."""
    start_time = time.monotonic()
    try:
        return function(*arguments)
    except OSError as error:
        if error.errno != errno.ESTALE or time.monotonic() - start_time < MOVE_TIMEOUT_SECONDS:
            raise
        return None


def rename_if_present(source, destination):
    try:
        source.rename(destination)
    except FileNotFoundError:
        return False
    return True


@pytest.mark.parametrize("call", ["rmdir", "rename"])
def test_removal_does_not_hide_a_renamed_directory(directories, descriptors, call):
    def remove_directory(parent):
        with contextlib.suppress(OSError):
            if call == "rmdir":
                (parent / "out").rmdir()
            else:
                (parent / "staged").rename(parent / "out")

    for index in range(20):
        first, second = (directory / str(index) for directory in directories[:2])
        (first / "out").mkdir(parents=True)
        (first / "staged").mkdir()
        (first / "out/line").touch()
        with open(second / "out/line"), ThreadPoolExecutor(1) as pool:
            # Saving these bytes delays the removal after its lookup.
            os.pwrite(descriptors[1], b"x" * (8 << 20), 0)
            removal = pool.submit(remove_directory, second)
            (first / "out").rename(first / "done")
            if index % 2 == 0:
                with contextlib.suppress(FileExistsError):
                    (first / "out").mkdir()
            removal.result()
            assert os.listdir(second / "done") == ["line"]


@pytest.mark.parametrize("destination", ["incoming", "done"])
@pytest.mark.parametrize("has_open_file", [False, True])
def test_rename_of_a_directory_that_another_node_has_moved(directories, destination, has_open_file):
    for attempt in range(MAX_TIMEOUT_COUNT + 1):
        first, second = (directory / str(attempt) for directory in directories[:2])
        for name in ("incoming/job", "processing", "done"):
            (second / name).mkdir(parents=True)
        with open(second / "incoming/job/line", "w") as file:
            if not has_open_file:
                file.close()
            (first / "incoming/job").rename(first / "processing/job")
            paths = (second / "processing/job", second / destination / "result")
            if call_unless_move_times_out(Path.rename, *paths):
                break
    assert os.listdir(first / destination / "result") == ["line"]


def test_open_in_a_directory_that_was_moved_from_a_busy_parent(directories):
    first, second = directories[:2]
    for name in ("incoming", "done"):
        (first / name).mkdir()
    contents = []
    with repeat_in_background(lambda: (second / "incoming" / uuid.uuid4().hex).mkdir()):
        while contents.count(b"") < 20:
            index = len(contents)
            (first / f"incoming/{index}").mkdir()
            (first / f"incoming/{index}/line").touch()
            (second / f"incoming/{index}/line").stat()
            (first / f"incoming/{index}").rename(first / f"done/{index}")
            contents.append(call_unless_move_times_out((second / f"done/{index}/line").read_bytes))
            assert contents[-1] in (b"", None) and contents.count(None) <= MAX_TIMEOUT_COUNT


def test_open_in_a_directory_that_was_moved_from_a_blocked_parent(private_cluster):
    def create_directory(descriptor):  # Holds the old parent's lock until the write is saved.
        os.pwrite(descriptor, b"new", 0)
        (second / "incoming/new").mkdir()

    private_cluster.start("--servers", 3)
    first, second = (private_cluster.mount() for _ in range(2))
    for name in ("incoming/job", "done"):
        (second / name).mkdir(parents=True)
    with open(second / "incoming/job/line", "wb") as file:  # Keeps the dentry in use.
        os.pwrite(file.fileno(), b"old", 0)
        (first / "incoming/job").rename(first / "done/job")
        os.pwrite(file.fileno(), b"old", 0)  # Takes a write lease.
        with (
            ThreadPoolExecutor(2) as pool,
            pause_nodes(private_cluster, [f"server-{index}" for index in range(3)]),
        ):
            wait([pool.submit(create_directory, file.fileno())], timeout=0.5)
            lookup = pool.submit(os.open, second / "done/job", os.O_PATH)
            wait([lookup], timeout=3 * MOVE_TIMEOUT_SECONDS)
    os.close(lookup.result())


@pytest.mark.parametrize("kind", ["file", "replacement", "directory"])
def test_one_of_two_concurrent_renames_succeeds(directories, kind):
    def claim_job(directory, index, delay_seconds):
        time.sleep(delay_seconds)
        return rename_if_present(directory / f"todo/{index}", directory / f"claimed/{index}")

    first, second = directories[:2]
    for name in ("todo", "claimed"):
        (first / name).mkdir()
    with ThreadPoolExecutor(1) as pool:
        for index in range(90):
            if kind == "directory":
                (first / f"todo/{index}").mkdir()
            else:
                (first / f"todo/{index}").touch()
            if kind == "replacement":
                (second / f"claimed/{index}").touch()
            other_claim = pool.submit(claim_job, second, index, index % 30 * 1e-4)
            assert claim_job(first, index, 0) != other_claim.result()


def find_working_directory():
    with contextlib.suppress(FileNotFoundError):
        return Path.cwd()
    return None


@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        ("job/out", "job/done", "job/done"),
        ("job/out", "done", "done"),
        ("job", "done", "done/out"),
        ("staged", "job/out", None),
    ],
)
def test_getcwd_follows_a_remote_rename(directories, source, destination, expected):
    first, second = directories[:2]
    for name in ("job/out", "staged"):
        (first / name).mkdir(parents=True)
    with contextlib.chdir(first / "job/out"):
        (second / source).rename(second / destination)
        wait_until(lambda: find_working_directory() == (expected and first / expected), timeout=30)


def test_getcwd_in_a_directory_that_was_moved_from_a_busy_parent(directories):
    def create_directory():
        (second / "incoming" / uuid.uuid4().hex).mkdir()

    first, second = directories[:2]
    for name in ("incoming/job", "done"):
        (first / name).mkdir(parents=True)
    with contextlib.chdir(second / "incoming/job"), repeat_in_background(*[create_directory] * 8):
        (first / "incoming/job").rename(first / "done/job")
        os.stat(".")
        assert Path.cwd() in (second / "incoming/job", second / "done/job")


def rotate_directory(parent):
    with contextlib.suppress(FileExistsError):
        (parent / "out").mkdir()
    rename_if_present(parent / "out", parent / uuid.uuid4().hex)


@pytest.mark.parametrize("call", ["rmdir", "rename"])
def test_removal_of_a_directory_that_another_node_rotates(directories, descriptors, call):
    def write_file():  # Saving these bytes delays the removal after its lookup.
        os.pwrite(descriptors[1], b"x" * (4 << 20), 0)

    first, second = directories[:2]
    error_codes = set()
    with repeat_in_background(lambda: rotate_directory(first), write_file):
        for _ in range(200 if call == "rmdir" else 20):
            try:
                if call == "rmdir":
                    (second / "out").rmdir()
                else:
                    (second / "staged").mkdir(exist_ok=True)
                    (second / "staged").rename(second / "out")
            except OSError as error:
                error_codes.add(error.errno)
    assert error_codes <= {errno.ENOENT}


def test_rename_onto_a_rotated_directory_waits_for_slow_flushes(private_cluster):
    def stall_servers():  # Each stall outlasts the mount's hold of the destination, which is 2 s.
        for _ in range(8):
            with pause_nodes(private_cluster, [f"server-{index}" for index in range(3)]):
                time.sleep(2.3)
            time.sleep(0.25)

    private_cluster.start("--servers", 3)
    first, second = private_cluster.mount(), private_cluster.mount()
    with (
        open(second / "file", "wb", buffering=0) as file,
        repeat_in_background(
            lambda: rotate_directory(first), lambda: os.pwrite(file.fileno(), b"x" * (4 << 20), 0)
        ),
        ThreadPoolExecutor(1) as pool,
    ):
        stalls = pool.submit(stall_servers)
        while not stalls.done():
            (second / "staged").mkdir()
            (second / "staged").rename(second / "out")
        stalls.result()


def test_rename_of_two_directories_that_another_node_has_moved(directories, request):
    first, second = directories[:2]
    for name in ("incoming/job", "incoming/result", "processing", "done"):
        (second / name).mkdir(parents=True)
        # The descriptor keeps the dentry in the kernel's cache.
        request.addfinalizer(functools.partial(os.close, os.open(second / name, os.O_PATH)))
    (first / "incoming/job").rename(first / "processing/job")
    (first / "incoming/result").rename(first / "done/result")
    (second / "processing/job").rename(second / "done/result")
