import contextlib
import ctypes
import os
import subprocess
import tempfile
import uuid

import pytest
from local_cluster import LIBRARY, SEAMFS, LocalCluster, get_free_bytes, wait_until

os.environ["SEAMFS_LIBRARY"] = str(LIBRARY)
CLONE_NEWNET = 0x40000000


@pytest.fixture(scope="session", autouse=True)
def private_network(worker_id):
    """Keeps concurrent workers from allocating the port of each other's stopped nodes."""
    if worker_id != "master":
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "--numprocesses needs root"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def manage_cluster(directory, has_production_timeouts=False):
    cluster = LocalCluster(directory, has_production_timeouts)
    try:
        yield cluster
    finally:
        cluster.stop()
        cluster.remove_data()
    failures = cluster.monitor.list_unprovoked_failures()
    assert not failures, "failures that no test has provoked:\n" + "\n".join(failures)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A running cluster that tests share. They use distinct paths and inject no faults."""
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as shared_cluster:
        shared_cluster.start("--servers", 4, "--memory-mib", 256)
        yield shared_cluster


@pytest.fixture(scope="session")
def mounts(cluster):
    """Three mounts of `cluster`."""
    return [cluster.mount() for _ in range(3)]


@pytest.fixture(scope="session")
def untraced_mounts(cluster, tmp_path_factory):
    """Two mounts of `cluster` whose PID namespaces hide the callers."""
    unshare = ["unshare", "--pid", "--fork"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("a PID namespace needs root")
    paths = [tmp_path_factory.mktemp("untraced") for _ in range(2)]
    with contextlib.ExitStack() as stack:
        for path in paths:
            command = [*unshare, SEAMFS, "mount", cluster.client_file, path, "--foreground"]
            stack.enter_context(subprocess.Popen(command))
            stack.callback(subprocess.run, ["fusermount3", "-uz", path], check=False)
            wait_until(path.is_mount)
        yield paths


@pytest.fixture
def private_cluster(request, tmp_path_factory):
    """A cluster for one test, which calls its start(). pyproject.toml describes the markers."""
    if request.node.get_closest_marker("real_disk"):
        directory = tempfile.mkdtemp(prefix="cluster", dir=os.environ.get("SEAMFS_DISK_DIRECTORY"))
    else:
        directory = tmp_path_factory.mktemp("cluster")
    is_realtime = request.node.get_closest_marker("realtime") is not None
    with manage_cluster(directory, is_realtime) as new_cluster:
        yield new_cluster


@pytest.fixture
def unique_name():
    return uuid.uuid4().hex


@pytest.fixture
def directories(mounts, unique_name):
    """One new directory, as each of `mounts` shows it."""
    (mounts[0] / unique_name).mkdir()
    return [mount / unique_name for mount in mounts]


@pytest.fixture
def descriptors(directories):
    """The new file "file" of `directories`, open for reading and writing on each mount."""
    opened = [os.open(directory / "file", os.O_CREAT | os.O_RDWR) for directory in directories]
    yield opened
    for descriptor in opened:
        os.close(descriptor)


@pytest.fixture
def small_mount(private_cluster):
    """A mount of `private_cluster`, started with disks of 256 MiB."""
    private_cluster.start("--capacity-mib", 256)
    private_cluster.wait_until_healthy()
    mount = private_cluster.mount()
    wait_until(lambda: get_free_bytes(mount) > 200 << 20)
    return mount
