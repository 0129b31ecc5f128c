"""Servers recover from damaged files in their data directories without an operator."""

import json
import shutil

import pytest
from local_cluster import pause_processes, run_seamfs, wait_until
from test_operations import KEPT_SURVEY, run_survey

SERVERS = ("server-0", "server-1", "server-2")


def remove_segments(cluster, server):
    for segment in (cluster.directory / server).glob("data/segments/*.segment"):
        with segment.open("r+b") as file:
            segment.unlink()
            file.truncate(0)  # A running server can otherwise read it through its descriptor.


@pytest.mark.real_disk
def test_all_indexes_are_rebuilt_and_missing_segments_repaired(private_cluster):
    private_cluster.start("--servers", 3)
    run_survey(private_cluster, *KEPT_SURVEY, "--keep")
    private_cluster.kill_nodes(*SERVERS)
    remove_segments(private_cluster, "server-0")
    for server in SERVERS:
        shutil.rmtree(private_cluster.directory / server / "data/index")
        private_cluster.start_node(server)
    run_survey(private_cluster, *KEPT_SURVEY, "--verify")


def destroy_all_replicas(private_cluster):
    """Returns once `seamfs status` reports the damage on every server."""
    private_cluster.start("--servers", 3)
    run_survey(private_cluster, *KEPT_SURVEY, "--keep")
    private_cluster.wait_until_healthy()
    # The servers would repair each other from their caches, which ends the report within seconds.
    private_cluster.kill_nodes(*SERVERS)
    private_cluster.start()
    private_cluster.wait_until_healthy()
    # A server that notices the first removal would delete and repair segments during the others.
    with pause_processes(list(map(private_cluster.get_process_id, SERVERS))):
        for server in SERVERS:
            remove_segments(private_cluster, server)

    def is_damage_reported():
        status = run_seamfs("status", private_cluster.client_file, check=False)
        return (
            status.returncode == 1
            and not status.stdout.startswith("Healthy")
            and status.stdout.count("missing or corrupt data") == len(SERVERS)
        )

    wait_until(is_damage_reported)


@pytest.mark.real_disk
def test_status_reports_segments_that_no_replica_has(private_cluster):
    destroy_all_replicas(private_cluster)


def test_checks_fail_for_records_that_no_replica_has(private_cluster):
    destroy_all_replicas(private_cluster)
    file = (private_cluster.client_file, "kept")
    layout = ("--header-size", 3600, "--record-size", 47008, "--records", 100)
    holes = run_seamfs("holes", *file, *layout, "--json", check=False)
    assert holes.returncode == 2 and json.loads(holes.stdout)["missing_record_count"] == 100
    seal = run_seamfs("seal", *file, "--check", *layout[:4], check=False)
    assert "corrupt bytes" in seal.stderr

    def is_file_named():
        status = run_seamfs("status", private_cluster.client_file, check=False)
        return status.returncode == 1 and "/kept" in status.stdout

    wait_until(is_file_named)
