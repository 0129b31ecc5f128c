"""TCP connections that never start a handshake."""

import contextlib
import os
import resource
import socket
import tomllib

import pytest
import seamfs


@contextlib.contextmanager
def open_idle_connections(addresses, count):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with contextlib.ExitStack() as stack:
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        yield [
            stack.enter_context(socket.create_connection(address))
            for address in addresses
            for _ in range(count)
        ]


def list_addresses(cluster, role):
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())[role]
    return [(node["host"], node["port"]) for node in nodes]


@pytest.mark.loads_library
def test_client_connects_beside_idle_connections(private_cluster):
    private_cluster.start("--servers", 3)
    # Each wave of 1,024 would hold every handshake for 20 s.
    with (
        open_idle_connections(list_addresses(private_cluster, "manager"), 2100),
        seamfs.Client(private_cluster.client_file, connect_timeout=30) as client,
    ):
        assert client.listdir() == []


def test_idle_connections_leave_descriptors_for_the_store(private_cluster):
    private_cluster.start("--servers", 3)
    process_id = private_cluster.get_process_id("server-0")
    descriptor_limit = 512
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    address = list_addresses(private_cluster, "server")[0]
    with open_idle_connections([address], descriptor_limit) as connections:
        assert connections[0].recv(1) == b""  # The server has closed it.
        assert len(os.listdir(f"/proc/{process_id}/fd")) < descriptor_limit
    private_cluster.wait_until_healthy()
    assert "Too many open files" not in (private_cluster.directory / "server-0/log").read_text()
