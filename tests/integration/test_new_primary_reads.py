"""A node that is named as the primary never answers from the state of a replica."""

import contextlib
import os
import socket
import threading

import pytest
from lab import EAST_NODE, HOME_NODE, STREAM, TIMEOUT_SECONDS

VALUE_BYTES = 100 << 20
READER_COUNT = 4


def send_read_load(port, stop_event):
    """Each reply is one integer, so the node spends its time on requests instead of on its log."""
    request = b"*20001\r\n$6\r\nEXISTS\r\n" + b"$3\r\nkey\r\n" * 20000
    with (
        contextlib.suppress(OSError),
        socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection,
    ):
        connection.sendall(b"READONLY\r\n")
        while not stop_event.is_set():
            connection.sendall(request * 16)
            connection.recv(4096)


@pytest.mark.parametrize("is_planned", [True, False], ids=["promote", "failover"])
def test_serving_primary_has_applied_the_previous_term(start_lab, is_planned):
    lab = start_lab("--replicas=1", "--database-flags=--commit-timeout=60s")
    stop_event = threading.Event()
    for _ in range(READER_COUNT):
        threading.Thread(target=send_read_load, args=(lab.get_port(EAST_NODE), stop_event)).start()
    try:
        transaction = lab.create_client(HOME_NODE).pipeline()
        assert transaction.set("large", os.urandom(VALUE_BYTES)).incr("counter").execute()[1] == 1
        if is_planned:
            lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
        else:
            lab.kill_nodes(HOME_NODE)
            lab.wait_for_stream(
                "the replica serves",
                lambda entry: (entry["primary"], entry["state"]) == (EAST_NODE, "serving"),
            )
        assert lab.create_client(EAST_NODE).get("counter") == b"1"
        assert lab.create_client(EAST_NODE).incr("counter") == 2
    finally:
        stop_event.set()
