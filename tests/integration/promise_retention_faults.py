"""Faults around slots, catch-up and damaged logs. An assertion's message names the violation."""

import contextlib
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CommandError, get_replica_states, wait_until
from promise_faults import FaultInjector

MIB = 1 << 20
STREAM_CAP_BYTES = 192 * MIB
MAX_PAYLOAD_BYTES = 1_000_000
# A record of the largest payload may be admitted at the cap.
CAP_SLACK_BYTES = 1_100_000
# The last part of a cap, which the recording clients fill alone.
CLIENT_HEADROOM_BYTES = 2 * MIB
# Several times the recent log that a witness keeps in memory.
BACKLOG_BYTES = 32 * MIB
# Longer than the age at which a segment is compacted.
BACKLOG_SECONDS = 6
# Longer than the time after which a silent replica counts as disconnected.
SILENCE_SECONDS = 4
DAMAGE_INTERVAL_BYTES = 100_003
SPARSE_DAMAGE_INTERVAL_BYTES = 3_000_017
MANIFEST_DAMAGE_INTERVAL_BYTES = 1009
HOST_FAULTS = ("crash", "reboot", "wipe", "pause", "isolate")
SLOT_FAULTS = [("catch_up_after", name) for name in (*HOST_FAULTS, "move_stream")]
SLOT_FAULTS += [
    ("lose_primary_behind_backlog",),
    ("lose_host_then_primary",),
    ("damage_backlog_on_primary",),
    ("return_below_slot",),
    ("stall_at_cap", "2"),
    ("stall_at_cap", "16"),
    ("race_slot_commands", "remove", "remove"),
    ("race_slot_commands", "remove", "resync"),
    ("race_slot_commands", "resync", "resync"),
    ("drop_last_replica", "remove"),
    ("drop_last_replica", "resync"),
    ("deactivate_all_slots",),
]
JOURNAL_FAULTS = [
    ("damage_host_journal", state, extent)
    for state in ("running", "killed", "stopped")
    for extent in ("sparse", "dense", "manifest")
]


def get_lowest_lag(entry):
    active_replicas = [replica for replica in entry["replicas"] if replica["state"] == "active"]
    return min(replica["lag_bytes"] for replica in active_replicas)


def damage_files(paths, first_offset, interval_bytes):
    for path in paths:
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            for offset in range(first_offset, path.stat().st_size, interval_bytes):
                os.pwrite(file.fileno(), b"\x5a", offset)
            os.fsync(file.fileno())


def is_at_cap(entry):
    """Returns whether an active replica has no headroom for a record of the largest payload."""
    return entry["is_throttled"] and any(
        replica["state"] == "active" and replica["headroom_bytes"] <= CAP_SLACK_BYTES
        for replica in entry["replicas"]
    )


class RetentionFaultInjector(FaultInjector):
    def inject_fault(self, name, *arguments):
        getattr(self, name)(*arguments)

    def list_streams(self):
        return sorted({node["stream"] for node in self.lab.nodes.values()} - {None})

    def colocate_streams(self):
        for stream in self.list_streams():
            if self.lab.get_stream(stream)["log_host"] != self.log_host:
                self.lab.retry_walwitness("move", stream, "--to", self.log_host)

    @contextlib.contextmanager
    def disconnect_nodes(self, *nodes):
        fault, repair = self.generator.choice([("kill", "start"), ("pause", "resume")])
        self.lab.run_lab(fault, *nodes)
        yield
        self.lab.run_lab(repair, *nodes)

    def wait_for_backlog(self):
        def sum_commit_lsns():
            return sum(self.lab.get_stream(name)["commit_lsn"] for name in self.list_streams())

        expected_sum = sum_commit_lsns() + BACKLOG_BYTES
        time.sleep(BACKLOG_SECONDS)
        wait_until(lambda: sum_commit_lsns() >= expected_sum, "the backlog has grown")
        metrics = self.lab.read_metrics(self.read_status()["log_host"])
        print("compacted_bytes", sum(metrics[name] for name in metrics if "compacted" in name))

    def wait_for_all_streams(self):
        for stream in self.list_streams():
            self.lab.set_on_primary("payload:0", "after a change of disks", stream)
            self.lab.wait_for_replicas(stream)

    def count_resyncs(self):
        return [self.lab.count_resyncs(name) for name in self.replicas]

    @contextlib.contextmanager
    def forbid_resync_within_cap(self):
        self.lab.wait_for_replicas(self.stream)
        resync_counts = self.count_resyncs()
        start_lsn = min(replica["flush_lsn"] for replica in self.read_status()["replicas"])
        yield
        if self.read_status()["commit_lsn"] - start_lsn < STREAM_CAP_BYTES:
            assert self.count_resyncs() == resync_counts, "resync_within_cap"

    def catch_up_after(self, host_fault):
        """All replicas are away during one fault, and catch up during another."""
        self.colocate_streams()
        with self.forbid_resync_within_cap():
            with self.disconnect_nodes(*self.replicas):
                self.wait_for_backlog()
                getattr(self, host_fault)(*([self.log_host] if host_fault in HOST_FAULTS else []))
                expected_count = self.clients.commit_count + 20
                self.wait_for_status(
                    "the stream commits, or has reached its cap",
                    lambda entry: self.clients.commit_count >= expected_count or is_at_cap(entry),
                )
            time.sleep(self.generator.uniform(0, 0.3))
            action = self.generator.choice(["none", "promote", "primary", "log_host"])
            if action == "promote":
                self.switch_over()
            elif action != "none":
                self.crash(self.read_status()[action])
            self.lab.wait_for_replicas(self.stream)

    def return_below_slot(self):
        """The other replica pins the log, so the one on an old disk needs no resync."""
        with self.disconnect_nodes(self.replicas[1]):
            self.lab.copy_data_directory(self.replica)
            self.wait_for_backlog()
            self.lab.revert_to_copy(self.replica, wipe=False)
            self.lab.start_nodes(self.replica)
            self.clients.wait_for_commits()

    def read_term_start_lsn(self):
        configuration = wait_until(self.clients.read_configuration, "etcd answers")
        return configuration["history"][-1]["start_lsn"]

    def replace_primary(self, disconnection):
        """Wipes the primary, and only then closes the ExitStack `disconnection`."""
        self.lab.kill_nodes(self.primary, wipe=True)
        before = self.wait_for_status("the log host reports", lambda entry: entry["is_known"])
        disconnection.close()
        self.wait_for_status("a failover", lambda entry: entry["primary"] != self.primary)
        start_lsn = self.read_term_start_lsn()
        print("promotion", before["commit_lsn"], before["flush_lsn"], start_lsn)
        if before["primary"] == self.primary:
            assert start_lsn >= before["flush_lsn"], "short_promotion"
        self.lab.start_nodes(self.primary)

    def lose_primary_behind_backlog(self):
        self.colocate_streams()
        with contextlib.ExitStack() as disconnection:
            disconnection.enter_context(self.disconnect_nodes(*self.replicas))
            self.wait_for_backlog()
            self.replace_primary(disconnection)

    def lose_host_then_primary(self):
        """A commit through the new host promises that it has the whole backlog."""
        with contextlib.ExitStack() as disconnection:
            disconnection.enter_context(self.disconnect_nodes(*self.replicas))
            self.wait_for_backlog()
            self.lab.kill_nodes(self.log_host, wipe=True)
            self.wait_for_status("a new host", lambda entry: entry["log_host"] != self.log_host)
            self.clients.wait_for_commits(10)
            self.replace_primary(disconnection)
        self.lab.start_nodes(self.log_host)

    def damage_backlog_on_primary(self):
        """The only intact copy of the backlog is on a host that misses its own replacement."""
        with contextlib.ExitStack() as disconnection:
            disconnection.enter_context(self.disconnect_nodes(*self.replicas))
            time.sleep(SILENCE_SECONDS)
            paths = (self.lab.get_data_directory(self.primary) / "log").glob("*segment*")
            damage_files(paths, DAMAGE_INTERVAL_BYTES, DAMAGE_INTERVAL_BYTES)
            with self.lab.pause_nodes(self.log_host):
                self.wait_for_status("a new host", lambda entry: entry["log_host"] != self.log_host)
            self.clients.wait_for_commits(10)
            self.replace_primary(disconnection)

    def damage_journal(self, node, extent):
        directory = self.lab.get_data_directory(node)
        paths = sorted(directory.rglob("manifest-*" if extent == "manifest" else "segment-*"))
        assert paths
        if extent == "manifest":
            paths = self.generator.sample(paths, k=self.generator.randint(1, len(paths)))
        interval_bytes = {
            "sparse": SPARSE_DAMAGE_INTERVAL_BYTES,
            "dense": DAMAGE_INTERVAL_BYTES,
            "manifest": MANIFEST_DAMAGE_INTERVAL_BYTES,
        }[extent]
        for path in paths:
            damage_files([path], self.generator.randrange(interval_bytes), interval_bytes)

    def count_detected_damage(self, node):
        metrics = self.lab.read_metrics(node)
        return sum(metrics[name] for name in metrics if re.search("damaged|problems", name))

    def damage_host_journal(self, state, extent):
        """The host holds a backlog that every replica needs, and the primary has it intact."""
        self.colocate_streams()
        with self.forbid_resync_within_cap():
            with self.disconnect_nodes(*self.replicas):
                self.wait_for_backlog()
                if state != "running":
                    stop_nodes = self.lab.kill_nodes if state == "killed" else self.lab.stop_nodes
                    stop_nodes(self.log_host)
                self.damage_journal(self.log_host, extent)
                if state != "running":
                    self.lab.start_nodes(self.log_host)
            self.wait_for_all_streams()
        detected_count = self.count_detected_damage(self.log_host)
        # Recovery reads the parts of the journal that a running host does not.
        self.crash(self.log_host)
        self.wait_for_all_streams()
        print("detected_damage", detected_count, self.count_detected_damage(self.log_host))
        self.require_failover("primary")

    @contextlib.contextmanager
    def lower_cap(self, cap_bytes):
        self.lab.retry_walwitness("stream", "set", self.stream, f"--cap={cap_bytes}B")
        yield
        self.lab.retry_walwitness("stream", "set", self.stream, f"--cap={STREAM_CAP_BYTES}B")

    def wait_for_stall(self, cap_bytes):
        """Checks the slots until the throttled stream has stopped committing."""
        first_time_by_lsn = {}

        def is_stalled(entry):
            if not entry["is_known"]:
                return False
            assert "active" in get_replica_states(entry).values(), "last_replica_broken"
            assert get_lowest_lag(entry) <= cap_bytes + CAP_SLACK_BYTES, "cap_exceeded"
            first_time = first_time_by_lsn.setdefault(entry["commit_lsn"], time.monotonic())
            return entry["is_throttled"] and time.monotonic() - first_time > SILENCE_SECONDS

        # At the rate of the recording clients alone, the time to the cap depends on the machine.
        def consume_headroom_and_check_stall(entry):
            if is_stalled(entry):
                return True
            if entry["is_known"]:
                self.consume_headroom(entry, cap_bytes)
            return False

        entry = self.wait_for_status("the stream stalls", consume_headroom_and_check_stall)
        assert is_at_cap(entry), "stall_below_cap"

    def consume_headroom(self, entry, cap_bytes):
        """Writes one large record, and leaves CLIENT_HEADROOM_BYTES to the recording clients."""
        size = min(cap_bytes - CLIENT_HEADROOM_BYTES - get_lowest_lag(entry), MAX_PAYLOAD_BYTES)
        if size > 0:
            client = self.lab.create_client(entry["primary"])
            client.set("payload:0", random.Random(entry["commit_lsn"]).randbytes(size))

    def stall_at_cap(self, cap_mib):
        cap_bytes = int(cap_mib) * MIB
        self.colocate_streams()
        with self.lower_cap(cap_bytes), contextlib.ExitStack() as disconnection:
            self.lab.wait_for_replicas(self.stream)
            disconnection.enter_context(self.disconnect_nodes(*self.replicas))
            self.wait_for_stall(cap_bytes)
            for stream in set(self.list_streams()) - {self.stream}:
                self.lab.set_on_primary("payload:0", "another stream is throttled", stream)
            self.generator.choice([self.crash, self.reboot, self.pause])(self.log_host)
            self.wait_for_stall(cap_bytes)
            # Each new term that keeps the primary commits the writes that it has accepted.
            for _ in range(2):
                self.log_host = self.read_status()["log_host"]
                self.move_stream()
                self.wait_for_stall(cap_bytes)
            self.replace_primary(disconnection)

    def run_slot_command(self, command, replica):
        """Returns whether the command succeeded."""
        arguments = ("replica", "remove") if command == "remove" else (command,)
        try:
            self.lab.run_walwitness(*arguments, self.stream, replica, "--retry-timeout=1s")
        except CommandError as error:
            print(error)
            return False
        return True

    def restore_replicas(self):
        entry = self.read_status()
        for node in set(self.clients.nodes) - {entry["primary"], *get_replica_states(entry)}:
            self.lab.retry_walwitness("replica", "add", self.stream, node)

    def race_slot_commands(self, *commands):
        """Each command alone is permitted. The primary is lost as soon as both have returned."""
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(self.run_slot_command, commands, self.replicas))
        print("succeeded", results)
        assert "active" in get_replica_states(self.read_status()).values(), "last_replica_removed"
        self.replace_primary(contextlib.ExitStack())
        self.restore_replicas()

    def drop_last_replica(self, command):
        with self.disconnect_nodes(self.replicas[1]):
            time.sleep(SILENCE_SECONDS)
            assert not self.run_slot_command(command, self.replica), "last_replica_removed"
            self.clients.wait_for_commits()
            self.replace_primary(contextlib.ExitStack())

    def deactivate_all_slots(self):
        """Only the first new term may commit, and only writes that the primary had accepted."""

        def move_and_read_commit_lsn():
            self.log_host = self.read_status()["log_host"]
            self.move_stream()
            time.sleep(SILENCE_SECONDS)
            entry = self.wait_for_status("the log host reports", lambda entry: entry["is_known"])
            assert "active" not in get_replica_states(entry).values()
            return entry["commit_lsn"]

        self.lab.kill_nodes(*self.replicas)
        for replica in self.replicas:
            self.lab.retry_walwitness("replica", "remove", self.stream, replica, "--force")
        # A new replica's slot stays `resyncing` while its node is down.
        self.lab.retry_walwitness("replica", "add", self.stream, self.replica)
        commit_lsns = [move_and_read_commit_lsn() for _ in range(3)]
        assert len(set(commit_lsns)) == 1, "commit_without_replica"
        self.lab.start_nodes(*self.replicas)
        self.restore_replicas()
