"""Without the module, synchronous_commit alone lets a cut-off primary acknowledge commits."""

import contextlib
import signal

import pytest

from lab import CONTROLLERS, wait_until
from postgres_lab import retry_sql
from standalone_postgres import POSTGRES_DIRECTORY, query_value
from test_postgres_attach import STREAM, cluster  # noqa: F401


def attach_without_module(cluster):  # noqa: F811
    nodes = ("--primary", cluster.primary.specification, "--standby", cluster.standby.specification)
    cluster.lab.run_walwitness("postgres", "attach", STREAM, *nodes, "--no-module")
    cluster.wait_for_standby()


@contextlib.contextmanager
def cut_off_primary(cluster):  # noqa: F811
    """Ends with a crash of the primary, and a failover."""
    lab, primary, standby = cluster.lab, cluster.primary, cluster.standby
    with lab.pause_nodes(*CONTROLLERS, lab.get_stream(STREAM)["log_host"]):
        primary.admin.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
        wait_until(
            lambda: not query_value(primary.admin, "SELECT count(*) FROM pg_stat_replication"),
            "the primary sends no WAL",
        )
        yield
        primary.stop_server(signal.SIGQUIT)
    retry_sql(lambda: not query_value(standby.admin, "SELECT pg_is_in_recovery()"), "a promotion")


def rejoin_primary(cluster, *flags):  # noqa: F811
    primary = cluster.primary
    return primary.run_walwitness(
        *("postgres", "rejoin", STREAM, primary.name, "--no-start", *flags),
        f"--etcd={cluster.lab.etcd_url}",
        f"--data-directory={primary.data_directory}",
        f"--bin-directory={POSTGRES_DIRECTORY}",
    )


@pytest.mark.parametrize("scope", ["server", "reverted", "session"])
def test_local_commits_are_not_discarded_unasked(cluster, scope):  # noqa: F811
    primary = cluster.primary
    attach_without_module(cluster)
    with cut_off_primary(cluster):
        if scope != "session":
            primary.alter_system("synchronous_commit", "local")
        options = "-c synchronous_commit=local" if scope == "session" else ""
        primary.connect("postgres", options=options).execute("CREATE TABLE only_copy AS SELECT 1")
        if scope == "reverted":
            primary.alter_system("synchronous_commit", "on")
    assert query_value(cluster.standby.admin, "SELECT to_regclass('only_copy')") is None

    with pytest.raises(AssertionError, match="synchronous_commit = local"):
        rejoin_primary(cluster)
    assert "pg_rewind" in rejoin_primary(cluster, "--discard-lost-commits")


def test_log_without_commits_of_clients_is_discarded(cluster):  # noqa: F811
    primary = cluster.primary
    primary.alter_system("autovacuum", "off")
    attach_without_module(cluster)
    with cut_off_primary(cluster):
        primary.connect("postgres").execute(
            "BEGIN; INSERT INTO ledger SELECT generate_series(1, 10000)"
        )
        own_session = primary.connect("postgres", options="-c synchronous_commit=local")
        # As a probe and a seal do, at many offsets in a page.
        for _ in range(200):
            own_session.execute("SELECT pg_logical_emit_message(true, 'walwitness', '')")
            own_session.execute(
                "SELECT pg_create_restore_point('walwitness_2'), pg_current_xact_id()"
            )
        own_session.execute("SELECT pg_switch_wal(); CHECKPOINT")
    assert "pg_rewind" in rejoin_primary(cluster)
