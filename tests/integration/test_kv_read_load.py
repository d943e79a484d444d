"""Readers delay neither a walkv node's reconfiguration nor its log, and survive a failed claim."""

import contextlib
import json
import socket

import pytest
import redis
from etcd_backup import run_as_operator
from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, TIMEOUT_SECONDS, WEST_NODE
from native_protocol import Configuration, Member, Synchronize, Timeline, send_request

KEY_COUNT = 100_000
SCAN_COMMAND = f"SCAN 0 MATCH *absent* COUNT {KEY_COUNT}"


def start_filled_lab(start_lab):
    lab = start_lab("--replicas=1", "--region-rtt=0ms")
    lab.create_client(HOME_NODE).mset({f"key:{index}": 1 for index in range(KEY_COUNT)})
    lab.wait_for_replicas()
    return lab


@contextlib.contextmanager
def run_read_load(lab, name):
    """Sends 90,000 scans of all keys, which take far longer than TIMEOUT_SECONDS."""
    with contextlib.ExitStack() as stack:
        for _ in range(30):
            address = ("127.0.0.1", lab.get_port(name))
            connection = stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
            connection.sendall(b"READONLY\r\n" + f"{SCAN_COMMAND}\r\n".encode() * 3000)
        assert connection.recv(5) == b"+OK\r\n"
        yield


def test_failover_reaches_a_replica_under_read_load(start_lab):
    lab = start_filled_lab(start_lab)
    with run_read_load(lab, EAST_NODE):
        lab.set_on_primary("large", bytes(range(256)) * 40_000)
        lab.wait_for_replicas()
        lab.kill_nodes(HOME_NODE)
        lab.set_on_primary("key", "value")


def test_witness_of_a_primary_under_read_load_is_replaced(start_lab):
    lab = start_filled_lab(start_lab)
    with run_read_load(lab, HOME_NODE):
        lab.kill_nodes(LOG_HOST)
        lab.set_on_primary("key", "value")
        assert lab.get_stream()["primary"] == HOME_NODE


def test_replica_readers_continue_after_a_failed_claim(start_lab):
    lab = start_lab("--no-auto-failover", "--database-flags=--commit-timeout=90s")
    lab.set_on_primary("key", "value")
    lab.wait_for_replicas()
    idle_client, waiting_client, informed_client = (lab.create_client(EAST_NODE) for _ in range(3))
    for client in (idle_client, waiting_client, informed_client):
        assert client.get("key") == b"value"

    entry = lab.get_stream()
    key = f"/walwitness/streams/{STREAM}"
    record = json.loads(run_as_operator(lab, "get", "--print-value-only", key))
    run_as_operator(lab, "put", key, json.dumps(record | {"claimed_term": entry["term"] + 1}))
    base = Configuration(
        STREAM,
        database=0,
        system_id=int(record["active"]["system_id"]),
        term=entry["term"],
        primary=Member(HOME_NODE, "127.0.0.1:1"),
        witness=Member(LOG_HOST, "127.0.0.1:1"),
        history=[Timeline(entry["term"], 0)],
    )
    end_lsn = lab.get_info(EAST_NODE)["flush_lsn"]
    request = Synchronize(base, entry["term"] + 1, end_lsn, end_lsn, [], [], [], b"")
    send_request(("127.0.0.1", lab.get_port(EAST_NODE, "peer_address")), request)
    connection = waiting_client.connection_pool.get_connection("GET")
    connection.send_command("GET", "key")
    assert informed_client.info("replication")["role"] == "primary"
    lab.retry_walwitness("promote", STREAM, "--to", WEST_NODE)

    with pytest.raises(redis.ReadOnlyError, match="no longer the primary"):
        connection.read_response()
    connection.send_command("GET", "key")
    assert connection.read_response() == b"value"
    assert idle_client.get("key") == b"value"
    with pytest.raises(redis.ReadOnlyError, match="no longer the primary"):
        informed_client.get("key")
