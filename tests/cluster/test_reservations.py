"""Reservations of several files, as docs/capacity.md describes them."""

import contextlib
import errno

import pytest
import seamfs
from local_cluster import RECORD_SIZE, get_free_bytes


class ReservedSpaceError(Exception):
    """A write within a file's reservation failed with ENOSPC."""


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
@pytest.mark.xfail(
    strict=True,
    raises=ReservedSpaceError,
    reason="journal/bugs/space/reserved-file-takes-another-reservation.md",
)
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
    save_batches(cluster, "other", other_bytes, 2 * RECORD_SIZE)
    if not save_batches(cluster, "survey", survey_bytes, 32 * RECORD_SIZE):
        raise ReservedSpaceError(f"survey_bytes={survey_bytes} other_bytes={other_bytes}")
