"""This version reads the data directories and the metadata that each release wrote."""

import errno
import json
import os
import shutil
from pathlib import Path

import pytest
from local_cluster import expect_errno, run_seamfs, wait_until
from stored_cluster import create_manifest, list_servers, restore_archive, write_range
from test_operations import run_survey

ARCHIVE_DIRECTORY = Path(__file__).parent / "stored_clusters"
# 0270fed wrote the archives of 0.1.0 and cf04e5a that of 0.2.0, both with the FUSE class Request
# renamed so that they run at -O0. 38d0f23 wrote 0.3.0-outage. The commit that wrote 0.3.0-stripes
# is not verified.
RELEASES = ["0.1.0", "0.1.0-disks", "0.2.0-stripes", "0.3.0-stripes", "0.3.0-outage"]


@pytest.mark.parametrize("release", RELEASES)
def test_stored_cluster_keeps_names_attributes_and_bytes(private_cluster, release):
    expected = restore_archive(ARCHIVE_DIRECTORY / f"{release}.tar.xz", private_cluster)
    private_cluster.start()
    mount = private_cluster.mount()
    assert create_manifest(private_cluster, mount) == expected

    new_file = mount / "new-file"
    new_file.write_bytes(b"written after the upgrade")
    assert new_file.stat().st_ino > max(expected["inodes"].values())
    private_cluster.stop()
    private_cluster.start()
    assert private_cluster.mount() == mount
    assert new_file.read_bytes() == b"written after the upgrade"
    new_file.unlink()
    assert create_manifest(private_cluster, mount) == expected


class ChargedHoleError(Exception):
    """Format 1 records no exact stored bytes, so a quota charges a file's size."""


@pytest.mark.xfail(strict=True, raises=ChargedHoleError, reason="docs/known-issues.md, Space")
def test_quota_does_not_count_the_holes_of_format_1(private_cluster):
    restore_archive(ARCHIVE_DIRECTORY / "0.1.0.tar.xz", private_cluster)
    private_cluster.start()
    run_seamfs("quota", "set", private_cluster.admin_file, "/", "1GB")

    def get_used_bytes():
        result = run_seamfs("quota", "list", private_cluster.admin_file, "/", "--json")
        return json.loads(result.stdout)["used_bytes"]

    if (used_bytes := wait_until(get_used_bytes)) > 20e6:
        raise ChargedHoleError(f"used_bytes={used_bytes}")


@pytest.mark.parametrize("release", ["0.2.0-stripes", "0.3.0-stripes"])
def test_stored_parity_restores_the_bytes_of_a_dead_server(private_cluster, release):
    cluster = private_cluster
    expected = restore_archive(ARCHIVE_DIRECTORY / f"{release}.tar.xz", cluster)
    cluster.start()
    cluster.kill_nodes("server-0")
    assert create_manifest(cluster, cluster.mount()) == expected
    wait_until(lambda: cluster.get_status()["servers"][1]["statistics"]["fragment_reads_total"])


def test_server_that_missed_writes_before_the_upgrade_catches_up(private_cluster):
    cluster = private_cluster
    expected = restore_archive(ARCHIVE_DIRECTORY / "0.3.0-outage.tar.xz", cluster)
    cluster.start()
    cluster.wait_until_healthy()
    # Each kill makes the other members of its groups serve.
    for server in ("server-0", "server-1", "server-2", "server-3"):
        cluster.kill_nodes(server)
        assert create_manifest(cluster, cluster.mount()) == expected
        cluster.unmount_all()
        cluster.start()
        cluster.wait_until_healthy()


def test_stored_protections_reservations_and_trash_stay_in_effect(private_cluster, tmp_path):
    cluster = private_cluster
    restore_archive(ARCHIVE_DIRECTORY / "0.3.0-outage.tar.xz", cluster)
    cluster.start()
    mount = cluster.mount()
    with expect_errno(errno.EPERM):
        os.truncate(mount / "protected", 0)
    with expect_errno(errno.EPERM):
        write_range(mount / "sealed", 0, 1)
    assert '"/reserved"' in run_seamfs("reservations", cluster.client_file).stdout

    run_seamfs("trash", "restore", cluster.client_file, "trashed")
    write_range(tmp_path / "expected", 0, 300_000)
    assert (mount / "trashed").read_bytes() == (tmp_path / "expected").read_bytes()


@pytest.mark.parametrize("formatted_count", [1, 3])
def test_upgrade_waits_for_disks_that_are_not_mounted(private_cluster, formatted_count):
    cluster = private_cluster
    archive = ARCHIVE_DIRECTORY / "0.1.0-disks.tar.xz"
    expected = restore_archive(archive, cluster)
    servers = list_servers(archive)
    directories = [cluster.directory / server / "data-1" for server in servers]
    for directory in directories:
        directory.rename(directory.with_name("unmounted"))
    # The first servers format a new directory at the path, and the others cannot.
    for directory in directories[formatted_count:]:
        (directory / "foreign").mkdir(parents=True)
    for node in ["manager-0", "manager-1", "manager-2", *servers]:
        cluster.start_node(node)

    def do_all_servers_serve():
        return all(
            server["statistics"]["serving_groups"] for server in cluster.get_status()["servers"]
        )

    wait_until(lambda: run_seamfs("status", cluster.client_file, "--json", check=False).stdout)
    wait_until(do_all_servers_serve)
    assert not cluster.get_status()["serving"]

    cluster.kill_nodes(*servers)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_name("unmounted").rename(directory)
    cluster.start()
    assert create_manifest(cluster, cluster.mount()) == expected


@pytest.mark.parametrize("release", ["0.1.0-disks", "0.2.0-stripes"])
def test_disk_of_another_installation_is_refused(private_cluster, release):
    cluster = private_cluster
    restore_archive(ARCHIVE_DIRECTORY / f"{release}.tar.xz", cluster)
    directory = cluster.directory / "server-0" / "data"
    spare = directory.rename(cluster.directory / "spare")
    cluster.remove_data()
    cluster.start()
    survey = ("--file", "/kept", "--writers", 4, "--bytes", "10MB")
    run_survey(cluster, *survey, "--keep")

    cluster.kill_nodes("server-0")
    shutil.rmtree(directory)
    spare.rename(directory)
    cluster.start_node("server-0")
    problem = f'disk 0 of server-0 ("{directory}") holds the data of another installation'
    wait_until(lambda: problem in run_seamfs("status", cluster.client_file, check=False).stdout)
    run_survey(cluster, *survey, "--verify")
    assert cluster.get_status()["servers"][0]["disks"][0]["state"] in ("down", "out")
