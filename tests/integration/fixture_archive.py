"""Saves a stopped cluster's files, which later versions must open.

To add the fixture of a release: /usr/bin/python3 tests/integration/fixture_archive.py
Never replace the fixture of a version that was released.
"""

import base64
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
)

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
LAB_FLAGS = (
    "--log-hosts=1",
    "--capacity=8MiB",
    "--database-flags=--log-capacity=8MiB --log-spare-size=1MiB --checkpoint-interval=64KiB",
)
SAVED_NODES = (LOG_HOST, EAST_NODE)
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


def write_archive(lab, values, path):
    entries = call_etcd(lab, "kv/range", ALL_KEYS)["kvs"]
    pairs = [[base64.b64decode(entry[name]).decode() for name in ("key", "value")]
             for entry in entries]
    addresses = {name: node["peer_address"] for name, node in lab.nodes.items()}
    manifest = {"registry": dict(pairs), "addresses": addresses, "values": values}
    (lab.directory / "manifest.json").write_text(json.dumps(manifest, indent=1))
    with tarfile.open(path, "x:xz") as archive:
        archive.add(lab.directory / "manifest.json", "manifest.json")
        for name in SAVED_NODES:
            archive.add(lab.get_data_directory(name), name)


def create_fixture():
    version = run_program("walwitness", "--version").split()[-1]
    with tempfile.TemporaryDirectory() as directory:
        lab = Lab(Path(directory))
        try:
            lab.start_cluster(*LAB_FLAGS)
            values = stop_with_lagging_replica(lab)
            write_archive(lab, values, FIXTURE_DIRECTORY / f"{version}.tar.xz")
        finally:
            lab.stop_cluster()


if __name__ == "__main__":
    create_fixture()
