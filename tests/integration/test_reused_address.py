"""A node whose previous address belongs to another node, as after a restart of containers."""

import contextlib
import socket
import subprocess
import time
from pathlib import Path

from lab import EAST_NODE, SPARE_HOST, wait_until


def read_arguments(lab, name, **flags):
    """Returns the command line of the running node, with the values of `flags` replaced."""
    arguments = Path(f"/proc/{lab.nodes[name]['pid']}/cmdline").read_text().split("\0")[:-1]
    for flag, value in flags.items():
        prefix = f"--{flag.replace('_', '-')}="
        arguments = [prefix + value if text.startswith(prefix) else text for text in arguments]
    return arguments


@contextlib.contextmanager
def run_process(arguments):
    with subprocess.Popen(arguments) as process:
        try:
            yield process
        finally:
            process.kill()


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def test_node_starts_while_a_log_host_starts_at_its_previous_address(start_lab):
    lab = start_lab()
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        # Without a watermark, the host stays in its start until it reaches etcd.
        host_arguments = read_arguments(
            lab,
            SPARE_HOST,
            listen=lab.nodes[EAST_NODE]["peer_address"],
            etcd=f"http://127.0.0.1:{closed_socket.getsockname()[1]}",
        )
        replica_arguments = read_arguments(
            lab, EAST_NODE, peer_listen=lab.nodes[SPARE_HOST]["peer_address"]
        )
        lab.stop_nodes(SPARE_HOST, EAST_NODE)

        with run_process(host_arguments):
            port = lab.get_port(EAST_NODE, "peer_address")
            wait_until(lambda: is_listening(port), f"{SPARE_HOST} listens")
            with run_process(replica_arguments) as replica:
                time.sleep(3)
                assert replica.poll() is None
