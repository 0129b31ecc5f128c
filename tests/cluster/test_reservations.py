"""Reservations of several files, as docs/capacity.md describes them."""

import contextlib
import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
import seamfs
from local_cluster import RECORD_SIZE, get_free_bytes, run_seamfs

MIB = 1 << 20


def save_batches(cluster, path, byte_count, batch_bytes):
    """Returns False after ENOSPC."""
    client = seamfs.Client(cluster.client_file)
    try:
        with client.open(path, "r+") as file:
            for index in range(byte_count // batch_bytes):
                file.pwrite(b"x" * batch_bytes, index * batch_bytes)
                file.fsync()
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    finally:
        with contextlib.suppress(OSError):  # Reports the loss of the refused bytes.
            client.close()
    return True


@pytest.mark.loads_library
def test_survey_finishes_after_a_replicated_reserved_file(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 6, "--capacity-mib", 256)
    cluster.wait_until_healthy()
    mount = cluster.mount()
    with seamfs.Client(cluster.client_file) as client:
        survey_bytes = get_free_bytes(mount) // 8
        client.reserve("survey", survey_bytes)
        other_bytes = get_free_bytes(mount) * 98 // 100
        client.reserve("other", other_bytes)
    assert save_batches(cluster, "other", other_bytes, 2 * RECORD_SIZE)
    assert save_batches(cluster, "survey", survey_bytes, 32 * RECORD_SIZE)


@pytest.mark.loads_library
@pytest.mark.parametrize("server_count", [3, 6])
def test_concurrent_appends_are_whole_and_take_no_reserved_space(private_cluster, server_count):
    cluster = private_cluster
    cluster.start("--servers", server_count, "--capacity-mib", 256)
    cluster.wait_until_healthy()
    survey_bytes = get_free_bytes(cluster.mount()) - 40 * MIB
    record = os.urandom(16 * MIB)

    def append_record(name):
        with seamfs.Client(cluster.client_file) as client, client.open(name, "a+") as file:
            try:
                assert file.append(record) == 0
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
                assert file.pread(1, 0) == b""
            else:
                assert file.pread(2 * len(record), 0) == record

    with seamfs.Client(cluster.client_file) as client:
        client.reserve("survey", survey_bytes)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(append_record, map(str, range(8))))
    assert save_batches(cluster, "survey", survey_bytes, 32 * RECORD_SIZE)


@pytest.mark.loads_library
def test_status_counts_in_the_singular(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    cluster.wait_until_healthy()
    with seamfs.Client(cluster.client_file) as client:
        client.open("line", "x").close()
        client.reserve("line", MIB)
        text = run_seamfs("status", cluster.client_file, check=False).stdout
    assert "; 1 client;" in text
    assert "reserved for 1 file," in text
