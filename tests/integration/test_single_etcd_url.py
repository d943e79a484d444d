"""The controller reaches etcd through one URL, which leads to any working member."""

import subprocess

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
