"""Runs one workload of feature_campaign.py on three mounts, and checks each result against a model.

Steps run until a line arrives on standard input. It names a new mount, through which the final
state is verified. Every call is logged as a JSON line on standard output.
"""

import concurrent.futures
import contextlib
import errno
import functools
import json
import os
import random
import select
import subprocess
import sys
import time
import zlib
from pathlib import Path

from namespace_cluster import wait_until
from workloads import HEADER_SIZE, RECORD_SIZE

PAGE_SIZE = 4096
MAX_NAME_COUNT = 8  # Of the quota on the directory "quota".


def describe_value(value):
    return f"{len(value)} bytes, CRC {zlib.crc32(value):x}" if isinstance(value, bytes) else value


def record_call(function, *arguments, accepted_errors=(), **options):
    """Returns the result, or the name of an errno in `accepted_errors`."""
    event = {"call": function.__name__, "start_time": time.time()}
    event["arguments"] = list(map(describe_value, arguments))
    try:
        result = function(*arguments, **options)
        event["result"] = describe_value(result)
    except OSError as error:
        result = event["error"] = errno.errorcode[error.errno]
        if result not in accepted_errors:
            raise
    finally:
        os.write(1, (json.dumps({**event, "end_time": time.time()}, default=str) + "\n").encode())
    return result


def run_concurrently(functions):
    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        return [future.result() for future in [executor.submit(each) for each in functions]]


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDWR | os.O_CREAT):
    descriptor = record_call(os.open, path, flags)
    try:
        yield descriptor
    finally:
        record_call(os.close, descriptor)


def write_bytes(descriptor, data, offset):
    assert record_call(os.pwrite, descriptor, data, offset) == len(data)


def save_bytes(path, data, offset):
    with open_descriptor(path) as descriptor:
        write_bytes(descriptor, data, offset)
        record_call(os.fsync, descriptor)


def read_file(path):
    return path.read_bytes()


def check_bytes(actual, expected, description):
    if actual != expected:
        index = len(os.path.commonprefix([actual, bytes(expected)]))
        raise AssertionError(f"{description}: index {index} of {len(actual)}/{len(expected)} bytes")


class Workload:
    """Owns the directory `name`. `contents` has the saved bytes of its files."""

    name = ""
    step_interval = 0.05

    def __init__(self, seed, seamfs, state_directory, mounts):
        self.random = random.Random(f"{seed}/{self.name}")
        self.seamfs, self.state_directory = seamfs, state_directory
        self.client_file = state_directory / "client.toml"
        self.directories = [mount / self.name for mount in mounts]
        self.contents = {}

    def shuffle_directories(self):
        return self.random.sample(self.directories, len(self.directories))

    def verify_final_state(self, directory):
        for name, expected in self.contents.items():
            check_bytes(record_call(read_file, directory / name), expected, f"P1: {name}")


class SizeRaceWorkload(Workload):
    """On each node, one thread flushes the last page while another moves the size."""

    name = "size-race"
    step_interval = 0.3

    def run_step(self, step):
        name, thread_count, row_count = f"file-{step}", 2 * len(self.directories), 3
        content = self.random.randbytes(thread_count * row_count * RECORD_SIZE)

        def write_records(thread_index):
            own, other = (self.directories[(thread_index + i) % 3] / name for i in (0, 1))
            with open_descriptor(own) as writer, open_descriptor(other) as reader:
                for row in range(row_count):
                    offset = (row * thread_count + thread_index) * RECORD_SIZE
                    record = content[offset : offset + RECORD_SIZE]
                    write_bytes(writer, record, offset)
                    record_call(os.fsync, writer)
                    assert record_call(os.fstat, reader).st_size >= offset + RECORD_SIZE, "P4"
                    check_bytes(record_call(os.pread, reader, RECORD_SIZE, offset), record, "P3")

        run_concurrently([functools.partial(write_records, i) for i in range(thread_count)])
        for directory in self.directories:
            check_bytes(record_call(read_file, directory / name), content, f"P2: {name}")
        self.contents[name] = content


class StalePageWorkload(Workload):
    """All nodes cache a boundary page. Two then write its parts, and flush in any order."""

    name = "stale-pages"
    step_interval = 0.2

    def run_step(self, step):
        name, boundary = f"file-{step}", HEADER_SIZE + RECORD_SIZE * self.random.randint(1, 23)
        page_offset = boundary - boundary % PAGE_SIZE
        content = self.contents[name] = bytearray(boundary + RECORD_SIZE)
        with contextlib.ExitStack() as stack:
            paths = [directory / name for directory in self.directories]
            descriptors = [stack.enter_context(open_descriptor(path)) for path in paths]
            record_call(os.ftruncate, descriptors[0], len(content))
            for _ in range(6):
                for descriptor in 2 * descriptors:  # A repeated read takes a read lease.
                    page = record_call(os.pread, descriptor, PAGE_SIZE, page_offset)
                    check_bytes(page, content[page_offset : page_offset + PAGE_SIZE], "P3")
                writers = self.random.sample(descriptors, 2)
                for descriptor, offset in zip(
                    writers, (boundary - RECORD_SIZE, boundary), strict=True
                ):
                    record = self.random.randbytes(RECORD_SIZE)
                    write_bytes(descriptor, record, offset)
                    content[offset : offset + RECORD_SIZE] = record
                for descriptor in self.random.sample(writers, 2):
                    record_call(os.fsync, descriptor)


class WriteOnceWorkload(Workload):
    """Two nodes race for a hole with different bytes. At most one wins, and its bytes stay."""

    name = "write-once"
    step_interval = 0.2

    def run_step(self, step):
        name, length = f"file-{step // 8}", self.random.choice([100, RECORD_SIZE, 8 * RECORD_SIZE])
        first, second, third = (directory / name for directory in self.shuffle_directories())
        old_content = self.contents.get(name, b"")
        offset, candidates = len(old_content), [self.random.randbytes(length) for _ in range(2)]

        def try_to_save(path, data):  # feature_campaign.py requires a cause for each EIO.
            return record_call(save_bytes, path, data, offset, accepted_errors=("EPERM", "EIO"))

        errors = run_concurrently(
            [
                functools.partial(try_to_save, *pair)
                for pair in zip((first, second), candidates, strict=True)
            ]
        )
        content = record_call(read_file, third)
        check_bytes(content[:offset], old_content, "an earlier record")
        saved = content[offset:]
        assert len(saved) == length, errors
        assert all(
            byte in pair for byte, pair in zip(saved, zip(*candidates, strict=True), strict=True)
        ), errors
        for error, candidate in zip(errors, candidates, strict=True):
            assert error == "EIO" or (error is None) == (saved == candidate), errors
        assert try_to_save(third, bytes(length)) is not None, "an overwrite has succeeded"
        save_bytes(first, saved, offset)
        assert record_call(os.truncate, second, offset, accepted_errors=["EPERM"]) == "EPERM"
        assert record_call(os.unlink, second, accepted_errors=["EPERM"]) == "EPERM"
        check_bytes(record_call(read_file, second), content, "a refused overwrite")
        self.contents[name] = content


class CrashedWriterWorkload(Workload):
    """A mount is killed with unsaved records of a write-once file. Another node repeats them."""

    name = "crashed-writer"
    step_interval = 1

    def run_step(self, step):
        name, content = f"file-{step}", self.random.randbytes(40 * RECORD_SIZE)
        saved_size = self.random.randint(1, 30) * RECORD_SIZE
        mount = self.state_directory / f"crashed-mount-{step}"
        mount.mkdir()
        command = [self.seamfs, "mount", "--foreground", self.client_file, mount]
        with subprocess.Popen(command, stdout=sys.stderr) as process:
            wait_until(lambda: mount.is_mount() or process.poll() is not None, "the mount starts")
            if process.returncode is not None:  # The managers are absent.
                return
            try:
                descriptor = record_call(os.open, mount / self.name / name, os.O_RDWR | os.O_CREAT)
                write_bytes(descriptor, content[:saved_size], 0)
                record_call(os.fsync, descriptor)
                write_bytes(descriptor, content[saved_size:], saved_size)
            finally:
                record_call(process.kill)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        reader, writer, _ = self.shuffle_directories()
        actual = record_call(read_file, reader / name)
        check_bytes(actual[:saved_size], content[:saved_size], "P1")
        assert len(actual) <= len(content), "P2: the size exceeds every write"
        assert all(
            byte in (0, expected) for byte, expected in zip(actual, content, strict=False)
        ), "P2"
        save_bytes(writer / name, content, 0)
        self.contents[name] = content


class SealWorkload(Workload):
    """A sealed file refuses later writes on every node, and its stripes are still repaired."""

    name = "seal"
    step_interval = 1

    def run_step(self, step):
        name, content = f"file-{step}", self.random.randbytes(20 * RECORD_SIZE)
        writer, other, _ = (directory / name for directory in self.shuffle_directories())
        save_bytes(writer, content, 0)
        self.contents[name] = content
        command = [self.seamfs, "seal", self.client_file, f"/{self.name}/{name}"]
        if record_call(subprocess.call, command, stdout=sys.stderr) != 0:  # No manager answers.
            return
        for path in (writer, other):
            assert record_call(save_bytes, path, b"x", 0, accepted_errors=["EPERM"]) == "EPERM"
            check_bytes(record_call(read_file, path), content, f"the sealed {name}")


class AttributeWorkload(Workload):
    """Exclusive creations and removals of extended attributes take effect exactly once."""

    name = "attributes"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._attributes = {}

    def run_step(self, step):
        key = f"user.key-{self.random.randrange(6)}"
        values = [self.random.randbytes(self.random.randint(1, 900)) for _ in self.directories]
        if key not in self._attributes:
            calls = [(os.setxattr, key, value, os.XATTR_CREATE) for value in values]
            self._attributes[key] = values[self._run_race(calls, "EEXIST")]
        elif self.random.random() < 0.5:
            self._run_race([(os.removexattr, key)] * len(values), "ENODATA")
            del self._attributes[key]
        else:
            directory = self.random.choice(self.directories)
            record_call(os.setxattr, directory, key, values[0], os.XATTR_REPLACE)
            self._attributes[key] = values[0]
        self.verify_final_state(self.random.choice(self.directories))

    def _run_race(self, calls, error):
        """Returns the index of the only call that succeeds."""
        results = run_concurrently(
            [
                functools.partial(record_call, function, path, *arguments, accepted_errors=[error])
                for path, (function, *arguments) in zip(self.directories, calls, strict=True)
            ]
        )
        assert results.count(None) == 1, results
        return results.index(None)

    def verify_final_state(self, directory):
        keys = record_call(os.listxattr, directory)
        assert {key: record_call(os.getxattr, directory, key) for key in keys} == self._attributes


class HardLinkWorkload(Workload):
    """Each change of one file's names is visible at once on another node, also by a descriptor."""

    name = "hard-links"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._content = self.random.randbytes(RECORD_SIZE)
        self._names = ["first"]
        save_bytes(self.directories[0] / "first", self._content, 0)

    def run_step(self, step):
        writer, reader, _ = self.shuffle_directories()
        name, new_name = self.random.choice(self._names), f"link-{step}"
        with open_descriptor(reader / name, os.O_RDONLY) as descriptor:
            actions = ["write", "rename"] + ["link"] * (len(self._names) < 6)
            match self.random.choice(actions + ["unlink"] * (len(self._names) > 1)):
                case "write":
                    self._content = self.random.randbytes(RECORD_SIZE)
                    save_bytes(writer / name, self._content, 0)
                case "rename":
                    record_call(os.rename, writer / name, writer / new_name)
                    self._names[self._names.index(name)] = new_name
                case "link":
                    record_call(os.stat, writer / name)  # See the known issue about `link`.
                    record_call(os.link, writer / name, writer / new_name)
                    self._names.append(new_name)
                case "unlink":
                    record_call(os.unlink, writer / name)
                    self._names.remove(name)
            check_bytes(record_call(os.pread, descriptor, RECORD_SIZE, 0), self._content, "P3")
            result = record_call(os.stat, reader / name, accepted_errors=["ENOENT"])
            assert (result != "ENOENT") == (name in self._names), name
        self.verify_final_state(reader)

    def verify_final_state(self, directory):
        assert sorted(record_call(os.listdir, directory)) == sorted(self._names)
        path = directory / self.random.choice(self._names)
        assert record_call(os.stat, path).st_nlink == len(self._names)
        check_bytes(record_call(read_file, path), self._content, "P3")


class QuotaWorkload(Workload):
    """Racing creations get exactly the names of the quota, and no charge leaks."""

    name = "quota"
    step_interval = 0.2

    def run_step(self, step):
        data = self.random.randbytes(self.random.randint(1, 2 * RECORD_SIZE))
        content = self.contents.get("file", b"")
        save_bytes(self.random.choice(self.directories) / "file", data, len(content))
        self.contents["file"] = content + data
        paths = [self.directories[index % 3] / f"directory-{index}" for index in range(12)]
        create = functools.partial(record_call, os.mkdir, accepted_errors=["EDQUOT"])
        results = run_concurrently([functools.partial(create, path) for path in paths])
        assert results.count(None) == MAX_NAME_COUNT - 1, results
        for path, result in zip(paths, results, strict=True):
            other_path = self.random.choice(self.directories) / path.name
            removal = record_call(os.rmdir, other_path, accepted_errors=["ENOENT"])
            assert (removal is None) == (result is None), path

    def verify_final_state(self, directory):
        super().verify_final_state(directory)

        def has_exact_usage():
            command = [self.seamfs, "quota", "list", self.client_file, f"/{self.name}", "--json"]
            quota = json.loads(record_call(subprocess.check_output, command))
            return (quota["used_bytes"], quota["name_count"]) == (len(self.contents["file"]), 1)

        with open_descriptor(directory / "file"):
            wait_until(has_exact_usage, "the quota's usage equals the written bytes")


class CopyWorkload(Workload):
    """A copy that exits with 0 equals its source, also after killed and failed runs."""

    name = "copy"
    step_interval = 0.3

    def run_step(self, step):
        name = f"file-{self.random.randrange(3)}"
        content = self.contents.setdefault(name, bytearray())
        offset = self.random.randint(0, min(len(content) + RECORD_SIZE, 8 << 20))
        data = self.random.randbytes(self.random.choice([100, RECORD_SIZE, 20 * RECORD_SIZE]))
        save_bytes(self.random.choice(self.directories) / name, data, offset)
        content.extend(bytes(max(0, offset - len(content))))
        content[offset : offset + len(data)] = data
        timeout = self.random.choice([None, self.random.uniform(0.02, 0.5)])
        if record_call(self.run_copy, timeout) == 0:
            super().verify_final_state(self.state_directory / "copy")

    def run_copy(self, timeout):
        command = [self.seamfs, "copy", f"{self.client_file}:/copy", self.state_directory / "copy"]
        try:
            return subprocess.call(command, stdout=sys.stderr, timeout=timeout)
        except subprocess.TimeoutExpired:
            return "killed"

    def verify_final_state(self, directory):
        assert record_call(self.run_copy, None) == 0
        command = [self.seamfs, "verify", self.state_directory / "copy"]
        subprocess.run(command, stdout=sys.stderr, check=True)
        super().verify_final_state(self.state_directory / "copy")
        super().verify_final_state(directory)


FEATURE_WORKLOADS = {workload.name: workload for workload in Workload.__subclasses__()}


def main():
    name, seed, seamfs, state_directory, *mounts = sys.argv[1:]
    workload = FEATURE_WORKLOADS[name](seed, seamfs, Path(state_directory), list(map(Path, mounts)))
    step = 0
    while not select.select([sys.stdin], [], [], workload.step_interval)[0]:
        record_call(workload.run_step, step)
        step += 1
    workload.verify_final_state(Path(input()) / name)


if __name__ == "__main__":
    main()
