"""`walwitness evacuate` for a stream whose primary Patroni chooses."""

import os
import subprocess

from lab import LOG_HOST, PROGRAM_DIRECTORY, wait_until
from patroni_cluster import PatroniCluster
from test_postgres_patroni import STANDBYS, start_patroni

__all__ = ["start_patroni"]


def evacuate_home(cluster, *flags):
    """Returns the stream's line."""
    command = [PROGRAM_DIRECTORY / "walwitness", "evacuate", "--zone=home", *flags]
    environment = os.environ | {"WALWITNESS_ETCD": cluster.etcd_url}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    print(result.stderr, result.stdout)
    assert result.returncode == int("error=" in result.stdout)
    return result.stdout


def test_evacuation_leaves_switchovers_to_patroni_and_overrides_a_loss(start_patroni, monkeypatch):
    monkeypatch.setattr(PatroniCluster, "zones", {"db2": "east", "db3": "west"})
    cluster, workload = start_patroni()
    cluster.wait_for_standbys()
    for flags in (["--dry-run"], [], ["--allow-data-loss"]):
        line = evacuate_home(cluster, *flags)
        assert "run 'patronictl switchover' with one of the candidates [db2, db3]" in line
    assert cluster.get_stream()["term"] == 1
    workload.wait_for_commits()

    cluster.members["db1"].crash_machine()
    cluster.kill_nodes(LOG_HOST, wipe=True)
    assert "--allow-data-loss would promote" in evacuate_home(cluster)
    # The command fails until the leader key of db1 has expired.
    wait_until(
        lambda: "loss=any commits after" in evacuate_home(cluster, "--allow-data-loss"),
        "the override succeeds",
    )
    assert cluster.get_stream()["primary"] in STANDBYS
    # The same expiry starts Patroni's election, and its winner replaces the command's choice.
    cluster.wait_for_primary(cluster.wait_for_leader(*STANDBYS))
    workload.wait_for_commits()
