"""Attaches and detaches a cluster that was set up by hand, as docs/postgresql.md describes."""

import shutil
import signal
import socket
import subprocess
import threading

import psycopg
import pytest

from lab import LOG_HOST, PROGRAM_DIRECTORY, CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_stream import WAL_SENDERS
from standalone_postgres import (
    POSTGRES_DIRECTORY,
    SERVER_USER_ARGUMENTS,
    StandalonePostgres,
    query_value,
)

STREAM = "ledger"
SLOT_QUERY = """SELECT array(SELECT slot_name::text FROM pg_replication_slots
    WHERE NOT starts_with(slot_name, 'readiness_check_') ORDER BY 1)"""


class Server(StandalonePostgres):
    def __init__(self, name):
        super().__init__()
        self.name = name
        # While this socket is bound, the kernel gives the port to no other test's connection.
        self.port_reservation = socket.socket()
        self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_reservation.bind(("127.0.0.1", 0))
        self.port = self.port_reservation.getsockname()[1]
        self.specification = f"{name}=127.0.0.1:{self.port}@home"

    def listen_on_port(self):
        with (self.data_directory / "postgresql.conf").open("a") as file:
            file.write(f"listen_addresses = '127.0.0.1'\nport = {self.port}\n")
            file.write("unix_socket_directories = ''\n")
        self.start_server()

    def connect(self, user, **options):
        self.connections.append(
            psycopg.connect(
                host="127.0.0.1",
                port=self.port,
                dbname="postgres",
                user=user,
                autocommit=True,
                **options,
            )
        )
        return self.connections[-1]

    def run_walwitness(self, *arguments):
        """Runs the command as the server's account, and returns all of its output."""
        result = subprocess.run(
            ["./walwitness", *arguments],
            cwd=PROGRAM_DIRECTORY,
            capture_output=True,
            text=True,
            **SERVER_USER_ARGUMENTS,
        )
        assert result.returncode == 0, result.stderr
        return result.stderr + result.stdout

    def get_setting(self, name):
        return query_value(self.admin, "SELECT current_setting(%s)", name)

    def count_rows(self):
        return query_value(self.admin, "SELECT count(*) FROM ledger")


class Cluster:
    """A primary with a standby that streams through a slot, beside a lab without streams."""

    def __init__(self, lab):
        self.lab = lab
        self.primary, self.standby = Server("db-1"), Server("db-2")
        self.primary.create_cluster(wal_log_hints="on")
        self.primary.listen_on_port()
        self.primary.admin.execute("CREATE ROLE walwitness LOGIN REPLICATION")
        self.primary.admin.execute("CREATE TABLE ledger (id serial)")
        flags = ("--write-recovery-conf", "--checkpoint=fast", "--create-slot", "--slot=standby")
        source = f"--dbname=host=127.0.0.1 port={self.primary.port} application_name=old"
        self.standby.run_program("pg_basebackup", *flags, source, "-D", self.standby.data_directory)
        self.standby.listen_on_port()

    def attach(self, *flags, stream=STREAM, module=None):
        nodes = ("--primary", self.primary.specification, "--standby", self.standby.specification)
        module_flag = f"--module={module or self.primary.module_path}"
        return self.lab.run_walwitness("postgres", "attach", stream, *nodes, module_flag, *flags)

    def read_settings(self):
        names = ("synchronous_standby_names", "primary_conninfo", "primary_slot_name")
        return [node.get_setting(name) for node in (self.primary, self.standby) for name in names]

    def wait_for_standby(self):
        self.primary.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
        retry_sql(
            lambda: self.standby.count_rows() == self.primary.count_rows(), "the standby is current"
        )

    def wait_for_reason(self, text):
        self.lab.wait_for_stream(
            f"status reports '{text}'", lambda entry: text in entry["unprotected_reason"], STREAM
        )


class Writer(threading.Thread):
    """Commits on one connection, and fails the test with the first error."""

    def __init__(self, server):
        super().__init__()
        self.connection = server.connect("postgres")
        self.stop_event = threading.Event()
        self.commit_count = 0

    def run(self):
        while not self.stop_event.wait(0.002):
            self.connection.execute("INSERT INTO ledger DEFAULT VALUES")
            self.commit_count += 1

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        earlier_count = self.commit_count
        try:
            wait_until(lambda: self.commit_count > earlier_count, "the writer commits")
        finally:
            self.stop_event.set()
        self.join()


@pytest.fixture
def cluster(start_lab):
    cluster = Cluster(start_lab("--streams=0", lab_type=PostgresLab))
    yield cluster
    for server in (cluster.primary, cluster.standby):
        print(server.name, server.destroy_cluster()[-1500:])
        server.port_reservation.close()


@pytest.mark.parametrize("synchronous_names", ["", "old"])
def test_attach_and_detach_fail_no_transaction(cluster, synchronous_names):
    primary, standby = cluster.primary, cluster.standby
    primary.alter_system("synchronous_standby_names", synchronous_names)
    with Writer(primary) as writer:
        assert "reconnect those clients" in cluster.attach()
    writer.connection.close()
    cluster.lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"], STREAM)
    assert query_value(primary.admin, SLOT_QUERY) == ["walwitness_1", "walwitness_retention"]
    senders = primary.admin.execute(f"SELECT application_name, sync_state FROM {WAL_SENDERS}")
    assert senders.fetchall() == [("walwitness_1", "sync")]
    cluster.wait_for_standby()
    assert "is protected" in cluster.attach(), "a second run changes nothing"

    with Writer(primary):
        cluster.lab.run_walwitness("stream", "delete", STREAM)
    cluster.wait_for_standby()
    for server in (primary, standby):
        assert query_value(server.admin, SLOT_QUERY) == []
        assert server.get_setting("synchronous_standby_names") == ""
    assert "is protected" in cluster.attach(stream="renamed")


def test_failover_and_rejoin_of_an_attached_cluster(cluster):
    primary, standby = cluster.primary, cluster.standby
    primary.alter_system("work_mem", "7MB")
    cluster.attach()
    with Writer(primary) as writer:
        pass
    primary.stop_server(signal.SIGQUIT)
    cluster.lab.wait_for_stream(
        "the standby serves",
        lambda entry: (entry["primary"], entry["state"]) == (standby.name, "serving"),
        STREAM,
    )
    assert standby.count_rows() == writer.commit_count
    flags = (f"--data-directory={primary.data_directory}/", f"--bin-directory={POSTGRES_DIRECTORY}")
    output = primary.run_walwitness(
        "postgres", "rejoin", STREAM, primary.name, f"--etcd={cluster.lab.etcd_url}", *flags
    )
    try:
        assert "pg_rewind" in output and "base backup" not in output
        primary.admin = primary.connect("postgres")
        assert primary.get_setting("work_mem") == "7MB", "the node keeps its own settings"
        cluster.primary, cluster.standby = standby, primary
        cluster.wait_for_standby()
        assert cluster.lab.get_stream(STREAM)["is_protected"]
    finally:
        primary.run_program("pg_ctl", "stop", "-m", "immediate", "-D", primary.data_directory)


def test_rejoin_with_configuration_outside_the_data_directory(cluster):
    primary = cluster.primary
    cluster.attach()
    cluster.wait_for_standby()
    primary.stop_server(signal.SIGQUIT)
    cluster.lab.wait_for_stream(
        "the standby is promoted", lambda entry: entry["primary"] != primary.name, STREAM
    )
    config_file = primary.directory / "postgresql.conf"
    (primary.data_directory / "postgresql.conf").rename(config_file)
    for name in ("pg_hba.conf", "pg_ident.conf"):
        (primary.data_directory / name).rename(primary.directory / name)
    with config_file.open("a") as file:
        file.write(f"data_directory = '{primary.data_directory}'\n")
    command = ["postgres", "rejoin", STREAM, primary.name, f"--etcd={cluster.lab.etcd_url}"]
    command += [f"--data-directory={primary.data_directory}", "--no-start"]
    with pytest.raises(AssertionError, match="Pass --bin-directory"):
        primary.run_walwitness(*command, f"--bin-directory={primary.directory}")
    command.append(f"--bin-directory={POSTGRES_DIRECTORY}")
    with pytest.raises(AssertionError, match="has no postgresql.conf; pass --config-file"):
        primary.run_walwitness(*command)
    output = primary.run_walwitness(*command, f"--config-file={config_file}")
    assert "pg_rewind" in output and "base backup" not in output


def test_attach_does_not_weaken_the_sslmode_of_a_standby_by_default(cluster):
    conninfo = f"host=127.0.0.1 port={cluster.primary.port} sslmode=verify-full"
    cluster.standby.alter_system("primary_conninfo", conninfo)
    with pytest.raises(CommandError, match="db-2: its primary_conninfo has sslmode=verify-full"):
        cluster.attach()
    with pytest.raises(CommandError, match="(?s)db-2: .* SSL was required.*problem_count=1;"):
        cluster.attach("--check", "--sslmode=prefer")


def test_check_finds_an_unknown_zone_and_a_host_without_a_listener(start_lab, cluster):
    nodes = (f"--primary={cluster.primary.specification.replace('@home', '@hoem')}",)
    nodes += (f"--standby={cluster.standby.specification}", "--no-module", "--check")
    with pytest.raises(CommandError, match="db-1: no log host is in its zone hoem"):
        cluster.lab.run_walwitness("postgres", "attach", STREAM, *nodes)
    with pytest.raises(CommandError, match="db-2: log host .* start it with --postgres-listen"):
        start_lab("--streams=0").run_walwitness("postgres", "attach", STREAM, *nodes)


def test_add_standby_does_not_weaken_the_sslmode_of_a_standby(cluster):
    cluster.attach()
    cluster.lab.run_walwitness("replica", "remove", STREAM, "db-2", "--force")
    conninfo = f"host=127.0.0.1 port={cluster.primary.port} sslmode=verify-full"
    cluster.standby.alter_system("primary_conninfo", conninfo)
    command = ("postgres", "add-standby", STREAM, f"--module={cluster.primary.module_path}")
    with pytest.raises(CommandError, match="db-2: its primary_conninfo has sslmode=verify-full"):
        cluster.lab.run_walwitness(*command, cluster.standby.specification)
    assert cluster.standby.get_setting("primary_conninfo") == conninfo


def test_repeated_attach_refuses_other_settings(cluster):
    cluster.attach()
    assert cluster.lab.get_stream(STREAM)["require_replica"]
    with pytest.raises(CommandError, match="has sslmode='prefer', not 'disable'"):
        cluster.attach("--sslmode=disable")
    assert "is protected" in cluster.attach("--sslmode=prefer")


def test_libpq_environment_selects_no_other_server(cluster, monkeypatch):
    monkeypatch.setenv("PGTARGETSESSIONATTRS", "read-write")
    assert "every check passed" in cluster.attach("--check")
    monkeypatch.setenv("PGHOSTADDR", "127.0.0.1")
    with pytest.raises(CommandError, match="unset PGHOSTADDR"):
        cluster.attach("--check")


def test_libpq_service_selects_no_other_server(cluster, monkeypatch, tmp_path):
    service_file = tmp_path / "pg_service.conf"
    service_file.write_text("[timeout]\nconnect_timeout=9\n[address]\nhostaddr=127.0.0.1\n")
    monkeypatch.setenv("PGSERVICEFILE", str(service_file))
    monkeypatch.setenv("PGSERVICE", "timeout")
    assert "every check passed" in cluster.attach("--check")
    monkeypatch.setenv("PGSERVICE", "address")
    with pytest.raises(CommandError, match="PGSERVICE with hostaddr"):
        cluster.attach("--check")


def test_rejoin_leaves_a_server_whose_state_is_unknown(cluster):
    standby = cluster.standby
    cluster.attach()
    bin_directory = standby.directory / "version=current"
    bin_directory.mkdir()
    for name in ("pg_controldata", "pg_basebackup", "postgres"):
        (bin_directory / name).symlink_to(POSTGRES_DIRECTORY / name)
    command = ["postgres", "rejoin", STREAM, standby.name, f"--etcd={cluster.lab.etcd_url}"]
    command += [f"--data-directory={standby.data_directory}", f"--bin-directory={bin_directory}"]
    with pytest.raises(AssertionError, match="cannot run .*pg_ctl"):
        standby.run_walwitness(*command, "--base-backup", "--no-start")
    assert (standby.data_directory / "postmaster.pid").exists()
    cluster.wait_for_standby()


def test_attach_warns_of_a_log_host_in_another_zone(cluster):
    primary = cluster.primary
    output = primary.run_walwitness(
        *("postgres", "attach", STREAM, f"--etcd={cluster.lab.etcd_url}", "--no-module"),
        f"--primary={primary.specification.replace('@home', '@unknown')}",
        f"--standby={cluster.standby.specification}",
    )
    assert "warning: db-1 is in zone unknown, but its log host" in output


def test_stream_without_the_module_is_unprotected_but_fails_over(cluster):
    nodes = ("--primary", cluster.primary.specification, "--standby", cluster.standby.specification)
    output = cluster.lab.run_walwitness("postgres", "attach", STREAM, "--no-module", *nodes)
    assert "unprotected: on the primary, a canceled commit succeeds" in output
    cluster.primary.stop_server(signal.SIGQUIT)
    cluster.lab.wait_for_stream(
        "the standby is promoted", lambda entry: entry["primary"] == cluster.standby.name, STREAM
    )


def test_attach_lists_every_problem_and_changes_nothing(cluster):
    primary, standby = cluster.primary, cluster.standby
    primary.alter_system("fsync", "off")
    primary.admin.execute("ALTER ROLE walwitness NOREPLICATION")
    primary.admin.execute("ALTER DATABASE template1 SET synchronous_commit = local")
    primary.admin.execute("ALTER ROLE walwitness SET session_preload_libraries = auto_explain")
    standby.alter_system("restore_command", "false secret")
    standby.alter_system("recovery_min_apply_delay", "1ms")
    settings = cluster.read_settings()
    with pytest.raises(CommandError) as refusal:
        cluster.attach(module="/nonexistent'); SELECT ('")
    for expected_text in (
        "db-1: fsync is 'off'",
        "db-1: the witness cannot log in; run ALTER ROLE walwitness LOGIN REPLICATION",
        "override synchronous_commit",
        "overrides session_preload_libraries",
        "db-2: restore_command is set",
        "ALTER SYSTEM SET recovery_min_apply_delay = '0'",
        "could not access file \"/nonexistent'); SELECT ('\"",
    ):
        assert expected_text in str(refusal.value)
    assert "secret" not in str(refusal.value)
    assert cluster.read_settings() == settings
    assert query_value(primary.admin, SLOT_QUERY) == ["standby"]


def test_attach_refuses_wrong_nodes(cluster):
    primary, standby = cluster.primary.specification, cluster.standby.specification
    alias = standby.replace("db-2", "db-3")
    for flags, message in (
        (("--primary", standby, "--standby", primary), "db-2: it is a standby"),
        (("--primary", primary, "--standby", standby, "--standby", alias), "the same server"),
        (("--primary", primary, "--standby", standby.replace("db-2", "DB.1")), "slot name"),
        (("--primary", primary, "--standby", standby.replace("db-2", LOG_HOST)), "a log host"),
        (("--primary", primary), "--no-require-replica"),
        (("--primary", "db-1"), "NAME=HOST:PORT"),
        (("--primary", primary.replace("=", "=127.0.0.1,"), "--standby", standby), "one host"),
        (("--primary", primary, "--standby", standby, "--admin-user=walwitness"), "superuser"),
    ):
        with pytest.raises(CommandError, match=message):
            cluster.lab.run_walwitness("postgres", "attach", STREAM, "--no-module", *flags)
    assert "every check passed" in cluster.attach("--check")
    assert query_value(cluster.primary.admin, SLOT_QUERY) == ["standby"]
    cluster.attach()
    with pytest.raises(CommandError, match="belongs to stream ledger"):
        cluster.attach(stream="second")


def test_add_standby_refuses_a_second_name_for_a_standby(cluster):
    cluster.attach()
    command = ("postgres", "add-standby", STREAM, f"--module={cluster.primary.module_path}")
    specification = cluster.standby.specification
    with pytest.raises(CommandError, match="db-3: its address leads to the same server"):
        cluster.lab.run_walwitness(*command, specification.replace("db-2", "db-3"))
    assert "replicas=db-2\n" in cluster.lab.run_walwitness(*command, specification)

    standby = cluster.standby
    standby.stop_server(signal.SIGINT)
    moved = Server("db-3")
    standby.port = moved.port
    standby.listen_on_port()
    with pytest.raises(CommandError, match="db-3: it streams as db-2, which is unreachable"):
        cluster.lab.run_walwitness(*command, moved.specification)
    shutil.rmtree(moved.directory)


@pytest.mark.parametrize("refused_party", ["witness", "standby"])
def test_failed_attach_is_undone_and_blocks_no_commit(cluster, refused_party):
    primary = cluster.primary
    if refused_party == "witness":
        path = primary.data_directory / "pg_hba.conf"
        path.write_text("host replication walwitness all reject\n" + path.read_text())
        primary.admin.execute("SELECT pg_reload_conf()")
        flags, message = ("--timeout=5s",), "has not caught up.*pg_hba.conf rejects replication"
    else:
        flags, message = ("--timeout=5s", "--standby-user=unknown"), "does not stream"
    settings = cluster.read_settings()
    with Writer(primary), pytest.raises(CommandError, match=message):
        cluster.attach(*flags)
    cluster.wait_for_standby()
    assert cluster.read_settings() == settings
    assert query_value(primary.admin, SLOT_QUERY) == ["standby"]


def test_commits_continue_while_a_synchronous_standby_cannot_reach_the_witness(cluster):
    primary, standby = cluster.primary, cluster.standby
    primary.alter_system("synchronous_standby_names", "*")
    flags = ("--timeout=1h", "--standby-user=unknown", f"--module={primary.module_path}")
    flags += ("--primary", primary.specification, "--standby", standby.specification)
    command = [PROGRAM_DIRECTORY / "walwitness", "postgres", "attach", STREAM, *flags]
    with subprocess.Popen([*command, f"--etcd={cluster.lab.etcd_url}"]) as process:
        try:
            query = "SELECT array_agg(application_name) FROM pg_stat_replication"
            wait_until(
                lambda: query_value(primary.admin, query) == ["walwitness_1"],
                "the standby has left the primary",
            )
            with Writer(primary):
                pass
        finally:
            process.kill()


def test_checks_keep_running_and_show_in_status(cluster):
    cluster.attach()
    for server, name, bad_value, good_value in (
        (cluster.primary, "synchronous_commit", "local", "on"),
        (cluster.standby, "restore_command", "false", ""),
        (cluster.standby, "synchronous_standby_names", "", "walwitness_1"),
    ):
        server.alter_system(name, bad_value)
        cluster.wait_for_reason(name)
        server.alter_system(name, good_value)
        cluster.lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"], STREAM)


def test_standby_without_the_witness_name_is_not_promoted(cluster):
    cluster.attach()
    cluster.standby.alter_system("synchronous_standby_names", "")
    with pytest.raises(CommandError, match="names no witness"):
        cluster.lab.run_walwitness("promote", STREAM, "--retry-timeout=0")
    cluster.wait_for_standby()


def require_synchronized_slots(request, server):
    if int(server.get_setting("server_version_num")) < 170000:
        pytest.skip("synchronized_standby_slots needs PostgreSQL 17")
    try:
        server.admin.execute("ALTER SYSTEM SET synchronized_standby_slots = 'absent'")
    except psycopg.errors.InvalidParameterValue:
        reason = "this release lists no slot that does not exist yet"
        request.applymarker(pytest.mark.xfail(reason=reason, raises=(CommandError, psycopg.Error)))
    server.admin.execute("ALTER SYSTEM RESET synchronized_standby_slots")


def test_attach_and_detach_keep_failover_slots_decoding(request, cluster):
    primary = cluster.primary
    require_synchronized_slots(request, primary)
    primary.alter_system("wal_level", "logical")
    primary.alter_system("synchronized_standby_slots", "standby")
    primary.stop_server(signal.SIGINT)
    primary.start_server()
    primary.admin.execute(
        "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding', failover => true)"
    )

    def count_decoded_rows():
        client = primary.connect("postgres", options="-c statement_timeout=30s")
        client.execute("INSERT INTO ledger DEFAULT VALUES")
        changes = "pg_logical_slot_get_changes('consumer', NULL, NULL)"
        return query_value(client, f"SELECT count(*) FROM {changes} WHERE data ~ 'INSERT'")

    assert "add walwitness to shared_preload_libraries and restart" in cluster.attach()
    assert primary.get_setting("synchronized_standby_slots") == "walwitness_confirmed"
    assert count_decoded_rows() == 1
    cluster.lab.run_walwitness("stream", "delete", STREAM)
    assert count_decoded_rows() == 1


def test_synchronized_slots_of_a_standby_do_not_prevent_attach(cluster):
    standby = cluster.standby
    if int(standby.get_setting("server_version_num")) < 170000:
        pytest.skip("synchronized_standby_slots needs PostgreSQL 17")
    with (standby.data_directory / "postgresql.conf").open("a") as file:
        file.write("synchronized_standby_slots = 'standby'\n")
    standby.stop_server(signal.SIGINT)
    standby.start_server()
    cluster.attach()
    cluster.wait_for_standby()
    assert standby.get_setting("primary_slot_name") != "standby"


def test_attach_replaces_the_synchronized_slots_of_a_standby(request, cluster):
    primary, standby = cluster.primary, cluster.standby
    require_synchronized_slots(request, primary)
    primary.admin.execute("SELECT pg_create_physical_replication_slot('external', true)")
    standby.alter_system("synchronized_standby_slots", "standby, db_1, external")
    cluster.attach()
    assert standby.get_setting("synchronized_standby_slots") == "external, walwitness_confirmed"
    assert primary.get_setting("synchronized_standby_slots") == ""


def test_check_finds_a_missing_user_and_root_certificate(start_lab, cluster):
    lab = start_lab("--streams=0", "--tls", lab_type=PostgresLab)
    nodes = ("--primary", cluster.primary.specification, "--standby", cluster.standby.specification)
    command = ("postgres", "attach", STREAM, *nodes, "--no-module", "--check", "--sslmode=prefer")
    conninfo = f"host=127.0.0.1 port={cluster.primary.port} passfile=pgpass"
    cluster.standby.alter_system("primary_conninfo", conninfo)
    password_path = cluster.standby.data_directory / "pgpass"
    password_path.write_text(f"*:*:*:{STREAM}:secret\n")
    password_path.chmod(0o600)
    shutil.chown(password_path, cluster.standby.data_directory.owner())
    with pytest.raises(CommandError, match="db-2: .*authentication failed.*--postgres-users"):
        lab.run_walwitness(*command)
    [users_path] = lab.directory.glob("**/postgres-users*")
    users_path.write_text(f"{STREAM} {STREAM} secret\n")
    lab.retry_walwitness(*command)
    cluster.standby.alter_system("primary_conninfo", f"{conninfo} sslmode=verify-ca")
    with pytest.raises(CommandError, match="db-2: .*root certificate file .* does not exist"):
        lab.run_walwitness(*command)
