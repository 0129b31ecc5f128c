"""Follows "Protect the surveys" in docs/operations.md, with every accident under one survey."""

import concurrent.futures
import contextlib
import errno
import json
import os
import subprocess
import threading

import numpy as np
import pytest
import seamfs
from local_cluster import RECORD_SIZE, expect_errno, run_seamfs, wait_until
from test_certificates import list_clients, run_init

pytestmark = pytest.mark.loads_library

LIVE_PATH = "surveys/live.sgy"
WRITER_COUNT = 3
ROW_COUNT = 600
RECORD_COUNT = WRITER_COUNT * ROW_COUNT


def make_record(index):
    return np.random.default_rng(index).bytes(RECORD_SIZE)


class Survey:
    """Three writers and a read-only reader. It slows down towards its end until finish()."""

    def __init__(self, directory, executor):
        self._directory = directory
        self._is_unpaced = threading.Event()
        self._written_row_counts = [0] * WRITER_COUNT
        self._verified_row_count = 0
        self._tasks = [executor.submit(self._write_records, slot) for slot in range(WRITER_COUNT)]
        self._tasks.append(executor.submit(self._verify_records))

    def _write_records(self, slot):
        with (
            seamfs.Client(self._directory / "boat.toml") as client,
            client.open(LIVE_PATH, "r+") as file,
        ):
            for row in range(ROW_COUNT):
                index = row * WRITER_COUNT + slot
                file.pwrite(make_record(index), index * RECORD_SIZE)
                self._written_row_counts[slot] = row + 1
                if row % 4 == 3:
                    file.fsync()
                    self._is_unpaced.wait(0.2 * (ROW_COUNT / (ROW_COUNT - row)) ** 2)

    def _verify_records(self):
        with (
            seamfs.Client(self._directory / "analyst.toml") as client,
            client.open(LIVE_PATH) as file,
        ):
            for index in range(RECORD_COUNT):
                record = file.pread_wait(bytearray(RECORD_SIZE), index * RECORD_SIZE, timeout=240)
                assert record == make_record(index), f"record {index} is wrong"
                self._verified_row_count = (index + 1) // WRITER_COUNT

    def wait_for_new_row(self):
        """Returns when a row that was written after this call has been read back."""
        expected_count = max(self._written_row_counts) + 2

        def has_new_row():
            for task in self._tasks:
                assert not task.done(), f"a node has stopped: {task.exception()!r}"
            return self._verified_row_count >= expected_count

        wait_until(has_new_row)

    def finish(self):
        self._is_unpaced.set()
        for task in self._tasks:
            task.result()


@contextlib.contextmanager
def run_live_survey(directory):
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        survey = Survey(directory, executor)
        try:
            survey.wait_for_new_row()
            yield survey
        finally:
            survey.finish()


def expect_shell_error(directory, script, code):
    result = subprocess.run(
        ["env", "LC_ALL=C", "sh", "-c", script],
        cwd=directory,
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode != 0 and os.strerror(code) in result.stderr, (script, result.stderr)


def truncate_delete_and_replace_survey(cluster, mount):
    for script in (f": > {LIVE_PATH}", "rm -r surveys", f"echo x > x && mv x {LIVE_PATH}"):
        expect_shell_error(mount, script, errno.EPERM)
    for command in ("unprotect", "unreserve"):
        result = run_seamfs(command, cluster.client_file, LIVE_PATH, check=False)
        assert "admin certificate" in result.stderr


def delete_and_restore_unprotected_survey(cluster, mount):
    run_seamfs("unprotect", cluster.admin_file, "/surveys", LIVE_PATH)
    subprocess.run(["rm", "-r", mount / "surveys"], check=True)
    run_seamfs("trash", "restore", cluster.client_file, "/surveys")
    run_seamfs("protect", cluster.client_file, LIVE_PATH)


def fill_cluster(cluster, mount):
    expect_shell_error(mount, "dd if=/dev/urandom of=filler bs=1M count=2000", errno.ENOSPC)
    expect_shell_error(mount, "fallocate --length 64MiB second-filler", errno.ENOSPC)
    assert (cluster.mount() / "filler").stat().st_size > 0
    assert f'"/{LIVE_PATH}"' in run_seamfs("reservations", cluster.client_file).stdout


def change_survey_with_read_only_certificate(cluster, _mount):
    with seamfs.Client(cluster.directory / "analyst.toml") as client:
        for change in (lambda path: client.open(path, "r+"), client.unlink, client.unreserve):
            with expect_errno(errno.EROFS):
                change(LIVE_PATH)


def use_revoked_certificate(cluster, _mount):
    def has_session():
        return any(session["certificate"] == "stolen" for session in list_clients(cluster))

    with seamfs.Client(cluster.directory / "stolen.toml") as client:
        file = client.open(LIVE_PATH, "r+")
        assert file.pread(RECORD_SIZE, 0) == make_record(0) and has_session()
        run_seamfs("revoke", cluster.admin_file, cluster.directory / "stolen/seamfs.pem")
        wait_until(lambda: not has_session())
        with expect_errno(errno.EIO), file:
            file.pwrite(b"overwritten", 0)
    with expect_errno(errno.EACCES):
        seamfs.Client(cluster.directory / "stolen.toml")


def renew_expiring_certificate(cluster, _mount):
    spec = cluster.directory / "cluster.toml"
    original_spec = spec.read_text()
    for setting in ("certificate_days = 5\n", ""):
        spec.write_text(setting + original_spec)
        (cluster.directory / "boat/seamfs.pem").unlink()
        run_init(cluster, "--client", "boat")
        wait_until(
            lambda setting=setting: (
                ("boat" in "".join(cluster.get_status()["warnings"])) == bool(setting)
            )
        )


def test_running_survey_survives_every_accident(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 4, "--capacity-mib", 384)
    run_init(cluster, "--client", "boat", "--client", "stolen", "--reader", "analyst")
    analysis_mount = cluster.mount()
    (analysis_mount / "surveys").mkdir()
    run_seamfs("protect", cluster.client_file, "/surveys")
    expect_shell_error(analysis_mount, "rm -r surveys", errno.EPERM)
    run_seamfs("reserve", cluster.client_file, LIVE_PATH, RECORD_COUNT * RECORD_SIZE)

    with run_live_survey(cluster.directory) as survey:
        for accident in (
            truncate_delete_and_replace_survey,
            delete_and_restore_unprotected_survey,
            fill_cluster,
            change_survey_with_read_only_certificate,
            use_revoked_certificate,
            renew_expiring_certificate,
        ):
            accident(cluster, analysis_mount)
            survey.wait_for_new_row()

    run_seamfs("seal", cluster.client_file, LIVE_PATH, "--check", "--records", RECORD_COUNT)
    records = np.memmap(analysis_mount / LIVE_PATH, np.uint8, "r").reshape(RECORD_COUNT, -1)
    for index, record in enumerate(records):
        assert record.tobytes() == make_record(index), f"record {index} is wrong"
    events = run_seamfs("audit", cluster.admin_file, LIVE_PATH, "--json").stdout.splitlines()
    actions = [json.loads(line)["action"] for line in events]
    assert actions == ["reserve", "unprotect", "delete", "restore", "protect", "seal"]

    subprocess.run(["rm", cluster.mount() / "filler"], check=True)
    script = "dd if=/dev/urandom of=result bs=1M count=16 conv=fsync status=none"
    wait_until(lambda: subprocess.call(["sh", "-c", script], cwd=analysis_mount) == 0)
