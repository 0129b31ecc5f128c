"""A server that gets little CPU time, on real processes."""

import concurrent.futures
import contextlib
import os
import re
import signal
import threading
import time

import pytest
from local_cluster import run_seamfs, wait_until
from test_operations import fetch_metrics, run_survey


@contextlib.contextmanager
def throttle_process(process_id):
    """Lets the process run for a tenth of the time."""
    stop_event = threading.Event()

    def pause_repeatedly():
        while not stop_event.wait(0.03):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.27)
            os.kill(process_id, signal.SIGCONT)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(pause_repeatedly)
        try:
            yield
        finally:
            stop_event.set()
            future.result()


@pytest.mark.realtime
def test_throttled_server_is_demoted_and_named(private_cluster):
    cluster = private_cluster
    cluster.start("--servers", 4)
    cluster.allow_failures("server-1")

    def run_survey_and_get_state():
        run_survey(cluster, "--writers", 8, "--duration", 3, "--rate", "10MB")
        return cluster.get_status()["servers"][1]["state"]

    with throttle_process(cluster.get_process_id("server-1")):
        wait_until(lambda: run_survey_and_get_state() == "slow")
        wait_until(lambda: cluster.get_status()["servers"][1]["groups"] == 0)
        status = run_seamfs("status", cluster.client_file, check=False)
        assert status.returncode == 1
        assert re.search(r"Problem: server-1 .* its CPU is slow", status.stdout), status.stdout
        wait_until(lambda: "seamfs_server_demoted_for_cpu 1" in fetch_metrics(cluster, "server-1"))
