"""A follower's copy stays usable and current during its long rounds."""

# The fixtures are imported.
# ruff: noqa: F401, F811

import os
import re
import shutil

import pytest
from local_cluster import run_seamfs, wait_until
from test_copy import (
    MIB,
    PIECE_SIZE,
    Directory,
    destination,
    expect_failure,
    isolate_aws_settings,
    list_written_ranges,
    restored,
    run_copy,
    s3,
    s3_server,
    source,
    start_copy,
    write_at,
)


def get_state(directory, name):
    return directory.read_manifest(name).get("state")


def test_follower_that_was_killed_during_a_round_leaves_its_last_state(
    source, destination, restored
):
    source.write("line", b"record")
    with start_copy(source.location, destination.location, "--follow", "--bandwidth", "1MB"):
        wait_until(lambda: get_state(destination, "line") == "complete")
        write_at(source.path / "line", 6, os.urandom(8 * MIB))
        if destination.path:
            wait_until(lambda: (destination.path / "line").stat().st_size > 6)
        wait_until(lambda: get_state(destination, "line") == "updating")
    saved_size = destination.read_manifest("line")["attributes"]["size"]
    run_copy(destination.location, restored.location)
    assert restored.read("line") == source.read("line")[:saved_size]
    assert list_written_ranges(restored / "line")[0][1] >= 6


@pytest.mark.parametrize("is_same_file", [True, False])
def test_restore_of_a_killed_follower_continues_its_copy(source, tmp_path, is_same_file):
    """The last pass has recorded the first segment, and not the second."""
    copy = Directory(tmp_path / "copy", tmp_path / "copy")
    record_path = copy.path / ".seamfs-copy/files/line/segment-0.json"
    source.write("line", b"first ")
    run_copy(source.location, copy.location)
    first_record = record_path.read_bytes()
    write_at(source.path / "line", 6, b"second")
    write_at(source.path / "line", 1 << 30, os.urandom(4 * MIB))
    with start_copy(source.location, copy.location, "--follow", "--bandwidth", "50KB"):
        wait_until(lambda: record_path.read_bytes() != first_record)
    shutil.rmtree(source.path)
    run_copy(copy.location, source.location)
    wait_until(lambda: source.read("line") == b"first ")
    write_at(source.path / "line", 6 if is_same_file else 0, b"third")
    if not is_same_file:
        expect_failure("only --salvage restores all", "copy", source.location, copy.location)
        return
    notice = run_seamfs("copy", source.location, copy.location).stderr
    assert copy.read("line") == b"first third"
    run_seamfs("verify", copy.location)
    undo_option = re.search(r"--undo-since \S+", notice)[0].split()
    run_copy(copy / "line", tmp_path / "undone", *undo_option)
    with open(tmp_path / "undone", "rb") as file:
        assert file.read(12) == b"first second"


def test_follower_that_was_killed_during_an_overwrite_leaves_no_mixture(source, restored, tmp_path):
    copy = Directory(tmp_path / "copy", tmp_path / "copy")
    source.write("line", bytes(4 * MIB))
    run_copy(source.location, copy.location)
    write_at(source.path / "line", 0, b"x" * 4 * MIB)
    with start_copy(source.location, copy.location, "--follow", "--bandwidth", "500KB"):
        wait_until(lambda: copy.read("line").startswith(b"x"))
    expect_failure("interrupted", "copy", copy.location, restored.location)


def test_backlog_does_not_delay_a_recording(source, tmp_path):
    copy = Directory(tmp_path / "copy", tmp_path / "copy")
    source.write("backlog", os.urandom(PIECE_SIZE))
    options = ("--follow", "--jobs", 1, "--bandwidth", "250KB")
    with start_copy(source.location, copy.location, *options):
        wait_until(lambda: get_state(copy, "backlog"))
        for offset in (0, 6):
            write_at(source.path / "line", offset, b"record")
            wait_until(lambda: copy.read("line") == source.read("line"))
        assert get_state(copy, "backlog") == "updating"
