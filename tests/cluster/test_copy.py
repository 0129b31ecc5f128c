"""`seamfs copy` and `seamfs verify`, with a cluster, a local directory and an S3 server."""

import contextlib
import filecmp
import json
import os
import random
import re
import shutil
import stat
import subprocess
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

import pytest
from conftest import manage_cluster
from local_cluster import RECORD_SIZE, SEAMFS, pause_processes, run_seamfs, wait_until
from s3_server import ACCESS_KEY, BUCKET, SECRET_KEY, WEED, S3Server, allocate_ports

MIB = 1 << 20
GIB = 1 << 30
BLOCK_SIZE = 256 << 10
PIECE_SIZE = 16 * MIB
COPIER_GROUP = 54321
ODD_NAME = os.fsdecode(b'a b+c=&?#%41"\\\xff\n\xc3\xa4')


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    if not WEED.exists():
        report = pytest.fail if os.environ.get("SEAMFS_REQUIRES_S3_SERVER") else pytest.skip
        report(f"scripts/install-s3-server.sh has not installed {WEED}")
    server = S3Server(tmp_path_factory.mktemp("s3"))
    try:
        server.start()
        yield server
    finally:
        server.kill()
        for volume in server.directory.glob("*.dat"):
            volume.unlink()


@pytest.fixture(autouse=True)
def isolate_aws_settings(monkeypatch, tmp_path):
    """Leaves the commands no credentials, and so no server, except those that a test sets."""
    for name in os.environ:
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("HOME", str(tmp_path))
    yield
    shutil.rmtree(tmp_path)


@pytest.fixture
def s3(s3_server, monkeypatch):
    for name, value in s3_server.get_environment().items():
        monkeypatch.setenv(name, value)
    return s3_server


class Directory:
    """A directory of any kind. `path` is None for S3."""

    def __init__(self, location, path=None, server=None):
        self.location = str(location)
        self.path = path
        self._server = server

    def __truediv__(self, name):
        return f"{self.location}/{name}"

    def _get_key(self, name):
        return (self / name).removeprefix(f"s3://{BUCKET}/")

    def read(self, name):
        if self._server:
            return self._server.read_object(self._get_key(name))
        return (self.path / name).read_bytes() if (self.path / name).exists() else None

    def write(self, name, data):
        if self._server:
            assert self._server.send("PUT", self._get_key(name), data)[0] == 200
        else:
            self.path.mkdir(exist_ok=True)
            (self.path / name).write_bytes(data)

    def delete(self, name):
        if self._server:
            assert self._server.send("DELETE", self._get_key(name))[0] == 204
        else:
            (self.path / name).unlink()

    def read_manifest(self, name):
        with contextlib.suppress(ValueError):
            text = self.read(f".seamfs-copy/files/{name}/manifest.json")
            return json.loads(text or "")["body"]
        return {}


@pytest.fixture
def source(cluster, mounts, unique_name):
    (mounts[0] / unique_name).mkdir()
    return Directory(f"{cluster.client_file}:/{unique_name}", mounts[0] / unique_name)


@pytest.fixture
def restored(cluster, mounts, unique_name):
    name = f"{unique_name}-restored"
    return Directory(f"{cluster.client_file}:/{name}", mounts[1] / name)


@pytest.fixture(params=["local", "cluster", "s3"])
def destination(request, tmp_path, unique_name):
    name = f"{unique_name}-copy"
    if request.param == "local":
        return Directory(tmp_path / name, tmp_path / name)
    if request.param == "s3":
        return Directory(f"s3://{BUCKET}/{name}", server=request.getfixturevalue("s3"))
    client_file = request.getfixturevalue("cluster").client_file
    return Directory(f"{client_file}:/{name}", request.getfixturevalue("mounts")[1] / name)


def run_copy(*arguments):
    return json.loads(run_seamfs("copy", *arguments, "--json").stdout)


def expect_failure(message, *arguments, exit_status=1):
    result = run_seamfs(*arguments, check=False)
    assert result.returncode == exit_status, result.stdout + result.stderr
    assert message in result.stdout + result.stderr
    return result


@contextlib.contextmanager
def start_copy(*arguments, **options):
    with subprocess.Popen([SEAMFS, "copy", *map(str, arguments)], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def write_at(path, offset, data):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        assert os.pwrite(descriptor, data, offset) == len(data)
    finally:
        os.close(descriptor)


def write_survey(path, record_count, missing_records=()):
    """Record 1 is written zeros, which a copy must not confuse with a hole."""
    with path.open("wb", buffering=0) as file:
        for index in sorted(set(range(record_count)) - set(missing_records)):
            data = bytes(RECORD_SIZE) if index == 1 else os.urandom(RECORD_SIZE)
            os.pwrite(file.fileno(), data, index * RECORD_SIZE)
        file.truncate(record_count * RECORD_SIZE)


def split_location(location):
    return location.split(":", 1)


def seal(location):
    run_seamfs("seal", *split_location(location))


def list_written_ranges(location):
    ranges = []
    for extent in json.loads(run_seamfs("extents", *split_location(location), "--json").stdout)[
        "extents"
    ]:
        begin, end = extent["offset"], extent["offset"] + extent["length"]
        ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == begin else begin, end))
    return ranges


def describe_tree(directory):
    """Returns everything that a restore has to reproduce."""
    entries = {}
    for path in [directory.path, *directory.path.rglob("*")]:
        name = str(path.relative_to(directory.path))
        if ".seamfs-copy" in name:
            continue
        status = path.lstat()
        entry = entries[name] = [status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns]
        if path.is_symlink():
            entry.append(os.readlink(path))
            continue
        protection = run_seamfs("protection", *split_location(directory / name)).stdout
        entry.append({name: os.getxattr(path, name) for name in os.listxattr(path)})
        entry.append(re.findall(r"\b(?:sealed|protected)\b", protection))
        if path.is_file():
            entry += [hash(path.read_bytes()), list_written_ranges(directory / name)]
    return entries


def assert_same_file(source, destination, restored):
    assert destination.read("line") == source.read("line")
    run_seamfs("verify", destination / "line")
    run_copy(destination / "line", restored / "line")
    assert restored.read("line") == source.read("line")
    assert list_written_ranges(restored / "line") == list_written_ranges(source / "line")


def fill_tree(directory):
    write_survey(directory.path / "line", 800, missing_records=[3, *range(300, 760), 799])
    (directory.path / "notes" / "empty").mkdir(parents=True)
    for name, size in [("empty-file", 0), (ODD_NAME, 5), ("n" * 255, 70_000)]:
        (directory.path / "notes" / name).write_bytes(os.urandom(size))
    (directory.path / "notes" / "link").symlink_to(ODD_NAME)
    os.chown(directory.path / "line", 1234, 4321)
    (directory.path / "line").chmod(0o2440)
    os.utime(directory.path / "line", ns=(1, 1_234_567_890_123_456_789))
    (directory.path / "notes").chmod(0o550)
    seal(directory / "line")
    run_seamfs("protect", *split_location(directory.location))


def test_copy_follows_a_survey_into_a_write_once_directory(source, restored):
    for directory in (source, restored):
        directory.path.mkdir(exist_ok=True)
        run_seamfs("protect", *split_location(directory.location), "--write-once")
    (source.path / "line").touch()
    os.setxattr(source.path / "line", "user.seamfs.survey", b"record_size=47008 header_size=3600")
    write_survey(source.path / "line", 8, missing_records=[3])
    run_copy(source.location, restored.location)
    write_at(source.path / "line", 3 * RECORD_SIZE, os.urandom(RECORD_SIZE))
    write_at(source.path / "line", 8 * RECORD_SIZE, os.urandom(RECORD_SIZE))
    write_at(source.path / "line", 0, os.urandom(3600))
    run_copy(source.location, restored.location)
    assert restored.read("line") == source.read("line")
    run_seamfs("verify", restored.location)


def test_restore_keeps_write_once(source, restored, tmp_path):
    run_seamfs("protect", *split_location(source.location), "--write-once")
    write_survey(source.path / "line", 2)
    run_copy(source.location, tmp_path / "copy")
    run_copy(tmp_path / "copy", restored.location)
    for location in (restored.location, restored / "line"):
        assert run_seamfs("protection", *split_location(location)).stdout.startswith("write-once")
    with pytest.raises(PermissionError):
        write_at(restored.path / "line", 0, bytes(100))
    assert restored.read("line") == source.read("line")


def test_restore_after_the_source_cluster_is_wiped(tmp_path, cluster, unique_name, s3):
    copies = [
        tmp_path / "copy",
        f"{cluster.client_file}:/{unique_name}",
        f"s3://{BUCKET}/{unique_name}",
    ]
    with manage_cluster(tmp_path / "boat") as boat:
        boat.start("--servers", 4)
        original = Directory(f"{boat.client_file}:/surveys", boat.mount() / "surveys")
        original.path.mkdir()
        fill_tree(original)
        expected = describe_tree(original)
        for copy in copies:
            assert run_copy(original.location, copy)["file_count"] == 4
    shutil.rmtree(tmp_path / "boat")
    for copy in copies:
        report = json.loads(run_seamfs("verify", copy, "--json").stdout)
        assert [file["hole_bytes"] for file in report["files"]] == [462 * RECORD_SIZE, 0, 0, 0]

    with manage_cluster(tmp_path / "boat") as boat:
        boat.start("--servers", 4)
        mount = boat.mount()
        for index, copy in enumerate(copies):
            name = f"restored-{index}" if index > 0 else "surveys"
            run_copy(copy, f"{boat.client_file}:/{name}")
            assert describe_tree(Directory(f"{boat.client_file}:/{name}", mount / name)) == expected
        # The versions of another installation mean nothing, so the checksums are compared.
        for copy in copies:
            report = run_copy(f"{boat.client_file}:/surveys", copy)
            assert report["read_bytes"] > 338 * RECORD_SIZE
            assert report["sent_bytes"] == 0


def test_second_run_sends_only_changes(source, destination, restored):
    path = source.path / "line"
    # Each of these writes is one wide stripe, and record 5 is missing. From 128 KiB of inline bytes
    # on, a conversion would change versions after 30 s, and the next run would read those chunks.
    write_at(path, 0, os.urandom(5 * RECORD_SIZE))
    for index in range(6, 880, 19):
        write_at(path, index * RECORD_SIZE, os.urandom(19 * RECORD_SIZE))
    # Each write is saved by itself, so the truncate at 40 MiB + 1000 cuts inline bytes. The cleaner
    # would rewrite a stripe that it cuts at an arbitrary time, and the next run would read that.
    for end in (40 * MIB, 40 * MIB + 2000, 1100 * RECORD_SIZE):
        size = path.stat().st_size
        write_at(path, size, os.urandom(end - size))
    is_s3 = destination.path is None

    def check_run(max_sent_bytes, has_replaced_bytes):
        report = run_copy(source / "line", destination / "line")
        assert report["sent_bytes"] <= (PIECE_SIZE if is_s3 else max_sent_bytes)
        assert report["read_bytes"] <= (PIECE_SIZE if is_s3 else 2 * MIB)
        assert (report["replaced_bytes"] > 0) == has_replaced_bytes
        assert_same_file(source, destination, restored)

    run_copy(source / "line", destination / "line")
    assert run_copy(source / "line", destination / "line")["read_bytes"] == 0
    write_at(path, 5 * RECORD_SIZE, os.urandom(RECORD_SIZE))
    check_run(RECORD_SIZE, has_replaced_bytes=False)
    # A version shows the overwrite, although the size and the time are the same.
    status = path.stat()
    write_at(path, 20 * MIB + 7, b"overwritten")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    check_run(BLOCK_SIZE, has_replaced_bytes=True)
    os.truncate(path, 40 * MIB + 1000)
    check_run(BLOCK_SIZE, has_replaced_bytes=True)
    write_at(path, 41 * MIB, b"appended after a hole")
    check_run(21, has_replaced_bytes=False)
    # Bytes become holes, and the size is the same.
    size = path.stat().st_size
    os.truncate(path, 39 * MIB + 1)
    os.truncate(path, size)
    report = run_copy(source / "line", destination / "line")
    assert report["sent_bytes"] <= PIECE_SIZE
    assert_same_file(source, destination, restored)


def test_mistakes_at_the_source_can_be_undone(source, destination, restored):
    write_survey(source.path / "line", 500, missing_records=[7])
    source.write("log", b"log")
    expected = source.read("line"), list_written_ranges(source / "line")
    run_copy(source.location, destination.location)
    start_time = get_current_time()
    write_at(source.path / "line", 100, b"first mistake")
    source.delete("log")
    run_copy(source.location, destination.location)
    os.truncate(source.path / "line", 0)
    write_at(source.path / "line", 0, b"second mistake")
    run_copy(source.location, destination.location)
    assert destination.read("line") == b"second mistake"

    run_copy(destination.location, restored.location, "--undo-since", start_time)
    assert (restored.read("line"), list_written_ranges(restored / "line")) == expected
    assert restored.read("log") == b"log"


def get_current_time():
    return datetime.now(UTC).isoformat()


def test_undo_keeps_bytes_that_were_appended_later(source, destination, restored):
    source.write("line", b"first record")
    run_copy(source.location, destination.location)
    start_time = get_current_time()
    for offset, data in [(0, b"wrong"), (12, b", second record")]:
        write_at(source.path / "line", offset, data)
        run_copy(source.location, destination.location)
    run_copy(destination.location, restored.location, "--undo-since", start_time)
    assert restored.read("line") == b"first record, second record"


def test_undo_restores_missing_records_at_the_end(source, destination, restored):
    source.write("line", os.urandom(PIECE_SIZE))
    os.truncate(source.path / "line", PIECE_SIZE + RECORD_SIZE)
    run_copy(source.location, destination.location)
    start_time = get_current_time()
    os.truncate(source.path / "line", PIECE_SIZE)
    run_copy(source.location, destination.location)
    run_copy(destination.location, restored.location, "--undo-since", start_time)
    assert (restored.path / "line").stat().st_size == PIECE_SIZE + RECORD_SIZE
    assert list_written_ranges(restored / "line") == [(0, PIECE_SIZE)]


def test_undo_of_a_mistake_during_a_run(source, restored, tmp_path):
    write_at(source.path / "line", 2 * PIECE_SIZE, b"record")
    run_copy(source.location, tmp_path / "copy")
    write_at(source.path / "line", 0, os.urandom(4 * MIB))
    write_at(source.path / "line", 2 * PIECE_SIZE + 6, b" and tail")
    copy = Directory(tmp_path / "copy", tmp_path / "copy")
    with start_copy(source.location, copy.location, "--jobs", 1, "--bandwidth", "2MB") as process:
        wait_until(lambda: any(copy.read("line")[:100]))
        with pause_processes([process.pid]):
            start_time = get_current_time()
            write_at(source.path / "line", 2 * PIECE_SIZE, b"wrong!")
        assert process.wait() == 0
    run_copy(copy.location, restored.location, "--undo-since", start_time)
    assert restored.read("line")[2 * PIECE_SIZE :] == b"record and tail"


@pytest.mark.parametrize("destination", ["local", "cluster"], indirect=True)
def test_undo_of_bytes_that_one_run_replaced_twice(source, destination, restored):
    """The run overwrites the upper segments, finds a new hole below, and truncates the copy."""
    path = source.path / "line"
    offsets = [index * GIB for index in (1, 2)]
    for offset in (PIECE_SIZE, *offsets):
        write_at(path, offset, b"record")
    run_copy(source.location, destination.location)
    start_time = get_current_time()
    os.truncate(path, 0)
    write_at(path, 0, os.urandom(MIB))
    for offset, data in zip(offsets, (b"wrong!", b"mistake"), strict=True):
        write_at(path, offset, data)
    run_copy(source.location, destination.location, "--jobs", 1, "--bandwidth", "1MB")
    run_copy(destination.location, restored.location, "--undo-since", start_time)
    with (restored.path / "line").open("rb") as file:
        assert [os.pread(file.fileno(), 6, offset) for offset in offsets] == [b"record"] * 2


@pytest.mark.parametrize("damage", ["truncate", "flip", "extend"])
def test_repair_mends_the_copy_and_keeps_replaced_bytes(source, destination, restored, damage):
    write_survey(source.path / "line", 400, missing_records=[9])
    expected = source.read("line")
    run_copy(source.location, destination.location)
    start_time = get_current_time()
    if damage == "truncate" and destination.path:
        os.truncate(destination.path / "line", MIB)
    elif destination.path:
        write_at(destination.path / "line", len(expected) - (9 if damage == "flip" else 0), b"bad")
    else:
        ends = {"truncate": b"", "flip": expected[MIB:-3] + b"bad", "extend": expected[MIB:] + b"!"}
        destination.write("line", expected[:MIB] + ends[damage])
    write_at(source.path / "line", 0, b"mistake")
    run_copy(source.location, destination.location, "--repair")
    assert destination.read("line") == source.read("line")
    run_seamfs("verify", destination.location)
    run_copy(destination.location, restored.location, "--undo-since", start_time)
    assert restored.read("line")[: len(expected)] == expected


def test_interrupted_copy_that_was_truncated_is_refused(source, tmp_path):
    write_at(source.path / "line", 0, b"record")
    run_copy(source.location, tmp_path / "copy")
    write_at(source.path / "line", GIB, os.urandom(4 * MIB))
    arguments = (source.location, tmp_path / "copy")
    with start_copy(*arguments, "--bandwidth", "1MB"):
        wait_until(lambda: (tmp_path / "copy" / "line").stat().st_size > GIB)
    os.truncate(tmp_path / "copy" / "line", 0)
    expect_failure("pass --repair", "copy", *arguments)
    run_copy(*arguments, "--repair")
    run_seamfs("verify", tmp_path / "copy")


@pytest.mark.parametrize("destination", ["local", "cluster"], indirect=True)
@pytest.mark.parametrize("offset", [0, 5 * MIB], ids=["record", "hole"])
def test_interrupted_copy_that_was_overwritten_is_refused(source, destination, restored, offset):
    for record_offset in (0, 2 * PIECE_SIZE):
        write_at(source.path / "line", record_offset, b"record")
    arguments = (source / "line", destination / "line")
    run_copy(*arguments)
    write_at(source.path / "line", 3 * PIECE_SIZE, os.urandom(15 * MIB))
    with start_copy(*arguments, "--bandwidth", "1MB"):
        wait_until(lambda: (destination.path / "line").stat().st_size > 3 * PIECE_SIZE)
    write_at(destination.path / "line", offset, b"other")
    for _ in range(2):
        expect_failure("pass --repair", "copy", *arguments)
    run_copy(*arguments, "--repair")
    assert_same_file(source, destination, restored)


def test_interrupted_copy_whose_piece_became_a_hole_is_rewritten(tmp_path):
    source_file, copy_file = tmp_path / "line", tmp_path / "copy"
    source_file.write_bytes(b"record")
    write_at(source_file, 2 * PIECE_SIZE, b"record")
    run_copy(source_file, copy_file)
    write_at(source_file, 3 * PIECE_SIZE, os.urandom(15 * MIB))
    with start_copy(source_file, copy_file, "--bandwidth", "1MB"):
        wait_until(lambda: copy_file.stat().st_size > 3 * PIECE_SIZE)
    subprocess.run(["fallocate", "--punch-hole", "-l", str(PIECE_SIZE), copy_file], check=True)
    run_copy(source_file, copy_file)
    assert filecmp.cmp(source_file, copy_file, shallow=False)
    run_seamfs("verify", copy_file)


def test_restore_refuses_a_subdirectory_without_its_manifests(source, restored, tmp_path):
    (source.path / "day").mkdir()
    write_survey(source.path / "day" / "line", 10, missing_records=[4])
    run_copy(source.location, tmp_path / "copy")
    shutil.rmtree(tmp_path / "copy" / "day" / ".seamfs-copy")
    expect_failure("manifest", "copy", tmp_path / "copy", restored.location)
    assert restored.read("day/line") is None


@pytest.mark.parametrize("replacement", ["link", "file"])
def test_entry_of_another_type_does_not_hide_the_copy(source, destination, restored, replacement):
    (source.path / "day").mkdir()
    source.write("day/line", b"record")
    run_copy(source.location, destination.location)
    shutil.rmtree(source.path / "day")
    if replacement == "link":
        (source.path / "day").symlink_to("elsewhere")
    else:
        source.write("day", b"mistake")
    expect_failure("refusing", "copy", source.location, destination.location)
    run_seamfs("verify", destination.location)
    run_copy(destination.location, restored.location)
    assert restored.read("day/line") == b"record"


@pytest.mark.parametrize("name", [".seamfs-copy", ".seamfs-copy/line"])
def test_data_with_the_name_of_the_manifests_is_not_skipped(source, tmp_path, name):
    (source.path / name).parent.mkdir(exist_ok=True)
    source.write(name, b"record")
    expect_failure("reserved", "copy", source.location, tmp_path / "copy")


@pytest.mark.parametrize("destination", ["s3"], indirect=True)
def test_names_with_the_same_key_are_refused(source, destination, tmp_path):
    for name in (b"caf\xe9", b"caf%E9"):
        source.write(os.fsdecode(name), name)
    expect_failure("same key", "copy", source.location, destination.location)
    run_copy(destination.location, tmp_path / "restored")
    assert (tmp_path / "restored" / "caf%E9").read_bytes() == b"caf%E9"


def test_other_files_are_not_overwritten(source, destination):
    source.write("line", b"line")
    source.write("other", b"other")
    destination.write("foreign", b"foreign")
    expect_failure("has not written", "copy", source / "line", destination / "foreign")
    assert destination.read("foreign") == b"foreign"

    run_copy(source / "line", destination / "line")
    expect_failure("is a copy of", "copy", source / "other", destination / "line")
    destination.write("line", b"edit")
    expect_failure("has changed since", "copy", source / "line", destination / "line")
    assert destination.read("line") == b"edit"
    run_copy(source / "line", destination / "line", "--repair")
    assert destination.read("line") == b"line"
    destination.delete("line")
    run_copy(source / "line", destination / "line")
    assert destination.read("line") == b"line"


def test_sealed_copy_stays_intact(cluster, source, restored):
    source.write("line", b"line")
    seal(source / "line")
    run_copy(source / "line", restored / "line")
    run_seamfs("unseal", cluster.admin_file, split_location(source / "line")[1])
    source.write("line", b"LINE")
    expect_failure("is sealed", "copy", source / "line", restored / "line")
    assert restored.read("line") == b"line"
    run_seamfs("verify", restored / "line")


def test_verify_names_the_damaged_records(source, destination, restored):
    write_survey(source.path / "line", 100, missing_records=[80])
    run_copy(source.location, destination.location)
    data = bytearray(source.read("line"))
    data[40 * RECORD_SIZE + 9] ^= 1
    data[80 * RECORD_SIZE + 9] = 1
    if destination.path:
        for offset in (40 * RECORD_SIZE + 9, 80 * RECORD_SIZE + 9):
            write_at(destination.path / "line", offset, data[offset : offset + 1])
    else:
        destination.write("line", bytes(data))
    result = expect_failure("records 39-44", "verify", destination.location, exit_status=2)
    assert "records 78-83" in result.stdout
    if destination.location.startswith(split_location(source.location)[0]):
        return  # A file of a cluster is copied as it is.

    expect_failure("differs from its manifest", "copy", destination / "line", restored / "line")
    salvage = ("copy", destination / "line", restored / "line", "--salvage")
    expect_failure("becomes a hole", *salvage, exit_status=2)
    assert list_written_ranges(restored / "line") == [
        (0, 7 * BLOCK_SIZE),
        (8 * BLOCK_SIZE, 80 * RECORD_SIZE),
        (81 * RECORD_SIZE, 100 * RECORD_SIZE),
    ]


@pytest.mark.parametrize("name", ["line", "manifest.json", "segment-0.json"])
def test_missing_or_damaged_part_of_a_copy_fails(source, restored, tmp_path, name):
    write_survey(source.path / "line", 10, missing_records=[4])
    run_copy(source.location, tmp_path / "copy")
    path = tmp_path / "copy" / (name if name == "line" else f".seamfs-copy/files/line/{name}")
    for damage in (lambda: path.write_bytes(path.read_bytes().replace(b"0", b"1")), path.unlink):
        damage()
        expect_failure("NOT VERIFIED", "verify", tmp_path / "copy", exit_status=2)
        expect_failure("failures: 1", "copy", tmp_path / "copy", restored.location)


def test_resume_sends_nothing_twice(source, destination, restored):
    size = 3 * PIECE_SIZE + 5
    source.write("line", os.urandom(size))
    arguments = (source / "line", destination / "line")
    # A terminal gets the progress each second, and each of the remaining pieces takes two.
    controller, terminal = os.openpty()
    with (
        open(controller, "rb", buffering=0) as progress,
        start_copy(*arguments, "--jobs", "1", "--bandwidth", "8MB", stderr=terminal),
    ):
        os.close(terminal)
        output = b""
        while not re.search(rb"MB done[^\r]*remaining time 0:\d\d:\d\d", output):
            output += progress.read(1000)  # Fails with EIO if the copy has ended.
    assert run_seamfs("verify", destination / "line", check=False).returncode == 2
    expect_failure("interrupted", "copy", destination / "line", restored / "line")
    # A cluster loses what the killed client had cached.
    assert run_copy(*arguments)["sent_bytes"] <= size - PIECE_SIZE // 2
    assert_same_file(source, destination, restored)


def change_randomly(path, generator):
    offset = generator.randrange(40 * MIB)
    if generator.random() < 0.25:
        os.truncate(path, offset)
    else:
        write_at(path, offset, generator.randbytes(generator.choice([1, RECORD_SIZE, 9 * MIB])))


@pytest.mark.parametrize("destination", ["local", "s3"], indirect=True)
def test_kills_between_random_changes(source, destination, restored):
    generator = random.Random(int(os.environ.get("SEAMFS_COPY_SEED", "1")))
    write_survey(source.path / "line", 500)
    for _ in range(3):
        for _ in range(4):
            change_randomly(source.path / "line", generator)
            change_randomly(source.path / "line", generator)
            with start_copy(source / "line", destination / "line", "--bandwidth", "60MB"):
                time.sleep(generator.uniform(0.05, 0.5))
        run_copy(source / "line", destination / "line")
        assert_same_file(source, destination, restored)


def test_shards_divide_the_segments(source, destination):
    # S3 would store the holes, so it gets the shards' work but not the assembly.
    for index in range(4):
        write_at(source.path / "line", index * GIB, os.urandom(100))
    source.write("small", b"small")
    command = [SEAMFS, "copy", source.location, destination.location, "--json", "--shard"]
    shards = [
        subprocess.Popen([*command, f"{index}/2"], stdout=subprocess.PIPE) for index in (0, 1)
    ]
    reports = [json.loads(shard.communicate()[0]) for shard in shards]
    assert [shard.returncode for shard in shards] == [0, 0]
    assert all(report["sent_bytes"] >= 200 for report in reports)
    assert run_seamfs("verify", destination.location, check=False).returncode == 2
    name = "small" if destination.path is None else ""
    assert run_copy(source / name, destination / name)["read_bytes"] == 0
    run_seamfs("verify", destination / name)
    assert destination.read("small") == b"small"


def test_sparse_file_of_180_tb_costs_only_its_data(source, restored, s3):
    size = 180 * 10**12
    for offset in (0, size // 2, size - 2 * GIB):
        write_at(source.path / "line", offset, b"record")
    os.truncate(source.path / "line", size)
    report = run_copy(source / "line", restored / "line")
    assert report["sent_bytes"] == 18
    assert report["read_bytes"] <= 3 * MIB
    assert (restored.path / "line").stat().st_size == size
    assert list_written_ranges(restored / "line") == list_written_ranges(source / "line")
    run_seamfs("verify", restored / "line")
    expect_failure("exceeds the limit", "copy", source / "line", f"s3://{BUCKET}/huge")
    expect_failure("a mount rounds", "copy", source.path / "line", restored / "other")


def test_copy_includes_unsynced_writes(source, tmp_path):
    with (source.path / "line").open("wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"cached", 5 * MIB)
        run_copy(source / "line", tmp_path)
    assert (tmp_path / "line").read_bytes() == bytes(5 * MIB) + b"cached"


def test_changing_source_gives_no_success(source, tmp_path):
    source.write("line", os.urandom(MIB))
    with start_copy(source / "line", tmp_path / "line", "--bandwidth", "1MB") as process:
        while process.poll() is None:
            write_at(source.path / "line", 0, os.urandom(MIB))
    assert process.returncode == 1


def test_full_destination_fails_and_resumes(source, tmp_path):
    source.write("line", os.urandom(8 * MIB))
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk], check=False
    ).returncode:
        pytest.skip("mounting needs root")
    try:
        expect_failure("No space left", "copy", source / "line", disk)
        expect_failure("interrupted", "verify", disk / "line", exit_status=2)
        subprocess.run(["mount", "-o", "remount,size=16m", disk], check=True)
        assert run_copy(source / "line", disk)["sent_bytes"] < 5 * MIB
        assert (disk / "line").read_bytes() == source.read("line")
    finally:
        subprocess.run(["umount", disk], check=True)


def test_standard_output(source, restored, tmp_path):
    write_survey(source.path / "line", 400, missing_records=[380])
    command = [SEAMFS, "copy", source / "line", "-"]
    result = subprocess.run(command, capture_output=True, check=False)
    assert result.returncode == 1
    assert f"hole at offset={380 * RECORD_SIZE}".encode() in result.stderr

    with (tmp_path / "line").open("wb") as tape:
        subprocess.run([*command, "--manifest-for", tmp_path / "line"], stdout=tape, check=True)
    assert_same_file(source, Directory(tmp_path, tmp_path), restored)
    write_at(source.path / "line", 380 * RECORD_SIZE, bytes(RECORD_SIZE))
    assert subprocess.run(command, capture_output=True, check=True).stdout == source.read("line")
    with open("/dev/full", "wb") as device:
        assert subprocess.run(command, stdout=device, check=False).returncode == 1


def test_local_tree_of_an_unprivileged_user(tmp_path_factory):
    root = Path(os.environ.get("SEAMFS_DISK_DIRECTORY", tmp_path_factory.getbasetemp())) / "user"
    (root / "tree").mkdir(parents=True)
    path = root / "tree" / "file"
    path.write_bytes(b"first")
    with contextlib.suppress(OSError):
        os.setxattr(path, "user.line", b"\xff\0")
    path.chmod(0o444)
    path.parent.chmod(0o555)
    # In a user namespace without a mapping for root, the command has no capabilities.
    command = ["unshare", "--map-user=1000", "--map-group=1000", SEAMFS, "copy", root / "tree"]
    if subprocess.run([*command[:3], "true"], check=False).returncode:
        pytest.skip("user namespaces are not available")
    copy = root / "copy" / "file"
    for data in (b"first", b"first", b"second"):
        if data != path.read_bytes():
            path.write_bytes(data)
        subprocess.run([*command, copy.parent], check=True)
        assert copy.read_bytes() == data
        assert [stat.S_IMODE(entry.stat().st_mode) for entry in (copy, copy.parent)] == [
            0o444,
            0o555,
        ]
        assert {name: os.getxattr(copy, name) for name in os.listxattr(copy)} == {
            name: os.getxattr(path, name) for name in os.listxattr(path)
        }


def test_attributes_and_hard_links_survive_a_round_trip(source, destination, restored):
    (source.path / "other").mkdir()
    write_survey(source.path / "line", 4, missing_records=[2])
    os.link(source.path / "line", source.path / "other" / "link")
    os.setxattr(source.path / "other", "user.note", b"\xff\0")
    os.setxattr(source.path / "line", "user.large", bytes(8000))  # Exceeds the limit of ext4.
    os.setxattr(source.path / "line", "user.seamfs.origin", b"boat")
    seal(source / "line")
    for _ in range(2):
        run_copy(source.location, destination.location)
        run_seamfs("verify", destination.location)
        run_copy(destination.location, restored.location)
        run_seamfs("verify", restored.location)
        assert describe_tree(restored) == describe_tree(source)
        assert (restored.path / "line").samefile(restored.path / "other" / "link")


def test_changes_of_attributes_are_copied_and_verified(source, restored):
    source.write("line", b"data")
    for name in ("user.changed", "user.removed"):
        os.setxattr(source.path / "line", name, b"old")
    run_copy(source.location, restored.location)
    os.setxattr(source.path / "line", "user.changed", b"new")
    os.removexattr(source.path / "line", "user.removed")
    run_copy(source.location, restored.location)
    assert describe_tree(restored) == describe_tree(source)
    os.setxattr(restored.path / "line", "user.changed", b"wrong")
    expect_failure("differs from the manifest", "verify", restored.location, exit_status=2)
    os.removexattr(restored.path / "line", "user.changed")
    expect_failure("is missing", "verify", restored.location, exit_status=2)


def test_changes_of_hard_links_are_copied(source, restored, tmp_path):
    def copy_and_group_names():
        run_copy(source.location, restored.location)
        run_seamfs("verify", restored.location)
        names_by_inode = {}
        for name in sorted(os.listdir(source.path)):
            assert restored.read(name) == source.read(name)
            names_by_inode.setdefault((restored.path / name).stat().st_ino, []).append(name)
        return ["".join(names) for names in names_by_inode.values()]

    source.write("b", b"first")
    assert copy_and_group_names() == ["b"]
    for name in "acd":
        os.link(source.path / "b", source.path / name)
    assert copy_and_group_names() == ["abcd"]
    source.write("a", b"second")
    source.delete("d")
    source.write("d", b"separate")
    assert copy_and_group_names() == ["abc", "d"]
    start_time = get_current_time()
    source.delete("b")
    source.write("a", b"third")
    assert copy_and_group_names() == ["ac", "d"]
    assert restored.read("b") == b"third"
    run_copy(restored.location, tmp_path / "undone", "--undo-since", start_time)
    assert [(tmp_path / "undone" / name).read_bytes() for name in "abc"] == [b"second"] * 3
    restored.delete("c")
    restored.write("c", b"third")
    expect_failure("expected a hard link", "verify", restored.location, exit_status=2)
    expect_failure("refusing to overwrite", "copy", source.location, restored.location)


def test_copy_of_a_deleted_hard_link_is_restored_separately(source, restored, tmp_path):
    source.write("a", b"first")
    for name in "bc":
        os.link(source.path / "a", source.path / name)
    run_copy(source.location, tmp_path / "copy")
    source.delete("a")
    source.write("b", b"later")
    run_copy(source.location, tmp_path / "copy")
    run_copy(tmp_path / "copy", restored.location)
    assert [restored.read(name) for name in "abc"] == [b"first", b"later", b"later"]
    assert (restored.path / "b").samefile(restored.path / "c")


def test_link_that_the_cluster_refuses_becomes_a_separate_file(cluster, source, restored):
    (source.path / "team").mkdir()
    source.write("line", b"data")
    for name in ("link", "team/link"):
        os.link(source.path / "line", source.path / name)
    seal(source / "line")
    (restored.path / "team").mkdir(parents=True)
    run_seamfs("quota", "set", cluster.admin_file, split_location(restored / "team")[1], "1GB")
    for _ in range(2):
        run_copy(source.location, restored.location)
        run_seamfs("verify", restored.location)
    assert [restored.read(name) for name in ("line", "link", "team/link")] == [b"data"] * 3
    assert (restored.path / "line").samefile(restored.path / "link")


@pytest.mark.skipif(os.geteuid() != 0, reason="a device node needs root")
def test_special_files_survive_a_round_trip(source, destination, restored):
    types = {"fifo": stat.S_IFIFO, "socket": stat.S_IFSOCK, "device": stat.S_IFCHR}

    def describe_files(directory):
        statuses = [(directory.path / name).stat() for name in types]
        return [(item.st_mode, item.st_uid, item.st_mtime_ns, item.st_rdev) for item in statuses]

    for minor_number in (3, 5):
        for name, file_type in types.items():
            (source.path / name).unlink(missing_ok=True)
            os.mknod(source.path / name, file_type | 0o640, os.makedev(1, minor_number))
            os.chown(source.path / name, 1000 + minor_number, 0)
        run_copy(source.location, destination.location)
        run_seamfs("verify", destination.location)
        run_copy(destination.location, restored.location)
        assert describe_files(restored) == describe_files(source)
    restored.delete("fifo")
    expect_failure("expected a special file", "verify", restored.location, exit_status=2)
    restored.write("fifo", b"data")
    expect_failure("refusing to replace", "copy", destination.location, restored.location)


def test_attributes_of_a_directory_are_verified(source, restored):
    os.setxattr(source.path, "user.client", b"first")
    run_copy(source.location, restored.location)
    run_seamfs("verify", restored.location)
    os.setxattr(restored.path, "user.client", b"wrong")
    expect_failure("differs from the manifest", "verify", restored.location, exit_status=2)
    run_copy(source.location, restored.location)
    run_seamfs("verify", restored.location)


def test_follower_copies_the_attributes_of_a_changing_file(source, restored):
    source.write("line", b"header")
    os.setxattr(source.path / "line", "user.note", b"first")
    arguments = (source.location, restored.location, "--follow")
    with (source.path / "line").open("ab", buffering=0) as file, start_copy(*arguments) as follower:

        def append_and_read_note():
            file.write(b"record")
            os.fsync(file.fileno())
            with contextlib.suppress(OSError):
                return os.getxattr(restored.path / "line", "user.note")
            return None

        wait_until(lambda: append_and_read_note() == b"first")
        os.setxattr(source.path / "line", "user.note", b"second")
        wait_until(lambda: append_and_read_note() == b"second")
        follower.terminate()
        assert follower.wait() == 0
    run_copy(source.location, restored.location)
    assert describe_tree(restored) == describe_tree(source)


def test_verify_fails_without_the_manifests_of_the_top_directory(tmp_path):
    tree, copy = tmp_path / "tree", tmp_path / "copy"
    (tree / "logs").mkdir(parents=True)
    (tree / "logs" / "log").write_bytes(b"log")
    (tree / "line").write_bytes(b"line")
    run_copy(tree, copy)
    (copy / "foreign").mkdir()
    (copy / "foreign" / "file").write_bytes(b"foreign")
    assert "skipped, no manifest" in run_seamfs("verify", copy).stdout
    shutil.rmtree(copy / "foreign")

    shutil.rmtree(copy / ".seamfs-copy")  # As after `cp -r copy/* elsewhere`.
    (copy / "line").write_bytes(b"edit")
    expect_failure('line": ERROR', "verify", copy, exit_status=2)


@pytest.mark.parametrize("mounted_side", ["source", "destination", "both"])
def test_copy_into_its_source_through_a_mount_fails(cluster, directories, mounted_side):
    (directories[0] / "inner").mkdir()
    (directories[0] / "line").write_bytes(b"line")
    location = f"{cluster.client_file}:/{directories[0].name}"
    source = location if mounted_side == "destination" else directories[0]
    parent = location if mounted_side == "source" else directories[1]
    run_copy(source, f"{parent}-copy")
    for destination in (parent, f"{parent}/inner/copy"):
        result = run_seamfs("copy", source, destination, check=False, timeout=120)
        assert result.returncode == 1
        assert "is the source or lies in it" in result.stderr
    assert sorted(os.listdir(directories[0])) == ["inner", "line"]
    assert not (directories[0] / "inner/copy/inner/copy").exists()


def test_invalid_arguments(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    tree = tmp_path / "tree"
    tree.mkdir()
    os.mkfifo(tree / "pipe")
    (tree / "file").write_bytes(b"file")
    copy = tmp_path / "copy"
    for message, *arguments in [
        ("lies in it", "copy", tree, tree / "copy"),
        ("does not exist", "copy", tmp_path / "absent", copy),
        ("absent.toml", "copy", tree, f"{tmp_path}/absent.toml:/copy"),
        ("is not CLUSTER_FILE:PATH", "copy", tree, "gs://bucket/key"),
        ("is not CLUSTER_FILE:PATH", "copy", tree, "user@shore:/surveys"),
        ("is not CLUSTER_FILE:PATH", "copy", tree, "s3:/bucket/key"),
        ("INDEX/COUNT", "copy", tree, copy, "--shard", "2/2"),
        ("is not a time", "copy", tree, copy, "--undo-since", "yesterday"),
        ("has no manifest", "verify", tree),
        ("it is a special file", "copy", tree / "pipe", copy),
    ]:
        expect_failure(message, *arguments)
    (tree / ".seamfs-copy").mkdir()
    (tree / ".seamfs-copy" / "data").write_bytes(b"data")
    expect_failure("is reserved", "copy", tree, copy)
    assert (copy / "file").read_bytes() == b"file"


def test_s3_credentials(s3, tmp_path, unique_name, monkeypatch):
    (tmp_path / "file").write_bytes(b"file")
    arguments = ("copy", tmp_path / "file", f"s3://{BUCKET}/{unique_name}")
    expect_failure("NoSuchBucket", "copy", tmp_path / "file", "s3://absent/file")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    expect_failure("HTTP 403", *arguments)
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    expect_failure("no S3 credentials", *arguments)
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws" / "credentials").write_text(
        f"[default]\naws_access_key_id = wrong\n[boat]\naws_access_key_id = {ACCESS_KEY}\n"
        f"aws_secret_access_key={SECRET_KEY}\n"
    )
    monkeypatch.setenv("AWS_PROFILE", "boat")
    run_seamfs(*arguments)
    assert s3.read_object(unique_name) == b"file"


@pytest.mark.parametrize("destination", ["s3"], indirect=True)
def test_s3_object_with_more_pieces_than_parts(source, destination, restored, monkeypatch):
    monkeypatch.setenv("SEAMFS_MAX_S3_PART_COUNT", "2")
    for offset in (0, PIECE_SIZE + 5, 3 * PIECE_SIZE):
        write_at(source.path / "line", offset, os.urandom(1000))
        run_copy(source / "line", destination / "line")
    assert_same_file(source, destination, restored)


@pytest.mark.parametrize("destination", ["s3"], indirect=True)
def test_s3_object_without_a_manifest_is_a_source(destination, tmp_path):
    destination.write("line", data := os.urandom(PIECE_SIZE + 1))
    run_copy(destination.location, tmp_path / "copy")
    assert (tmp_path / "copy" / "line").read_bytes() == data


def read_metrics(port):
    with (
        contextlib.suppress(OSError),
        urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as page,
    ):
        return {
            name: float(value)
            for name, value in re.findall(r"^seamfs_copy_(\w+) (\S+)$", page.read().decode(), re.M)
        }
    return {}


def test_follower_mirrors_a_recording(source, destination, restored):
    (port,) = allocate_ports(1)
    path = source.path / "line"
    arguments = (source.location, destination.location, "--follow")
    with start_copy(*arguments, "--metrics-address", f"127.0.0.1:{port}") as follower:
        for size in (18 * MIB, 20 * MIB):
            write_at(path, size - 3 * MIB, os.urandom(3 * MIB))
            wait_until(
                lambda size=size: (
                    destination.read_manifest("line").get("attributes", {}).get("size") == size
                )
            )
        metrics = read_metrics(port)
        assert metrics["sent_bytes_total"] >= 5 * MIB
        assert metrics["failures_total"] == 0
        follower.terminate()
        assert follower.wait() == 0
    # The copy is usable before the seal, also in S3, which has no object yet.
    assert destination.path or destination.read("line") is None
    run_copy(destination / "line", restored / "early")
    assert restored.read("early") == source.read("line")

    with start_copy(*arguments):
        write_at(path, 100, b"late record")
        seal(source / "line")

        def is_sealed():
            manifest = destination.read_manifest("line")
            return manifest.get("state") == "complete" and manifest["attributes"]["is_sealed"]

        wait_until(is_sealed)
    assert_same_file(source, destination, restored)


@contextlib.contextmanager
def cut_links_of_copier(verdict):
    rule = f"meta skgid {COPIER_GROUP} ip protocol tcp {verdict}"
    table = f"table ip copier {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table + "\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "copier"], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="cutting links needs root")
@pytest.mark.parametrize("destination", ["cluster", "s3"], indirect=True)
def test_follower_survives_outages(destination, restored, private_cluster, request):
    """Kills the source's servers and the S3 server, and cuts the follower's links."""
    private_cluster.start("--servers", 4)
    source = Directory(
        f"{private_cluster.client_file}:/surveys", private_cluster.mount() / "surveys"
    )
    source.write("line", b"header")
    generator = random.Random(2)
    (port,) = allocate_ports(1)
    options = ("--follow", "--bandwidth", "20MB", "--metrics-address", f"127.0.0.1:{port}")
    with start_copy(source.location, destination.location, *options, group=COPIER_GROUP):

        def record_data():
            with (source.path / "line").open("ab") as file:
                file.write(generator.randbytes(9 * MIB))
            time.sleep(generator.uniform(0.2, 1.2))

        record_data()
        servers = [f"server-{index}" for index in range(4)]
        private_cluster.kill_nodes(*servers)
        wait_until(lambda: read_metrics(port).get("lag_seconds", 0) >= 4)
        private_cluster.start()
        record_data()
        if destination.path is None:
            server = request.getfixturevalue("s3")
            server.kill()
            server.start()
        record_data()
        for verdict in ("drop", "reject with tcp reset"):
            with cut_links_of_copier(verdict):
                record_data()
            time.sleep(generator.uniform(0, 0.5))
        seal(source / "line")
        wait_until(lambda: destination.read_manifest("line").get("attributes", {}).get("is_sealed"))
        wait_until(lambda: destination.read_manifest("line").get("state") == "complete")
    assert_same_file(source, destination, restored)
