"""The primary drops a damaged last write, which the witness holds behind damage of its own."""

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, wait_until
from test_damaged_last_write import BLOCK_BYTES
from test_disks import flip_bit

# With a shorter timeout, one slow commit makes admission control hold back the second write.
DATABASE_FLAGS = "--database-flags=--compression=none --commit-timeout=1h"
FIRST_MARKER, LAST_MARKER = b"<first value>", b"<last value>"
# The padding keeps the two markers from sharing a checksum.
VALUES = {"first": FIRST_MARKER * 100 + b"x" * (128 << 10), "last": LAST_MARKER * 100}
REFUSAL = "neither member has all committed log"


def commit_in_separate_writes(lab):
    """The commits are in flight together, so the witness's stored commit_lsn is below both."""
    pool = lab.create_client(HOME_NODE).connection_pool
    connections = [pool.get_connection("SET") for _ in VALUES]
    with lab.pause_nodes(LOG_HOST):
        for connection, (key, value) in zip(connections, VALUES.items()):
            end_lsn = lab.get_info(HOME_NODE)["flush_lsn"] + len(value)
            connection.send_command("SET", key, value)
            wait_until(lambda: lab.get_info(HOME_NODE)["flush_lsn"] > end_lsn, f"{key} is flushed")
    assert [connection.read_response() for connection in connections] == [b"OK", b"OK"]


def crash_and_damage_both_members(lab):
    """Leaves the primary's files as they were between the last commit and the next write."""
    lab.stop_nodes(*CONTROLLERS)
    lab.kill_nodes(EAST_NODE)
    directory = lab.get_data_directory(HOME_NODE) / "log"
    with lab.pause_nodes(HOME_NODE):
        manifests = {path: path.read_bytes() for path in directory.glob("manifest-*")}
    commit_in_separate_writes(lab)
    lab.kill_nodes(LOG_HOST, HOME_NODE)
    for path, content in manifests.items():
        path.write_bytes(content)
    [path] = [path for path in directory.glob("segment-*") if LAST_MARKER in path.read_bytes()]
    content = path.read_bytes()
    end_offset = (content.index(LAST_MARKER) // BLOCK_BYTES + 1) * BLOCK_BYTES
    path.write_bytes(content[:end_offset].ljust(len(content), b"\0"))
    flip_bit(lab, HOME_NODE, LAST_MARKER)
    flip_bit(lab, LOG_HOST, FIRST_MARKER)


def test_controllers_drop_no_commit_behind_the_damage(start_lab):
    lab = start_lab("--replicas=1", "--no-auto-failover", DATABASE_FLAGS)
    crash_and_damage_both_members(lab)
    lab.start_nodes(LOG_HOST, HOME_NODE, EAST_NODE, *CONTROLLERS)

    def get_outcome():
        if any(REFUSAL in lab.read_log(name) for name in CONTROLLERS):
            return REFUSAL
        return lab.create_client(lab.get_stream()["primary"], timeout_seconds=1).mget(list(VALUES))

    outcome = wait_until(get_outcome, "the primary serves, or the controllers refuse")
    # A witness that has stored a later commit_lsn counts as intact, and supplies the last write.
    assert outcome in (REFUSAL, list(VALUES.values()))
