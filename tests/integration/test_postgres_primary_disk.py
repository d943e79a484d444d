"""A primary whose disk is full or hangs still answers its witness, and must be replaced."""

import os
import subprocess

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, STREAM, wait_until
from postgres_lab import PostgresLab
from walwitness_lab.postgres_programs import give_to_server_user

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the tests mount a file system")


def run_command(*arguments, check=True):
    subprocess.run(arguments, check=check)


def fill_file_system(mount_point):
    for size in ("1M", "1k"):
        filler = f"of={mount_point}/filler-{size}"
        run_command("dd", "if=/dev/zero", filler, f"bs={size}", "conv=fsync", check=False)


@pytest.fixture
def mount_point(server_directory):
    image_path, path = server_directory / "image", server_directory / "disk"
    path.mkdir()
    run_command("truncate", "--size=200M", image_path)
    run_command("mkfs.ext4", "-q", "-m0", image_path)
    run_command("mount", "-o", "loop,noatime", image_path, path)
    give_to_server_user(path, is_recursive=False)
    yield path
    run_command("umount", "--lazy", path)


@pytest.mark.parametrize("fault", ["full", "frozen", "frozen_wal"])
def test_primary_that_cannot_write_is_replaced(mount_point, server_directory, start_lab, fault):
    flags = [f"--replica-directory={server_directory}", "--replicas=1"]
    flags.append(f"--database-directory={server_directory if 'wal' in fault else mount_point}")
    lab = start_lab(*flags, lab_type=PostgresLab)
    lab.run_walwitness("stream", "set", STREAM, "--no-auto-failover")
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    if fault == "frozen_wal":
        wal_directory = lab.get_data_directory(HOME_NODE) / "pg_wal"
        lab.stop_nodes(HOME_NODE)
        run_command("mv", wal_directory, mount_point)
        wal_directory.symlink_to(mount_point / "pg_wal")
        lab.start_nodes(HOME_NODE)
        lab.wait_for_term_above(1)
    connection = lab.connect(HOME_NODE)
    connection.execute("TABLE payment")
    try:
        if fault == "full":
            fill_file_system(mount_point)
        else:
            run_command("fsfreeze", "--freeze", mount_point)
            connection.pgconn.send_query(b"INSERT INTO payment SELECT 3 FROM payment")
        lab.wait_for_stream(
            "status names the disk",
            lambda entry: entry["state"] == "primary_stalled"
            and "its disk" in entry["unprotected_reason"],
        )
        lab.run_walwitness("stream", "set", STREAM, "--auto-failover")
        lab.wait_for_new_primary(HOME_NODE)
        lab.commit_on_primary("INSERT INTO payment VALUES (2)")
    finally:
        connection.close()
        if fault != "full":
            run_command("fsfreeze", "--unfreeze", mount_point)
    assert lab.query(lab.get_stream()["primary"], "TABLE payment") == [1, 2]


def test_full_primary_keeps_committing_if_its_standby_is_full_too(mount_point, start_lab):
    flags = (f"--database-directory={mount_point}", f"--replica-directory={mount_point}")
    lab = start_lab(*flags, "--replicas=1", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the table")
    fill_file_system(mount_point)

    def is_failover_refused():
        assert lab.get_stream()["pending"] is None
        refusal = "cause=primary_stalled cannot be repaired"
        return any(refusal in lab.read_log(name) for name in CONTROLLERS)

    wait_until(is_failover_refused, "a controller refuses the failover")
    assert is_failover_refused()
    lab.commit_on_primary("UPDATE payment SET id = 2")
    assert lab.get_stream()["primary"] == HOME_NODE
