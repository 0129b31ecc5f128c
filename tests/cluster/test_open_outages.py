"""Expected failures: outages of clients and servers that outlast their fault."""

import contextlib
import errno
import os
import select
import shutil
import subprocess
import sys
import tomllib

import pytest
import seamfs
from known_issues import expect_known_issue, needs_root, require_condition, require_within_timeout
from local_cluster import (
    RECORD_SIZE,
    REPOSITORY,
    SEAMFS,
    is_running,
    kill_while_replicated,
    run_seamfs,
    wait_until,
)
from test_disk_loss import CONTENT, MIB, SERVERS, read_range, restart_with_blank_disks, save_range
from test_forwarding import CLIENT_GROUP, filter_packets, mount_in_client_group


@contextlib.contextmanager
def start_program(*command, stdout=subprocess.DEVNULL, **options):
    with subprocess.Popen(command, stdout=stdout, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def require_success(process, message):
    require_within_timeout(lambda: process.poll() is not None, message)
    assert process.returncode == 0


def list_ports(cluster, table):
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())[table]
    return [node["port"] for node in nodes]


@needs_root
@expect_known_issue(
    "a refused connection is a broken path only if it leads to a server", is_strict=False
)
def test_client_bypasses_a_firewall_that_resets_its_leader_connections(private_cluster, tmp_path):
    """On a loaded machine, a timeout can start the forwarding."""
    cluster = private_cluster
    cluster.start("--servers", 3)
    # The leader may change, so all managers are affected.
    ports = ", ".join(map(str, list_ports(cluster, "manager")))
    rule = f"meta skgid {CLIENT_GROUP} tcp dport {{ {ports} }} reject with tcp reset"
    with (
        contextlib.ExitStack() as stack,
        mount_in_client_group(cluster.client_file, tmp_path / "mount") as mount,
    ):
        (mount / "first").write_bytes(b"x")
        with filter_packets(output=rule):
            process = stack.enter_context(start_program("mkdir", mount / "second"))
            require_success(process, "mkdir is blocked")


@needs_root
@expect_known_issue(
    "a path counts as working while the client's own bytes are acknowledged", is_strict=False
)
def test_client_bypasses_a_path_that_drops_large_replies(private_cluster, tmp_path):
    """On a loaded machine, a timeout can start the forwarding."""
    cluster = private_cluster
    cluster.start("--servers", 3)
    # Each of the first MiB of a file is in another group, so every server is the primary of some.
    names = [f"file-{index}" for index in range(6)]
    writer = cluster.mount()
    for name in names:
        with (writer / name).open("wb") as file:
            for offset in range(0, 4 * MIB, MIB):
                os.pwrite(file.fileno(), bytes(RECORD_SIZE), offset)
    port = list_ports(cluster, "server")[0]
    marking_rule = f"meta skgid {CLIENT_GROUP} ct mark set 1"
    dropping_rule = f"ct mark 1 tcp sport {port} meta length > 4096 drop"
    with (
        contextlib.ExitStack() as stack,
        mount_in_client_group(cluster.client_file, tmp_path / "mount") as mount,
        filter_packets(output=marking_rule, input=dropping_rule),
    ):
        process = stack.enter_context(start_program("cat", *(mount / name for name in names)))
        require_success(process, "the reads are blocked")


@needs_root
@expect_known_issue("opening the index needs free space")
def test_server_starts_on_a_disk_that_another_program_has_filled(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 3, "--capacity-mib", 256)
    cluster.kill_nodes("server-0")
    data_directory = cluster.directory / "server-0" / "data"
    data_directory.rename(old_directory := cluster.directory / "server-0" / "data-old")
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", data_directory], check=True)
    try:
        subprocess.run(
            ["cp", "-a", "--sparse=never", f"{old_directory}/.", data_directory], check=True
        )
        # The other program also takes the space that the server frees by deleting this file.
        (data_directory / "index" / "reserve").unlink()
        used_bytes = shutil.disk_usage(data_directory).used
        subprocess.run(["mount", "-o", f"remount,size={used_bytes}", data_directory], check=True)
        wait_until(lambda: not cluster.get_status()["fully_replicated"])
        run_seamfs("local", "start", cluster.directory, "server-0", check=False)
        process_id = cluster.get_process_id("server-0")
        wait_until(lambda: not is_running(process_id) or cluster.get_status()["fully_replicated"])
        log = (cluster.directory / "server-0" / "log").read_text()
        assert is_running(process_id) or "No space left" in log
        require_condition(is_running(process_id), "server-0 has exited")
    finally:
        subprocess.run(["umount", "--lazy", data_directory], check=True)


@contextlib.contextmanager
def start_readers(cluster, program):
    """Runs the Python source `program`, which keeps its files open until the context ends."""
    command = [
        sys.executable,
        "-c",
        f"{program}\nprint(flush=True)\nsys.stdin.read()",
        cluster.client_file,
    ]
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "python")}
    with start_program(
        *command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        require_within_timeout(
            lambda: select.select([process.stdout], [], [], 0)[0], "an open is blocked"
        )
        assert process.stdout.readline()
        yield


def start_writer(path, size_mib):
    options = ["bs=1M", f"count={size_mib}", "conv=notrunc", "oflag=sync"]
    return start_program("dd", "if=/dev/zero", f"of={path}", *options)


MANY_READERS_PROGRAM = """
import resource, sys, seamfs
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
files = [seamfs.Client(sys.argv[1]).open("survey") for _ in range(80)]
"""


@pytest.mark.loads_library
@expect_known_issue("the listener reserves no descriptors for the disks", is_strict=False)
def test_server_survives_more_clients_than_descriptors(private_cluster):
    """The server survives if a descriptor happens to be free whenever it opens a segment."""
    cluster = private_cluster
    cluster.start("--servers", 3, "--capacity-mib", 256)
    save_range(cluster, 0, MIB)
    descriptor_limit = len(os.listdir(f"/proc/{cluster.get_process_id('server-0')}/fd")) + 50
    cluster.kill_nodes("server-0")
    command = [SEAMFS, "local", "start", cluster.directory, "server-0"]
    subprocess.run(["prlimit", f"--nofile={descriptor_limit}", *command], check=True)
    process_id = cluster.get_process_id("server-0")
    cluster.wait_until_healthy()
    path = cluster.mount() / "survey"
    with contextlib.ExitStack() as stack, start_readers(cluster, MANY_READERS_PROGRAM):
        writer = stack.enter_context(start_writer(path, 80))
        require_within_timeout(
            lambda: writer.poll() is not None or not is_running(process_id), "the writer is blocked"
        )
        log = (cluster.directory / "server-0" / "log").read_text()
        require_condition(
            "Too many open files" not in log or is_running(process_id), "server-0 has exited"
        )
        assert is_running(process_id) and writer.returncode == 0


LIMITED_READER_PROGRAM = """
import contextlib, os, resource, sys, seamfs
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
client, descriptors = seamfs.Client(sys.argv[1]), []
with contextlib.suppress(OSError):
    while True:
        descriptors.append(os.dup(0))
os.close(descriptors.pop())
file = client.open("survey")
"""


@pytest.mark.loads_library
@expect_known_issue("a client neither reports nor bypasses EMFILE", is_strict=False)
def test_reader_without_descriptors_blocks_no_writer(private_cluster):
    """The reader reaches one server, which may be the only one that has to hear from it."""
    cluster = private_cluster
    cluster.start("--servers", 4)
    save_range(cluster, 0, MIB)
    path = cluster.mount() / "survey"
    with contextlib.ExitStack() as stack, start_readers(cluster, LIMITED_READER_PROGRAM):
        for server in ("server-0", "server-1"):
            kill_while_replicated(cluster, lambda _status, server=server: [server])
            cluster.start_node(server)
        require_success(stack.enter_context(start_writer(path, 8)), "the writer is blocked")


@pytest.mark.loads_library
@expect_known_issue("a listing reports the accepted loss although it has no hole")
def test_seek_finds_the_data_of_a_repaired_file(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    save_range(cluster, 0, MIB)
    cluster.wait_until_healthy()
    cluster.kill_nodes("server-2")
    save_range(cluster, MIB, 2 * MIB)
    cluster.kill_nodes(*SERVERS[:2])
    restart_with_blank_disks(cluster, SERVERS[:2])
    for server in SERVERS[:2]:
        shutil.rmtree(cluster.directory / server / "unmounted")
    run_seamfs("accept-loss", cluster.admin_file)
    cluster.wait_until_healthy()
    run_seamfs("salvage", cluster.admin_file, "survey")
    with seamfs.Client(cluster.client_file) as client, client.open("survey", "r+") as file:
        file.pwrite(CONTENT[: 2 * MIB], 0)
        file.truncate(2 * MIB)
    assert read_range(cluster, 0, 4 * MIB) == CONTENT[: 2 * MIB]
    with open(cluster.mount() / "survey", "rb", buffering=0) as file:
        try:
            assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 0
        except OSError as error:
            require_condition(error.errno != errno.EIO, "SEEK_DATA fails with EIO")
            raise
