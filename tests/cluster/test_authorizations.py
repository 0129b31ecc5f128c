"""Follows the section on directories of docs/certificates.md."""

import errno
import json
import os
import subprocess

import pytest
import seamfs
from local_cluster import LocalCluster, expect_errno, run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

STRIPE = bytes(range(256)) * 8192


@pytest.fixture
def team(private_cluster):
    """The cluster for a certificate that writes /teams/own and reads /teams/shared."""
    cluster = private_cluster
    cluster.start()
    run_seamfs("init", cluster.directory / "cluster.toml", cluster.directory, "--client", "team")
    with seamfs.Client(cluster.client_file) as client:
        client.mkdir("/teams")
        for name in ("own", "shared", "other"):
            client.mkdir(f"/teams/{name}")
            with client.open(f"/teams/{name}/file", "wb") as file:
                file.write(STRIPE)
    authorize(cluster, "team", "--write", "/teams/own", "--read", "/teams/shared")
    restricted_cluster = LocalCluster(cluster.directory)
    restricted_cluster.client_file = cluster.directory / "team.toml"
    yield restricted_cluster
    restricted_cluster.unmount_all()


def authorize(cluster, *arguments, check=True):
    return run_seamfs("authorize", cluster.admin_file, *arguments, check=check)


def test_mount_and_commands_stay_in_the_directories(team):
    teams = team.mount() / "teams"
    assert sorted(os.listdir(teams)) == ["own", "shared"]
    assert (teams / "shared/file").read_bytes() == STRIPE
    for change in (
        lambda: (teams / "other/file").read_bytes(),
        lambda: (teams / "shared/file").open("r+b"),
        lambda: (teams / "shared/file").unlink(),
        lambda: (teams / "own/file").rename(teams / "shared/moved"),
        lambda: os.link(teams / "shared/file", teams / "own/link"),
        lambda: (teams / "new").mkdir(),
    ):
        with expect_errno(errno.EACCES):
            change()

    survey = ("--file", "/teams/own/survey", "--writers", 4, "--bytes", "20MB", "--keep")
    run_seamfs("bench", "survey", team.client_file, *survey)
    run_seamfs("extents", team.client_file, "/teams/own/survey")
    (teams / "own/file").unlink()
    with seamfs.Client(team.directory / "client.toml") as client:
        client.unlink("/teams/other/file")
    trash = run_seamfs("trash", "list", team.client_file).stdout
    assert "/teams/own/file" in trash and "/teams/other" not in trash


def test_mount_starts_at_a_subdirectory(team):
    root = team.mount("-o", "subdirectory=/teams/own")
    assert os.listdir(root) == ["file"]
    (root / "line").mkdir()
    (root / "line/shot").write_bytes(STRIPE)
    (root / "line/shot").rename(root / "shot")
    os.link(root / "shot", root / "link")
    with seamfs.Client(team.client_file) as client, (root / "shot").open("rb") as file:
        assert root.stat().st_ino == client.stat("/teams/own").st_ino
        with client.open("/teams/own/link", "ab") as remote_file:
            remote_file.write(b"end")
        assert file.read() == STRIPE + b"end"
        with subprocess.Popen("cat", cwd=root / "line", stdin=subprocess.PIPE) as shell:
            client.rename("/teams/own/line", "/teams/own/renamed")
            wait_until(lambda: os.readlink(f"/proc/{shell.pid}/cwd") == str(root / "renamed"))

    for path, message in (("/teams/other", "not authorized"), ("/teams/own/file", "directory")):
        arguments = ("mount", team.client_file, root / "renamed", "-o", f"subdirectory={path}")
        result = run_seamfs(*arguments, check=False)
        assert result.returncode != 0 and message in result.stderr


def test_changes_reach_a_running_client(team):
    with seamfs.Client(team.client_file) as client:
        with client.open("/teams/shared/file") as reader:
            with expect_errno(errno.EACCES):
                client.open("/teams/shared/file", "r+b")
            authorize(team, "team", "--write", "/teams/own", "--write", "/teams/shared")
            with client.open("/teams/shared/file", "r+b") as writer:
                writer.write(STRIPE[::-1])
            assert reader.read() == STRIPE[::-1]

        def is_denied():
            try:
                client.stat("/teams/shared/file")
            except OSError as error:
                return error.errno == errno.EACCES
            return False

        assert "1 sessions" in authorize(team, "team", "--read", "/teams/own").stderr
        wait_until(is_denied)
        with client.open("/teams/own/file") as file:
            assert file.read() == STRIPE
        listing = json.loads(authorize(team, "--list", "--json").stdout)
        assert listing == {"certificate": "team", "read": ["/teams/own"], "write": []}
        authorize(team, "team", "--remove")
        client.unlink("/teams/other/file")

    assert "remove-authorization" in run_seamfs("audit", team.admin_file).stdout
    assert "does not exist" in authorize(team, "taem", "--read", "/teams").stderr
    for arguments, message in (
        (("team",), "expected --list"),
        (("team", "--remove"), "has no authorization"),
        (("admin", "--read", "/teams"), "reserved"),
        (("team", "--read", "/teams/own/file"), "not a directory"),
    ):
        result = authorize(team, *arguments, check=False)
        assert result.returncode != 0 and message in result.stderr
