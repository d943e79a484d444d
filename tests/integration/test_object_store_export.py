"""`walwitness journal export` for log that is in an object store."""

import contextlib
import filecmp
import os
import re
import subprocess

import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE
from lab import CommandError, run_program, wait_until
from postgres_lab import PostgresLab
from s3_server import BUCKET
from test_offline_tools import export_stream, read_records

MIB = 1 << 20


def commit_backlog(lab, offloaded_bytes=64 * MIB):
    """Commits until `offloaded_bytes` are stored, and returns the compressible values."""
    client, values = lab.create_client(HOME_NODE), []

    def commit_values():
        for _ in range(16 if len(values) < 256 else 0):
            values.append(os.urandom(256 * 1024).hex().encode())
            client.set("key", values[-1])
        return lab.get_stream()["offloaded_bytes"] >= offloaded_bytes

    wait_until(commit_values, "the log is offloaded")
    values.append(b"last-value")
    client.set("key", values[-1])
    return values


def stop_with_backlog(lab):
    """The lowest slot lies inside an object, whose start is no record boundary."""
    lab.kill_nodes(WEST_NODE)
    client = lab.create_client(HOME_NODE)
    for _ in range(20):
        client.set("key", b"x" * MIB)
    lab.wait_for_stream("east has it", lambda entry: entry["replicas"][0]["flush_lsn"] > 20 * MIB)
    lab.kill_nodes(EAST_NODE)
    values = commit_backlog(lab, offloaded_bytes=96 * MIB)
    lab.retry_walwitness("replica", "remove", STREAM, WEST_NODE, "--force")
    wait_until(lambda: lab.get_stream()["start_lsn"] >= 16 * MIB, "the first object is released")
    metrics = lab.read_metrics(LOG_HOST)
    assert metrics[f'walwitness_stream_offloaded_bytes{{stream="{STREAM}"}}'] >= 64 * MIB
    assert metrics['walwitness_object_store_bytes_total{operation="put"}'] > 24 * MIB
    wait_until(
        lambda: lab.read_metrics(LOG_HOST)["walwitness_host_live_bytes"] < 32 * MIB,
        "the offloaded log is released",
    )
    lab.stop_nodes(LOG_HOST)
    return values


def assert_exported(directory, values):
    records = read_records(directory)[-len(values):]
    assert [value in record for value, record in zip(values, records)] == [True] * len(values)


def test_export_reads_offloaded_log_and_reports_a_gap(start_lab, tmp_path):
    store = tmp_path / "store"
    store.mkdir()
    flag = f"--object-store={store.as_uri()}"
    lab = start_lab("--log-hosts=1", "--no-auto-failover", flag)
    values = stop_with_backlog(lab)
    directory = lab.get_data_directory(LOG_HOST)
    assert "in the store with store_id=" in run_program("walwitness", "journal", "list", directory)

    manifest = export_stream(directory, tmp_path / "all", flag)
    assert_exported(tmp_path / "all", values)
    log = (tmp_path / "all/log.bin").read_bytes()

    with pytest.raises(CommandError, match="repeat the export with --object-store"):
        export_stream(directory, tmp_path / "local")
    assert log.endswith((tmp_path / "local/log.bin").read_bytes())
    with pytest.raises(CommandError, match="has no valid marker"):
        export_stream(directory, tmp_path / "wrong", f"--object-store={tmp_path.as_uri()}")

    paths = sorted(store.glob(f"v1/*/{STREAM}/*/*/[0-9]*"))
    paths = [path for path in paths if int(path.name[17:], 16) > manifest["start_lsn"]]
    paths[1].write_bytes(paths[1].read_bytes()[:-1])
    paths[2].unlink()
    gap_lsn, next_lsn = (int(paths[index].name[:16], 16) for index in (1, 3))
    with pytest.raises(CommandError, match=re.escape(f"gap in [{gap_lsn}, {next_lsn})")):
        export_stream(directory, tmp_path / "before", flag)
    assert not (tmp_path / "before/manifest.json").exists()
    assert (tmp_path / "before/log.bin").read_bytes() == log[: gap_lsn - manifest["start_lsn"]]
    export_stream(directory, tmp_path / "after", flag, f"--start-lsn={next_lsn}")
    assert (tmp_path / "after/log.bin").read_bytes() == log[next_lsn - manifest["start_lsn"]:]


def test_export_reads_s3_objects(start_lab, start_s3_server, tmp_path, monkeypatch):
    server = start_s3_server(has_tls=True)
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    flags = (f"--object-store=s3://{BUCKET}", f"--object-store-endpoint={server.endpoint}")
    lab = start_lab("--log-hosts=1", "--no-auto-failover", *flags)
    values = stop_with_backlog(lab)

    export_stream(lab.get_data_directory(LOG_HOST), tmp_path / "export", *flags)
    assert_exported(tmp_path / "export", values)


def promote_without_store(lab, store):
    """With the store, the override would keep the offloaded log."""
    unmounted_path = store.rename(store.with_name("unmounted"))
    flags = ("--allow-data-loss", "--allow-store-loss")
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE, *flags)
    unmounted_path.rename(store)


def test_export_reads_offloaded_log_that_an_override_has_dropped(start_lab, tmp_path):
    (tmp_path / "store").mkdir()
    flag = f"--object-store={tmp_path.as_uri()}/store"
    lab = start_lab("--region-rtt=4ms", flag)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    # Only a controller creates the record that allows uploads.
    etcdctl = ["etcdctl", f"--endpoints={lab.etcd_url}", "get", f"/walwitness/offload/{STREAM}"]
    wait_until(lambda: subprocess.run(etcdctl, capture_output=True).stdout, "the record exists")
    with lab.pause_nodes(*CONTROLLERS):
        for name in (EAST_NODE, WEST_NODE):
            lab.run_lab("partition", LOG_HOST, name)
        values = commit_backlog(lab)
        lab.kill_nodes(LOG_HOST)
        lab.kill_nodes(HOME_NODE, wipe=True)
    promote_without_store(lab, tmp_path / "store")
    lab.run_lab("heal")
    lab.start_nodes(LOG_HOST)
    lab.wait_for_stream("log is orphaned", lambda entry: entry["orphaned_bytes"])
    lab.stop_nodes(LOG_HOST)

    export_stream(lab.get_data_directory(LOG_HOST), tmp_path / "export", flag, "--orphan=1")
    log = (tmp_path / "export/log.bin").read_bytes()
    offset = 0
    for value in values:
        offset = log.index(value, offset)


def export_term(flag, directory, term, *flags):
    flags = (f"--stream={STREAM}", f"--term={term}", f"--output-directory={directory}", *flags)
    return run_program("walwitness", "object-store", "export", flag, *flags)


def test_status_names_the_export_of_orphaned_objects_whose_host_is_destroyed(start_lab, tmp_path):
    (tmp_path / "store").mkdir()
    flag = f"--object-store={tmp_path.as_uri()}/store"
    lab = start_lab("--region-rtt=4ms", flag)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    etcdctl = ["etcdctl", f"--endpoints={lab.etcd_url}", "get", f"/walwitness/offload/{STREAM}"]
    wait_until(lambda: subprocess.run(etcdctl, capture_output=True).stdout, "the record exists")
    with lab.pause_nodes(*CONTROLLERS):
        for name in (EAST_NODE, WEST_NODE):
            lab.run_lab("partition", LOG_HOST, name)
        values = commit_backlog(lab)
        lab.kill_nodes(LOG_HOST, HOME_NODE, wipe=True)
    promote_without_store(lab, tmp_path / "store")
    (orphan,) = lab.wait_for_stream("log is orphaned", lambda entry: entry["orphans"])["orphans"]
    term, start_lsn = orphan["term"], orphan["start_lsn"]
    command = f"object-store export --stream {STREAM} --term {term} --start-lsn {start_lsn}"
    assert command in lab.run_walwitness("status")

    # An upload that was running at the loss can have left a gap after the recorded 64 MiB.
    with contextlib.suppress(CommandError):
        export_term(flag, tmp_path / "export", term, f"--start-lsn={start_lsn}")
    log, offset = (tmp_path / "export/log.bin").read_bytes(), 0
    assert len(log) >= 15 * MIB
    for value in values[: len(log) // len(values[0]) - 1]:
        offset = log.index(value, offset)
    with pytest.raises(CommandError, match="has no object of term 999999"):
        export_term(flag, tmp_path / "other", 999999)


def test_export_of_offloaded_wal_equals_the_primarys(start_lab, tmp_path):
    (tmp_path / "store").mkdir()
    flag = f"--object-store={tmp_path.as_uri()}/store"
    flags = ("--log-hosts=1", "--no-auto-failover", "--database-flags=--wal_keep_size=1GB")
    lab = start_lab(*flags, flag, lab_type=PostgresLab)
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    for _ in range(5):
        lab.commit_on_primary("SELECT pg_logical_emit_message(true, '', repeat('x', 15000000))")
    lab.wait_for_stream("WAL is offloaded", lambda entry: entry["offloaded_bytes"] >= 48 * MIB)
    lab.stop_nodes(LOG_HOST)

    export_stream(lab.get_data_directory(LOG_HOST), tmp_path / "export", flag)
    *complete_paths, _ = sorted((tmp_path / "export").glob("0" * 7 + "?" * 17))
    assert len(complete_paths) >= 4
    for path in complete_paths:
        assert filecmp.cmp(path, lab.get_data_directory(HOME_NODE) / "pg_wal" / path.name, False)

    objects = sorted(tmp_path.glob(f"store/v1/*/{STREAM}/*/*/[0-9]*"))
    term = int(objects[-1].parent.name, 16)
    objects[-2].unlink()
    next_lsn = int(objects[-1].name[:16], 16)
    with pytest.raises(CommandError, match=f"the rest with --start-lsn {next_lsn}"):
        export_term(flag, tmp_path / "term", term)
    paths = sorted((tmp_path / "term").glob("0" * 7 + "?" * 17))
    assert paths
    for path in paths:
        assert filecmp.cmp(path, tmp_path / "export" / path.name, False)
