"""The checker accepts legal histories and rejects forged ones."""

import random
import zlib

import pytest
from checker import find_violations
from history import parse_history
from payload import APPEND_ID_FLAG, encode_runs, generate_payload, list_written_ranges

FINAL_CLIENT = 3
SESSION_EXPIRY = {"client": 0, "errors": ["EIO", "killed"], "start_time": 1, "end_time": 999}
KILL = {**SESSION_EXPIRY, "errors": ["killed"]}
PARTITION = {"client": 0, "errors": ["EIO"], "start_time": 100, "delay": 8, "end_time": 112}


class ForgedHistory:
    """Sequential calls of four clients on one file, one second apart."""

    def __init__(self):
        self.events, self.time = [], 0
        self.crashed_clients = set()
        for client in range(FINAL_CLIENT + 1):
            self.add_event(client, "process", client=client, is_final=client == FINAL_CLIENT)

    def add_event(self, process, event, **fields):
        self.time += 0.5
        self.events.append({"event": event, "process": process, "time": self.time, **fields})

    def start_call(self, client, name, id_flag=0, **fields):
        call_id = len(self.events) | id_flag
        self.add_event(
            client, "start", id=call_id, name=name, path="f", handle=client + 1, **fields
        )
        return call_id

    def add_call(self, client, name, offset=0, length=0, **outcome):
        call_id = self.start_call(client, name, offset=offset, length=length)
        self.add_event(client, "end", id=call_id, **outcome)
        return call_id

    def add_write(self, client, offset=0, length=1000, is_saved=True):
        write_id = self.add_call(client, "pwrite", offset, length, result=length)
        if is_saved:
            self.add_call(client, "fsync")
        return generate_payload(write_id, offset, offset + length)

    def add_append(self, client, length=960, **outcome):
        append_id = self.start_call(client, "pwrite", APPEND_ID_FLAG, length=length)
        self.add_event(client, "end", id=append_id, **(outcome or {"result": length}))
        return generate_payload(append_id, 0, length)

    def add_read(self, client, data, offset=0, length=None, name="pread"):
        runs = encode_runs(data, offset)
        self.add_call(client, name, offset, length or len(data), result=len(data), runs=runs)

    def list_violated_promises(self, final_data, faults=(), tolerance=0):
        if final_data is not None:
            self.add_read(FINAL_CLIENT, final_data, length=len(final_data) + 1)
        for client in set(range(FINAL_CLIENT + 1)) - self.crashed_clients:
            self.add_event(client, "exit")
        violations = find_violations(*parse_history(self.events), faults, tolerance)
        return {promise for promise, _ in violations}


@pytest.fixture
def history():
    return ForgedHistory()


def test_payload_is_incompressible():
    data = generate_payload(0x9E3779B970000001, 13, 100013)
    assert len(zlib.compress(data, 9)) >= len(data) == 100000


def test_run_encoding_is_lossless():
    data = generate_payload(7, 5, 5001) + bytes(99) + b"\xa5" * 70 + generate_payload(8, 5170, 9000)
    decoded = b""
    for length, content in encode_runs(data, 5):
        offset = 5 + len(decoded)
        if isinstance(content, str):
            decoded += bytes.fromhex(content)
        else:
            decoded += generate_payload(content, offset, offset + length)
    assert decoded == data


@pytest.mark.parametrize("visible_index", [0, 1])
def test_overlapping_writes_of_a_batch_must_apply_in_order(history, visible_index):
    write_ids = [history.start_call(0, "pwrite", length=1000, batch_id=1) for _ in range(2)]
    for write_id in write_ids:
        history.add_event(0, "end", id=write_id, result=1000)
    history.add_call(0, "fsync")
    promises = history.list_violated_promises(generate_payload(write_ids[visible_index], 0, 1000))
    assert promises == (set() if visible_index == 1 else {"P1/P3/P5"})


def test_written_range_omits_a_hole_that_equals_the_payload():
    write_id = next(each for each in range(1, 9999) if generate_payload(each, 64, 65) == b"\0")
    data = bytes(33) + generate_payload(write_id, 65, 128)
    assert list(list_written_ranges(data, 32)) == [(65, 63)]


@pytest.mark.parametrize("is_forged", [False, True])
@pytest.mark.parametrize("seed", range(30))
def test_random_history_is_rejected_only_with_one_wrong_byte(history, seed, is_forged):
    generator, model = random.Random(seed), bytearray()
    for _ in range(80):
        client, offset = generator.randrange(3), generator.randrange(20000)
        length = int(2 ** generator.uniform(0, 14))
        if generator.random() < 0.1:
            history.add_call(client, "ftruncate", offset)
            model = model[:offset].ljust(offset, b"\0")
        else:
            model = model.ljust(offset, b"\0")
            model[offset : offset + length] = history.add_write(client, offset, length)
        offset = generator.randrange(20000)
        history.add_read(generator.randrange(3), bytes(model[offset:][:9000]), offset, 9000)
        history.add_call(client, "fstat", result=len(model))
    if is_forged:
        model[generator.randrange(len(model))] ^= 1 << generator.randrange(8)
    assert bool(history.list_violated_promises(bytes(model))) == is_forged


@pytest.mark.parametrize("name", ["pread", "pread_wait"])
def test_rejects_stale_bytes(history, name):
    old_data, new_data = history.add_write(0), history.add_write(1)
    history.add_read(2, old_data, name=name)
    assert "P1/P3/P5" in history.list_violated_promises(new_data)


@pytest.mark.parametrize(("name", "expected"), [("pread", {"P6"}), ("pread_wait", set())])
def test_only_pread_must_see_an_unsaved_write(history, name, expected):
    old_data, new_data = history.add_write(0), history.add_write(1, is_saved=False)
    history.add_read(2, old_data, name=name)
    history.add_call(1, "close")
    assert history.list_violated_promises(new_data) - {"P5/P6"} == expected


def test_rejects_stale_read_while_a_writer_that_crashes_later_is_alive(history):
    old_data = history.add_write(0)
    history.add_write(0, is_saved=False)
    history.add_read(1, old_data)
    history.add_write(0, is_saved=False)
    assert history.list_violated_promises(old_data) == {"P6"}


def test_rejects_zeroed_neighbour(history):
    first_data, second_data = history.add_write(0), history.add_write(1, 1000)
    final_data = first_data[:-7] + bytes(7) + second_data
    assert history.list_violated_promises(final_data) == {"P1/P3/P5"}


@pytest.mark.parametrize("kind", ["poison", "shifted", "padding"])
def test_rejects_bytes_that_nobody_wrote(history, kind):
    write_id = history.add_call(0, "pwrite", 64, 960, result=960)
    history.add_call(0, "fsync")
    final_data = {
        "poison": b"\xa5" * 64 + generate_payload(write_id, 64, 1024),
        "shifted": bytes(64) + generate_payload(write_id, 96, 1056),
        "padding": generate_payload(write_id, 0, 1024),
    }[kind]
    assert history.list_violated_promises(final_data) == {"P2/P8"}


def test_rejects_hole_from_pread_wait(history):
    data = history.add_write(0, 1000)
    history.add_read(1, bytes(1000), name="pread_wait")
    assert history.list_violated_promises(bytes(1000) + data) == {"P2/P8"}


def test_rejects_late_write_over_a_standby(history):
    late_data = history.add_write(0, is_saved=False)
    history.add_write(1)
    history.add_call(0, "fsync", error="EIO")
    assert history.list_violated_promises(late_data, [SESSION_EXPIRY]) == {"P1/P3/P5"}


def test_rejects_late_write_after_a_read_missed_it(history):
    old_data, late_data = history.add_write(1), history.add_write(0, is_saved=False)
    history.add_read(2, old_data)
    history.crashed_clients.add(0)
    assert history.list_violated_promises(late_data, [KILL]) == {"P5/P6"}


@pytest.mark.parametrize("surviving_length", [0, 500, 1000])
def test_accepts_loss_of_unsaved_bytes(history, surviving_length):
    old_data, new_data = history.add_write(1), history.add_write(0, is_saved=False)
    history.add_read(0, new_data)
    history.crashed_clients.add(0)
    final_data = new_data[:surviving_length] + old_data[surviving_length:]
    assert not history.list_violated_promises(final_data, [SESSION_EXPIRY])


@pytest.mark.parametrize("name", ["pread", "pread_wait"])
def test_rejects_loss_of_bytes_that_another_client_read(history, name):
    old_data, new_data = history.add_write(1), history.add_write(0, is_saved=False)
    history.add_read(2, new_data, name=name)
    assert history.list_violated_promises(old_data, [SESSION_EXPIRY]) == {"P5/P6"}


@pytest.mark.parametrize(
    ("indexes", "expected"), [((0, 0), set()), ((1, 1), set()), ((0, 1), {"P5/P6"})]
)
def test_concurrent_writes_have_one_order(history, indexes, expected):
    write_ids = [history.start_call(client, "pwrite", offset=0, length=99) for client in (0, 1)]
    for client, write_id in enumerate(write_ids):
        history.add_event(client, "end", id=write_id, result=99)
        history.add_call(client, "fsync")
    first_data, final_data = (generate_payload(write_ids[index], 0, 99) for index in indexes)
    history.add_read(2, first_data)
    assert history.list_violated_promises(final_data) == expected


def test_rejects_fsync_success_after_loss(history):
    old_data = history.add_write(1)
    history.add_write(0)
    assert history.list_violated_promises(old_data, [SESSION_EXPIRY]) == {"P1/P3/P5"}


@pytest.mark.parametrize("name", ["fsync", "close"])
def test_rejects_success_after_failed_fsync(history, name):
    data = history.add_write(0)
    history.add_call(0, "fsync", error="EIO")
    history.add_call(0, name)
    assert history.list_violated_promises(data, [SESSION_EXPIRY]) == {"P7"}


@pytest.mark.parametrize(("size", "expected"), [(999, {"P4"}), (1000, set()), (1001, {"P2/size"})])
def test_checks_size(history, size, expected):
    data = history.add_write(0)
    history.add_call(1, "fstat", result=size)
    assert history.list_violated_promises(data) == expected


def test_rejects_lost_tail(history):
    assert history.list_violated_promises(history.add_write(0)[:900]) == {"P1/P3/P5", "P4"}


def test_rejects_undone_truncate(history):
    data = history.add_write(0)
    history.add_call(1, "ftruncate", 500)
    assert history.list_violated_promises(data) == {"P1/P3/P5", "P2/size"}


def test_rejects_missing_final_read(history):
    history.add_write(0)
    assert history.list_violated_promises(None) == {"P1"}


@pytest.mark.parametrize(
    "fault",
    [
        {**SESSION_EXPIRY, "client": 1},
        {**SESSION_EXPIRY, "errors": ["ENOSPC"]},
        {**SESSION_EXPIRY, "start_time": 99},
    ],
)
def test_rejects_error_without_matching_fault(history, fault):
    data = history.add_write(0)
    history.add_call(0, "pread", 0, 10, error="EIO")
    assert history.list_violated_promises(data, [fault]) == {"error"}


def test_rejects_rename_of_a_lost_entry(history):
    data = history.add_write(0)
    history.add_call(0, "rename", error="ENOENT")
    assert history.list_violated_promises(data, [SESSION_EXPIRY]) == {"error"}


def test_rejects_call_that_never_returns(history):
    data = history.add_write(0)
    history.start_call(0, "fsync")
    history.crashed_clients.add(0)
    assert history.list_violated_promises(data) == {"progress"}


@pytest.mark.parametrize(("reader", "is_rejected"), [(2, False), (1, True)])
def test_clock_tolerance_applies_between_processes_only(history, reader, is_rejected):
    old_data = history.add_write(0)
    history.time += 10
    new_data = history.add_write(1)
    history.add_read(reader, old_data)
    history.time += 10
    assert bool(history.list_violated_promises(new_data, tolerance=2)) == is_rejected


def test_rejects_late_write_of_a_killed_call(history):
    write_id = history.start_call(0, "pwrite", offset=0, length=1000)
    history.crashed_clients.add(0)
    history.add_event("successor", "process", client=0, is_final=False)
    history.add_event("successor", "exit")
    history.add_write(1)
    late_data = generate_payload(write_id, 0, 1000)
    assert history.list_violated_promises(late_data, [SESSION_EXPIRY]) == {"P1/P3/P5"}


def test_kill_does_not_excuse_the_successor(history):
    data = history.add_write(0)
    history.add_event("successor", "process", client=0, is_final=False)
    assert history.list_violated_promises(data, [SESSION_EXPIRY]) == {"progress"}


@pytest.mark.parametrize(
    ("error", "start_time", "duration", "expected"),
    [
        ("ETIMEDOUT", 101, 10, set()),
        ("ETIMEDOUT", 101, 9, {"error"}),
        ("ETIMEDOUT", 95, 10, {"error"}),
        ("ETIMEDOUT", 111, 10, {"error"}),
        ("ECONNREFUSED", 101, 1, {"error"}),
        ("EIO", 101, 10, {"error"}),
    ],
)
def test_connect_may_only_time_out_within_an_outage(history, error, start_time, duration, expected):
    data = history.add_write(0)
    history.time = start_time
    call_id = history.start_call(1, "connect")
    history.time = start_time + duration
    history.add_event(1, "end", id=call_id, error=error)
    fault = {"connect_errors": ["ETIMEDOUT"], "outage": [100, 112]}
    assert history.list_violated_promises(data, [fault]) == expected


@pytest.mark.parametrize(
    ("client", "timeout_ms", "expected"),
    [(1, 500, set()), (1, 501, {"error"}), (FINAL_CLIENT, 500, {"error"})],
)
def test_rejects_early_or_final_timeout_of_pread_wait(history, client, timeout_ms, expected):
    data = history.add_write(0)
    history.add_call(client, "pread_wait", 0, 10, error="ETIMEDOUT", timeout_ms=timeout_ms)
    assert history.list_violated_promises(data) == expected


@pytest.mark.parametrize(
    "kind", ["legal", "lost", "overwritten", "interleaved", "duplicated", "reordered", "hole"]
)
def test_appends_are_whole_and_ordered(history, kind):
    first, second = history.add_append(0), history.add_append(1)
    final_data = {
        "legal": first + second,
        "lost": first,
        "overwritten": first[:320] + second,
        "interleaved": first[:320] + second + first[320:],
        "duplicated": first + first + second,
        "reordered": second + first,
        "hole": first + bytes(32) + second,
    }[kind]
    promises = history.list_violated_promises(final_data)
    assert promises == set() if kind == "legal" else "append" in promises


@pytest.mark.parametrize(("offset", "expected"), [(960, set()), (0, {"append"})])
def test_checks_returned_offset_of_append(history, offset, expected):
    data = history.add_append(0) + history.add_append(1, result=960, returned_offset=offset)
    assert history.list_violated_promises(data) == expected


@pytest.mark.parametrize(("begin", "end"), [(0, 0), (0, 320), (320, 960), (0, 960)])
def test_accepts_part_of_a_failed_append(history, begin, end):
    data = bytes(begin) + history.add_append(0, error="EIO")[begin:end] + history.add_append(1)
    assert not history.list_violated_promises(data, [SESSION_EXPIRY])


@pytest.mark.parametrize(
    ("errors", "saved_length", "expected"),
    [(["short append"], 320, set()), (["short append"], 288, {"append"}), ([], 320, {"error"})],
)
def test_short_append_needs_a_fault_and_saves_its_count(history, errors, saved_length, expected):
    data = history.add_append(0, result=320)[:saved_length]
    assert history.list_violated_promises(data, [{**SESSION_EXPIRY, "errors": errors}]) == expected


def test_append_is_saved_on_return(history):
    data = history.add_append(0)
    history.add_call(1, "fstat", result=0)
    assert history.list_violated_promises(data) == {"P4"}


@pytest.mark.parametrize(
    ("variants", "offset", "error", "expected"),
    [
        (("F_WRLCK", "F_RDLCK"), 9, "", {"lock"}),
        (("F_RDLCK", "F_RDLCK"), 9, "", set()),
        (("F_WRLCK", "F_WRLCK"), 10, "", set()),
        (("F_WRLCK", "F_WRLCK"), 9, "EIO", set()),
    ],
)
def test_locks_of_live_sessions_exclude_each_other(history, variants, offset, error, expected):
    data = history.add_write(2)
    history.add_call(0, "lock", 0, 10, variant=variants[0])
    history.add_call(1, "lock", offset, 10, variant=variants[1])
    history.add_read(1, data)
    history.add_call(0, "pread", 0, 1000, result=1000, runs=encode_runs(data, 0), error=error)
    assert history.list_violated_promises(data, [SESSION_EXPIRY]) == expected


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize(("write_time", "is_rejected"), [(115, False), (125, True)])
def test_failed_truncate_excuses_only_writes_soon_after_it(
    history, is_killed, write_time, is_rejected
):
    history.time = 109
    if is_killed:
        history.start_call(0, "ftruncate", offset=0)
        history.crashed_clients.add(0)
    else:
        history.add_call(0, "ftruncate", 0, error="EIO")
    history.time = write_time
    history.add_write(1)
    fault = {**PARTITION, "errors": ["EIO", "killed"]}
    assert bool(history.list_violated_promises(b"", [fault])) == is_rejected


def test_failed_truncate_excuses_no_byte_below_its_size(history):
    data = history.add_write(1)
    history.add_call(0, "ftruncate", 500, error="EIO")
    assert history.list_violated_promises(data[:499], [SESSION_EXPIRY]) == {"P1/P3/P5", "P4"}


@pytest.mark.parametrize(
    ("success_time", "error_time", "is_rejected"),
    [(50, 105, True), (50, 110, False), (50, 500, False), (130, 500, True)],
)
def test_expiry_excuses_no_early_error_and_none_after_a_success(
    history, success_time, error_time, is_rejected
):
    history.add_call(0, "open")
    history.time = success_time
    data = history.add_write(0)
    history.time = error_time
    history.add_call(0, "fsync", error="EIO")
    assert bool(history.list_violated_promises(data, [PARTITION])) == is_rejected


def test_expiry_excuses_no_error_after_a_successful_read(history):
    data = history.add_write(0)
    history.time = 500
    history.add_read(0, data)
    history.add_call(0, "pread", 0, 10, error="EIO")
    assert history.list_violated_promises(data, [PARTITION]) == {"error"}


def test_missing_final_read_of_appends_causes_no_further_reports(history):
    history.add_read(1, history.add_append(0))
    assert history.list_violated_promises(None) == {"P1"}


@pytest.mark.parametrize("name", ["pread", "fstat"])
def test_full_disk_excuses_no_failed_read(history, name):
    data = history.add_write(0)
    history.add_call(0, name, 0, 10, error="ENOSPC")
    fault = {**SESSION_EXPIRY, "errors": ["ENOSPC"]}
    assert history.list_violated_promises(data, [fault]) == {"error"}


@pytest.mark.parametrize(("read_time", "is_rejected"), [(50, True), (101, False)])
def test_kill_excuses_no_earlier_loss(history, read_time, is_rejected):
    old_data = history.add_write(0)
    history.add_write(0, is_saved=False)
    history.time = read_time
    history.add_read(1, old_data)
    history.time = 200
    history.crashed_clients.add(0)
    assert (
        bool(history.list_violated_promises(old_data, [{**KILL, "start_time": 100}])) == is_rejected
    )


@pytest.mark.parametrize(
    ("writer", "write_time", "reader", "read_time", "is_rejected"),
    [
        (0, 99, 1, 110, False),
        (0, 99, 1, 105, True),
        (0, 99, 1, 123, True),
        (0, 99, 0, 110, True),
        (0, 113, 1, 115, True),
        (2, 99, 1, 110, True),
    ],
)
def test_partition_hides_only_its_clients_earlier_writes_from_others(
    history, writer, write_time, reader, read_time, is_rejected
):
    old_data = history.add_write(1)
    history.time = write_time
    new_data = history.add_write(writer, is_saved=False)
    history.time = read_time
    history.add_read(reader, old_data)
    history.add_call(writer, "fsync")
    assert bool(history.list_violated_promises(new_data, [PARTITION])) == is_rejected


def test_kill_does_not_excuse_a_call_that_hung_before_it(history):
    data = history.add_write(0)
    history.start_call(0, "fsync")
    history.crashed_clients.add(0)
    assert history.list_violated_promises(data, [{**KILL, "start_time": 100}]) == {"progress"}


@pytest.mark.parametrize(("length", "is_rejected"), [(1000, True), (1001, False)])
def test_long_timeout_needs_an_unsaved_byte(history, length, is_rejected):
    data = history.add_write(0)
    call_id = history.start_call(1, "pread_wait", offset=0, length=length, timeout_ms=2000)
    history.time += 2
    history.add_event(1, "end", id=call_id, error="ETIMEDOUT")
    assert bool(history.list_violated_promises(data)) == is_rejected
