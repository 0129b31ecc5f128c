"""Open files while the managers are absent for longer than the session timeout."""

import fcntl
import os
import time

import pytest
import seamfs
from local_cluster import pause_processes, run_seamfs, wait_until

SESSION_TIMEOUT_SECONDS = 2


@pytest.fixture
def short_timeout_cluster(private_cluster):
    private_cluster.start("--servers", 3, "--set", f"session_timeout_s={SESSION_TIMEOUT_SECONDS}")
    private_cluster.wait_until_healthy()
    return private_cluster


@pytest.mark.loads_library
def test_open_files_work_without_managers(short_timeout_cluster):
    cluster = short_timeout_cluster
    path = cluster.mount() / "file"
    with (
        open(path, "w+b", buffering=0) as mounted_file,
        open(path, "rb", buffering=0) as second_file,
        open(path.with_name("log"), "ab", buffering=0) as mounted_log,
        seamfs.Client(cluster.client_file) as client,
        client.open("file", "r+") as file,
        client.open("log", "a") as log,
    ):
        descriptor = mounted_file.fileno()
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        with pause_processes([cluster.get_process_id(f"manager-{index}") for index in range(3)]):
            time.sleep(2 * SESSION_TIMEOUT_SECONDS)
            os.pwrite(descriptor, b"mount", 0)
            assert file.pread(9, 0) == b"mount"
            file.pwrite(b"api", 4)
            file.fsync()
            assert os.pread(descriptor, 9, 0) == b"mounapi"
            assert os.fstat(descriptor).st_size == file.stat().st_size == 7
            os.fsync(descriptor)
            log.write(b"api")
            mounted_log.write(b"mount")
            assert log.stat().st_size == 8
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
            second_file.close()
        client.mkdir("after")
        file.pwrite(b"!", 7)
        assert os.pread(descriptor, 9, 0) == b"mounapi!"


def test_status_warns_of_each_paused_manager(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 3)
    cluster.wait_until_healthy()
    nodes = ("manager-1", "manager-2")

    def has_warnings():
        result = run_seamfs("status", cluster.client_file, check=False)
        assert result.returncode != 0, result.stdout
        return all(f"{node} is unreachable" in result.stdout for node in nodes)

    with pause_processes([cluster.get_process_id(node) for node in nodes]):
        wait_until(has_warnings)
    cluster.wait_until_healthy()
