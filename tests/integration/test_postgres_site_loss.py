"""The drill of docs/failure-domains.md: a site's loss, its evacuation and the way back."""

import datetime
import json
import subprocess

import pytest

from lab import PROGRAM_DIRECTORY, STREAM, CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_as_server_user
from standalone_postgres import POSTGRES_DIRECTORY, SERVER_USER_ARGUMENTS

STREAMS = [f"stream-{index}" for index in range(3)]
BUSY_NODE, IDLE_NODE, FROZEN_NODE = (f"{stream}-home" for stream in STREAMS)
ONLY_COPY = "may hold the only copy"


def write_agent_configuration(lab, name, directory):
    settings = {
        "stream": lab.nodes[name]["stream"],
        "name": name,
        "http_listen": "127.0.0.1:1",
        "data_directory": str(lab.get_data_directory(name)),
        "bin_directory": str(POSTGRES_DIRECTORY),
        "etcd": [lab.etcd_url],
    }
    path = directory / f"{name}.toml"
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return path


def list_dropped_records(configuration_path):
    arguments = ("postgres", "dropped-transactions", f"--config={configuration_path}", "--json")
    output = subprocess.check_output(
        ["./walwitness", *arguments], cwd=PROGRAM_DIRECTORY, **SERVER_USER_ARGUMENTS
    )
    return json.loads(output)["records"]


def wait_until_replicated(lab, stream):
    lsn = lab.commit_marker(f"{stream}-home")
    for name in (f"{stream}-east", f"{stream}-west"):
        retry_sql(lambda: lab.has_replayed(name, lsn), f"{name} has every commit")


def write_dropped_transactions(lab):
    """Returns the kind and the ID of each record that must be listed."""
    records = []
    with lab.connect(BUSY_NODE) as connection:
        for end, kinds in (
            ("COMMIT", ["commit"]),
            ("ROLLBACK", []),
            ("COMMIT PREPARED 'payment'", ["prepare", "commit_prepared"]),
            ("ROLLBACK PREPARED 'payment'", ["prepare", "abort_prepared"]),
        ):
            # Subtransactions, dropped files and invalidations precede the ID in a two-phase record.
            connection.execute("BEGIN; SAVEPOINT s; CREATE TABLE t (); CREATE TABLE u ()")
            connection.execute("DROP TABLE t, u")
            (transaction_id,) = connection.execute("SELECT txid_current()").fetchone()
            if "prepare" in kinds:
                connection.execute("PREPARE TRANSACTION 'payment'")
            connection.execute(end)
            records += [(kind, transaction_id) for kind in kinds]
    return records


def wait_for_standby(lab, name):
    def is_promotable(entry):
        return any(node["name"] == name and node["is_promotable"] for node in entry["replicas"])

    lab.wait_for_stream(f"{name} is promotable", is_promotable, lab.nodes[name]["stream"])


def test_only_a_node_with_dropped_commits_needs_an_operator(start_lab, server_directory):
    settings = "--max_prepared_transactions=1 --autovacuum=off"
    # The lab cannot stop the whole site at once, and no failover may begin in between.
    flags = ("--streams=3", "--agents", "--no-auto-failover", f"--database-flags={settings}")
    lab = start_lab(*flags, lab_type=PostgresLab)
    lab.expected_dead_nodes.update(name for name, node in lab.nodes.items() if node["stream"])
    for stream in STREAMS:
        lab.query(f"{stream}-home", "CREATE TABLE kept AS SELECT 1", options="")
        wait_until_replicated(lab, stream)
        for region in ("east", "west"):
            lab.run_lab("partition", f"{stream}-{region}", "home")
    start_time = datetime.datetime.now(datetime.UTC)
    expected_records = write_dropped_transactions(lab)
    end_time = datetime.datetime.now(datetime.UTC)
    # WAL beyond the fork, without a commit.
    lab.query(IDLE_NODE, "BEGIN; INSERT INTO kept VALUES (2); CHECKPOINT; ROLLBACK")
    hosts = ("host-home-0", "host-home-1")
    lab.run_lab("pause", BUSY_NODE, IDLE_NODE, FROZEN_NODE)
    lab.kill_nodes(*hosts, "controller-home", "etcd-home")

    with pytest.raises(CommandError, match="3 of 3 streams are not evacuated"):
        lab.run_walwitness("evacuate", "--zone=home")
    lab.retry_walwitness("evacuate", "--zone=home", "--allow-data-loss")
    for stream in STREAMS:
        primary = lab.get_stream(stream)["primary"]
        assert lab.nodes[primary]["region"] != "home"
        lab.query(primary, "INSERT INTO kept VALUES (3)", options="")

    lab.run_lab("heal")
    lab.start_nodes("etcd-home", "controller-home", *hosts)
    lab.kill_nodes(BUSY_NODE, IDLE_NODE)
    lab.run_lab("resume", FROZEN_NODE)
    for name in (IDLE_NODE, FROZEN_NODE):
        wait_for_standby(lab, name)
    wait_until(
        lambda: ONLY_COPY in lab.get_stream(STREAM)["agent_progress"].get(BUSY_NODE, ""),
        "the agent keeps the dropped commits",
    )
    path = write_agent_configuration(lab, BUSY_NODE, server_directory)
    records = list_dropped_records(path)
    assert [(record["kind"], record["transaction_id"]) for record in records] == expected_records
    for record in records:
        assert start_time <= datetime.datetime.fromisoformat(record["time"]) <= end_time
    assert list_dropped_records(write_agent_configuration(lab, IDLE_NODE, server_directory)) == []

    rejoin = ("./walwitness", "postgres", "rejoin", f"--config={path}", "--no-start")
    with pytest.raises(CommandError, match=ONLY_COPY):
        run_as_server_user(*rejoin, directory=PROGRAM_DIRECTORY)
    run_as_server_user(*rejoin, "--discard-lost-commits", directory=PROGRAM_DIRECTORY)
    lab.start_nodes(BUSY_NODE)
    wait_for_standby(lab, BUSY_NODE)
    lab.retry_walwitness("evacuate", "--to-zone=home")
    for stream in STREAMS:
        assert lab.get_stream(stream)["primary"] == f"{stream}-home"
        assert sorted(lab.query(f"{stream}-home", "TABLE kept", options="")) == [1, 3]
