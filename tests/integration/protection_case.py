"""A lab under load, and the registry of the operator mistakes that can be made in it."""

import contextlib
import enum
import itertools
import os
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

import psycopg
import redis

from lab import STREAM, wait_until

CLIENT_ERRORS = (psycopg.Error, redis.RedisError)
PAYLOAD_BYTES = 2000
WRITERS_PER_NODE = 2


class Effect(enum.Enum):
    """What a mistake does to the failover to one replica, or to any."""

    HARMLESS = "protected"
    DISABLING = "unprotected"
    # The product may repair or report it, but must not claim a protection that it lacks.
    REPAIRABLE = "either"


@dataclass(frozen=True)
class Mistake:
    name: str
    database: str
    effect: Effect
    is_per_replica: bool
    inject: Callable
    """Takes the Cluster, and the replica's name if is_per_replica."""
    needs_tls: bool
    needs_mount: bool


MISTAKES = []


def register_mistake(effect, databases=("kv", "postgres"), needs_tls=False, needs_mount=False):
    """A function with the parameter `replica` affects only that replica."""

    def register(function):
        is_per_replica = function.__code__.co_argcount == 2
        fields = (effect, is_per_replica, function, needs_tls, needs_mount)
        MISTAKES.extend(Mistake(function.__name__, database, *fields) for database in databases)
        return function

    return register


class Cluster:
    """Clients write unique rows to every database node, so they find a new primary at once."""

    def __init__(self, lab, database, generator, password_path):
        self.lab = lab
        self.database = database
        self.generator = generator
        self.password_path = password_path
        self.database_nodes = [name for name, node in lab.nodes.items() if node["stream"] == STREAM]
        self.acknowledgements = []
        """The row, the node and the monotonic time of each acknowledged commit."""
        self.corrections = contextlib.ExitStack()
        """What the operator does to undo the mistakes."""
        self.is_correctable = True
        """False if a correction needs the primary."""
        self.cleanups = contextlib.ExitStack()
        self.unreachable_nodes = set()
        """Running nodes whose metrics cannot be read."""
        self._row_ids = itertools.count()

    def start_writers(self):
        if self.database == "postgres":
            self.lab.commit_on_primary(
                "CREATE ROLE application LOGIN; CREATE TABLE ledger (id int, payload bytea);"
                "GRANT ALL ON ledger TO application"
            )
        for name in self.database_nodes * WRITERS_PER_NODE:
            self.repeat_in_thread(self.cleanups, lambda stop, name=name: self._write(name, stop))
        wait_until(lambda: len(self.acknowledgements) > 20, "the writers commit")

    def repeat_in_thread(self, exit_stack, function):
        """Calls `function` with a stop event, again after each client error, until the exit."""
        stop_event = threading.Event()

        def run():
            while not stop_event.wait(0.05):
                with contextlib.suppress(*CLIENT_ERRORS):
                    function(stop_event)

        threading.Thread(target=run, daemon=True).start()
        exit_stack.callback(stop_event.set)

    def connect_application(self, name):
        conninfo = self.lab.get_conninfo(name)
        options = "-c statement_timeout=0 -c idle_session_timeout=0"
        return psycopg.connect(conninfo, user="application", autocommit=True, options=options)

    def read_rows(self, name):
        if self.database == "postgres":
            options = "-c statement_timeout=0"
            return set(self.lab.query(name, "SELECT id FROM ledger", options))
        keys = self.lab.create_client(name).scan_iter("row:*", count=10000)
        return {int(key.removeprefix(b"row:")) for key in keys}

    def _write(self, name, stop_event):
        is_postgres = self.database == "postgres"
        with (self.connect_application if is_postgres else self.lab.create_client)(name) as client:
            while not stop_event.wait(0.005):
                row_id, payload = next(self._row_ids), os.urandom(PAYLOAD_BYTES)
                try:
                    if is_postgres:
                        client.execute("INSERT INTO ledger VALUES (%s, %b)", (row_id, payload))
                    else:
                        client.set(f"row:{row_id}", payload)
                    self.acknowledgements.append((row_id, name, time.monotonic()))
                except (psycopg.errors.ReadOnlySqlTransaction, redis.ReadOnlyError):
                    stop_event.wait(0.05)
