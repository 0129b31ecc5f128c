"""Calls on one mount during and after another mount's renames."""

import contextlib
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from mount_calls import repeat_in_background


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

    for index in range(10):
        first, second = (directory / str(index) for directory in directories[:2])
        (first / "out").mkdir(parents=True)
        (first / "staged").mkdir()
        (first / "out/line").touch()
        with open(second / "out/line"), ThreadPoolExecutor(1) as pool:
            # Saving these bytes delays the removal after its lookup.
            os.pwrite(descriptors[1], b"x" * (8 << 20), 0)
            removal = pool.submit(remove_directory, second)
            (first / "out").rename(first / "done")
            with contextlib.suppress(FileExistsError):
                (first / "out").mkdir()
            removal.result()
            assert os.listdir(second / "done") == ["line"]


@pytest.mark.parametrize("destination", ["incoming", "done"])
@pytest.mark.parametrize("has_open_file", [False, True])
def test_rename_of_a_directory_that_another_node_has_moved(directories, destination, has_open_file):
    first, second = directories[:2]
    for name in ("incoming/job", "processing", "done"):
        (second / name).mkdir(parents=True)
    with open(second / "incoming/job/line", "w") as file:
        if not has_open_file:
            file.close()
        (first / "incoming/job").rename(first / "processing/job")
        (second / "processing/job").rename(second / destination / "result")
    assert os.listdir(first / destination / "result") == ["line"]


def test_open_in_a_directory_that_was_moved_from_a_busy_parent(directories):
    first, second = directories[:2]
    for name in ("incoming", "done"):
        (first / name).mkdir()
    with repeat_in_background(lambda: (second / "incoming" / uuid.uuid4().hex).mkdir()):
        for index in range(20):
            (first / f"incoming/{index}").mkdir()
            (first / f"incoming/{index}/line").touch()
            (second / f"incoming/{index}/line").stat()
            (first / f"incoming/{index}").rename(first / f"done/{index}")
            assert (second / f"done/{index}/line").read_bytes() == b""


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
