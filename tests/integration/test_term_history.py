"""Streams with more terms than their history keeps, or with very many PostgreSQL timelines."""

import contextlib
import json
import signal
import subprocess

import pytest
import redis

from etcd_backup import run_etcdctl
from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    Lab,
    wait_until,
)
from postgres_stream import format_lsn
from standalone_postgres import give_to_server_user
from test_upgrade import Upgrade, prefix, release, start_previous_lab  # noqa: F401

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


def test_upgrade_revives_a_stream_at_the_previous_releases_limit(start_previous_lab):  # noqa: F811
    lab = start_previous_lab(Lab, "--capacity=64MiB", "--region-rtt=0ms")
    pad_configuration(lab, 500)
    write_count = 0
    with pytest.raises(CommandError) as failure:
        while write_count < 50:
            with contextlib.suppress(redis.RedisError):
                write_count += lab.create_client(HOME_NODE, timeout_seconds=2).set(write_count, "")
            move_stream(lab, "--retry-timeout=2s")
    assert write_count > 1
    # A controller can take over the command's unfinished term, and then meets the limit itself.
    messages = [str(failure.value), *map(lab.read_log, CONTROLLERS)]
    assert any("the limit is 131072 bytes" in message for message in messages)

    upgrade = Upgrade(lab, workload=None)
    upgrade.install_package()
    for name in upgrade.list_nodes("witness", "controller", "database"):
        lab.stop_nodes(name)
        lab.start_nodes(name)
    for index in range(5):
        lab.set_on_primary(f"revived-{index}", "")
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
