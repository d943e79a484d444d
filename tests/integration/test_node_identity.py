"""A copy of a node, or a second process with its name, takes neither its slot nor its record."""

import signal

import pytest

from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    STREAM,
    TIMEOUT_SECONDS,
    CommandError,
    run_program,
    wait_until,
)


def wait_for_slot(stream, lsn):
    def has_reached():
        entry = stream.get_slot("standby")
        return entry.is_connected and entry.slot.flush_lsn >= lsn

    wait_until(has_reached, f"the slot is connected and has lsn={lsn}")


def commit_row(stream):
    stream.commit_rows(1, note_bytes=10)
    return stream.wait_until_current()


def test_copy_of_a_standby_streams_without_its_slot(postgres_stream):
    stream = postgres_stream.start_default()
    standby = stream.add_standby()
    copy = stream.add_standby("copy", primary_slot_name="standby")
    wait_for_slot(stream, commit_row(stream))
    copy.wait_for_rows(1)
    assert standby.log_path.read_text().count("started streaming WAL") == 1

    standby.stop_server(signal.SIGINT)
    standby_end_lsn = stream.wait_until_current()

    def restart_witness():
        stream.witness.stop_process()
        stream.restart_witness(stream.witness)

    def move_stream():
        sealed = stream.seal()
        stream.prepare_primary(stream.primary, stream.configuration.term + 1)
        stream.start_term(stream.primary, stream.start_witness(), sealed, [stream.witness])
        copy.alter_system("primary_conninfo", stream.get_standby_conninfo())

    for change_witness in (lambda: None, restart_witness, move_stream):
        change_witness()
        for _ in range(3):
            stream.commit_rows(1000, note_bytes=1000)
            copy.wait_for_rows(stream.primary.count_rows())
        wait_until(lambda: not stream.get_slot("standby").is_connected, "the slot is unused")
        assert stream.get_slot("standby").slot.flush_lsn <= standby_end_lsn

    # The standby answers, but still dials the previous witness.
    standby.start_server()
    commit_row(stream)
    copy.wait_for_rows(stream.primary.count_rows())
    assert stream.get_slot("standby").slot.flush_lsn <= standby_end_lsn

    copy.crash_server()
    standby.alter_system("primary_conninfo", stream.get_standby_conninfo())
    standby.wait_for_rows(stream.primary.count_rows())
    wait_for_slot(stream, commit_row(stream))


def test_stalled_copy_does_not_hold_back_the_slot(postgres_stream):
    stream = postgres_stream.start_default()
    stream.add_standby()
    client = stream.connect_replication()
    client.execute("START_REPLICATION SLOT standby 0/%X" % stream.get_status().flush_lsn)
    for _ in range(3):
        client.send_status(0)
        wait_for_slot(stream, commit_row(stream))


def test_second_process_with_a_name_is_refused(start_lab, tmp_path):
    lab = start_lab("--capacity=64MiB")
    database = ("walkv", f"--stream={STREAM}", "--log-capacity=64MiB")
    runtime_flag = f"--runtime-directory={lab.nodes[LOG_HOST]['runtime_directory']}"
    log_host = ("walwitness", "serve", "--capacity=64MiB", runtime_flag)
    for program in (database, log_host):
        for name in (HOME_NODE, EAST_NODE, LOG_HOST):
            flags = (f"--etcd={lab.etcd_url}", f"--name={name}", "--listen=127.0.0.1:0")
            flags += (f"--data-directory={tmp_path / program[0]}",)
            with pytest.raises(CommandError, match=f"node name {name} belongs to"):
                run_program(*program, *flags, timeout=TIMEOUT_SECONDS)
    lab.kill_nodes(HOME_NODE)
    lab.set_on_primary("key", "value")
