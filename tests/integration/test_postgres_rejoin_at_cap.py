"""Loses the primary while its last standby rejoins a stream that waits at its cap."""

import contextlib
import time

import pytest

from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    get_replica_states,
    wait_until,
)
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_rejoin, wrap_programs
from test_postgres_slot_failover import (
    enable_synchronization,
    needs_slot_synchronization,
    start_logical_lab,
)

PADDING = "pg_logical_emit_message(true, 'test', repeat('x', 1048576))"


def write_past_cap(lab):
    statement = f"SET synchronous_commit = local; SELECT {PADDING} FROM generate_series(1, 64)"
    lab.query(HOME_NODE, statement)
    lab.wait_for_stream("commits are throttled", lambda entry: entry["throttle_reason"])


def fill_cap(start_lab):
    """Only the primary and the witness have the table `payment`."""
    lab = start_lab("--replicas=1", "--stream-cap=32MiB", lab_type=PostgresLab)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    lab.stop_nodes(EAST_NODE)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    write_past_cap(lab)
    return lab


def test_commit_survives_the_loss_of_the_primary_before_the_copy_is_confirmed(
    start_lab, server_directory
):
    lab = fill_cap(start_lab)
    senders = "SELECT pid FROM pg_stat_replication WHERE application_name ~ '^walwitness_[0-9]'"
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


def test_resyncing_standby_takes_over_after_its_rejoin_has_failed(start_lab):
    lab = start_lab("--replicas=2", "--stream-cap=32MiB", lab_type=PostgresLab)
    lab.wait_for_stream(
        "both slots are active", lambda entry: set(get_replica_states(entry).values()) == {"active"}
    )
    lab.stop_nodes(EAST_NODE)
    lab.write_log(40)
    lab.wait_for_stream(
        "the slot is broken", lambda entry: get_replica_states(entry)[EAST_NODE] == "broken"
    )
    # The data is valid again, and the slot is resyncing until the server starts.
    run_rejoin(lab, EAST_NODE)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    # The other slot must not retain the segment that follows the backup.
    lab.write_log(24)
    lsn = lab.commit_marker(HOME_NODE)
    retry_sql(lambda: lab.has_replayed(WEST_NODE, lsn), "the other standby is current")
    lab.kill_nodes(WEST_NODE, wipe=True)
    write_past_cap(lab)
    assert get_replica_states(lab.get_stream())[EAST_NODE] == "resyncing"

    with contextlib.suppress(CommandError):
        run_rejoin(lab, EAST_NODE, "--base-backup", "--timeout=3s")
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.start_nodes(EAST_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert lab.query(EAST_NODE, "TABLE payment") == [1]


def test_rejoin_without_the_module_keeps_the_log_of_the_old_data(start_lab):
    lab = start_lab("--replicas=2", lab_type=PostgresLab)
    lab.retry_walwitness("stream", "delete", STREAM)
    flags = [
        f"--{'primary' if name == HOME_NODE else 'standby'}="
        f"{name}=127.0.0.1:{lab.get_port(name)}@{lab.nodes[name]['region']}"
        for name in lab.list_database_nodes()
    ]
    lab.retry_walwitness("postgres", "attach", STREAM, *flags, "--no-module", "--cap=32MiB")
    lab.wait_for_stream(
        "both slots are active", lambda entry: set(get_replica_states(entry).values()) == {"active"}
    )
    lab.stop_nodes(EAST_NODE, WEST_NODE)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    write_past_cap(lab)

    with pytest.raises(CommandError, match="the old data can be its only second copy"):
        run_rejoin(lab, EAST_NODE, "--base-backup", "--timeout=10s")
    assert get_replica_states(lab.get_stream())[EAST_NODE] == "active"
    lab.kill_nodes(HOME_NODE, WEST_NODE, wipe=True)
    lab.start_nodes(EAST_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert lab.query(EAST_NODE, "TABLE payment") == [1]


@needs_slot_synchronization
def test_slot_that_is_copied_at_the_cap_decodes_after_a_failover(start_postgres):
    lab = start_logical_lab(start_postgres, "--replicas=1", "--stream-cap=32MiB")
    enable_synchronization(lab, EAST_NODE)
    lab.stop_nodes(EAST_NODE)
    write_past_cap(lab)
    assert "until this standby runs" in run_rejoin(lab, EAST_NODE, "--base-backup")
    lab.start_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (1)")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.kill_nodes(HOME_NODE, wipe=True)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    changes = "SELECT data FROM pg_logical_slot_peek_changes('consumer', NULL, NULL)"
    rows = lab.query(EAST_NODE, f"{changes} WHERE starts_with(data, 'table')")
    assert rows[-1:] == ["table public.payment: INSERT: id[integer]:1"]


class StreamStalledError(Exception):
    pass


def get_flush_lsn(lab):
    return lab.query(HOME_NODE, "SELECT pg_current_wal_flush_lsn() - '0/0'")[0]


def wait_for_commit_lsn(lab, end_lsn):
    deadline = time.monotonic() + 15
    while lab.get_stream()["commit_lsn"] < end_lsn:
        if time.monotonic() > deadline:
            raise StreamStalledError
        time.sleep(0.2)


@pytest.mark.xfail(reason="the slot advances only after a login", raises=StreamStalledError)
def test_copy_that_admits_no_login_lets_commits_resume(start_lab):
    lab = start_lab("--replicas=1", "--capacity=256MiB", lab_type=PostgresLab)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    lab.commit_on_primary("CREATE TABLE batch (id int)")
    lab.stop_nodes(EAST_NODE)
    with contextlib.closing(lab.connect(HOME_NODE)) as connection:
        connection.execute("BEGIN; " + "SAVEPOINT s; INSERT INTO batch VALUES (1); " * 70)
        row_count = (lab.get_stream()["replicas"][0]["headroom_bytes"] >> 20) + 64
        rows = f"SELECT {PADDING} FROM generate_series(1, {row_count})"
        lab.query(HOME_NODE, f"SET synchronous_commit = local; {rows}")
        lab.wait_for_stream("commits are throttled", lambda entry: entry["throttle_reason"])
        run_rejoin(lab, EAST_NODE, "--base-backup")
    lab.expected_dead_nodes.add(EAST_NODE)
    lab.run_lab("start", EAST_NODE)
    lab.query(HOME_NODE, "CHECKPOINT")

    wait_for_commit_lsn(lab, get_flush_lsn(lab))


@pytest.mark.xfail(
    reason="the witness cannot read the primary's position",
    raises=(StreamStalledError, CommandError),
)
def test_copy_lets_commits_resume_while_the_witness_gets_no_session(start_lab):
    flags = ("--replicas=1", "--stream-cap=32MiB", "--no-auto-failover")
    lab = start_lab(*flags, lab_type=PostgresLab)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    # Like a full max_connections, this refuses SQL sessions with 53300, but no WAL sender.
    lab.commit_on_primary("ALTER ROLE walwitness CONNECTION LIMIT 0")
    lab.stop_nodes(EAST_NODE)
    write_past_cap(lab)
    with lab.pause_nodes(*CONTROLLERS):
        lab.kill_nodes(LOG_HOST)
        lab.start_nodes(LOG_HOST)
    lab.wait_for_stream("commits are throttled", lambda entry: entry["throttle_reason"])
    run_rejoin(lab, EAST_NODE, "--base-backup", "--timeout=15s")
    lab.expected_dead_nodes.add(EAST_NODE)
    lab.run_lab("start", EAST_NODE)

    wait_for_commit_lsn(lab, get_flush_lsn(lab))
