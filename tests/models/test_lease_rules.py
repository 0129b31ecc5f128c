"""Exhaustive models of the lease and session rules in docs/internals/architecture.md.

Time is discrete. Messages may be delayed without limit or lost, so every partition and every
absence of the managers is covered. Clock drift is not modelled.
"""

from typing import NamedTuple

import pytest
from state_search import find_violation

TIMEOUT, HARD_TIMEOUT = 2, 5
ACTIVE, EXPIRING, ENDED = range(3)


class Primary(NamedTuple):
    is_serving: bool = False
    renewal_time_left: int = 0
    is_client_silent: bool = False
    is_refusing: bool = False
    has_report: bool = False
    has_lease_record: bool = False
    is_file_excluded: bool = False  # The manager has said that the client lacks the file.


class LeaseState(NamedTuple):
    """One client, one byte of one file, and a group that fails over from server 0 to server 1."""

    servers: tuple = (Primary(is_serving=True, has_report=True), Primary())
    primary: int = 0
    session: int = ACTIVE
    is_fenced: bool = False
    is_declared: bool = False
    client_primary: int = 0
    is_open: bool = False
    has_lease: bool = False
    valid_time_left: int = 0
    request: tuple | None = None  # A renewal request's server and age.
    reply_age: int | None = None
    violation: str | None = None

    def update_server(self, index, **changes):
        servers = list(self.servers)
        servers[index] = servers[index]._replace(**changes)
        return self._replace(servers=tuple(servers))

    def advance_time(self):
        return self._replace(
            servers=tuple(
                server._replace(renewal_time_left=max(server.renewal_time_left - 1, 0))
                for server in self.servers
            ),
            valid_time_left=max(self.valid_time_left - 1, 0),
            request=self.request and (self.request[0], min(self.request[1] + 1, TIMEOUT)),
            reply_age=None if self.reply_age is None else min(self.reply_age + 1, TIMEOUT),
        )


def list_client_steps(state, removed_rule):
    yield "client requests a renewal", state._replace(request=(state.client_primary, 0))
    yield "client receives the map", state._replace(client_primary=state.primary)
    if state.reply_age is not None:
        age = 0 if removed_rule == "L6.send_time" else state.reply_age
        time_left = max(state.valid_time_left, TIMEOUT - age)
        yield "client is renewed", state._replace(valid_time_left=time_left, reply_age=None)
    if not state.is_open:
        opened = state._replace(is_open=True, is_declared=removed_rule != "L7.declare")
        if removed_rule != "L7.map_first":
            opened = opened._replace(client_primary=state.primary)
        yield "client opens the file", opened
    elif not state.has_lease or removed_rule == "L7.release_first":
        yield "client withdraws the file", state._replace(is_open=False, is_declared=False)
    yield "client releases the lease", state._replace(has_lease=False)


def list_manager_steps(state, removed_rule):
    yield "manager elects server 1", state._replace(primary=1)
    if state.session == ACTIVE:
        yield "session starts to expire", state._replace(session=EXPIRING)
    elif state.is_fenced or removed_rule == "L5":
        yield "session ends", state._replace(session=ENDED)
    if not state.is_declared and (state.primary == 1 or removed_rule == "L7.revision"):
        yield "manager lists no open file", state.update_server(1, is_file_excluded=True)


def list_failover_steps(state, removed_rule):
    yield "server 0 loses its backup lease", state.update_server(0, is_serving=False)
    if state.primary == 0:
        yield "server 0 regains its backup lease", state.update_server(0, is_serving=True)
    elif not any(server.is_serving for server in state.servers):  # R3.
        time_left = 0 if removed_rule == "L9.inherit" else TIMEOUT
        # The map is a log: a server elected after a fence has applied the expiry.
        is_refusing = state.servers[1].is_refusing or state.is_fenced
        yield (
            "server 1 starts to serve",
            state.update_server(
                1, is_serving=True, renewal_time_left=time_left, is_refusing=is_refusing
            ),
        )


def list_server_steps(state, index, removed_rule):
    server, name = state.servers[index], f"server {index}"
    yield f"{name} finds the client silent", state.update_server(index, is_client_silent=True)
    if state.session != ACTIVE:
        yield f"{name} applies the expiry", state.update_server(index, is_refusing=True)
        if (
            (server.is_refusing or removed_rule == "L5.refuse")
            and (server.is_serving or removed_rule == "L5.serving")
            and (server.renewal_time_left == 0 or removed_rule == "L5.renewal")
            and index == state.primary
        ):
            yield f"{name} reports the fence", state._replace(is_fenced=True)
    if server.is_refusing:
        return
    contacted = state.update_server(index, is_client_silent=False)
    can_renew = server.is_serving or removed_rule == "L6.server"
    if state.request and state.request[0] == index and can_renew:
        renewed = contacted.update_server(index, renewal_time_left=TIMEOUT)
        yield f"{name} renews", renewed._replace(request=None, reply_age=state.request[1])
    if state.client_primary != index:
        return
    yield (
        f"{name} receives the report",
        contacted.update_server(index, has_report=True, has_lease_record=state.has_lease),
    )
    if not server.is_serving or not server.has_report:
        return
    if state.is_open:
        granted = contacted.update_server(index, has_lease_record=True)
        yield f"{name} grants the lease", granted._replace(has_lease=True)
    if state.has_lease and state.session == ENDED:
        yield f"{name} applies a flush", state._replace(violation="P5")


def check_lease_rules(removed_rule):
    def list_steps(state):
        yield "time passes", state.advance_time()
        yield from list_client_steps(state, removed_rule)
        yield from list_manager_steps(state, removed_rule)
        yield from list_failover_steps(state, removed_rule)
        for index in range(state.primary + 1):
            yield from list_server_steps(state, index, removed_rule)

    def is_safe(state):
        can_use_cache = state.has_lease and (state.valid_time_left > 0 or removed_rule == "L6")
        if state.violation or (can_use_cache and state.session == ENDED):
            return False
        for server in state.servers:
            if not server.is_serving:
                continue
            # P6: a write that the client can accept now is seen by the next read.
            has_run_out = server.renewal_time_left == 0 or removed_rule == "L9"
            if server.is_client_silent and has_run_out and can_use_cache:
                return False
            # Nobody else is granted the byte, so a client that returns has lost nothing.
            is_free = not server.has_lease_record if server.has_report else server.is_file_excluded
            if is_free and state.has_lease and state.session != ENDED:
                return False
        return True

    return find_violation(LeaseState(), list_steps, is_safe)


class ExpiryState(NamedTuple):
    """The manager's timers for one client, under arbitrary changes of three links."""

    counted_silence: int = 0
    is_marked_silent: bool = False
    has_conflict_report: bool = False  # In flight to the manager.
    is_expired: bool = False
    # Specification: how long the client has reached nobody while the cluster was connected.
    isolated_time: int = 0
    was_needed: bool = False


def check_expiry_rules(removed_rule):
    def advance_time(state, reaches_manager, reaches_servers, hears_servers):
        is_relayed = reaches_servers and hears_servers and removed_rule != "L10.relay"
        is_restarted = not hears_servers and removed_rule != "L11"
        is_renewed = reaches_manager or is_relayed
        silence = 0 if is_renewed or is_restarted else state.counted_silence + 1
        is_isolated = hears_servers and not reaches_manager and not reaches_servers
        limit = TIMEOUT if removed_rule == "L10.conflict" else HARD_TIMEOUT
        return state._replace(
            counted_silence=min(silence, HARD_TIMEOUT),
            is_marked_silent=silence >= TIMEOUT or (state.is_marked_silent and not is_renewed),
            is_expired=silence >= limit and removed_rule != "L10.hard_timeout",
            isolated_time=state.isolated_time + 1 if is_isolated else 0,
        )

    def list_steps(state):
        if state.is_expired:
            return
        for mask in range(8):
            links = [bool(mask & bit) for bit in (1, 2, 4)]
            yield f"time passes with links {links}", advance_time(state, *links)
        if state.is_marked_silent:
            yield "a write conflicts", state._replace(has_conflict_report=True, was_needed=True)
        if state.has_conflict_report:
            is_expired = state.counted_silence >= TIMEOUT or removed_rule == "L10.recheck"
            yield "report arrives", state._replace(has_conflict_report=False, is_expired=is_expired)

    def is_safe(state):
        if not state.is_expired:
            return state.isolated_time <= HARD_TIMEOUT
        return state.isolated_time >= (TIMEOUT if state.was_needed else HARD_TIMEOUT)

    return find_violation(ExpiryState(), list_steps, is_safe)


RULES = {
    check_lease_rules: [
        *("L5", "L5.refuse", "L5.serving", "L5.renewal"),
        *("L6", "L6.send_time", "L6.server"),
        *("L7.declare", "L7.map_first", "L7.release_first", "L7.revision"),
        *("L9", "L9.inherit"),
    ],
    check_expiry_rules: ["L10.relay", "L10.conflict", "L10.hard_timeout", "L10.recheck", "L11"],
}


@pytest.mark.parametrize("check_rules", RULES)
def test_rules_are_safe(check_rules):
    state_count, trace = check_rules(None)
    print(f"{check_rules.__name__}: state_count={state_count}")
    assert trace is None


@pytest.mark.parametrize(
    ("check_rules", "rule"), [(check, rule) for check, rules in RULES.items() for rule in rules]
)
def test_removal_of_rule_is_detected(check_rules, rule):
    _, trace = check_rules(rule)
    print(f"without {rule}: {trace}")
    assert trace is not None
