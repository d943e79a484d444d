"""A standby's reads never go backward across its restart. A test that branches on `preload_setting`
also runs without the module, to show the behavior that the module prevents."""

import shutil
import subprocess

import pytest
from psycopg import errors

from lab import wait_until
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
    old_directory = standby.directory / "old"
    standby.crash_server()
    subprocess.run(["cp", "-a", standby.data_directory, old_directory], check=True)
    standby.start_server()
    commit_after_restore_point(stream, standby)
    standby.crash_server()
    shutil.rmtree(standby.data_directory)
    old_directory.rename(standby.data_directory)
    standby.append_settings(**settings)
    standby.start_server()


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
    lag = "SELECT latest_end_lsn > pg_last_wal_replay_lsn() FROM pg_stat_wal_receiver"
    wait_until(lambda: standby.query(lag), "the standby knows that it lags")
    assert count_rows(standby.connect()) == 0
    stream.witness.stop_process()
    assert count_rows(standby.connect()) == 0


def test_idle_standby_at_a_segment_boundary_answers(postgres_stream):
    stream = postgres_stream.start_default()
    standby = add_standby(stream, PRELOAD_SETTINGS[0])
    stream.commit_rows(1)
    stream.primary.query("SELECT pg_switch_wal()")
    end_lsn = stream.wait_until_current()
    wait_until(lambda: standby.get_replay_lsn() >= end_lsn, "the standby replays the switch")
    stream.primary.crash_server()
    standby.crash_server()
    standby.start_server()
    assert wait_for_first_count(standby.connect()) == 1
