"""Clients that keep running while an operator exchanges the cluster's data directories."""

import errno
import shutil
from pathlib import Path

import pytest
import seamfs
from local_cluster import LocalCluster, expect_errno

pytestmark = pytest.mark.loads_library


def save_survey(cluster: LocalCluster, content: bytes) -> None:
    with seamfs.Client(cluster.client_file) as client, client.open("survey", "c") as file:
        file.pwrite(content, 0)


def move_directories(directories: list[Path]) -> None:
    for directory in directories:
        directory.rename(directory.with_name("original"))


def restore_directories(directories: list[Path]) -> None:
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_name("original").rename(directory)


def test_client_does_not_act_on_another_installation(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start("--servers", 3)
    save_survey(cluster, b"original")
    cluster.stop()
    directories = list(cluster.directory.glob("*/data"))
    move_directories(directories)
    cluster.start()
    with seamfs.Client(cluster.client_file) as client:
        save_survey(cluster, b"temporary")
        cluster.stop()
        restore_directories(directories)
        cluster.start()
        with expect_errno(errno.ESTALE):
            client.unlink("survey")
    with seamfs.Client(cluster.client_file) as client, client.open("survey") as file:
        assert file.read() == b"original"
