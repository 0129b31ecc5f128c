"""The copies of earlier releases still verify, resume and restore."""

import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import RECORD_SIZE, run_seamfs
from stored_copy import INTERRUPTED_BYTES, SOURCE_PATH, SURVEY_RECORDS
from test_copy import expect_failure, list_written_ranges, run_copy

ARCHIVES = sorted((Path(__file__).parent / "stored_copies").glob("*.tar.xz"))


@pytest.mark.skipif(os.geteuid() != 0, reason="restoring owners needs root")
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_stored_copy(private_cluster, tmp_path, archive):
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    finished, interrupted = tmp_path / "finished", tmp_path / "interrupted"
    run_seamfs("verify", finished)
    expect_failure("interrupted", "verify", interrupted, exit_status=2)

    private_cluster.start("--servers", 4)
    client_file = private_cluster.client_file
    location, path = f"{client_file}:{SOURCE_PATH}", private_cluster.mount() / SOURCE_PATH[1:]
    run_copy(finished, location)
    run_seamfs("verify", location)
    line = path / "day" / "line"
    assert line.read_bytes() == b"".join(
        bytes([index if index in SURVEY_RECORDS else 0]) * RECORD_SIZE for index in range(4)
    )
    assert list_written_ranges(f"{location}/day/line") == [
        (0, 2 * RECORD_SIZE),
        (3 * RECORD_SIZE, 4 * RECORD_SIZE),
    ]
    assert (line.stat().st_uid, os.getxattr(line, "user.crew")) == (1234, b"7")
    assert " sealed" in run_seamfs("protection", client_file, f"{SOURCE_PATH}/day/line").stdout
    assert "write-once" in run_seamfs("protection", client_file, f"{SOURCE_PATH}/day").stdout
    assert (os.readlink(path / "link"), (path / "log").read_bytes()) == ("day/line", b"second")

    run_copy(finished, tmp_path / "undone", "--undo-since", "2000-01-01T00:00:00Z")
    assert (tmp_path / "undone" / "log").read_bytes() == b"first entry"

    assert run_copy(location, finished)["sent_bytes"] == 0
    (path / "partial").write_bytes(INTERRUPTED_BYTES)
    assert run_copy(location, interrupted)["sent_bytes"] < len(INTERRUPTED_BYTES)
    assert (interrupted / "partial").read_bytes() == INTERRUPTED_BYTES
    for copy in (finished, interrupted):
        run_seamfs("verify", copy)
