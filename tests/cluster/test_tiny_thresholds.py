"""Compares files with a byte array model while servers with tiny store thresholds fail."""

import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import seamfs
from local_cluster import RECORD_SIZE, run_seamfs, wait_until

MIB = 1 << 20
SERVER_COUNT = 5
WRITER_COUNT = 3
SPARSE_FILE_COUNT = 30
SPARSE_CHUNK_COUNT = 100
FAULTS = ["restart"] * 4 + ["restart_all", "erase_index", "erase_disk", "scrub"]
SEEDS = range(1, 1 + int(os.environ.get("SEAMFS_STORE_SEED_COUNT", "1")))


class FileModel:
    def __init__(self, client, path, capacity):
        self.path, self.capacity, self.size = path, capacity, 0
        self.file = client.open(path, "w+")
        self.expected = np.zeros(capacity, np.uint8)

    def write_bytes(self, generator, offset, length):
        data = np.frombuffer(generator.randbytes(min(length, self.capacity - offset)), np.uint8)
        self.file.pwrite(data, offset)
        self.expected[offset : offset + len(data)] = data
        self.size = max(self.size, offset + len(data))

    def apply_random_change(self, generator):
        offset = generator.randrange(self.capacity)
        kind = generator.choices(["bulk", "strided", "scattered", "truncate"], [2, 6, 6, 1])[0]
        if kind == "bulk":
            self.write_bytes(generator, offset, generator.randrange(1, MIB))
        elif kind == "strided":
            length = generator.choice([RECORD_SIZE, generator.randrange(1, 300)])
            for position in range(offset, self.capacity, length * generator.randrange(2, 40))[:24]:
                self.write_bytes(generator, position, length)
        elif kind == "scattered":
            for position in generator.sample(range(self.capacity), 20):
                self.write_bytes(generator, position, generator.randrange(1, 6000))
        else:
            self.file.truncate(offset)
            self.expected[offset : self.size] = 0
            self.size = offset
        self.file.fsync()

    def verify_file(self, client):
        with client.open(self.path) as file:
            assert file.stat().st_size == self.size, self.path
            actual = np.frombuffer(file.pread(self.size + 1, 0), np.uint8)
        wrong_offsets = np.flatnonzero(actual != self.expected[: self.size])
        assert len(wrong_offsets) == 0, self.path


def run_writer(client_file, name, stop_event):
    generator = random.Random(name)
    with seamfs.Client(client_file) as client, seamfs.Client(client_file) as reader:
        models = [FileModel(client, f"{name}-{index}", 16 * MIB) for index in range(4)]
        while not stop_event.wait(0.03):
            model = generator.choice(models)
            model.apply_random_change(generator)
            if generator.random() < 0.05:
                model.verify_file(reader)
        for model in models:
            model.file.close()
    return models


def make_sparse_rows(index):
    return np.random.default_rng(index).integers(1, 256, (SPARSE_CHUNK_COUNT, 16), np.uint8)


def verify_sparse_file(client, index, chunk_count):
    with client.open(f"sparse-{index}") as file:
        rows = [file.pread(16, chunk_index * MIB) for chunk_index in range(chunk_count)]
    assert rows == [row.tobytes() for row in make_sparse_rows(index)[:chunk_count]], index


def inject_fault(cluster, fault, server_id):
    if fault == "scrub":
        run_seamfs("scrub", cluster.admin_file)
        return
    server_ids = range(SERVER_COUNT) if fault == "restart_all" else [server_id]
    nodes = [f"server-{index}" for index in server_ids]
    old_servers = cluster.get_status()["servers"]
    cluster.kill_nodes(*nodes)
    if fault.startswith("erase"):
        directory = cluster.directory / nodes[0] / "data"
        shutil.rmtree(directory / "index" if fault == "erase_index" else directory)
    if (
        fault == "restart"
    ):  # Loads part of each index, while the writers cause the need for a resync.
        with seamfs.Client(cluster.client_file) as client:
            for index in range(SPARSE_FILE_COUNT):
                verify_sparse_file(client, index, 10)
    for node in nodes:
        cluster.start_node(node)

    def has_recovered():
        status = cluster.get_status()
        return (
            status["serving"]
            and status["fully_replicated"]
            and status["degraded_stripe_sets"] == 0
            and all(
                status["servers"][index]["incarnation"] > old_servers[index]["incarnation"]
                for index in server_ids
            )
        )

    wait_until(has_recovered)


@pytest.mark.loads_library
@pytest.mark.parametrize("seed", SEEDS)
def test_files_match_the_model(private_cluster, monkeypatch, seed):
    monkeypatch.setenv("SEAMFS_TEST_TINY_THRESHOLDS", "1")
    private_cluster.start("--servers", SERVER_COUNT)
    client_file, generator = private_cluster.client_file, random.Random(seed)
    with seamfs.Client(client_file) as client:
        for index in range(SPARSE_FILE_COUNT):
            with client.open(f"sparse-{index}", "w") as file:
                file.scatter(np.arange(SPARSE_CHUNK_COUNT) * MIB, make_sparse_rows(index))

    stop_event = threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        names = [f"writer-{seed}-{index}" for index in range(WRITER_COUNT)]
        writers = [pool.submit(run_writer, client_file, name, stop_event) for name in names]
        try:
            for fault in generator.sample(FAULTS, len(FAULTS)):
                inject_fault(private_cluster, fault, generator.randrange(SERVER_COUNT))
        finally:
            stop_event.set()

    with seamfs.Client(client_file) as client:
        for index in range(SPARSE_FILE_COUNT):
            verify_sparse_file(client, index, SPARSE_CHUNK_COUNT)
        for writer in writers:
            for model in writer.result():
                model.verify_file(client)
    assert private_cluster.get_status()["affected_files"] == []
    directory = private_cluster.directory
    assert len(list(directory.glob("server-*/data/index/*.sst"))) > 20 * SERVER_COUNT
    for path in directory.glob("server-*/log"):
        lines = path.read_text().splitlines()
        assert [line for line in lines if "key directory" in line or " differ" in line] == []
