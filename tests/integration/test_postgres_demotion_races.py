"""Forces races of a demotion; see journal/bug-controller-races-with-a-demotion.md."""

import contextlib
import os
import shutil
import signal
import time
from concurrent import futures

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, run_program, wait_until
from postgres_lab import ADMINISTRATIVE, PostgresLab, retry_sql
from postgres_rejoin import run_rejoin

LOCK_WAITER_QUERY = """SELECT pid FROM pg_stat_activity
    WHERE application_name = 'walwitness_control'
    AND (wait_event = 'advisory' OR query ~ 'has_other_holder' AND wait_event = 'PgSleep')"""


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def test_controller_that_waits_for_the_lock_does_not_mark_a_demoted_primary(
    start_lab, server_directory, monkeypatch
):
    # The demotion's last statement runs `head` with the node's lock, before it signals the
    # postmaster. A delay in an earlier statement would let the request's timeout end the demotion.
    marker_path, wrapper_path = server_directory / "blocked", server_directory / "head"
    wrapper_path.write_text(
        f'#!/bin/sh\ncase "$PWD $*" in */{HOME_NODE}\\ *postmaster.pid)\n'
        f"  if [ -e standby.signal ] && mkdir {server_directory}/once; then\n"
        f"    touch {marker_path}; while [ -e {marker_path} ]; do sleep 0.01; done\n  fi\nesac\n"
        f'exec {shutil.which("head")} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{server_directory}:{os.environ['PATH']}")
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.commit_on_primary("CREATE TABLE ledger ()")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    arguments = ("promote", STREAM, "--to", EAST_NODE, f"--etcd={lab.etcd_url}")
    with futures.ThreadPoolExecutor(1) as executor:
        with lab.pause_nodes(*CONTROLLERS):
            command = executor.submit(run_program, "walwitness", *arguments)
            wait_until(lambda: marker_path.exists() or command.done(), "the demotion has the lock")
            assert marker_path.exists(), command.result()
        wait_until(lambda: lab.query(HOME_NODE, LOCK_WAITER_QUERY), "a controller awaits the lock")
        with pause_process(lab.nodes[HOME_NODE]["pid"]):
            marker_path.unlink()
            time.sleep(0.5)
    lab.wait_until_stopped(HOME_NODE)
    settings = (lab.get_data_directory(HOME_NODE) / "postgresql.auto.conf").read_text()
    assert "default_transaction_read_only" not in settings


def demote_without_last_log(lab, workload):
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    with futures.ThreadPoolExecutor(1) as executor, pause_process(*lab.query(HOME_NODE, query)):
        executor.submit(lab.run_walwitness, "promote", STREAM, "--to", EAST_NODE)
        wait_until(lambda: "fast shutdown" in lab.read_log(HOME_NODE), "the shutdown begins")
        with pause_process(lab.nodes[HOME_NODE]["pid"]):
            wait_until(lambda: workload.count_rows(EAST_NODE) > 20, "the successor commits")
    workload.stop_threads()
    lab.wait_until_stopped(HOME_NODE)


def pause_receiver_before_history(lab):
    """Returns the PID of a paused WAL receiver that is connected, and has no history file yet."""
    wal_directory = lab.get_data_directory(HOME_NODE) / "pg_wal"
    with retry_sql(lambda: lab.connect(HOME_NODE, ADMINISTRATIVE), "it runs") as connection:
        while True:
            for path in wal_directory.glob("*.history"):
                path.unlink()
            query = "SELECT pid FROM pg_stat_wal_receiver WHERE conninfo IS NOT NULL"
            for (pid,) in connection.execute(query):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGSTOP)
                    if not any(wal_directory.glob("*.history")):
                        return pid
                    os.kill(pid, signal.SIGCONT)
            time.sleep(0.002)


def test_last_copy_keeps_running_before_its_timeline_shows_the_fork(start_postgres):
    lab, workload = start_postgres("--replicas=1")
    demote_without_last_log(lab, workload)
    lab.kill_nodes(*CONTROLLERS)
    lab.kill_nodes(EAST_NODE, wipe=True)
    lab.run_lab("start", HOME_NODE)
    receiver_pid = pause_receiver_before_history(lab)
    try:
        lab.start_nodes(*CONTROLLERS)
        time.sleep(10)
        assert not any(f"stopping {HOME_NODE}" in lab.read_log(name) for name in CONTROLLERS)
        assert lab.query(HOME_NODE, "SELECT pg_is_in_recovery()") == [True]
        with pytest.raises(psycopg.Error):
            lab.query(HOME_NODE, "SELECT count(*) FROM ledger", options="-c statement_timeout=2s")
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(receiver_pid, signal.SIGCONT)
    lab.retry_walwitness("promote", STREAM, "--to", HOME_NODE, "--allow-data-loss")
    run_rejoin(lab, EAST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO ledger VALUES (-1)")
    expected_rows = {row for row, name in workload.acknowledged_rows.items() if name == HOME_NODE}
    assert set(lab.query(HOME_NODE, "SELECT id FROM ledger", options="")) >= expected_rows


@pytest.mark.parametrize(
    ("late_node", "delay_seconds", "flags"),
    [(HOME_NODE, 0.7, ()), (LOG_HOST, 2, ("--to", EAST_NODE))],
    ids=["primary", "witness"],
)
def test_switchover_is_checked_although_a_member_answers_late(
    start_lab, late_node, delay_seconds, flags
):
    lab = start_lab("--replicas=1", "--no-auto-failover", lab_type=PostgresLab)
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    with lab.pause_nodes(*CONTROLLERS), futures.ThreadPoolExecutor(1) as executor:
        with pause_process(lab.nodes[late_node]["pid"]):
            executor.submit(lab.run_walwitness, "promote", STREAM, *flags)
            time.sleep(delay_seconds)
    lab.wait_until_stopped(HOME_NODE)
    # Only a switchover has this step, and the checks before it.
    assert "precopy=" in lab.get_stream()["activation_summary"]
