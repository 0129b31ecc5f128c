"""Permission checks whose inputs another node has changed."""

import contextlib
import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import expect_errno

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
CALLER_UID, OTHER_UID = 1001, 1002
CLONE_NEWUSER = 0x10000000


@contextlib.contextmanager
def expect_refusal():
    """Runs the body as CALLER_UID, and expects EPERM."""
    os.seteuid(CALLER_UID)
    try:
        with expect_errno(errno.EPERM):
            yield
    finally:
        os.seteuid(0)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only open clears set-ID bits")
def test_write_by_another_user_clears_set_id_bits(descriptors):
    os.fchmod(descriptors[0], 0o6755)
    os.seteuid(CALLER_UID)
    try:
        os.write(descriptors[0], b"new")
    finally:
        os.seteuid(0)
    assert os.fstat(descriptors[0]).st_mode & 0o7777 == 0o755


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
