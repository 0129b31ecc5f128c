"""Issuing, renewing and revoking certificates, as docs/certificates.md describes it."""

import concurrent.futures
import contextlib
import errno
import http.client
import json
import os
import re
import shutil
import ssl
import subprocess
import time
import tomllib

import pytest
import seamfs
from local_cluster import LocalCluster, expect_errno, is_running, run_seamfs, wait_until
from test_operations import fetch_metrics, run_survey


def run_init(cluster, *options, check=True):
    directory = cluster.directory
    return run_seamfs("init", directory / "cluster.toml", directory, *options, check=check)


def list_clients(cluster):
    return json.loads(run_seamfs("clients", cluster.admin_file, "--json").stdout)


def get_warning(cluster):
    return "".join(text for text in cluster.get_status()["warnings"] if "certificate" in text)


def get_remaining_days(cluster, node):
    metrics = fetch_metrics(cluster, node)
    expiry_time = re.search(r"^seamfs_certificate_expiry_time_seconds (\S+)", metrics, re.M)[1]
    return round((float(expiry_time) - time.time()) / 86400)


def test_init_renews_named_clients_and_needs_its_authority(tmp_path):
    spec = tmp_path / "cluster.toml"
    spec.write_text(
        "".join(
            f'[[manager]]\nhost = "127.0.1.{n}"\n[[server]]\nid = {n}\nhost = "127.0.1.{n}"\n'
            for n in (1, 2, 3)
        )
    )
    output = tmp_path / "cluster"
    run_seamfs("init", spec, output, "--client", "boat", "--reader", "analyst")
    old_certificates = {path: path.read_text() for path in output.glob("*/seamfs.pem")}
    run_seamfs("init", spec, output, "--renew")
    kept = [path.parent.name for path, text in old_certificates.items() if path.read_text() == text]
    assert kept == ["authority"]
    for option, name in (("--client", "analyst"), ("--reader", "boat"), ("--reader", "client")):
        result = run_seamfs("init", spec, output, option, name, check=False)
        assert result.returncode != 0 and "another name" in result.stderr

    node_file = (output / "server-1" / "node.toml").read_text()
    shutil.move(output / "authority", tmp_path / "private")
    result = run_seamfs("init", spec, output, check=False)
    assert result.returncode != 0 and "authority" in result.stderr
    assert (output / "server-1" / "node.toml").read_text() == node_file


@pytest.mark.loads_library
def test_expiry_warning_ends_with_renewal_and_no_restart(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    run_init(cluster, "--client", "boat")
    spec = cluster.directory / "cluster.toml"
    original_spec = spec.read_text()

    with seamfs.Client(cluster.directory / "boat.toml") as client:
        assert not get_warning(cluster)
        (first_session,) = list_clients(cluster)
        spec.write_text("certificate_days = 5\n" + original_spec)
        run_init(cluster, "--renew")
        wait_until(lambda: re.search("boat.*manager-.*server-2", get_warning(cluster)))
        wait_until(
            lambda: (
                get_remaining_days(cluster, "server-0")
                == get_remaining_days(cluster, "manager-1")
                == 5
            )
        )

        spec.write_text(original_spec)
        run_init(cluster, "--renew")
        wait_until(lambda: not get_warning(cluster))
        wait_until(lambda: get_remaining_days(cluster, "server-0") == 3650)

        # The client must now connect to every node with its new certificate.
        nodes = [node for node in cluster.list_nodes() if not node.startswith("etcd")]
        cluster.kill_nodes(*nodes)
        cluster.start()
        with client.open("/survey", "wb") as file:
            file.write(b"record")
        (session,) = list_clients(cluster)
        assert session["session"] == first_session["session"]
        assert session["certificate_serial"] != first_session["certificate_serial"]


@pytest.mark.loads_library
def test_read_only_certificate_reads_until_it_is_revoked(private_cluster):
    cluster = private_cluster
    cluster.start()
    survey = ("--file", "/survey", "--writers", 4, "--bytes", "20MB")
    run_survey(cluster, *survey, "--keep")
    run_init(cluster, "--reader", "analyst")
    reader_file = cluster.directory / "analyst.toml"
    run_seamfs("bench", "survey", reader_file, *survey, "--verify", "--keep")
    reader_cluster = LocalCluster(cluster.directory)
    reader_cluster.client_file = reader_file
    try:
        path = reader_cluster.mount() / "survey"
        assert len(path.read_bytes()) > 19_000_000
        with expect_errno(errno.EROFS):
            path.write_bytes(b"")
    finally:
        reader_cluster.unmount_all()

    with seamfs.Client(reader_file) as client:
        for change in (
            lambda: client.open("/survey", "r+b"),
            lambda: client.open("/new", "wb"),
            lambda: client.unlink("/survey"),
            lambda: client.rename("/survey", "/other"),
            lambda: client.mkdir("/directory"),
        ):
            with expect_errno(errno.EROFS):
                change()
        file = client.open("/survey", "rb")
        assert len(file.pread(1000, 5000)) == 1000
        (session,) = (s for s in list_clients(cluster) if s["process_id"] == os.getpid())
        assert session["certificate"] == "analyst" and session["is_read_only"]
        assert session["address"].startswith("127.")

        run_seamfs("revoke", cluster.admin_file, session["certificate_serial"])
        wait_until(lambda: not list_clients(cluster))
        with expect_errno(errno.EIO):
            file.pread(1000, 15_000_000)
        with expect_errno(errno.EIO):
            file.close()
        with expect_errno(errno.EACCES):
            client.open("/survey", "rb")
    result = run_seamfs("status", reader_file, check=False)
    assert result.returncode != 0 and "revoked" in result.stderr

    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start()
    with expect_errno(errno.EACCES):
        seamfs.Client(reader_file)
    run_survey(cluster, *survey, "--verify")


@pytest.mark.loads_library
def test_servers_and_managers_refuse_writer_with_read_only_certificate(private_cluster):
    """The client opens the file before it gets that certificate, so its own check passes."""
    cluster = private_cluster
    directory = cluster.directory
    cluster.start("--servers", 3)
    run_init(cluster, "--client", "boat")
    spec = directory / "cluster.toml"
    spec.write_text("certificate_days = 5\n" + spec.read_text())
    run_init(cluster, "--reader", "analyst")

    def restart_nodes(prefix):
        cluster.kill_nodes(*(node for node in cluster.list_nodes() if node.startswith(prefix)))
        cluster.start()

    def overwrite_record(file):
        with file:
            file.pwrite(b"forged", 0)
            file.fsync()

    def has_refusal():
        return any("is read-only" in log.read_text() for log in directory.glob("server-*/log"))

    with seamfs.Client(directory / "boat.toml") as client:
        file = client.open("/survey", "wb")
        file.pwrite(b"record", 0)
        file.fsync()
        for name in ("seamfs.pem", "seamfs.key"):
            shutil.copy(directory / "analyst" / name, directory / "boat")
        wait_until(lambda: "boat" in "".join(cluster.get_status()["warnings"]))
        restart_nodes("server")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            write = executor.submit(overwrite_record, file)
            try:
                wait_until(lambda: write.done() or has_refusal())
            finally:
                restart_nodes("manager")
            with expect_errno(errno.EIO):
                write.result()
    for session in list_clients(cluster):
        run_seamfs("evict", cluster.admin_file, session["session"], check=False)
    with seamfs.Client(cluster.client_file) as client, client.open("/survey") as file:
        assert file.pread(100, 0) == b"record"


@pytest.mark.loads_library
def test_client_writes_again_after_its_certificate_is_restored(private_cluster, tmp_path):
    cluster = private_cluster
    directory = cluster.directory
    cluster.start("--servers", 3)
    run_init(cluster, "--client", "boat")
    run_init_with_short_validity(cluster, "--reader", "analyst")
    shutil.copytree(directory / "boat", tmp_path / "boat")

    def install_certificate(source):
        for name in ("seamfs.pem", "seamfs.key"):
            shutil.copy(source / name, directory / "boat")

    def has_session(**fields):
        return any(fields.items() <= session.items() for session in list_clients(cluster))

    with seamfs.Client(directory / "boat.toml") as client:
        with client.open("/survey", "wb") as file:
            file.write(b"old")
        install_certificate(directory / "analyst")
        wait_until(lambda: "boat" in get_warning(cluster))
        cluster.kill_nodes(*(f"manager-{index}" for index in range(3)))
        cluster.start()
        wait_until(lambda: has_session(certificate="analyst", is_read_only=True))
        with client.open("/survey") as file:  # Connects to the servers with that certificate.
            assert file.read() == b"old"

        install_certificate(tmp_path / "boat")
        wait_until(lambda: not has_session(certificate="analyst"))
        client.mkdir("/directory")
        with client.open("/survey", "r+b") as file:
            file.write(b"new")
    with seamfs.Client(cluster.client_file) as client, client.open("/survey") as file:
        assert file.read() == b"new"


def test_local_cluster_starts_beside_a_client_named_like_a_node(private_cluster):
    private_cluster.start("--servers", 3)
    run_init(private_cluster, "--client", "server-room")
    private_cluster.start()
    assert "server-room" not in private_cluster.list_nodes()


def read_serial(path):
    command = ["openssl", "x509", "-noout", "-serial", "-in", path]
    serial = int(subprocess.check_output(command, text=True).removeprefix("serial="), 16)
    return f"{serial:016x}"


def test_revoke_refuses_the_serial_of_a_manager(private_cluster):
    cluster = private_cluster
    cluster.start()
    cluster.wait_until_healthy()
    for node in ("manager-0", "manager-1", "manager-2"):
        serial = read_serial(cluster.directory / node / "seamfs.pem")
        result = run_seamfs("revoke", cluster.admin_file, serial, check=False)
        assert result.returncode != 0
        assert f"the certificate of {node}, which cannot be revoked" in result.stderr


def test_revoke_works_while_a_manager_is_down(private_cluster):
    cluster = private_cluster
    cluster.start()
    cluster.wait_until_healthy()
    cluster.kill_nodes("manager-2")
    arguments = ("revoke", cluster.admin_file, cluster.directory / "client/seamfs.pem")
    wait_until(lambda: run_seamfs(*arguments, check=False).returncode == 0)
    serial = read_serial(cluster.directory / "manager-2/seamfs.pem")
    result = run_seamfs("revoke", cluster.admin_file, serial, check=False)
    assert result.returncode == 1 and "on the revocation list, but no session" in result.stderr


def test_server_needs_its_own_valid_certificate(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 5)
    for name in ("admin", "manager-0"):
        path = cluster.directory / name / "seamfs.pem"
        assert run_seamfs("revoke", cluster.admin_file, path, check=False).returncode != 0
    cluster.allow_failures("server-2")
    run_seamfs("revoke", cluster.admin_file, cluster.directory / "server-2" / "seamfs.pem")
    wait_until(lambda: cluster.get_status()["servers"][2]["state"] == "down")

    cluster.stop()
    for name in ("seamfs.pem", "seamfs.key"):
        shutil.copy(cluster.directory / "server-1" / name, cluster.directory / "server-2")
    for node in ("manager-0", "manager-1", "manager-2"):
        cluster.start_node(node)
    result = run_seamfs("server", cluster.directory / "server-2" / "node.toml", check=False)
    assert 'certificate "server-1" is not that of server=2' in result.stderr


def run_init_with_short_validity(cluster, *options):
    spec = cluster.directory / "cluster.toml"
    original_spec = spec.read_text()
    spec.write_text("certificate_days = 5\n" + original_spec)
    run_init(cluster, *options)
    spec.write_text(original_spec)


@pytest.mark.parametrize(("port_offset", "path"), [(2, "/version"), (3, "/members")])
def test_etcd_answers_only_its_own_certificates(cluster, tmp_path, port_offset, path):
    spec_path = cluster.directory / "cluster.toml"
    manager = tomllib.loads(spec_path.read_text())["manager"][0]
    manager_directory = cluster.directory / "manager-0"

    def is_answered(certificate):
        context = ssl.create_default_context(cafile=manager_directory / "etcd-authority.pem")
        if certificate:
            context.load_cert_chain(certificate, certificate.with_suffix(".key"))
        connection = http.client.HTTPSConnection(
            manager["host"], manager["port"] + port_offset, timeout=60, context=context
        )
        with contextlib.closing(connection), contextlib.suppress(ssl.SSLError, ConnectionError):
            connection.request("GET", path)
            return connection.getresponse() is not None
        return False

    run_seamfs("init", spec_path, tmp_path)  # Another installation with the same names and hosts.
    wait_until(lambda: is_answered(manager_directory / "etcd.pem"))
    own_certificates = list(cluster.directory.glob("*/seamfs.pem"))
    assert own_certificates
    for certificate in (None, tmp_path / "manager-0" / "etcd.pem", *own_certificates):
        assert not is_answered(certificate), certificate


def test_etcd_certificate_is_monitored_and_renewed_with_its_manager(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    managers = [f"manager-{index}" for index in range(3)]
    for node in managers:
        (cluster.directory / node / "etcd.pem").unlink()
    run_init_with_short_validity(cluster)
    wait_until(lambda: all(get_remaining_days(cluster, node) == 5 for node in managers))
    wait_until(lambda: "/etcd.pem" in run_seamfs("status", cluster.admin_file, check=False).stdout)

    for node in managers:
        (cluster.directory / node / "seamfs.pem").unlink()
    run_init(cluster)
    wait_until(lambda: all(get_remaining_days(cluster, node) == 3650 for node in managers))
    cluster.wait_until_healthy()


@pytest.mark.loads_library
def test_revocation_follows_a_renewal_without_a_restart(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start("--servers", 3)
    run_init_with_short_validity(cluster, "--renew", "--client", "boat")
    servers = [f"server-{index}" for index in range(3)]
    process_ids = [cluster.get_process_id(node) for node in servers]
    old_certificates = [
        shutil.copy(cluster.directory / node / "seamfs.pem", tmp_path / f"{node}.pem")
        for node in ("boat", *servers)
    ]
    with seamfs.Client(cluster.directory / "boat.toml") as client:
        with client.open("/survey", "wb") as file:
            file.pwrite(b"first", 0)
            file.fsync()
            wait_until(lambda: re.search(".*".join(["boat", *servers]), get_warning(cluster)))
            old_serial = list_clients(cluster)[0]["certificate_serial"]
            run_init(cluster, "--renew")
            wait_until(lambda: list_clients(cluster)[0]["certificate_serial"] != old_serial)
            cluster.wait_until_healthy()  # No connection to the manager has an old certificate.
            file.pwrite(b"second", 5)
            for path in old_certificates:
                run_seamfs("revoke", cluster.admin_file, path)
            file.fsync()
        with seamfs.Client(cluster.client_file) as reader, reader.open("/survey") as file:
            assert file.pread(100, 0) == b"firstsecond"
        cluster.wait_until_healthy()
        assert all(map(is_running, process_ids))

        run_seamfs("revoke", cluster.admin_file, cluster.directory / "boat" / "seamfs.pem")
        wait_until(lambda: not list_clients(cluster))
    cluster.allow_failures("server-0")
    run_seamfs("revoke", cluster.admin_file, cluster.directory / "server-0" / "seamfs.pem")
    wait_until(lambda: not is_running(process_ids[0]))
