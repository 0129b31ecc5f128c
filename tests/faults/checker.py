#!/usr/bin/python3
"""Checks recorder logs against P1 to P8. Exits with status 1 if there is a violation."""

import argparse
import collections
import itertools
import math
import sys

from append_check import locate_appends
from content_check import ContentCheck
from excuses import bound_effects, check_errors, check_progress
from history import group_calls, parse_history, read_events


def get_size_range(call):
    """Returns the least and the greatest file size that the result of `call` is consistent with."""
    if call.name == "fstat":
        return call.result, call.result
    end_offset = call.offset + call.result
    return end_offset if call.result else 0, end_offset if call.result < call.length else math.inf


def check_sizes(calls, tolerance):
    """P4 for fstat and pread on one file. Also rejects a size that no call can have produced."""
    sources = [call for call in calls if call.name in ("pwrite", "ftruncate", "fallocate")]
    sources.sort(key=lambda source: -source.end_offset)
    all_truncates = [source for source in sources if source.name == "ftruncate"]
    for call in calls:
        if call.name not in ("fstat", "pread") or not call.is_successful:
            continue
        least_size, greatest_size = get_size_range(call)
        start_time, end_time = call.start_time - tolerance, call.end_time + tolerance
        truncates = [truncate for truncate in all_truncates if truncate.start_time <= end_time]

        shrink_time = max(
            (each.effect_deadline for each in truncates if each.offset <= greatest_size),
            default=-math.inf,
        )
        for source in itertools.takewhile(
            lambda each, size=greatest_size: each.end_offset > size, sources
        ):
            is_own = source.process is call.process and source.intact_until > call.end_time
            # A failed append has shrunk to the bytes that it stored.
            is_accepted = source.is_successful or source.is_append
            is_required = source.saved_time < start_time or (
                is_own and is_accepted and source.end_time < call.start_time
            )
            if is_required and source.start_time > shrink_time + tolerance:
                yield "P4", f"{call}\n  implies a size below the end of: {source}"
                break

        cutoff_time = max(
            (
                each.start_time - tolerance
                for each in truncates
                if each.offset < least_size and each.saved_time < start_time
            ),
            default=-math.inf,
        )
        if least_size and not any(
            source.end_offset >= least_size
            and source.start_time <= end_time
            and source.effect_deadline >= cutoff_time
            for source in sources
        ):
            yield "P2/size", f"{call}\n  implies a size that no write or truncate produced"


def check_handle(calls):
    """P7: after fsync has reported a loss, neither fsync nor close succeeds on that handle.

    ENOSPC reports no loss: the bytes are kept, and a later success must have saved them.
    """
    failed_call = None
    for call in calls:
        if call.name in ("fsync", "close") and call.is_successful and failed_call:
            yield "P7", f"{call}\n  succeeded after: {failed_call}"
        if call.name == "fsync" and call.error and call.error != "ENOSPC":
            failed_call = call


def check_locks(calls, tolerance):
    """Conflicting locks of one file are never held at the same time.

    A successful read or write under a lock proves that its session was alive when that call began.
    """
    intervals = []
    for handle_calls in group_calls(calls, "handle").values():
        for lock, call in itertools.pairwise(handle_calls):
            is_acquired = lock.name == "lock" and lock.variant != "F_UNLCK" and lock.is_successful
            if is_acquired and call.name in ("pread", "pwrite") and call.is_successful:
                intervals.append((lock, call.start_time))
    intervals.sort(key=lambda interval: interval[0].end_time)
    for index, (holder, held_until) in enumerate(intervals):
        for lock, lock_held_until in itertools.islice(intervals, index + 1, None):
            if lock.end_time + tolerance >= held_until:
                break
            is_overlapping = lock.offset < holder.end_offset and holder.offset < lock.end_offset
            is_concurrent = holder.end_time + tolerance < lock_held_until
            if is_overlapping and is_concurrent and "F_WRLCK" in (lock.variant, holder.variant):
                yield "lock", f"{lock}\n  conflicts until {held_until:.4f} with: {holder}"


def has_complete_final_read(calls):
    covered_size, is_at_end = 0, False
    for call in calls:
        is_final_read = call.process.is_final and call.name == "pread" and call.is_successful
        if is_final_read and call.offset <= covered_size:
            covered_size = max(covered_size, call.offset + call.result)
            is_at_end |= call.result < call.length
    return is_at_end


def check_file(path, calls, tolerance):
    yield from check_locks(calls, tolerance)
    if any(call.is_successful for call in calls) and not has_complete_final_read(calls):
        yield "P1", f"the final read did not find or did not finish {path}"
        if any(call.is_append for call in calls):
            return  # The offsets of the appends are unknown, so every read would be reported.
    yield from locate_appends(calls, tolerance)
    yield from ContentCheck(calls, tolerance).find_violations()
    yield from check_sizes(calls, tolerance)


def find_violations(processes, calls, faults=(), tolerance=0.0):
    """Returns (promise, description) pairs. `tolerance` bounds the clock offset, in seconds."""
    bound_effects(calls, faults)
    violations = list(check_errors(calls, faults, tolerance))
    for path, file_calls in group_calls(calls, "path").items():
        violations += check_file(path, file_calls, tolerance)
    for handle_calls in group_calls(calls, "handle").values():
        violations += check_handle(handle_calls)
    violations += check_progress(processes, calls, faults)
    return violations


def summarize_calls(calls):
    """Returns counters that show how much a history exercised."""
    counters = collections.Counter()
    for call in calls:
        outcome = call.error or ("ok" if call.is_successful else "unfinished")
        counters[f"{call.label} {outcome}"] += 1
        if call.is_successful and call.name == "pwrite":
            counters["saved bytes" if call.saved_time < math.inf else "unsaved bytes"] += (
                call.length
            )
        elif call.is_successful and call.runs:
            counters["read bytes"] += call.result
    return dict(sorted(counters.items()))


def load_history(log_paths):
    return parse_history(itertools.chain.from_iterable(map(read_events, log_paths)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", help="all recorder logs, including the final read")
    parser.add_argument("--tolerance-ms", type=float, default=0, help="bound on clock offsets")
    parser.add_argument("--faults", help="JSON lines in the format of faults.jsonl")
    options = parser.parse_args()
    faults = list(read_events(options.faults)) if options.faults else []
    processes, calls = load_history(options.logs)
    if not any(call.saved_time < math.inf for call in calls):
        sys.exit("the logs contain no saved write")
    violations = find_violations(processes, calls, faults, options.tolerance_ms / 1000)
    for promise, description in violations[:30]:
        print(f"VIOLATION {promise}: {description}")
    print(summarize_calls(calls))
    counts = collections.Counter(promise for promise, _ in violations)
    print(f"{len(calls)} calls, {len(violations)} violations {dict(counts)}")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
