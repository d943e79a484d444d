"""Clients that write to and read from every node of a stream, and fill a TimedHistory."""

import base64
import contextlib
import itertools
import json
import random
import threading
import time
from dataclasses import dataclass

import redis
from etcd_gateway import EtcdGateway, encode_base64
from lab import CommandError, wait_until
from promise_history import Observation, Outcome, Read, TimedHistory
from workload import record_final_state, wait_for_contents, write_row

CLIENT_TIMEOUT_SECONDS = 8
WRITER_COUNT_PER_NODE = 3
RETRY_SECONDS = 0.02
FIXED_KEYS = {b"sequence": 0, **{b"payload:%d" % index: 0 for index in range(8)}}


@dataclass(frozen=True)
class Load:
    weight_by_payload_bytes: dict
    interval_seconds: float
    """A writer's pause after each commit."""


SMALL_LOAD = Load({100: 900, 1500: 90, 30_000: 9, 1_000_000: 0.2}, 0)
BULK_LOAD = Load({100: 5, 30_000: 3, 300_000: 1}, 0.005)
# During a catch-up, batches of this size make the journal change its write mode.
LARGE_RECORD_LOAD = Load({100: 1, 400_000: 2, 1_000_000: 1}, 0.05)


class RecordingClients:
    def __init__(self, lab, stream, seed, load=SMALL_LOAD):
        self.lab = lab
        self.stream = stream
        self.history = TimedHistory()
        self.commit_count = 0
        self.nodes = [name for name, node in lab.nodes.items() if node["stream"] == stream]
        self._seed = seed
        self._load = load
        self._etcd = EtcdGateway(lab, timeout_seconds=1)
        self._stop_event = threading.Event()
        self._write_event = threading.Event()
        self._write_event.set()
        lab.create_client(lab.get_stream(stream)["primary"]).mset(FIXED_KEYS)
        lab.wait_for_replicas(stream)
        tasks = [(self._observe_registry,)]
        for node in self.nodes:
            tasks += [(self._write_rows, node, index) for index in range(WRITER_COUNT_PER_NODE)]
            tasks += [(self._read_positions, node, readonly) for readonly in (False, True)]
        self._threads = [threading.Thread(target=task[0], args=task[1:]) for task in tasks]
        for thread in self._threads:
            thread.start()

    def wait_for_commits(self, commit_count=200):
        expected_count = self.commit_count + commit_count
        wait_until(lambda: self.commit_count >= expected_count, f"{self.stream} commits")

    def wait_for_read(self, node):
        start_time, start_index = time.monotonic(), len(self.history.reads)

        def has_new_read():
            reads = self.history.reads[start_index:]
            return any(read.node == node and read.send_time > start_time for read in reads)

        wait_until(has_new_read, f"{node} answers a read")

    @contextlib.contextmanager
    def suspend_writes(self):
        self._write_event.clear()
        try:
            yield
        finally:
            self._write_event.set()

    def stop_threads(self):
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def record_final_state(self):
        """Requires stopped threads. Waits until every node has the primary's contents."""
        _, contents = record_final_state(self.lab, self.stream, self.history)
        for node in self.nodes:
            wait_for_contents(self.lab, node, contents)

    def _write_rows(self, node, writer_index):
        client = self.lab.create_client(node, timeout_seconds=CLIENT_TIMEOUT_SECONDS)
        generator = random.Random(f"{self._seed} {node} {writer_index}")
        weights = self._load.weight_by_payload_bytes
        for row_index in itertools.count():
            self._write_event.wait()
            size = generator.choices(list(weights), weights.values())[0]
            row = f"row:{node}:{writer_index}:{row_index}".encode()
            payload_key = f"payload:{generator.randrange(8)}"
            write = write_row(client, node, row, payload_key, generator.randbytes(size))
            self.history.writes.append(write)
            is_acknowledged = write.outcome == Outcome.ACKNOWLEDGED
            self.commit_count += is_acknowledged
            delay_seconds = self._load.interval_seconds if is_acknowledged else RETRY_SECONDS
            if self._stop_event.wait(delay_seconds):
                return

    def _read_positions(self, node, readonly):
        client = self.lab.create_client(node, readonly, CLIENT_TIMEOUT_SECONDS)
        delay_seconds = 0
        while not self._stop_event.wait(delay_seconds):
            delay_seconds = RETRY_SECONDS
            # INFO shares the connection, so it describes the process that answers the read.
            pipeline = client.pipeline(transaction=False).info("replication")
            for command in (["MULTI"], ["MGET", "sequence", "last_row"], ["DBSIZE"], ["EXEC"]):
                pipeline.execute_command(*command)
            send_time = time.monotonic()
            try:
                info, *_, ((sequence, last_row), key_count) = pipeline.execute()
            except redis.BusyLoadingError:
                # A node that serves too early is behind for only a few milliseconds.
                delay_seconds = 0
                continue
            except (redis.ReadOnlyError, redis.ConnectionError, redis.TimeoutError):
                continue
            except redis.ResponseError as error:
                assert "TIMEOUT" in str(error)
                continue
            row_count = key_count - len(FIXED_KEYS) - (last_row is not None)
            is_linearizable = info["role"] == "primary" and not readonly
            position = (int(sequence), last_row, row_count)
            self.history.reads.append(
                Read(node, send_time, time.monotonic(), *position, is_linearizable, readonly)
            )

    def _observe_registry(self):
        observations = self.history.observations
        while not self._stop_event.wait(RETRY_SECONDS):
            send_time = time.monotonic()
            active = self.read_configuration()
            # A restored etcd returns an older term until it is recovered.
            if active and (not observations or active["term"] >= observations[-1].term):
                witnesses = tuple(host["name"] for host in (active["witness"], *active["mirrors"]))
                fields = (active["term"], active["primary"]["name"], witnesses, active["revision"])
                observations.append(Observation(send_time, time.monotonic(), *fields))

    def read_configuration(self):
        request = {"key": encode_base64(f"/walwitness/streams/{self.stream}")}
        try:
            entries = self._etcd.send_request("kv/range", request).get("kvs")
        except CommandError:
            return None
        return entries and json.loads(base64.b64decode(entries[0]["value"]))["active"]
