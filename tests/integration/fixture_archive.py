"""Saves a stopped cluster's files, which later versions must open.

To add the fixtures of a release: /usr/bin/python3 tests/integration/fixture_archive.py
Never replace the fixture of a version that was released.
"""

import base64
import hashlib
import json
import tarfile
import tempfile
import urllib.request
from pathlib import Path

from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    REPOSITORY_DIRECTORY,
    STREAM,
    WEST_NODE,
    Lab,
    run_program,
    wait_until,
)
from postgres_lab import PostgresLab
from postgres_stream import ReplicationClient, format_lsn, parse_lsn
from test_offline_tools import export_stream
from test_orphaned_log import drop_commits, insert_values

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
POSTGRES_FIXTURE_DIRECTORY = FIXTURE_DIRECTORY / "postgres"
OFFLOAD_FIXTURE_DIRECTORY = FIXTURE_DIRECTORY / "offload"
LAB_FLAGS = (
    "--log-hosts=1",
    "--capacity=8MiB",
    "--database-flags=--log-capacity=8MiB --log-spare-size=1MiB --checkpoint-interval=64KiB",
)
SAVED_NODES = (LOG_HOST, EAST_NODE)
POSTGRES_LAB_FLAGS = ("--log-hosts=1", "--capacity=128MiB")
POSTGRES_LOG_HOST = "host-east-0"
OFFLOAD_LOG_HOSTS = (LOG_HOST, POSTGRES_LOG_HOST)
SEGMENT_BYTES = 16 << 20
ALL_KEYS = {"key": "/", "range_end": "0"}


def get_offload_lab_flags(store_directory):
    store_flag = f"--object-store={store_directory.as_uri()}"
    domain_flag = "--witness-flags=--failure-domain=rack-1"
    return (*POSTGRES_LAB_FLAGS, "--parallel-flush", domain_flag, store_flag)


def call_etcd(lab, path, fields):
    body = {name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{lab.etcd_url}/v3/{path}", json.dumps(body).encode()) as response:
        return json.load(response)


def commit_values(lab, indexes):
    client = lab.create_client(HOME_NODE)
    values = {f"key-{index}": f"value-{index} " * 200 for index in indexes}
    for key, value in values.items():
        client.set(key, value)
    return values


def stop_with_lagging_replica(lab):
    """Returns the committed values. Of the saved nodes, only the log host has the later ones."""
    values = commit_values(lab, range(100))
    for primary in (EAST_NODE, HOME_NODE):
        lab.retry_walwitness("promote", STREAM, "--to", primary)
        lab.wait_for_replicas()
    lab.run_walwitness("drain", "host-west-0")
    lab.stop_nodes(*CONTROLLERS, EAST_NODE, WEST_NODE)
    values |= commit_values(lab, range(100, 300))
    lab.stop_nodes(HOME_NODE)
    lab.stop_nodes(LOG_HOST)
    return values


def connect_to_log_host(lab):
    port = lab.get_port(POSTGRES_LOG_HOST)
    return ReplicationClient(f"host=127.0.0.1 port={port} user={STREAM}")


def hash_served_range(lab, start_lsn, end_lsn):
    client = connect_to_log_host(lab)
    client.execute(f"START_REPLICATION {format_lsn(start_lsn)}")
    wal = b"".join(data for _, data in client.receive_wal(end_lsn))
    if len(wal) < end_lsn - start_lsn:
        client.finish_command()  # Raises the error that ended the copy.
    return hashlib.sha256(wal[: end_lsn - start_lsn]).hexdigest()


def read_served_log(lab, start_lsn):
    """Returns what a standby receives from the log host from `start_lsn` on."""
    client = connect_to_log_host(lab)
    system_id, timeline, end_lsn, _ = client.execute("IDENTIFY_SYSTEM")
    segment_size = client.execute("SHOW wal_segment_size")
    history = client.execute(f"TIMELINE_HISTORY {timeline}")
    client.execute(f"START_REPLICATION {format_lsn(start_lsn)} TIMELINE {timeline}")
    wal = b"".join(data for _, data in client.receive_wal(parse_lsn(end_lsn)))
    return {
        "start_lsn": start_lsn,
        "system": [system_id, timeline, end_lsn],
        "history": history,
        "segment_size": segment_size,
        "sha256": hashlib.sha256(wal).hexdigest(),
    }


def switch_segment(lab, primary):
    """Returns the start LSN of the new WAL segment."""
    lab.query(primary, "SELECT pg_switch_wal()")
    marker_lsn = lab.commit_marker(primary)
    lab.wait_for_stream(
        "the standbys are in the new segment",
        lambda entry: all(replica["flush_lsn"] >= marker_lsn for replica in entry["replicas"]),
    )
    return marker_lsn - marker_lsn % SEGMENT_BYTES


def stop_postgres_after_promotion(lab):
    """Returns the served log. The saved log host never had the segment that initdb filled."""
    start_lsn = switch_segment(lab, HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    lab.commit_on_primary("SELECT pg_logical_emit_message(true, 'fixture', repeat('x', 20000))")
    assert lab.get_stream()["log_host"] == POSTGRES_LOG_HOST
    lab.stop_nodes(*CONTROLLERS)
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    wait_until(lambda: lab.get_stream()["state"] != "serving", "the primary is disconnected")
    served_log = read_served_log(lab, start_lsn)
    lab.stop_nodes(POSTGRES_LOG_HOST)
    return served_log


def hash_orphaned_log(data_directory, output_directory):
    """Returns the fork and the digest of each WAL segment that the log host exports."""
    manifest = export_stream(data_directory, output_directory)
    paths = output_directory.glob("?" * 24)
    digests = {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}
    assert digests
    return {"fork_lsn": manifest["fork_lsn"], "sha256": digests}


def read_events(lab):
    return json.loads(lab.run_walwitness("history", STREAM, "--json"))["events"]


def stop_with_offloaded_and_orphaned_log(lab):
    """Returns what a later version must read. Only the store has the start of the served log."""
    # LOG_HOST gets the stream without the segment that initdb filled, which keeps the file small.
    lab.retry_walwitness("move", STREAM, "--to", "host-west-0")
    switch_segment(lab, HOME_NODE)
    lab.kill_nodes(LOG_HOST, wipe=True)
    lab.start_nodes(LOG_HOST)
    lab.retry_walwitness("move", STREAM, "--to", LOG_HOST)
    orphaned_bytes = drop_commits(lab, lambda: insert_values(lab))
    lab.retry_walwitness("replica", "remove", STREAM, HOME_NODE, "--force")
    start_lsn = switch_segment(lab, EAST_NODE)
    lab.stop_nodes(WEST_NODE)
    for index in range(4):
        lab.commit_on_primary(f"CREATE TABLE rows_{index} AS SELECT generate_series(1, 300)")
        lab.commit_on_primary("SELECT pg_switch_wal()")
    lab.commit_on_primary("CREATE TABLE local_rows AS SELECT generate_series(1, 300)")
    end_lsn = lab.commit_marker(EAST_NODE)
    # With the parallel flush, the stored commit_lsn is one commit behind.
    lab.commit_marker(EAST_NODE)
    lab.wait_for_stream(
        "the backlog is offloaded", lambda entry: entry["offloaded_bytes"] >= 3 * SEGMENT_BYTES
    )
    for prefix in ("offload", "history"):
        key = {"key": f"/walwitness/{prefix}/{STREAM}"}
        wait_until(lambda: call_etcd(lab, "kv/range", key).get("kvs"), f"etcd has {key}")
    lab.stop_nodes(*CONTROLLERS)
    lab.kill_nodes(EAST_NODE)
    wait_until(lambda: lab.get_stream()["state"] != "serving", "the primary is disconnected")
    flush_lsn = lab.get_stream()["flush_lsn"]
    served_digest = hash_served_range(lab, start_lsn, end_lsn)
    lab.stop_nodes(*OFFLOAD_LOG_HOSTS)
    return {
        "flush_lsn": flush_lsn,
        "served_range": [start_lsn, end_lsn],
        "served_sha256": served_digest,
        "orphaned_bytes": orphaned_bytes,
        "orphaned_log": hash_orphaned_log(lab.get_data_directory(LOG_HOST), lab.directory / "out"),
        "events": read_events(lab),
    }


def write_archive(lab, values, saved_nodes, path, store_directory):
    entries = call_etcd(lab, "kv/range", ALL_KEYS)["kvs"]
    pairs = [[base64.b64decode(entry[name]).decode() for name in ("key", "value")]
             for entry in entries]
    addresses = {name: node["peer_address"] for name, node in lab.nodes.items()}
    manifest = {"registry": dict(pairs), "addresses": addresses, "values": values}
    (lab.directory / "manifest.json").write_text(json.dumps(manifest, indent=1))
    with tarfile.open(path, "x:xz") as archive:
        archive.add(lab.directory / "manifest.json", "manifest.json")
        for name in saved_nodes:
            archive.add(lab.get_data_directory(name), name)
        if store_directory:
            archive.add(store_directory, "store")


def create_fixture(path, lab_type, flags, stop_lab, saved_nodes, store_directory=None):
    if path.exists():
        return
    with tempfile.TemporaryDirectory() as directory:
        lab = lab_type(Path(directory))
        try:
            lab.start_cluster(*flags)
            write_archive(lab, stop_lab(lab), saved_nodes, path, store_directory)
        finally:
            lab.stop_cluster()


def create_missing_fixtures():
    name = run_program("walwitness", "--version").split()[-1] + ".tar.xz"
    create_fixture(FIXTURE_DIRECTORY / name, Lab, LAB_FLAGS, stop_with_lagging_replica, SAVED_NODES)
    create_fixture(
        POSTGRES_FIXTURE_DIRECTORY / name,
        PostgresLab,
        POSTGRES_LAB_FLAGS,
        stop_postgres_after_promotion,
        [POSTGRES_LOG_HOST],
    )
    with tempfile.TemporaryDirectory() as store_directory:
        create_fixture(
            OFFLOAD_FIXTURE_DIRECTORY / name,
            PostgresLab,
            get_offload_lab_flags(Path(store_directory)),
            stop_with_offloaded_and_orphaned_log,
            OFFLOAD_LOG_HOSTS,
            store_directory,
        )


if __name__ == "__main__":
    create_missing_fixtures()
