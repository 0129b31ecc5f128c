"""open() beside another node's creation and deletion of the same name."""

import contextlib
import ctypes
import functools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from mount_calls import repeat_in_background

OTHER_UID = 1001


def open_beside_remote_deletion(directories, mode):
    def create_file(path):
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT, mode))

    calls = []
    for name in map(str, range(4)):
        (directories[0] / name).mkdir()
        *creator_paths, deleter_path = (directory / name / "marker" for directory in directories)
        calls += [functools.partial(create_file, path) for path in creator_paths]
        calls.append(functools.partial(deleter_path.unlink, missing_ok=True))
    with repeat_in_background(*calls):
        time.sleep(8)


def test_open_beside_remote_creation_and_deletion(directories):
    open_beside_remote_deletion(directories, 0o777)


def test_open_of_a_set_id_file_beside_remote_deletion(directories):
    open_beside_remote_deletion(directories, 0o4777)


def call_beside_rename(function, source, name):
    """Returns `function(name)`, which starts within 5 ms of the rename of `source` to `name`."""
    delay = random.uniform(-0.005, 0.005)

    def rename_source():
        time.sleep(max(0, -delay))
        source.rename(source.with_name(name))

    with ThreadPoolExecutor(1) as pool:
        renaming = pool.submit(rename_source)
        time.sleep(max(0, delay))
        result = function(name)
        renaming.result()
    return result


def test_open_truncates_a_file_that_arrives_after_its_lookup(directories):
    def open_and_get_size(name):
        with open(directories[0] / name, "wb") as file:
            return os.fstat(file.fileno()).st_size

    for name in map(str, range(60)):
        (directories[1] / "source").write_bytes(b"old")
        assert call_beside_rename(open_and_get_size, directories[1] / "source", name) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_open_checks_permissions_of_a_file_that_arrives_after_its_lookup(directories):
    def open_as_other_user(name):
        ctypes.CDLL(None).setfsuid(OTHER_UID)  # Of this thread only.
        try:
            descriptor = os.open(name, os.O_WRONLY | os.O_CREAT, dir_fd=directory)
        except PermissionError:
            return None
        finally:
            ctypes.CDLL(None).setfsuid(0)
        with open(descriptor, "wb"):
            return os.fstat(descriptor).st_uid

    directories[0].chmod(0o777)
    with contextlib.ExitStack() as stack:
        directory = os.open(directories[0], os.O_RDONLY)
        stack.callback(os.close, directory)
        for name in map(str, range(60)):
            (directories[1] / "source").touch(0o644)
            owner = call_beside_rename(open_as_other_user, directories[1] / "source", name)
            assert owner in (None, OTHER_UID)
