"""The periodic refresh of the sizes at which the kernel ends splices and mappings."""

import contextlib
import os
import time

import pytest
from local_cluster import RECORD_SIZE, pause_processes, wait_until
from test_mount_appends import get_cached_size, run_mount_process

RECORD = b"r" * RECORD_SIZE


@pytest.mark.parametrize("waiting_file_count", [1, 12])  # The second exceeds the limit of threads.
def test_files_that_wait_for_a_writer_delay_no_other_file(
    cluster, directories, descriptors, unique_name, tmp_path, waiting_file_count
):
    with run_mount_process(cluster, tmp_path) as process, contextlib.ExitStack() as stack:
        for index in range(waiting_file_count):
            (directories[0] / str(index)).touch()
            stack.enter_context(open(directories[0] / str(index), "rb"))
        for index in range(waiting_file_count):
            writer = stack.enter_context(open(tmp_path / unique_name / str(index), "r+b", 0))
            for _ in range(8):  # A stream keeps its leases.
                writer.write(b"w")
        with pause_processes([process.pid]):
            time.sleep(1.5 + 0.1 * waiting_file_count)  # Each file's refresh begins.
            os.pwritev(descriptors[1], [RECORD], 0, os.RWF_DSYNC)
            wait_until(lambda: get_cached_size(descriptors[0]) == RECORD_SIZE, 20)
