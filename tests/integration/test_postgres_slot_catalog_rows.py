"""A promoted node retains the catalog rows that a stopped standby's failover slot needs."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from lab import EAST_NODE, HOME_NODE, STREAM, WEST_NODE, wait_until
from postgres_lab import retry_sql
from test_postgres_slot_failover import (
    COUNT_INSERTS,
    enable_synchronization,
    get_replica,
    needs_slot_synchronization,
    start_logical_lab,
)

pytestmark = needs_slot_synchronization


@pytest.fixture
def lab(start_postgres):
    """Both standbys have a copy of the slot, and WEST_NODE is stopped."""
    lab = start_logical_lab(start_postgres)
    for name in (EAST_NODE, WEST_NODE):
        enable_synchronization(lab, name)
    lab.stop_nodes(WEST_NODE)
    lab.expected_dead_nodes.add(HOME_NODE)
    return lab


def get_catalog_xmin(lab, name, slot_name):
    statement = f"""SELECT coalesce(max(catalog_xmin::text::bigint), 0)
        FROM pg_replication_slots WHERE slot_name = '{slot_name}'"""
    return lab.query(name, statement)[0]


def create_dead_catalog_row(lab, primary):
    """Returns a transaction ID that follows the row's update, and that the consumer has passed."""
    lab.commit_on_primary("GRANT SELECT ON payment TO PUBLIC")
    (transaction_id,) = lab.query(primary, "SELECT txid_current()")

    def has_consumer_advanced():
        lab.query(primary, "CHECKPOINT")
        lab.query(primary, COUNT_INSERTS)
        return get_catalog_xmin(lab, primary, "consumer") > transaction_id

    wait_until(has_consumer_advanced, "the primary's slot no longer needs the row")
    return transaction_id


def read_invalidation_after_replay(lab):
    """Starts WEST_NODE, and returns its copy's invalidation_reason once it has caught up."""
    lsn = retry_sql(lambda: lab.commit_marker(EAST_NODE), "the primary commits")
    # The synchronization worker would replace an invalidated copy.
    with open(lab.get_data_directory(WEST_NODE) / "postgresql.auto.conf", "a") as settings:
        settings.write("sync_replication_slots = off\n")
    lab.start_nodes(WEST_NODE)
    retry_sql(lambda: lab.has_replayed(WEST_NODE, lsn), "the standby has replayed the vacuum")
    statement = "SELECT invalidation_reason FROM pg_replication_slots WHERE slot_name = 'consumer'"
    (reason,) = lab.query(WEST_NODE, statement)
    return reason


def test_promoted_node_retains_catalog_rows_until_every_standby_reports(lab):
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.retry_walwitness("replica", "remove", STREAM, HOME_NODE, "--force")

    def get_stored_xmin():
        return get_catalog_xmin(lab, EAST_NODE, "walwitness_feedback")

    lower_bound = retry_sql(get_stored_xmin, "walwitness_feedback has a catalog_xmin")
    create_dead_catalog_row(lab, EAST_NODE)
    lab.commit_on_primary("VACUUM pg_class")
    assert read_invalidation_after_replay(lab) is None
    wait_until(lambda: get_stored_xmin() > lower_bound, "walwitness_feedback follows the copy")


@pytest.mark.xfail(
    reason="a vacuum can precede the witness's first update of walwitness_feedback",
    raises=pytest.fail.Exception,
    strict=False,
)
def test_vacuum_at_the_promotion_keeps_catalog_rows(lab):
    transaction_id = create_dead_catalog_row(lab, HOME_NODE)
    wait_until(
        lambda: get_catalog_xmin(lab, EAST_NODE, "consumer") > transaction_id,
        "the running standby's copy no longer needs the row",
    )
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(lab.retry_walwitness, "promote", STREAM, "--to", EAST_NODE)
        # Without a delay between attempts, the vacuum starts as soon as recovery has ended.
        while not promotion.done():
            try:
                with lab.connect(EAST_NODE) as connection:
                    connection.execute("VACUUM pg_class")
                break
            except psycopg.Error:
                continue
        promotion.result()
    if reason := read_invalidation_after_replay(lab):
        pytest.fail(f"the stopped standby's copy has invalidation_reason={reason}")


def test_standby_is_not_promotable_before_it_has_replayed_a_vacuum(lab):
    # The witness then cannot retain the rows of a standby that has not reported.
    lab.commit_on_primary("REVOKE SELECT ON pg_database FROM PUBLIC")
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.retry_walwitness("replica", "remove", STREAM, HOME_NODE, "--force")
    create_dead_catalog_row(lab, EAST_NODE)
    lab.commit_on_primary("VACUUM pg_class")
    # The delay stands for a backlog that the standby has yet to receive.
    with open(lab.get_data_directory(WEST_NODE) / "postgresql.auto.conf", "a") as settings:
        settings.write("sync_replication_slots = off\nrecovery_min_apply_delay = '1h'\n")
    lab.start_nodes(WEST_NODE)
    problem = "consumer can need catalog rows that the primary has removed"
    wait_until(
        lambda: problem in get_replica(lab, WEST_NODE)["unpromotable_reason"], "status says so"
    )
    statement = "SELECT invalidation_reason FROM pg_replication_slots WHERE slot_name = 'consumer'"
    assert lab.query(WEST_NODE, statement) == [None]
