"""The recipe of docs/patroni.md, with the installed Patroni."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from lab import (
    CONTROLLERS,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    CommandError,
    get_replica_states,
    run_program,
    list_witnesses,
    wait_until,
)
from patroni_cluster import PatroniCluster
from postgres_lab import PostgresWorkload, retry_sql

STANDBYS = ("db2", "db3")


@pytest.fixture
def start_patroni(start_lab):
    """Starts and attaches a cluster, and returns it with a workload that commits."""
    workloads = []

    def start(*flags, has_hook=True, witness_count=1, hook_command=PatroniCluster.hook_command):
        cluster = start_lab(*flags, lab_type=PatroniCluster)
        cluster.hook_command = hook_command
        cluster.start_members(has_hook)
        output = cluster.attach_stream(f"--log-host={LOG_HOST}", f"--witnesses={witness_count}")
        assert "is protected" in output
        workloads.append(PostgresWorkload(cluster))
        workloads[-1].wait_for_commits()
        return cluster, workloads[-1]

    yield start
    for workload in workloads:
        workload.stop_threads()


def is_standby(cluster, name):
    return cluster.query(name, "SELECT pg_is_in_recovery()")[0]


def crash_leader_ahead_of_standbys(cluster, workload):
    """Leaves acknowledged rows on the witness alone. Returns them and Patroni's next leader."""
    cluster.wait_for_standbys()
    cluster.pause_receivers(*STANDBYS)
    cluster.write_log(32)  # More than the sockets buffer.
    workload.wait_for_commits()
    cluster.members["db1"].crash_machine()
    missing_rows = set(workload.acknowledged_rows.copy())
    for name in STANDBYS:
        missing_rows -= set(cluster.query(name, "SELECT id FROM ledger"))
    assert missing_rows
    return missing_rows, cluster.wait_for_leader(*STANDBYS)


@pytest.mark.parametrize("hook_command", [PatroniCluster.hook_command, f"promote {STREAM} --to"])
def test_failover_keeps_commits_that_only_the_witness_holds(start_patroni, hook_command):
    cluster, workload = start_patroni(hook_command=hook_command)
    _, leader = crash_leader_ahead_of_standbys(cluster, workload)

    reporters = (leader, *CONTROLLERS)
    wait_until(
        lambda: any("sealed term 1" in cluster.read_log(name) for name in reporters),
        "term 1 is sealed",
    )
    assert is_standby(cluster, leader)
    cluster.resume_receivers()
    cluster.wait_for_primary(leader)
    workload.wait_for_commits()
    cluster.members["db1"].start_patroni()

    cluster.wait_for_standbys()
    workload.verify_nodes()
    assert "pg_rewind exit code=0" in cluster.read_log("db1")
    assert "server promoting" in cluster.read_log(leader), "Patroni did not promote the node"


def test_promotion_without_the_hook_acknowledges_nothing(start_patroni):
    cluster, workload = start_patroni(has_hook=False)
    missing_rows, leader = crash_leader_ahead_of_standbys(cluster, workload)
    wait_until(lambda: "received promote request" in cluster.read_log(leader), "Patroni promotes")
    cluster.resume_receivers()
    retry_sql(lambda: not is_standby(cluster, leader), f"{leader} is promoted")

    assert missing_rows - set(cluster.query(leader, "SELECT id FROM ledger"))
    with pytest.raises(psycopg.errors.CannotConnectNow):
        options = "-c walwitness.confirmation_timeout=1s"
        cluster.query(leader, "INSERT INTO ledger VALUES (-1)", options)
    assert workload.count_rows(leader) == 0

    [other] = set(STANDBYS) - {leader}
    cluster.members[other].write_configuration()
    cluster.members[other].crash_machine()
    cluster.members[other].start_patroni()
    cluster.members[leader].crash_machine()
    cluster.wait_for_primary(other)
    workload.verify_nodes(absent_nodes={"db1", leader})


def test_switchover_and_back(start_patroni):
    cluster, workload = start_patroni()

    for leader, candidate in [("db1", "db2"), ("db2", "db1")]:
        cluster.wait_for_standbys()
        flags = (f"--leader={leader}", f"--candidate={candidate}", "--force")
        wait_until(
            lambda: cluster.get_leader() == candidate
            or "Successfully" in cluster.run_patronictl("switchover", *flags),
            f"Patroni switches over to {candidate}",
        )
        cluster.wait_for_primary(candidate)
        workload.wait_for_commits()

    cluster.wait_for_standbys()
    workload.verify_nodes()
    assert workload.count_rows("db2") > 0
    # Patroni 3.0.2 also rewinds a clean node if it cannot parse pg_waldump, as with PostgreSQL 16.
    log = cluster.read_log("db1")
    assert "pg_rewind" not in log or "Failed to parse pg_waldump output" in log


def test_leader_that_crashes_or_restarts_stays_the_primary(start_patroni):
    cluster, workload = start_patroni("--tls")

    cluster.members["db1"].crash_postgres()
    term = cluster.wait_for_term_above(1)["term"]
    workload.wait_for_commits()
    # While its promotion is in progress, Patroni refuses a restart with exit status 0.
    wait_until(
        lambda: "Success" in cluster.run_patronictl("restart", "db1", "--force"), "db1 restarts"
    )
    cluster.wait_for_term_above(term)

    workload.verify_nodes()
    assert set(workload.acknowledged_rows.values()) == {"db1"}


def test_standbys_follow_a_replaced_witness_and_can_take_over(start_patroni):
    cluster, workload = start_patroni("--tls")

    cluster.kill_nodes(LOG_HOST, wipe=True)
    assert cluster.wait_for_term_above(1)["log_host"] == SPARE_HOST
    cluster.wait_for_standbys()
    cluster.members["db1"].crash_machine()
    cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))

    workload.verify_nodes(absent_nodes={"db1"})


def test_certificate_of_a_node_promotes_only_the_node_that_patroni_elected(start_patroni):
    cluster, workload = start_patroni("--tls")

    def run_as_node(*arguments):
        flags = (*cluster.get_registry_flags("db2"), "--retry-timeout=2s")
        return run_program("walwitness", *arguments, *flags)

    for arguments in (("promote", STREAM, "--to=db2"), ("postgres", "pre-promote", STREAM, "db3")):
        with pytest.raises(CommandError, match="permission"):
            run_as_node(*arguments)
    with pytest.raises(CommandError, match="no controller has made db2 the primary"):
        run_as_node("postgres", "pre-promote", STREAM, "db2")
    cluster.wait_for_controller_log("db2 is not the cluster manager's leader")
    assert cluster.get_stream()["term"] == 1
    workload.wait_for_commits()


def test_only_patroni_chooses_the_primary(start_patroni):
    cluster, workload = start_patroni()

    for flags in ([], ["--to=db2"], ["--to=db2", "--allow-data-loss"]):
        with pytest.raises(CommandError, match="is not the cluster manager's leader"):
            cluster.run_walwitness("promote", STREAM, *flags)
    cluster.run_patronictl("pause", "--wait")
    cluster.members["db1"].crash_postgres()
    cluster.wait_for_controller_log("cause=primary_failed is left to the cluster manager")
    assert cluster.get_stream()["term"] == 1
    assert all(is_standby(cluster, name) for name in STANDBYS)

    cluster.run_patronictl("resume")
    cluster.wait_for_term_above(1)
    workload.verify_nodes()


def test_broken_standby_rejoins(start_patroni):
    cluster, workload = start_patroni()
    cluster.run_walwitness("stream", "set", STREAM, "--cap=64MiB")
    cluster.members["db3"].crash_machine()
    cluster.write_log(96)
    cluster.wait_for_stream(
        "db3 is broken", lambda entry: get_replica_states(entry)["db3"] == "broken"
    )

    with pytest.raises(CommandError, match="omit --no-start"):
        cluster.rejoin_member("db3", "--no-start")
    cluster.rejoin_member("db3")
    cluster.members["db3"].start_patroni()
    wait_until(lambda: "db3" in cluster.get_roles(), "Patroni adopts db3")

    cluster.wait_for_standbys()
    workload.verify_nodes()


def test_standby_is_added_before_it_gets_the_tag(start_patroni):
    cluster, workload = start_patroni()
    member = cluster.members["db3"]
    member.crash_machine()
    cluster.run_walwitness("replica", "remove", STREAM, "db3")
    shutil.rmtree(member.data_directory)
    member.write_configuration(has_tag=False)
    member.start_patroni()
    retry_sql(lambda: is_standby(cluster, "db3"), "db3 is a new copy")

    with ThreadPoolExecutor() as executor:
        arguments = (STREAM, member.specification, f"--module={cluster.module_path}")
        addition = executor.submit(cluster.run_walwitness, "postgres", "add-standby", *arguments)
        cluster.wait_for_stream("db3 is a replica", lambda entry: len(entry["replicas"]) == 2)
        member.write_configuration()
        output = cluster.run_patronictl("reload", "--force")
        assert "No changes to apply on member walwitness" in output
        addition.result()

    cluster.wait_for_standbys()
    workload.verify_nodes()


def test_restarted_witness_needs_the_operator(start_patroni):
    cluster, workload = start_patroni()
    cluster.kill_nodes(LOG_HOST, SPARE_HOST, *CONTROLLERS)
    cluster.members["db1"].crash_machine()
    cluster.clear_tmpfs_state(LOG_HOST)
    cluster.start_nodes(LOG_HOST, SPARE_HOST, *CONTROLLERS)
    wait_until(
        lambda: any(
            "cause=promote" in line and "--trust-disk" in line
            for name in CONTROLLERS
            for line in cluster.read_log(name).splitlines()
        ),
        "a controller refuses a hook's request",
    )
    assert all(is_standby(cluster, name) for name in STANDBYS)

    leader = cluster.wait_for_leader(*STANDBYS)
    cluster.retry_walwitness("promote", STREAM, f"--to={leader}", "--trust-disk")

    cluster.wait_for_primary(leader)
    workload.verify_nodes(absent_nodes={"db1"})


def test_attach_checks_patroni_and_detach_restores_it(start_lab):
    cluster = start_lab(lab_type=PatroniCluster)
    cluster.start_members()
    settings = ("--set=postgresql.use_slots=true", "--set=ignore_slots=null")
    cluster.run_patronictl("edit-config", *settings, "--force")
    retry_sql(lambda: cluster.list_slots("db1") == list(STANDBYS), "Patroni creates its slots")

    with pytest.raises(CommandError) as refusal:
        cluster.attach_stream()
    fixes = [line.split("'")[-2] for line in str(refusal.value).splitlines() if "--set" in line]
    assert len(fixes) == 2
    cluster.run_patronictl("edit-config", *(f"--set={fix}" for fix in fixes), "--force")
    assert "is protected" in cluster.attach_stream()
    assert cluster.list_slots("db1") == ["walwitness_1", "walwitness_retention"]

    cluster.run_walwitness("stream", "delete", STREAM)
    cluster.query("db1", "CREATE TABLE detached AS SELECT 1", options="")
    for name in STANDBYS:
        retry_sql(lambda: cluster.query(name, "TABLE detached"), f"{name} follows the leader")
    assert "walwitness" not in cluster.get_roles()
    assert not cluster.list_slots("db1")


def test_two_witnesses_survive_the_loss_of_the_owner_and_then_of_the_leader(start_patroni):
    cluster, workload = start_patroni("--log-hosts=3", witness_count=2)
    cluster.kill_nodes(LOG_HOST, wipe=True)
    entry = cluster.wait_for_witnesses(2, excluded_hosts=[LOG_HOST])
    assert entry["term"] == 1
    cluster.wait_for_standbys()

    with cluster.pause_nodes(*CONTROLLERS), cluster.pause_nodes(entry["log_host"]):
        cluster.write_log(32)  # More than the sockets buffer.
        workload.wait_for_commits()
        cluster.members["db1"].crash_machine()

    cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))
    cluster.wait_for_witnesses(2)
    cluster.members["db1"].start_patroni()
    cluster.wait_for_standbys()
    workload.verify_nodes()


def test_standbys_follow_a_mirror_that_is_older_than_the_failed_owner(start_patroni):
    cluster, workload = start_patroni("--log-hosts=3", witness_count=2)
    witnesses = list_witnesses(cluster.wait_for_witnesses(2))
    (owner,) = {f"host-home-{index}" for index in range(3)} - set(witnesses)
    cluster.retry_walwitness("move", STREAM, "--to", owner)
    cluster.wait_for_stream(f"{owner} is the owner", lambda entry: entry["log_host"] == owner)
    cluster.wait_for_witnesses(2)
    cluster.wait_for_standbys()

    cluster.destroy_owning_witness()

    workload.verify_nodes()
