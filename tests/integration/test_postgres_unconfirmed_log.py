"""Only a witness's acknowledgement proves a commit: no slot position does, and no base backup."""

import contextlib
import subprocess
import time

import psycopg
import pytest

from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    STREAM,
    WEST_NODE,
    get_replica_states,
    wait_until,
)
from postgres_lab import PostgresLab, retry_sql
from standalone_postgres import POSTGRES_DIRECTORY

LOCAL_COMMIT = "SET synchronous_commit = local; "
PADDING = "pg_logical_emit_message(true, 'test', repeat('x', 1048576))"


def start_waiting_commit(lab):
    """Returns a connection whose commit of row 1 waits for the witness."""
    connection = lab.connect(HOME_NODE, "-c walwitness.confirm_reads=off")
    connection.pgconn.send_query(b"INSERT INTO payment VALUES (1)")
    statement = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
    wait_until(lambda: lab.query(HOME_NODE, statement) == ["SyncRep"], "the commit waits")
    return contextlib.closing(connection)


def is_acknowledged(connection):
    with contextlib.suppress(psycopg.OperationalError):
        connection.pgconn.consume_input()
        if not connection.pgconn.is_busy():
            return connection.pgconn.get_result().status == psycopg.pq.ExecStatus.COMMAND_OK
    return False


def start_cluster(start_lab, *flags):
    lab = start_lab("--proxy-all-links", *flags, lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    return lab


@contextlib.contextmanager
def remove_log_of_commit(lab, is_slot_dropped=False, keeps_older_segment=False):
    """Yields the connection of a waiting commit, whose WAL the primary has removed."""
    (older_segment,) = lab.query(HOME_NODE, "SELECT min(name) FROM pg_ls_waldir()")
    older_path = lab.get_data_directory(HOME_NODE) / "pg_wal" / older_segment
    if keeps_older_segment:
        lab.commit_on_primary(f"SELECT pg_switch_wal(), {PADDING}")
        older_content = older_path.read_bytes()
    lab.run_lab("pause", *CONTROLLERS)
    lab.run_lab("partition", HOME_NODE, LOG_HOST)
    with start_waiting_commit(lab) as connection:
        (segment,) = lab.query(HOME_NODE, "SELECT pg_walfile_name(pg_current_wal_lsn())")
        if not is_slot_dropped:
            lab.alter_system(HOME_NODE, "max_slot_wal_keep_size", "1MB")

        def remove_segment():
            if is_slot_dropped:
                drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                lab.query(HOME_NODE, drop + " WHERE NOT active")
            lab.query(HOME_NODE, f"{LOCAL_COMMIT}SELECT {PADDING}, pg_switch_wal(); CHECKPOINT")
            return segment not in lab.query(HOME_NODE, "SELECT name FROM pg_ls_waldir()")

        # Each round writes a segment, so the walsender's timeout is awaited first.
        senders = "SELECT pid FROM pg_stat_replication WHERE application_name = 'walwitness_1'"
        wait_until(lambda: not lab.query(HOME_NODE, senders), "the witness is disconnected")
        retry_sql(remove_segment, "the commit's segment is removed")
        if keeps_older_segment:
            # As the server keeps a segment that the archive has refused.
            older_path.write_bytes(older_content)
        lab.alter_system(HOME_NODE, "max_slot_wal_keep_size", "-1")
        lab.run_lab("heal")
        yield connection


@pytest.mark.parametrize("is_slot_dropped", [False, True], ids=["invalidated", "dropped"])
def test_replica_takes_over_from_a_primary_that_removed_unsent_wal(start_lab, is_slot_dropped):
    lab = start_cluster(start_lab)
    with remove_log_of_commit(lab, is_slot_dropped) as connection:
        lab.run_lab("resume", *CONTROLLERS)
        lab.expected_dead_nodes.add(HOME_NODE)

        def has_new_primary():
            assert not is_acknowledged(connection)
            return lab.get_stream()["primary"] != HOME_NODE

        wait_until(has_new_primary, "a replica takes over")
        lab.commit_on_primary("INSERT INTO payment VALUES (2)")
        assert not is_acknowledged(connection)
    assert lab.query(lab.get_stream()["primary"], "TABLE payment") == [2]


@pytest.mark.parametrize("variant", ["same_witness", "new_witness", "older_segment"])
def test_commit_in_removed_wal_waits_for_a_resync(start_lab, variant):
    lab = start_cluster(start_lab, "--replicas=1")
    lab.run_walwitness("stream", "set", STREAM, "--no-require-replica", "--no-auto-failover")
    with remove_log_of_commit(lab, keeps_older_segment=variant == "older_segment") as connection:
        if variant != "same_witness":
            lab.kill_nodes(LOG_HOST, wipe=True)
            lab.run_lab("resume", *CONTROLLERS)
        else:
            lab.race_walwitness("promote", STREAM, f"--to={HOME_NODE}")
            assert lab.get_stream()["log_host"] == LOG_HOST
            lab.run_lab("resume", *CONTROLLERS)

        def is_waiting_for_resync(entry):
            assert not is_acknowledged(connection)
            return "has resynced" in (entry["throttle_reason"] or "")

        entry = lab.wait_for_stream("commits wait for a resync", is_waiting_for_resync)
        # The next term knows of the gap only from the registry.
        lab.kill_nodes(entry["log_host"], wipe=True)
        lab.wait_for_term_above(entry["term"])
        time.sleep(1)
        assert not is_acknowledged(connection)

        lab.kill_nodes(EAST_NODE, wipe=True)
        lab.start_nodes(EAST_NODE)
        wait_until(lambda: is_acknowledged(connection), "the commit is acknowledged")
    assert lab.query(EAST_NODE, "TABLE payment") == [1]
    wait_until(
        lambda: any("resynced past the gap" in lab.read_log(name) for name in CONTROLLERS),
        "commits need no replica any more",
    )


def run_base_backup(lab, name, *flags):
    directory = lab.get_data_directory(name)
    flags += (f"--dbname={lab.get_conninfo(HOME_NODE)}", "--checkpoint=fast", "--no-sync")
    subprocess.run([POSTGRES_DIRECTORY / "pg_basebackup", *flags, "-D", directory], check=True)
    directory.chmod(0o700)


def copy_primary(lab, name):
    """Replaces the standby's data with a base backup that streams from the witness."""
    directory = lab.get_data_directory(name)
    settings = (directory / "postgresql.auto.conf").read_text()
    lab.kill_nodes(name, wipe=True)
    run_base_backup(lab, name)
    (directory / "postgresql.auto.conf").write_text(settings)
    (directory / "standby.signal").touch()
    lab.start_nodes(name)
    retry_sql(lambda: lab.query(name, "TABLE payment") == [1, 2], "the copy holds the commit")


def test_waiting_commit_in_a_base_backup_blocks_no_promotion(start_lab):
    lab = start_cluster(start_lab, "--no-auto-failover")
    lab.run_lab("partition", HOME_NODE, LOG_HOST)
    with start_waiting_commit(lab):
        # A standby's snapshot includes a transaction only once a later one has ended.
        lab.query(HOME_NODE, LOCAL_COMMIT + "INSERT INTO payment VALUES (2)")
        copy_primary(lab, WEST_NODE)
        lab.kill_nodes(HOME_NODE, wipe=True)
    lab.expected_dead_nodes.add(WEST_NODE)
    lab.run_walwitness("promote", STREAM, f"--to={EAST_NODE}")
    assert lab.query(EAST_NODE, "TABLE payment") == []


def test_base_backup_at_the_cap_hides_a_waiting_commit_and_then_releases_it(start_lab):
    lab = start_cluster(start_lab, "--replicas=1", "--stream-cap=32MiB")
    lab.stop_nodes(EAST_NODE)
    lab.query(HOME_NODE, f"{LOCAL_COMMIT}SELECT {PADDING} FROM generate_series(1, 64)")
    with start_waiting_commit(lab) as connection:
        lab.query(HOME_NODE, LOCAL_COMMIT + "INSERT INTO payment VALUES (2)")
        # The standby's slot cannot advance while the witness cannot ask it for its position.
        hba_path = lab.get_data_directory(HOME_NODE) / "pg_hba.conf"
        rules = hba_path.read_text()
        hba_path.write_text("host all all 127.0.0.0/8 trust\n")
        copy_primary(lab, EAST_NODE)
        hba_path.write_text(rules)
        receiver = "SELECT pid FROM pg_stat_wal_receiver WHERE (latest_end_lsn - '0/0') % 2 = 1"
        wait_until(lambda: lab.query(EAST_NODE, receiver), "the witness has confirmed its term")
        with pytest.raises(psycopg.errors.CannotConnectNow):
            lab.query(EAST_NODE, "TABLE payment", options="")
        assert not is_acknowledged(connection)

        (lab.get_data_directory(EAST_NODE) / "pg_hba.conf").write_text(rules)
        lab.query(EAST_NODE, "SELECT pg_reload_conf()")
        wait_until(lambda: is_acknowledged(connection), "the commit is acknowledged")
    assert retry_sql(lambda: lab.query(EAST_NODE, "TABLE payment", options=""), "a read") == [1, 2]
    assert get_replica_states(lab.get_stream()) == {EAST_NODE: "active"}


def test_standby_is_added_while_the_primary_withholds_its_newest_wal(start_lab):
    lab = start_cluster(start_lab, "--replicas=1")
    lab.kill_nodes(EAST_NODE, wipe=True)
    lab.run_walwitness("replica", "remove", STREAM, EAST_NODE, "--force")
    lab.wait_for_stream("commits wait", lambda entry: entry["throttle_reason"])
    with start_waiting_commit(lab) as connection:
        run_base_backup(lab, EAST_NODE, "--write-recovery-conf")
        lab.start_nodes(EAST_NODE)
        lab.query(HOME_NODE, LOCAL_COMMIT + "INSERT INTO payment VALUES (2)")
        retry_sql(lambda: lab.query(EAST_NODE, "SELECT 1"), "the copy opens")
        node = f"{EAST_NODE}={lab.nodes[EAST_NODE]['address']}@east"
        lab.run_walwitness("postgres", "add-standby", STREAM, node)
        wait_until(lambda: is_acknowledged(connection), "the commit is acknowledged")


def test_standby_that_is_added_at_the_cap_shows_only_a_commit_that_survives(start_lab):
    lab = start_cluster(start_lab, "--stream-cap=32MiB", "--no-auto-failover")
    lab.kill_nodes(WEST_NODE, wipe=True)
    lab.run_walwitness("replica", "remove", STREAM, WEST_NODE, "--force")
    lab.stop_nodes(EAST_NODE)
    lab.query(HOME_NODE, f"{LOCAL_COMMIT}SELECT {PADDING} FROM generate_series(1, 64)")
    with start_waiting_commit(lab) as connection:
        lab.query(HOME_NODE, LOCAL_COMMIT + "INSERT INTO payment VALUES (2)")
        run_base_backup(lab, WEST_NODE, "--write-recovery-conf")
        lab.start_nodes(WEST_NODE)
        retry_sql(lambda: lab.query(WEST_NODE, "TABLE payment") == [1, 2], "the copy has the row")
        with pytest.raises(psycopg.errors.CannotConnectNow):
            lab.query(WEST_NODE, "TABLE payment", options="")
        assert not is_acknowledged(connection)

        node = f"{WEST_NODE}={lab.nodes[WEST_NODE]['address']}@west"
        lab.run_walwitness("postgres", "add-standby", STREAM, node)
        wait_until(lambda: is_acknowledged(connection), "the commit is acknowledged")
    assert retry_sql(lambda: lab.query(WEST_NODE, "TABLE payment", options=""), "a read") == [1, 2]
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.start_nodes(EAST_NODE)
    lab.run_walwitness("promote", STREAM)
    assert lab.query(lab.get_stream()["primary"], "TABLE payment") == [1, 2]
