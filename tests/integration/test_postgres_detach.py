"""Deletes streams whose attach or earlier deletion did not finish."""

import os
import signal
import subprocess

import pytest

from lab import EAST_NODE, HOME_NODE, LOG_HOST, PROGRAM_DIRECTORY, STREAM, WEST_NODE
from lab import CommandError, wait_until
from postgres_lab import PostgresLab
from test_postgres_attach import Server


def test_delete_repoints_the_standbys_of_an_interrupted_attach(start_lab):
    lab = start_lab(lab_type=PostgresLab)
    lab.run_walwitness("stream", "delete", STREAM)
    lab.alter_system(HOME_NODE, "synchronous_standby_names", f'"{EAST_NODE}"')
    nodes = [
        f"--{'primary' if name == HOME_NODE else 'standby'}={name}={lab.nodes[name]['address']}"
        for name in (HOME_NODE, EAST_NODE, WEST_NODE)
    ]
    command = [PROGRAM_DIRECTORY / "walwitness", "postgres", "attach", STREAM, *nodes]
    command += [f"--log-host={LOG_HOST}", "--timeout=90s"]
    # The command waits for this standby after it has repointed it.
    lab.run_lab("partition", WEST_NODE, LOG_HOST)
    with subprocess.Popen(command, env=os.environ | {"WALWITNESS_ETCD": lab.etcd_url}) as attach:
        try:
            wait_until(lambda: lab.query(WEST_NODE, "SHOW primary_slot_name")[0], "it is repointed")
        finally:
            attach.kill()
    lab.run_lab("heal")
    lab.run_walwitness("stream", "delete", STREAM)
    senders = "SELECT application_name FROM pg_stat_replication"
    assert {EAST_NODE, WEST_NODE} <= set(lab.query(HOME_NODE, senders))
    lab.query(HOME_NODE, "CREATE TABLE payment ()", options="")


@pytest.fixture
def clones():
    """Two running primaries with one system identifier."""
    original, clone = Server("original"), Server("clone")
    original.create_cluster()
    original.listen_on_port()
    original.admin.execute("CREATE ROLE walwitness LOGIN REPLICATION")
    source = f"--dbname=host=127.0.0.1 port={original.port}"
    clone.run_program("pg_basebackup", source, "--checkpoint=fast", "-D", clone.data_directory)
    clone.listen_on_port()
    yield original, clone
    for server in (original, clone):
        server.destroy_cluster()
        server.port_reservation.close()


def test_delete_can_be_repeated_beside_a_clone_but_not_after_a_new_attach(start_lab, clones):
    lab = start_lab("--streams=0", lab_type=PostgresLab)
    original, clone = clones

    def attach_server(stream, specification):
        flags = (f"--primary={specification}", "--no-require-replica", "--no-module")
        lab.run_walwitness("postgres", "attach", stream, *flags)

    attach_server("production", original.specification)
    attach_server("staging", clone.specification)
    clone.stop_server(signal.SIGQUIT)
    with pytest.raises(CommandError, match="run the command again"):
        lab.run_walwitness("stream", "delete", "staging", "--force")
    clone.start_server()
    lab.run_walwitness("stream", "delete", "staging")
    wait_until(lambda: not clone.get_setting("synchronous_standby_names"), "the clone is detached")
    assert original.get_setting("synchronous_standby_names")

    attach_server("renamed", f"alias=localhost:{clone.port}@home")
    with pytest.raises(CommandError, match="does not exist"):
        lab.run_walwitness("stream", "delete", "staging")
    assert clone.get_setting("synchronous_standby_names")
