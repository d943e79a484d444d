"""A primary that commits without its witness must not be replaced by a standby."""

import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    CommandError,
    wait_until,
)
from postgres_lab import retry_sql

NAMES = "synchronous_standby_names"
REFUSAL = "may have acknowledged commits that the witness lacks"


def override_module(lab, name=HOME_NODE):
    lab.alter_system(name, "walwitness.enforce", "allow_data_loss")
    lab.alter_system(name, NAMES, "")


def restore_module(lab):
    lab.alter_system(HOME_NODE, NAMES, f"walwitness_{lab.get_stream()['term']}")
    lab.alter_system(HOME_NODE, "walwitness.enforce", "on")


def attach_again(lab):
    nodes = [
        f"--{'primary' if name == HOME_NODE else 'standby'}={name}={lab.nodes[name]['address']}"
        for name in lab.list_database_nodes()
    ]
    assert "is protected" in lab.run_walwitness("postgres", "attach", STREAM, *nodes)


def wait_for_controller_log(lab, text):
    wait_until(
        lambda: any(text in lab.read_log(name) for name in CONTROLLERS),
        f"a controller logs '{text}'",
    )


def assert_failover_is_refused(lab):
    """Requires a dead primary."""
    wait_until(
        lambda: lab.get_stream()["primary"] != HOME_NODE
        or any(REFUSAL in lab.read_log(name) for name in CONTROLLERS),
        "a controller decides on the failover",
    )
    assert lab.get_stream()["primary"] == HOME_NODE
    with pytest.raises(CommandError, match=REFUSAL):
        lab.run_walwitness("promote", STREAM, "--trust-disk", "--retry-timeout=0")


def test_observation_of_the_witness_survives_its_restart(start_postgres):
    lab, workload = start_postgres()
    lab.run_lab("pause", *CONTROLLERS)
    override_module(lab)
    lab.wait_for_stream("it is unprotected", lambda entry: NAMES in entry["unprotected_reason"])
    lab.stop_nodes(LOG_HOST)
    workload.wait_for_commits()
    lab.kill_nodes(HOME_NODE)
    lab.start_nodes(LOG_HOST)
    lab.run_lab("resume", *CONTROLLERS)
    assert_failover_is_refused(lab)
    assert REFUSAL in lab.get_stream()["unprotected_reason"]

    lab.start_nodes(HOME_NODE)
    assert lab.wait_for_term_above(1)["primary"] == HOME_NODE
    restore_module(lab)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_new_primary(HOME_NODE)
    workload.verify_nodes(absent_nodes={HOME_NODE})


def test_observation_of_the_controller_suffices(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    lab.stop_nodes(LOG_HOST)
    override_module(lab)
    workload.wait_for_commits()
    wait_for_controller_log(lab, "refusing promotions")
    lab.kill_nodes(HOME_NODE)
    lab.start_nodes(LOG_HOST)
    lab.wait_for_stream("the log host serves", lambda entry: entry["state"] == "no_primary")
    with pytest.raises(CommandError, match=REFUSAL):
        lab.run_walwitness("promote", STREAM)

    lab.run_walwitness("promote", STREAM, "--allow-data-loss")
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    with pytest.raises(AssertionError, match="acknowledged transactions are lost"):
        workload.verify_nodes()
    with pytest.raises(CommandError, match="--discard-lost-commits"):
        lab.run_lab("rejoin", HOME_NODE)
    lab.start_nodes(HOME_NODE)
    enforce = retry_sql(lambda: lab.query(HOME_NODE, "SHOW walwitness.enforce"), "it has rejoined")
    assert enforce == ["on"]


def test_observation_survives_a_move(start_postgres):
    lab, _ = start_postgres()
    lab.run_lab("pause", *CONTROLLERS)
    override_module(lab)
    lab.run_lab("partition", HOME_NODE, LOG_HOST)
    lab.run_walwitness("move", STREAM, "--to", SPARE_HOST)
    lab.kill_nodes(HOME_NODE)
    lab.run_lab("resume", *CONTROLLERS)
    assert_failover_is_refused(lab)


def test_switchover_asks_the_primary(start_postgres):
    lab, workload = start_postgres()
    lab.run_lab("pause", *CONTROLLERS)
    lab.run_lab("partition", HOME_NODE, LOG_HOST)
    override_module(lab)
    workload.wait_for_commits()
    with pytest.raises(CommandError, match=REFUSAL):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=0")
    assert lab.get_stream()["term"] == 1


def test_promotion_stays_refused_until_the_witness_has_caught_up(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--stream-cap=64MiB", "--no-auto-failover")
    lab.stop_nodes(EAST_NODE)
    override_module(lab)
    lab.write_log(96)
    lab.commit_on_primary("CREATE TABLE beyond_cap ()")
    restore_module(lab)
    stopped_standby = f"{EAST_NODE}: it does not answer: [^;]*; start it[^;]*"
    expected_reason = re.compile(f"{stopped_standby}; primary {HOME_NODE} {REFUSAL}")
    lab.wait_for_stream(
        "only the standby and the catch-up are missing",
        lambda entry: expected_reason.match(entry["unprotected_reason"]),
    )
    later_time = lab.query(HOME_NODE, "SELECT now() + '3s'")[0]
    statement = (
        "SELECT pid FROM pg_stat_activity "
        f"WHERE application_name = 'walwitness_auxiliary' AND query_start > '{later_time}'"
    )
    wait_until(lambda: lab.query(HOME_NODE, statement), "the witness has repeated its check")
    assert REFUSAL in lab.get_stream()["unprotected_reason"]
    assert lab.read_metrics(LOG_HOST)[f'walwitness_stream_protected{{stream="{STREAM}"}}'] == 0

    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.run_walwitness("promote", STREAM)
    assert lab.query(EAST_NODE, "SELECT count(*) FROM beyond_cap") == [0]
    workload.verify_nodes(absent_nodes={HOME_NODE})


def test_override_that_starts_with_the_standbys_needs_no_observer(start_postgres):
    lab, workload = start_postgres("--replicas=1")
    lab.run_lab("pause", *CONTROLLERS)
    lab.stop_nodes(LOG_HOST)
    for name in (EAST_NODE, HOME_NODE):
        override_module(lab, name)
    workload.wait_for_commits()
    lab.kill_nodes(HOME_NODE)
    lab.start_nodes(LOG_HOST)
    with pytest.raises(CommandError, match="names no witness"):
        lab.run_walwitness("promote", STREAM)

    lab.start_nodes(HOME_NODE)
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_for_term_above(1)
    attach_again(lab)
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_new_primary(HOME_NODE)
    assert set(workload.acknowledged_rows.copy()) <= set(
        lab.query(EAST_NODE, "SELECT id FROM ledger")
    )


def test_observation_revokes_a_running_promotion(start_postgres):
    lab, workload = start_postgres("--no-auto-failover")
    lab.run_lab("partition", EAST_NODE, LOG_HOST)
    workload.wait_for_commits()
    with ThreadPoolExecutor() as executor:
        # Without an override, the readiness check refuses the cut-off standby before the claim.
        arguments = ("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=0", "--trust-disk")
        promotion = executor.submit(lab.run_walwitness, *arguments)
        wait_until(lambda: "walwitness_handover" in lab.list_slots(HOME_NODE), "it is sealed")
        override_module(lab)
        with pytest.raises(CommandError, match="superseded"):
            promotion.result()
    assert lab.wait_for_term_above(1)["primary"] == HOME_NODE
    assert REFUSAL in lab.get_stream()["unprotected_reason"]


def test_module_cannot_be_turned_off(start_postgres):
    lab, _ = start_postgres()
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="walwitness stream delete"):
        lab.alter_system(HOME_NODE, "walwitness.enforce", "off")
    with (lab.get_data_directory(HOME_NODE) / "postgresql.auto.conf").open("a") as file:
        file.write("walwitness.enforce = off\n")
    lab.alter_system(HOME_NODE, NAMES, "")
    retry_sql(lambda: lab.query(HOME_NODE, f"SHOW {NAMES}") == [""], "the server has reloaded")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        lab.query(HOME_NODE, "CREATE TABLE alone ()", options="")


def test_detach_refuses_promotions_before_it_changes_the_primary(start_postgres):
    lab, _ = start_postgres()
    # Only another controller's session keeps the lock.
    with lab.connect(HOME_NODE) as connection:
        connection.execute("SET application_name = walwitness_control")
        connection.execute("SELECT pg_advisory_lock(8602275989016047219)")
        with pytest.raises(CommandError, match="did not finish a request"):
            lab.run_walwitness("stream", "delete", STREAM)
        wait_until(
            lambda: "connection to client lost" in lab.read_log(HOME_NODE),
            "the server ends the abandoned statement",
        )
        assert "statement timeout" not in lab.read_log(HOME_NODE)
    assert lab.query(HOME_NODE, "SHOW walwitness.enforce") == ["on"]
    assert "is being detached" in lab.get_stream()["unprotected_reason"]
    with pytest.raises(CommandError, match="is being detached"):
        lab.run_walwitness("promote", STREAM, "--retry-timeout=0")

    attach_again(lab)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
