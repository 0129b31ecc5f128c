"""The calls of a recorder's threads."""

import collections
import contextlib
import functools
import itertools
import os
import random
import time

from call_log import WAIT_TIMEOUT_MS, RecordedFile, record_stat
from payload import CELL_SIZE

RECORD_SIZE = 47008
HEADER_SIZE = 3600
CHUNK_SIZE = 1 << 20
GENERATION_SECONDS = 15  # All clients move to new files at this interval.


class Workload:
    """One thread's calls on one kind of file. Subclasses define `kind` and run_step()."""

    rate_share = 1.0
    open_flag_choices = (0,)

    def __init__(self, options, log, backend):
        self.options, self.log, self.backend = options, log, backend
        self.random = random.Random(f"{options.seed}/{options.client_index}/{self.kind}")

    def run_until_stopped(self, stop_event):
        first_generation = self.options.first_generation
        while not stop_event.is_set():
            generation, step_count = get_generation(), self.random.randint(5, 150)
            if self.random.random() < 0.2:
                generation, step_count = self.random.randint(first_generation, generation), 10
            try:
                path = f"{self.options.prefix}{self.kind}-{generation}"
                self.use_file(path, step_count, stop_event)
            except OSError:  # Logged by record_call().
                stop_event.wait(0.1)

    def use_file(self, path, step_count, stop_event):
        rate = self.options.rate * self.rate_share / (1 + self.options.client_index % 4)
        flags = os.O_RDWR | os.O_CREAT | self.random.choice(self.open_flag_choices)
        file = RecordedFile(self.log, self.backend, path, flags)
        try:
            for _ in range(step_count):
                if stop_event.is_set():
                    break
                self.run_step(file, path)
                if self.random.random() < 0.25:  # Bursts have a mean length of 4 steps.
                    time.sleep(self.random.expovariate(rate / 4))
        except OSError:
            file.fsync()  # P7: after a loss, this call and close must fail too.
        finally:
            file.close()

    def read_batch(self, file, ranges):
        file.read_batch(ranges, **self.random.choice([{}, {"timeout_ms": WAIT_TIMEOUT_MS}]))

    def choose_call(self, **weights):
        return self.random.choices(list(weights), list(weights.values()))[0]


class SurveyWorkload(Workload):
    """Interleaved records. A few writes replace another client's record, as a standby does."""

    kind = "survey"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._next_rows = collections.Counter()

    def _allocate_record(self, path):
        """Returns the offset and length of this client's next record."""
        slot = self._next_rows[path] * self.options.client_count + self.options.client_index
        self._next_rows[path] += 1
        return HEADER_SIZE + slot * RECORD_SIZE, RECORD_SIZE

    def run_step(self, file, path):
        row, client_count = self._next_rows[path], self.options.client_count
        slot = max(0, (row + 2) * client_count - int(self.random.expovariate(0.2 / client_count)))
        offset = HEADER_SIZE + slot * RECORD_SIZE
        weights = {"write": 45, "rewrite": 1, "fsync": 14, "pread": 20, "wait": 14, "fstat": 6}
        match self.choose_call(**weights, batch=4, write_batch=4):
            case "write":
                file.pwrite(*self._allocate_record(path))
            case "write_batch":
                record_count = self.random.randint(3, 10)
                file.write_batch([self._allocate_record(path) for _ in range(record_count)])
            case "rewrite":
                file.pwrite(offset, RECORD_SIZE)
            case "pread":
                file.pread(offset, RECORD_SIZE * self.random.choice([1, 1, 2, 5]))
            case "wait":
                file.pread_wait(offset, RECORD_SIZE)
            case "batch":  # Adjacent records or their headers, in any order and with repeats.
                length = self.random.choice([240, RECORD_SIZE])
                indexes = self.random.choices(range(max(0, slot - 8), slot + 1), k=8)
                self.read_batch(file, [(HEADER_SIZE + i * RECORD_SIZE, length) for i in indexes])
            case "fsync":
                file.fsync()
            case "fstat":
                file.fstat()


class OverlapWorkload(Workload):
    """Unaligned ranges of 1 byte to 128 KiB, most of them around one chunk boundary."""

    kind = "overlap"
    truncate_weight = 0
    write_batch_weight = 2

    def choose_range(self):
        length = int(2 ** self.random.uniform(0, 17))
        if self.random.random() < 0.004:
            length = CHUNK_SIZE + length
        if self.random.random() < 0.2:
            return self.random.randrange(4 * CHUNK_SIZE), length
        return max(0, int(self.random.gauss(CHUNK_SIZE - length / 2, 30000))), length

    def run_step(self, file, path):
        offset, length = self.choose_range()
        weights = {"write": 40, "fsync": 10, "pread": 25, "hot": 10, "wait": 5, "fstat": 8}
        weights.update(truncate=self.truncate_weight, write_batch=self.write_batch_weight)
        match self.choose_call(**weights, batch=4):
            case "write":
                file.pwrite(offset, length)
            case "write_batch":
                file.write_batch([self.choose_range() for _ in range(4)])
            case "pread":
                file.pread(offset, length)
            case "hot":  # A repeated range, which the client caches under a read lease.
                file.pread(CHUNK_SIZE - 20000, 40000)
            case "wait":
                file.pread_wait(offset, length)
            case "batch":
                self.read_batch(file, [self.choose_range() for _ in range(6)])
            case "fsync":
                file.fsync()
            case "fstat":
                file.fstat()
            case "truncate":
                file.ftruncate(offset if self.random.random() < 0.9 else 0)


class TruncateWorkload(OverlapWorkload):
    kind = "truncate"
    rate_share = 0.5
    truncate_weight = 4


class StripeWorkload(OverlapWorkload):
    """Overlapping ranges in 3 MiB. Half fill a stripe alone; the others crop references."""

    kind = "stripe"
    rate_share = 0.5
    truncate_weight = 1
    write_batch_weight = 4

    def choose_range(self):
        exponent_range = self.random.choice([(5, 17), (17, 19.5)])
        return self.random.randrange(3 * CHUNK_SIZE), int(2 ** self.random.uniform(*exponent_range))


class SpanWorkload(OverlapWorkload):
    """Ranges around the chunk boundaries of two spans of 2 MiB, so commits have several chunks."""

    kind = "span"
    rate_share = 0.3
    truncate_weight = 1
    write_batch_weight = 15

    def choose_range(self):
        length = int(2 ** self.random.uniform(10, 18))
        boundary = self.random.randint(5, 7) * CHUNK_SIZE
        return int(self.random.gauss(boundary - length / 2, 30000)), length


class ScanWorkload(Workload):
    """Sequential and strided scans, which are read ahead, of records that all clients overwrite."""

    kind = "scan"
    rate_share = 0.4
    record_count = 64

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._scan_ranges = self._generate_scan_ranges()

    def _generate_scan_ranges(self):
        while True:
            length, stride = self.random.choice([(RECORD_SIZE, 1), (RECORD_SIZE, 3), (240, 1)])
            for index in range(0, self.record_count, stride):
                yield index * RECORD_SIZE, length

    def run_step(self, file, path):
        offset = self.random.randrange(self.record_count) * RECORD_SIZE
        match self.choose_call(scan=65, write=24, fsync=10, truncate=1):
            case "scan":
                for byte_range in itertools.islice(self._scan_ranges, 5):
                    file.pread(*byte_range)
            case "write":
                file.pwrite(offset, self.random.choice([240, RECORD_SIZE, 8 * RECORD_SIZE]))
            case "fsync":
                file.fsync()
            case "truncate":
                file.ftruncate(offset + 100)


class TailWorkload(Workload):
    """One client reads around each record before it writes it, as stdio does.

    It then caches holes and the end of the file (C8), which the other clients change at a low rate.
    """

    kind = "tail"
    record_size = 3000
    block_size = 4096

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._next_offsets = collections.Counter()

    def run_step(self, file, path):
        generation = int(path.rpartition("-")[2])
        if generation % self.options.client_count == self.options.client_index:
            self._write_record(file, path)
        elif self.random.random() < 0.015:
            self._change_tail(file)

    def _write_record(self, file, path):
        offset = self._next_offsets[path]
        file.pread(offset - offset % self.block_size, 2 * self.block_size)
        match self.choose_call(write=75, fsync=20, seek_to_end=5):
            case "write":
                file.pwrite(offset, self.record_size)
                self._next_offsets[path] += self.record_size + self.random.choice([0, 0, 500])
            case "fsync":
                file.fsync()
            case "seek_to_end":
                self._next_offsets[path] = file.fstat()

    def _change_tail(self, file):
        distance = self.random.choice([-2000, 0, 2000, 20000, CHUNK_SIZE])
        offset = max(1, file.fstat() + distance)
        match self.choose_call(write=2, save=2, fallocate=2, truncate=1, pread=1):
            case "write":
                file.pwrite(offset, self.record_size)
            case "save":
                file.pwrite(offset, self.record_size)
                file.fsync()
            case "fallocate":
                file.fallocate(offset)
            case "truncate":
                file.ftruncate(offset)
            case "pread":
                file.pread(offset, self.block_size)


class SmallFileWorkload(Workload):
    """One client visits files in directory order, as tar does, which prefetches them (M10).

    The other clients open one file at a time, and change it at once.
    """

    kind = "small"
    file_count = 10
    max_file_size = 20000

    def use_file(self, path, step_count, stop_event):
        generation = int(path.rpartition("-")[2])
        if (generation + 1) % self.options.client_count == self.options.client_index:
            self._visit_files(f"{path}-")
            stop_event.wait(self.random.expovariate(self.options.rate / 5))
        else:
            self._change_file(f"{path}-{self.random.randrange(self.file_count)}")
            stop_event.wait(self.random.uniform(0, 1))

    def _visit_files(self, prefix):
        names = self.log.record_call("listdir", self.backend.list_files)
        for path in 2 * sorted(name for name in names if name.startswith(prefix)):
            record_stat(self.log, self.backend, path)
            file = RecordedFile(self.log, self.backend, path, os.O_RDONLY)
            with contextlib.closing(file):
                file.pread(0, self.max_file_size + 1)

    def _change_file(self, path):
        size = self.random.randint(1, self.max_file_size)
        file = RecordedFile(self.log, self.backend, path, os.O_RDWR | os.O_CREAT)
        with contextlib.closing(file):
            match self.choose_call(write=6, truncate=3, fallocate=1):
                case "write":
                    file.pwrite(0, size)
                case "truncate":
                    file.ftruncate(size)
                case "fallocate":
                    file.fallocate(size)


class AppendWorkload(Workload):
    """Appends of 32 bytes to 2.5 MiB, and reads near the end of the file."""

    kind = "append"
    rate_share = 0.4
    open_flag_choices = (0, os.O_APPEND)

    def run_step(self, file, path):
        length = CELL_SIZE * int(2 ** self.random.uniform(0, 11))
        match self.choose_call(append=60, large_append=4, pread=36):
            case "append":
                file.append(length)
            case "large_append":
                file.append(length + self.random.randrange(CHUNK_SIZE, 2500000, CELL_SIZE))
            case "pread":
                file.pread(max(0, file.fstat() - length), 2 * length)


class LockWorkload(Workload):
    """A read or a write under a blocking fcntl lock, which is held for up to 0.4 s."""

    kind = "lock"

    def run_step(self, file, path):
        offset, length = self.random.randrange(4000), self.random.randint(1, 2000)
        is_exclusive = self.random.random() < 0.6
        file.lock("F_WRLCK" if is_exclusive else "F_RDLCK", offset, length)
        time.sleep(self.random.choice([0, 0.02, 0.1, 0.4]))
        (file.pwrite if is_exclusive else file.pread)(offset, length)
        file.lock("F_UNLCK", offset, length)

    def use_file(self, path, step_count, stop_event):
        super().use_file(path, 1 + step_count // 10, stop_event)  # Its steps are slow.


class NamespaceWorkload(Workload):
    """Creates, renames and removes a private directory.

    Each call depends on the last, so a lost or repeated change causes ENOENT or EEXIST.
    """

    kind = "namespace"

    def use_file(self, path, step_count, stop_event):
        paths = [f"directory-{path}-{self.log.allocate_id()}" for _ in range(1 + step_count // 10)]
        steps = [("mkdir", paths[0]), *(("rename", *pair) for pair in itertools.pairwise(paths))]
        for name, *entry_paths in [*steps, ("rmdir", paths[-1])]:
            function = functools.partial(self.backend.change_namespace, name, *entry_paths)
            self.log.record_call(name, function, entry_paths=entry_paths)
            stop_event.wait(self.random.expovariate(self.options.rate / 5))


WORKLOADS = [SurveyWorkload, OverlapWorkload, TruncateWorkload, StripeWorkload]
WORKLOADS += [SpanWorkload, ScanWorkload, AppendWorkload, LockWorkload, NamespaceWorkload]
WORKLOADS += [TailWorkload, SmallFileWorkload]


def get_generation():
    return int(time.time()) // GENERATION_SECONDS
