"""Clients take neither the memory, the descriptors nor the keepalives that a server's log needs."""

import contextlib
import os
import resource
import socket
import struct
import time
from pathlib import Path

import psycopg
import pytest
import redis

from lab import EAST_NODE, HOME_NODE, LOG_HOST, TIMEOUT_SECONDS, wait_until
from postgres_stream import format_address

MIB = 1 << 20
LAB_FLAGS = ("--capacity=64MiB", "--replicas=1", "--region-rtt=0ms")


@pytest.fixture
def connect():
    """Opens a connection, sends as much of `data` as the server accepts, and keeps it open."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as connections:

        def open_connection(address, data=b""):
            host, _, port = address.rpartition(":")
            connection = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
            connections.enter_context(connection)
            with contextlib.suppress(ConnectionError):
                connection.sendall(data)
            return connection

        yield open_connection


def read_peak_rss_bytes(node):
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM"))


def count_descriptors(node):
    return len(list(Path(f"/proc/{node['pid']}/fd").iterdir()))


def test_incomplete_frames_hold_bounded_memory(start_lab, connect):
    lab = start_lab(*LAB_FLAGS)
    host = lab.nodes[LOG_HOST]
    initial_bytes = read_peak_rss_bytes(host)
    header = struct.pack("<HBBIIII", 0x5757, 1, 30, 1, 4 * MIB, 0, 0)
    for _ in range(250):
        connect(host["peer_address"], header + bytes(4 * MIB - 1))
    lab.set_on_primary("key", "value")
    wait_until(lambda: "this one holds the most" in lab.read_log(LOG_HOST), "the cause is logged")
    assert read_peak_rss_bytes(host) - initial_bytes < 600 * MIB


@pytest.mark.parametrize(
    "request_bytes",
    [
        b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n" % (16 * MIB) + bytes(15 * MIB),
        b"MULTI\r\n" + (b"SET k " + b"v" * 60_000 + b"\r\n") * 256,
        b"GET large\r\n" * 32,
    ],
    ids=["incomplete_request", "open_transaction", "unread_replies"],
)
def test_walkv_disconnects_its_largest_clients(start_lab, connect, request_bytes):
    lab = start_lab(*LAB_FLAGS, "--database-flags=--client-memory=64MiB")
    primary = lab.nodes[HOME_NODE]
    client = lab.create_client(HOME_NODE)
    client.set("large", bytes(MIB))
    client.connection_pool.disconnect()
    small_client = connect(primary["address"], b"MULTI\r\nSET small 1\r\n")
    initial_bytes = read_peak_rss_bytes(primary)
    for _ in range(64):
        connect(primary["address"], request_bytes)
    wait_until(
        lambda: lab.read_log(HOME_NODE).count("this one holds the most") >= 55,
        "all but a few clients are disconnected",
    )
    small_client.sendall(b"EXEC\r\n")
    wait_until(lambda: client.get("small") == b"1", "the small client's transaction commits")
    assert read_peak_rss_bytes(primary) - initial_bytes < 600 * MIB


def test_replies_of_one_walkv_client_hold_bounded_memory(start_lab, connect):
    lab = start_lab(*LAB_FLAGS, "--database-flags=--client-memory=16MiB")
    client = lab.create_client(HOME_NODE)
    value = os.urandom(MIB)
    client.set("large", value)
    initial_bytes = {name: read_peak_rss_bytes(lab.nodes[name]) for name in (HOME_NODE, EAST_NODE)}
    assert client.mget(["large"] * 7) == [value] * 7
    with pytest.raises(redis.ResponseError, match="reply exceeds the 8388608 bytes"):
        client.mget(["large"] * 500)
    with pytest.raises(redis.ResponseError, match="was executed"):
        client.pipeline().incr("count").mget(["large"] * 500).execute()
    transaction = b"MULTI\r\nINCR count\r\nMGET" + b" large" * 7 + b"\r\nEXEC\r\n"
    connect(lab.nodes[HOME_NODE]["address"], transaction * 100)
    wait_until(lambda: client.get("count") == b"101", "the unread transactions commit")
    lab.wait_for_replicas()
    for name, byte_count in initial_bytes.items():
        assert read_peak_rss_bytes(lab.nodes[name]) - byte_count < 400 * MIB


def test_connections_leave_descriptors_for_the_log(start_lab, connect):
    lab = start_lab(*LAB_FLAGS)
    client = lab.create_client(HOME_NODE)
    assert client.set("key", "value")
    descriptor_limit = 400
    for name, fields in (
        (HOME_NODE, ("address", "peer_address")),
        (LOG_HOST, ("peer_address", "metrics_address")),
    ):
        node = lab.nodes[name]
        resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        for field in fields:
            for _ in range(descriptor_limit):
                connect(node[field])
        assert count_descriptors(node) < descriptor_limit - 100

    # More than the capacity, so that both nodes open further segments and write checkpoints.
    for index in range(100):
        wait_until(lambda: client.set(f"key-{index % 4}", os.urandom(MIB)), "the write commits")
    for name in (HOME_NODE, LOG_HOST):
        assert "Too many open files" not in lab.read_log(name)


def test_postgres_connections_leave_descriptors_for_the_log(postgres_stream, connect):
    stream = postgres_stream.start_default()
    node = {"pid": stream.witness.process.pid}
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (400, 400))
    for _ in range(400):
        connect(format_address(stream.witness.postgres_address))
    clients = []
    with pytest.raises(psycopg.OperationalError, match="the log host's limit is 36 connections"):
        while True:
            clients.append(stream.connect_replication())
    assert count_descriptors(node) < 300
    stream.commit_rows(1)


def test_replica_is_admitted_when_other_clients_hold_every_session(postgres_stream):
    stream = postgres_stream.start_default()
    clients = [stream.connect_replication() for _ in range(64)]
    conninfo = f"{stream.get_standby_conninfo()} application_name=standby"
    standby = stream.add_standby(primary_conninfo=conninfo)
    stream.commit_rows(1)
    standby.wait_for_rows(1)
    assert "the limit is 64 connections" not in standby.log_path.read_text()
    assert clients[-1].execute("SHOW wal_block_size") == ["8192"]


def test_long_command_does_not_depose_the_primary(start_lab):
    lab = start_lab(*LAB_FLAGS)
    client = lab.create_client(HOME_NODE)
    client.mset({b"a" * 1000 + b"%d" % index: b"" for index in range(1000)})
    term = lab.get_stream()["term"]
    # Each round keeps the primary's thread busy for twice as long, until its session has timed out.
    command_count, seconds = 1, 0
    while seconds < 4:
        command_count *= 2
        transaction = client.pipeline(transaction=True)
        for _ in range(command_count):
            transaction.scan(0, match="*" + "a" * 200 + "b", count=10**6)
        start_time = time.monotonic()
        assert transaction.execute() == [(0, [])] * command_count
        seconds = time.monotonic() - start_time
    assert client.set("key", "value")
    assert lab.get_stream()["term"] == term
