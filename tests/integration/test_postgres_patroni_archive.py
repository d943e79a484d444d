"""Patroni's promotions with a WAL archive, checked by point-in-time recovery."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import STREAM, wait_until
from patroni_cluster import DYNAMIC_CONFIGURATION, PatroniCluster
from test_postgres_archive import Archive, archive_server
from test_postgres_patroni import start_patroni
from test_postgres_slot_witness_change import poll_condition


__all__ = ["archive_server", "start_patroni"]


@pytest.fixture
def archive(request, archive_server, start_patroni, monkeypatch):
    monkeypatch.setitem(DYNAMIC_CONFIGURATION["postgresql"], "parameters", {"archive_mode": "on"})
    hook_command = getattr(request, "param", PatroniCluster.hook_command)
    cluster, workload = start_patroni(hook_command=hook_command)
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


@pytest.mark.parametrize(
    "archive", [PatroniCluster.hook_command, f"promote {STREAM} --to"], indirect=True
)
def test_hook_waits_until_the_skipped_timelines_exist(archive):
    """An earlier promotion would take one of their IDs, and a recovery would pass it by."""
    cluster = archive.lab
    wait_until(write_segment(archive).exists, "the backup's WAL is archived")
    cluster.wait_for_standbys()

    status_directory = cluster.members["db2"].data_directory / "pg_wal/archive_status"
    status_directory.chmod(0o500)
    with ThreadPoolExecutor() as executor:
        arguments = ("switchover", "--candidate=db2", "--force")
        switchover = executor.submit(cluster.run_patronictl, *arguments)
        wait_until(
            lambda: cluster.read_log("db2").count("history.ready: Permission denied") >= 3,
            "the preparation fails repeatedly",
        )
        status_directory.chmod(0o700)
        switchover.result()
    cluster.wait_for_primary("db2")

    path = write_segment(archive)
    assert path.name.startswith("00000009")
    assert poll_condition(path.exists)
    assert archive.recover_row_count() == archive.row_count
