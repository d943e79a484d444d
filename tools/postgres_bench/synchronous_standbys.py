"""Each kind of synchronous standby of the benchmark's primaries."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from servers import (
    BUILD_DIRECTORY,
    HOST,
    POSTGRES_DIRECTORY,
    WALWITNESS,
    Certificates,
    Machine,
    Primary,
    choose_ports,
    create_directory,
    run_in_parallel,
    run_server,
    wait_until,
)

LOG_HOST_NAME = "witness"


@contextlib.contextmanager
def use_pg_receivewal(primaries: list[Primary], machine: Machine) -> Iterator[list[Path]]:
    """Yields the directories of the received WAL."""
    with contextlib.ExitStack() as cleanup:
        directories = [cleanup.enter_context(create_directory(machine.directory))
                       for _ in primaries]
        for primary, directory in zip(primaries, directories):
            conninfo = f"{primary.conninfo} host={primary.replication_host}"
            flags = ("--synchronous", "--no-loop", "-d", conninfo, "-D", directory)
            cleanup.enter_context(machine.run_server(POSTGRES_DIRECTORY / "pg_receivewal", *flags))
            cleanup.callback(primary.reset_settings)
            primary.run_query("ALTER SYSTEM SET synchronous_standby_names = pg_receivewal")
            primary.run_query("SELECT pg_reload_conf()")
        run_in_parallel(Primary.wait_for_standby, primaries)
        yield directories


class Deployment:
    """etcd and one log host. Only the journal is on the disk under test."""

    def __init__(self, directory: Path, cleanup: contextlib.ExitStack,
                 certificates: Certificates | None = None) -> None:
        self._directory = directory
        self._cleanup = cleanup
        self._certificates = certificates
        self._module_path = shutil.copy(BUILD_DIRECTORY / "lib/walwitness.so", directory)
        client_url, peer_url = (f"http://{HOST}:{port}" for port in choose_ports(2))
        self._etcd_url = client_url
        flags = [f"--data-dir={directory}/etcd", f"--listen-peer-urls={peer_url}"]
        flags += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        cleanup.enter_context(run_server("etcd", *flags, stderr=subprocess.DEVNULL))

    def _get_flags(self, identity: str) -> list[str]:
        flags = [f"--etcd={self._etcd_url}"]
        if self._certificates:
            # etcd is not on the path of a commit, and has no access control here.
            flags += ["--insecure", *self._certificates.get_flags(identity)]
        return flags

    def _run_command(self, *arguments: str, check: bool = True) -> str:
        command = [str(WALWITNESS), *arguments, *self._get_flags("operator:admin")]
        result = subprocess.run(command, capture_output=True, text=True)
        if check and result.returncode != 0:
            raise RuntimeError(f"walwitness {' '.join(arguments)}: {result.stderr}")
        return result.stdout

    def start_log_host(self, machine: Machine, flags: list[str]) -> None:
        native_port, postgres_port = choose_ports(2)
        data_directory = self._cleanup.enter_context(create_directory(machine.directory))
        flags = flags + [f"--name={LOG_HOST_NAME}", "--log-level=error"]
        flags += self._get_flags(f"witness:{LOG_HOST_NAME}")
        flags += [f"--listen={HOST}:{native_port}", f"--postgres-listen={HOST}:{postgres_port}"]
        flags += [f"--data-directory={data_directory}", f"--runtime-directory={self._directory}"]
        self._cleanup.enter_context(machine.run_server(WALWITNESS, "serve", *flags))
        wait_until(lambda: LOG_HOST_NAME in self._run_command("status", check=False),
                   "the log host registers")

    def attach_primary(self, primary: Primary, has_parallel_flush: bool = False) -> None:
        flags = [f"--primary={primary.name}={primary.replication_host}:{primary.port}"]
        flags += [f"--standby={name}={HOST}:{port}" for name, port in primary.standby_ports.items()]
        flags += [] if primary.standby_ports else ["--no-require-replica"]
        flags += [f"--log-host={LOG_HOST_NAME}", f"--module={self._module_path}"]
        flags += ["--parallel-flush"] if has_parallel_flush else []
        self._run_command("postgres", "attach", primary.name, *flags)
        primary.wait_for_standby()
