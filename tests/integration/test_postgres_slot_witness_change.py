"""The standbys' copies of a logical slot stay usable when the stream's witness changes."""

import contextlib
import subprocess
import threading
import time

import psycopg
import pytest

from lab import EAST_NODE, HOME_NODE, LOG_HOST, SPARE_HOST, STREAM, wait_until
from postgres_lab import retry_sql
from test_postgres_slot_failover import (
    COUNT_INSERTS,
    CREATE_SLOT,
    needs_slot_synchronization,
    start_slot_lab,
)

SLOT_QUERY = "SELECT {} FROM pg_replication_slots WHERE slot_name = '{}'"
POSITION_QUERY = SLOT_QUERY.format("confirmed_flush_lsn - '0/0'", "consumer")
OUTCOME_TIMEOUT_SECONDS = 20


@contextlib.contextmanager
def repeat_statements(lab, *statements):
    """Runs the statements in a loop on HOME_NODE, and ignores their errors."""

    def run_statements():
        while not stop_event.wait(0.02):
            with contextlib.suppress(psycopg.Error), lab.connect(HOME_NODE) as connection:
                for statement in statements:
                    connection.execute(statement)

    stop_event = threading.Event()
    thread = threading.Thread(target=run_statements, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join(OUTCOME_TIMEOUT_SECONDS)


def poll_condition(is_true):
    """Returns whether `is_true` holds within OUTCOME_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + OUTCOME_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error):
            if is_true():
                return True
        time.sleep(0.1)
    return False


def wait_for_other_witness(lab):
    lab.wait_for_stream(
        f"the stream is protected without {LOG_HOST}",
        lambda entry: entry["log_host"] != LOG_HOST and entry["is_protected"],
    )


def copy_slot_to_standby(lab):
    lab.stop_nodes(EAST_NODE)
    for path in ("pg_replslot/consumer", "pg_logical/snapshots"):
        source, target = (lab.get_data_directory(name) / path for name in (HOME_NODE, EAST_NODE))
        subprocess.run(["cp", "-a", source, target.parent], check=True)
    lab.start_nodes(EAST_NODE)


def has_copy_advanced(lab):
    """Returns whether EAST_NODE's copy passes the current position of the primary's slot."""
    position = lab.query(HOME_NODE, POSITION_QUERY)
    return poll_condition(lambda: lab.query(EAST_NODE, POSITION_QUERY) > position)


@contextlib.contextmanager
def replace_paused_witness(lab):
    """Keeps the slot's consumer running, so that the standby queries the witness every 200 ms."""
    with repeat_statements(lab, "INSERT INTO payment VALUES (0)", COUNT_INSERTS):
        assert has_copy_advanced(lab)
        lab.run_lab("pause", LOG_HOST)
        wait_for_other_witness(lab)
        yield


@needs_slot_synchronization
def test_slot_is_synchronized_after_a_silent_witness_is_replaced(start_postgres):
    lab = start_slot_lab(start_postgres)
    with replace_paused_witness(lab):
        assert has_copy_advanced(lab)


@needs_slot_synchronization
def test_switchover_ends_after_a_silent_witness_is_replaced(start_postgres):
    lab = start_slot_lab(start_postgres)
    lab.expected_dead_nodes.update(lab.list_database_nodes())
    with replace_paused_witness(lab):
        pass
    lab.race_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert poll_condition(lambda: lab.query(EAST_NODE, "SELECT NOT pg_is_in_recovery()")[0])
    assert lab.get_stream()["primary"] == EAST_NODE


@pytest.mark.parametrize("change", ["move", "crash"])
def test_copied_slot_follows_a_switchover_after_a_witness_change(start_postgres, change):
    lab, workload = start_postgres("--database-flags=--wal_level=logical --hot_standby_feedback=on")
    workload.stop_threads()
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    lab.query(HOME_NODE, CREATE_SLOT.format(""))
    copy_slot_to_standby(lab)
    horizon_query = SLOT_QUERY.format("catalog_xmin::text::bigint", "{}")
    wait_until(
        lambda: lab.query(HOME_NODE, horizon_query.format("walwitness_1"))[0], "feedback arrives"
    )

    # Decoding the row needs a version of the table's pg_class row that GRANT makes obsolete.
    lab.commit_on_primary("INSERT INTO payment VALUES (1)")
    lab.commit_on_primary("GRANT SELECT ON payment TO PUBLIC")
    transaction_id = lab.query(HOME_NODE, "SELECT txid_current()")

    def has_consumer_advanced():
        lab.query(HOME_NODE, "CHECKPOINT")
        lab.query(HOME_NODE, COUNT_INSERTS)
        return lab.query(HOME_NODE, horizon_query.format("consumer")) > transaction_id

    wait_until(has_consumer_advanced, "the primary's slot no longer needs that version")
    with repeat_statements(lab, "VACUUM pg_class"):
        if change == "move":
            lab.retry_walwitness("move", STREAM, "--to", SPARE_HOST)
        else:
            lab.kill_nodes(LOG_HOST)
        wait_for_other_witness(lab)

    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.expected_dead_nodes.add(HOME_NODE)
    retry_sql(lambda: lab.query(EAST_NODE, "SELECT NOT pg_is_in_recovery()")[0], "it is promoted")
    lab.commit_on_primary("INSERT INTO payment VALUES (2)")
    assert lab.query(EAST_NODE, COUNT_INSERTS + " AND data ~ 'payment.*:2$'") == [1]


def test_feedback_slot_follows_the_standbys_slots(start_postgres):
    lab, _ = start_postgres("--database-flags=--wal_level=logical --hot_standby_feedback=on")
    lab.query(HOME_NODE, CREATE_SLOT.format(""))
    copy_slot_to_standby(lab)
    horizon_query = SLOT_QUERY.format("catalog_xmin::text::bigint", "walwitness_feedback")
    first_horizon = wait_until(
        lambda: max(filter(None, lab.query(HOME_NODE, horizon_query)), default=0), "it is stored"
    )

    def has_horizon_advanced():
        lab.query(HOME_NODE, "CHECKPOINT")
        lab.query(EAST_NODE, "SELECT pg_replication_slot_advance('consumer', 'FF/0')")
        return (lab.query(HOME_NODE, horizon_query)[0] or 0) > first_horizon

    wait_until(has_horizon_advanced, "the slot follows the standby's")
    lab.query(EAST_NODE, "SELECT pg_drop_replication_slot('consumer')")
    wait_until(lambda: not lab.query(HOME_NODE, horizon_query), "the unused slot is dropped")


def test_feedback_slot_needs_no_right_to_read_pg_database(start_postgres):
    lab, _ = start_postgres("--database-flags=--wal_level=logical --hot_standby_feedback=on")
    lab.commit_on_primary("REVOKE SELECT ON pg_database FROM PUBLIC")
    lab.query(HOME_NODE, CREATE_SLOT.format(""))
    copy_slot_to_standby(lab)
    horizon_query = SLOT_QUERY.format("catalog_xmin::text::bigint", "walwitness_feedback")
    wait_until(lambda: any(lab.query(HOME_NODE, horizon_query)), "the standby's value is stored")
