"""A primary that sends WAL during its own flush, so that its witness can be ahead of it."""

import contextlib
import os
import signal
import subprocess
import threading

import psycopg
import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, CommandError, wait_until
from postgres_lab import retry_sql
from postgres_node_checks import SEGMENT_BYTES, read_segment
from postgres_rejoin import run_rejoin
from postgres_stream import parse_lsn
from standalone_postgres import POSTGRES_DIRECTORY
from test_postgres_archive import Archive, archive_server

__all__ = ["archive_server"]

FLAGS = ("--parallel-flush", "--replicas=1", "--region-rtt=0ms")
HELD_ROW = -1
WRITE_BACK_MESSAGE = "which was sent before its flush"


@pytest.fixture
def start_parallel(start_slow_postgres):
    def start(*flags):
        lab, workload = start_slow_postgres(*FLAGS, *flags)
        lab.wait_for_stream(
            "the stream is protected, and flushes in parallel",
            lambda entry: entry["is_protected"] and not entry["parallel_flush_problem"],
        )
        return lab, workload

    return start


def read_lsn(lab, function):
    return parse_lsn(lab.query(HOME_NODE, f"SELECT {function}()")[0])


def list_rows(lab, name):
    return retry_sql(lambda: lab.query(name, "SELECT id FROM ledger"), f"{name} answers")


def has_unwritten_wal(lab, lsn, padding_bytes):
    """Returns whether the primary lacks the commit that follows `lsn`, and with `padding_bytes`,
    the end of that segment. A write of a page includes the records above its own position."""
    write_lsn = read_lsn(lab, "pg_current_wal_lsn")
    if padding_bytes:
        return write_lsn // SEGMENT_BYTES == lsn // SEGMENT_BYTES
    offset = write_lsn % SEGMENT_BYTES
    segment = read_segment(lab.get_data_directory(HOME_NODE), write_lsn - offset) or b""
    return write_lsn <= lsn and not any(segment[offset:offset + 8])


@contextlib.contextmanager
def hold_commit(lab, padding_bytes=0):
    """Stops a commit of HELD_ROW before the primary writes it. Yields the backend's PID and the
    thread of its client, once every witness has the commit."""
    directory = lab.get_data_directory(HOME_NODE)
    reached_path = directory / "slow_call_reached"
    connection = lab.connect(HOME_NODE)
    padding_statement = "SELECT pg_logical_emit_message(true, 'test', repeat('x', %s));"

    def commit():
        with contextlib.suppress(psycopg.Error):
            connection.execute((padding_statement % padding_bytes) * bool(padding_bytes) + "COMMIT")

    def release_commit():
        (directory / "slow_pwrite").unlink(missing_ok=True)
        reached_path.unlink(missing_ok=True)

    while True:
        (directory / "slow_pwrite").write_text("COMMIT")
        connection.execute("DELETE FROM ledger WHERE id = %s", (HELD_ROW,))
        connection.execute("BEGIN")
        if padding_bytes:
            remaining_bytes = -read_lsn(lab, "pg_current_wal_insert_lsn") % SEGMENT_BYTES
            size = (remaining_bytes * 8168 // 8192 - padding_bytes // 2) % SEGMENT_BYTES
            lab.query(HOME_NODE, padding_statement % size, options="")
        connection.execute("INSERT INTO ledger VALUES (%s)", (HELD_ROW,))
        lsn = read_lsn(lab, "pg_current_wal_insert_lsn")
        client = threading.Thread(target=commit, daemon=True)
        client.start()
        wait_until(lambda: reached_path.exists() or not client.is_alive(), "the commit is held")
        # Another process can write the commit first.
        if reached_path.exists() and has_unwritten_wal(lab, lsn, padding_bytes):
            break
        release_commit()
        client.join()
    lsn = max(lsn + padding_bytes, read_lsn(lab, "pg_current_wal_flush_lsn"))
    lab.wait_for_stream(
        "the witnesses have unflushed WAL",
        lambda entry: all(witness["flush_lsn"] > lsn for witness in entry["witnesses"]),
    )
    try:
        yield connection.info.backend_pid, client
    finally:
        release_commit()
    client.join()
    connection.close()


def test_unflushed_commit_reaches_only_the_witness(start_parallel):
    lab, workload = start_parallel("--no-auto-failover")
    with hold_commit(lab) as (_, client):
        flush_lsn = read_lsn(lab, "pg_current_wal_flush_lsn")
        entry = lab.get_stream()
        assert entry["commit_lsn"] <= flush_lsn < entry["flush_lsn"]
        retry_sql(lambda: lab.has_replayed(EAST_NODE, entry["commit_lsn"]), "the standby replays")
        assert parse_lsn(lab.query(EAST_NODE, "SELECT pg_last_wal_receive_lsn()")[0]) <= flush_lsn
        assert client.is_alive()
    wait_until(lambda: HELD_ROW in list_rows(lab, EAST_NODE), "the standby has the commit")
    workload.verify_nodes()


@pytest.mark.parametrize("witness_count, padding_bytes", [(1, 200_000), (2, 0)])
def test_crash_of_a_backend_needs_no_controller(start_parallel, witness_count, padding_bytes):
    """With padding, the unflushed WAL continues in a segment that may not exist yet."""
    lab, workload = start_parallel(f"--witnesses={witness_count}")
    term = lab.get_stream()["term"]
    with lab.pause_nodes(*CONTROLLERS):
        with hold_commit(lab, padding_bytes) as (pid, _):
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: WRITE_BACK_MESSAGE in lab.read_log(HOME_NODE), "the write-back")
        workload.verify_nodes()
        assert HELD_ROW in list_rows(lab, EAST_NODE)
        entry = lab.get_stream()
        assert (entry["term"], entry["parallel_flush_problem"]) == (term, "")


def test_backends_crash_under_load(start_postgres, tmp_path):
    lab, workload = start_postgres(*FLAGS, "--witnesses=2")
    lab.commit_on_primary("CREATE TABLE load (content text)")
    script_path = tmp_path / "insert.sql"
    script_path.write_text("INSERT INTO load VALUES (repeat(md5(random()::text), 40))")
    command = [POSTGRES_DIRECTORY / "pgbench", "--no-vacuum", "--client=8", "--time=600"]
    command += [f"--file={script_path}", lab.get_conninfo(HOME_NODE)]
    # A crash of a WAL sender can interrupt its backup.
    victims = ["application_name = 'pgbench'", "application_name ~ '^walwitness_[0-9]'"]
    with lab.pause_nodes(*CONTROLLERS):
        for victim in victims * 3:
            with subprocess.Popen(command, stderr=subprocess.DEVNULL) as pgbench:
                lsn = lab.get_stream()["commit_lsn"] + 500_000
                lab.wait_for_stream("pgbench commits", lambda entry: entry["commit_lsn"] > lsn)
                statement = f"SELECT pid FROM pg_stat_activity WHERE {victim}"
                os.kill(lab.query(HOME_NODE, statement)[0], signal.SIGKILL)
                pgbench.wait()
            lab.commit_on_primary("INSERT INTO load VALUES ('')")
        workload.verify_nodes()
        lab.wait_for_witnesses(2)


def test_postmaster_exits_if_it_cannot_write_back(start_parallel):
    lab, workload = start_parallel()
    segment_name = lab.query(HOME_NODE, "SELECT pg_walfile_name(pg_current_wal_insert_lsn())")[0]
    with lab.pause_nodes(*CONTROLLERS), hold_commit(lab) as (pid, _):
        (lab.get_data_directory(HOME_NODE) / "pg_wal" / segment_name).chmod(0o400)
        os.kill(pid, signal.SIGKILL)
        lab.wait_until_stopped(HOME_NODE)
    assert "could not write WAL that a witness may have" in lab.read_log(HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert HELD_ROW in list_rows(lab, EAST_NODE)
    workload.verify_nodes(absent_nodes={HOME_NODE})


@pytest.mark.parametrize("witness_count", [1, 2])
def test_failover_takes_unflushed_wal_and_rejoin_needs_no_backup(start_parallel, witness_count):
    lab, workload = start_parallel(f"--witnesses={witness_count}")
    with lab.pause_nodes(*CONTROLLERS), hold_commit(lab):
        lab.kill_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert HELD_ROW in list_rows(lab, EAST_NODE)

    backup_count = lab.count_base_backups()
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == backup_count
    assert lab.get_stream()["parallel_flush_problem"] == ""


@pytest.mark.parametrize("padding_bytes", [0, 200_000])
def test_primary_that_starts_without_its_unflushed_wal_is_replaced_and_rewound(
    start_parallel, padding_bytes
):
    """With padding, the node's own WAL begins in the segment before that of the promotion."""
    lab, workload = start_parallel()
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    with lab.pause_nodes(*CONTROLLERS):
        with hold_commit(lab, padding_bytes):
            lab.kill_nodes(HOME_NODE)
        lab.start_nodes(HOME_NODE)
        assert HELD_ROW not in list_rows(lab, HOME_NODE)
        # Only the node's own WAL shows that the rewind must restore this table.
        options = "-c walwitness.administrative=on -c synchronous_commit=local"
        lab.query(HOME_NODE, "DELETE FROM payment RETURNING id", options=options)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert HELD_ROW in list_rows(lab, EAST_NODE)

    lab.wait_until_stopped(HOME_NODE)
    lab.retry_walwitness("stream", "set", STREAM, "--no-parallel-flush")
    backup_count = lab.count_base_backups()
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == backup_count
    assert HELD_ROW in list_rows(lab, HOME_NODE)
    assert lab.query(HOME_NODE, "SELECT id FROM payment") == [1]


def test_restarted_primary_archives_only_once_a_term_has_it(archive_server, start_parallel):
    lab, workload = start_parallel("--database-flags=--archive_mode=on")
    archive = Archive(lab, archive_server, on_duplicate="compare")
    term = lab.get_stream()["term"]
    with lab.pause_nodes(*CONTROLLERS):
        os.kill(lab.refresh_nodes()[HOME_NODE]["pid"], signal.SIGQUIT)
        lab.wait_until_stopped(HOME_NODE)
        lab.start_nodes(HOME_NODE)
        list_rows(lab, HOME_NODE)
    assert lab.wait_for_term_above(term)["primary"] == HOME_NODE
    archive.wait_until_complete()

    with lab.pause_nodes(*CONTROLLERS):
        with hold_commit(lab, padding_bytes=200_000):
            lab.kill_nodes(HOME_NODE)
        lab.start_nodes(HOME_NODE)
        assert HELD_ROW not in list_rows(lab, HOME_NODE)
        # The stream's WAL continues past this segment, on the same timeline.
        (segment,) = lab.query(HOME_NODE, "SELECT pg_walfile_name(pg_switch_wal())")
        log_size = len(lab.read_log(HOME_NODE))
        lab.query(HOME_NODE, "SELECT pg_reload_conf()")
        wait_until(
            lambda: "orphan archive status file" in lab.read_log(HOME_NODE)[log_size:]
            or (archive.directory / segment).exists(),
            "the archiver ends a pass",
        )
        assert not (archive.directory / segment).exists()
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    archive.verify_recovery()


def test_rejoin_after_an_override_takes_missing_unflushed_wal_for_no_damage(start_parallel):
    lab, workload = start_parallel("--no-auto-failover")
    with hold_commit(lab):
        lab.kill_nodes(LOG_HOST)
        lab.kill_nodes(HOME_NODE)
    lab.clear_tmpfs_state(LOG_HOST)
    lab.recover_nodes(LOG_HOST)
    lab.retry_walwitness("promote", STREAM, "--trust-disk")
    backup_count = lab.count_base_backups()
    run_rejoin(lab, HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == backup_count


def test_agent_keeps_the_primary_after_a_power_loss_of_its_zone(start_parallel):
    lab, workload = start_parallel("--agents", "--no-auto-failover")
    term = lab.get_stream()["term"]
    with lab.pause_nodes(*CONTROLLERS):
        with hold_commit(lab, padding_bytes=200_000):
            lab.kill_nodes(LOG_HOST)
            lab.kill_nodes(HOME_NODE)
        lab.clear_tmpfs_state(LOG_HOST)
        lab.start_nodes(LOG_HOST)
        assert HELD_ROW in list_rows(lab, HOME_NODE)
    assert lab.wait_for_term_above(term)["primary"] == HOME_NODE
    workload.verify_nodes()


def test_immediate_shutdown_keeps_unflushed_wal(start_parallel):
    lab, workload = start_parallel("--no-auto-failover")
    term = lab.get_stream()["term"]
    with hold_commit(lab):
        os.kill(lab.refresh_nodes()[HOME_NODE]["pid"], signal.SIGQUIT)
        lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    assert lab.wait_for_term_above(term)["primary"] == HOME_NODE
    assert HELD_ROW in list_rows(lab, HOME_NODE)
    workload.verify_nodes()


def test_option_changes_without_a_term_and_status_names_an_unknown_layout(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--region-rtt=0ms", "--no-auto-failover")
    assert not lab.get_stream()["has_parallel_flush"]
    path = lab.get_data_directory(HOME_NODE) / "postgresql.conf"
    path.write_text(path.read_text() + "walwitness_sender.layout_offset = 8192\n")
    lab.query(HOME_NODE, "SELECT pg_reload_conf()")
    statement = "SELECT current_setting('walwitness_sender.layout_offset', true)"
    wait_until(lambda: lab.query(HOME_NODE, statement) == ["8192"], "the reload")

    lab.run_walwitness("stream", "set", STREAM, "--parallel-flush")
    lab.wait_for_stream("status", lambda entry: "layout" in entry["parallel_flush_problem"])
    assert "does not flush in parallel: the layout" in lab.run_walwitness("status")
    workload.wait_for_commits()
    lab.run_walwitness("stream", "set", STREAM, "--no-parallel-flush")
    lab.wait_for_stream("status", lambda entry: entry["parallel_flush_problem"] == "")
    workload.verify_nodes()


def test_option_is_refused_where_it_cannot_work(start_lab):
    lab = start_lab("--replicas=0")
    with pytest.raises(CommandError, match="--parallel-flush is for PostgreSQL"):
        lab.run_walwitness("stream", "set", STREAM, "--parallel-flush")
    attach = ("postgres", "attach", "other", "--primary=db=127.0.0.1:1", "--parallel-flush")
    with pytest.raises(CommandError, match="Patroni would rewind"):
        lab.run_walwitness(*attach, "--patroni=/service/other")
    with pytest.raises(CommandError, match="needs the module"):
        lab.run_walwitness(*attach, "--no-module")
