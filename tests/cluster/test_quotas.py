"""Follows the section on quotas of docs/capacity.md."""

import errno
import json
import os
import subprocess

import pytest
import seamfs
from local_cluster import expect_errno, run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

MIB = 1 << 20


def get_quota(cluster, name):
    return json.loads(run_seamfs("quota", "list", cluster.client_file, name, "--json").stdout)


def test_quota_on_an_existing_tree_limits_a_mount(cluster, directories):
    team, name = directories[0] / "team", f"/{directories[0].name}/team"
    (team / "lines").mkdir(parents=True)
    (team / "lines/line").write_bytes(bytes(MIB))
    (team.parent / "outside").write_bytes(b"x")
    run_seamfs("quota", "set", cluster.admin_file, name, "2MiB", "--names", 4)
    assert get_quota(cluster, f"{name}/lines") == {
        "path": name,
        "used_bytes": MIB,
        "max_bytes": 2 * MIB,
        "name_count": 2,
        "max_name_count": 4,
    }
    assert name in run_seamfs("quota", "list", cluster.client_file).stdout
    usage = subprocess.check_output(["df", "-B1", "--output=size,avail,itotal,iavail", team])
    assert usage.split()[-4:] == [b"%d" % value for value in (2 * MIB, MIB, 4, 2)]

    with expect_errno(errno.EXDEV):
        (team.parent / "outside").rename(team / "outside")
    with (team / "second").open("wb", buffering=0) as file:
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(file.fileno(), 0, MIB + 1)
        file.write(bytes(MIB))
        os.fsync(file.fileno())
        with expect_errno(errno.EDQUOT):
            wait_until(lambda: not file.write(b"x"))
        os.fsync(file.fileno())

    run_seamfs("quota", "set", cluster.admin_file, name, "unlimited")
    (team / "third").mkdir()
    with expect_errno(errno.EDQUOT):
        (team / "fourth").mkdir()
    run_seamfs("quota", "remove", cluster.admin_file, name)
    (team / "fourth").mkdir()
    (team / "lines").rename(team.parent / "lines")


def test_library_sets_and_reports_quotas(cluster, unique_name):
    with seamfs.Client(cluster.client_file) as client, seamfs.Client(cluster.admin_file) as admin:
        client.mkdir(unique_name)
        with expect_errno(errno.EACCES):
            client.set_quota(unique_name, MIB)
        admin.set_quota(unique_name, MIB)
        client.reserve(f"{unique_name}/line", MIB)
        assert client.get_quota(unique_name) == seamfs.Quota(MIB, None, MIB, 1)
        with expect_errno(errno.EDQUOT):
            client.open(f"{unique_name}/other", "x")
        client.unreserve(f"{unique_name}/line")
        admin.remove_quota(unique_name)
        with expect_errno(errno.ENODATA):
            client.get_quota(unique_name)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [([], "SIZE or --names"), (["many"], "many"), (["1GB", "--names", "1e3"], "decimal")],
)
def test_invalid_limits_are_refused(cluster, arguments, message):
    result = run_seamfs("quota", "set", cluster.admin_file, "/", *arguments, check=False)
    assert result.returncode != 0
    assert message in result.stderr
