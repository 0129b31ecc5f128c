"""Checks every byte that the reads of one file returned (P1, P2, P3, P5, P6, P8).

A byte must come from a *source* (a write, a truncate or the empty file) that covers its offset,
started before the read ended, and is not obsolete. A *cutoff* makes the sources obsolete that ended
before its time. Completed writes, truncates and reads establish cutoffs.
"""

import bisect
import collections
import itertools
import math
from typing import NamedTuple

from history import Call
from payload import ZERO_ID, generate_payload

MAXIMUM_OFFSET = 1 << 62
BUCKET_SIZE = 16384
EMPTY_FILE = Call(ZERO_ID, "ftruncate", None, -math.inf, -math.inf)


class Run(NamedTuple):
    """Bytes [begin, end) of a read. `content` is a write ID or the bytes themselves."""

    begin: int
    end: int
    content: int | bytes

    def get_bytes(self, begin, end):
        if isinstance(self.content, bytes):
            return self.content[begin - self.begin : end - self.begin]
        return generate_payload(self.content, begin, end)


class Cutoff(NamedTuple):
    time: float
    call: Call
    observed_run: Run | None = None  # If `call` is a read: its bytes, which stay valid.


NO_CUTOFF = Cutoff(-math.inf, EMPTY_FILE)


class CutoffMap:
    """The latest cutoff for each file offset."""

    def __init__(self):
        self._offsets = [0, MAXIMUM_OFFSET]
        self._cutoffs = [NO_CUTOFF, NO_CUTOFF]

    def list_pieces(self, begin, end):
        index = bisect.bisect_right(self._offsets, begin) - 1
        while begin < end:
            piece_end = min(end, self._offsets[index + 1])
            yield begin, piece_end, self._cutoffs[index]
            begin, index = piece_end, index + 1

    def raise_cutoff(self, begin, end, cutoff):
        offsets, cutoffs = [], []
        for piece_begin, _, old_cutoff in self.list_pieces(begin, end):
            new_cutoff = cutoff if cutoff.time >= old_cutoff.time else old_cutoff
            if not cutoffs or cutoffs[-1] is not new_cutoff:
                offsets.append(piece_begin)
                cutoffs.append(new_cutoff)
        first = bisect.bisect_left(self._offsets, begin)
        last = bisect.bisect_right(self._offsets, end)
        self._cutoffs[first:last] = [*cutoffs, self._cutoffs[last - 1]]
        self._offsets[first:last] = [*offsets, end]


def get_source_range(source):
    return source.offset, source.end_offset if source.name == "pwrite" else MAXIMUM_OFFSET


def get_visibility_deadline(source):
    return source.visibility_deadline


def list_buckets(begin, end):
    return range(begin // BUCKET_SIZE, (end - 1) // BUCKET_SIZE + 1)


def list_runs(read):
    """Yields the runs of `read`. Bytes beyond the end of the file count as a hole."""
    offset = read.offset
    for length, content in read.runs:
        is_literal = isinstance(content, str)
        yield Run(offset, offset + length, bytes.fromhex(content) if is_literal else content)
        offset += length
    if offset < read.end_offset:
        yield Run(offset, read.end_offset, ZERO_ID)


class ContentCheck:
    def __init__(self, calls, tolerance):
        self._calls, self._tolerance = calls, tolerance
        self._writes = {call.id: call for call in calls if call.name == "pwrite"}
        self._truncates = [EMPTY_FILE, *(call for call in calls if call.name == "ftruncate")]
        self._buckets = collections.defaultdict(list)
        for write in sorted(self._writes.values(), key=get_visibility_deadline):
            for bucket in list_buckets(write.offset, write.end_offset):
                self._buckets[bucket].append(write)
        self._saved = CutoffMap()
        self._returned = CutoffMap()
        self._observed = CutoffMap()
        self._returned_by_process = collections.defaultdict(CutoffMap)
        self._unsaved_writes = []
        self._violations = []

    def find_violations(self):
        """Replays the calls in time order. Returns (promise, description) pairs."""
        steps = []
        for call in self._calls:
            if not call.is_successful or call.name == "fallocate":
                continue
            visible_time = call.end_time + self._tolerance
            if call.name in ("pread", "pread_wait"):
                steps.append((call.start_time, self._check_read, call))
                steps.append((visible_time, self._add_observation, call))
            elif call.saved_time < math.inf:
                own_map = self._returned_by_process[call.process]
                saved_time = call.saved_time + self._tolerance
                steps.append((call.end_time, self._add_source, call, own_map))
                if call.hidden_time < math.inf:
                    steps.append((visible_time, self._unsaved_writes.append, call))
                else:
                    steps.append((visible_time, self._add_source, call, self._returned))
                steps.append((saved_time, self._add_source, call, self._saved))
            elif call.name == "pwrite":
                steps.append((visible_time, self._unsaved_writes.append, call))
        for _, function, *arguments in sorted(steps, key=lambda step: step[0]):
            function(*arguments)
        return self._violations

    def _add_source(self, source, cutoff_map):
        cutoff_map.raise_cutoff(*get_source_range(source), Cutoff(source.start_time, source))

    def _add_observation(self, read):
        """Bytes that came from the servers are saved, and what they replaced never returns."""
        for run in list_runs(read):
            if read.name == "pread_wait":
                if write := self._writes.get(run.content):
                    self._observed.raise_cutoff(*run[:2], Cutoff(write.start_time, read, run))
            elif not self._may_be_dirty(read, run):
                self._observed.raise_cutoff(*run[:2], Cutoff(read.start_time, read, run))

    def _may_be_dirty(self, read, run):
        if run.content == ZERO_ID:
            return False
        if write := self._writes.get(run.content):
            writes = [write]
        else:
            writes = self._list_writes(run.begin, run.end, -math.inf)
        return any(
            write.process.client == read.process.client
            and write.start_time <= read.end_time
            and write.saved_time >= read.start_time
            for write in writes
        )

    def _list_writes(self, begin, end, cutoff_time):
        for bucket in list_buckets(begin, end):
            writes = self._buckets.get(bucket, [])
            first = bisect.bisect_left(
                writes, cutoff_time - self._tolerance, key=get_visibility_deadline
            )
            for index in range(first, len(writes)):
                if writes[index].offset < end and begin < writes[index].end_offset:
                    yield writes[index]

    def _list_constraints(self, read, run):
        """Yields (promise, begin, end, cutoff) for the bytes of `run`."""
        is_coherent = read.name == "pread"
        cutoff_maps = [("P1/P3/P5", self._saved)]
        if is_coherent:
            cutoff_maps += [("P6", self._returned), ("P6", self._returned_by_process[read.process])]
        for promise, cutoff_map in [*cutoff_maps, ("P5/P6", self._observed)]:
            for begin, end, cutoff in cutoff_map.list_pieces(run.begin, run.end):
                if cutoff is not NO_CUTOFF or cutoff_map is self._saved:
                    yield promise, begin, end, cutoff
        for write in self._unsaved_writes if is_coherent else ():
            begin, end = max(run.begin, write.offset), min(run.end, write.end_offset)
            if begin < end and self._must_see_write(read, write):
                yield "P6", begin, end, Cutoff(write.start_time, write)

    def _must_see_write(self, read, write):
        end_time = read.end_time + self._tolerance
        may_be_hidden = (
            read.process is not write.process
            and write.hidden_time <= end_time
            and read.start_time - self._tolerance <= write.visibility_deadline
        )
        return end_time < write.intact_until and not may_be_hidden

    def _check_read(self, read):
        for run in list_runs(read):
            for promise, begin, end, cutoff in self._list_constraints(read, run):
                offset = self._find_invalid_offset(read, run, begin, end, cutoff)
                if offset is None:
                    continue
                origin = self._writes.get(run.content) or run.get_bytes(offset, end)[:32].hex()
                description = f"{read}\n  has in [{offset}, {end}): {origin}"
                if self._find_invalid_offset(read, run, begin, end, NO_CUTOFF) is None:
                    description += f"\n  which is obsolete after: {cutoff.call}"
                else:
                    promise = "P2/P8"
                    description += "\n  which no call had written there"
                self._violations.append((promise, description))
                return

    def _is_before(self, first_call, first_time, second_call, second_time):
        is_same_clock = first_call.process is second_call.process
        return first_time + (0 if is_same_clock else self._tolerance) < second_time

    def _is_valid_source(self, source, read, cutoff):
        if source.name == "ftruncate" and read.name == "pread_wait":
            return False
        is_same_batch = source.batch_id and source.batch_id == cutoff.call.batch_id
        if is_same_batch and source.id < cutoff.call.id:
            return False
        is_other_reader = cutoff.call.name == "pread" and cutoff.call.process is not source.process
        deadline = source.visibility_deadline if is_other_reader else source.effect_deadline
        return not (
            self._is_before(read, read.end_time, source, source.start_time)
            or self._is_before(source, deadline, *self._get_clock(cutoff))
        )

    def _get_clock(self, cutoff):
        """Returns the call whose clock measured cutoff.time, and that time."""
        if cutoff.call.name == "pread_wait":
            return self._writes[cutoff.observed_run.content], cutoff.time
        return cutoff.call, cutoff.time

    def _find_invalid_offset(self, read, run, begin, end, cutoff):
        """Returns the first offset in [begin, end) whose byte has no valid source, or None."""
        if (
            cutoff.observed_run
            and cutoff.observed_run.content == run.content
            and (isinstance(run.content, int) or cutoff.observed_run == run)
        ):
            return None
        if run.content == ZERO_ID:
            for truncate in self._truncates:
                if truncate.offset < end and self._is_valid_source(truncate, read, cutoff):
                    end = truncate.offset
                    if end <= begin:
                        return None
        elif write := self._writes.get(run.content):
            is_covered = write.offset <= begin and end <= write.end_offset
            if is_covered and self._is_valid_source(write, read, cutoff):
                return None
        # Literal bytes have no ID, and a short write can equal the bytes that it replaced.
        for slice_begin in range(begin, end, 256):
            offsets = set(range(slice_begin, min(end, slice_begin + 256)))
            for source_run in self._list_valid_runs(read, slice_begin, max(offsets) + 1, cutoff):
                offsets -= list_equal_offsets(run, source_run, min(offsets), max(offsets) + 1)
                if not offsets:
                    break
            else:
                return min(offsets)
        return None

    def _list_valid_runs(self, read, begin, end, cutoff):
        if cutoff.observed_run:
            yield cutoff.observed_run
        likely_writes = [cutoff.call] if cutoff.call.name == "pwrite" else []
        for write in itertools.chain(likely_writes, self._list_writes(begin, end, cutoff.time)):
            if self._is_valid_source(write, read, cutoff):
                yield Run(write.offset, write.end_offset, write.id)
        for truncate in self._truncates:
            if self._is_valid_source(truncate, read, cutoff):
                yield Run(truncate.offset, MAXIMUM_OFFSET, ZERO_ID)


def list_equal_offsets(first_run, second_run, begin, end):
    begin, end = max(begin, second_run.begin), min(end, second_run.end)
    if begin >= end:
        return set()
    first_bytes, second_bytes = first_run.get_bytes(begin, end), second_run.get_bytes(begin, end)
    if first_bytes == second_bytes:
        return set(range(begin, end))
    pairs = zip(first_bytes, second_bytes, strict=True)
    return {offset for offset, (first, second) in enumerate(pairs, begin) if first == second}
