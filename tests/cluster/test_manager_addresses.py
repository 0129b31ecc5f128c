"""Follows "Change the addresses" in docs/operations.md, on the real etcd."""

import re
import shutil
import subprocess

import pytest
from local_cluster import MANAGERS, SEAMFS, run_seamfs, wait_until
from test_five_managers import list_control_nodes, restart_manager, wait_for_members
from test_metadata_recovery import (
    count_log_messages,
    read_file,
    run_recovery,
    wait_for_backup,
    write_file,
)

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


def test_managers_get_names_whose_addresses_then_change(private_cluster, run_with_hosts, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 3)
    survey = ["bench", "survey", cluster.client_file, *SURVEY, "--saved-log", tmp_path / "saved"]
    run_seamfs(*survey, "--keep")
    cluster.stop()

    names = [f"node-{index}" for index in range(3)]
    set_hosts(cluster, names, ["0.0.0.0"] * 3)
    run_with_hosts(1, "local", "up", cluster.directory)
    wait_until(lambda: count_log_messages(cluster, "manager-*", "to https://node-") == 3)
    cluster.stop()

    set_hosts(cluster, names, list_addresses(2))  # Nothing listens on the previous addresses.
    run_with_hosts(2, "local", "up", cluster.directory)
    run_with_hosts(2, *survey, "--verify")
    wait_until(lambda: count_log_messages(cluster, "manager-*", "has caught up") >= 9)


@pytest.mark.loads_library
def test_one_address_changes_while_running_and_all_change_with_a_recovery(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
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
    wait_for_backup(cluster)
    cluster.stop()

    set_hosts(cluster, list_addresses(2), list_addresses(2))
    for node in (*MANAGERS, "server-0", "server-1", "server-2"):
        cluster.start_node(node)
    wait_until(lambda: count_log_messages(cluster, "manager-*", "only a quorum can change that"))
    cluster.stop()
    for index in range(3):
        shutil.rmtree(cluster.directory / f"etcd-{index}" / "data")
    for node in (*MANAGERS, "server-0", "server-1", "server-2"):
        cluster.start_node(node)
    wait_until(lambda: count_log_messages(cluster, "manager-*", "refuses to serve"))
    assert "every acknowledged change" in run_recovery(cluster)
    cluster.wait_until_healthy()
    assert read_file(cluster, "/file") == b"saved"
