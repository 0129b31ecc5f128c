"""Restores directories from the trash, as docs/protection.md describes."""

import contextlib
import datetime
import json
import os
import re
import shutil
import sqlite3
import stat
import subprocess
import sys

import pytest
from local_cluster import run_seamfs

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


def run_restore(cluster, directory, *options, check=True):
    command = ("trash", "restore", cluster.client_file, directory.name, *options)
    return run_seamfs(*command, check=check)


def read_tree(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_text() for path in paths}


def commit_rows(directory):
    """Leaves a journal in the trash that would undo the second commit."""
    with contextlib.closing(sqlite3.connect(directory / "picks.db")) as database:
        database.execute("create table picks(trace)")
        for _ in range(2):
            database.executemany("insert into picks values (?)", ([row] for row in range(500)))
            database.commit()


def count_rows(directory):
    with contextlib.closing(sqlite3.connect(directory / "picks.db")) as database:
        return database.execute("select count(*) from picks").fetchone()[0]


def get_owner_and_mode(path):
    attributes = path.stat()
    return attributes.st_uid, attributes.st_gid, stat.S_IMODE(attributes.st_mode)


@pytest.mark.parametrize("deletion", ["before_commits", "after_commits", "whole_tree"])
def test_restore_undoes_no_sqlite_commit(cluster, directories, deletion):
    directory = directories[0]
    (directory / "notes").write_text("notes")
    if deletion == "before_commits":
        (directory / "notes").unlink()
    commit_rows(directory)
    if deletion == "after_commits":
        (directory / "notes").unlink()
    elif deletion == "whole_tree":
        shutil.rmtree(directory)
    run_restore(cluster, directory)
    assert sorted(os.listdir(directories[1])) == ["notes", "picks.db"]
    assert count_rows(directories[1]) == 1000

    assert "only auxiliary files" in run_restore(cluster, directory, check=False).stderr
    journal = (f"{directory.name}/picks.db-journal", "--to", f"{directory.name}/journal")
    run_seamfs("trash", "restore", cluster.client_file, *journal)
    assert (directories[1] / "journal").stat().st_size > 0


COMMIT_SCRIPT = """
import os, sqlite3, sys
database = sqlite3.connect("picks.db")
database.execute("create table picks(trace)")
if sys.argv[1] == "many_handles":
    descriptors = [os.open(f"empty-{index}", os.O_CREAT) for index in range(300)]
elif os.fork() != 0:
    sys.exit(os.wait()[1] != 0)
for _ in range(2):
    database.executemany("insert into picks values (?)", ([row] for row in range(500)))
    database.commit()
"""


@pytest.mark.parametrize("is_protected", [False, True])
@pytest.mark.parametrize("situation", ["many_handles", "inherited_descriptor"])
def test_journal_is_recognized_without_a_reported_handle(
    cluster, directories, situation, is_protected
):
    directory = directories[0]
    (directory / "notes").write_text("notes")
    if is_protected:
        run_seamfs("protect", cluster.client_file, directory.name)
    subprocess.run([sys.executable, "-c", COMMIT_SCRIPT, situation], cwd=directory, check=True)
    (directory / "notes").unlink()
    run_restore(cluster, directory)
    assert count_rows(directories[1]) == 1000


def test_journal_of_a_crashed_writer_is_restored(cluster, directories):
    directory = directories[0]
    commit_rows(directory)
    script = """
import os, sqlite3
database = sqlite3.connect("picks.db")
database.execute("pragma cache_size = 1")
database.executemany("insert into picks values (?)", ([bytes(4000)] for _ in range(100)))
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script], cwd=directory, check=True)
    shutil.rmtree(directory)
    run_restore(cluster, directory)
    assert sorted(os.listdir(directories[1])) == ["picks.db", "picks.db-journal"]
    assert count_rows(directories[1]) == 1000


def test_files_beside_an_open_file_are_restored(cluster, directories):
    directory = directories[0]
    names = ("line.sgy", "line-2.sgy", "line.bak", "field-journal")
    with (directory / "line").open("w"):
        for name in names:
            (directory / name).write_text(name)
        for name in names:
            (directory / name).unlink()
    run_restore(cluster, directory, "--journals", "restore")
    assert read_tree(directories[1]) == {"line": ""} | {name: name for name in names}


def test_journal_with_an_unusual_name_is_not_restored_unasked(cluster, directories):
    directory = directories[0]
    subprocess.run(["sh", "-c", "printf notes >notes"], cwd=directory, check=True)
    with (directory / "database").open("w"):
        (directory / "undo.log").write_text("undo")
        (directory / "undo.log").unlink()
    (directory / "notes").unlink()
    result = run_restore(cluster, directory, check=False)
    assert result.returncode == 1 and "undo.log" in result.stderr
    assert read_tree(directories[1]) == {"database": ""}
    run_restore(cluster, directory, "--journals", "omit")
    assert read_tree(directories[1]) == {"database": "", "notes": "notes"}


def create_files(directory, *names):
    """Uses another process, as a job does that runs beside a removal."""
    for name in names:
        subprocess.run(["sh", "-c", 'printf "$0" >"$0"', name], cwd=directory, check=True)


def test_removal_beside_a_job_is_restored_completely(cluster, directories):
    directory = directories[0]
    create_files(directory, "first", "second")
    (directory / "first").unlink()
    create_files(directory, "step")
    shutil.rmtree(directory)
    run_restore(cluster, directory)
    assert read_tree(directories[1]) == {name: name for name in ("first", "second", "step")}


def test_restore_fails_if_it_may_omit_a_part_of_the_removal(cluster, directories):
    directory = directories[0]
    for name in ("first", "step"):
        create_files(directory, name)
        subprocess.run(["rm", directory / name], check=True)
    first_entry, last_entry = map(
        json.loads,
        run_seamfs("trash", "list", cluster.client_file, directory.name, "--json").stdout.split(
            "\n"
        )[:2],
    )
    is_one_series = last_entry["time_ns"] - first_entry["time_ns"] <= 10 * 10**9
    assert run_restore(cluster, directory, check=False).returncode == int(is_one_series)
    run_restore(cluster, directory)
    assert read_tree(directories[1]) == {"first": "first", "step": "step"}


def test_mount_that_sees_no_callers_recognizes_journals(cluster, untraced_mounts, unique_name):
    directory = untraced_mounts[0] / unique_name
    directory.mkdir()
    commit_rows(directory)
    shutil.rmtree(directory)
    run_restore(cluster, directory)
    assert count_rows(untraced_mounts[1] / unique_name) == 1000


def test_default_is_the_last_state_and_time_selects_an_earlier_one(cluster, directories):
    directory = directories[0]
    for version, names in (("first", ["old", "both"]), ("second", ["both", "new"])):
        (directory / "line").mkdir()
        for name in names:
            (directory / "line" / name).write_text(version)
        shutil.rmtree(directory / "line")
    listing = run_seamfs("trash", "list", cluster.client_file, directory.name, "--json").stdout
    seconds, nanoseconds = divmod(json.loads(listing.splitlines()[0])["time_ns"], 10**9)
    date = datetime.datetime.fromtimestamp(seconds, datetime.UTC)
    time_option = ("--time", f"{date:%FT%T}.{nanoseconds:09}Z")

    assert "2 other files stay" in run_restore(cluster, directory).stderr
    second_state = {"line/both": "second", "line/new": "second"}
    assert read_tree(directories[1]) == second_state
    assert "exists" in run_restore(cluster, directory, *time_option, check=False).stderr
    assert read_tree(directories[1]) == second_state
    for invalid_time in ("yesterday", "2001-01-01T00:00:00Z"):
        assert run_restore(cluster, directory, "--time", invalid_time, check=False).returncode == 1
    run_restore(cluster, directory, *time_option, "--to", f"{directory.name}/first")
    assert read_tree(directories[1] / "first") == {"line/old": "first", "line/both": "first"}


def test_directory_that_was_moved_into_place_is_not_mixed_with_the_previous(cluster, directories):
    directory = directories[0]
    for name in ("line", "next"):
        (directory / name).mkdir()
        (directory / name / f"from-{name}").write_text(name)
    shutil.rmtree(directory / "line")
    shutil.rmtree((directory / "next").rename(directory / "line"))
    run_restore(cluster, directory)
    assert read_tree(directories[1]) == {"line/from-next": "next"}


def test_later_replacement_does_not_hide_a_deletion(cluster, directories):
    directory = directories[0]
    for name in ("survey", "status", "status.new"):
        (directory / name).write_text(name)
    (directory / "survey").unlink()
    (directory / "status.new").replace(directory / "status")
    refusal = run_restore(cluster, directory, check=False)
    assert refusal.returncode == 1 and 'status" exists' in refusal.stderr
    assert read_tree(directories[1]) == {"status": "status.new"}

    time = re.search(r"--time (\S+)", refusal.stderr)[1]
    run_restore(cluster, directory, "--to", f"{directory.name}/old", "--time", time)
    assert read_tree(directories[1] / "old") == {"survey": "survey", "status": "status"}


def test_file_with_a_long_path_is_named_instead_of_being_omitted(cluster, directories):
    directory = directories[0]
    (directory / "notes").write_text("notes")
    script = f"for depth in {{1..17}}; do mkdir {'d' * 250}; cd {'d' * 250}; done; echo deep >deep"
    subprocess.run(["bash", "-ec", script], cwd=directory, check=True)
    subprocess.run(["rm", "-r", directory], check=True)
    result = run_restore(cluster, directory, check=False)
    assert result.returncode == 1 and "exceed 4,000 bytes" in result.stderr
    assert read_tree(directories[1]) == {"notes": "notes"}

    options = ("--id", result.stderr.split()[-1], "--to", f"{directory.name}/long")
    run_seamfs("trash", "restore", cluster.client_file, "/", *options)
    command = ["find", "-name", "deep", "-size", "5c"]
    assert subprocess.check_output(command, cwd=directories[1])


@needs_root
def test_restored_directories_have_their_owners_and_modes(cluster, directories):
    expected = {"": (0, 77, 0o2775), "user": (4321, 4321, 0o750), "user/shared": (99, 98, 0o1777)}
    directory = directories[0]
    (directory / "user/shared").mkdir(parents=True)
    for name, (uid, gid, mode) in expected.items():
        os.chown(directory / name, uid, gid)
        (directory / name).chmod(mode)
    (directory / "user/shared/picks").write_text("picks")
    shutil.rmtree(directory)
    run_restore(cluster, directory)
    assert {name: get_owner_and_mode(directories[1] / name) for name in expected} == expected


@needs_root
def test_directory_without_a_record_belongs_to_the_deleting_user(cluster, mounts, unique_name):
    script = f"echo picks >{unique_name} && rm {unique_name}"
    subprocess.run(["sh", "-c", script], cwd=mounts[0], user=4321, group=4322, check=True)
    run_restore(cluster, mounts[0] / unique_name, "--to", f"{unique_name}/picks")
    assert get_owner_and_mode(mounts[1] / unique_name) == (4321, 4322, 0o700)
