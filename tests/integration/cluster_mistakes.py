"""Mistakes and resource limits that do not depend on PostgreSQL.

journal/protection-campaign.md lists the bug reports that they come from.
"""

import contextlib
import itertools
import os
import resource
import shutil
import socket
import subprocess
from pathlib import Path

from etcd_backup import run_as_operator
from etcd_gateway import EtcdGateway
from lab import CONTROLLERS, ETCD_MEMBERS, HOME_NODE, LOG_HOST, SPARE_HOST, STREAM, wait_until
from protection_case import Effect, register_mistake

HARMLESS, DISABLING, REPAIRABLE = Effect
KV = ("kv",)


def list_log_hosts(cluster):
    return [name for name, node in cluster.lab.nodes.items() if node["kind"] == "witness"]


def get_pid(cluster, name):
    return cluster.lab.refresh_nodes()[name]["pid"]


def get_leading_controller(cluster):
    def is_leader(name):
        return cluster.lab.read_metrics(name)["walwitness_controller_leader"]

    return wait_until(lambda: next(filter(is_leader, CONTROLLERS), None), "a controller leads")


def stop_nodes(cluster, *names):
    cluster.lab.stop_nodes(*names)
    cluster.corrections.callback(cluster.lab.start_nodes, *names)


def pause_node(cluster, name):
    cluster.lab.run_lab("pause", name)
    cluster.corrections.callback(cluster.lab.run_lab, "resume", name)


def partition_node(cluster, name, peers):
    for peer in peers:
        cluster.lab.run_lab("partition", name, peer)
    cluster.corrections.callback(cluster.lab.run_lab, "heal")


def limit_descriptors(cluster, name, limit=None):
    """The process keeps its open files. Without `limit`, it can replace those that it closes."""
    pid = get_pid(cluster, name)
    open_descriptors = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    lowest_free = next(number for number in itertools.count() if number not in open_descriptors)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit or lowest_free, limits[1]))
    cluster.unreachable_nodes.add(name)
    cluster.corrections.callback(resource.prlimit, pid, resource.RLIMIT_NOFILE, limits)


def fill_file_system(cluster, name):
    """Moves the node's data to a file system of its own, which another program then fills."""
    lab, directory = cluster.lab, cluster.lab.get_data_directory(name)
    lab.stop_nodes(name)
    original_directory = directory.rename(f"{directory}.original")
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2G", "tmpfs", directory], check=True)
    cluster.cleanups.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    subprocess.run(["cp", "-a", f"{original_directory}/.", directory], check=True)
    lab.start_nodes(name)
    lab.wait_for_stream("protection", lambda entry: entry["is_protected"])
    if name in list_log_hosts(cluster) and lab.get_stream()["log_host"] != name:
        lab.retry_walwitness("move", STREAM, "--to", name)

    def resize(size):
        command = ["mount", "-o", f"remount,size={size}", directory]
        return subprocess.run(command, capture_output=True).returncode == 0

    wait_until(lambda: resize(shutil.disk_usage(directory).used), "the file system is full")
    lab.expected_dead_nodes.add(name)
    cluster.corrections.callback(start_if_dead, cluster, name)
    cluster.corrections.callback(resize, "2G")


def start_if_dead(cluster, name):
    if cluster.lab.refresh_nodes()[name]["state"] == "dead":
        cluster.lab.start_nodes(name)


@register_mistake(DISABLING)
def stop_replica(cluster, replica):
    stop_nodes(cluster, replica)


@register_mistake(DISABLING)
def freeze_replica(cluster, replica):
    pause_node(cluster, replica)


@register_mistake(DISABLING)
def block_replica_from_log_hosts(cluster, replica):
    partition_node(cluster, replica, list_log_hosts(cluster))


@register_mistake(DISABLING)
def block_replica_from_controllers(cluster, replica):
    partition_node(cluster, replica, CONTROLLERS)


@register_mistake(REPAIRABLE, KV)
def block_replica_from_etcd(cluster, replica):
    partition_node(cluster, replica, ETCD_MEMBERS)


@register_mistake(HARMLESS)
def block_replica_from_one_local_host(cluster, replica):
    partition_node(cluster, replica, [f"host-{cluster.lab.nodes[replica]['region']}-0"])


@register_mistake(HARMLESS)
def block_replica_from_primary(cluster, replica):
    partition_node(cluster, replica, [HOME_NODE])


@register_mistake(DISABLING, KV)
def limit_replica_descriptors(cluster, replica):
    limit_descriptors(cluster, replica, limit=3)


@register_mistake(REPAIRABLE, needs_mount=True)
def fill_replica_file_system(cluster, replica):
    fill_file_system(cluster, replica)


@register_mistake(HARMLESS)
def restart_replica(cluster, replica):
    cluster.lab.kill_nodes(replica)
    cluster.lab.start_nodes(replica)


@register_mistake(HARMLESS)
def replace_replica_disk(cluster, replica):
    cluster.lab.kill_nodes(replica, wipe=True)
    cluster.lab.start_nodes(replica)


@register_mistake(REPAIRABLE, KV)
def delete_running_replica_directory(cluster, replica):
    shutil.rmtree(cluster.lab.get_data_directory(replica), ignore_errors=True)
    cluster.lab.expected_dead_nodes.add(replica)
    cluster.is_correctable = False


@register_mistake(REPAIRABLE)
def delete_replica_node_record(cluster, replica):
    key = f"/walwitness/nodes/{replica}"
    wait_until(lambda: run_as_operator(cluster.lab, "del", key), "the record is deleted")
    cluster.is_correctable = False


@register_mistake(REPAIRABLE, KV, needs_tls=True)
def revoke_replica_access(cluster, replica):
    identity = f"database:{STREAM}:{replica}"
    cluster.lab.retry_walwitness("access", "revoke", identity)
    cluster.corrections.callback(grant_access, cluster, identity)


def grant_access(cluster, *identities):
    directory = cluster.lab.directory / "certificates"
    cluster.lab.retry_walwitness("access", "grant", f"--directory={directory}", *identities)


@register_mistake(HARMLESS, KV)
def start_second_process_with_replica_name(cluster, replica):
    command = Path(f"/proc/{get_pid(cluster, replica)}/cmdline").read_text().split("\0")[:-1]
    with socket.create_server(("127.0.0.1", 0)) as probe:
        own_flags = {
            "--listen": f"127.0.0.1:{probe.getsockname()[1]}",
            "--peer-listen": "127.0.0.1:0",
            "--data-directory": cluster.lab.directory / "data" / f"{replica}-copy",
        }
    command = [argument for argument in command if argument.partition("=")[0] not in own_flags]
    command += [f"{flag}={value}" for flag, value in own_flags.items()]
    with (cluster.lab.directory / "logs" / f"{replica}-copy.log").open("w") as log_file:
        process = subprocess.Popen(command, stderr=log_file)
    cluster.cleanups.callback(process.wait)
    cluster.cleanups.callback(process.kill)


@register_mistake(HARMLESS)
def stop_one_etcd_member(cluster):
    stop_nodes(cluster, cluster.generator.choice(ETCD_MEMBERS))


@register_mistake(HARMLESS)
def freeze_one_etcd_member(cluster):
    pause_node(cluster, cluster.generator.choice(ETCD_MEMBERS))


@register_mistake(DISABLING)
def stop_etcd_majority(cluster):
    names = cluster.generator.sample(ETCD_MEMBERS, 2)
    cluster.lab.kill_nodes(*names)
    cluster.corrections.callback(cluster.lab.start_nodes, *names)


@register_mistake(DISABLING)
def exceed_etcd_quota(cluster):
    gateway = EtcdGateway(cluster.lab, timeout_seconds=30)
    member_id = gateway.send_request("maintenance/status", {})["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member_id}
    gateway.send_request("maintenance/alarm", alarm)
    cluster.corrections.callback(run_as_operator, cluster.lab, "alarm", "disarm")


@register_mistake(HARMLESS)
def stop_leading_controller(cluster):
    stop_nodes(cluster, get_leading_controller(cluster))


@register_mistake(HARMLESS)
def freeze_leading_controller(cluster):
    pause_node(cluster, get_leading_controller(cluster))


@register_mistake(DISABLING)
def stop_all_controllers(cluster):
    stop_nodes(cluster, *CONTROLLERS)


@register_mistake(DISABLING, needs_tls=True)
def revoke_controller_access(cluster):
    identities = [f"controller:{name}" for name in CONTROLLERS]
    for identity in identities:
        cluster.lab.retry_walwitness("access", "revoke", identity)
    cluster.corrections.callback(grant_access, cluster, *identities)


@register_mistake(REPAIRABLE)
def limit_leading_controller_descriptors(cluster):
    limit_descriptors(cluster, get_leading_controller(cluster))


@register_mistake(HARMLESS)
def stop_log_host(cluster):
    stop_nodes(cluster, LOG_HOST)


@register_mistake(HARMLESS)
def freeze_log_host(cluster):
    pause_node(cluster, LOG_HOST)


@register_mistake(HARMLESS)
def reboot_log_host(cluster):
    cluster.lab.kill_nodes(LOG_HOST)
    cluster.lab.clear_tmpfs_state(LOG_HOST)
    cluster.lab.start_nodes(LOG_HOST)


@register_mistake(HARMLESS)
def drain_log_host(cluster):
    cluster.lab.retry_walwitness("drain", LOG_HOST)


@register_mistake(HARMLESS)
def stop_log_hosts_of_replica_zone(cluster):
    stop_nodes(cluster, "host-east-0", "host-east-1")


@register_mistake(DISABLING)
def stop_other_log_hosts(cluster):
    """A new term needs half of the log hosts' votes."""
    stop_nodes(cluster, *(name for name in list_log_hosts(cluster) if name != LOG_HOST))


@register_mistake(REPAIRABLE)
def limit_remote_log_host_descriptors(cluster):
    for name in list_log_hosts(cluster):
        if name not in (LOG_HOST, SPARE_HOST):
            limit_descriptors(cluster, name)


@register_mistake(REPAIRABLE)
def limit_log_host_descriptors(cluster):
    limit_descriptors(cluster, LOG_HOST)


@register_mistake(HARMLESS, needs_mount=True)
def fill_log_host_file_system(cluster):
    fill_file_system(cluster, LOG_HOST)


@register_mistake(HARMLESS)
def leak_connections_to_log_host(cluster):
    address = ("127.0.0.1", cluster.lab.get_port(LOG_HOST))
    for _ in range(300):
        with contextlib.suppress(OSError):
            cluster.cleanups.enter_context(socket.create_connection(address, timeout=1))


@register_mistake(HARMLESS)
def lower_cap(cluster):
    cluster.lab.retry_walwitness("stream", "set", STREAM, "--cap=64MiB")
