"""A deposed primary must not change its subscriptions' slots on their publisher."""

import os
import signal
import time

import pytest

from lab import HOME_NODE, wait_until
from postgres_stream import Node

CREATE_TABLE = "CREATE TABLE payment (id int PRIMARY KEY, state text)"
RETRY_FLAGS = "--database-flags=--wal_retrieve_retry_interval=200ms"
OBSERVATION_SECONDS = 3
SYNCHRONIZATION_TIMEOUT_SECONDS = 15


@pytest.fixture
def publisher():
    node = Node("publisher")
    node.create_cluster(wal_level="logical")
    node.start_server()
    yield node
    node.destroy_cluster()


def test_update_of_a_row_from_after_the_failover_reaches_the_new_primary(publisher, start_postgres):
    def get_state(name, row_id):
        return lab.query(name, f"SELECT state FROM payment WHERE id = {row_id}")

    def wait_for_update(name, state):
        publisher.admin.execute("UPDATE payment SET state = %s WHERE id = 1", (state,))
        wait_until(lambda: get_state(name, 1) == [state], f"{name} has state={state}")

    lab, workload = start_postgres(f"{RETRY_FLAGS} --wal_receiver_status_interval=1s")
    workload.stop_threads()
    # Both sides know each payment, and the publisher sends only the changes of its state.
    publisher.admin.execute(f"{CREATE_TABLE}; INSERT INTO payment VALUES (1, 'new'), (2, 'new')")
    publisher.admin.execute("CREATE PUBLICATION states FOR TABLE payment WITH (publish = 'update')")
    lab.commit_on_primary(f"{CREATE_TABLE}; INSERT INTO payment VALUES (1, 'new')")
    lab.commit_on_primary(
        f"CREATE SUBSCRIPTION states CONNECTION '{publisher.conninfo}' PUBLICATION states"
        " WITH (copy_data = false)"
    )
    wait_for_update(HOME_NODE, "authorized")

    lab.run_lab("partition", HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (2, 'new')")
    publisher.admin.execute("UPDATE payment SET state = 'settled' WHERE id = 2")
    time.sleep(OBSERVATION_SECONDS)
    # The controller stops the deposed primary, which releases the publisher's slot.
    lab.run_lab("heal")
    lab.wait_until_stopped(HOME_NODE)

    wait_for_update(primary, "settled")
    assert get_state(primary, 2) == ["settled"]


def test_table_synchronization_continues_on_the_new_primary(publisher, start_postgres):
    lab, workload = start_postgres(RETRY_FLAGS)
    workload.stop_threads()
    publisher.admin.execute(f"{CREATE_TABLE}; INSERT INTO payment VALUES (1, 'new')")
    publisher.admin.execute("CREATE PUBLICATION payments FOR TABLE payment")
    lab.commit_on_primary(CREATE_TABLE)

    # The apply worker is paused during the copy, which extends the time before the catch-up ends.
    with lab.connect(HOME_NODE) as client, client.transaction():
        client.execute("LOCK payment IN SHARE MODE")
        lab.commit_on_primary(
            f"CREATE SUBSCRIPTION payments CONNECTION '{publisher.conninfo}' PUBLICATION payments"
        )
        worker_query = "SELECT pid FROM pg_stat_subscription WHERE relid IS {}"
        wait_until(lambda: lab.query(HOME_NODE, worker_query.format("NOT NULL")), "the copy starts")
        time.sleep(1)
        (apply_pid,) = lab.query(HOME_NODE, worker_query.format("NULL"))
        os.kill(apply_pid, signal.SIGSTOP)
    try:
        wait_until(lambda: lab.query(HOME_NODE, "TABLE payment"), "the copy is committed")
        lab.run_lab("partition", HOME_NODE)
        primary = lab.wait_for_new_primary(HOME_NODE)
    finally:
        os.kill(apply_pid, signal.SIGCONT)
    time.sleep(OBSERVATION_SECONDS)
    lab.run_lab("heal")
    lab.wait_until_stopped(HOME_NODE)

    publisher.admin.execute("INSERT INTO payment VALUES (2, 'new')")
    deadline = time.monotonic() + SYNCHRONIZATION_TIMEOUT_SECONDS
    while lab.query(primary, "SELECT count(*) FROM payment") != [2]:
        assert time.monotonic() < deadline, lab.read_log(primary)[-500:]
        time.sleep(0.1)


def test_change_in_progress_at_a_backend_crash_reaches_the_new_primary(publisher, start_postgres):
    def insert_row(name, row_id):
        publisher.admin.execute("INSERT INTO payment VALUES (%s)", (row_id,))
        statement = f"SELECT id FROM payment WHERE id = {row_id}"
        wait_until(lambda: lab.query(name, statement), f"{name} has id={row_id}")

    lab, workload = start_postgres(f"{RETRY_FLAGS} --wal_receiver_status_interval=1s")
    workload.stop_threads()
    publisher.admin.execute(f"{CREATE_TABLE}; CREATE PUBLICATION payments FOR TABLE payment")
    lab.commit_on_primary(CREATE_TABLE)
    lab.commit_on_primary(
        f"CREATE SUBSCRIPTION payments CONNECTION '{publisher.conninfo}' PUBLICATION payments"
        " WITH (copy_data = false)"
    )
    insert_row(HOME_NODE, 1)

    # The paused sender leaves a commit unsent, as a crash under load can. The partition has the
    # effect of a crash recovery that outlasts the failure timeout.
    slot_query = "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'walwitness_1'"
    (sender_pid,) = lab.query(HOME_NODE, slot_query)
    os.kill(sender_pid, signal.SIGSTOP)
    try:
        publisher.admin.execute("INSERT INTO payment VALUES (2)")
        wait_query = "SELECT pid FROM pg_stat_activity JOIN pg_stat_subscription USING (pid)"
        wait_query += " WHERE wait_event = 'SyncRep'"
        wait_until(lambda: lab.query(HOME_NODE, wait_query), "the apply worker's commit waits")
        lab.run_lab("partition", HOME_NODE)
    finally:
        os.kill(sender_pid, signal.SIGKILL)
    primary = lab.wait_for_new_primary(HOME_NODE)
    time.sleep(OBSERVATION_SECONDS)
    lab.run_lab("heal")
    lab.wait_until_stopped(HOME_NODE)

    insert_row(primary, 3)
    assert lab.query(primary, "SELECT id FROM payment ORDER BY id") == [1, 2, 3]
