#!/usr/bin/env python3
"""Archives of a cluster's on-disk state, which later versions must keep reading.

Run `sudo tests/cluster/stored_cluster.py tests/cluster/stored_clusters/VERSION.tar.xz` for each
release that changes a format. Never regenerate an existing archive. An archive contains
manifest.json, an etcd snapshot and the data directories of three servers, and no keys. In an
archive named VERSION-disks.tar.xz, each server has three data directories. One named
VERSION-stripes.tar.xz has four servers, the minimum for stripes.
"""

import hashlib
import json
import os
import stat
import subprocess
import sys
import tarfile
import tempfile
import time
import tomllib
from pathlib import Path

from local_cluster import RECORD_SIZE, LocalCluster, run_seamfs

DATA_DIRECTORIES = ["data", "data-1", "data-2"]
MIB = 1 << 20
HASHED_BYTES = 4 * MIB  # At each end of a file. Only sparse files are larger.
CHECKPOINT_WAIT_SECONDS = 8  # Above the store's checkpoint interval.


def hash_file(path):
    with path.open("rb") as file:
        digest = hashlib.sha256(file.read(HASHED_BYTES))
        file.seek(max(0, path.stat().st_size - HASHED_BYTES))
        digest.update(file.read())
    return digest.hexdigest()


def describe_entry(path):
    status = path.lstat()
    entry = {"mode": status.st_mode, "uid": status.st_uid, "gid": status.st_gid}
    if stat.S_ISREG(status.st_mode):
        entry |= {"size": status.st_size, "sha256": hash_file(path)}
    elif stat.S_ISLNK(status.st_mode):
        entry["target"] = os.readlink(path)
    return entry


def describe_tree(root):
    """Maps each path below `root` to the properties that equal those on a local file system."""
    return {str(path.relative_to(root)): describe_entry(path) for path in root.rglob("*")}


def create_manifest(cluster, mount):
    extents = run_seamfs("extents", cluster.client_file, "line/survey.sgy", "--json").stdout
    statuses = {str(path.relative_to(mount)): path.lstat() for path in mount.rglob("*")}
    return {
        "tree": describe_tree(mount),
        "inodes": {name: status.st_ino for name, status in statuses.items()},
        "mtimes_ns": {name: status.st_mtime_ns for name, status in statuses.items()},
        "survey_extents": [
            [extent["offset"], extent["length"], extent["node"]]
            for extent in json.loads(extents)["extents"]
        ],
    }


def write_range(path, offset, length):
    """Saves compressible bytes that depend on `offset` and `length`."""
    pattern = hashlib.shake_128(f"{offset} {length}".encode()).digest(251)
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o644)
    os.pwrite(descriptor, (pattern * (length // len(pattern) + 1))[:length], offset)
    os.close(descriptor)


def write_striped_files(directory):
    """On four servers, leaves whole, cropped and dead references, and inline extents among them."""
    directory.mkdir()
    for name in ("overwritten", "truncated", "deleted"):
        write_range(directory / name, 3600, 3 * MIB)
    write_range(directory / "overwritten", MIB - 200_001, 400_000)
    write_range(directory / "overwritten", 2 * MIB + 77, 1000)
    os.truncate(directory / "truncated", MIB + 300_001)
    os.truncate(directory / "truncated", 3 * MIB)
    (directory / "deleted").unlink()
    # Several chunks of one span: among the growing ones, and in one of the full length.
    write_range(directory / "short-spans", 27 * MIB + 5, 3 * MIB)
    write_range(directory / "long-span", (1 << 40) + 5, 3 * MIB)


def write_checkpointed_files(roots):
    root = roots[0]
    write_striped_files(root / "striped-early")
    (root / "line" / "empty-directory").mkdir(parents=True)
    for index in range(50):
        if index != 41:
            path = roots[index % len(roots)] / "line" / "survey.sgy"
            write_range(path, 3600 + index * RECORD_SIZE, RECORD_SIZE)
    write_range(root / "sparse", 3 << 40, 5000)
    write_range(root / "truncated-early", 0, MIB + 100)
    os.truncate(root / "truncated-early", 70001)
    for name in ("truncated-late", "deleted-early", "deleted-late", "before-rename"):
        write_range(root / name, 10, 9000)
    (root / "deleted-early").unlink()
    (root / "before-rename").rename(root / "line" / os.fsdecode(b"not utf-8 \xff"))
    (root / "link").symlink_to("line/survey.sgy")
    write_range(root / "attributes", 0, 1)
    os.chown(root / "attributes", 1234, 5678)
    os.chmod(root / "attributes", 0o754)
    os.utime(root / "attributes", ns=(0, 1_500_000_000_123_456_789))
    (root / "empty-file").touch()
    for index in range(60):  # They begin in different groups, and so on different disks.
        write_range(root / f"small-{index}", index, 100)


def write_replayed_files(roots):
    root = roots[0]
    write_range(root / "line" / "survey.sgy", MIB - 500, 1000)
    write_range(root / "only-in-log", 0, 20000)
    os.truncate(root / "truncated-late", 1000)
    os.truncate(root / "truncated-late", 2 * MIB)
    (root / "deleted-late").unlink()
    write_striped_files(root / "striped-late")


def list_etcd_urls(manager_directory, setting):
    node = tomllib.loads((manager_directory / "node.toml").read_text())
    return [f"https://{address}" for address in node[setting]]


def run_etcdctl(*arguments, directory):
    subprocess.run(["etcdctl", *arguments], cwd=directory, check=True, capture_output=True)


def has_stripes(archive):
    return "-stripes." in archive.name


def list_servers(archive):
    return [f"server-{index}" for index in range(4 if has_stripes(archive) else 3)]


def list_data_directories(archive):
    return DATA_DIRECTORIES if "-disks." in archive.name else DATA_DIRECTORIES[:1]


def configure_cluster(archive, cluster):
    """Leaves `cluster` stopped and without data."""
    server_count = len(list_servers(archive))
    cluster.start("--servers", server_count)
    cluster.stop()
    cluster.remove_data()
    for server_id in range(server_count):
        cluster.set_data_directories(server_id, list_data_directories(archive))


def write_archive(archive, cluster, reference_directory):
    configure_cluster(archive, cluster)
    cluster.start()
    mounts = [cluster.mount("-o", f"node_name=boat-{index}") for index in range(2)]
    for roots in ([reference_directory], mounts):
        write_checkpointed_files(roots)
    time.sleep(CHECKPOINT_WAIT_SECONDS)
    for roots in ([reference_directory], mounts):
        write_replayed_files(roots)
    manifest = create_manifest(cluster, mounts[0])
    assert manifest["tree"] == describe_tree(reference_directory)
    if has_stripes(archive):
        assert cluster.get_status()["servers"][0]["statistics"]["fragment_writes_total"] > 0
    (cluster.directory / "manifest.json").write_text(json.dumps(manifest, indent=1))

    # SIGKILL leaves log frames after the checkpoint. The snapshot must not be older than they are.
    servers = list_servers(archive)
    cluster.kill_nodes(*servers)
    manager_directory = cluster.directory / "manager-0"
    run_etcdctl(
        f"--endpoints={list_etcd_urls(manager_directory, 'etcd_client_addresses')[0]}",
        *["--cacert=etcd-authority.pem", "--cert=etcd.pem", "--key=etcd.key"],
        *["snapshot", "save", "../etcd.db"],
        directory=manager_directory,
    )
    members = ["manifest.json", "etcd.db", "authority/identity.toml"]
    members += [f"{server}/{name}" for server in servers for name in list_data_directories(archive)]
    command = ["tar", "--create", "--xz", "--sparse", "--hole-detection=raw", "--exclude=LOG*"]
    subprocess.run([*command, "--file", archive, *members], cwd=cluster.directory, check=True)


def restore_archive(archive, cluster):
    """Gives a stopped `cluster` the state in `archive`, and new keys. Returns the manifest."""
    configure_cluster(archive, cluster)
    with tarfile.open(archive) as members:
        members.extractall(cluster.directory)
    urls = list_etcd_urls(cluster.directory / "manager-0", "etcd_peer_addresses")
    peers = {f"etcd-{index}": url for index, url in enumerate(urls)}
    for name, url in peers.items():
        run_etcdctl(
            *["snapshot", "restore", "etcd.db", f"--data-dir={name}/data", f"--name={name}"],
            "--initial-cluster=" + ",".join(map("=".join, peers.items())),
            f"--initial-advertise-peer-urls={url}",
            directory=cluster.directory,
        )
    run_seamfs("init", cluster.directory / "cluster.toml", cluster.directory)
    return json.loads((cluster.directory / "manifest.json").read_text())


def main():
    archive = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as reference:
        cluster = LocalCluster(directory)
        try:
            write_archive(archive, cluster, Path(reference))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
