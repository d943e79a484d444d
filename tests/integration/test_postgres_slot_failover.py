"""A logical slot follows a failover, as docs/postgresql-logical.md describes."""

import signal
import subprocess
import time

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, STREAM, WEST_NODE, CommandError, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import run_rejoin
from standalone_postgres import POSTGRES_DIRECTORY, query_value

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding'{})"
COUNT_INSERTS = """SELECT count(*) FROM pg_logical_slot_get_changes('consumer', NULL, NULL)
    WHERE data ~ 'INSERT'"""
SLOT_SETTINGS = {"wal_level": "logical", "hot_standby_feedback": "on"}

needs_slot_synchronization = pytest.mark.skipif(
    subprocess.check_output([POSTGRES_DIRECTORY / "postgres", "-V"]).split()[2] < b"17",
    reason="sync_replication_slots needs PostgreSQL 17",
)


@pytest.fixture
def stream(postgres_stream):
    postgres_stream.create_primary(**SLOT_SETTINGS)
    postgres_stream.attach_with_module("shared_preload_libraries")
    postgres_stream.standby_conninfo = "dbname=postgres application_name=standby"
    return postgres_stream


def consume_rows(stream):
    return query_value(stream.primary.connect(), COUNT_INSERTS)


def get_position(node):
    return node.get_slot_value("consumer", "confirmed_flush_lsn")


def check_failover(stream, standby):
    """The consumer gets the commits that it had not consumed, and no other."""
    stream.commit_rows(2)
    stream.primary.crash_server()
    stream.fail_over(standby)
    stream.commit_rows(4)
    assert consume_rows(stream) == 6


@needs_slot_synchronization
def test_standby_synchronizes_failover_slots_through_the_witness(stream):
    primary = stream.primary
    primary.admin.execute(CREATE_SLOT.format(", failover => true"))
    standby = stream.add_standby(sync_replication_slots="on")

    def is_slot_persistent():
        # The copy stays temporary until the primary's slot has passed what the standby retains.
        primary.admin.execute("SELECT pg_log_standby_snapshot()")
        stream.commit_rows(1)
        assert consume_rows(stream) == 1
        return standby.get_slot_value("consumer", "temporary") == "false"

    wait_until(is_slot_persistent, "the standby has the slot")
    wait_until(lambda: get_position(standby) == get_position(primary), "the copy is current")
    check_failover(stream, standby)


def start_logical_lab(start_postgres, *lab_flags, **settings):
    """Returns a lab whose primary has a failover slot, which no standby synchronizes."""
    settings |= SLOT_SETTINGS
    flags = " ".join(f"--{name}={value}" for name, value in settings.items())
    lab, workload = start_postgres(f"--database-flags={flags}", *lab_flags)
    workload.stop_threads()
    for name in lab.list_database_nodes():
        # A rejoin reads the configuration files.
        for setting in settings.items():
            lab.alter_system(name, *setting)
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    lab.query(HOME_NODE, CREATE_SLOT.format(", failover => true"))
    return lab


def start_slot_lab(start_postgres, *lab_flags):
    """Returns a lab whose primary has a failover slot, which only EAST_NODE synchronizes."""
    lab = start_logical_lab(start_postgres, "--agents", *lab_flags)
    lab.alter_system(HOME_NODE, "sync_replication_slots", "on")
    enable_synchronization(lab, EAST_NODE)
    return lab


def start_synchronization(lab, name):
    (conninfo,) = lab.query(name, "SHOW primary_conninfo")
    lab.alter_system(name, "primary_conninfo", conninfo + " dbname=postgres")
    lab.alter_system(name, "sync_replication_slots", "on")


def enable_synchronization(lab, name):
    start_synchronization(lab, name)

    def is_promotable():
        lab.query(HOME_NODE, "SELECT pg_log_standby_snapshot()")
        lab.query(HOME_NODE, COUNT_INSERTS)
        return lab.query(name, "SELECT 1 FROM pg_replication_slots WHERE NOT temporary") and (
            get_replica(lab, name)["is_promotable"]
        )

    wait_until(is_promotable, f"{name} has the slot")


def get_replica(lab, name):
    return next(entry for entry in lab.get_stream()["replicas"] if entry["name"] == name)


@needs_slot_synchronization
def test_standby_that_would_lose_a_slot_is_reported_and_not_promoted(start_postgres):
    lab = start_slot_lab(start_postgres)
    problem = "would lose the failover slot consumer; set sync_replication_slots = on"
    wait_until(lambda: problem in lab.run_walwitness("status"), "status names the slot")
    assert not get_replica(lab, WEST_NODE)["is_promotable"]
    with pytest.raises(CommandError, match=problem):
        lab.run_walwitness("promote", STREAM, "--to", WEST_NODE)
    lab.run_walwitness("replica", "set", STREAM, WEST_NODE, "--priority=9")
    lab.run_lab("pause", HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert "consumer" in lab.list_slots(EAST_NODE)


@needs_slot_synchronization
def test_failover_waits_for_a_standby_that_has_the_slot(start_postgres):
    lab = start_slot_lab(start_postgres)
    wait_until(lambda: not get_replica(lab, WEST_NODE)["is_promotable"], "a check found the slot")
    lab.expected_dead_nodes.add(HOME_NODE)
    with lab.pause_nodes(EAST_NODE):
        lab.run_lab("pause", HOME_NODE)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            assert lab.get_stream()["primary"] != WEST_NODE
            time.sleep(0.5)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert "consumer" in lab.list_slots(EAST_NODE)


@needs_slot_synchronization
def test_copied_slot_follows_a_failover_that_precedes_its_first_check(start_postgres):
    lab = start_slot_lab(start_postgres)
    enable_synchronization(lab, WEST_NODE)
    count_recent_inserts = COUNT_INSERTS.replace("consumer", "recent")
    copy_query = "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'recent' AND NOT temporary"

    def has_copies():
        lab.query(HOME_NODE, "SELECT pg_log_standby_snapshot()")
        lab.query(HOME_NODE, count_recent_inserts)
        return all(lab.query(name, copy_query) for name in (EAST_NODE, WEST_NODE))

    lab.expected_dead_nodes.add(HOME_NODE)
    with lab.pause_nodes(*CONTROLLERS):
        lab.query(HOME_NODE, CREATE_SLOT.replace("consumer", "recent").format(", failover => true"))
        wait_until(has_copies, "both standbys have the slot")
        lab.query(HOME_NODE, "INSERT INTO payment VALUES (1), (2)", options="")
        lab.run_lab("pause", HOME_NODE)
        for name in (EAST_NODE, WEST_NODE):
            settings = (lab.get_data_directory(name) / "postgresql.auto.conf").read_text()
            assert "consumer" in settings and "recent" not in settings
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("INSERT INTO payment SELECT 3 EXCEPT TABLE payment")
    assert lab.query(primary, count_recent_inserts) == [3]


@needs_slot_synchronization
@pytest.mark.xfail(reason="a failover proceeds if no standby has a copy of the slot", strict=True)
def test_slot_that_no_standby_has_copied_follows_a_failover(start_postgres):
    lab = start_slot_lab(start_postgres, "--replicas=1")
    lab.alter_system(EAST_NODE, "sync_replication_slots", "off")
    lab.query(HOME_NODE, CREATE_SLOT.replace("consumer", "recent").format(", failover => true"))
    wait_until(lambda: "failover slot recent" in lab.run_walwitness("status"), "status names it")
    lab.run_lab("pause", HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert "recent" in lab.list_slots(EAST_NODE)


@needs_slot_synchronization
def test_agent_copies_a_new_slot_whose_consumer_is_idle(start_postgres):
    lab = start_slot_lab(start_postgres, "--replicas=1")
    lab.alter_system(EAST_NODE, "sync_replication_slots", "off")
    lab.query(HOME_NODE, "SELECT pg_drop_replication_slot('consumer')")
    lab.query(HOME_NODE, CREATE_SLOT.replace("consumer", "idle").format(", failover => true"))
    # The standby has passed the slot's catalog_xmin before it creates its copy.
    lab.commit_on_primary("INSERT INTO payment VALUES (1)")
    lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the commit")
    lab.alter_system(EAST_NODE, "sync_replication_slots", "on")
    statement = "SELECT temporary FROM pg_replication_slots WHERE slot_name = 'idle'"
    retry_sql(lambda: lab.query(EAST_NODE, statement) == [True], "the copy is temporary")
    retry_sql(lambda: lab.query(EAST_NODE, statement) == [False], "the copy is usable")
    lab.run_lab("pause", HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.commit_on_primary("INSERT INTO payment VALUES (2)")
    count_inserts = COUNT_INSERTS.replace("consumer", "idle") + " AND data ~ 'payment'"
    assert lab.query(EAST_NODE, count_inserts) == [2]


@needs_slot_synchronization
def test_agent_copies_many_idle_slots(start_postgres):
    names = [f"tenant_{index:02}_".ljust(63, "x") for index in range(20)]
    lab = start_logical_lab(start_postgres, "--agents", "--replicas=1", max_replication_slots=30)
    for name in names:
        lab.query(HOME_NODE, CREATE_SLOT.replace("consumer", name).format(", failover => true"))
    # The standby has passed each slot's catalog_xmin before it creates its copy.
    lab.commit_on_primary("INSERT INTO payment VALUES (1)")
    lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the commit")
    start_synchronization(lab, EAST_NODE)
    problem = "and 18 more; let the slot's consumer advance"
    wait_until(lambda: problem in lab.run_walwitness("status"), "status counts the slots")
    retry_sql(lambda: get_replica(lab, EAST_NODE)["is_promotable"], "the copies are usable")
    lab.run_lab("pause", HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert set(names) <= set(lab.list_slots(EAST_NODE))


@needs_slot_synchronization
def test_copied_slot_decodes_changes_before_a_catalog_rewrite(start_postgres):
    lab = start_logical_lab(start_postgres, "--replicas=1")
    for statement in (
        "BEGIN; ALTER TABLE payment ADD amount int; INSERT INTO payment VALUES (1, 100); COMMIT",
        "VACUUM FULL",
        "CHECKPOINT",
    ):
        lab.commit_on_primary(statement)
    lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the checkpoint")
    lab.query(EAST_NODE, "CHECKPOINT")
    assert not lab.query(EAST_NODE, "SELECT name FROM pg_ls_logicalmapdir()")
    lab.alter_system(EAST_NODE, "sync_replication_slots", "on")
    lab.kill_nodes(EAST_NODE)
    assert "already a standby" in run_rejoin(lab, EAST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    retry_sql(lambda: not lab.query(EAST_NODE, "SELECT pg_is_in_recovery()")[0], "it is promoted")
    changes = lab.query(EAST_NODE, "SELECT data FROM pg_logical_slot_get_changes("
                        "'consumer', NULL, NULL) WHERE data ~ 'payment'")
    assert changes == ["table public.payment: INSERT: id[integer]:1 amount[integer]:100"]


@needs_slot_synchronization
def test_standby_that_lists_a_missing_synchronized_slot_is_reported(start_postgres):
    lab = start_slot_lab(start_postgres, "--replicas=1")
    lab.alter_system(EAST_NODE, "synchronized_standby_slots", "absent")
    problem = "would wait for the slot absent"
    wait_until(lambda: problem in lab.run_walwitness("status"), "status names the slot")
    lab.alter_system(EAST_NODE, "synchronized_standby_slots", "walwitness_confirmed")
    wait_until(lambda: get_replica(lab, EAST_NODE)["is_promotable"], "the advice has helped")


@needs_slot_synchronization
def test_copy_advances_after_the_stream_is_deleted(start_postgres):
    lab = start_slot_lab(start_postgres, "--replicas=1")
    lab.run_walwitness("stream", "delete", STREAM)
    lab.query(HOME_NODE, "INSERT INTO payment VALUES (1) RETURNING id")
    assert lab.query(HOME_NODE, COUNT_INSERTS + " AND data ~ 'payment'") == [1]
    statement = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'consumer'"
    position = lab.query(HOME_NODE, statement)
    wait_until(lambda: lab.query(EAST_NODE, statement) == position, "the copy is current")


@needs_slot_synchronization
def test_slot_of_a_stopped_consumer_follows_promotions_of_rejoined_nodes(start_postgres):
    lab = start_slot_lab(start_postgres)
    enable_synchronization(lab, WEST_NODE)
    # The slot's WAL ends up in neither a rewind nor a base backup.
    lab.commit_on_primary("INSERT INTO payment VALUES (0)")
    lab.write_log(20)
    candidates = (EAST_NODE, HOME_NODE, WEST_NODE, HOME_NODE)
    for row_id, name in enumerate(candidates, 1):
        if name == WEST_NODE:
            lab.kill_nodes(name, wipe=True)
        lab.retry_walwitness("promote", STREAM, "--to", name)
        retry_sql(lambda: not lab.query(name, "SELECT pg_is_in_recovery()")[0], "it is promoted")
        lab.commit_on_primary(f"INSERT INTO payment VALUES ({row_id})")
    changes = lab.query(HOME_NODE, "SELECT data FROM pg_logical_slot_get_changes("
                        "'consumer', NULL, NULL) WHERE data ~ 'payment'")
    expected_changes = [f"table public.payment: INSERT: id[integer]:{index}" for index in range(5)]
    assert changes == expected_changes
    lab.wait_for_stream(
        "the agents have started the former primaries",
        lambda entry: all(replica["is_connected"] for replica in entry["replicas"]),
    )


@needs_slot_synchronization
def test_slot_is_synchronized_through_a_new_owner(start_postgres):
    lab = start_slot_lab(start_postgres, "--witnesses=2")
    lab.destroy_owning_witness()
    lab.commit_on_primary("INSERT INTO payment VALUES (0)")
    assert lab.query(HOME_NODE, COUNT_INSERTS + " AND data ~ 'payment'") == [1]
    statement = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'consumer'"
    position = lab.query(HOME_NODE, statement)
    wait_until(lambda: lab.query(EAST_NODE, statement) == position, "the copy is current")
    lab.commit_on_primary("INSERT INTO payment VALUES (1), (2)")
    lab.run_lab("pause", HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.commit_on_primary("INSERT INTO payment SELECT generate_series(3, 6)")
    assert lab.query(EAST_NODE, COUNT_INSERTS + " AND data ~ 'payment'") == [6]


def test_copied_slot_follows_a_failover(stream):
    primary, standby = stream.primary, stream.add_standby()
    primary.admin.execute(CREATE_SLOT.format(""))
    standby.stop_server(signal.SIGINT)
    for path in ("pg_replslot/consumer", "pg_logical/snapshots", "pg_logical/mappings"):
        target = (standby.data_directory / path).parent
        subprocess.run(["cp", "-a", primary.data_directory / path, target], check=True)
    standby.start_server()
    wait_until(lambda: primary.get_slot_value("walwitness_1", "catalog_xmin"), "feedback arrives")

    stream.commit_rows(1)
    assert consume_rows(stream) == 1

    def advance_copy():
        statement = "SELECT end_lsn::text FROM pg_replication_slot_advance('consumer', %s)"
        return standby.query(statement, get_position(primary)) == get_position(primary)

    wait_until(advance_copy, "the copy is current")
    check_failover(stream, standby)


def test_witness_answers_no_other_sql(stream):
    stream.wait_until_protected()
    conninfo = stream.get_standby_conninfo()
    with pytest.raises(psycopg.OperationalError, match="only physical replication"):
        psycopg.connect(conninfo, application_name="stranger")
    with psycopg.connect(conninfo, autocommit=True) as connection:
        with pytest.raises(psycopg.Error, match="failover slots|only the queries of slot"):
            connection.execute("TABLE pg_authid")
