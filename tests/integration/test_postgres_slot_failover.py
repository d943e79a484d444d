"""A logical slot follows a failover, as docs/postgresql-module.md describes."""

import signal
import subprocess

import psycopg
import pytest

from lab import wait_until
from standalone_postgres import query_value

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding'{})"
COUNT_INSERTS = """SELECT count(*) FROM pg_logical_slot_get_changes('consumer', NULL, NULL)
    WHERE data ~ 'INSERT'"""


@pytest.fixture
def stream(postgres_stream):
    postgres_stream.create_primary(wal_level="logical", hot_standby_feedback="on")
    postgres_stream.attach_with_module("shared_preload_libraries")
    postgres_stream.standby_conninfo = "dbname=postgres application_name=standby"
    return postgres_stream


def consume_rows(stream):
    return query_value(stream.primary.connect(), COUNT_INSERTS)


def get_position(node):
    return node.get_slot_value("consumer", "confirmed_flush_lsn")


def check_failover(stream, standby):
    """The consumer gets the commits that it had not consumed, and no other."""
    stream.commit_rows(2)
    stream.primary.crash_server()
    stream.fail_over(standby)
    stream.commit_rows(4)
    assert consume_rows(stream) == 6


def test_standby_synchronizes_failover_slots_through_the_witness(stream):
    primary = stream.primary
    if int(primary.query("SHOW server_version_num")) < 170000:
        pytest.skip("sync_replication_slots needs PostgreSQL 17")
    primary.admin.execute(CREATE_SLOT.format(", failover => true"))
    standby = stream.add_standby(sync_replication_slots="on")

    def is_slot_persistent():
        # The copy stays temporary until the primary's slot has passed what the standby retains.
        primary.admin.execute("SELECT pg_log_standby_snapshot()")
        stream.commit_rows(1)
        assert consume_rows(stream) == 1
        return standby.get_slot_value("consumer", "temporary") == "false"

    wait_until(is_slot_persistent, "the standby has the slot")
    wait_until(lambda: get_position(standby) == get_position(primary), "the copy is current")
    check_failover(stream, standby)


def test_copied_slot_follows_a_failover(stream):
    primary, standby = stream.primary, stream.add_standby()
    primary.admin.execute(CREATE_SLOT.format(""))
    standby.stop_server(signal.SIGINT)
    directories = [primary.data_directory / "pg_replslot/consumer", standby.data_directory]
    subprocess.run(["cp", "-a", directories[0], directories[1] / "pg_replslot"], check=True)
    standby.start_server()
    wait_until(lambda: primary.get_slot_value("walwitness_1", "catalog_xmin"), "feedback arrives")

    stream.commit_rows(1)
    assert consume_rows(stream) == 1

    def advance_copy():
        statement = "SELECT end_lsn::text FROM pg_replication_slot_advance('consumer', %s)"
        return standby.query(statement, get_position(primary)) == get_position(primary)

    wait_until(advance_copy, "the copy is current")
    check_failover(stream, standby)


def test_witness_answers_no_other_sql(stream):
    stream.wait_until_protected()
    conninfo = stream.get_standby_conninfo()
    with pytest.raises(psycopg.OperationalError, match="only physical replication"):
        psycopg.connect(conninfo, application_name="stranger")
    with psycopg.connect(conninfo, autocommit=True) as connection:
        with pytest.raises(psycopg.Error, match="failover slots|only the queries of slot"):
            connection.execute("TABLE pg_authid")
