"""follow() and gather_saved() beside truncates, outages and slow links."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import seamfs
from local_cluster import pause_processes, wait_until

pytestmark = pytest.mark.loads_library


@contextlib.contextmanager
def open_on_two_nodes(cluster, name):
    with seamfs.Client(cluster.client_file) as first, seamfs.Client(cluster.client_file) as second:
        yield first, first.open(name, "x+"), second.open(name)


def save_bytes(file, data, offset):
    file.pwrite(data, offset)
    file.fsync()


def has_stopped(process_id):
    """All threads run on after SIGSTOP, until one of them has taken the signal."""
    return "State:\tT" in Path(f"/proc/{process_id}/status").read_text()


@contextlib.contextmanager
def pause_servers(cluster):
    servers = [node for node in cluster.list_nodes() if node.startswith("server")]
    cluster.allow_failures(*servers)
    process_ids = [cluster.get_process_id(server) for server in servers]
    with pause_processes(process_ids):
        wait_until(lambda: all(map(has_stopped, process_ids)))
        yield


def test_follow_drops_records_that_it_read_before_a_wait(cluster, unique_name, monkeypatch):
    with open_on_two_nodes(cluster, unique_name) as (_, writer, reader):
        save_bytes(writer, b"a" * 20, 0)
        save_bytes(writer, b"a" * 19, 21)
        pread_wait = seamfs.File.pread_wait

        def replace_records_and_wait(file, buffer, offset, timeout):
            if offset == 20:
                writer.truncate(20)
                save_bytes(writer, b"b" * 20, 20)
            return pread_wait(file, buffer, offset, timeout)

        monkeypatch.setattr(seamfs.File, "pread_wait", replace_records_and_wait)
        records = b"".join(bytes(record.data) for record in reader.follow(1, stop=40))
        assert records == b"a" * 20 + b"b" * 20


def test_follow_drops_records_that_a_slow_caller_has_not_taken(cluster, unique_name):
    with open_on_two_nodes(cluster, unique_name) as (_, writer, reader):
        save_bytes(writer, b"a" * 40, 0)
        survey = reader.follow(1, stop=40)
        assert [next(survey).number for _ in range(20)] == list(range(20))
        writer.truncate(20)
        save_bytes(writer, b"b" * 20, 20)
        time.sleep(0.1)
        assert b"".join(bytes(record.data) for record in survey) == b"b" * 20


@pytest.mark.parametrize("is_sealed", [False, True])
def test_follow_times_out_during_an_outage(private_cluster, is_sealed):
    private_cluster.start("--servers", 3)
    with open_on_two_nodes(private_cluster, "survey") as (client, writer, reader):
        save_bytes(writer, b"ab", 0)
        if is_sealed:
            client.seal("survey")
        survey = reader.follow(1, timeout=1)
        first_record = reader.follow(1)
        assert bytes(next(first_record).data) == b"a"
        with ThreadPoolExecutor(1) as pool, pause_servers(private_cluster):
            error = pool.submit(next, survey).exception(timeout=45)
        assert isinstance(error, TimeoutError) and "no reply" in str(error)


def test_batch_has_one_deadline_for_all_rounds(private_cluster):
    """With a second or more for each of its 100 rounds, a call would not end within 45 s."""
    private_cluster.start("--servers", 3)
    with open_on_two_nodes(private_cluster, "survey") as (_, writer, reader):
        offsets = np.arange(100 * 6) * (4 << 20)
        rows = np.empty((len(offsets), 4 << 20), np.uint8)  # Its pages stay untouched.
        save_bytes(writer, b"a" * (4 << 20), int(offsets[-1]))
        with ThreadPoolExecutor(1) as pool:
            is_saved = pool.submit(reader.gather_saved, offsets, rows, 1).result(timeout=45)
            assert not is_saved[:-1].any()
            with pause_servers(private_cluster):
                call = pool.submit(reader.gather_saved, offsets[:-1], rows[:-1], 1)
                assert not call.result(timeout=45).any()


def test_follow_reads_a_sealed_file_over_a_slow_link(private_cluster):
    def run_tc(arguments, check=True):
        return subprocess.run(["tc", *arguments.split()], check=check).returncode

    private_cluster.start("--servers", 3)
    with open_on_two_nodes(private_cluster, "survey") as (client, writer, reader):
        for offset in range(0, 1_000_000, 50_000):  # Small writes are replicated.
            save_bytes(writer, b"a" * 50_000, offset)
        client.seal("survey")
        if subprocess.check_output(["ip", "-o", "link", "show", "up"]).count(b"\n") > 1:
            pytest.skip("limiting the loopback device needs a private network namespace")
        private_cluster.allow_failures(*private_cluster.list_nodes())
        run_tc("qdisc add dev lo root tbf rate 2mbit burst 128k latency 100ms")
        try:
            assert [len(record.data) for record in reader.follow(1_000_000)] == [1_000_000]
        finally:
            run_tc("qdisc del dev lo root")
