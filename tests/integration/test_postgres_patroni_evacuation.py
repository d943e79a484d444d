"""`walwitness evacuate` for a stream whose primary Patroni chooses."""

import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from lab import LOG_HOST, PROGRAM_DIRECTORY, wait_until
from patroni_cluster import CLUSTER_PATH, PatroniCluster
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


def assert_reported_primary_serves(cluster, line):
    """Returns the primary of `line`."""
    assert "loss=any commits after" in line
    primary = re.search(r" primary=(\S+)", line)[1]
    assert cluster.query(primary, "SELECT pg_is_in_recovery()") == [False]
    assert cluster.get_stream()["primary"] == primary
    cluster.wait_for_leader(primary)
    cluster.wait_for_primary(primary)
    return primary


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
    line = wait_until(
        lambda: "error=" not in (line := evacuate_home(cluster, "--allow-data-loss")) and line,
        "the override succeeds",
    )
    assert assert_reported_primary_serves(cluster, line) in STANDBYS
    workload.wait_for_commits()


def test_evacuation_reports_the_standby_that_patroni_elects_instead(start_patroni, monkeypatch):
    monkeypatch.setattr(PatroniCluster, "zones", {"db2": "east", "db3": "west"})
    cluster, workload = start_patroni()
    cluster.wait_for_standbys()
    # No election starts until the command has chosen.
    for name in STANDBYS:
        cluster.members[name].process.send_signal(signal.SIGSTOP)
    cluster.members["db1"].crash_machine()
    cluster.kill_nodes(LOG_HOST, wipe=True)
    etcdctl = ["etcdctl", f"--endpoints={cluster.etcd_url}", "del", f"{CLUSTER_PATH}/leader"]
    subprocess.run(etcdctl, check=True)

    with ThreadPoolExecutor() as executor:
        evacuation = executor.submit(evacuate_home, cluster, "--allow-data-loss")
        entry = cluster.wait_for_stream("the override is active", lambda e: e["primary"] != "db1")
        (winner,) = set(STANDBYS) - {entry["primary"]}
        cluster.members[winner].process.send_signal(signal.SIGCONT)
        assert assert_reported_primary_serves(cluster, evacuation.result()) == winner
    workload.wait_for_commits()
