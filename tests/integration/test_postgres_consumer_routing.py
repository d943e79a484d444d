"""A logical consumer with a multi-host connection string finds the current primary."""

import psycopg
import pytest

from lab import HOME_NODE


@pytest.mark.parametrize("replication", ["false", "database"])
def test_new_connection_skips_a_deposed_primary(start_postgres, replication):
    lab, workload = start_postgres()
    workload.stop_threads()
    lab.run_lab("partition", HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    with psycopg.connect(
        host="127.0.0.1,127.0.0.1",
        port=f"{lab.get_port(HOME_NODE)},{lab.get_port(primary)}",
        user="postgres",
        replication=replication,
        target_session_attrs="read-write",
    ) as connection:
        assert connection.info.port == lab.get_port(primary)
