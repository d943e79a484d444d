"""Operator mistakes that would stop a failover must show in the status and the metrics."""

import contextlib
import json
import os
import re
import signal
import time

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE
from lab import CommandError, wait_until
from postgres_lab import ADMINISTRATIVE, PostgresLab
from postgres_stream import parse_lsn

STANDBYS = (EAST_NODE, WEST_NODE)
# The interval of the checks, and a margin.
CHECK_SECONDS = 6


def get_replica(entry, name):
    return next(replica for replica in entry["replicas"] if replica["name"] == name)


def wait_for_protection_metric(lab, expected_value):
    series = f'walwitness_stream_protected{{stream="{STREAM}"}}'
    wait_until(lambda: lab.read_metrics(LOG_HOST)[series] == expected_value, f"{series} agrees")


def wait_for_promotable_replicas(lab):
    return lab.wait_for_stream(
        "every replica is promotable",
        lambda entry: entry["is_protected"] and all(r["is_promotable"] for r in entry["replicas"]),
    )


@contextlib.contextmanager
def prepend_line(lab, name, file_name, line, should_reload=True):
    path = lab.get_data_directory(name) / file_name
    content = path.read_text()
    path.write_text(f"{line}\n{content}")
    if should_reload:
        lab.query(name, "SELECT pg_reload_conf()")
    yield
    path.write_text(content)
    lab.query(name, "SELECT pg_reload_conf()")


def misspell_parameter(lab, name):
    return prepend_line(lab, name, "postgresql.conf", "work_memory = 8MB")


def reject_witness(lab, name):
    return prepend_line(lab, name, "pg_hba.conf", "host replication walwitness all reject")


def reject_witness_at_next_reload(lab, name):
    time.sleep(1)  # Modification times have a resolution of one second.
    return prepend_line(lab, name, "pg_hba.conf", "host all walwitness all reject", False)


def refuse_writes(lab, name):
    return prepend_line(lab, name, "postgresql.conf", "default_transaction_read_only = on")


@contextlib.contextmanager
def change_mode(path, mode):
    previous_mode = path.stat().st_mode
    path.chmod(mode)
    yield
    path.chmod(previous_mode)


def protect_data_directory(lab, name):
    return change_mode(lab.get_data_directory(name), 0o500)


def protect_archive_status(lab, name):
    return change_mode(lab.get_data_directory(name) / "pg_wal/archive_status", 0o500)


@contextlib.contextmanager
def pause_replay(lab, name):
    lab.query(name, "SELECT pg_wal_replay_pause()")
    yield
    lab.query(name, "SELECT pg_wal_replay_resume()")


@contextlib.contextmanager
def freeze_replay(lab, name):
    [pid] = lab.query(name, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'")
    os.kill(pid, signal.SIGSTOP)
    try:
        lab.commit_marker(HOME_NODE)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def use_slots(lab, name):
    with lab.connect(name, ADMINISTRATIVE) as connection:
        connection.execute(
            "SELECT pg_create_physical_replication_slot('other_' || index, false, true) "
            "FROM generate_series(2, current_setting('max_replication_slots')::int) AS index"
        )
        yield


@contextlib.contextmanager
def use_connections(lab, name):
    with contextlib.ExitStack() as stack:
        # Leaves the superusers' connections, so that the controller still logs in.
        for _ in range(int(lab.query(name, "SHOW max_connections")[0]) - 4):
            stack.enter_context(psycopg.connect(lab.get_conninfo(name)))
        yield


@contextlib.contextmanager
def stop_server(lab, name):
    lab.stop_nodes(name)
    yield
    lab.start_nodes(name)


@contextlib.contextmanager
def freeze_postmaster(lab, name):
    pid = int((lab.get_data_directory(name) / "postmaster.pid").read_text().split()[0])
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


MISTAKE_GROUPS = {
    "files": (
        ((misspell_parameter, "ignores every reload"), (reject_witness, "pg_hba.conf rejects")),
        ((refuse_writes, "read_only"), (reject_witness_at_next_reload, "since the last reload")),
        ((protect_data_directory, "cannot write its"), (protect_archive_status, "archive_status")),
    ),
    "resources": (
        ((pause_replay, "replay is paused"), (freeze_replay, "behind the log")),
        ((use_slots, "max_replication_slots"), (use_connections, "max_connections")),
        ((freeze_postmaster, "does not answer"), (freeze_postmaster, "does not answer")),
        ((stop_server, "does not answer"), (stop_server, "does not answer")),
    ),
}


@pytest.mark.parametrize("group", MISTAKE_GROUPS)
def test_postgres_mistakes_show_until_they_are_corrected(start_lab, group):
    lab = start_lab(lab_type=PostgresLab)
    for mistakes in MISTAKE_GROUPS[group]:
        wait_for_promotable_replicas(lab)
        wait_for_protection_metric(lab, 1)
        with contextlib.ExitStack() as stack:
            for name, (make_mistake, _) in zip(STANDBYS, mistakes):
                stack.enter_context(make_mistake(lab, name))
            entry = lab.wait_for_stream(
                f"the status has the cause of {mistakes}",
                lambda entry: all(
                    cause in get_replica(entry, name)["unpromotable_reason"]
                    for name, (_, cause) in zip(STANDBYS, mistakes)
                ),
            )
            assert not entry["is_protected"]
            assert all(cause in entry["unprotected_reason"] for _, cause in mistakes)
            wait_for_protection_metric(lab, 0)
    wait_for_promotable_replicas(lab)


def test_harmless_changes_and_one_faulty_standby_leave_the_stream_protected(start_lab):
    lab = start_lab(lab_type=PostgresLab)
    marker_lsn = lab.commit_marker(HOME_NODE)
    lab.alter_system(WEST_NODE, "shared_buffers", "48MB")
    lab.query(WEST_NODE, "SELECT pg_create_physical_replication_slot('backup')")
    settings = (lab.get_data_directory(WEST_NODE) / "postgresql.auto.conf").read_text()
    with misspell_parameter(lab, EAST_NODE), prepend_line(
        lab, WEST_NODE, "postgresql.conf", "geqo_effort = 99"
    ):
        time.sleep(CHECK_SECONDS)
        entry = lab.wait_for_stream(
            "only the faulty standby is not promotable",
            lambda entry: [r["is_promotable"] for r in entry["replicas"]] == [False, True]
            and get_replica(entry, WEST_NODE)["replay_lsn"] >= marker_lsn,
        )
    assert entry["is_protected"] and entry["unprotected_reason"] == ""
    [replay_lsn] = lab.query(WEST_NODE, "SELECT pg_last_wal_replay_lsn()")
    assert get_replica(entry, WEST_NODE)["replay_lsn"] <= parse_lsn(replay_lsn)
    assert entry["primary_address"] == lab.nodes[HOME_NODE]["address"]
    assert entry["witnesses"] == [
        {"name": LOG_HOST, "flush_lsn": entry["flush_lsn"], "state": "counted", "added_revision": 0}
    ]
    assert (lab.get_data_directory(WEST_NODE) / "postgresql.auto.conf").read_text() == settings
    statement = "SELECT slot_name FROM pg_replication_slots"
    wait_until(lambda: lab.query(WEST_NODE, statement) == ["backup"], "no slot is left behind")


def test_every_controller_keeps_a_session_on_each_standby(start_lab):
    lab = start_lab(lab_type=PostgresLab)
    query = """SELECT count(*) FROM pg_stat_activity WHERE application_name = 'walwitness_control'
        AND query = 'EXECUTE walwitness_state' AND state = 'idle'"""
    # The leader's session ends each inspection with another query.
    for name in STANDBYS:
        wait_until(
            lambda: lab.query(name, query)[0] >= len(CONTROLLERS) - 1, f"{name} has the sessions"
        )


def test_failover_skips_a_preferred_standby_that_is_not_promotable(start_lab):
    lab = start_lab(lab_type=PostgresLab)
    lab.run_walwitness("replica", "set", STREAM, EAST_NODE, "--priority=5")
    assert re.search(rf"{EAST_NODE} +active +yes +0/[0-9A-F]+ .* 5 +", lab.run_walwitness("status"))
    with reject_witness(lab, EAST_NODE):
        lab.wait_for_stream(
            "east is not promotable", lambda entry: not entry["replicas"][0]["is_promotable"]
        )
        lab.kill_nodes(HOME_NODE)
        assert lab.wait_for_new_primary(HOME_NODE) == WEST_NODE
        assert lab.get_stream()["term"] == 2


def test_log_hosts_that_cannot_store_a_term_have_no_vote(start_lab):
    lab = start_lab("--log-hosts=1")
    wait_for_promotable_replicas(lab)
    for name in ("host-east-0", "host-west-0"):
        for index in (0, 1):
            path = lab.get_data_directory(name) / f"registry-marks-{index}"
            # A rename, because the host could create a missing file at any moment.
            path.with_suffix(".new").symlink_to(path.parent)
            path.with_suffix(".new").replace(path)
        # A running host keeps its files open.
        lab.kill_nodes(name)
        lab.start_nodes(name)
    entry = lab.wait_for_stream(
        "the votes are missing", lambda entry: "registry-marks" in entry["unprotected_reason"]
    )
    assert "half of the votes" in entry["unprotected_reason"]
    wait_for_protection_metric(lab, 0)


def test_status_filters_and_checks(start_lab):
    lab = start_lab("--streams=2")

    def list_streams(*arguments):
        status = json.loads(lab.run_walwitness("status", "--json", *arguments))
        return [entry["name"] for entry in status["streams"]]

    lab.run_walwitness("stream", "set", "stream-1", "--no-auto-failover")
    assert not lab.get_stream("stream-1")["is_auto_failover_enabled"]
    assert lab.get_stream()["is_auto_failover_enabled"]
    wait_until(lambda: list_streams("--check") == [STREAM, "stream-1"], "the check passes")
    lab.kill_nodes(EAST_NODE)
    wait_until(lambda: list_streams("--problems") == [STREAM], "only one stream has a problem")
    wait_until(lambda: list_streams("stream-1", "--check") == ["stream-1"], "the other passes")
    with pytest.raises(CommandError, match="streams with a problem: 1"):
        lab.run_walwitness("status", STREAM, "--check")
    with pytest.raises(CommandError, match="stream absent does not exist"):
        lab.run_walwitness("status", "absent")
    with pytest.raises(CommandError, match="not in range"):
        lab.run_walwitness("replica", "set", STREAM, WEST_NODE, "--priority=-1")


def test_standbys_must_be_able_to_log_in_again(start_lab):
    lab = start_lab("--tls", lab_type=PostgresLab)
    wait_for_promotable_replicas(lab)
    [users_path] = lab.directory.glob("**/postgres-users*")
    content = users_path.read_text()
    users_path.write_text(f"{STREAM} {STREAM} rotated\n")
    entry = lab.wait_for_stream(
        "the status names the password",
        lambda entry: "password authentication failed" in entry["unprotected_reason"],
    )
    assert all(replica["is_connected"] for replica in entry["replicas"])
    assert "--postgres-users" in entry["unprotected_reason"]
    users_path.write_text(content)
    wait_for_promotable_replicas(lab)


def test_walkv_stream_needs_a_controller_and_a_replica(start_lab):
    lab = start_lab()
    entry = wait_for_promotable_replicas(lab)
    assert entry["primary_address"] == lab.nodes[HOME_NODE]["address"]
    for names, cause in ((CONTROLLERS, "start a controller"), (STANDBYS, "does not answer")):
        lab.kill_nodes(*names)
        lab.wait_for_stream(cause, lambda entry: cause in entry["unprotected_reason"])
        wait_for_protection_metric(lab, 0)
        lab.start_nodes(*names)
        wait_for_promotable_replicas(lab)
        wait_for_protection_metric(lab, 1)
