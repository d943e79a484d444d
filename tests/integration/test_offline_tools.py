"""`walwitness journal` on the data directory of a dead log host."""

import json
import struct

import pytest
from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    list_witnesses,
    run_program,
    wait_until,
)

VALUES = [f"value-{index:04}-".encode() * 2000 for index in range(50)]


def read_records(directory):
    log = (directory / "log.bin").read_bytes()
    records, offset = [], 0
    while offset < len(log):
        _, size = struct.unpack_from("<II", log, offset)
        records.append(log[offset + 8:][:size])
        offset += 8 + size
    assert offset == len(log)
    return records


def export_stream(data_directory, output_directory, *flags, stream=STREAM):
    flags = (f"--stream={stream}", f"--output-directory={output_directory}", *flags)
    run_program("walwitness", "journal", "export", data_directory, *flags)
    return json.loads((output_directory / "manifest.json").read_text())


def test_export_recovers_commits_that_only_the_log_host_has(start_lab, tmp_path):
    lab = start_lab("--streams=2", "--log-hosts=1", "--no-auto-failover")
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    client, other_client = lab.create_client("stream-0-home"), lab.create_client("stream-1-home")
    for index, value in enumerate(VALUES):
        client.set(f"key-{index}", value)
        other_client.set("key", "other-stream")
    commit_lsn = lab.get_info("stream-0-home")["applied_lsn"]
    data_directory = lab.get_data_directory(LOG_HOST)
    with pytest.raises(CommandError, match="(?i)in use|lock"):
        export_stream(data_directory, tmp_path / "running")
    lab.kill_nodes(LOG_HOST, "stream-0-home")

    assert "\nstream-1 " in run_program("walwitness", "journal", "list", data_directory)
    database_log_directory = lab.get_data_directory("stream-0-home") / "log"
    assert "STREAM" not in run_program("walwitness", "journal", "list", database_log_directory)
    manifest = export_stream(data_directory, tmp_path / "all")
    assert manifest["start_lsn"] <= manifest["commit_lsn"] <= manifest["end_lsn"] == commit_lsn
    records = read_records(tmp_path / "all")
    assert all(value in record for value, record in zip(VALUES, records[-len(VALUES):]))
    assert not any(b"other-stream" in record for record in records)
    assert (tmp_path / "all/log.bin").stat().st_mode & 0o077 == 0

    last_record_lsn = commit_lsn - len(records[-1]) - 8
    export_stream(data_directory, tmp_path / "last", f"--start-lsn={last_record_lsn}")
    assert read_records(tmp_path / "last") == records[-1:]

    with pytest.raises(CommandError, match="is not empty"):
        export_stream(data_directory, tmp_path / "all")
    with pytest.raises(CommandError, match="no log of stream 'missing'"):
        export_stream(data_directory, tmp_path / "missing", stream="missing")
    with pytest.raises(CommandError, match="outside the log"):
        export_stream(data_directory, tmp_path / "beyond", f"--start-lsn={commit_lsn + 1}")

    damage_value(data_directory, VALUES[10])
    with pytest.raises(CommandError, match="holds only"):
        export_stream(data_directory, tmp_path / "damaged")
    assert not (tmp_path / "damaged/manifest.json").exists()
    intact_log = (tmp_path / "damaged/log.bin").read_bytes()
    assert VALUES[9] in intact_log
    assert (tmp_path / "all/log.bin").read_bytes().startswith(intact_log)


def test_export_fails_if_the_end_of_the_log_is_lost(start_lab, tmp_path):
    lab = start_lab("--log-hosts=1", "--no-auto-failover")
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    lab.set_on_primary("key", VALUES[0])
    # After the restart, the log continues in a new segment.
    lab.stop_nodes(LOG_HOST)
    lab.start_nodes(LOG_HOST)
    lab.set_on_primary("key", "last-value")
    lab.kill_nodes(LOG_HOST)
    data_directory = lab.get_data_directory(LOG_HOST)
    intact_manifest = export_stream(data_directory, tmp_path / "intact")
    assert intact_manifest["is_end_uncertain"] is False

    [last_path] = [path for path in data_directory.iterdir() if b"last-value" in path.read_bytes()]
    last_path.unlink()
    assert "writes are lost" in run_program("walwitness", "journal", "list", data_directory)
    with pytest.raises(CommandError, match="may lack acknowledged commits|holds only") as failure:
        export_stream(data_directory, tmp_path / "short")
    manifest_path = tmp_path / "short/manifest.json"
    if "holds only" in str(failure.value):
        # The journal's manifest covered the write before the kill, so the lost range is known.
        assert f", {intact_manifest['end_lsn']});" in str(failure.value)
        assert not manifest_path.exists()
    else:
        manifest = json.loads(manifest_path.read_text())
        assert manifest["is_end_uncertain"] is True
        assert manifest["end_lsn"] < intact_manifest["end_lsn"]
    assert VALUES[0] in (tmp_path / "short/log.bin").read_bytes()


def test_lost_end_is_still_reported_after_a_restart(start_lab, tmp_path):
    lab = start_lab("--log-hosts=1", "--no-auto-failover")
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    lab.copy_data_directory(LOG_HOST)
    lab.set_on_primary("key", "last-value")
    lab.kill_nodes(LOG_HOST, HOME_NODE)
    lab.restore_data_directory(LOG_HOST)
    lab.start_nodes(LOG_HOST)
    wait_until(lambda: "stale with term" in lab.read_log(LOG_HOST), "the stream has started")
    lab.stop_nodes(LOG_HOST)

    data_directory = lab.get_data_directory(LOG_HOST)
    with pytest.raises(CommandError, match="may lack acknowledged commits"):
        export_stream(data_directory, tmp_path)
    assert json.loads((tmp_path / "manifest.json").read_text())["is_end_uncertain"] is True
    with pytest.raises(CommandError, match="problems: 1"):
        run_program("walwitness", "journal", "verify", data_directory)


@pytest.mark.parametrize("flags", [(), ("--new-term",)], ids=["same_term", "new_term"])
def test_export_of_a_former_witness_fails(start_lab, tmp_path, flags):
    lab = start_lab("--no-auto-failover", "--witness-flags=--retired-grace-period=1h")
    lab.kill_nodes(WEST_NODE)
    lab.set_on_primary("key", "first-value")
    lab.retry_walwitness("move", STREAM, "--to", SPARE_HOST, *flags)
    lab.wait_for_witnesses(1, excluded_hosts=[LOG_HOST])
    lab.set_on_primary("key", "last-value")
    wait_until(lambda: "retired with term" in lab.read_log(LOG_HOST), "the witness has retired")
    lab.stop_nodes(LOG_HOST, SPARE_HOST)

    data_directory = lab.get_data_directory(LOG_HOST)
    with pytest.raises(CommandError, match="not that of a counted witness"):
        export_stream(data_directory, tmp_path / "former")
    assert json.loads((tmp_path / "former/manifest.json").read_text())["is_end_uncertain"] is True
    run_program("walwitness", "journal", "verify", data_directory)
    manifest = export_stream(lab.get_data_directory(SPARE_HOST), tmp_path / "current")
    assert manifest["witnesses"] == [SPARE_HOST]
    assert b"last-value" in read_records(tmp_path / "current")[-1]


def test_export_of_a_replaced_witness_has_an_older_revision(start_lab, tmp_path):
    lab = start_lab("--witnesses=2", "--log-hosts=3")
    witnesses = list_witnesses(lab.wait_for_witnesses(2))
    lab.kill_nodes(witnesses[0])
    entry = lab.wait_for_witnesses(2, excluded_hosts=witnesses[:1])

    manifest = export_stream(lab.get_data_directory(witnesses[0]), tmp_path)
    assert manifest["witnesses"] == witnesses
    assert (manifest["term"], manifest["revision"]) < (entry["term"], entry["revision"])


def damage_value(data_directory, value):
    for path in data_directory.iterdir():
        if (offset := path.read_bytes().find(value[:100])) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(b"?")
