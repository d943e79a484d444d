"""A standby that was down during a promotion is promotable only with a usable copy of each slot."""

import subprocess

from lab import EAST_NODE, HOME_NODE, STREAM, WEST_NODE, wait_until
from postgres_lab import retry_sql
from standalone_postgres import POSTGRES_DIRECTORY
from test_postgres_slot_catalog_rows import create_dead_catalog_row, get_catalog_xmin
from test_postgres_slot_failover import CREATE_SLOT, get_replica

SERVER_VERSION = subprocess.check_output([POSTGRES_DIRECTORY / "postgres", "-V"]).split()[2]
HAS_INVALIDATION = SERVER_VERSION >= b"16"
POSITION_QUERY = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'consumer'"


def copy_slot(lab, primary, standby):
    """The steps of docs/postgresql-logical.md, which every version can follow."""
    lab.stop_nodes(standby)
    for path in ("pg_replslot/consumer", "pg_logical/snapshots"):
        source, target = (lab.get_data_directory(name) / path for name in (primary, standby))
        subprocess.run(["cp", "-a", source, target.parent], check=True)
    lab.start_nodes(standby)


def wait_for_reason(lab, text):
    wait_until(
        lambda: text in get_replica(lab, WEST_NODE)["unpromotable_reason"], f"status has '{text}'"
    )


def start_promoted_lab(start_postgres):
    """Both standbys have a copy, and EAST_NODE is promoted while WEST_NODE is down."""
    lab, workload = start_postgres("--database-flags=--wal_level=logical --hot_standby_feedback=on")
    workload.stop_threads()
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    lab.query(HOME_NODE, CREATE_SLOT.format(""))
    for name in (EAST_NODE, WEST_NODE):
        copy_slot(lab, HOME_NODE, name)
    retry_sql(lambda: get_catalog_xmin(lab, HOME_NODE, "walwitness_feedback"), "feedback arrives")
    lab.stop_nodes(WEST_NODE)
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.retry_walwitness("replica", "remove", STREAM, HOME_NODE, "--force")
    return lab


def test_standby_whose_catalog_rows_were_removed_is_not_promotable(start_postgres):
    lab = start_promoted_lab(start_postgres)
    create_dead_catalog_row(lab, EAST_NODE)
    lab.commit_on_primary("VACUUM pg_class")
    lab.start_nodes(WEST_NODE)
    wait_for_reason(lab, "consumer is invalidated" if HAS_INVALIDATION else "advance the copy")
    assert not lab.get_stream()["is_protected"]

    lab.query(EAST_NODE, "CHECKPOINT")
    copy_slot(lab, EAST_NODE, WEST_NODE)
    if not HAS_INVALIDATION:
        (position,) = lab.query(EAST_NODE, POSITION_QUERY)
        advance = f"SELECT pg_replication_slot_advance('consumer', '{position}')"
        retry_sql(lambda: lab.query(WEST_NODE, advance), "the copy advances")
    lab.wait_for_stream("the advice has helped", lambda entry: entry["is_protected"])


def test_standby_whose_copy_has_kept_its_rows_is_promotable(start_postgres):
    lab = start_promoted_lab(start_postgres)
    lab.start_nodes(WEST_NODE)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
