"""Runs walkv as the lab's database."""

import socket
from collections.abc import Sequence

from .database import Database
from .model import NODE_HOST, PROGRAM_DIRECTORY, LabError, Node
from .processes import Command
from .product import MIB, build_server_flags, get_placement_flags, run_operator_command
from .tls import create_operator_context

PROBE_KEY = "walwitness-lab:probe"


class KvDatabase(Database):
    has_peer_port = True
    registers_itself = True

    def prepare_command(self, node: Node) -> Command:
        # All databases together preallocate about 1 GiB.
        spare_mib = min(max(1024 // len(self.lab.nodes), 1), 16)
        defaults = {
            "stream": node.stream,
            "listen": node.client_address,
            "peer-listen": node.peer_address,
            "data-directory": node.data_directory,
            "log-capacity": max(self.lab.options.capacity, 1024 * MIB),
            "log-spare-size": spare_mib * MIB,
        }
        flags = build_server_flags(self.lab, node, defaults, self.lab.options.database_flags)
        return Command([str(PROGRAM_DIRECTORY / "walkv"), *flags])

    def create_stream(self, primary: Node, replicas: Sequence[Node], host: Node) -> None:
        flags = [f"--primary={primary.name}", *(f"--replica={node.name}" for node in replicas)]
        flags += get_placement_flags(self.lab, replicas, host)
        run_operator_command(self.lab, "stream", "create", str(primary.stream), *flags)

    def add_replica(self, node: Node) -> None:
        run_operator_command(self.lab, "replica", "add", str(node.stream), node.name)

    def check_commit(self, node: Node) -> None:
        commands = ["MULTI", f"SET {PROBE_KEY} 1", f"DEL {PROBE_KEY}", "EXEC"]
        self._check_replies(node, commands, ["+OK", "+QUEUED", "+QUEUED", "*2", "+OK", ":1"])

    def check_read(self, node: Node) -> None:
        self._check_replies(node, ["READONLY", f"GET {PROBE_KEY}"], ["+OK", "$-1"])

    def _connect_to_node(self, node: Node) -> socket.socket:
        connection = socket.create_connection((NODE_HOST, node.client_port or 0), timeout=10)
        if not self.lab.options.tls:
            return connection
        return create_operator_context(self.lab).wrap_socket(connection, server_hostname=NODE_HOST)

    def _check_replies(self, node: Node, commands: list[str], expected_lines: list[str]) -> None:
        with self._connect_to_node(node) as connection, connection.makefile("r") as reader:
            connection.sendall("".join(f"{command}\r\n" for command in commands).encode())
            for expected_line in expected_lines:
                if (line := reader.readline().strip()) != expected_line:
                    raise LabError(f"{commands} returned '{line}', not '{expected_line}'")
