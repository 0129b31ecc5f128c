"""Finds the appends of one file in the final read, and checks their atomicity and order."""

import collections
import math

from content_check import list_runs
from payload import ZERO_ID


def find_extents(calls):
    """Maps each write ID in the final read to its maximal [begin, end) ranges, in offset order."""
    extents = collections.defaultdict(list)
    for call in calls:
        if call.process.is_final and call.name == "pread" and call.is_successful:
            for begin, end, content in list_runs(call):
                if content != ZERO_ID and extents[content] and extents[content][-1][1] == begin:
                    extents[content][-1][1] = end
                elif content != ZERO_ID:
                    extents[content].append([begin, end])
    return extents


def locate_appends(calls, tolerance):
    """Sets each append's offset, so that the other checks can treat it as a write.

    A failed append shrinks to the range in which its bytes were found. Yields the violations.
    """
    extents = find_extents(calls)
    appends = [call for call in calls if call.is_append]
    appends.sort(key=lambda append: extents[append.id])
    previous_end_offset, last_started = 0, None
    for append in appends:
        ranges = extents[append.id] or [[0, 0]]
        (begin, first_end), end = ranges[0], ranges[-1][1]
        if first_end - begin < append.result or append.returned_offset not in (None, begin):
            yield "append", f"{append}\n  is lost, split or at another offset: {ranges}"
        if end and not previous_end_offset <= begin < end <= previous_end_offset + append.length:
            yield (
                "append",
                f"{append}\n  is in {ranges}, but the file ended at {previous_end_offset}",
            )
        start_time = last_started.start_time if last_started else -math.inf
        if end and append.effect_deadline + tolerance < start_time:
            yield "append", f"{append}\n  is at a higher offset than the later: {last_started}"
        if end and append.start_time > start_time:
            last_started = append
        append.offset, append.length = begin, end - begin
        previous_end_offset = max(previous_end_offset, end)
