"""Destroyed and drained servers of a cluster with stripes, following docs/internals/stripes.md."""

import errno
import itertools
import json
import os
import re
import shutil
import subprocess

import pytest
import seamfs
from local_cluster import RECORD_SIZE, SEAMFS, expect_errno, pause_processes, run_seamfs, wait_until

# Each record is large enough for a stripe, however slowly the records follow each other.
SURVEY = ("--file", "/survey", "--writers", 4, "--record-size", 141024, "--duration", 600, "--json")


def count_saved_records(saved_log):
    return sum(map(int, saved_log.read_text().split())) if saved_log.exists() else 0


def sum_statistic(status, name):
    return sum(server["statistics"][name] for server in status["servers"])


def kill_redundant_servers(cluster, server_ids):
    """Kills `server_ids` while each group has another in-sync member, and returns that status.

    Load can remove a member at any time. Only a primary does so, which is why all servers pause.
    """

    def get_redundant_status():
        status = cluster.get_status()
        groups = status["group_servers"]
        return all(set(members) - set(server_ids) for members in groups) and status

    def kill_if_redundant():
        servers = [node for node in cluster.list_nodes() if node.startswith("server")]
        with pause_processes([cluster.get_process_id(server) for server in servers]):
            if status := get_redundant_status():
                cluster.kill_nodes(*(f"server-{server_id}" for server_id in server_ids))
        return status

    return wait_until(lambda: get_redundant_status() and kill_if_redundant())


def test_survey_survives_two_destroyed_servers_and_a_crash_of_all_others(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 7)
    saved_log = tmp_path / "saved"
    command = ["bench", "survey", cluster.client_file, *SURVEY, "--saved-log", saved_log]
    writer_options = ["--readers", 0, "--rate", "8MB", "--fsync-interval", 8, "--keep"]
    with subprocess.Popen([SEAMFS, *map(str, command + writer_options)]) as survey:
        try:
            wait_until(lambda: count_saved_records(saved_log) >= 500)
            assert sum_statistic(cluster.get_status(), "fragment_writes_total") > 0
            previous_servers = kill_redundant_servers(cluster, (0, 1))["servers"]
            survivors = sorted(set(cluster.list_nodes()) - {"server-0", "server-1"})
            cluster.kill_nodes(*survivors)
        finally:
            survey.terminate()
    for server in ("server-0", "server-1"):
        shutil.rmtree(cluster.directory / server / "data")
    for node in survivors:
        if not node.startswith("etcd"):
            cluster.start_node(node)

    # The groups that had replicas on both servers wait for the operator, and lose nothing.
    def list_down_servers():
        result = run_seamfs("status", cluster.client_file, check=False)
        return [line for line in result.stdout.splitlines() if "is down. Read" in line]

    def have_survivors_registered():
        result = run_seamfs("status", cluster.client_file, "--json", check=False)
        servers = json.loads(result.stdout or "{}").get("servers", previous_servers)
        return all(
            server["incarnation"] != previous["incarnation"]
            for server, previous in zip(servers[2:], previous_servers[2:], strict=True)
        )

    wait_until(lambda: have_survivors_registered() and len(list_down_servers()) == 2)
    for server_id in (0, 1):
        run_seamfs("remove-server", cluster.admin_file, server_id)
    assert "LOSE" not in run_seamfs("accept-loss", cluster.admin_file).stdout
    run_seamfs(*command, "--verify")

    # Five servers need narrower stripes. Rewriting and collection wait for the destroyed disks
    # until accept-loss runs while no group waits.
    def is_healthy_or_awaits_operator():
        result = run_seamfs("status", cluster.client_file, check=False)
        pattern = r" (\d+) of \1 groups fully replicated.*cannot be rewritten.*seamfs accept-loss"
        return re.search(pattern, result.stdout, re.DOTALL) or cluster.is_healthy()

    wait_until(is_healthy_or_awaits_operator)
    assert "LOSE" not in run_seamfs("accept-loss", cluster.admin_file).stdout
    cluster.wait_until_healthy()
    assert cluster.get_status()["affected_files"] == []
    # The rewritten stripes stay for the destroyed disks until the operator gives those up.
    assert "LOSE" not in run_seamfs("accept-loss", cluster.admin_file).stdout

    run_seamfs("drain", cluster.admin_file, 2, "--wait")
    wait_until(lambda: cluster.get_status()["servers"][2]["statistics"]["stored_bytes"] == 0)
    cluster.kill_nodes("server-2", "server-3")
    run_seamfs(*command, "--verify")


@pytest.mark.loads_library
def test_status_names_lost_stripes_until_their_loss_is_accepted(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 4)
    with seamfs.Client(cluster.client_file) as client, client.open("survey", "w") as file:
        file.pwrite(os.urandom(4 << 20), 0)
    servers = ("server-0", "server-1", "server-2")
    cluster.kill_nodes(*servers)
    for server in servers:
        shutil.rmtree(cluster.directory / server / "data")
        cluster.start_node(server)

    def get_status_text():
        return run_seamfs("status", cluster.client_file, check=False).stdout

    wait_until(lambda: get_status_text().count("different data directory. Stripe set") == 3)
    assert "/survey" in get_status_text() and "LOSES SAVED DATA" in get_status_text()
    wait_until(lambda: run_seamfs("accept-loss", cluster.admin_file, check=False).returncode == 0)
    cluster.wait_until_healthy()
    assert "stripes was accepted" in get_status_text()
    with (
        seamfs.Client(cluster.client_file) as client,
        client.open("survey") as file,
        expect_errno(errno.EIO),
    ):
        file.pread(4 << 20, 0)


def test_holes_and_seal_count_the_records_of_lost_stripes_as_missing(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 5)
    contents = ("--file", "survey", "--writers", 1, "--record-size", 141024, "--bytes", 28 * 141024)
    options = ("--readers", 0, "--fsync-interval", 1, "--keep", "--writer-slice", "0:1")
    run_seamfs("bench", "survey", cluster.client_file, *contents, *options)
    file = (cluster.client_file, "survey", "--header-size", 3600, "--record-size", 141024)
    run_seamfs("holes", *file)

    # The index survives, because each group keeps a member.
    groups = json.loads(run_seamfs("layout", *file[:2], "--json").stdout)["groups"]
    stored_bytes = [
        server["statistics"]["stored_bytes"] for server in cluster.get_status()["servers"]
    ]
    indexes = next(
        indexes
        for indexes in itertools.combinations(
            sorted(range(5), key=lambda index: -stored_bytes[index]), 3
        )
        if all(set(indexes) != set(group["in_sync_servers"]) for group in groups)
    )
    servers = [f"server-{index}" for index in indexes]
    cluster.kill_nodes(*servers)
    for server in servers:
        shutil.rmtree(cluster.directory / server / "data")
        cluster.start_node(server)

    def accept_all_losses():
        run_seamfs("accept-loss", cluster.admin_file, check=False)
        result = run_seamfs("status", cluster.client_file, check=False)
        return "stripes was accepted" in result.stdout and "groups wait" not in result.stdout

    wait_until(accept_all_losses)
    result = run_seamfs("holes", *file, "--json", check=False)
    assert result.returncode == 2
    report = json.loads(result.stdout)
    assert report["missing_record_count"] + report["partial_record_count"] > 0
    assert "lost stripes" in run_seamfs("seal", *file, "--check", check=False).stderr
    run_seamfs("bench", "survey", cluster.client_file, *contents, *options)
    run_seamfs("holes", *file)
    run_seamfs("seal", *file, "--check")


@pytest.mark.loads_library
def test_loss_of_partly_overwritten_stripes_is_listed_and_accepted(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 6)
    record = b"r" * RECORD_SIZE
    with seamfs.Client(cluster.client_file) as client:
        with client.open("survey", "w") as file:
            for first_index in range(0, 640, 32):
                file.pwrite(record * 32, first_index * RECORD_SIZE)
                file.fsync()
            for index in range(0, 640, 16):
                file.pwrite(record, index * RECORD_SIZE)
                file.fsync()
        client.unlink("survey")
    cluster.kill_nodes("server-0", "server-1", "server-2")

    def is_successful(command, *arguments):
        return run_seamfs(command, cluster.admin_file, *arguments, check=False).returncode == 0

    for server_id in range(3):
        wait_until(lambda server_id=server_id: is_successful("remove-server", server_id))
    wait_until(lambda: "/survey (in the trash)" in cluster.get_status()["affected_files"])
    wait_until(lambda: is_successful("accept-loss") and cluster.is_healthy())
