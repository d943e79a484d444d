"""The WAL archive after promotions, checked by point-in-time recovery."""

import shutil
import signal

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, STREAM, WEST_NODE, CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_stream import format_lsn
from standalone_postgres import StandalonePostgres, query_value
from walwitness_lab.postgres_programs import give_to_server_user

# Waits for the last setting that a controller writes before it stops a former primary. The brackets
# keep the pattern from matching archive_command itself.
WAIT_FOR_SHUTDOWN = "until grep -q walwitness_diverge[d] postgresql.auto.conf; do sleep 0.02; done"


class Archive:
    """An archive directory for every node of a lab, and a base backup that precedes all faults."""

    def __init__(self, lab, server, on_duplicate, source_node=HOME_NODE):
        self.lab = lab
        self.server = server
        self.directory = server.directory / "archive"
        self.directory.mkdir()
        give_to_server_user(self.directory, is_recursive=False)
        self.outage_path = server.directory / "outage"
        self.row_count = 0
        target = f"{self.directory}/%f"
        temporary_path = f"{server.directory}/$$"
        copy = f"cp %p {temporary_path} && mv {temporary_path} {target}"
        command = {
            "overwrite": copy,
            "refuse": f"test ! -e {target} && {copy}",
            "manual": f"test ! -f {target} && cp %p {target}",
            "compare": f"cmp -s %p {target} || {{ test ! -e {target} && {copy}; }}",
        }[on_duplicate]
        faults = f"test ! -e {self.outage_path} && test ! -e {self.outage_path}.%f"
        body = command if on_duplicate == "manual" else f"{{ {command}; }}"
        self.alter_nodes("archive_command", f"{faults} && {body}")
        lab.commit_on_primary("CREATE TABLE payment (id int PRIMARY KEY)")
        source = f"--dbname={lab.get_conninfo(source_node)}"
        server.run_program(
            "pg_basebackup", source, "--checkpoint=fast", "--no-sync", "-D", server.data_directory
        )

    def alter_nodes(self, setting, value):
        for name in self.lab.list_database_nodes():
            self.lab.alter_system(name, setting, value)

    def allow_reads(self):
        self.alter_nodes("walwitness.restore_command", f"cp {self.directory}/%f %p")

    def wait_for_problem(self, text):
        return self.lab.wait_for_stream(
            f"archive_problem has '{text}'", lambda entry: text in entry["archive_problem"]
        )

    def write_segments(self, segment_count):
        """Commits a row in each segment, and returns the name of the last one."""
        for _ in range(segment_count):
            self.row_count += 1
            self.lab.commit_on_primary(
                f"INSERT INTO payment VALUES ({self.row_count}) ON CONFLICT DO NOTHING"
            )
            primary = self.lab.get_stream()["primary"]
            (name,) = self.lab.query(primary, "SELECT pg_walfile_name(pg_switch_wal())")
        return name

    def remove_from_standby(self, standby, segment):
        def is_removed():
            primary = self.lab.get_stream()["primary"]
            self.lab.commit_marker(primary)
            self.lab.query(primary, "CHECKPOINT")
            self.lab.query(standby, "CHECKPOINT")
            return not (self.lab.get_data_directory(standby) / "pg_wal" / segment).exists()

        retry_sql(is_removed, f"{standby} removes {segment}")

    def create_backlog(self, segment_count):
        """Starts an outage, and returns the last of some segments that the standbys then remove."""
        self.wait_until_complete()
        self.outage_path.touch()
        segment = self.write_segments(segment_count)
        for standby in (EAST_NODE, WEST_NODE):
            self.remove_from_standby(standby, segment)
        return segment

    def wait_until_complete(self):
        segment = self.write_segments(1)
        end_lsn = (int(segment[8:16], 16) << 32) + (int(segment[16:], 16) + 1 << 24)
        self.lab.wait_for_stream(
            f"{segment} is archived", lambda entry: (entry["archived_lsn"] or 0) >= end_lsn
        )

    def has_passed(self, lsn):
        return (self.lab.get_stream()["archived_lsn"] or 0) > lsn

    def run_restored_copy(self):
        """Recovers a copy of the backup, which then archives a timeline of its own."""
        backup_directory = self.server.directory / "backup"
        shutil.copytree(self.server.data_directory, backup_directory)
        self.recover_row_count(archive_mode="on")
        self.server.admin.execute("DELETE FROM payment")
        segment = query_value(self.server.admin, "SELECT pg_walfile_name(pg_switch_wal())")
        wait_until((self.directory / segment).exists, f"the copy archives {segment}")
        self.server.stop_server(signal.SIGQUIT)
        shutil.rmtree(self.server.data_directory)
        backup_directory.rename(self.server.data_directory)
        give_to_server_user(self.server.data_directory, is_recursive=True)

    def record_order(self, delay_seconds):
        """Delays each archive call, and returns the file that lists the archived names in order."""
        order_path = self.server.directory / "order"
        (command,) = self.lab.query(HOME_NODE, "SHOW archive_command")
        self.alter_nodes(
            "archive_command", f"sleep {delay_seconds}; {command} && echo %f >> {order_path}"
        )
        return order_path

    def start_backup(self, signal_file, **settings):
        settings |= {
            "walwitness.enforce": "detached",
            "synchronous_standby_names": "",
            "listen_addresses": "",
            "unix_socket_directories": self.server.directory,
            "restore_command": f"cp {self.directory}/%f %p",
        }
        with (self.server.data_directory / "postgresql.auto.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())
        (self.server.data_directory / "pg_hba.conf").write_text("local all all trust\n")
        (self.server.data_directory / signal_file).touch()
        self.server.start_server()

    def recover_row_count(self, **settings):
        """Recovers the base backup to the end of the archive."""
        self.start_backup("recovery.signal", **settings)
        admin = self.server.admin
        wait_until(lambda: not query_value(admin, "SELECT pg_is_in_recovery()"), "recovery ends")
        return query_value(admin, "SELECT count(*) FROM payment")

    def verify_recovery(self):
        self.outage_path.unlink(missing_ok=True)
        self.wait_until_complete()
        assert self.lab.get_stream()["archive_problem"] == ""
        assert self.recover_row_count() == self.row_count


@pytest.fixture
def archive_server():
    server = StandalonePostgres()
    yield server
    server.log_path.touch()
    server.destroy_cluster()


@pytest.fixture
def start_archive(archive_server, start_lab):
    """The lab stops first, because its archivers write to the directory of archive_server."""

    def start(*flags, on_duplicate="compare"):
        lab = start_lab("--database-flags=--archive_mode=on", *flags, lab_type=PostgresLab)
        return lab, Archive(lab, archive_server, on_duplicate)

    return start


def fail_primary(lab):
    primary = lab.get_stream()["primary"]
    lab.kill_nodes(primary, wipe=True)
    return lab.wait_for_new_primary(primary)


def wait_for_single_witness(lab):
    return lab.wait_for_stream(
        "the previous log hosts are released", lambda entry: not entry["previous_log_hosts"]
    )


def test_switchover_archives_the_backlog(start_archive):
    lab, archive = start_archive()
    archive.outage_path.touch()
    archive.write_segments(3)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    archive.verify_recovery()


def test_two_failovers_archive_segments_that_no_database_node_has(start_archive):
    lab, archive = start_archive()
    archive.outage_path.touch()
    segment = archive.write_segments(2)
    for standby in (EAST_NODE, WEST_NODE):
        archive.remove_from_standby(standby, segment)
    fail_primary(lab)
    segment = archive.write_segments(2)
    lab.start_nodes(HOME_NODE)
    lab.wait_for_replica_state(HOME_NODE, "active")
    for replica in lab.get_stream()["replicas"]:
        archive.remove_from_standby(replica["name"], segment)
    fail_primary(lab)
    archive.verify_recovery()


def test_new_owner_supplies_segments_that_no_database_node_has(start_archive):
    lab, archive = start_archive("--witnesses=2")
    lab.wait_for_witnesses(2)
    archive.wait_until_complete()
    archive.outage_path.touch()
    segment = archive.write_segments(2)
    for standby in (EAST_NODE, WEST_NODE):
        archive.remove_from_standby(standby, segment)
    lab.destroy_owning_witness()
    archive.write_segments(1)
    fail_primary(lab)
    archive.verify_recovery()


def test_switchover_without_the_witness_archives_the_backlog(start_archive):
    lab, archive = start_archive("--no-auto-failover")
    archive.create_backlog(2)
    log_host = lab.get_stream()["log_host"]
    lab.kill_nodes(log_host)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(log_host)
    archive.verify_recovery()


def test_crash_of_the_new_witness_keeps_the_inherited_backlog(start_archive):
    lab, archive = start_archive()
    archive.create_backlog(2)
    # No controller copies a segment to the new primary, or records a position there.
    lab.run_lab("pause", *CONTROLLERS)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    entry = lab.get_stream()
    lab.kill_nodes(entry["log_host"], wipe=True)
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_for_term_above(entry["term"])
    archive.verify_recovery()


def test_new_witness_fetches_the_inherited_backlog_from_the_primary(start_archive):
    lab, archive = start_archive()
    segment = archive.create_backlog(2)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    wait_until((lab.get_data_directory(EAST_NODE) / "pg_wal" / segment).exists, "the copy ends")
    entry = wait_for_single_witness(lab)
    lab.kill_nodes(entry["log_host"], wipe=True)
    lab.wait_for_term_above(entry["term"])
    wait_for_single_witness(lab)
    archive.write_segments(1)
    fail_primary(lab)
    archive.verify_recovery()


def test_segment_that_no_host_supplies_is_reported_and_blocks_no_later_one(start_archive):
    lab, archive = start_archive("--no-auto-failover")
    archive.create_backlog(1)
    log_host = lab.get_stream()["log_host"]
    lab.kill_nodes(log_host)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    archive.outage_path.unlink()
    segment = archive.write_segments(1)
    archive.wait_for_problem("neither the primary nor the witness has")
    wait_until((archive.directory / segment).exists, f"{segment} is archived")
    lab.start_nodes(log_host)
    archive.verify_recovery()


def test_delete_is_refused_until_the_inherited_files_are_archived(start_archive):
    lab, archive = start_archive()
    archive.create_backlog(2)
    fail_primary(lab)
    lab.retry_walwitness("replica", "remove", STREAM, HOME_NODE)
    with pytest.raises(CommandError, match="WAL that the archive lacks"):
        lab.run_walwitness("stream", "delete", STREAM)
    segment = archive.write_segments(1)
    archive.outage_path.unlink()
    lab.retry_walwitness("stream", "delete", STREAM)
    wait_until((archive.directory / segment).exists, f"{segment} is archived")
    assert archive.recover_row_count() == archive.row_count


def test_forced_delete_lets_the_primary_archive_its_own_segments(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    lab.run_lab("pause", *CONTROLLERS)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    segment = archive.write_segments(1)
    lab.run_walwitness("replica", "remove", STREAM, HOME_NODE)
    lab.run_walwitness("stream", "delete", STREAM, "--force")
    wait_until((archive.directory / segment).exists, f"{segment} is archived")


def test_duplicate_that_the_manual_command_refuses_needs_no_restore_command(start_archive):
    lab, archive = start_archive(on_duplicate="manual")
    archive.wait_until_complete()
    lab.run_lab("pause", *CONTROLLERS)
    duplicate = archive.write_segments(1)
    status_path = lab.get_data_directory(HOME_NODE) / f"pg_wal/archive_status/{duplicate}.done"
    wait_until(status_path.exists, f"{duplicate} is archived")
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_for_new_primary(HOME_NODE)
    archive.verify_recovery()


def test_switchover_lets_the_running_archive_command_finish(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    started_path, finished_path = (archive.server.directory / name for name in ("started", "ended"))
    command = f"touch {started_path}; {WAIT_FOR_SHUTDOWN}; sleep 0.1; touch {finished_path}; false"
    lab.alter_system(HOME_NODE, "archive_command", command)
    wait_until(lambda: archive.write_segments(1) and started_path.exists(), "the command runs")
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    assert finished_path.exists()


def test_switchover_repeats_no_file_of_an_unreadable_archive(start_archive):
    lab, archive = start_archive(on_duplicate="refuse")
    archive.wait_until_complete()
    (command,) = lab.query(HOME_NODE, "SHOW archive_command")
    lab.alter_system(HOME_NODE, "archive_command", f"{WAIT_FOR_SHUTDOWN}; {command}")
    archive.write_segments(2)
    seal_lsn = lab.commit_marker(HOME_NODE)
    lab.run_lab("pause", *CONTROLLERS)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    lab.run_lab("resume", *CONTROLLERS)
    segment = archive.write_segments(1)
    wait_until((archive.directory / segment).exists, f"{segment} is archived")
    entry = lab.wait_for_stream(
        "the inherited files are archived or refused",
        lambda entry: entry["archive_problem"] or entry["archived_lsn"] > seal_lsn,
    )
    assert entry["archive_problem"] == ""


def fail_over_after_unreported_segment(lab, archive):
    """Returns that segment, once the archive has one of the new primary."""
    archive.wait_until_complete()
    # The witness learns nothing of the next segment, so the new primary archives it again.
    lab.run_lab("pause", *CONTROLLERS)
    duplicate = archive.write_segments(1)
    wait_until((archive.directory / duplicate).exists, f"{duplicate} is archived")
    archive.outage_path.touch()
    archive.write_segments(1)
    lab.kill_nodes(HOME_NODE, wipe=True)
    archive.outage_path.unlink()
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_for_new_primary(HOME_NODE)
    segment = archive.write_segments(1)
    wait_until((archive.directory / segment).exists, f"{segment} is archived")
    return duplicate


@pytest.mark.xfail(reason="a refused duplicate looks like any other failure", strict=False)
def test_failover_repeats_no_file_of_an_unreadable_archive(start_archive):
    lab, archive = start_archive(on_duplicate="refuse")
    fail_over_after_unreported_segment(lab, archive)
    assert lab.get_stream()["archive_problem"] == ""


def test_refused_duplicate_is_reported_until_a_read_finds_it(start_archive):
    lab, archive = start_archive(on_duplicate="refuse")
    duplicate = fail_over_after_unreported_segment(lab, archive)
    archive.wait_for_problem(f"refuses {duplicate}")
    lab.alter_system(
        lab.get_stream()["primary"], "walwitness.restore_command", f"cp {archive.directory}/%f %p"
    )
    archive.verify_recovery()


def test_file_that_fails_between_successes_never_counts_as_archived(start_archive):
    lab, archive = start_archive()
    archive.allow_reads()
    archive.wait_until_complete()
    archived_lsn = lab.get_stream()["archived_lsn"]
    archive.outage_path.touch()
    failing_segment = archive.write_segments(1)
    fault_path = archive.outage_path.with_suffix(f".{failing_segment}")
    fault_path.touch()
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    archive.outage_path.unlink()
    for _ in range(6):
        segment = archive.write_segments(1)
        wait_until((archive.directory / segment).exists, f"{segment} is archived")
        query = "SELECT failed_count FROM pg_stat_archiver"
        counts = lab.query(EAST_NODE, query)
        wait_until(
            lambda: lab.query(EAST_NODE, query) != counts or archive.has_passed(archived_lsn),
            f"{failing_segment} is tried again",
        )
    assert not archive.has_passed(archived_lsn)
    entry = archive.wait_for_problem(f"refuses {failing_segment}")
    metrics = lab.read_metrics(entry["log_host"])
    assert metrics[f'walwitness_stream_archive_problem{{stream="{STREAM}"}}'] == 1
    fault_path.unlink()
    archive.verify_recovery()


@pytest.mark.parametrize("on_duplicate", ["overwrite", "refuse"])
def test_promotion_avoids_the_timelines_of_restored_copies(start_archive, on_duplicate):
    lab, archive = start_archive(on_duplicate=on_duplicate)
    archive.wait_until_complete()
    archive.run_restored_copy()
    archive.run_restored_copy()
    fail_primary(lab)
    segment = archive.write_segments(2)
    assert int(segment[:8], 16) > 3
    if on_duplicate == "overwrite":
        return archive.verify_recovery()
    wait_until((archive.directory / segment).exists, f"{segment} is archived")
    archive.wait_for_problem("refuses 00000002.history")
    assert archive.recover_row_count() == archive.row_count
    lab.run_walwitness("postgres", "reset-archive", STREAM)
    archive.wait_until_complete()
    assert lab.get_stream()["archive_problem"] == ""


def test_history_files_reach_a_slow_archive_before_the_new_timeline(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    order_path = archive.record_order(0.5)
    fail_primary(lab)
    segment = archive.write_segments(5)
    wait_until((archive.directory / segment).exists, f"{segment} is archived")
    names = [name for name in order_path.read_text().split() if not name.startswith("00000001")]
    assert names[:8] == [f"{index:08X}.history" for index in (*range(3, 10), 2)]
    assert archive.recover_row_count() == archive.row_count


def test_inherited_segments_reach_the_archive_before_the_new_timeline(start_archive):
    lab, archive = start_archive()
    order_path = archive.record_order(0)
    segment = archive.create_backlog(6)
    lab.kill_nodes(HOME_NODE, wipe=True)
    archive.outage_path.unlink()
    lab.wait_for_new_primary(HOME_NODE)
    archive.write_segments(1)
    archive.verify_recovery()
    segments = [name for name in order_path.read_text().split() if "." not in name]
    assert segment in segments
    assert segments == sorted(segments)


def test_standby_that_follows_the_archive_passes_a_switchover(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    archive.record_order(0.5)
    archive.start_backup("standby.signal", wal_retrieve_retry_interval="50ms")
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    archive.write_segments(1)
    query = "SELECT count(*) FROM payment"
    wait_until(
        lambda: query_value(archive.server.admin, query) == archive.row_count,
        "the standby replays the new timeline",
    )


def test_pg_receivewal_resumes_on_the_new_primary(start_archive):
    lab, archive = start_archive()
    archive.alter_nodes("wal_keep_size", "256MB")
    output_directory = archive.server.directory / "received"
    output_directory.mkdir()
    give_to_server_user(output_directory, is_recursive=False)

    def receive_wal(name):
        end_lsn = lab.commit_marker(name)
        lab.commit_marker(name)
        flags = ("--no-loop", f"--endpos={format_lsn(end_lsn)}", f"--directory={output_directory}")
        archive.server.run_program("pg_receivewal", f"--dbname={lab.get_conninfo(name)}", *flags)

    receive_wal(HOME_NODE)
    archive.write_segments(1)
    receive_wal(HOME_NODE)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    archive.write_segments(1)
    receive_wal(EAST_NODE)
    assert len((output_directory / "00000009.history").read_text().splitlines()) == 1
    wait_until(
        lambda: lab.query(EAST_NODE, "SHOW recovery_end_command") == [""],
        "recovery_end_command is reset",
    )


def test_candidate_that_targets_a_skipped_timeline_catches_up_from_the_primary(start_archive):
    lab, _ = start_archive("--no-auto-failover")
    lab.kill_nodes(WEST_NODE)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (1)")
    # As if its fetch of the history files had been interrupted.
    east, west = (lab.get_data_directory(name) / "pg_wal" for name in (EAST_NODE, WEST_NODE))
    shutil.copy(east / "00000002.history", west)
    give_to_server_user(west, is_recursive=True)
    lab.kill_nodes(lab.get_stream()["log_host"], wipe=True)
    lab.start_nodes(WEST_NODE)
    retry_sql(lambda: lab.query(WEST_NODE, "SELECT 1"), f"{WEST_NODE} accepts connections")
    lab.run_walwitness("promote", STREAM, "--to", WEST_NODE)
    assert lab.query(WEST_NODE, "TABLE payment") == [1]
    lab.wait_until_stopped(EAST_NODE)


def test_readable_archive_reveals_any_number_of_foreign_timelines(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    for timeline in range(2, 11):
        (archive.directory / f"{timeline:08X}.history").write_text("1\t0/3000000\ta copy\n")
    archive.allow_reads()
    archive.wait_for_problem("has timeline 10 of another server")
    fail_primary(lab)
    assert int(archive.write_segments(1)[:8], 16) > 10
    archive.verify_recovery()


def test_backlog_past_the_cap_is_reported_and_then_becomes_a_gap(start_archive):
    lab, archive = start_archive("--stream-cap=64MiB")
    archive.wait_until_complete()
    archive.outage_path.touch()
    segment = archive.write_segments(1)
    for _ in range(5):
        archive.write_segments(1)
        end_lsn = lab.commit_marker(HOME_NODE)
        for standby in (EAST_NODE, WEST_NODE):
            wait_until(lambda: lab.has_replayed(standby, end_lsn), f"{standby} replays")
    entry = lab.wait_for_stream(
        "the backlog is reported", lambda entry: "no longer keeps" in entry["archive_problem"]
    )
    metrics = lab.read_metrics(entry["log_host"])
    assert metrics[f'walwitness_stream_archive_problem{{stream="{STREAM}"}}'] == 1
    assert metrics[f'walwitness_stream_unarchived_bytes{{stream="{STREAM}"}}'] > 64 << 20
    with pytest.raises(CommandError, match="can leave a gap in the archive"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=1s")
    for standby in (EAST_NODE, WEST_NODE):
        archive.remove_from_standby(standby, segment)
    fail_primary(lab)
    archive.outage_path.unlink()
    archive.wait_until_complete()
    assert "the archive lacks log" in lab.run_walwitness("status")
    assert archive.recover_row_count() < archive.row_count
    lab.run_walwitness("postgres", "reset-archive", STREAM)
    assert lab.get_stream()["archive_problem"] == ""


def test_promotion_skips_the_timeline_that_only_the_archive_knows(start_archive):
    lab, archive = start_archive()
    archive.allow_reads()
    archive.write_segments(1)
    end_lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(WEST_NODE, end_lsn), f"{WEST_NODE} replays")
    lab.run_lab("partition", WEST_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    wait_until((archive.directory / "00000009.history").exists, "timeline 9 is archived")
    lab.kill_nodes(EAST_NODE, lab.get_stream()["log_host"], wipe=True)
    lab.run_lab("heal")
    lab.retry_walwitness("promote", STREAM, "--to", WEST_NODE, "--allow-data-loss")
    lab.start_nodes(EAST_NODE)
    assert archive.write_segments(1).startswith("00000011")
    archive.verify_recovery()
