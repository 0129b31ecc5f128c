"""Expected failures: outages of the managers that outlast their fault, and their warnings."""

import contextlib
import json
import re
import shutil
import ssl
import subprocess
import time
import tomllib
import urllib.request

import pytest
from known_issues import expect_known_issue, needs_root, require_within_timeout
from local_cluster import MANAGERS, SEAMFS, pause_processes, run_seamfs, wait_until
from test_certificates import run_init
from test_five_managers import (
    count_catch_ups,
    list_control_nodes,
    wait_for_leader,
    wait_for_members,
)
from test_forwarding import CLIENT_GROUP, filter_packets
from test_metadata_recovery import count_log_messages


@pytest.fixture
def running_cluster(private_cluster):
    private_cluster.start("--servers", 3)
    wait_for_members(private_cluster)
    return private_cluster


def require_leader(cluster):
    """Without a leading manager, status has no output."""
    command = ("status", cluster.client_file, "--json")
    require_within_timeout(lambda: run_seamfs(*command, check=False).stdout, "no manager leads")


def require_report(cluster, pattern, managers):
    """Ignores a status unless one of `managers` leads, because any stall can change the leader."""

    def check_status():
        output = run_seamfs("status", cluster.client_file, "--json", check=False).stdout
        status = output and json.loads(output)
        return (
            status
            and f"manager-{status['leading_manager']}" in managers
            and re.search(pattern, str(status["problems"] + status["warnings"]))
        )

    require_within_timeout(check_status, f"status does not report {pattern!r}", timeout=10)


def get_peer_port(cluster, index):
    manager = tomllib.loads((cluster.directory / "cluster.toml").read_text())["manager"][index]
    return manager.get("etcd_peer_port", manager["port"] + 3)


def add_two_managers(cluster):
    """Writes the files of five managers, and starts no node."""
    with (cluster.directory / "cluster.toml").open("a") as spec:
        for index in (3, 4):
            spec.write(f'[[manager]]\nhost = "127.0.0.1"\netcd_directory = "../etcd-{index}"\n')
            spec.write(f"port = {9000 + 4 * index}\n")  # Below the ports of `seamfs local`.
    run_init(cluster)


@needs_root
@expect_known_issue(
    "a cold start waits until each reachable peer has read the local summary", is_strict=False
)
def test_etcd_starts_beside_a_manager_that_cannot_connect(running_cluster):
    """On a loaded machine, the others can take that manager for missing, and start."""
    cluster = running_cluster
    cluster.kill_nodes(*list_control_nodes(range(3)))
    ports = f"{get_peer_port(cluster, 0)}, {get_peer_port(cluster, 1)}"
    with filter_packets(output=f"meta skgid {CLIENT_GROUP} tcp dport {{ {ports} }} drop"):
        command = [SEAMFS, "local", "start", cluster.directory, "manager-2"]
        subprocess.run(command, group=CLIENT_GROUP, check=True)
        for manager in MANAGERS[:2]:
            cluster.start_node(manager)
        require_leader(cluster)


def fetch_members(cluster):
    directory = cluster.directory / "manager-0"
    context = ssl.create_default_context(cafile=directory / "etcd-authority.pem")
    context.load_cert_chain(directory / "etcd.pem", directory / "etcd.key")
    handlers = (urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    url = f"https://127.0.0.1:{get_peer_port(cluster, 0)}/members"
    with urllib.request.build_opener(*handlers).open(url, timeout=120) as response:
        return json.load(response)


def pause_control_nodes(cluster, index):
    nodes = list_control_nodes([index])
    cluster.allow_failures(*nodes)
    return pause_processes([cluster.get_process_id(node) for node in nodes])


@expect_known_issue("etcd's discovery has no timeout; the pause can miss it", is_strict=False)
def test_member_rejoins_although_a_second_peer_freezes(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3, "--managers", 5)
    wait_for_members(cluster)
    # etcd fetches /members from the first peer that answers, in the order of their URLs. It then
    # fetches /version in the order of their IDs, and waits for 10 s for a paused peer.
    member_ids = {member["name"]: member["id"] for member in fetch_members(cluster)}
    indexes = sorted(range(4), key=lambda index: str(get_peer_port(cluster, index)))[:2]
    first_index, second_index = sorted(indexes, key=lambda index: member_ids[f"etcd-{index}"])
    with contextlib.ExitStack() as stack:
        stack.enter_context(pause_control_nodes(cluster, first_index))
        cluster.kill_nodes(*list_control_nodes([4]))
        old_count = count_catch_ups(cluster, 4)
        cluster.start_node("manager-4")
        port = get_peer_port(cluster, second_index)
        wait_until(
            lambda: is_connected(cluster, "etcd-4", port) or count_catch_ups(cluster, 4) > old_count
        )
        time.sleep(3)
        stack.enter_context(pause_control_nodes(cluster, second_index))
        time.sleep(3)  # A leader without a quorum has stepped down.
        require_leader(cluster)


def is_connected(cluster, node, port):
    """True if `node` has an established TCP connection to `port`."""
    command = ["ss", "--tcp", "--processes", "state", "established", f"dport = :{port}"]
    with contextlib.suppress(FileNotFoundError):  # It has not started yet.
        process_id = cluster.get_process_id(node)
        return f"pid={process_id}," in subprocess.check_output(command, text=True)
    return False


@expect_known_issue("a cold start takes its quorum from the configuration, not from the membership")
def test_etcd_starts_without_one_old_manager_during_growth(running_cluster):
    cluster = running_cluster
    cluster.kill_nodes(*list_control_nodes(range(3)))
    add_two_managers(cluster)
    for index in range(1, 5):
        cluster.start_node(f"manager-{index}")
    require_leader(cluster)


@needs_root
@expect_known_issue("the leader probes only the members of its own, older configuration")
def test_status_reports_a_new_member_that_cannot_start(running_cluster):
    cluster = running_cluster
    add_two_managers(cluster)
    with contextlib.ExitStack() as stack:
        for index in (3, 4):
            directory = cluster.directory / f"etcd-{index}"
            mount_command = ["mount", "--mkdir", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory]
            subprocess.run(mount_command, check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
            (directory / "filler").write_bytes(bytes(1 << 20))
            cluster.start_node(f"manager-{index}")
        wait_until(lambda: count_log_messages(cluster, "manager-[34]", "No space left"))
        wait_until(lambda: len(fetch_members(cluster)) > 3)
        require_report(cluster, "etcd-[34]", MANAGERS)


@expect_known_issue("only the certificates of the leader and of its connections are checked")
def test_status_warns_of_the_certificates_of_standby_managers(running_cluster, tmp_path):
    cluster = running_cluster
    spec = tmp_path / "cluster.toml"
    spec.write_text("certificate_days = 2\n" + (cluster.directory / "cluster.toml").read_text())
    shutil.copytree(cluster.directory / "authority", tmp_path / "short" / "authority")
    run_seamfs("init", spec, tmp_path / "short")
    leader = MANAGERS[wait_for_leader(cluster)]
    standby = next(manager for manager in MANAGERS if manager != leader)
    cluster.kill_nodes(standby)
    for name in ("seamfs.pem", "seamfs.key"):
        shutil.copy(tmp_path / "short" / standby / name, cluster.directory / standby)
    cluster.start_node(standby)
    require_report(cluster, f"certificates expire.*{standby}", set(MANAGERS) - {standby})


def expire_etcd_certificate(cluster, manager):
    path, authority = cluster.directory / manager / "etcd.pem", cluster.directory / "authority"
    command = ["openssl", "x509", "-copy_extensions", "copy"]
    request = subprocess.check_output(
        [*command, "-x509toreq", "-in", path, "-signkey", path.with_suffix(".key")]
    )
    signer = ["-CA", authority / "etcd.pem", "-CAkey", authority / "etcd.key"]
    subprocess.run(
        [*command, "-req", *signer, "-days", "0", "-out", path], input=request, check=True
    )


@expect_known_issue("the summary server loads etcd.pem only when its wait begins")
def test_renewal_of_expired_certificates_ends_the_wait_for_a_quorum(running_cluster):
    cluster = running_cluster
    cluster.kill_nodes(*list_control_nodes(range(3)))
    for manager in MANAGERS[1:]:
        expire_etcd_certificate(cluster, manager)
    time.sleep(2)  # A certificate is valid through the second of its expiry.

    def count_waits(manager):
        return count_log_messages(cluster, manager, "Start every manager")

    old_counts = {manager: count_waits(manager) for manager in MANAGERS}
    for manager in MANAGERS:
        cluster.start_node(manager)
    wait_until(lambda: all(count_waits(manager) > old_counts[manager] for manager in MANAGERS))
    run_init(cluster, "--renew")
    require_leader(cluster)
