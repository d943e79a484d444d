"""Reconfigures PostgreSQL nodes whose clients hold what the controller and the witness need."""

import contextlib
import os
import signal
import threading

import psycopg
import pytest

from lab import EAST_NODE, HOME_NODE, LOG_HOST, SPARE_HOST, STREAM, CommandError, wait_until
from postgres_lab import ADMINISTRATIVE, PostgresLab, retry_sql

LOCK_KEY = 8602275989016047219


def start_cluster(start_lab, settings=""):
    flags = [f"--database-flags={settings}"] if settings else []
    lab = start_lab("--replicas=1", *flags, lab_type=PostgresLab)
    lab.commit_on_primary("CREATE ROLE application LOGIN; CREATE TABLE ledger AS SELECT 1")
    retry_sql(lambda: lab.query(EAST_NODE, "TABLE ledger", options=""), "the standby answers")
    return lab


def connect_as(lab, name, **parameters):
    return psycopg.connect(lab.get_conninfo(name), autocommit=True, **parameters)


def assert_failover(lab):
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.commit_on_primary("INSERT INTO ledger VALUES (2)")
    assert lab.query(EAST_NODE, "TABLE ledger") == [1, 2]


def test_role_that_keeps_taking_the_control_lock_blocks_no_failover(start_lab):
    lab = start_cluster(start_lab)
    stop_event, locked_event = threading.Event(), threading.Event()

    def hold_lock(function):
        while not stop_event.wait(0.01):
            with contextlib.suppress(psycopg.Error):
                with connect_as(lab, EAST_NODE, user="application") as connection:
                    connection.execute(f"SELECT {function}({LOCK_KEY})")
                    locked_event.set()
                    while not stop_event.wait(0.01):
                        connection.execute("SELECT")

    for function in ("pg_advisory_lock", "pg_advisory_lock_shared"):
        threading.Thread(target=hold_lock, args=(function,), daemon=True).start()
    try:
        wait_until(locked_event.is_set, "the role holds the lock")
        lab.kill_nodes(HOME_NODE)
        assert_failover(lab)
    finally:
        stop_event.set()


def test_prepared_transaction_with_the_control_lock_blocks_no_move(start_lab):
    lab = start_cluster(start_lab, "--max_prepared_transactions=1")

    def prepare_transaction():
        with connect_as(lab, HOME_NODE, user="application") as connection:
            lock = f"SELECT pg_advisory_xact_lock({LOCK_KEY})"
            return connection.execute(f"BEGIN; {lock}; PREPARE TRANSACTION 'locked'")

    prepared = "SELECT gid FROM pg_prepared_xacts"
    retry_sql(lambda: lab.query(HOME_NODE, prepared) or not prepare_transaction(), "it prepares")
    lab.run_walwitness("move", STREAM, "--to", SPARE_HOST)
    lab.commit_on_primary("INSERT INTO ledger VALUES (2)")
    assert lab.query(HOME_NODE, prepared) == ["locked"]


@pytest.mark.parametrize("key", [LOCK_KEY, LOCK_KEY - 1], ids=["release_0_1_0", "random_key"])
def test_control_lock_excludes_another_controller(start_lab, key):
    lab = start_cluster(start_lab)
    parameters = {"application_name": "walwitness_control", "options": ADMINISTRATIVE}
    with connect_as(lab, HOME_NODE, **parameters) as connection:
        connection.execute(f"SELECT pg_advisory_lock({key})")
        with pytest.raises(CommandError, match=f"cannot seal {HOME_NODE}|did not finish a request"):
            lab.run_walwitness("move", STREAM, "--to", SPARE_HOST, "--retry-timeout=0")
        setting = connection.execute("SHOW synchronous_standby_names").fetchone()
        assert setting == ("walwitness_1",)


def open_connections(stack, lab, name, **parameters):
    """Opens connections until the server refuses one."""
    with pytest.raises(psycopg.OperationalError, match="too many clients|max_wal_senders"):
        while True:
            stack.enter_context(contextlib.closing(connect_as(lab, name, **parameters)))


def test_failover_to_a_standby_whose_connections_are_all_taken(start_lab):
    lab = start_cluster(start_lab)
    with contextlib.ExitStack() as stack:
        administrator = stack.enter_context(contextlib.closing(lab.connect(EAST_NODE)))
        statement = """SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
            WHERE application_name = 'walwitness_control'"""
        lab.run_lab("pause", *(name for name in lab.nodes if name.startswith("controller")))
        administrator.execute(statement)
        open_connections(stack, lab, EAST_NODE)
        lab.kill_nodes(HOME_NODE)
        lab.run_walwitness("promote", STREAM)
        lab.wait_for_new_primary(HOME_NODE)
        administrator.execute("INSERT INTO ledger VALUES (2)")


def test_witness_replacement_while_clients_take_every_wal_sender_and_slot(start_lab):
    lab = start_cluster(start_lab)
    create_slots = """SELECT pg_create_physical_replication_slot('client_' || index)
        FROM generate_series((SELECT count(*) + 1 FROM pg_replication_slots),
            current_setting('max_replication_slots')::int) AS index"""
    retry_sql(lambda: lab.query(HOME_NODE, create_slots), "the slots are taken")
    controllers = [name for name in lab.nodes if name.startswith("controller")]
    lab.run_lab("pause", *controllers)
    lab.kill_nodes(LOG_HOST)
    senders = "SELECT pid FROM pg_stat_replication"
    wait_until(lambda: not lab.query(HOME_NODE, senders), "the witness's WAL senders exit")
    with contextlib.ExitStack() as stack:
        open_connections(stack, lab, HOME_NODE, replication="true")
        lab.run_lab("resume", *controllers)
        assert lab.wait_for_term_above(1)["primary"] == HOME_NODE
        lab.commit_on_primary("INSERT INTO ledger VALUES (2)")


def test_smart_shutdown_of_an_idle_primary_finishes(start_lab):
    lab = start_cluster(start_lab)
    lab.run_lab("pause", EAST_NODE)
    os.kill(lab.nodes[HOME_NODE]["pid"], signal.SIGTERM)
    lab.wait_until_stopped(HOME_NODE)
    assert "database system is shut down" in lab.read_log(HOME_NODE)
    lab.run_lab("resume", EAST_NODE)
    assert_failover(lab)


@pytest.mark.parametrize("fault", [signal.SIGTERM, signal.SIGSTOP], ids=["shutdown", "hang"])
def test_primary_that_streams_but_admits_no_client_is_replaced(start_lab, fault):
    lab = start_cluster(start_lab)
    pid = lab.nodes[HOME_NODE]["pid"]
    with contextlib.closing(lab.connect(HOME_NODE)):
        os.kill(pid, fault)
        try:
            assert_failover(lab)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
