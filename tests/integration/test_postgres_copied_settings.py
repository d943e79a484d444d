"""A new standby's base backup has the settings that walwitness gave its source."""

import signal

from standalone_postgres import query_value
from test_postgres_added_standby import copy_server, third_node  # noqa: F401
from test_postgres_attach import STREAM, cluster  # noqa: F401


def test_standby_is_added_after_a_failover(cluster, third_node):  # noqa: F811
    lab, successor = cluster.lab, cluster.standby
    cluster.attach()
    cluster.primary.stop_server(signal.SIGQUIT)
    lab.run_walwitness("promote", STREAM, "--to", successor.name, "--retry-timeout=15s")
    copy_server(successor, third_node)
    # The copy lacks this commit, so it must stream before it becomes a member.
    successor.connect("postgres").execute("INSERT INTO ledger DEFAULT VALUES")
    third_node.listen_on_port()
    flags = (f"--module={cluster.primary.module_path}", "--timeout=15s")

    lab.run_walwitness("postgres", "add-standby", STREAM, third_node.specification, *flags)

    assert query_value(third_node.admin, "SHOW primary_slot_name") == "db_3"
