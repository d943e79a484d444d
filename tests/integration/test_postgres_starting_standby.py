"""A standby that restarts during a transaction with over 64 subtransactions streams and replays,
but admits no connection until that transaction has ended."""

import contextlib
import os
import signal
import time

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, wait_until
from postgres_lab import PostgresLab, retry_sql

SUBTRANSACTIONS = """DO $$ BEGIN FOR row_id IN 1..100 LOOP
    BEGIN INSERT INTO payment VALUES (row_id); EXCEPTION WHEN unique_violation THEN NULL; END;
END LOOP; END $$"""


@contextlib.contextmanager
def restart_standby_in_transaction(lab):
    """Yields the connection of the open transaction."""
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    with contextlib.closing(lab.connect(HOME_NODE)) as connection:
        connection.execute("BEGIN")
        connection.execute(SUBTRANSACTIONS)
        lab.query(HOME_NODE, "CHECKPOINT")
        lsn = lab.commit_marker(HOME_NODE)
        wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the checkpoint")
        lab.query(EAST_NODE, "CHECKPOINT")
        host = lab.get_stream()["log_host"]
        log_length = len(lab.read_log(host))
        lab.stop_nodes(EAST_NODE)
        lab.start_nodes(EAST_NODE)
        wait_until(
            lambda: "not yet accepting connections" in lab.read_log(host)[log_length:]
            or "is starting up" in lab.read_log(host)[log_length:],
            "the standby streams, and refuses the witness",
        )
        yield connection


def test_transaction_larger_than_the_cap_commits(start_lab):
    lab = start_lab("--replicas=1", "--stream-cap=16MiB", lab_type=PostgresLab)
    with restart_standby_in_transaction(lab) as connection:
        message = "pg_logical_emit_message(true, 'test', repeat('x', 1048576))"
        statement = f"SELECT count({message}) FROM generate_series(1, 40); COMMIT"
        connection.pgconn.send_query(statement.encode())
        wait_until(lambda: lab.query(HOME_NODE, "TABLE payment"), "the transaction commits")
    lab.query(HOME_NODE, "CHECKPOINT")
    retry_sql(lambda: len(lab.query(EAST_NODE, "TABLE payment")) == 100, "the standby opens")


def test_agent_leaves_the_standby_alone(start_lab):
    lab = start_lab("--replicas=1", "--agents", lab_type=PostgresLab)
    with restart_standby_in_transaction(lab):
        # The agent restarts a standby whose recovery has been stalled 15 s after a start of 5 s.
        time.sleep(28)
        assert "its recovery is stalled" not in lab.read_log(EAST_NODE)


@pytest.mark.parametrize("witness_count", [1, 2])
def test_agent_lets_the_standby_take_over(start_lab, witness_count):
    flags = ("--replicas=1", "--agents", f"--witnesses={witness_count}")
    lab = start_lab(*flags, lab_type=PostgresLab)
    lab.wait_for_witnesses(witness_count)
    owner = lab.get_stream()["log_host"]
    with restart_standby_in_transaction(lab), lab.pause_nodes(*CONTROLLERS):
        if witness_count == 2:
            # Only the mirror gets the next commit.
            lab.run_lab("partition", HOME_NODE, owner)
        lab.query(HOME_NODE, "INSERT INTO payment VALUES (0) RETURNING id", options="")
        lab.kill_nodes(HOME_NODE, wipe=True)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.commit_on_primary("CREATE TABLE refund ()")
    assert lab.query(EAST_NODE, "TABLE payment") == [0]


def test_agent_ends_a_recovery_despite_an_apply_delay(start_lab):
    lab = start_lab("--replicas=1", "--agents", lab_type=PostgresLab)
    directory = lab.get_data_directory(EAST_NODE)
    with restart_standby_in_transaction(lab):
        with (directory / "postgresql.auto.conf").open("a") as file:
            file.write("recovery_min_apply_delay = '1h'\n")
        os.kill(int((directory / "postmaster.pid").read_text().split()[0]), signal.SIGHUP)
        lab.query(HOME_NODE, "INSERT INTO payment VALUES (0)", options="")
        lab.kill_nodes(HOME_NODE, wipe=True)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert lab.query(EAST_NODE, "TABLE payment") == [0]


def test_standby_that_has_forked_rejoins_a_primary_that_returns(start_lab):
    lab = start_lab("--replicas=1", "--agents", lab_type=PostgresLab)
    with lab.pause_nodes(*CONTROLLERS):
        with restart_standby_in_transaction(lab) as connection:
            with lab.pause_nodes(HOME_NODE):
                history_path = lab.get_data_directory(EAST_NODE) / "pg_wal/00000002.history"
                wait_until(history_path.exists, "the standby forks")
            connection.execute("COMMIT")
    retry_sql(lambda: len(lab.query(EAST_NODE, "TABLE payment", "")) == 100, "the standby follows")


@pytest.mark.xfail(reason="no controller can log in to the standby, to promote it", strict=True)
def test_standby_without_an_agent_takes_over(start_lab):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    with restart_standby_in_transaction(lab):
        lab.kill_nodes(HOME_NODE, wipe=True)
    time.sleep(15)
    assert lab.get_stream()["primary"] == EAST_NODE
