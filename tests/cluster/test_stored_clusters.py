"""This version reads the data directories and the metadata that each release wrote."""

from pathlib import Path

import pytest
from stored_cluster import create_manifest, restore_archive

RELEASES = ["0.1.0", "0.1.0-disks"]


@pytest.mark.parametrize("release", RELEASES)
def test_stored_cluster_keeps_names_attributes_and_bytes(private_cluster, release):
    archive = Path(__file__).parent / "stored_clusters" / f"{release}.tar.xz"
    expected = restore_archive(archive, private_cluster)
    mount = private_cluster.mount()
    assert create_manifest(private_cluster, mount) == expected

    new_file = mount / "new-file"
    new_file.write_bytes(b"written after the upgrade")
    assert new_file.stat().st_ino > max(expected["inodes"].values())
    private_cluster.stop()
    private_cluster.start()
    assert private_cluster.mount() == mount
    assert new_file.read_bytes() == b"written after the upgrade"
    new_file.unlink()
    assert create_manifest(private_cluster, mount) == expected
