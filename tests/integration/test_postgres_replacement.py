"""A recovered base backup replaces its stream, as docs/backups.md describes."""

import shutil
import signal

import pytest

from lab import CONTROLLERS, CommandError, wait_until
from standalone_postgres import query_value
from test_offline_tools import export_stream
from test_postgres_attach import STREAM, cluster  # noqa: F401
from walwitness_lab.postgres_programs import give_to_server_user

ASYNCHRONOUS = "may have acknowledged commits that the witness lacks"
RECOVERY_TARGET = {"recovery_target_name": "target", "recovery_target_action": "promote"}


class Backup:
    """Attaches the cluster with a WAL archive, and takes a base backup."""

    def __init__(self, cluster):  # noqa: F811
        self.cluster = cluster
        root = cluster.primary.directory
        self.directory, self.archive = root / "backup", root / "archive"
        self.outage_path = root / "outage"
        self.archive.mkdir()
        give_to_server_user(self.archive, is_recursive=False)
        copy = f"cp %p {root}/$$ && mv {root}/$$ {self.archive}/%f"
        for server in (cluster.primary, cluster.standby):
            server.alter_system("archive_command", f"test ! -e {self.outage_path} && {copy}")
            server.alter_system("archive_mode", "on")
            server.alter_system("wal_keep_size", "64MB")
            server.stop_server(signal.SIGINT)
            server.start_server()
        cluster.wait_for_standby()
        cluster.attach()
        self.copy_primary(self.directory)

    def copy_primary(self, directory, *flags):
        primary = self.cluster.primary
        source = f"--dbname=host=127.0.0.1 port={primary.port}"
        primary.run_program("pg_basebackup", source, "--checkpoint=fast", *flags, "-D", directory)

    def wait_for_segment(self, name):
        wait_until((self.archive / name).exists, f"{name} is archived")

    def archive_export(self, log_host, output_directory):
        """Adds the segments that only `log_host` has to the archive."""
        lab = self.cluster.lab
        lab.stop_nodes(log_host)
        export_stream(lab.get_data_directory(log_host), output_directory, stream=STREAM)
        lab.start_nodes(log_host)
        for path in output_directory.glob("0*"):
            if not (self.archive / path.name).exists():
                shutil.copy(path, self.archive)
        give_to_server_user(self.archive, is_recursive=True)

    def start_recovery(self, settings):
        primary = self.cluster.primary
        shutil.rmtree(primary.data_directory)
        shutil.copytree(self.directory, primary.data_directory)
        settings = settings | {"walwitness.enforce": "detached", "synchronous_standby_names": ""}
        with (primary.data_directory / "postgresql.auto.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())
        (primary.data_directory / "recovery.signal").touch()
        give_to_server_user(primary.data_directory, is_recursive=True)
        primary.start_server()

    def finish_recovery(self, settings):
        primary = self.cluster.primary
        wait_until(
            lambda: not query_value(primary.admin, "SELECT pg_is_in_recovery()"), "recovery ends"
        )
        for name in settings:
            primary.admin.execute(f"ALTER SYSTEM RESET {name}")

    def recover_primary(self, **settings):
        primary = self.cluster.primary
        settings["restore_command"] = f"cp {self.archive}/%f %p"
        self.start_recovery(settings)
        self.finish_recovery(settings)
        primary.stop_server(signal.SIGINT)
        primary.start_server()

    def attach_replacement(self, *flags):
        standby = self.cluster.standby
        shutil.rmtree(standby.data_directory)
        self.copy_primary(standby.data_directory, "--write-recovery-conf")
        standby.listen_on_port()
        self.cluster.wait_for_standby()
        assert "is protected" in self.cluster.attach(*flags)


@pytest.fixture
def backup(cluster):  # noqa: F811
    return Backup(cluster)


def write_segment(server):
    """Commits a row, and returns the name of its segment, which is then complete."""
    server.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
    return query_value(server.admin, "SELECT pg_walfile_name(pg_switch_wal())")


def delete_lost_stream(lab):
    with pytest.raises(CommandError, match="is deleted, but not every node is detached"):
        lab.run_walwitness("stream", "delete", STREAM, "--force")


def wait_for_primary(lab, server):
    lab.wait_for_stream(
        f"{server.name} serves",
        lambda entry: (entry["primary"], entry["state"]) == (server.name, "serving"),
        STREAM,
    )


def abandon_promoted_timeline(backup, segment_count=1):
    """Creates the restore point of RECOVERY_TARGET, fails over, and deletes the stream."""
    lab, primary, standby = backup.cluster.lab, backup.cluster.primary, backup.cluster.standby
    primary.admin.execute("SELECT pg_create_restore_point('target')")
    for _ in range(segment_count):
        backup.wait_for_segment(write_segment(primary))
    primary.stop_server(signal.SIGQUIT)
    wait_for_primary(lab, standby)
    backup.wait_for_segment(write_segment(standby))
    standby.stop_server(signal.SIGQUIT)
    delete_lost_stream(lab)


@pytest.mark.parametrize("segment_count", [1, 12], ids=["above_old_fork", "below_old_fork"])
def test_copy_from_before_the_last_promotion_is_attached_and_fails_over(backup, segment_count):
    lab, primary, standby = backup.cluster.lab, backup.cluster.primary, backup.cluster.standby
    row_count = primary.count_rows()
    abandon_promoted_timeline(backup, segment_count)
    backup.recover_primary(**RECOVERY_TARGET)
    assert primary.count_rows() == row_count

    backup.attach_replacement()

    write_segment(primary)
    row_count = primary.count_rows()
    primary.stop_server(signal.SIGQUIT)
    wait_for_primary(lab, standby)
    backup.wait_for_segment(write_segment(standby))
    assert standby.count_rows() == row_count + 1
    backup.recover_primary(archive_mode="off")
    assert primary.count_rows() == row_count + 1


def test_archive_stays_whole_after_a_recovery_through_an_export(backup, tmp_path):
    lab, primary, standby = backup.cluster.lab, backup.cluster.primary, backup.cluster.standby
    backup.wait_for_segment(write_segment(primary))
    backup.outage_path.touch()
    for _ in range(3):
        write_segment(primary)
    primary.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
    row_count = primary.count_rows()
    log_host = lab.get_stream(STREAM)["log_host"]
    for server in (standby, primary):
        server.stop_server(signal.SIGQUIT)
    backup.outage_path.unlink()
    backup.archive_export(log_host, tmp_path / "export")
    delete_lost_stream(lab)

    backup.recover_primary()
    assert primary.count_rows() == row_count
    backup.attach_replacement()

    backup.wait_for_segment(write_segment(primary))
    row_count = primary.count_rows()
    for server in (standby, primary):
        server.stop_server(signal.SIGQUIT)
    backup.recover_primary(archive_mode="off")
    assert primary.count_rows() == row_count


def test_attach_overwrites_no_history_file_of_an_abandoned_timeline(backup):
    lab, primary = backup.cluster.lab, backup.cluster.primary
    abandon_promoted_timeline(backup)
    contents = {path: path.read_text() for path in backup.archive.glob("*.history")}
    backup.recover_primary(**RECOVERY_TARGET, recovery_target_timeline="current")

    backup.attach_replacement()

    write_segment(primary)
    end_lsn = query_value(primary.admin, "SELECT pg_current_wal_lsn() - '0/0'")
    write_segment(primary)
    lab.wait_for_stream(
        "the archive is complete", lambda entry: (entry["archived_lsn"] or 0) >= end_lsn, STREAM
    )
    assert len(contents) == 8 and {path: path.read_text() for path in contents} == contents


def test_backup_recovered_without_stream_delete_is_attached(backup, tmp_path):
    lab, primary, standby = backup.cluster.lab, backup.cluster.primary, backup.cluster.standby
    backup.wait_for_segment(write_segment(primary))
    entry = lab.get_stream(STREAM)
    marker_path, resume_path = primary.directory / "has_segment", primary.directory / "resume"
    # After the first segment, only the end of the recovery asks for a history file.
    pause = f"while test -e {marker_path} -a ! -e {resume_path}; do sleep 0.05; done"
    prologue = f"case %f in *.history) {pause};; *) touch {marker_path};; esac"
    settings = {"restore_command": f"{prologue}; cp {backup.archive}/%f %p"}
    try:
        with lab.pause_nodes(*CONTROLLERS):
            for server in (standby, primary):
                server.stop_server(signal.SIGQUIT)
            backup.archive_export(entry["log_host"], tmp_path / "export")
            backup.start_recovery(settings)
        lab.wait_for_stream("a term starts", lambda later: later["term"] > entry["term"], STREAM)
    finally:
        resume_path.touch()
    backup.finish_recovery(settings)
    primary.admin.execute("SELECT pg_reload_conf()")
    wait_until(lambda: not primary.get_setting("restore_command"), "the reload is complete")

    lab.wait_for_stream(
        "the witness streams from the asynchronous copy",
        lambda later: later["state"] == "serving" and ASYNCHRONOUS in later["unprotected_reason"],
        STREAM,
    )
    backup.attach_replacement()
    assert primary.get_setting("synchronous_standby_names").startswith("walwitness_")


def test_status_shows_that_an_outdated_backup_at_the_primarys_address_commits(backup):
    lab, primary, standby = backup.cluster.lab, backup.cluster.primary, backup.cluster.standby
    backup.wait_for_segment(write_segment(primary))
    backup.outage_path.touch()
    write_segment(primary)
    primary.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
    with lab.pause_nodes(*CONTROLLERS):
        for server in (standby, primary):
            server.stop_server(signal.SIGQUIT)
        backup.recover_primary(archive_mode="off")
        primary.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
        status = lab.run_walwitness("status")
        assert "unless it is detached" in status and "commits nothing" not in status

    wait_until(lambda: ASYNCHRONOUS in lab.run_walwitness("status"), "a controller sees the copy")
    assert "commits nothing" not in lab.run_walwitness("status")
    wait_until(lambda: primary.get_setting("primary_slot_name"), "a seal has compared its log")
    with pytest.raises(CommandError, match="cannot continue stream .*stream delete"):
        backup.cluster.attach()
    delete_lost_stream(lab)
    backup.attach_replacement()
