"""What the checker accepts because of a fault, with its bounds (docs/internals/fault-tests.md)."""

import math

from history import group_calls

# The effects of a fault end at most this long after the fault does.
FAULT_GRACE_SECONDS = 10
# The longest duration of a call, not counting the time in which a fault is active.
MAX_CALL_SECONDS = 90
# A longer timeout of pread_wait may only expire during a fault, or on bytes that are not saved.
MAX_SHORT_TIMEOUT_MS = 1000
# For each error of connect: its documented timeout, and how long after an outage of the managers
# the call may end. They listen within 1 s, and serve after an etcd cold start (3 s), an election
# (1.5 s) and the revision check (2 s).
CONNECT_ERROR_SECONDS = {"ECONNREFUSED": (1, 1), "ETIMEDOUT": (10, 6.5)}
CONNECT_LATENCY_SECONDS = 1  # A connect that starts earlier before an outage must succeed.
READ_CALLS = ("pread", "pread_wait", "fstat")


def get_effect_interval(fault):
    """Returns the times between which `fault` can cause errors and lose or hide unsaved bytes."""
    return fault["start_time"] + fault.get("delay", 0), fault["end_time"] + FAULT_GRACE_SECONDS


def list_faults(faults, client, errors):
    return [
        fault
        for fault in faults
        if set(errors) & set(fault.get("errors", ())) and fault.get("client", client) == client
    ]


def find_kill(process, faults):
    for fault in list_faults(faults, process.client, ["killed"]):
        is_during_process = process.start_time < fault["start_time"] < process.successor_start_time
        if is_during_process and not process.is_final and not process.has_exited:
            return fault
    return None


def get_last_time(call, faults):
    """Returns the time by which `call` had returned or its process was dead."""
    kill = find_kill(call.process, faults) if call.end_time == math.inf else None
    kill_time = kill["end_time"] if kill else math.inf
    return min(call.end_time, call.process.successor_start_time, kill_time)


def list_fault_intervals(faults):
    return sorted((each["start_time"], each["end_time"]) for each in faults if "end_time" in each)


def bound_truncate(truncate, faults):
    """The manager completes a truncate whose caller failed, unless a current fault delays it."""
    time = get_last_time(truncate, faults)
    truncate.effect_deadline = truncate.visibility_deadline = time
    if not truncate.is_successful:
        end_times = [
            end
            for start, end in list_fault_intervals(faults)
            if start <= time + FAULT_GRACE_SECONDS
        ]
        deadline = max([time, *end_times]) + FAULT_GRACE_SECONDS
        truncate.effect_deadline = truncate.visibility_deadline = deadline


def bound_write(write, faults):
    write.effect_deadline = write.visibility_deadline = get_last_time(write, faults)
    kill = find_kill(write.process, faults)
    loss_time = kill["start_time"] if kill else math.inf
    for fault in list_faults(faults, write.process.client, ["EIO"]):
        start_time, end_time = get_effect_interval(fault)
        if write.start_time <= end_time:
            loss_time = min(loss_time, start_time)
        # L9: readers do not wait for the unsaved bytes of a client that has lost contact.
        is_hidden = write.start_time <= fault["end_time"] and start_time < write.saved_time
        if "EIO" in fault["errors"] and is_hidden and write.hidden_time == math.inf:
            write.hidden_time = start_time
            write.visibility_deadline = max(write.effect_deadline, min(end_time, write.saved_time))
    write.intact_until = max(write.intact_until, loss_time)


def bound_effects(calls, faults):
    """Sets the times within which each write and truncate takes effect, is hidden or is lost."""
    error_faults = sorted((each for each in faults if each.get("errors")), key=get_effect_interval)
    for call in calls:
        if call.name in ("ftruncate", "fallocate"):
            bound_truncate(call, faults)
        elif call.name == "pwrite":
            bound_write(call, error_faults)


def get_recovery_end_time(call, end_time, faults):
    """A slow machine exceeds `end_time`, which `seamfs status` must confirm for a timeout."""
    service_times = [
        kill["service_time"] + CONNECT_LATENCY_SECONDS
        for kill in list_faults(faults, call.process.client, ["killed"])
        if call.error == "ETIMEDOUT" and "service_time" in kill and kill["start_time"] <= end_time
    ]
    return max([end_time, *service_times])


def is_connect_error_excused(call, faults, tolerance):
    """The call waited for its whole timeout, and an outage of the managers covers all of it."""
    timeout, recovery_time = CONNECT_ERROR_SECONDS.get(call.error, (math.inf, 0))
    return call.end_time - call.start_time >= timeout and any(
        call.error in fault.get("connect_errors", ())
        and fault["outage"][0] - CONNECT_LATENCY_SECONDS - tolerance <= call.start_time
        and call.end_time - tolerance
        <= get_recovery_end_time(call, fault["outage"][1] + recovery_time, faults)
        for fault in faults
    )


def is_range_saved(read, file_calls, tolerance):
    """True if writes that were saved before `read`, and after the last truncate, cover it."""
    truncate_time = max(
        (
            call.effect_deadline
            for call in file_calls
            if call.name == "ftruncate" and call.start_time <= read.end_time + tolerance
        ),
        default=-math.inf,
    )
    offset = read.offset
    for write in sorted(file_calls, key=lambda call: call.offset):
        is_saved = write.name == "pwrite" and write.saved_time + tolerance < read.start_time
        if is_saved and write.start_time > truncate_time + tolerance and write.offset <= offset:
            offset = max(offset, write.end_offset)
    return offset >= read.end_offset


def is_timeout_excused(read, file_calls, faults, tolerance):
    if read.end_time - read.start_time < read.timeout_ms / 1000:
        return False
    return (
        read.timeout_ms <= MAX_SHORT_TIMEOUT_MS
        or not is_range_saved(read, file_calls, tolerance)
        or any(
            start <= read.end_time and read.start_time <= end + FAULT_GRACE_SECONDS
            for start, end in list_fault_intervals(faults)
        )
    )


def is_error_excused(call, handle_calls, faults, tolerance):
    """A fault took effect between the last call that proves the handle intact and this one."""
    if call.error == "ENOSPC" and call.name in READ_CALLS:
        return False
    # A handle that has lost bytes rejects these calls (P7), and without its session reads too.
    proof_names = ["open", "pwrite", "fsync"] + (["pread"] if call.error == "EIO" else [])
    proof_times = [
        each.start_time
        for each in handle_calls
        if each.is_successful and each.name in proof_names and each.end_time <= call.start_time
    ]
    proof_time = max(proof_times, default=call.start_time)
    intervals = map(get_effect_interval, list_faults(faults, call.process.client, [call.error]))
    return any(
        start_time <= call.end_time + tolerance and proof_time <= end_time
        for start_time, end_time in intervals
    )


def check_errors(calls, faults, tolerance):
    calls_by_handle, calls_by_path = group_calls(calls, "handle"), group_calls(calls, "path")
    for call in calls:
        is_complete = call.name in ("pwrite", "pread_wait")
        if call.is_successful and (
            call.result != call.length if is_complete else call.length and call.result > call.length
        ):
            yield "error", f"{call}\n  returned the wrong byte count"
        if not call.error:
            continue
        if call.name == "connect":
            is_excused = is_connect_error_excused(call, faults, tolerance)
        elif (call.name, call.error) == ("pread_wait", "ETIMEDOUT"):
            is_excused = is_timeout_excused(call, calls_by_path[call.path], faults, tolerance)
        else:
            is_excused = is_error_excused(call, calls_by_handle[call.handle], faults, tolerance)
        if call.process.is_final or not is_excused:
            yield "error", f"{call}\n  has no excusing fault: {call.message}"


def get_fault_free_seconds(start_time, end_time, faults):
    seconds = 0
    for fault_start_time, fault_end_time in list_fault_intervals(faults):
        seconds += max(0, min(end_time, fault_start_time) - start_time)
        start_time = max(start_time, fault_end_time)
    return seconds + max(0, end_time - start_time)


def check_progress(processes, calls, faults):
    """Only killed recorders lack an exit, and a kill does not excuse a call that hung before it."""
    for process in processes:
        if not process.has_exited and not find_kill(process, faults):
            pending = [c for c in calls if c.process is process and c.end_time == math.inf]
            yield "progress", f"{process} did not exit. Pending: {'; '.join(map(str, pending))}"
    for call in calls:
        end_time = get_last_time(call, faults)
        if (
            end_time - call.start_time > MAX_CALL_SECONDS
            and get_fault_free_seconds(call.start_time, end_time, faults) > MAX_CALL_SECONDS
        ):
            yield "progress", f"{call}\n  waited for more than {MAX_CALL_SECONDS} s without a fault"
