"""Streams with more terms than their history keeps, or with very many PostgreSQL timelines."""

import json
import signal
import subprocess

from etcd_backup import run_etcdctl
from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    wait_until,
)
from postgres_stream import format_lsn
from standalone_postgres import give_to_server_user

STREAM_KEY = f"/walwitness/streams/{STREAM}"
CONFIGURATION_LIMIT_BYTES = 128 * 1024


def read_record(lab):
    return json.loads(
        run_etcdctl(f"--endpoints={lab.etcd_url}", "get", "--print-value-only", STREAM_KEY)
    )


def pad_configuration(lab, free_bytes):
    """A setting takes the space of about 6,500 timelines."""
    record = read_record(lab)
    record["active"]["settings"]["padding"] = "x" * (CONFIGURATION_LIMIT_BYTES - free_bytes)
    record["active"]["revision"] += 1
    # The value is too long for an argument.
    command = ["etcdctl", f"--endpoints={lab.etcd_url}", "put", STREAM_KEY]
    subprocess.run(command, input=json.dumps(record), text=True, check=True)


def move_stream(lab, *flags):
    is_first_host = read_record(lab)["active"]["witness"]["name"] == LOG_HOST
    host = SPARE_HOST if is_first_host else LOG_HOST
    lab.run_walwitness("move", STREAM, "--to", host, *flags)


def is_pruned(lab):
    return read_record(lab)["active"]["history"][0]["term"] == 0


def test_stream_at_the_configuration_limit_prunes_its_history(start_lab):
    lab = start_lab("--capacity=64MiB", "--region-rtt=0ms")
    pad_configuration(lab, 500)
    write_count = 25
    for index in range(write_count):
        lab.set_on_primary(index, "")
        wait_until(lambda: [move_stream(lab, "--new-term")], "the stream moves")
    assert is_pruned(lab)
    lab.wait_for_replicas()
    for name in (HOME_NODE, EAST_NODE, WEST_NODE):
        assert lab.create_client(name, readonly=True).exists(*range(write_count)) == write_count
        assert lab.count_resyncs(name) == 0


def test_postgres_standby_that_missed_the_pruned_terms_takes_over(start_postgres):
    lab, workload = start_postgres("--region-rtt=0ms")
    pad_configuration(lab, 900)
    lab.stop_nodes(EAST_NODE)
    for _ in range(40):
        wait_until(lambda: [move_stream(lab, "--new-term")], "the stream moves")
    assert read_record(lab)["active"]["history"][1]["term"] > 2
    lab.stop_nodes(WEST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream(
        f"{EAST_NODE} is connected",
        lambda entry: any(replica["is_connected"] for replica in entry["replicas"]),
    )
    lab.kill_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.start_nodes(WEST_NODE, HOME_NODE)
    workload.verify_nodes()


def test_failover_with_thousands_of_postgres_timelines(postgres_stream):
    stream = postgres_stream
    stream.create_primary()
    primary, timeline = stream.primary, 3000
    primary.stop_server(signal.SIGINT)
    primary.run_program("pg_resetwal", f"-l{timeline:08X}{0:08X}{16:08X}", primary.data_directory)
    lines = (
        f"{ancestor}\t{format_lsn(ancestor * 4096)}\tno recovery target specified\n\n"
        for ancestor in range(1, timeline)
    )
    history_path = primary.data_directory / f"pg_wal/{timeline:08X}.history"
    history_path.write_text("".join(lines))
    give_to_server_user(history_path, is_recursive=False)
    primary.start_server()
    stream.configuration.primary = stream.get_member(primary, primary.get_incarnation())
    stream.attach(stream.start_witness(), ("standby", "other"))
    standby, other = stream.add_standby(), stream.add_standby("other")
    stream.commit_rows(10)
    primary.crash_server()
    stream.fail_over(standby)
    stream.commit_rows(10)
    other.wait_for_rows(20)
    assert other.query("SELECT received_tli FROM pg_stat_wal_receiver") == timeline + 1
