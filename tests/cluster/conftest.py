import contextlib
import shutil

import pytest
from local_cluster import LocalCluster


@contextlib.contextmanager
def manage_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"))
    try:
        yield cluster
    finally:
        cluster.stop()
        for data_directory in cluster.directory.glob("*/data"):
            shutil.rmtree(data_directory)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A running cluster that tests share. They use distinct paths and inject no faults."""
    with manage_cluster(tmp_path_factory) as shared_cluster:
        shared_cluster.start("--servers", 4)
        yield shared_cluster


@pytest.fixture(scope="session")
def mounts(cluster):
    """Three mounts of `cluster`."""
    return [cluster.mount() for _ in range(3)]


@pytest.fixture
def private_cluster(tmp_path_factory):
    """A cluster for one test, which calls its start()."""
    with manage_cluster(tmp_path_factory) as new_cluster:
        yield new_cluster
