"""walwitness repoints Patroni's standbys with the only login that docs/patroni.md gives them."""

import stat

import pytest

from etcd_gateway import EtcdGateway, encode_base64
from lab import CONTROLLERS, LOG_HOST, TIMEOUT_SECONDS, wait_until
from patroni_cluster import CLUSTER_PATH, PatroniCluster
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
