"""An override promotes a standby that knows a later timeline, but lacks the log before its fork."""

import contextlib
import os
import shutil

from lab import EAST_NODE, HOME_NODE, STREAM, WEST_NODE, CommandError
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_rejoin
from walwitness_lab.postgres_programs import give_to_server_user


def start_lab_with_lagging_survivor(start_lab):
    lab = start_lab("--no-auto-failover", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    retry_sql(lambda: lab.query(WEST_NODE, "TABLE payment"), "the standby has the first row")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.kill_nodes(WEST_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (2)")
    old_log_host = lab.get_stream()["log_host"]
    lab.kill_nodes(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (3)")
    # A WAL receiver fetches these files before any log.
    wal_directory = lab.get_data_directory(WEST_NODE) / "pg_wal"
    for path in (lab.get_data_directory(EAST_NODE) / "pg_wal").glob("*.history"):
        shutil.copy(path, wal_directory)
    give_to_server_user(wal_directory, is_recursive=True)
    lab.kill_nodes(EAST_NODE, old_log_host, lab.get_stream()["log_host"], wipe=True)
    lab.run_lab("start", WEST_NODE)
    retry_sql(lambda: lab.query(WEST_NODE, "SELECT pg_is_in_recovery()"), "the standby answers")
    return lab


def verify_new_standby(lab):
    lab.commit_on_primary("INSERT INTO payment VALUES (4)")
    run_rejoin(lab, EAST_NODE)
    lab.start_nodes(EAST_NODE)
    retry_sql(
        lambda: lab.query(EAST_NODE, "SELECT id FROM payment ORDER BY id", options="") == [1, 4],
        "the new standby has the primary's rows",
    )


def test_standby_behind_the_fork_of_its_target_serves(start_lab):
    lab = start_lab_with_lagging_survivor(start_lab)

    lab.run_walwitness("promote", STREAM, "--to", WEST_NODE, "--allow-data-loss")

    verify_new_standby(lab)


def test_standby_that_crashes_in_that_promotion_serves(start_lab, server_directory, monkeypatch):
    # The wrapper kills its shell's parent, which is the startup process.
    wrapper_path = server_directory / "awk"
    wrapper_path.write_text(
        '#!/bin/sh\ncase "$*" in *.history)\n'
        '  kill -KILL $(cut -d " " -f 4 /proc/$PPID/stat); exit 1\n'
        f'esac\nexec {shutil.which("awk")} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{server_directory}:{os.environ['PATH']}")
    lab = start_lab_with_lagging_survivor(start_lab)
    lab.expected_dead_nodes.add(WEST_NODE)
    command = ("promote", STREAM, "--to", WEST_NODE, "--allow-data-loss")
    with contextlib.suppress(CommandError):
        lab.run_walwitness(*command, "--retry-timeout=3s")
    lab.wait_until_stopped(WEST_NODE)
    lab.run_lab("start", WEST_NODE)

    lab.run_walwitness(*command, "--retry-timeout=10s")

    verify_new_standby(lab)
