"""Five managers on the real etcd, and "Add managers" in docs/operations.md."""

import json
import re
import shutil
import subprocess

import pytest
from local_cluster import SEAMFS, kill_while_replicated, pause_processes, run_seamfs, wait_until
from test_configuration import assert_one_line_error
from test_metadata_recovery import (
    count_log_messages,
    delete_etcd_directories,
    read_file,
    run_recovery,
    wait_for_backup,
    write_file,
)

pytestmark = pytest.mark.loads_library
SURVEY = ("--file", "/survey", "--writers", 4, "--duration", 10, "--json")


def list_control_nodes(indexes):
    return [f"{kind}-{index}" for kind in ("manager", "etcd") for index in indexes]


def wait_for_members(cluster, missing_indexes=()):
    """Waits until a manager leads, and status names exactly these etcd members as not serving."""

    def is_reported():
        output = run_seamfs("status", cluster.client_file, check=False).stdout
        indexes = set(map(int, re.findall(r"etcd-(\d) \(", output)))
        return " leads" in output and indexes == set(missing_indexes)

    wait_until(is_reported)


def wait_for_leader(cluster):
    """Returns the index of the leading manager. Without one, status has no output."""
    command = ("status", cluster.client_file, "--json")
    output = wait_until(lambda: run_seamfs(*command, check=False).stdout)
    return json.loads(output)["leading_manager"]


def count_catch_ups(cluster, index):
    return count_log_messages(cluster, f"manager-{index}", "has caught up")


def restart_manager(cluster, index):
    cluster.kill_nodes(*list_control_nodes([index]))
    old_count = count_catch_ups(cluster, index)
    cluster.start_node(f"manager-{index}")
    wait_until(lambda: count_catch_ups(cluster, index) > old_count)


def check_service_without_two_original_managers(cluster):
    cluster.kill_nodes(*list_control_nodes([0, 1]))
    wait_for_members(cluster, [0, 1])
    write_file(cluster, "/after", b"after")
    assert read_file(cluster, "/before") == b"before"


def test_survey_continues_without_two_managers_and_a_server(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 4, "--managers", 5)
    wait_for_members(cluster)
    saved_log = tmp_path / "saved"
    command = ["bench", "survey", cluster.client_file, *SURVEY, "--saved-log", saved_log]
    writer_options = ["--readers", 2, "--rate", "4MB", "--fsync-interval", 4, "--timeout", 300]
    with subprocess.Popen(
        [SEAMFS, *map(str, command + writer_options), "--keep"], stdout=subprocess.PIPE
    ) as survey:
        try:
            wait_until(lambda: saved_log.exists() and any(map(int, saved_log.read_text().split())))
            leader = wait_for_leader(cluster)
            lost_indexes = [leader, (leader + 1) % 5]
            cluster.kill_nodes(*list_control_nodes(lost_indexes), "server-0")
            report = json.loads(survey.communicate(timeout=300)[0])
        finally:
            survey.terminate()
    assert (report["wrong_bytes"], report["errors"], survey.returncode) == (0, 0, 0)
    run_seamfs(*command, "--verify")
    wait_until(lambda: cluster.get_status()["servers"][0]["state"] != "up")
    wait_for_members(cluster, lost_indexes)

    # One of them rejoins while the other stays away.
    cluster.start_node(f"manager-{leader}")
    wait_for_members(cluster, lost_indexes[1:])


def test_successor_serves_beside_two_paused_managers(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3, "--managers", 5)
    wait_for_members(cluster)
    nodes = list_control_nodes([0, wait_for_leader(cluster) or 1])
    cluster.allow_failures(*nodes)
    with pause_processes([cluster.get_process_id(node) for node in nodes]):
        write_file(cluster, "/file", b"saved")
        assert read_file(cluster, "/file") == b"saved"


def test_old_and_empty_disks_of_two_managers_lose_nothing(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3, "--managers", 5)
    wait_for_members(cluster)
    cluster.kill_nodes(*list_control_nodes([3, 4]))
    data_directory, old_directory = (
        cluster.directory / "etcd-0" / name for name in ("data", "old")
    )
    cluster.stop()
    shutil.copytree(data_directory, old_directory)
    for node in ("manager-0", "manager-1", "manager-2", "server-0", "server-1", "server-2"):
        cluster.start_node(node)
    wait_for_members(cluster, [3, 4])
    write_file(cluster, "/file", b"saved")
    cluster.stop()

    # Only member 2 still has the file's name. The three others that have a log are a quorum.
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    delete_etcd_directories(cluster, [1])
    cluster.start()
    wait_for_members(cluster)
    assert read_file(cluster, "/file") == b"saved"


def test_recovery_after_three_of_five_disks_are_lost(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3, "--managers", 5)
    wait_for_members(cluster)
    write_file(cluster, "/file", b"saved")
    wait_for_backup(cluster)
    cluster.kill_nodes(*list_control_nodes(range(5)))
    delete_etcd_directories(cluster, [0, 2, 4])
    for index in range(5):
        cluster.start_node(f"manager-{index}")
    run_recovery(cluster)
    wait_for_members(cluster)
    assert read_file(cluster, "/file") == b"saved"


def test_local_cluster_grows_to_five_managers_and_cannot_shrink(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    wait_for_members(cluster)
    write_file(cluster, "/before", b"before")
    spec_path = cluster.directory / "cluster.toml"
    old_spec_path = shutil.copy(spec_path, cluster.directory / "old-spec")
    cluster.start("--managers", 5)
    wait_for_members(cluster)
    check_service_without_two_original_managers(cluster)

    result = run_seamfs("local", "up", cluster.directory, "--managers", 3, check=False)
    assert_one_line_error(result, "has 5 managers")
    result = run_seamfs("init", old_spec_path, cluster.directory, check=False)
    assert_one_line_error(result, "managers cannot be removed")


def test_running_cluster_grows_to_five_managers(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    wait_for_members(cluster)
    write_file(cluster, "/before", b"before")
    with (cluster.directory / "cluster.toml").open("a") as spec:
        for index in (3, 4):
            spec.write(f'[[manager]]\nhost = "127.0.0.1"\netcd_directory = "../etcd-{index}"\n')
            spec.write(f"port = {9000 + 4 * index}\n")  # Below the ports of `seamfs local`.
    run_seamfs("init", cluster.directory / "cluster.toml", cluster.directory)
    for server in ("server-0", "server-1", "server-2"):
        kill_while_replicated(cluster, lambda _status, server=server: [server])
        cluster.start_node(server)
    # The managers may start in any order, so one restarts before the new ones and two after them.
    restart_manager(cluster, 0)
    for index in (3, 4):
        cluster.start_node(f"manager-{index}")
    for index in (1, 2):
        restart_manager(cluster, index)
    wait_for_members(cluster)
    check_service_without_two_original_managers(cluster)
