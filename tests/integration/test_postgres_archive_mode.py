"""A node leaves recovery with archive_mode = off, and the operator turns it on afterwards."""

import shutil

import pytest

from lab import EAST_NODE, HOME_NODE, STREAM
from postgres_lab import PostgresLab, retry_sql
from test_postgres_archive import Archive, archive_server
from walwitness_lab.postgres_programs import give_to_server_user

__all__ = ["archive_server"]


def enable_archive_mode(lab, name):
    lab.alter_system(name, "archive_mode", "on")
    lab.stop_nodes(name)
    lab.start_nodes(name)


@pytest.fixture
def start_archive(archive_server, start_lab):
    """Only the first primary archives. No restart causes a failover."""

    def start(*flags):
        lab = start_lab(*flags, lab_type=PostgresLab)
        lab.run_walwitness("stream", "set", STREAM, "--no-auto-failover")
        enable_archive_mode(lab, HOME_NODE)
        lab.commit_on_primary("SELECT")
        archive = Archive(lab, archive_server, "compare")
        archive.wait_until_complete()
        return lab, archive

    return start


@pytest.mark.parametrize("removes_segments", [False, True])
def test_archive_is_completed_after_a_promotion_without_archiving(start_archive, removes_segments):
    lab, archive = start_archive("--replicas=2")
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    # The primary would keep WAL for this node.
    lab.retry_walwitness("replica", "remove", STREAM, HOME_NODE, "--force")
    archive.wait_for_problem("archive_mode")
    segment = archive.write_segments(3)
    if removes_segments:
        archive.remove_from_standby(EAST_NODE, segment)
    enable_archive_mode(lab, EAST_NODE)
    archive.verify_recovery()


def test_recovered_cluster_archives_its_history_file(start_archive):
    lab, archive = start_archive("--replicas=0")
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.race_walwitness("stream", "delete", STREAM, "--force")
    directory = lab.get_data_directory(HOME_NODE)
    shutil.copytree(archive.server.data_directory, directory)
    with (directory / "postgresql.auto.conf").open("a") as file:
        file.write(
            "walwitness.enforce = 'detached'\nsynchronous_standby_names = ''\narchive_mode = off\n"
            f"restore_command = 'cp {archive.directory}/%f %p'\n"
        )
    (directory / "recovery.signal").touch()
    give_to_server_user(directory, is_recursive=True)
    lab.start_nodes(HOME_NODE)
    retry_sql(lambda: lab.query(HOME_NODE, "SELECT NOT pg_is_in_recovery()")[0], "recovery ends")
    lab.alter_system(HOME_NODE, "restore_command", "")
    enable_archive_mode(lab, HOME_NODE)
    retry_sql(lambda: lab.query(HOME_NODE, "SELECT 1"), "the server runs")
    primary = f"--primary={HOME_NODE}=127.0.0.1:{lab.get_port(HOME_NODE)}@home"
    lab.run_walwitness("postgres", "attach", STREAM, primary, "--no-require-replica")
    archive.write_segments(2)
    archive.verify_recovery()
