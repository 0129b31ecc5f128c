"""No failure of the fsspec driver may count as a missing chunk or an empty directory."""

import errno
import multiprocessing
import pickle
import threading
from concurrent.futures import ProcessPoolExecutor

import pytest
import seamfs.fsspec
import zarr
from local_cluster import MANAGERS, run_seamfs, wait_until
from seamfs.fsspec import SeamFileSystem

pytestmark = pytest.mark.loads_library


@pytest.fixture
def array(private_cluster):
    """Two chunks of sevens. The driver's client would outlive the cluster, so this closes it."""
    private_cluster.start("--servers", 3)
    options = {"cluster_file": private_cluster.client_file}
    group = zarr.open_group("seamfs://line.zarr", "w", storage_options=options)
    created = group.create("samples", shape=(20, 10), chunks=(10, 10), dtype="i4")
    created[:] = 7
    yield created
    while seamfs.fsspec._clients:
        seamfs.fsspec._clients.popitem()[1].close()


def update_and_sum(array):
    array[0] = 9
    return int(array[:].sum())


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_worker_waits_through_a_restart_of_the_managers(private_cluster, array, start_method):
    def start_managers():
        for manager in MANAGERS:
            private_cluster.start_node(manager)

    private_cluster.allow_failures(*private_cluster.list_nodes())
    with ProcessPoolExecutor(1, multiprocessing.get_context(start_method)) as pool:
        assert pool.submit(int).result() == 0
        private_cluster.kill_nodes(*MANAGERS)
        timer = threading.Timer(5, start_managers)
        timer.start()
        try:
            assert pool.submit(update_and_sum, array).result() == 10 * 9 + 190 * 7
        finally:
            timer.join()


def test_withdrawn_access_is_an_error(private_cluster, array):
    file_system = array.store.fs
    file_system.mkdir("/other")
    run_seamfs("authorize", private_cluster.admin_file, "client", "--read", "/other")

    def is_access_withdrawn():
        try:
            file_system.cat_file("/line.zarr/samples/0.0")
        except OSError as error:
            return error.errno == errno.EACCES
        return False

    wait_until(is_access_withdrawn)
    for function in (
        lambda: array[:],
        lambda: array.store["samples/0.0"],
        lambda: array.store.listdir("samples"),
        lambda: file_system.glob("/line.zarr/samples/*"),
        lambda: file_system.find("/line.zarr"),
        lambda: file_system.cat(["/line.zarr/samples/0.0"], on_error="omit"),
    ):
        with pytest.raises(Exception, match="line.zarr") as failure:
            function()
        assert not isinstance(failure.value, OSError | KeyError)
        assert pickle.loads(pickle.dumps(failure.value)).errno == errno.EACCES


def test_update_keeps_a_chunk_that_it_cannot_read(array, monkeypatch):
    def fail_read(*_):
        raise OSError(errno.EIO, "no intact copy")

    with monkeypatch.context() as patch:
        patch.setattr(seamfs.File, "pread", fail_read)
        with pytest.raises(Exception, match="no intact copy"):
            array[0] = 9
        with pytest.raises(Exception, match="no intact copy"):
            array[[0], [0]] = 9
    assert (array[:] == 7).all()

    file_system = array.store.fs
    paths = ["/line.zarr/samples/0.0", "/line.zarr/samples/absent"]
    assert list(file_system.cat(paths, on_error="omit")) == paths[:1]
    assert isinstance(file_system.cat(paths, on_error="return")[paths[1]], FileNotFoundError)


def test_first_connection_reports_its_failure(tmp_path):
    mapping = SeamFileSystem(tmp_path / "absent.toml").get_mapper("/line.zarr")
    with pytest.raises(Exception, match="absent.toml"):
        mapping.getitems(["0.0"], on_error="omit")


@pytest.mark.xfail(reason="fsspec's mappings hide errors of rm()", raises=pytest.fail.Exception)
def test_refused_deletion_of_a_chunk_is_an_error(array):
    array.store.fs.client.protect("/line.zarr/samples/1.0")
    with pytest.raises(Exception, match="protected"):
        array.resize(10, 10)
