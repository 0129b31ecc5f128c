"""The periodic refresh of the sizes at which the kernel ends splices and mappings."""

import contextlib
import os

import pytest
from local_cluster import RECORD_SIZE, wait_until
from test_mount_appends import get_cached_size, run_mount_process


@pytest.mark.parametrize("waiting_file_count", [1, 9])  # The second exceeds the limit of threads.
def test_waiting_refreshes_delay_no_other_file(
    cluster, descriptors, unique_name, tmp_path_factory, monkeypatch, waiting_file_count
):
    hold_directory, mount = (tmp_path_factory.mktemp(name) for name in ("hold", "mount"))
    monkeypatch.setenv("SEAMFS_HOLD_DIRECTORY", str(hold_directory))
    with run_mount_process(cluster, mount), contextlib.ExitStack() as stack:
        stack.callback((hold_directory / "size_refresh.held").unlink)
        for index in range(waiting_file_count):
            (hold_directory / "size_refresh").touch()
            stack.enter_context(open(mount / unique_name / str(index), "w+b"))
            wait_until(lambda: not (hold_directory / "size_refresh").exists())
        reader = stack.enter_context(open(mount / unique_name / "file", "rb"))
        os.pwritev(descriptors[0], [bytes(RECORD_SIZE)], 0, os.RWF_DSYNC)
        wait_until(lambda: get_cached_size(reader.fileno()) == RECORD_SIZE, timeout=60)
