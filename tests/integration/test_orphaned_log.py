"""A log host returns after an override has dropped commits that only it holds."""

import json
import subprocess

import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE
from lab import CommandError, run_program, wait_until
from postgres_lab import PostgresLab
from standalone_postgres import POSTGRES_DIRECTORY
from test_offline_tools import export_stream

LAB_FLAGS = ("--region-rtt=4ms", "--witness-flags=--retired-grace-period=1s")
VALUES = [f"lost-value-{index:03}" for index in range(100)]


def drop_commits(lab, commit_values, before_return=lambda: None):
    """Commits on the primary and LOG_HOST alone, loses both, and lets LOG_HOST return."""
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    with lab.pause_nodes(*CONTROLLERS):
        for name in (EAST_NODE, WEST_NODE):
            lab.run_lab("partition", LOG_HOST, name)
        commit_values()
        lab.kill_nodes(LOG_HOST)
        lab.kill_nodes(HOME_NODE, wipe=True)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE, "--allow-data-loss")
    lab.run_lab("heal")
    before_return()
    lab.start_nodes(LOG_HOST)
    entry = lab.wait_for_stream("log is orphaned", lambda entry: entry["orphaned_bytes"])
    assert [orphan["log_host"] for orphan in entry["orphans"]] == [LOG_HOST]
    assert f"{LOG_HOST} keeps" in lab.run_walwitness("status", "--problems")
    series = f'walwitness_stream_orphaned_bytes{{stream="{STREAM}"}}'
    assert lab.read_metrics(LOG_HOST)[series] == entry["orphaned_bytes"]
    return entry["orphaned_bytes"]


def export_from_host(lab, output_directory, *flags):
    with lab.pause_nodes(*CONTROLLERS):
        lab.stop_nodes(LOG_HOST)
        export_stream(lab.get_data_directory(LOG_HOST), output_directory, *flags)
        lab.start_nodes(LOG_HOST)


def assert_orphan_export(directory):
    assert "fork_lsn" in json.loads((directory / "manifest.json").read_text())
    content = b"".join(path.read_bytes() for path in directory.iterdir() if path.is_file())
    assert [value for value in VALUES if value.encode() not in content] == []


def drain_log_host(lab):
    """Returns both outputs of the command."""
    command = [lab.program_directory / "walwitness", "drain", LOG_HOST, f"--etcd={lab.etcd_url}"]
    return subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)


def check_orphan_lifetime(lab, byte_count, commit_value, tmp_path):
    assert "has orphaned log" in drain_log_host(lab)
    wait_until(lambda: "bytes of retired log" in lab.read_log(LOG_HOST), "the rest is deleted")
    export_from_host(lab, tmp_path / "retired")
    assert_orphan_export(tmp_path / "retired")

    lab.retry_walwitness("drain", LOG_HOST, "--cancel")
    lab.retry_walwitness("move", STREAM, "--to", LOG_HOST)
    commit_value()
    export_from_host(lab, tmp_path / "serving")
    assert_orphan_export(tmp_path / "serving/orphan-1")
    lab.wait_for_stream("the host reports it", lambda entry: entry["orphaned_bytes"] == byte_count)

    with pytest.raises(CommandError, match="stream missing does not exist"):
        lab.run_walwitness("stream", "discard-orphaned", "missing")
    lab.run_walwitness("stream", "discard-orphaned", STREAM)
    assert lab.get_stream()["orphaned_bytes"] == 0
    commit_value()
    lab.stop_nodes(LOG_HOST)
    listing = run_program("walwitness", "journal", "list", lab.get_data_directory(LOG_HOST))
    assert "has orphan" not in listing


def test_walkv_commits_are_kept_until_they_are_discarded(start_lab, tmp_path):
    lab = start_lab(*LAB_FLAGS, "--database-flags=--compression=none")
    lab.set_on_primary("key", "kept")
    lab.wait_for_replicas()
    client = lab.create_client(HOME_NODE)
    byte_count = drop_commits(lab, lambda: [client.set(value, value) for value in VALUES])
    assert wait_until(lambda: lab.create_client(EAST_NODE).dbsize(), "a read") == 1
    check_orphan_lifetime(lab, byte_count, lambda: lab.set_on_primary("key", "new"), tmp_path)


def insert_values(lab):
    with lab.connect(HOME_NODE) as connection:
        connection.execute("CREATE TABLE ledger (value text)")
        for value in VALUES:
            # A page header would split the first copy of a value, but not also the second.
            connection.execute("INSERT INTO ledger VALUES (%s)", (f"{value} {value}",))


def test_postgres_commits_are_kept_after_a_second_attach(start_lab, tmp_path):
    lab = start_lab(*LAB_FLAGS, lab_type=PostgresLab)

    def attach_again():
        lab.retry_walwitness("replica", "remove", STREAM, HOME_NODE, "--force")
        lab.retry_walwitness("stream", "delete", STREAM)
        east, west = (f"{name}={lab.nodes[name]['address']}" for name in (EAST_NODE, WEST_NODE))
        lab.run_walwitness("postgres", "attach", STREAM, f"--primary={east}", f"--standby={west}")
        assert "may have commits that an override has dropped" in drain_log_host(lab)

    drop_commits(lab, lambda: insert_values(lab), attach_again)
    export_from_host(lab, tmp_path / "export")
    assert_orphan_export(tmp_path / "export")


def test_postgres_commits_are_kept_until_they_are_discarded(start_lab, tmp_path):
    lab = start_lab(*LAB_FLAGS, lab_type=PostgresLab)
    byte_count = drop_commits(lab, lambda: insert_values(lab))
    check_orphan_lifetime(lab, byte_count, lambda: lab.write_log(17), tmp_path)

    segment_path = min((tmp_path / "retired").glob("0" * 7 + "1" + "?" * 16))
    command = [POSTGRES_DIRECTORY / "pg_waldump", "--rmgr=Transaction", segment_path]
    records = subprocess.run(command, capture_output=True, text=True).stdout
    assert records.count("COMMIT") >= len(VALUES)
