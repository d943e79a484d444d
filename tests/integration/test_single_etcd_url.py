"""The controller reaches etcd through one URL, which leads to any working member."""

import json
import os
import shutil
import subprocess
import time

from etcd_backup import run_as_operator
from lab import CONTROLLERS, ETCD_MEMBERS, HOME_NODE, PROGRAM_DIRECTORY, SPARE_HOST
from test_registry_restore_with_tied_votes import count_start_times, wait_for_process_ids


def test_loss_of_one_machine_is_repaired(start_lab):
    lab = start_lab()
    old_count = count_start_times(lab)
    wait_for_process_ids(lab, old_count)
    lab.stop_nodes(*CONTROLLERS)
    for name in ETCD_MEMBERS[1:]:
        lab.stop_nodes(name)
        lab.start_nodes(name)
    log_path = lab.directory / "logs/controller.log"
    command = [PROGRAM_DIRECTORY / "walwitness", "controller", f"--etcd={lab.etcd_url}"]
    with log_path.open("w") as log_file, subprocess.Popen(command, stderr=log_file) as controller:
        try:
            lab.wait_for_stream(
                "the new controller protects the stream",
                lambda entry: entry["is_protected"] and "is the leader" in log_path.read_text(),
            )
            wait_for_process_ids(lab, old_count + 2)
            lab.kill_nodes(HOME_NODE, SPARE_HOST, ETCD_MEMBERS[0])
            lab.wait_for_stream("a failover", lambda entry: entry["primary"] != HOME_NODE)
        finally:
            controller.kill()


def read_process_ids(lab):
    record = run_as_operator(lab, "get", "--print-value-only", "/walwitness/cluster")
    return set(json.loads(record)["process_ids"])


def test_other_cluster_at_an_advertised_url_is_not_listed(start_lab, tmp_path, monkeypatch):
    """Its process would outlive a restore, and so hide that."""
    other_lab = start_lab("--streams=0", "--log-hosts=1")
    wait_for_process_ids(other_lab, count_start_times(other_lab))
    wrapper_path = tmp_path / "etcd"
    flag = f"--advertise-client-urls={other_lab.etcd_url}"
    wrapper_path.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" {flag}\n')
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    lab = start_lab("--log-hosts=1", "--replicas=1")
    wait_for_process_ids(lab, count_start_times(lab))
    lab.stop_nodes(*CONTROLLERS)
    log_path = lab.directory / "logs/controller.log"
    command = [PROGRAM_DIRECTORY / "walwitness", "controller", f"--etcd={lab.etcd_url}"]
    with log_path.open("w") as log_file, subprocess.Popen(command, stderr=log_file) as controller:
        try:
            lab.wait_for_stream(
                "the new controller protects the stream",
                lambda entry: entry["is_protected"] and "is the leader" in log_path.read_text(),
            )
            # A controller reviews the processes every second.
            time.sleep(4)
            assert not read_process_ids(lab) & read_process_ids(other_lab)
        finally:
            controller.kill()
