"""A candidate has fetched unconfirmed log from the primary, and is then not promoted."""

import contextlib
import time

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE, wait_until
from postgres_lab import ADMINISTRATIVE, PostgresLab, retry_sql

READ = "TABLE ledger"
MARKER = "walwitness_standby.unverified_log"


@pytest.fixture
def candidate(start_lab):
    """Returns a lab, and an open session on the candidate, WEST_NODE."""
    lab = start_lab("--no-auto-failover", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE ledger (id int)")
    with contextlib.closing(lab.connect(WEST_NODE)) as reader:
        retry_sql(lambda: reader.execute(READ, prepare=False), "the candidate has the table")
        yield lab, reader


def commit_unconfirmed_row(lab):
    lab.run_lab("partition", HOME_NODE, LOG_HOST)
    options = f"{ADMINISTRATIVE} -c synchronous_commit=local"
    lab.query(HOME_NODE, "INSERT INTO ledger VALUES (1)", options)


def begin_handover(lab):
    source = f"{lab.get_conninfo(HOME_NODE)} application_name=walwitness_handover"
    lab.alter_system(WEST_NODE, MARKER, "on")
    lab.alter_system(WEST_NODE, "primary_conninfo", source)
    lab.alter_system(WEST_NODE, "primary_slot_name", "")


def fetch_unconfirmed_row(lab):
    """Leaves the controllers paused, and the primary cut off from its witness."""
    lab.run_lab("pause", *CONTROLLERS)
    commit_unconfirmed_row(lab)
    begin_handover(lab)
    wait_until(lambda: lab.query(WEST_NODE, READ), "the candidate has the unconfirmed row")


def read_rows(reader):
    try:
        return reader.execute(READ, prepare=False).fetchall()
    except psycopg.OperationalError:
        return []


def test_switchover_marks_the_candidate_before_it_fetches_log(candidate):
    lab, _ = candidate
    lab.run_lab("pause", *CONTROLLERS, LOG_HOST)
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.run_walwitness("promote", STREAM, "--to", WEST_NODE)
    log = lab.read_log(WEST_NODE)
    assert log.index(f'"{MARKER}" changed to "on"') < log.index("name=walwitness_handover")
    wait_until(lambda: lab.query(WEST_NODE, f"SHOW {MARKER}") == ["off"], "the marker is cleared")


def test_candidate_never_shows_log_that_another_promotion_dropped(candidate):
    lab, reader = candidate
    fetch_unconfirmed_row(lab)
    lab.kill_nodes(HOME_NODE)
    lab.expected_dead_nodes.add(WEST_NODE)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.query(EAST_NODE, READ) == []
    assert read_rows(reader) == []
    lab.run_lab("resume", *CONTROLLERS)

    def is_stopped():
        assert read_rows(reader) == []
        return lab.refresh_nodes()[WEST_NODE]["state"] == "dead"

    wait_until(is_stopped, "the candidate is stopped")


def test_candidate_answers_once_the_witness_has_its_log(candidate):
    lab, reader = candidate
    fetch_unconfirmed_row(lab)
    lab.run_lab("resume", *CONTROLLERS)
    statement = "SELECT true FROM pg_stat_wal_receiver WHERE slot_name = 'stream_0_west'"
    wait_until(lambda: lab.query(WEST_NODE, statement), "the candidate connects to the witness")
    for _ in range(1000):
        assert read_rows(reader) == []
    lab.run_lab("heal")
    wait_until(lambda: read_rows(reader) == [(1,)], "the candidate shows the row")


def test_received_log_is_verified_before_its_replay(candidate):
    lab, reader = candidate
    lab.run_lab("pause", *CONTROLLERS)
    begin_handover(lab)
    statement = "SELECT true FROM pg_stat_wal_receiver WHERE conninfo ~ 'handover'"
    wait_until(lambda: lab.query(WEST_NODE, statement), "the candidate connects to the primary")
    # The witness's receiver starts at the segment switch, while row 0 still delays replay.
    lab.alter_system(WEST_NODE, "recovery_min_apply_delay", "12s")
    lab.commit_on_primary("INSERT INTO ledger VALUES (-1)")
    lab.query(HOME_NODE, "SELECT pg_switch_wal()")
    time.sleep(5)
    lab.commit_on_primary("INSERT INTO ledger VALUES (0)")
    commit_unconfirmed_row(lab)
    (lsn,) = lab.query(HOME_NODE, "SELECT pg_switch_wal()::text")
    statement = f"SELECT true WHERE pg_last_wal_receive_lsn() >= '{lsn}'"
    wait_until(lambda: lab.query(WEST_NODE, statement), "the candidate has received the row")
    lab.run_lab("partition", HOME_NODE, WEST_NODE)
    lab.run_lab("resume", *CONTROLLERS)
    wait_until(lambda: 1 in lab.query(WEST_NODE, READ), "the candidate has replayed the row")
    assert read_rows(reader) == []


def test_connected_standby_is_verified(candidate):
    lab, _ = candidate
    lab.alter_system(WEST_NODE, MARKER, "on")
    wait_until(lambda: f'"{MARKER}" changed to "off"' in lab.read_log(WEST_NODE), "it is cleared")


def test_message_that_began_before_the_handover_reads_nothing(candidate):
    lab, reader = candidate
    with lab.connect(WEST_NODE, ADMINISTRATIVE) as lock_owner:
        lock_owner.execute("SELECT pg_advisory_lock(1)")
        reader.pgconn.send_query(f"SELECT pg_advisory_lock(1); {READ}".encode())
        statement = "SELECT pid FROM pg_locks WHERE NOT granted"
        wait_until(lambda: lab.query(WEST_NODE, statement), "the reader waits")
        fetch_unconfirmed_row(lab)
    results = list(iter(reader.pgconn.get_result, None))
    assert b"can hold unconfirmed WAL" in results[-1].error_message
