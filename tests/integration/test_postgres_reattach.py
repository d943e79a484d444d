"""A PostgreSQL cluster is detached, and attached again as a stream of another name."""

import json
import signal

from etcd_backup import restore_snapshot, save_snapshot
from lab import ETCD_MEMBERS, LOG_HOST, SPARE_HOST
from test_postgres_attach import STREAM, cluster  # noqa: F401

NEW_STREAM = "renamed"


def attach_under_new_name(cluster):  # noqa: F811
    cluster.lab.run_walwitness("stream", "delete", STREAM)
    cluster.attach(f"--log-host={SPARE_HOST}", stream=NEW_STREAM)


def test_witness_of_the_deleted_stream_acknowledges_no_commit(cluster):  # noqa: F811
    lab = cluster.lab
    cluster.attach(f"--log-host={LOG_HOST}")
    for member in ETCD_MEMBERS:
        lab.run_lab("partition", LOG_HOST, member)
    # The pause only lets the new witness connect first.
    with lab.pause_nodes(LOG_HOST):
        attach_under_new_name(cluster)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"], NEW_STREAM)

    lab.kill_nodes(SPARE_HOST)
    cluster.primary.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
    cluster.primary.stop_server(signal.SIGQUIT)
    lab.start_nodes(SPARE_HOST)

    lab.wait_for_stream(
        "the standby serves",
        lambda entry: (entry["primary"], entry["state"]) == (cluster.standby.name, "serving"),
        NEW_STREAM,
    )
    assert cluster.standby.count_rows() == 1


def test_recovery_does_not_revive_the_deleted_stream(cluster):  # noqa: F811
    lab = cluster.lab
    cluster.attach(f"--log-host={LOG_HOST}")
    save_snapshot(lab)
    attach_under_new_name(cluster)
    lab.kill_nodes(LOG_HOST, wipe=True)
    lab.start_nodes(LOG_HOST)

    restore_snapshot(lab)
    lab.retry_walwitness("registry", "recover")

    status = json.loads(lab.run_walwitness("status", "--json"))
    assert [entry["name"] for entry in status["streams"]] == [NEW_STREAM]
    assert status["registry_rollback"] is None
