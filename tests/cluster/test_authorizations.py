"""Follows the section on directories of docs/certificates.md."""

import errno
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import seamfs
from local_cluster import (
    MANAGERS,
    LocalCluster,
    expect_errno,
    pause_processes,
    run_seamfs,
    wait_until,
)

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


def test_fstat_sees_a_truncate_without_managers(team, private_cluster):
    """The mount looks the file up in its root, whose attributes the certificate may not read."""
    unrestricted_mount = private_cluster.mount()
    os.setxattr(unrestricted_mount, "user.hidden", b"value")
    team.directory = team.directory / "team"  # For mount points that are not in use.
    whole_mount, subdirectory = team.mount(), team.mount("-o", "subdirectory=/teams/own")
    with (
        (whole_mount / "teams/own/file").open("ab") as first,
        (subdirectory / "file").open("ab") as second,
        ThreadPoolExecutor() as pool,
    ):
        os.truncate(unrestricted_mount / "teams/own/file", 2)
        with pause_processes([private_cluster.get_process_id(node) for node in MANAGERS]):
            time.sleep(3.5)  # Exceeds the validity of inode leases.
            for file in (first, second):
                assert pool.submit(os.fstat, file.fileno()).result(30).st_size == 2


def test_command_refuses_paths_that_would_give_other_access(team):
    own = team.mount() / "teams/own"
    (own / "archive").mkdir()
    (own / "line").symlink_to("..")
    listing = authorize(team, "--list").stdout
    for path, message in (
        ("/teams/own/line/other", "symbolic link"),
        ("/teams/own/line/.", "symbolic link"),
        ("/teams/own/archive", "cannot be read-only"),
        ("/teams/own", "cannot be read-only"),
    ):
        result = authorize(team, "team", "--write", "/teams/own", "--read", path, check=False)
        assert result.returncode != 0 and message in result.stderr
    assert authorize(team, "--list").stdout == listing
    authorize(team, "team", "--read", "/teams", "--write", "/teams/own")


def test_restore_of_a_removed_tree_names_its_remedy(team, private_cluster):
    own = private_cluster.mount() / "teams/own"
    (own / "file").unlink()
    own.rmdir()
    restore = ("trash", "restore", team.admin_file, "/teams/own")
    assert "repeat `seamfs authorize`" in run_seamfs(*restore, check=False).stderr
    authorize(team, "team", "--write", "/teams/own")
    run_seamfs(*restore)
    assert (own / "file").read_bytes() == STRIPE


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
    assert "team" in authorize(team, team.directory / "team/seamfs.pem", "--read", "/teams").stdout
    authorize(team, "team", "--remove")
    for arguments, message in (
        (("taem", "--read", "/teams"), "nothing has changed"),
        (("taem", "--remove"), "has no authorization"),
        (("team",), "expected --list"),
        (("team", "--remove"), "has no authorization"),
        (("admin", "--read", "/teams"), "reserved"),
        (("team", "--read", "/teams/own/file"), "not a directory"),
    ):
        result = authorize(team, *arguments, check=False)
        assert result.returncode != 0 and message in result.stderr
