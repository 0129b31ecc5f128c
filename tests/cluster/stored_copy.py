#!/usr/bin/env python3
"""Archives of a local copy, which later versions must keep verifying, resuming and restoring.

Run `sudo tests/cluster/stored_copy.py tests/cluster/stored_copies/VERSION.tar.xz` for each release
that changes the format of copies. Never regenerate an existing archive. SEAMFS_BUILD_DIRECTORY must
be a build of the release's commit.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import RECORD_SIZE, SEAMFS, LocalCluster, run_seamfs, wait_until

SOURCE_PATH = "/stored-copy"
SURVEY_RECORDS = (0, 1, 3)
INTERRUPTED_BYTES = bytes(range(256)) * (16 << 10)


def fill_source(client_file, directory):
    (directory / "day").mkdir(parents=True)
    with (directory / "day" / "line").open("wb", buffering=0) as file:
        for index in SURVEY_RECORDS:
            os.pwrite(file.fileno(), bytes([index]) * RECORD_SIZE, index * RECORD_SIZE)
    os.setxattr(directory / "day" / "line", "user.crew", b"7")
    os.chown(directory / "day" / "line", 1234, 4321)
    run_seamfs("seal", client_file, f"{SOURCE_PATH}/day/line")
    run_seamfs("protect", client_file, f"{SOURCE_PATH}/day", "--write-once")
    (directory / "link").symlink_to("day/line")
    (directory / "log").write_bytes(b"first entry")


def create_archive(archive_path, directory):
    """The archive has the copy "finished", and "interrupted" with a partial file more."""
    cluster = LocalCluster(directory / "cluster")
    try:
        cluster.start("--servers", 4)
        source = cluster.mount() / SOURCE_PATH[1:]
        location = f"{cluster.client_file}:{SOURCE_PATH}"
        fill_source(cluster.client_file, source)
        run_seamfs("copy", location, directory / "finished")
        (source / "log").write_bytes(b"second")
        for name in ("finished", "interrupted"):
            run_seamfs("copy", location, directory / name)
        (source / "partial").write_bytes(INTERRUPTED_BYTES)
        partial = directory / "interrupted" / "partial"
        command = [SEAMFS, "copy", location, partial.parent, "--bandwidth", "1MB"]
        with subprocess.Popen(command) as process:
            wait_until(lambda: partial.exists() and partial.stat().st_size > 0)
            process.kill()
    finally:
        cluster.stop()
    subprocess.run(
        ["tar", "-cJf", archive_path, "-C", directory, "finished", "interrupted"], check=True
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(sys.argv[1], Path(temporary_directory))
