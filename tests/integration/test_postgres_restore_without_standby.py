"""etcd is restored to before an add-standby, and that standby was the primary of the lost term."""

import json
import time

from etcd_backup import restore_snapshot, run_as_operator, save_snapshot, wait_for_cluster_id
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, wait_until
from postgres_lab import PostgresLab, retry_sql
from test_registry_restore_with_tied_votes import SecondPrimaryError, wait_for_process_ids

STOPPED_HOST = "host-west-0"
LOST_TERM_HOSTS = (LOG_HOST, "host-east-0")


def test_drains_after_the_restore_start_no_term(start_lab):
    lab = start_lab("--log-hosts=1", "--replicas=1", "--region-rtt=0ms", lab_type=PostgresLab)
    wait_for_cluster_id(lab)
    lab.commit_on_primary("CREATE TABLE ledger (id int)")
    wait_for_process_ids(lab)
    lab.kill_nodes(STOPPED_HOST)
    save_snapshot(lab)
    standby = lab.run_lab("add-replica", STREAM, "--region=west").split()[-1]
    lab.refresh_nodes()
    lab.wait_for_stream(
        "both standbys are promotable",
        lambda entry: [replica["is_promotable"] for replica in entry["replicas"]] == [True, True],
    )
    for name in (EAST_NODE, HOME_NODE):
        lab.run_lab("partition", name)
    assert lab.wait_for_new_primary(HOME_NODE) == standby
    retry_sql(lambda: [lab.query(standby, "INSERT INTO ledger VALUES (1)", "")], "a commit")

    lab.kill_nodes(*CONTROLLERS, standby, *LOST_TERM_HOSTS)
    restore_snapshot(lab, json.loads((lab.directory / "lab.json").read_text())["identifier"])
    lab.run_lab("heal")
    for host in LOST_TERM_HOSTS:
        arguments = ("put", f"/walwitness/drain/{host}", json.dumps({"host": host, "version": 1}))
        wait_until(lambda: run_as_operator(lab, *arguments), f"{host} is drained")
    lab.start_nodes(STOPPED_HOST, *CONTROLLERS)

    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        entry = lab.get_stream()
        if entry["term"] > 1:
            raise SecondPrimaryError(entry["primary"])
        time.sleep(0.5)
