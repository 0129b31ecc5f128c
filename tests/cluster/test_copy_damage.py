"""Damage of a copy costs only the damaged block, and is named in every run."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import RECORD_SIZE, run_seamfs, wait_until
from test_copy import (
    BLOCK_SIZE,
    GIB,
    MIB,
    expect_failure,
    list_written_ranges,
    run_copy,
    seal,
    split_location,
    start_copy,
    write_at,
    write_survey,
)

MANIFEST_DIRECTORY = ".seamfs-copy/files/line"


@pytest.fixture(scope="module")
def fault_library(tmp_path_factory):
    path = tmp_path_factory.mktemp("faults") / "file_faults.so"
    source = Path(__file__).with_name("file_faults.c")
    subprocess.run(["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", path, source], check=True)
    return path


@pytest.fixture
def inject_faults(fault_library):
    @contextlib.contextmanager
    def set_variables(**faults):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(fault_library))
            patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
            for name, value in faults.items():
                patch.setenv(f"FAULT_{name.upper()}", str(value))
            yield

    return set_variables


@pytest.fixture
def location(cluster, directories):
    """The location of `directories`."""
    return f"{cluster.client_file}:/{directories[0].name}"


@pytest.fixture
def survey(directories, location, tmp_path):
    """A sealed file with a hole, of which `tmp_path / "copy"` is a copy."""
    (directories[0] / "source").mkdir()
    path = directories[0] / "source" / "line"
    write_survey(path, 60, missing_records=[30])
    seal(f"{location}/source/line")
    run_copy(f"{location}/source", tmp_path / "copy")
    return path


def flip_bit(path, offset):
    with path.open("rb") as file:
        write_at(path, offset, bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]))


def assert_restored(survey, location, lost_blocks):
    """Compares the bytes and the holes of "restored/line" with `survey` less `lost_blocks`."""
    expected_data = bytearray(survey.read_bytes())
    expected_ranges = list_written_ranges(f"{location}/source/line")
    for index in lost_blocks:
        begin, end = index * BLOCK_SIZE, (index + 1) * BLOCK_SIZE
        expected_data[begin:end] = bytes(BLOCK_SIZE)
        parts = [((low, min(high, begin)), (max(low, end), high)) for low, high in expected_ranges]
        expected_ranges = [part for pair in parts for part in pair if part[0] < part[1]]
    assert (survey.parents[1] / "restored" / "line").read_bytes() == expected_data
    assert list_written_ranges(f"{location}/restored/line") == expected_ranges


def is_sealed(location):
    return "unsealed" not in run_seamfs("protection", *split_location(location)).stdout


@pytest.mark.parametrize("offset", [MIB, 30 * RECORD_SIZE + 512], ids=["record", "hole"])
def test_unreadable_sector_costs_one_block(survey, location, tmp_path, inject_faults, offset):
    copy, block = tmp_path / "copy", offset // BLOCK_SIZE
    detail = f"offset={block * BLOCK_SIZE} length={BLOCK_SIZE}"
    salvage = ("copy", copy, f"{location}/restored", "--salvage")
    with inject_faults(inode=(copy / "line").stat().st_ino, offset=offset):
        expect_failure(f"{detail}: records", "verify", copy, exit_status=2)
        expect_failure(f"unreadable {detail}", "copy", copy, f"{location}/refused")
        expect_failure(f"unreadable {detail} becomes a hole", *salvage, exit_status=2)
    assert_restored(survey, location, [block])
    # The sector is readable at the next attempt.
    run_seamfs(*salvage)
    assert_restored(survey, location, [])
    assert is_sealed(f"{location}/restored/line")
    run_seamfs("verify", f"{location}/restored")
    with inject_faults(inode=(copy / "line").stat().st_ino, offset=offset):
        assert run_copy(f"{location}/source", copy, "--repair")["sent_bytes"] == BLOCK_SIZE
    run_seamfs("verify", copy)


def test_every_salvage_names_the_damage(survey, location, tmp_path):
    flip_bit(tmp_path / "copy" / "line", MIB)
    salvage = ("copy", tmp_path / "copy", f"{location}/restored", "--salvage")
    for _ in range(2):
        expect_failure(f"damaged offset={MIB} ", *salvage, exit_status=2)
        assert_restored(survey, location, [MIB // BLOCK_SIZE])
        assert not is_sealed(f"{location}/restored/line")
        expect_failure("was salvaged", "verify", f"{location}/restored", exit_status=2)


def test_further_damage_costs_no_salvaged_block(survey, location, tmp_path):
    salvage = ("copy", tmp_path / "copy", f"{location}/restored", "--salvage")
    for offset in (2 * MIB, MIB):
        flip_bit(tmp_path / "copy" / "line", offset)
        expect_failure(f"damaged offset={offset} ", *salvage, exit_status=2)
        assert_restored(survey, location, [2 * MIB // BLOCK_SIZE])


def test_repeated_salvage_reads_only_damaged_segments(tmp_path):
    for offset in (0, GIB):
        write_at(tmp_path / "line", offset, b"record")
    run_copy(tmp_path / "line", tmp_path / "copy")
    flip_bit(tmp_path / "copy", GIB)
    salvage = ("copy", tmp_path / "copy", tmp_path / "restored", "--salvage", "--json")
    expect_failure("becomes a hole", *salvage, exit_status=2)
    result = expect_failure("becomes a hole", *salvage, exit_status=2)
    assert json.loads(result.stdout)["read_bytes"] == len(b"record")


@pytest.mark.parametrize(
    ("name", "marker", "lost_blocks"),
    [
        (f"{MANIFEST_DIRECTORY}/segment-0.json", b'"token":"', []),
        (f"{MANIFEST_DIRECTORY}/segment-0.json", b'"xxh3":["', []),
        (f"{MANIFEST_DIRECTORY}/segment-0.json", b'"written":[[0,', [5]),
        (f"{MANIFEST_DIRECTORY}/manifest.json", b'"size":', []),
        (f"{MANIFEST_DIRECTORY}/manifest.json", None, []),
        (".seamfs-copy/directory.json", b'"mode":', []),
    ],
)
def test_damaged_manifest_is_salvaged_and_repaired(
    survey, location, tmp_path, inject_faults, name, marker, lost_blocks
):
    copy = tmp_path / "copy"
    faults = {} if marker else {"inode": (copy / name).stat().st_ino, "offset": 0}
    if marker:
        flip_bit(copy / name, (copy / name).read_bytes().index(marker) + len(marker))
    with inject_faults(**faults):
        expect_failure("NOT VERIFIED", "verify", copy, exit_status=2)
        for _ in range(2):
            expect_failure(name, "copy", copy, f"{location}/restored", "--salvage", exit_status=2)
    assert_restored(survey, location, lost_blocks)
    with inject_faults(**faults):
        assert run_copy(f"{location}/source", copy, "--repair")["sent_bytes"] == 0
    run_seamfs("verify", copy)
    run_copy(copy, f"{location}/repaired")
    assert is_sealed(f"{location}/repaired/line")


def test_digest_confirms_a_segment_without_its_record(tmp_path):
    (tmp_path / "source").write_bytes(data := os.urandom(MIB) + bytes(MIB))
    run_copy(tmp_path / "source", tmp_path / "line")
    (tmp_path / MANIFEST_DIRECTORY / "segment-0.json").unlink()
    salvage = ("copy", tmp_path / "line", tmp_path / "restored", "--salvage")
    expect_failure("segment-0.json", *salvage, exit_status=2)
    assert (tmp_path / "restored").read_bytes() == data


def test_repair_of_a_manifest_refuses_another_source(survey, tmp_path):
    flip_bit(tmp_path / "copy" / MANIFEST_DIRECTORY / "manifest.json", 60)
    (tmp_path / "other").write_bytes(b"other")
    expect_failure("another source", "copy", tmp_path / "other", tmp_path / "copy/line", "--repair")
    assert (tmp_path / "copy" / "line").read_bytes() == survey.read_bytes()


def test_manifest_of_a_deleted_partial_copy_is_ignored(directories, location, tmp_path):
    path = directories[0] / "line"
    (tmp_path / "line").write_bytes(os.urandom(8 * MIB))
    with start_copy(tmp_path / "line", location, "--bandwidth", "100KB"):
        wait_until(lambda: path.exists() and path.stat().st_size > 0)
    path.unlink()
    path.write_bytes(b"new survey")
    run_copy(f"{location}/line", tmp_path / "archive")
    assert (tmp_path / "archive").read_bytes() == b"new survey"


def test_refused_overwrite_keeps_no_bytes(directories, location, tmp_path):
    run_seamfs("protect", *split_location(location), "--write-once")
    (tmp_path / "line").write_bytes(b"record")
    run_copy(tmp_path / "line", location)
    write_at(tmp_path / "line", 0, b"R")
    result = run_seamfs("copy", tmp_path / "line", location, "--json", check=False)
    assert (result.returncode, json.loads(result.stdout)["replaced_bytes"]) == (1, 0)
    assert "write-once" in result.stderr
    assert not (directories[0] / MANIFEST_DIRECTORY / "replaced").exists()


def test_destination_that_refuses_modes(tmp_path, inject_faults):
    (tmp_path / "line").write_bytes(b"record")
    with inject_faults(chmod=1):
        run_copy(tmp_path / "line", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == b"record"


def test_error_at_the_close_of_the_output_is_a_failure(tmp_path, inject_faults):
    (tmp_path / "line").write_bytes(b"record")
    with inject_faults(close=1):
        expect_failure("cannot write the output", "copy", tmp_path / "line", "-")
