"""The runbook's etcdctl procedures."""

import hashlib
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


def derive_password(key_path):
    key = subprocess.check_output(["openssl", "pkey", "-outform", "DER", "-in", key_path])
    return hashlib.sha256(key + b"walwitness etcd password, version 1").hexdigest()


def run_as_operator(lab, *arguments, member=None):
    """Runs etcdctl against `member`, or against any running member."""
    url = f"{get_url_scheme(lab)}://{lab.nodes[member]['address']}" if member else lab.etcd_url
    flags = [f"--endpoints={url}"]
    if files := lab.tls_files:
        flags += [f"--cacert={files['ca']}", f"--cert={files['certificate']}"]
        flags += [f"--key={files['key']}", "--user=operator:lab"]
        flags += [f"--password={derive_password(files['key'])}"]
    return run_etcdctl(*flags, *arguments)


def get_url_scheme(lab):
    return "https" if lab.tls_files else "http"


def save_snapshot(lab):
    arguments = ("snapshot", "save", lab.directory / "registry.db")
    wait_until(lambda: run_as_operator(lab, *arguments), "the snapshot is saved")


def restore_snapshot(lab, cluster_token="etcd-cluster"):
    """Replaces the data of every etcd member with the last snapshot."""
    peer_urls = {
        name: f"{get_url_scheme(lab)}://127.0.0.2:{lab.get_port(name, 'peer_address')}"
        for name in ETCD_MEMBERS
    }
    lab.kill_nodes(*ETCD_MEMBERS, wipe=True)
    for name, peer_url in peer_urls.items():
        run_etcdctl(
            *("snapshot", "restore", lab.directory / "registry.db", f"--name={name}"),
            f"--data-dir={lab.get_data_directory(name)}",
            f"--initial-cluster-token={cluster_token}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster={','.join(map('='.join, peer_urls.items()))}",
        )
    lab.start_nodes(*ETCD_MEMBERS)


def wait_for_cluster_id(lab):
    """The leader assigns it after the first stream's creation, and each log host then stores it."""
    hosts = [name for name, node in lab.nodes.items() if node["kind"] == "witness"]
    paths = [lab.get_data_directory(name) / "cluster-id" for name in hosts]
    wait_until(lambda: all(path.exists() for path in paths), "the log hosts have the cluster_id")
