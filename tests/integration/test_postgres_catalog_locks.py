"""An exclusive lock on a system catalog blocks logins, which every reconfiguration needs."""

import contextlib
import time
from concurrent import futures

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, wait_until
from module_server import COUNT, PRELOAD_SETTINGS, run_module_server
from postgres_lab import PostgresLab

NO_AGENT = pytest.param(
    "pg_authid",
    [],
    marks=pytest.mark.xfail(reason="no controller can log in to the standby", strict=True),
)


@pytest.mark.parametrize(
    "statement", ["VACUUM FULL pg_authid", "VACUUM FULL pg_attribute", "REINDEX TABLE pg_class"]
)
def test_maintenance_of_a_catalog_keeps_no_lock_while_the_witness_is_down(start_lab, statement):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    with contextlib.closing(lab.connect(HOME_NODE, "-c walwitness.confirm_reads=off")) as client:
        client.execute("CREATE TABLE payment (id int)")
        with lab.pause_nodes(*CONTROLLERS):
            lab.kill_nodes(LOG_HOST)
            client.pgconn.send_query(statement.encode())

            def is_finished():
                client.pgconn.consume_input()
                return not client.pgconn.is_busy()

            wait_until(is_finished, "the statement finishes")
            while result := client.pgconn.get_result():
                assert not result.error_message
            client.pgconn.send_query(b"INSERT INTO payment VALUES (1)")
            waits = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
            wait_until(lambda: lab.query(HOME_NODE, waits), "the next commit waits")
        wait_until(is_finished, "another witness acknowledges that commit")


@pytest.mark.parametrize(
    "catalog, flags", [("pg_attribute", []), ("pg_authid", ["--agents"]), NO_AGENT]
)
def test_replayed_catalog_lock_blocks_no_failover(start_lab, catalog, flags):
    lab = start_lab("--replicas=1", *flags, lab_type=PostgresLab)
    lock_query = f"""SELECT count(*) FROM pg_locks
        WHERE relation = {lab.query(HOME_NODE, f"SELECT '{catalog}'::regclass::oid")[0]}
          AND mode = 'AccessExclusiveLock'"""
    message = "SELECT pg_logical_emit_message(true, 'test', '')"
    # A controller's open session can have every catalog entry that it needs in its caches.
    end_sessions = """SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
        WHERE application_name = 'walwitness_control'"""
    with contextlib.ExitStack() as stack:
        locker, writer, observer = (
            stack.enter_context(contextlib.closing(lab.connect(name)))
            for name in (HOME_NODE, HOME_NODE, EAST_NODE)
        )
        # These load the sessions' catalog caches.
        observer.execute(lock_query)
        observer.execute(end_sessions)
        writer.execute(message)
        # The first step of VACUUM FULL. The commit then flushes the lock's record.
        locker.execute(f"BEGIN; LOCK TABLE {catalog}")
        writer.execute(message)
        wait_until(lambda: observer.execute(lock_query).fetchone()[0], "the standby has the lock")
        observer.execute(end_sessions)
        lab.kill_nodes(HOME_NODE, wipe=True)
    if catalog == "pg_authid" and not flags:
        time.sleep(15)
        assert lab.get_stream()["primary"] == EAST_NODE
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.commit_on_primary("CREATE TABLE payment ()")


def test_reindex_in_a_transaction_block_survives_the_loss_of_the_witness(start_lab):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    message = "SELECT pg_logical_emit_message(true, 'test', '')"
    with contextlib.ExitStack() as stack:
        client, writer = (
            stack.enter_context(contextlib.closing(lab.connect(HOME_NODE))) for _ in range(2)
        )
        writer.execute(message)
        client.execute("BEGIN; REINDEX TABLE pg_authid")
        # This commit sends the lock's record to the standby.
        writer.execute(message)
        lab.kill_nodes(LOG_HOST)
        lab.expected_dead_nodes.add(HOME_NODE)
        client.pgconn.send_query(b"COMMIT")
        entry = lab.wait_for_stream(
            "a new term serves", lambda entry: entry["term"] > 1 and entry["state"] == "serving"
        )
    assert entry["primary"] == HOME_NODE


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_commit_with_a_catalog_lock_admits_logins_and_shows_nothing(preload_setting):
    with run_module_server(preload_setting) as server:
        client, reader = server.connect("postgres"), server.connect_client()
        client.execute("BEGIN; INSERT INTO payment VALUES (1); LOCK pg_authid")
        executor = futures.ThreadPoolExecutor(1)
        commit = executor.submit(client.execute, "COMMIT")
        executor.shutdown(wait=False)
        server.connect_client()
        read = server.start_waiting(reader, COUNT, "Extension")
        assert server.complete_with_witness(read, commit)[0].fetchone() == (1,)


def admits_login(lab, name):
    with contextlib.suppress(psycopg.OperationalError):
        psycopg.connect(lab.get_conninfo(name), connect_timeout=2).close()
        return True
    return False


def test_agent_repoints_a_standby_with_a_replayed_lock(start_lab):
    lab = start_lab("--replicas=1", "--agents", lab_type=PostgresLab)
    message = "SELECT pg_logical_emit_message(true, 'test', '')"
    with contextlib.ExitStack() as stack:
        client, writer = (
            stack.enter_context(contextlib.closing(lab.connect(HOME_NODE))) for _ in range(2)
        )
        writer.execute(message)
        client.execute("BEGIN; CREATE TABLE payment (); LOCK pg_authid")
        writer.execute(message)
        wait_until(lambda: not admits_login(lab, EAST_NODE), "the standby has the lock")
        lab.kill_nodes(LOG_HOST)
        client.pgconn.send_query(b"COMMIT")
        wait_until(lambda: admits_login(lab, EAST_NODE), "the standby has the commit")
    assert lab.query(EAST_NODE, "TABLE payment") == []
