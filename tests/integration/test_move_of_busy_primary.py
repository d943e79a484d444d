"""A planned change that meets a long transaction on the primary."""

import os
import subprocess
import time

import pytest
from lab import HOME_NODE, PROGRAM_DIRECTORY, SPARE_HOST, STREAM

TRANSACTION_SECONDS = 12


def queue_scans(connection, scan_count):
    commands = [("MULTI",), *[("SCAN", 0, "COUNT", 10**9, "MATCH", "*absent*")] * scan_count]
    connection.send_packed_command(connection.pack_commands(commands))
    for _ in commands:
        connection.read_response()


def execute_transaction(connection):
    """Returns the elapsed seconds."""
    start_time = time.monotonic()
    connection.send_command("EXEC")
    connection.read_response()
    return time.monotonic() - start_time


@pytest.mark.parametrize(
    "progress_line", ["claimed term", "sealed term"], ids=["before_seal", "before_activation"]
)
def test_move_in_a_new_term_deposes_no_busy_primary(start_lab, progress_line):
    lab = start_lab()
    client = lab.create_client(HOME_NODE)
    client.mset({f"key:{index}": 1 for index in range(100_000)})
    connection = client.connection_pool.get_connection("EXEC")
    if progress_line == "sealed term":
        # A sealed primary runs only the requests of such a connection.
        connection.send_command("READONLY")
        connection.read_response()
    queue_scans(connection, 20)
    queue_scans(connection, int(20 * TRANSACTION_SECONDS / execute_transaction(connection)))

    arguments = ["move", STREAM, f"--to={SPARE_HOST}", "--new-term"]
    with subprocess.Popen(
        [PROGRAM_DIRECTORY / "walwitness", *arguments],
        env=os.environ | {"WALWITNESS_ETCD": lab.etcd_url},
        stderr=subprocess.PIPE,
        text=True,
    ) as command:
        next(line for line in command.stderr if line.startswith(progress_line))
        execute_transaction(connection)
        print(command.stderr.read())

    entry = lab.wait_for_stream("the stream serves", lambda entry: entry["state"] == "serving")
    assert entry["primary"] == HOME_NODE
