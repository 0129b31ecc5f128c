"""The results of the calls on protections, quotas, the trash and the audit log."""

import enum
import os
from dataclasses import dataclass

from ._library import EventFields


class Protection(enum.IntFlag):
    PROTECTED = 1
    SEALED = 2
    WRITE_ONCE = 4


@dataclass(frozen=True)
class Quota:
    """A directory's limits, where None is no limit, and its usage with reservations and trash."""

    max_bytes: int | None
    max_name_count: int | None
    used_bytes: int
    name_count: int


@dataclass(frozen=True)
class Event:
    """An event of the audit log, or the deletion of a file in the trash. See seamfs_event."""

    id: int
    time_ns: int
    action: str
    path: str
    detail: str
    inode: int
    size: int | None
    node_name: str
    uid: int | None
    process_id: int
    session: int
    is_admin: bool


def convert_event(fields: EventFields) -> Event:
    return Event(
        fields.id,
        fields.time_ns,
        fields.action.decode(),
        os.fsdecode(fields.path),
        os.fsdecode(fields.detail),
        fields.inode,
        None if fields.size < 0 else fields.size,
        os.fsdecode(fields.node_name),
        None if fields.uid < 0 else fields.uid,
        fields.process_id,
        fields.session,
        bool(fields.is_admin),
    )
