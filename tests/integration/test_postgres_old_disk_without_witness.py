"""If the witness has lost its log, only the standbys can show that the primary's disk is old."""

import time

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, wait_until
from postgres_lab import PostgresLab, retry_sql
from walwitness_lab.postgres_programs import give_to_server_user

OBSERVATION_SECONDS = 10


@pytest.mark.xfail(reason="the seal compares only the lengths of the logs", strict=False)
def test_old_disk_that_writes_past_the_standby_starts_no_term(start_lab):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    with lab.pause_nodes(*CONTROLLERS):
        lab.copy_data_directory(HOME_NODE)
        lab.query(HOME_NODE, "INSERT INTO payment SELECT generate_series(2, 1000)", options="")
        lsn = lab.commit_marker(HOME_NODE)
        wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the commit")
        lab.kill_nodes(LOG_HOST, wipe=True)
        lab.revert_to_copy(HOME_NODE, wipe=False)
        give_to_server_user(lab.get_data_directory(HOME_NODE), is_recursive=True)
        lab.start_nodes(HOME_NODE, LOG_HOST)
        # As archive_timeout would.
        retry_sql(lambda: lab.query(HOME_NODE, "SELECT pg_switch_wal()"), "the old disk writes WAL")
    lab.expected_dead_nodes.update((HOME_NODE, EAST_NODE))
    time.sleep(OBSERVATION_SECONDS)
    entry = lab.get_stream()
    if entry["term"] > 1:
        assert lab.query(entry["primary"], "SELECT count(*) FROM payment") == [1000]
