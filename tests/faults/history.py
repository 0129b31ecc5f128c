"""Parses recorder logs into calls."""

import collections
import dataclasses
import itertools
import json
import math

from payload import APPEND_ID_FLAG


@dataclasses.dataclass(slots=True, eq=False)
class Process:
    client: int
    is_final: bool
    start_time: float
    has_exited: bool = False
    successor_start_time: float = math.inf  # Of the next process of the same client.


@dataclasses.dataclass(slots=True, eq=False)
class Call:
    id: int
    name: str
    process: Process | None
    start_time: float
    end_time: float = math.inf  # Infinite if the call never returned.
    variant: str = ""  # The kind of append, batch or lock.
    batch_id: int = 0  # Shared by the writes of one batch, whose IDs ascend in request order.
    path: str = ""
    entry_paths: list | None = None  # Of mkdir, rename or rmdir.
    handle: int = 0
    offset: int = 0  # For ftruncate and fallocate, the size.
    length: int = 0
    timeout_ms: int = 0
    result: int = 0
    returned_offset: int | None = None  # Of seamfs_append.
    runs: list | None = None
    error: str = ""
    message: str = ""
    # Of a pwrite or ftruncate: when a successful call confirmed it as saved.
    saved_time: float = math.inf
    # Of a pwrite or ftruncate: it is known not to have been lost before this time.
    intact_until: float = -math.inf
    # Of a pwrite or ftruncate: it precedes the writes and truncates that start after this time.
    effect_deadline: float = -math.inf
    # Of a pwrite or ftruncate: likewise for reads.
    visibility_deadline: float = -math.inf
    # Of a pwrite: from this time until visibility_deadline, other clients' reads may miss it.
    hidden_time: float = math.inf

    @property
    def is_successful(self):
        return self.end_time < math.inf and not self.error

    @property
    def is_append(self):
        return self.name == "pwrite" and bool(self.id & APPEND_ID_FLAG)

    @property
    def label(self):
        return f"{self.name}/{self.variant}" if self.variant else self.name

    @property
    def end_offset(self):
        return self.offset + self.length

    def __str__(self):
        if self.process is None:
            return "the empty file"
        return (
            f"client {self.process.client} {self.label}({self.entry_paths or self.path}, "
            f"offset={self.offset}, length={self.length}) = "
            f"{self.error or self.result} id={self.id} "
            f"time={self.start_time:.4f}..{self.end_time:.4f}"
            + (f" saved={self.saved_time:.4f}" if self.name == "pwrite" else "")
        )


def read_events(path):
    """Yields the events of a log. A line that SIGKILL truncated has no closing brace."""
    with open(path) as log_file:
        for line in log_file:
            if line.rstrip().endswith("}"):
                yield json.loads(line)


def group_calls(calls, attribute):
    groups = collections.defaultdict(list)
    for call in calls:
        if key := getattr(call, attribute):
            groups[key].append(call)
    return groups


def mark_saved_writes(handle_calls):
    """Sets saved_time and intact_until from the later calls on the same handle."""
    saved_time, intact_until = math.inf, -math.inf
    for call in reversed(handle_calls):
        if not call.is_successful:
            continue
        if call.name in ("fsync", "close"):
            saved_time, intact_until = call.end_time, math.inf
        elif call.name in ("ftruncate", "fallocate") or call.is_append:
            call.saved_time, call.intact_until = call.end_time, math.inf
        elif call.name == "pwrite":
            call.saved_time, call.intact_until = saved_time, intact_until
            # A handle that has lost bytes rejects writes.
            intact_until = max(intact_until, call.start_time)


def parse_history(events):
    """Returns the processes and the calls. The calls of a handle are in program order."""
    processes, calls = {}, {}
    for event in events:
        fields = dict(event)
        kind, token, time = fields.pop("event"), fields.pop("process"), fields.pop("time")
        if kind == "process":
            processes[token] = Process(start_time=time, **fields)
        elif kind == "exit":
            processes[token].has_exited = True
        elif kind == "start":
            calls[event["id"]] = Call(process=processes[token], start_time=time, **fields)
        else:
            for name, value in {**fields, "end_time": time}.items():
                setattr(calls[event["id"]], name, value)
    for call in calls.values():
        if call.is_append and call.is_successful and call.result < call.length:
            call.error = "short append"
    recorders = [process for process in processes.values() if not process.is_final]
    recorders.sort(key=lambda process: (process.client, process.start_time))
    for process, successor in itertools.pairwise(recorders):
        if process.client == successor.client:
            process.successor_start_time = successor.start_time
    for handle_calls in group_calls(calls.values(), "handle").values():
        mark_saved_writes(handle_calls)
    return list(processes.values()), list(calls.values())
