"""A base backup that succeeds must end on the stream's history, or it cannot recover along it."""

import subprocess

import pytest

from lab import HOME_NODE, TIMEOUT_SECONDS
from postgres_lab import PostgresLab
from standalone_postgres import POSTGRES_DIRECTORY


class BackupSucceeded(Exception):
    pass


@pytest.mark.xfail(reason="a base backup does not wait for the witness", raises=BackupSucceeded)
def test_base_backup_of_a_deposed_primary_does_not_succeed(start_lab, tmp_path):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment ()")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.run_lab("partition", HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    command = [POSTGRES_DIRECTORY / "pg_basebackup", "--checkpoint=fast", "--no-sync"]
    command += ["-d", lab.get_conninfo(HOME_NODE), "-D", tmp_path / "backup"]
    if subprocess.run(command, timeout=TIMEOUT_SECONDS).returncode == 0:
        raise BackupSucceeded
