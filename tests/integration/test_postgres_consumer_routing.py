"""A logical consumer with a multi-host connection string finds the current primary."""

import signal
import time

import psycopg
import pytest

from lab import HOME_NODE, wait_until
from postgres_stream import pause_witness

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('copy', 'pgoutput')"
SENDER_PID = "SELECT max(active_pid) FROM pg_replication_slots WHERE slot_name = 'copy'"


@pytest.mark.parametrize("replication", ["false", "database"])
def test_new_connection_skips_a_deposed_primary(start_postgres, replication):
    lab, workload = start_postgres()
    workload.stop_threads()
    lab.run_lab("partition", HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    with psycopg.connect(
        host="127.0.0.1,127.0.0.1",
        port=f"{lab.get_port(HOME_NODE)},{lab.get_port(primary)}",
        user="postgres",
        replication=replication,
        target_session_attrs="read-write",
    ) as connection:
        assert connection.info.port == lab.get_port(primary)


def start_subscriber(stream, options="options=-cwalwitness.confirmation_timeout=1s"):
    """Returns the primary, its standby and a subscriber of both."""
    stream.create_primary(wal_level="logical")
    stream.attach_with_module("shared_preload_libraries")
    primary = stream.primary
    primary.admin.execute("CREATE PUBLICATION everything FOR ALL TABLES")
    primary.admin.execute(CREATE_SLOT)
    standby = stream.add_standby()
    subscriber = stream.add_node("subscriber")
    subscriber.create_cluster(
        wal_receiver_status_interval="1s", wal_retrieve_retry_interval="100ms"
    )
    subscriber.start_server()
    subscriber.admin.execute("CREATE TABLE payment (id int, note text)")
    hosts, ports = (",".join(map(str, values)) for values in zip(primary.address, standby.address))
    subscriber.admin.execute(
        f"""CREATE SUBSCRIPTION copy CONNECTION 'host={hosts} port={ports} user=postgres
          target_session_attrs=read-write {options}'
        PUBLICATION everything WITH (connect = false, disable_on_error = true)"""
    )
    subscriber.admin.execute("ALTER SUBSCRIPTION copy ENABLE")
    subscriber.admin.execute("ALTER SUBSCRIPTION copy REFRESH PUBLICATION WITH (copy_data = false)")
    wait_until(lambda: primary.query(SENDER_PID), "the subscriber streams")
    return primary, standby, subscriber


@pytest.mark.parametrize("has_unconfirmed_commit", [False, True], ids=["idle", "held"])
def test_connected_subscriber_leaves_a_deposed_primary(postgres_stream, has_unconfirmed_commit):
    stream = postgres_stream
    primary, standby, subscriber = start_subscriber(stream)

    stream.fail_over(standby)
    if has_unconfirmed_commit:
        primary.admin.execute("INSERT INTO payment VALUES (1)")
    standby.admin.execute(CREATE_SLOT)

    wait_until(lambda: standby.query(SENDER_PID), "the subscriber streams from the successor")
    assert subscriber.query("SELECT subenabled FROM pg_subscription")


def test_blocked_subscriber_outlasts_an_outage_of_the_witness(postgres_stream):
    stream = postgres_stream
    primary, _, subscriber = start_subscriber(stream)
    locker = subscriber.connect()
    locker.execute("BEGIN; LOCK payment IN SHARE MODE")
    stream.commit_rows(1)
    wait_until(lambda: subscriber.query("SELECT bool_or(NOT granted) FROM pg_locks"), "it waits")
    with pause_witness(stream):
        primary.admin.execute("INSERT INTO payment VALUES (2)")
        primary.wait_for_log("ending replication")
    time.sleep(6)

    locker.execute("COMMIT")

    subscriber.wait_for_rows(2)


def test_smart_shutdown_delivers_a_late_commit(postgres_stream):
    stream = postgres_stream
    primary, _, subscriber = start_subscriber(stream, options="")
    stream.commit_rows(1)
    subscriber.wait_for_rows(1)
    stream.client.execute("SET walwitness.confirmation_timeout = '1min'")
    primary.postmaster.send_signal(signal.SIGTERM)
    statement = """SELECT count(*) = 0 FROM pg_stat_activity
        WHERE usename = 'walwitness' AND backend_type = 'client backend'"""
    wait_until(lambda: primary.query(statement), "the witness has no session")
    primary.admin.execute("ALTER SYSTEM SET walwitness.confirmation_timeout = '100ms'")
    primary.admin.execute("SELECT pg_reload_conf()")
    # The sender runs at each of the subscriber's reports.
    time.sleep(4)

    stream.commit_rows(1)

    subscriber.wait_for_rows(2)
