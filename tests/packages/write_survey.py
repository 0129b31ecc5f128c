"""Writes a survey from two nodes with the installed package, and verifies it."""

import os

import seamfs

cluster_file = os.environ["SEAMFS_CLUSTER_FILE"]
records = [os.urandom(47008) for _ in range(64)]
with seamfs.Client(cluster_file) as first, seamfs.Client(cluster_file) as second:
    with first.open("survey", "c") as even_file, second.open("survey", "c") as odd_file:
        for index, record in enumerate(records):
            (odd_file if index % 2 else even_file).pwrite(record, index * len(record))
    with first.open("survey") as file:
        assert file.read() == b"".join(records)
