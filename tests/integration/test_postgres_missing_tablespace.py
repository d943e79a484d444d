"""A server that starts without the volume of a tablespace."""

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, STREAM, CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_rejoin
from test_postgres_rejoin_files import ROW_COUNT, count_accounts, hash_files, link_directories


@pytest.fixture
def lab(server_directory, start_lab):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    link_directories(lab, server_directory)
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    return lab


def unmount_tablespace(location):
    """Returns a function that mounts it again."""
    (directory,) = location.glob("PG_*")
    hidden_directory = directory.rename(location.parent / "unmounted")
    return lambda: hidden_directory.rename(directory)


def test_standby_is_promoted_only_with_its_tablespace(lab, server_directory):
    lab.stop_nodes(EAST_NODE)
    mount_tablespace = unmount_tablespace(server_directory / "a=b")
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("it says why", lambda entry: "pg_tblspc" in entry["unprotected_reason"])
    lab.kill_nodes(HOME_NODE)
    wait_until(
        lambda: any("cannot be repaired" in lab.read_log(name) for name in CONTROLLERS),
        "the failover is refused",
    )
    assert lab.get_stream()["primary"] == HOME_NODE

    mount_tablespace()
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT


def test_empty_directory_makes_a_standby_promotable_again(lab, server_directory):
    lab.stop_nodes(EAST_NODE)
    (directory,) = (server_directory / "a=b").glob("PG_*")
    unmount_tablespace(directory.parent)
    lab.start_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE)
    directory.mkdir()
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE


def test_rejoin_keeps_a_tablespace_that_the_primary_lacks(lab, server_directory):
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    unmount_tablespace(server_directory / "a=b")
    expected_hashes = hash_files(server_directory / "own")
    for flags in ((), ("--base-backup",)):
        with pytest.raises(CommandError, match="can hold its only copy"):
            run_rejoin(lab, HOME_NODE, *flags)
    assert expected_hashes and hash_files(server_directory / "own") == expected_hashes


def test_standby_that_replayed_into_a_missing_tablespace_is_not_promoted(lab, server_directory):
    lab.stop_nodes(EAST_NODE)
    unmount_tablespace(server_directory / "a=b")
    lab.commit_on_primary("CREATE TABLE payment TABLESPACE fast AS SELECT 1")
    lab.start_nodes(EAST_NODE)
    retry_sql(lambda: lab.query(EAST_NODE, "TABLE payment"), "the standby has replayed the table")
    # A promotion that is not refused stops the former primary.
    lab.expected_dead_nodes.add(HOME_NODE)
    with pytest.raises(CommandError, match="pg_tblspc"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=5s")
