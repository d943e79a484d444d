"""A log host that returns with its journal on the machine of its primary."""

import contextlib
import subprocess
from pathlib import Path

from lab import HOME_NODE, LOG_HOST, STREAM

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
