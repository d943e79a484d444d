"""An archive barrier does not outlive the promotion that it orders."""

import contextlib
import os
import time

from lab import CONTROLLERS, HOME_NODE, wait_until
from postgres_lab import PostgresLab
from test_postgres_archive import archive_server, fail_primary, start_archive
from test_postgres_slot_witness_change import poll_condition

__all__ = ["archive_server", "start_archive"]


def list_log_hosts(lab):
    return [name for name, node in lab.nodes.items() if node["kind"] == "witness"]


def override_module(lab, name):
    lab.alter_system(name, "walwitness.enforce", "allow_data_loss")
    lab.alter_system(name, "synchronous_standby_names", "")


def write_segment(lab, name):
    lab.commit_marker(name)
    return lab.query(name, "SELECT pg_walfile_name(pg_switch_wal())")[0]


def test_rewound_standby_archives_after_a_manual_promotion(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    archive.outage_path.touch()
    lab.kill_nodes(HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    # pg_rewind copies archive_status, in which the outage keeps the primary's barrier.
    lab.start_nodes(HOME_NODE)
    lab.wait_for_replica_state(HOME_NODE, "active")
    archive.outage_path.unlink()
    archive.wait_until_complete()
    status_directory = lab.get_data_directory(HOME_NODE) / "pg_wal/archive_status"
    wait_until(
        lambda: not any(status_directory.glob("????????00000000.ready")),
        f"{HOME_NODE} has no barrier",
    )

    lab.kill_nodes(*CONTROLLERS, *list_log_hosts(lab), primary)
    override_module(lab, HOME_NODE)
    lab.query(HOME_NODE, "SELECT pg_promote()")

    segment = write_segment(lab, HOME_NODE)
    wait_until((archive.directory / segment).exists, f"{segment} is archived")


def test_overridden_primary_archives_without_a_witness(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    archive.outage_path.touch()
    primary = fail_primary(lab)
    lab.kill_nodes(*list_log_hosts(lab))
    override_module(lab, primary)
    archive.outage_path.unlink()

    segment = write_segment(lab, primary)
    assert poll_condition((archive.directory / segment).exists)


def find_barrier(lab, name):
    status_directory = lab.get_data_directory(name) / "pg_wal/archive_status"
    (barrier,) = status_directory.glob("????????00000000.ready")
    return barrier


def test_barrier_expires_unless_a_controller_renews_it(start_archive):
    lab, archive = start_archive()
    archive.wait_until_complete()
    (command,) = lab.query(HOME_NODE, "SHOW archive_command")
    delay = f"while test -e {archive.outage_path}; do sleep 0.05; done"
    archive.alter_nodes("archive_command", f"{delay}; {command}")
    archive.outage_path.touch()
    primary = fail_primary(lab)
    barrier = find_barrier(lab, primary)
    old_time = barrier.stat().st_mtime - 60
    os.utime(barrier, (old_time, old_time))
    wait_until(lambda: barrier.stat().st_mtime > old_time + 1, "a controller renews the barrier")

    lab.kill_nodes(*CONTROLLERS)
    archive.outage_path.unlink()
    segment = write_segment(lab, primary)
    assert barrier.exists()

    # A round's last command can still renew it.
    def is_archived():
        with contextlib.suppress(FileNotFoundError):
            os.utime(barrier, (0, 0))
        return (archive.directory / segment).exists()

    wait_until(is_archived, f"{segment} is archived")


def test_agent_removes_only_an_expired_barrier(start_lab):
    """A stream need not have the module. Here it ignores the barriers, which are not timeline 1's,
    and so do the controllers, because the node has no archive."""
    lab = start_lab("--agents", "--replicas=1", lab_type=PostgresLab)
    wal_directory = lab.get_data_directory(HOME_NODE) / "pg_wal"
    renewed, expired = (wal_directory / f"archive_status/{id:08X}00000000.ready" for id in (8, 9))
    link = wal_directory / expired.stem
    link.symlink_to("walwitness_barrier")
    renewed.mkdir()
    expired.mkdir()
    os.utime(expired, (0, 0))
    wait_until(lambda: not link.is_symlink() and not expired.exists(), "the barrier expires")
    assert renewed.exists()


def require_queued_files(lab, archive, stat_options):
    """Makes archive_command fail unless each status file has a WAL file, as pgBackRest's does with
    archive-push-queue-max."""
    (command,) = lab.query(HOME_NODE, "SHOW archive_command")
    names = "ls pg_wal/archive_status | sed -n s/.ready$//p"
    check = f"{names} | (cd pg_wal && xargs stat {stat_options} >/dev/null)"
    archive.alter_nodes("archive_command", f"{check} && {command}")


def test_command_that_measures_its_queue_passes_a_promotion(start_archive):
    lab, archive = start_archive()
    require_queued_files(lab, archive, "")
    primary = fail_primary(lab)
    archive.verify_recovery()
    assert not list(lab.get_data_directory(primary).glob("pg_wal/????????00000000"))


def test_barrier_expires_while_it_makes_the_command_fail(start_archive):
    lab, archive = start_archive()
    require_queued_files(lab, archive, "--dereference")
    primary = fail_primary(lab)
    barrier = find_barrier(lab, primary)
    archive.wait_for_problem("refuses")
    wait_until(lambda: time.time() - barrier.stat().st_mtime > 2, "the renewals end")
    os.utime(barrier, (0, 0))
    wait_until(lambda: not barrier.exists(), "the barrier expires")
    archive.verify_recovery()
