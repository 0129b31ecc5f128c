"""A full cluster refuses writes, and accepts them again after a deletion."""

import contextlib
import ctypes
import errno
import os
import signal
import subprocess
import time

import pytest
from c_library import ReadRequest, call, connect, open_file
from local_cluster import (
    RECORD_SIZE,
    expect_errno,
    get_free_bytes,
    run_seamfs,
    start_mount_process,
    wait_until,
)
from test_operations import run_survey, sum_statistic

MIB = 1 << 20


def test_survey_waits_for_compaction_of_deleted_file(private_cluster):
    private_cluster.start("--servers", 3, "--capacity-mib", 384)
    mount = private_cluster.mount()
    block = os.urandom(1 << 20)
    # The files share every segment, so that only compaction frees the space of one.
    with expect_errno(errno.ENOSPC):
        for index in range(384):
            with (mount / ("deleted" if index % 3 else "kept")).open("ab") as file:
                file.write(block)
    (mount / "deleted").unlink()
    wait_until(lambda: sum_statistic(private_cluster, "stored_bytes") < 3 * 128 << 20)
    run_survey(private_cluster, "--bytes", "128MiB")
    # The write that failed may have been applied in part.
    saved_count = (index + 2) // 3
    assert saved_count >= 80
    assert (mount / "kept").read_bytes().startswith(block * saved_count)


def write_refused_bytes(cluster, path, is_still_full=lambda: True):
    """Fills `cluster` with the reservation "reserved", then writes 3 MiB to `path`.

    Repeats that until the write is refused and `is_still_full()` holds afterwards.
    """
    run_seamfs("reserve", cluster.client_file, "reserved", get_free_bytes(path.parent) - 4 * MIB)
    filler_mount = cluster.mount()

    def is_write_refused():
        filler = filler_mount / f"filler-{os.urandom(8).hex()}"
        command = ["dd", "if=/dev/zero", f"of={filler}", "bs=1M", "oflag=sync", "count=1000"]
        subprocess.run(command, check=False)
        try:
            path.write_bytes(b"r" * 3 * MIB)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            if is_still_full():
                return True
        os.truncate(path, 0)  # A server that was down during the fill has returned with space.
        return False

    wait_until(is_write_refused)


def test_fsync_reports_lost_bytes_of_a_closed_file(private_cluster, small_mount, tmp_path):
    log = private_cluster.directory / "mount.log"  # A poll of capfd can drop a concurrent write.
    redirection = ["sh", "-c", 'exec "$@" 2>"$0"', log]
    with start_mount_process(private_cluster, tmp_path, redirection) as process:
        write_refused_bytes(private_cluster, tmp_path / "file")
        process.send_signal(signal.SIGSTOP)
        run_seamfs("seal", private_cluster.client_file, "file")
        run_seamfs("unreserve", private_cluster.client_file, "reserved")
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: " are lost" in log.read_text())
        time.sleep(6)  # The mount must detect the loss of the other ranges before the open.
        run_seamfs("unseal", private_cluster.admin_file, "file")
        assert (tmp_path / "file").read_bytes().count(b"r") < 3 * MIB
        assert subprocess.run(["sync", tmp_path / "file"], check=False).returncode == 1
        file = (tmp_path / "file").open("r+b", 0)
        file.write(b"r")
        with expect_errno(errno.EIO):
            os.fsync(file)
        with expect_errno(errno.EIO):
            file.close()
        with (tmp_path / "file").open("r+b", 0) as file:
            file.write(b"r")
            os.fsync(file)


def test_truncating_open_after_enospc_can_write(private_cluster, small_mount):
    def has_space():
        with contextlib.suppress(OSError):
            return (other_mount / os.urandom(8).hex()).write_bytes(bytes(100 * RECORD_SIZE))

    other_mount = private_cluster.mount()
    write_refused_bytes(private_cluster, small_mount / "file")
    with (small_mount / "file").open("wb", 0) as file:
        run_seamfs("unreserve", private_cluster.client_file, "reserved")
        wait_until(has_space)
        file.write(bytes(RECORD_SIZE))


@pytest.mark.loads_library
def test_failed_sync_fails_every_request_of_a_batch(private_cluster, small_mount):
    write_refused_bytes(private_cluster, small_mount / "file")
    buffer = ctypes.create_string_buffer(2 * MIB)
    # A write request has the layout of a read request.
    requests = (ReadRequest * 2)(
        *[(ctypes.addressof(buffer), 2 * MIB, offset) for offset in (0, 2 * MIB)]
    )
    with connect(private_cluster) as client:
        file = open_file(client, "batch", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        assert call("pwrite_batch", file, requests, 2) == -errno.ENOSPC
    assert [request.result for request in requests] == [-errno.ENOSPC] * 2


def test_truncate_passes_an_append_that_waits_for_space(private_cluster, small_mount, tmp_path):
    appender, other = (private_cluster.mount() / "file" for _ in range(2))
    record = os.urandom(512)
    source = tmp_path / "record"
    source.write_bytes(record)
    command = ["dd", f"if={source}", f"of={appender}", "oflag=append", "conv=notrunc"]
    process = None

    def start_waiting_append():
        """The append needs the range of the writer's refused bytes, which may still find space."""
        nonlocal process
        process = subprocess.Popen(command, stderr=subprocess.PIPE, env={"LC_ALL": "C"})
        try:
            errors = process.communicate(timeout=3)[1]
        except subprocess.TimeoutExpired:
            return True
        assert process.returncode == 0 or b"No space left on device" in errors, errors
        return False

    try:
        write_refused_bytes(private_cluster, small_mount / "file", start_waiting_append)
        subprocess.run(["truncate", "--size=0", other], check=True, timeout=60)
        errors = process.communicate(timeout=120)[1]
    finally:
        if process is not None:
            process.kill()
    # The disks stay full, so the append is saved only if the truncate has freed enough.
    if process.returncode == 0:
        assert other.read_bytes() == record
    else:
        assert b"No space left on device" in errors
        assert other.read_bytes() == b""
