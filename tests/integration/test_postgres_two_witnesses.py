"""What two witnesses change on a PostgreSQL primary: its list, its slots and their fence."""

import subprocess

import pytest

from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    wait_until,
)
from postgres_lab import retry_sql
from standalone_postgres import POSTGRES_DIRECTORY

NAMES = "synchronous_standby_names"


def get_witness_names(lab):
    """Returns each host's application_name and slot."""
    entry = lab.get_stream()
    prefix = f"walwitness_{entry['term']}"
    return {
        witness["name"]: f"{prefix}_{witness['added_revision']}".removesuffix("_0")
        for witness in entry["witnesses"]
    }


def attach_stream(lab, *flags, witness_count=2):
    for name in lab.list_database_nodes():
        role, node = "primary" if name == HOME_NODE else "standby", lab.nodes[name]
        flags += (f"--{role}={name}={node['address']}@{node['region']}",)
    lab.run_walwitness("postgres", "attach", STREAM, f"--witnesses={witness_count}", *flags)


def test_removed_owner_that_no_controller_reaches_gets_no_more_wal(start_postgres):
    lab, workload = start_postgres("--witnesses=2")
    names = get_witness_names(lab)
    for peer in lab.nodes:
        if lab.nodes[peer]["kind"] in ("controller", "etcd"):
            lab.run_lab("partition", LOG_HOST, peer)
    with lab.pause_nodes(LOG_HOST):
        lab.wait_for_stream("the mirror is the owner", lambda entry: entry["log_host"] != LOG_HOST)

    missing_slot = f'slot "{names[LOG_HOST]}" does not exist'
    wait_until(lambda: missing_slot in lab.read_log(LOG_HOST), "the old owner is refused")
    assert f"{names[LOG_HOST]}," not in lab.query(HOME_NODE, f"SHOW {NAMES}")[0]
    assert names[SPARE_HOST] in lab.list_slots(HOME_NODE)
    workload.verify_nodes()


@pytest.mark.parametrize("dead_host", [LOG_HOST, SPARE_HOST])
def test_dead_witness_keeps_bounded_wal_without_controllers(start_postgres, dead_host):
    lab, workload = start_postgres()
    lab.run_walwitness("stream", "delete", STREAM)
    attach_stream(lab, f"--log-host={LOG_HOST}", "--primary-retention=4MiB")
    lab.wait_for_witnesses(2)
    lab.wait_until_unthrottled(LOG_HOST, SPARE_HOST)
    statement = "SELECT max(pg_current_wal_lsn() - restart_lsn) < 8e6 FROM pg_replication_slots"
    with lab.pause_nodes(*CONTROLLERS):
        lab.kill_nodes(dead_host)
        lab.write_log(16)
        wait_until(lambda: lab.query(HOME_NODE, statement)[0], "every slot has advanced")
    lab.start_nodes(dead_host)
    workload.verify_nodes()


def test_client_with_the_name_of_a_dead_witness_prevents_a_promotion(start_postgres, tmp_path):
    lab, _ = start_postgres("--witnesses=2")
    name = get_witness_names(lab)[SPARE_HOST]
    command = [POSTGRES_DIRECTORY / "pg_receivewal", "--synchronous", f"--directory={tmp_path}"]
    command.append(f"--dbname={lab.get_conninfo(HOME_NODE)} application_name={name}")
    with lab.pause_nodes(*CONTROLLERS):
        lab.kill_nodes(SPARE_HOST)
        with subprocess.Popen(command) as receiver:
            try:
                lab.wait_for_stream(
                    "the owner finds the client",
                    lambda entry: "--allow-data-loss" in entry["unprotected_reason"],
                )
            finally:
                receiver.kill()


def test_attach_restores_a_cleared_list_and_delete_removes_every_slot(start_postgres):
    lab, workload = start_postgres("--witnesses=2")
    lab.run_walwitness("move", STREAM, "--to", "host-east-0")
    lab.wait_for_witnesses(2)
    lab.alter_system(HOME_NODE, NAMES, "")
    lab.wait_for_stream("it is unprotected", lambda entry: not entry["is_protected"])

    attach_stream(lab)

    (listed_names,) = lab.query(HOME_NODE, f"SHOW {NAMES}")
    assert all(f"{name}," in listed_names for name in get_witness_names(lab).values())
    workload.verify_nodes()
    lab.run_walwitness("stream", "delete", STREAM)
    assert lab.list_slots(HOME_NODE) == []
    lsn = lab.commit_marker(HOME_NODE)
    for name in (EAST_NODE, WEST_NODE):
        retry_sql(lambda: lab.has_replayed(name, lsn), f"{name} streams from the primary")
