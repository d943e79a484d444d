"""Tablespace markers across a detach and an attach."""

import pytest

from lab import CommandError
from test_postgres_attach import STREAM, cluster
from test_postgres_tablespace_replay import MARKER, Volume

__all__ = ["cluster"]


@pytest.fixture
def volumes(cluster):
    """Those of the primary and the standby, with markers that no controller has to replace."""
    client = cluster.primary.connect("postgres")
    client.execute("SET allow_in_place_tablespaces = on")
    client.execute("CREATE TABLESPACE fast LOCATION ''")
    client.execute("CREATE TABLE account TABLESPACE fast AS SELECT 1")
    cluster.wait_for_standby()
    # A session that has not loaded the module would leave the stream unprotected.
    for connection in cluster.primary.connections:
        if connection is not cluster.primary.admin:
            connection.close()
    volumes = [Volume(cluster.primary), Volume(cluster.standby)]
    cluster.attach()
    return volumes


@pytest.mark.xfail(reason="the records outlast the detach", raises=(AssertionError, CommandError))
def test_nodes_that_lose_their_markers_while_detached_are_attached_again(cluster, volumes):
    cluster.lab.run_walwitness("stream", "delete", STREAM)
    for volume in volumes:
        # As a DROP TABLESPACE that fails can.
        (volume.directory / MARKER).rmdir()
    cluster.attach()
    entry = cluster.lab.wait_for_stream(
        "the tablespace is judged",
        lambda entry: entry["is_protected"] or "lacks data" in entry["unprotected_reason"],
        STREAM,
    )
    assert entry["is_protected"], entry["unprotected_reason"]


def test_delete_keeps_the_record_of_a_standby_without_its_volume(cluster, volumes):
    volumes[1].unmount()
    cluster.lab.run_walwitness("stream", "delete", STREAM)
    assert volumes[1].record.read_text() == MARKER
