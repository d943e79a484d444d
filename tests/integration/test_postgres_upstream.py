"""The witness as a primary's synchronous standby: what it acknowledges, and what it refuses."""

import signal
import threading
from concurrent import futures

import native_protocol as native
import psycopg
import pytest
from lab import TIMEOUT_SECONDS, wait_until
from postgres_stream import SEGMENT_BYTES, WAL_SENDERS, format_lsn, get_segment_start, parse_lsn


def start_commit(node):
    """Returns the future of a commit of one row, once it waits for the witness."""
    connection = node.connect()
    pid, future = connection.info.backend_pid, futures.Future()

    def commit():
        try:
            future.set_result(connection.execute("INSERT INTO payment VALUES (0)"))
        except psycopg.Error as error:
            future.set_exception(error)

    threading.Thread(target=commit, daemon=True).start()
    statement = "SELECT wait_event = 'SyncRep' FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: node.query(statement, pid), "the commit waits")
    return future


def expect_refusal(stream, reason):
    """The witness tries again after a refusal, so a later attempt must not acknowledge either."""
    flush_lsn = stream.get_status().flush_lsn
    commit = start_commit(stream.primary)
    stream.wait_for_reason(reason)
    assert not futures.wait([commit], timeout=1.5).done
    status = stream.get_status()
    assert (status.flush_lsn, status.is_primary_connected) == (flush_lsn, False)
    assert not stream.primary.query("SELECT count(flush_lsn) FROM pg_stat_replication")


def test_commits_wait_for_the_witness(postgres_stream):
    stream = postgres_stream.start_default()
    stream.commit_rows(10)
    stream.wait_until_protected()
    row = stream.primary.admin.execute(
        f"SELECT application_name, sync_state, write_lsn = flush_lsn, replay_lsn FROM {WAL_SENDERS}"
    ).fetchall()
    assert row == [("walwitness_1", "sync", True, None)]

    stream.witness.stop_process()
    commit = start_commit(stream.primary)
    stream.restart_witness(stream.witness)
    commit.result(TIMEOUT_SECONDS)


def test_sealed_witness_disconnects_and_stays_fenced_after_restart(postgres_stream):
    stream = postgres_stream.start_default()
    stream.commit_rows(10)
    sealed = stream.seal()
    stream.witness.stop_process()
    stream.restart_witness(stream.witness)
    expect_refusal(stream, "sealed")
    assert stream.get_status().flush_lsn == sealed.flush_lsn
    stream.primary.stop_server(signal.SIGINT)


def test_clean_shutdown_and_restart_of_the_primary(postgres_stream):
    stream = postgres_stream.start_default()
    standby = stream.add_standby()
    stream.commit_rows(10)
    stream.primary.stop_server(signal.SIGINT)
    stream.primary.start_server()
    stream.wait_for_reason("has restarted")
    stream.renew_term()
    stream.commit_rows(10)
    standby.wait_for_rows(20)


def test_replaced_witness_refuses_a_primary_with_a_disk_from_before_its_seal(postgres_stream):
    stream = postgres_stream.start_default()
    old_witness, sealed = stream.witness, stream.renew_term()
    old_witness.stop_process()
    stream.primary.restart_and_copy_disk()
    stream.replace_unreachable_witness(sealed)
    stream.commit_rows(1)

    stream.primary.restart_from_copy()
    stream.client = None
    stream.restart_witness(old_witness)

    assert stream.primary.count_rows() == 0
    stream.witness = old_witness
    wait_until(
        lambda: (status := stream.get_status()).is_primary_connected
        or "has restarted" in status.unprotected_reason,
        "the old witness accepts or refuses the primary",
    )
    commit = futures.ThreadPoolExecutor(1).submit(stream.commit_rows, 1)
    assert not futures.wait([commit], timeout=1).done, "the acknowledged row is lost"
    expect_refusal(stream, "has restarted")


@pytest.mark.parametrize("is_previous_segment_removed", [False, True])
def test_reconnect_at_a_segment_boundary(postgres_stream, is_previous_segment_removed):
    stream = postgres_stream.start_default(wal_keep_size=0, bgwriter_delay="10s")
    stream.commit_rows(10)
    stream.primary.query("SELECT pg_switch_wal()")
    end_lsn = stream.wait_until_current()
    sealed = stream.seal()
    assert sealed.flush_lsn >= end_lsn and end_lsn % SEGMENT_BYTES == 0
    stream.primary.query("SELECT pg_logical_emit_message(true, 'test', 'later')")
    if is_previous_segment_removed:
        name = stream.primary.query("SELECT pg_walfile_name(%s)", format_lsn(end_lsn - 1))
        (stream.primary.data_directory / "pg_wal" / name).unlink()
    stream.prepare_primary(stream.primary, 2)
    stream.start_term(stream.primary, stream.witness, sealed)
    stream.commit_rows(10)


def test_standby_promoted_early_is_refused_and_another_loses_nothing(postgres_stream):
    stream = postgres_stream.start_default(["early", "current"])
    early, current = stream.add_standby("early"), stream.add_standby("current")
    early.alter_system("primary_conninfo", "")
    wait_until(lambda: not stream.get_slot("early").is_connected, "the standby is disconnected")
    stream.commit_rows(100)
    stream.primary.crash_server()

    sealed = stream.seal()
    stream.prepare_primary(early, 2)
    early.promote()
    early.admin.execute("INSERT INTO payment SELECT generate_series(1, 5000)")
    assert early.get_flush_lsn() > sealed.flush_lsn
    stream.start_term(early, stream.witness, sealed)
    expect_refusal(stream, "timeline 2 forks from timeline 1")
    with pytest.raises(psycopg.errors.UndefinedFile):
        stream.connect_replication().execute("TIMELINE_HISTORY 2")

    stream.fail_over(current)
    stream.commit_rows(1)
    assert current.count_rows() == 101


@pytest.mark.parametrize(
    "new_row_count, reason", [(0, "the node's WAL ends at"), (6000, "differs from the stored log")]
)
def test_primary_restored_from_an_older_copy_is_refused(postgres_stream, new_row_count, reason):
    stream = postgres_stream.start_default()
    copy = stream.copy_primary("primary-copy")
    stream.primary.query("SELECT pg_switch_wal()")
    stream.commit_rows(15000)
    stream.primary.crash_server()
    sealed = stream.seal()

    copy.start_server()
    stream.prepare_primary(copy, 2)
    while new_row_count and copy.get_flush_lsn() < sealed.flush_lsn:
        copy.admin.execute("INSERT INTO payment SELECT generate_series(1, %s)", [new_row_count])
    stream.start_term(copy, stream.witness, sealed)
    expect_refusal(stream, reason)


def test_node_of_another_cluster_is_refused(postgres_stream):
    stream = postgres_stream.start_default()
    sealed = stream.seal()
    other = stream.add_node("other")
    other.create_cluster()
    other.start_server()
    other.admin.execute("CREATE ROLE walwitness LOGIN REPLICATION; CREATE TABLE payment (id int)")
    stream.prepare_primary(other, 2)
    stream.start_term(other, stream.witness, sealed)
    expect_refusal(stream, "the node has system_id=")


def test_settings_that_void_a_promise_are_reported(postgres_stream):
    stream = postgres_stream.start_default()
    primary = stream.primary
    stream.wait_until_protected()
    for name, value, valid_value in [
        ("synchronous_standby_names", "*", 'FIRST 1 ("WALWITNESS_1")'),
        ("synchronous_commit", "local", "on"),
        ("fsync", "off", "on"),
    ]:
        primary.alter_system(name, value)
        stream.wait_for_reason(f"{name} is '{value}'")
        primary.alter_system(name, valid_value)
        stream.wait_until_protected()

    primary.admin.execute("ALTER DATABASE template1 SET synchronous_commit = off")
    stream.wait_for_reason("1 entries of pg_db_role_setting")
    primary.admin.execute("ALTER DATABASE template1 SET synchronous_commit = on")
    stream.wait_until_protected()

    with primary.connect(replication="database", application_name="walwitness_1"):
        stream.wait_for_reason("another replication client has application_name=walwitness_1")
    stream.wait_until_protected()

    del stream.configuration.settings["require_module"]
    stream.apply_configuration()
    stream.wait_for_reason("a canceled commit succeeds")


def test_abandoned_handshake_of_the_witness_is_no_second_standby(postgres_stream):
    stream = postgres_stream.start_default()
    primary = stream.primary
    primary.connect("walwitness", replication="database", application_name="walwitness_1")
    # The new reason shows that the witness has checked the primary since then.
    primary.alter_system("full_page_writes", "off")
    stream.wait_for_reason("full_page_writes is 'off'")
    assert "another replication client" not in stream.get_status().unprotected_reason
    primary.alter_system("full_page_writes", "on")
    stream.wait_until_protected()


def test_module_does_not_hold_the_witnesss_checks(postgres_stream):
    stream = postgres_stream.start_default()
    primary = stream.primary
    primary.alter_system("session_preload_libraries", primary.module_path)
    del stream.configuration.settings["require_module"]
    stream.apply_configuration()
    primary.query(
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'walwitness'"
    )
    stream.wait_until_protected()
    primary.alter_system("synchronous_standby_names", "other")
    stream.wait_for_reason("on the primary, synchronous_standby_names is 'other'")


def test_retention_slot_follows_the_slowest_standby_within_its_limit(postgres_stream):
    stream = postgres_stream.start_default(wal_keep_size=0)
    primary, standby = stream.primary, stream.add_standby()

    def wait_for_retained_lsn(is_expected):
        def get_retained_lsn():
            return parse_lsn(primary.get_slot_value("walwitness_retention", "restart_lsn") or "0/0")

        wait_until(lambda: is_expected(get_retained_lsn()), "the retention slot moves")

    stream.commit_rows(20000)
    primary.admin.execute("CHECKPOINT")
    redo_lsn = parse_lsn(primary.query("SELECT redo_lsn::text FROM pg_control_checkpoint()"))
    stream.commit_rows(20000)
    end_lsn = stream.wait_until_current()
    wait_for_retained_lsn(lambda lsn: lsn == redo_lsn)
    primary.admin.execute("CHECKPOINT")
    wait_for_retained_lsn(lambda lsn: lsn == get_segment_start(end_lsn))
    standby.stop_server(signal.SIGINT)
    stream.commit_rows(60000)
    primary.admin.execute("CHECKPOINT")
    name = primary.query("SELECT pg_walfile_name(%s)", format_lsn(end_lsn))
    assert (primary.data_directory / "pg_wal" / name).exists()

    stream.configuration.settings["primary_retention"] = "2MiB"
    stream.apply_configuration()
    wait_for_retained_lsn(lambda lsn: lsn == primary.get_flush_lsn() - 2 * SEGMENT_BYTES)


def test_new_witness_copies_from_database_nodes_after_the_old_one_is_lost(postgres_stream):
    stream = postgres_stream.start_default(["standby", "lagging", "candidate"], wal_keep_size=0)
    standby, lagging = stream.add_standby("standby"), stream.add_standby("lagging")
    old_primary, candidate = stream.primary, stream.add_standby("candidate")
    for node in (standby, lagging):
        node.wait_for_rows(0)
    lagging.stop_server(signal.SIGINT)
    candidate.query("SELECT pg_create_physical_replication_slot('walwitness_retention', true)")
    stream.commit_rows(20000)
    standby.wait_for_rows(20000)
    standby.stop_server(signal.SIGINT)
    stream.fail_over(candidate)
    old_primary.admin.execute("INSERT INTO payment SELECT generate_series(1, 100000)")
    stream.commit_rows(20000)
    candidate.admin.execute("CHECKPOINT")
    sealed = stream.seal()
    stream.witness.stop_process()

    stream.prepare_primary(candidate, 3)
    witness = stream.start_witness()
    with pytest.raises(native.RequestError, match="timeline 1 forks from timeline 2"):
        stream.start_term(candidate, witness, sealed, database_sources=[old_primary])
    stream.start_term(candidate, witness, sealed, database_sources=[old_primary, candidate])
    stream.commit_rows(1)
    for node in (standby, lagging):
        node.append_settings(primary_conninfo=stream.get_standby_conninfo())
        node.start_server()
        node.wait_for_rows(40001)


def test_hot_standby_feedback_is_the_oldest_of_the_usable_standbys(postgres_stream):
    stream = postgres_stream.start_default(["first", "second"])
    for _ in range(3):
        stream.commit_rows(1)
    next_xid = stream.primary.query("SELECT txid_snapshot_xmax(txid_current_snapshot())")

    def expect_xmin(xid):
        def get_xmin():
            return int(stream.primary.get_slot_value("walwitness_1", "xmin") or 0)

        wait_until(lambda: get_xmin() == xid, f"the slot has xmin={xid}")

    clients = {name: stream.connect_replication() for name in ("first", "second")}
    for name, client in clients.items():
        client.execute(f"START_REPLICATION SLOT {name} {format_lsn(stream.origin_lsn)}")
    clients["first"].send_feedback(next_xid - 1)
    expect_xmin(next_xid - 1)
    clients["second"].send_feedback(next_xid - 3)
    expect_xmin(next_xid - 3)

    clients["second"].connection.finish()
    wait_until(lambda: not stream.get_slot("second").is_connected, "the client is disconnected")
    expect_xmin(next_xid - 3)
    stream.configuration.replicas.pop()
    stream.apply_configuration()
    expect_xmin(next_xid - 1)
    clients["first"].send_feedback(0)
    expect_xmin(0)


def test_throttled_primary_is_not_reported_as_silent(postgres_stream):
    stream = postgres_stream
    stream.configuration.require_replica = True
    stream.configuration.retention_cap_bytes = 4 * SEGMENT_BYTES
    stream.start_default()
    standby = stream.add_standby()
    standby.stop_server(signal.SIGINT)
    stream.primary.admin.execute("INSERT INTO payment SELECT generate_series(1, 150000)")
    commit = start_commit(stream.primary)
    wait_until(lambda: stream.get_status().throttle_reason, "the stream is throttled")
    assert not futures.wait([commit], timeout=5).done
    wait_until(lambda: stream.get_status().primary_silence_ns < 1e9, "the primary is heard")

    standby.start_server()
    commit.result(TIMEOUT_SECONDS)
    standby.wait_for_rows(150001)


def test_password_file_authenticates_the_witness(postgres_stream, tmp_path):
    stream = postgres_stream
    stream.create_primary()
    stream.primary.admin.execute("ALTER ROLE walwitness PASSWORD 'upstream-secret'")
    rules = stream.primary.data_directory / "pg_hba.conf"
    rules.write_text(f"host all,replication walwitness all scram-sha-256\n{rules.read_text()}")
    password_file = tmp_path / "passwords"
    password_file.touch(0o600)
    password_file.write_text("*:*:*:walwitness:upstream-secret\n")
    stream.attach(stream.start_witness("--postgres-passfile", password_file))
    stream.wait_until_protected()

    password_file.write_text("*:*:*:walwitness:wrong-secret\n")
    stream.primary.query("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
    stream.wait_for_reason("password authentication failed")
    assert "-secret" not in stream.witness.log_path.read_text()
