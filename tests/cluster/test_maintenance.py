"""The operator's gates: drains, maintenance windows and dead servers."""

import re

from local_cluster import run_seamfs, wait_until
from test_operations import fetch_metrics

SURVEY = ("--file", "/kept", "--writers", 4, "--bytes", "20MB")


def run_admin(cluster, command, *arguments):
    return run_seamfs(command, cluster.admin_file, *arguments, check=False)


def get_state(cluster, server_id):
    return cluster.get_status()["servers"][server_id]["state"]


def test_impossible_drain_is_refused(private_cluster):
    private_cluster.start("--servers", 3)
    result = run_admin(private_cluster, "drain", 0, "--wait")
    assert result.returncode != 0 and "2 failure domains remain" in result.stderr
    wait_until(lambda: get_state(private_cluster, 0) == "up")
    assert "server=7" in run_admin(private_cluster, "drain", 7).stderr
    assert "disk=3" in run_admin(private_cluster, "drain", 0, "--disk", 3).stderr


def test_drain_that_becomes_impossible_is_reported(private_cluster):
    private_cluster.start("--servers", 4)
    private_cluster.kill_nodes("server-3")
    assert run_admin(private_cluster, "drain", 2).returncode == 0
    wait_until(lambda: run_admin(private_cluster, "remove-server", 3).returncode == 0)
    problems = private_cluster.get_status()["problems"]
    result = run_admin(private_cluster, "drain", 2, "--wait")
    assert any("cannot complete" in text for text in problems)
    assert result.returncode != 0


def test_one_disk_is_drained_while_its_server_runs(private_cluster):
    private_cluster.start("--servers", 4, "--disks", 2)
    run_seamfs("bench", "survey", private_cluster.client_file, *SURVEY, "--keep")
    run_seamfs("drain", private_cluster.admin_file, 1, "--disk", 0, "--wait")
    server = private_cluster.get_status()["servers"][1]
    assert [entry["state"] for entry in (server, *server["disks"])] == ["up", "drained", "up"]
    run_seamfs("bench", "survey", private_cluster.client_file, *SURVEY, "--verify")


def test_maintenance_defers_the_replacement_and_a_dead_server_is_reported(private_cluster):
    def run_maintenance(*arguments):
        return run_admin(private_cluster, "maintenance", *arguments)

    private_cluster.start("--servers", 6, "--set", "replacement_timeout_s=3")
    private_cluster.wait_until_healthy()
    wait_until(lambda: run_maintenance(1, "--minutes", 30).returncode == 0)
    assert "server-1 is in maintenance" in run_maintenance(2, "--check").stderr
    assert "server-1 is in maintenance" in run_maintenance(2).stderr
    private_cluster.kill_nodes("server-1")
    wait_until(lambda: get_state(private_cluster, 1) == "down")
    private_cluster.kill_nodes("server-2")
    wait_until(lambda: get_state(private_cluster, 2) == "out")
    assert get_state(private_cluster, 1) == "down"
    assert run_maintenance(1, "--cancel").returncode == 0
    wait_until(lambda: get_state(private_cluster, 1) == "out")

    wait_until(lambda: private_cluster.get_status()["fully_replicated"])
    warnings = private_cluster.get_status()["warnings"]
    assert [text.split()[0] for text in warnings if "remove-server" in text] == [
        "server-1",
        "server-2",
    ]
    run_seamfs("remove-server", private_cluster.admin_file, 2)
    private_cluster.start_node("server-1")
    private_cluster.wait_until_healthy()


def test_no_server_is_safe_to_stop_right_after_others_are_killed(private_cluster):
    private_cluster.start()
    private_cluster.wait_until_healthy()
    private_cluster.kill_nodes(*(f"server-{index}" for index in range(1, 6)))
    wait_until(lambda: private_cluster.get_status()["problems"])
    assert "not safe to stop" in run_admin(private_cluster, "maintenance", 0, "--check").stderr


def test_metric_counts_groups_whose_replicas_share_a_failure_domain(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    cluster.wait_until_healthy()
    cluster.kill_nodes("server-0")
    path = cluster.directory / "server-0" / "node.toml"
    pattern = r"failure_domain = .*"
    setting = re.search(pattern, (cluster.directory / "server-1" / "node.toml").read_text())[0]
    path.write_text(re.sub(pattern, setting, path.read_text()))
    cluster.start_node("server-0")

    def is_reported():
        status = cluster.get_status()
        count = status["groups"]
        message = f"{count} of {count} groups have several replicas in one failure domain"
        metrics = fetch_metrics(cluster, f"manager-{status['leading_manager']}")
        has_metric = f"\nseamfs_manager_degraded_groups {count}\n" in metrics
        return has_metric and any(message in problem for problem in status["problems"])

    wait_until(is_reported)
