"""Runs unmodified PostgreSQL as the lab's database."""

import filecmp
import json
import shlex
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from . import postgres_programs as programs
from .database import Database
from .etcd import get_client_urls
from .model import LIBRARY_DIRECTORY, NODE_HOST, PROGRAM_DIRECTORY, LabError, Node
from .processes import REDIRECT_LIBRARY, Command
from .product import get_placement_flags, run_operator_command
from .tls import get_identity, get_libpq_environment, get_tls_files
from .waiting import POLL_INTERVAL_SECONDS, wait_until_ready

MODULE_NAME = "walwitness.so"
ADMINISTRATIVE_OPTIONS = "-c walwitness.administrative=on"
SETTINGS = {
    "listen_addresses": NODE_HOST,
    "unix_socket_directories": "",
    "wal_log_hints": "on",
    "shared_buffers": "32MB",
    # A killed server would leave its POSIX segments in /dev/shm.
    "dynamic_shared_memory_type": "mmap",
    "log_line_prefix": "%m [%p] %a ",
}
TLS_SETTINGS = {"ca": "ssl_ca_file", "certificate": "ssl_cert_file", "key": "ssl_key_file"}
INITDB_FLAGS = ("--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "--encoding=UTF8")


class PostgresDatabase(Database):
    has_peer_port = False
    registers_itself = False
    needs_witness_port = True
    stop_signal = signal.SIGINT

    def adjust_options(self) -> None:
        options = self.lab.options
        options.postgres_bin = str(programs.find_bin_directory(options.postgres_bin))
        module = Path(options.postgres_module or LIBRARY_DIRECTORY.parent / MODULE_NAME)
        if not module.is_file():
            raise LabError(f"the module {module} does not exist; pass --postgres-module")
        options.postgres_module = str(module.resolve())
        if programs.get_server_user():
            options.proxy_all_links |= not programs.can_inspect_other_users()
            if not programs.is_open_to_others(self.lab.directory):
                options.database_directory = options.database_directory or "/var/tmp"

    def prepare_lab(self) -> None:
        """Copies the files that the server's user must read, and creates each stream's nodes."""
        if self.lab.options.tls:
            streams = (f"stream-{index}" for index in range(self.lab.options.streams))
            lines = (f"{stream} {stream} {self.lab.identifier}\n" for stream in streams)
            write_private_file(self.lab.postgres_users_path, "".join(lines))
        if not (nodes := self.lab.select_nodes("postgres")):
            return
        support_directory = self._get_support_directory()
        support_directory.mkdir(parents=True)
        shutil.copy(str(self.lab.options.postgres_module), support_directory / MODULE_NAME)
        shutil.copy(LIBRARY_DIRECTORY / REDIRECT_LIBRARY, support_directory)
        write_private_file(support_directory / "pgpass", f"*:*:*:*:{self.lab.identifier}\n")
        programs.give_to_server_user(support_directory.parent, is_recursive=True)
        for node in nodes:
            if node.region == "home":
                self._create_primary(node)
                primary = node
            else:
                # A standby that follows the primary directly, as before any attachment.
                shutil.copytree(primary.data_directory, node.data_directory)
                conninfo = f"host={NODE_HOST} port={primary.client_port} user=postgres"
                auto_path = Path(node.data_directory, "postgresql.auto.conf")
                auto_path.write_text(f"primary_conninfo = '{conninfo}'\n")
                Path(node.data_directory, "standby.signal").touch()

    def prepare_command(self, node: Node) -> Command:
        directory = Path(node.data_directory)
        self.release_node(node)
        programs.give_to_server_user(directory.parent, is_recursive=False)
        programs.give_to_server_user(directory, is_recursive=True)
        if self.lab.get_pid_path(node.name).exists():
            self._repair_node(node)
        elif not (directory / "PG_VERSION").exists():
            self._copy_primary(node)
        return self._build_server_command(node)

    def prepare_agent_command(self, node: Node) -> Command:
        server = self._build_server_command(node)
        start_arguments = [self._get_program("pg_ctl"), "start", "--silent", *server.arguments[1:3]]
        start_arguments.append(f"--options={shlex.join(server.arguments[3:])}")
        arguments = ["./walwitness", "postgres", "agent", f"--stream={node.stream}"]
        arguments += [f"--name={node.name}", f"--http-listen={node.http_address}"]
        arguments += [f"--start-command={shlex.join(start_arguments)}"]
        arguments += self._get_node_flags(node)
        arguments += (flag.replace("{node}", node.name) for flag in self.lab.options.agent_flags)
        environment = server.environment | {"PGUSER": "postgres"}
        return Command(arguments, environment, (), server.user, PROGRAM_DIRECTORY, node.name)

    def request_start(self, node: Node) -> None:
        """Makes the agent start a server that was shut down."""
        marker_path = Path(f"{node.data_directory}.agent")
        marker_path.touch()
        programs.give_to_server_user(marker_path, is_recursive=False)

    def _build_server_command(self, node: Node) -> Command:
        directory = node.data_directory
        # Base backups and rewinds copy the configuration files, so the node's paths are flags.
        tls_files = self._copy_tls_files(node)
        flags = ["--ssl=on"] if tls_files else []
        flags += (f"--{TLS_SETTINGS[name]}={path}" for name, path in tls_files.items())
        flags += (flag.replace("{node}", node.name) for flag in self.lab.options.database_flags)
        support_directory = self._get_support_directory()
        return Command(
            [self._get_program("postgres"), "-D", directory, f"--port={node.client_port}"]
            + [f"--cluster_name={node.name}", *flags],
            {
                "LD_LIBRARY_PATH": str(support_directory),
                "PGPASSFILE": str(support_directory / "pgpass"),
                "HOME": "/nonexistent",
                **get_libpq_environment(tls_files),
            },
            user=programs.get_server_user(),
        )

    def release_node(self, node: Node) -> None:
        programs.release_shared_memory(Path(node.data_directory))

    def create_stream(self, primary: Node, replicas: Sequence[Node], host: Node) -> None:
        for node in (primary, *replicas):
            wait_until_ready(self.lab, node, lambda: self.check_read(node))
        self._run_sql(primary, "CREATE ROLE walwitness LOGIN REPLICATION", ADMINISTRATIVE_OPTIONS)
        flags = [f"--primary={describe_node(primary)}", f"--timeout={self.lab.options.timeout}s"]
        flags += [f"--standby={describe_node(replica)}" for replica in replicas]
        flags += get_placement_flags(self.lab, replicas, host)
        if self.lab.options.tls:
            # The lab's processes have PGSSLROOTCERT, with which this mode verifies the server's
            # certificate. Unlike verify-full, it also admits a user's command without that file.
            flags.append("--sslmode=require")
        run_operator_command(self.lab, "postgres", "attach", str(primary.stream), *flags)

    def add_replica(self, node: Node) -> None:
        arguments = ("postgres", "add-standby", str(node.stream), describe_node(node))
        run_operator_command(self.lab, *arguments)

    def check_commit(self, node: Node) -> None:
        self._run_sql(node, "SELECT pg_logical_emit_message(true, 'walwitness-lab', '')")

    def check_read(self, node: Node) -> None:
        self._run_sql(node, "SELECT 1", ADMINISTRATIVE_OPTIONS)

    def rejoin_node(self, node: Node, *flags: str) -> None:
        arguments = ["postgres", "rejoin", str(node.stream), node.name, "--no-start", *flags]
        arguments += self._get_node_flags(node)
        environment = get_libpq_environment(self._copy_tls_files(node))
        # The server's user may be unable to reach the program by its absolute path.
        command = ["./walwitness", *arguments]
        programs.run_as_server_user(self.lab, command, PROGRAM_DIRECTORY, environment)

    def _get_node_flags(self, node: Node) -> list[str]:
        return [
            f"--etcd={get_client_urls(self.lab, node.region)}",
            f"--data-directory={node.data_directory}",
            f"--bin-directory={self.lab.options.postgres_bin}",
            *(f"--tls-{name}={path}" for name, path in self._copy_tls_files(node).items()),
        ]

    def _copy_tls_files(self, node: Node) -> dict[str, str]:
        """Returns copies of the node's TLS files that the server's user can read."""
        copy_paths = {}
        for name, path in get_tls_files(self.lab, get_identity(node)).items():
            copy_path = self._get_support_directory() / f"{node.name}.{name}"
            # A running server or agent may be reading the copy.
            if not copy_path.exists() or not filecmp.cmp(path, copy_path, shallow=False):
                shutil.copy(path, copy_path)
                programs.give_to_server_user(copy_path, is_recursive=False)
            copy_paths[name] = str(copy_path)
        return copy_paths

    def _get_support_directory(self) -> Path:
        first_node = self.lab.select_nodes("postgres")[0]
        return Path(first_node.data_directory).with_name("postgres-support")

    def _get_program(self, name: str) -> str:
        return f"{self.lab.options.postgres_bin}/{name}"

    def _run_program(self, name: str, *arguments: str) -> str:
        return programs.run_as_server_user(self.lab, [self._get_program(name), *arguments])

    def _run_sql(self, node: Node, statement: str, options: str = "") -> None:
        conninfo = f"{format_conninfo(node)} options='{options}'"
        self._run_program("psql", "--no-psqlrc", conninfo, f"--command={statement}")

    def _create_primary(self, node: Node) -> None:
        self._run_program("initdb", *INITDB_FLAGS, node.data_directory)
        module_path = self._get_support_directory() / MODULE_NAME
        settings = SETTINGS | {"shared_preload_libraries": f'"{module_path}"'}
        with Path(node.data_directory, "postgresql.conf").open("a") as file:
            for name, value in settings.items():
                file.write("{} = '{}'\n".format(name, value.replace("'", "''")))
        # Each node connects from its own loopback address.
        Path(node.data_directory, "pg_hba.conf").write_text(
            "host all all 127.0.0.0/8 trust\nhost replication all 127.0.0.0/8 trust\n"
        )

    def _find_primary(self, node: Node) -> Node:
        streams = json.loads(run_operator_command(self.lab, "status", "--json"))["streams"]
        for stream in streams:
            if stream["name"] == node.stream:
                return self.lab.get_node(stream["primary"])
        raise LabError(f"the registry has no stream {node.stream}")

    def _copy_primary(self, node: Node) -> None:
        source = f"--dbname={format_conninfo(self._find_primary(node))}"
        flags = ("--no-sync", "--checkpoint=fast", "--write-recovery-conf")
        self._run_program("pg_basebackup", source, *flags, f"--pgdata={node.data_directory}")

    def _repair_node(self, node: Node) -> None:
        """Rejoins a former primary or a wiped node. Any other node starts as it is."""
        directory = Path(node.data_directory)
        if (directory / "standby.signal").exists():
            return
        if (directory / "PG_VERSION").exists():
            try:
                if self._find_primary(node) == node:
                    return
            except LabError:
                return  # Without the registry or the stream, the node keeps its role.
        deadline = time.monotonic() + self.lab.options.timeout
        while self._find_primary(node) == node:
            if time.monotonic() > deadline:
                raise LabError(f"{node.name} has lost its data and is still the primary")
            time.sleep(POLL_INTERVAL_SECONDS)
        self.rejoin_node(node, "--discard-lost-commits")


def write_private_file(path: Path, text: str) -> None:
    path.touch(mode=0o600)
    path.write_text(text)


def describe_node(node: Node) -> str:
    return f"{node.name}={node.client_address}@{node.location}"


def format_conninfo(node: Node) -> str:
    return f"host={NODE_HOST} port={node.client_port} user=postgres dbname=postgres"
