"""WAL is compressed for a standby whose module asks for that, and for no other client."""

import os
import random
import signal

from lab import wait_until
from postgres_stream import (
    SEGMENT_BYTES,
    choose_address,
    choose_host,
    format_address,
    format_lsn,
    get_segment_start,
)
from test_monitoring import fetch_metrics

COMPRESSION_OPTION = "-c walwitness_receiver.compression=on"
PREFIX_BYTES = 900_000
MISMATCH_TEXT = "differs from the witness's"


def add_module_standby(stream, name, **settings):
    return stream.add_standby(name, shared_preload_libraries=stream.primary.module_path, **settings)


def start_with_metrics(stream, replicas):
    """Returns a function from a replica's name to the bytes that the witness has sent to it."""
    metrics_address = format_address(choose_address(choose_host()))
    stream.create_primary()
    stream.attach(stream.start_witness("--metrics-listen", metrics_address), replicas)

    def get_sent_bytes(name):
        prefix = f'walwitness_replica_sent_bytes_total{{stream="{stream.name}",replica="{name}"}} '
        lines = fetch_metrics(metrics_address).splitlines()
        return next(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))

    return get_sent_bytes


def get_segment_path(node, lsn, timeline=1):
    segment_number = lsn // SEGMENT_BYTES
    name = f"{timeline:08X}{segment_number >> 12:08X}{segment_number & 0xFFF:08X}"
    return node.data_directory / "pg_wal" / name


def read_segment(node, lsn, timeline=1):
    return get_segment_path(node, lsn, timeline).read_bytes()


def commit_and_wait_for_slot(stream, standby):
    stream.commit_rows(1)
    lsn = stream.primary.get_flush_lsn()
    wait_until(lambda: standby.get_replay_lsn() >= lsn, f"{standby.name} replays lsn={lsn}")
    wait_until(lambda: stream.get_slot(standby.name).slot.flush_lsn >= lsn, "the slot moves")
    return lsn


def write_incompressible_prefix(stream, standby):
    """Returns the end of the WAL, whose segment begins with PREFIX_BYTES of random records."""
    stream.primary.query("SELECT pg_switch_wal()")
    content = random.Random(1).randbytes(PREFIX_BYTES)
    stream.primary.query("SELECT pg_logical_emit_message(true, 'prefix', %s)", content)
    return commit_and_wait_for_slot(stream, standby)


def restart_wal_receiver(standby):
    statement = "SELECT max(pid) FROM pg_stat_wal_receiver"
    pid = standby.query(statement)
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: standby.query(statement) != pid, "the WAL receiver has exited")


def assert_same_segment_prefix(stream, standby, end_lsn, timeline=1):
    size = end_lsn % SEGMENT_BYTES
    expected = read_segment(stream.primary, end_lsn, timeline)[:size]
    assert size > PREFIX_BYTES and read_segment(standby, end_lsn, timeline)[:size] == expected


def test_standbys_get_the_same_wal_and_only_the_module_compresses(postgres_stream):
    stream = postgres_stream
    get_sent_bytes = start_with_metrics(stream, ("compressed", "disabled", "stock"))
    compressed = add_module_standby(stream, "compressed")
    standbys = [
        compressed,
        add_module_standby(stream, "disabled", **{"walwitness.compress_wal": "off"}),
        stream.add_standby("stock"),
    ]

    def replay_all_wal():
        lsn = stream.primary.get_flush_lsn()
        for node in standbys:
            wait_until(lambda: node.get_replay_lsn() >= lsn, f"{node.name} replays lsn={lsn}")
            wait_until(lambda: stream.get_slot(node.name).slot.flush_lsn >= lsn, "the slot moves")
        return lsn

    stream.commit_rows(1)
    begin_lsn = replay_all_wal()
    first_counts = {node.name: get_sent_bytes(node.name) for node in standbys}
    for _ in range(10):
        stream.commit_rows(2000)
    end_lsn = replay_all_wal()

    def get_ratio(name):
        return (get_sent_bytes(name) - first_counts[name]) / (end_lsn - begin_lsn)

    for name in ("disabled", "stock"):
        wait_until(lambda: get_ratio(name) >= 1, f"the WAL of {name} is counted")
    assert 0 < get_ratio("compressed") < 0.45
    segment_lsns = range(get_segment_start(begin_lsn), get_segment_start(end_lsn), SEGMENT_BYTES)
    assert len(segment_lsns) >= 2
    for lsn in segment_lsns[1:]:
        assert read_segment(compressed, lsn) == read_segment(stream.primary, lsn)
    assert compressed.count_rows() == 20_001


def test_module_streams_from_a_server_that_ignores_its_request(postgres_stream):
    stream = postgres_stream.start_default()
    upstream = add_module_standby(stream, "standby")
    cascaded = add_module_standby(stream, "cascaded", primary_slot_name="")
    cascaded.alter_system("primary_conninfo", upstream.conninfo)
    wait_until(
        lambda: upstream.query("SELECT count(*) FROM pg_stat_replication WHERE state='streaming'"),
        "the cascaded standby streams",
    )
    assert COMPRESSION_OPTION in cascaded.query("SELECT conninfo FROM pg_stat_wal_receiver")

    stream.commit_rows(2000)

    lsn = stream.primary.get_flush_lsn()
    wait_until(lambda: cascaded.get_replay_lsn() >= lsn, f"the cascaded standby replays lsn={lsn}")


def test_only_the_exact_option_selects_compressed_messages(postgres_stream):
    stream = postgres_stream.start_default()
    # The filters leave these rows almost whole, and reduce the similar ones enough for LZ4.
    text_lsn = stream.primary.get_flush_lsn()
    note = "(SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 40) part)"
    with stream.primary.connect() as session:
        session.execute(f"INSERT INTO payment SELECT id, {note} FROM generate_series(1, 200) id")
    similar_lsn = stream.primary.get_flush_lsn()
    stream.commit_rows(2000)
    for options, start_lsn, expected_type in [
        ("", text_lsn, b"w"),
        (f"{COMPRESSION_OPTION}2", text_lsn, b"w"),
        (f"-c work_mem=1MB {COMPRESSION_OPTION}", text_lsn, b"z"),
        (COMPRESSION_OPTION, similar_lsn, b"l"),
    ]:
        client = stream.connect_replication(f"options='{options}'")
        client.execute(f"START_REPLICATION {format_lsn(start_lsn)}")
        messages = iter(client.receive_message, None)
        assert next(body[:1] for body in messages if body[:1] != b"k") == expected_type


def test_segment_prefix_is_not_sent_again_after_a_reconnection_or_a_failover(postgres_stream):
    stream = postgres_stream
    get_sent_bytes = start_with_metrics(stream, ("candidate", "standby"))
    candidate, standby = stream.add_standby("candidate"), add_module_standby(stream, "standby")
    write_incompressible_prefix(stream, standby)
    wait_until(lambda: get_sent_bytes("standby") >= PREFIX_BYTES, "the prefix is counted")
    first_bytes = get_sent_bytes("standby")

    restart_wal_receiver(standby)

    assert_same_segment_prefix(stream, standby, commit_and_wait_for_slot(stream, standby))
    assert get_sent_bytes("standby") - first_bytes < PREFIX_BYTES / 4
    write_incompressible_prefix(stream, standby)

    stream.primary.crash_server()
    stream.fail_over(candidate)

    assert_same_segment_prefix(stream, standby, commit_and_wait_for_slot(stream, standby), 2)
    # The count restarts with each term.
    assert get_sent_bytes("standby") < PREFIX_BYTES / 4
    assert MISMATCH_TEXT not in standby.log_path.read_text()


def test_damaged_segment_prefix_is_received_again(postgres_stream):
    stream = postgres_stream.start_default()
    standby = add_module_standby(stream, "standby")
    lsn = write_incompressible_prefix(stream, standby)
    with get_segment_path(standby, lsn).open("r+b") as file:
        file.seek(PREFIX_BYTES // 2)
        file.write(b"damaged")

    restart_wal_receiver(standby)

    assert_same_segment_prefix(stream, standby, commit_and_wait_for_slot(stream, standby))
    assert standby.log_path.read_text().count(MISMATCH_TEXT) == 1
