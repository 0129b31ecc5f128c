"""Files with columns (B1) on real processes. They are sparse, and extend beyond band 0."""

import errno
import json
import os
import shutil

import pytest
import seamfs
from local_cluster import (
    RECORD_SIZE,
    expect_errno,
    kill_while_replicated,
    run_seamfs,
    wait_until,
)

pytestmark = pytest.mark.loads_library

GIB = 1 << 30
SERVERS = tuple(f"server-{index}" for index in range(4))
STRIDE = 400 * RECORD_SIZE


def write_rows(file, rows, slot=0):
    """Returns the records by offset. They are small enough to be stored inline."""
    records = {row * STRIDE + slot * RECORD_SIZE: os.urandom(100) for row in rows}
    for offset, data in records.items():
        file.pwrite(data, offset)
    return records


def verify_records(cluster, records):
    with seamfs.Client(cluster.client_file) as client, client.open("survey") as file:
        for offset, data in records.items():
            assert file.pread(len(data), offset) == data, f"offset={offset}"


def get_stride(cluster, offset):
    command = ("layout", cluster.client_file, "survey", "--offset", offset, "--json")
    return json.loads(run_seamfs(*command).stdout)["band"]["stride"]


def unmount_disks(cluster, servers):
    """Kills `servers`, and leaves them with blank disks."""
    kill_while_replicated(cluster, lambda _status: servers)
    for server in servers:
        directory = cluster.directory / server
        (directory / "data").rename(directory / "data-unmounted")


def start_and_accept_loss(cluster, servers):
    for server in servers:
        cluster.start_node(server)

    def accept_loss():
        run_seamfs("accept-loss", cluster.admin_file, check=False)
        return cluster.is_healthy()

    wait_until(lambda: all(server["state"] != "down" for server in cluster.get_status()["servers"]))
    wait_until(lambda: cluster.get_status()["waiting_groups"] > 0)
    wait_until(accept_loss)
    run_seamfs("salvage", cluster.admin_file, "survey")


@pytest.fixture
def survey_cluster(private_cluster):
    private_cluster.start("--servers", len(SERVERS))
    private_cluster.wait_until_healthy()
    return private_cluster


@pytest.mark.parametrize("servers", [SERVERS[:3], SERVERS], ids=["some_groups", "all_groups"])
def test_read_after_an_accepted_loss_does_not_outrank_a_returned_disk(survey_cluster, servers):
    cluster = survey_cluster
    records = {}
    with seamfs.Client(cluster.client_file) as client, client.open("survey", "w") as file:
        for slot in range(25, 400, 50):
            records |= write_rows(file, range(70), slot)
            file.fsync()  # From 16 KiB on, a batch becomes a stripe if its commits are slow.
    assert get_stride(cluster, GIB) == STRIDE
    unmount_disks(cluster, servers)
    start_and_accept_loss(cluster, servers)
    with expect_errno(errno.EIO):
        verify_records(cluster, {offset: records[offset] for offset in records if offset >= GIB})

    returned_servers = SERVERS[:2]  # Every group has one of them, and another server.
    kill_while_replicated(cluster, lambda _status: returned_servers)
    for server in returned_servers:
        directory = cluster.directory / server
        shutil.rmtree(directory / "data")
        (directory / "data-unmounted").rename(directory / "data")
    start_and_accept_loss(cluster, returned_servers)
    verify_records(cluster, records)


def test_flush_that_spans_the_loss_of_all_band_records_is_readable(survey_cluster):
    cluster = survey_cluster
    with seamfs.Client(cluster.client_file) as client, client.open("survey", "w") as file:
        write_rows(file, range(100), slot=150)
        file.fsync()
        assert get_stride(cluster, GIB) == STRIDE
        unmount_disks(cluster, SERVERS)
        records = write_rows(file, range(100, 104), slot=150)  # The leases are cached.
        start_and_accept_loss(cluster, SERVERS)
        file.fsync()
    verify_records(cluster, records)
