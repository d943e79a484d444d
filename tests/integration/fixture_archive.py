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

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
POSTGRES_FIXTURE_DIRECTORY = FIXTURE_DIRECTORY / "postgres"
LAB_FLAGS = (
    "--log-hosts=1",
    "--capacity=8MiB",
    "--database-flags=--log-capacity=8MiB --log-spare-size=1MiB --checkpoint-interval=64KiB",
)
SAVED_NODES = (LOG_HOST, EAST_NODE)
POSTGRES_LAB_FLAGS = ("--log-hosts=1", "--capacity=128MiB")
POSTGRES_LOG_HOST = "host-east-0"
SEGMENT_BYTES = 16 << 20
ALL_KEYS = {"key": "/", "range_end": "0"}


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


def read_served_log(lab, start_lsn):
    """Returns what a standby receives from the log host from `start_lsn` on."""
    port = lab.get_port(POSTGRES_LOG_HOST)
    client = ReplicationClient(f"host=127.0.0.1 port={port} user={STREAM}")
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


def stop_postgres_after_promotion(lab):
    """Returns the served log. The saved log host never had the segment that initdb filled."""
    lab.query(HOME_NODE, "SELECT pg_switch_wal()")
    marker_lsn = lab.commit_marker(HOME_NODE)
    lab.wait_for_stream(
        "the standbys are in the new segment",
        lambda entry: all(replica["flush_lsn"] >= marker_lsn for replica in entry["replicas"]),
    )
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    lab.commit_on_primary("SELECT pg_logical_emit_message(true, 'fixture', repeat('x', 20000))")
    assert lab.get_stream()["log_host"] == POSTGRES_LOG_HOST
    lab.stop_nodes(*CONTROLLERS)
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    wait_until(lambda: lab.get_stream()["state"] != "serving", "the primary is disconnected")
    served_log = read_served_log(lab, marker_lsn - marker_lsn % SEGMENT_BYTES)
    lab.stop_nodes(POSTGRES_LOG_HOST)
    return served_log


def write_archive(lab, values, saved_nodes, path):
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


def create_fixture(path, lab_type, flags, stop_lab, saved_nodes):
    if path.exists():
        return
    with tempfile.TemporaryDirectory() as directory:
        lab = lab_type(Path(directory))
        try:
            lab.start_cluster(*flags)
            write_archive(lab, stop_lab(lab), saved_nodes, path)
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


if __name__ == "__main__":
    create_missing_fixtures()
