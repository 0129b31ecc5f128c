"""Follows "Change the addresses" in docs/operations.md, on the real etcd."""

import re
import subprocess
from urllib.parse import urlsplit

import pytest
from local_cluster import MANAGERS, SEAMFS, run_seamfs, wait_until
from test_five_managers import (
    count_catch_ups,
    list_control_nodes,
    restart_manager,
    wait_for_members,
)
from test_metadata_recovery import (
    count_log_messages,
    delete_etcd_directories,
    read_file,
    send_etcd_request,
    start_and_recover,
    wait_for_backup,
    write_file,
)

NODES = (*MANAGERS, "server-0", "server-1", "server-2")
SURVEY = ("--file", "/survey", "--writers", 2, "--duration", 1, "--rate", "4MB")


@pytest.fixture
def run_with_hosts(tmp_path):
    """Runs `seamfs` in a mount namespace where node-N has the address 127.0.SUBNET.N+1."""
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("a mount namespace needs root")

    def run_command(subnet, *arguments):
        path = tmp_path / f"hosts-{subnet}"
        if not path.exists():
            lines = [f"127.0.{subnet}.{index + 1} node-{index}\n" for index in range(3)]
            path.write_text("".join(lines) + "127.0.0.1 localhost\n")
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, path, SEAMFS, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == 0, result.stdout + result.stderr

    return run_command


def set_hosts(cluster, hosts, listen_hosts):
    """Edits cluster.toml. Manager N and server N have the same host."""
    path = cluster.directory / "cluster.toml"
    header, *tables = re.split(r"(?=\[\[)", path.read_text())
    for index, table in enumerate(tables):
        settings = f'host = "{hosts[index % 3]}"\nlisten_host = "{listen_hosts[index % 3]}"\n'
        tables[index] = re.sub(r"^\s*(listen_)?host = .*\n", "", table, flags=re.M) + settings
    path.write_text(header + "".join(tables))
    run_seamfs("init", path, cluster.directory)


def list_addresses(subnet):
    return [f"127.0.{subnet}.{index + 1}" for index in range(3)]


def list_peer_hosts(cluster, index):
    """Returns the hosts in the membership of etcd member `index`, which listens on 0.0.0.0."""
    response = send_etcd_request(cluster, index, "/v3/cluster/member/list", host="127.0.0.1")
    members = response["members"] if response else []
    return sorted(urlsplit(member["peerURLs"][0]).hostname for member in members)


def test_managers_get_names_whose_addresses_then_change(private_cluster, run_with_hosts, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 3)
    wait_for_members(cluster)
    survey = ["bench", "survey", cluster.client_file, *SURVEY, "--saved-log", tmp_path / "saved"]
    run_seamfs(*survey, "--keep")
    cluster.stop()

    names = [f"node-{index}" for index in range(3)]
    set_hosts(cluster, names, ["0.0.0.0"] * 3)
    run_with_hosts(1, "local", "up", cluster.directory)
    wait_until(lambda: all(list_peer_hosts(cluster, index) == names for index in range(3)))
    cluster.stop()
    old_counts = [count_catch_ups(cluster, index) for index in range(3)]

    set_hosts(cluster, names, list_addresses(2))  # Nothing listens on the previous addresses.
    run_with_hosts(2, "local", "up", cluster.directory)
    run_with_hosts(2, *survey, "--verify")
    wait_until(
        lambda: all(count_catch_ups(cluster, index) > old_counts[index] for index in range(3))
    )


@pytest.mark.loads_library
def test_one_address_changes_while_running_and_all_change_with_a_recovery(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    wait_for_members(cluster)
    write_file(cluster, "/file", b"saved")
    addresses = ["127.0.1.1", "127.0.0.1", "127.0.0.1"]
    set_hosts(cluster, addresses, addresses)
    cluster.kill_nodes("server-0")
    cluster.start_node("server-0")
    for index in range(3):
        restart_manager(cluster, index)
    cluster.kill_nodes(*list_control_nodes([2]))
    wait_for_members(cluster, [2])  # The moved member is needed for the quorum.
    cluster.stop()
    cluster.start()
    cluster.wait_until_healthy()
    wait_for_backup(cluster)
    cluster.kill_nodes(*cluster.list_nodes())  # An orderly stop could still change the map.

    set_hosts(cluster, list_addresses(2), list_addresses(2))
    for node in NODES:
        cluster.start_node(node)
    wait_until(lambda: count_log_messages(cluster, "manager-*", "only a quorum can change that"))
    cluster.stop()
    delete_etcd_directories(cluster, range(3))
    assert "every acknowledged change" in start_and_recover(cluster, NODES)
    assert read_file(cluster, "/file") == b"saved"
