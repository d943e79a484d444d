"""Failover slots under Patroni, as docs/patroni.md describes."""

import pytest

from lab import CONTROLLERS, LOG_HOST, STREAM, CommandError, wait_until
from patroni_cluster import DYNAMIC_CONFIGURATION, PatroniCluster
from postgres_lab import retry_sql
from test_postgres_slot_failover import (
    CREATE_SLOT,
    SLOT_SETTINGS,
    get_replica,
    needs_slot_synchronization,
)

pytestmark = needs_slot_synchronization

CONSUME = "SELECT data FROM pg_logical_slot_get_changes('consumer', NULL, NULL) WHERE data ~ 'INS'"
POSITION = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'consumer'"
ADVICE = "stop its Patroni, rejoin it, and start Patroni"


@pytest.fixture
def cluster(start_lab, monkeypatch):
    postgresql = {**DYNAMIC_CONFIGURATION["postgresql"], "parameters": SLOT_SETTINGS}
    monkeypatch.setitem(DYNAMIC_CONFIGURATION, "postgresql", postgresql)
    matchers = [{"type": "physical"}, {"type": "logical"}]
    monkeypatch.setitem(DYNAMIC_CONFIGURATION, "ignore_slots", matchers)
    cluster = start_lab(lab_type=PatroniCluster)
    cluster.start_members()
    cluster.attach_stream(f"--log-host={LOG_HOST}")
    for name in ("db3", "db2", "db1"):
        cluster.alter_system(name, "shared_preload_libraries", cluster.module_path)
        wait_until(lambda: "Success" in cluster.run_patronictl("restart", name, "--force"), name)
    cluster.wait_for_standbys()
    cluster.commit_on_primary("CREATE TABLE payment (id int)")
    cluster.commit_on_primary(CREATE_SLOT.format(", failover => true"))
    return cluster


def wait_for_problem(cluster, text):
    wait_until(lambda: text in cluster.run_walwitness("status"), f"status has '{text}'")


def apply_advice(cluster, name):
    cluster.members[name].crash_machine()
    cluster.rejoin_member(name)
    cluster.members[name].start_patroni()
    wait_until(lambda: get_replica(cluster, name)["is_promotable"], f"{name} is promotable")


def check_copy_advances(cluster, primary, standby):
    cluster.commit_on_primary("INSERT INTO payment VALUES (0)")
    cluster.query(primary, CONSUME)
    position = cluster.query(primary, POSITION)
    retry_sql(lambda: cluster.query(standby, POSITION) == position, f"{standby}'s copy is current")


def test_failover_goes_to_the_standby_with_the_copy(cluster):
    wait_for_problem(cluster, f"would lose the failover slot consumer; {ADVICE}")
    apply_advice(cluster, "db3")
    check_copy_advances(cluster, "db1", "db3")
    # Patroni elects db2, which has the longer log and no copy.
    cluster.pause_receivers("db3")
    cluster.write_log(32)
    cluster.commit_on_primary("INSERT INTO payment VALUES (1)")
    cluster.members["db1"].crash_machine()
    cluster.wait_for_controller_log("db2: its promotion would lose the failover slot")
    cluster.resume_receivers()
    cluster.wait_for_primary("db3")
    cluster.commit_on_primary("INSERT INTO payment VALUES (2)")
    expected_changes = [f"table public.payment: INSERT: id[integer]:{index}" for index in (1, 2)]
    assert cluster.query("db3", CONSUME) == expected_changes


def test_copy_follows_a_switchover_and_is_dropped_with_its_slot(cluster):
    apply_advice(cluster, "db2")
    # The leader refuses a candidate whose Patroni has not answered it yet.
    command = ("switchover", "--master=db1", "--candidate=db2", "--force")
    wait_until(
        lambda: cluster.get_leader() == "db2" or "Success" in cluster.run_patronictl(*command),
        "Patroni switches over",
    )
    cluster.wait_for_primary("db2")
    wait_until(lambda: get_replica(cluster, "db1")["is_connected"], "db1 is a standby")
    # Patroni may have rewound it, which removes its slots.
    apply_advice(cluster, "db1")
    check_copy_advances(cluster, "db2", "db1")
    cluster.query("db2", "SELECT pg_drop_replication_slot('consumer')")
    retry_sql(lambda: not cluster.query("db1", POSITION), "db1 has dropped its slot")


def test_copy_that_postgresql_has_made_advances_after_a_rejoin(cluster):
    cluster.query("db1", "SELECT pg_drop_replication_slot('consumer')")
    # Without Patroni, the node keeps the primary_slot_name that synchronization needs.
    cluster.members["db2"].crash_machine()
    cluster.rejoin_member("db2")
    cluster.commit_on_primary(CREATE_SLOT.format(", failover => true"))
    cluster.alter_system("db2", "sync_replication_slots", "on")

    def has_copy():
        cluster.commit_on_primary("SELECT pg_log_standby_snapshot(), pg_current_xact_id()")
        cluster.query("db1", CONSUME)
        return cluster.query("db2", POSITION + " AND NOT temporary")

    wait_until(has_copy, "db2 has a copy")
    cluster.members["db2"].start_patroni()
    wait_for_problem(cluster, f"consumer does not advance under Patroni; {ADVICE}")
    apply_advice(cluster, "db2")
    check_copy_advances(cluster, "db1", "db2")


def test_deletion_of_the_stream_drops_the_copies(cluster):
    apply_advice(cluster, "db3")
    assert cluster.query("db3", POSITION)
    cluster.run_walwitness("stream", "delete", STREAM)
    assert cluster.query("db1", POSITION) and not cluster.query("db3", POSITION)


def test_deletion_without_the_primary_keeps_the_last_copy(cluster):
    apply_advice(cluster, "db3")
    cluster.kill_nodes(*CONTROLLERS)
    cluster.members["db1"].crash_machine()
    with pytest.raises(CommandError, match="is deleted, but"):
        cluster.run_walwitness("stream", "delete", STREAM, "--force")
    assert cluster.query("db3", POSITION)


@pytest.mark.xfail(reason="Patroni stops the leader before the hook runs", raises=TimeoutError)
def test_switchover_to_a_standby_without_a_copy_does_not_wait_for_the_hook(cluster):
    apply_advice(cluster, "db3")
    check_copy_advances(cluster, "db1", "db3")
    term = cluster.get_stream()["term"]
    command = ("switchover", "--master=db1", "--candidate=db2", "--force")
    wait_until(
        lambda: cluster.get_leader() != "db1" or "Success" in cluster.run_patronictl(*command),
        "Patroni switches over",
    )
    entry = cluster.wait_for_stream("a new term begins", lambda entry: entry["term"] > term)
    if entry["primary"] != "db2":
        raise TimeoutError("commits waited until the hook of db2 had timed out")
