"""`registry recover` with PostgreSQL nodes, which store no configuration."""

import shutil
import signal

import pytest
from etcd_backup import restore_snapshot, save_snapshot
from lab import CommandError, wait_until
from test_postgres_attach import STREAM, Server, cluster  # noqa: F401


def restore_without_witness(cluster, restarts_hosts):  # noqa: F811
    """Restores etcd to before a failover, after which one row was committed."""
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
    if restarts_hosts:
        hosts = [name for name, node in lab.nodes.items() if node["kind"] == "witness"]
        lab.kill_nodes(*hosts)
        lab.start_nodes(*hosts)
    former_primary.start_server()
    wait_until(lambda: "lost writes" in lab.run_walwitness("status"), "the restore is detected")


def test_recovery_does_not_depose_the_primary_whose_witness_is_lost(cluster):  # noqa: F811
    restore_without_witness(cluster, restarts_hosts=False)

    cluster.lab.run_walwitness("registry", "recover", "--retry-timeout=20s")

    assert cluster.lab.get_stream(STREAM)["primary"] == cluster.standby.name
    assert cluster.standby.count_rows() == 1


def test_recovery_refuses_a_term_that_no_node_can_describe(cluster):  # noqa: F811
    lab, primary = cluster.lab, cluster.standby
    restore_without_witness(cluster, restarts_hosts=True)

    with pytest.raises(CommandError, match=f"{primary.name} has term="):
        lab.run_walwitness("registry", "recover", "--retry-timeout=20s")

    lab.retry_walwitness("registry", "recover", "--ignore", STREAM)
    cluster.primary.stop_server(signal.SIGQUIT)
    primary.alter_system("synchronous_standby_names", "")
    flags = ("--no-require-replica", f"--module={cluster.primary.module_path}")
    lab.run_walwitness("postgres", "attach", STREAM, "--primary", primary.specification, *flags)
    lab.wait_for_stream("it serves", lambda entry: entry["state"] == "serving", STREAM)
    primary.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
    assert primary.count_rows() == 2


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
