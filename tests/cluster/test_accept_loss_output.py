"""What `seamfs accept-loss` prints while no group waits."""

import shutil
import tomllib

from local_cluster import run_seamfs, wait_until

SERVERS = ("server-0", "server-1", "server-2")


def test_command_and_dry_run_name_the_disk_that_they_give_up(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    cluster.wait_until_healthy()
    directory = cluster.directory / "server-2" / "data"
    disk_id = tomllib.loads((directory / "identity.toml").read_text())["disk_id"]
    cluster.kill_nodes(*SERVERS)
    shutil.rmtree(directory)
    for server in SERVERS:
        cluster.start_node(server)

    def read_output(*options):
        return run_seamfs("accept-loss", cluster.admin_file, *options, check=False).stdout

    effect = f"GIVE UP the missing disks with disk_id {disk_id}"
    wait_until(lambda: effect in read_output("--dry-run"))
    cluster.wait_until_healthy()
    wait_until(lambda: effect in read_output())
    assert "GIVE UP" not in read_output("--dry-run")
