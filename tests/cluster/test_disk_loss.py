"""Blank and lost server disks on real processes, following docs/internals/replication.md."""

import contextlib
import errno
import json
import os
import shutil
import tomllib

import pytest
import seamfs
from local_cluster import (
    RECORD_SIZE,
    expect_errno,
    kill_while_replicated,
    run_seamfs,
    start_mount_process,
    wait_until,
)

pytestmark = pytest.mark.loads_library

MIB = 1 << 20
SERVERS = ("server-0", "server-1", "server-2")
CONTENT = os.urandom(8 * MIB)


def save_range(cluster, begin, end):
    mode = "r+" if begin else "w"
    with seamfs.Client(cluster.client_file) as client, client.open("survey", mode) as file:
        file.pwrite(CONTENT[begin:end], begin)


def read_range(cluster, begin, end):
    with seamfs.Client(cluster.client_file) as client, client.open("survey") as file:
        return bytes(file.pread(end - begin, begin))


def find_last_span_group(cluster, path):
    layout = json.loads(run_seamfs("layout", cluster.client_file, path, "--json").stdout)
    return layout["span"]["group"]


def list_members(status, group):
    return [f"server-{server_id}" for server_id in status["group_servers"][group]]


def restart_with_blank_disks(cluster, servers):
    """Returns the output of `seamfs status` once it names the remedy."""
    for server in servers:
        (cluster.directory / server / "data").rename(cluster.directory / server / "unmounted")
    for server in SERVERS:
        cluster.start_node(server)
    group_count = cluster.get_status()["groups"]

    def get_settled_status():
        result = run_seamfs("status", cluster.client_file, check=False)
        is_settled = (
            f"{group_count} groups wait" in result.stdout and "is down" not in result.stdout
        )
        return is_settled and result

    result = wait_until(get_settled_status)
    assert result.returncode == 1
    return result.stdout


@pytest.fixture
def survey_cluster(private_cluster):
    private_cluster.start("--servers", 3)
    save_range(private_cluster, 0, 4 * MIB)
    private_cluster.wait_until_healthy()
    yield private_cluster
    for directory in private_cluster.directory.glob("*/unmounted"):
        shutil.rmtree(directory)


def test_status_names_unmounted_disks_and_mounting_them_restores_everything(survey_cluster):
    kill_while_replicated(survey_cluster, lambda _status: SERVERS)
    status = restart_with_blank_disks(survey_cluster, SERVERS[:2])
    assert "seamfs accept-loss" in status and "/survey" in status
    survey_cluster.kill_nodes(*SERVERS[:2])
    for server in SERVERS[:2]:
        directory = survey_cluster.directory / server
        assert (
            tomllib.loads((directory / "unmounted/identity.toml").read_text())["disk_id"] in status
        )
        shutil.rmtree(directory / "data")
        (directory / "unmounted").rename(directory / "data")
        survey_cluster.start_node(server)
    survey_cluster.wait_until_healthy()
    assert read_range(survey_cluster, 0, 8 * MIB) == CONTENT[: 4 * MIB]


def test_status_promises_no_rebuild_of_servers_that_groups_wait_for(survey_cluster):
    kill_while_replicated(survey_cluster, lambda _status: SERVERS)
    (survey_cluster.directory / "server-0/data").rename(
        survey_cluster.directory / "server-0/unmounted"
    )
    for server in SERVERS[:2]:
        survey_cluster.start_node(server)

    def get_waiting_status():
        status = run_seamfs("status", survey_cluster.client_file, check=False).stdout
        return "is down. Read its log and restart it. Groups wait" in status and status

    assert "rebuilt elsewhere" not in wait_until(get_waiting_status)


def test_accepted_loss_does_not_spread_to_the_second_copy(survey_cluster, tmp_path):
    copy = ("copy", f"{survey_cluster.client_file}:survey", tmp_path / "survey", "--json")
    survey_cluster.kill_nodes("server-2")
    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    run_seamfs(*copy)
    survey_cluster.kill_nodes(*SERVERS[:2])
    restart_with_blank_disks(survey_cluster, SERVERS[:2])
    run_seamfs("accept-loss", survey_cluster.admin_file)
    survey_cluster.wait_until_healthy()
    assert run_seamfs(*copy, check=False).returncode == 1

    # The size is right again and no version has risen, but the second half is lost.
    run_seamfs("salvage", survey_cluster.admin_file, "survey")
    with seamfs.Client(survey_cluster.client_file) as client, client.open("survey", "r+") as file:
        file.truncate(8 * MIB)
    assert run_seamfs(*copy, check=False).returncode == 1
    assert (tmp_path / "survey").read_bytes() == CONTENT
    run_seamfs("verify", tmp_path / "survey")

    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    report = json.loads(run_seamfs(*copy).stdout)
    assert (report["read_bytes"], report["sent_bytes"]) == (8 * MIB, 0)


def test_copy_salvages_a_file_with_an_accepted_loss(survey_cluster, tmp_path):
    copy = ("copy", f"{survey_cluster.client_file}:survey")
    survey_cluster.kill_nodes("server-2")
    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    run_seamfs(*copy, tmp_path / "intact")
    salvage_after_disk_loss(survey_cluster, "survey")
    with seamfs.Client(survey_cluster.client_file) as client, client.open("survey", "r+") as file:
        file.truncate(8 * MIB)
    for _ in range(2):
        result = run_seamfs(*copy, tmp_path / "salvaged", "--salvage", check=False)
        assert result.returncode == 2, result.stderr
        assert f"offset={4 * MIB} length={4 * MIB} may be lost" in result.stderr
    assert (tmp_path / "salvaged").read_bytes() == CONTENT[: 4 * MIB] + bytes(4 * MIB)
    assert run_seamfs("verify", tmp_path / "salvaged", check=False).returncode == 2
    assert run_seamfs(*copy, tmp_path / "salvaged", check=False).returncode == 1
    assert run_seamfs(*copy, tmp_path / "intact", "--salvage", check=False).returncode == 1
    assert (tmp_path / "intact").read_bytes() == CONTENT

    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    run_seamfs(*copy, tmp_path / "salvaged")
    run_seamfs("verify", tmp_path / "salvaged")
    assert (tmp_path / "salvaged").read_bytes() == CONTENT


def test_accepted_loss_reads_as_eio_until_the_file_is_repaired(survey_cluster):
    survey_cluster.kill_nodes("server-2")
    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    survey_cluster.kill_nodes(*SERVERS[:2])
    assert "LOSE SAVED DATA" in restart_with_blank_disks(survey_cluster, SERVERS[:2])
    assert run_seamfs("accept-loss", survey_cluster.client_file, check=False).returncode != 0
    preview = run_seamfs("accept-loss", survey_cluster.admin_file, "--dry-run").stdout
    assert "LOSE SAVED DATA" in preview and '"/survey"' in preview
    assert "LOSE SAVED DATA" in run_seamfs("accept-loss", survey_cluster.admin_file).stdout
    survey_cluster.wait_until_healthy()

    assert survey_cluster.get_status()["affected_files"] == ["/survey"]
    path = survey_cluster.mount() / "survey"
    with expect_errno(errno.EIO):
        read_range(survey_cluster, 0, 4 * MIB)
    with expect_errno(errno.EIO):
        path.stat()
    with seamfs.Client(survey_cluster.client_file) as client, expect_errno(errno.EIO):
        client.stat("survey")
    assert run_seamfs("salvage", survey_cluster.admin_file, check=False).returncode != 0
    run_seamfs("salvage", survey_cluster.admin_file, "survey")
    wait_until(lambda: os.access(path, os.R_OK))

    assert read_range(survey_cluster, 0, 4 * MIB) == CONTENT[: 4 * MIB]
    with expect_errno(errno.EIO):
        read_range(survey_cluster, 0, 8 * MIB)
    with expect_errno(errno.EIO):
        path.read_bytes()
    with open(path, "rb", buffering=0) as file, expect_errno(errno.EIO):
        os.lseek(file.fileno(), 0, os.SEEK_HOLE)
    with open(path, "rb") as source, open(os.devnull, "wb") as sink, expect_errno(errno.EIO):
        while os.sendfile(sink.fileno(), source.fileno(), None, MIB):
            pass
    os.utime(path, (1, 1))
    for command, exit_status in (("holes", 2), ("extents", 0)):
        result = run_seamfs(command, survey_cluster.client_file, "survey", "--json", check=False)
        assert result.returncode == exit_status and json.loads(result.stdout)["has_accepted_loss"]

    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    os.truncate(path, 8 * MIB)
    assert path.read_bytes() == CONTENT


def test_python_read_sees_an_unsaved_write_in_a_file_with_an_accepted_loss(survey_cluster):
    survey_cluster.kill_nodes("server-2")
    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    survey_cluster.kill_nodes(*SERVERS[:2])
    restart_with_blank_disks(survey_cluster, SERVERS[:2])
    run_seamfs("accept-loss", survey_cluster.admin_file)
    survey_cluster.wait_until_healthy()
    run_seamfs("salvage", survey_cluster.admin_file, "survey")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(seamfs.Client(survey_cluster.client_file)) for _ in range(6)]
        reader, *writers = [client.open("survey", "r+") for client in clients]

        def write_behind_hole(offset):
            for writer in writers:
                offset += writer.pwrite(b"x", offset)
            writers[0].pwrite(b"end", offset + 25 * MIB)
            reader.seek(offset)

        write_behind_hole(4 * MIB)
        with expect_errno(errno.EIO):  # The hole may be lost data.
            reader.read()
        reader.truncate(64 * MIB)  # Declares that no lost byte lies above that size.
        write_behind_hole(64 * MIB)
        assert reader.read() == bytes(25 * MIB) + b"end"


def test_sendfile_reports_an_accepted_loss(survey_cluster):
    survey_cluster.kill_nodes("server-2")
    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    mount = survey_cluster.mount()
    (mount / "new").write_bytes(CONTENT[:MIB])
    unexpected_results = {}

    def check_eio(name, function, *arguments):
        try:
            unexpected_results[name] = function(*arguments)
        except OSError as error:
            if error.errno != errno.EIO:
                unexpected_results[name] = error

    with open(mount / "survey", "rb") as source, open(os.devnull, "wb") as sink:
        survey_cluster.kill_nodes(*SERVERS[:2])
        restart_with_blank_disks(survey_cluster, SERVERS[:2])
        run_seamfs("accept-loss", survey_cluster.admin_file)
        survey_cluster.wait_until_healthy()
        wait_until(lambda: not os.access(mount / "survey", os.R_OK))
        check_eio("old descriptor", os.sendfile, sink.fileno(), source.fileno(), 6 * MIB, MIB)
        run_seamfs("salvage", survey_cluster.admin_file, "new")
        wait_until(lambda: os.access(mount / "new", os.R_OK))
        with open(mount / "new", "rb") as salvaged:
            check_eio("salvaged file", os.sendfile, sink.fileno(), salvaged.fileno(), 0, MIB)
            assert os.fstat(salvaged.fileno()).st_size == 0
            check_eio("SEEK_END", os.lseek, salvaged.fileno(), 0, os.SEEK_END)
            with open(mount / "copy", "wb") as copy:
                check_eio("copy", os.copy_file_range, salvaged.fileno(), copy.fileno(), MIB)
        check_eio("copyfile", shutil.copyfile, mount / "new", mount / "copy")
    with seamfs.Client(survey_cluster.client_file) as client, client.open("new", "r+") as file:
        with pytest.raises(TimeoutError):  # R8: it waits until the lost bytes are written again.
            file.pread_wait(bytearray(4), 100, 2)
        file.truncate(0)
    assert (mount / "new").read_bytes() == b""
    if unexpected_results:
        pytest.fail(f"expected EIO: {unexpected_results}")


def salvage_after_disk_loss(cluster, name):
    cluster.kill_nodes(*SERVERS[:2])
    restart_with_blank_disks(cluster, SERVERS[:2])
    run_seamfs("accept-loss", cluster.admin_file)
    cluster.wait_until_healthy()
    run_seamfs("salvage", cluster.admin_file, name)


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
def test_untraced_append_to_a_wholly_lost_file_leaves_no_hole(survey_cluster, tmp_path):
    survey_cluster.kill_nodes("server-2")
    with seamfs.Client(survey_cluster.client_file) as client, client.open("new", "w") as file:
        file.write(b"old")
    salvage_after_disk_loss(survey_cluster, "new")
    unshare = ["unshare", "--pid", "--fork", "--kill-child"]
    with start_mount_process(survey_cluster, tmp_path, unshare):
        wait_until(lambda: os.access(tmp_path / "new", os.R_OK))
        with open(tmp_path / "new", "r+b") as file:
            with expect_errno(errno.EIO):
                os.pwritev(file.fileno(), [b"new"], 0, os.RWF_APPEND)
            assert os.fstat(file.fileno()).st_size == 0
            os.ftruncate(file.fileno(), 0)
            os.pwritev(file.fileno(), [b"new"], 0, os.RWF_APPEND)
        assert (tmp_path / "new").read_bytes() == b"new"


def test_sendfile_at_the_surviving_size_reports_an_accepted_loss(survey_cluster):
    survey_cluster.kill_nodes("server-2")
    save_range(survey_cluster, 4 * MIB, 8 * MIB)
    salvage_after_disk_loss(survey_cluster, "survey")
    path = survey_cluster.mount() / "survey"
    wait_until(lambda: os.access(path, os.R_OK))
    with open(path, "rb") as source, open(os.devnull, "wb") as sink:
        for offset in (4 * MIB, 1 << 40):
            with expect_errno(errno.EIO):
                os.sendfile(sink.fileno(), source.fileno(), offset, MIB)
        assert os.fstat(source.fileno()).st_size == 4 * MIB
        assert os.sendfile(sink.fileno(), source.fileno(), 0, MIB) == MIB


def test_holes_lists_the_collected_stripe_of_an_old_copy(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 10)
    wait_until(lambda: cluster.get_status()["moving_groups"] == 0)
    cluster.wait_until_healthy()
    save_range(cluster, 0, 3 * RECORD_SIZE)
    group = find_last_span_group(cluster, "survey")
    # Collection waits for a backup that is down, so the old copy is a snapshot.
    (old_server,) = kill_while_replicated(cluster, lambda status: list_members(status, group)[:1])
    data_directory = cluster.directory / old_server / "data"
    snapshot = shutil.copytree(data_directory, data_directory.with_name("data-snapshot"))
    cluster.start_node(old_server)
    save_range(cluster, 0, 3 * RECORD_SIZE)

    def is_stripe_collected():
        statistics = (server["statistics"] for server in cluster.get_status()["servers"])
        return any(entry["collected_stripes_total"] for entry in statistics)

    def accept_losses():
        run_seamfs("accept-loss", cluster.admin_file, check=False)
        return cluster.is_healthy()

    wait_until(is_stripe_collected)
    cluster.wait_until_healthy()
    servers = kill_while_replicated(
        cluster, lambda status: {old_server, *list_members(status, group)}
    )
    for server in servers:
        shutil.rmtree(cluster.directory / server / "data")
    snapshot.rename(data_directory)
    for server in servers:
        cluster.start_node(server)
    wait_until(lambda: cluster.get_status()["waiting_groups"] > 0)
    wait_until(lambda: all(server["state"] != "down" for server in cluster.get_status()["servers"]))
    wait_until(accept_losses)
    run_seamfs("salvage", cluster.admin_file, "survey")

    with expect_errno(errno.EIO):
        read_range(cluster, 0, 3 * RECORD_SIZE)
    command = ("holes", cluster.client_file, "survey", "--records", 3, "--json")
    result = run_seamfs(*command, check=False)
    assert result.returncode == 2 and json.loads(result.stdout)["missing_record_count"] > 0


def test_status_lists_only_the_files_that_a_loss_affects(private_cluster):
    private_cluster.start("--servers", 9)
    paths = [f"/file-{index}" for index in range(24)]
    with seamfs.Client(private_cluster.client_file) as client:
        for path in paths:
            with client.open(path, "w") as file:
                file.pwrite(b"saved", 0)
    wait_until(lambda: private_cluster.get_status()["moving_groups"] == 0)
    private_cluster.wait_until_healthy()
    group = find_last_span_group(private_cluster, paths[0])
    # The primary and two backups. A fourth blank disk could hide stripes of any file.
    for server in kill_while_replicated(
        private_cluster, lambda status: list_members(status, group)[:3]
    ):
        shutil.rmtree(private_cluster.directory / server / "data")
        private_cluster.start_node(server)

    def accept_losses():
        run_seamfs("accept-loss", private_cluster.admin_file, check=False)
        return private_cluster.is_healthy()

    wait_until(lambda: private_cluster.get_status()["waiting_groups"] > 0)
    wait_until(accept_losses)

    def list_affected_files():
        status = private_cluster.get_status()
        return not status["has_more_affected_files"] and set(status["affected_files"])

    affected_paths = wait_until(list_affected_files)
    assert paths[0] in affected_paths and affected_paths < set(paths)
    with seamfs.Client(private_cluster.client_file) as client:
        for path in affected_paths:
            with expect_errno(errno.EIO):
                client.stat(path)
        for path in set(paths) - affected_paths:
            with client.open(path) as file:
                assert bytes(file.pread(100, 0)) == b"saved"
