"""Random faults within the limits of docs/guarantees.md. Each ends with every node running."""

import threading
import time

from etcd_backup import restore_snapshot, save_snapshot
from lab import CONTROLLERS, ETCD_MEMBERS, REGIONS, get_replica_states, list_witnesses
from promise_history import Outage

ROLES = ("primary", "log_host", "replica")
NODE_FAULTS = ("crash", "reboot", "wipe", "restore_old_disk", "pause", "isolate", "drop_outbound")
CLUSTER_FAULTS = (
    "switch_over",
    "move_stream",
    "drain_host",
    "request_resync",
    "exceed_cap",
    "cut_commit_link",
    "isolate_region",
    "pause_every_witness",
    "reboot_both_members",
    "lose_primary_ahead_of_replicas",
    "interrupt_promotion",
    "overlap_outages",
    "lose_etcd_quorum",
    "replace_etcd_member",
    "restore_etcd",
)
FAULTS = [(name, role) for name in NODE_FAULTS for role in ROLES]
FAULTS += [(name,) for name in CLUSTER_FAULTS]
# Shorter than, close to and longer than the controllers' failure timeout.
OUTAGE_SECONDS = (0.2, 0.9, 1.3, 3)
OVERLAPPING_STEP_COUNT = 30


class FaultInjector:
    """Injects faults into the nodes of one stream, as they are placed at its creation."""

    def __init__(self, lab, clients, outages, generator):
        self.lab = lab
        self.clients = clients
        self.stream = clients.stream
        self.outages = outages
        self.generator = generator
        entry = lab.get_stream(self.stream)
        self.primary, self.log_host = entry["primary"], entry["log_host"]
        self.replicas = generator.sample(sorted(get_replica_states(entry)), k=2)
        self.replica = self.replicas[0]

    def inject_fault(self, name, role=None):
        getattr(self, name)(*([getattr(self, role)] if role else []))

    def record_outage(self, *nodes):
        begin_time = time.monotonic()
        time.sleep(self.generator.choice(OUTAGE_SECONDS))
        self.outages += [Outage(node, begin_time, time.monotonic()) for node in nodes]

    def read_status(self):
        return self.lab.get_stream(self.stream)

    def wait_for_status(self, description, is_expected):
        return self.lab.wait_for_stream(description, is_expected, self.stream)

    def require_failover(self, role):
        """Keeps the machine with `role` away until the stream commits without it."""
        # A restarted member needs its peer until the next term, so the last fault must be repaired.
        self.clients.wait_for_commits()
        self.lab.wait_for_replicas(self.stream)
        node = self.read_status()[role]
        self.lab.kill_nodes(node, wipe=self.generator.random() < 0.5)
        self.wait_for_status(f"{node} is replaced", lambda entry: entry[role] != node)
        self.clients.wait_for_commits()
        self.lab.start_nodes(node)

    def crash(self, node):
        self.lab.kill_nodes(node)
        self.record_outage(node)
        self.lab.start_nodes(node)

    def reboot(self, *nodes):
        self.lab.kill_nodes(*nodes)
        for node in nodes:
            self.lab.clear_tmpfs_state(node)
        self.record_outage(*nodes)
        self.lab.start_nodes(*nodes)

    def wipe(self, node):
        self.lab.kill_nodes(node, wipe=True)
        self.record_outage(node)
        self.lab.start_nodes(node)

    def restore_old_disk(self, node):
        self.lab.copy_data_directory(node)
        self.clients.wait_for_commits()
        # The pause for the copy may have caused a failover, which has to be complete.
        self.lab.wait_for_replicas(self.stream)
        self.lab.revert_to_copy(node, wipe=self.generator.random() < 0.5)
        self.record_outage(node)
        self.lab.start_nodes(node)

    def pause(self, node):
        with self.lab.pause_nodes(node):
            self.record_outage(node)

    def partition(self, *arguments, unreachable_nodes=()):
        self.lab.run_lab("partition", *arguments)
        self.record_outage(*unreachable_nodes)
        self.lab.run_lab("heal")

    def isolate(self, node):
        self.partition(node, unreachable_nodes=[node])

    def drop_outbound(self, node):
        self.partition(node, "--one-way")

    def cut_commit_link(self):
        self.partition(self.primary, self.log_host)

    def isolate_region(self):
        self.partition(self.generator.choice(REGIONS))

    def switch_over(self):
        self.lab.retry_walwitness("promote", self.stream, "--to", self.replica)

    def move_stream(self):
        spare_host = self.lab.find_spare_host(self.primary, self.log_host)
        self.lab.retry_walwitness("move", self.stream, "--to", spare_host)

    def drain_host(self):
        self.lab.retry_walwitness("drain", self.log_host)
        self.wipe(self.log_host)
        self.lab.retry_walwitness("drain", self.log_host, "--cancel")

    def request_resync(self):
        self.lab.retry_walwitness("resync", self.stream, self.replica)

    def exceed_cap(self):
        with self.lab.pause_nodes(self.replica):
            self.lab.wait_for_replica_state(self.replica, "broken")

    def pause_every_witness(self):
        witnesses = list_witnesses(self.read_status())
        with self.lab.pause_nodes(*witnesses):
            self.record_outage(*witnesses)

    def reboot_both_members(self):
        self.reboot(self.primary, self.log_host)

    def lose_primary_ahead_of_replicas(self):
        with self.lab.pause_nodes(*self.replicas):
            time.sleep(self.generator.choice(OUTAGE_SECONDS))
            self.lab.kill_nodes(self.primary, wipe=True)
        self.lab.start_nodes(self.primary)

    def start_promotion(self, node):
        arguments = ("promote", self.stream, "--to", node)
        thread = threading.Thread(target=self.lab.race_walwitness, args=arguments)
        thread.start()
        return thread

    def interrupt_promotion(self):
        node = self.generator.choice([self.primary, self.log_host, self.replica])
        inject_fault = self.generator.choice([self.reboot, self.pause, self.isolate])
        thread = self.start_promotion(self.replica)
        time.sleep(self.generator.uniform(0, 0.2))
        inject_fault(node)
        thread.join()

    def overlap_outages(self):
        """Loses no disk, so any number of nodes may fail together."""
        candidates = [*self.lab.nodes, *self.clients.nodes * 2, self.log_host]
        undo_subcommands, threads = {}, []
        for _ in range(OVERLAPPING_STEP_COUNT):
            node = self.generator.choice(candidates)
            action = self.generator.choice(["kill", "pause", "partition", "promote", "repair"])
            if action == "repair" or len(undo_subcommands) > 3:
                self.lab.run_lab("heal")
                for name in list(undo_subcommands)[:2]:
                    self.lab.run_lab(undo_subcommands.pop(name), name)
            elif action == "promote":
                threads.append(self.start_promotion(self.generator.choice(self.clients.nodes)))
            elif action == "partition":
                self.lab.run_lab("partition", node)
            elif node not in undo_subcommands:
                self.lab.run_lab(action, node)
                undo_subcommands[node] = {"kill": "start", "pause": "resume"}[action]
                if action == "kill" and self.lab.nodes[node]["kind"] == "witness":
                    self.lab.clear_tmpfs_state(node)
            time.sleep(self.generator.uniform(0, 0.5))
        self.lab.run_lab("heal")
        for name, subcommand in undo_subcommands.items():
            self.lab.run_lab(subcommand, name)
        for thread in threads:
            thread.join()

    def lose_etcd_quorum(self):
        members = self.generator.sample(ETCD_MEMBERS, k=2)
        self.lab.kill_nodes(*members)
        self.crash(self.generator.choice([self.primary, self.log_host]))
        self.lab.start_nodes(*members)

    def replace_etcd_member(self):
        member = self.generator.choice(ETCD_MEMBERS)
        self.lab.kill_nodes(member, wipe=True)
        self.pause(self.primary)
        self.lab.start_nodes(member)

    def restore_etcd(self):
        save_snapshot(self.lab)
        self.switch_over()
        self.lab.kill_nodes(*CONTROLLERS)
        restore_snapshot(self.lab)
        self.lab.retry_walwitness("registry", "recover")
        self.lab.start_nodes(*CONTROLLERS)
