"""`registry recover` with PostgreSQL nodes, which store no configuration."""

import shutil
import signal

import pytest
from etcd_backup import restore_snapshot, save_snapshot
from lab import CommandError, wait_until
from test_postgres_attach import STREAM, Server, cluster  # noqa: F401


@pytest.mark.xfail(reason="recover stores a term that marks and nodes show as over", strict=False)
def test_recovery_does_not_depose_the_primary_whose_witness_is_lost(cluster):  # noqa: F811
    lab, former_primary, primary = cluster.lab, cluster.primary, cluster.standby
    cluster.attach()
    save_snapshot(lab)
    former_primary.stop_server(signal.SIGQUIT)
    entry = lab.wait_for_stream(
        "the standby serves",
        lambda entry: (entry["primary"], entry["state"]) == (primary.name, "serving"),
        STREAM,
    )
    primary.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")

    restore_snapshot(lab)
    lab.kill_nodes(entry["log_host"], wipe=True)
    lab.start_nodes(entry["log_host"])
    former_primary.start_server()
    wait_until(lambda: "lost writes" in lab.run_walwitness("status"), "the restore is detected")
    try:
        lab.run_walwitness("registry", "recover", "--retry-timeout=20s")
    except CommandError as refusal:
        assert primary.name in str(refusal)
    else:
        assert lab.get_stream(STREAM)["primary"] == primary.name
    assert primary.count_rows() == 1


@pytest.mark.xfail(reason="the restored node record replaces the newer address", strict=False)
def test_recovery_keeps_the_address_of_a_replaced_standby(cluster):  # noqa: F811
    lab, standby = cluster.lab, cluster.standby
    cluster.attach()
    save_snapshot(lab)
    lab.run_walwitness("replica", "remove", STREAM, standby.name, "--force")
    standby.stop_server(signal.SIGINT)
    replacement = Server(standby.name)
    shutil.rmtree(replacement.directory)
    standby.port = replacement.port
    standby.listen_on_port()
    standby.alter_system("primary_slot_name", "")
    conninfo = f"host=127.0.0.1 port={cluster.primary.port} user=postgres"
    standby.alter_system("primary_conninfo", conninfo)
    command = ("postgres", "add-standby", STREAM, replacement.specification)
    lab.run_walwitness(*command, f"--module={cluster.primary.module_path}")

    restore_snapshot(lab)
    wait_until(lambda: lab.run_walwitness("status"), "etcd answers")

    lab.run_walwitness("registry", "recover", "--retry-timeout=20s")
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"], STREAM)
