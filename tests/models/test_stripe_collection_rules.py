"""Exhaustive check of collection (S5) and of the cleaner (S6).

A file has one extent in each of its groups. A writer's stripe has all of them, and the cleaner's
stripe has copies. A flush or a replacement may arrive at any time and repeatedly. A failover keeps
any prefix of the uncommitted entries, and forgets which stripes are closed.
"""

from typing import NamedTuple

import pytest
from state_search import find_violation

# The values of an extent. The two stripes have the same bytes.
HOLE, WRITTEN, CLEANED, OVERWRITTEN = "hole", "written", "cleaned", "overwritten"


class Group(NamedTuple):
    log: tuple = (HOLE,)  # The committed value, then the uncommitted ones.
    lease_epoch: int = 0
    closed: frozenset = frozenset()
    # The stripe of a Close, and the log index that it has read and whose commit it awaits.
    pending_close: tuple | None = None
    # The value that a Replace has read, and whether the chunk still has that version.
    pending_replace: tuple | None = None
    unreferenced: frozenset = frozenset()  # The answers that a collector has received.
    lost_value: str = HOLE  # Committed on a missing disk only.
    has_missing_disk: bool = False
    has_reverted_write: bool = False


class State(NamedTuple):
    groups: tuple
    revision: int = 0
    deleted: frozenset = frozenset()


class Model(NamedTuple):
    group_count: int
    max_revision: int
    max_uncommitted_count: int
    stripe_revisions: dict
    removed_rule: str | None = None

    def check_safety(self):
        return find_violation(State((Group(),) * self.group_count), self.list_steps, is_safe)

    def list_steps(self, state):
        for index, group in enumerate(state.groups):
            for label, successor in self.list_group_steps(group, state.revision):
                groups = (*state.groups[:index], successor, *state.groups[index + 1 :])
                revision = max(state.revision, successor.lease_epoch)
                yield f"{label} in {index}", state._replace(groups=groups, revision=revision)
        if state.revision < self.max_revision:
            yield "change the map", state._replace(revision=state.revision + 1)
        quantifier = any if self.removed_rule == "S5.all_groups" else all
        for stripe in self.stripe_revisions:
            if quantifier(stripe in group.unreferenced for group in state.groups):
                yield f"delete {stripe}", state._replace(deleted=state.deleted | {stripe})

    def is_open(self, group, stripe):
        return (stripe not in group.closed or self.removed_rule == "S5.close") and (
            self.stripe_revisions[stripe] >= group.lease_epoch or self.removed_rule == "S5.failover"
        )

    def list_group_steps(self, group, revision):
        """`revision` is that of the primary's map. A writer's map may be newer."""
        if len(group.log) <= self.max_uncommitted_count:
            yield "overwrite", append_value(group, OVERWRITTEN)
            if self.is_open(group, WRITTEN):
                yield "flush", append_value(group, WRITTEN)
            if CLEANED in self.stripe_revisions:
                yield from self.list_replace_steps(group)
        if len(group.log) > 1:
            close = group.pending_close
            close = close and (close[0], max(close[1] - 1, 0))
            yield "commit", group._replace(log=group.log[1:], pending_close=close)
        yield from self.list_close_steps(group, revision)
        if revision < self.max_revision:
            successor = group._replace(
                lease_epoch=revision + 1,
                closed=frozenset(),
                pending_close=None,
                pending_replace=None,
            )
            for value in group.log:
                yield f"fail over to {value}", successor._replace(log=(value,))
            if not group.has_missing_disk:
                yield (
                    "lose a disk",
                    successor._replace(log=(HOLE,), lost_value=group.log[0], has_missing_disk=True),
                )

    def list_close_steps(self, group, revision):
        for stripe, stripe_revision in self.stripe_revisions.items():
            if stripe_revision <= revision or self.removed_rule == "S5.revision":
                close = (stripe, len(group.log) - 1) if group.log[-1] != stripe else None
                yield (
                    f"close {stripe}",
                    group._replace(closed=group.closed | {stripe}, pending_close=close),
                )
        if group.pending_close and (not group.has_missing_disk or self.removed_rule == "S5.loss"):
            stripe, log_index = group.pending_close
            if log_index == 0 or self.removed_rule == "S5.commit":
                yield (
                    f"answer for {stripe}",
                    group._replace(unreferenced=group.unreferenced | {stripe}, pending_close=None),
                )

    def list_replace_steps(self, group):
        yield "read for a replacement", group._replace(pending_replace=(group.log[-1], True))
        if not group.pending_replace or not self.is_open(group, CLEANED):
            return
        value, has_same_version = group.pending_replace
        if (value == WRITTEN or self.removed_rule == "S6.current") and (
            has_same_version or self.removed_rule == "S6.version"
        ):
            yield (
                "replace",
                append_value(group, CLEANED)._replace(
                    pending_replace=None, has_reverted_write=group.log[-1] == OVERWRITTEN
                ),
            )


def append_value(group, value):
    replace = group.pending_replace and (group.pending_replace[0], False)
    return group._replace(log=(*group.log, value), pending_replace=replace)


def is_safe(state):
    return all(
        state.deleted.isdisjoint((group.log[0], group.lost_value)) and not group.has_reverted_write
        for group in state.groups
    )


CLEANER_MODEL = Model(
    group_count=1,
    max_revision=3,
    max_uncommitted_count=3,
    stripe_revisions={WRITTEN: 1, CLEANED: 2},
)
TWO_GROUP_MODEL = Model(
    group_count=2, max_revision=2, max_uncommitted_count=1, stripe_revisions={WRITTEN: 1}
)
RULES = {
    "S5.all_groups": TWO_GROUP_MODEL,
    "S5.close": CLEANER_MODEL,
    "S5.commit": CLEANER_MODEL,
    "S5.failover": CLEANER_MODEL,
    "S5.revision": CLEANER_MODEL,
    "S5.loss": CLEANER_MODEL,
    "S6.current": CLEANER_MODEL,
    "S6.version": CLEANER_MODEL,
}


@pytest.mark.parametrize("model", [CLEANER_MODEL, TWO_GROUP_MODEL])
def test_rules_are_safe(model):
    state_count, trace = model.check_safety()
    print(f"{model}: state_count={state_count}")
    assert trace is None


@pytest.mark.parametrize("rule", RULES)
def test_removal_of_rule_is_detected(rule):
    _, trace = RULES[rule]._replace(removed_rule=rule).check_safety()
    print(f"without {rule}: {trace}")
    assert trace is not None
