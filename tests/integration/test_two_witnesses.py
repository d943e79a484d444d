"""Streams with two witnesses under load, for walkv and for PostgreSQL."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    list_witnesses,
    wait_until,
)

LAB_FLAGS = ("--witnesses=2", "--log-hosts=3")
HOME_HOSTS = {f"host-home-{index}" for index in range(3)}
ROLES = ("owner", "mirror")


class Cluster:
    """A lab with a workload whose history is checked at the end."""

    def __init__(self, lab, workload):
        self.lab = lab
        self.workload = workload
        self.term = lab.get_stream()["term"]
        self._commit_count = 0

    def find_witness(self, role):
        entry = self.lab.get_stream()
        (mirror,) = set(list_witnesses(entry)) - {entry["log_host"]}
        return entry["log_host"] if role == "owner" else mirror

    @contextlib.contextmanager
    def require_commits(self):
        """Fails unless one connection to the primary commits and reads throughout, with no error
        and no new term."""
        stop_event = threading.Event()

        def run_transactions():
            with contextlib.closing(self.connect_to_primary()) as connection:
                while not stop_event.wait(0.002):
                    self.commit_and_read(connection)
                    self._commit_count += 1

        with ThreadPoolExecutor(1) as executor:
            self._transactions = executor.submit(run_transactions)
            try:
                self.wait_for_commits()
                yield
                self.wait_for_commits()
            finally:
                stop_event.set()
            self._transactions.result()
        assert self.lab.get_stream()["term"] == self.term

    def wait_for_commits(self):
        """Requires require_commits."""
        expected_count = self._commit_count + 50
        wait_until(
            lambda: self._transactions.done() or self._commit_count >= expected_count,
            "the connection commits",
        )

    def destroy_primary(self):
        """Only the current witnesses have the newest commits."""
        with self.lab.pause_nodes(EAST_NODE, WEST_NODE):
            self.workload.wait_for_commits()
            self.lab.kill_nodes(HOME_NODE, wipe=True)

    def verify_failover(self):
        self.lab.wait_for_stream(
            "a replica is promoted",
            lambda entry: entry["primary"] != HOME_NODE and entry["state"] == "serving",
        )
        self.lab.wait_for_witnesses(2)
        self.verify_history([HOME_NODE])


class KvCluster(Cluster):
    def connect_to_primary(self):
        return self.lab.create_client(HOME_NODE)

    def commit_and_read(self, connection):
        assert connection.incr("counter") == int(connection.get("counter"))

    def verify_history(self, offline_nodes=()):
        self.workload.verify_history(offline_nodes)


class PostgresCluster(Cluster):
    def connect_to_primary(self):
        return self.lab.connect(HOME_NODE)

    def commit_and_read(self, connection):
        connection.execute("SELECT pg_logical_emit_message(true, 'test', '')")
        connection.execute("SELECT FROM ledger LIMIT 1")

    def verify_history(self, offline_nodes=()):
        self.workload.verify_nodes(offline_nodes)


def get_added_revisions(lab):
    return {witness["name"]: witness["added_revision"] for witness in lab.get_stream()["witnesses"]}


@pytest.fixture(params=["kv", "postgres"])
def start_cluster(request, start_lab, start_workload, start_postgres):
    def start(*flags):
        if request.param == "postgres":
            return PostgresCluster(*start_postgres(*flags))
        lab = start_lab(*flags)
        return KvCluster(lab, start_workload(lab))

    return start


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*LAB_FLAGS)


def test_failure_of_either_host_fails_no_commit(cluster):
    lab = cluster.lab
    faults = [("kill", "start"), ("pause", "resume"), ("partition", "heal")]
    with cluster.require_commits():
        for (fault, repair), role in itertools.product(faults, ROLES):
            host = cluster.find_witness(role)
            with lab.pause_nodes(*CONTROLLERS):
                lab.run_lab(fault, host)
                cluster.wait_for_commits()
            lab.wait_for_witnesses(2, excluded_hosts=[host])
            lab.run_lab(repair, *([] if repair == "heal" else [host]))
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    cluster.destroy_primary()
    cluster.verify_failover()


@pytest.mark.parametrize("role", ROLES)
def test_promotion_keeps_commits_that_one_witness_lacks(cluster, role):
    lab = cluster.lab
    lagging_host = cluster.find_witness(role)
    with lab.pause_nodes(*CONTROLLERS):
        lab.run_lab("partition", HOME_NODE, lagging_host)
        cluster.destroy_primary()
    cluster.verify_failover()


def test_promotion_waits_for_a_witness_that_may_be_ahead(cluster):
    lab = cluster.lab
    mirror = cluster.find_witness("mirror")
    with lab.pause_nodes(*CONTROLLERS):
        lab.run_lab("partition", HOME_NODE, LOG_HOST)
        cluster.workload.wait_for_commits()
        lab.kill_nodes(HOME_NODE, wipe=True)
        lab.kill_nodes(mirror)
    with pytest.raises(CommandError, match=mirror):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.get_stream()["primary"] == HOME_NODE
    lab.start_nodes(mirror)
    cluster.verify_failover()


@pytest.mark.parametrize("role", ROLES)
def test_witness_with_an_old_or_empty_disk_is_replaced(cluster, role):
    lab = cluster.lab
    with cluster.require_commits():
        for has_old_disk in (True, False):
            host = cluster.find_witness(role)
            added_revision = get_added_revisions(lab)[host]
            with lab.pause_nodes(*CONTROLLERS):
                if has_old_disk:
                    lab.copy_data_directory(host)
                    cluster.wait_for_commits()
                    lab.revert_to_copy(host, wipe=True)
                else:
                    lab.kill_nodes(host, wipe=True)
                lab.start_nodes(host)
                cluster.wait_for_commits()
            wait_until(
                lambda: get_added_revisions(lab).get(host) != added_revision, f"{host} is removed"
            )
            lab.wait_for_witnesses(2)
    cluster.destroy_primary()
    cluster.verify_failover()


def test_move_drain_and_count_changes_fail_no_commit(cluster):
    lab = cluster.lab
    with cluster.require_commits():
        (spare_host,) = HOME_HOSTS - set(list_witnesses(lab.get_stream()))
        lab.run_walwitness("move", STREAM, "--to", spare_host)
        assert spare_host in list_witnesses(lab.wait_for_witnesses(2))
        for role in ROLES:
            host = cluster.find_witness(role)
            lab.run_walwitness("drain", host)
            assert host not in list_witnesses(lab.get_stream())
            lab.kill_nodes(host, wipe=True)
            lab.start_nodes(host)
            lab.run_walwitness("drain", host, "--cancel")
            lab.wait_for_witnesses(2)
        for count in (1, 2):
            lab.run_walwitness("stream", "set", STREAM, f"--witnesses={count}")
            lab.wait_for_witnesses(count)
    cluster.destroy_primary()
    cluster.verify_failover()


def test_loss_of_the_primary_during_an_add_loses_nothing(cluster):
    lab = cluster.lab
    lab.run_walwitness("stream", "set", STREAM, "--witnesses=1")
    owner = lab.wait_for_witnesses(1)["log_host"]
    for host in HOME_HOSTS - {owner}:
        lab.run_lab("partition", HOME_NODE, host)
    lab.run_walwitness("stream", "set", STREAM, "--witnesses=2")
    lab.wait_for_stream("a mirror is listed", lambda entry: len(entry["witnesses"]) == 2)
    with lab.pause_nodes(*CONTROLLERS):
        cluster.destroy_primary()
    cluster.verify_failover()


def test_loss_of_the_primary_during_a_removal_loses_nothing(cluster):
    lab = cluster.lab
    # A witness is dropped only after a controller has reached the primary.
    for peer in (*CONTROLLERS, LOG_HOST):
        lab.run_lab("partition", HOME_NODE, peer)
    lab.wait_for_stream(
        "the owner is leaving", lambda entry: entry["witnesses"][0]["state"] == "leaving"
    )
    with lab.pause_nodes(*CONTROLLERS):
        cluster.destroy_primary()
    cluster.verify_failover()
