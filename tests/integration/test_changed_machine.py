"""Processes that a failover needs, on the machine of the primary."""

import contextlib
import json
import subprocess
import tempfile
from pathlib import Path

from lab import HOME_NODE, LOG_HOST, PROGRAM_DIRECTORY, STREAM, run_program, wait_until
from walwitness_lab.ports import reserve_ports

# Resolves to 127.0.0.1, but is not one of the loopback names that placement exempts.
MACHINE_NAME = "0x7f000001"


@contextlib.contextmanager
def restart_on_machine(lab, name):
    """Stops the node cleanly, and runs it again with MACHINE_NAME in its advertised address."""
    command_line = Path(f"/proc/{lab.nodes[name]['pid']}/cmdline").read_text()
    arguments = command_line.rstrip("\0").split("\0")
    arguments.append(f"--advertise={MACHINE_NAME}:{lab.get_port(name, 'peer_address')}")
    lab.stop_nodes(name)
    with subprocess.Popen(arguments) as process:
        try:
            yield
        finally:
            process.kill()


def test_witness_that_moves_to_the_machine_of_its_primary_is_replaced(start_lab):
    lab = start_lab()
    lab.run_walwitness("stream", "set", STREAM, "--no-auto-failover")
    with restart_on_machine(lab, HOME_NODE):
        lab.set_on_primary("key", "value")
        lab.run_walwitness("stream", "set", STREAM, "--auto-failover")
        assert lab.get_stream()["log_host"] == LOG_HOST
        with restart_on_machine(lab, LOG_HOST):
            entry = lab.wait_for_stream("it moves", lambda entry: entry["log_host"] != LOG_HOST)
            assert entry["primary"] == HOME_NODE
            lab.set_on_primary("key", "value")


def test_stream_is_unprotected_if_etcd_would_be_lost_with_the_primary(tmp_path):
    listeners = reserve_ports(3)
    client_port, peer_port, primary_port = listeners
    etcd_flag = f"--etcd=http://{MACHINE_NAME}:{client_port}"
    peer_url = f"http://{MACHINE_NAME}:{peer_port}"
    etcd_flags = [f"--data-dir={tmp_path}/etcd", f"--initial-cluster=default={peer_url}"]
    etcd_flags += [f"--listen-peer-urls=http://127.0.0.1:{peer_port}"]
    etcd_flags += [f"--listen-client-urls=http://127.0.0.1:{client_port}"]
    etcd_flags += [f"--initial-advertise-peer-urls={peer_url}"]
    etcd_flags += [f"--advertise-client-urls=http://{MACHINE_NAME}:{client_port}"]

    with contextlib.ExitStack() as stack:
        runtime_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        for listener in listeners.values():
            stack.enter_context(listener)

        def start_process(*arguments):
            stack.callback(stack.enter_context(subprocess.Popen(arguments)).kill)

        def start_node(name, program, *flags):
            flags += (etcd_flag, f"--name={name}", f"--data-directory={tmp_path}/{name}")
            start_process(PROGRAM_DIRECTORY / program, *flags, "--listen=127.0.0.1:0")

        def get_stream():
            status = json.loads(run_program("walwitness", "status", "--json", etcd_flag))
            return status["streams"][0]

        start_process("etcd", *etcd_flags)
        start_process(PROGRAM_DIRECTORY / "walwitness", "controller", etcd_flag)
        runtime_flag = f"--runtime-directory={runtime_directory}"
        start_node("host", "walwitness", "serve", "--capacity=64MiB", runtime_flag)
        database = ("walkv", f"--stream={STREAM}", "--log-capacity=64MiB")
        start_node("replica", *database, "--peer-listen=127.0.0.1:0")
        advertise_flag = f"--advertise={MACHINE_NAME}:{primary_port}"
        start_node("primary", *database, f"--peer-listen=127.0.0.1:{primary_port}", advertise_flag)
        command = ("stream", "create", STREAM, "--primary=primary", "--replica=replica", etcd_flag)
        wait_until(lambda: [run_program("walwitness", *command)], "the stream is created")
        wait_until(lambda: get_stream()["replicas"][0]["is_promotable"], "the replica is checked")

        assert not get_stream()["is_protected"]
