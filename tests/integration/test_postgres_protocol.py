"""The witness as a WAL sender: commands, slots, limits, authentication and TLS."""

import contextlib
import signal
import socket
import ssl
import struct

import native_protocol as native
import psycopg
import pytest
from lab import TIMEOUT_SECONDS, CommandError, run_program, wait_until
from postgres_stream import (
    SEGMENT_BYTES,
    PostgresStream,
    ReplicationClient,
    choose_host,
    format_lsn,
)
from psycopg import errors

TLS_REQUEST = struct.pack(">II", 8, 80877103)
GSS_REQUEST = struct.pack(">II", 8, 80877104)


def encode_startup(version=3 << 16, **parameters):
    parameters = {"user": "ledger", "replication": "true"} | parameters
    text = "".join(f"{key}\0{value}\0" for key, value in parameters.items()) + "\0"
    return struct.pack(">II", 8 + len(text), version) + text.encode()


def encode_message(message_type, body=b""):
    return message_type + struct.pack(">I", 4 + len(body)) + body


def exchange_bytes(stream, request):
    """Returns what the witness sends until it closes the connection."""
    with socket.create_connection(stream.witness.postgres_address, TIMEOUT_SECONDS) as connection:
        connection.sendall(request)
        return connection.makefile("rb").read()


@pytest.fixture(scope="module")
def idle_stream(tmp_path_factory):
    stream = PostgresStream(tmp_path_factory.mktemp("idle_stream"), "ledger")
    try:
        yield stream.start_default(["East-1"])
        stream.commit_rows(1)
    finally:
        assert not stream.destroy()


@pytest.mark.xdist_group("postgres_protocol")
class TestIdleStream:
    def test_borrowed_state_equals_the_primarys(self, idle_stream):
        witness = idle_stream.connect_replication("target_session_attrs=read-write")
        primary = ReplicationClient(idle_stream.primary.conninfo)
        for name in ("wal_segment_size", "wal_block_size", "data_directory_mode", "server_version"):
            assert witness.execute(f"SHOW {name}") == primary.execute(f"SHOW {name}")
        assert witness.connection.server_version == primary.connection.server_version
        wait_until(
            lambda: witness.execute("IDENTIFY_SYSTEM") == primary.execute("IDENTIFY_SYSTEM"),
            "both report the same system and position",
        )

    @pytest.mark.parametrize(
        "command, error",
        [
            ("SELECT 1", errors.FeatureNotSupported),
            ("BASE_BACKUP (LABEL 'backup')", errors.FeatureNotSupported),
            ("START_REPLICATION nowhere", errors.SyntaxError),
            ("SHOW work_mem", errors.UndefinedObject),
            ("TIMELINE_HISTORY 1", errors.UndefinedFile),
            ("START_REPLICATION SLOT west 0/0", errors.UndefinedObject),
            ("CREATE_REPLICATION_SLOT east_1 PHYSICAL", errors.DuplicateObject),
            ("CREATE_REPLICATION_SLOT west PHYSICAL", errors.FeatureNotSupported),
            ("DROP_REPLICATION_SLOT east_1", errors.FeatureNotSupported),
            ("DROP_REPLICATION_SLOT west", errors.UndefinedObject),
        ],
    )
    def test_failed_command_leaves_the_session_usable(self, idle_stream, command, error):
        client = idle_stream.connect_replication()
        with pytest.raises(error):
            client.execute(command)
        assert client.execute("SHOW wal_segment_size") == ["1MB"]

    def test_slot_commands(self, idle_stream):
        client = idle_stream.connect_replication()
        origin = format_lsn(idle_stream.origin_lsn)
        assert client.execute("READ_REPLICATION_SLOT east_1") == ["physical", origin, "1"]
        assert client.execute("READ_REPLICATION_SLOT west") == [None, None, None]
        row = client.execute("CREATE_REPLICATION_SLOT west TEMPORARY PHYSICAL (RESERVE_WAL)")
        assert row == ["west", "0/0", None, None]
        client.execute(f"START_REPLICATION SLOT west {origin}")
        assert client.receive_wal(0)[0][0] == idle_stream.origin_lsn
        assert client.end_copy() is None
        client.execute("DROP_REPLICATION_SLOT west")

    @pytest.mark.parametrize(
        "start, message", [("0/0", "has already been removed"), ("F/0", "is ahead of the WAL")]
    )
    def test_unavailable_start_fails_without_breaking_the_slot(self, idle_stream, start, message):
        client = idle_stream.connect_replication()
        client.execute(f"START_REPLICATION SLOT east_1 {start}")
        assert client.receive_wal(0) == []
        with pytest.raises(psycopg.Error, match=message):
            client.finish_command()
        assert idle_stream.get_slot("East-1").slot.state == native.ACTIVE

    def test_idle_client_is_asked_for_a_reply(self, idle_stream):
        client = idle_stream.connect_replication()
        client.execute(f"START_REPLICATION {format_lsn(idle_stream.wait_until_current())}")
        keepalives = (body for body in iter(client.receive_message, None) if body[:1] == b"k")
        keepalive = next(keepalives)
        # One keepalive can report only that the term is confirmed.
        if keepalive[-1] == 0:
            assert int.from_bytes(keepalive[1:9], "big") % 8 == 1
            keepalive = next(keepalives)
        assert (len(keepalive), keepalive[-1]) == (18, 1)

    def test_only_a_newer_minor_version_or_option_is_negotiated(self, idle_stream):
        terminate = encode_message(b"X")
        assert exchange_bytes(idle_stream, encode_startup() + terminate).startswith(b"R")
        request = encode_startup(3 << 16 | 2, **{"_pq_.option": "1"}) + terminate
        expected = encode_message(b"v", struct.pack(">II", 3 << 16, 1) + b"_pq_.option\0")
        assert exchange_bytes(idle_stream, request).startswith(expected + b"R")

    def test_encryption_requests_are_declined_without_tls(self, idle_stream):
        with socket.create_connection(idle_stream.witness.postgres_address) as connection:
            for request in (GSS_REQUEST, TLS_REQUEST, encode_startup()):
                connection.sendall(request)
                assert connection.recv(1) == (b"N" if len(request) == 8 else b"R")

    def test_cancel_request_gets_no_response(self, idle_stream):
        assert exchange_bytes(idle_stream, struct.pack(">IIII", 16, 80877102, 1, 0)) == b""

    @pytest.mark.parametrize(
        "request_bytes, message",
        [
            (b"GET / HTTP/1.1\r\n\r\n", b"message length=1195725856 is outside"),
            (encode_startup(2 << 16), b"unsupported frontend protocol 2.0"),
            (encode_startup(replication="database"), b"only physical replication"),
            (encode_startup(user="unknown"), b"unknown"),
            (encode_startup(user="../ledger"), b"must have 1 to 63 characters"),
            (TLS_REQUEST + encode_startup(), b"followed by unencrypted data"),
            (encode_startup() + b"Q\x7f\0\0\0", b"is outside [4, 10000]"),
            (encode_startup() + encode_message(b"P"), b"unexpected or malformed message"),
            (
                encode_startup()
                + encode_message(b"Q", b"START_REPLICATION F/0\0")
                + encode_message(b"d", b"r"),
                b"invalid replication message",
            ),
        ],
        ids=lambda value: value[:24].hex(),
    )
    def test_malformed_input_gets_a_fatal_error(self, idle_stream, request_bytes, message):
        assert message in exchange_bytes(idle_stream, request_bytes).partition(b"SFATAL")[2]

    def test_incomplete_handshake_times_out_and_blocks_no_client(self, idle_stream):
        with socket.create_connection(idle_stream.witness.postgres_address) as connection:
            connection.sendall(encode_startup()[:10])
            assert idle_stream.connect_replication().execute("SHOW wal_block_size") == ["8192"]
            assert b"did not finish within 10s" in connection.makefile("rb").read()


def test_connections_per_stream_are_limited(postgres_stream):
    stream = postgres_stream.start_default()
    clients = [stream.connect_replication() for _ in range(64)]
    with pytest.raises(psycopg.OperationalError, match="the limit is 64 connections"):
        stream.connect_replication()
    stream.commit_rows(1)
    clients.pop().connection.finish()

    def try_connect():
        with contextlib.suppress(psycopg.OperationalError):
            return stream.connect_replication()

    wait_until(try_connect, "a connection is accepted")


def test_standby_with_a_temporary_slot_is_identified_by_its_application_name(postgres_stream):
    stream = postgres_stream.start_default()
    standby = stream.add_standby(
        primary_slot_name="", wal_receiver_create_temp_slot="on", cluster_name="standby"
    )
    stream.commit_rows(10)
    end_lsn = stream.wait_until_current()
    standby.wait_for_rows(10)
    wait_until(lambda: stream.get_slot("standby").slot.flush_lsn >= end_lsn, "the slot advances")


def test_standby_past_the_cap_is_told_that_its_slot_is_invalid(postgres_stream):
    stream = postgres_stream
    stream.configuration.retention_cap_bytes = 8 * SEGMENT_BYTES
    stream.start_default(["current", "lagging"])
    current, lagging = stream.add_standby("current"), stream.add_standby("lagging")
    lagging.stop_server(signal.SIGINT)
    for count in range(1, 13):
        stream.commit_rows(6000)
        current.wait_for_rows(count * 6000)
    wait_until(lambda: stream.get_slot("lagging").slot.state == native.BROKEN, "the slot breaks")
    wait_until(lambda: stream.get_status().start_lsn > stream.origin_lsn, "the log is released")
    assert stream.get_status().start_lsn % SEGMENT_BYTES == 0

    lagging.start_server()
    lagging.wait_for_log('can no longer access replication slot "lagging"')
    assert lagging.count_rows() == 0
    row = stream.connect_replication().execute("READ_REPLICATION_SLOT lagging")
    assert row == ["physical", None, None]


def test_session_ends_when_the_stream_moves_to_another_witness(postgres_stream):
    stream = postgres_stream.start_default()
    old_witness, client = stream.witness, stream.connect_replication()
    client.execute(f"START_REPLICATION {format_lsn(stream.origin_lsn)}")
    stream.commit_rows(10)
    sealed = stream.seal()
    stream.prepare_primary(stream.primary, 2)
    stream.start_term(stream.primary, stream.start_witness(), sealed, [old_witness])
    stream.call(old_witness, native.ApplyConfiguration(stream.configuration))
    with pytest.raises(psycopg.Error, match="the witness of term=2 is host-1"):
        client.receive_wal(2**64)
        client.finish_command()
    stream.commit_rows(10)


def test_each_user_opens_only_its_own_stream_over_tls(postgres_stream, tmp_path):
    hosts = (choose_host(), choose_host())
    flags = ("--directory", tmp_path / "certificates", "--host", hosts[0], "--host", hosts[1])
    identities = ("witness:host-0", "operator:test")
    output = run_program("walwitness", "certificates", "create", *flags, *identities)
    witness_flags, operator_flags = [line.split()[1:] for line in output.splitlines()]
    ca_file, certificate_file, key_file, _ = operator_flags[1::2]
    tls_context = ssl.create_default_context(cafile=ca_file)
    tls_context.load_cert_chain(certificate_file, key_file)

    with contextlib.ExitStack() as cleanup:
        first, second = postgres_stream, PostgresStream(tmp_path, "orders")
        cleanup.callback(second.destroy)
        for stream in (first, second):
            stream.tls_context = tls_context
            stream.create_primary()
        first.primary.admin.execute("CREATE ROLE ledger PASSWORD 'first-secret'")
        verifier = first.primary.query("SELECT rolpassword FROM pg_authid WHERE rolname = 'ledger'")
        users_file = tmp_path / "users"
        users_file.touch(0o600)
        users_file.write_text(f"ledger ledger {verifier}\nreader orders second-secret\n")
        witness = first.start_witness("--postgres-users", users_file, *witness_flags, hosts=hosts)
        for stream in (first, second):
            stream.attach(witness)

        def get_system_id(user, password, tls=f"sslmode=verify-full sslrootcert={ca_file}"):
            client = ReplicationClient(f"{witness.get_conninfo(user)} password={password} {tls}")
            return int(client.execute("IDENTIFY_SYSTEM")[0])

        assert get_system_id("ledger", "first-secret") == first.configuration.system_id
        assert get_system_id("reader", "second-secret") == second.configuration.system_id
        for user in ("reader", "orders"):
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                get_system_id(user, "first-secret")
        with pytest.raises(psycopg.OperationalError, match="accepts only TLS"):
            get_system_id("ledger", "first-secret", "sslmode=disable")

        first.standby_conninfo = "password=first-secret sslmode=require"
        standby = first.add_standby()
        first.commit_rows(20000)
        standby.wait_for_rows(20000)

        users_file.write_text("reader orders third-secret\n")
        wait_until(lambda: "loaded 1 PostgreSQL users" in witness.log_path.read_text(), "a reload")
        assert get_system_id("reader", "third-secret") == second.configuration.system_id
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            get_system_id("ledger", "first-secret")
        assert "-secret" not in witness.log_path.read_text()


@pytest.mark.parametrize(
    "listen_host, mode, content, message",
    [
        ("0.0.0.0", 0o600, "user ledger word", "needs TLS"),
        ("127.0.0.1", 0o644, "user ledger word", "mode must be 0640 or stricter"),
        ("127.0.0.1", 0o600, "\nuser word", "line 2: expected USER STREAM SECRET"),
    ],
)
def test_unsafe_listener_is_refused(tmp_path, listen_host, mode, content, message):
    users_file = tmp_path / "users"
    users_file.write_text(content)
    users_file.chmod(mode)
    flags = ("--postgres-listen", f"{listen_host}:0", "--postgres-users", users_file)
    with pytest.raises(CommandError, match=message):
        run_program(
            *("walwitness", "serve", "--listen", "127.0.0.1:0", "--capacity", "64MiB", *flags),
            *("--data-directory", tmp_path / "data"),
            timeout=TIMEOUT_SECONDS,
        )
