"""`seamfs init`, and the one-line errors for bad configuration."""

import socket
import stat
import subprocess
import tomllib

import pytest
from local_cluster import run_seamfs, wait_until


def find_free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in sockets]
    for listener in sockets:
        listener.close()
    return ports


def make_spec(server_count=3):
    ports = iter(find_free_ports(12 + 2 * server_count))
    text = 'listen_host = "127.0.0.1"\n'
    for _ in range(3):
        text += '[[manager]]\nhost = "127.0.0.1"\netcd_directory = "etcd"\n'
        for key in ("port", "metrics_port", "etcd_client_port", "etcd_peer_port"):
            text += f"{key} = {next(ports)}\n"
    for index in range(server_count):
        text += f'[[server]]\nid = {index}\nhost = "127.0.0.1"\nfailure_domain = "rack-{index}"\n'
        text += f'port = {next(ports)}\nmetrics_port = {next(ports)}\ndata_directories = ["data"]\n'
    return text


def run_init(directory, spec, *options, check=True):
    (directory / "cluster.toml").write_bytes(spec.encode())
    return run_seamfs("init", directory / "cluster.toml", directory, *options, check=check)


def assert_one_line_error(result, *expected_parts):
    assert result.returncode == 1
    assert len(result.stderr.splitlines()) == 1, result.stderr
    for part in expected_parts:
        assert part in result.stderr


def prepend_setting(path, line):
    path.write_text(f"{line}\n{path.read_text()}")


def test_init_writes_private_keys(tmp_path):
    run_init(tmp_path, make_spec(), "--client", "analyst")
    keys = list(tmp_path.rglob("*.key"))
    assert tmp_path / "analyst" / "seamfs.key" in keys
    assert {stat.S_IMODE(key.stat().st_mode) for key in keys} == {0o600}


def test_init_keeps_certificates_when_a_server_is_added(tmp_path):
    run_init(tmp_path, make_spec())
    certificates = {path: path.read_bytes() for path in tmp_path.rglob("*.pem")}
    run_init(tmp_path, make_spec(server_count=4))
    assert certificates == {path: path.read_bytes() for path in certificates}
    assert (tmp_path / "server-3" / "seamfs.pem").exists()

    run_init(tmp_path, make_spec(server_count=4), "--renew")
    renewed = {path.name for path, old in certificates.items() if path.read_bytes() != old}
    assert renewed == {"seamfs.pem", "etcd.pem"}


def test_init_updates_the_managers_of_named_clients(tmp_path):
    run_init(tmp_path, make_spec(), "--client", "boat", "--reader", "analyst")
    certificates = {path: path.read_bytes() for path in tmp_path.glob("*/seamfs.pem")}
    new_managers = "".join(f'[[manager]]\nhost = "127.0.2.{index}"\n' for index in (1, 2))
    run_init(tmp_path, f"{make_spec()}\n{new_managers}")
    for name in ("client", "boat", "analyst"):
        assert len(tomllib.loads((tmp_path / f"{name}.toml").read_text())["managers"]) == 5
    assert certificates == {path: path.read_bytes() for path in certificates}


def test_init_accepts_three_parities_in_four_racks_of_two_hosts(tmp_path):
    spec = make_spec(8)
    for index in range(4):
        spec = spec.replace(f'"rack-{index + 4}"', f'"rack-{index}"')
    run_init(tmp_path, "parity_count = 3\n" + spec)
    assert tomllib.loads((tmp_path / "manager-0" / "node.toml").read_text())["parity_count"] == 3


def test_init_passes_parity_count_to_managers(tmp_path):
    run_init(tmp_path, "parity_count = 3\n" + make_spec(5))
    assert tomllib.loads((tmp_path / "manager-0" / "node.toml").read_text())["parity_count"] == 3


def test_init_accepts_byte_order_mark_and_crlf(tmp_path):
    run_init(tmp_path, "\ufeff" + make_spec().replace("\n", "\r\n"))
    node = tomllib.loads((tmp_path / "server-1" / "node.toml").read_text())
    assert node["failure_domain"] == "rack-1"


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("failure_domain", "failure_domian", 'unknown setting "failure_domian"'),
        ('"rack-2"', '"rack-1"', "covers 2 hosts"),
        ('"rack-2"', '"rack\u20111"', "use one spelling"),
        ("listen_host", "parity_count = 1\nlisten_host", "parity_count"),
        ("listen_host", "stripes = true\nparity_count = 2\nlisten_host", "needs 4 failure domains"),
        ("id = 2", "id = 1", "another server has"),
        ("id = 2", 'id = "2"', "must be an integer"),
        ("id = 2", "id = ", "cluster.toml:"),
    ],
)
def test_init_names_the_bad_setting(tmp_path, old, new, expected):
    result = run_init(tmp_path, make_spec().replace(old, new), check=False)
    assert_one_line_error(result, expected)


def test_wrong_address_is_named(tmp_path):
    run_init(tmp_path, make_spec())
    client_file = tmp_path / "client.toml"
    prepend_setting(client_file, "connect_timeout_s = 1")
    address = tomllib.loads(client_file.read_text())["managers"][0]
    assert_one_line_error(run_seamfs("status", client_file, check=False), address, "refused")


def test_missing_certificate_is_named(tmp_path):
    run_init(tmp_path, make_spec())
    (tmp_path / "client" / "seamfs.pem").unlink()
    result = run_seamfs("status", tmp_path / "client.toml", check=False)
    assert_one_line_error(result, "client/seamfs.pem", "No such file")


def test_expired_certificate_is_named(tmp_path):
    run_init(tmp_path, make_spec())
    command = "openssl req -new -key client/seamfs.key -subj /CN=client/OU=client -out request"
    subprocess.run(command.split(), cwd=tmp_path, check=True)
    command = "openssl x509 -req -in request -out client/seamfs.pem -days -1"
    command += " -CA authority/seamfs.pem -CAkey authority/seamfs.key"
    subprocess.run(command.split(), cwd=tmp_path, check=True)
    assert_one_line_error(run_seamfs("status", tmp_path / "client.toml", check=False), "expired")


@pytest.mark.parametrize("node", ["server", "manager"])
@pytest.mark.parametrize("setting", ["listen_address", "metrics_address"])
def test_port_in_use_is_named(tmp_path, node, setting):
    run_init(tmp_path, make_spec())
    node_file = tmp_path / f"{node}-0" / "node.toml"
    address = tomllib.loads(node_file.read_text())[setting]
    with socket.create_server(("127.0.0.1", int(address.split(":")[1]))):
        assert_one_line_error(run_seamfs(node, node_file, check=False), address, "in use")


def test_data_directory_of_another_cluster_is_named(tmp_path, private_cluster):
    private_cluster.start("--servers", 3)
    private_cluster.stop()
    data_directory = private_cluster.directory / "server-0" / "data"
    run_init(tmp_path, make_spec().replace('"data"', f'"{data_directory}"'))
    result = run_seamfs("server", tmp_path / "server-0" / "node.toml", check=False)
    assert_one_line_error(result, str(data_directory), "cluster")


def test_newer_disk_format_is_named(tmp_path):
    run_init(tmp_path, make_spec())
    data_directory = tmp_path / "server-0" / "data"
    data_directory.mkdir()
    identity_file = data_directory / "identity.toml"
    identity_file.write_text("format_version = 999\n")
    result = run_seamfs("server", tmp_path / "server-0" / "node.toml", check=False)
    assert_one_line_error(result, str(data_directory), "disk format 999, newer than")
    assert list(data_directory.iterdir()) == [identity_file]
    assert identity_file.read_text() == "format_version = 999\n"


def test_client_certificate_is_refused_for_admin_commands(cluster):
    assert_one_line_error(run_seamfs("drain", cluster.client_file, 0, check=False), "admin")
    wait_until(lambda: cluster.get_status()["servers"][0]["state"] == "up")
