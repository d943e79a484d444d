"""Patroni's promotions with a WAL archive, checked by point-in-time recovery."""

import pytest

from lab import wait_until
from patroni_cluster import DYNAMIC_CONFIGURATION
from test_postgres_archive import Archive, archive_server
from test_postgres_patroni import start_patroni
from test_postgres_slot_witness_change import poll_condition


__all__ = ["archive_server", "start_patroni"]


@pytest.fixture
def archive(archive_server, start_patroni, monkeypatch):
    monkeypatch.setitem(DYNAMIC_CONFIGURATION["postgresql"], "parameters", {"archive_mode": "on"})
    cluster, workload = start_patroni()
    workload.stop_threads()
    archive = Archive(cluster, archive_server, "compare", source_node="db1")
    directory = archive_server.data_directory
    # Patroni's postgresql.conf has the port and the paths of db1.
    with (directory / "postgresql.auto.conf").open("a") as file:
        file.write(f"port = 5432\nhba_file = '{directory}/pg_hba.conf'\n")
    return archive


def write_segment(archive):
    """Returns the segment's path in the archive."""
    return archive.directory / archive.write_segments(1)


def test_leader_that_crashes_avoids_the_timeline_of_a_restored_copy(archive):
    """Patroni starts a crashed leader as a standby, and then promotes it."""
    cluster = archive.lab
    wait_until(write_segment(archive).exists, "the backup's WAL is archived")
    archive.run_restored_copy()

    cluster.members["db1"].crash_postgres()
    cluster.wait_for_term_above(1)

    # The copy can have archived a segment of the same name.
    archive.write_segments(2)
    assert poll_condition(write_segment(archive).exists)
    assert archive.recover_row_count() == archive.row_count


def test_hook_waits_until_the_skipped_timelines_exist(archive):
    """An earlier promotion would take one of their IDs, and a recovery would pass it by."""
    cluster = archive.lab
    wait_until(write_segment(archive).exists, "the backup's WAL is archived")
    cluster.wait_for_standbys()

    cluster.run_patronictl("switchover", "--candidate=db2", "--force")
    cluster.wait_for_primary("db2")

    path = write_segment(archive)
    assert path.name.startswith("00000009")
    assert poll_condition(path.exists)
    assert archive.recover_row_count() == archive.row_count
