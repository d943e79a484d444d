"""This version continues from the journal, database files and registry of each release.

A failure means that a format changed incompatibly. See fixture_archive.py.
"""

import base64
import json
import shutil

import pytest
from fixture_archive import (
    ALL_KEYS,
    FIXTURE_DIRECTORY,
    LAB_FLAGS,
    OFFLOAD_FIXTURE_DIRECTORY,
    OFFLOAD_LOG_HOSTS,
    POSTGRES_FIXTURE_DIRECTORY,
    POSTGRES_LAB_FLAGS,
    POSTGRES_LOG_HOST,
    SAVED_NODES,
    call_etcd,
    get_offload_lab_flags,
    hash_orphaned_log,
    hash_served_range,
    read_events,
    read_served_log,
)
from lab import EAST_NODE, ETCD_MEMBERS, HOME_NODE, LOG_HOST, WEST_NODE, run_program, wait_until
from postgres_lab import PostgresLab, retry_sql
from workload import read_contents

CLUSTER_KEY = "/walwitness/cluster"
STORE_FIELDS = ("store_id", "process_ids")


def read_store_identity(lab):
    """Returns the fields that name the lab's etcd cluster, or None until they are written."""
    entries = call_etcd(lab, "kv/range", {"key": CLUSTER_KEY}).get("kvs")
    record = json.loads(base64.b64decode(entries[0]["value"])) if entries else {}
    identity = {name: record.get(name) for name in STORE_FIELDS}
    return identity if all(identity.values()) else None


def restore_registry(lab, manifest):
    """Writes the saved records as if the lab's etcd cluster had stored them."""
    store_identity = read_store_identity(lab)
    has_store_identity = "store_id" in manifest["registry"].get(CLUSTER_KEY, "")
    call_etcd(lab, "kv/deleterange", ALL_KEYS)
    new_addresses = {
        json.dumps(address): json.dumps(lab.nodes[name]["peer_address"])
        for name, address in manifest["addresses"].items()
        if address
    }
    for key, value in manifest["registry"].items():
        if key == "/walwitness/position":
            continue  # It names the etcd cluster that wrote the fixture.
        for old_address, new_address in new_addresses.items():
            value = value.replace(old_address, new_address)
        if has_store_identity and key == CLUSTER_KEY:
            value = json.dumps(json.loads(value) | store_identity)
        if has_store_identity and key.startswith("/walwitness/streams/"):
            # New addresses are an edit. These log hosts have stored the saved revision's hash.
            record = json.loads(value)
            record["active"]["revision"] += 1
            value = json.dumps(record)
        call_etcd(lab, "kv/put", {"key": key, "value": value})


def stop_servers(lab):
    """Stops and wipes every node but etcd's, and returns their names."""
    wait_until(lambda: read_store_identity(lab), "the cluster record names the etcd cluster")
    servers = lab.nodes.keys() - ETCD_MEMBERS
    lab.kill_nodes(*servers, wipe=True)
    return servers


def test_this_version_has_a_fixture():
    version = run_program("walwitness", "--version").split()[-1]
    for directory in (FIXTURE_DIRECTORY, POSTGRES_FIXTURE_DIRECTORY, OFFLOAD_FIXTURE_DIRECTORY):
        assert (directory / f"{version}.tar.xz").is_file()


@pytest.mark.parametrize("name", sorted(path.name for path in FIXTURE_DIRECTORY.glob("*.tar.xz")))
def test_replica_takes_over_from_saved_files(start_lab, tmp_path, name):
    shutil.unpack_archive(FIXTURE_DIRECTORY / name, tmp_path)
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    run_program("walwitness", "journal", "verify", tmp_path / SAVED_NODES[0])
    lab = start_lab(*LAB_FLAGS)
    servers = stop_servers(lab)
    restore_registry(lab, manifest)
    for node in SAVED_NODES:
        shutil.move(tmp_path / node, lab.get_data_directory(node))

    lab.start_nodes(*servers - {HOME_NODE, WEST_NODE})
    lab.wait_for_stream("the replica is promoted", lambda entry: entry["primary"] == EAST_NODE)
    lab.start_nodes(WEST_NODE)
    lab.set_on_primary("new", "value")

    contents = read_contents(lab.create_client(EAST_NODE))
    expected = manifest["values"] | {"new": "value"}
    assert {key.decode(): value.decode() for key, value in contents.items()} == expected


@pytest.mark.parametrize(
    "name", sorted(path.name for path in POSTGRES_FIXTURE_DIRECTORY.glob("*.tar.xz"))
)
def test_log_host_serves_saved_postgres_log(start_lab, tmp_path, name):
    """The fixture has no database node, so the WAL and the metadata come from the journal."""
    shutil.unpack_archive(POSTGRES_FIXTURE_DIRECTORY / name, tmp_path)
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    run_program("walwitness", "journal", "verify", tmp_path / POSTGRES_LOG_HOST)
    lab = start_lab(*POSTGRES_LAB_FLAGS, lab_type=PostgresLab)
    stop_servers(lab)
    restore_registry(lab, manifest)
    shutil.move(tmp_path / POSTGRES_LOG_HOST, lab.get_data_directory(POSTGRES_LOG_HOST))
    # The other log hosts confirm that the saved shutdown record has not been used.
    lab.start_nodes(*(name for name, node in lab.nodes.items() if node["kind"] == "witness"))

    expected_log = manifest["values"]
    served_log = retry_sql(
        lambda: read_served_log(lab, expected_log["start_lsn"]), "the log host serves the stream"
    )
    assert served_log == expected_log
    entry = lab.get_stream()
    assert (entry["term"], entry["primary"]) == (2, EAST_NODE)
    assert {replica["name"] for replica in entry["replicas"]} == {HOME_NODE, WEST_NODE}


@pytest.mark.parametrize(
    "name", sorted(path.name for path in OFFLOAD_FIXTURE_DIRECTORY.glob("*.tar.xz"))
)
def test_offloaded_log_orphaned_log_and_events_are_read(start_lab, tmp_path, name):
    shutil.unpack_archive(OFFLOAD_FIXTURE_DIRECTORY / name, tmp_path)
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    expected = manifest["values"]
    assert hash_orphaned_log(tmp_path / LOG_HOST, tmp_path / "export") == expected["orphaned_log"]
    store_directory = tmp_path / "lab-store"
    store_directory.mkdir()
    lab = start_lab(*get_offload_lab_flags(store_directory), lab_type=PostgresLab)
    stop_servers(lab)
    restore_registry(lab, manifest)
    assert read_events(lab)[: len(expected["events"])] == expected["events"]
    shutil.rmtree(store_directory)
    shutil.move(tmp_path / "store", store_directory)
    for node in OFFLOAD_LOG_HOSTS:
        run_program("walwitness", "journal", "verify", tmp_path / node)
        shutil.move(tmp_path / node, lab.get_data_directory(node))
    lab.start_nodes(*(name for name, node in lab.nodes.items() if node["kind"] == "witness"))

    served_digest = retry_sql(
        lambda: hash_served_range(lab, *expected["served_range"]), "the log host serves the log"
    )
    assert served_digest == expected["served_sha256"]
    entry = lab.wait_for_stream(
        "both log hosts report", lambda entry: entry["orphaned_bytes"] and entry["is_known"]
    )
    for field in ("orphaned_bytes", "flush_lsn"):
        assert entry[field] == expected[field]
    assert entry["has_parallel_flush"]
