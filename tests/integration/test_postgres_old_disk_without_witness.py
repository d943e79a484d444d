"""If the witness has lost its log, only the standbys can show that the primary's disk is old."""

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from walwitness_lab.postgres_programs import give_to_server_user


def restart_members(
    start_lab, has_old_disk, writes_wal=True, restarts_as_standby=False, has_old_journal=False
):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    with lab.pause_nodes(*CONTROLLERS):
        lab.copy_data_directory(HOME_NODE)
        if has_old_journal:
            lab.copy_data_directory(LOG_HOST)
        lab.query(HOME_NODE, "INSERT INTO payment SELECT generate_series(2, 1000)", options="")
        lsn = lab.commit_marker(HOME_NODE)
        wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the commit")
        lab.kill_nodes(LOG_HOST, wipe=True)
        if has_old_journal:
            lab.restore_data_directory(LOG_HOST)
        if has_old_disk:
            lab.revert_to_copy(HOME_NODE, wipe=False)
            give_to_server_user(lab.get_data_directory(HOME_NODE), is_recursive=True)
        else:
            lab.kill_nodes(HOME_NODE)
        lab.start_nodes(HOME_NODE, LOG_HOST)
        # As archive_timeout would.
        statement = "SELECT pg_switch_wal()" if writes_wal else "SELECT 1"
        retry_sql(lambda: lab.query(HOME_NODE, statement), "the primary runs")
        if restarts_as_standby:
            lab.kill_nodes(HOME_NODE)
            signal_path = lab.get_data_directory(HOME_NODE) / "standby.signal"
            signal_path.touch()
            give_to_server_user(signal_path, is_recursive=False)
            lab.run_lab("start", HOME_NODE)
    return lab


def test_old_disk_that_writes_past_the_standby_starts_no_term(start_lab):
    lab = restart_members(start_lab, has_old_disk=True)
    lab.expected_dead_nodes.add(HOME_NODE)
    wait_until(lambda: "from an old disk" in lab.run_walwitness("status"), "status names the disk")
    for name in (HOME_NODE, EAST_NODE):
        flags = ("--to", name, "--trust-disk", "--retry-timeout=1s")
        with pytest.raises(CommandError, match="accept the loss"):
            lab.run_walwitness("promote", STREAM, *flags)
    assert lab.get_stream()["term"] == 1
    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    assert lab.get_stream()["primary"] == EAST_NODE
    assert lab.query(EAST_NODE, "SELECT count(*) FROM payment") == [1000]


def test_old_disks_of_both_members_start_no_term(start_lab):
    lab = restart_members(start_lab, has_old_disk=True, has_old_journal=True)
    lab.expected_dead_nodes.add(HOME_NODE)
    wait_until(lambda: "from an old disk" in lab.run_walwitness("status"), "status names the disk")
    assert lab.get_stream()["term"] == 1
    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    assert lab.query(lab.get_stream()["primary"], "SELECT count(*) FROM payment") == [1000]


def test_old_disk_that_restarts_as_a_standby_starts_no_term(start_lab):
    lab = restart_members(start_lab, has_old_disk=True, restarts_as_standby=True)
    wait_until(lambda: "from an old disk" in lab.run_walwitness("status"), "status names the disk")
    assert lab.get_stream()["term"] == 1


@pytest.mark.parametrize("restarts_as_standby", [False, True])
def test_current_disk_starts_a_term(start_lab, restarts_as_standby):
    lab = restart_members(start_lab, has_old_disk=False, restarts_as_standby=restarts_as_standby)
    assert lab.wait_for_term_above(1)["primary"] == HOME_NODE
    statement = "SELECT count(*) FROM payment"
    assert retry_sql(lambda: lab.query(HOME_NODE, statement, options=""), "a read") == [1000]


def test_override_starts_no_term_with_a_disk_that_the_seal_rejects(start_lab):
    lab = restart_members(start_lab, has_old_disk=True, writes_wal=False)
    flags = ("--to", HOME_NODE, "--allow-data-loss", "--retry-timeout=1s")
    with pytest.raises(CommandError, match="from an old disk") as refusal:
        lab.run_walwitness("promote", STREAM, *flags)
    assert "sealed term" not in str(refusal.value)
