"""The controller reaches etcd through one URL, which leads to any working member."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import time

import pytest

from etcd_backup import run_as_operator
from lab import CONTROLLERS, ETCD_MEMBERS, HOME_NODE, PROGRAM_DIRECTORY, SPARE_HOST
from test_registry_restore_with_tied_votes import count_start_times, wait_for_process_ids


@contextlib.contextmanager
def run_controller(lab):
    log_path = lab.directory / "logs/controller.log"
    command = [PROGRAM_DIRECTORY / "walwitness", "controller", f"--etcd={lab.etcd_url}"]
    with log_path.open("w") as log_file, subprocess.Popen(command, stderr=log_file) as controller:
        try:
            lab.wait_for_stream(
                "the new controller protects the stream",
                lambda entry: entry["is_protected"] and "is the leader" in log_path.read_text(),
            )
            yield
        finally:
            controller.kill()


def advertise_client_url(url, tmp_path, monkeypatch):
    wrapper_path = tmp_path / "etcd"
    flag = f"--advertise-client-urls={url}"
    wrapper_path.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" {flag}\n')
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")


def restart_other_members(lab):
    """Stops the controllers first. Returns the number of processes that they had listed."""
    old_count = count_start_times(lab)
    wait_for_process_ids(lab, old_count)
    lab.stop_nodes(*CONTROLLERS)
    for name in ETCD_MEMBERS[1:]:
        lab.stop_nodes(name)
        lab.start_nodes(name)
    return old_count


def test_loss_of_one_machine_is_repaired(start_lab):
    lab = start_lab()
    old_count = restart_other_members(lab)
    with run_controller(lab):
        wait_for_process_ids(lab, old_count + 2)
        lab.kill_nodes(HOME_NODE, SPARE_HOST, ETCD_MEMBERS[0])
        lab.wait_for_stream("a failover", lambda entry: entry["primary"] != HOME_NODE)


@pytest.mark.xfail(reason="one member's loss resembles a restart of all", raises=AssertionError)
def test_loss_of_one_machine_is_repaired_without_advertised_urls(start_lab, tmp_path, monkeypatch):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        advertise_client_url(url, tmp_path, monkeypatch)
        lab = start_lab()
        restart_other_members(lab)
        with run_controller(lab):
            lab.kill_nodes(HOME_NODE, SPARE_HOST, ETCD_MEMBERS[0])
            monkeypatch.setattr("lab.TIMEOUT_SECONDS", 10)
            lab.wait_for_stream("a failover", lambda entry: entry["primary"] != HOME_NODE)


def read_process_ids(lab):
    record = run_as_operator(lab, "get", "--print-value-only", "/walwitness/cluster")
    return set(json.loads(record)["process_ids"])


def test_other_cluster_at_an_advertised_url_is_not_listed(start_lab, tmp_path, monkeypatch):
    """Its process would outlive a restore, and so hide that."""
    other_lab = start_lab("--streams=0", "--log-hosts=1")
    wait_for_process_ids(other_lab, count_start_times(other_lab))
    advertise_client_url(other_lab.etcd_url, tmp_path, monkeypatch)
    lab = start_lab("--log-hosts=1", "--replicas=1")
    wait_for_process_ids(lab, count_start_times(lab))
    lab.stop_nodes(*CONTROLLERS)
    with run_controller(lab):
        # A controller reviews the processes every second.
        time.sleep(4)
        assert not read_process_ids(lab) & read_process_ids(other_lab)
