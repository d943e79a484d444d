"""A lab of PostgreSQL nodes, and a workload that records which transactions were acknowledged."""

import contextlib
import itertools
import re
import subprocess
import threading

import psycopg

from lab import STREAM, CommandError, Lab, get_replica_states, wait_until
from postgres_stream import format_lsn, parse_lsn
from standalone_postgres import POSTGRES_DIRECTORY

ADMINISTRATIVE = "-c walwitness.administrative=on"


def retry_sql(get_value, description):
    """Like wait_until, and also retries after PostgreSQL errors."""

    def convert_errors():
        try:
            return get_value()
        except psycopg.Error as error:
            raise CommandError(error) from error

    return wait_until(convert_errors, description)


class PostgresLab(Lab):
    def start_cluster(self, *flags):
        super().start_cluster("--database=postgres", *flags)
        banner = subprocess.check_output([POSTGRES_DIRECTORY / "postgres", "--version"], text=True)
        for name in self.list_database_nodes():
            assert f"(PostgreSQL) {self.query(name, 'SHOW server_version')[0]}" in banner

    def list_database_nodes(self):
        return [name for name, node in self.nodes.items() if node["stream"] == STREAM]

    def get_conninfo(self, name):
        return f"host=127.0.0.1 port={self.get_port(name)} user=postgres dbname=postgres"

    def connect(self, name, options=""):
        return psycopg.connect(self.get_conninfo(name), autocommit=True, options=options)

    def query(self, name, statement, options=ADMINISTRATIVE):
        """Returns the first column of each row."""
        with self.connect(name, options) as connection:
            cursor = connection.execute(statement)
            return [row[0] for row in cursor] if cursor.description else []

    def alter_system(self, name, setting, value):
        self.query(name, f"ALTER SYSTEM SET {setting} = '{value}'")
        self.query(name, "SELECT pg_reload_conf()")

    def commit_on_primary(self, statement):
        retry_sql(
            lambda: [self.query(self.get_stream()["primary"], statement, options="")],
            f"the primary commits: {statement}",
        )

    def commit_marker(self, name):
        """Returns the end LSN of a record that follows every earlier commit."""
        statement = "SELECT pg_logical_emit_message(true, 'marker', '')"
        return parse_lsn(self.query(name, statement, options="")[0])

    def has_replayed(self, name, lsn):
        return self.query(name, f"SELECT pg_last_wal_replay_lsn() >= '{format_lsn(lsn)}'")[0]

    def dump_cluster(self, name):
        """Omits unlogged rows, which no standby has, the dump's random key, and the positions of
        sequences, which WAL records 32 values ahead."""
        flags = ("--no-unlogged-table-data", f"--dbname={self.get_conninfo(name)}")
        dump = subprocess.check_output([POSTGRES_DIRECTORY / "pg_dumpall", *flags])
        return re.sub(rb"(?m)^(\\(un)?restrict |SELECT pg_catalog.setval\().*$", b"", dump)

    def write_log(self, mebibytes):
        message = "pg_logical_emit_message(true, 'test', repeat('x', 1048576))"
        for _ in range(mebibytes):
            self.commit_on_primary(f"SELECT {message}")

    def list_slots(self, name):
        """Omits the slot that each readiness check creates and drops in one statement."""
        condition = "NOT (temporary AND starts_with(slot_name, 'readiness_check_'))"
        return self.query(
            name, f"SELECT slot_name FROM pg_replication_slots WHERE {condition} ORDER BY 1"
        )

    def wait_for_new_primary(self, old_primary):
        """The controller stops the old primary if it can reach it."""
        self.expected_dead_nodes.add(old_primary)
        entry = self.wait_for_stream(
            f"a node other than {old_primary} serves",
            lambda entry: entry["primary"] != old_primary and entry["state"] == "serving",
        )
        return entry["primary"]

    def wait_for_term_above(self, term):
        return self.wait_for_stream(
            f"a term above {term} serves",
            lambda entry: entry["term"] > term and entry["state"] == "serving",
        )

    def wait_until_stopped(self, name):
        self.expected_dead_nodes.add(name)
        wait_until(lambda: self.refresh_nodes()[name]["state"] == "dead", f"{name} is stopped")

    def count_base_backups(self):
        logs = (self.read_log(name) for name, node in self.nodes.items() if node["stream"])
        return sum(log.count("received replication command: BASE_BACKUP") for log in logs)


class PostgresWorkload:
    """Each node has two writers. The one without walwitness.confirm_reads reaches its commit on a
    deposed primary too."""

    def __init__(self, lab):
        self.lab = lab
        self.acknowledged_rows = {}
        """The node that acknowledged each row."""
        self._default_commit_count = 0
        """Of the writers with the default walwitness.confirm_reads."""
        self._row_ids = itertools.count()
        self._stop_event = threading.Event()
        lab.commit_on_primary("CREATE TABLE IF NOT EXISTS ledger (id int PRIMARY KEY)")
        for arguments in itertools.product(lab.list_database_nodes(), (False, True)):
            threading.Thread(target=self._write_rows, args=arguments, daemon=True).start()

    def _write_rows(self, name, confirm_reads):
        options = f"-c walwitness.confirm_reads={confirm_reads}"
        while not self._stop_event.wait(0.05):
            with contextlib.suppress(psycopg.Error), self.lab.connect(name, options) as connection:
                while not self._stop_event.wait(0.005):
                    row_id = next(self._row_ids)
                    connection.execute("INSERT INTO ledger VALUES (%s)", (row_id,))
                    self.acknowledged_rows[row_id] = name
                    self._default_commit_count += confirm_reads

    def count_rows(self, name):
        return list(self.acknowledged_rows.values()).count(name)

    def wait_for_commits(self):
        expected_count = self._default_commit_count + 20
        wait_until(lambda: self._default_commit_count >= expected_count, "the workload commits")

    def stop_threads(self):
        self._stop_event.set()

    def verify_nodes(self, absent_nodes=()):
        """Checks that every node has each acknowledged row, and the same rows as the primary."""
        self.wait_for_commits()
        self.stop_threads()
        expected_rows = set(self.acknowledged_rows.copy())
        entry = self.lab.get_stream()

        def read_rows(name):
            return set(self.lab.query(name, "SELECT id FROM ledger"))

        lost_rows = expected_rows - read_rows(entry["primary"])
        assert not lost_rows, "acknowledged transactions are lost"
        for name in get_replica_states(entry).keys() - absent_nodes:
            retry_sql(
                lambda: read_rows(name) == read_rows(entry["primary"]),
                f"{name} has the primary's rows",
            )
