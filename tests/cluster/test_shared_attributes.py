"""One mount changes the name or the times of a file that another mount has open."""

import os
import time


def test_open_file_survives_a_rename_by_another_node(directories):
    expected = os.urandom(3 << 20)
    (directories[0] / "file").write_bytes(expected)
    (directories[0] / "new").write_bytes(b"new")
    with open(directories[1] / "file", "rb") as reader:
        (directories[0] / "new").rename(directories[0] / "file")
        time.sleep(3)  # A file that no node has open is deleted within this time.
        assert reader.read() == expected
    assert (directories[1] / "file").read_bytes() == b"new"


def test_flush_keeps_a_later_modification_time(descriptors):
    writer, setter, _ = descriptors
    for index in range(20):
        os.pwrite(writer, b"record", index * 6)
        os.utime(setter, ns=(index, index))
        os.fsync(writer)
        assert os.fstat(setter).st_mtime_ns == index
