"""Follows "Recover from the loss of etcd" in docs/troubleshooting.md."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import tomllib

import pytest
import seamfs
from local_cluster import MANAGERS, SEAMFS, is_running, run_seamfs, wait_until

SURVEY = ("--file", "/survey", "--writers", 4, "--duration", 20, "--json")
CONTROL_NODES = [f"{kind}-{index}" for kind in ("manager", "etcd") for index in range(3)]
ETCD_CLIENT_PORT_OFFSET = 2


class EtcdRestartLoopError(Exception):
    """A member with a mixed Raft log exits at every start. See paused-etcd-member.md."""


def wait_for_backup(cluster):
    def is_current():
        statistics = cluster.get_status()["manager_statistics"]
        return (statistics["backup_copies"], statistics["backup_age_seconds"]) == (3, 0)

    wait_until(is_current)


def wait_for_stored_bytes(cluster, expected_count):
    def list_counts():
        return [server["statistics"]["stored_bytes"] for server in cluster.get_status()["servers"]]

    wait_until(lambda: list_counts() == [expected_count] * 3)


def delete_etcd_directories(cluster, indexes):
    for index in indexes:
        shutil.rmtree(cluster.directory / f"etcd-{index}" / "data")


def delete_server_backups(cluster):
    for path in cluster.directory.glob("server-*/data/metadata/backup"):
        path.unlink()


def count_log_messages(cluster, node_pattern, message):
    paths = cluster.directory.glob(f"{node_pattern}/log")
    return sum(path.read_text().count(message) for path in paths)


def start_nodes(cluster, nodes):
    """Waits until each server in `nodes` has reached the manager, which refuses its heartbeat."""

    def count_refusals(server):
        return count_log_messages(cluster, server, "so the manager refuses to serve")

    old_counts = {node: count_refusals(node) for node in nodes if node.startswith("server")}
    for node in nodes:
        if not node.startswith("etcd"):
            cluster.start_node(node)
    wait_until(lambda: all(count_refusals(node) > count for node, count in old_counts.items()))


def run_recovery(cluster, *options):
    """Repeats the command only if a new leading manager lacks the uploaded backup file."""

    def count_terms():
        return count_log_messages(cluster, "manager-*", " leads: term=")

    def run_command():
        term_count = count_terms()
        result = run_seamfs("recover", cluster.admin_file, *options, check=False)
        is_upload_lost = "the upload was interrupted" in result.stderr
        return None if is_upload_lost and count_terms() > term_count else result

    result = wait_until(run_command)
    assert result.returncode == 0, result.stderr
    return result.stdout


def start_and_recover(cluster, nodes, *options):
    start_nodes(cluster, nodes)

    def get_status_with_command():
        result = run_seamfs("status", cluster.client_file, check=False)
        assert result.returncode == 1
        output = result.stdout + result.stderr
        return "`seamfs recover ADMIN_FILE`" in output and output

    assert "start the servers" not in wait_until(get_status_with_command)
    output = run_recovery(cluster, *options)
    cluster.wait_until_healthy()
    return output


def write_file(cluster, path, data):
    with seamfs.Client(cluster.client_file) as client, client.open(path, "w") as file:
        file.write(data)
        return client.stat(path).st_ino


def read_file(cluster, path):
    with seamfs.Client(cluster.client_file) as client, client.open(path, "r") as file:
        return file.read()


def test_survey_continues_after_all_etcd_directories_are_deleted(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    saved_log = tmp_path / "saved"
    command = ["bench", "survey", private_cluster.client_file, *SURVEY, "--saved-log", saved_log]
    writer_options = ["--readers", 2, "--rate", "4MB", "--fsync-interval", 4, "--timeout", 300]
    with subprocess.Popen(
        [SEAMFS, *map(str, command + writer_options), "--keep"], stdout=subprocess.PIPE
    ) as survey:
        try:
            wait_until(lambda: saved_log.exists() and any(map(int, saved_log.read_text().split())))
            wait_for_backup(private_cluster)
            private_cluster.kill_nodes(*CONTROL_NODES)
            delete_etcd_directories(private_cluster, range(3))
            assert "sessions continue" in start_and_recover(private_cluster, CONTROL_NODES)
            report = json.loads(survey.communicate(timeout=300)[0])
        finally:
            survey.terminate()
    assert (report["wrong_bytes"], report["errors"], survey.returncode) == (0, 0, 0)
    run_seamfs(*command, "--verify")

    refusal = run_seamfs("recover", private_cluster.admin_file, check=False)
    assert refusal.returncode == 1
    assert "nothing to recover" in refusal.stderr


@pytest.mark.loads_library
def test_backup_file_restores_names_and_newer_files_are_found(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    old_data, new_data = os.urandom(3_000_000), os.urandom(60_000_000)
    write_file(private_cluster, "/old", old_data)
    write_file(private_cluster, "/deleted", old_data)
    wait_for_stored_bytes(private_cluster, 2 * len(old_data))
    run_seamfs("backup", private_cluster.admin_file, tmp_path / "backup")
    with seamfs.Client(private_cluster.client_file) as client:
        client.unlink("/deleted", permanently=True)
    # Until the servers delete its data, the file may return whole.
    wait_for_stored_bytes(private_cluster, len(old_data))
    new_inode = write_file(private_cluster, "/new", new_data)
    nodes = private_cluster.list_nodes()
    private_cluster.kill_nodes(*nodes)
    delete_etcd_directories(private_cluster, range(3))
    delete_server_backups(private_cluster)

    output = start_and_recover(private_cluster, nodes, "--from", tmp_path / "backup")
    assert "1 files without a name are in /lost+found" in output
    assert read_file(private_cluster, "/old") == old_data
    assert read_file(private_cluster, f"/lost+found/{new_inode}") == new_data
    with pytest.raises(FileNotFoundError):
        read_file(private_cluster, "/deleted")
    assert write_file(private_cluster, "/later", old_data) > new_inode


@pytest.mark.loads_library
def test_recovery_from_an_older_file_is_not_exact(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 3)
    nodes = cluster.list_nodes()
    with seamfs.Client(cluster.client_file) as client:
        client.mkdir("/old")
        wait_for_backup(cluster)
        run_seamfs("backup", cluster.admin_file, tmp_path / "backup")
        client.mkdir("/new")
        cluster.kill_nodes(*nodes)
        delete_etcd_directories(cluster, range(3))
        delete_server_backups(cluster)
        output = start_and_recover(cluster, nodes, "--from", tmp_path / "backup")
    assert "every acknowledged change" not in output


def exchange_directories(first, second):
    temporary = first.rename(first.with_suffix(".exchanged"))
    second.rename(first)
    temporary.rename(second)


def test_blank_server_of_an_empty_etcd_does_not_stop_the_real_one(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    cluster.stop()
    shutil.rmtree(cluster.directory / "server-0" / "data")
    for index in range(3):
        member = cluster.directory / f"etcd-{index}"
        (member / "data").rename(member / "real")
        cluster.start_node(f"manager-{index}")
    cluster.start_node("server-0")
    # Each command raises the revision, into the range that the real store has skipped.
    for _ in range(20):
        wait_until(lambda: run_seamfs("scrub", cluster.admin_file, check=False).returncode == 0)
    cluster.stop()

    for member in cluster.directory.glob("etcd-*"):
        exchange_directories(member / "data", member / "real")
    cluster.start()
    cluster.wait_until_healthy()


def test_exchanged_etcd_directories_are_refused(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    cluster.stop()
    directories = [cluster.directory / f"etcd-{index}" / "data" for index in (0, 1)]
    exchange_directories(*directories)
    cluster.start_node("manager-0")
    log = cluster.directory / "manager-0" / "log"
    wait_until(lambda: "belongs to member_index=1, expected 0" in log.read_text())
    cluster.stop()

    exchange_directories(*directories)
    cluster.start()
    cluster.wait_until_healthy()


@pytest.mark.loads_library
def test_newer_backup_on_the_servers_replaces_the_backup_file(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    write_file(private_cluster, "/old", b"saved")
    run_seamfs("backup", private_cluster.admin_file, tmp_path / "backup")
    with seamfs.Client(private_cluster.client_file) as client:
        client.rename("/old", "/new")
    wait_for_backup(private_cluster)
    nodes = private_cluster.list_nodes()
    private_cluster.kill_nodes(*nodes)
    delete_etcd_directories(private_cluster, range(3))

    output = start_and_recover(private_cluster, nodes, "--from", tmp_path / "backup")
    assert "from the backup on disk" in output
    assert read_file(private_cluster, "/new") == b"saved"


@pytest.mark.loads_library
def test_backup_file_outranks_a_recovery_that_lacked_its_changes(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 3)
    nodes = cluster.list_nodes()
    run_seamfs("backup", cluster.admin_file, tmp_path / "old")
    write_file(cluster, "/survey", b"saved")
    run_seamfs("backup", cluster.admin_file, tmp_path / "new")
    cluster.kill_nodes(*nodes)
    delete_etcd_directories(cluster, range(3))
    delete_server_backups(cluster)
    start_and_recover(cluster, nodes, "--from", tmp_path / "old")
    wait_for_backup(cluster)
    cluster.kill_nodes(*nodes)
    delete_etcd_directories(cluster, range(3))

    output = start_and_recover(cluster, nodes, "--from", tmp_path / "new", "--accept-loss")
    assert "from the backup file" in output
    assert read_file(cluster, "/survey") == b"saved"


@pytest.mark.loads_library
def test_recovers_after_two_etcd_directories_are_deleted(private_cluster):
    private_cluster.start("--servers", 3)
    data = os.urandom(3_000_000)
    write_file(private_cluster, "/survey", data)
    private_cluster.kill_nodes(*CONTROL_NODES)
    delete_etcd_directories(private_cluster, (1, 2))
    start_and_recover(private_cluster, CONTROL_NODES)
    assert read_file(private_cluster, "/survey") == data


@pytest.mark.loads_library
def test_columns_of_a_file_without_an_inode_record_are_recovered(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 4)
    nodes = cluster.list_nodes()
    run_seamfs("backup", cluster.admin_file, tmp_path / "backup")
    stride = 400 * 47008
    records = {row * stride: os.urandom(20_000) for row in range(150)}
    with seamfs.Client(cluster.client_file) as client, client.open("/survey", "w") as file:
        for offset, data in records.items():
            file.pwrite(data, offset)
    cluster.kill_nodes(*nodes)
    delete_etcd_directories(cluster, range(3))
    delete_server_backups(cluster)
    start_and_recover(cluster, nodes, "--from", tmp_path / "backup")

    with seamfs.Client(cluster.client_file) as client:
        (name,) = client.listdir("/lost+found")
        with client.open(f"/lost+found/{name}") as file:
            for offset, data in records.items():
                assert file.pread(len(data), offset) == data
    report = run_seamfs("layout", cluster.client_file, f"/lost+found/{name}", "--json").stdout
    assert json.loads(report)["band"]["stride"] == stride


def has_status_text(cluster, text):
    return text in run_seamfs("status", cluster.client_file, check=False).stdout


def read_directory(path):
    return {file: file.read_bytes() for file in path.rglob("*") if file.is_file()}


@pytest.mark.loads_library
@pytest.mark.parametrize("has_same_cluster_id", [True, False])
def test_etcd_directory_of_another_installation_is_refused(
    private_cluster, tmp_path, has_same_cluster_id
):
    cluster = private_cluster

    def create_installation(name, *options):
        cluster.start(*options)
        cluster.wait_until_healthy()
        write_file(cluster, "/survey", b"saved")
        revision = cluster.get_status()["revision"]
        cluster.stop()
        return revision, shutil.move(cluster.directory, tmp_path / name)

    first = create_installation("first", "--servers", 3)
    if has_same_cluster_id:
        shutil.copytree(first[1], cluster.directory, ignore=shutil.ignore_patterns("data"))
    # Revisions are random. The higher one would outrank the other.
    (_, own), (_, foreign) = sorted([first, create_installation("second", "--servers", 3)])
    shutil.move(own, cluster.directory)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.kill_nodes("manager-2", "etcd-2")
    delete_etcd_directories(cluster, [2])
    directory = shutil.move(foreign / "etcd-2/data", cluster.directory / "etcd-2/data")
    contents = read_directory(directory)

    cluster.start_node("manager-2")
    log = cluster.directory / "manager-2/log"
    wait_until(lambda: "etcd-2/data belongs to" in log.read_text(), timeout=60)
    if has_same_cluster_id:
        wait_until(lambda: "another installation" in str(cluster.get_status()["warnings"]))
    cluster.kill_nodes("manager-0", "manager-1", "etcd-0", "etcd-1")
    for node in ("manager-0", "manager-1"):
        cluster.start_node(node)
    wait_until(
        lambda: (
            "revision" in run_seamfs("status", cluster.client_file, "--json", check=False).stdout
        )
    )
    assert read_file(cluster, "/survey") == b"saved"
    assert read_directory(directory) == contents

    cluster.kill_nodes("manager-2")
    delete_etcd_directories(cluster, [2])
    cluster.start_node("manager-2")
    cluster.wait_until_healthy()


def send_etcd_request(cluster, index, path, body=None, host=None):
    """Returns None if member `index` does not answer, or refuses the request."""
    directory = cluster.directory / f"manager-{index}"
    context = ssl.create_default_context(cafile=directory / "etcd-authority.pem")
    context.load_cert_chain(directory / "etcd.pem", directory / "etcd.key")
    manager = tomllib.loads((cluster.directory / "cluster.toml").read_text())["manager"][index]
    connection = http.client.HTTPSConnection(
        host or manager["host"],
        manager["port"] + ETCD_CLIENT_PORT_OFFSET,
        timeout=10,
        context=context,
    )
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("POST", path, json.dumps(body or {}))
        response = connection.getresponse()
        return json.load(response) if response.status == http.HTTPStatus.OK else None
    return None


def list_etcd_members(cluster, index):
    """Returns the IDs by name, as member `index` has applied them."""
    response = send_etcd_request(cluster, index, "/v3/cluster/member/list") or {"members": []}
    return {member.get("name"): member["ID"] for member in response["members"]}


def signal_control_nodes(cluster, signal_number, index):
    for kind in ("etcd", "manager"):
        os.kill(cluster.get_process_id(f"{kind}-{index}"), signal_number)


def save_file_without_member_2(cluster, old_directory):
    """Leaves an earlier copy of member 0's data in `old_directory`."""
    cluster.start("--servers", 3)
    cluster.wait_until_healthy()
    cluster.kill_nodes(*CONTROL_NODES)
    shutil.copytree(cluster.directory / "etcd-0/data/member", old_directory)
    for node in ("manager-0", "manager-1"):
        cluster.start_node(node)
    wait_until(lambda: has_status_text(cluster, "fully replicated"))
    write_file(cluster, "/survey", b"saved")


def roll_back_member_0(cluster, old_directory):
    member = cluster.directory / "etcd-0/data/member"
    shutil.rmtree(member)
    shutil.move(old_directory, member)


@pytest.mark.loads_library
def test_old_etcd_members_yield_to_a_paused_manager(private_cluster, tmp_path):
    cluster = private_cluster
    save_file_without_member_2(cluster, tmp_path / "old")
    signal_control_nodes(cluster, signal.SIGSTOP, 1)
    cluster.kill_nodes("manager-0", "etcd-0")
    roll_back_member_0(cluster, tmp_path / "old")
    for node in ("manager-0", "manager-2"):
        cluster.start_node(node)
    wait_until(lambda: has_status_text(cluster, "refuses to serve"))
    # Until both have removed the paused member, Raft could append their entries to its log.
    wait_until(
        lambda: all(
            list_etcd_members(cluster, index).keys() == {"etcd-0", "etcd-2"} for index in (0, 2)
        )
    )

    signal_control_nodes(cluster, signal.SIGCONT, 1)
    cluster.wait_until_healthy()
    assert read_file(cluster, "/survey") == b"saved"


@pytest.mark.loads_library
@pytest.mark.xfail(
    raises=EtcdRestartLoopError, reason="journal/bugs/metadata/paused-etcd-member.md"
)
def test_only_current_etcd_member_starts_with_its_removal_in_its_log(private_cluster, tmp_path):
    """A member that resumes just before its removal can receive that entry from the old quorum."""
    cluster = private_cluster
    cluster.start("--servers", 3)
    cluster.wait_until_healthy()
    cluster.kill_nodes(*CONTROL_NODES)
    members = {index: cluster.directory / f"etcd-{index}/data/member" for index in (0, 2)}
    for index, member in members.items():
        shutil.copytree(member, tmp_path / f"old-{index}")
    cluster.start()
    cluster.wait_until_healthy()
    write_file(cluster, "/survey", b"saved")
    cluster.kill_nodes(*MANAGERS)
    member_id = wait_until(lambda: list_etcd_members(cluster, 0).get("etcd-1"))

    def remove_member_1():
        for index in members:  # A leader is certain to apply its own removal.
            path = "/v3/maintenance/transfer-leadership"
            send_etcd_request(cluster, index, path, {"targetID": member_id})
        send_etcd_request(cluster, 1, "/v3/cluster/member/remove", {"ID": member_id})
        return not is_running(cluster.get_process_id("etcd-1"))

    def count_exits():
        return count_log_messages(cluster, "manager-1", "etcd-1 has exited")

    wait_until(remove_member_1)
    cluster.kill_nodes("etcd-0", "etcd-2")
    for index, member in members.items():
        shutil.rmtree(member)
        shutil.move(tmp_path / f"old-{index}", member)
    old_exit_count = count_exits()
    for node in MANAGERS:
        cluster.start_node(node)

    wait_until(lambda: count_exits() >= old_exit_count + 3 or cluster.is_healthy())
    if count_exits() >= old_exit_count + 3:
        cluster.kill_nodes(*MANAGERS)
        database = (cluster.directory / "etcd-1/data/member/snap/db").read_bytes()
        assert b"survey" in database, "the only current database was replaced"
        raise EtcdRestartLoopError("etcd-1 has exited at 3 starts")
    assert read_file(cluster, "/survey") == b"saved"


@pytest.mark.loads_library
def test_recover_does_not_restore_a_deleted_name(private_cluster, tmp_path):
    private_cluster.start("--servers", 3)
    write_file(private_cluster, "/deleted", b"saved")
    run_seamfs("backup", private_cluster.admin_file, tmp_path / "backup")
    with seamfs.Client(private_cluster.client_file) as client:
        client.unlink("/deleted")
    time.sleep(10)  # A file that was deleted in the last seconds may return.
    nodes = private_cluster.list_nodes()
    private_cluster.kill_nodes(*nodes)
    delete_etcd_directories(private_cluster, range(3))
    delete_server_backups(private_cluster)
    start_and_recover(private_cluster, nodes, "--from", tmp_path / "backup")
    with seamfs.Client(private_cluster.client_file) as client:
        assert "deleted" not in client.listdir("/")
