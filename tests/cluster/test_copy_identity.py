"""A copy belongs to one file, and `--undo-since` never mixes it with another."""

# The fixtures are imported.
# ruff: noqa: F401, F811

import os
import shutil

import pytest
from local_cluster import RECORD_SIZE, run_seamfs, wait_until
from test_copy import (
    MIB,
    describe_tree,
    destination,
    expect_failure,
    get_current_time,
    isolate_aws_settings,
    list_written_ranges,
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


def unseal(cluster, location):
    run_seamfs("unseal", cluster.admin_file, split_location(location)[1])


@pytest.mark.parametrize("is_sealed", [True, False])
def test_next_file_of_a_name_is_refused(cluster, source, destination, is_sealed):
    write_survey(source.path / "line", 10, missing_records=[7])
    expected = source.read("line")
    if is_sealed:
        seal(source / "line")
    run_copy(source.location, destination.location)
    unseal(cluster, source / "line")
    source.delete("line")
    write_survey(source.path / "line", 15)
    for options in [(), ("--repair",), *[("--allow-replacement",)] * is_sealed]:
        expect_failure("To keep both", "copy", source.location, destination.location, *options)
    (source.path / "line").rename(source.path / "next")
    run_copy(source.location, destination.location)
    assert (destination.read("line"), destination.read("next")) == (expected, source.read("next"))
    run_seamfs("verify", destination.location)


def test_another_cluster_with_the_same_path_is_refused(source, private_cluster, tmp_path):
    source.write("line", b"first boat")
    run_copy(source.location, tmp_path / "copy")
    private_cluster.start("--servers", 3)
    path = private_cluster.mount() / source.path.name
    path.mkdir()
    (path / "line").write_bytes(b"other boat")
    arguments = ("copy", f"{private_cluster.client_file}:/{path.name}", tmp_path / "copy")
    expect_failure("another file", *arguments)
    path.chmod(0o777)
    expect_failure("another directory", *arguments)
    assert (tmp_path / "copy" / "line").read_bytes() == b"first boat"
    assert (tmp_path / "copy").stat().st_mode == source.path.stat().st_mode


def test_file_with_every_byte_of_the_copy_continues_it(source, destination):
    source.write("line", b"first record")
    run_copy(source.location, destination.location)
    source.delete("line")
    source.write("line", b"first record, second record")
    assert run_copy(source.location, destination.location)["replaced_bytes"] == 0
    assert destination.read("line") == source.read("line")


def test_sealed_copy_is_not_continued(cluster, source, tmp_path):
    write_survey(source.path / "line", 4, missing_records=[2])
    data = source.read("line")
    seal(source / "line")
    run_copy(source.location, tmp_path / "copy")
    unseal(cluster, source / "line")
    source.delete("line")
    source.write("line", data)  # Its zeros would hide the missing record.
    seal(source / "line")
    expect_failure("another file", "copy", source.location, tmp_path / "copy")


@pytest.mark.parametrize("mistake", ["replace", "truncate", "unseal"])
def test_undo_returns_the_size_holes_and_attributes(
    cluster, source, destination, restored, mistake
):
    path = source.path / "line"
    write_survey(path, 10, missing_records=[7])
    os.setxattr(path, "user.line", b"1")
    if mistake == "unseal":
        seal(source / "line")
    expected = describe_tree(source)["line"]
    run_copy(source.location, destination.location)
    start_time = get_current_time()
    if mistake == "unseal":
        unseal(cluster, source / "line")
        if destination.location.startswith(str(cluster.client_file)):
            unseal(cluster, destination / "line")
    elif mistake == "replace":
        path.unlink()
    else:
        os.truncate(path, 0)
    write_at(path, 0, os.urandom(15 * RECORD_SIZE))
    os.setxattr(path, "user.line", b"2")
    options = ["--allow-replacement"] * (mistake == "replace")
    run_copy(source.location, destination.location, *options)
    assert destination.read("line") == source.read("line")
    run_copy(destination.location, restored.location, "--undo-since", start_time)
    assert describe_tree(restored)["line"] == expected


def test_undo_names_bytes_that_are_no_longer_kept(source, restored, tmp_path):
    source.write("line", b"record")
    run_copy(source.location, tmp_path / "copy")
    start_time = get_current_time()
    os.truncate(source.path / "line", 0)
    run_copy(source.location, tmp_path / "copy")
    for path in (tmp_path / "copy/.seamfs-copy/files/line/replaced").glob("*/*"):
        path.unlink()
    arguments = ("copy", tmp_path / "copy", restored.location, "--undo-since", start_time)
    expect_failure("were not kept", *arguments)
    for _ in range(2):
        expect_failure("were not kept", *arguments, "--salvage", exit_status=2)
    assert list_written_ranges(restored / "line") == []


def test_undo_ignores_the_bytes_of_an_earlier_file(source, destination, restored):
    start_time = get_current_time()
    for data in (b"first file", b"FIRST FILE"):
        source.write("line", data)
        run_copy(source.location, destination.location)
    source.delete("line")
    destination.delete("line")
    source.write("line", b"another, longer file")
    run_copy(source.location, destination.location)
    run_copy(destination.location, restored.location, "--undo-since", start_time)
    assert restored.read("line") == b"another, longer file"


def test_names_of_renamed_files_can_be_used_again(source, destination):
    names = ["log", "log.1", "log.2"]
    for count in (1, 2, 3):
        for index in reversed(range(1, count)):
            (source.path / names[index - 1]).rename(source.path / names[index])
        source.write("log", f"day {count}".encode())
        run_copy(source.location, destination.location)
    assert [destination.read(name) for name in names] == [b"day 3", b"day 2", b"day 1"]
    run_seamfs("verify", destination.location)


@pytest.mark.parametrize("data", [b"unrelated", b"first and more"])
def test_deleted_hard_links_keep_their_bytes(source, destination, restored, data):
    (source.path / "old").mkdir()
    source.write("current", b"first")
    names = ["old/version", "version"]
    for name in names:
        os.link(source.path / "current", source.path / name)
    run_copy(source.location, destination.location)
    for name in (*names, "current"):
        source.delete(name)
    source.write("current", data)
    run_copy(source.location, destination.location)
    run_seamfs("verify", destination.location)
    run_copy(destination.location, restored.location)
    assert [restored.read(name) for name in (*names, "current")] == [b"first", b"first", data]


def test_directories_that_share_a_copy_are_not_merged(tmp_path):
    tree, copy = tmp_path / "tree", tmp_path / "copy"
    for name in ("Raw", "raw"):
        (tree / name).mkdir(parents=True)
        (tree / name / f"file-of-{name}").write_text(name)
    run_copy(tree / "Raw", copy / "raw")  # As exFAT shows the copy of Raw.
    expect_failure("refusing to merge", "copy", tree, copy)
    assert not (copy / "raw" / "file-of-raw").exists()


@pytest.mark.parametrize("is_foreign", [False, True])
def test_interrupted_copy_with_another_inode_number(tmp_path, is_foreign):
    path, copy = tmp_path / "line", tmp_path / "copy"
    path.write_bytes(os.urandom(8 * MIB))
    with start_copy(path, copy, "--bandwidth", "1MB"):
        wait_until(lambda: copy.exists() and copy.stat().st_size > 0)
    shutil.copy(copy, tmp_path / "renumbered")
    (tmp_path / "renumbered").rename(copy)
    if is_foreign:
        copy.write_bytes(b"a foreign file")
        expect_failure("has changed since", "copy", path, copy)
    else:
        assert run_copy(path, copy)["sent_bytes"] < 8 * MIB
    assert copy.read_bytes() == (b"a foreign file" if is_foreign else path.read_bytes())
