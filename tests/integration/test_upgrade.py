"""Upgrades a cluster of an earlier release under load, as docs/deployment.md describes.

That release's lab starts every process, so this version also gets that release's flags.
scripts/build-previous-release.sh builds the releases.
"""

import json
import os
import shutil
import tempfile
import time
from pathlib import Path

import pytest
from lab import (
    CONTROLLERS,
    HOME_NODE,
    LOG_HOST,
    PROGRAM_DIRECTORY,
    REPOSITORY_DIRECTORY,
    STREAM,
    WEST_NODE,
    CommandError,
    Lab,
    get_replica_states,
    run_program,
    wait_until,
)
from postgres_lab import PostgresLab, PostgresWorkload, retry_sql

PREVIOUS_RELEASE = Path(
    os.environ.get("WALWITNESS_PREVIOUS_RELEASE", REPOSITORY_DIRECTORY / "build/previous-release")
).resolve()
RELEASE_DIRECTORIES = {"0.1.0": PREVIOUS_RELEASE, "0.2.0": PREVIOUS_RELEASE / "0.2.0"}
PACKAGE_FILES = ("bin/walwitness", "bin/walkv", "lib/walwitness.so")
LAGGING_REPLICA = WEST_NODE
BACKLOG_MEBIBYTES = 4
# Each order has a failover after its first and after its second kind of process.
ORDERS = [
    pytest.param(("witness", "controller", "database"), id="log_hosts_first"),
    pytest.param(("controller", "database", "witness"), id="controllers_first"),
    pytest.param(("database", "witness", "controller"), id="databases_first"),
]


def get_program_version(path):
    return run_program(path, "--version").split()[-1]


@pytest.fixture
def release():
    return "0.1.0"


@pytest.fixture
def prefix(release):
    """An installation of `release` that PostgreSQL's user can read."""
    release_directory = RELEASE_DIRECTORIES[release]
    assert release_directory.is_dir(), "run scripts/build-previous-release.sh first"
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        directory = Path(name)
        directory.chmod(0o755)
        shutil.copytree(release_directory / "lib/walwitness", directory / "lib/walwitness")
        (directory / "bin").mkdir()
        for file_name in (*PACKAGE_FILES, "bin/walwitness-lab"):
            shutil.copy(release_directory / file_name, directory / file_name)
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
        """Replaces the files by rename, as dpkg does. Running processes keep the old ones."""
        prefix = self.lab.program_directory.parent
        for file_name in PACKAGE_FILES:
            shutil.copy(PROGRAM_DIRECTORY.parent / file_name, prefix / "new-file")
            (prefix / "new-file").replace(prefix / file_name)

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
        arguments = ("status", "--json", f"--etcd={self.lab.etcd_url}")
        arguments += tuple(f"--tls-{name}={path}" for name, path in self.lab.tls_files.items())
        previous_program = RELEASE_DIRECTORIES[self.previous_version] / "bin/walwitness"
        status = json.loads(run_program(previous_program, *arguments))
        assert status["streams"][0]["term"] >= entry["term"]
        self.lab.start_nodes(old_primary)
        self.wait_for_cluster()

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


@pytest.mark.parametrize("release", RELEASE_DIRECTORIES)
@pytest.mark.parametrize("order", ORDERS)
def test_upgrade_of_walkv_loses_nothing(start_previous_lab, start_workload, order):
    tls_flags = ["--tls"] if order[0] == "controller" else []
    lab = start_previous_lab(Lab, *tls_flags)
    workload = start_workload(lab, payload_bytes=20_000)
    resync_count = lab.count_resyncs(LAGGING_REPLICA)

    KvUpgrade(lab, workload).run_procedure(order)

    workload.verify_history()
    assert lab.count_resyncs(LAGGING_REPLICA) == resync_count


@pytest.mark.parametrize("release", RELEASE_DIRECTORIES)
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


@pytest.mark.parametrize("release", ["0.2.0"])
def test_upgrade_with_two_witnesses_loses_nothing(start_previous_lab, start_workload):
    lab = start_previous_lab(Lab, "--witnesses=2", "--log-hosts=3")
    workload = start_workload(lab, payload_bytes=20_000)
    KvUpgrade(lab, workload).run_procedure(("witness", "database", "controller"))
    workload.verify_history()


def test_previous_replica_applies_a_transaction_with_client_commands(start_previous_lab):
    lab = start_previous_lab(Lab)
    KvUpgrade(lab, workload=None).install_package()
    with lab.pause_nodes(*CONTROLLERS):
        lab.stop_nodes(HOME_NODE)
        lab.start_nodes(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", HOME_NODE)

    def commit_transaction():
        return lab.create_client(HOME_NODE).pipeline().client_setname("a").set("key", 1).execute()

    assert wait_until(commit_transaction, "the primary commits") == [True, True]
    replica = lab.create_client(WEST_NODE, readonly=True)
    wait_until(lambda: replica.get("key") == b"1", "the replica applies the transaction")


def test_second_witness_is_refused_until_every_node_is_upgraded(start_previous_lab, start_workload):
    lab = start_previous_lab(Lab)
    workload = start_workload(lab)
    upgrade = KvUpgrade(lab, workload)
    upgrade.install_package()
    command = ("stream", "set", STREAM, "--witnesses=2")
    for kind in ("controller", "database", "witness"):
        names = upgrade.list_nodes(kind)
        with pytest.raises(CommandError, match="upgrade"):
            lab.run_walwitness(*command)
        for name in names:
            upgrade.upgrade_node(name, is_draining=False)
    lab.retry_walwitness(*command)
    lab.wait_for_witnesses(2)
    workload.verify_history()


def test_second_witness_waits_for_sessions_with_the_previous_module(prefix, start_previous_lab):
    flags = f"--dynamic_library_path={prefix}/lib:$libdir --shared_preload_libraries="
    lab = start_previous_lab(PostgresLab, f"--database-flags={flags}")
    workload = PostgresWorkload(lab)
    try:
        old_session = lab.connect(HOME_NODE)
        upgrade = PostgresUpgrade(lab, workload)
        upgrade.install_package()
        for name in upgrade.list_nodes("witness", "controller"):
            upgrade.upgrade_node(name, is_draining=False)
        lab.retry_walwitness("stream", "set", STREAM, "--witnesses=2")
        wait_until(
            lambda: any("earlier walwitness module" in lab.read_log(name) for name in CONTROLLERS),
            "a controller defers the second witness",
        )
        old_session.execute("INSERT INTO ledger VALUES (-1)")
        term = lab.get_stream()["term"]

        lab.query(
            HOME_NODE,
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
            "WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()",
        )

        assert lab.wait_for_witnesses(2)["term"] == term
        workload.verify_nodes()
    finally:
        workload.stop_threads()


def test_previous_controller_does_not_misread_a_maintenance_pause(start_previous_lab):
    lab = start_previous_lab(Lab, "--log-hosts=1")
    upgrade = KvUpgrade(lab, workload=None)
    upgrade.install_package()
    command = ("stream", "set", STREAM, "--no-auto-failover")
    with pytest.raises(CommandError, match=f"upgrade controller-.*{LOG_HOST}.*{HOME_NODE}"):
        lab.run_walwitness(*command)
    new_controller, *old_controllers = CONTROLLERS
    # A slow restart would move the witness, and its return would raise the record's version too.
    with lab.pause_nodes(*CONTROLLERS):
        for name in upgrade.list_nodes("witness"):
            lab.stop_nodes(name)
            lab.start_nodes(name)
            lab.set_on_primary("key", name)
    for name in (*upgrade.list_nodes("database"), new_controller):
        lab.stop_nodes(name)
        lab.start_nodes(name)
        lab.set_on_primary("key", name)
    lab.run_lab("pause", *old_controllers)
    lab.retry_walwitness(*command)
    primary = lab.get_stream()["primary"]

    lab.run_lab("resume", *old_controllers)
    lab.stop_nodes(new_controller)
    lab.wait_for_stream("0.1.0 leads", lambda entry: "0.1.0" in entry["unprotected_reason"])
    wait_until(lambda: "version=2" in lab.read_log(old_controllers[0]), "the record is refused")
    lab.kill_nodes(primary)
    time.sleep(5)  # Several times as long as a failover takes.
    entry = lab.get_stream()
    assert (entry["primary"], entry["pending"]) == (primary, None)
