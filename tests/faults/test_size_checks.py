"""The sizes that the checker requires after fallocate and after a refused write."""

import pytest
from test_checker import ForgedHistory


@pytest.mark.parametrize(
    ("size", "expected_promises"), [(1999, {"P4"}), (2000, set()), (2001, {"P2/size"})]
)
def test_size_after_fallocate_is_exact(size, expected_promises):
    history = ForgedHistory()
    data = history.add_write(0)
    history.add_call(1, "fallocate", 2000)
    history.add_call(2, "fstat", result=size)
    assert history.list_violated_promises(data + bytes(1000)) == expected_promises


def test_fallocate_below_the_size_does_not_truncate():
    history = ForgedHistory()
    data = history.add_write(0)
    history.add_call(1, "fallocate", 500)
    assert history.list_violated_promises(data[:500]) == {"P1/P3/P5", "P4"}


@pytest.mark.parametrize(
    ("outcome", "expected_promises"), [({"error": "ENOSPC"}, set()), ({"result": 10}, {"P4", "P6"})]
)
def test_size_must_cover_only_an_accepted_write(outcome, expected_promises):
    history = ForgedHistory()
    data = history.add_write(0)
    history.add_call(0, "pwrite", len(data), 10, **outcome)
    history.add_call(0, "fstat", result=len(data))
    full_disk = {"errors": ["ENOSPC"], "start_time": 0, "end_time": 99}
    assert history.list_violated_promises(data, [full_disk]) == expected_promises
