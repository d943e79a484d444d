"""One PostgreSQL stream without a registry. The test acts as the controller, so it can also do
what a controller never would, such as promoting a standby too early."""

import contextlib
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
from pathlib import Path

import psycopg
from psycopg import pq

import native_protocol as native
from lab import CRASH_PATTERN, PROGRAM_DIRECTORY, TIMEOUT_SECONDS, wait_until
from standalone_postgres import StandalonePostgres, query_value

SEGMENT_BYTES = 1 << 20
PAGE_BYTES = 8192
# Omits the witness's probes, which log in for replication every 2 s and stream nothing.
WAL_SENDERS = "pg_stat_replication WHERE (usename, state) <> ('walwitness', 'startup')"
NODE_SETTINGS = {
    "shared_buffers": "16MB",
    "wal_keep_size": "256MB",
    "wal_retrieve_retry_interval": "100ms",
    "wal_receiver_status_interval": "1s",
    "autovacuum": "off",
}


def choose_host():
    """A random loopback host keeps a port free while its server is stopped."""
    return "127." + ".".join(str(random.randrange(2, 255)) for _ in range(3))


def choose_address(host):
    with socket.socket() as probe:
        probe.bind((host, 0))
        return probe.getsockname()


def format_address(address):
    return "{}:{}".format(*address)


def parse_lsn(text):
    high, low = str(text).split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn):
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def get_segment_start(lsn):
    return lsn - lsn % SEGMENT_BYTES


@contextlib.contextmanager
def pause_witness(stream):
    stream.witness.process.send_signal(signal.SIGSTOP)
    # Other threads keep running until one of them has received the signal.
    os.waitpid(stream.witness.process.pid, os.WUNTRACED)
    try:
        yield
    finally:
        stream.witness.process.send_signal(signal.SIGCONT)


class Node(StandalonePostgres):
    def __init__(self, name):
        super().__init__()
        self.name = name
        self.address = choose_address(choose_host())
        self.conninfo = "host={} port={} user=postgres".format(*self.address)

    def append_settings(self, **settings):
        with (self.data_directory / "postgresql.auto.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def start_server(self):
        host, port = self.address
        self.append_settings(
            listen_addresses=host, port=port, unix_socket_directories=self.directory
        )
        super().start_server()
        self.admin.execute("SET synchronous_commit = local")

    def connect(self, user="postgres", **options):
        return super().connect(user, port=self.address[1], **options)

    def crash_server(self):
        self.postmaster.send_signal(signal.SIGQUIT)
        self.postmaster.wait(TIMEOUT_SECONDS)

    def restart_and_copy_disk(self):
        self.crash_server()
        subprocess.run(["cp", "-a", self.data_directory, self.directory / "copy"], check=True)
        self.start_server()

    def restart_from_copy(self, **settings):
        self.crash_server()
        shutil.rmtree(self.data_directory)
        (self.directory / "copy").rename(self.data_directory)
        self.append_settings(**settings)
        self.start_server()

    def query(self, statement, *parameters):
        return query_value(self.admin, statement, *parameters)

    def get_incarnation(self):
        return self.query("SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint")

    def get_flush_lsn(self):
        return parse_lsn(self.query("SELECT pg_current_wal_flush_lsn()"))

    def get_replay_lsn(self):
        return parse_lsn(self.query("SELECT pg_last_wal_replay_lsn()"))

    def get_slot_value(self, slot_name, column):
        statement = f"SELECT max({column}::text) FROM pg_replication_slots WHERE slot_name = %s"
        return self.query(statement, slot_name)

    def count_rows(self):
        return self.query("SELECT count(*) FROM payment")

    def wait_for_rows(self, row_count):
        wait_until(lambda: self.count_rows() == row_count, f"{self.name} has {row_count} rows")

    def wait_for_log(self, text):
        wait_until(lambda: text in self.log_path.read_text(), f"{self.name} logs '{text}'")

    def promote(self):
        self.admin.execute("SELECT pg_promote(false)")
        wait_until(lambda: not self.query("SELECT pg_is_in_recovery()"), "the promotion ends")


class Witness:
    RESOURCE_FLAGS = "--threads 2 --log-level debug --capacity 256MiB --spare-size 4MiB".split()

    def __init__(self, directory, name, hosts, flags):
        self.name = name
        self.address, self.postgres_address = map(choose_address, hosts)
        self.data_directory = directory / name
        self.runtime_directory = tempfile.mkdtemp(prefix="walwitness-test-", dir="/dev/shm")
        self.log_path = directory / f"{name}.log"
        self.flags = flags
        self.process = None

    def start_process(self):
        arguments = [
            *("serve", "--name", self.name, *self.RESOURCE_FLAGS),
            *("--listen", format_address(self.address)),
            *("--postgres-listen", format_address(self.postgres_address)),
            *("--data-directory", self.data_directory),
            *("--runtime-directory", self.runtime_directory),
            *self.flags,
        ]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                [PROGRAM_DIRECTORY / "walwitness", *map(str, arguments)], stderr=log
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        return self.process.wait(TIMEOUT_SECONDS)

    def get_conninfo(self, user):
        return "host={} port={} user={}".format(*self.postgres_address, user)


class ReplicationClient:
    """A physical replication connection that exposes single messages."""

    def __init__(self, conninfo):
        self.connection = pq.PGconn.connect(f"{conninfo} replication=true".encode())
        if self.connection.status != pq.ConnStatus.OK:
            raise psycopg.OperationalError(self.connection.error_message.decode())

    def execute(self, command):
        """Returns the row, or None. Raises the psycopg error of the SQLSTATE."""
        return self.read_result(self.connection.exec_(command.encode()))

    def read_result(self, result):
        if result.status == pq.ExecStatus.FATAL_ERROR:
            raise psycopg.errors.error_from_result(result)
        values = [result.get_value(0, index) for index in range(result.ntuples * result.nfields)]
        return [value if value is None else value.decode() for value in values] or None

    def finish_command(self):
        results = list(iter(self.connection.get_result, None))
        return next(filter(None, map(self.read_result, results)), None)

    def receive_message(self):
        """Returns None at the end of COPY mode."""
        size, data = self.connection.get_copy_data(0)
        return bytes(data) if size > 0 else None

    def receive_wal(self, end_lsn):
        """Returns (begin_lsn, data) per message, until `end_lsn` or the end of COPY mode."""
        parts = []
        while not parts or parts[-1][0] + len(parts[-1][1]) < end_lsn:
            if (message := self.receive_message()) is None:
                break
            if message.startswith(b"w"):
                parts.append((int.from_bytes(message[1:9], "big"), message[25:]))
        return parts

    def send_message(self, message):
        self.connection.put_copy_data(message)
        self.connection.flush()

    def send_status(self, flush_lsn, apply_lsn=0):
        self.send_message(struct.pack(">cQQQQ?", b"r", flush_lsn, flush_lsn, apply_lsn, 0, False))

    def send_feedback(self, xmin):
        self.send_message(struct.pack(">cQIIII", b"h", 0, xmin, 0, 0, 0))

    def end_copy(self):
        self.connection.put_copy_end()
        while self.receive_message():
            pass
        return self.finish_command()


class PostgresStream:
    """Starts with the node `primary`, which has an empty table `payment`, and no witness."""

    def __init__(self, directory, name):
        self.directory = Path(directory)
        self.name = name
        self.nodes = []
        self.witnesses = []
        self.witness = None
        self.tls_context = None
        self.standby_conninfo = ""
        self.client = None
        self.configuration = native.Configuration(stream=name, settings={"require_module": "off"})

    def create_primary(self, **settings):
        self.primary = self.add_node("primary")
        self.primary.create_cluster(**NODE_SETTINGS | settings)
        self.primary.start_server()
        self.primary.admin.execute(
            "CREATE ROLE walwitness LOGIN REPLICATION; CREATE TABLE payment (id int, note text)"
        )
        system_id = self.primary.query("SELECT system_identifier FROM pg_control_system()")
        self.configuration.system_id = system_id % 2**64
        self.configuration.primary = self.get_member(self.primary, self.primary.get_incarnation())

    def attach_with_module(self, preload_setting, **settings):
        """Restarts the primary with the module in `preload_setting`, and attaches a witness."""
        self.primary.append_settings(**{preload_setting: self.primary.module_path}, **settings)
        self.primary.stop_server(signal.SIGINT)
        self.primary.start_server()
        self.configuration.primary = self.get_member(self.primary, self.primary.get_incarnation())
        self.attach(self.start_witness())

    def start_default(self, replicas=("standby",), **settings):
        self.create_primary(**settings)
        self.attach(self.start_witness(), replicas)
        return self

    def add_node(self, name):
        self.nodes.append(Node(name))
        return self.nodes[-1]

    def get_member(self, node, incarnation=0):
        return native.Member(node.name, format_address(node.address), incarnation)

    def start_witness(self, *flags, hosts=None):
        hosts = hosts or (choose_host(), choose_host())
        self.witnesses.append(Witness(self.directory, f"host-{len(self.witnesses)}", hosts, flags))
        self.restart_witness(self.witnesses[-1])
        return self.witnesses[-1]

    def restart_witness(self, witness):
        def is_ready():
            assert witness.process.poll() is None, witness.log_path.read_text()
            try:
                return self.call(witness, native.GetHostStatus(""))
            except (OSError, native.RequestError):
                return None

        witness.start_process()
        wait_until(is_ready, f"{witness.name} answers")

    def call(self, witness, request):
        return native.send_request(witness.address, request, self.tls_context)

    def get_status(self):
        return self.call(self.witness, native.GetHostStatus(self.name)).streams[0]

    def get_slot(self, replica):
        return next(entry for entry in self.get_status().slots if entry.slot.replica == replica)

    def wait_for_reason(self, text):
        wait_until(lambda: text in self.get_status().unprotected_reason, f"the reason has '{text}'")

    def wait_until_protected(self):
        wait_until(lambda: not self.get_status().unprotected_reason, "the stream is protected")

    def wait_until_current(self):
        lsn = self.primary.get_flush_lsn()
        wait_until(lambda: self.get_status().flush_lsn >= lsn, f"the witness has lsn={lsn}")
        return lsn

    def prepare_primary(self, node, term):
        name = f"walwitness_{term}"
        node.alter_system("synchronous_standby_names", name)
        node.query("SELECT pg_create_physical_replication_slot(%s, true)", name)

    def attach(self, witness, replicas=("standby",), segment_bytes=SEGMENT_BYTES):
        """Starts term 1 at the start of the primary's current segment."""
        self.origin_lsn = self.primary.get_flush_lsn() // segment_bytes * segment_bytes
        # Until add_standby, the primary confirms any position that a test's own client reports.
        address = format_address(self.primary.address)
        self.configuration.replicas = [native.Member(name, address, 0) for name in replicas]
        slots = [native.Slot(name, native.ACTIVE, self.origin_lsn) for name in replicas]
        self.prepare_primary(self.primary, 1)
        origin = native.SealResponse(flush_lsn=self.origin_lsn, slots=slots)
        self.start_term(self.primary, witness, origin)
        wait_until(lambda: self.get_status().is_primary_connected, "the primary is connected")

    def seal(self):
        return self.call(self.witness, native.Seal(self.configuration, self.configuration.term + 1))

    def start_term(self, primary, witness, sealed, witness_sources=(), database_sources=()):
        """Synchronizes `witness` to the response `sealed`, and activates the next term."""
        configuration, end_lsn = self.configuration, sealed.flush_lsn
        slots = [slot for slot in sealed.slots if slot.replica != primary.name]
        request = native.Synchronize(
            configuration,
            configuration.term + 1,
            max([slot.flush_lsn for slot in slots], default=end_lsn),
            end_lsn,
            [self.get_member(source) for source in witness_sources],
            [self.get_member(source) for source in database_sources],
            slots,
            sealed.adapter_metadata,
        )
        while not (response := self.call(witness, request)).is_complete:
            pass
        configuration.term += 1
        history = [entry for entry in configuration.history if entry.start_lsn < end_lsn]
        configuration.history = [*history, native.Timeline(configuration.term, end_lsn)]
        configuration.primary = self.get_member(primary, primary.get_incarnation())
        configuration.witness = self.get_member(witness, response.incarnation)
        configuration.previous_witnesses = [self.get_member(source) for source in witness_sources]
        replicas = configuration.replicas
        configuration.replicas = [replica for replica in replicas if replica.name != primary.name]
        for replica in configuration.replicas:
            if replica.address == format_address(self.primary.address):
                replica.address = configuration.primary.address
        self.primary, self.witness, self.client = primary, witness, None
        self.apply_configuration()

    def apply_configuration(self):
        self.configuration.revision += 1
        self.call(self.witness, native.ApplyConfiguration(self.configuration))

    def fail_over(self, candidate):
        """Returns the sealed end of the log."""
        sealed = self.seal()
        wait_until(lambda: candidate.get_replay_lsn() >= sealed.flush_lsn, "the candidate replays")
        self.prepare_primary(candidate, self.configuration.term + 1)
        self.start_term(candidate, self.witness, sealed)
        candidate.promote()
        return sealed.flush_lsn

    def renew_term(self):
        """Starts the next term with the same members. Returns the response to the seal."""
        sealed = self.seal()
        self.prepare_primary(self.primary, self.configuration.term + 1)
        self.start_term(self.primary, self.witness, sealed)
        self.wait_until_protected()
        return sealed

    def replace_unreachable_witness(self, sealed):
        """Seals only the primary, so the old witness keeps its term. `sealed` is a result of
        `renew_term`, which supplies the slots and the adapter's metadata."""
        primary, term = self.primary, self.configuration.term
        self.prepare_primary(primary, term + 1)
        terminate_sender = """SELECT count(pg_terminate_backend(active_pid))
            FROM pg_replication_slots WHERE slot_name = %s"""

        def has_dropped_slot():
            with contextlib.suppress(psycopg.errors.ObjectInUse):
                primary.query(terminate_sender, f"walwitness_{term}")
                primary.query("SELECT pg_drop_replication_slot(%s)", f"walwitness_{term}")
                return True

        wait_until(has_dropped_slot, f"the slot of term={term} is dropped")
        sealed.flush_lsn = parse_lsn(primary.query("SELECT pg_create_restore_point('seal')"))
        primary.query("SELECT pg_logical_emit_message(true, 'flush', '')")
        self.start_term(primary, self.start_witness(), sealed, database_sources=[primary])

    def copy_primary(self, name):
        node = self.add_node(name)
        flags = ("--checkpoint=fast", "--no-sync", "--no-manifest")
        node.run_program(
            "pg_basebackup", *flags, "-d", self.primary.conninfo, "-D", node.data_directory
        )
        return node

    def get_standby_conninfo(self):
        return f"{self.witness.get_conninfo(self.name)} {self.standby_conninfo}"

    def add_standby(self, name="standby", **settings):
        node = self.copy_primary(name)
        (node.data_directory / "standby.signal").touch()
        node.append_settings(primary_conninfo=self.get_standby_conninfo(), primary_slot_name=name)
        node.append_settings(**settings)
        for replica in self.configuration.replicas:
            if replica.name == name:
                replica.address = format_address(node.address)
                self.apply_configuration()
        node.start_server()
        return node

    def connect_replication(self, extra_conninfo=""):
        return ReplicationClient(f"{self.get_standby_conninfo()} {extra_conninfo}")

    def commit_rows(self, row_count, note_bytes=100):
        """Commits once, and returns only when the witness has acknowledged."""
        if not self.client or self.client.closed:
            self.client = self.primary.connect()
        self.client.execute(
            "INSERT INTO payment SELECT id, repeat('x', %s) FROM generate_series(1, %s) id",
            (note_bytes, row_count),
        )

    def destroy(self):
        """Returns the crashes that the witnesses logged."""
        crashes = []
        for witness in self.witnesses:
            if witness.process.poll() is None and witness.stop_process(signal.SIGTERM) != 0:
                crashes.append(f"{witness.name} did not stop cleanly")
            crashes += CRASH_PATTERN.findall(witness.log_path.read_text())
            shutil.rmtree(witness.runtime_directory)
            shutil.rmtree(witness.data_directory, ignore_errors=True)
        for node in self.nodes:
            node.log_path.touch()
            (self.directory / f"{self.name}-{node.name}.log").write_text(node.destroy_cluster())
        return crashes
