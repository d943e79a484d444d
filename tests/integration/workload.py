"""Writes to a stream and reads from all of its nodes, and checks the record with promise_history.

The writers search for the primary, and other clients may add keys, so reads do not count rows.
"""

import itertools
import random
import threading
import time

import redis
from lab import get_replica_states, wait_until
from promise_history import Outcome, Read, TimedHistory, Write, find_violations

CLIENT_TIMEOUT_SECONDS = 3
PAYLOAD_KEY_COUNT = 64


def write_row(client, node, row, payload_key, payload):
    """Runs the transaction that promise_history describes, and returns its Write."""
    transaction = client.pipeline(transaction=True)
    transaction.incrby("sequence", 1).get("last_row").mset({"last_row": row, row: 1})
    transaction.set(payload_key, payload)
    write = Write(node, row, time.monotonic(), 0, Outcome.UNKNOWN)
    try:
        write.sequence, write.previous_row = transaction.execute()[:2]
        write.outcome = Outcome.ACKNOWLEDGED
    except (redis.ReadOnlyError, redis.BusyLoadingError):
        write.outcome = Outcome.REFUSED
    except redis.ResponseError as error:
        assert str(error).startswith(("TIMEOUT", "OVERLOADED"))
        if str(error).startswith("OVERLOADED"):
            write.outcome = Outcome.REFUSED
    except (redis.ConnectionError, redis.TimeoutError):
        pass
    write.reply_time = time.monotonic()
    return write


def read_contents(client):
    keys = list(client.scan_iter(count=10000))
    return dict(zip(keys, client.mget(keys))) if keys else {}


def record_final_state(lab, stream, history):
    """Requires stopped clients. Returns the primary's status entry and its contents."""
    # This write commits after all writes whose outcome is unknown.
    lab.set_on_primary("payload:0", "barrier", stream)

    def read_primary():
        entry = lab.get_stream(stream)
        return entry, read_contents(lab.create_client(entry["primary"]))

    entry, contents = wait_until(read_primary, "the primary is readable")
    history.final_rows = {key for key in contents if key.startswith(b"row:")}
    history.final_sequence = int(contents[b"sequence"])
    return entry, contents


def wait_for_contents(lab, name, contents):
    client = lab.create_client(name, readonly=True)
    wait_until(lambda: read_contents(client) == contents, f"{name} equals the primary")


class Workload:
    def __init__(self, lab, stream, payload_bytes=100, interval_seconds=0.01, writer_count=2):
        self.lab = lab
        self.stream = stream
        self.history = TimedHistory()
        self.acknowledged_rows = set()
        self.read_sequences = {}
        """The sequence that each node showed last."""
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
        self.read_sequences.setdefault(name, 0)
        self._start_thread(self._read_positions, name)

    def get_commit_count(self):
        return len(self.acknowledged_rows)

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
        entry, contents = record_final_state(self.lab, self.stream, self.history)
        violations = find_violations(self.history)
        assert not violations, violations
        for name in get_replica_states(entry).keys() - offline_nodes:
            wait_for_contents(self.lab, name, contents)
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
                payload_key = f"payload:{generator.randrange(PAYLOAD_KEY_COUNT)}"
                payload = generator.randbytes(self._payload_bytes)
                write = write_row(client, name, next(rows), payload_key, payload)
                self.history.writes.append(write)
                if write.outcome != Outcome.ACKNOWLEDGED:
                    self.failed_write_count += 1
                    break
                self.acknowledged_rows.add(write.row)
            if self._stop_event.wait(0.02):
                return

    def _read_positions(self, name):
        client = self.lab.create_client(name, readonly=True, timeout_seconds=CLIENT_TIMEOUT_SECONDS)
        while not self._stop_event.wait(0.01):
            send_time = time.monotonic()
            try:
                sequence, row = client.mget("sequence", "last_row")
            except (redis.ConnectionError, redis.TimeoutError):
                continue
            read = Read(name, send_time, time.monotonic(), int(sequence or 0), row, None, False)
            self.history.reads.append(read)
            self.read_sequences[name] = read.sequence
