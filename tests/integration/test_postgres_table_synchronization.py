"""A subscription's initial copy of a table must survive a failover of the subscriber."""

import contextlib
import os
import signal
import time
from concurrent import futures

import pytest

from lab import TIMEOUT_SECONDS, wait_until
from postgres_stream import Node, pause_witness

SYNCHRONIZATION_TIMEOUT_SECONDS = 10


@pytest.fixture
def publisher():
    node = Node("publisher")
    node.create_cluster(wal_level="logical")
    node.start_server()
    yield node
    node.destroy_cluster()


@contextlib.contextmanager
def delay_last_commit(publisher, stream):
    """Yields the standby, and the PID of the stopped WAL sender for which that commit waits."""

    def get_worker_pid(condition):
        statement = "SELECT max(pid) FROM pg_stat_subscription JOIN pg_stat_activity USING (pid)"
        return wait_until(lambda: primary.query(f"{statement} WHERE {condition}"), condition)

    stream.create_primary()
    stream.attach_with_module("shared_preload_libraries")
    primary, standby = stream.primary, stream.add_standby()
    publisher.admin.execute(
        """CREATE TABLE payment (id int, note text); INSERT INTO payment VALUES (1);
        CREATE PUBLICATION payments FOR TABLE payment"""
    )
    sender_pid = int(primary.get_slot_value("walwitness_1", "active_pid"))

    # The paused apply worker delays the last commit until the copy is confirmed.
    client = primary.connect()
    with client.transaction():
        client.execute("LOCK payment IN SHARE MODE")
        primary.connect().execute(
            f"CREATE SUBSCRIPTION payments CONNECTION '{publisher.conninfo}' PUBLICATION payments"
        )
        get_worker_pid("relid IS NOT NULL AND wait_event = 'relation'")
        apply_pid = get_worker_pid("relid IS NULL AND wait_event = 'LogicalApplyMain'")
        os.kill(apply_pid, signal.SIGSTOP)
    try:
        get_worker_pid("wait_event = 'LogicalSyncStateChange'")
        # The witness still confirms the term, as it does while it throttles the stream.
        os.kill(sender_pid, signal.SIGSTOP)
        os.kill(apply_pid, signal.SIGCONT)
        get_worker_pid("relid IS NOT NULL AND wait_event = 'SyncRep'")
        yield standby, sender_pid
    finally:
        for pid in (sender_pid, apply_pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def list_slots(publisher):
    return publisher.query("SELECT array_agg(slot_name::text) FROM pg_replication_slots")


def test_drop_during_the_last_commit_leaves_no_slot(publisher, postgres_stream):
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(futures.ThreadPoolExecutor(1))
        with delay_last_commit(publisher, postgres_stream):
            primary = postgres_stream.primary
            drop = executor.submit(primary.connect().execute, "DROP SUBSCRIPTION payments")
            statement = "SELECT count(*) FROM pg_locks WHERE NOT granted"
            wait_until(lambda: primary.query(statement), "the statement waits for the worker")
            # Without this session, the confirmation before the slot's drop takes 100 ms.
            exchange_pid = primary.query(
                "SELECT max(pid) FROM pg_stat_activity WHERE query LIKE 'SET walwitness.term%%'"
            )
            os.kill(exchange_pid, signal.SIGSTOP)
            stack.callback(os.kill, exchange_pid, signal.SIGCONT)
        drop.result(TIMEOUT_SECONDS)
    assert not list_slots(publisher)


@pytest.mark.parametrize("is_commit_kept", [False, True], ids=["failover", "restart"])
def test_failure_during_the_last_commit_of_a_synchronization(
    publisher, postgres_stream, is_commit_kept
):
    stream = postgres_stream
    with delay_last_commit(publisher, stream) as (standby, sender_pid), pause_witness(stream):
        primary = stream.primary
        os.kill(sender_pid, signal.SIGKILL)
        primary.crash_server()

    if is_commit_kept:
        primary.start_server()
        stream.renew_term()
    else:
        stream.fail_over(standby)
    publisher.admin.execute("INSERT INTO payment VALUES (2)")
    deadline = time.monotonic() + SYNCHRONIZATION_TIMEOUT_SECONDS
    while standby.count_rows() != 2:
        assert time.monotonic() < deadline, standby.log_path.read_text()[-300:]
        time.sleep(0.1)
    wait_until(lambda: list_slots(publisher) == ["payments"], "the table's slot is dropped")
