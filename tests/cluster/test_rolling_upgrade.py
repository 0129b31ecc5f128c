"""A cluster of the previous release is upgraded one node at a time, under a running survey.

SEAMFS_PREVIOUS_PROGRAM is the path of that release's `seamfs`. Without it, only the simulator's
UpgradeTest covers the upgrade.
"""

import errno
import os
import subprocess

import pytest
from local_cluster import SEAMFS, run_seamfs, wait_until

PREVIOUS_PROGRAM = os.environ.get("SEAMFS_PREVIOUS_PROGRAM")
SERVERS = [f"server-{index}" for index in range(6)]
MANAGERS = [f"manager-{index}" for index in range(3)]
SURVEY_BYTES = "300MB"

pytestmark = pytest.mark.skipif(not PREVIOUS_PROGRAM, reason="SEAMFS_PREVIOUS_PROGRAM is not set")


def run_previous(*arguments, check=True):
    command = [PREVIOUS_PROGRAM, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=check)


def make_survey_arguments(cluster, name, byte_count=SURVEY_BYTES):
    return ["bench", "survey", cluster.client_file, "--file", name, "--bytes", byte_count, "--json"]


def is_format_3_enabled(cluster):
    logs = [(cluster.directory / manager / "log").read_text() for manager in MANAGERS]
    return any("enabling format 3" in log for log in logs)


class SurveySeries:
    """Keeps one survey of `program` running, whose readers verify every record."""

    def __init__(self, cluster, program, prefix):
        self.names = []
        self._cluster = cluster
        self._program = program
        self._prefix = prefix
        self._start_survey()

    def restart_if_finished(self):
        if self._process.poll() is not None:
            self.wait_for_success()
            self._start_survey()

    def wait_for_success(self):
        output = self._process.communicate(timeout=300)[0]
        assert self._process.returncode == 0, output

    def _start_survey(self):
        self.names.append(f"{self._prefix}-{len(self.names)}")
        arguments = make_survey_arguments(self._cluster, self.names[-1])
        self._process = subprocess.Popen(
            [self._program, *arguments, "--rate", "16MB", "--batch-writes", "--keep"],
            stdout=subprocess.PIPE,
        )


@pytest.mark.parametrize(
    "nodes", [MANAGERS + SERVERS, SERVERS + MANAGERS], ids=["managers_first", "servers_first"]
)
def test_upgrade_rolls_under_old_and_new_clients(private_cluster, nodes):
    cluster = private_cluster
    run_previous("local", "up", cluster.directory, "--servers", len(SERVERS))
    surveys = [SurveySeries(cluster, PREVIOUS_PROGRAM, "old")]
    for node in nodes:
        assert not is_format_3_enabled(cluster) or node in MANAGERS
        cluster.kill_nodes(node)
        cluster.start_node(node)
        cluster.wait_until_healthy()
        if len(surveys) == 1:
            surveys.append(SurveySeries(cluster, SEAMFS, "new"))
        for survey in surveys:
            survey.restart_if_finished()
    wait_until(lambda: is_format_3_enabled(cluster))

    for survey in surveys:
        survey.wait_for_success()
        for name in survey.names:
            run_seamfs(*make_survey_arguments(cluster, name), "--verify")
    run_previous(*make_survey_arguments(cluster, "old-0"), "--verify")
    run_previous(*make_survey_arguments(cluster, "created-by-old-client", "20MB"))


def test_format_3_refuses_the_previous_release(private_cluster):
    cluster = private_cluster
    # The previous release writes the node files, because it refuses newer settings.
    run_previous("local", "up", cluster.directory, "--servers", len(SERVERS))
    for node in MANAGERS + SERVERS:
        cluster.kill_nodes(node)
        cluster.start_node(node)
    wait_until(lambda: is_format_3_enabled(cluster))
    cluster.wait_until_healthy()
    arguments = make_survey_arguments(cluster, "with-spans", "20MB")
    run_seamfs(*arguments, "--keep")
    verification = run_previous(*arguments, "--verify", check=False)
    assert verification.returncode != 0
    assert os.strerror(errno.EPROTONOSUPPORT) in verification.stderr

    for node, message in [("server-0", "disk format 3"), ("manager-0", "format_version=3")]:
        cluster.kill_nodes(node)
        run_previous("local", "start", cluster.directory, node, check=False)
        log = cluster.directory / node / "log"
        wait_until(lambda log=log, message=message: message in log.read_text(), timeout=30)
