"""Permission checks whose inputs another node has changed."""

import contextlib
import ctypes
import errno
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from local_cluster import expect_errno, wait_until
from test_mount_caches import pause_nodes

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
CALLER_UID, OTHER_UID = 1001, 1002
CLONE_NEWUSER = 0x10000000
SET_ID_REMOVAL_TIMEOUT_SECONDS = 5


@contextlib.contextmanager
def switch_user():
    """Runs the body as CALLER_UID."""
    os.seteuid(CALLER_UID)
    try:
        yield
    finally:
        os.seteuid(0)


@contextlib.contextmanager
def expect_refusal():
    """Runs the body as CALLER_UID, and expects EPERM."""
    with switch_user(), expect_errno(errno.EPERM):
        yield


@contextlib.contextmanager
def expect_set_id_removal(descriptor, expected_mode):
    """Checks the mode once after the body. Waits only if the body may have reached the timeout."""

    def get_mode():
        return os.fstat(descriptor).st_mode & 0o7777

    start_time = time.monotonic()
    yield
    if time.monotonic() - start_time >= SET_ID_REMOVAL_TIMEOUT_SECONDS:
        wait_until(lambda: get_mode() == expected_mode)
    assert get_mode() == expected_mode


@pytest.fixture
def directory_descriptor(directories):
    descriptor = os.open(directories[0], os.O_RDONLY)
    yield descriptor
    os.close(descriptor)


def test_former_owner_cannot_change_mode_or_owner(directories, descriptors, directory_descriptor):
    for name, descriptor in (("file", descriptors[0]), (".", directory_descriptor)):
        os.fchown(descriptor, CALLER_UID, -1)
        os.chown(directories[1] / name, OTHER_UID, -1)
        with expect_refusal():
            os.fchmod(descriptor, 0o666)
        with expect_refusal():
            os.fchown(descriptor, CALLER_UID, -1)


@pytest.mark.parametrize("call", ["unlink", "rmdir", "move", "replace"])
def test_sticky_bit_of_another_node_protects_entries(directories, directory_descriptor, call):
    (directories[1] / "directory").mkdir()
    for name, uid in (("own", CALLER_UID), ("other", OTHER_UID)):
        (directories[1] / name).touch()
        os.chown(directories[1] / name, uid, -1)
    os.fchmod(directory_descriptor, 0o777)  # The kernel caches this mode.
    directories[1].chmod(0o1777)
    with expect_refusal():
        if call == "unlink":
            os.unlink("other", dir_fd=directory_descriptor)
        elif call == "rmdir":
            os.rmdir("directory", dir_fd=directory_descriptor)
        else:
            names = ("other", "new") if call == "move" else ("own", "other")
            os.rename(*names, src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor)


def test_write_by_another_user_clears_set_id_bits(descriptors):
    os.fchmod(descriptors[0], 0o6755)
    os.write(descriptors[0], b"root")
    assert os.fstat(descriptors[0]).st_mode & 0o7777 == 0o6755
    with expect_set_id_removal(descriptors[0], 0o755), switch_user():
        os.write(descriptors[0], b"new")


def test_write_returns_after_the_removal_of_set_id_bits(descriptors):
    def is_cleared_on_return():
        os.fchmod(descriptors[0], 0o6755)
        start_time = time.monotonic()
        with expect_set_id_removal(descriptors[0], 0o755), switch_user():
            os.write(descriptors[0], b"new")
        return time.monotonic() - start_time < SET_ID_REMOVAL_TIMEOUT_SECONDS

    # Only a stall of the managers lets a write reach the timeout.
    assert any(is_cleared_on_return() for _ in range(5))


def test_write_by_the_creator_clears_set_id_bits(directory_descriptor):
    os.fchmod(directory_descriptor, 0o777)
    flags = os.O_WRONLY | os.O_CREAT
    with (
        switch_user(),
        open(os.open("new", flags, 0o6700, dir_fd=directory_descriptor), "wb") as file,
        expect_set_id_removal(file.fileno(), 0o700),
    ):
        os.write(file.fileno(), b"new")


def test_truncate_by_path_clears_the_set_gid_bit(descriptors, directories, monkeypatch):
    directories[0].chmod(0o755)
    monkeypatch.chdir(directories[0])
    os.fchmod(descriptors[0], 0o2666)
    with expect_set_id_removal(descriptors[0], 0o666), switch_user():
        os.truncate("file", 1)


@pytest.mark.parametrize("opener", ["user", "root"])
def test_write_clears_the_set_id_bits_of_another_node(directories, directory_descriptor, opener):
    os.fchmod(directory_descriptor, 0o777)
    with switch_user() if opener == "user" else contextlib.nullcontext():
        descriptor = os.open("new", os.O_WRONLY | os.O_CREAT, dir_fd=directory_descriptor)

    def write_and_check_mode():
        with switch_user():
            os.write(descriptor, b"new")
        return (directories[1] / "new").stat().st_mode & 0o7777 == 0o755

    with open(descriptor, "wb"):
        (directories[1] / "new").chmod(0o4755)
        wait_until(write_and_check_mode)


def test_set_id_file_is_writable_without_managers(private_cluster):
    managers = [f"manager-{index}" for index in range(3)]
    private_cluster.start("--servers", 3)
    path = private_cluster.mount() / "file"
    with open(path, "wb", buffering=0) as file:
        file.write(b"root")
        os.fchmod(file.fileno(), 0o4755)
        private_cluster.kill_nodes(*managers)
        with switch_user():
            file.write(b"new")
            os.fsync(file.fileno())
    for manager in managers:
        private_cluster.start_node(manager)
    wait_until(lambda: path.stat().st_mode & 0o7777 == 0o755)
    assert path.read_bytes() == b"rootnew"


def test_late_removal_of_set_id_bits_keeps_a_newer_mode(private_cluster):
    """The removal reads the mode, then waits for a flush. A race that is missed fails no test."""
    private_cluster.start("--servers", 3)
    paths = [private_cluster.mount() / "file" for _ in range(2)]

    def write_as_user(descriptor):
        ctypes.CDLL(None).setfsuid(CALLER_UID)  # Affects only this thread.
        os.pwrite(descriptor, b"user", 0)
        ctypes.CDLL(None).setfsuid(0)

    with open(paths[0], "wb") as file, open(paths[1], "ab") as other, ThreadPoolExecutor(2) as pool:
        os.fchmod(file.fileno(), 0o4755)
        os.pwrite(file.fileno(), b"unsaved", 0)
        with pause_nodes(private_cluster, [f"server-{index}" for index in range(3)]):
            write = pool.submit(write_as_user, file.fileno())
            wait([write], timeout=0.5)
            chmod = pool.submit(os.fchmod, other.fileno(), 0o600)
            wait([chmod], timeout=0.5)
        write.result()
        chmod.result()
    assert paths[0].stat().st_mode & 0o7777 == 0o600


def test_root_of_a_user_namespace_overrides_a_mapped_owner(directories, directory_descriptor):
    directories[0].chmod(0o1777)
    (directories[0] / "file").touch()
    os.chown(directories[0] / "file", OTHER_UID, OTHER_UID)
    script = f"""
import ctypes, os, sys
assert ctypes.CDLL(None).unshare({CLONE_NEWUSER}) == 0
print(flush=True)
sys.stdin.readline()
os.setgid(0)
os.setuid(0)
os.chmod("file", 0o600, dir_fd={directory_descriptor})
os.unlink("file", dir_fd={directory_descriptor})
"""
    with subprocess.Popen(
        [sys.executable, "-c", script],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        pass_fds=[directory_descriptor],
    ) as process:
        process.stdout.readline()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{process.pid}/{name}").write_text(f"0 {CALLER_UID} 2")
    assert process.returncode == 0
    assert not (directories[1] / "file").exists()
