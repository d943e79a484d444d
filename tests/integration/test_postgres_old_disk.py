"""A primary that restarts from an old disk writes other WAL under the stream's timeline ID."""

import os
import signal

import pytest

from lab import CONTROLLERS, HOME_NODE, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_stream import parse_lsn

SEGMENT_BYTES = 16 << 20


def switch_segment(lab):
    """Returns the segment boundary at which the primary's log now ends."""
    rows = retry_sql(lambda: lab.query(HOME_NODE, "SELECT pg_switch_wal()"), "the log switches")
    return -(-parse_lsn(rows[0]) // SEGMENT_BYTES) * SEGMENT_BYTES


def count_rows(lab, name):
    statement = "SELECT count(*) FROM ledger"
    return retry_sql(lambda: lab.query(name, statement, options=""), f"{name} answers")[0]


@pytest.mark.parametrize("is_disk_old", [True, False], ids=["old_disk", "current_disk"])
def test_restart_while_the_log_ends_with_a_segment_switch(start_lab, is_disk_old):
    """With archive_timeout, an idle log ends in zeros, and so does that of any older copy."""
    lab = start_lab("--database-flags=--log_replication_commands=on", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE ledger (id int)")
    lab.run_lab("pause", *CONTROLLERS)
    lab.copy_data_directory(HOME_NODE)
    lab.commit_on_primary("INSERT INTO ledger VALUES (1)")
    # The background writer's periodic record would move the end of the log off the boundary.
    statement = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'"
    os.kill(lab.query(HOME_NODE, statement)[0], signal.SIGSTOP)
    end_lsn = switch_segment(lab)
    wait_until(lambda: lab.get_stream()["commit_lsn"] == end_lsn, "the witness has the switch")

    lab.kill_nodes(HOME_NODE)
    if is_disk_old:
        lab.restore_data_directory(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    assert switch_segment(lab) >= end_lsn
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.run_lab("resume", *CONTROLLERS)

    primary = lab.wait_for_term_above(1)["primary"]
    assert count_rows(lab, primary) == 1
    assert (primary != HOME_NODE) == is_disk_old
    if is_disk_old:
        lab.wait_until_stopped(HOME_NODE)
        lab.start_nodes(HOME_NODE)
        assert count_rows(lab, HOME_NODE) == 1
        # pg_rewind would keep the pages that the old disk has not changed since the boundary.
        assert lab.count_base_backups() == 1
