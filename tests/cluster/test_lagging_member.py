"""Disk losses in a group of four while one member lags, on real processes."""

import errno
import os
import shutil
import time

import pytest
import seamfs
from local_cluster import MANAGERS, expect_errno, pause_processes, run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

WRITE_BYTES = 1000  # Inline.
PART_BYTES = 20 * WRITE_BYTES
CONTENT = os.urandom(3 * PART_BYTES)
COMMIT_POINT_SECONDS = 1  # The members store a commit point after at most 0.2 s.


def save_part(file, index):
    for offset in range(index * PART_BYTES, (index + 1) * PART_BYTES, WRITE_BYTES):
        file.pwrite(CONTENT[offset : offset + WRITE_BYTES], offset)
        file.fsync()


def read_survey(cluster):
    with seamfs.Client(cluster.client_file) as client, client.open("survey") as file:
        return bytes(file.pread(len(CONTENT), 0))


def restart_members_after_lag(cluster, disk_states):
    """Saves the last part without the fourth member and the managers, and restarts all of them.

    `disk_states` has "intact", "blank" or "old" for the other members, the primary first.
    """
    cluster.start("--servers", 6, "--set", "group_count=1")
    cluster.wait_until_healthy()
    members = [f"server-{index}" for index in cluster.get_status()["group_servers"][0]]
    directories = [cluster.directory / member for member in members[:3]]
    with seamfs.Client(cluster.client_file) as client, client.open("survey", "w") as file:
        save_part(file, 0)
        with pause_processes([cluster.get_process_id(member) for member in members]):
            for directory in directories:
                shutil.copytree(directory / "data", directory / "data-old")
        save_part(file, 1)
        time.sleep(COMMIT_POINT_SECONDS)
        with pause_processes([cluster.get_process_id(node) for node in (*MANAGERS, members[3])]):
            save_part(file, 2)
            time.sleep(COMMIT_POINT_SECONDS)
            cluster.kill_nodes(*MANAGERS, *members)
        for directory, disk_state in zip(directories, disk_states, strict=True):
            if disk_state != "intact":
                shutil.rmtree(directory / "data")
            if disk_state == "old":
                (directory / "data-old").rename(directory / "data")
        for node in (*MANAGERS, *members):
            cluster.start_node(node)


def accept_loss(cluster):
    """Returns the output of the command."""

    def run_command():
        result = run_seamfs("accept-loss", cluster.admin_file, check=False)
        return result.returncode == 0 and result.stdout

    wait_until(lambda: cluster.get_status()["waiting_groups"] > 0)
    return wait_until(run_command)


def test_power_loss_with_an_old_disk_needs_no_operator(private_cluster):
    restart_members_after_lag(private_cluster, ("old", "intact", "intact"))
    assert read_survey(private_cluster) == CONTENT


def test_witness_and_lagging_member_lose_nothing(private_cluster):
    restart_members_after_lag(private_cluster, ("blank", "blank", "intact"))
    assert "LOSE SAVED DATA" not in accept_loss(private_cluster)
    assert read_survey(private_cluster) == CONTENT


def test_old_disk_does_not_prove_that_the_lagging_member_is_complete(private_cluster):
    restart_members_after_lag(private_cluster, ("blank", "blank", "old"))
    assert "LOSE SAVED DATA" in accept_loss(private_cluster)
    with expect_errno(errno.EIO):
        read_survey(private_cluster)
