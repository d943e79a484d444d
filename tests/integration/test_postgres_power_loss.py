"""A primary and its log host lose power while a replica cannot answer before the next term."""

import os
import signal
import time

import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, wait_until
from postgres_lab import PostgresLab, retry_sql


class NoTermError(AssertionError):
    pass


def start_postgres_lab(start_lab, *flags):
    lab = start_lab("--replicas=1", "--region-rtt=0ms", *flags, lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE ledger AS SELECT 1 AS id")
    return lab


def interrupt_power(lab):
    """Returns the term before it. Killing a node restarts its agent, as a reboot does."""
    entry = lab.get_stream()
    with lab.pause_nodes(*CONTROLLERS):
        lab.kill_nodes(entry["log_host"])
        lab.kill_nodes(*lab.list_database_nodes())
        lab.clear_tmpfs_state(entry["log_host"])
        lab.start_nodes(entry["log_host"])
    return entry["term"]


def assert_commits_resume(lab, term):
    primary = lab.wait_for_term_above(term)["primary"]
    lab.commit_on_primary("INSERT INTO ledger VALUES (3)")
    assert lab.query(primary, "SELECT DISTINCT id FROM ledger ORDER BY id") == [1, 2, 3]


def delay_standby(lab):
    lab.run_walwitness("replica", "set", STREAM, EAST_NODE, "--priority=0")
    lab.alter_system(EAST_NODE, "recovery_min_apply_delay", "1h")
    statement = "SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'startup'"

    def is_delayed():
        lab.commit_on_primary("INSERT INTO ledger VALUES (2)")
        return lab.query(EAST_NODE, statement) == ["RecoveryApplyDelay"]

    wait_until(is_delayed, "the standby delays a commit")


def test_commits_resume_before_the_former_primary_has_rejoined(start_lab):
    lab = start_postgres_lab(start_lab, "--agents")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    agent_pid = int((lab.directory / "pids" / f"{HOME_NODE}-agent").read_text().split()[0])
    os.kill(agent_pid, signal.SIGSTOP)
    os.kill(lab.refresh_nodes()[HOME_NODE]["pid"], signal.SIGQUIT)
    lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("INSERT INTO ledger VALUES (2)")

    assert_commits_resume(lab, interrupt_power(lab))


def test_commits_resume_although_the_standby_admits_no_login(start_lab):
    lab = start_postgres_lab(start_lab, "--agents")
    lab.commit_on_primary("INSERT INTO ledger VALUES (2)")
    connection = lab.connect(HOME_NODE)
    connection.execute("BEGIN" + "; SAVEPOINT s; INSERT INTO ledger VALUES (0)" * 100)
    lab.query(HOME_NODE, "CHECKPOINT")
    lsn = lab.commit_marker(HOME_NODE)
    retry_sql(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby replays the checkpoint")
    lab.query(EAST_NODE, "CHECKPOINT")

    assert_commits_resume(lab, interrupt_power(lab))
    connection.close()


def test_commits_resume_although_the_standby_is_delayed(start_lab):
    lab = start_postgres_lab(start_lab, "--agents")
    delay_standby(lab)

    assert_commits_resume(lab, interrupt_power(lab))


@pytest.mark.xfail(reason="only an agent reads a standby's files", raises=NoTermError, strict=True)
def test_commits_resume_although_a_standby_without_an_agent_is_delayed(start_lab):
    lab = start_postgres_lab(start_lab)
    delay_standby(lab)
    term = interrupt_power(lab)
    lab.start_nodes(HOME_NODE, EAST_NODE)
    retry_sql(lambda: lab.query(EAST_NODE, "SELECT 1"), "the standby admits logins")
    lab.wait_for_stream(
        "status names the standby",
        lambda entry: entry["term"] > term
        or f"wait for replica {EAST_NODE}" in entry["unprotected_reason"],
    )

    time.sleep(5)
    entry = lab.get_stream()
    assert entry["state"] != "reconfiguring", "a term was claimed that cannot be activated"
    if entry["term"] == term:
        raise NoTermError(entry["unprotected_reason"])


def test_agent_does_not_answer_for_a_standby_with_later_log(start_lab):
    lab = start_postgres_lab(start_lab, "--agents")
    term = lab.get_stream()["term"]
    with lab.pause_nodes(*CONTROLLERS):
        lab.copy_data_directory(LOG_HOST)
        lsn = lab.commit_marker(HOME_NODE)
        retry_sql(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the commit")
        lab.stop_nodes(EAST_NODE)
        lab.revert_to_copy(LOG_HOST, wipe=True)
        lab.kill_nodes(HOME_NODE)
        lab.start_nodes(LOG_HOST)

    wait_until(lambda: "has a later record" in lab.read_log(EAST_NODE), "the finding")
    entry = lab.wait_for_stream(
        "status names the standby",
        lambda entry: f"wait for replica {EAST_NODE}" in entry["unprotected_reason"],
    )
    assert entry["term"] == term
    lab.start_nodes(EAST_NODE)
    lab.wait_for_term_above(term)
