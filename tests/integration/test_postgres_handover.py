"""A candidate has fetched unconfirmed log from the primary, and is then not promoted."""

import contextlib

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE, wait_until
from postgres_lab import ADMINISTRATIVE, PostgresLab, retry_sql

READ = "TABLE ledger"


@pytest.fixture
def handover(start_lab):
    """Returns a lab with paused controllers, and an open session on the candidate, WEST_NODE."""
    lab = start_lab("--no-auto-failover", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE ledger (id int)")
    reader = lab.connect(WEST_NODE)
    retry_sql(lambda: reader.execute(READ, prepare=False), "the candidate has the table")
    lab.run_lab("pause", *CONTROLLERS)
    lab.run_lab("partition", HOME_NODE, LOG_HOST)
    writer = lab.connect(HOME_NODE, ADMINISTRATIVE)
    writer.pgconn.send_query(b"INSERT INTO ledger VALUES (1)")
    source = f"{lab.get_conninfo(HOME_NODE)} application_name=walwitness_handover"
    lab.alter_system(WEST_NODE, "primary_conninfo", source)
    lab.alter_system(WEST_NODE, "primary_slot_name", "")
    wait_until(lambda: lab.query(WEST_NODE, READ), "the candidate has the unconfirmed row")
    with reader, contextlib.closing(writer):
        yield lab, reader


def read_rows(reader):
    try:
        return reader.execute(READ, prepare=False).fetchall()
    except psycopg.OperationalError:
        return []


def test_candidate_never_shows_log_that_another_promotion_dropped(handover):
    lab, reader = handover
    lab.kill_nodes(HOME_NODE)
    # The history file of a witness would reveal the fork, and so shorten the window.
    for name in lab.nodes:
        if name.startswith("host-"):
            lab.run_lab("partition", WEST_NODE, name)
    lab.expected_dead_nodes.add(WEST_NODE)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.run_lab("resume", *CONTROLLERS)
    assert lab.query(EAST_NODE, READ) == []

    def is_stopped():
        assert read_rows(reader) == []
        return lab.refresh_nodes()[WEST_NODE]["state"] == "dead"

    wait_until(is_stopped, "the candidate is stopped")


def test_candidate_returns_once_the_witness_has_its_log(handover):
    lab, reader = handover
    lab.run_lab("resume", *CONTROLLERS)

    def has_left_primary():
        assert read_rows(reader) == []
        return lab.read_log(WEST_NODE).count('"walwitness_unverified" does not exist') >= 10

    wait_until(has_left_primary, "the primary refuses the candidate's WAL receiver")
    lab.run_lab("heal")
    wait_until(lambda: read_rows(reader) == [(1,)], "the candidate shows the row")
    lab.commit_on_primary("INSERT INTO ledger VALUES (2)")
    wait_until(lambda: len(read_rows(reader)) == 2, "the candidate follows the witness")
