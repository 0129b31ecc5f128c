"""An exhaustive model of the suspension of sessions and the reclaim of their writes (L12, L13).

Two clients share one byte. The primary's map may lag and skip revisions, and the primary may be
replaced at any time. A fence ends the client's renewal at once: test_lease_rules.py models that.
"""

from typing import NamedTuple

import pytest
from state_search import find_violation

ACTIVE, SUSPENDING, SUSPENDED = range(3)
MAX_GENERATION = 2


class Session(NamedTuple):
    state: int = ACTIVE
    generation: int = 0
    suspensions: tuple = ()  # Pairs of a generation and whether a truncation followed it.


class Client(NamedTuple):
    generation: int = 0
    has_lease: bool = False
    is_renewed: bool = False
    is_dirty: bool = False
    refused_generation: int | None = None  # In which it accepted a byte that awaits its reclaim.
    is_superseded: bool = False  # Specification: the byte was changed after it was accepted.


class State(NamedTuple):
    sessions: tuple = (Session(), Session())
    primary_sessions: tuple = (Session(), Session())  # The primary's copy of the map.
    clients: tuple = (Client(), Client())
    last_generation: int = 0
    holders: frozenset = frozenset()  # With a lease, or without a report.
    unreported: frozenset = frozenset()
    writer: int | None = None
    stamp: int = 0
    violation: str | None = None

    def update_entry(self, field, index, **changes):
        entries = list(getattr(self, field))
        entries[index] = entries[index]._replace(**changes)
        return self._replace(**{field: tuple(entries)})

    def change_byte(self, writer, stamp):
        clients = tuple(
            client._replace(is_superseded=True)
            if index != writer and (client.is_dirty or client.refused_generation is not None)
            else client
            for index, client in enumerate(self.clients)
        )
        return self._replace(clients=clients, writer=writer, stamp=stamp)


def list_manager_steps(state, index, removed_rule):
    session, client = state.sessions[index], state.clients[index]
    if session.state != ACTIVE:
        yield f"session {index} resumes", state.update_entry("sessions", index, state=ACTIVE)
    if state.last_generation < MAX_GENERATION and session.state == ACTIVE:
        yield f"session {index} is silent", state.update_entry("sessions", index, state=SUSPENDING)
    is_fenced = state.primary_sessions[index] == session
    if (
        state.last_generation < MAX_GENERATION
        and session.state == SUSPENDING
        and (is_fenced or removed_rule == "L12.fence")
    ):
        generation = state.last_generation + 1
        suspended = state._replace(last_generation=generation).update_entry(
            "sessions",
            index,
            state=SUSPENDED,
            generation=generation,
            suspensions=(*session.suspensions, (generation, False)),
        )
        is_renewed = client.is_renewed and not is_fenced
        yield (
            f"session {index} is suspended",
            suspended.update_entry("clients", index, is_renewed=is_renewed),
        )
    if client.refused_generation is None or removed_rule == "L13.keep":
        remaining = tuple(entry for entry in session.suspensions if entry[0] > client.generation)
        yield (
            f"client {index} reports its reclaims",
            state.update_entry("sessions", index, suspensions=remaining),
        )


def list_primary_steps(state, removed_rule):
    suspended = {
        index
        for index, session in enumerate(state.sessions)
        if session.generation != state.primary_sessions[index].generation
    }
    updated = state._replace(primary_sessions=state.sessions, holders=state.holders - suspended)
    yield "primary receives the map", updated
    awaited = frozenset(
        index for index, session in enumerate(state.sessions) if session.state != SUSPENDED
    )
    yield "primary is replaced", updated._replace(holders=awaited, unreported=frozenset({0, 1}))
    if not updated.holders:
        truncated = updated.change_byte(None, 0)
        for index, session in enumerate(state.sessions):
            if session.suspensions and removed_rule != "L13.truncate":
                suspensions = (*session.suspensions[:-1], (session.generation, True))
                truncated = truncated.update_entry("sessions", index, suspensions=suspensions)
        yield "byte is truncated", truncated._replace(primary_sessions=truncated.sessions)


def reclaim_byte(state, index, removed_rule):
    client = state.clients[index]
    suspensions = [
        entry
        for entry in state.primary_sessions[index].suspensions
        if entry[0] > client.refused_generation or removed_rule == "L13.generation"
    ]
    is_overwritten = (
        bool(suspensions)
        and state.writer is not None
        and state.writer != index
        and (state.stamp >= suspensions[0][0] or removed_rule == "L13.older")
    )
    is_dropped = is_overwritten or any(is_truncated for _, is_truncated in suspensions)
    if is_dropped and not client.is_superseded:
        return state._replace(violation="an uncontested byte is dropped")
    return state._replace(holders=frozenset({index})).update_entry(
        "clients",
        index,
        refused_generation=None,
        has_lease=True,
        is_dirty=not is_dropped,
        is_superseded=client.is_superseded and not is_dropped,
    )


def flush_byte(state, index, removed_rule):
    if state.clients[index].is_superseded:
        return state._replace(violation="a byte is applied late")
    stamps = [session.generation for session in state.primary_sessions if session.suspensions]
    stamp = 0 if removed_rule == "L13.stamp" else max(stamps, default=0)
    return state.change_byte(index, stamp).update_entry("clients", index, is_dirty=False)


def list_client_steps(state, index, removed_rule):
    session, client, name = state.primary_sessions[index], state.clients[index], f"client {index}"
    has_refused_byte = client.refused_generation is not None
    is_blocked = has_refused_byte and removed_rule != "L13.gate"
    if client.has_lease and client.is_renewed and not is_blocked:
        written = state.update_entry(
            "clients", index, is_dirty=True, is_superseded=has_refused_byte
        )
        violation = None if index in state.holders else "a write has no lease"
        yield f"{name} writes", written._replace(violation=violation)
    if session.state != ACTIVE:
        return
    if session.generation > client.generation:
        resumed = state.update_entry(
            "clients",
            index,
            generation=session.generation,
            has_lease=False,
            is_dirty=False,
            refused_generation=client.generation if client.is_dirty else client.refused_generation,
        )
        yield f"{name} gives up its leases", resumed
        if removed_rule != "L12.generation":
            return
    holders = state.holders | {index} if client.has_lease else state.holders - {index}
    yield f"{name} reports", state._replace(holders=holders, unreported=state.unreported - {index})
    if index in state.unreported:
        return
    yield f"{name} is renewed", state.update_entry("clients", index, is_renewed=True)
    if client.is_dirty and index in state.holders:
        yield f"{name} flushes", flush_byte(state, index, removed_rule)
    if not client.is_dirty:
        yield f"{name} releases", state.update_entry("clients", index, has_lease=False)
    if state.holders <= {index}:
        granted = state._replace(holders=frozenset({index}))
        yield f"{name} gets the lease", granted.update_entry("clients", index, has_lease=True)
        if has_refused_byte:
            yield f"{name} reclaims", reclaim_byte(state, index, removed_rule)


def check_suspension_rules(removed_rule):
    def list_steps(state):
        yield from list_primary_steps(state, removed_rule)
        for index in range(2):
            yield from list_manager_steps(state, index, removed_rule)
            yield from list_client_steps(state, index, removed_rule)

    return find_violation(State(), list_steps, lambda state: state.violation is None)


def test_suspension_rules_are_safe():
    state_count, trace = check_suspension_rules(None)
    print(f"state_count={state_count}")
    assert trace is None


@pytest.mark.parametrize(
    "rule",
    [
        *("L12.fence", "L12.generation"),
        *("L13.stamp", "L13.older", "L13.truncate", "L13.keep", "L13.generation", "L13.gate"),
    ],
)
def test_removal_of_suspension_rule_is_detected(rule):
    _, trace = check_suspension_rules(rule)
    print(f"without {rule}: {trace}")
    assert trace is not None
