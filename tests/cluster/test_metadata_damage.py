"""Flipped bits in the databases of etcd's members (M6)."""

import os
import re

import pytest
import seamfs
from local_cluster import run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

CONTENT = os.urandom(8 << 20)
# The last byte of each match is damaged. Inode 2 is deleted, and inode 3 is the survey.
TOMBSTONE_BITMAP = rb"state/tombstone/0{16}.{0,24}?\x12\x03\x12\x01\x04"
INODE_NUMBER = rb"inode/0{15}3.{0,24}?\x08\x03"
ENTRY_KEY = rb"entry/0{15}1/survey"
HEAD_VALUE = rb"\x0a\x04head.{30}"


@pytest.fixture
def stopped_cluster(private_cluster):
    private_cluster.start("--servers", 3)
    with seamfs.Client(private_cluster.client_file) as client:
        client.mkdir("scratch")
        client.rmdir("scratch")
        with client.open("survey", "w") as file:
            file.write(CONTENT)
    private_cluster.wait_until_healthy()
    for index in range(3):
        path = get_database_path(private_cluster, index)
        wait_until(lambda path=path: re.search(ENTRY_KEY, path.read_bytes()))
    private_cluster.stop()
    return private_cluster


def get_database_path(cluster, member_index):
    return cluster.directory / f"etcd-{member_index}/data/member/snap/db"


def flip_bits(cluster, member_index, *patterns):
    path = get_database_path(cluster, member_index)
    database = bytearray(path.read_bytes())
    for pattern in patterns:
        positions = [match.end() - 1 for match in re.finditer(pattern, bytes(database), re.DOTALL)]
        assert positions, pattern
        for position in positions:
            database[position] ^= 0x08
    path.write_bytes(database)


def verify_survey(cluster):
    cluster.wait_until_healthy()
    with seamfs.Client(cluster.client_file) as client, client.open("survey") as file:
        assert client.listdir("/") == ["survey"]
        assert file.read() == CONTENT


def read_manager_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("manager-*/log"))


def test_damaged_records_are_repaired_from_other_members(stopped_cluster):
    # One member discards its database in a cold start, so each gets another damaged record.
    for member_index, pattern in enumerate([TOMBSTONE_BITMAP, ENTRY_KEY, INODE_NUMBER]):
        flip_bits(stopped_cluster, member_index, pattern)
    stopped_cluster.start()
    verify_survey(stopped_cluster)
    assert "rewritten from an intact one" in read_manager_logs(stopped_cluster)


def test_member_with_damaged_head_copies_another_member(stopped_cluster):
    flip_bits(stopped_cluster, 0, HEAD_VALUE)
    for node in ("manager-0", "manager-1"):
        stopped_cluster.start_node(node)
    wait_until(lambda: "etcd-0 has a damaged head record" in read_manager_logs(stopped_cluster))
    stopped_cluster.start()
    verify_survey(stopped_cluster)


def test_record_without_intact_copy_is_recovered_from_backup(stopped_cluster):
    for index in range(3):
        flip_bits(stopped_cluster, index, TOMBSTONE_BITMAP)
    # The third member could rebuild the record from Raft's log.
    for node in ("manager-0", "manager-1", "server-0", "server-1", "server-2"):
        stopped_cluster.start_node(node)
    status_command = ("status", stopped_cluster.client_file)
    wait_until(lambda: "has a wrong checksum" in run_seamfs(*status_command, check=False).stdout)
    run_seamfs("recover", stopped_cluster.admin_file)
    stopped_cluster.start()
    verify_survey(stopped_cluster)
