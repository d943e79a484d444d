"""The controller reaches etcd through one URL, which leads to any working member."""

import subprocess
import time

import pytest
from lab import CONTROLLERS, ETCD_MEMBERS, HOME_NODE, PROGRAM_DIRECTORY, SPARE_HOST
from test_registry_restore_with_tied_votes import wait_for_process_ids


class NoFailoverError(AssertionError):
    pass


@pytest.mark.xfail(
    reason="the next member behind the URL passes for a restart of all of etcd",
    raises=NoFailoverError,
    strict=False,
)
def test_loss_of_one_machine_is_repaired(start_lab):
    lab = start_lab()
    wait_for_process_ids(lab)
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
            lab.kill_nodes(HOME_NODE, SPARE_HOST, ETCD_MEMBERS[0])
            deadline = time.monotonic() + 10
            while (entry := lab.get_stream())["primary"] == HOME_NODE:
                if time.monotonic() > deadline:
                    raise NoFailoverError(entry["unprotected_reason"])
                time.sleep(0.2)
        finally:
            controller.kill()
