"""Stripes whose writer is killed before their last fragment is stored (S2, S11)."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tomllib

import pytest
import seamfs
from local_cluster import REPOSITORY, SEAMFS, pause_processes, run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

WRITER_GROUP = 54322
SERVER_COUNT = 7  # For 3 + 3 fragments and a spare.
CONTENTS = random.Random(1).randbytes(768 << 10)  # One stripe, in the file's first span.
WRITER_PROGRAM = """
import os, signal, sys, seamfs
with seamfs.Client(sys.argv[1]) as client, client.open(sys.argv[2], "r+") as file:
    file.pwrite(sys.stdin.buffer.read(), 0)
    file.fsync()
    os.kill(os.getpid(), signal.SIGKILL)
"""


@contextlib.contextmanager
def drop_packets_of_writers(cluster, server_ids):
    """Also drops what the kernel retransmits after a writer's exit, when no socket has a group."""
    servers = tomllib.loads((cluster.directory / "cluster.toml").read_text())["server"]
    ports = ", ".join(str(servers[server_id]["port"]) for server_id in server_ids)
    table = f"""table ip writers {{
        set sources {{ type inet_service; flags dynamic; }}
        chain output {{
            type filter hook output priority 0;
            meta skgid {WRITER_GROUP} tcp dport {{ {ports} }} add @sources {{ tcp sport }}
            tcp dport {{ {ports} }} tcp sport @sources drop
        }}
    }}\n"""
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "writers"], check=True)


def create_file(cluster, name):
    """Returns the layout's entry for the group of the first span."""
    with seamfs.Client(cluster.client_file) as client:
        client.open(name, "w").close()
    layout = json.loads(run_seamfs("layout", cluster.client_file, name, "--json").stdout)
    return next(group for group in layout["groups"] if group["group"] == layout["span"]["group"])


def run_killed_writer(cluster, name):
    writer = subprocess.run(
        [sys.executable, "-c", WRITER_PROGRAM, cluster.client_file, name],
        input=CONTENTS,
        env={**os.environ, "PYTHONPATH": REPOSITORY / "python"},
        group=WRITER_GROUP,
        check=False,
    )
    assert writer.returncode == -signal.SIGKILL


@contextlib.contextmanager
def abandon_stripe(cluster, name):
    """Saves CONTENTS as a stripe of five fragments, because its writer reaches only five servers.

    Yields the stripe's group, the holder outside that group, and the two without a fragment.
    """
    cluster.start("--servers", SERVER_COUNT)
    cluster.wait_until_healthy()
    group = create_file(cluster, name)
    holder, *unreachable_servers = sorted(set(range(SERVER_COUNT)) - set(group["in_sync_servers"]))
    with drop_packets_of_writers(cluster, unreachable_servers):
        run_killed_writer(cluster, name)
        yield group, holder, unreachable_servers


def destroy_servers(cluster, server_ids):
    """Restarts the servers with empty disks."""
    nodes = [f"server-{server_id}" for server_id in server_ids]
    cluster.kill_nodes(*nodes)
    for node in nodes:
        for directory in (cluster.directory / node).glob("data*/"):
            shutil.rmtree(directory)
        cluster.start_node(node)


def read_file(cluster, name):
    with seamfs.Client(cluster.client_file) as client, client.open(name) as file:
        return file.pread(2 * len(CONTENTS), 0)


def test_incomplete_stripe_survives_two_destroyed_holders(private_cluster):
    with abandon_stripe(private_cluster, "file") as (group, holder, _):
        destroy_servers(private_cluster, (group["primary_server"], holder))
        assert read_file(private_cluster, "file") == CONTENTS
        private_cluster.wait_until_healthy()


def test_maintenance_fails_if_another_server_fails_during_its_wait(private_cluster):
    cluster = private_cluster
    with abandon_stripe(cluster, "file") as (_, holder, unreachable_servers):
        failing_server = f"server-{unreachable_servers[-1]}"
        command = [SEAMFS, "maintenance", cluster.admin_file, str(holder)]
        # The stripe's completion lists all members, so it waits for the paused one.
        with (
            pause_processes([cluster.get_process_id(failing_server)]),
            subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as maintenance,
        ):
            wait_until(lambda: cluster.get_status()["notes"] or maintenance.poll() is not None)
            cluster.kill_nodes(failing_server)
            assert "not safe to stop" in maintenance.stderr.read()
    assert maintenance.returncode != 0
    assert not any("maintenance" in note for note in cluster.get_status()["notes"])
