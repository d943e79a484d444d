"""A write that a primary accepted just before its last replica was removed."""

import socket

import pytest
from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    TIMEOUT_SECONDS,
    wait_until,
)


def test_new_term_acknowledges_nothing_without_an_active_replica(start_lab):
    lab = start_lab("--replicas=1", "--database-flags=--commit-timeout=60s")
    lab.kill_nodes(*CONTROLLERS)
    lab.run_lab("partition", HOME_NODE, LOG_HOST)
    flush_lsn = lab.get_info(HOME_NODE)["flush_lsn"]
    with socket.create_connection(("127.0.0.1", lab.get_port(HOME_NODE)), 5) as connection:
        connection.sendall(b"SET key value\r\n")
        wait_until(lambda: lab.get_info(HOME_NODE)["flush_lsn"] > flush_lsn, "the write is logged")
        lab.retry_walwitness("replica", "remove", STREAM, EAST_NODE, "--force")
        lab.retry_walwitness("move", STREAM, "--to", SPARE_HOST, "--new-term")

        with pytest.raises(TimeoutError):
            connection.recv(100)

        lab.retry_walwitness("replica", "add", STREAM, EAST_NODE)
        connection.settimeout(TIMEOUT_SECONDS)
        assert connection.recv(100) == b"+OK\r\n"
