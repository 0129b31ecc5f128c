"""Surveys on real processes, across restarts and the operator's commands."""

import concurrent.futures
import json
import os
import re
import socket
import tomllib
import urllib.request

import pytest
from local_cluster import REPOSITORY, is_running, run_seamfs, wait_until

KEPT_SURVEY = ("--file", "/kept", "--writers", 12, "--bytes", "200MB")


def run_survey(cluster, *options):
    """The benchmark exits with an error unless every byte and the size verify."""
    result = run_seamfs("bench", "survey", cluster.client_file, "--json", *options)
    report = json.loads(result.stdout)
    assert (report["wrong_bytes"], report["errors"]) == (0, 0)
    return report


def sum_statistic(cluster, name):
    return sum(server["statistics"][name] for server in cluster.get_status()["servers"])


def fetch_metrics(cluster, node):
    config = tomllib.loads((cluster.directory / node / "node.toml").read_text())
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{config['metrics_address']}/metrics", timeout=20) as response:
        return response.read().decode()


def test_survey_verifies_after_every_process_is_killed(private_cluster):
    private_cluster.start()
    run_survey(private_cluster, *KEPT_SURVEY, "--keep")
    private_cluster.kill_nodes(*private_cluster.list_nodes())
    private_cluster.start()
    run_survey(private_cluster, *KEPT_SURVEY, "--verify")


def test_status_has_one_problem_until_all_initial_servers_have_registered(private_cluster):
    private_cluster.start("--servers", 3)
    private_cluster.stop()
    private_cluster.remove_data()
    for node in ("manager-0", "manager-1", "manager-2", "server-0"):
        private_cluster.start_node(node)

    def get_status_lines():
        return run_seamfs("status", private_cluster.client_file, check=False).stdout.splitlines()

    wait_until(lambda: any("no groups yet, 1 servers" in line for line in get_status_lines()))
    assert sum("have registered" in line for line in get_status_lines()) == 1


def test_status_names_a_dead_server_until_it_has_caught_up(private_cluster):
    private_cluster.start("--servers", 3)
    private_cluster.kill_nodes("server-1")
    run_survey(private_cluster, *KEPT_SURVEY, "--keep")
    for options in ((), ("--wait", 1)):
        result = run_seamfs("status", private_cluster.client_file, *options, check=False)
        assert result.returncode == 1
        assert re.search(r"Problem: server-1 .* is down", result.stdout)

    private_cluster.start_node("server-1")
    result = run_seamfs("status", private_cluster.client_file, "--wait", 90, check=False)
    assert result.returncode == 0 and result.stdout.startswith("Healthy:"), result.stdout
    assert not re.search(r"^(Problem|Warning): ", result.stdout, re.MULTILINE), result.stdout
    private_cluster.kill_nodes("server-0")
    run_survey(private_cluster, *KEPT_SURVEY, "--verify")


def test_status_warns_of_a_dead_manager_and_etcd_member(private_cluster):
    def list_warned_nodes():
        return sorted(warning.split()[0] for warning in private_cluster.get_status()["warnings"])

    private_cluster.start("--servers", 3)
    wait_until(lambda: not list_warned_nodes())
    private_cluster.kill_nodes("manager-0", "etcd-0")
    wait_until(lambda: list_warned_nodes() == ["etcd-0", "manager-0"])
    private_cluster.start_node("manager-0")
    wait_until(lambda: not list_warned_nodes())


def test_local_up_waits_for_every_etcd_member(private_cluster):
    private_cluster.start("--servers", 3)
    private_cluster.kill_nodes("manager-0", "etcd-0")
    wait_until(lambda: "etcd-0" in str(private_cluster.get_status()["warnings"]))
    wait_until(lambda: not private_cluster.get_status()["problems"])
    private_cluster.start()
    assert is_running(private_cluster.get_process_id("etcd-0"))


def test_survey_continues_while_a_server_is_added_and_another_drained(private_cluster):
    private_cluster.start("--servers", 4)
    run_survey(private_cluster, *KEPT_SURVEY, "--keep")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        survey = executor.submit(run_survey, private_cluster, "--duration", 8, "--rate", "20MB")
        private_cluster.start("--servers", 5)
        run_seamfs("drain", private_cluster.admin_file, 0, "--wait")
        survey.result()

    def is_balanced():
        status = private_cluster.get_status()
        drained, *others = status["servers"]
        states = [server["state"] for server in others]
        expected_counts = [[36] * 4]
        if states.count("slow") == 1:  # It leaves its groups if it counts as failed.
            expected_counts.append([0 if state == "slow" else 48 for state in states])
        return (
            status["moving_groups"] == 0
            and drained["state"] == "drained"
            and [server["groups"] for server in others] in expected_counts
        )

    wait_until(is_balanced)
    private_cluster.kill_nodes("server-0")
    run_survey(private_cluster, *KEPT_SURVEY, "--verify")


def test_removed_server_is_rebuilt_on_the_others(private_cluster):
    private_cluster.start("--servers", 4)
    run_survey(private_cluster, *KEPT_SURVEY, "--keep")
    private_cluster.kill_nodes("server-2")
    wait_until(lambda: private_cluster.get_status()["servers"][2]["state"] == "down")
    run_seamfs("remove-server", private_cluster.admin_file, 2)
    private_cluster.wait_until_healthy()
    private_cluster.kill_nodes("server-0")
    run_survey(private_cluster, *KEPT_SURVEY, "--verify")


def test_scrub_repairs_corrupt_segments(private_cluster):
    private_cluster.start("--servers", 3)
    run_survey(private_cluster, *KEPT_SURVEY, "--keep")
    private_cluster.wait_until_healthy()
    for segment in (private_cluster.directory / "server-0").glob("data/segments/*"):
        with segment.open("r+b") as file:
            file.seek(5_000_000)
            file.write(os.urandom(100))
    run_seamfs("scrub", private_cluster.admin_file)
    wait_until(lambda: sum_statistic(private_cluster, "repaired_chunks_total") > 0)
    private_cluster.wait_until_healthy()
    assert "corrupt chunks" in run_seamfs("status", private_cluster.client_file, check=False).stdout
    run_survey(private_cluster, *KEPT_SURVEY, "--verify")


def test_evicted_client_fails_its_handles_and_recovers(cluster):
    def list_sessions():
        clients = json.loads(run_seamfs("clients", cluster.client_file, "--json").stdout)
        return {client["session"] for client in clients}

    other_sessions = list_sessions()
    path = cluster.mount() / "evicted"
    (session,) = list_sessions() - other_sessions
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"saved")
    os.fsync(descriptor)
    run_seamfs("evict", cluster.admin_file, session)
    wait_until(lambda: session not in list_sessions())
    with pytest.raises(OSError):
        os.pwrite(descriptor, b"later", 0)
        os.fsync(descriptor)
    with pytest.raises(OSError):
        os.close(descriptor)
    assert path.read_bytes() == b"saved"


def test_top_has_a_row_for_each_server(cluster):
    screen = run_seamfs("top", cluster.client_file, "--interval", 0.5, "--count", 1).stdout
    rows = re.findall(r"^(total|server-\d) +\d", screen, re.MULTILINE)
    assert rows == ["total", "server-0", "server-1", "server-2", "server-3"]


def test_alert_rules_use_exported_metrics(cluster):
    metrics = fetch_metrics(cluster, "server-0") + fetch_metrics(cluster, "manager-0")
    exported = set(re.findall(r"^(seamfs_\w+)[ {]", metrics, re.MULTILINE))
    used = set(re.findall(r"seamfs_\w+", (REPOSITORY / "packaging" / "alerts.yml").read_text()))
    used.remove("seamfs_copy_lag_seconds")  # test_copy.py reads it from a follower.
    used.remove("seamfs_manager_stalled_writer")  # test_survey_watch.py provokes it.
    assert used and used <= exported


def test_benchmark_reports_each_phase(private_cluster):
    private_cluster.start("--servers", 6)
    report = run_survey(private_cluster, "--writers", 4, "--readers", 1, "--bytes", "30MB")
    for phase in ("lease_request", "stripe_write", "reference_commit", "lookup", "fragment_read"):
        latency = report[f"{phase}_ms"]
        assert latency["count"] > 0 and 0 < latency["p50"] <= latency["max"], phase


def test_clients_shows_the_rate_and_latency_of_a_writer(cluster, mounts, unique_name):
    def write_and_find_activity():
        os.pwrite(descriptor, bytes(500_000), 0)
        os.fsync(descriptor)
        clients = json.loads(run_seamfs("clients", cluster.client_file, "--json").stdout)
        names = ("saved_bytes_per_second", "fsync_us", "stripe_write_us", "commit_us")
        return any(all(client["activity"][name] > 0 for name in names) for client in clients)

    descriptor = os.open(mounts[0] / unique_name, os.O_CREAT | os.O_WRONLY)
    wait_until(write_and_find_activity)
    os.close(descriptor)


def test_idle_connection_does_not_block_metrics(cluster):
    config = tomllib.loads((cluster.directory / "server-0" / "node.toml").read_text())
    with socket.create_connection(tuple(config["metrics_address"].split(":"))):
        assert "seamfs_server_saved_bytes_total" in fetch_metrics(cluster, "server-0")


def test_every_metric_has_help_text(cluster):
    metrics = fetch_metrics(cluster, "server-0") + fetch_metrics(cluster, "manager-0")
    names = re.findall(r"^# TYPE (seamfs_\w+)", metrics, re.MULTILINE)
    assert names and names == re.findall(r"^# HELP (seamfs_\w+) \w", metrics, re.MULTILINE)
