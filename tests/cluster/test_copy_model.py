"""Changes a source and its copy at random, and checks each exit status 0 against a model.

SEAMFS_COPY_SEED selects the sequence, and SEAMFS_COPY_STEP_COUNT its length.
"""

# The fixtures are imported.
# ruff: noqa: F401, F811

import contextlib
import json
import os
import random
import shutil
import subprocess
import time
from dataclasses import dataclass, field, replace
from pathlib import Path

from local_cluster import run_seamfs, wait_until
from test_copy import (
    Directory,
    destination,
    isolate_aws_settings,
    s3,
    s3_server,
    seal,
    source,
    split_location,
    start_copy,
    write_at,
)

DIRECTORIES = ("", "day/")
NAMES = [f"{directory}{name}" for directory in DIRECTORIES for name in "abcd"]
RECORD_BYTES = 100_000  # Records share blocks.
SEED = int(os.environ.get("SEAMFS_COPY_SEED", "1"))
STEP_COUNT = int(os.environ.get("SEAMFS_COPY_STEP_COUNT", "20"))


@dataclass(frozen=True)
class State:
    versions: tuple = ()  # Of each record, or None for a hole.
    mode: int = 0o644
    is_sealed: bool = False


@dataclass(eq=False)
class File:
    states: list = field(default_factory=lambda: [State()])
    names: set = field(default_factory=set)  # All that it has ever had.


def make_record(version):
    return version.to_bytes(4, "big") * (RECORD_BYTES // 4)


def get_manifest_name(name, document="manifest.json"):
    return str(Path(name).parent / ".seamfs-copy/files" / Path(name).name / document)


def read_document(path):
    return json.loads(path.read_text())["body"]


def read_state(directory, name):
    """Returns the state of a local copy, whose manifests have the holes and the seal."""
    attributes = read_document(directory / get_manifest_name(name))["attributes"]
    record_path = directory / get_manifest_name(name, "segment-0.json")
    ranges = read_document(record_path)["contents"]["written"] if record_path.exists() else []
    data = (directory / name).read_bytes()
    versions = []
    for offset in range(0, len(data), RECORD_BYTES):
        record = data[offset : offset + RECORD_BYTES]
        version = int.from_bytes(record[:4], "big")
        is_written = any(begin <= offset < end for begin, end in ranges)
        assert record == make_record(version), f"{name} has a torn record at {offset=}"
        versions.append(version if is_written else None)
    return State(tuple(versions), attributes["mode"] & 0o777, attributes["is_sealed"])


class SourceTree:
    def __init__(self, directory, admin_file, generator):
        self.directory = directory
        self.admin_file = admin_file
        self.generator = generator
        self.files_by_name = {}
        self.all_files = []
        self.last_version = 0
        (directory.path / "day").mkdir()

    def change_randomly(self):
        name = self.generator.choice(NAMES)
        file = self.files_by_name.get(name)
        if file is None:
            action = self.create
        elif file.states[-1].is_sealed:
            action = self.unseal
        else:
            actions = [self.truncate, self.rename, self.link, self.delete, self.seal, self.chmod]
            action = self.generator.choice([*actions, self.write, self.write, self.write])
        print(action.__name__, name)
        action(name, self.directory.path / name)

    def add_state(self, name, **changes):
        states = self.files_by_name[name].states
        states.append(replace(states[-1], **changes))

    def add_name(self, name, file):
        self.files_by_name[name] = file
        file.names.add(name)

    def get_versions(self, name, min_count):
        versions = list(self.files_by_name[name].states[-1].versions)
        return versions + [None] * (min_count - len(versions))

    def create(self, name, path):
        os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o644))
        self.all_files.append(File())
        self.add_name(name, self.all_files[-1])
        self.write(name, path)

    def write(self, name, path):
        # A write across two chunks is saved in two steps, so all records lie in the first.
        index = self.generator.randrange(10)
        self.last_version += 1
        versions = self.get_versions(name, index + 1)
        versions[index] = self.last_version
        write_at(path, index * RECORD_BYTES, make_record(self.last_version))
        self.add_state(name, versions=tuple(versions))

    def truncate(self, name, path):
        count = self.generator.randrange(10)
        os.truncate(path, count * RECORD_BYTES)
        self.add_state(name, versions=tuple(self.get_versions(name, count)[:count]))

    def rename(self, name, path):
        new_name = self.generator.choice(NAMES)
        target = self.files_by_name.get(new_name)
        if target is self.files_by_name[name] or (target and target.states[-1].is_sealed):
            return
        print("  to", new_name)
        path.rename(self.directory.path / new_name)
        self.add_name(new_name, self.files_by_name.pop(name))

    def link(self, name, path):
        if free_names := sorted(set(NAMES) - set(self.files_by_name)):
            new_name = self.generator.choice(free_names)
            print("  as", new_name)
            os.link(path, self.directory.path / new_name)
            self.add_name(new_name, self.files_by_name[name])

    def delete(self, name, path):
        path.unlink()
        del self.files_by_name[name]

    def chmod(self, name, path):
        mode = self.generator.choice([0o600, 0o640, 0o644])
        path.chmod(mode)
        self.add_state(name, mode=mode)

    def seal(self, name, _path):
        seal(self.directory / name)
        self.add_state(name, is_sealed=True)

    def unseal(self, name, _path):
        run_seamfs("unseal", self.admin_file, split_location(self.directory / name)[1])
        self.add_state(name, is_sealed=False)


class CopyModel:
    def __init__(self, tree, parent, output_directory):
        self.tree = tree
        self.generator = tree.generator
        self.parent = parent
        self.is_cluster = parent.location.startswith(split_location(tree.directory.location)[0])
        self.output_directory = output_directory
        self.disk_count = 0
        self.success_count = 0
        self.exchange_disk()

    def exchange_disk(self):
        self.disk_count += 1
        self.disk_name = f"disk-{self.disk_count}"
        self.saved_files = set()  # Each must stay in the copy.
        self.damaged_names = set()

    def get_location(self):
        return self.parent / self.disk_name

    def damage_randomly(self):
        name = self.generator.choice(NAMES)
        kind = self.generator.choice(["bytes", "file", "record", "disk"])
        print("damage", kind, name)
        self.saved_files.clear()
        if kind == "disk" and self.parent.path:
            with contextlib.suppress(FileNotFoundError):
                old_name = f"old-{self.generator.getrandbits(64)}"
                (self.parent.path / self.disk_name).rename(self.parent.path / old_name)
                self.damaged_names.clear()
            return
        path = f"{self.disk_name}/{name}"
        if kind == "record":
            path = get_manifest_name(path, "segment-0.json")
        if data := self.parent.read(path):
            self.damaged_names.add(name)
            with contextlib.suppress(PermissionError):  # It is sealed.
                if kind == "bytes":
                    self.parent.write(path, data[:-1] + b"!")
                else:
                    self.parent.delete(path)

    def run_copy(self, mode, options):
        """Returns the exit status."""
        arguments = (self.tree.directory.location, self.get_location(), *options)
        if mode == "follow":
            arguments += ("--follow",)
        with start_copy(*arguments) as process:
            if mode == "follow":
                wait_until(lambda: is_catching_sigterm(process.pid))
            for _ in range(0 if mode == "quiet" else 3):
                time.sleep(self.generator.uniform(0, 0.08))
                self.tree.change_randomly()
            if mode == "follow":
                if self.generator.random() < 0.3:
                    time.sleep(0.3)
                    self.damage_randomly()
                process.terminate()
            elif mode == "kill":
                process.kill()
            return process.wait()

    def run_step(self):
        for _ in range(self.generator.randrange(4)):
            self.tree.change_randomly()
        if self.generator.random() < 0.2:
            self.damage_randomly()
        mode = self.generator.choice(["quiet", "race", "race", "kill", "follow"])
        options = ["--allow-replacement"] * (self.generator.random() < 0.4)
        if options:
            self.saved_files.clear()
        if self.damaged_names and mode != "follow" and self.generator.random() < 0.5:
            options.append("--repair")
        first_indexes = {file: len(file.states) - 1 for file in self.tree.files_by_name.values()}
        first_names = dict(self.tree.files_by_name)
        print("copy", mode, *options, flush=True)
        exit_status = self.run_copy(mode, options)
        if mode == "follow":
            first_names = dict(self.tree.files_by_name)
            first_indexes = {file: len(file.states) - 1 for file in first_names.values()}
        verification = run_seamfs("verify", self.get_location(), check=False)
        print(f"  {exit_status=} {verification.returncode=}", flush=True)
        # `copy` does not read the copies of deleted files.
        if exit_status == 0 and not self.damaged_names:
            assert verification.returncode == 0, verification.stdout
        if exit_status == 0 or verification.returncode == 0:
            states = self.restore_copy(must_succeed=verification.returncode == 0)
        if verification.returncode == 0:
            self.check_verified_copy(states)
        if exit_status == 0:
            self.check_saved_copy(states, first_names, first_indexes)
            self.success_count += 1
        elif mode != "kill" and self.generator.random() < 0.6:
            print("exchange disk")
            self.exchange_disk()

    def restore_copy(self, must_succeed):
        shutil.rmtree(self.output_directory, ignore_errors=True)
        run_seamfs("copy", self.get_location(), self.output_directory, check=must_succeed)
        states = {}
        for name in NAMES:
            manifest_path = self.output_directory / get_manifest_name(name)
            if manifest_path.exists() and read_document(manifest_path)["state"] == "complete":
                # A cluster's damaged file is copied as it is.
                with contextlib.suppress(*([] if must_succeed else [AssertionError])):
                    states[name] = read_state(self.output_directory, name)
        return states

    def is_state_of(self, state, file, first_index=0):
        # A copy in a cluster keeps its seal.
        return any(
            state in (expected, replace(expected, is_sealed=expected.is_sealed or self.is_cluster))
            for expected in file.states[first_index:]
        )

    def check_verified_copy(self, states):
        for name, state in states.items():
            files = [file for file in self.tree.all_files if name in file.names]
            assert any(self.is_state_of(state, file) for file in files), f"{name} has {state}"
        for file in self.saved_files:
            # A file with all bytes of an empty copy continues it.
            assert not all(any(state.versions) for state in file.states[1:]) or any(
                self.is_state_of(state, file) for state in states.values()
            ), f"the copy has lost {file}"

    def check_saved_copy(self, states, first_names, first_indexes):
        for name, file in self.tree.files_by_name.items():
            if file not in first_indexes:
                continue
            names = [name] if first_names.get(name) is file else file.names
            assert any(
                self.is_state_of(states[candidate], file, first_indexes[file])
                for candidate in names
                if candidate in states
            ), f"{name} has {states.get(name)}, expected a recent one of {file.states}"
            self.saved_files.add(file)


def is_catching_sigterm(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split("SigCgt:")[1].split()[0], 16) >> 14 & 1


def test_exit_status_0_means_one_state_of_each_file(cluster, source, destination, tmp_path):
    tree = SourceTree(source, cluster.admin_file, random.Random(SEED))
    model = CopyModel(tree, destination, tmp_path / "restored")
    for _ in range(STEP_COUNT):
        model.run_step()
    # Whatever the races did, an undisturbed copy to an empty disk succeeds.
    model.exchange_disk()
    assert model.run_copy("quiet", []) == 0
    first_indexes = {file: len(file.states) - 1 for file in tree.files_by_name.values()}
    model.check_saved_copy(model.restore_copy(True), tree.files_by_name, first_indexes)
    assert model.success_count > 0
