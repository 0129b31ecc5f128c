"""`seamfs copy` of trees that other users and programs read and change."""

import contextlib
import fcntl
import mmap
import os
import signal
import stat
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest
from local_cluster import run_seamfs
from test_copy import Directory, expect_failure, run_copy, start_copy

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="other users need root")

OWNER, MEMBER, STRANGER, GROUP = 5001, 5002, 5003, 6000
ACL_TAGS = {"owner": 1, "user": 2, "owning_group": 4, "group": 8, "mask": 16, "other": 32}


@pytest.fixture
def source(tmp_path):
    (tmp_path / "source").mkdir(0o755)
    return tmp_path / "source"


@pytest.fixture(params=["local", "cluster"])
def parent(request, tmp_path, unique_name):
    """A directory that all users can read, for the destination."""
    if request.param == "local":
        directory = Directory(tmp_path / unique_name, tmp_path / unique_name)
    else:
        location = f"{request.getfixturevalue('cluster').client_file}:/{unique_name}"
        directory = Directory(location, request.getfixturevalue("mounts")[0] / unique_name)
    directory.path.mkdir(0o755)
    return directory


def create_file(path, mode, uid=0, gid=0):
    path.write_bytes(b"confidential")
    os.chown(path, uid, gid)
    path.chmod(mode)


def can_read(directory, name, uid, gid):
    """Judges by the modes below `directory`, so that a mount needs no `allow_other`."""
    parts = Path(name).parts
    for count in range(1, len(parts) + 1):
        status = directory.joinpath(*parts[:count]).stat()
        shift = 6 if status.st_uid == uid else 3 if status.st_gid == gid else 0
        if not status.st_mode >> shift & (os.R_OK if count == len(parts) else os.X_OK):
            return False
    return True


def can_open(path, uid, gid):
    command = ["cat", path.name]
    options = {"user": uid, "group": gid, "extra_groups": [], "capture_output": True}
    return subprocess.run(command, cwd=path.parent, check=False, **options).returncode == 0


def set_acl(path, kind, *entries):
    value = struct.pack("<I", 2)
    for tag, permissions, *identifier in entries:
        value += struct.pack("<HHi", ACL_TAGS[tag], permissions, *(identifier or [-1]))
    os.setxattr(path, f"system.posix_acl_{kind}", value)


@contextlib.contextmanager
def hold_copy(source, parent, name):
    """Starts a copy to "copy", which waits at the file `name`. An earlier run has copied that."""
    with (parent.path / "copy/.seamfs-copy/files" / name / "lock").open("r+") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        options = {"stderr": subprocess.PIPE, "text": True, "umask": 0o022}
        with start_copy(source, parent / "copy", "--jobs", 1, **options) as process:
            assert any("waiting for another process" in line for line in process.stderr)
            yield process
            fcntl.lockf(lock, fcntl.LOCK_UN)
            process.communicate()


@pytest.mark.parametrize("name", ["sub", "sub/.seamfs-copy"])
def test_link_in_place_of_a_directory_is_not_followed(source, parent, name):
    (source / "sub").mkdir()
    (source / "a").touch()
    (parent.path / "outside").mkdir(0o750)
    run_copy(source, parent / "copy")
    (source / "sub" / "new").write_bytes(b"new")
    with hold_copy(source, parent, "a") as process:
        path = parent.path / "copy" / name
        path.rename(parent.path / "moved")
        path.symlink_to(os.path.relpath(parent.path / "outside", path.parent))
    assert process.returncode == 1
    assert os.listdir(parent.path / "outside") == []
    assert stat.S_IMODE((parent.path / "outside").stat().st_mode) == 0o750


def test_swapped_directory_keeps_its_owner(source, parent):
    (source / "z").touch()
    run_copy(source, parent / "copy")
    for name in ("own", "private"):
        (source / name).mkdir(0o700)
    os.chown(source / "own", OWNER, GROUP)
    with hold_copy(source, parent, "z") as process:
        (parent.path / "copy/own").rename(parent.path / "moved")
        (parent.path / "copy/private").rename(parent.path / "copy/own")
    assert process.returncode == 1
    assert (parent.path / "copy/own").stat().st_uid == 0


def test_new_bytes_are_hidden_from_former_readers(source, parent):
    create_file(source / "line", 0o644)
    run_copy(source, parent / "copy")
    create_file(source / "line", 0o600)
    os.truncate(source / "line", 100)
    run_seamfs("copy", source, parent / "copy", "--shard", "0/1")
    assert not can_read(parent.path, "copy/line", STRANGER, GROUP)


def test_manifest_of_a_user_gives_no_capability(cluster, directories, tmp_path):
    location = f"{cluster.client_file}:/{directories[0].name}"
    create_file(directories[0] / "line", 0o755)
    os.setxattr(directories[0] / "line", "security.label", b"privileged")
    run_copy(f"{location}/line", tmp_path)
    os.chown(tmp_path / ".seamfs-copy/files/line/manifest.json", OWNER, GROUP)
    expect_failure(f"belongs to uid={OWNER}", "copy", tmp_path / "line", f"{location}/restored")
    assert os.listxattr(directories[0] / "restored") == []


def test_link_in_the_source_is_not_followed(source, parent, tmp_path):
    for directory in (source / "sub", tmp_path / "outside"):
        directory.mkdir()
    (source / "a").touch()
    run_copy(source, parent / "copy")
    (source / "sub" / "file").write_bytes(b"own")
    create_file(tmp_path / "outside" / "file", 0o644)
    with hold_copy(source, parent, "a") as process:
        (source / "sub").rename(tmp_path / "moved")
        (source / "sub").symlink_to(tmp_path / "outside")
    assert process.returncode == 1
    assert parent.read("copy/sub/file") is None


def test_links_of_the_command_line_are_followed(source, parent):
    (source / "line").write_bytes(b"record")
    (parent.path / "real").mkdir()
    (parent.path / "link").symlink_to("real")
    run_copy(source, parent / "link/new/copy")
    run_seamfs("verify", parent / "link/new/copy")
    assert parent.read("real/new/copy/line") == b"record"


def test_hard_link_to_another_file_is_not_changed(source, tmp_path):
    create_file(source / "line", 0o666, OWNER)
    run_copy(source, tmp_path / "copy")
    create_file(tmp_path / "outside", 0o600)
    (tmp_path / "copy" / "line").unlink()
    os.link(tmp_path / "outside", tmp_path / "copy" / "line")
    expect_failure("link_count=2", "copy", source, tmp_path / "copy")
    status = (tmp_path / "outside").stat()
    assert (status.st_uid, stat.S_IMODE(status.st_mode)) == (0, 0o600)


@pytest.mark.parametrize("was_public", [False, True])
def test_private_directory_is_private_during_the_copy(source, parent, was_public):
    (source / "z").touch()
    if was_public:
        (source / "private").mkdir()
        os.chown(source / "private", STRANGER, 0)
    run_copy(source, parent / "copy")
    (source / "private").mkdir(exist_ok=True)
    (source / "private").chmod(0o750)
    os.chown(source / "private", 0, GROUP)
    create_file(source / "private" / "contract", 0o644)
    with hold_copy(source, parent, "z"):
        assert can_read(parent.path, "copy/private/contract", MEMBER, GROUP)
        assert not can_read(parent.path, "copy/private/contract", STRANGER, 0)


def test_partial_file_is_not_readable_by_the_group_of_the_copier(source, parent):
    create_file(source / "line", 0o640, OWNER, GROUP)
    run_seamfs("copy", source, parent / "copy", "--shard", "0/1")
    assert can_read(parent.path, "copy/line", MEMBER, GROUP)
    assert not can_read(parent.path, "copy/line", STRANGER, 0)


def test_manifests_have_the_readers_of_their_entries(source, parent):
    def list_readers(name):
        users = [(OWNER, OWNER), (MEMBER, GROUP), (STRANGER, 0)]
        return [uid for uid, gid in users if can_read(parent.path, f"copy/{name}", uid, gid)]

    create_file(source / "line", 0o644, OWNER, GROUP)
    (source / "drop").mkdir(0o751)
    os.chown(source / "drop", OWNER, GROUP)
    everyone = [OWNER, MEMBER, STRANGER]
    for mode, expected in [(0o600, [OWNER]), (0o644, everyone), (0o640, [OWNER, MEMBER])]:
        (source / "line").chmod(mode)
        run_copy(source, parent / "copy")
        for name in ("manifest.json", "segment-0.json"):
            assert list_readers(f".seamfs-copy/files/line/{name}") == expected
    assert list_readers("drop/.seamfs-copy/directory.json") == [OWNER, MEMBER]


@pytest.mark.parametrize(
    ("entries", "expected_mode"),
    [
        ([("user", 6, STRANGER), ("owning_group", 0), ("mask", 6), ("other", 0)], 0o600),
        ([("user", 6, STRANGER), ("owning_group", 4), ("mask", 6), ("other", 4)], 0o644),
        ([("user", 0, STRANGER), ("owning_group", 4), ("mask", 4), ("other", 4)], 0o600),
        ([("owning_group", 4), ("group", 0, GROUP), ("mask", 4), ("other", 4)], 0o640),
    ],
)
def test_acl_of_the_source_widens_no_access(source, parent, entries, expected_mode):
    create_file(source / "line", 0o600)
    set_acl(source / "line", "access", ("owner", 6), *entries)
    run_copy(source, parent / "copy")
    assert stat.S_IMODE((parent.path / "copy" / "line").stat().st_mode) == expected_mode


def test_default_acl_of_the_destination_widens_no_access(source, tmp_path):
    create_file(source / "line", 0o640, OWNER, GROUP)
    entries = [("owner", 7), ("user", 7, STRANGER), ("owning_group", 5), ("mask", 7), ("other", 5)]
    set_acl(tmp_path, "default", *entries)
    run_copy(source, tmp_path / "copy")
    for name in ("line", ".seamfs-copy/files/line/manifest.json"):
        assert can_open(tmp_path / "copy" / name, MEMBER, GROUP)
        assert not can_open(tmp_path / "copy" / name, STRANGER, STRANGER)


def test_manifest_of_a_user_gives_no_privileges(source, tmp_path):
    create_file(source / "program", 0o4755)
    os.mknod(source / "device", stat.S_IFCHR | 0o666, os.makedev(1, 3))
    run_copy(source, tmp_path / "copy")
    run_copy(tmp_path / "copy", tmp_path / "trusted")
    assert (tmp_path / "trusted" / "program").stat().st_mode & stat.S_ISUID
    assert (tmp_path / "trusted" / "device").is_char_device()

    (tmp_path / "copy" / "device").unlink()
    for path in (tmp_path / "copy").rglob("*"):
        os.chown(path, OWNER, GROUP)
    expect_failure(f"belongs to uid={OWNER}", "copy", tmp_path / "copy", tmp_path / "restored")
    assert stat.S_IMODE((tmp_path / "restored" / "program").stat().st_mode) == 0o755
    assert (tmp_path / "restored" / "program").read_bytes() == b"confidential"
    assert not (tmp_path / "restored" / "device").exists()


@pytest.mark.parametrize(
    "directory", [os.environ.get("SEAMFS_DISK_DIRECTORY"), "/dev/shm"], ids=["disk", "tmpfs"]
)
def test_store_to_a_mapped_source_is_copied(tmp_path, directory):
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        file.truncate(4096)
        with mmap.mmap(file.fileno(), 0) as mapping:
            for data in (b"old", b"new"):
                mapping[:3] = data
                run_copy(file.name, tmp_path / "copy")
                assert (tmp_path / "copy").read_bytes()[:3] == data


def test_source_with_a_lease_is_copied(source, tmp_path):
    with (source / "line").open("wb", buffering=0) as file:
        file.write(b"record")
        handler = signal.signal(signal.SIGIO, lambda *_: file.close())
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            run_copy(source / "line", tmp_path / "copy")
        finally:
            signal.signal(signal.SIGIO, handler)
    assert (tmp_path / "copy").read_bytes() == b"record"
