"""Flags and signals that a server receives at its start."""

import os
import signal
import socket
import subprocess

import pytest
from lab import PROGRAM_DIRECTORY, TIMEOUT_SECONDS, CommandError, run_program, wait_until

WALKV_FLAGS = ("--name=node", "--stream=stream", "--peer-listen=127.0.0.1:0")


def test_client_memory_below_the_minimum_is_refused(tmp_path):
    flags = (f"--data-directory={tmp_path}", "--listen=127.0.0.1:0", "--client-memory=0")
    with pytest.raises(CommandError, match="--client-memory must be at least"):
        run_program("walkv", *WALKV_FLAGS, *flags, timeout=TIMEOUT_SECONDS)


def test_wildcard_listener_is_published_with_the_host_of_the_node(start_lab, tmp_path):
    lab = start_lab("--replicas=1")
    # A port that is free on 127.0.0.1 can be in use on another loopback address.
    port_reservation = socket.socket()
    port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port_reservation.bind(("0.0.0.0", 0))
    port = port_reservation.getsockname()[1]
    flags = (f"--data-directory={tmp_path}", f"--etcd={lab.etcd_url}", "--log-capacity=64MiB")
    flags += (f"--listen=0.0.0.0:{port}", "--insecure")
    command = [PROGRAM_DIRECTORY / "walkv", *WALKV_FLAGS, *flags]
    query = ["etcdctl", f"--endpoints={lab.etcd_url}", "get", "/walwitness/nodes/node"]
    with port_reservation, subprocess.Popen(command) as server:
        try:
            record = wait_until(lambda: subprocess.check_output(query), "the node registers")
        finally:
            server.kill()
    assert f"127.0.0.1:{port}".encode() in record


def test_reload_during_the_start_does_not_end_the_server(tmp_path):
    # The start blocks while it reads this pipe.
    pipe_path = tmp_path / "pipe"
    os.mkfifo(pipe_path)
    flags = [f"--tls-{name}={pipe_path}" for name in ("ca", "certificate", "key")]
    command = [PROGRAM_DIRECTORY / "walkv", *WALKV_FLAGS, f"--data-directory={tmp_path}", *flags]
    with subprocess.Popen(command) as server:
        try:
            with pipe_path.open("w"):
                server.send_signal(signal.SIGHUP)
                server.send_signal(signal.SIGTERM)
                # The lower signal is delivered first.
                assert server.wait(TIMEOUT_SECONDS) == -signal.SIGTERM
        finally:
            server.kill()
