"""Faults between two holes that one piece of an append fills."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from test_mount_page_races import HoldPoints

MIB = 1 << 20
RECORDED_TRUNCATE_COUNT = 128


def restart_servers(cluster, _descriptor):
    servers = [node for node in cluster.list_nodes() if node.startswith("server")]
    cluster.kill_nodes(*servers)
    for server in servers:
        cluster.start_node(server)


def overflow_truncate_record(_cluster, descriptor):
    """The appender can then no longer rule out that a truncate has cut its earlier bytes."""
    for index in range(RECORDED_TRUNCATE_COUNT + 1):
        os.ftruncate(descriptor, 2 * MIB + index)


@pytest.mark.parametrize(
    ("inject_fault", "expected_count"),
    [(restart_servers, 2 * MIB), (overflow_truncate_record, MIB + 105)],
)
def test_count_includes_every_saved_byte(
    private_cluster, tmp_path, monkeypatch, inject_fault, expected_count
):
    private_cluster.start("--servers", 3)
    other_path = private_cluster.mount() / "file"
    monkeypatch.setenv("SEAMFS_HOLD_DIRECTORY", str(tmp_path))
    hold_points = HoldPoints(tmp_path)
    with contextlib.ExitStack() as stack:
        appender = stack.enter_context(open(private_cluster.mount() / "file", "ab", buffering=0))
        other = stack.enter_context(open(other_path, "r+b", buffering=0)).fileno()
        pool = stack.enter_context(ThreadPoolExecutor(1))
        stack.callback(hold_points.release_all)
        result = hold_points.start_call("write", pool, appender.write, b"x" * 2 * MIB)
        os.pwritev(other, [b"o" * 5], MIB + 100, os.RWF_DSYNC)
        (tmp_path / "append_hole").touch()
        hold_points.release("write")
        wait_until((tmp_path / "append_hole.held").exists)
        inject_fault(private_cluster, other)
        hold_points.release("append_hole")
        assert result.result() == expected_count
    expected = (b"x" * (MIB + 100) + b"o" * 5).ljust(expected_count, b"x")
    assert hash(other_path.read_bytes().rstrip(b"\0")) == hash(expected)
