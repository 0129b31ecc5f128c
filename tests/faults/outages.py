"""Measures the calls on open files while the managers or two client machines are absent.

Run as root: scripts/isolate.sh /usr/bin/python3 tests/faults/outages.py BUILD FAULT SECONDS
Prints each worker's slowest call of each kind. Fails on any error, wrong byte or lost record, and
if a manager marks a server down.
"""

import argparse
import contextlib
import fcntl
import functools
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from namespace_cluster import (
    HOSTS,
    MANAGERS,
    NamespaceCluster,
    get_network_prefix,
    partition_host,
    run_command,
    wait_until,
)

RECORD_SIZE = 47008
RECORD_INTERVAL_SECONDS = 0.2
# The host and the interface of each worker. The first WRITER_COUNT write, and the others read.
WORKERS = [
    *(("client-0", "api"), ("client-1", "mount"), ("client-2", "api"), ("client-2", "mount")),
    *(("client-3", "api"), ("client-3", "mount")),
]
WRITER_COUNT = 4


def get_offset(writer, index):
    return (index * WRITER_COUNT + writer) * RECORD_SIZE


def make_record(offset):
    return random.Random(offset).randbytes(RECORD_SIZE)


def open_survey(state_directory, worker):
    """Returns the calls on an open file, by name."""
    if WORKERS[worker][1] == "api":
        import seamfs

        file = seamfs.Client(state_directory / "client.toml").open("survey", "r+")
        names = ("pwrite", "pread", "fsync", "stat", "close")
        return {name: getattr(file, name) for name in names}
    descriptor = os.open(state_directory / f"mount-{worker}" / "survey", os.O_RDWR)
    calls = {"pwrite": os.pwrite, "pread": os.pread, "fsync": os.fsync, "stat": os.fstat}
    calls |= {"lockf": fcntl.lockf, "close": os.close}
    return {name: functools.partial(call, descriptor) for name, call in calls.items()}


def run_worker(state_directory, worker):
    calls, max_seconds = open_survey(state_directory, worker), {}

    def time_call(name, *arguments):
        start_time = time.monotonic()
        result = calls[name](*arguments)
        max_seconds[name] = max(max_seconds.get(name, 0), round(time.monotonic() - start_time, 2))
        return result

    def write_record():
        offset = get_offset(worker, record_counts[worker])
        time_call("pwrite", make_record(offset), offset)
        record_counts[worker] += 1
        if record_counts[worker] % 8 == 0:
            time_call("fsync")
            time_call("stat")

    def follow_writer(writer):
        while True:
            offset = get_offset(writer, record_counts[writer])
            data, expected = time_call("pread", RECORD_SIZE, offset), make_record(offset)
            if data != expected:
                assert all(byte in (0, other) for byte, other in zip(data, expected, strict=False))
                return
            record_counts[writer] += 1

    record_counts = [0] * WRITER_COUNT
    if "lockf" in calls and worker < WRITER_COUNT:  # A new lock would wait for the managers.
        time_call("lockf", fcntl.LOCK_EX, 1, worker)
    (state_directory / f"started-{worker}").touch()
    while not (state_directory / "stop").exists():
        if worker < WRITER_COUNT:
            write_record()
        else:
            for writer in range(WRITER_COUNT):
                follow_writer(writer)
        time.sleep(RECORD_INTERVAL_SECONDS)
    if worker < WRITER_COUNT:
        (state_directory / f"count-{worker}-{record_counts[worker]}").touch()
    else:
        wait_until(
            lambda: len(list(state_directory.glob("count-*"))) == WRITER_COUNT, "writers end"
        )
        for writer in range(WRITER_COUNT):
            follow_writer(writer)
            assert (state_directory / f"count-{writer}-{record_counts[writer]}").exists()
    time_call("close")
    print(f"{WORKERS[worker]} records={sum(record_counts)} max_seconds={max_seconds}", flush=True)


def inject_fault(cluster, fault, seconds):
    with contextlib.ExitStack() as recoveries:
        if fault == "paused-managers":
            cluster.send_signal(MANAGERS, signal.SIGSTOP)
            recoveries.callback(cluster.send_signal, MANAGERS, signal.SIGCONT)
        elif fault == "killed-managers":
            cluster.kill_nodes(MANAGERS)
            for host in MANAGERS:
                recoveries.callback(cluster.start_node, host)
        else:
            for host in MANAGERS if fault == "isolated-managers" else ["client-0", "client-1"]:
                peers = [peer for peer in HOSTS if host not in MANAGERS or peer not in MANAGERS]
                recoveries.enter_context(partition_host(host, peers, ["input", "output"]))
        time.sleep(seconds)


class ClusterWithoutRecorders(NamespaceCluster):
    def start_client(self, host):
        pass


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=lambda text: Path(text).resolve())
    faults = ["isolated-managers", "paused-managers", "killed-managers", "isolated-clients"]
    parser.add_argument("fault", choices=faults)
    parser.add_argument("seconds", type=float)
    options = parser.parse_args()
    os.environ["SEAMFS_LIBRARY"] = str(options.build_directory / "lib" / "libseamfs.so")
    os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parents[2] / "python")
    output_directory, binary_directory = Path(tempfile.mkdtemp()), options.build_directory / "bin"
    cluster = ClusterWithoutRecorders(binary_directory, output_directory, 0, 0)
    cluster.start_cluster()
    state_directory = cluster.state_directory
    for worker, (host, interface) in enumerate(WORKERS):
        if interface == "mount":
            mount_point = state_directory / f"mount-{worker}"
            mount_point.mkdir()
            command = [binary_directory / "seamfs", "mount", cluster.client_file, mount_point]
            run_command(*get_network_prefix(host), *command)
            (mount_point / "survey").touch()
    command = [sys.executable, __file__, "worker", state_directory]
    processes = [
        subprocess.Popen([*get_network_prefix(host), *command, str(worker)])
        for worker, (host, _) in enumerate(WORKERS)
    ]
    wait_until(
        lambda: len(list(state_directory.glob("started-*"))) == len(WORKERS), "workers start"
    )
    time.sleep(3)
    inject_fault(cluster, options.fault, options.seconds)
    time.sleep(25)
    (state_directory / "stop").touch()
    assert [process.wait(60) for process in processes] == [0] * len(WORKERS)
    for host in MANAGERS:
        assert "is down because" not in (output_directory / f"{host}.log").read_text()


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        run_worker(Path(sys.argv[2]), int(sys.argv[3]))
    else:
        main()
