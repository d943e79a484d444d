"""Promotes standbys whose replay lags their received log, and restarts ones that passed a fork."""

import contextlib
import subprocess

import psycopg
import pytest

from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    wait_until,
)
from postgres_lab import ADMINISTRATIVE, PostgresLab, retry_sql
from postgres_stream import parse_lsn

PAGE_BYTES = 8192
SEGMENT_BYTES = 16 << 20
# The size of a record from pg_logical_emit_message(false, 'p', ...) without its content.
MESSAGE_OVERHEAD_BYTES = 55
STARTUP_WAIT = "SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'startup'"


def start_cluster(start_lab, *flags):
    settings = "--database-flags=--bgwriter_lru_maxpages=0 --autovacuum=off"
    lab = start_lab(settings, *flags, lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE ledger AS SELECT 0 AS id")
    lab.commit_on_primary("CREATE TABLE report AS SELECT generate_series(1, 10) AS id")
    for name in set(lab.list_database_nodes()) - {HOME_NODE}:
        for source in ("streaming", "archive"):
            lab.alter_system(name, f"max_standby_{source}_delay", "-1")
        retry_sql(lambda: lab.query(name, "TABLE report", options=""), f"{name} has the tables")
    return lab


def insert_rows(lab):
    lab.commit_on_primary("INSERT INTO ledger SELECT generate_series(1, 1000)")


def count_rows(lab, name, options=ADMINISTRATIVE):
    return lab.query(name, "SELECT count(*) FROM ledger WHERE id > 0", options)[0]


def wait_for_receipt(lab, name):
    (lsn,) = lab.query(HOME_NODE, "SELECT pg_current_wal_flush_lsn()")
    statement = f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'"
    wait_until(lambda: lab.query(name, statement)[0], f"{name} receives {lsn}")


def block_replay(lab, cause):
    """Returns the connection of the standby's reader, which must stay open."""
    reader = lab.connect(EAST_NODE)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    if cause == "pause":
        reader.execute("SELECT pg_wal_replay_pause()")
    elif cause == "lock":
        reader.execute("TABLE report")
        lab.commit_on_primary("ALTER TABLE report ADD COLUMN note text")
    else:
        reader.execute("TABLE report")
        lab.commit_on_primary("DELETE FROM report WHERE id > 1")
        lab.commit_on_primary("VACUUM report")
    insert_rows(lab)
    event = {"pause": "RecoveryPause", "lock": "relation", "snapshot": "RecoveryConflictSnapshot"}
    wait_until(lambda: lab.query(EAST_NODE, STARTUP_WAIT) == [event[cause]], "replay is blocked")
    return reader


def switch_segment(lab, free_bytes):
    """Writes a segment switch record that starts `free_bytes` before the end of a segment."""
    with lab.connect(HOME_NODE, ADMINISTRATIVE) as connection:
        while True:
            (text,) = connection.execute("SELECT pg_current_wal_insert_lsn()").fetchone()
            remaining_bytes = -parse_lsn(text) % SEGMENT_BYTES
            if remaining_bytes == free_bytes:
                # A standby that receives both records at once would replay the second one too.
                for name in (EAST_NODE, WEST_NODE):
                    wait_until(lambda: lab.has_replayed(name, parse_lsn(text)), f"{name} replays")
                connection.execute("SELECT pg_switch_wal()")
                return
            size = remaining_bytes - free_bytes - MESSAGE_OVERHEAD_BYTES
            if remaining_bytes > PAGE_BYTES:
                size = max(remaining_bytes // 2 - PAGE_BYTES, 1000)
            connection.execute(
                "SELECT pg_logical_emit_message(false, 'p', repeat('x', %s))", (max(size, 256),)
            )


@pytest.mark.parametrize("free_bytes", [24, 16, 1024])
def test_promotion_when_a_record_without_data_ends_the_log(start_lab, free_bytes):
    lab = start_cluster(start_lab)
    insert_rows(lab)
    switch_segment(lab, free_bytes)
    wait_for_receipt(lab, EAST_NODE)
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("INSERT INTO ledger VALUES (1001)")
    for name in (EAST_NODE, WEST_NODE):
        retry_sql(lambda: count_rows(lab, name, options="") == 1001, f"{name} has every row")


@pytest.mark.parametrize("cause", ["lock", "snapshot", "pause"])
def test_failover_to_a_standby_whose_replay_is_blocked(start_lab, cause):
    lab = start_cluster(start_lab, "--replicas=1")
    with contextlib.closing(block_replay(lab, cause)):
        for _ in range(2):
            insert_rows(lab)
            lab.commit_on_primary("SELECT pg_switch_wal()")
        (replay_lsn,) = lab.query(EAST_NODE, "SELECT pg_last_wal_replay_lsn()")
        lab.wait_for_stream(
            f"the witness releases {replay_lsn}",
            lambda entry: entry["start_lsn"] > parse_lsn(replay_lsn),
        )
        lab.kill_nodes(HOME_NODE, wipe=True)
        assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert count_rows(lab, EAST_NODE) == 3000


@pytest.mark.parametrize("case", ["unaligned", "aligned", "restarted"])
def test_allowed_data_loss_keeps_log_that_a_standby_has_not_replayed(start_lab, case):
    lab = start_cluster(start_lab, "--no-auto-failover")
    with contextlib.closing(block_replay(lab, "lock")):
        wait_until(lambda: count_rows(lab, WEST_NODE) == 1000, "the other standby replays")
        lab.run_lab("partition", WEST_NODE, LOG_HOST)
        insert_rows(lab)
        if case == "aligned":
            lab.commit_on_primary("SELECT pg_switch_wal()")
        wait_for_receipt(lab, EAST_NODE)
        lab.kill_nodes(HOME_NODE, LOG_HOST, wipe=True)
        if case == "restarted":
            lab.kill_nodes(EAST_NODE)
            lab.start_nodes(EAST_NODE)
            retry_sql(lambda: lab.query(EAST_NODE, "SELECT 1"), "the standby opens")
        target = ("--to", WEST_NODE) if case == "aligned" else ()
        lab.run_walwitness("promote", STREAM, "--allow-data-loss", *target)
    assert count_rows(lab, lab.get_stream()["primary"]) == 2000


def create_fork(lab):
    """Leaves EAST_NODE stopped, with 1,000 rows that the new primary, WEST_NODE, lacks. Its minimum
    recovery point is before the fork."""
    lab.run_lab("partition", WEST_NODE, LOG_HOST)
    insert_rows(lab)
    wait_until(lambda: count_rows(lab, EAST_NODE) == 1000, "the standby replays")
    lab.kill_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE, LOG_HOST, wipe=True)
    lab.run_walwitness("promote", STREAM, "--allow-data-loss", "--to", WEST_NODE)
    lab.run_lab("heal")
    assert count_rows(lab, WEST_NODE) == 0


def assert_rejoin_discards_rows(lab):
    with pytest.raises(CommandError, match="--discard-lost-commits"):
        lab.run_lab("rejoin", EAST_NODE)
    # The lab starts a node without this file through `rejoin --discard-lost-commits`.
    (lab.get_data_directory(EAST_NODE) / "standby.signal").unlink()
    lab.start_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO ledger VALUES (1)")
    assert retry_sql(lambda: count_rows(lab, EAST_NODE, options=""), "the standby answers") == 1


def test_rejoin_finds_wal_beyond_the_minimum_recovery_point(start_lab):
    lab = start_cluster(start_lab, "--no-auto-failover")
    create_fork(lab)
    assert_rejoin_discards_rows(lab)


@pytest.mark.parametrize("has_history_file", [False, True], ids=["old_timeline", "new_timeline"])
def test_diverged_standby_that_restarts_serves_nothing(start_lab, has_history_file):
    lab = start_cluster(start_lab, "--no-auto-failover")
    create_fork(lab)
    directory = lab.get_data_directory(EAST_NODE)
    with (directory / "postgresql.auto.conf").open("a") as file:
        file.write(f"primary_conninfo = '{get_witness_conninfo(lab)}'\n")
    if has_history_file:
        source = lab.get_data_directory(WEST_NODE) / "pg_wal/00000002.history"
        subprocess.run(["cp", "--preserve", source, directory / "pg_wal"], check=True)
    lab.run_lab("pause", *CONTROLLERS)
    lab.start_nodes(EAST_NODE)
    retry_sql(lambda: count_rows(lab, EAST_NODE) == 1000, "the standby replays past the fork")
    witness = lab.get_stream()["log_host"]
    wait_until(lambda: f"replica {EAST_NODE} at" in lab.read_log(witness), "it connects")
    for _ in range(20):
        with pytest.raises(psycopg.errors.CannotConnectNow, match="has not caught up"):
            count_rows(lab, EAST_NODE, options="")
    with pytest.raises(CommandError, match="timeline 2 forked"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=0")
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_until_stopped(EAST_NODE)
    assert_rejoin_discards_rows(lab)


def test_diverged_standby_that_reaches_no_witness_is_no_evidence_of_commits(start_lab):
    lab = start_cluster(start_lab, "--no-auto-failover")
    create_fork(lab)
    lab.run_lab("pause", *CONTROLLERS)
    lab.start_nodes(EAST_NODE)
    retry_sql(lambda: count_rows(lab, EAST_NODE) == 1000, "the standby replays past the fork")
    with pytest.raises(CommandError, match="missed a promotion that dropped commits"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=0")
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_until_stopped(EAST_NODE)
    assert_rejoin_discards_rows(lab)


def get_witness_conninfo(lab):
    port = lab.get_port(lab.get_stream()["log_host"])
    return f"host=127.0.0.1 port={port} user={STREAM} application_name={EAST_NODE}"


def test_repointing_keeps_the_connection_settings(start_lab):
    lab = start_cluster(start_lab, "--tls")
    settings = ["channel_binding=require", "dbname=postgres", "keepalives_idle=7"]
    if int(lab.query(EAST_NODE, "SHOW server_version_num")[0]) >= 160000:
        settings.append("require_auth=scram-sha-256")
    (conninfo,) = lab.query(EAST_NODE, "SHOW primary_conninfo")
    lab.alter_system(EAST_NODE, "primary_conninfo", " ".join([conninfo, *settings]))
    lab.run_walwitness("move", STREAM, "--to", SPARE_HOST)
    insert_rows(lab)
    retry_sql(lambda: count_rows(lab, EAST_NODE) == 1000, "the standby streams from the new host")
    lab.run_lab("rejoin", EAST_NODE)
    (new_conninfo,) = retry_sql(lambda: lab.query(EAST_NODE, "SHOW primary_conninfo"), "it starts")
    assert set(settings) <= set(new_conninfo.split())
    assert set(conninfo.split()) - set(new_conninfo.split()), "the port has not changed"
