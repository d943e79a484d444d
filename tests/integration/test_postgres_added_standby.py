"""A third node joins a cluster that was set up by hand."""

import contextlib
import signal

import pytest
from lab import LOG_HOST, SPARE_HOST, CommandError
from standalone_postgres import query_value
from test_postgres_attach import SLOT_QUERY, STREAM, Server, cluster  # noqa: F401


@pytest.fixture
def third_node():
    node = Server("db-3")
    yield node
    node.destroy_cluster()
    node.port_reservation.close()


def copy_server(source, target, *flags):
    flags += ("--write-recovery-conf", "--checkpoint=fast", "-D", target.data_directory)
    target.run_program("pg_basebackup", f"--dbname=host=127.0.0.1 port={source.port}", *flags)


def test_failed_add_standby_blocks_no_failover(cluster, third_node):  # noqa: F811
    lab, primary = cluster.lab, cluster.primary
    cluster.attach()
    copy_server(primary, third_node)
    # The copy runs once without standby.signal, so it writes its own WAL on the same timeline.
    signal_path = third_node.data_directory / "standby.signal"
    signal_path.unlink()
    third_node.listen_on_port()
    third_node.admin.execute("ALTER SYSTEM RESET primary_conninfo")
    third_node.admin.execute("CHECKPOINT")
    third_node.admin.execute("SELECT pg_switch_wal()")
    third_node.stop_server(signal.SIGINT)
    signal_path.touch()
    third_node.start_server()
    flags = (f"--module={primary.module_path}", "--timeout=3s")
    with pytest.raises(CommandError, match="db-3"):
        lab.run_walwitness("postgres", "add-standby", STREAM, third_node.specification, *flags)
    cluster.wait_for_standby()
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"], STREAM)

    primary.stop_server(signal.SIGQUIT)

    lab.run_walwitness("promote", STREAM, "--to", cluster.standby.name, "--retry-timeout=15s")
    assert cluster.standby.count_rows() == 1


def test_attach_drops_the_slot_of_a_cascading_standby(cluster, third_node):  # noqa: F811
    copy_server(cluster.standby, third_node, "--create-slot", "--slot=cascade")
    third_node.listen_on_port()

    cluster.attach("--standby", third_node.specification)

    assert query_value(cluster.standby.admin, SLOT_QUERY) == []


def test_standby_of_a_former_stream_blocks_no_failover(cluster, third_node):  # noqa: F811
    lab, primary = cluster.lab, cluster.primary
    cluster.attach(f"--log-host={LOG_HOST}")
    lab.retry_walwitness("move", STREAM, "--to", SPARE_HOST, "--new-term")
    # The copy has the synchronous_standby_names of term 2, like a removed or restored standby.
    copy_server(primary, third_node)
    lab.run_walwitness("stream", "delete", STREAM)
    third_node.listen_on_port()
    cluster.attach(stream="renamed")
    command = ("postgres", "add-standby", "renamed", third_node.specification, "--timeout=3s")
    with contextlib.suppress(CommandError):
        lab.run_walwitness(*command, f"--module={primary.module_path}")

    primary.stop_server(signal.SIGQUIT)

    lab.run_walwitness("promote", "renamed", "--retry-timeout=15s")
