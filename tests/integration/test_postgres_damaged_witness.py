"""Commits that are intact in a PostgreSQL witness's log, whose last write is damaged."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, TIMEOUT_SECONDS, wait_until
from postgres_lab import PostgresLab, retry_sql
from test_disks import flip_bit

# Their log fits in one message of the WAL sender (128 KiB), and so in one write of the witness.
COMMIT_COUNT = 14


def commit_row(connection, index):
    message = f"pg_logical_emit_message(true, 'test', repeat('<value {index:04}>', 700))"
    connection.execute(f"INSERT INTO payment SELECT {index} FROM {message}")


def test_allow_data_loss_keeps_concurrent_commits_before_the_damage(start_lab):
    lab = start_lab("--replicas=1", "--no-auto-failover", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the table")
    lab.kill_nodes(*CONTROLLERS, EAST_NODE)
    # A statement that confirms its reads would wait for the witness before its commit.
    options = "-c walwitness.confirm_reads=off"
    connections = [lab.connect(HOME_NODE, options) for _ in range(COMMIT_COUNT)]
    statement = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    lab.kill_nodes(LOG_HOST)
    executor = ThreadPoolExecutor(COMMIT_COUNT)
    commits = []
    for index, connection in enumerate(connections):
        commits.append(executor.submit(commit_row, connection, index))
        wait_until(lambda: lab.query(HOME_NODE, statement) == [len(commits)], "the commit waits")
    executor.shutdown(wait=False)
    with lab.pause_nodes(HOME_NODE):
        lab.start_nodes(LOG_HOST)
        witness_pid = lab.refresh_nodes()[LOG_HOST]["pid"]
    for commit in commits:
        commit.result(TIMEOUT_SECONDS)
    # Stops the witness before it saves its next commit_lsn.
    os.kill(witness_pid, signal.SIGSTOP)
    lab.kill_nodes(LOG_HOST, HOME_NODE)
    flip_bit(lab, LOG_HOST, b"<value %04d>" % (COMMIT_COUNT - 1))
    lab.start_nodes(LOG_HOST, EAST_NODE)

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    statement = "SELECT count(*) FROM payment"
    rows = retry_sql(lambda: lab.query(EAST_NODE, statement, options=""), "the successor answers")
    # One checksum covers up to 64 KiB, which holds fewer than 8 of these commits.
    assert rows[0] >= COMMIT_COUNT - 9
