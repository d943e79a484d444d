"""Full and frozen file systems. These faults need the right to mount."""

import contextlib
import os
import re
import shutil
import subprocess
import time

from lab import CONTROLLERS, CommandError, wait_until
from promise_retention_faults import BACKLOG_SECONDS, RetentionFaultInjector

# Several times a database node's stall timeout.
STALL_SECONDS = 15
ALERT_METRICS = ("walwitness_stream_primary_stalled", "walwitness_stream_throttled")
TMPFS_ARGUMENTS = ("-t", "tmpfs", "-o", "size=1G", "tmpfs")
DISK_FAULTS = [
    ("fill_host_disk",),
    ("fill_replica_disk",),
    ("fill_primary_disk", "running"),
    ("fill_primary_disk", "restarted"),
    ("fill_database_disks",),
    ("freeze_disk", "primary"),
    ("freeze_disk", "log_host"),
]


class DiskFaultInjector(RetentionFaultInjector):
    @contextlib.contextmanager
    def mount_empty_disk(self, node, mount_arguments=TMPFS_ARGUMENTS):
        """The node loses its disk on entry and on exit."""
        directory = self.lab.get_data_directory(node)
        self.lab.kill_nodes(node, wipe=True)
        directory.mkdir()
        subprocess.run(["mount", *mount_arguments, directory], check=True)
        try:
            self.lab.start_nodes(node)
            self.wait_for_all_streams()
            yield
            self.wait_for_all_streams()
            self.lab.kill_nodes(node)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)
        self.lab.start_nodes(node)

    @contextlib.contextmanager
    def fill_disk(self, node):
        directory = self.lab.get_data_directory(node)

        def resize_disk(size):
            command = ["mount", "-o", f"remount,size={size}", directory]
            return subprocess.run(command, capture_output=True).returncode == 0

        wait_until(lambda: resize_disk(shutil.disk_usage(directory).used), "the disk is full")
        yield
        assert resize_disk("1G")
        if self.lab.refresh_nodes()[node]["state"] == "dead":
            print("exited on a full disk:", self.lab.read_log(node).splitlines()[-1])
            self.lab.start_nodes(node)

    def restart_on_full_disk(self, node, probability=0.5):
        if self.generator.random() < probability:
            try:
                self.crash(node)
            except CommandError as error:
                print("did not start on a full disk:", error)

    def fill_host_disk(self):
        with self.mount_empty_disk(self.log_host):
            self.colocate_streams()
            self.wait_for_all_streams()
            with self.fill_disk(self.log_host), contextlib.ExitStack() as disconnection:
                disconnection.enter_context(self.disconnect_nodes(*self.replicas))
                time.sleep(BACKLOG_SECONDS)
                self.restart_on_full_disk(self.log_host)
                if self.lab.refresh_nodes()[self.log_host]["state"] == "running":
                    self.replace_primary(disconnection)

    def fill_replica_disk(self):
        with self.mount_empty_disk(self.replica), self.fill_disk(self.replica):
            time.sleep(BACKLOG_SECONDS)
            self.restart_on_full_disk(self.replica)
            self.clients.wait_for_commits()

    def count_stall_failovers(self):
        pattern = rf"{self.stream}: activated .* cause=primary_stalled"
        return sum(len(re.findall(pattern, self.lab.read_log(name))) for name in CONTROLLERS)

    def fill_primary_disk(self, state):
        """The disk stays full, and no operator acts."""
        with self.mount_empty_disk(self.replica):
            self.switch_over()
            failover_count = self.count_stall_failovers()
            with self.fill_disk(self.replica):
                if state == "restarted":
                    time.sleep(BACKLOG_SECONDS)
                    self.restart_on_full_disk(self.replica, probability=1)
                self.wait_for_status("a failover", lambda entry: entry["primary"] != self.replica)
                self.clients.wait_for_commits()
                time.sleep(STALL_SECONDS)
                self.clients.wait_for_commits()
                print("stall_failovers", self.count_stall_failovers() - failover_count)
                assert self.count_stall_failovers() <= failover_count + 1, "repeated_failover"

    def fill_database_disks(self):
        """No replica is better off, so an alert fires and commits wait for free space."""

        def has_alert():
            metrics = self.lab.read_metrics(self.read_status()["log_host"])
            return any(metrics.get(f'{name}{{stream="{self.stream}"}}') for name in ALERT_METRICS)

        with contextlib.ExitStack() as mounts:
            for node in self.clients.nodes:
                mounts.enter_context(self.mount_empty_disk(node))
            failover_count = self.count_stall_failovers()
            with contextlib.ExitStack() as full_disks:
                for node in self.clients.nodes:
                    full_disks.enter_context(self.fill_disk(node))
                wait_until(has_alert, "an alert's metric is 1")
                time.sleep(2 * STALL_SECONDS)
                wait_until(has_alert, "an alert's metric is still 1")
                # A replica can be promoted before its first write has failed, but only once.
                added_count = self.count_stall_failovers() - failover_count
                print("stall_failovers", added_count, self.read_status()["state"])
                assert added_count <= len(self.replicas), "repeated_failover"
            self.clients.wait_for_commits()

    @contextlib.contextmanager
    def mount_disk_image(self, node):
        image_path = self.lab.directory / "disk.img"
        subprocess.run(["mkfs.ext4", "-q", image_path, "1G"], check=True, capture_output=True)
        try:
            with self.mount_empty_disk(node, ("-o", "loop", image_path)):
                yield
        finally:
            image_path.unlink()

    @contextlib.contextmanager
    def block_writes(self, node):
        directory = self.lab.get_data_directory(node)
        # fsfreeze acts on the whole file system that contains the directory.
        assert os.path.ismount(directory)
        subprocess.run(["fsfreeze", "--freeze", directory], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)

    def freeze_disk(self, role):
        """The node's writes hang until it is replaced, and then complete. No operator acts."""
        node = self.replica if role == "primary" else self.log_host
        with self.mount_disk_image(node):
            if role == "primary":
                self.switch_over()
            else:
                self.colocate_streams()
            self.clients.wait_for_commits()
            failover_count = self.count_stall_failovers()
            with self.block_writes(node):
                self.wait_for_status(f"{node} is replaced", lambda entry: entry[role] != node)
                # A database node stops when its journal times out, long after its stall timeout.
                assert f"node {node} stops" not in self.lab.read_log(node), "late_failover"
                self.clients.wait_for_commits()
            print("stall_failovers", self.count_stall_failovers() - failover_count)
