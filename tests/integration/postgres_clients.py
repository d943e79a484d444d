"""pgbench, and writers and readers on every node that record a History."""

import collections
import contextlib
import itertools
import random
import re
import select
import subprocess
import threading
import time

import psycopg
from psycopg import pq

from lab import wait_until
from postgres_history import REGISTER_COUNT, History, Outcome, Probe, Read, Transaction
from standalone_postgres import POSTGRES_DIRECTORY

# walwitness.confirm_reads of each writer on a node. Only with False does a transaction reach its
# commit while the witness is away.
WRITER_CONFIRM_READS = (False, False, True)
# With the long window, a deposed primary still defers the confirmation.
DEFERRAL_OPTIONS = ("", "-c walwitness.deferral_window=1h")
CANCEL_DELAYS_SECONDS = (0.001, 0.05, 0.2, 0.2)
REPLY_TIMEOUT_SECONDS = 0.7
PGBENCH_FLAGS = ("--no-vacuum", "--client=3", "--rate=200", "--time=3")
PGBENCH_TIMEOUT_SECONDS = 6

SCHEMA = f"""
    CREATE EXTENSION amcheck;
    CREATE TABLE register (key int PRIMARY KEY, version int, writer_id bigint);
    INSERT INTO register SELECT generate_series(0, {REGISTER_COUNT - 1}), 0, 0;
    CREATE TABLE written (id bigint PRIMARY KEY, key int, version int, UNIQUE (key, version))"""
TIMELINE_EXPRESSION = "left(pg_walfile_name(pg_current_wal_insert_lsn()), 8)"
DEFERRABLE_STATEMENT = """
    WITH updated AS (
        UPDATE register SET version = version + 1, writer_id = {id} WHERE key = {key} RETURNING *)
    INSERT INTO written SELECT writer_id, key, version FROM updated"""
WRITE_STATEMENT = f"""{DEFERRABLE_STATEMENT}
    RETURNING {TIMELINE_EXPRESSION},
        pg_logical_emit_message(true, 'padding', repeat('x', {{padding_bytes}}))"""
# Divides by zero if `row_count` rows have the ID, and otherwise inserts no row.
PROBE_STATEMENT = """
    INSERT INTO written SELECT 0 FROM written WHERE id = {id}
    HAVING 1 / (count(*) - {row_count}) = 2"""
READ_STATEMENT = """
    SELECT array_agg(version ORDER BY key), array_agg(writer_id ORDER BY key),
        (SELECT sum(tbalance) FROM pgbench_tellers) = (SELECT sum(bbalance) FROM pgbench_branches)
    FROM register"""


def wait_for_result(pgconn, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while pgconn.is_busy():
        poller = select.poll()
        poller.register(pgconn.socket, select.POLLIN)
        if not poller.poll(max(deadline - time.monotonic(), 0) * 1000):
            return False
        pgconn.consume_input()
    return True


def read_result(pgconn):
    """Returns the next result, or None after ReadyForQuery."""
    if not wait_for_result(pgconn, REPLY_TIMEOUT_SECONDS):
        raise psycopg.OperationalError("no reply")
    return pgconn.get_result()


def run_transaction(connection, transaction, generator):
    """Cancels a slow transaction as a driver's timeout would, and abandons it if that fails."""
    pgconn = connection.pgconn
    statement = (DEFERRABLE_STATEMENT if transaction.is_deferrable else WRITE_STATEMENT).format(
        id=transaction.id,
        key=generator.randrange(REGISTER_COUNT),
        padding_bytes=generator.choices((10, 10_000, 300_000), (200, 10, 1))[0],
    )
    is_extended_protocol = transaction.is_deferrable and generator.random() < 0.5
    if is_extended_protocol:
        pgconn.send_query_params(statement.encode(), [])
    else:
        pgconn.send_query(statement.encode())
    if not wait_for_result(pgconn, generator.choice(CANCEL_DELAYS_SECONDS)):
        transaction.was_cancel_sent = True
        connection.cancel()
    result = read_result(pgconn)
    if is_extended_protocol and result.status == pq.ExecStatus.COMMAND_OK:
        # CommandComplete answers Execute. The commit follows at Sync, and can still fail.
        result = read_result(pgconn) or result
    transaction.end_time = time.monotonic()
    if result.status == pq.ExecStatus.TUPLES_OK:
        transaction.timeline = int(result.get_value(0, 0), 16)
        transaction.outcome = Outcome.ACKNOWLEDGED
    elif result.status == pq.ExecStatus.COMMAND_OK:
        transaction.outcome = Outcome.ACKNOWLEDGED
    elif result.error_field(pq.DiagnosticField.SEVERITY_NONLOCALIZED) == b"ERROR":
        transaction.outcome = Outcome.ABORTED
    if read_result(pgconn):
        raise psycopg.OperationalError("the connection is not idle")


def run_probe(connection, transaction_id, generator):
    """Returns whether the node has the transaction. An error or a row count carries the answer."""
    row_count = generator.randrange(2)
    statement = PROBE_STATEMENT.format(id=transaction_id, row_count=row_count)
    try:
        # With binary=True, psycopg uses the extended protocol.
        connection.execute(statement, binary=generator.random() < 0.5)
    except psycopg.errors.DivisionByZero:
        return row_count == 1
    return row_count == 0


class RecordingClients:
    def __init__(self, lab, seed):
        self.lab = lab
        self.history = History()
        self.pgbench_commit_count = 0
        self.last_commit_start_time = 0
        self.last_read_start_times = collections.defaultdict(float)
        """By node. Both times count only sessions with the default walwitness.confirm_reads."""
        self._last_acknowledged_id = None
        self._transaction_ids = itertools.count(1)
        self._stop_event = threading.Event()
        names = lab.list_database_nodes()
        ports = ",".join(str(lab.get_port(name)) for name in names)
        self._pgbench_command = [
            POSTGRES_DIRECTORY / "pgbench",
            f"host={','.join('127.0.0.1' for _ in names)} port={ports} user=postgres"
            " dbname=postgres target_session_attrs=read-write connect_timeout=2",
        ]
        subprocess.run([*self._pgbench_command, "--initialize"], check=True, capture_output=True)
        lab.commit_on_primary(SCHEMA)
        tasks = [(self._run_pgbench,)]
        for name in names:
            tasks += [(self._read_registers, name, False), (self._read_registers, name, True)]
            for index, confirm_reads in enumerate(WRITER_CONFIRM_READS):
                generator = random.Random(f"{seed} {name} {index}")
                tasks.append((self._write_registers, name, confirm_reads, generator))
            tasks.append((self._write_without_returning, name, random.Random(f"{seed} {name} w")))
            tasks.append((self._send_probes, name, random.Random(f"{seed} {name} p")))
        self._threads = [
            threading.Thread(target=function, args=arguments, daemon=True)
            for function, *arguments in tasks
        ]
        for thread in self._threads:
            thread.start()

    def _run_pgbench(self):
        while not self._stop_event.wait(0.1):
            with contextlib.suppress(subprocess.TimeoutExpired):
                output = subprocess.run(
                    [*self._pgbench_command, *PGBENCH_FLAGS],
                    capture_output=True,
                    text=True,
                    timeout=PGBENCH_TIMEOUT_SECONDS,
                ).stdout
                if match := re.search(r"actually processed: (\d+)", output):
                    self.pgbench_commit_count += int(match[1])

    def _write_registers(self, name, confirm_reads, generator):
        while not self._stop_event.wait(0.02):
            options = f"-c synchronous_commit={generator.choice(('on', 'on', 'local', 'off'))}"
            options += f" -c walwitness.confirm_reads={confirm_reads}"
            with contextlib.suppress(psycopg.Error):
                with contextlib.closing(self.lab.connect(name, options)) as connection:
                    while not self._stop_event.wait(0.015):
                        transaction = self._record_transaction(connection, name, generator)
                        if confirm_reads and transaction.outcome is Outcome.ACKNOWLEDGED:
                            self.last_commit_start_time = transaction.start_time

    def _record_transaction(self, connection, name, generator, **fields):
        transaction = Transaction(next(self._transaction_ids), name, time.monotonic(), **fields)
        self.history.transactions.append(transaction)
        run_transaction(connection, transaction, generator)
        if transaction.outcome is Outcome.ACKNOWLEDGED:
            self._last_acknowledged_id = transaction.id
        return transaction

    def _write_without_returning(self, name, generator):
        while not self._stop_event.wait(0.05):
            options = f"-c synchronous_commit={generator.choice(('on', 'on', 'local', 'off'))}"
            options += f" {generator.choice(DEFERRAL_OPTIONS)}"
            with contextlib.suppress(psycopg.Error):
                with contextlib.closing(self.lab.connect(name, options)) as connection:
                    # This status query fails on a standby. A primary keeps its timeline.
                    (timeline,) = connection.execute(f"SELECT {TIMELINE_EXPRESSION}").fetchone()
                    fields = {"timeline": int(timeline, 16), "is_deferrable": True}
                    while not self._stop_event.wait(0.015):
                        self._record_transaction(connection, name, generator, **fields)

    def _send_probes(self, name, generator):
        while not self._stop_event.wait(0.05):
            options = f"-c walwitness.confirmation_timeout=200ms {DEFERRAL_OPTIONS[1]}"
            with contextlib.suppress(psycopg.Error), self.lab.connect(name, options) as connection:
                while not self._stop_event.wait(0.03):
                    if transaction_id := self._last_acknowledged_id:
                        is_visible = run_probe(connection, transaction_id, generator)
                        self.history.probes.append(Probe(name, transaction_id, is_visible))

    def _read_registers(self, name, confirm_reads):
        options = f"-c walwitness.confirm_reads={confirm_reads}"
        while not self._stop_event.wait(0.01):
            with contextlib.suppress(psycopg.Error), self.lab.connect(name, options) as connection:
                while not self._stop_event.is_set():
                    is_primary = connection.info.parameter_status("in_hot_standby") == "off"
                    start_time = time.monotonic()
                    row = connection.execute(READ_STATEMENT).fetchone()
                    self.history.reads.append(
                        Read(name, time.monotonic(), *row, start_time, is_primary, confirm_reads)
                    )
                    if confirm_reads:
                        self.last_read_start_times[name] = start_time
                    time.sleep(0.03)

    def wait_for_commit(self):
        start_time = time.monotonic()
        wait_until(lambda: self.last_commit_start_time > start_time, "a new transaction commits")

    def wait_for_reads(self, *names):
        start_time = time.monotonic()
        for name in names:
            wait_until(lambda: self.last_read_start_times[name] > start_time, f"{name} answers")

    def request_stop(self):
        self._stop_event.set()

    def stop_threads(self):
        """Needs every node to be running or dead, and no commit to be waiting."""
        self.request_stop()
        for thread in self._threads:
            thread.join()
