"""Creates and destroys a whole lab."""

import contextlib
import fcntl
import json
import os
import secrets
import shutil
import socket
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import etcd, nodes
from .link_table import LinkTable
from .model import (
    LIBRARY_DIRECTORY,
    PROXY_NAME,
    REGIONS,
    STATE_FILE_NAME,
    Lab,
    LabError,
    Node,
    Options,
    load_lab,
)
from .partitions import can_cut_direct_links
from .ports import reserve_ports
from .processes import Command, defer_interrupts, get_process_state, kill_nodes, spawn_process
from .product import check_object_store, create_certificates, grant_access, run_operator_command
from .tls import OPERATOR_IDENTITY, get_identity
from .waiting import POLL_INTERVAL_SECONDS, require_alive, wait_until_ready

SUBDIRECTORY_NAMES = ("certificates", "data", "logs", "pids")
PROTECTION_TIMEOUT_SECONDS = 10
SPARE_PORT_COUNT = 32
CPU_COUNT = len(os.sched_getaffinity(0))


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Serializes the commands that change a lab."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def create_lab(directory: Path, options: Options) -> Lab:
    if shutil.which("etcd") is None:
        raise LabError("etcd is not on PATH; install the package etcd-server")
    if options.agents and options.database != "postgres":
        raise LabError("--agents needs --database postgres")
    if options.parallel_flush and options.database != "postgres":
        raise LabError("--parallel-flush needs --database postgres")
    if options.log_hosts < options.witnesses:
        raise LabError(f"--witnesses {options.witnesses} needs as many --log-hosts")
    options.proxy_all_links |= not can_cut_direct_links()
    lab = Lab(directory, secrets.token_hex(6), options)
    nodes.get_database(lab).adjust_options()
    define_topology(lab)
    check_object_store(lab)
    remove_previous_lab(directory)
    try:
        start_network(lab)
        create_certificates(lab, [OPERATOR_IDENTITY, *map(get_identity, lab.nodes)])
        nodes.get_database(lab).prepare_lab()
        start_servers(lab)
        create_streams(lab)
        wait_for_object_store(lab)
        wait_for_witnesses(lab)
        wait_for_protection(lab)
        nodes.start_agents(lab, lab.nodes)
    except BaseException:
        with defer_interrupts():
            destroy_lab(lab)
        raise
    return lab


def remove_previous_lab(directory: Path) -> None:
    if (directory / STATE_FILE_NAME).exists():
        lab = load_lab(directory)
        if any(get_process_state(lab, name) != "dead" for name in list_process_names(lab)):
            raise LabError(f"the lab in {directory} is already up; run 'down' first")
        destroy_lab(lab)
        delete_lab_files(lab)
    for name in SUBDIRECTORY_NAMES:
        if (directory / name).exists():
            raise LabError(f"{directory / name} belongs to no lab; choose another --directory")


def define_topology(lab: Lab) -> None:
    for region in REGIONS:
        nodes.define_node(lab, f"etcd-{region}", "etcd", region)
        nodes.define_node(lab, f"controller-{region}", "controller", region)
        host_count = lab.options.log_hosts if region == "home" else min(lab.options.log_hosts, 2)
        for index in range(host_count):
            nodes.define_node(lab, f"host-{region}-{index}", "witness", region)
    replica_regions = [REGIONS[1 + index % 2] for index in range(lab.options.replicas)]
    for index in range(lab.options.streams):
        for region in ("home", *replica_regions):
            nodes.define_database_node(lab, f"stream-{index}", region)


def start_network(lab: Lab) -> None:
    port_count = sum(nodes.count_ports(lab, node) for node in lab.nodes) + 1 + SPARE_PORT_COUNT
    listeners = reserve_ports(port_count)
    lab.gateway_port, *lab.free_ports = listeners
    for node in lab.nodes:
        nodes.assign_ports(lab, node)
    lab.save_state()
    for name in ("logs", "pids"):
        (lab.directory / name).mkdir()
    lab.runtime_directory.mkdir(parents=True)
    LinkTable.create_file(lab)
    spawn_process(lab, PROXY_NAME, build_proxy_command(lab, listeners.values()))
    for listener in listeners.values():
        listener.close()


def build_proxy_command(lab: Lab, listeners: Iterable[socket.socket]) -> Command:
    descriptors = [listener.fileno() for listener in listeners]
    arguments = [
        str(LIBRARY_DIRECTORY / "walwitness-proxy"),
        f"--link-table={lab.link_table_path}",
        f"--threads={min(max(CPU_COUNT // 2, 1), 8)}",
        "--listeners",
        *map(str, descriptors),
    ]
    return Command(arguments, inherited_descriptors=descriptors)


def start_servers(lab: Lab) -> None:
    members = lab.select_nodes("etcd")
    for member in members:
        nodes.spawn_node(lab, member)
    for member in members:
        nodes.wait_until_listening(lab, member)
    require_alive(lab, PROXY_NAME)
    for member in members:
        wait_until_ready(lab, member, lambda: etcd.count_registered_nodes(lab, member))
    servers = [node for node in lab.nodes if node.kind != "etcd"]
    grant_access(lab, servers)
    for node in servers:
        nodes.spawn_node(lab, node)
    for node in servers:
        nodes.wait_until_listening(lab, node)
    wait_for_registrations(lab)
    for node in servers:
        require_alive(lab, node.name)


def wait_for_registrations(lab: Lab) -> None:
    expected_count = len(lab.select_nodes("witness"))
    if nodes.get_database(lab).registers_itself:
        expected_count += len(lab.select_nodes(lab.options.database))
    member = lab.select_nodes("etcd")[0]

    def check_registrations() -> None:
        if (count := etcd.count_registered_nodes(lab, member)) < expected_count:
            raise LabError(f"{count} of {expected_count} nodes have registered")

    wait_until_ready(lab, member, check_registrations)


def wait_for_object_store(lab: Lab) -> None:
    def check_hosts() -> None:
        for host in json.loads(run_operator_command(lab, "status", "--json"))["hosts"]:
            if host["object_store_id"] is None:
                raise LabError(f"{host['name']} has no store: {host['object_store_error']}")

    # The marker needs the cluster_id, which comes with the first stream.
    if lab.options.object_store and lab.options.streams > 0:
        wait_until_ready(lab, lab.select_nodes("witness")[0], check_hosts)


def create_streams(lab: Lab) -> None:
    database = nodes.get_database(lab)
    hosts = lab.select_nodes("witness", "home")

    def create_stream(index: int) -> None:
        primary, *replicas = (node for node in lab.nodes if node.stream == f"stream-{index}")
        host = hosts[index % len(hosts)]
        try:
            database.create_stream(primary, replicas, host)
        except LabError:
            for node in (primary, host, *replicas):
                require_alive(lab, node.name)
            raise
        wait_until_ready(lab, primary, lambda: database.check_commit(primary))
        for replica in replicas:
            wait_until_ready(lab, replica, lambda: database.check_read(replica))

    executor = ThreadPoolExecutor(max_workers=max(8, CPU_COUNT))
    try:
        list(executor.map(create_stream, range(lab.options.streams)))
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


def wait_for_witnesses(lab: Lab) -> None:
    def check_witnesses() -> None:
        for stream in json.loads(run_operator_command(lab, "status", "--json"))["streams"]:
            count = sum(witness["state"] == "counted" for witness in stream["witnesses"])
            if count < lab.options.witnesses:
                raise LabError(f"{stream['name']} has {count} counted witnesses")

    if lab.options.witnesses > 1:
        wait_until_ready(lab, lab.select_nodes("controller")[0], check_witnesses)


def wait_for_protection(lab: Lab) -> None:
    """Waits for the controller's first checks. Some options leave a stream unprotected for good."""
    deadline = time.monotonic() + PROTECTION_TIMEOUT_SECONDS
    while lab.options.replicas > 0 and time.monotonic() < deadline:
        streams = json.loads(run_operator_command(lab, "status", "--json"))["streams"]
        if all(replica["is_promotable"] for stream in streams for replica in stream["replicas"]):
            return
        time.sleep(POLL_INTERVAL_SECONDS)


def add_replica(lab: Lab, stream: str, region: str) -> Node:
    if all(node.stream != stream for node in lab.nodes):
        raise LabError(f"the lab in {lab.directory} has no stream '{stream}'")
    table = LinkTable(lab)
    node = nodes.define_database_node(lab, stream, region)
    nodes.assign_ports(lab, node)
    lab.save_state()
    table.add_node(node)
    create_certificates(lab, [get_identity(node)])
    grant_access(lab, [node])
    nodes.spawn_node(lab, node)
    nodes.wait_until_listening(lab, node)
    database = nodes.get_database(lab)
    wait_until_ready(lab, node, lambda: database.add_replica(node))
    wait_until_ready(lab, node, lambda: database.check_read(node))
    nodes.start_agents(lab, [node])
    return node


def list_process_names(lab: Lab) -> list[str]:
    agent_names = (node.agent_name for node in lab.nodes if node.http_port)
    return [*agent_names, *(node.name for node in lab.nodes), PROXY_NAME]


def destroy_lab(lab: Lab) -> None:
    """Ends every process, and deletes the files outside the lab's directory."""
    kill_nodes(lab, list_process_names(lab))
    for node in lab.select_nodes(lab.options.database):
        nodes.get_database(lab).release_node(node)
    nodes.remove_directory(lab.runtime_directory.parent)
    options = lab.options
    parents = (options.database_directory, options.replica_directory, options.witness_directory)
    for parent in filter(None, parents):
        nodes.remove_directory(lab.get_external_directory(parent))


def delete_lab_files(lab: Lab) -> None:
    for name in SUBDIRECTORY_NAMES:
        nodes.remove_directory(lab.directory / name)
    (lab.directory / STATE_FILE_NAME).unlink()
