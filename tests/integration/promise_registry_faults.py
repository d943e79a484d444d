"""Faults of etcd and the controllers. After each, a failover must succeed without an operator."""

import contextlib
import json
import shutil
import time

import pytest
from etcd_backup import restore_snapshot, run_as_operator, save_snapshot
from etcd_gateway import EtcdGateway, encode_base64
from lab import CONTROLLERS, ETCD_MEMBERS, CommandError, wait_until
from promise_faults import FaultInjector

REGISTRY_FAULTS = [
    ("disrupt_members",),
    ("restart_all_members",),
    ("replace_all_members",),
    ("compact_behind_paused_nodes",),
    ("grow_history",),
    ("raise_quota_alarm",),
    ("abandon_removal",),
    ("lose_all_controllers",),
    ("restore_under_load",),
    ("restore_with_old_members",),
    ("restore_behind_isolated_nodes",),
    ("restore_with_restarted_replica", "old"),
    ("restore_with_restarted_replica", "empty"),
]
ROLLBACK_MESSAGE = "etcd has lost writes"
MEMBER_STEP_COUNT = 14
# Longer than the interval at which etcd compacts its history.
LAG_SECONDS = 11
# Long enough for a leader election, a failure timeout and an activation.
REFUSAL_SECONDS = 6
LOST_REVISION_COUNT = 40
# Long enough for an idle watch to learn the current revision.
WATCH_PROBE_SECONDS = 3
# Long enough for the log host of an idle stream to store its commit_lsn.
COMMIT_SAVE_SECONDS = 2


class RegistryFaultInjector(FaultInjector):
    def __init__(self, lab, *arguments):
        super().__init__(lab, *arguments)
        self.etcd = EtcdGateway(lab, timeout_seconds=10)

    def inject_fault(self, name, *arguments):
        report_count = self.count_rollback_reports()
        getattr(self, name)(*arguments)
        self.require_failover(self.generator.choice(["primary", "log_host"]))
        assert self.read_rollback_reason() is None, "false_rollback"
        if not name.startswith("restore"):
            assert self.count_rollback_reports() == report_count, "false_rollback"

    def count_rollback_reports(self):
        return sum(self.lab.read_log(name).count(ROLLBACK_MESSAGE) for name in self.lab.nodes)

    def read_rollback_reason(self):
        status = wait_until(lambda: self.lab.run_walwitness("status", "--json"), "etcd answers")
        return json.loads(status)["registry_rollback"]

    def send_request(self, path, request):
        return wait_until(lambda: self.etcd.send_request(path, request), f"etcd answers {path}")

    def put_value(self, value):
        request = {"key": encode_base64("/walwitness/unused"), "value": encode_base64(value)}
        return self.send_request("kv/put", request)["header"]

    def disrupt_members(self):
        """One member lags throughout, while the others and the controllers come and go."""
        lagging_member, *members = self.generator.sample(ETCD_MEMBERS, k=3)
        fault, repair = self.generator.choice([("pause", "resume"), ("kill", "start")])
        self.lab.run_lab(fault, lagging_member)
        time.sleep(LAG_SECONDS)
        self.switch_over()
        self.lab.run_lab(repair, lagging_member)
        for _ in range(MEMBER_STEP_COUNT):
            node = self.generator.choice([*ETCD_MEMBERS, *members, *CONTROLLERS])
            self.generator.choice([self.crash, self.pause, self.isolate, self.drop_outbound])(node)

    def restart_all_members(self):
        self.lab.kill_nodes(*ETCD_MEMBERS)
        self.clients.wait_for_commits()
        self.lab.kill_nodes(*CONTROLLERS, self.log_host)
        self.lab.start_nodes(*ETCD_MEMBERS, *CONTROLLERS, self.log_host)

    def replace_all_members(self):
        for member in self.generator.sample(ETCD_MEMBERS, k=3):
            self.lab.kill_nodes(member, wipe=True)
            self.lab.start_nodes(member)

    def compact_behind_paused_nodes(self):
        """The paused nodes' watches resume at a compacted revision, and have missed a term."""
        nodes = (self.primary, self.replicas[1], *self.generator.sample(CONTROLLERS, k=2))
        self.lab.run_lab("pause", *nodes)
        self.wait_for_status("a failover", lambda entry: entry["primary"] == self.replica)
        self.lab.kill_nodes(*ETCD_MEMBERS)
        self.lab.start_nodes(*ETCD_MEMBERS)

        def compact_history():
            request = {"revision": self.put_value("x")["revision"], "physical": True}
            return self.etcd.send_request("kv/compaction", request)

        wait_until(compact_history, "etcd is compacted")
        member = self.generator.choice(ETCD_MEMBERS)
        wait_until(lambda: run_as_operator(self.lab, "defrag", member=member), "defrag succeeds")
        self.lab.run_lab("resume", *nodes)

    def grow_history(self):
        """The controllers compact etcd during promotions."""

        def count_compactions():
            return sum(self.lab.read_log(name).count("compacted etcd") for name in CONTROLLERS)

        compaction_count = count_compactions()
        threads = []

        def write_until_compacted():
            threads.append(self.start_promotion(self.generator.choice(self.clients.nodes)))
            for _ in range(4):
                self.put_value("x" * 1_000_000)
            return count_compactions() > compaction_count

        wait_until(write_until_compacted, "a controller compacts etcd")
        for thread in threads:
            thread.join()

    @contextlib.contextmanager
    def refuse_writes(self):
        alarm = {"alarm": "NOSPACE", "memberID": self.put_value("x")["member_id"]}
        self.send_request("maintenance/alarm", alarm | {"action": "ACTIVATE"})
        yield
        self.send_request("maintenance/alarm", alarm | {"action": "DEACTIVATE"})

    def raise_quota_alarm(self):
        with self.refuse_writes():
            self.clients.wait_for_commits()
            node = self.generator.choice([self.primary, self.log_host])
            self.generator.choice([self.crash, self.pause])(node)

    def abandon_removal(self):
        """The witness permits a removal that etcd then refuses, and the substitute is lost."""
        with self.refuse_writes():
            with pytest.raises(CommandError):
                self.lab.run_walwitness("replica", "remove", self.stream, self.replica)
            self.lab.kill_nodes(self.replicas[1], wipe=True)
            self.generator.choice([self.crash, self.pause])(self.log_host)
        self.lab.start_nodes(self.replicas[1])

    def lose_all_controllers(self):
        self.lab.kill_nodes(*CONTROLLERS)
        self.clients.wait_for_commits()
        self.wipe(self.generator.choice([self.primary, self.log_host]))
        self.lab.start_nodes(*CONTROLLERS)

    def restore_last_snapshot(self):
        """The lab's own token repeats the cluster ID."""
        lab_token = json.loads((self.lab.directory / "lab.json").read_text())["identifier"]
        new_token = f"token-{self.generator.getrandbits(32)}"
        restore_snapshot(self.lab, self.generator.choice([lab_token, new_token]))

    def restore_under_load(self):
        """The controllers keep running, and a member fails before the recovery."""
        save_snapshot(self.lab)
        self.switch_over()
        self.restore_last_snapshot()
        self.clients.wait_for_commits()
        wait_until(self.read_rollback_reason, "the rollback is detected")
        self.generator.choice([self.crash, self.pause])(self.generator.choice(self.clients.nodes))
        self.lab.retry_walwitness("registry", "recover")

    def restore_with_old_members(self):
        """Only the members of the restored term run, and neither knows the later term."""
        save_snapshot(self.lab)
        self.lab.kill_nodes(self.primary)
        self.wait_for_status("a failover", lambda entry: entry["primary"] != self.primary)
        self.clients.wait_for_commits()
        informed_nodes = {*self.replicas, self.read_status()["log_host"]}
        self.lab.kill_nodes(*CONTROLLERS, *informed_nodes)
        first_nodes = {self.primary, *CONTROLLERS}
        if self.log_host not in informed_nodes:
            self.lab.kill_nodes(self.log_host, wipe=True)
            first_nodes.add(self.log_host)
        self.restore_last_snapshot()
        self.lab.start_nodes(*first_nodes)
        time.sleep(REFUSAL_SECONDS)
        self.lab.start_nodes(*informed_nodes)
        self.lab.retry_walwitness("registry", "recover")

    def restore_with_restarted_replica(self, disk):
        """The restored record names a log host that lacks log which the replica has shown."""
        save_snapshot(self.lab)
        self.lab.copy_data_directory(self.replica)
        outdated_nodes = (self.log_host, self.replicas[1])
        # A host with uncommitted log would give a read floor that no replica can reach.
        with self.clients.suspend_writes():
            time.sleep(COMMIT_SAVE_SECONDS)
            self.lab.kill_nodes(*outdated_nodes)
        self.wait_for_status("a new host", lambda entry: entry["log_host"] != self.log_host)
        self.clients.wait_for_commits()
        entry = self.wait_for_status("the log host reports", lambda entry: entry["is_known"])
        self.lab.wait_for_position(self.replica, entry["term"], entry["commit_lsn"])
        self.clients.wait_for_read(self.replica)
        informed_nodes = (*CONTROLLERS, self.primary, entry["log_host"])
        self.lab.kill_nodes(*informed_nodes)
        self.lab.kill_nodes(self.replica, wipe=True)
        if disk == "old":
            self.lab.restore_data_directory(self.replica)
        shutil.rmtree(self.lab.directory / "copies")
        self.restore_last_snapshot()
        self.lab.start_nodes(*outdated_nodes, self.replica)
        time.sleep(REFUSAL_SECONDS)
        self.lab.start_nodes(*informed_nodes)
        self.lab.retry_walwitness("registry", "recover")

    def restore_behind_isolated_nodes(self):
        """The revision passes its old value before the isolated nodes can see it fall."""
        controller, *other_controllers = self.generator.sample(CONTROLLERS, k=3)
        save_snapshot(self.lab)
        for _ in range(LOST_REVISION_COUNT):
            revision = int(self.put_value("x")["revision"])
        time.sleep(WATCH_PROBE_SECONDS)
        for node in (controller, self.primary, self.log_host, self.replicas[1]):
            for member in ETCD_MEMBERS:
                self.lab.run_lab("partition", node, member)
        self.restore_last_snapshot()
        self.lab.retry_walwitness("registry", "recover")
        self.switch_over()
        while int(self.put_value("x")["revision"]) < revision + LOST_REVISION_COUNT:
            pass
        self.lab.kill_nodes(*other_controllers)
        self.lab.run_lab("heal")
        self.require_failover("primary")
        self.lab.start_nodes(*other_controllers)
