"""`stream delete` is repeated after a standby was down during its first run."""

import contextlib
import signal

from lab import CommandError
from test_postgres_attach import STREAM, cluster  # noqa: F401


def test_standby_streams_after_the_repeated_delete(cluster):  # noqa: F811
    lab, primary, standby = cluster.lab, cluster.primary, cluster.standby
    cluster.attach()
    cluster.wait_for_standby()
    standby.stop_server(signal.SIGINT)
    client = primary.connect("postgres")
    for _ in range(3):
        client.execute("INSERT INTO ledger DEFAULT VALUES")
        client.execute("SELECT pg_switch_wal()")
    with contextlib.suppress(CommandError):
        lab.run_walwitness("stream", "delete", STREAM)
    client.execute("CHECKPOINT")
    standby.start_server()

    lab.run_walwitness("stream", "delete", STREAM)

    standby.admin.execute("SELECT pg_sleep(3)")
    assert standby.count_rows() == primary.count_rows()
