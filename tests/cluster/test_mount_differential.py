"""Drives mounts through seeded sequences of system calls and compares them with a byte array.

Each step changes the file, from one node or from all at once, and then reads it on all nodes.
Background threads on every node race with both, through calls that keep the content.
SEAMFS_SEEDS=FIRST..LAST selects other seeds.
"""

import contextlib
import functools
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import RECORD_SIZE
from mount_calls import Caller, list_methods, repeat_in_background

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEAMFS_SEEDS", "1..1").split(".."))
STEP_COUNT = 50
HEADER = b"header" * 100
MAX_SIZE = 3 << 20
BARRIERS, READS, WRITES, APPENDS, TRUNCATES = (
    list_methods(prefix) for prefix in ("barrier_", "read_", "write_", "append_", "truncate_")
)
# Without a barrier, the others may end at the size that the node saw last.
READS_WITH_OWN_SIZE = {"read_pread", "read_preadv", "read_mapping"}
BACKGROUND_CALLS = {
    "fstat": Caller.barrier_fstat,
    "stat": Caller.barrier_stat,
    "open": Caller.barrier_open,
    "rewrite": lambda caller: caller.write_pwrite(HEADER, 0),
    "aio_rewrite": lambda caller: caller.write_aio(HEADER, 0),
    "aio_read": lambda caller: caller.read_aio(len(HEADER), 0),
    "sendfile": lambda caller: caller.read_sendfile(MAX_SIZE, 0),
    "utime": lambda caller: os.utime(caller.descriptor),
    "failed_write": Caller.fail_asynchronous_write,
}
EVERY_CALL = {
    "changes": ["write", "write", "write_all", "append", "extend", "truncate", "allocate"],
    "barriers": [*BARRIERS, None, None, None],
    "reads": READS,
    "background": list(BACKGROUND_CALLS),
}
# The narrow profiles reach one kind of fault sooner.
PROFILES = {
    "every_call": {},
    "page_cache": {
        "changes": ["write"],
        "barriers": [None, "barrier_fstat"],
        "reads": ["read_sendfile", "read_splice"],
        "background": ["sendfile"],
    },
    "locked_append": {
        "changes": ["extend"],
        "barriers": ["barrier_fstat"],
        "reads": ["read_pread"],
        "background": ["fstat", "stat", "aio_read"],
    },
    "copy_beside_writer": {
        "changes": ["write_all"],
        "barriers": ["barrier_open"],
        "reads": ["read_copy_file_range"],
        "background": ["rewrite"],
    },
    "regrowth": {
        "changes": ["regrow"],
        "barriers": [None, "barrier_fstat"],
        "reads": ["read_sendfile", "read_splice"],
        "background": ["sendfile", "sendfile", "fstat"],
    },
    "truncation": {"changes": ["truncate", "truncate", "append"]},
}


def check_bytes(actual, expected, description):
    if actual != expected:
        index = len(os.path.commonprefix([actual, bytes(expected)]))
        pytest.fail(
            f"{description}: {len(actual)} bytes instead of {len(expected)}; at index {index}: "
            f"{actual[index : index + 8].hex()} instead of {expected[index : index + 8].hex()}"
        )


def write_fully(caller, method, data, offset):
    while data:
        byte_count = getattr(caller, method)(data, offset)
        data, offset = data[byte_count:], offset + byte_count


class Run:
    """Only the test's thread draws random numbers, so a seed determines the calls."""

    def __init__(self, seed, profile, callers, pool):
        self.random, self.profile = random.Random(seed), profile
        self.callers, self.pool = callers, pool
        self.model = bytearray(HEADER)
        self.changed_offset = 0

    def run_on_all_nodes(self, function, draw_arguments):
        futures = [self.pool.submit(function, caller, *draw_arguments()) for caller in self.callers]
        return [future.result() for future in futures]

    def draw_data(self, *other_lengths):
        lengths = [self.random.randint(8, 9000), 4096, RECORD_SIZE, *other_lengths]
        return self.random.randbytes(self.random.choice(lengths))

    def draw_offset(self):
        size = min(len(self.model), MAX_SIZE)
        anywhere = self.random.randint(0, size + 2 * RECORD_SIZE)
        candidates = [anywhere, anywhere // 4096 * 4096 + 1, size, self.changed_offset]
        self.changed_offset = max(len(HEADER), self.random.choice(candidates))
        return self.changed_offset

    def resize_model(self, size):
        self.model = self.model[:size].ljust(size, b"\0")

    def write_model(self, data, offset):
        self.resize_model(max(len(self.model), offset))
        self.model[offset : offset + len(data)] = data

    def change_write(self):
        """Other nodes must read the bytes even before the fsync."""
        caller, method = self.random.choice(self.callers), self.random.choice(WRITES)
        data, offset = self.draw_data(30 * RECORD_SIZE), self.draw_offset()
        is_growing = offset + len(data) > len(self.model)
        write_fully(caller, method, data, offset)
        self.write_model(data, offset)
        if not is_growing:
            self.check_all_nodes()
        os.fsync(caller.descriptor)

    def change_write_all(self):
        """The nodes write adjacent records, which share pages."""
        end = self.draw_offset()

        def draw_write():
            nonlocal end
            data = self.draw_data()
            self.write_model(data, end)
            end += len(data)
            return self.random.choice(WRITES), data, end - len(data)

        def save_record(caller, *arguments):
            write_fully(caller, *arguments)
            os.fsync(caller.descriptor)

        self.run_on_all_nodes(save_record, draw_write)

    def append_on_all_nodes(self, methods):
        def append_record(caller, method, data):
            # An RWF_APPEND that the mount cannot inspect fills a hole at the stale size.
            is_visible = caller.is_traceable and method == "append_flag_pwritev2"
            if "flag" in method and not is_visible:
                caller.barrier_fstat()
            assert getattr(caller, method)(data) == len(data)
            os.fsync(caller.descriptor)
            return data

        records = self.run_on_all_nodes(
            append_record, lambda: (self.random.choice(methods), self.draw_data())
        )
        self.changed_offset = len(self.model)
        tail = self.callers[0].read_pread(MAX_SIZE, len(self.model))
        check_bytes(tail, b"".join(sorted(records, key=tail.find)), "appended records")
        self.model += tail

    def change_append(self):
        self.append_on_all_nodes(APPENDS)

    def change_extend(self):
        self.append_on_all_nodes(["extend_under_lock"])

    def change_truncate(self):
        self.resize_model(self.draw_offset())
        getattr(self.random.choice(self.callers), self.random.choice(TRUNCATES))(len(self.model))

    def change_regrow(self):
        """The kernel zeroes the end of the last page some time after it has lowered a size."""
        self.changed_offset = self.random.randint(len(HEADER), min(len(self.model), RECORD_SIZE))
        self.resize_model(self.changed_offset)
        self.random.choice(self.callers).truncate_path(self.changed_offset)
        caller, data = self.random.choice(self.callers), self.draw_data()
        write_fully(caller, "write_pwrite", data, self.changed_offset)
        self.write_model(data, self.changed_offset)
        os.fsync(caller.descriptor)

    def change_allocate(self):
        end = self.draw_offset()
        os.posix_fallocate(self.random.choice(self.callers).descriptor, 0, end)
        self.resize_model(max(len(self.model), end))

    def check_node(self, caller, barrier, method, length, offset):
        description = f"{caller.path}: {barrier}, then {method}({length=}, {offset=})"
        if barrier:
            assert getattr(caller, barrier)() in (None, len(self.model)), description
        actual = getattr(caller, method)(length, offset)
        if not barrier and method not in READS_WITH_OWN_SIZE:
            length = len(actual)
        check_bytes(actual, self.model[offset : offset + length], description)

    def check_all_nodes(self):
        def draw_read():
            offset = max(0, self.changed_offset - self.random.choice([0, 100, 5000, MAX_SIZE]))
            length = self.random.choice([RECORD_SIZE, 5 * RECORD_SIZE, 2 * MAX_SIZE])
            barrier = self.random.choice(self.profile["barriers"])
            return barrier, self.random.choice(self.profile["reads"]), length, offset

        self.run_on_all_nodes(self.check_node, draw_read)

    def run_step(self):
        change = self.random.choice(self.profile["changes"])
        print(f"{change} at size {len(self.model)}")
        getattr(self, f"change_{change}")()
        self.check_all_nodes()

    def run_background_calls(self, callers):
        names = [self.random.choice(self.profile["background"]) for _ in callers]
        print(f"background calls: {names}")
        return repeat_in_background(
            *map(functools.partial, map(BACKGROUND_CALLS.get, names), callers)
        )


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("profile_name", PROFILES)
@pytest.mark.parametrize("mount_fixture", ["mounts", "untraced_mounts"])
def test_calls_match_model(request, unique_name, mount_fixture, profile_name, seed):
    paths = [mount / unique_name / "file" for mount in request.getfixturevalue(mount_fixture)]
    paths[0].parent.mkdir()
    paths[0].write_bytes(HEADER)
    with contextlib.ExitStack() as stack:
        callers, background_callers = (
            [stack.enter_context(Caller(path, mount_fixture == "mounts")) for path in paths * count]
            for count in (1, 2)
        )
        pool = stack.enter_context(ThreadPoolExecutor(len(paths)))
        run = Run(seed, EVERY_CALL | PROFILES[profile_name], callers, pool)
        for _ in range(STEP_COUNT // 10):
            with run.run_background_calls(background_callers):
                for _ in range(10):
                    run.run_step()
        check_bytes(paths[0].read_bytes(), run.model, "final content")
