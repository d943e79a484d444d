"""Writes to a stream and reads from all of its nodes, and checks the record against the promises.

Each transaction inserts a unique row, increments `row_count` and names its row in `last_row`. The
pair (row_count, last_row) therefore identifies a position in one history.
"""

import itertools
import random
import threading
from dataclasses import dataclass, field

import redis
from lab import get_replica_states, wait_until

CLIENT_TIMEOUT_SECONDS = 3
PAYLOAD_KEY_COUNT = 64


@dataclass
class History:
    acknowledged_rows: dict = field(default_factory=dict)
    """The row_count that each acknowledged transaction returned, by row."""
    refused_rows: set = field(default_factory=set)
    """Rows that got READONLY or LOADING, and so must not exist."""
    reads: dict = field(default_factory=dict)
    """The (row_count, last_row) pairs that each node returned, in order."""


def check_history(history, contents):
    """Checks `history` against the final keys and values of the primary."""
    rows = {key for key in contents if key.startswith(b"row:")}
    lost_rows = history.acknowledged_rows.keys() - rows
    assert not lost_rows, "acknowledged commits are lost"
    assert not history.refused_rows & rows, "refused transactions were executed"
    assert int(contents[b"row_count"]) == len(rows), "a transaction was applied in part or twice"
    row_by_count = {count: row for row, count in history.acknowledged_rows.items()}
    assert len(row_by_count) == len(history.acknowledged_rows), "two commits share one position"
    for name, reads in history.reads.items():
        for earlier, later in itertools.pairwise(reads):
            assert earlier[0] <= later[0], f"reads on {name} went backward"
        for count, row in reads:
            is_in_history = row in rows and row_by_count.setdefault(count, row) == row
            assert count == 0 or is_in_history, f"{name} showed an abandoned history"


def read_contents(client):
    keys = list(client.scan_iter(count=10000))
    return dict(zip(keys, client.mget(keys))) if keys else {}


class Workload:
    def __init__(self, lab, stream, payload_bytes=100, interval_seconds=0.01, writer_count=2):
        self.lab = lab
        self.stream = stream
        self.history = History()
        self.failed_write_count = 0
        self._payload_bytes = payload_bytes
        self._interval_seconds = interval_seconds
        self._stop_event = threading.Event()
        self._threads = []
        for index in range(writer_count):
            self._start_thread(self._write_rows, index)
        for name in self._list_node_names():
            self.add_reader(name)

    def add_reader(self, name):
        self._start_thread(self._read_positions, name, self.history.reads.setdefault(name, []))

    def get_commit_count(self):
        return len(self.history.acknowledged_rows)

    def wait_for_commits(self, commit_count=20):
        expected_count = self.get_commit_count() + commit_count
        wait_until(lambda: self.get_commit_count() >= expected_count, f"{self.stream} commits")

    def wait_for_bytes(self, byte_count):
        self.wait_for_commits(byte_count // self._payload_bytes)

    def wait_for_stall(self):
        """Waits until writes fail while none succeeds."""

        def has_stalled():
            commit_count, failed_count = self.get_commit_count(), self.failed_write_count
            wait_until(
                lambda: self.get_commit_count() > commit_count
                or self.failed_write_count > failed_count + 8,
                "a write completes",
            )
            return self.get_commit_count() == commit_count

        wait_until(has_stalled, f"{self.stream} stalls")

    def stop_threads(self):
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def verify_history(self, offline_nodes=()):
        """Ends the workload once it commits. Every replica must then converge to the primary."""
        self.wait_for_commits()
        self.stop_threads()
        # This write commits after all writes whose outcome is unknown.
        self.lab.set_on_primary("barrier", 1, self.stream)

        def read_primary():
            entry = self.lab.get_stream(self.stream)
            return entry, read_contents(self.lab.create_client(entry["primary"]))

        entry, contents = wait_until(read_primary, "the primary is readable")
        check_history(self.history, contents)
        for name in get_replica_states(entry).keys() - offline_nodes:
            client = self.lab.create_client(name, readonly=True)
            wait_until(lambda: read_contents(client) == contents, f"{name} equals the primary")
            self.lab.wait_for_replica_state(name, "active")

    def _list_node_names(self):
        return [name for name, node in self.lab.nodes.items() if node["stream"] == self.stream]

    def _start_thread(self, target, *arguments):
        self._threads.append(threading.Thread(target=target, args=arguments))
        self._threads[-1].start()

    def _write_rows(self, writer_index):
        rows = (f"row:{writer_index}:{sequence}".encode() for sequence in itertools.count())
        generator = random.Random(writer_index)
        for attempt in itertools.count():
            names = self._list_node_names()
            name = names[attempt % len(names)]
            client = self.lab.create_client(name, timeout_seconds=CLIENT_TIMEOUT_SECONDS)
            while not self._stop_event.wait(self._interval_seconds):
                if not self._write_row(client, next(rows), generator):
                    self.failed_write_count += 1
                    break
            if self._stop_event.wait(0.02):
                return

    def _write_row(self, client, row, generator):
        transaction = client.pipeline(transaction=True)
        transaction.incrby("row_count", 1).mset({row: 1, "last_row": row})
        payload_key = f"payload:{generator.randrange(PAYLOAD_KEY_COUNT)}"
        transaction.set(payload_key, generator.randbytes(self._payload_bytes))
        try:
            self.history.acknowledged_rows[row] = transaction.execute()[0]
            return True
        except (redis.ReadOnlyError, redis.BusyLoadingError):
            self.history.refused_rows.add(row)
        except redis.ResponseError as error:
            assert str(error).startswith("TIMEOUT")
        except (redis.ConnectionError, redis.TimeoutError):
            pass
        return False

    def _read_positions(self, name, reads):
        client = self.lab.create_client(name, readonly=True, timeout_seconds=CLIENT_TIMEOUT_SECONDS)
        while not self._stop_event.wait(0.01):
            try:
                count, row = client.mget("row_count", "last_row")
                reads.append((int(count or 0), row))
            except (redis.ConnectionError, redis.TimeoutError):
                continue
