"""Holes survive copies, and preallocation respects the capacity."""

import errno
import os
import shutil
import subprocess

import pytest
from c_library import call, connect, get_status, open_file
from local_cluster import RECORD_SIZE, expect_errno, start_mount_process


def list_data_ranges(path):
    ranges, position = [], 0
    with open(path, "rb") as file:
        while position < os.fstat(file.fileno()).st_size:
            begin = os.lseek(file.fileno(), position, os.SEEK_DATA)
            position = os.lseek(file.fileno(), begin, os.SEEK_HOLE)
            ranges.append((begin, position))
    return ranges


def round_to_blocks(ranges):
    rounded = []
    for begin, end in ranges:
        block_begin = begin // 512 * 512
        if rounded and rounded[-1][1] >= block_begin:
            block_begin = rounded.pop()[0]
        rounded.append((block_begin, min(end + -end % 512, ranges[-1][1])))
    return rounded


def list_record_ranges(indexes):
    return [(index * RECORD_SIZE, (index + 1) * RECORD_SIZE) for index in indexes]


@pytest.mark.parametrize(
    "ranges",
    [list_record_ranges([0, 1000]), list_record_ranges(range(1, 60, 2)), [(0, 5000), (5001, 9000)]],
    ids=["distant_records", "alternate_records", "one_byte_hole"],
)
@pytest.mark.parametrize(
    "command",
    [
        "cp -a file output",
        "tar -Scf copy.tar file next && tar -tf copy.tar next && tar -C output -xf copy.tar",
    ],
    ids=["cp", "tar"],
)
def test_copy_keeps_holes(directories, descriptors, command, ranges):
    for begin, end in ranges:
        os.pwrite(descriptors[0], os.urandom(end - begin), begin)
    os.fsync(descriptors[0])
    (directories[1] / "output").mkdir()
    (directories[1] / "next").write_text("next member")
    subprocess.run(["sh", "-c", command], cwd=directories[1], check=True)
    copy = directories[2] / "output" / "file"
    assert list_data_ranges(copy) == round_to_blocks(ranges)
    assert copy.read_bytes() == (directories[2] / "file").read_bytes()


def check_renamed_tar(directory, descriptor, tmp_path, install):
    for index in range(0, 60, 2):
        os.pwrite(descriptor, b"r" * RECORD_SIZE, index * RECORD_SIZE)
    os.fsync(descriptor)
    (directory / "notes").write_text("line 7")
    program, archive = tmp_path / "gnutar", tmp_path / "archive.tar"
    install(shutil.which("tar"), program)
    subprocess.run([program, "-cSf", archive, "-C", directory, "file", "notes"], check=True)
    listing = subprocess.run(["tar", "-tf", archive], capture_output=True, check=False)
    assert (listing.returncode, listing.stdout) == (0, b"file\nnotes\n")


@pytest.mark.parametrize("install", [os.symlink, shutil.copy])
def test_renamed_tar_writes_a_valid_sparse_archive(directories, descriptors, tmp_path, install):
    check_renamed_tar(directories[0], descriptors[0], tmp_path, install)


@pytest.mark.skipif(os.geteuid() != 0, reason="dropping a capability needs root")
def test_untraced_copy_of_tar_writes_a_valid_archive(cluster, descriptors, unique_name, tmp_path):
    mount = tmp_path / "mount"
    mount.mkdir()
    with start_mount_process(cluster, mount, ["setpriv", "--bounding-set=-sys_ptrace"]):
        check_renamed_tar(mount / unique_name, descriptors[0], tmp_path, shutil.copy)


def test_block_count_follows_the_written_bytes(descriptors):
    assert os.fstat(descriptors[1]).st_blocks == 0
    for offset, expected_count in ((0, 4096), (0, 4096), (1 << 40, 8192)):
        os.pwrite(descriptors[0], os.urandom(2 << 20), offset)
        os.fsync(descriptors[0])
        assert os.fstat(descriptors[1]).st_blocks == expected_count


def test_fallocate_beyond_the_capacity_fails(descriptors):
    capacity = os.fstatvfs(descriptors[0])
    with expect_errno(errno.ENOSPC):
        os.posix_fallocate(descriptors[0], 0, 10 * capacity.f_blocks * capacity.f_frsize)
    assert os.fstat(descriptors[1]).st_size == 0


@pytest.mark.loads_library
def test_c_fallocate_checks_the_capacity_of_a_presized_file(cluster, unique_name):
    with connect(cluster) as client:
        file = open_file(client, unique_name)
        assert call("fallocate", file, 1 << 60, RECORD_SIZE) == 0
        assert get_status("fstat", file).size == (1 << 60) + RECORD_SIZE
        assert call("fallocate", file, 0, 1 << 60) == -errno.ENOSPC
        assert call("fallocate", file, 1 << 62, 1) == -errno.EFBIG
