"""Downgrades one log host and then the controllers to the previous release."""

import os
import time

from lab import (
    CONTROLLERS,
    PROGRAM_DIRECTORY,
    SPARE_HOST,
    STREAM,
    Lab,
    run_program,
    wait_until,
)
from test_upgrade import PREVIOUS_RELEASE, install_release, prefix, start_previous_lab  # noqa: F401

FAILOVER_TIMEOUT_SECONDS = 15


class DowngradeLab(Lab):
    """Runs the current release's commands, which read every version of a stream's record."""

    def run_walwitness(self, *arguments):
        environment = os.environ | {"WALWITNESS_ETCD": self.etcd_url}
        return run_program("walwitness", *arguments, env=environment)

    def downgrade_log_host(self):
        """The previous release need not open a later journal, so the host is emptied."""
        host = self.get_stream()["log_host"]
        self.retry_walwitness("drain", host)
        self.kill_nodes(host, wipe=True)
        self.start_nodes(host)
        self.retry_walwitness("drain", host, "--cancel")

    def downgrade_controllers(self):
        for name in CONTROLLERS:
            self.stop_nodes(name)
            self.start_nodes(name)


def test_downgraded_controllers_fail_over_after_a_drain(prefix, start_previous_lab):  # noqa: F811
    install_release(PROGRAM_DIRECTORY.parent, prefix)
    lab = start_previous_lab(DowngradeLab)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.retry_walwitness("move", STREAM, "--to", SPARE_HOST)
    install_release(PREVIOUS_RELEASE, prefix)
    lab.downgrade_log_host()
    lab.downgrade_controllers()
    lab.set_on_primary("key", "value")
    lab.wait_for_replicas()
    primary = lab.get_stream()["primary"]

    lab.kill_nodes(primary)

    deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
    while (successor := lab.get_stream()["primary"]) == primary:
        assert time.monotonic() < deadline, f"{primary} is not replaced"
        time.sleep(0.2)
    assert wait_until(lambda: lab.create_client(successor).get("key"), "a read") == b"value"
