"""Checks that a cluster's fixture fails after a crash that logs nothing."""

import os
import signal

import pytest
from conftest import manage_cluster
from local_cluster import is_running, wait_until


def crash_node(cluster, node):
    process_id = cluster.get_process_id(node)
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not is_running(process_id))


def test_only_unannounced_exits_fail_the_fixture(tmp_path):
    with (
        pytest.raises(AssertionError, match="no test has provoked") as failure,
        manage_cluster(tmp_path) as cluster,
    ):
        cluster.start("--servers", 3)
        crash_node(cluster, "manager-1")
        cluster.start()
        cluster.kill_nodes("server-1", "server-2")
        cluster.start_node("server-1")
        crash_node(cluster, "server-1")
    nodes = cluster.list_nodes()
    exited_nodes = [node for node in nodes if f"{node}: the process has" in str(failure.value)]
    assert exited_nodes == ["manager-1", "server-1"]
