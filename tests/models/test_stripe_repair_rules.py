"""Exhaustive model of rules S2 and S4 in docs/internals/architecture.md, for one stripe.

A writer, the current coordinator and the previous one run concurrently. Members learn epochs late.
Disks are replaced, members are drained and coordinators change at any time, also during a repair.
At most `parity_count` disks are replaced between two repairs that the manager has recorded.
"""

from typing import NamedTuple

import pytest
from state_search import find_violation

DATA_COUNT = 2
EMPTY = -1


class Bounds(NamedTuple):
    parity_count: int
    max_epoch: int
    has_writer: bool  # Otherwise the stripe begins committed, with a duplicate from a resend.
    has_drain: bool


class State(NamedTuple):
    disks: tuple  # The index of each member's fragment.
    seals: tuple  # The epoch that each member knows.
    acknowledgements: tuple | None  # The writer's holder of each fragment. None once committed.
    writer_epoch: int = 0
    epoch: int = 0
    is_repaired: bool = True
    replaced_count: int = 0
    leaving_member: int | None = None
    # What the current and the previous coordinator know of the first members' disks.
    listings: tuple = (None, None)


def replace_item(values, index, value):
    return values[:index] + (value,) + values[index + 1 :]


def count_fragments(disks, omitted_member=None):
    return len({index for member, index in enumerate(disks) if member != omitted_member} - {EMPTY})


class RepairModel:
    def __init__(self, bounds, removed_rule):
        self.bounds = bounds
        self.removed_rule = removed_rule
        self.width = DATA_COUNT + bounds.parity_count
        self.members = range(self.width + 1)

    def check_safety(self):
        seals = (0,) * len(self.members)
        if self.bounds.has_writer:
            initial_state = State((EMPTY,) * len(self.members), seals, ())
        else:
            initial_state = State((*range(self.width), 0), seals, None)
        return find_violation(initial_state, self.list_steps, self.is_safe)

    def is_safe(self, state):
        if state.acknowledgements is not None:
            return True
        if state.is_repaired:
            return count_fragments(state.disks, state.leaving_member) == self.width
        return count_fragments(state.disks) >= DATA_COUNT

    def list_steps(self, state):
        if state.acknowledgements is not None:
            yield from self.list_writer_steps(state)
        if state.epoch < self.bounds.max_epoch:
            yield from self.list_faults(state)
        for age, listing in enumerate(state.listings):
            if listing is not None:
                yield from self.list_coordinator_steps(state, age)

    def list_writer_steps(self, state):
        index = len(state.acknowledgements)
        if index >= self.width - (self.removed_rule == "S2.all_fragments"):
            yield "commit", state._replace(acknowledgements=None, writer_epoch=0)
        if state.writer_epoch < state.epoch and (index == 0 or self.removed_rule == "S2.one_epoch"):
            yield "writer learns the epoch", state._replace(writer_epoch=state.epoch)
        for member in (index, self.width) if index < self.width else ():
            is_sealed = state.seals[member] > state.writer_epoch or (
                member == state.leaving_member and state.writer_epoch > 0
            )
            if is_sealed and self.removed_rule != "S4.seal":
                continue
            if member in state.acknowledgements and self.removed_rule != "S2.distinct":
                continue
            if state.disks[member] != EMPTY and member not in state.acknowledgements:
                continue
            seal = max(state.seals[member], state.writer_epoch)
            successor = state._replace(
                disks=replace_item(state.disks, member, index),
                seals=replace_item(state.seals, member, seal),
                acknowledgements=(*state.acknowledgements, member),
            )
            yield f"put {index} on {member}", successor

    def list_faults(self, state):
        epoch = state.epoch + 1
        successor = state._replace(epoch=epoch, is_repaired=False, listings=((), state.listings[0]))
        yield "change the coordinator", successor
        for member in self.members:
            if state.replaced_count < self.bounds.parity_count:
                replaced = successor._replace(
                    disks=replace_item(state.disks, member, EMPTY),
                    seals=replace_item(state.seals, member, epoch),
                    replaced_count=state.replaced_count + 1,
                )
                yield f"replace disk {member}", replaced
            if self.bounds.has_drain and state.leaving_member is None:
                yield f"drain {member}", successor._replace(leaving_member=member)

    def list_coordinator_steps(self, state, age):
        epoch, listing = state.epoch - age, state.listings[age]

        def set_fragment(member, index):
            return state._replace(
                disks=replace_item(state.disks, member, index),
                seals=replace_item(state.seals, member, max(state.seals[member], epoch)),
                listings=replace_item(state.listings, age, replace_item(listing, member, index)),
            )

        if len(listing) < len(self.members):
            member = len(listing)
            if state.seals[member] <= epoch:
                yield f"list {member} at {epoch}", set_fragment(member, state.disks[member])
            return
        is_sealed = state.acknowledgements is None or state.writer_epoch < epoch
        is_decodable = count_fragments(listing) >= DATA_COUNT
        kept = [index for member, index in enumerate(listing) if member != state.leaving_member]
        missing = set(range(self.width)) - set(kept) if is_sealed and is_decodable else set()
        for member, index in enumerate(listing):
            if state.seals[member] != epoch and self.removed_rule != "S4.fence":
                continue
            is_leaving = member == state.leaving_member
            if index != EMPTY:
                has_copy = kept.count(index) > (0 if is_leaving else 1)
                if has_copy or (is_leaving and self.removed_rule == "S4.keep"):
                    yield f"delete on {member} at {epoch}", set_fragment(member, EMPTY)
            elif missing and not is_leaving and state.disks[member] == EMPTY:
                if count_fragments(state.disks) >= DATA_COUNT:
                    yield f"rebuild on {member} at {epoch}", set_fragment(member, min(missing))
        is_accepted = age == 0 or self.removed_rule == "S4.report_epoch"
        if is_accepted and (not missing or self.removed_rule == "S4.complete"):
            yield f"report at {epoch}", state._replace(is_repaired=True, replaced_count=0)


WRITER_BOUNDS = Bounds(parity_count=1, max_epoch=2, has_writer=True, has_drain=True)
COORDINATOR_BOUNDS = Bounds(parity_count=1, max_epoch=3, has_writer=False, has_drain=True)
DOUBLE_LOSS_BOUNDS = Bounds(parity_count=2, max_epoch=3, has_writer=True, has_drain=False)
RULES = {
    "S2.all_fragments": WRITER_BOUNDS,
    "S2.one_epoch": WRITER_BOUNDS,
    "S2.distinct": WRITER_BOUNDS,
    "S4.seal": WRITER_BOUNDS,
    "S4.fence": COORDINATOR_BOUNDS,
    "S4.keep": COORDINATOR_BOUNDS,
    "S4.report_epoch": COORDINATOR_BOUNDS,
    "S4.complete": COORDINATOR_BOUNDS,
}


@pytest.mark.parametrize("bounds", [WRITER_BOUNDS, COORDINATOR_BOUNDS, DOUBLE_LOSS_BOUNDS])
def test_rules_are_safe(bounds):
    state_count, trace = RepairModel(bounds, None).check_safety()
    print(f"{bounds}: state_count={state_count}")
    assert trace is None


@pytest.mark.parametrize("rule", RULES)
def test_removal_of_rule_is_detected(rule):
    _, trace = RepairModel(RULES[rule], rule).check_safety()
    print(f"without {rule}: {trace}")
    assert trace is not None
