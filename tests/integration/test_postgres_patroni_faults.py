"""Patroni's elections and slot management, after faults that its own rules do not handle."""

import contextlib
import json
import os
import signal
from pathlib import Path

import psycopg
import pytest

from lab import CONTROLLERS, LOG_HOST, SPARE_HOST, CommandError, wait_until
from patroni_cluster import DYNAMIC_CONFIGURATION, PatroniCluster
from postgres_lab import retry_sql
from test_postgres_patroni import STANDBYS, is_standby, start_patroni

__all__ = ["start_patroni"]


@contextlib.contextmanager
def pause_postgres(member):
    pid = int((member.data_directory / "postmaster.pid").read_text().split()[0])
    os.kill(pid, signal.SIGSTOP)
    pids = [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]

    def send_signal(signal_number):
        for child_pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(child_pid, signal_number)

    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


def kill_patroni(member):
    member.process.kill()
    member.process.wait()


def wait_for_problem(cluster, text):
    cluster.wait_for_stream(
        f"the stream is unprotected because of '{text}'",
        lambda entry: not entry["is_protected"] and text in json.dumps(entry),
    )


def test_deposed_primary_that_wakes_neither_leads_nor_causes_a_rewind(start_patroni):
    """Patroni 3.0.2 overwrites the leader key when its query returns."""
    cluster, workload = start_patroni("--tls")
    cluster.run_patronictl("edit-config", "--pg=walwitness.confirm_reads=off", "--force")
    retry_sql(lambda: cluster.query("db1", "SHOW walwitness.confirm_reads") == ["off"], "a reload")
    cluster.wait_for_standbys()

    with contextlib.ExitStack() as controller_pause:
        with pause_postgres(cluster.members["db1"]):
            leader = cluster.wait_for_leader(*STANDBYS)
            cluster.wait_for_primary(leader)
            workload.wait_for_commits()
            controller_pause.enter_context(cluster.pause_nodes(*CONTROLLERS))
        # Patroni rewinds a node only to a leader that passes this test.
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(cluster.get_conninfo("db1"), target_session_attrs="read-write")

    workload.wait_for_commits()
    cluster.wait_for_standbys()
    workload.verify_nodes()
    assert cluster.get_stream()["primary"] in STANDBYS
    assert not any("running pg_rewind from db1" in cluster.read_log(name) for name in STANDBYS)


def test_deposed_primary_without_its_patroni_is_stopped(start_patroni):
    cluster, workload = start_patroni()
    cluster.wait_for_standbys()
    member = cluster.members["db1"]

    kill_patroni(member)
    cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))

    wait_until(lambda: not (member.data_directory / "postmaster.pid").exists(), "db1 is stopped")
    member.start_patroni()
    cluster.wait_for_standbys()
    workload.verify_nodes()


def test_deposed_primary_that_wins_an_election_releases_the_leader_key(start_patroni):
    cluster, workload = start_patroni()
    cluster.wait_for_standbys()
    member = cluster.members["db1"]
    cluster.members["db3"].crash_machine()
    member.crash_machine()
    cluster.wait_for_primary("db2")
    workload.wait_for_commits()
    cluster.members["db2"].process.terminate()
    cluster.members["db2"].process.wait()
    text = member.configuration_path.read_text()
    member.configuration_path.write_text(text.replace("--retry-timeout 30s", "--retry-timeout 1h"))

    member.start_patroni()
    wait_until(lambda: "pre-promote script failed" in cluster.read_log("db1"), "the hook gives up")
    cluster.members["db2"].start_patroni()

    assert cluster.wait_for_term_above(2)["primary"] == "db2"
    workload.verify_nodes(absent_nodes={"db3"})


def test_standby_takes_over_if_the_hook_fails_on_the_longest_log(start_patroni):
    cluster, workload = start_patroni("--tls")
    cluster.wait_for_standbys()
    member = cluster.members["db1"]
    configuration = json.loads(member.configuration_path.read_text())
    configuration["postgresql"]["pre_promote"] = "false"
    member.configuration_path.write_text(json.dumps(configuration))
    member.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "Reloading PostgreSQL" in cluster.read_log("db1"), "Patroni reloads")

    member.crash_postgres()

    cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))
    workload.verify_nodes(absent_nodes={"db1"})


def test_leader_that_restarts_and_is_not_promoted_stays_a_usable_standby(start_patroni):
    """As after its loss of etcd, it gets a term in which it stores no log."""
    cluster, workload = start_patroni()
    cluster.wait_for_standbys()
    workload.stop_threads()
    member = cluster.members["db1"]
    configuration = json.loads(member.configuration_path.read_text())
    wait_for_slot = f"until test -d {member.data_directory}/pg_replslot/walwitness_2; do sleep 0.1"
    configuration["postgresql"]["pre_promote"] = f"sh -c '{wait_for_slot}; done; false'"
    member.configuration_path.write_text(json.dumps(configuration))
    member.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "Reloading PostgreSQL" in cluster.read_log("db1"), "Patroni reloads")

    os.kill(int((member.data_directory / "postmaster.pid").read_text().split()[0]), signal.SIGINT)

    cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))
    retry_sql(lambda: not cluster.list_slots("db1"), "a controller accepts db1 as a standby")
    assert "running pg_rewind" not in cluster.read_log("db1")


def test_standby_counts_only_if_patroni_would_elect_it(start_patroni):
    cluster, _ = start_patroni("--tls")
    cluster.wait_for_standbys()
    member = cluster.members["db3"]
    configuration = json.loads(member.configuration_path.read_text())
    configuration["tags"]["nofailover"] = True
    member.configuration_path.write_text(json.dumps(configuration))
    member.process.send_signal(signal.SIGHUP)

    kill_patroni(cluster.members["db2"])

    wait_for_problem(cluster, "start Patroni")
    cluster.members["db2"].start_patroni()
    cluster.wait_for_stream("db2 protects the stream", lambda entry: entry["is_protected"])


def test_member_follows_the_witness_while_no_standby_is_open(start_patroni):
    cluster, _ = start_patroni()

    def get_member_address():
        members = json.loads(cluster.run_patronictl("list", "--format=json"))
        return next(entry["Host"] for entry in members if entry["Member"] == "walwitness")

    old_address = get_member_address()
    for name in STANDBYS:
        cluster.members[name].crash_machine()
    cluster.kill_nodes(LOG_HOST)

    assert cluster.wait_for_term_above(1)["log_host"] == SPARE_HOST
    wait_until(lambda: get_member_address() != old_address, "the member has the new address")


def test_leader_that_restarts_ahead_of_the_witness_is_promoted(start_patroni):
    """From 15.20, a WAL receiver that starts above its source's position waits for its timeout."""
    cluster, workload = start_patroni()
    for name in STANDBYS:
        cluster.members[name].crash_machine()
    cluster.alter_system("db1", "wal_receiver_timeout", "1h")
    member = cluster.members["db1"]
    workload.stop_threads()
    cluster.query("db1", "SELECT pg_switch_wal()")
    member.crash_machine()
    wait_until(lambda: not cluster.get_leader(), "the leader key expires")

    member.start_patroni()

    cluster.wait_for_term_above(1)
    assert not is_standby(cluster, "db1")


def test_fixes_of_attach_keep_logical_slots(start_lab, monkeypatch):
    for name, value in {
        "postgresql": {"parameters": {"wal_level": "logical"}},
        "ignore_slots": [{"name": "ignored"}],
        "slots": {"permanent": {"database": "postgres", "plugin": "pgoutput"}},
    }.items():
        monkeypatch.setitem(DYNAMIC_CONFIGURATION, name, value)
    cluster = start_lab(lab_type=PatroniCluster)
    cluster.start_members()
    cluster.query("db1", "SELECT pg_create_logical_replication_slot('ignored', 'pgoutput')")
    retry_sql(lambda: "permanent" in cluster.list_slots("db1"), "Patroni creates its slot")
    statement = "SELECT (slot_name, confirmed_flush_lsn)::text FROM pg_replication_slots"
    statement += " WHERE slot_type = 'logical' ORDER BY 1"
    slots = cluster.query("db1", statement)

    with pytest.raises(CommandError, match="permanent slot permanent") as refusal:
        cluster.attach_stream()
    for line in str(refusal.value).splitlines():
        if fixes := line.partition("edit-config")[2].split("'")[1::2]:
            cluster.run_patronictl("edit-config", *(f"--set={fix}" for fix in fixes), "--force")
    # Patroni reads the list of slots again after a restart.
    wait_until(
        lambda: "Success" in cluster.run_patronictl("restart", "db1", "--force"), "db1 restarts"
    )
    cycle_count = cluster.read_log("db1").count("the leader with the lock")
    wait_until(
        lambda: cluster.read_log("db1").count("the leader with the lock") > cycle_count,
        "Patroni completes a cycle",
    )

    assert len(slots) == 2
    assert cluster.query("db1", statement) == slots
    cluster.attach_stream("--check")


def test_deposed_leader_that_refuses_the_controllers_steps_down(start_patroni):
    """Only Patroni's own session, which is already open, still reaches db1."""
    cluster, workload = start_patroni()
    cluster.wait_for_standbys()
    member = cluster.members["db1"]
    rules_path = member.data_directory / "pg_hba.conf"
    rules_path.write_text("host all postgres all reject\n" + rules_path.read_text())
    with cluster.connect("db1") as connection:
        connection.execute("SELECT pg_reload_conf()")
        connection.execute(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
            " WHERE application_name = 'walwitness_control'"
        )

    with pause_postgres(member):
        cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))
        workload.wait_for_commits()

    wait_until(lambda: "Demoting self" in cluster.read_log("db1"), "Patroni demotes db1")
    # If db1 has overwritten the leader key, Patroni restarts the real primary meanwhile.
    cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))
    workload.wait_for_commits()
    workload.verify_nodes(absent_nodes={"db1"})
