"""Reconfigures PostgreSQL streams under load, and checks every acknowledged transaction."""

import shutil
import threading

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
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import fail_over


def partition_standbys(lab, workload):
    """Leaves acknowledged transactions that only the primary and the witness hold."""
    for name in (EAST_NODE, WEST_NODE):
        lab.run_lab("partition", name, LOG_HOST)
    workload.wait_for_commits()


def assert_commit_waits(lab, name):
    """Starts a commit, and checks that it waits for a synchronous standby."""
    connection = lab.connect(name, "-c walwitness.administrative=on")
    connection.pgconn.send_query(b"CREATE TABLE unacknowledged ()")
    statement = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
    wait_until(lambda: lab.query(name, statement) == ["SyncRep"], f"a commit on {name} waits")
    return connection


@pytest.mark.parametrize("flags", [(), ("--tls",)], ids=["plain", "tls"])
def test_failover_and_rewind_of_the_old_primary(start_postgres, flags):
    lab, workload = start_postgres(*flags)
    lab.kill_nodes(HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == 0
    assert lab.list_slots(HOME_NODE) == []
    term = lab.get_stream()["term"]
    assert lab.list_slots(primary) == [f"walwitness_{term}", "walwitness_retention"]


def test_promotion_waits_for_log_that_only_the_witness_holds(start_postgres):
    lab, workload = start_postgres()
    partition_standbys(lab, workload)
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_stream("a term is claimed", lambda entry: entry["pending"])
    for name in (EAST_NODE, WEST_NODE):
        assert lab.query(name, "SELECT pg_is_in_recovery()") == [True]
    lab.run_lab("heal")
    lab.wait_for_new_primary(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == 1


@pytest.mark.parametrize("flags", [("--replicas=1",), ()], ids=["one", "two"])
def test_idle_standbys_that_restart_without_a_primary_answer_after_the_failover(start_lab, flags):
    lab = start_lab("--no-auto-failover", *flags, lab_type=PostgresLab)
    standbys = set(lab.list_database_nodes()) - {HOME_NODE}
    lab.commit_on_primary("CREATE TABLE ledger AS SELECT 1")
    lab.kill_nodes(HOME_NODE, *standbys)
    lab.start_nodes(*standbys)
    for name in standbys:
        retry_sql(lambda: lab.query(name, "TABLE ledger"), f"{name} replays the commit")
        with pytest.raises(psycopg.errors.CannotConnectNow, match="has not caught up"):
            lab.query(name, "TABLE ledger", options="")

    lab.retry_walwitness("promote", STREAM)
    for name in standbys:
        rows = retry_sql(lambda: lab.query(name, "TABLE ledger", options=""), f"{name} answers")
        assert rows == [1]


def test_allowed_data_loss_is_detected_and_its_commits_are_not_discarded(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    partition_standbys(lab, workload)
    lab.kill_nodes(HOME_NODE, LOG_HOST)
    with pytest.raises(CommandError, match="--allow-data-loss"):
        lab.run_walwitness("promote", STREAM, "--retry-timeout=0")
    lab.run_walwitness("promote", STREAM, "--allow-data-loss")
    with pytest.raises(AssertionError, match="acknowledged transactions are lost"):
        workload.verify_nodes()
    with pytest.raises(CommandError, match="--discard-lost-commits"):
        lab.run_lab("rejoin", HOME_NODE)
    lab.start_nodes(HOME_NODE)
    lab.commit_on_primary("CREATE TABLE rejoined AS SELECT 1")
    retry_sql(lambda: lab.query(HOME_NODE, "TABLE rejoined"), "the old primary follows")


@pytest.mark.parametrize("fault, repair", [("pause", "resume"), ("partition", "heal")])
def test_deposed_primary_acknowledges_nothing_and_is_stopped(start_postgres, fault, repair):
    lab, workload = start_postgres()
    lab.run_lab(fault, HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    lab.run_lab(repair, *([HOME_NODE] if repair == "resume" else []))
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()


def test_switchover_and_back(start_postgres):
    lab, workload = start_postgres()
    for old_primary, new_primary in ((HOME_NODE, EAST_NODE), (EAST_NODE, HOME_NODE)):
        lab.run_walwitness("promote", STREAM, "--to", new_primary)
        assert lab.query(new_primary, "SELECT pg_is_in_recovery()") == [False]
        lab.wait_until_stopped(old_primary)
        lab.start_nodes(old_primary)
        workload.wait_for_commits()
        retry_sql(lambda: lab.query(old_primary, "SELECT 1"), f"{old_primary} accepts queries")
    workload.verify_nodes()
    assert lab.count_base_backups() == 0


def test_switchover_while_the_witness_is_dead(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    partition_standbys(lab, workload)
    lab.kill_nodes(LOG_HOST, wipe=True)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()


def test_restarted_primary_keeps_its_role_and_survives_the_loss_of_the_witness(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    lab.run_lab("pause", *CONTROLLERS)
    lab.kill_nodes(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    lab.run_lab("resume", *CONTROLLERS)
    assert lab.wait_for_term_above(1)["primary"] == HOME_NODE
    workload.wait_for_commits()
    lab.kill_nodes(LOG_HOST, wipe=True)
    lab.run_walwitness("move", STREAM, "--to", SPARE_HOST)
    workload.verify_nodes()


def test_primary_that_restarts_from_an_old_disk_is_replaced(start_postgres):
    lab, workload = start_postgres()
    lab.run_lab("pause", *CONTROLLERS)
    lab.copy_data_directory(HOME_NODE)
    workload.wait_for_commits()
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.restore_data_directory(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    # Its log now passes the witness's, with other bytes under the same timeline ID.
    statement = "SET synchronous_commit = local; SELECT generate_series(1, 1e5) INTO forked"
    retry_sql(lambda: [lab.query(HOME_NODE, statement)], "the restored primary writes")
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_for_new_primary(HOME_NODE)
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_witness_replacement_keeps_lagging_standbys(start_postgres, fault):
    lab, workload = start_postgres()
    partition_standbys(lab, workload)
    for _ in range(2):
        lab.commit_on_primary("SELECT pg_switch_wal()")
        lab.commit_on_primary("CHECKPOINT")
    lab.expected_dead_nodes.add(LOG_HOST)
    lab.run_lab(fault, LOG_HOST)
    entry = lab.wait_for_term_above(1)
    assert (entry["primary"], entry["log_host"]) == (HOME_NODE, SPARE_HOST)
    if fault == "pause":
        lab.run_lab("resume", LOG_HOST)
    workload.verify_nodes()
    assert lab.list_slots(HOME_NODE) == [f"walwitness_{entry['term']}", "walwitness_retention"]


def test_move_fails_no_transaction(start_postgres):
    lab, workload = start_postgres()
    with lab.connect(HOME_NODE) as connection:
        for index, host in enumerate((SPARE_HOST, LOG_HOST)):
            lab.run_walwitness("move", STREAM, "--to", host)
            connection.execute(f"CREATE TABLE moved_{index} ()")
            assert lab.get_stream()["log_host"] == host
    assert lab.get_stream()["term"] == 1
    workload.verify_nodes()


@pytest.mark.parametrize("is_frozen", [False, True], ids=["reachable", "frozen"])
def test_standby_that_was_promoted_by_hand_is_never_acknowledged(start_postgres, is_frozen):
    lab, workload = start_postgres()
    lab.run_lab("pause", *CONTROLLERS)
    lab.query(WEST_NODE, "SELECT pg_promote()")
    with assert_commit_waits(lab, WEST_NODE) as connection:
        workload.wait_for_commits()
        lab.kill_nodes(HOME_NODE)
        with pytest.raises(CommandError, match="runs as a primary"):
            lab.run_walwitness("promote", STREAM, "--to", WEST_NODE, "--retry-timeout=0")
        if is_frozen:
            lab.run_lab("pause", WEST_NODE)
        lab.run_lab("resume", *CONTROLLERS)
        assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
        # Nothing shows that the frozen node has taken timeline 2.
        (segment,) = lab.query(EAST_NODE, "SELECT pg_walfile_name(pg_current_wal_lsn())")
        assert int(segment[:8], 16) == (2 if is_frozen else 3)
        lab.run_lab("resume", WEST_NODE)
        lab.wait_until_stopped(WEST_NODE)
        connection.close()
    assert workload.count_rows(WEST_NODE) == 0
    lab.start_nodes(HOME_NODE, WEST_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == int(is_frozen)


def test_old_primary_that_starts_as_a_standby_without_a_rewind_is_stopped(start_postgres):
    lab, workload = start_postgres()
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    signal_path = lab.get_data_directory(HOME_NODE) / "standby.signal"
    signal_path.touch()
    lab.start_nodes(HOME_NODE)
    lab.wait_until_stopped(HOME_NODE)
    signal_path.unlink()
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()


def test_abandoned_attempt_promotes_nothing(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    lab.run_lab("partition", EAST_NODE, LOG_HOST)
    workload.wait_for_commits()
    lab.run_lab("pause", *CONTROLLERS)
    # Without an override, the readiness check refuses the cut-off standby before the claim.
    with pytest.raises(CommandError, match="made no progress"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--trust-disk")
    lab.run_lab("heal")
    lab.run_lab("resume", *CONTROLLERS)
    assert lab.wait_for_term_above(2)["primary"] == HOME_NODE
    assert lab.query(EAST_NODE, "SELECT pg_is_in_recovery()") == [True]
    assert lab.list_slots(EAST_NODE) == []
    workload.verify_nodes()


def test_concurrent_promotions_leave_one_primary(start_postgres):
    lab, workload = start_postgres()
    lab.expected_dead_nodes.update((HOME_NODE, EAST_NODE, WEST_NODE))

    def promote_node(name):
        try:
            lab.run_walwitness("promote", STREAM, "--to", name)
        except CommandError as error:
            print(error)

    threads = [threading.Thread(target=promote_node, args=(n,)) for n in (EAST_NODE, WEST_NODE)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    lab.wait_for_new_primary(HOME_NODE)
    workload.verify_nodes(absent_nodes={HOME_NODE, EAST_NODE, WEST_NODE})


def test_trust_disk_promotes_from_a_rebooted_witness(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    partition_standbys(lab, workload)
    lab.kill_nodes(HOME_NODE, LOG_HOST)
    lab.clear_tmpfs_state(LOG_HOST)
    lab.start_nodes(LOG_HOST)
    lab.run_lab("heal")
    with pytest.raises(CommandError, match="--trust-disk"):
        lab.run_walwitness("promote", STREAM, "--retry-timeout=1s")
    lab.run_walwitness("promote", STREAM, "--trust-disk")
    workload.verify_nodes(absent_nodes={HOME_NODE})


def test_standby_past_the_cap_is_broken_until_it_rejoins(start_postgres):
    lab, workload = start_postgres("--stream-cap=64MiB")
    lab.stop_nodes(WEST_NODE)
    lab.write_log(96)
    lab.wait_for_replica_state(WEST_NODE, "broken")
    lab.start_nodes(WEST_NODE)
    wait_until(lambda: "resync" in lab.read_log(WEST_NODE), "the standby is refused")
    with pytest.raises(CommandError, match="walwitness postgres rejoin"):
        lab.run_walwitness("resync", STREAM, WEST_NODE)
    lab.run_lab("rejoin", WEST_NODE)
    lab.expected_dead_nodes.discard(WEST_NODE)
    lab.wait_for_replica_state(WEST_NODE, "active")
    workload.verify_nodes()


def test_standby_is_removed_only_while_another_is_usable(start_postgres):
    lab, workload = start_postgres()
    lab.run_lab("pause", WEST_NODE)
    lab.wait_for_stream(
        "the standby is disconnected",
        lambda entry: not all(replica["is_connected"] for replica in entry["replicas"]),
    )
    assert "the client was silent" not in lab.read_log(LOG_HOST), "the session was closed first"
    with pytest.raises(CommandError, match="last usable replica"):
        lab.run_walwitness("replica", "remove", STREAM, EAST_NODE, "--retry-timeout=1s")
    lab.run_lab("resume", WEST_NODE)
    lab.retry_walwitness("replica", "remove", STREAM, EAST_NODE)
    workload.wait_for_commits()
    lab.kill_nodes(HOME_NODE, wipe=True)
    assert lab.wait_for_new_primary(HOME_NODE) == WEST_NODE
    workload.verify_nodes(absent_nodes={HOME_NODE, EAST_NODE})


def test_added_standby_can_be_promoted(start_postgres):
    lab, workload = start_postgres("--replicas=1")
    name = lab.run_lab("add-replica", STREAM, "--region=west").strip()
    lab.refresh_nodes()
    lab.run_walwitness("promote", STREAM, "--to", name)
    lab.wait_until_stopped(HOME_NODE)
    lab.commit_on_primary("CREATE TABLE promoted ()")
    assert set(workload.acknowledged_rows.copy()) <= set(lab.query(name, "SELECT id FROM ledger"))


def test_rejoin_refuses_to_replace_what_it_cannot_restore(start_postgres):
    # The primary is paused while its directory is copied, and must keep its role.
    lab, workload = start_postgres("--streams=2", "--no-auto-failover")
    with pytest.raises(CommandError, match="is the primary"):
        lab.run_lab("rejoin", HOME_NODE)
    west_directory = lab.get_data_directory(WEST_NODE)
    lab.kill_nodes(WEST_NODE, wipe=True)
    for source, message in ((HOME_NODE, "belongs to the primary"), ("stream-1-east", "another")):
        lab.copy_data_directory(source)
        shutil.copytree(lab.directory / "copies" / source, west_directory)
        (west_directory / "standby.signal").unlink(missing_ok=True)
        (west_directory / "postmaster.pid").unlink()
        control_file = (west_directory / "global/pg_control").read_bytes()
        with pytest.raises(CommandError, match=message):
            lab.start_nodes(WEST_NODE)
        assert (west_directory / "global/pg_control").read_bytes() == control_file
        shutil.rmtree(west_directory)
    lab.start_nodes(WEST_NODE)
    workload.verify_nodes()


def test_interrupted_rejoin_restores_the_nodes_own_settings(start_postgres):
    lab, workload = start_postgres()
    lab.alter_system(HOME_NODE, "work_mem", "7MB")
    primary = fail_over(lab)
    # pg_rewind cannot remove this file, so it fails after it has replaced others.
    directory = lab.get_data_directory(HOME_NODE)
    (directory / "pg_logical/extra").mkdir()
    (directory / "pg_logical/extra/file").touch()
    (directory / "pg_logical/extra").chmod(0o500)
    lab.query(primary, "ALTER ROLE walwitness NOLOGIN")
    with pytest.raises(CommandError, match="(?s)pg_rewind failed.*pg_basebackup failed"):
        lab.start_nodes(HOME_NODE)
    assert (directory.with_name(f"{directory.name}.rejoin") / "incomplete").exists()
    assert "7MB" in (directory / "postgresql.auto.conf").read_text()
    (directory / "pg_logical/extra").chmod(0o700)
    lab.query(primary, "ALTER ROLE walwitness LOGIN")
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.query(HOME_NODE, "SHOW work_mem") == ["7MB"]
    assert not directory.with_name(f"{directory.name}.rejoin").exists()


def test_deleted_stream_releases_no_commit_of_a_deposed_primary(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    lab.run_lab("pause", HOME_NODE)
    with pytest.raises(CommandError, match="only copy"):
        lab.run_walwitness("stream", "delete", STREAM)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.run_lab("pause", *CONTROLLERS)
    lab.run_lab("resume", HOME_NODE)
    with pytest.raises(CommandError, match="second primary"):
        lab.run_walwitness("stream", "delete", STREAM)
    assert_commit_waits(lab, HOME_NODE).close()
    with pytest.raises(psycopg.errors.UndefinedTable):
        lab.query(EAST_NODE, "TABLE unacknowledged")
