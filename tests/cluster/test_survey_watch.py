"""`seamfs survey`, the commands that use its layout, and the monitoring files."""

import contextlib
import errno
import functools
import json
import os
import pty
import re
import signal
import subprocess
import sys
import tomllib
import urllib.parse
import urllib.request

import pytest
import seamfs
from local_cluster import REPOSITORY, SEAMFS, expect_errno, run_seamfs, wait_until

RECORD_SIZE = 1000
HEADER_SIZE = 36
LAYOUT = ("--record-size", RECORD_SIZE, "--header-size", HEADER_SIZE, "--writers", 3)
ATTRIBUTE = "user.seamfs.survey"
# Saves five records of writer 1 and waits.
WRITER_PROGRAM = f"""
import seamfs, sys
file = seamfs.Client(sys.argv[1], node_name='boat "1"').open("line", "r+")
for index in range(1, 15, 3):
    file.pwrite(bytes({RECORD_SIZE}), {HEADER_SIZE} + index * {RECORD_SIZE})
file.fsync()
print(flush=True)
sys.stdin.read()
"""

pytestmark = pytest.mark.loads_library


def create_survey(cluster, path, *options, check=True):
    return run_seamfs("survey", "create", cluster.client_file, path, *LAYOUT, *options, check=check)


def save_records(file, indices):
    for index in indices:
        file.pwrite(bytes([index]) * RECORD_SIZE, HEADER_SIZE + index * RECORD_SIZE)
    file.fsync()


def write_survey(cluster, path, indices, node_name="boat"):
    with (
        seamfs.Client(cluster.client_file, node_name=node_name) as client,
        client.open(path, "r+") as file,
    ):
        file.pwrite(bytes(HEADER_SIZE), 0)
        save_records(file, indices)


def get_report(cluster, path):
    result = run_seamfs(
        "survey", "watch", cluster.client_file, path, "--once", "--json", check=False
    )
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert result.returncode == (2 if report["needs_attention"] else 0)
    return report


def list_stalled_writers(cluster, path):
    return [
        (writer["writer"], writer["node"], writer["state"], writer["last_record"])
        for writer in get_report(cluster, path)["stalled_writers"]
    ]


def test_layout_is_stored_once_and_fixed_by_a_protection(cluster, unique_name):
    path = f"{unique_name}/line"
    with seamfs.Client(cluster.client_file) as client:
        client.mkdir(unique_name)
        client.protect(unique_name)
        for _ in range(2):
            create_survey(cluster, path, "--records", 9)
        assert (
            client.getxattr(path, ATTRIBUTE)
            == b"record_size=1000 header_size=36 writers=3 records=9"
        )
        assert "already has the survey layout" in create_survey(cluster, path, check=False).stderr
        with expect_errno(errno.EPERM):
            client.setxattr(path, ATTRIBUTE, b"record_size=1")
        with client.open(path) as file:
            assert file.get_survey_layout() == (RECORD_SIZE, HEADER_SIZE, 3, 9)


def test_missing_and_invalid_layouts_are_explained(cluster, unique_name):
    assert "records=" in create_survey(cluster, unique_name, "--records", 2**62, check=False).stderr
    arguments = (cluster.client_file, unique_name)
    with seamfs.Client(cluster.client_file) as client, client.open(unique_name, "x+") as file:
        assert "survey create" in run_seamfs("survey", "watch", *arguments, check=False).stderr
        run_seamfs("survey", "watch", *arguments, "--once", *LAYOUT)
        with pytest.raises(ValueError, match="no survey layout"):
            next(file.follow())
        client.setxattr(unique_name, ATTRIBUTE, b"record_size=big")
        assert "record_size=big" in run_seamfs("holes", *arguments, check=False).stderr
        assert run_seamfs("holes", *arguments, *LAYOUT, check=False).returncode == 2


def test_commands_use_the_stored_layout(cluster, unique_name, tmp_path):
    arguments = (cluster.client_file, unique_name)
    create_survey(cluster, unique_name, "--records", 9)
    write_survey(cluster, unique_name, range(8))
    assert "9 records, 1 missing" in run_seamfs("holes", *arguments, check=False).stdout
    assert "--records 9" in run_seamfs("seal", *arguments, "--check", check=False).stderr
    run_seamfs("holes", *arguments, "--records", 0)
    write_survey(cluster, unique_name, [8])
    with seamfs.Client(cluster.client_file) as client, client.open(unique_name) as file:
        assert [record.data[0] for record in file.follow()] == list(range(9))
    run_seamfs("seal", *arguments, "--check")

    copy = tmp_path / "copy"
    run_seamfs("copy", f"{cluster.client_file}:{unique_name}", copy)
    run_seamfs("copy", copy, f"{cluster.client_file}:{unique_name}-copy")
    assert (
        "complete: 9 records"
        in run_seamfs("holes", cluster.client_file, f"{unique_name}-copy").stdout
    )
    copy.chmod(0o600)
    copy.write_bytes(b"x" * copy.stat().st_size)
    assert "header records 0-8" in run_seamfs("verify", copy, check=False).stdout


def test_watch_names_the_writer_of_an_ended_survey(cluster, unique_name):
    create_survey(cluster, unique_name, "--records", 90)
    for writer, end in enumerate((90, 41, 90)):
        write_survey(cluster, unique_name, range(writer, end, 3), f"boat-{writer}")
    assert list_stalled_writers(cluster, unique_name) == [(1, "boat-1", "stopped", 40)]
    report = get_report(cluster, unique_name)
    assert (report["state"], report["saved_record_count"]) == ("idle", 74)
    assert report["map"] == "#" * 41 + "##." * 16 + "#"


def test_watch_draws_in_a_terminal_until_the_survey_is_finished(cluster, unique_name):
    create_survey(cluster, unique_name, "--records", 6)
    write_survey(cluster, unique_name, range(3))
    controller, terminal = pty.openpty()
    command = [SEAMFS, "survey", "watch", cluster.client_file, unique_name]
    with subprocess.Popen(command, stdout=terminal) as watch, open(controller, "rb") as output:
        os.close(terminal)
        assert output.readline().startswith(b"\x1b[?7l\x1b[H")
        assert any(b"50.0%  3 of 6 records" in line for line in output)
        write_survey(cluster, unique_name, range(3, 6))
        assert any(b"100.0%" in line for line in output)
        assert watch.wait() == 0


def test_interrupted_watch_exits_with_the_status_of_its_last_report(cluster, unique_name):
    create_survey(cluster, unique_name)
    command = [SEAMFS, "survey", "watch", cluster.client_file, unique_name, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watch:
        first_line = watch.stdout.readline()
        watch.send_signal(signal.SIGINT)
        report = json.loads([first_line, *watch.stdout][-1])
        assert report["writers_not_started"] == [0, 1, 2]
        assert watch.wait() == (2 if report["needs_attention"] else 0)


def test_watch_reports_the_deletion_of_its_file(cluster, unique_name):
    create_survey(cluster, unique_name)
    command = [SEAMFS, "survey", "watch", cluster.client_file, unique_name, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watch:
        try:
            assert b"deleted" not in watch.stdout.readline()
            with seamfs.Client(cluster.client_file) as client:
                client.unlink(unique_name)
            wait_until(lambda: b"has been deleted" in watch.stdout.readline())
        finally:
            watch.terminate()


@contextlib.contextmanager
def run_prometheus(cluster, directory):
    """Yields a function that returns the `data` of an API call."""
    addresses = [
        tomllib.loads((cluster.directory / node / "node.toml").read_text())["metrics_address"]
        for node in cluster.list_nodes()
        if not node.startswith("etcd")
    ]
    config = {
        # The interval also limits the time that a scrape may take.
        "global": {"scrape_interval": "5s", "evaluation_interval": "1s"},
        "rule_files": [str(REPOSITORY / "packaging" / "alerts.yml")],
        "scrape_configs": [{"job_name": "seamfs", "static_configs": [{"targets": addresses}]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    options = [
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        "--web.listen-address=127.0.0.1:0",
    ]
    log_path = directory / "log"
    environment = {"PATH": os.environ["PATH"]}  # Without a preloaded sanitizer.
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call_api(name, **parameters):
        url = f"http://{address}/api/v1/{name}?{urllib.parse.urlencode(parameters)}"
        with opener.open(url, timeout=60) as response:
            return json.load(response)["data"]

    with (
        log_path.open("w") as log,
        subprocess.Popen(
            ["prometheus", *options], cwd=directory, stderr=log, env=environment
        ) as process,
    ):
        try:
            wait_until(lambda: "Server is ready" in log_path.read_text())
            address = wait_until(
                lambda: re.search(r'"Listening on" .*address=(\S+)\s', log_path.read_text())
            )[1]
            yield call_api
        finally:
            process.kill()


def check_monitoring(call_api, write_records):
    def list_alerted_writers():
        alerts = [alert for alert in call_api("alerts")["alerts"] if alert["state"] == "firing"]
        return [alert["annotations"]["summary"] for alert in alerts if "node" in alert["labels"]]

    def has_samples(query):
        write_records()
        return call_api("query", query=query.replace("$__rate_interval", "1m"))["result"]

    wait_until(
        lambda: list_alerted_writers() == [r"Writer boat \"1\" is dead. Run seamfs survey watch."]
    )
    dashboard = json.loads((REPOSITORY / "packaging" / "dashboard.json").read_text())
    for panel in dashboard["panels"]:
        for target in panel["targets"]:
            wait_until(functools.partial(has_samples, target["expr"]))
    wait_until(
        lambda: {rule["health"] for rule in call_api("rules")["groups"][0]["rules"]} == {"ok"}
    )


def test_killed_writer_is_named_everywhere(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start()
    create_survey(cluster, "line", "--records", 90)
    dead_writers = [(1, 'boat "1"', "dead", 13)]
    command = [sys.executable, "-c", WRITER_PROGRAM, cluster.client_file]
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "python")}
    with (
        run_prometheus(cluster, tmp_path) as call_api,
        seamfs.Client(cluster.client_file, node_name="boat-0") as client,
        client.open("line", "r+") as file,
    ):
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment
        ) as writer:
            assert writer.stdout.readline()
            wait_until(lambda: cluster.get_status()["manager_statistics"]["writers"] == 1)
            writer.kill()
        save_records(file, range(0, 30, 3))
        wait_until(lambda: list_stalled_writers(cluster, "line") == dead_writers)

        def is_named_by_holes():
            text = run_seamfs("holes", cluster.client_file, "line", check=False).stdout
            return (
                'writer 1 is behind: 25 incomplete, from record 16; node "boat \\"1\\"" (dead)\n'
                "still writing: writers 0\nnot started: writers 2\n"
            ) in text

        wait_until(is_named_by_holes)
        status = run_seamfs("status", cluster.client_file, check=False)
        assert status.returncode == 1 and 'Warning: writer "boat \\"1\\""' in status.stdout
        check_monitoring(call_api, lambda: save_records(file, [0]))

    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start()
    wait_until(lambda: list_stalled_writers(cluster, "line") == dead_writers)
