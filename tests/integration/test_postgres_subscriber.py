"""A primary that subscribes to another server reports only what the witness has confirmed."""

import signal
import time

import pytest

from lab import wait_until
from module_server import NAMES, WITNESS, run_module_server
from standalone_postgres import StandalonePostgres, query_value

# Longer than wal_receiver_status_interval.
OBSERVATION_SECONDS = 1.5
WORKER_PID = "SELECT max(pid) FROM pg_stat_subscription"
PREPARED_COUNT = "SELECT count(*) FROM pg_prepared_xacts"
# The exit of a process that has had a temporary table aborts its transaction early.
TEMPORARY_TABLE_TRIGGER = """
    CREATE FUNCTION create_table() RETURNS trigger LANGUAGE plpgsql AS
      'BEGIN CREATE TEMPORARY TABLE scratch (); RETURN NULL; END';
    CREATE TRIGGER create_table AFTER INSERT ON payment FOR EACH ROW WHEN (NEW.id = -1)
      EXECUTE FUNCTION create_table();
    ALTER TABLE payment ENABLE ALWAYS TRIGGER create_table"""
DEFERRED_TRIGGER = """
    CREATE TABLE audit (id int);
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
      'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON payment INITIALLY DEFERRED FOR EACH ROW
      EXECUTE FUNCTION audit();
    ALTER TABLE payment ENABLE ALWAYS TRIGGER audit"""
ABORTS_EARLY = pytest.mark.xfail(reason="that abort advances the origin", raises=AssertionError)


@pytest.fixture
def publisher():
    publisher = StandalonePostgres()
    try:
        publisher.create_cluster(wal_level="logical", max_prepared_transactions=2, fsync="off")
        publisher.start_server()
        publisher.admin.execute("CREATE TABLE payment (id int PRIMARY KEY)")
        publisher.admin.execute("CREATE PUBLICATION everything FOR ALL TABLES")
        yield publisher
    finally:
        publisher.destroy_cluster()


@pytest.fixture
def server(publisher):
    settings = {"wal_receiver_status_interval": "1s", "wal_retrieve_retry_interval": "100ms"}
    with run_module_server("shared_preload_libraries", **settings) as server:
        server.start_receiver(WITNESS)
        server.admin.execute(
            f"CREATE SUBSCRIPTION copy CONNECTION 'host={publisher.directory} user=postgres'"
            " PUBLICATION everything WITH (two_phase = on, copy_data = off)"
        )
        publisher.admin.execute("INSERT INTO payment VALUES (1)")
        wait_until(server.count_visible_rows, "the subscription applies a row")
        yield server


def run_and_get_lsn(publisher, statement):
    publisher.admin.execute(statement)
    return query_value(publisher.admin, "SELECT pg_current_wal_flush_lsn()")


def is_reported(publisher, lsn):
    statement = "SELECT confirmed_flush_lsn >= %s FROM pg_replication_slots"
    return query_value(publisher.admin, statement, lsn)


@pytest.mark.parametrize("action, row_count", [("COMMIT", 2), ("ROLLBACK", 1)])
def test_second_phase_waits_for_the_witness(publisher, server, action, row_count):
    publisher.admin.execute("BEGIN; INSERT INTO payment VALUES (2)")
    lsn = run_and_get_lsn(publisher, "PREPARE TRANSACTION 'a'")
    wait_until(lambda: is_reported(publisher, lsn), "the subscription prepares")
    server.disconnect_witness()
    pid = query_value(server.admin, WORKER_PID)

    lsn = run_and_get_lsn(publisher, f"{action} PREPARED 'a'")

    server.wait_for_event(pid, "SyncRep")
    server.admin.execute("SELECT pg_cancel_backend(%s), pg_terminate_backend(%s)", [pid, pid])
    time.sleep(OBSERVATION_SECONDS)
    assert not is_reported(publisher, lsn)
    assert (server.count_visible_rows(), query_value(server.admin, PREPARED_COUNT)) == (1, 1)
    server.start_receiver(WITNESS)
    wait_until(lambda: is_reported(publisher, lsn), "the subscription reports the second phase")
    assert server.count_visible_rows() == row_count
    assert query_value(server.admin, PREPARED_COUNT) == 0


def test_restart_does_not_report_an_unconfirmed_commit(publisher, server):
    server.disconnect_witness()
    lsn = run_and_get_lsn(publisher, "INSERT INTO payment VALUES (2)")
    server.wait_for_event(query_value(server.admin, WORKER_PID), "SyncRep")

    server.stop_server(signal.SIGQUIT)
    server.start_server()

    wait_until(lambda: query_value(server.admin, WORKER_PID), "a worker runs")
    time.sleep(OBSERVATION_SECONDS)
    assert not is_reported(publisher, lsn)
    server.start_receiver(WITNESS)
    wait_until(lambda: is_reported(publisher, lsn), "the subscription reports the commit")
    assert server.count_visible_rows() == 2


@pytest.mark.parametrize(
    "triggers",
    [
        pytest.param(TEMPORARY_TABLE_TRIGGER, id="temporary_table"),
        pytest.param(DEFERRED_TRIGGER, id="deferred"),
        pytest.param(
            f"{TEMPORARY_TABLE_TRIGGER}; {DEFERRED_TRIGGER}", id="both", marks=ABORTS_EARLY
        ),
    ],
)
def test_refused_commit_of_a_parallel_worker_is_applied_again(publisher, server, triggers):
    if server.admin.info.server_version < 160000:
        pytest.skip("parallel apply workers need PostgreSQL 16")
    row_count = 5000
    publisher.alter_system("logical_decoding_work_mem", "64kB")
    server.admin.execute("ALTER SUBSCRIPTION copy DISABLE")
    wait_until(lambda: not query_value(server.admin, WORKER_PID), "the worker exits")
    server.admin.execute(triggers)
    server.admin.execute("ALTER SUBSCRIPTION copy SET (streaming = parallel, run_as_owner = true)")
    server.admin.execute("ALTER SUBSCRIPTION copy ENABLE")
    publisher.admin.execute("INSERT INTO payment SELECT generate_series(%s, -1)", [-row_count])
    wait_until(lambda: server.count_visible_rows() > row_count, "a parallel worker commits")
    waiting_pid = """SELECT max(pid) FROM pg_stat_activity
        WHERE backend_type ~ 'parallel' AND wait_event = 'relation'"""
    with server.connect_client() as blocker:
        blocker.execute("BEGIN; LOCK payment IN SHARE MODE")
        publisher.admin.execute("INSERT INTO payment SELECT generate_series(2, %s)", [row_count])
        pid = wait_until(lambda: query_value(server.admin, waiting_pid), "a parallel worker waits")
        leader_pid = query_value(server.admin, "SELECT max(leader_pid) FROM pg_stat_subscription")
        server.wait_for_event(leader_pid, "applytransaction")
        server.alter_system(NAMES, "")
        blocker.execute("ROLLBACK")
    has_exited = "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: query_value(server.admin, has_exited, pid), "the module refuses the commit")

    server.alter_system(NAMES, WITNESS)

    lsn = run_and_get_lsn(publisher, "INSERT INTO payment VALUES (0)")
    wait_until(lambda: is_reported(publisher, lsn), "the subscription reports a later commit")
    assert server.count_visible_rows() == 2 * row_count + 1
