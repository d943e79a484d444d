"""Operators see each stream's latency, and a log host that is far from its primary."""

import json

import pytest
from lab import CommandError, Lab, wait_until
from postgres_lab import PostgresLab


@pytest.mark.parametrize("lab_type", [Lab, PostgresLab])
def test_distant_log_host_fails_the_status_check(start_lab, lab_type):
    lab = start_lab("--zone-rtt=30ms", lab_type=lab_type)

    def get_stream():
        return json.loads(lab.run_walwitness("status", "--json"))["streams"][0]

    round_trip = wait_until(
        lambda: get_stream()["latency"]["round_trip_seconds"], "the round trip is known"
    )
    assert round_trip >= 0.03
    wait_until(lambda: get_stream()["is_protected"], "the stream is protected")
    assert "a commit waits for it" in get_stream()["latency_problem"]
    with pytest.raises(CommandError, match="streams with a problem: 1"):
        lab.run_walwitness("status", "--check")
