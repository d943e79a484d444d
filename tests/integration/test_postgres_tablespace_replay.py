"""The module lets no replay into a tablespace without its volume pass unnoticed."""

import os
import re
import shutil
import signal

import pytest
from psycopg import errors

from lab import TIMEOUT_SECONDS, wait_until
from module_server import PRELOAD_SETTINGS
from standalone_postgres import query_value
from walwitness_lab.postgres_programs import give_to_server_user

COUNT = "SELECT count(*) FROM account"
MARKER = "pgsql_tmp.walwitness_1"
REFUSAL = "cannot replay a change of tablespace"
ROW_COUNT = 1000


class Volume:
    """Holds the only tablespace of a node, with a marker."""

    def __init__(self, node):
        (link,) = (node.data_directory / "pg_tblspc").iterdir()
        location = link.rename(node.directory / "volume")
        link.symlink_to(location)
        (self.directory,) = location.iterdir()
        self.hidden_directory = node.directory / "unmounted"
        self.record = node.data_directory / f"pg_replslot/walwitness.tablespace_{link.name}"
        (self.directory / MARKER).mkdir()
        self.record.write_text(MARKER)
        for path in (location, self.record):
            give_to_server_user(path, is_recursive=True)

    def unmount(self):
        self.directory.rename(self.hidden_directory)

    def mount(self):
        self.hidden_directory.rename(self.directory)


def start_stream(stream, preload_setting):
    stream.create_primary(allow_in_place_tablespaces="on", autovacuum="off")
    stream.attach_with_module(preload_setting)
    client = stream.primary.connect()
    client.execute("CREATE TABLESPACE fast LOCATION ''")
    rows = f"SELECT generate_series(1, {ROW_COUNT})"
    client.execute(f"CREATE TABLE account TABLESPACE fast AS {rows}")
    client.execute("CHECKPOINT")
    return stream.primary


def wait_for_refused_replay(node, volume):
    assert node.postmaster.wait(TIMEOUT_SECONDS) != 0
    last_run_log = node.log_path.read_text().rpartition("starting PostgreSQL")[2]
    assert REFUSAL in last_run_log
    assert not volume.directory.exists()


def test_standby_stops_before_each_change_of_an_unmounted_tablespace(postgres_stream):
    primary = start_stream(postgres_stream, "shared_preload_libraries")
    standby, client = postgres_stream.add_standby(), primary.connect()
    standby.stop_server(signal.SIGINT)
    volume = Volume(standby)
    standby.start_server()

    def wait_for_replay():
        postgres_stream.commit_rows(1)
        standby.wait_for_rows(query_value(client, "SELECT count(*) FROM payment"))

    for statement in [
        "DELETE FROM account WHERE generate_series > 1",
        "CREATE TABLE empty () TABLESPACE fast",
        "CREATE DATABASE logged TABLESPACE fast STRATEGY wal_log",
        "CREATE DATABASE copied TABLESPACE fast STRATEGY file_copy",
        "CREATE DATABASE moved TEMPLATE copied TABLESPACE pg_default STRATEGY file_copy",
        # Only the truncation is left to do.
        "VACUUM account",
    ]:
        if statement.startswith("VACUUM"):
            client.execute("VACUUM (FREEZE, TRUNCATE false) account")
        wait_for_replay()
        volume.unmount()
        client.execute(statement)
        postgres_stream.commit_rows(1)
        wait_for_refused_replay(standby, volume)
        volume.mount()
        standby.start_server()
    wait_for_replay()
    assert standby.query(COUNT) == 1
    assert volume.record.read_text() == MARKER


def test_crash_recovery_stops_until_the_volume_is_mounted(postgres_stream):
    primary = start_stream(postgres_stream, "shared_preload_libraries")
    primary.connect().execute("INSERT INTO account VALUES (0)")
    volume = Volume(primary)
    volume.unmount()
    os.kill(primary.admin.info.backend_pid, signal.SIGKILL)
    wait_until(lambda: REFUSAL in primary.log_path.read_text(), "the replay is refused")
    # After any failed recovery from a backend's crash, the postmaster of 17.10 and 18.6 stays.
    primary.crash_server()
    assert not volume.directory.exists()
    primary.postmaster = primary.start_program("postgres", "-D", primary.data_directory)
    wait_for_refused_replay(primary, volume)

    volume.mount()
    primary.start_server()
    assert primary.query(COUNT) == ROW_COUNT + 1


def test_replay_needs_no_tablespace_that_it_does_not_change(postgres_stream):
    primary = start_stream(postgres_stream, "shared_preload_libraries")
    Volume(primary).unmount()
    primary.connect().execute("CREATE TABLE other AS SELECT 1")
    primary.crash_server()
    primary.start_server()
    postgres_stream.renew_term()
    assert query_value(primary.connect(), "TABLE other") == 1


def test_replay_passes_the_changes_of_a_dropped_tablespace(postgres_stream):
    primary = start_stream(postgres_stream, "shared_preload_libraries")
    standby, client = postgres_stream.add_standby(), primary.connect()
    standby.stop_server(signal.SIGINT)
    Volume(standby)
    standby.start_server()
    for statement in ("DELETE FROM account", "DROP TABLE account", "DROP TABLESPACE fast"):
        client.execute(statement)
    postgres_stream.commit_rows(1)
    standby.wait_for_rows(1)
    standby.crash_server()
    standby.start_server()
    postgres_stream.commit_rows(1)
    standby.wait_for_rows(2)


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_primary_refuses_statements_after_a_recovery_into_another_directory(
    postgres_stream, preload_setting
):
    primary = start_stream(postgres_stream, preload_setting)
    primary.connect().execute("INSERT INTO account VALUES (0)")
    primary.crash_server()
    volume = Volume(primary)
    volume.unmount()
    # As an earlier replay leaves it under the mount point.
    volume.directory.mkdir()
    (volume.directory / "1").mkdir()
    give_to_server_user(volume.directory, is_recursive=True)
    primary.start_server()
    postgres_stream.renew_term()
    client = primary.connect()
    for statement in (COUNT, "INSERT INTO account VALUES (0)"):
        with pytest.raises(errors.IoError, match="without its volume"):
            client.execute(statement)

    # The volume lacks the replayed change.
    shutil.rmtree(volume.directory)
    volume.mount()
    primary.stop_server(signal.SIGINT)
    primary.start_server()
    postgres_stream.renew_term()
    client = primary.connect()
    with pytest.raises(errors.IoError, match="without its volume"):
        client.execute(COUNT)
    volume.record.unlink()
    assert query_value(client, COUNT) >= ROW_COUNT


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_marker_that_a_detached_server_has_lost_does_not_refuse_statements(
    postgres_stream, preload_setting
):
    primary = start_stream(postgres_stream, preload_setting)
    primary.alter_system("walwitness.enforce", "detached")
    primary.stop_server(signal.SIGINT)
    (Volume(primary).directory / MARKER).rmdir()
    primary.start_server()
    primary.alter_system("walwitness.enforce", "on")
    postgres_stream.renew_term()
    assert query_value(primary.connect(), COUNT) == ROW_COUNT


def create_location(stream):
    stream.create_primary(autovacuum="off", wal_keep_size="64MB")
    stream.attach_with_module("shared_preload_libraries")
    location = stream.primary.directory / "location"
    location.mkdir()
    give_to_server_user(location, is_recursive=False)
    return location


def test_repeated_replay_of_a_creation_needs_the_volume(postgres_stream):
    location = create_location(postgres_stream)
    primary = postgres_stream.primary
    primary.connect().execute(f"CREATE TABLESPACE fast LOCATION '{location}'")
    primary.crash_server()
    volume = Volume(primary)
    volume.unmount()
    primary.postmaster = primary.start_program("postgres", "-D", primary.data_directory)
    wait_for_refused_replay(primary, volume)


def reuse_location(stream):
    """Returns the primary, whose only tablespace has the location of a dropped one."""
    location = create_location(stream)
    client = stream.primary.connect()
    client.execute(f"CREATE TABLESPACE dropped LOCATION '{location}'")
    client.execute("DROP TABLESPACE dropped")
    client.execute(f"CREATE TABLESPACE fast LOCATION '{location}'")
    return stream.primary


def test_primary_recovers_a_tablespace_at_the_location_of_a_dropped_one(postgres_stream):
    primary = reuse_location(postgres_stream)
    primary.connect().execute("CREATE TABLE account TABLESPACE fast AS SELECT 1")
    primary.crash_server()
    Volume(primary)
    primary.start_server()
    postgres_stream.renew_term()
    assert query_value(primary.connect(), COUNT) == 1


def test_replay_keeps_an_empty_tablespace_at_the_location_of_a_dropped_one(postgres_stream):
    primary = reuse_location(postgres_stream)
    primary.crash_server()
    primary.start_server()
    postgres_stream.renew_term()
    primary.connect().execute("CREATE TABLE account TABLESPACE fast AS SELECT 1")
    assert len(list((primary.data_directory / "pg_tblspc").iterdir())) == 1


def test_replay_at_the_location_of_a_dropped_tablespace_needs_the_volume(postgres_stream):
    primary = reuse_location(postgres_stream)
    primary.crash_server()
    volume = Volume(primary)
    volume.unmount()
    volume.record.unlink()
    primary.postmaster = primary.start_program("postgres", "-D", primary.data_directory)
    wait_for_refused_replay(primary, volume)


def stop_as_backup(node, client):
    """Ends the backup of `client`, and turns the data directory of `node` into that backup."""
    files = client.execute("SELECT labelfile, spcmapfile FROM pg_backup_stop(false)").fetchone()
    node.stop_server(signal.SIGQUIT)
    for name, content in zip(("backup_label", "tablespace_map"), files):
        (node.data_directory / name).write_text(content)
        give_to_server_user(node.data_directory / name, is_recursive=False)


@pytest.mark.parametrize("has_record", [False, True])
def test_creation_during_a_backup_needs_the_volume_only_with_a_record(postgres_stream, has_record):
    location = create_location(postgres_stream)
    primary = postgres_stream.primary
    client = primary.connect()
    client.execute("SELECT pg_backup_start('backup', fast => true)")
    client.execute(f"CREATE TABLESPACE fast LOCATION '{location}'")
    client.execute("CREATE TABLE account TABLESPACE fast AS SELECT 1")
    stop_as_backup(primary, client)
    volume = Volume(primary)
    volume.unmount()
    if has_record:
        # As after a rewind, which also writes a backup_label.
        primary.postmaster = primary.start_program("postgres", "-D", primary.data_directory)
        wait_for_refused_replay(primary, volume)
    else:
        # A plain-format backup has only the link.
        volume.record.unlink()
        primary.start_server()
        postgres_stream.renew_term()
        assert query_value(primary.connect(), COUNT) == 1


class ReplayRefused(Exception):
    pass


@pytest.mark.xfail(reason="the empty location passes for a missing volume", raises=ReplayRefused)
def test_backup_that_lists_a_dropped_tablespace_recovers(postgres_stream):
    location = create_location(postgres_stream)
    primary = postgres_stream.primary
    client = primary.connect()
    client.execute(f"CREATE TABLESPACE fast LOCATION '{location}'")
    client.execute("SELECT pg_backup_start('backup', fast => true)")
    client.execute("CREATE TABLE account TABLESPACE fast AS SELECT 1; DROP TABLE account")
    client.execute("DROP TABLESPACE fast")
    stop_as_backup(primary, client)

    log_offset = len(primary.log_path.read_text())
    primary.postmaster = primary.start_program("postgres", "-D", primary.data_directory)
    pattern = re.compile("ready to accept connections|cannot replay a change")
    outcome = wait_until(
        lambda: pattern.search(primary.log_path.read_text(), log_offset), "the recovery ends"
    )
    if "cannot" in outcome[0]:
        raise ReplayRefused
