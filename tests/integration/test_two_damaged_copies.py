"""Two copies of the log are damaged at different positions, so each commit has an intact copy."""

import random
import time

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE
from lab import CommandError, list_witnesses, run_program, wait_until
from test_damaged_copies import LAB_FLAGS, VALUES
from test_disks import flip_bit

OBSERVATION_SECONDS = 5
PIPELINE_FLAGS = ("--replicas=1", "--region-rtt=4ms", "--zone-rtt=20ms")


def start_lab_with_released_log(start_lab):
    lab = start_lab(*LAB_FLAGS)
    primary = lab.create_client(HOME_NODE)
    for key, value in VALUES.items():
        assert primary.set(key, value)
    commit_lsn = lab.get_info(HOME_NODE)["applied_lsn"]
    lab.wait_for_replicas()
    lab.wait_for_stream(
        "the witness has released key-150", lambda entry: entry["start_lsn"] > commit_lsn * 0.9
    )
    return lab


def test_promotion_keeps_each_commit_that_has_an_intact_copy(start_lab):
    lab = start_lab_with_released_log(start_lab)
    lab.stop_nodes(EAST_NODE, HOME_NODE)
    # One checksum covers fewer than 60 of these commits, so the damaged ranges are disjoint.
    flip_bit(lab, EAST_NODE, VALUES["key-10"][:24])
    flip_bit(lab, HOME_NODE, VALUES["key-150"][:24])
    lab.recover_nodes(EAST_NODE, HOME_NODE)

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    client = lab.create_client(lab.get_stream()["primary"])
    assert client.exists(*VALUES) == len(VALUES)
    assert client.mget(list(VALUES)) == list(VALUES.values())


def test_override_drops_no_commit_of_a_serving_primary(start_lab):
    lab = start_lab_with_released_log(start_lab)
    lab.stop_nodes(HOME_NODE)
    flip_bit(lab, HOME_NODE, VALUES["key-150"][:24])
    lab.recover_nodes(HOME_NODE)
    lab.wait_for_stream(
        "the primary serves again", lambda entry: entry["term"] > 1 and entry["state"] == "serving"
    )
    lab.stop_nodes(EAST_NODE)
    flip_bit(lab, EAST_NODE, VALUES["key-10"][:24])
    lab.run_lab("partition", EAST_NODE, HOME_NODE)
    lab.recover_nodes(EAST_NODE)
    wait_until(lambda: "is unreadable" in lab.read_log(EAST_NODE), "the replay has failed")

    for flags in ([], ["--to", EAST_NODE]):
        with pytest.raises(CommandError, match=f"with which primary {HOME_NODE} can continue"):
            lab.run_walwitness("promote", STREAM, "--allow-data-loss", *flags)
        client = lab.create_client(HOME_NODE)
        assert wait_until(lambda: client.mget(list(VALUES)), "it serves") == list(VALUES.values())

    lab.run_lab("heal")
    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    assert lab.create_client(EAST_NODE).mget(list(VALUES)) == list(VALUES.values())


def test_replica_keeps_the_log_that_is_damaged_on_the_witness(start_lab):
    lab = start_lab("--no-auto-failover", "--database-flags=--compression=none")
    # The witness retains the whole log for this replica.
    lab.kill_nodes(WEST_NODE)
    primary = lab.create_client(HOME_NODE)
    for key, value in VALUES.items():
        assert primary.set(key, value)
    info = lab.get_info(HOME_NODE)
    lab.wait_for_position(EAST_NODE, info["term"], info["applied_lsn"])
    lab.stop_nodes(EAST_NODE, LOG_HOST)
    lab.kill_nodes(HOME_NODE, wipe=True)
    flip_bit(lab, EAST_NODE, VALUES["key-10"][:24])
    flip_bit(lab, LOG_HOST, VALUES["key-150"][:24])
    lab.start_nodes(LOG_HOST)
    wait_until(lambda: "backfill failed" in lab.read_log(LOG_HOST), "the witness finds no source")
    lab.start_nodes(EAST_NODE)
    wait_until(lambda: "is unreadable" in lab.read_log(EAST_NODE), "the replay has failed")

    time.sleep(OBSERVATION_SECONDS)
    lab.stop_nodes(EAST_NODE)
    log_directory = lab.get_data_directory(EAST_NODE) / "log"
    listing = run_program("walwitness", "journal", "list", log_directory)
    assert str(info["applied_lsn"]) in listing.split()


def promote_with_snapshot_and_damaged_log(start_lab, damaged_keys):
    """Returns a client of the new primary. The replica had 100 commits, and the witness none."""
    lab = start_lab(*LAB_FLAGS)
    primary = lab.create_client(HOME_NODE)
    items = list(VALUES.items())
    for key, value in items[:100]:
        assert primary.set(key, value)
    # The replica then has these commits in its checkpoint, and not in its log.
    lab.run_walwitness("resync", STREAM, EAST_NODE, "--force")
    wait_until(lambda: "received a snapshot" in lab.read_log(EAST_NODE), "the replica resyncs")
    lab.wait_for_replicas()
    lab.stop_nodes(EAST_NODE)
    for key, value in items[100:]:
        assert primary.set(key, value)
    lab.stop_nodes(HOME_NODE)
    lab.kill_nodes(LOG_HOST, wipe=True)
    for key in damaged_keys:
        flip_bit(lab, HOME_NODE, VALUES[key][:24])
    lab.recover_nodes(LOG_HOST, EAST_NODE, HOME_NODE)

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    return lab.create_client(lab.get_stream()["primary"])


def test_promotion_combines_a_snapshot_with_the_log_behind_damage(start_lab):
    client = promote_with_snapshot_and_damaged_log(start_lab, ["key-10"])
    assert client.exists(*VALUES) == len(VALUES)


def test_promotion_combines_a_snapshot_with_the_log_between_damaged_ranges(start_lab):
    client = promote_with_snapshot_and_damaged_log(start_lab, ["key-10", "key-190"])
    # One checksum covers fewer than 60 of these commits.
    assert client.exists(*VALUES) >= 130


@pytest.mark.parametrize("flags", [[], ["--to", EAST_NODE], ["--to", HOME_NODE]])
def test_promotion_keeps_pipelined_commits_before_the_damage_of_the_primary(start_lab, flags):
    lab = start_lab(*LAB_FLAGS)
    lab.kill_nodes(EAST_NODE)
    pipeline = lab.create_client(HOME_NODE).pipeline(transaction=False)
    for key, value in VALUES.items():
        pipeline.set(key, value)
    assert all(pipeline.execute())
    # The journal's next checkpoint shows that the last write is not a torn one.
    time.sleep(2)
    lab.stop_nodes(HOME_NODE)
    lab.kill_nodes(LOG_HOST, wipe=True)
    flip_bit(lab, HOME_NODE, VALUES["key-199"][:24])
    lab.recover_nodes(LOG_HOST, EAST_NODE, HOME_NODE)

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss", *flags)
    assert lab.create_client(lab.get_stream()["primary"]).exists(*VALUES) >= 140


def commit_pipelined_values(lab):
    """The commits are in flight together, so the members' stored commit_lsn is below them."""
    lab.kill_nodes(EAST_NODE)
    generator = random.Random(1)
    values = {f"key-{index}": generator.randbytes(3000) + b"a" * 3000 for index in range(600)}
    pipeline = lab.create_client(HOME_NODE).pipeline(transaction=False)
    for key, value in values.items():
        pipeline.set(key, value)
    assert all(pipeline.execute())
    return values


def count_commits_after_damage_to_both_members(start_lab, primary_indexes, witness_index):
    """Damages commits that were in flight together, and promotes the primary again."""
    lab = start_lab(*PIPELINE_FLAGS)
    values = commit_pipelined_values(lab)
    flush_lsn = lab.get_info(HOME_NODE)["flush_lsn"].to_bytes(8, "little")
    manifest_path = lab.get_data_directory(HOME_NODE) / "log/manifest-0"
    wait_until(lambda: flush_lsn in manifest_path.read_bytes(), "the journal has a checkpoint")
    lab.stop_nodes(*CONTROLLERS)
    lab.kill_nodes(HOME_NODE, LOG_HOST)
    for index in primary_indexes:
        flip_bit(lab, HOME_NODE, values[f"key-{index}"][1000:1016])
    flip_bit(lab, LOG_HOST, values[f"key-{witness_index}"][1000:1016])
    lab.recover_nodes(HOME_NODE, LOG_HOST, EAST_NODE)
    lab.start_nodes(*CONTROLLERS)

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss", "--to", HOME_NODE)
    client = lab.create_client(HOME_NODE)
    return wait_until(lambda: client.exists(*values), "the primary serves")


@pytest.mark.parametrize("indexes", [([450], 300), ([300, 590], 450)], ids=["witness", "candidate"])
def test_promotion_keeps_the_log_behind_the_damage_of_both_members(start_lab, indexes):
    assert count_commits_after_damage_to_both_members(start_lab, *indexes) == 600


def test_promotion_keeps_the_log_behind_the_damage_of_two_witnesses(start_lab):
    lab = start_lab(*PIPELINE_FLAGS, "--witnesses=2", "--no-auto-failover")
    lab.wait_for_witnesses(2)
    log_hosts = list_witnesses(lab.get_stream())
    values = commit_pipelined_values(lab)
    flush_lsn = lab.get_info(HOME_NODE)["flush_lsn"]
    lab.wait_for_stream(
        "both witnesses have the log",
        lambda entry: [witness["flush_lsn"] for witness in entry["witnesses"]] == [flush_lsn] * 2,
    )
    lab.kill_nodes(HOME_NODE, *log_hosts)
    for log_host, key in zip(log_hosts, ("key-300", "key-450")):
        flip_bit(lab, log_host, values[key][1000:1016])
    lab.recover_nodes(*log_hosts, EAST_NODE)

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    client = lab.create_client(EAST_NODE)
    assert wait_until(lambda: client.exists(*values), "the primary serves") == len(values)
