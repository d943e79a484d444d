"""etcd is restored while the controllers are upgraded, and the log hosts are not yet."""

import json

from etcd_backup import restore_snapshot, save_snapshot
from lab import CONTROLLERS, Lab, wait_until
from test_upgrade import KvUpgrade, prefix, start_previous_lab  # noqa: F401


def recover_registry_during_upgrade(lab):
    save_snapshot(lab)
    KvUpgrade(lab, workload=None).install_package()
    lab.stop_nodes(*CONTROLLERS)
    lab.start_nodes(*CONTROLLERS)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    restore_snapshot(lab, "token1")
    wait_until(lambda: read_status(lab)["registry_rollback"], "status reports the rollback")
    lab.retry_walwitness("registry", "recover")


def read_status(lab):
    return json.loads(lab.run_walwitness("status", "--json"))


def fail_over(lab):
    """Fails if `status` reports a rollback before the failover."""
    primary = lab.get_stream()["primary"]
    lab.kill_nodes(primary)

    def has_failed_over():
        status = read_status(lab)
        assert not status["registry_rollback"]
        return status["streams"][0]["primary"] != primary

    wait_until(has_failed_over, f"{primary} is replaced")


def test_stream_fails_over_after_the_recovery(start_previous_lab):  # noqa: F811
    lab = start_previous_lab(Lab, "--region-rtt=4ms", "--log-hosts=1")
    recover_registry_during_upgrade(lab)
    fail_over(lab)
