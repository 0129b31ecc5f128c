"""An exhaustive model of the lookup lease (L15 in docs/internals/architecture.md).

One reader prefetches one byte, which it and another client may write, from a group that fails
over once. Time is discrete. Messages may be delayed without limit, reordered or lost. A truncation
is a write. test_lease_rules.py covers the renewals, so a session that ends here has none left.
"""

from typing import NamedTuple

import pytest
from state_search import find_violation

DURATION, MAX_AGE = 2, 4
IDLE, QUEUED, LEASED = range(3)
SENT, WAITING, ANSWERED, CACHED = range(4)


class Lookup(NamedTuple):
    stage: int
    server: int
    age: int = 0  # Since the reader sent it.
    wait_time: int = 0  # At the server.
    end_age: int = 0
    is_stale: bool = False


class State(NamedTuple):
    lookup: Lookup | None = None
    reader_primary: int = 0
    has_unsaved_write: bool = False
    has_renewal: bool = True
    primary: int = 0
    is_in_grace_period: bool = False
    lease_time_left: int = 0
    # Messages in flight. True if the serial number is that of the server's newest lease.
    revoke: bool | None = None
    release: bool | None = None
    writer: int = IDLE

    def update_lookup(self, **changes):
        return self._replace(lookup=self.lookup._replace(**changes))

    def advance_time(self):
        state = self._replace(lease_time_left=max(self.lease_time_left - 1, 0))
        if not self.lookup:
            return state
        wait_time = self.lookup.wait_time + (self.lookup.stage == WAITING)
        return state.update_lookup(
            age=min(self.lookup.age + 1, MAX_AGE), wait_time=min(wait_time, MAX_AGE - DURATION)
        )

    def change_byte(self):
        is_answered = self.lookup and self.lookup.stage >= ANSWERED
        return self.update_lookup(is_stale=True) if is_answered else self


def list_reader_steps(state, removed_rule):
    def drop_lookup(rule):
        return state if removed_rule == rule else state._replace(lookup=None)

    lookup = state.lookup
    if not state.has_unsaved_write or removed_rule == "L15.unsaved":
        yield "reader sends a lookup", state._replace(lookup=Lookup(SENT, state.reader_primary))
    if lookup and lookup.stage == ANSWERED:
        start_age = lookup.age if removed_rule == "L15.send_time" else lookup.wait_time
        end_age = MAX_AGE + 1 if removed_rule == "L15.expiry" else start_age + DURATION
        yield "reader gets the reply", state.update_lookup(stage=CACHED, end_age=end_age)
    if state.revoke is not None:
        yield "reader releases", drop_lookup("L15.drop")._replace(revoke=None, release=state.revoke)
    if state.reader_primary != state.primary:
        reported = drop_lookup("L15.route")._replace(is_in_grace_period=False)
        yield "reader reports", reported._replace(reader_primary=state.primary)
    if state.has_unsaved_write:
        yield "reader saves", state.change_byte()._replace(has_unsaved_write=False)
    elif state.writer == IDLE:
        yield "reader writes", drop_lookup("L15.drop_written")._replace(has_unsaved_write=True)
    yield "reader's session ends", state._replace(has_renewal=False, is_in_grace_period=False)


def list_server_steps(state, removed_rule):
    lookup = state.lookup
    stage = lookup.stage if lookup and lookup.server == state.primary else None
    if stage == SENT:
        yield "lookup arrives", state.update_lookup(stage=WAITING)
    is_known = not state.is_in_grace_period or removed_rule == "L15.grace"
    if stage == WAITING and is_known and (state.writer == IDLE or removed_rule == "L15.unheld"):
        yield (
            "server answers",
            state.update_lookup(stage=ANSWERED)._replace(
                lease_time_left=DURATION,
                revoke=state.revoke and False,
                release=state.release and False,
            ),
        )
    if state.release is not None:
        is_current = state.release or removed_rule == "L15.serial"
        time_left = 0 if is_current else state.lease_time_left
        yield "release arrives", state._replace(release=None, lease_time_left=time_left)
    if state.writer == QUEUED and state.lease_time_left > 0:
        yield "server revokes", state._replace(revoke=True)
    is_free = state.lease_time_left == 0 or removed_rule == "L15.wait"
    if state.writer == QUEUED and is_known and is_free:
        yield "server grants the write lease", state._replace(writer=LEASED)
    if state.primary == 0:
        replaced = state._replace(primary=1, is_in_grace_period=True, lease_time_left=0)
        yield "server 1 takes over", replaced._replace(revoke=None, release=None)


def check_rules(removed_rule):
    def list_steps(state):
        yield "time passes", state.advance_time()
        yield from list_reader_steps(state, removed_rule)
        yield from list_server_steps(state, removed_rule)
        if state.writer == IDLE:
            yield "writer asks for a lease", state._replace(writer=QUEUED)
        elif state.writer == LEASED:
            yield "writer writes", state.change_byte()
            yield "writer saves and releases", state._replace(writer=IDLE)

    def is_safe(state):
        lookup = state.lookup
        is_usable = lookup and lookup.stage == CACHED and lookup.age < lookup.end_age
        return not (is_usable and lookup.is_stale and (state.has_renewal or removed_rule == "L6"))

    return find_violation(State(), list_steps, is_safe)


RULES = [
    *("L15.unheld", "L15.wait", "L15.serial", "L15.grace", "L15.route", "L6"),
    *("L15.send_time", "L15.expiry", "L15.drop", "L15.drop_written", "L15.unsaved"),
]


def test_rules_are_safe():
    state_count, trace = check_rules(None)
    print(f"state_count={state_count}")
    assert trace is None


@pytest.mark.parametrize("rule", RULES)
def test_removal_of_rule_is_detected(rule):
    _, trace = check_rules(rule)
    print(f"without {rule}: {trace}")
    assert trace is not None
