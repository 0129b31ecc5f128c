"""Commands of the operator fail or wait while the cluster cannot prove their result."""

import contextlib
import errno
import shutil
import subprocess

import pytest
import seamfs
from local_cluster import MANAGERS, SEAMFS, expect_errno, run_seamfs, wait_until

SERVERS = ("server-0", "server-1", "server-2")
CONTROL_NODES = (*MANAGERS, "etcd-0", "etcd-1", "etcd-2")
CONTENT = bytes(range(256)) * 400


@pytest.fixture
def running_cluster(private_cluster):
    private_cluster.start("--servers", 3)
    private_cluster.wait_until_healthy()
    return private_cluster


def delete_data(cluster, *nodes):
    for node in nodes:
        shutil.rmtree(cluster.directory / node / "data")


def start_nodes(cluster, *nodes):
    for node in nodes:
        cluster.start_node(node)


def test_backup_of_a_lost_store_keeps_the_previous_file(running_cluster, tmp_path):
    cluster = running_cluster
    path = tmp_path / "backup"
    run_seamfs("backup", cluster.admin_file, path)
    expected_bytes = path.read_bytes()
    cluster.kill_nodes(*CONTROL_NODES, *SERVERS)
    delete_data(cluster, "etcd-0", "etcd-1", "etcd-2", "server-0")
    start_nodes(cluster, *MANAGERS, "server-0")
    wait_until(lambda: "no groups" in run_seamfs("status", cluster.admin_file, check=False).stdout)
    result = run_seamfs("backup", cluster.admin_file, path, check=False)
    assert result.returncode == 1 and "no groups" in result.stderr
    assert path.read_bytes() == expected_bytes


def test_dry_run_waits_until_the_groups_are_assessed(running_cluster):
    cluster = running_cluster
    cluster.kill_nodes(*SERVERS)
    delete_data(cluster, *SERVERS)
    wait_until(lambda: not cluster.is_healthy())
    command = [SEAMFS, "accept-loss", cluster.admin_file, "--dry-run"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as preview:
        with contextlib.suppress(subprocess.TimeoutExpired):
            preview.wait(1)
        start_nodes(cluster, *SERVERS)
        output = preview.communicate()[0]
    assert "No group waits" not in output
    assert preview.returncode == 1 or "Groups" in output


def test_accept_loss_is_not_sent_to_a_second_leader(running_cluster):
    cluster = running_cluster
    # After a restart without servers, a leader holds all requests.
    cluster.kill_nodes(*CONTROL_NODES, *SERVERS)
    start_nodes(cluster, *MANAGERS)

    def is_interruption_reported():
        wait_until(lambda: run_seamfs("status", cluster.admin_file, check=False).stdout)
        command = [SEAMFS, "accept-loss", cluster.admin_file]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(1)
            cluster.kill_nodes(*CONTROL_NODES)
            start_nodes(cluster, *MANAGERS)
            return "the loss may have been accepted" in process.communicate()[1]

    # A slow process may send its request only after the restart.
    wait_until(is_interruption_reported, timeout=60)


@pytest.mark.loads_library
def test_repaired_file_can_be_sealed_and_an_outdated_one_cannot(running_cluster):
    cluster = running_cluster

    def save_content(mode):
        with seamfs.Client(cluster.client_file) as client, client.open("survey", mode) as file:
            file.pwrite(CONTENT, 0)

    def seal_survey():
        with seamfs.Client(cluster.client_file) as client:
            client.seal("survey", complete_bytes=len(CONTENT))

    save_content("w")
    cluster.kill_nodes("server-2")
    save_content("r+")
    cluster.kill_nodes(*SERVERS[:2])
    delete_data(cluster, *SERVERS[:2])
    start_nodes(cluster, *SERVERS)
    command = ("accept-loss", cluster.admin_file)
    wait_until(lambda: "LOSE SAVED DATA" in run_seamfs(*command, check=False).stdout)
    cluster.wait_until_healthy()
    with seamfs.Client(cluster.client_file) as client, client.open("survey", "r+") as file:
        file.truncate(len(CONTENT))
    with expect_errno(errno.EIO):
        seal_survey()

    run_seamfs("salvage", cluster.admin_file, "survey")
    save_content("r+")
    seal_survey()
