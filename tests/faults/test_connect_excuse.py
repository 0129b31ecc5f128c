"""A slow recovery excuses the timeout of a connect only while `seamfs status` confirms it."""

import pytest
from excuses import is_connect_error_excused
from history import Call, Process


@pytest.mark.parametrize(
    ("outage", "service_time", "is_excused"),
    [([98, 100], 109.5, True), ([98, 100], 108.5, False), ([80, 90], 109.5, False)],
)
def test_timeout_needs_an_outage_and_a_confirmed_recovery(outage, service_time, is_excused):
    call = Call(1, "connect", Process(0, False, 100), 100, 110, error="ETIMEDOUT")
    faults = [
        {"connect_errors": ["ETIMEDOUT"], "outage": outage},
        {"client": 0, "errors": ["killed"], "start_time": 99, "service_time": service_time},
    ]
    assert is_connect_error_excused(call, faults, tolerance=0) == is_excused
