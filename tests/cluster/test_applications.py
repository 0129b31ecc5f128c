"""The examples, and unmodified outside programs on separate mounts."""

import contextlib
import os
import random
import sqlite3
import subprocess
import sys

import pytest
from local_cluster import BUILD_DIRECTORY, RECORD_SIZE, REPOSITORY


def run_together(*commands, **options):
    """Runs the commands concurrently and returns their outputs."""
    processes = [
        subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True, **options)
        for command in commands
    ]
    outputs = [process.communicate()[0] for process in processes]
    assert [process.returncode for process in processes] == [0] * len(commands), outputs
    return outputs


def describe_tree(root):
    return {
        path.relative_to(root): (
            os.readlink(path)
            if path.is_symlink()
            else (path.stat().st_mode, path.stat().st_mtime, path.is_file() and path.read_bytes())
        )
        for path in root.rglob("*")
    }


@pytest.fixture
def source_tree(tmp_path):
    root = tmp_path / "tree"
    (root / "directory").mkdir(parents=True)
    for size in (0, 1, RECORD_SIZE, 9_000_001):
        (root / "directory" / str(size)).write_bytes(random.randbytes(size))
    with open(root / "sparse", "wb") as file:
        file.seek(3_000_000)
        file.write(b"middle")
        file.truncate(6_000_000)
    (root / "sparse").chmod(0o440)
    for index, path in enumerate(root.rglob("*")):
        os.utime(path, (0, 1_500_000_000 + index))
    (root / "link").symlink_to("directory/1")
    return root


@pytest.mark.parametrize(
    "script",
    [
        'cp -a "$0" "$1"',
        'rsync -a --sparse "$0/" "$1"',
        'mkdir "$1" && tar -C "$0" -cS . | tar -C "$1" -xp',
    ],
)
def test_copy_preserves_tree(source_tree, directories, script):
    first, second, third = directories
    run_together(["bash", "-o", "pipefail", "-c", script, source_tree, first / "copy"])
    run_together(["bash", "-o", "pipefail", "-c", script, second / "copy", third / "second-copy"])
    assert describe_tree(first / "second-copy") == describe_tree(source_tree)


@pytest.mark.parametrize(
    "options",
    [
        ["--rw=randwrite", "--bsrange=512-200000", "--bs_unaligned"],
        ["--rw=randwrite", "--bs=64k", "--ioengine=libaio", "--direct=1", "--iodepth=8"],
        ["--rw=write", f"--bs={RECORD_SIZE}", "--fsync=32"],
    ],
)
def test_fio_verifies_another_nodes_writes(directories, tmp_path, options):
    # The regions have a gap, because fio writes its last block past --size.
    def make_command(mount_index, region, action):
        path = directories[mount_index] / "file"
        job = ["--name=job", f"--filename={path}", f"--offset={region * 16}m", "--size=15m"]
        return ["fio", *job, "--verify=crc32c", *options, action]

    with open(directories[0] / "file", "wb") as file:
        file.truncate(32 << 20)
    run_together(*(make_command(node, node, "--do_verify=1") for node in (0, 1)), cwd=tmp_path)
    run_together(*(make_command(2, region, "--verify_only") for region in (0, 1)), cwd=tmp_path)


def test_nodes_write_one_segy_file(directories, tmp_path):
    example = [sys.executable, REPOSITORY / "examples" / "segy_survey.py"]
    paths = [directory / "line.sgy" for directory in directories]
    local_path = tmp_path / "line.sgy"
    run_together(*([*example, "create", path, "--traces", 301] for path in (paths[0], local_path)))
    run_together(
        [*example, "write", local_path],
        *([*example, "write", paths[node], "--writer", node, "--writers", 2] for node in (0, 1)),
    )
    assert run_together([*example, "verify", paths[2]]) == ["verified 301 traces\n"]
    assert paths[2].read_bytes() == local_path.read_bytes()


def make_python_command(source, *arguments):
    return [sys.executable, "-c", source, *arguments]


def test_h5py_excludes_readers_while_a_node_writes(directories):
    source = """
import fcntl, sys, h5py, numpy, pytest
samples = numpy.random.default_rng(1).random((40, 1000))
with h5py.File(sys.argv[1], "w") as file:
    file.create_dataset("samples", data=samples, chunks=(4, 1000))
    with pytest.raises(BlockingIOError):
        h5py.File(sys.argv[2], "r")
with open(sys.argv[2]) as lock:
    fcntl.flock(lock, fcntl.LOCK_SH)  # The kernel reports the writer's close asynchronously.
    with h5py.File(sys.argv[2], "r") as first, h5py.File(sys.argv[3], "r") as second:
        assert (first["samples"][:] == samples).all() and (second["samples"][:] == samples).all()
"""
    run_together(make_python_command(source, *(path / "line.h5" for path in directories)))


def test_nodes_write_chunks_of_one_zarr_array(directories):
    create = "import sys, zarr; zarr.open(sys.argv[1], 'w', shape=(8, 1000), chunks=(1, 1000))"
    write = "import sys, zarr; node = int(sys.argv[2]); zarr.open(sys.argv[1])[node::2] = node + 1"
    read = "import sys, zarr; print(*zarr.open(sys.argv[1], 'r')[:].mean(axis=1))"
    paths = [directory / "array.zarr" for directory in directories]
    run_together(make_python_command(create, paths[0]))
    run_together(*(make_python_command(write, paths[node], node) for node in (0, 1)))
    assert run_together(make_python_command(read, paths[2]))[0].split() == ["1.0", "2.0"] * 4


def test_nodes_update_one_sqlite_database(directories):
    increment = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], timeout=600, isolation_level=None)
for _ in range(5):
    database.executescript("BEGIN IMMEDIATE; UPDATE counter SET value = value + 1; COMMIT")
"""
    paths = [directory / "picks.db" for directory in directories]
    with contextlib.closing(sqlite3.connect(paths[2], isolation_level=None)) as database:
        database.execute("CREATE TABLE counter AS SELECT 0 AS value")
        run_together(*(make_python_command(increment, path) for path in paths[:2]))
        assert database.execute("SELECT value FROM counter").fetchall() == [(10,)]
        database.execute("PRAGMA locking_mode=EXCLUSIVE")
        assert database.execute("PRAGMA journal_mode=WAL").fetchall() == [("wal",)]
        database.execute("UPDATE counter SET value = 11")
    with contextlib.closing(sqlite3.connect(paths[0], timeout=600)) as database:
        database.execute("PRAGMA locking_mode=EXCLUSIVE")
        assert database.execute("SELECT value FROM counter").fetchall() == [(11,)]


@pytest.mark.loads_library
def test_c_and_python_examples(cluster, unique_name):
    examples = BUILD_DIRECTORY / "examples"
    survey = [cluster.client_file, unique_name, 300]
    outputs = run_together(
        [examples / "read_survey", *survey],
        *([examples / "write_survey", *survey, writer, 3] for writer in range(3)),
    )
    assert outputs == ["verified 300 records\n", "", "", ""]
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "python")}
    command = [sys.executable, REPOSITORY / "examples" / "follow_survey.py", *survey]
    lines = run_together(command, env=environment)[0].splitlines()
    assert lines[-2:] == ["record 299: mean 43.0", "256 distinct trace headers"]
