"""A commit needs a witness's copy, also after an operator has dropped the witness's slot."""

from concurrent import futures

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, wait_until

DROP_INACTIVE_SLOTS = """SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
    WHERE NOT active"""
COUNT_WAITING_COMMITS = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
OBSERVATION_SECONDS = 15


def test_commit_whose_log_was_removed_is_not_acknowledged(start_postgres):
    lab, workload = start_postgres()
    workload.stop_threads()
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    client = lab.connect(HOME_NODE, "-c walwitness.confirm_reads=off")
    lab.stop_nodes(*CONTROLLERS)
    lab.kill_nodes(LOG_HOST)
    executor = futures.ThreadPoolExecutor(1)
    commit = executor.submit(client.execute, "INSERT INTO payment VALUES (1)")
    executor.shutdown(wait=False)
    wait_until(lambda: lab.query(HOME_NODE, COUNT_WAITING_COMMITS)[0], "the commit waits")

    lab.query(HOME_NODE, DROP_INACTIVE_SLOTS)
    for _ in range(3):
        lab.query(HOME_NODE, "SELECT pg_create_restore_point('padding'), pg_switch_wal()")
        lab.query(HOME_NODE, "CHECKPOINT")
    lab.start_nodes(LOG_HOST, *CONTROLLERS)
    # A controller stops it if a standby takes over.
    lab.expected_dead_nodes.add(HOME_NODE)

    if futures.wait([commit], OBSERVATION_SECONDS).not_done or commit.exception():
        return
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.race_walwitness("promote", STREAM, "--to", EAST_NODE, "--allow-data-loss")
    assert lab.query(EAST_NODE, "SELECT id FROM payment") == [1]
