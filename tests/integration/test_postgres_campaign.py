"""Runs a short campaign, and shows that each of its checks can fail."""

import contextlib
import random
import shutil
import time

import psycopg
import pytest

from lab import HOME_NODE
from module_server import run_module_server
from postgres_campaign import FAULTS, LAB_FLAGS, Campaign
from postgres_clients import SCHEMA, run_transaction
from postgres_history import (
    History,
    Outcome,
    Probe,
    Read,
    Transaction,
    check_history,
    check_outcomes,
)
from postgres_lab import PostgresLab, retry_sql
from postgres_node_checks import (
    SEGMENT_BYTES,
    WalComparison,
    check_balances,
    check_dumps,
    check_pages,
    get_segment_suffix,
)

LAB_COUNT = 3


@pytest.fixture
def campaign(request, start_lab):
    flags = (*LAB_FLAGS, f"--witnesses={getattr(request, 'param', 1)}")
    campaign = Campaign(start_lab(*flags, lab_type=PostgresLab), seed=1)
    yield campaign
    campaign.clients.request_stop()


def get_check_names(violations):
    return {check_name for check_name, _ in violations}


@pytest.mark.parametrize(
    "fault_names",
    [("cut_record", "freeze_log_host"), ("freeze_primary", "kill_standby", "restart_log_host")],
    ids="-".join,
)
def test_campaign_finds_no_violation(campaign, fault_names):
    for name in fault_names:
        campaign.run_fault(name)
    report = campaign.finish()
    assert report.violations == []
    assert report.counts["reads checked for staleness"] > 0
    assert report.counts["write replies checked for staleness"] > 0
    assert report.counts["transactions acknowledged without RETURNING"] > 0
    for name in ("failovers", "reads", "transactions acknowledged", "WAL bytes compared"):
        assert report.counts[name] > 0, name


@pytest.mark.fault_campaign
@pytest.mark.parametrize("campaign", [1, 2], indirect=True, ids="witnesses={}".format)
@pytest.mark.parametrize("lab_index", range(LAB_COUNT))
def test_every_fault_causes_no_violation(campaign, lab_index):
    for name in list(FAULTS)[lab_index::LAB_COUNT]:
        campaign.run_fault(name)
    report = campaign.finish()
    assert report.violations == []
    assert report.counts["failovers"] > 0


def test_campaign_fails_when_commits_do_not_wait(campaign):
    lab, clients = campaign.lab, campaign.clients
    lab.alter_system(HOME_NODE, "walwitness.enforce", "allow_data_loss")
    campaign.run_fault("freeze_log_host")
    lab.alter_system(HOME_NODE, "walwitness.enforce", "on")
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    old_primary = lab.get_stream()["primary"]
    lab.run_lab("partition", old_primary)
    # Neither the witness nor a controller can see this change.
    lab.alter_system(old_primary, "walwitness.enforce", "allow_data_loss")
    lab.wait_for_new_primary(old_primary)
    lab.commit_on_primary("SELECT")
    retry_sql(
        lambda: "fenced_acknowledgement" in get_check_names(check_history(clients.history, {})),
        "both primaries acknowledge",
    )
    # A read that began before the change is held until walwitness.confirmation_timeout.
    start_time = time.monotonic()
    retry_sql(
        lambda: any(
            read.node == old_primary and read.confirm_reads and read.start_time > start_time
            for read in clients.history.reads.copy()
        ),
        "the old primary answers a new read",
    )
    lab.run_lab("heal")
    campaign.repair_lab()
    assert get_check_names(campaign.finish().violations) >= {
        "commit_without_witness",
        "unconfirmed_read",
        "lost_transaction",
        "fenced_acknowledgement",
        "abandoned_read",
        "stale_read",
    }


@pytest.mark.parametrize(
    "history, check_name",
    [
        (History([Transaction(1, "a", 0, 1, Outcome.ABORTED)]), "aborted_transaction_applied"),
        (History(reads=[Read("a", 0, [1], [1]), Read("a", 1, [0], [0])]), "backward_read"),
        (History(reads=[Read("a", 0, [1], [1], is_balanced=False)]), "non_atomic_read"),
        (History(probes=[Probe("a", 1, is_visible=False)]), "stale_write_reply"),
        (
            History(
                [Transaction(1, "b", 0, 1, Outcome.ACKNOWLEDGED)],
                [Read("a", 3, [0], [0], start_time=2, is_primary=True)],
            ),
            "stale_read",
        ),
    ],
)
def test_history_check_fails(history, check_name):
    assert get_check_names(check_history(history, {1: (0, 1)})) == {check_name}


def invert_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def test_node_checks_fail_on_damage(campaign, tmp_path):
    lab = campaign.lab
    campaign.clients.stop_threads()
    primary, (standby, _) = campaign.repair_lab()
    old_dump = lab.dump_cluster(primary)
    lab.commit_on_primary("SELECT pg_switch_wal()")
    begin_lsn = lab.commit_marker(primary)
    lab.commit_on_primary("UPDATE pgbench_branches SET bbalance = bbalance + 1")
    end_lsn = lab.commit_marker(primary)
    retry_sql(lambda: lab.has_replayed(standby, end_lsn), f"{standby} replays the update")

    assert get_check_names(check_dumps(lab, old_dump, [standby])) == {"different_dump"}
    assert get_check_names(check_balances(lab, standby, pgbench_commit_count=10**9)) == {
        "unbalanced_accounts",
        "lost_pgbench_transaction",
    }

    shutil.copytree(lab.get_data_directory(standby) / "pg_wal", tmp_path / "pg_wal")
    arguments = (lab.get_data_directory(primary), tmp_path, begin_lsn, end_lsn)
    assert get_check_names(WalComparison().check_range(*arguments)) == set()
    segment_path = max(tmp_path.glob(f"pg_wal/*{get_segment_suffix(begin_lsn)}"))
    invert_byte(segment_path, (end_lsn - 16) % SEGMENT_BYTES)
    assert get_check_names(WalComparison().check_range(*arguments)) == {"different_wal", "waldump"}
    check_unflushed_range = WalComparison().check_unflushed_range
    assert get_check_names(check_unflushed_range(*arguments)) == {"different_wal", "waldump"}
    # The copy now stands for a primary whose last record is unfinished, and then damaged.
    arguments = (tmp_path, lab.get_data_directory(primary), begin_lsn, end_lsn)
    for content, expected_names in ((b"\x00", set()), (b"\xff", {"different_wal"})):
        with segment_path.open("r+b") as file:
            file.seek((end_lsn - 16) % SEGMENT_BYTES)
            file.write(content * 16)
        assert get_check_names(check_unflushed_range(*arguments)) == expected_names
    shutil.rmtree(tmp_path / "pg_wal")

    assert get_check_names(check_pages(lab, primary)) == set()
    set_index_state = "UPDATE pg_index SET indisready = {} WHERE indrelid = 'register'::regclass"
    lab.commit_on_primary(set_index_state.format("false"))
    lab.commit_on_primary("INSERT INTO register VALUES (-1, 0, 0)")
    lab.commit_on_primary(set_index_state.format("true"))
    assert get_check_names(check_pages(lab, primary)) == {"amcheck"}


def test_transaction_that_fails_at_commit_is_recorded_as_aborted():
    """In the extended protocol, the server sends CommandComplete before the error."""
    with run_module_server(preload_setting=None, synchronous_commit="local") as server:
        server.admin.execute(SCHEMA)
        server.admin.execute(
            "ALTER TABLE written ADD FOREIGN KEY (id) REFERENCES payment INITIALLY DEFERRED;"
            "INSERT INTO payment SELECT generate_series(0, 19, 2)"
        )
        generator = random.Random(1)
        transactions = [Transaction(index, "a", 0, is_deferrable=True) for index in range(20)]
        for transaction in transactions:
            # `run_transaction` abandons a slow statement.
            with contextlib.suppress(psycopg.OperationalError):
                run_transaction(server.connect("postgres"), transaction, generator)
        written_ids = {row[0] for row in server.admin.execute("SELECT id FROM written")}
    assert list(check_outcomes(History(transactions), written_ids)) == []
    assert {Outcome.ACKNOWLEDGED, Outcome.ABORTED} <= {t.outcome for t in transactions}
