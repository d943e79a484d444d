"""A logical consumer with a multi-host connection string finds the current primary."""

import time

import psycopg
import pytest

from lab import HOME_NODE, wait_until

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


@pytest.mark.xfail(
    reason="a WAL sender checks the term only at its login", raises=AssertionError, strict=False
)
@pytest.mark.parametrize("has_unconfirmed_commit", [False, True], ids=["idle", "held"])
def test_connected_subscriber_leaves_a_deposed_primary(postgres_stream, has_unconfirmed_commit):
    stream = postgres_stream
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
          target_session_attrs=read-write options=-cwalwitness.confirmation_timeout=1s'
        PUBLICATION everything WITH (connect = false, disable_on_error = true)"""
    )
    subscriber.admin.execute("ALTER SUBSCRIPTION copy ENABLE")
    wait_until(lambda: primary.query(SENDER_PID), "the subscriber streams")

    stream.fail_over(standby)
    if has_unconfirmed_commit:
        primary.admin.execute("INSERT INTO payment VALUES (1)")
    standby.admin.execute(CREATE_SLOT)

    deadline = time.monotonic() + 6
    while not standby.query(SENDER_PID):
        assert time.monotonic() < deadline, "the subscriber does not stream from the successor"
        time.sleep(0.1)
    assert subscriber.query("SELECT subenabled FROM pg_subscription")
