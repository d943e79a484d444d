"""walwitness repoints Patroni's standbys with the only login that docs/patroni.md gives them."""

import contextlib
import signal
import stat

import pytest

from etcd_gateway import EtcdGateway, encode_base64
from lab import CONTROLLERS, LOG_HOST, STREAM, TIMEOUT_SECONDS, CommandError, wait_until
from patroni_cluster import CLUSTER_PATH, PASSWORD, PatroniCluster
from postgres_lab import PostgresWorkload


class PasswordCluster(PatroniCluster):
    replication_user = "ledger_replicator"


@pytest.fixture
def cluster(start_lab):
    cluster = start_lab("--tls", "--log-hosts=3", lab_type=PasswordCluster)
    cluster.start_members()
    cluster.attach_stream(f"--log-host={LOG_HOST}", "--witnesses=2")
    cluster.wait_for_witnesses(2)
    cluster.wait_for_standbys()
    return cluster


@pytest.fixture
def workload(cluster):
    workload = PostgresWorkload(cluster)
    workload.wait_for_commits()
    yield workload
    workload.stop_threads()


def delete_leader_key(cluster):
    """Saves the wait for Patroni's ttl."""
    gateway = EtcdGateway(cluster, TIMEOUT_SECONDS)
    request = {"key": encode_base64(f"{CLUSTER_PATH}/leader")}
    wait_until(lambda: gateway.send_request("kv/deleterange", request), "the leader key is deleted")


def test_candidate_fetches_commits_that_only_the_mirror_holds(cluster, workload):
    owner = cluster.get_stream()["log_host"]
    with cluster.pause_nodes(*CONTROLLERS), cluster.pause_nodes(owner):
        # More than the sockets buffer.
        cluster.query("db1", "SELECT pg_logical_emit_message(true, '', repeat('x', 32 << 20))", "")
        workload.wait_for_commits()
        cluster.members["db1"].crash_machine()
    delete_leader_key(cluster)

    cluster.wait_for_stream(
        "a standby serves", lambda entry: entry["primary"] != "db1" and entry["state"] == "serving"
    )
    workload.verify_nodes(absent_nodes={"db1"})


def test_rejoined_standby_streams_before_its_patroni_starts(cluster, workload):
    cluster.members["db3"].crash_machine()

    cluster.rejoin_member("db3", "--base-backup")

    [conninfo] = cluster.query("db3", "SHOW primary_conninfo")
    assert f"user={cluster.replication_user}" in conninfo
    path = cluster.members["db3"].data_directory / "global/pgsql_tmp.walwitness_passfile"
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    cluster.members["db3"].start_patroni()
    cluster.wait_for_standbys()
    workload.verify_nodes()


class StalePasswordError(Exception):
    pass


def rotate_password(cluster, monkeypatch, password):
    """Returns once each Patroni has reloaded its configuration."""
    cluster.query("db1", f"ALTER ROLE {cluster.replication_user} PASSWORD '{password}'", "")
    users_path = cluster.directory / "certificates/postgres-users"
    users_path.write_text(f"{cluster.replication_user} {STREAM} {password}\n")
    monkeypatch.setattr("patroni_cluster.PASSWORD", password)
    offsets = {member: len(member.log_path.read_text()) for member in cluster.members.values()}
    for member in offsets:
        member.write_configuration()
        member.process.send_signal(signal.SIGHUP)

    def has_reloaded(member):
        offset = offsets[member]
        _, _, later_log = member.log_path.read_text()[offset:].partition("configuration")
        # Patroni logs this at the end of each cycle.
        return later_log.count("no action") >= 2

    wait_until(lambda: all(map(has_reloaded, offsets)), "each Patroni has reloaded")


@pytest.mark.xfail(
    reason="a reload of Patroni does not rewrite its pgpass file", raises=StalePasswordError
)
def test_rejoin_uses_the_rotated_password(cluster, monkeypatch):
    rotate_password(cluster, monkeypatch, "rotated-secret")
    cluster.members["db3"].crash_machine()
    path = cluster.members["db3"].data_directory / "global/pgsql_tmp.walwitness_passfile"

    def read_copy_after_rejoin():
        with contextlib.suppress(CommandError):
            cluster.rejoin_member("db3", "--timeout=3s")
        return path.exists() and path.read_text()

    content = wait_until(read_copy_after_rejoin, "a rejoin has copied the password")
    if PASSWORD in content:
        raise StalePasswordError(f"{path} has the password from before the rotation")
    assert "rotated-secret" in content
