"""A standby's reads never go backward across its restart. A test that branches on `preload_setting`
also runs without the module, to show the behavior that the module prevents."""

import os
import signal
import time

import psycopg
import pytest
from psycopg import errors

from lab import TIMEOUT_SECONDS, wait_until
from postgres_stream import pause_witness
from standalone_postgres import query_value

COUNT = "SELECT count(*) FROM payment"
PRELOAD_SETTINGS = ["session_preload_libraries", "shared_preload_libraries"]

with_and_without_module = pytest.mark.parametrize("preload_setting", [None, *PRELOAD_SETTINGS])


def add_standby(stream, preload_setting):
    settings = {preload_setting: stream.primary.module_path} if preload_setting else {}
    # A written page would raise the minimum recovery point.
    return stream.add_standby(bgwriter_lru_maxpages=0, **settings)


def count_rows(client):
    """Returns None if the module refuses the statement."""
    try:
        return query_value(client, COUNT)
    except errors.CannotConnectNow as error:
        assert "has not caught up with its witness" in str(error)
        return None


def wait_for_first_count(client):
    counts = []

    def has_answered():
        counts.append(count_rows(client))
        return counts[-1] is not None

    wait_until(has_answered, "the standby answers")
    return counts[-1]


def commit_after_restore_point(stream, standby):
    stream.primary.query("SELECT pg_create_restore_point('empty')")
    stream.commit_rows(1)
    standby.wait_for_rows(1)


def restart_with_old_disk(stream, standby, **settings):
    """The standby shows one row, and restarts from a copy that lacks the row and its WAL."""
    standby.restart_and_copy_disk()
    commit_after_restore_point(stream, standby)
    standby.restart_from_copy(**settings)


def wait_for_sender(standby, port):
    """Returns once the server at `port` has reported its end of log and replay has reached it."""
    statement = """SELECT count(*) FROM pg_stat_wal_receiver
        WHERE sender_port = %s AND latest_end_lsn - pg_last_wal_replay_lsn() <= 1"""
    wait_until(lambda: standby.query(statement, port), f"the standby follows port={port}")


@with_and_without_module
def test_standby_that_replays_its_local_wal(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    commit_after_restore_point(stream, standby)
    standby.crash_server()
    standby.append_settings(recovery_target_name="empty", recovery_target_action="pause")
    standby.start_server()
    client = standby.connect()
    assert count_rows(client) == (None if preload_setting else 0)
    assert query_value(client, "SELECT pg_is_in_recovery()")


@with_and_without_module
def test_old_disk_that_streams_from_the_witness(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    restart_with_old_disk(
        stream, standby, recovery_target_name="empty", recovery_target_action="pause"
    )
    standby.wait_for_log("pausing at the end of recovery")
    assert count_rows(standby.connect()) == (None if preload_setting else 0)


@with_and_without_module
def test_old_disk_that_cannot_reach_the_witness(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    restart_with_old_disk(stream, standby, primary_conninfo=stream.witness.get_conninfo("other"))
    standby.wait_for_log("could not connect to the primary server")
    client = standby.connect()
    assert count_rows(client) == (None if preload_setting else 0)
    assert standby.count_rows() == 0, "an administrative session is exempt"

    standby.alter_system("primary_conninfo", stream.get_standby_conninfo())
    if preload_setting:
        assert wait_for_first_count(client) == 1


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_standby_that_has_caught_up_answers_while_it_lags(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    assert wait_for_first_count(standby.connect()) == 0
    standby.query("SELECT pg_wal_replay_pause()")
    state = "SELECT pg_get_wal_replay_pause_state()"
    stream.primary.query("SELECT pg_create_restore_point('pause')")
    wait_until(lambda: standby.query(state) == "paused", "replay pauses")
    stream.commit_rows(1)
    lag = "SELECT latest_end_lsn - pg_last_wal_replay_lsn() > 1 FROM pg_stat_wal_receiver"
    wait_until(lambda: standby.query(lag), "the standby knows that it lags")
    assert count_rows(standby.connect()) == 0
    stream.witness.stop_process()
    assert count_rows(standby.connect()) == 0


def test_idle_standby_at_a_segment_boundary_answers(postgres_stream):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, PRELOAD_SETTINGS[0])
    stream.commit_rows(1)
    # The background writer's periodic record would move the end of the log off the boundary.
    writer_pid = stream.primary.query(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'"
    )
    os.kill(writer_pid, signal.SIGSTOP)
    try:
        stream.primary.query("SELECT pg_switch_wal()")
        end_lsn = stream.wait_until_current()
        wait_until(lambda: standby.get_replay_lsn() >= end_lsn, "the standby replays the switch")
        standby.crash_server()
        standby.start_server()
        assert wait_for_first_count(standby.connect()) == 1
    finally:
        os.kill(writer_pid, signal.SIGCONT)


@with_and_without_module
def test_old_disk_without_primary_conninfo(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    restart_with_old_disk(stream, standby, primary_conninfo="")
    client = standby.connect()
    assert count_rows(client) == (None if preload_setting else 0)

    standby.alter_system("primary_conninfo", stream.get_standby_conninfo())
    if preload_setting:
        assert wait_for_first_count(client) == 1


@with_and_without_module
def test_old_disk_with_an_apply_delay(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    restart_with_old_disk(stream, standby, recovery_min_apply_delay="1h")
    is_delayed = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'RecoveryApplyDelay'"
    wait_until(lambda: standby.query(is_delayed), "the commit is delayed")
    client = standby.connect()
    assert count_rows(client) == (None if preload_setting else 0)

    standby.alter_system("recovery_min_apply_delay", "1ms")
    if preload_setting:
        assert wait_for_first_count(client) == 1


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_standby_with_restore_command_is_refused(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    restart_with_old_disk(stream, standby, restore_command="false")
    client = standby.connect()
    standby.wait_for_rows(1)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="restore_command"):
        client.execute(COUNT)

    standby.alter_system("restore_command", "")
    wait_until(lambda: not query_value(client, "SHOW restore_command"), "the client reloads")
    assert wait_for_first_count(client) == 1


@with_and_without_module
@pytest.mark.parametrize("source", ["witness", "primary"])
def test_old_disk_that_follows_a_replaced_server(postgres_stream, preload_setting, source):
    stream = postgres_stream.start_default(replicas=("standby", "successor"))
    old_primary, old_witness = stream.primary, stream.witness
    standby = add_standby(stream, preload_setting)
    successor = stream.add_standby("successor")
    old_settings = {}
    if source == "primary":
        old_settings = {"primary_conninfo": old_primary.conninfo, "primary_slot_name": ""}
    standby.restart_and_copy_disk()
    if source == "primary":
        stream.fail_over(successor)
    else:
        stream.replace_unreachable_witness(stream.renew_term())
        standby.alter_system("primary_conninfo", stream.get_standby_conninfo())
    stream.commit_rows(1)
    standby.wait_for_rows(1)

    standby.restart_from_copy(**old_settings)

    wait_for_sender(
        standby, (old_primary.address if source == "primary" else old_witness.postgres_address)[1]
    )
    client = standby.connect()
    deadline = time.monotonic() + 1.5
    while time.monotonic() < deadline:
        assert count_rows(client) == (None if preload_setting else 0)
        time.sleep(0.05)
    if preload_setting and source == "witness":
        standby.alter_system("primary_conninfo", stream.get_standby_conninfo())
        assert wait_for_first_count(client) == 1


def test_standby_that_has_caught_up_answers_without_a_primary(postgres_stream):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, PRELOAD_SETTINGS[0])
    commit_after_restore_point(stream, standby)
    assert wait_for_first_count(standby.connect()) == 1
    stream.primary.crash_server()
    receiver_pid = "SELECT max(pid) FROM pg_stat_wal_receiver"
    old_pid = standby.query(receiver_pid)
    os.kill(old_pid, signal.SIGTERM)
    is_unconfirmed = """SELECT count(*) FROM pg_stat_wal_receiver
        WHERE pid <> %s AND latest_end_lsn = pg_last_wal_replay_lsn()"""
    wait_until(lambda: standby.query(is_unconfirmed, old_pid), "the standby reconnects")
    assert count_rows(standby.connect()) == 1


def test_connection_option_of_a_user_does_not_reset_unverified_log(postgres_stream):
    stream = postgres_stream.start_default()
    stream.primary.admin.execute("CREATE ROLE reader LOGIN; GRANT SELECT ON payment TO reader")
    standby = add_standby(stream, "session_preload_libraries")
    assert wait_for_first_count(standby.connect("reader")) == 0
    standby.alter_system("walwitness_standby.unverified_log", "on")
    client = standby.connect("reader", options="-c walwitness_standby.unverified_log=off")
    with pytest.raises(errors.CannotConnectNow, match="can hold unconfirmed WAL"):
        client.execute(COUNT)


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_session_that_was_idle_during_the_catch_up_is_not_refused(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, preload_setting)
    restart_with_old_disk(stream, standby, primary_conninfo=stream.witness.get_conninfo("other"))
    idle_client = standby.connect()
    standby.alter_system("primary_conninfo", stream.get_standby_conninfo())
    assert wait_for_first_count(standby.connect()) == 1
    assert count_rows(idle_client) == 1


@pytest.mark.parametrize("is_session_lost", [False, True])
def test_restarted_standby_answers_while_the_primary_has_no_free_connection(
    postgres_stream, is_session_lost
):
    stream = postgres_stream.start_default(max_connections=12)
    primary, standby = stream.primary, add_standby(stream, "shared_preload_libraries")
    stream.commit_rows(1)
    stream.wait_until_protected()
    with pause_witness(stream):
        if is_session_lost:
            primary.admin.execute(
                """SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
                WHERE usename = 'walwitness' AND backend_type = 'client backend'"""
            )
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            while True:
                primary.connect()
    standby.crash_server()
    standby.start_server()

    client = standby.connect()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while count_rows(client) != 1:
        assert time.monotonic() < deadline
        time.sleep(0.05)
