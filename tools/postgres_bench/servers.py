"""The PostgreSQL servers of the benchmark, and the means to run any server."""

import contextlib
import os
import pwd
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import psycopg

HOST = "127.0.0.1"
# delay-relay listens on the same ports here.
RELAY_HOST = "127.0.0.2"
TIMEOUT_SECONDS = 120
SEGMENT_BYTES = 16 << 20
BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release"
WALWITNESS = BUILD_DIRECTORY / "bin/walwitness"
WORKLOAD_DIRECTORY = Path(__file__).resolve().with_name("workloads")
POSTGRES_DIRECTORY = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
# PostgreSQL refuses to run as root.
ACCOUNT = pwd.getpwnam("postgres") if os.geteuid() == 0 else pwd.getpwuid(os.geteuid())
# Below the ephemeral range, so that no outgoing connection takes one.
UNUSED_PORTS = iter(range(5500, 10000))

Item = TypeVar("Item")


def run_in_parallel(function: Callable[[Item], object], items: Iterable[Item]) -> None:
    with ThreadPoolExecutor(64) as executor:
        list(executor.map(function, items))


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s until {description}")
        time.sleep(0.05)


def choose_ports(port_count: int) -> list[int]:
    ports: list[int] = []
    for port in UNUSED_PORTS:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((HOST, port))
            ports.append(port)
        if len(ports) == port_count:
            return ports
    raise OSError(f"found {len(ports)} free ports; expected {port_count}")


@contextlib.contextmanager
def create_directory(parent: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="walwitness-bench-", dir=parent) as directory:
        os.chown(directory, ACCOUNT.pw_uid, -1)
        yield Path(directory)


@contextlib.contextmanager
def run_server(*arguments: object, stop_signal: int = signal.SIGTERM, **options: Any
               ) -> Iterator[None]:
    with subprocess.Popen([str(argument) for argument in arguments], **options) as process:
        try:
            yield
        finally:
            process.send_signal(stop_signal)


def run_postgres_program(name: str, *arguments: object) -> None:
    command = [str(POSTGRES_DIRECTORY / name), *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, user=ACCOUNT.pw_uid, cwd="/")


@dataclass
class Machine:
    """The share of this machine that stands for another one."""

    directory: Path
    cpus: list[int]
    environment: dict[str, str] = field(default_factory=dict)

    def pin_command(self, *arguments: object) -> list[str]:
        return ["taskset", "--cpu-list", ",".join(map(str, self.cpus)), *map(str, arguments)]

    def run_server(self, *arguments: object, **options: Any
                   ) -> contextlib.AbstractContextManager[None]:
        return run_server(*self.pin_command(*arguments), env=os.environ | self.environment,
                          **options)


class Certificates:
    """A CA that issues each identity's certificate at its first use. Set PGSSLROOTCERT to its
    `ca_path`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.ca_path = directory / "ca.crt"

    def get_paths(self, identity: str) -> tuple[Path, Path]:
        """Returns the certificate and the key. Only the servers' account can read the key."""
        stem = self._directory / identity.replace(":", "+")
        paths = Path(f"{stem}.crt"), Path(f"{stem}.key")
        if not paths[0].exists():
            command = [str(WALWITNESS), "certificates", "create", f"--directory={self._directory}"]
            command += [f"--host={HOST}", f"--host={RELAY_HOST}", identity]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            if identity.startswith("database:"):
                os.chown(paths[1], ACCOUNT.pw_uid, -1)
        return paths

    def get_flags(self, identity: str) -> list[str]:
        certificate, key = self.get_paths(identity)
        return [f"--tls-ca={self.ca_path}", f"--tls-certificate={certificate}", f"--tls-key={key}"]


class Primary:
    def __init__(self, machine: Machine, port: int, certificates: Certificates | None = None
                 ) -> None:
        self.name = f"primary-{port}"
        self.machine = machine
        self.directory = machine.directory / self.name
        self.port = port
        # Where the synchronous standby reaches this server.
        self.replication_host = HOST
        self.standby_ports: dict[str, int] = {}
        self.conninfo = f"host={HOST} port={port} user=postgres"
        self._certificates = certificates
        self._settings = {"listen_addresses": HOST, "unix_socket_directories": "",
                          "autovacuum": "off", "log_min_messages": "panic"}
        if certificates:
            self.conninfo += " sslmode=verify-full"
            certificate, key = certificates.get_paths(f"database:{self.name}:{self.name}")
            self._settings |= {"ssl": "on", "ssl_cert_file": str(certificate),
                               "ssl_key_file": str(key)}

    @staticmethod
    def _run_postgres(machine: Machine, directory: Path, port: int
                      ) -> contextlib.AbstractContextManager[None]:
        return machine.run_server(POSTGRES_DIRECTORY / "postgres", "-D", directory, "-p", port,
                                  stop_signal=signal.SIGQUIT, user=ACCOUNT.pw_uid, cwd="/")

    def start_server(self, cleanup: contextlib.ExitStack, **settings: str) -> None:
        run_postgres_program("initdb", "--no-sync", "--auth=trust", "-Upostgres", self.directory)
        with open(self.directory / "postgresql.conf", "a") as file:
            for name, value in (self._settings | settings).items():
                print(f"{name} = '{value}'", file=file)
        cleanup.enter_context(self._run_postgres(self.machine, self.directory, self.port))
        wait_until(self._connect, f"{self.name} accepts connections")
        self.run_query("CREATE ROLE walwitness LOGIN REPLICATION")
        self.run_query((WORKLOAD_DIRECTORY / "schema.sql").read_text())

    def start_standby(self, machine: Machine, cleanup: contextlib.ExitStack) -> None:
        """Adds an asynchronous standby that streams from this server."""
        [port] = choose_ports(1)
        name = f"standby-{port}"
        conninfo = self.conninfo
        if self._certificates:
            certificate, key = self._certificates.get_paths(f"database:{self.name}:{name}")
            conninfo += f" sslcert={certificate} sslkey={key}"
        directory = machine.directory / name
        run_postgres_program("pg_basebackup", "-d", conninfo, "-D", directory, "--checkpoint=fast",
                             "--write-recovery-conf", "--no-sync")
        cleanup.enter_context(self._run_postgres(machine, directory, port))
        self.standby_ports[name] = port
        self.wait_for_replay()

    def wait_for_replay(self) -> None:
        """Returns once each asynchronous standby has replayed the log."""
        lsn = self.run_query("SELECT pg_current_wal_flush_lsn()")

        def has_replayed(port: int) -> bool:
            options = "-c walwitness.administrative=on"
            with contextlib.suppress(psycopg.OperationalError):
                with psycopg.connect(self.conninfo, port=port, options=options) as connection:
                    statement = f"SELECT WHERE pg_last_wal_replay_lsn() >= '{lsn}'"
                    return connection.execute(statement).rowcount == 1
            return False

        wait_until(lambda: all(map(has_replayed, self.standby_ports.values())),
                   f"the standbys of {self.name} replay {lsn}")

    def _connect(self) -> bool:
        options = "-c walwitness.administrative=on -c synchronous_commit=local"
        with contextlib.suppress(psycopg.OperationalError):
            self._connection = psycopg.connect(self.conninfo, autocommit=True, options=options)
            return True
        return False

    def run_query(self, statement: str) -> Any:
        """Returns the first value of the result, if there is one."""
        cursor = self._connection.execute(statement)
        row = cursor.fetchone() if cursor.description else None
        return row[0] if row else None

    def write_wal(self, byte_count: int) -> None:
        self.run_query(f"SELECT pg_logical_emit_message(true, '', repeat('x', {byte_count}))")

    def switch_segments(self, segment_count: int) -> None:
        for _ in range(segment_count):
            self.write_wal(1)
            self.run_query("SELECT pg_switch_wal()")

    def recycle_space(self) -> None:
        self.run_query("TRUNCATE payment, transfer, entry")
        self.run_query("CHECKPOINT")

    def wait_for_standby(self) -> None:
        lsn = self.run_query("SELECT pg_current_wal_flush_lsn()")
        statement = f"SELECT true FROM pg_stat_replication WHERE flush_lsn >= '{lsn}'"
        statement += " AND sync_state = 'sync'"
        wait_until(lambda: self.run_query(statement), f"{self.name} has a synchronous standby")

    def reset_settings(self) -> None:
        self.run_query("ALTER SYSTEM RESET ALL")
        self.run_query("SELECT pg_reload_conf()")
