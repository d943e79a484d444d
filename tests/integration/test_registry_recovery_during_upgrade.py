"""etcd is restored while the controllers are upgraded, and the log hosts still run 0.1.0."""

import json

import pytest
from etcd_backup import restore_snapshot, save_snapshot
from lab import CONTROLLERS, Lab, wait_until
from test_upgrade import KvUpgrade, prefix, release, start_previous_lab  # noqa: F401


class RepeatedRollbackError(Exception):
    pass


def recover_registry_during_upgrade(lab):
    save_snapshot(lab)
    KvUpgrade(lab, workload=None).install_package()
    lab.stop_nodes(*CONTROLLERS)
    lab.start_nodes(*CONTROLLERS)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    restore_snapshot(lab, "token1")
    wait_until(
        lambda: any("has lost writes" in lab.read_log(name) for name in list_log_hosts(lab)),
        "a log host has found the rollback",
    )
    lab.retry_walwitness("registry", "recover")


def list_log_hosts(lab):
    return [name for name, node in lab.nodes.items() if node["kind"] == "witness"]


def fail_over(lab):
    """Raises RepeatedRollbackError if `status` reports a rollback before the failover."""
    primary = lab.get_stream()["primary"]
    lab.kill_nodes(primary)

    def has_failed_over():
        status = json.loads(lab.run_walwitness("status", "--json"))
        if status["registry_rollback"]:
            raise RepeatedRollbackError(status["registry_rollback"])
        return status["streams"][0]["primary"] != primary

    wait_until(has_failed_over, f"{primary} is replaced")


@pytest.mark.xfail(
    reason="a 0.1.0 log host reports the rollback until it restarts",
    raises=RepeatedRollbackError,
    strict=False,
)
def test_stream_fails_over_after_the_recovery(start_previous_lab):  # noqa: F811
    lab = start_previous_lab(Lab, "--region-rtt=4ms", "--log-hosts=1")
    recover_registry_during_upgrade(lab)
    fail_over(lab)
