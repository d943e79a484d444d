"""The runbook's etcdctl procedures, for a lab without TLS."""

import os
import subprocess

from lab import ETCD_MEMBERS, CommandError, wait_until


def run_etcdctl(*arguments):
    environment = os.environ | {"ETCDCTL_API": "3"}
    result = subprocess.run(
        ["etcdctl", *map(str, arguments)], env=environment, capture_output=True, text=True
    )
    if result.returncode != 0:
        raise CommandError(result.stderr)
    return result.stdout


def save_snapshot(lab):
    arguments = (f"--endpoints={lab.etcd_url}", "snapshot", "save", lab.directory / "registry.db")
    wait_until(lambda: run_etcdctl(*arguments), "the snapshot is saved")


def restore_snapshot(lab):
    """Replaces the data of every etcd member with the last snapshot."""
    peer_urls = {
        name: f"http://127.0.0.2:{lab.get_port(name, 'peer_address')}" for name in ETCD_MEMBERS
    }
    lab.kill_nodes(*ETCD_MEMBERS, wipe=True)
    for name, peer_url in peer_urls.items():
        run_etcdctl(
            *("snapshot", "restore", lab.directory / "registry.db", f"--name={name}"),
            f"--data-dir={lab.get_data_directory(name)}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster={','.join(map('='.join, peer_urls.items()))}",
        )
    lab.start_nodes(*ETCD_MEMBERS)
