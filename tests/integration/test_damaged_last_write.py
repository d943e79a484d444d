"""A log host crashes directly after a write, which is then damaged."""

import pytest
from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, CommandError, wait_until
from test_damaged_copies import LAB_FLAGS
from test_disks import flip_bit
from test_offline_tools import export_stream

BLOCK_BYTES = 4096
VALUE = b"<last value>" * 100


def crash_after_last_write(lab):
    """Leaves the files of a crash between a commit and the log host's next write.

    Returns the path of the segment, and the offset of the commit's batch.
    """
    lab.kill_nodes(EAST_NODE)
    directory = lab.get_data_directory(LOG_HOST)
    with lab.pause_nodes(LOG_HOST):
        manifests = {path: path.read_bytes() for path in directory.glob("manifest-*")}
    assert lab.create_client(HOME_NODE).set("key", VALUE)
    lab.kill_nodes(LOG_HOST, HOME_NODE)
    lab.clear_tmpfs_state(LOG_HOST)
    for path, content in manifests.items():
        path.write_bytes(content)
    [path] = [path for path in directory.glob("segment-*") if VALUE in path.read_bytes()]
    content = path.read_bytes()
    offset = content.index(VALUE) // BLOCK_BYTES * BLOCK_BYTES
    path.write_bytes(content[: offset + BLOCK_BYTES].ljust(len(content), b"\0"))
    return path, offset


def test_export_reports_a_last_write_with_a_wrong_checksum(start_lab, tmp_path):
    lab = start_lab(*LAB_FLAGS)
    crash_after_last_write(lab)
    directory = lab.get_data_directory(LOG_HOST)
    assert not export_stream(directory, tmp_path / "intact")["is_end_uncertain"]
    flip_bit(lab, LOG_HOST, VALUE)
    with pytest.raises(CommandError, match="wrong checksum.*may lack acknowledged commits"):
        export_stream(directory, tmp_path / "damaged")


@pytest.mark.xfail(
    reason="the files equal those of a crash before the write",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_export_reports_an_erased_last_write(start_lab, tmp_path):
    lab = start_lab(*LAB_FLAGS)
    path, offset = crash_after_last_write(lab)
    content = path.read_bytes()
    path.write_bytes(content[:offset].ljust(len(content), b"\0"))
    with pytest.raises(CommandError, match="may lack acknowledged commits"):
        export_stream(lab.get_data_directory(LOG_HOST), tmp_path / "export")


def test_trust_disk_refuses_a_damaged_last_write(start_lab):
    lab = start_lab(*LAB_FLAGS)
    crash_after_last_write(lab)
    flip_bit(lab, LOG_HOST, VALUE)
    lab.start_nodes(LOG_HOST, EAST_NODE)
    lab.wait_for_stream("the log host answers", lambda entry: entry["flush_lsn"] is not None)
    with pytest.raises(CommandError, match="allow-data-loss") as refusal:
        lab.run_walwitness("promote", STREAM, "--trust-disk")
    assert "with promote --trust-disk" not in str(refusal.value)


def test_damaged_last_write_needs_no_override_once_the_primary_returns(start_lab):
    lab = start_lab(*LAB_FLAGS)
    crash_after_last_write(lab)
    flip_bit(lab, LOG_HOST, VALUE)
    lab.start_nodes(LOG_HOST, EAST_NODE, HOME_NODE)
    client = lab.create_client(HOME_NODE)
    assert wait_until(lambda: client.get("key"), "the primary serves") == VALUE

    # The new term has ended the doubt about the log host's copy.
    lab.kill_nodes(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.create_client(EAST_NODE).get("key") == VALUE


def test_damaged_last_record_leaves_another_stream_intact(start_lab):
    lab = start_lab(*LAB_FLAGS, "--streams=2", "--log-hosts=1")
    lab.kill_nodes(EAST_NODE, "stream-1-east")
    assert lab.create_client(HOME_NODE).set("key", "intact")
    assert lab.create_client("stream-1-home").set("key", VALUE)
    lab.kill_nodes(HOME_NODE, "stream-1-home")
    lab.stop_nodes(LOG_HOST)
    flip_bit(lab, LOG_HOST, VALUE)
    lab.start_nodes(LOG_HOST, EAST_NODE, "stream-1-east")

    lab.retry_walwitness("promote", STREAM, "--trust-disk")
    assert lab.create_client(EAST_NODE).get("key") == b"intact"
    with pytest.raises(CommandError, match="allow-data-loss"):
        lab.run_walwitness("promote", "stream-1", "--trust-disk")
