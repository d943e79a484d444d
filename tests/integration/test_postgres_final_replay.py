"""A promotion's candidate replays the end of the log, whatever its files and its readers do."""

import contextlib
import os
import signal

import psycopg

from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE, wait_until
from postgres_lab import PostgresLab

PAGE_BYTES = 8192


def test_stale_pages_after_a_segment_switch_block_no_new_term(start_lab):
    lab = start_lab("--log-hosts=1", "--no-auto-failover", lab_type=PostgresLab)
    for host in ("host-east-0", "host-west-0"):
        lab.run_walwitness("drain", host)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    # Its slot makes the witness keep the segment.
    lab.kill_nodes(WEST_NODE)
    (switch_lsn,) = lab.query(HOME_NODE, "SELECT pg_switch_wal()")
    (segment,) = lab.query(HOME_NODE, f"SELECT pg_walfile_name('{switch_lsn}')")
    received = f"SELECT pg_last_wal_receive_lsn() - '{switch_lsn}' > {2 * PAGE_BYTES}"
    wait_until(lambda: lab.query(EAST_NODE, received)[0], "the standby receives the padding")
    lab.kill_nodes(HOME_NODE, wipe=True)
    wait_until(
        lambda: lab.query(EAST_NODE, "SELECT pg_last_wal_receive_lsn() - '0/0'")[0]
        >= lab.get_stream()["commit_lsn"],
        "the standby has the whole log",
    )
    # A standby that is promoted before the padding arrives keeps such pages of a recycled file.
    with (lab.get_data_directory(EAST_NODE) / "pg_wal" / segment).open("r+b") as file:
        first_page = file.read(PAGE_BYTES)
        file.seek(-PAGE_BYTES, os.SEEK_END)
        file.write(first_page)
    lab.run_walwitness("promote", STREAM, f"--to={EAST_NODE}")
    verdicts = (f"receiving from primary {EAST_NODE}", "differs from the stored log")
    wait_until(lambda: any(text in lab.read_log(LOG_HOST) for text in verdicts), "it is compared")
    assert "differs from the stored log" not in lab.read_log(LOG_HOST)
    assert lab.query(EAST_NODE, "TABLE payment", options="") == [1]


def test_reader_that_retries_cannot_block_replay_again(start_lab):
    flags = ("--replicas=1", "--database-flags=--max_standby_streaming_delay=-1")
    lab = start_lab(*flags, lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment AS SELECT 1 AS id")
    lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has the table")
    startup = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'"

    def is_read_refused():
        try:
            lab.query(EAST_NODE, "SELECT count(*) FROM pg_class", options="")
        except psycopg.Error as error:
            return "is being promoted" in str(error)
        return False

    with contextlib.closing(lab.connect(EAST_NODE)) as reader:
        reader.execute("BEGIN; TABLE payment")
        lab.commit_on_primary("TRUNCATE payment")
        (startup_pid,) = wait_until(
            lambda: lab.query(EAST_NODE, startup + " AND wait_event_type = 'Lock'"),
            "the reader blocks replay",
        )
        # Replay then lasts as long as the test needs.
        os.kill(startup_pid, signal.SIGSTOP)
        try:
            lab.kill_nodes(HOME_NODE, wipe=True)
            wait_until(is_read_refused, "the candidate refuses reads")
        finally:
            os.kill(startup_pid, signal.SIGCONT)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    assert lab.query(EAST_NODE, "TABLE payment", options="") == []
