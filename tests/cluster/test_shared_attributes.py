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


def test_listing_in_progress_sees_another_nodes_changes(directories):
    writer, reader = directories[:2]
    names = [f"{index:02}" for index in range(40)]
    for name in names:
        (writer / name).write_bytes(b"old")
    time.sleep(2.5)  # The writer withdraws its declarations, which allows leases on the contents.
    assert os.listdir(reader) == names
    for index, name in enumerate(names):
        expected = b"old"
        if index % 10 == 9:
            expected = b"changed"
            (writer / name).write_bytes(expected)
        elif index % 10 == 4:
            expected = b"old and more"
            with (writer / name).open("ab") as file:
                file.write(b" and more")
        assert (reader / name).stat().st_size == len(expected)
        assert (reader / name).read_bytes() == expected
