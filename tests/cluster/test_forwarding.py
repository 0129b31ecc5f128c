"""Clients that a firewall separates from all servers but one, which forwards for them."""

import contextlib
import errno
import os
import subprocess
import tomllib

import pytest
from local_cluster import RECORD_SIZE, SEAMFS, expect_errno, run_seamfs, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="cutting links needs root")

CLIENT_GROUP = 54322


@contextlib.contextmanager
def mount_in_client_group(cluster_file, path):
    path.mkdir()
    command = [SEAMFS, "mount", cluster_file, path, "--foreground"]
    with subprocess.Popen(command, group=CLIENT_GROUP) as process:
        try:
            wait_until(path.is_mount)
            yield path
        finally:
            process.kill()
            subprocess.run(["umount", "--lazy", path], check=False)


@contextlib.contextmanager
def filter_packets(**rules_by_hook):
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; "
        for hook, rule in rules_by_hook.items()
    )
    table = f"table ip forwarding {{ {chains}}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "forwarding"], check=True)


def drop_client_packets(nodes):
    ports = ", ".join(str(node["port"]) for node in nodes)
    return filter_packets(output=f"meta skgid {CLIENT_GROUP} tcp dport {{ {ports} }} drop")


def test_forwarded_clients_keep_their_guarantees_and_permissions(private_cluster, tmp_path):
    cluster, directory = private_cluster, private_cluster.directory
    cluster.start("--servers", 4, "--disks", 2)
    run_seamfs("init", directory / "cluster.toml", directory, "--reader", "analyst")
    servers = tomllib.loads((directory / "cluster.toml").read_text())["server"]
    peer_path = cluster.mount() / "survey"
    old_bytes, new_bytes = os.urandom(200 * RECORD_SIZE), os.urandom(200 * RECORD_SIZE)
    peer_path.write_bytes(old_bytes)
    with (
        mount_in_client_group(cluster.client_file, tmp_path / "writer") as writer,
        mount_in_client_group(directory / "analyst.toml", tmp_path / "reader") as reader,
        (writer / "survey").open("r+b", buffering=0) as file,
    ):
        file.write(new_bytes[:RECORD_SIZE])
        with drop_client_packets(servers[1:]):
            file.write(new_bytes[RECORD_SIZE:])
            assert peer_path.read_bytes() == new_bytes
            assert (reader / "survey").read_bytes() == new_bytes
            os.fsync(file.fileno())
            wait_until(lambda: "only through another" in str(cluster.get_status()["problems"]))

            with expect_errno(errno.EROFS):
                (reader / "survey").write_bytes(b"")
            descriptor = os.open(reader / "survey", os.O_RDONLY)
            run_seamfs("revoke", cluster.admin_file, directory / "analyst" / "seamfs.pem")
            peer_path.write_bytes(old_bytes)
            with expect_errno(errno.EIO):
                os.read(descriptor, RECORD_SIZE)
            with contextlib.suppress(OSError):
                os.close(descriptor)
        wait_until(lambda: "only through another" not in str(cluster.get_status()["problems"]))
