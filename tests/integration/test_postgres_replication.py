"""A short counterpart of postgres_regression_suite.py."""

import subprocess
from pathlib import Path

from lab import HOME_NODE
from postgres_lab import PostgresLab
from postgres_node_checks import check_replication
from standalone_postgres import POSTGRES_DIRECTORY


def test_standbys_equal_the_primary_after_a_varied_workload(start_lab):
    flags = "--database-flags=--max_prepared_transactions=2 --wal_keep_size=1GB"
    lab = start_lab(flags, lab_type=PostgresLab)
    begin_lsn = lab.commit_marker(HOME_NODE)
    script_path = Path(__file__).with_name("varied_workload.sql")
    psql_flags = ("--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=on", f"--file={script_path}")
    command = [POSTGRES_DIRECTORY / "psql", *psql_flags, lab.get_conninfo(HOME_NODE)]
    subprocess.run(command, check=True)
    assert list(check_replication(lab, begin_lsn)) == []
