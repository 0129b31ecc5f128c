"""Copies stay usable after renames, restores, upgrades and damage of their documents."""

# The fixtures are imported.
# ruff: noqa: F401, F811

import ctypes
import json
import os
import shutil
import subprocess

import pytest
from known_issues import expect_known_issue, needs_root, require_condition
from local_cluster import SEAMFS, run_seamfs, wait_until
from test_copy import (
    BLOCK_SIZE,
    MIB,
    Directory,
    destination,
    expect_failure,
    get_current_time,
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
)
from test_copy_damage import MANIFEST_DIRECTORY, flip_bit


def test_follower_finishes_a_file_that_is_renamed_after_an_overwrite(source, tmp_path):
    copy = Directory(tmp_path / "copy", tmp_path / "copy")
    source.write("line.part", b"header, records")
    with start_copy(source.location, copy.location, "--follow") as follower:
        wait_until(lambda: copy.read_manifest("line.part").get("state") == "complete")
        write_at(source.path / "line.part", 0, b"HEADER")
        wait_until(lambda: copy.read("line.part") == b"HEADER, records")
        (source.path / "line.part").rename(source.path / "line")
        follower.terminate()
        assert follower.wait() == 0
    run_seamfs("verify", copy.location)


def test_restored_tree_without_one_file_continues_its_copy(source, tmp_path):
    source.write("line", b"record")
    source.write("scratch", b"scratch")
    run_copy(source.location, tmp_path / "copy")
    shutil.rmtree(source.path)
    run_copy(tmp_path / "copy", source.location)
    wait_until((source.path / "scratch").exists)
    source.delete("scratch")
    run_copy(source.location, tmp_path / "copy")
    run_seamfs("protect", *split_location(source.location))
    source.write("next", b"next record")
    run_copy(source.location, tmp_path / "copy")
    assert (tmp_path / "copy/next").read_bytes() == b"next record"


@needs_root
def test_new_reader_of_a_restored_tree_copies_it(source, restored, tmp_path):
    source.write("line", b"record")
    (source.path / "line").chmod(0o600)
    source.path.chmod(0o700)
    for path in (source.path, source.path / "line"):
        os.chown(path, 1234, 1000)
    run_copy(source.location, restored.location)
    (restored.path / "line").chmod(0o644)
    restored.path.chmod(0o755)
    command = ["unshare", "--map-user=1000", "--map-group=1000", SEAMFS, "copy"]
    subprocess.run([*command, restored.location, tmp_path / "copy"], check=True)
    assert (tmp_path / "copy/line").read_bytes() == b"record"


def test_damaged_state_is_salvaged_by_an_undo(tmp_path):
    path, copy = tmp_path / "source", tmp_path / "line"
    for data in (b"first ", b"second"):
        path.write_bytes(data)
        run_copy(path, copy)
    (state_path,) = (tmp_path / MANIFEST_DIRECTORY / "replaced").glob("state_*")
    flip_bit(state_path, 30)
    arguments = ("copy", copy, tmp_path / "restored", "--undo-since", get_current_time())
    path.write_bytes(b"third ")
    run_copy(path, copy)
    expect_failure(state_path.name, *arguments)
    for _ in range(2):
        expect_failure(state_path.name, *arguments, "--salvage", exit_status=2)
        assert (tmp_path / "restored").read_bytes() == b"second"


def test_equal_inode_number_in_another_cluster(private_cluster, tmp_path):
    inode_numbers = set()
    for data in (b"first boat", b"other boat"):
        private_cluster.start("--servers", 3)
        path = private_cluster.mount() / "line"
        path.write_bytes(data)
        inode_numbers.add(path.stat().st_ino)
        if data == b"first boat":
            run_copy(path, tmp_path / "line")
            private_cluster.stop()
            private_cluster.remove_data()
    assert len(inode_numbers) == 1
    expect_failure("another file", "copy", path, tmp_path / "line")
    other_path = private_cluster.mount() / "line"
    expect_failure("which is a copy of", "copy", other_path, tmp_path / "line")
    assert (tmp_path / "line").read_bytes() == b"first boat"


def test_another_mount_of_one_cluster_continues_a_copy(source, mounts, tmp_path):
    other_path = mounts[1] / source.path.name
    source.write("line", b"first boat")
    run_copy(source.path, tmp_path / "copy")
    write_at(other_path / "line", 0, b"FIRST")
    run_copy(other_path, tmp_path / "copy")
    assert (tmp_path / "copy/line").read_bytes() == b"FIRST boat"


def test_copy_that_a_release_made_through_a_mount_continues(source, tmp_path):
    source.write("line", b"record")
    run_copy(source.path / "line", tmp_path / "line")
    identity = f"{(source.path / 'line').stat().st_ino}-0"
    edit_manifest(
        tmp_path / MANIFEST_DIRECTORY / "manifest.json",
        lambda body: body.update(source_identity=identity),
    )
    write_at(source.path / "line", 0, b"RECORD")
    run_copy(source.path / "line", tmp_path / "line")
    assert (tmp_path / "line").read_bytes() == b"RECORD"


@pytest.mark.parametrize("is_same_file", [False, True])
def test_copy_that_a_release_made_through_another_mount(source, mounts, tmp_path, is_same_file):
    """Its inode number may be that of another cluster's file, so the bytes decide."""
    other_path = mounts[1] / source.path.name / "line"
    source.write("line", b"first boat")
    run_copy(source.path / "line", tmp_path / "line")
    identity = f"{other_path.stat().st_ino}-0"
    edit_manifest(
        tmp_path / MANIFEST_DIRECTORY / "manifest.json",
        lambda body: body.update(source_identity=identity),
    )
    if is_same_file:
        write_at(other_path, 10, b" again")
        run_copy(other_path, tmp_path / "line")
        assert (tmp_path / "line").read_bytes() == b"first boat again"
    else:
        write_at(other_path, 0, b"other")
        expect_failure("which is a copy of", "copy", other_path, tmp_path / "line")
        assert (tmp_path / "line").read_bytes() == b"first boat"


@pytest.mark.parametrize("change", ["delete", "rename", "reuse"])
def test_history_follows_a_hard_link(source, restored, tmp_path, change):
    """The copy has the name "a", and "c" is a link that the source deletes."""
    source.write("a", bytes(2 * BLOCK_SIZE))
    for name in "bc":
        os.link(source.path / "a", source.path / name)
    restored.path.mkdir()
    run_seamfs("protect", *split_location(restored.location))
    run_copy(source.location, restored.location)
    start_time = get_current_time()
    write_at(source.path / "b", 0, b"first mistake")
    run_copy(source.location, restored.location)
    source.delete("c")
    if change == "rename":
        (source.path / "a").rename(source.path / "a2")
    else:
        source.delete("a")
    if change == "reuse":
        source.write("a", b"another file")
    write_at(source.path / "b", BLOCK_SIZE, b"second mistake")
    run_copy(source.location, restored.location)
    assert restored.read("b") == source.read("b")
    run_seamfs("verify", restored.location)
    run_copy(restored.location, tmp_path / "undone", "--undo-since", start_time)
    expected = dict.fromkeys("abc", bytes(2 * BLOCK_SIZE))
    if change == "reuse":
        expected["a"] = b"another file"
    for name, data in expected.items():
        assert (tmp_path / "undone" / name).read_bytes() == data, name


def edit_manifest(path, edit_body):
    library = ctypes.CDLL("libxxhash.so.0")
    library.XXH3_64bits.restype = ctypes.c_uint64
    document = json.loads(path.read_text().splitlines()[0])
    edit_body(document["body"])
    body = json.dumps(document["body"], separators=(",", ":")).encode()
    document["xxh3"] = f"{library.XXH3_64bits(body, ctypes.c_size_t(len(body))):016x}"
    path.write_text(json.dumps(document, separators=(",", ":")) + "\n")


@needs_root
def test_sealed_copy_of_a_release_may_lack_a_trusted_attribute(cluster, source, restored):
    source.write("line", b"record")
    seal(source / "line")
    run_copy(source.location, restored.location)
    run_seamfs("unseal", cluster.admin_file, split_location(source / "line")[1])
    os.setxattr(source.path / "line", "trusted.crew", b"7")
    seal(source / "line")
    expect_failure("trusted.crew", "copy", source.location, restored.location)
    edit_manifest(
        restored.path / MANIFEST_DIRECTORY / "manifest.json",
        lambda body: body.pop("applied_attributes"),
    )
    for _ in range(2):
        assert "trusted.crew" in run_seamfs("copy", source.location, restored.location).stderr
    run_seamfs("verify", restored.location)
    run_seamfs("unseal", cluster.admin_file, split_location(restored / "line")[1])
    run_copy(source.location, restored.location)
    assert os.getxattr(restored.path / "line", "trusted.crew") == b"7"


@pytest.mark.parametrize("destination", ["s3"], indirect=True)
@pytest.mark.parametrize("has_old_object", [False, True])
def test_unassembled_copy_with_a_damaged_record_is_salvaged(destination, tmp_path, has_old_object):
    path = tmp_path / "source/line"
    path.parent.mkdir()
    path.write_bytes(os.urandom(17 * MIB))
    if has_old_object:
        run_copy(path.parent, destination.location)
    # Each follower stages another version of the last piece.
    for data in (b"first", b"other", b"third"):
        write_at(path, 16 * MIB, data)
        with start_copy(path.parent, destination.location, "--follow") as follower:
            token = destination.read_manifest("line").get("token", "")
            wait_until(lambda old=token: destination.read_manifest("line").get("token", "") != old)
            follower.terminate()
            assert follower.wait() == 0
    name = f"{MANIFEST_DIRECTORY}/segment-0.json"
    destination.write(name, destination.read(name).replace(b'"token"', b'"tokem"'))
    arguments = ("copy", destination.location, tmp_path / "restored", "--salvage")
    expect_failure("segment-0.json", *arguments, exit_status=2)
    assert (tmp_path / "restored/line").read_bytes() == path.read_bytes()


def test_record_of_a_sealed_copy_is_repaired(source, restored):
    source.write("line", b"record")
    seal(source / "line")
    run_copy(source.location, restored.location)
    for path in (restored.path / MANIFEST_DIRECTORY).glob("segment-0.json*"):
        flip_bit(path, 30)
    assert run_copy(source.location, restored.location, "--repair")["sent_bytes"] == 0
    run_seamfs("verify", restored.location)


def is_sealed(location):
    return "unsealed" not in run_seamfs("protection", *split_location(location)).stdout


def test_copy_into_a_mount_fails_without_the_seal(source, restored):
    source.write("line", b"record")
    seal(source / "line")
    expect_failure(
        "it lacks its seal, which a mount cannot set", "copy", source.location, restored.path
    )
    assert restored.read("line") == b"record"
    expect_failure("unfinished", "verify", restored.path, exit_status=2)
    run_copy(source.location, restored.location)
    assert is_sealed(restored / "line")
    run_copy(source.location, restored.path)
    run_seamfs("verify", restored.path)


def test_copy_into_a_mount_fails_without_the_protection_of_a_directory(source, restored):
    run_seamfs("protect", *split_location(source.location))
    expect_failure("it lacks its protection", "copy", source.location, restored.path)
    run_copy(source.location, restored.location)
    run_seamfs("verify", restored.path)


def test_verification_through_a_mount_finds_a_lifted_seal(cluster, source, restored):
    source.write("line", b"record")
    seal(source / "line")
    run_copy(source.location, restored.location)
    run_seamfs("unseal", cluster.admin_file, split_location(restored / "line")[1])
    expect_failure("it lacks its seal", "verify", restored.path, exit_status=2)


def test_source_in_a_mount_keeps_its_seal(source, restored, tmp_path):
    source.write("line", b"record")
    seal(source / "line")
    run_copy(source.path, tmp_path / "copy")
    run_copy(tmp_path / "copy", restored.location)
    assert is_sealed(restored / "line")


@expect_known_issue("docs/known-issues.md, Copies")
def test_restored_source_in_a_mount_keeps_its_later_seal(source, restored, tmp_path):
    (tmp_path / "line").write_bytes(b"record")
    run_copy(tmp_path / "line", source / "line")
    seal(source / "line")
    run_copy(source.path, tmp_path / "copy")
    run_copy(tmp_path / "copy", restored.location)
    require_condition(is_sealed(restored / "line"), "the exit status is 0, and the seal is lost")
