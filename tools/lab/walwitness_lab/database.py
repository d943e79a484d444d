"""The interface behind which a lab runs one kind of database."""

import signal
from abc import ABC, abstractmethod
from collections.abc import Sequence

from .model import Lab, Node
from .processes import Command


class Database(ABC):
    """The check methods raise LabError or OSError while the node is not ready."""

    has_peer_port: bool
    """Whether other nodes connect to a different port than clients do."""
    registers_itself: bool
    """Whether a node writes its own record to the registry."""
    needs_witness_port = False
    """Whether replicas reach a log host at a port of their own protocol."""
    stop_signal = signal.SIGTERM

    def __init__(self, lab: Lab) -> None:
        self.lab = lab

    def adjust_options(self) -> None:
        """Called before a new lab defines its nodes."""

    def prepare_lab(self) -> None:
        """Called before a new lab starts its first database node."""

    def release_node(self, node: Node) -> None:
        """Frees what the killed processes of `node` leave behind outside its data directory."""

    @abstractmethod
    def prepare_command(self, node: Node) -> Command:
        """Returns the command that runs `node` on whatever its data directory holds."""

    @abstractmethod
    def create_stream(self, primary: Node, replicas: Sequence[Node], host: Node) -> None:
        """Creates the stream of running nodes. Called for several streams at once."""

    @abstractmethod
    def add_replica(self, node: Node) -> None:
        """Adds a running node to its stream."""

    @abstractmethod
    def check_commit(self, node: Node) -> None:
        """Commits a transaction that leaves no data behind."""

    @abstractmethod
    def check_read(self, node: Node) -> None:
        """Reads from a replica."""
