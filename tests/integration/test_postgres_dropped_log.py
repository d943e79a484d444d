"""A standby was stopped during an override of `promote` that kept the primary's timeline."""

import pytest

from etcd_backup import run_as_operator
from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    wait_until,
)
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_rejoin
from walwitness_lab.postgres_programs import give_to_server_user


def promote_with_data_loss(lab, override="--allow-data-loss"):
    lab.retry_walwitness("promote", STREAM, "--to", HOME_NODE, override)
    # The standby must find the new term at its former log host, while no controller repoints it.
    lab.retry_walwitness("move", STREAM, "--to", LOG_HOST)


def restart_members(lab, primary=HOME_NODE, log_host=LOG_HOST):
    """As a power loss would."""
    lab.kill_nodes(primary, log_host)
    lab.clear_tmpfs_state(log_host)
    lab.start_nodes(primary, log_host)


def drop_commits(start_lab, has_backlog=False, override="--allow-data-loss", writes_wal=False):
    """Returns a lab in which only the stopped standby has the rows from 2 on."""
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    if has_backlog:
        lab.query(EAST_NODE, "SELECT pg_wal_replay_pause()")
        lab.commit_on_primary("CREATE TABLE filler AS SELECT generate_series(1, 2000000)")
    with lab.pause_nodes(*CONTROLLERS):
        lab.copy_data_directory(HOME_NODE)
    lab.commit_on_primary("INSERT INTO payment SELECT generate_series(2, 2000)")
    lsn = lab.commit_marker(HOME_NODE)
    if has_backlog:
        lsn = lab.query(HOME_NODE, "SELECT pg_current_wal_flush_lsn()::text")[0]
        statement = f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'"
        wait_until(lambda: lab.query(EAST_NODE, statement)[0], "the standby has the commit")
    else:
        wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the commit")
    lab.stop_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE, LOG_HOST, wipe=True)
    lab.restore_data_directory(HOME_NODE)
    give_to_server_user(lab.get_data_directory(HOME_NODE), is_recursive=True)
    lab.start_nodes(HOME_NODE, LOG_HOST)
    if writes_wal:
        # As archive_timeout would. The term then starts above the standby's end.
        retry_sql(lambda: lab.query(HOME_NODE, "SELECT pg_switch_wal()"), "the primary runs")
    promote_with_data_loss(lab, override)
    return lab


@pytest.mark.parametrize("override", ["--allow-data-loss", "--trust-disk"])
def test_rejoin_replaces_the_dropped_commits_only_on_request(start_lab, override):
    lab = drop_commits(start_lab, override=override)
    with pytest.raises(CommandError, match="may hold the only copy"):
        run_rejoin(lab, EAST_NODE)
    assert "base backup" in run_rejoin(lab, EAST_NODE, "--discard-lost-commits")
    lab.start_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (-1)")
    lab.kill_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert lab.query(EAST_NODE, "SELECT id FROM payment ORDER BY id") == [-1, 1]


@pytest.mark.parametrize(
    "override, is_repeated",
    [("--allow-data-loss", False), ("--allow-data-loss", True), ("--trust-disk", False)],
)
def test_standby_is_stopped_although_it_has_overwritten_its_dropped_log(
    start_lab, override, is_repeated
):
    lab = drop_commits(start_lab, override=override)
    lab.run_walwitness("stream", "set", STREAM, "--no-require-replica")
    lab.write_log(1)
    if is_repeated:
        restart_members(lab)
        promote_with_data_loss(lab)
    lab.expected_dead_nodes.add(EAST_NODE)
    with lab.pause_nodes(*CONTROLLERS):
        lab.run_lab("start", EAST_NODE)
        # Replay ends the receiver at the first invalid record, so it may not get all new log.
        statement = "SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()"
        retry_sql(lambda: lab.query(EAST_NODE, statement)[0], "the standby has the new log")
    lab.wait_until_stopped(EAST_NODE)


def test_standby_is_stopped_although_the_term_starts_above_its_dropped_log(start_lab):
    lab = drop_commits(start_lab, writes_wal=True)
    with pytest.raises(CommandError, match="may hold the only copy"):
        run_rejoin(lab, EAST_NODE)
    lab.run_lab("start", EAST_NODE)
    lab.wait_until_stopped(EAST_NODE)
    with pytest.raises(CommandError, match="may hold the only copy.*can have overwritten its WAL"):
        run_rejoin(lab, EAST_NODE)
    assert "base backup" in run_rejoin(lab, EAST_NODE, "--discard-lost-commits")
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])


def test_standby_is_stopped_although_its_replay_has_not_reached_the_dropped_log(start_lab):
    lab = drop_commits(start_lab, has_backlog=True)
    lab.run_walwitness("stream", "set", STREAM, "--no-require-replica")
    lab.commit_on_primary("INSERT INTO payment VALUES (-1)")
    lab.expected_dead_nodes.add(EAST_NODE)
    lab.run_lab("start", EAST_NODE)
    lab.wait_until_stopped(EAST_NODE)


def test_standby_that_was_behind_continues(start_lab):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.run_walwitness("stream", "set", STREAM, "--no-require-replica")
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    lab.stop_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (2)")
    restart_members(lab)
    promote_with_data_loss(lab)
    lab.commit_on_primary("INSERT INTO payment VALUES (3)")
    lsn = lab.commit_marker(HOME_NODE)
    with lab.pause_nodes(*CONTROLLERS):
        lab.run_lab("start", EAST_NODE)
        retry_sql(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the new log")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    assert lab.query(EAST_NODE, "SELECT count(*) FROM payment", options="") == [3]


def test_primaries_from_before_and_after_an_override_rejoin_unasked(start_lab):
    lab = start_lab(lab_type=PostgresLab)
    lab.kill_nodes(HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    (standby,) = {EAST_NODE, WEST_NODE} - {primary}
    lsn = lab.commit_marker(primary)
    retry_sql(lambda: lab.has_replayed(standby, lsn), "the standby has the commit")
    with lab.pause_nodes(*CONTROLLERS):
        restart_members(lab, primary, lab.get_stream()["log_host"])
        lab.retry_walwitness("promote", STREAM, "--to", primary, "--trust-disk")
    assert "data_loss_lsn" in run_as_operator(lab, "get", f"/walwitness/streams/{STREAM}")
    run_rejoin(lab, HOME_NODE)

    lab.commit_on_primary("INSERT INTO payment VALUES (2)")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.kill_nodes(primary)
    assert lab.wait_for_new_primary(primary) == standby
    run_rejoin(lab, primary)
