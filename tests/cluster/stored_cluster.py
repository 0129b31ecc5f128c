#!/usr/bin/env python3
"""Archives of a cluster's on-disk state, which later versions must keep reading.

Run `sudo tests/cluster/stored_cluster.py tests/cluster/stored_clusters/VERSION.tar.xz` for each
release that changes a format. Never regenerate an existing archive. An archive contains
manifest.json, an etcd snapshot and the data directories of three servers, and no keys. In an
archive named VERSION-disks.tar.xz, each server has three data directories. One named
VERSION-stripes.tar.xz has four servers, the minimum for stripes. One named VERSION-outage.tar.xz
has five, of which the last has missed writes and truncates, and it has protected, sealed and
reserved files. SEAMFS_BUILD_DIRECTORY must be a build of the release's commit.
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
# So that no trash entry of an archive expires.
TRASH_RETENTION_SETTING = f"trash_retention_s={100 * 365 * 86400}"
OUTAGE_FILE_COUNT = 12  # They begin in different groups, so the absent server holds several.
RESERVED_BYTES = 16 * MIB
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


def write_files_before_outage(roots):
    root = roots[0]
    for index in range(OUTAGE_FILE_COUNT):
        write_range(root / f"outage-{index}", 0, 2 * MIB if index % 2 else 50_000)
        write_range(root / f"outage-{index}", 3 * MIB, 7000)
    for name in ("protected", "sealed", "reserved", "trashed"):
        write_range(root / name, 0, 300_000)
    (root / "trashed").unlink()


def write_files_during_outage(roots):
    root = roots[0]
    for index in range(OUTAGE_FILE_COUNT):
        path = root / f"outage-{index}"
        if index % 3 != 0:  # Crops a chunk or drops it whole. The file then grows again.
            os.truncate(path, 20_001 if index % 3 == 1 else 0)
        write_range(path, 10_000, 3000)
        write_range(path, MIB + 500_000, 400_000)
    write_striped_files(root / "striped-during-outage")


def write_outage(archive, cluster, all_roots):
    """Leaves the last server stopped, and behind the others."""
    for roots in all_roots:
        write_files_before_outage(roots)
    run_seamfs("protect", cluster.client_file, "protected")
    run_seamfs("seal", cluster.client_file, "sealed")
    run_seamfs("reserve", cluster.client_file, "reserved", RESERVED_BYTES)
    run_seamfs("trash", "purge", cluster.admin_file, "striped-early/deleted")
    cluster.wait_until_healthy()
    cluster.kill_nodes(list_servers(archive)[-1])
    for roots in all_roots:
        write_files_during_outage(roots)
    assert cluster.get_status()["servers"][-1]["state"] == "down"


def list_etcd_urls(manager_directory, setting):
    node = tomllib.loads((manager_directory / "node.toml").read_text())
    return [f"https://{address}" for address in node[setting]]


def run_etcdctl(*arguments, directory):
    subprocess.run(["etcdctl", *arguments], cwd=directory, check=True, capture_output=True)


def has_stripes(archive):
    return "-stripes." in archive.name or has_outage(archive)


def has_outage(archive):
    return "-outage." in archive.name


def list_servers(archive):
    server_count = 5 if has_outage(archive) else 4 if has_stripes(archive) else 3
    return [f"server-{index}" for index in range(server_count)]


def list_data_directories(archive):
    return DATA_DIRECTORIES if "-disks." in archive.name else DATA_DIRECTORIES[:1]


def configure_cluster(archive, cluster, *options):
    """Leaves `cluster` stopped and without data."""
    server_count = len(list_servers(archive))
    cluster.start("--servers", server_count, *options)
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
    if has_outage(archive):
        write_outage(archive, cluster, ([reference_directory], mounts))
    manifest = create_manifest(cluster, mounts[0])
    assert manifest["tree"] == describe_tree(reference_directory)
    if has_stripes(archive):
        assert cluster.get_status()["servers"][0]["statistics"]["fragment_writes_total"] > 0
    (cluster.directory / "manifest.json").write_text(json.dumps(manifest, indent=1))

    # SIGKILL leaves log frames after the checkpoint. The snapshot must not be older than they are.
    servers = list_servers(archive)
    cluster.kill_nodes(*(servers[:-1] if has_outage(archive) else servers))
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
    configure_cluster(archive, cluster, "--set", TRASH_RETENTION_SETTING)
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
        cluster = LocalCluster(directory, has_production_timeouts=True)
        try:
            write_archive(archive, cluster, Path(reference))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
