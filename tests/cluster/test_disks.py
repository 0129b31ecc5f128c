"""Servers with several disks, on real processes."""

import concurrent.futures
import re
import shutil
import tomllib

import pytest
from local_cluster import kill_while_replicated, run_seamfs, wait_until
from test_operations import fetch_metrics, run_survey

pytestmark = pytest.mark.real_disk
KEPT_SURVEY = ("--file", "/kept", "--writers", 12, "--bytes", "100MB")


def list_disks(cluster, server_id):
    return cluster.get_status()["servers"][server_id]["disks"]


def list_disk_states(cluster, server_id):
    return [disk["state"] for disk in list_disks(cluster, server_id)]


def expect_disk_states(cluster, server_id, expected_states):
    failures = [disk["failure"] for disk in list_disks(cluster, server_id)]
    assert list(map(bool, failures)) == [state != "up" for state in expected_states], failures
    wait_until(lambda: list_disk_states(cluster, server_id) == expected_states)


def wait_until_settled(cluster):
    def is_settled():
        status = cluster.get_status()
        return status["serving"] and status["fully_replicated"] and status["moving_groups"] == 0

    wait_until(is_settled)


def read_disk_index(directory):
    return tomllib.loads((directory / "identity.toml").read_text())["disk_index"]


def test_survey_survives_the_loss_of_one_of_four_disks(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3, "--disks", 4)
    run_survey(cluster, *KEPT_SURVEY, "--keep")
    process_id = cluster.get_process_id("server-1")
    lost_directory = cluster.directory / "server-1" / "data-2"

    # The store notices the loss when it next creates a file.
    def run_surveys():
        for _ in range(10):
            run_survey(cluster, "--writers", 12, "--bytes", "300MB", "--rate", "100MB")
            if list_disks(cluster, 1)[2]["failure"]:
                return

    cluster.allow_failures("server-1")
    stored_bytes = list_disks(cluster, 1)[2]["statistics"]["stored_bytes"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        surveys = executor.submit(run_surveys)
        wait_until(lambda: list_disks(cluster, 1)[2]["statistics"]["stored_bytes"] > stored_bytes)
        shutil.rmtree(lost_directory.rename(cluster.directory / "lost"), ignore_errors=True)
        lost_directory.touch()
        surveys.result()

    expect_disk_states(cluster, 1, ["up", "up", "down", "up"])
    status = run_seamfs("status", cluster.client_file, check=False).stdout
    assert re.search(r'Problem: server-1 .* disk ".*/data-2" has failed', status), status
    assert re.search(
        r'seamfs_disk_is_failed{directory=".*/data-2"} 1', fetch_metrics(cluster, "server-1")
    )

    run_seamfs("remove-server", cluster.admin_file, 1)
    wait_until_settled(cluster)
    expect_disk_states(cluster, 1, ["up", "up", "out", "up"])
    assert cluster.get_process_id("server-1") == process_id
    assert cluster.get_status()["servers"][1]["incarnation"] == 1

    # The server also starts without the disk, and its other disks hold the rebuilt replicas.
    kill_while_replicated(cluster, lambda _status: ("server-0", "server-1"))
    cluster.start_node("server-1")
    run_survey(cluster, *KEPT_SURVEY, "--verify")
    assert any('data-2" has failed' in warning for warning in cluster.get_status()["warnings"])


def test_disks_are_added_reordered_replaced_and_removed(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3, "--disks", 2)
    run_survey(cluster, *KEPT_SURVEY, "--keep")
    server_directory = cluster.directory / "server-0"

    cluster.kill_nodes("server-0")
    names = ["data-new", "data-1", "data"]
    cluster.set_data_directories(0, names)
    shutil.rmtree(server_directory / "data-1")
    cluster.start()
    wait_until(
        lambda: (
            [disk["statistics"]["stored_bytes"] > 0 for disk in list_disks(cluster, 0)]
            == [True] * 3
        )
    )
    wait_until_settled(cluster)
    assert [read_disk_index(server_directory / name) for name in names] == [2, 1, 0]

    cluster.kill_nodes("server-0")
    node_file = server_directory / "node.toml"
    setting = 'data_directories = ["data-new", "data-1"]'
    node_file.write_text(re.sub(r"data_directories = \[[^]]*]", setting, node_file.read_text()))
    cluster.start_node("server-0")
    wait_until(lambda: list_disk_states(cluster, 0) == ["down", "up", "up"])
    run_seamfs("remove-server", cluster.admin_file, 0)
    wait_until_settled(cluster)
    wait_until(lambda: not list_disks(cluster, 0)[0]["failure"])
    cluster.kill_nodes("server-1")
    run_survey(cluster, *KEPT_SURVEY, "--verify")


def test_disk_of_another_server_leaves_the_own_disk_running(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3, "--disks", 2)
    cluster.stop()
    spare = cluster.directory / "server-0" / "data"
    shutil.rmtree(spare)
    spare.mkdir()
    shutil.copy(cluster.directory / "server-1" / "data-1" / "identity.toml", spare)
    expect_refusal_of_first_disk(cluster, "belongs to server 1")


def expect_refusal_of_first_disk(cluster, reason):
    """Starts the stopped cluster. Server 0 must refuse its first disk and run its second."""
    for node_file in sorted(cluster.directory.glob("*/node.toml")):
        cluster.start_node(node_file.parent.name)
    wait_until(lambda: reason in run_seamfs("status", cluster.client_file, check=False).stdout)
    wait_until(lambda: list_disk_states(cluster, 0) == ["down", "up"])
