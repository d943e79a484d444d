"""Loses the primary while its last standby rejoins a stream that waits at its cap."""

import contextlib

from lab import EAST_NODE, HOME_NODE, CommandError, get_replica_states, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_rejoin, wrap_programs

PADDING = "pg_logical_emit_message(true, 'test', repeat('x', 1048576))"


def fill_cap(start_lab):
    """Only the primary and the witness have the table `payment`."""
    lab = start_lab("--replicas=1", "--stream-cap=32MiB", lab_type=PostgresLab)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    lab.stop_nodes(EAST_NODE)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    statement = f"SET synchronous_commit = local; SELECT {PADDING} FROM generate_series(1, 64)"
    lab.query(HOME_NODE, statement)
    lab.wait_for_stream("commits are throttled", lambda entry: entry["throttle_reason"])
    return lab


def test_commit_survives_the_loss_of_the_primary_before_the_copy_is_confirmed(
    start_lab, server_directory
):
    lab = fill_cap(start_lab)
    senders = "SELECT pid FROM pg_stat_replication WHERE application_name ~ '^walwitness'"
    (sender_pid,) = wait_until(lambda: lab.query(HOME_NODE, senders), "the witness is connected")
    # initdb syncs the complete copy. From then on, the witness receives no more log.
    programs = wrap_programs(server_directory, initdb=f"kill -STOP {sender_pid}")
    with contextlib.suppress(CommandError):
        run_rejoin(lab, EAST_NODE, "--base-backup", "--timeout=10s", bin_directory=programs)
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.start_nodes(EAST_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert lab.query(EAST_NODE, "TABLE payment") == [1]


def test_copy_that_is_ahead_of_the_witness_lets_commits_resume(start_lab):
    lab = fill_cap(start_lab)
    run_rejoin(lab, EAST_NODE, "--base-backup")
    assert get_replica_states(lab.get_stream())[EAST_NODE] != "resyncing"
    lab.start_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (2)")
    retry_sql(
        lambda: lab.query(EAST_NODE, "TABLE payment", options="") == [1, 2],
        "the standby has both rows",
    )
