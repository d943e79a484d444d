"""What a stream cannot do after `attach --no-module`."""

import os
import signal

import pytest

from lab import CONTROLLERS, CommandError, wait_until
from test_postgres_attach import STREAM, cluster
from test_postgres_rejoin_without_module import attach_without_module
from test_postgres_slot_witness_change import poll_condition

__all__ = ["cluster"]


@pytest.mark.xfail(reason="readiness requires the module", raises=CommandError, strict=True)
def test_switchover_succeeds(cluster):
    attach_without_module(cluster)
    cluster.lab.run_walwitness("promote", STREAM, "--to", cluster.standby.name)
    assert cluster.lab.get_stream(STREAM)["primary"] == cluster.standby.name


@pytest.mark.xfail(reason="no process on the node removes it", raises=TimeoutError, strict=True)
def test_archive_barrier_expires_without_a_controller_or_an_agent(cluster):
    standby = cluster.standby
    standby.alter_system("archive_mode", "on")
    standby.alter_system("archive_command", "sleep 600")
    standby.stop_server(signal.SIGINT)
    standby.start_server()
    attach_without_module(cluster)
    cluster.primary.stop_server(signal.SIGQUIT)
    status_directory = standby.data_directory / "pg_wal/archive_status"
    wait_until(lambda: any(status_directory.glob("00000009.history.ready")), "a promotion")
    cluster.lab.kill_nodes(*CONTROLLERS)
    (barrier,) = status_directory.glob("????????00000000.ready")
    os.utime(barrier, (0, 0))
    if not poll_condition(lambda: not barrier.exists()):
        raise TimeoutError(f"{barrier.name} still stops the archiver")
