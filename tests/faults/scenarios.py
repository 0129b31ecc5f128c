#!/usr/bin/python3
"""Scripted faults on real processes. Calls do not overlap, so each read has one correct result.

Run it as root under scripts/isolate.sh.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import errno
import itertools
import os
import random
import shutil
import tempfile
import time
from pathlib import Path

from fault_driver import Fault
from namespace_cluster import CLIENTS, HOSTS, SERVERS, partition_host, run_command, wait_until
from outages import ClusterWithoutRecorders
from remote_client import RemoteClient
from workloads import CHUNK_SIZE, RECORD_SIZE

RECORD_COUNT = 100
FILE_SIZE = RECORD_COUNT * RECORD_SIZE
# The records lie in spans of one chunk, in two spans of several chunks, or in the longest spans.
BASE_OFFSETS = [0, 26 * CHUNK_SIZE + 3600, (1 << 40) + 3600]


class ModelFile:
    """A file that is open on `clients`, and its expected bytes. Offsets start at `base_offset`."""

    def __init__(self, path, clients, base_offset):
        self.path, self.base_offset, self.content = path, base_offset, bytearray()
        self.handles = {client: client.open_file(path) for client in clients}
        self.recent_changes = collections.deque(maxlen=10)

    def resize_content(self, size):
        self.content = self.content[:size].ljust(size, b"\0")

    def write_range(self, client, offset, length):
        data = random.randbytes(length)
        self.recent_changes.append((time.time(), client.name, "pwrite", offset, length))
        count = client.call_backend("pwrite", self.handles[client], data, self.base_offset + offset)
        assert count == length, f"{self.path}: {count=} {length=}"
        if offset > len(self.content):
            self.resize_content(offset)
        self.content[offset : offset + length] = data

    def get_fsync_error(self, client):
        return client.get_error_code("fsync", self.handles[client])

    def save_range(self, client, offset, length):
        self.write_range(client, offset, length)
        client.call_backend("fsync", self.handles[client])

    def truncate_file(self, client, size):
        self.recent_changes.append((time.time(), client.name, "ftruncate", size))
        client.call_backend("ftruncate", self.handles[client], self.base_offset + size)
        self.resize_content(size)

    def start_read(self, client, offset, length):
        client.start_call("pread", self.handles[client], length, self.base_offset + offset)

    def verify_read(self, client, offset, length):
        actual, expected = client.finish_call(), bytes(self.content[offset : offset + length])
        assert actual == expected, (
            f"{self.path} on {client.name} at {time.time()}: {offset=} {length=} {len(actual)=} "
            f"{len(expected)=} equal_length={len(os.path.commonprefix([actual, expected]))} "
            f"after {list(self.recent_changes)}"
        )

    def verify_range(self, client, offset, length):
        self.start_read(client, offset, length)
        self.verify_read(client, offset, length)

    def verify_file(self, clients):
        for client in clients:
            for offset in range(0, len(self.content) + RECORD_SIZE, RECORD_SIZE):
                self.verify_range(client, offset, RECORD_SIZE)
            size = client.call_backend("fstat", self.handles[client]) - self.base_offset
            assert size == len(self.content), f"{self.path} on {client.name}: {size=}"

    def close_handles(self):
        for client, handle in self.handles.items():
            client.call_backend("close", handle)

    def reopen_handles(self, flags):
        self.handles = {client: client.open_file(self.path, flags) for client in self.handles}


def create_file(path, clients):
    file = ModelFile(path, clients, random.choice(BASE_OFFSETS))
    file.save_range(clients[-1], 0, FILE_SIZE)
    return file


def inject_faults(cluster, kinds):
    for kind in kinds:
        Fault(cluster, kind, random.choice(SERVERS), random.random()).run_injection()
        time.sleep(2)
        cluster.wait_until_healthy()


def run_tool(cluster, *arguments):
    result = cluster.run_seamfs(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


def change_record(file, writer, offset):
    length = random.choice([1, 240, RECORD_SIZE, 8 * RECORD_SIZE, 30 * RECORD_SIZE])
    match random.choices(["write", "save", "truncate"], [5, 5, 1])[0]:
        case "write":
            file.write_range(writer, offset, min(length, FILE_SIZE - offset))
        case "save":
            file.save_range(writer, offset, min(length, FILE_SIZE - offset))
        case "truncate":
            file.truncate_file(writer, offset + 100)
            file.save_range(writer, FILE_SIZE - length, length)


def scan_changing_file(cluster, file, reader, writers):
    """Changes records that `reader` has prefetched, at times while it is paused or cut off."""
    length, stride = random.choice([(RECORD_SIZE, 1), (RECORD_SIZE, 3), (240, 1)])
    offsets = range(0, FILE_SIZE, stride * RECORD_SIZE)
    for index, offset in enumerate(offsets):
        action = random.choices(["read", "change", "pause", "partition"], [180, 16, 2, 1])[0]
        with contextlib.ExitStack() as recoveries:
            if action == "pause":
                reader.set_paused(True)
                recoveries.callback(reader.set_paused, False)
            elif action == "partition":
                recoveries.enter_context(partition_host(reader.host, HOSTS, ["input"]))
                recoveries.callback(time.sleep, 0.05)
            if action != "read":
                distance = 8 if action == "change" else 1
                changed_offset = random.choice(offsets[index : index + distance])
                change_record(file, random.choice(writers), changed_offset)
            file.start_read(reader, offset, length)
        file.verify_read(reader, offset, length)


def check_read_ahead(cluster, clients):
    """P3 and P6 for prefetched bytes, during failovers and repairs."""
    files = [create_file(f"scan-{index}", clients) for index in range(4)]
    kinds = ["kill", "pause", "partition", "one_way_partition"] * 2
    kinds += ["empty_disk", "double_kill", "replacement", "full_restart", "empty_disk"]
    scan_count = 0
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_faults, cluster, kinds)
        while not faults.done():
            reader = random.choice(clients[:2])
            scan_changing_file(cluster, random.choice(files), reader, clients[2:])
            scan_count += 1
        faults.result()
    for file in files:
        file.verify_file(clients)
        file.close_handles()
    print(f"{scan_count=}")


def change_suspended_file(file, client, change):
    """The suspended writer has unsaved bytes in records 20 to 49."""
    match change:
        case "neighbors":
            file.save_range(client, 19 * RECORD_SIZE, RECORD_SIZE)
            file.save_range(client, 50 * RECORD_SIZE, 10 * RECORD_SIZE)
        case "truncate-above":
            file.truncate_file(client, 50 * RECORD_SIZE)
        case "inline":
            file.save_range(client, 21 * RECORD_SIZE + 1, 100)
        case "stripe":
            file.save_range(client, 10 * RECORD_SIZE, 37 * RECORD_SIZE + 1)
        case "cleaned-stripe":
            file.save_range(client, 0, 21 * RECORD_SIZE)
            file.save_range(client, 0, 20 * RECORD_SIZE)
        case "unsaved":
            file.write_range(client, 30 * RECORD_SIZE, RECORD_SIZE)
        case "truncate":
            file.truncate_file(client, 30 * RECORD_SIZE + 1)
            file.truncate_file(client, FILE_SIZE)


def suspend_writers(cluster, clients, fault_kinds):
    absent_clients, other_clients = clients[:2], clients[2:]
    errors = dict.fromkeys(["nothing", "neighbors", "truncate-above"], 0)
    errors |= dict.fromkeys(
        ["inline", "stripe", "cleaned-stripe", "unsaved", "truncate"], errno.EIO
    )
    cases = []
    for writer, change in itertools.product(absent_clients, errors):
        path = "-".join([writer.name, change, *fault_kinds])
        cases.append((create_file(path, [writer, *other_clients]), writer, change))
    for _ in range(3):  # A client keeps the leases that it needs repeatedly.
        time.sleep(1)
        for file, writer, _ in cases:
            file.save_range(writer, 20 * RECORD_SIZE, 30 * RECORD_SIZE)
    with partition_host(absent_clients[0].host, HOSTS, ["input", "output"]):
        for file, writer, _ in cases:
            file.write_range(writer, 20 * RECORD_SIZE, 30 * RECORD_SIZE)
        for file, _, change in cases:
            change_suspended_file(file, random.choice(other_clients), change)
        inject_faults(cluster, fault_kinds)
    for file, writer, change in cases:
        error = file.get_fsync_error(writer)
        assert error == errors[change], f"{file.path}: fsync returned {error=}"
        file.verify_file(other_clients)
        error = writer.get_error_code("close", file.handles[writer])
        assert error == errors[change], f"{file.path}: close returned {error=}"
        file.handles[writer] = writer.open_file(file.path)
        file.verify_file([writer])
        file.close_handles()


def check_suspension(cluster, clients):
    """P2, P5 and P7: a returning writer loses exactly the bytes that others have superseded."""
    for fault_kinds in ([], ["full_restart"], ["replacement"], ["empty_disk", "empty_disk"]):
        suspend_writers(cluster, clients, fault_kinds)


def check_full_disks(cluster, clients):
    """P7: an fsync that succeeds after ENOSPC has saved every accepted byte."""
    lengths = [100, 30 * RECORD_SIZE]
    cases = [
        (create_file(f"full-{writer.name}-{length}", clients), writer, length)
        for writer, length in itertools.product(clients[:2], lengths)
    ]
    for host in SERVERS:
        disk = cluster.get_data_directory(host).parent
        size = shutil.disk_usage(disk).used + 8 * CHUNK_SIZE
        run_command("mount", "-o", f"remount,size={size}", disk)
    time.sleep(3)
    for file, writer, length in reversed(cases):
        error = 0
        while not error:
            file.write_range(writer, random.randrange(FILE_SIZE), length)
            error = file.get_fsync_error(writer)
        assert error == errno.ENOSPC, f"{file.path}: fsync returned {error=}"
    Fault(cluster, "double_kill", SERVERS[0], random.random()).run_injection()
    time.sleep(3)
    cluster.remove_disk_limits()
    cluster.wait_until_healthy()
    wait_until(
        lambda: not any(file.get_fsync_error(writer) for file, writer, _ in cases), "fsync succeeds"
    )
    inject_faults(cluster, ["full_restart"])
    for file, _, _ in cases:
        file.verify_file(reversed(clients))
        file.close_handles()


def check_seal(cluster, clients):
    """A seal saves accepted writes and refuses later ones. P3 holds once it is lifted."""
    file = create_file("sealed", clients)
    for index, client in enumerate(clients):
        file.write_range(client, index * RECORD_SIZE, RECORD_SIZE)
    run_tool(cluster, "seal", cluster.client_file, file.path)
    for fault_kinds in ([], ["full_restart"]):
        inject_faults(cluster, fault_kinds)
        for index, (client, handle) in enumerate(file.handles.items()):
            offset = file.base_offset + index * RECORD_SIZE
            assert client.get_error_code("pwrite", handle, b"x", offset) == errno.EPERM
            assert client.get_error_code("append", handle, b"x") == errno.EPERM
            for size in (0, 1 << 41):
                assert client.get_error_code("ftruncate", handle, size) == errno.EPERM
    file.close_handles()
    file.reopen_handles(os.O_RDONLY)
    file.verify_file(clients)
    writer = clients[2]
    with partition_host(clients[0].host, HOSTS, ["input", "output"]):
        run_tool(cluster, "unseal", cluster.client_file.with_name("admin.toml"), file.path)
        writer.call_backend("close", file.handles[writer])
        file.handles[writer] = writer.open_file(file.path)
        file.save_range(writer, 0, FILE_SIZE + RECORD_SIZE)
        for client in clients[:2]:
            file.start_read(client, 0, RECORD_SIZE)
        file.verify_file(clients[2:])
    for client in clients[:2]:
        file.verify_read(client, 0, RECORD_SIZE)
    file.verify_file(clients)
    file.close_handles()


def check_paused_seal(cluster, clients):
    """P3 for a sealed file in the page cache of a mount that is paused while the seal is lifted."""
    reader, writer = clients[1:3]
    file = create_file("paused-seal", [reader, writer])
    file.close_handles()
    run_tool(cluster, "seal", cluster.client_file, file.path)
    file.reopen_handles(os.O_RDONLY)
    file.verify_file([reader])
    reader.set_paused(True)
    run_tool(cluster, "unseal", cluster.client_file.with_name("admin.toml"), file.path)
    file.handles[writer] = writer.open_file(file.path)
    file.save_range(writer, 0, RECORD_SIZE)
    file.start_read(reader, 0, RECORD_SIZE)
    time.sleep(1)
    reader.set_paused(False)
    file.verify_read(reader, 0, RECORD_SIZE)


def check_trash(cluster, clients):
    """Repairs keep the bytes of deleted, replaced and protected files."""
    files = [create_file(name, clients) for name in ("deleted", "replaced", "protected")]
    run_tool(cluster, "protect", cluster.client_file, "protected")
    for file in files:
        file.write_range(clients[0], RECORD_SIZE, 10 * RECORD_SIZE)
    root = clients[3].mount_point
    (root / "deleted").unlink()
    (root / "new").touch()
    (root / "new").rename(root / "replaced")
    (root / "replaced").rename(root / "new")
    for file in files:
        file.close_handles()
    inject_faults(cluster, ["empty_disk", "full_restart", "replacement", *["empty_disk"] * 3])
    for client in clients:
        assert client.get_error_code("open", "protected", os.O_RDWR | os.O_TRUNC) == errno.EPERM
        assert (
            client.get_error_code("change_namespace", "rename", "new", "protected") == errno.EPERM
        )
    for file in files[:2]:
        run_tool(cluster, "trash", "restore", cluster.client_file, f"/{file.path}")
    for file in files:
        file.reopen_handles(os.O_RDONLY)
        file.verify_file(clients)
        file.close_handles()


SCENARIOS = {
    "read-ahead": check_read_ahead,
    "suspension": check_suspension,
    "full-disks": check_full_disks,
    "seal": check_seal,
    "paused-seal": check_paused_seal,
    "trash": check_trash,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    random.seed(options.seed)
    build_directory = options.build_directory
    cluster = ClusterWithoutRecorders(build_directory / "bin", Path(tempfile.mkdtemp()), 0, 0)
    cluster.start_cluster()
    clients = [
        RemoteClient(cluster, build_directory, host, interface)
        for host, interface in itertools.product(CLIENTS[:2], ["api", "mount"])
    ]
    for name in options.scenarios:
        SCENARIOS[name](cluster, clients)
        assert not cluster.problems, cluster.problems
        print(f"{name} passed", flush=True)


if __name__ == "__main__":
    main()
