"""The primaries of the benchmark, and each kind of synchronous standby for them."""

import contextlib
import os
import pwd
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import psycopg

HOST = "127.0.0.1"
TIMEOUT_SECONDS = 120
SEGMENT_BYTES = 16 << 20
RECYCLED_SEGMENT_COUNT = 5
BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release"
WALWITNESS = BUILD_DIRECTORY / "bin/walwitness"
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


class Primary:
    def __init__(self, directory: Path, port: int) -> None:
        self.name = f"primary-{port}"
        self.directory = directory / self.name
        self.port = port
        self.conninfo = f"host={HOST} port={port} user=postgres"

    def start_server(self, cleanup: contextlib.ExitStack) -> None:
        account: dict[str, Any] = {"user": ACCOUNT.pw_uid, "cwd": "/"}
        flags = ["--no-sync", "--auth=trust", "--username=postgres", str(self.directory)]
        initdb = str(POSTGRES_DIRECTORY / "initdb")
        subprocess.run([initdb, *flags], check=True, stdout=subprocess.DEVNULL, **account)
        flags = ["-D", str(self.directory), f"--port={self.port}", f"--listen_addresses={HOST}"]
        flags += ["--unix_socket_directories=", "--autovacuum=off", "--log_min_messages=panic"]
        postgres = POSTGRES_DIRECTORY / "postgres"
        cleanup.enter_context(run_server(postgres, *flags, stop_signal=signal.SIGQUIT, **account))
        wait_until(self._connect, f"{self.name} accepts connections")
        self.run_query("CREATE ROLE walwitness LOGIN REPLICATION")
        self.run_query("CREATE TABLE payment (note text)")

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
        self.run_query("TRUNCATE payment")
        self.run_query("CHECKPOINT")

    def wait_for_standby(self) -> None:
        lsn = self.run_query("SELECT pg_current_wal_flush_lsn()")
        statement = f"SELECT true FROM pg_stat_replication WHERE flush_lsn >= '{lsn}'"
        statement += " AND sync_state = 'sync'"
        wait_until(lambda: self.run_query(statement), f"{self.name} has a synchronous standby")

    def reset_settings(self) -> None:
        self.run_query("ALTER SYSTEM RESET ALL")
        self.run_query("SELECT pg_reload_conf()")


@dataclass
class StandbyResources:
    """What either kind of standby runs on."""

    directory: Path
    cpus: list[int]

    def run_server(self, *arguments: object) -> contextlib.AbstractContextManager[None]:
        return run_server("taskset", "--cpu-list", ",".join(map(str, self.cpus)), *arguments)


@contextlib.contextmanager
def use_pg_receivewal(primaries: list[Primary], resources: StandbyResources) -> Iterator[None]:
    with contextlib.ExitStack() as cleanup:
        for primary in primaries:
            directory = cleanup.enter_context(create_directory(resources.directory))
            flags = ("--synchronous", "--no-loop", "-d", primary.conninfo, "-D", directory)
            program = POSTGRES_DIRECTORY / "pg_receivewal"
            cleanup.enter_context(resources.run_server(program, *flags))
            cleanup.callback(primary.reset_settings)
            primary.run_query("ALTER SYSTEM SET synchronous_standby_names = pg_receivewal")
            primary.run_query("SELECT pg_reload_conf()")
        run_in_parallel(Primary.wait_for_standby, primaries)
        yield


class Deployment:
    """etcd and log hosts. Only the journals are on the disk under test."""

    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self._directory = directory
        self._cleanup = cleanup
        self._module_path = shutil.copy(BUILD_DIRECTORY / "lib/walwitness.so", directory)
        client_url, peer_url = (f"http://{HOST}:{port}" for port in choose_ports(2))
        self._etcd_flag = f"--etcd={client_url}"
        flags = [f"--data-dir={directory}/etcd", f"--listen-peer-urls={peer_url}"]
        flags += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        cleanup.enter_context(run_server("etcd", *flags, stderr=subprocess.DEVNULL))

    def _run_command(self, *arguments: str, check: bool = True) -> str:
        command = [str(WALWITNESS), *arguments, self._etcd_flag]
        result = subprocess.run(command, capture_output=True, text=True)
        if check and result.returncode != 0:
            raise RuntimeError(f"walwitness {' '.join(arguments)}: {result.stderr}")
        return result.stdout

    def start_log_host(self, name: str, resources: StandbyResources, flags: list[str]) -> None:
        native_port, postgres_port = choose_ports(2)
        data_directory = self._cleanup.enter_context(create_directory(resources.directory))
        flags = flags + [f"--name={name}", self._etcd_flag, "--log-level=error"]
        flags += [f"--listen={HOST}:{native_port}", f"--postgres-listen={HOST}:{postgres_port}"]
        flags += [f"--data-directory={data_directory}", f"--runtime-directory={self._directory}"]
        self._cleanup.enter_context(resources.run_server(WALWITNESS, "serve", *flags))
        wait_until(lambda: name in self._run_command("status", check=False), f"{name} registers")

    @contextlib.contextmanager
    def use_log_host(self, primaries: list[Primary], host_name: str) -> Iterator[None]:
        def attach_primary(primary: Primary) -> None:
            flags = [f"--primary={primary.name}={HOST}:{primary.port}", "--no-require-replica"]
            flags += [f"--log-host={host_name}", f"--module={self._module_path}"]
            self._run_command("postgres", "attach", primary.name, *flags)
            primary.wait_for_standby()

        def detach_primary(primary: Primary) -> None:
            self._run_command("stream", "delete", primary.name)
            primary.reset_settings()

        run_in_parallel(attach_primary, primaries)
        yield
        run_in_parallel(detach_primary, primaries)
