import errno
import gzip
import multiprocessing
import os
import pickle
import shutil
import subprocess
import sys

import fsspec
import pytest
from local_cluster import REPOSITORY, expect_errno
from seamfs import File
from seamfs.fsspec import SeamFileSystem, StorageError

pytestmark = pytest.mark.loads_library


@pytest.fixture
def file_system(cluster):
    """The driver's client would outlive the cluster, so this closes it."""
    instance = fsspec.filesystem("seamfs", cluster_file=cluster.client_file)
    yield instance
    instance.client.close()
    sys.modules[SeamFileSystem.__module__]._clients.clear()


@pytest.fixture
def root(directories):
    """The path in the cluster of `directories`."""
    return f"/{directories[0].name}"


def test_xarray_zarr_and_dask_open_urls(cluster, directories, root):
    environment = os.environ | {
        "PYTHONPATH": f"{REPOSITORY}/python:{REPOSITORY}/tests/packages",
        "SEAMFS_CLUSTER_FILE": str(cluster.client_file),
    }
    # A checkout has no entry point, so the import registers the driver.
    script = f"import seamfs.fsspec, analyze_dataset as a; a.analyze_dataset('seamfs://{root}')"
    subprocess.run([sys.executable, "-c", script], env=environment, check=True)
    assert sorted(os.listdir(directories[0])) == ["array.zarr", "line.zarr", "logs"]


def test_reads_and_writes(file_system, directories, root):
    path = f"{root}/a/b/file"
    file_system.pipe(f"seamfs:/{path}", b"0123456789")
    with file_system.open(path, "ab") as file:
        file.write(b"ab")
    assert (directories[0] / "a/b/file").read_bytes() == b"0123456789ab"
    assert file_system.cat_file(path, 2, 4) == b"23"
    assert file_system.cat_file(path, -3) == b"9ab"
    assert file_system.cat_file(path, 10, 2**50) == b"ab"
    assert file_system.cat_file(path, 20, 30) == b""
    with pytest.raises(FileExistsError):
        file_system.open(path, "xb")
    with pytest.raises(FileNotFoundError):
        file_system.open(f"{root}/absent/file")
    with pytest.raises(IsADirectoryError):
        file_system.open(root)
    with pytest.raises(NotImplementedError):
        file_system.open(path, "wb", autocommit=False)
    with file_system.open(path) as file:
        file.seek(9)
        with pickle.loads(pickle.dumps(file)) as copy:
            assert copy.read() == b"9ab"


def test_lists_copies_and_moves(file_system, root):
    file_system.pipe({f"{root}/a/one": b"1", f"{root}/a/b/two": b"22"})
    assert file_system.ls(f"{root}/a") == [f"{root}/a/b", f"{root}/a/one"]
    assert file_system.ls(f"{root}/a/one") == [f"{root}/a/one"]
    assert file_system.du(root) == 3
    file_system.copy(f"{root}/a", f"{root}/c", recursive=True)
    inode = file_system.info(f"{root}/c/b/two")["ino"]
    file_system.mv(f"{root}/c", f"{root}/d/e", recursive=True)
    assert file_system.info(f"{root}/d/e/b/two")["ino"] == inode
    with pytest.raises(shutil.SameFileError):
        file_system.cp_file(f"{root}/a/one", f"{root}/a/./one")
    file_system.rm(f"{root}/d/e/o*")
    assert file_system.cat(file_system.find(root)) == {
        f"{root}/a/b/two": b"22",
        f"{root}/a/one": b"1",
        f"{root}/d/e/b/two": b"22",
    }


@pytest.mark.parametrize(
    ("source", "destination", "expected_paths"),
    [
        ("a/l[1]", "d/", ["d/l[1]", "a/l1", "a/b/l1"]),
        ("a/l?", "d", ["a/l[1]", "d/l1", "a/b/l1"]),
        ("a/l*", "new", ["new/l[1]", "new/l1", "a/b/l1"]),
        ("a/**", "new", ["new/l[1]", "new/l1", "new/b/l1"]),
        ("a", "d", ["d/a/l[1]", "d/a/l1", "d/a/b/l1"]),
        ("a/", "d", ["d/l[1]", "d/l1", "d/b/l1"]),
        ("a", "a/b", OSError),
        ("a", "a/", OSError),
        ("a/absent*", "d", FileNotFoundError),
        (["a/l1", "a/b/l1"], "d", ValueError),
    ],
)
def test_move_keeps_every_file(file_system, root, source, destination, expected_paths):
    paths = ["a/l[1]", "a/l1", "a/b/l1"]
    file_system.makedirs(f"{root}/d")
    for path in paths:
        file_system.pipe_file(f"{root}/{path}", path.encode())
    is_list = isinstance(source, list)
    source = [f"{root}/{path}" for path in source] if is_list else f"{root}/{source}"
    if isinstance(expected_paths, list):
        file_system.mv(source, f"{root}/{destination}", recursive=True)
    else:
        with pytest.raises(expected_paths):
            file_system.mv(source, f"{root}/{destination}", recursive=True)
        expected_paths = paths
    contents = {file_system.cat_file(path).decode(): path for path in file_system.find(root)}
    assert [contents.get(path) for path in paths] == [f"{root}/{path}" for path in expected_paths]


def test_cat_file_returns_a_slice(file_system, root):
    file_system.pipe_file(f"{root}/file", b"0123456789")
    for start, end in [(None, None), (2, 5), (5, 2), (-3, None), (None, -3), (8, 30), (20, 30)]:
        assert file_system.cat_file(f"{root}/file", start, end) == b"0123456789"[start:end]


def test_removal_spares_the_targets_of_links(file_system, directories, root):
    file_system.pipe({f"{root}/kept/file": b"1", f"{root}/removed/[a]": b"2"})
    (directories[0] / "link").symlink_to("kept")
    (directories[0] / "removed/link").symlink_to("../kept")
    (directories[0] / "removed/cycle").symlink_to("cycle")
    assert len(file_system.find(f"{root}/removed")) == 3
    with expect_errno(errno.ENOTEMPTY):
        file_system.rm(f"{root}/removed")
    file_system.rm([f"{root}/link", f"{root}/removed"], recursive=True)
    assert file_system.find(root) == [f"{root}/kept/file"]


def test_forked_child_connects_by_itself(file_system, root):
    file_system.pipe(f"{root}/parent", b"1")
    child = multiprocessing.get_context("fork").Process(
        target=file_system.cp_file, args=(f"{root}/parent", f"{root}/child")
    )
    child.start()
    child.join()
    assert (child.exitcode, file_system.cat(f"{root}/child")) == (0, b"1")


def test_missing_cluster_file_is_not_a_missing_file(tmp_path):
    file_system = SeamFileSystem(tmp_path / "absent.toml")
    for function in (file_system.exists, file_system.cat_file):
        with pytest.raises(ConnectionError, match="absent.toml"):
            function("/file")


def test_iteration_reads_no_block_for_each_line(file_system, root, monkeypatch):
    lines = [b"shot %d\n" % index for index in range(100)] + [b"x" * (1 << 20)]
    file_system.pipe(f"{root}/file", b"".join(lines))
    lengths, pread = [], File.pread
    monkeypatch.setattr(
        File, "pread", lambda file, *range_: lengths.append(range_[0]) or pread(file, *range_)
    )
    with file_system.open(f"{root}/file") as file:
        assert list(file) == lines
        assert sum(lengths) < 2 << 20 and len(lengths) < 50
        file.seek(0)
        assert (file.readline(), file.read(2), file.readline()) == (lines[0], b"sh", lines[1][2:])


@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_compressed_file_reports_a_failed_save(file_system, root, monkeypatch, mode):
    data = b"shot" if mode == "wb" else "shot"
    with file_system.open(f"{root}/file.gz", mode, compression="infer") as file:
        file.write(data)
    assert gzip.decompress(file_system.cat(f"{root}/file.gz")) == b"shot"

    free = File._free
    monkeypatch.setattr(File, "_free", lambda *arguments: free(*arguments) or -errno.ENOSPC)
    with expect_errno(errno.ENOSPC), file_system.open(f"{root}/a", mode, compression="bz2") as file:
        file.write(data)


def test_glob_keeps_the_files_beside_a_stale_or_forbidden_entry(
    file_system, directories, root, monkeypatch
):
    for name in ("file", "removed", "replaced"):
        (directories[0] / name).touch()
    (directories[0] / "link").symlink_to("file")
    errors = {
        "link": [errno.EACCES],
        "removed": [errno.ESTALE, errno.ENOENT],
        "replaced": [errno.ESTALE],
    }
    stat = file_system.client.stat

    def fail_or_stat(path):
        if codes := errors.get(os.path.basename(path)):
            raise OSError(codes.pop(0), path)
        return stat(path)

    monkeypatch.setattr(file_system.client, "stat", fail_or_stat)
    expected_paths = [f"{root}/{name}" for name in ("file", "link", "replaced")]
    assert file_system.glob(f"{root}/*") == expected_paths


def test_compressed_text_has_its_byte_order_mark(file_system, root):
    with file_system.open(f"{root}/file", "wt", compression="gzip", encoding="utf-16") as file:
        file.write("shot")
    assert gzip.decompress(file_system.cat(f"{root}/file")) == "shot".encode("utf-16")


def test_recursive_removal_passes_an_entry_that_has_vanished(file_system, root, monkeypatch):
    file_system.pipe({f"{root}/tree/{name}": b"1" for name in "abc"})
    read_directory = file_system.client._read_directory

    def read_and_remove_an_entry(path):
        modes = read_directory(path)
        file_system.rm_file(f"{root}/tree/b")
        return modes

    monkeypatch.setattr(file_system.client, "_read_directory", read_and_remove_an_entry)
    file_system.rm(f"{root}/tree", recursive=True)
    assert not file_system.exists(f"{root}/tree")


def test_glob_fails_only_for_a_directory_that_can_match(file_system, root, monkeypatch):
    file_system.pipe({f"{root}/{name}/a.csv": b"1" for name in ("line-1", "private")})
    read_directory = file_system.client._read_directory

    def refuse_or_read(path):
        if path.endswith("private"):
            raise OSError(errno.EACCES, path)
        return read_directory(path)

    monkeypatch.setattr(file_system.client, "_read_directory", refuse_or_read)
    assert file_system.glob(f"{root}/line-*/*.csv") == [f"{root}/line-1/a.csv"]
    with pytest.raises(StorageError):
        file_system.glob(f"{root}/*/*.csv")
