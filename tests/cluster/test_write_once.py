"""Follows the section on write-once files of docs/protection.md."""

import errno
import json
import os
import subprocess

import pytest
import seamfs
from local_cluster import RECORD_SIZE, expect_errno, run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

CONTENT = os.urandom(32 * RECORD_SIZE)


def test_dd_changes_no_saved_byte_and_is_audited(cluster, directories):
    name = f"{directories[0].name}/line.sgy"
    paths = [directory / "line.sgy" for directory in directories]
    run_seamfs("protect", cluster.client_file, directories[0].name, "--write-once")
    paths[0].write_bytes(CONTENT)
    assert run_seamfs("protection", cluster.client_file, name).stdout.startswith("write-once")

    command = ["dd", "if=/dev/zero", f"of={paths[1]}", "bs=1M", "count=1", "conv=notrunc"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode != 0
    assert os.strerror(errno.EPERM) in result.stderr
    assert [path.read_bytes() == CONTENT for path in paths] == [True] * 3
    with paths[2].open("r+b") as file:
        file.write(CONTENT + b"more")
    assert paths[0].read_bytes() == CONTENT + b"more"

    def list_refusals():
        lines = run_seamfs("audit", cluster.admin_file, name, "--json").stdout.splitlines()
        return [event for event in map(json.loads, lines) if event["action"] == "refused-overwrite"]

    assert wait_until(list_refusals)[0]["node_name"] == os.uname().nodename
    run_seamfs("unprotect", cluster.admin_file, name)
    subprocess.run(command, capture_output=True, check=True)


def test_library_rewrites_only_the_header_until_the_seal(cluster, unique_name):
    with seamfs.Client(cluster.client_file) as client:
        client.open(unique_name, "x").close()
        client.setxattr(unique_name, "user.seamfs.survey", b"record_size=47008 header_size=3600")
        client.protect(unique_name, write_once=True)
        assert seamfs.Protection.WRITE_ONCE in client.get_protection(unique_name)
        with client.open(unique_name, "c") as file:
            file.write(CONTENT)
        with client.open(unique_name, "c") as file:
            file.write(bytes(3600))
        with expect_errno(errno.EPERM), client.open(unique_name, "c") as file:
            file.write(bytes(7200))
        client.seal(unique_name)
        with expect_errno(errno.EPERM):
            client.open(unique_name, "c")
        with client.open(unique_name) as file:
            assert file.read() == bytes(3600) + CONTENT[3600:]
