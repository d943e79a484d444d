"""The primary is lost while the last replica awaits a snapshot."""

import random

from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, get_replica_states, wait_until
from test_maintenance import set_lab_option

# A replica repeats its request at growing intervals, so these span several saves of the slots.
MIN_ATTEMPT_COUNT = 7


def restart_with_capacity(lab, name, capacity):
    set_lab_option(lab, "database_flags", [f"--log-capacity={capacity}"])
    lab.kill_nodes(name)
    lab.start_nodes(name)


def wait_for_resync_attempts(lab):
    log_host = lab.get_stream()["log_host"]
    wait_until(
        lambda: lab.read_log(log_host).count("is resyncing from") >= MIN_ATTEMPT_COUNT,
        "the replica has repeated its request",
    )
    assert get_replica_states(lab.get_stream()) == {EAST_NODE: "resyncing"}


def check_promotion(lab, expected_values):
    lab.retry_walwitness("promote", STREAM)
    client = lab.create_client(EAST_NODE)
    values = wait_until(lambda: client.mget(list(expected_values)), "the new primary serves")
    assert values == list(expected_values.values())


def test_record_above_the_capacity_of_the_replica_survives(start_lab):
    lab = start_lab("--replicas=1", "--no-auto-failover", "--database-flags=--log-capacity=16MiB")
    lab.kill_nodes(EAST_NODE)
    # The restarted primary cannot ask for the replica's record limit.
    restart_with_capacity(lab, HOME_NODE, "256MiB")
    lab.retry_walwitness("promote", STREAM, "--to", HOME_NODE)
    values = {"large": random.Random(1).randbytes(20 << 20), "small": b"value"}
    for key, value in values.items():
        lab.set_on_primary(key, value)
    lab.kill_nodes(HOME_NODE, wipe=True)
    restart_with_capacity(lab, EAST_NODE, "16MiB")
    wait_for_resync_attempts(lab)

    restart_with_capacity(lab, EAST_NODE, "256MiB")
    check_promotion(lab, values)


def test_lag_of_a_forced_resync_survives(start_lab):
    lab = start_lab("--replicas=1", "--no-auto-failover")
    lab.run_lab("partition", EAST_NODE, LOG_HOST)
    values = {f"key-{index}": bytes([index]) * 1000 for index in range(100)}
    for key, value in values.items():
        lab.set_on_primary(key, value)
    lab.run_walwitness("resync", STREAM, EAST_NODE, "--force", "--no-wait")
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.run_lab("heal")
    wait_for_resync_attempts(lab)
    check_promotion(lab, values)
