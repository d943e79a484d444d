"""WAL that the witness serves equals the primary's, across failovers and records that are cut."""

import os
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest
from lab import run_program, wait_until
from postgres_stream import PAGE_BYTES, SEGMENT_BYTES, format_lsn, get_segment_start, parse_lsn
from standalone_postgres import POSTGRES_DIRECTORY


def write_varied_wal(stream):
    stream.commit_rows(5000)
    for size in (1, PAGE_BYTES, 3 * SEGMENT_BYTES, *range(8100, 8200, 7)):
        stream.client.execute("SELECT pg_logical_emit_message(true, 't', %s)", [os.urandom(size)])
    stream.client.execute("SELECT pg_switch_wal()")
    stream.commit_rows(1)


def expect_equal_files(directory, node, minimum_count):
    names = [path.name for path in directory.glob("0*") if path.suffix != ".partial"]
    assert len(names) >= minimum_count
    for name in names:
        expected = (node.data_directory / "pg_wal" / name).read_bytes()
        assert (directory / name).read_bytes() == expected, name


def run_waldump(directory, timeline, begin_lsn, end_lsn):
    flags = ["-p", directory, f"-t{timeline}"]
    flags += ["-s", format_lsn(begin_lsn), "-e", format_lsn(end_lsn)]
    return subprocess.check_output([POSTGRES_DIRECTORY / "pg_waldump", *flags], text=True)


def cut_record(stream):
    """Crashes the primary after it flushed, and the witness read, only the start of a record."""
    primary = stream.primary
    begin_lsn = stream.wait_until_current()
    witness_pid = stream.witness.process.pid
    os.kill(witness_pid, signal.SIGSTOP)
    primary.query("SELECT pg_logical_emit_message(true, 'test', repeat('x', 30000000))")
    primary.crash_server()
    os.kill(witness_pid, signal.SIGCONT)
    wait_until(lambda: not stream.get_status().is_primary_connected, "the connection ends")
    assert stream.get_status().flush_lsn < begin_lsn + PAGE_BYTES
    return begin_lsn


def test_pg_receivewal_gets_identical_files_across_a_failover(postgres_stream):
    stream = postgres_stream.start_default(["standby", "archive"])
    old_primary, standby = stream.primary, stream.add_standby()
    archive = stream.add_node("archive")
    flags = ("--no-loop", "--synchronous", "--slot=archive", "-D", archive.directory)
    receiver = archive.start_program("pg_receivewal", *flags, "-d", stream.get_standby_conninfo())
    archive.receivers.append(receiver)
    write_varied_wal(stream)
    old_primary.crash_server()
    switch_lsn = stream.fail_over(standby)
    write_varied_wal(stream)
    stream.client.execute("SELECT pg_switch_wal()")
    end_lsn = stream.wait_until_current()
    wait_until(lambda: stream.get_slot("archive").slot.flush_lsn >= end_lsn, "the slot advances")

    assert receiver.poll() is None
    (archive.directory / "first").mkdir()
    for path in archive.directory.glob("00000001*"):
        path.rename(archive.directory / "first" / path.name)
    expect_equal_files(archive.directory / "first", old_primary, 4)
    expect_equal_files(archive.directory, standby, 5)
    assert "END_OF_RECOVERY" in run_waldump(archive.directory, 2, switch_lsn, end_lsn)


def test_witness_passes_a_fork_with_an_empty_ancestor_timeline(postgres_stream):
    stream = postgres_stream.start_default(["standby"])
    old_primary, standby = stream.primary, stream.add_standby()
    stream.commit_rows(2000)
    stream.wait_until_current()
    sealed = stream.seal()
    # The candidate gets log in a later segment than the witness's end, as in a handover.
    standby.alter_system("primary_slot_name", "")
    standby.alter_system("primary_conninfo", old_primary.conninfo)
    old_primary.query("SELECT pg_logical_emit_message(true, 'test', repeat('x', 2500000))")
    end_lsn = old_primary.get_flush_lsn()
    wait_until(lambda: standby.get_replay_lsn() >= end_lsn, "the candidate replays")
    old_primary.crash_server()
    stream.prepare_primary(standby, stream.configuration.term + 1)
    # Promotions of release 0.2.0 listed a skipped ID as an ancestor.
    standby.alter_system("primary_conninfo", "")
    history_path = standby.data_directory / "pg_wal/00000002.history"
    history_path.write_text(f"1\t{format_lsn(standby.get_replay_lsn())}\tskipped\n")
    standby.query("SELECT pg_reload_conf()")
    standby.wait_for_log("new target timeline is 2")
    standby.promote()
    stream.start_term(standby, stream.witness, sealed)
    fork_lsn = standby.get_flush_lsn()
    wait_until(lambda: stream.get_status().flush_lsn >= fork_lsn, "the witness passes the fork")
    stream.commit_rows(1)


def test_standbys_follow_failovers_whether_connected_or_stopped(postgres_stream):
    names = ["first", "second", "third", "connected", "stopped"]
    stream = postgres_stream.start_default(names)
    *candidates, connected, stopped = [stream.add_standby(name) for name in names]
    stopped.stop_server(signal.SIGINT)
    wait_until(lambda: stream.get_slot("connected").is_connected, "the standby is connected")
    receiver_pid = connected.query("SELECT pid FROM pg_stat_wal_receiver")
    for candidate in candidates:
        stream.commit_rows(5000)
        stream.primary.crash_server()
        stream.fail_over(candidate)
    stream.commit_rows(1)
    connected.wait_for_rows(15001)
    assert connected.query("SELECT pid FROM pg_stat_wal_receiver") == receiver_pid

    stream.primary.crash_server()
    stream.witness.stop_process()
    stream.restart_witness(stream.witness)
    stopped.start_server()
    stopped.wait_for_rows(15001)
    assert stopped.query("SELECT received_tli FROM pg_stat_wal_receiver") == 4


def test_witness_with_a_new_incarnation_serves_its_log_only_when_sealed(postgres_stream):
    stream = postgres_stream.start_default(["standby", "other"])
    standby, other = stream.add_standby(), stream.add_standby("other")
    for node in (standby, other):
        node.stop_server(signal.SIGINT)
    stream.commit_rows(20000)
    stream.primary.crash_server()
    stream.witness.stop_process()
    for watermark_path in Path(stream.witness.runtime_directory).iterdir():
        watermark_path.unlink()
    stream.restart_witness(stream.witness)
    with pytest.raises(psycopg.OperationalError, match="cannot serve term=1"):
        stream.connect_replication()

    for node in (standby, other):
        node.start_server()
    stream.fail_over(standby)
    stream.commit_rows(1)
    other.wait_for_rows(20001)


def test_failover_drops_a_record_that_was_cut(postgres_stream):
    stream = postgres_stream.start_default(["standby", "other"])
    standby, other = stream.add_standby(), stream.add_standby("other")
    stream.commit_rows(100)
    cut_record(stream)
    end_lsn = stream.fail_over(standby)
    stream.commit_rows(1)
    other.wait_for_rows(101)
    history = stream.connect_replication().execute("TIMELINE_HISTORY 2")[1]
    assert parse_lsn(history.split()[1]) == end_lsn


def test_crash_recovery_overwrites_a_record_that_was_cut(postgres_stream):
    stream = postgres_stream.start_default()
    primary, standby = stream.primary, stream.add_standby()
    stream.commit_rows(100)
    begin_lsn = cut_record(stream)
    lost_segment = f"{1:08X}{begin_lsn // SEGMENT_BYTES + 20:016X}"
    for path in (primary.data_directory / "pg_wal").glob("0" * 7 + "1" + "?" * 16):
        if path.name >= lost_segment:
            path.unlink()
    primary.start_server()
    stream.renew_term()
    stream.commit_rows(1)
    standby.wait_for_rows(101)
    standby.wait_for_log("successfully skipped missing contrecord")


def test_stream_starts_inside_a_record(postgres_stream):
    stream = postgres_stream
    stream.create_primary()
    stream.primary.query("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1500000))")
    stream.attach(stream.start_witness())
    stream.commit_rows(1)
    client = stream.connect_replication()
    client.execute(f"START_REPLICATION {format_lsn(stream.origin_lsn)}")
    [(_, data), *_] = client.receive_wal(stream.wait_until_current())
    is_continuation = data[2] & 1
    assert is_continuation


def test_messages_and_slot_never_split_a_record_inside_a_page(postgres_stream):
    stream = postgres_stream.start_default()
    stream.commit_rows(3000, note_bytes=333)
    large_begin_lsn = stream.wait_until_current()
    stream.client.execute("SELECT pg_logical_emit_message(true, 'test', repeat('x', 3000000))")
    end_lsn = stream.wait_until_current()
    dump = run_waldump(stream.primary.data_directory / "pg_wal", 1, stream.origin_lsn, end_lsn)
    starts = {parse_lsn(line.split("lsn: ")[1].split(",")[0]) for line in dump.splitlines()}

    client = stream.connect_replication()
    client.execute(f"START_REPLICATION SLOT standby {format_lsn(stream.origin_lsn)}")
    next_lsn = stream.origin_lsn
    for begin_lsn, data in client.receive_wal(end_lsn):
        assert begin_lsn == next_lsn
        next_lsn += len(data)
        assert next_lsn in starts or next_lsn % PAGE_BYTES == 0 or next_lsn >= end_lsn

    client.send_status(get_segment_start(end_lsn) - SEGMENT_BYTES)
    wait_until(
        lambda: stream.get_slot("standby").slot.flush_lsn >= large_begin_lsn, "the slot advances"
    )
    assert stream.get_slot("standby").slot.flush_lsn < large_begin_lsn + PAGE_BYTES


def test_commands_on_an_ended_timeline(postgres_stream):
    stream = postgres_stream.start_default(["standby", "archive"])
    standby = stream.add_standby()
    stream.commit_rows(100)
    stream.primary.crash_server()
    switch_lsn = stream.fail_over(standby)
    stream.commit_rows(1)
    client = stream.connect_replication()
    next_timeline = ["2", format_lsn(switch_lsn)]

    client.execute(f"START_REPLICATION {format_lsn(stream.origin_lsn)} TIMELINE 1")
    begin_lsn, data = client.receive_wal(2**64)[-1]
    assert begin_lsn + len(data) == switch_lsn
    assert client.connection.get_result().status == psycopg.pq.ExecStatus.COPY_IN
    client.connection.put_copy_end()
    assert client.finish_command() == next_timeline

    client.connection.send_query(f"START_REPLICATION {format_lsn(switch_lsn)} TIMELINE 1".encode())
    assert client.finish_command() == next_timeline
    with pytest.raises(psycopg.errors.InternalError_, match="on timeline 1 is not in this server"):
        client.execute(f"START_REPLICATION {format_lsn(switch_lsn + 8)} TIMELINE 1")
    with pytest.raises(psycopg.errors.InternalError_, match="requested timeline 3 is not in"):
        client.execute("START_REPLICATION 0/0 TIMELINE 3")


def test_history_file_of_a_timeline_that_is_no_ancestor_is_served(postgres_stream):
    stream = postgres_stream.start_default(["standby", "other"])
    standby, other = stream.add_standby(), stream.add_standby("other")
    stream.commit_rows(100)
    stream.primary.crash_server()
    abandoned_history = standby.data_directory / "pg_wal/00000002.history"
    abandoned_history.write_text(f"1\t{format_lsn(stream.origin_lsn)}\tabandoned\n")
    standby.stop_server(signal.SIGINT)
    standby.append_settings(recovery_target_timeline="current")
    standby.start_server()
    stream.fail_over(standby)
    stream.commit_rows(1)
    other.wait_for_rows(101)
    assert other.query("SELECT received_tli FROM pg_stat_wal_receiver") == 3


def test_old_primary_without_rewind_is_told_that_it_diverged(postgres_stream):
    stream = postgres_stream.start_default(["standby", "archive"])
    standby = stream.add_standby()
    # More than the sockets buffer, or the timeline could end before the status arrives.
    stream.commit_rows(24_000, note_bytes=1000)
    switch_lsn = stream.fail_over(standby)
    stream.commit_rows(1)
    client = stream.connect_replication()
    client.execute(f"START_REPLICATION {format_lsn(stream.origin_lsn)} TIMELINE 1")
    client.send_status(switch_lsn + 8, apply_lsn=switch_lsn + 8)
    wait_until(
        lambda: "rewind or resync the standby" in stream.witness.log_path.read_text(),
        "the witness closes the session",
    )


def test_diverged_status_after_the_end_of_a_timeline_does_not_move_the_slot(postgres_stream):
    stream = postgres_stream.start_default(["standby", "archive"])
    standby = stream.add_standby()
    stream.commit_rows(100)
    switch_lsn = stream.fail_over(standby)
    stream.commit_rows(1)
    client = stream.connect_replication()
    client.execute(f"START_REPLICATION SLOT archive {format_lsn(stream.origin_lsn)} TIMELINE 1")
    client.receive_wal(2**64)
    assert client.connection.get_result().status == psycopg.pq.ExecStatus.COPY_IN
    client.send_status(switch_lsn + 8, apply_lsn=switch_lsn + 8)
    client.connection.put_copy_end()
    assert client.finish_command() == ["2", format_lsn(switch_lsn)]
    assert stream.get_slot("archive").slot.flush_lsn <= switch_lsn


def test_exported_files_recover_a_base_backup(postgres_stream):
    stream = postgres_stream.start_default(["standby", "archive"])
    backup, standby = stream.copy_primary("backup"), stream.add_standby()
    write_varied_wal(stream)
    stream.primary.crash_server()
    stream.fail_over(standby)
    write_varied_wal(stream)
    assert stream.witness.stop_process(signal.SIGTERM) == 0

    directory = backup.directory / "export"
    flags = ("--stream", stream.name, "--output-directory", directory)
    run_program("walwitness", "journal", "export", stream.witness.data_directory, *flags)
    for path in (directory, *directory.iterdir()):
        os.chown(path, backup.directory.stat().st_uid, -1)
    (backup.data_directory / "recovery.signal").touch()
    backup.append_settings(restore_command=f"cp {directory}/%f %p")
    backup.start_server()
    wait_until(lambda: not backup.query("SELECT pg_is_in_recovery()"), "the recovery ends")
    assert backup.count_rows() == 10002
