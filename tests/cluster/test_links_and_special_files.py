"""Hard links, FIFOs, sockets and device nodes, also in the trees that tools copy."""

import errno
import mmap
import os
import socket
import stat
import subprocess

import pytest
import seamfs
from c_library import call, connect, try_open
from known_issues import expect_known_issue, require_condition
from local_cluster import RECORD_SIZE, expect_errno, run_seamfs

pytestmark = pytest.mark.loads_library
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a device node needs root")


def test_names_share_one_file_on_all_nodes(cluster, directories, unique_name):
    first, second, third = directories
    (first / "a").write_bytes(b"data")
    assert (second / "a").stat().st_nlink == 1
    os.link(first / "a", first / "b")
    with seamfs.Client(cluster.client_file) as client:
        client.link(f"{unique_name}/b", f"{unique_name}/c")
        with expect_errno(errno.EEXIST):
            client.link(f"{unique_name}/b", f"{unique_name}/c")
        with expect_errno(errno.EPERM):
            client.link(unique_name, f"{unique_name}/d")
    assert (second / "a").stat().st_nlink == 3
    (second / "a").rename(second / "b")  # POSIX: two names of one file both stay.
    (third / "c").write_bytes(b"other data")
    (third / "a").unlink()
    assert sorted(os.listdir(first)) == ["b", "c"]
    assert [(first / name).stat().st_nlink for name in "bc"] == [2, 2]
    assert (first / "b").read_bytes() == b"other data"


def test_link_keeps_the_size_and_pages_of_an_open_file(directories, descriptors):
    data = os.urandom(RECORD_SIZE)
    os.pwrite(descriptors[1], data, 0)
    with mmap.mmap(descriptors[0], 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == data
        os.link(directories[0] / "file", directories[0] / "link")
        assert mapping[:] == data
    os.pwrite(descriptors[1], data, RECORD_SIZE)
    os.link(directories[0] / "file", directories[0] / "second link")
    assert os.lseek(descriptors[0], 0, os.SEEK_END) == 2 * RECORD_SIZE


def test_fifo_and_socket_connect_local_processes(directories, monkeypatch):
    monkeypatch.chdir(directories[0])  # The path of a socket has at most 107 bytes.
    os.mkfifo("fifo")
    with open("fifo", "r+b", buffering=0) as fifo:
        assert (directories[1] / "fifo").is_fifo()
        (directories[1] / "fifo").unlink()
        fifo.write(b"text")
        assert fifo.read(4) == b"text"
        assert os.fstat(fifo.fileno()).st_nlink == 0
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind("socket")
        server.listen()
        client.connect("socket")
    assert (directories[1] / "socket").is_socket()


@needs_root
def test_c_api_creates_special_files(cluster, directories, unique_name):
    path, device = f"{unique_name}/device", os.makedev(300, 70000)
    with connect(cluster) as client:
        assert call("protect", client, unique_name) == 0
        assert call("mknod", client, path, stat.S_IFDIR, 0) == -errno.EINVAL
        assert call("mknod", client, path, stat.S_IFBLK | 0o600, device) == 0
        assert try_open(client, path, os.O_RDONLY) == -errno.ENXIO
        assert call("protect", client, path) == -errno.EINVAL
    assert (directories[0] / "device").stat().st_rdev == device
    (directories[0] / "device").unlink()


def test_chown_clears_the_set_id_bits_of_a_special_file(directories):
    path = directories[0] / "fifo"
    os.mkfifo(path)
    path.chmod(0o6555)
    os.chown(path, -1, os.getgid())
    assert stat.S_IMODE(path.stat().st_mode) == 0o555


def create_tree(root):
    (root / "directory").mkdir(parents=True)
    (root / "file").write_bytes(b"data")
    os.link(root / "file", root / "directory" / "link")
    for path in (root / "file", root / "directory"):
        os.setxattr(path, "user.line", b"\xff\0")
    (root / "symlink").symlink_to("file")
    os.link(root / "symlink", root / "linked symlink", follow_symlinks=False)
    os.mkfifo(root / "fifo")
    os.mknod(root / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))


def describe_tree(root):
    entries = {}
    for path in root.rglob("*"):
        status = path.lstat()
        names = os.listxattr(path, follow_symlinks=False)
        attributes = {name: os.getxattr(path, name) for name in names}
        entries[path.relative_to(root)] = (
            status.st_mode,
            status.st_nlink,
            status.st_rdev,
            attributes,
        )
    return entries


@needs_root
@pytest.mark.parametrize(
    "command",
    [
        "rsync -aHX tree/ $0",
        "cp -a tree $0",
        "mkdir $0; tar -cC tree --xattrs . | tar -xC $0 --xattrs",
    ],
    ids=["rsync", "cp", "tar"],
)
def test_tools_copy_a_tree(directories, command):
    create_tree(directories[0] / "tree")
    result = subprocess.run(
        ["bash", "-eo", "pipefail", "-c", command, directories[1] / "copy"],
        cwd=directories[0],
        capture_output=True,
        check=True,
    )
    assert result.stderr == b""
    copy = directories[2] / "copy"
    assert describe_tree(copy) == describe_tree(directories[2] / "tree")
    assert (copy / "file").samefile(copy / "directory" / "link")


def test_restore_of_a_tree_returns_all_its_links(cluster, directories, unique_name):
    tree = directories[0] / "tree"
    tree.mkdir()
    for path in (tree / "a", directories[0] / "outside"):
        path.write_bytes(b"data")
    os.link(tree / "a", tree / "b")
    os.link(directories[0] / "outside", tree / "c")
    subprocess.run(["rm", "-r", tree], check=True)
    run_seamfs("trash", "restore", cluster.client_file, f"/{unique_name}/tree")
    assert (tree / "a").samefile(tree / "b")
    assert (tree / "c").samefile(directories[0] / "outside")


def test_link_succeeds_after_removals_of_names_from_another_node(directories):
    """No call below sends GETATTR, which would correct the kernel's count of links."""
    first, second, _ = directories
    (first / "a").write_bytes(b"data")
    os.link(first / "a", first / "b")
    os.link(second / "a", second / "c")
    descriptor = os.open(first / "c", os.O_PATH)  # Keeps the inode in the kernel.
    try:
        for name in "ab":
            (first / name).unlink()
        os.link(first / "c", first / "d")
    finally:
        os.close(descriptor)
    assert (first / "d").stat().st_nlink == 2


@expect_known_issue("docs/known-issues.md, Scale")
def test_file_takes_200_names_of_255_bytes(directories):
    paths = [directories[0] / f"{index:0255}" for index in range(200)]
    paths[0].touch()
    try:
        for path in paths[1:]:
            os.link(paths[0], path)
    except OSError as error:
        require_condition(error.errno != errno.EMLINK, "the names exceed 32 KiB")
        raise
