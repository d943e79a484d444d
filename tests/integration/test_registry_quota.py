"""One database node's writes do not fill etcd, and a full etcd is reported."""

import re

from etcd_backup import run_as_operator
from lab import CONTROLLERS, ETCD_MEMBERS, HOME_NODE, wait_until
from test_access_control import TENANT, EtcdUser, encode_base64


def connect_user(lab, identity):
    operator_files = lab.tls_files
    user = EtcdUser(lab, identity)
    lab.tls_files = operator_files
    return user


def verify_failover(lab):
    lab.wait_for_replicas()
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_stream("a failover", lambda entry: entry["primary"] != HOME_NODE)


def test_controllers_compact_the_history_of_a_rewritten_node_record(start_lab):
    lab = start_lab("--tls", "--streams=2")
    tenant = connect_user(lab, TENANT)
    key = {"key": encode_base64("/walwitness/nodes/stream-1-home")}

    def rewrite_record():
        request = key | {"value": encode_base64("x" * 1_000_000)}
        return tenant.send_request("kv/put", request).get("header", {}).get("revision")

    revisions = [wait_until(rewrite_record, "a write") for _ in range(24)]

    request = key | {"revision": revisions[0], "keys_only": True}
    wait_until(
        lambda: "compacted" in tenant.send_request("kv/range", request).get("message", ""),
        "the first value is compacted",
    )
    assert lab.read_metrics(CONTROLLERS[0])["walwitness_registry_database_bytes"] > 1_000_000
    fields = run_as_operator(lab, "get", "/walwitness/nodes/stream-1-home", "--write-out=fields")
    assert int(re.search(r'^"Version" : (\d+)', fields, re.MULTILINE)[1]) > len(revisions)
    verify_failover(lab)


def test_quota_alarm_is_reported_until_it_is_disarmed(start_lab):
    lab = start_lab("--tls")
    operator = connect_user(lab, "operator:lab")
    header = operator.send_request("maintenance/status", {})["header"]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": header["member_id"]}
    assert operator.send_request("maintenance/alarm", alarm)["alarms"]

    def is_reported():
        return lab.read_metrics(CONTROLLERS[0])["walwitness_registry_full"]

    wait_until(is_reported, "the metric shows the alarm")
    assert "NOSPACE" in lab.run_walwitness("status")

    fields = run_as_operator(lab, "get", "/", "--write-out=fields")
    run_as_operator(lab, "compact", "--physical", re.search(r'"Revision" : (\d+)', fields)[1])
    for name in ETCD_MEMBERS:
        run_as_operator(lab, "defrag", member=name)
    run_as_operator(lab, "alarm", "disarm")
    wait_until(lambda: not is_reported(), "the metric shows no alarm")
    verify_failover(lab)
