"""A standby that lags by more than any journal or database node keeps catches up from the store."""

import pytest

from lab import STREAM, get_replica_states, wait_until
from postgres_lab import retry_sql
from test_postgres_two_witnesses import attach_stream

MIB = 1 << 20
CAPACITY_MIB = 128
BACKLOG_MIB = 192
PRIMARY = f"{STREAM}-home"
OFFLINE_STANDBY = f"{STREAM}-west"


@pytest.fixture
def start_offloading_lab(start_postgres, tmp_path):
    """Returns the lab and its workload. The primary keeps less WAL than the backlog has."""

    def start(witness_count=1):
        (tmp_path / "store").mkdir()
        lab, workload = start_postgres(
            f"--capacity={CAPACITY_MIB}MiB", f"--object-store=file://{tmp_path}/store"
        )
        lab.run_walwitness("stream", "delete", STREAM)
        attach_stream(lab, "--primary-retention=64MiB", witness_count=witness_count)
        lab.wait_for_witnesses(witness_count)
        for name in get_replica_states(lab.get_stream()):
            lab.wait_for_replica_state(name, "active")
        return lab, workload

    return start


def list_objects(tmp_path):
    return sorted(path for path in tmp_path.glob("store/v1/*/*/*/*/*") if path.name[0] != ".")


def damage_last_block(path):
    content = bytearray(path.read_bytes())
    content[-10] ^= 1
    path.write_bytes(content)


def get_offline_slot(entry):
    return next(replica for replica in entry["replicas"] if replica["name"] == OFFLINE_STANDBY)


def write_log(lab, mebibytes):
    message = f"pg_logical_emit_message(true, 'test', repeat('x', {MIB}))"
    lab.commit_on_primary(f"SELECT {message} FROM generate_series(1, {mebibytes})")


def extend_backlog(lab, mebibytes):
    """Waits for the uploads after each step, so that the journal suffices on a slow machine too."""

    def is_offloaded(entry):
        return get_offline_slot(entry)["lag_bytes"] - entry["offloaded_bytes"] <= 17 * MIB

    for _ in range(mebibytes // 24):
        write_log(lab, 24)
        lab.wait_for_stream("the backlog is offloaded", is_offloaded)


def remove_old_wal(lab):
    """Afterwards only the store has the start of the backlog."""
    entry = lab.get_stream()
    slot_lsn = get_offline_slot(entry)["flush_lsn"]
    segment = f"{slot_lsn >> 32:08X}{slot_lsn >> 24 & 0xFF:08X}"
    statement = f"SELECT name FROM pg_ls_waldir() WHERE name LIKE '________{segment}'"

    def is_removed(name):
        lab.query(entry["primary"], "CHECKPOINT")
        lab.query(name, "CHECKPOINT")
        return not lab.query(name, statement)

    for name in set(lab.list_database_nodes()) - {OFFLINE_STANDBY}:
        wait_until(lambda: is_removed(name), f"{name} has removed segment {segment}")


def build_backlog(lab):
    lab.stop_nodes(OFFLINE_STANDBY)
    extend_backlog(lab, BACKLOG_MIB)
    remove_old_wal(lab)
    assert lab.get_stream()["offloaded_bytes"] > CAPACITY_MIB * MIB


def verify_catch_up(lab, workload, absent_nodes=()):
    base_backup_count = lab.count_base_backups()
    lab.start_nodes(OFFLINE_STANDBY)
    workload.verify_nodes(absent_nodes)
    assert lab.count_base_backups() == base_backup_count


def test_backlog_outlasts_a_store_outage_and_a_restart(start_offloading_lab, tmp_path):
    lab, workload = start_offloading_lab()
    build_backlog(lab)

    (tmp_path / "store").rename(tmp_path / "unmounted")
    write_log(lab, 32)
    lab.wait_for_stream("an upload has failed", lambda entry: entry["offload_error"])
    log_host = lab.get_stream()["log_host"]
    lab.kill_nodes(log_host)
    lab.start_nodes(log_host)
    workload.wait_for_commits()
    (tmp_path / "unmounted").rename(tmp_path / "store")
    extend_backlog(lab, 24)

    verify_catch_up(lab, workload)
    lab.wait_for_stream("nothing is offloaded", lambda entry: entry["offloaded_bytes"] == 0)
    wait_until(lambda: len(list_objects(tmp_path)) <= 2, "the objects are deleted")


def test_backlog_outlasts_its_log_host_and_a_failover(start_offloading_lab):
    lab, workload = start_offloading_lab()
    build_backlog(lab)

    log_host = lab.get_stream()["log_host"]
    lab.kill_nodes(log_host, wipe=True)
    lab.wait_for_witnesses(1, excluded_hosts=[log_host])
    extend_backlog(lab, 24)
    lab.kill_nodes(PRIMARY)
    lab.wait_for_new_primary(PRIMARY)
    extend_backlog(lab, 24)
    verify_catch_up(lab, workload, absent_nodes={PRIMARY})


def test_mirror_keeps_no_copy_of_the_backlog_and_takes_it_over(start_offloading_lab):
    lab, workload = start_offloading_lab(witness_count=2)
    build_backlog(lab)
    lab.destroy_owning_witness()
    verify_catch_up(lab, workload)


def test_override_keeps_the_commits_that_only_the_store_has(start_offloading_lab, tmp_path):
    lab, workload = start_offloading_lab()
    workload.stop_threads()
    standbys = list(get_replica_states(lab.get_stream()))
    lab.stop_nodes(*standbys)
    extend_backlog(lab, 24)
    lab.commit_on_primary("CREATE TABLE offloaded AS SELECT 7")
    extend_backlog(lab, 72)
    entry = lab.get_stream()
    lab.kill_nodes(PRIMARY, entry["log_host"], wipe=True)
    # The log host finds this damage only after it has verified the object's earlier blocks.
    damage_last_block(list_objects(tmp_path)[-1])
    lab.start_nodes(*standbys)
    for name in standbys:
        retry_sql(lambda: lab.query(name, "SELECT 1"), f"{name} answers")

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    lab.commit_on_primary("INSERT INTO offloaded VALUES (8)")
    for name in standbys:
        retry_sql(lambda: len(lab.query(name, "TABLE offloaded")) == 2, f"{name} has both rows")
    assert lab.count_base_backups() == 0


def test_damaged_object_breaks_the_slot_and_is_never_replayed(start_offloading_lab, tmp_path):
    lab, workload = start_offloading_lab()
    build_backlog(lab)
    path = list_objects(tmp_path)[1]
    damage_last_block(path)

    lab.start_nodes(OFFLINE_STANDBY)
    entry = lab.wait_for_stream(
        "the slot is broken", lambda entry: get_replica_states(entry)[OFFLINE_STANDBY] == "broken"
    )
    assert "is lost" in lab.read_log(entry["log_host"])
    assert not lab.has_replayed(OFFLINE_STANDBY, int(path.name.split("-")[1], 16))
    workload.verify_nodes(absent_nodes={OFFLINE_STANDBY})
