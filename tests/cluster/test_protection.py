"""Follows docs/protection.md."""

import concurrent.futures
import contextlib
import errno
import json
import mmap
import os
import shutil
import sqlite3
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest
import seamfs
import segyio
from local_cluster import RECORD_SIZE, SEAMFS, expect_errno, get_free_bytes, run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

CONTENT = os.urandom(64 * RECORD_SIZE)
OTHER_UID = 12345


@pytest.fixture
def client(cluster):
    with seamfs.Client(cluster.client_file) as connected_client:
        yield connected_client


@pytest.fixture
def admin(cluster):
    with seamfs.Client(cluster.admin_file) as connected_client:
        yield connected_client


def list_events(*command):
    return [json.loads(line) for line in run_seamfs(*command, "--json").stdout.splitlines()]


def count_cached_pages(path):
    return int(subprocess.check_output(["fincore", "--noheadings", "--output", "PAGES", path]))


def test_running_survey_in_protected_directory_survives_accidents(cluster, directories, client):
    directory = directories[0]
    live_path, live_name = directory / "line/live.sgy", f"{directory.name}/line/live.sgy"
    (directory / "other").write_bytes(b"x")
    run_seamfs("protect", cluster.client_file, directory.name)
    live_path.parent.mkdir()
    options = ["--file", live_name, "--writers", 4, "--readers", 1, "--duration", 3, "--keep"]
    command = [SEAMFS, "bench", "survey", cluster.client_file, *options, "--rate", "4MB"]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) as survey:
        wait_until(lambda: live_path.exists() and live_path.stat().st_size > 0)
        for accident in (
            lambda: live_path.write_bytes(b""),
            lambda: client.open(live_name, "w"),
            lambda: os.truncate(live_path, 1),
            lambda: shutil.rmtree(live_path.parent),
            lambda: client.unlink(live_name, permanently=True),
            lambda: (directory / "other").replace(live_path),
        ):
            with expect_errno(errno.EPERM):
                accident()
    assert survey.returncode == 0

    assert client.get_protection(live_name) == seamfs.Protection.PROTECTED
    assert not client.get_protection(f"{directory.name}/other")
    with expect_errno(errno.EACCES):
        client.unprotect(live_name)
    run_seamfs("unprotect", cluster.admin_file, live_name)
    live_path.unlink()


def test_removed_tree_and_replaced_file_are_restored(cluster, directories):
    directory = directories[0]
    (directory / "line").mkdir()
    (directory / "line/survey").write_bytes(CONTENT)
    (directory / "note").write_bytes(b"note")
    (directory / "note").replace(directory / "line/survey")
    shutil.rmtree(directory)
    replaced, deleted = list_events("trash", "list", cluster.client_file, directory.name)
    assert (replaced["action"], deleted["action"]) == ("replace", "delete")

    restore = ("trash", "restore", cluster.client_file)
    run_seamfs(*restore, directory.name)
    assert "exists" in run_seamfs(*restore, directory.name, check=False).stderr
    run_seamfs(*restore, replaced["path"], "--to", f"{directory.name}/original")
    assert (directories[1] / "line/survey").read_bytes() == b"note"
    assert (directories[1] / "original").read_bytes() == CONTENT


def test_library_restores_and_only_admin_purges(cluster, client, admin, directories):
    name = directories[0].name

    def list_own_entries():
        return [entry for entry in client.list_trash() if entry.path.startswith(f"/{name}/")]

    for file_name in "abcd":
        (directories[0] / file_name).write_bytes(CONTENT)
        client.unlink(f"{name}/{file_name}", permanently=file_name == "d")
    wait_until(lambda: [entry.size for entry in list_own_entries()] == [len(CONTENT)] * 3)
    first, second, third = list_own_entries()
    client.restore(first)
    with expect_errno(errno.EACCES):
        client.purge(second)
    admin.purge(second)
    run_seamfs("trash", "purge", cluster.admin_file, third.path)
    assert list_own_entries() == []
    with expect_errno(errno.ENOENT):
        admin.purge(first)
    with expect_errno(errno.ENOENT):
        client.restore(second)
    assert (directories[0] / "a").read_bytes() == CONTENT


def test_benchmark_leaves_nothing_in_the_trash(cluster, mounts, unique_name):
    survey = ("bench", "survey", cluster.client_file, "--file", unique_name, "--bytes", "4MiB")
    for options in ([], ["--mount", mounts[0]]):
        run_seamfs(*survey, "--writers", 1, "--readers", 0, *options)
    wait_until(lambda: not list_events("trash", "list", cluster.client_file, unique_name))


def test_audit_log_names_who_did_what(cluster, client, admin, directories):
    directory = directories[0]
    directory.chmod(0o777)
    script = "echo x >a && : >a && echo x >>a && mv a 'b\x1b' && rm b*"
    subprocess.run(["sh", "-c", script], cwd=directory, user=OTHER_UID, check=True)
    events = list_events("audit", cluster.admin_file, directory.name)
    assert [(event["action"], event["path"], event["uid"]) for event in events] == [
        (action, f"/{directory.name}/{name}", OTHER_UID)
        for action, name in [("truncate", "a"), ("rename", "a"), ("delete", "b\x1b")]
    ]
    assert events[0]["node_name"] == os.uname().nodename
    assert "\x1b" not in run_seamfs("audit", cluster.admin_file).stdout

    run_seamfs("drain", cluster.admin_file, 0, "--cancel")
    later_events = admin.read_audit_log(events[-1]["id"])
    assert ("cancel-drain", "server=0", True) in [
        (event.action, event.detail, event.is_admin) for event in later_events
    ]
    with expect_errno(errno.EACCES):
        next(client.read_audit_log())


def test_data_calls_with_admin_certificate_fail_at_once(admin, directories):
    (directories[0] / "survey").write_bytes(b"x")
    for call in (admin.open, admin.stat):
        with expect_errno(errno.EACCES):
            call(f"{directories[0].name}/survey")


def test_error_for_missing_file_names_its_path(cluster, client):
    with pytest.raises(FileNotFoundError, match='absent/line": no such file'):
        client.open("absent/line")
    result = run_seamfs("holes", cluster.client_file, "absent/line", check=False)
    assert 'absent/line": no such file' in result.stderr


def test_error_for_sealing_a_directory_names_its_path(cluster):
    assert '"/" is a directory' in run_seamfs("seal", cluster.client_file, "/", check=False).stderr


def test_seal_check_fails_if_the_file_grows(cluster, client, unique_name):
    def write_record_pairs(file, stop_event):
        """Leaves a hole between the two writes of each pair."""
        with contextlib.suppress(PermissionError):
            for index in range(2, 10_000):
                if index % 2 == 0 and stop_event.is_set():
                    return
                file.pwrite(b"r" * 100, (index ^ 1) * 100)
                file.fsync()

    for attempt in range(30):
        name, stop_event = f"{unique_name}-{attempt}", threading.Event()
        with client.open(name, "x") as file, concurrent.futures.ThreadPoolExecutor() as executor:
            file.pwrite(b"r" * 200, 0)
            writer = executor.submit(write_record_pairs, file, stop_event)
            command = ("seal", cluster.client_file, name, "--check", "--record-size", 100)
            result = run_seamfs(*command, check=False)
            stop_event.set()
            writer.result()
        is_sealed = " sealed" in run_seamfs("protection", cluster.client_file, name).stdout
        assert is_sealed == (result.returncode == 0), result.stderr
        with client.open(name, "r") as file:
            assert not is_sealed or b"\0" not in file.read()


def test_seal_checks_records_and_refuses_every_change(cluster, client, directories):
    path, name = directories[0] / "survey", f"{directories[0].name}/survey"
    seal = ("seal", cluster.client_file, name, "--check")
    with path.open("wb", buffering=0) as writer:
        os.pwrite(writer.fileno(), CONTENT[RECORD_SIZE:], RECORD_SIZE)
        assert "offset=0 has not been written" in run_seamfs(*seal, check=False).stderr
        writer.write(CONTENT[:RECORD_SIZE])
        assert run_seamfs(*seal, "--records", 65, check=False).returncode == 1
        with expect_errno(errno.ENODATA):
            client.seal(name, complete_bytes=len(CONTENT) + 1)
        modification_time = path.stat().st_mtime_ns
        run_seamfs(*seal)
        for change in (
            lambda: writer.write(b"x"),
            lambda: path.open("ab"),
            lambda: os.truncate(path, 2 * len(CONTENT)),
            lambda: path.chmod(0o600),
            lambda: path.rename(path.with_name("renamed")),
            path.unlink,
        ):
            with expect_errno(errno.EPERM):
                change()
    with expect_errno(errno.EACCES):
        client.unseal(name)
    assert " sealed" in run_seamfs("protection", cluster.client_file, name).stdout
    assert (path.read_bytes(), path.stat().st_mtime_ns) == (CONTENT, modification_time)


def test_numpy_and_segyio_map_sealed_files(client, directories):
    expected = np.random.default_rng(1).random((200, 1000), np.float32)
    np.save(directories[0] / "array.npy", expected)
    segyio.tools.from_array2D(str(directories[0] / "line.sgy"), expected.copy(), format=5)
    for name in ("array.npy", "line.sgy"):
        client.seal(f"{directories[0].name}/{name}")
    assert np.array_equal(np.load(directories[1] / "array.npy", mmap_mode="r"), expected)
    with segyio.open(directories[1] / "line.sgy", ignore_geometry=True) as survey:
        assert survey.mmap()
        assert np.array_equal(survey.depth_slice[500], expected[:, 500])


@pytest.mark.parametrize("is_sealed_again", [False, True])
def test_lifted_seal_leaves_no_stale_page(client, admin, directories, is_sealed_again):
    writer_path, mapped_path, closed_path = (directory / "survey" for directory in directories)
    name = f"{directories[0].name}/survey"
    writer_path.write_bytes(CONTENT)
    client.seal(name)
    assert closed_path.read_bytes() == CONTENT
    assert count_cached_pages(closed_path) > 0
    with (
        mapped_path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ) as mapping,
    ):
        assert mapping[:] == CONTENT
        admin.unseal(name)
        for _ in range(2):
            expected = CONTENT[:RECORD_SIZE] + os.urandom(len(CONTENT) - RECORD_SIZE)
            with client.open(name, "r+") as writer:
                writer.pwrite(expected[RECORD_SIZE:], RECORD_SIZE)
            assert mapping[:] == expected
    if is_sealed_again:
        client.seal(name)
    assert closed_path.read_bytes() == expected


def test_fallocate_reserves_until_the_range_is_written_or_cut_off(client, directories, descriptors):
    name = f"{directories[0].name}/file"
    for descriptor in descriptors:
        os.posix_fallocate(descriptor, 0, len(CONTENT))
    assert client.get_reservation(name) == len(CONTENT)
    with client.open(name, "r+") as file:
        file.fallocate(len(CONTENT), RECORD_SIZE)
        assert client.stat(name).st_size == len(CONTENT) + RECORD_SIZE
        file.pwrite(CONTENT, 0)
    wait_until(lambda: client.get_reservation(name) == RECORD_SIZE)
    os.ftruncate(descriptors[0], len(CONTENT))
    assert client.get_reservation(name) == 0


def test_reserve_creates_an_empty_file_and_survives_o_trunc(cluster, client, admin, unique_name):
    client.reserve(unique_name, len(CONTENT))
    assert client.stat(unique_name).st_size == 0
    client.open(unique_name, "w").close()
    for size, code in ((0, errno.EINVAL), (1 << 60, errno.ENOSPC), ((1 << 63) - 1, errno.EFBIG)):
        with expect_errno(code):
            client.reserve(unique_name, size)
    with expect_errno(errno.EISDIR):
        client.reserve("/", 1)
    assert client.get_reservation(unique_name) == len(CONTENT)
    assert "are reserved" in "".join(cluster.get_status()["notes"])

    client.protect(unique_name)
    with expect_errno(errno.EACCES):
        client.unreserve(unique_name)
    admin.unreserve(unique_name)
    assert client.get_reservation(unique_name) == 0


def test_shrink_of_protected_file_is_refused_beside_writers(cluster, unique_name):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(seamfs.Client(cluster.client_file)) for _ in range(5)]
        files = [stack.enter_context(client.open(unique_name, "c")) for client in clients]
        clients[0].protect(unique_name)
        for index in range(4):
            files[index].hint_writes(index * RECORD_SIZE, RECORD_SIZE, 4 * RECORD_SIZE, 1000)
        for index in range(80):
            files[index % 4].pwrite(CONTENT[:RECORD_SIZE], index * RECORD_SIZE)
        with expect_errno(errno.EPERM):
            files[4].truncate(78 * RECORD_SIZE)


def test_open_deleted_file_is_not_free_space(small_mount):
    threshold = get_free_bytes(small_mount) - (32 << 20)
    (small_mount / "file").write_bytes(b"x" * (160 << 20))
    wait_until(lambda: get_free_bytes(small_mount) < threshold)
    with (small_mount / "file").open("rb"):
        (small_mount / "file").unlink()
        with contextlib.suppress(AssertionError):
            wait_until(lambda: get_free_bytes(small_mount) >= threshold, timeout=10)
        assert get_free_bytes(small_mount) < threshold
    wait_until(lambda: get_free_bytes(small_mount) >= threshold)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_restore_checks_the_effective_user(client, directories):
    path = f"/{directories[0].name}/file"
    directories[0].chmod(0o777)
    (directories[0] / "file").write_bytes(CONTENT)
    client.unlink(path)
    (entry,) = (entry for entry in client.list_trash() if entry.path == path)
    os.seteuid(1001)
    try:
        with expect_errno(errno.EPERM):
            client.restore(entry)
    finally:
        os.seteuid(0)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
@pytest.mark.parametrize("interface", ["mount", "library"])
def test_every_event_names_the_calling_user_and_process(
    client, admin, directories, interface, monkeypatch
):
    monkeypatch.chdir(directories[0])  # OTHER_UID cannot search the directories above the mount.
    directory, prefix = Path(), f"/{directories[0].name}/"
    directory.chmod(0o777)

    def change_through_mount():
        for name in "ab":
            with (directory / name).open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, 100)
        os.truncate(directory / "a", 50)
        (directory / "b").write_bytes(b"x")
        (directory / "a").replace(directory / "b")
        (directory / "b").unlink()

    def change_through_library():
        with client.open(prefix + "a", "x") as file:
            file.fallocate(0, 100)
            file.truncate(50)
        client.reserve(prefix + "b", 100)
        client.unreserve(prefix + "b")
        client.open(prefix + "b", "w").close()
        client.rename(prefix + "a", prefix + "b")
        client.unlink(prefix + "b")
        client.restore([entry for entry in client.list_trash() if prefix in entry.path][-1])
        client.protect(prefix + "b")
        client.seal(prefix + "b")
        admin.unseal(prefix + "b")
        admin.unprotect(prefix + "b")
        client.unlink(prefix + "b")
        admin.purge([entry for entry in client.list_trash() if prefix in entry.path][-1])

    expected_actions = {"reserve", "truncate", "replace", "rename", "delete"}
    if interface == "library":
        expected_actions |= {
            "unreserve",
            "restore",
            "protect",
            "unprotect",
            "seal",
            "unseal",
            "purge",
        }
    os.seteuid(OTHER_UID)
    try:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            executor.submit(
                change_through_mount if interface == "mount" else change_through_library
            ).result()
    finally:
        os.seteuid(0)
    events = [event for event in admin.read_audit_log() if event.path.startswith(prefix)]
    actors = {
        (event.action, event.uid, event.process_id) for event in events if event.detail != "empty"
    }
    assert actors == {(action, OTHER_UID, os.getpid()) for action in expected_actions}


@pytest.fixture
def protected_directories(client, directories):
    client.protect(directories[0].name)
    (directories[0] / "line").write_bytes(CONTENT)
    return directories


def test_program_removes_its_auxiliary_files_from_protected_directory(protected_directories):
    directory = protected_directories[0]
    # The files of Open MPI's shared file pointer.
    (directory / "line.locktest.0").touch()
    (directory / "line.locktest.0").unlink()
    with (directory / "line").open("rb"):
        (directory / "line-1-2.lock").write_bytes(bytes(8))
        (directory / "line-1-2.lock").unlink()
    with contextlib.closing(sqlite3.connect(directory / "picks.db")) as database:
        database.execute("create table picks(trace)")
    assert sorted(os.listdir(protected_directories[1])) == ["line", "picks.db"]


@pytest.mark.parametrize("name", ["line.sgy", "line-2.sgy", "line.bak", "line.block", "a-journal"])
@pytest.mark.parametrize("mode", ["rb", "ab"])
def test_creator_cannot_delete_data_beside_an_open_file(protected_directories, name, mode):
    directory = protected_directories[0]
    with (directory / "line").open(mode):
        (directory / name).write_bytes(CONTENT)
        with expect_errno(errno.EPERM):
            (directory / name).unlink()


def test_other_files_keep_their_inherited_protection(client, protected_directories):
    directory, other_directory = protected_directories[:2]
    prefix = f"{directory.name}/"

    def expect_refusal(path):
        with expect_errno(errno.EPERM):
            path.unlink()

    for name in ("line.lock", "line2.lock", "line.explicit.lock"):
        (directory / name).write_bytes(b"x")
    client.protect(prefix + "line.explicit.lock")
    expect_refusal(directory / "line.lock")
    subprocess.run(["sh", "-c", "echo x >line-journal"], cwd=directory, check=True)
    with (directory / "line").open("rb"):
        for name in ("line", "line2.lock", "line.explicit.lock", "line-journal"):
            expect_refusal(directory / name)

    client.reserve(prefix + "reserved", 100)
    client.open(prefix + "explicit", "x").close()
    client.protect(prefix + "explicit")
    for name in ("reserved", "explicit"):
        with expect_errno(errno.EPERM):
            client.unlink(prefix + name)
    with (directory / "empty").open("wb"):
        expect_refusal(other_directory / "empty")
        assert subprocess.run(["rm", directory / "empty"], check=False).returncode != 0
    wait_until(
        lambda: subprocess.run(["rm", other_directory / "empty"], check=False).returncode == 0
    )
