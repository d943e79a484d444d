"""Three nodes under Patroni, configured as in docs/patroni.md, beside a lab without streams."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from etcd_gateway import EtcdGateway, encode_base64
from lab import (
    CONTROLLERS,
    PROGRAM_DIRECTORY,
    STREAM,
    TIMEOUT_SECONDS,
    CommandError,
    get_replica_states,
    wait_until,
)
from postgres_lab import PostgresLab, retry_sql
from postgres_stream import choose_address, choose_host, format_address
from standalone_postgres import MODULE_PATH, POSTGRES_DIRECTORY, SERVER_USER_ARGUMENTS
from walwitness_lab.postgres_programs import give_to_server_user

CLUSTER_PATH = "/service/ledger"
PASSWORD = "patroni-secret"
NODE_NAMES = ("db1", "db2", "db3")
DYNAMIC_CONFIGURATION = {
    "ttl": 20,
    "loop_wait": 1,
    "retry_timeout": 9,
    "maximum_lag_on_failover": 1 << 40,
    "ignore_slots": [{"type": "physical"}],
    "postgresql": {"use_slots": False, "use_pg_rewind": True},
}


class PatroniNode:
    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.host = choose_host()
        self.port = choose_address(self.host)[1]
        self.api_address = format_address(choose_address(choose_host()))
        self.data_directory = cluster.node_directory / name
        self.configuration_path = cluster.node_directory / f"{name}.yml"
        self.log_path = cluster.directory / "logs" / f"{name}.log"
        self.specification = f"{name}={self.host}:{self.port}@{cluster.zones.get(name, 'home')}"
        self.process = None

    def write_configuration(self, has_hook=True, has_tag=True):
        directory, etcd_url = self.cluster.node_directory, self.cluster.etcd_url
        address = f"{self.host}:{self.port}"
        hook = f"{directory}/walwitness {self.cluster.hook_command} {self.name} --retry-timeout 30s"
        hook = " ".join([hook, *self.cluster.get_registry_flags(self.name)])
        configuration = {
            "scope": "ledger",
            "name": self.name,
            "restapi": {"listen": self.api_address, "connect_address": self.api_address},
            "etcd3": {
                "hosts": re.sub("https?://", "", etcd_url),
                **self.cluster.get_etcd_login(self.name),
            },
            "bootstrap": {"dcs": DYNAMIC_CONFIGURATION, "initdb": [{"wal-segsize": "1"}]},
            "tags": {"replicatefrom": "walwitness"} if has_tag else {},
            "watchdog": {"mode": "off"},
            "postgresql": {
                "listen": address,
                "connect_address": address,
                "data_dir": str(self.data_directory),
                "bin_dir": str(POSTGRES_DIRECTORY),
                "pgpass": f"{directory}/{self.name}.pgpass",
                # A log host without a users file selects the stream by the user's name.
                "authentication": {
                    "superuser": {"username": "postgres"},
                    "replication": {
                        "username": self.cluster.replication_user,
                        "password": PASSWORD,
                    },
                },
                "pg_hba": [f"host {kind} all 127.0.0.0/8 trust" for kind in ("all", "replication")],
                "parameters": {
                    "unix_socket_directories": "",
                    "shared_buffers": "16MB",
                    "dynamic_shared_memory_type": "mmap",
                },
                "basebackup": {"checkpoint": "fast"},
                **({"pre_promote": hook} if has_hook else {}),
            },
        }
        self.configuration_path.write_text(json.dumps(configuration))

    def start_patroni(self):
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                ["patroni", self.configuration_path],
                stdout=log,
                stderr=log,
                cwd="/",
                env={"PATH": os.environ["PATH"], "HOME": "/nonexistent"},
                **SERVER_USER_ARGUMENTS,
            )

    def crash_postgres(self):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            lock_path = self.data_directory / "postmaster.pid"
            os.kill(int(lock_path.read_text().split()[0]), signal.SIGQUIT)
            return lock_path

    def crash_machine(self):
        if self.process:
            self.process.kill()
            self.process.wait(TIMEOUT_SECONDS)
        if lock_path := self.crash_postgres():
            wait_until(lambda: not lock_path.exists(), f"{self.name} has exited")


class PatroniCluster(PostgresLab):
    """Queries and the workload go to the Patroni nodes in `members`."""

    hook_command = f"postgres pre-promote {STREAM}"
    replication_user = STREAM
    # The zones of the members that are not in home.
    zones = {}

    def start_cluster(self, *flags):
        # Not under pytest's directory, which another account cannot enter.
        self.node_directory = Path(tempfile.mkdtemp(prefix="walwitness-patroni-"))
        give_to_server_user(self.node_directory, is_recursive=False)
        self.members = {}
        self.paused_pids = []
        self.etcd_login = {}
        self.node_tls_files = {}
        shutil.copy(PROGRAM_DIRECTORY / "walwitness", self.node_directory)
        self.module_path = shutil.copy(MODULE_PATH, self.node_directory)
        super().start_cluster("--streams=0", *flags)
        self.members = {name: PatroniNode(self, name) for name in NODE_NAMES}
        if self.tls_files:
            self.set_up_access()

    def set_up_access(self):
        """Gives each node a certificate, Patroni its own etcd user, and its replication user a
        login on the log hosts."""
        identities = [f"database:{STREAM}:{node}" for node in NODE_NAMES]
        for node, identity in zip(NODE_NAMES, identities):
            self.node_tls_files[node] = {
                name: shutil.copy(path, self.node_directory / f"{node}-{name}")
                for name, path in self.issue_certificate(identity).items()
            }
        certificates = self.directory / "certificates"
        self.run_walwitness("access", "grant", f"--directory={certificates}", *identities)
        give_to_server_user(self.node_directory, is_recursive=True)
        keys = {"key": encode_base64("/service/"), "range_end": encode_base64("/service0")}
        gateway = EtcdGateway(self, TIMEOUT_SECONDS)
        for path, request in [
            ("user/add", {"name": "patroni", "password": PASSWORD}),
            ("role/add", {"name": "patroni"}),
            ("role/grant", {"name": "patroni", "perm": {"permType": "READWRITE", **keys}}),
            ("user/grant", {"user": "patroni", "role": "patroni"}),
        ]:
            wait_until(lambda: gateway.send_request(f"auth/{path}", request), f"etcd runs {path}")
        self.etcd_login = {"protocol": "https", "username": "patroni", "password": PASSWORD}
        (self.directory / "certificates/postgres-users").write_text(
            f"{self.replication_user} {STREAM} {PASSWORD}\n"
        )

    def get_etcd_login(self, node):
        files = map(str, self.node_tls_files.get(node, {}).values())
        return dict(zip(("cacert", "cert", "key"), files)) | self.etcd_login

    def get_registry_flags(self, node):
        flags = [f"--tls-{name}={path}" for name, path in self.node_tls_files.get(node, {}).items()]
        return [f"--etcd={self.etcd_url}", *flags]

    def stop_cluster(self):
        self.resume_receivers()
        for member in self.members.values():
            member.crash_machine()
        shutil.rmtree(self.node_directory, ignore_errors=True)
        return super().stop_cluster()

    def list_database_nodes(self):
        return list(self.members)

    def get_conninfo(self, name):
        member = self.members[name]
        return f"host={member.host} port={member.port} user=postgres dbname=postgres"

    def start_members(self, has_hook=True):
        """The first node becomes the leader."""
        for name, member in self.members.items():
            member.write_configuration(has_hook)
            member.start_patroni()
            if name == NODE_NAMES[0]:
                statement = f"SELECT 1 FROM pg_roles WHERE rolname = '{self.replication_user}'"
                retry_sql(lambda: self.query(name, statement), f"{name} is initialized")
                self.wait_for_leader(name)
        statement = "SELECT 1 FROM pg_stat_replication WHERE application_name LIKE 'db_'"
        retry_sql(lambda: len(self.query(NODE_NAMES[0], statement)) == 2, "both standbys stream")
        self.query(NODE_NAMES[0], "CREATE ROLE walwitness LOGIN REPLICATION")

    def attach_stream(self, *flags):
        nodes = [member.specification for member in self.members.values()]
        flags += (f"--primary={nodes[0]}", *(f"--standby={node}" for node in nodes[1:]))
        flags += (f"--patroni={CLUSTER_PATH}", f"--module={self.module_path}")
        flags += ("--sslmode=prefer",) if self.tls_files else ()
        return self.run_walwitness("postgres", "attach", STREAM, *flags)

    def run_patronictl(self, command, *arguments):
        path = self.members[NODE_NAMES[0]].configuration_path
        result = subprocess.run(
            ["patronictl", "-c", path, command, "ledger", *arguments],
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            raise CommandError(result.stdout + result.stderr)
        return result.stdout

    def get_roles(self):
        members = json.loads(self.run_patronictl("list", "--format=json"))
        return {entry["Member"]: entry["Role"] for entry in members}

    def get_leader(self):
        return next((name for name, role in self.get_roles().items() if role == "Leader"), None)

    def rejoin_member(self, name, *extra_flags):
        flags = [f"--data-directory={self.members[name].data_directory}", *extra_flags]
        flags += [f"--bin-directory={POSTGRES_DIRECTORY}", *self.get_registry_flags(name)]
        command = [self.node_directory / "walwitness", "postgres", "rejoin", STREAM, name, *flags]
        result = subprocess.run(
            command,
            capture_output=True,
            text=True,
            cwd="/",
            env=os.environ | {"HOME": "/nonexistent"},
            **SERVER_USER_ARGUMENTS,
        )
        if result.returncode != 0:
            raise CommandError(result.stderr)

    def wait_for_leader(self, *names):
        return wait_until(
            lambda: (leader := self.get_leader()) in names and leader, f"one of {names} leads"
        )

    def wait_for_primary(self, name):
        self.wait_for_stream(
            f"{name} serves", lambda entry: (entry["primary"], entry["state"]) == (name, "serving")
        )

    def wait_for_standbys(self):
        """Waits until both standbys stream from the witness, and either could be promoted."""
        entry = self.wait_for_stream(
            "the stream is protected by two connected standbys",
            lambda entry: not entry["unprotected_reason"]
            and [replica["is_connected"] for replica in entry["replicas"]] == [True, True]
            and set(get_replica_states(entry).values()) == {"active"},
        )
        for name in get_replica_states(entry):
            retry_sql(lambda: not self.list_slots(name), f"{name} has no slot")

    def wait_for_controller_log(self, text):
        wait_until(
            lambda: any(text in self.read_log(name) for name in CONTROLLERS),
            f"a controller logs '{text}'",
        )

    def pause_receivers(self, *names):
        for name in names:
            self.paused_pids += self.query(name, "SELECT pid FROM pg_stat_wal_receiver")
            os.kill(self.paused_pids[-1], signal.SIGSTOP)

    def resume_receivers(self):
        while self.paused_pids:
            os.kill(self.paused_pids.pop(), signal.SIGCONT)
