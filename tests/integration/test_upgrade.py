"""Upgrades a cluster of the previous release under load, as docs/upgrades.md describes.

That release's lab starts every process, so this version also gets that release's flags.
scripts/build-previous-release.sh builds it.
"""

import contextlib
import json
import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from fixture_archive import call_etcd
from lab import (
    CONTROLLERS,
    PROGRAM_DIRECTORY,
    REPOSITORY_DIRECTORY,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    Lab,
    get_replica_states,
    run_program,
    wait_until,
)
from postgres_lab import PostgresLab, PostgresWorkload, retry_sql
from test_postgres_agent import wait_for_roles

PREVIOUS_RELEASE = Path(
    os.environ.get("WALWITNESS_PREVIOUS_RELEASE", REPOSITORY_DIRECTORY / "build/previous-release")
).resolve()
PACKAGE_FILES = ("bin/walwitness", "bin/walkv", "lib/walwitness.so")
LAGGING_REPLICA = WEST_NODE
BACKLOG_MEBIBYTES = 4
# Each order has a failover after each kind of process but the last.
ORDERS = [
    pytest.param(("witness", "controller", "database"), id="log_hosts_first"),
    pytest.param(("controller", "database", "witness"), id="controllers_first"),
    pytest.param(("database", "witness", "controller"), id="databases_first"),
]
AGENT_ORDERS = [
    pytest.param(("agent", "controller", "witness", "database"), id="agents_first"),
    pytest.param(("witness", "controller", "database", "agent"), id="agents_last"),
]


def get_program_version(path):
    return run_program(path, "--version").split()[-1]


def install_release(source_directory, prefix):
    """Replaces the files by rename, as dpkg does. Running processes keep the old ones."""
    for file_name in PACKAGE_FILES:
        shutil.copy(source_directory / file_name, prefix / "new-file")
        (prefix / "new-file").replace(prefix / file_name)


@pytest.fixture
def prefix():
    """An installation of the previous release that PostgreSQL's user can read."""
    assert PREVIOUS_RELEASE.is_dir(), "run scripts/build-previous-release.sh first"
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        directory = Path(name)
        directory.chmod(0o755)
        shutil.copytree(PREVIOUS_RELEASE / "lib/walwitness", directory / "lib/walwitness")
        (directory / "bin").mkdir()
        for file_name in (*PACKAGE_FILES, "bin/walwitness-lab"):
            shutil.copy(PREVIOUS_RELEASE / file_name, directory / file_name)
        yield directory


@pytest.fixture
def start_previous_lab(prefix, start_lab):
    """Lists `prefix` first, so that the labs stop before it is deleted."""

    def start(lab_type, *flags):
        def create_lab(directory):
            lab = lab_type(directory)
            lab.program_directory = prefix / "bin"
            return lab

        return start_lab(*flags, lab_type=create_lab)

    return start


class Upgrade:
    """Runs the procedure. A subclass supplies the steps that depend on the database."""

    def __init__(self, lab, workload):
        self.lab = lab
        self.workload = workload
        self.previous_version = get_program_version(lab.program_directory / "walwitness")
        self.current_version = get_program_version(PROGRAM_DIRECTORY / "walwitness")
        assert self.previous_version != self.current_version

    def run_procedure(self, order):
        self.assert_versions(self.list_nodes(*order), self.previous_version)
        self.lab.stop_nodes(LAGGING_REPLICA)
        self.write_backlog()
        self.install_package()
        # Without a drain, a log host opens the journal and backlog of the previous release.
        is_draining = order[0] != "witness"
        for index, kind in enumerate(order):
            for name in self.list_nodes(kind):
                if name != LAGGING_REPLICA:
                    self.upgrade_node(name, is_draining)
            if index == 1:
                self.lab.start_nodes(LAGGING_REPLICA)
                self.wait_for_cluster()
            if index < 2:
                self.fail_over()
        self.assert_versions(self.list_nodes(*order), self.current_version)
        self.lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])

    def list_nodes(self, *kinds):
        return [
            name
            for name, node in self.lab.nodes.items()
            if ("database" if node["stream"] else node["kind"]) in kinds
        ]

    def install_package(self):
        install_release(PROGRAM_DIRECTORY.parent, self.lab.program_directory.parent)

    def upgrade_node(self, name, is_draining):
        is_drained = is_draining and self.lab.nodes[name]["kind"] == "witness"
        if is_drained:
            self.lab.retry_walwitness("drain", name)
        if name == self.lab.get_stream()["primary"]:
            self.lab.retry_walwitness("promote", STREAM)
        self.lab.stop_nodes(name)
        self.lab.start_nodes(name)
        if is_drained:
            self.lab.retry_walwitness("drain", name, "--cancel")
        self.wait_for_cluster()
        self.assert_versions([name], self.current_version)

    def fail_over(self):
        """The old primary returns with this version, since the package is installed."""
        old_primary = self.lab.get_stream()["primary"]
        self.lab.kill_nodes(old_primary)
        entry = self.lab.wait_for_stream(
            f"a node other than {old_primary} serves",
            lambda entry: entry["primary"] != old_primary and entry["state"] == "serving",
        )
        self.workload.wait_for_commits()
        self.check_previous_status(entry["term"])
        self.lab.start_nodes(old_primary)
        self.wait_for_cluster()

    def check_previous_status(self, term):
        arguments = ("status", "--json", f"--etcd={self.lab.etcd_url}")
        arguments += tuple(f"--tls-{name}={path}" for name, path in self.lab.tls_files.items())
        previous_program = PREVIOUS_RELEASE / "bin/walwitness"
        status = json.loads(run_program(previous_program, *arguments))
        assert status["streams"][0]["term"] >= term

    def wait_for_cluster(self):
        stopped_nodes = self.lab.expected_dead_nodes

        def is_ready(entry):
            return entry["state"] == "serving" and all(
                replica["state"] == "active" and replica["is_connected"]
                for replica in entry["replicas"]
                if replica["name"] not in stopped_nodes
            )

        entry = self.lab.wait_for_stream("every running replica is active", is_ready)
        self.workload.wait_for_commits()
        self.wait_for_replicas(get_replica_states(entry).keys() - stopped_nodes)

    def assert_versions(self, names, expected_version):
        self.lab.refresh_nodes()
        for name in names:
            assert self.get_node_version(name) == expected_version, name

    def get_node_version(self, name):
        return get_program_version(f"/proc/{self.lab.nodes[name]['pid']}/exe")


class KvUpgrade(Upgrade):
    def write_backlog(self):
        self.workload.wait_for_bytes(BACKLOG_MEBIBYTES << 20)

    def wait_for_replicas(self, names):
        entry = self.lab.get_stream()
        for name in names:
            self.lab.wait_for_position(name, entry["term"], entry["commit_lsn"])


class PostgresUpgrade(Upgrade):
    def write_backlog(self):
        self.lab.write_log(BACKLOG_MEBIBYTES)
        self.workload.wait_for_commits()

    def wait_for_replicas(self, names):
        lsn = retry_sql(
            lambda: self.lab.commit_marker(self.lab.get_stream()["primary"]), "the primary commits"
        )
        for name in names:
            retry_sql(lambda: self.lab.has_replayed(name, lsn), f"{name} has replayed lsn={lsn}")

    def get_node_version(self, name):
        if not self.lab.nodes[name]["stream"]:
            return super().get_node_version(name)
        return retry_sql(
            lambda: self.lab.query(name, "SHOW walwitness.version")[0], f"{name} accepts sessions"
        )


class AgentUpgrade(PostgresUpgrade):
    """Only agents start and repair the servers."""

    def run_procedure(self, order):
        self.assert_versions(self.list_nodes(*order), self.previous_version)
        self.install_package()
        for kind in order:
            for name in self.list_nodes(kind):
                self.upgrade_node(name, is_draining=False)
            if kind != order[-1]:
                self.fail_over()
        self.assert_versions(self.list_nodes(*order), self.current_version)
        self.lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])

    def list_nodes(self, *kinds):
        agents = [f"{name}-agent" for name in self.lab.list_database_nodes()]
        return super().list_nodes(*kinds) + (agents if "agent" in kinds else [])

    def upgrade_node(self, name, is_draining):
        if name in self.lab.nodes:
            return super().upgrade_node(name, is_draining)
        node_name = name.removesuffix("-agent")
        pid = self.lab.refresh_nodes()[node_name]["agent_pid"]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), f"{name} has exited")
        self.lab.start_nodes(node_name)
        self.wait_for_cluster()
        self.assert_versions([name], self.current_version)

    def fail_over(self):
        """After a partition, the agent that was running repairs the old primary."""
        old_primary = self.lab.get_stream()["primary"]
        self.lab.run_lab("partition", old_primary)
        self.lab.wait_for_new_primary(old_primary)
        self.workload.wait_for_commits()
        self.lab.run_lab("heal")
        self.wait_for_cluster()

    def wait_for_cluster(self):
        wait_for_roles(self.lab)
        self.lab.expected_dead_nodes.clear()
        super().wait_for_cluster()

    def get_node_version(self, name):
        if name in self.lab.nodes:
            return super().get_node_version(name)
        pid = self.lab.nodes[name.removesuffix("-agent")]["agent_pid"]
        return get_program_version(f"/proc/{pid}/exe")


@pytest.mark.parametrize("order", ORDERS)
def test_upgrade_of_walkv_loses_nothing(start_previous_lab, start_workload, order):
    tls_flags = ["--tls"] if order[0] == "controller" else []
    lab = start_previous_lab(Lab, *tls_flags)
    workload = start_workload(lab, payload_bytes=20_000)
    resync_count = lab.count_resyncs(LAGGING_REPLICA)

    KvUpgrade(lab, workload).run_procedure(order)

    workload.verify_history()
    assert lab.count_resyncs(LAGGING_REPLICA) == resync_count


@pytest.mark.parametrize("order", ORDERS)
def test_upgrade_of_postgres_loses_nothing(prefix, start_previous_lab, order):
    # With session_preload_libraries, sessions of both versions share one server.
    shared_libraries = "" if order[0] == "witness" else "walwitness"
    database_flags = (
        f"--dynamic_library_path={prefix}/lib:$libdir --log_replication_commands=on "
        f"--shared_preload_libraries={shared_libraries}"
    )
    tls_flags = ["--tls"] if order[0] == "database" else []
    lab = start_previous_lab(PostgresLab, f"--database-flags={database_flags}", *tls_flags)
    workload = PostgresWorkload(lab)
    try:
        workload.wait_for_commits()
        PostgresUpgrade(lab, workload).run_procedure(order)
        workload.verify_nodes()
    finally:
        workload.stop_threads()
    assert lab.count_base_backups() == 0


@pytest.mark.parametrize("order", AGENT_ORDERS)
def test_upgrade_of_postgres_with_agents_loses_nothing(prefix, start_previous_lab, order):
    database_flags = (
        f"--dynamic_library_path={prefix}/lib:$libdir --log_replication_commands=on "
        "--shared_preload_libraries=walwitness"
    )
    lab = start_previous_lab(PostgresLab, f"--database-flags={database_flags}", "--agents", "--tls")
    workload = PostgresWorkload(lab)
    try:
        workload.wait_for_commits()
        AgentUpgrade(lab, workload).run_procedure(order)
        workload.verify_nodes()
    finally:
        workload.stop_threads()
    assert lab.count_base_backups() == 0


def test_upgrade_with_two_witnesses_loses_nothing(start_previous_lab, start_workload):
    lab = start_previous_lab(Lab, "--witnesses=2", "--log-hosts=3")
    workload = start_workload(lab, payload_bytes=20_000)
    KvUpgrade(lab, workload).run_procedure(("witness", "database", "controller"))
    workload.verify_history()


@pytest.mark.parametrize("name", [SPARE_HOST, CONTROLLERS[0]])
def test_server_exits_beside_a_leader_of_an_unsupported_release(start_lab, name):
    lab = start_lab()
    lab.stop_nodes(*CONTROLLERS, SPARE_HOST)
    record = {"controller": "old", "lease_id": 1, "feature_level": 2, "version": 1}
    call_etcd(lab, "kv/put", {"key": "/walwitness/leader", "value": json.dumps(record)})
    with contextlib.suppress(CommandError):
        lab.run_lab("start", name)
    wait_until(lambda: lab.refresh_nodes()[name]["state"] == "dead", f"{name} exits")
    assert "old runs a release before 0.3.0" in lab.read_log(name)
