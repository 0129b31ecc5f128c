"""Extended attributes through mounts, the C API and Python."""

import ctypes
import errno
import os

import pytest
import seamfs
from c_library import call, connect
from local_cluster import expect_errno
from test_mount_permissions import switch_user

pytestmark = pytest.mark.loads_library
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
MAX_BYTES = 8192
MAX_COUNT = 256


@pytest.fixture(params=["mount", "library"])
def interface(request, cluster, mounts, directories):
    """The module `os` or a client, and the path under which it sees `directories`."""
    if request.param == "mount":
        yield os, directories[0]
        return
    with seamfs.Client(cluster.client_file) as client:
        yield client, directories[0].relative_to(mounts[0])


def test_other_nodes_see_each_change(interface, directories):
    api, directory = interface
    (directories[1] / "file").touch()
    for name in ("file", "."):
        path, remote_path = directory / name, directories[1] / name
        assert os.listxattr(remote_path) == []
        for value in (b"\xff\0binary", b"", b"last"):
            api.setxattr(path, "user.b", value)
            assert os.getxattr(remote_path, "user.b") == value
        os.setxattr(remote_path, b"user.a\xff", b"remote")
        assert api.listxattr(path) == [os.fsdecode(b"user.a\xff"), "user.b"]
        assert api.getxattr(path, b"user.a\xff") == b"remote"
        api.removexattr(path, "user.b")
        with expect_errno(errno.ENODATA):
            os.getxattr(remote_path, "user.b")


def test_errors_and_limits(interface):
    api, path = interface
    api.setxattr(path, "user.a", b"1", os.XATTR_CREATE)
    for code, function, *arguments in [
        (errno.EEXIST, api.setxattr, "user.a", b"2", os.XATTR_CREATE),
        (errno.ENODATA, api.setxattr, "user.b", b"2", os.XATTR_REPLACE),
        (errno.EINVAL, api.setxattr, "user.b", b"2", 4),
        (errno.ENODATA, api.removexattr, "user.b"),
        (errno.ERANGE, api.setxattr, "", b""),
        (errno.ERANGE, api.setxattr, "user." + "n" * 251, b""),
        (errno.EINVAL, api.setxattr, "user.", b""),
        (errno.EOPNOTSUPP, api.setxattr, "unknown.a", b""),
        (errno.EOPNOTSUPP, api.removexattr, "system.a"),
        (errno.EOPNOTSUPP, api.getxattr, "security.capability"),
        (errno.E2BIG, api.setxattr, "user.a", bytes(MAX_BYTES - 5)),
        (errno.ENOSPC, api.setxattr, "user.b", bytes(MAX_BYTES - 6)),
    ]:
        with expect_errno(code):
            function(path, *arguments)
    assert api.getxattr(path, "user.a") == b"1"
    api.setxattr(path, "user.a", bytes(MAX_BYTES - 6), os.XATTR_REPLACE)
    api.removexattr(path, "user.a")
    for index in range(MAX_COUNT):
        api.setxattr(path, f"user.{index}", b"")
    with expect_errno(errno.ENOSPC):
        api.setxattr(path, "user.excess", b"")


@needs_root
def test_permissions(interface, directories, monkeypatch):
    api, directory = interface
    (directories[0] / "file").touch(0o600)
    directories[0].chmod(0o755)
    if api is os:
        monkeypatch.chdir(directory)  # The other user cannot search the parents.
        directory = directory.relative_to(directory)
    for name in ("user.a", "trusted.a", "security.a"):
        api.setxattr(directory, name, b"1")
    with switch_user():
        assert api.listxattr(directory) == ["security.a", "user.a"]
        for code, function, *arguments in [
            (errno.EACCES, api.getxattr, directory / "file", "user.a"),
            (errno.ENODATA, api.getxattr, directory, "trusted.a"),
            (errno.EACCES, api.setxattr, directory, "user.a", b"2"),
            (errno.EACCES, api.removexattr, directory, "user.a"),
            (errno.EPERM, api.setxattr, directory, "trusted.a", b"2"),
            (errno.EPERM, api.setxattr, directory, "security.a", b"2"),
        ]:
            with expect_errno(code):
                function(*arguments)


def test_c_api_reports_sizes(cluster, directories, unique_name):
    os.setxattr(directories[0], "user.a", b"value")
    buffer = ctypes.create_string_buffer(7)
    with connect(cluster) as client:
        assert call("getxattr", client, unique_name, "user.a", None, 0) == 5
        assert call("getxattr", client, unique_name, "user.a", buffer, 4) == -errno.ERANGE
        assert call("getxattr", client, unique_name, "user.a", None, 5) == -errno.EINVAL
        assert call("getxattr", client, unique_name, None, buffer, 7) == -errno.EINVAL
        assert call("setxattr", client, unique_name, "user.a", None, 1, 0) == -errno.EINVAL
        assert call("listxattr", client, unique_name, None, 0) == 7
        assert call("listxattr", client, unique_name, buffer, 6) == -errno.ERANGE
        assert call("listxattr", client, unique_name, buffer, 7) == 7
    assert buffer.raw == b"user.a\0"
