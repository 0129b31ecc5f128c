"""`copy` and `verify` exit with 0 only for a finished copy of every entry."""

# The fixtures are imported.
# ruff: noqa: F401, F811

import contextlib
import os
import shutil
import subprocess

import pytest
from local_cluster import RECORD_SIZE, SEAMFS, pause_processes, run_seamfs, wait_until
from test_copy import (
    MIB,
    PIECE_SIZE,
    Directory,
    describe_tree,
    destination,
    expect_failure,
    isolate_aws_settings,
    restored,
    run_copy,
    s3,
    s3_server,
    seal,
    source,
    split_location,
    start_copy,
    write_at,
    write_survey,
)

SURVEY_LAYOUT = b"record_size=47008 header_size=3600"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it sets owners or trusted attributes")


def get_protection(location):
    return run_seamfs("protection", *split_location(location)).stdout.split()[:2]


def is_saved(directory, name):
    return directory.read_manifest(name).get("state") in ("saved", "complete")


@contextlib.contextmanager
def pause_copy(source, copy, *options):
    """Pauses a copy of `source` after its listing, in the first file, and then lets it end."""
    source.write("0-large", os.urandom(2 * MIB))
    options = ("--jobs", 1, "--bandwidth", "1MB", *options)
    with start_copy(source.location, copy, *options) as process:
        wait_until((copy / "0-large").exists)
        with pause_processes([process.pid]):
            yield process
        process.wait()


def test_entries_that_move_during_a_run_are_copied(source, tmp_path):
    (source.path / "day").mkdir()
    source.write("day/line.part", b"record")
    with pause_copy(source, tmp_path / "copy") as process:
        (source.path / "day/line.part").rename(source.path / "line")
        (source.path / "day").rmdir()
    assert process.returncode == 0
    assert (tmp_path / "copy" / "line").read_bytes() == b"record"
    run_seamfs("verify", tmp_path / "copy")


def test_copy_that_is_lost_during_a_run_is_made_again(source, tmp_path):
    source.write("0-first", b"record")
    with pause_copy(source, tmp_path / "copy") as process:
        (tmp_path / "copy" / "0-first").unlink()
    assert process.returncode == 0
    assert (tmp_path / "copy" / "0-first").read_bytes() == b"record"


@needs_root
def test_stopping_follower_completes_a_sealed_survey(source, destination, restored):
    write_at(source.path / "line", PIECE_SIZE, b"record")
    with start_copy(source.location, destination.location, "--follow") as follower:
        wait_until(lambda: is_saved(destination, "line"))
        with pause_processes([follower.pid]):
            write_at(source.path / "line", PIECE_SIZE + 6, b", last record")
            os.chown(source.path / "line", 1234, 1234)
            seal(source / "line")
            follower.terminate()
        assert follower.wait() == 0
    assert destination.read_manifest("line")["state"] == "complete"
    assert destination.read("line") == source.read("line")
    run_copy(destination.location, restored.location)
    assert describe_tree(restored) == describe_tree(source)


@pytest.mark.parametrize("is_stopping", [False, True])
def test_follower_fills_an_exchanged_disk(source, tmp_path, is_stopping):
    copy = Directory(tmp_path / "disk", tmp_path / "disk")
    source.write("line", b"record")
    seal(source / "line")
    with start_copy(source.location, copy.location, "--follow") as follower:
        wait_until(lambda: copy.read_manifest("line").get("state") == "complete")
        with pause_processes([follower.pid]):
            copy.path.rename(tmp_path / "old-disk")
            if is_stopping:
                follower.terminate()
        if not is_stopping:
            wait_until(lambda: copy.read("line") == b"record")
            follower.terminate()
        assert follower.wait() == 0
    assert copy.read("line") == b"record"
    run_seamfs("verify", copy.location)


@needs_root
def test_copy_of_a_growing_file_has_its_attributes(source, restored):
    path = source.path / "line"
    source.write("line", b"header")
    os.chown(path, 1234, 1234)
    path.chmod(0o664)
    run_seamfs("protect", *split_location(source / "line"), "--write-once")
    with (
        path.open("ab", buffering=0) as file,
        start_copy(source.location, restored.location, "--follow") as follower,
    ):
        needs_signal = True
        while follower.poll() is None:
            file.write(b"record")
            os.fsync(file.fileno())
            if needs_signal and is_saved(restored, "line"):
                follower.terminate()
                needs_signal = False
        assert follower.returncode == 0
    run_seamfs("verify", restored.location)
    status = (restored.path / "line").stat()
    assert (status.st_uid, status.st_mode) == (1234, path.stat().st_mode)
    assert get_protection(restored / "line")[0] == "write-once"


@pytest.mark.parametrize("options", [(), ("--follow",)])
def test_file_that_is_being_overwritten_gives_no_success(source, tmp_path, options):
    copy = Directory(tmp_path / "copy", tmp_path / "copy")
    source.write("line", os.urandom(MIB))
    with start_copy(source.location, copy.location, "--bandwidth", "1MB", *options) as process:
        needs_signal = bool(options)
        while process.poll() is None:
            write_at(source.path / "line", 0, os.urandom(MIB))
            if needs_signal and copy.read_manifest("line"):
                process.terminate()
                needs_signal = False
    assert process.returncode == 1
    expect_failure("unfinished", "verify", copy.location, exit_status=2)


@pytest.mark.parametrize("renamed_name", ["day", "day/line"])
def test_interrupted_copy_of_a_renamed_file_is_reported(source, tmp_path, renamed_name):
    (source.path / "day").mkdir()
    source.write("day/line", os.urandom(8 * MIB))
    copy = tmp_path / "copy"
    with start_copy(source.location, copy, "--bandwidth", "1MB"):
        wait_until((copy / "day/line").exists)
    (source.path / renamed_name).rename(source.path / "renamed")
    expect_failure('day/line": its source is gone', "copy", source.location, copy)
    (copy / "day/line").unlink()
    shutil.rmtree(copy / "day/.seamfs-copy/files/line")
    run_copy(source.location, copy)
    run_seamfs("verify", copy)


def test_repeated_copy_notices_a_lost_segment_record(source, destination):
    source.write("line", b"record")
    run_copy(source.location, destination.location)
    destination.delete(".seamfs-copy/files/line/segment-0.json")
    expect_failure("pass --repair", "copy", source.location, destination.location)
    run_copy(source.location, destination.location, "--repair")
    run_seamfs("verify", destination.location)


@pytest.mark.parametrize("change", ["mode", "value", "removal", "time"])
def test_corrected_attributes_of_a_sealed_file(cluster, source, restored, change):
    path = source.path / "line"
    source.write("line", b"record")
    os.setxattr(path, "user.line", b"1")
    seal(source / "line")
    run_copy(source.location, restored.location)
    run_seamfs("unseal", cluster.admin_file, split_location(source / "line")[1])
    {
        "mode": lambda: path.chmod(0o600),
        "value": lambda: os.setxattr(path, "user.line", b"2"),
        "removal": lambda: os.removexattr(path, "user.line"),
        "time": lambda: os.utime(path, (1, 1)),
    }[change]()
    seal(source / "line")
    expect_failure("seamfs unseal", "copy", source.location, restored.location)
    run_seamfs("verify", restored.location)
    run_seamfs("unseal", cluster.admin_file, split_location(restored / "line")[1])
    run_copy(source.location, restored.location)
    assert describe_tree(restored) == describe_tree(source)


def test_sealed_copy_gets_a_later_protection(source, restored):
    source.write("line", b"record")
    seal(source / "line")
    run_copy(source.location, restored.location)
    run_seamfs("protect", *split_location(source / "line"), "--write-once")
    run_copy(source.location, restored.location)
    assert get_protection(restored / "line") == ["write-once", "sealed"]


def test_salvage_keeps_the_seal_of_an_intact_file(source, restored, tmp_path):
    source.write("line", b"record")
    seal(source / "line")
    run_copy(source.location, tmp_path / "copy")
    run_copy(tmp_path / "copy", restored.location, "--salvage")
    assert describe_tree(restored) == describe_tree(source)


def test_protection_that_a_directory_does_not_get_is_reported(source, restored):
    run_seamfs("protect", *split_location(source.location), "--write-once")
    restored.write("other", b"other")
    expect_failure("lacks its protection", "copy", source.location, restored.location)
    expect_failure("lacks its protection", "verify", restored.location, exit_status=2)
    run_seamfs("protect", *split_location(restored.location), "--write-once")
    run_copy(source.location, restored.location)
    run_seamfs("verify", restored.location)


@needs_root
def test_directory_of_another_user_that_lacks_a_protection_is_reported(source, restored):
    run_seamfs("protect", *split_location(source.location), "--write-once")
    restored.path.mkdir()
    restored.path.chmod(0o777)
    command = ["unshare", "--map-user=1000", "--map-group=1000", SEAMFS, "copy"]
    if subprocess.run([*command[:3], "true"], check=False).returncode:
        pytest.skip("user namespaces are not available")
    result = subprocess.run(
        [*command, source.location, restored.location], capture_output=True, text=True, check=False
    )
    assert (result.returncode, "lacks its protection" in result.stderr) == (1, True)


@needs_root
def test_trusted_and_security_attributes_survive_a_round_trip(source, destination, restored):
    source.write("line", b"record")
    for path in (source.path, source.path / "line"):
        for name in ("trusted.origin", "security.NTACL"):
            os.setxattr(path, name, b"7")
    run_copy(source.location, destination.location)
    run_seamfs("verify", destination.location)
    run_copy(destination.location, restored.location)
    assert describe_tree(restored) == describe_tree(source)


@needs_root
@pytest.mark.parametrize("destination", ["local", "cluster"], indirect=True)
@pytest.mark.parametrize("name", ["line", "day"])
def test_verify_checks_owners_and_modes(source, destination, name):
    source.write("line", b"record")
    (source.path / "day").mkdir()
    path = destination.path / name
    run_copy(source.location, destination.location)
    for message, change in [
        ("mode=0777", lambda: path.chmod(0o777)),
        ("uid=1234", lambda: os.chown(path, 1234, -1)),
    ]:
        change()
        expect_failure(message, "verify", destination.location, exit_status=2)
        run_copy(source.location, destination.location)
        run_seamfs("verify", destination.location)


def test_verify_checks_protections(cluster, source, restored):
    source.write("line", b"record")
    run_seamfs("protect", *split_location(source / "line"), "--write-once")
    run_copy(source.location, restored.location)
    run_seamfs("unprotect", cluster.admin_file, split_location(restored / "line")[1])
    expect_failure("lacks its protection", "verify", restored.location, exit_status=2)
    run_copy(source.location, restored.location)
    run_seamfs("verify", restored.location)


def test_header_stays_writable_in_a_copy_that_preceded_the_layout(source, restored):
    path = source.path / "line"
    run_seamfs("protect", *split_location(source.location), "--write-once")
    path.touch()
    run_copy(source.location, restored.location)
    os.setxattr(path, "user.seamfs.survey", SURVEY_LAYOUT)
    write_survey(path, 3)
    run_copy(source.location, restored.location)
    write_at(path, 3512, b"count")
    run_copy(source.location, restored.location)
    assert restored.read("line") == source.read("line")


@pytest.mark.parametrize("is_changed", [False, True])
def test_output_fails_only_if_rewritten_bytes_differ(source, is_changed):
    """A write of the same bytes raises their version, as their conversion to stripes does."""
    source.write("line", data := os.urandom(MIB))
    with start_copy(source / "line", "-", stdout=subprocess.PIPE) as process:
        output = process.stdout.read(1)
        write_at(source.path / "line", 0, bytes(100) if is_changed else data[:100])
        assert output + process.stdout.read() == data
        assert process.wait() == int(is_changed)
