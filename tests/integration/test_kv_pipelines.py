"""Long pipelines get their replies or a disconnection, and leave other clients their turn."""

import collections
import itertools
import os
import socket
import threading

import pytest
from lab import HOME_NODE, TIMEOUT_SECONDS, wait_until

LAB_FLAGS = ("--replicas=1", "--region-rtt=0ms", "--no-auto-failover")


def connect_to_primary(lab):
    return socket.create_connection(("127.0.0.1", lab.get_port(HOME_NODE)), TIMEOUT_SECONDS)


def test_client_that_reads_no_reply_is_disconnected(start_lab):
    lab = start_lab(*LAB_FLAGS, "--database-flags=--client-memory=16MiB")
    lab.set_on_primary("key", bytes(1000))
    with connect_to_primary(lab) as connection, pytest.raises(ConnectionError):
        connection.sendall(b"GET key\r\n" * 10_000_000)
    wait_until(lambda: "the client reads none" in lab.read_log(HOME_NODE), "the cause is logged")


def test_time_behind_own_reads_does_not_count_against_the_timeout(start_lab):
    # Each pair needs a round trip, so the pipeline lasts for over twice the timeout of 5 s.
    lab = start_lab(*LAB_FLAGS, "--zone-rtt=40ms")
    pipeline = lab.create_client(HOME_NODE).pipeline(transaction=False)
    for _ in range(300):
        pipeline.incr("counter").get("counter")
    expected = [reply for count in range(1, 301) for reply in (count, b"%d" % count)]
    assert pipeline.execute(raise_on_error=False) == expected


def test_bulk_load_leaves_other_writers_their_turn(start_lab):
    lab = start_lab(*LAB_FLAGS, "--capacity=1GiB", "--zone-bandwidth=60MB")
    request = b"*3\r\n$3\r\nSET\r\n$4\r\nbulk\r\n$100000\r\n" + os.urandom(100_000) + b"\r\n"
    reply_counts, stop_event = collections.Counter(), threading.Event()

    def send_requests(connection):
        while not stop_event.is_set():
            connection.sendall(request * 10)
        connection.sendall(b"PING\r\n")

    def count_replies(connection):
        with connection.makefile("rb") as replies:
            for reply in itertools.takewhile(lambda reply: reply != b"+PONG\r\n", replies):
                reply_counts[reply] += 1

    with connect_to_primary(lab) as loader, connect_to_primary(lab) as client:
        tasks = (send_requests, count_replies)
        threads = [threading.Thread(target=task, args=(loader,)) for task in tasks]
        for thread in threads:
            thread.start()
        try:
            with client.makefile("rb") as replies:
                while reply_counts.total() < 3000:
                    client.sendall(b"SET small 1\r\n")
                    initial_count = reply_counts.total()
                    reply = replies.readline()
                    # The loader has up to 32 MiB of uncommitted writes ahead of this one.
                    assert reply == b"+OK\r\n" or reply_counts.total() - initial_count < 1000
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
