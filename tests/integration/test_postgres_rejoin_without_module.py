"""Without the module, synchronous_commit alone lets a cut-off primary acknowledge commits."""

import signal

import pytest

from lab import CONTROLLERS
from postgres_lab import retry_sql
from standalone_postgres import POSTGRES_DIRECTORY, query_value
from test_postgres_attach import STREAM, cluster  # noqa: F401

LEAVES_NO_TRACE = pytest.mark.xfail(
    reason="without the module, a reverted synchronous_commit leaves no trace", strict=True
)


@pytest.mark.parametrize("is_reverted", [False, pytest.param(True, marks=LEAVES_NO_TRACE)])
def test_local_commits_are_not_discarded_unasked(cluster, is_reverted):  # noqa: F811
    lab, primary, standby = cluster.lab, cluster.primary, cluster.standby
    nodes = ("--primary", primary.specification, "--standby", standby.specification)
    lab.run_walwitness("postgres", "attach", STREAM, *nodes, "--no-module")
    cluster.wait_for_standby()
    with lab.pause_nodes(*CONTROLLERS, lab.get_stream(STREAM)["log_host"]):
        primary.admin.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
        primary.alter_system("synchronous_commit", "local")
        primary.connect("postgres").execute("CREATE TABLE only_copy AS SELECT 1")
        if is_reverted:
            primary.alter_system("synchronous_commit", "on")
        primary.stop_server(signal.SIGQUIT)
    retry_sql(lambda: not query_value(standby.admin, "SELECT pg_is_in_recovery()"), "a promotion")
    assert query_value(standby.admin, "SELECT to_regclass('only_copy')") is None

    with pytest.raises(AssertionError, match="synchronous_commit = local"):
        primary.run_walwitness(
            *("postgres", "rejoin", STREAM, primary.name, "--no-start"),
            f"--etcd={lab.etcd_url}",
            f"--data-directory={primary.data_directory}",
            f"--bin-directory={POSTGRES_DIRECTORY}",
        )
