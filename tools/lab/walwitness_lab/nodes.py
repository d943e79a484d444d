"""Defines, starts and stops single nodes."""

import os
import shutil
import signal
from collections.abc import Callable, Sequence
from pathlib import Path

from . import etcd, product
from .database import Database
from .kv_database import KvDatabase
from .link_table import NODE_CAPACITY, LinkTable
from .model import LIBRARY_DIRECTORY, Lab, LabError, Node
from .ports import is_listening
from .postgres_database import PostgresDatabase
from .processes import (
    REDIRECT_LIBRARY,
    Command,
    find_process,
    get_process_state,
    kill_nodes,
    signal_nodes,
    spawn_process,
    wait_for_exits,
)
from .waiting import require_alive, wait_until_ready

DATABASES: dict[str, Callable[[Lab], Database]] = {"kv": KvDatabase, "postgres": PostgresDatabase}
EXIT_GRACE_SECONDS = 5


def get_database(lab: Lab) -> Database:
    return DATABASES[lab.options.database](lab)


def define_node(lab: Lab, name: str, kind: str, region: str, stream: str | None = None) -> Node:
    """Appends a node without ports to `lab`."""
    if len(lab.nodes) + 1 >= NODE_CAPACITY:
        raise LabError(f"a lab has at most {NODE_CAPACITY - 1} nodes")
    replica_parent = lab.options.replica_directory if region != "home" else None
    parents = {
        "witness": lab.options.witness_directory,
        lab.options.database: replica_parent or lab.options.database_directory,
    }
    parent = parents.get(kind)
    data_directory = (lab.get_external_directory(parent) if parent else lab.directory) / "data"
    node = Node(name, kind, region, len(lab.nodes) + 1, str(data_directory / name), stream)
    node.failure_domain = choose_failure_domain(lab, node)
    lab.nodes.append(node)
    return node


def choose_failure_domain(lab: Lab, node: Node) -> str | None:
    """Assigns a region's nodes of each kind to its domains in round-robin order."""
    if lab.options.failure_domains == 0:
        return None
    index = len(lab.select_nodes(node.kind, node.region)) % lab.options.failure_domains
    return f"{node.region}-{index}"


def define_database_node(lab: Lab, stream: str, region: str) -> Node:
    count = sum(node.stream == stream and node.region == region for node in lab.nodes)
    name = f"{stream}-{region}-{count}" if count else f"{stream}-{region}"
    return define_node(lab, name, lab.options.database, region, stream)


def count_ports(lab: Lab, node: Node) -> int:
    if node.stream:
        return 2 if get_database(lab).has_peer_port or lab.options.agents else 1
    witness_port_count = 3 if get_database(lab).needs_witness_port else 2
    return {"etcd": 2, "witness": witness_port_count, "controller": 1}[node.kind]


def assign_ports(lab: Lab, node: Node) -> None:
    port_count = count_ports(lab, node)
    if port_count > len(lab.free_ports):
        raise LabError(f"no reserved port is left for {node.name}; start with more --replicas")
    ports = [lab.free_ports.pop() for _ in range(port_count)]
    if node.kind in ("witness", "controller"):
        node.metrics_port = ports.pop()
    if node.stream and lab.options.agents:
        node.http_port = ports.pop()
    if ports:
        node.client_port, node.peer_port = ports[0], ports[-1]


def spawn_node(lab: Lab, node: Node, is_joining_etcd: bool = False) -> None:
    table = LinkTable(lab)
    Path(node.data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
    if node.kind == "etcd":
        command = etcd.build_etcd_command(lab, node, is_joining_etcd)
        # The proxy closes a connection from an unlisted PID, and a joining member dials only once.
        command.before_exec = lambda: table.set_etcd_member(node, os.getpid())
        spawn_process(lab, node.name, command)
        return
    if node.kind == "witness":
        (lab.runtime_directory / node.name).mkdir(exist_ok=True)
        command = product.build_witness_command(lab, node)
    elif node.kind == "controller":
        command = product.build_controller_command(lab, node)
    else:
        command = get_database(lab).prepare_command(node)
    add_redirect_environment(lab, node, command)
    spawn_process(lab, node.name, command)


def start_agents(lab: Lab, nodes: Sequence[Node]) -> None:
    """Skips the nodes that have no agent, or one that runs."""

    def check_port() -> None:
        if node.http_port and not is_listening(node.http_port):
            raise LabError(f"the agent's port {node.http_port} accepts no connection")

    for node in nodes:
        if node.http_port and get_process_state(lab, node.agent_name) == "dead":
            command = PostgresDatabase(lab).prepare_agent_command(node)
            add_redirect_environment(lab, node, command)
            spawn_process(lab, node.agent_name, command)
    for node in nodes:
        if node.http_port:
            wait_until_ready(lab, node, check_port)


def crash_nodes(lab: Lab, nodes: Sequence[Node], should_wipe: bool) -> None:
    """An agent ends with its node and starts again, as after a reboot."""
    kill_nodes(lab, [node.agent_name for node in nodes if node.http_port])
    kill_nodes(lab, [node.name for node in nodes])
    for node in nodes:
        if should_wipe:
            wipe_node(lab, node)
        elif node.http_port:
            get_database(lab).release_node(node)
    start_agents(lab, nodes)


def add_redirect_environment(lab: Lab, node: Node, command: Command) -> None:
    def prepend_entry(variable: str, entry: str) -> str:
        return ":".join(filter(None, (entry, os.environ.get(variable))))

    command.environment = {
        # LD_PRELOAD cannot hold a path with spaces.
        "LD_PRELOAD": prepend_entry("LD_PRELOAD", REDIRECT_LIBRARY),
        "LD_LIBRARY_PATH": prepend_entry("LD_LIBRARY_PATH", str(LIBRARY_DIRECTORY)),
        "ASAN_OPTIONS": prepend_entry("ASAN_OPTIONS", "verify_asan_link_order=0"),
        "WALWITNESS_LAB_LINK_TABLE": str(lab.link_table_path),
        "WALWITNESS_LAB_NODE_INDEX": str(node.index),
    } | command.environment


def wait_until_listening(lab: Lab, node: Node) -> None:
    def check_port() -> None:
        for port in filter(None, (node.client_port, node.metrics_port)):
            if not is_listening(port):
                raise LabError(f"port {port} accepts no connection")

    wait_until_ready(lab, node, check_port)


def restart_nodes(lab: Lab, nodes: Sequence[Node]) -> None:
    for node in nodes:
        # A process that was just killed needs a moment to exit.
        process = None if node.http_port else find_process(lab, node.name)
        if process and not process.wait_for_exit(EXIT_GRACE_SECONDS):
            raise LabError(f"{node.name} is still {process.get_state()} with pid={process.pid}")
    has_etcd_data = any(map(etcd.has_data, lab.select_nodes("etcd")))
    for node in nodes:
        is_joining_etcd = node.kind == "etcd" and has_etcd_data and not etcd.has_data(node)
        if is_joining_etcd:
            etcd.replace_member(lab, node)
        if node.http_port:
            PostgresDatabase(lab).request_start(node)
        else:
            spawn_node(lab, node, is_joining_etcd)
        if is_joining_etcd:
            etcd.wait_until_serving(lab, node)
    start_agents(lab, nodes)
    for node in nodes:
        wait_until_listening(lab, node)
        require_alive(lab, node.name)


def rejoin_nodes(lab: Lab, nodes: Sequence[Node]) -> None:
    for node in nodes:
        if node.kind != "postgres":
            raise LabError(f"{node.name} is not a PostgreSQL node; use 'walwitness resync'")
    for node in nodes:
        PostgresDatabase(lab).rejoin_node(node, "--base-backup")
    restart_nodes(lab, nodes)


def stop_nodes(lab: Lab, nodes: Sequence[Node]) -> None:
    processes = [(node, process) for node in nodes if (process := find_process(lab, node.name))]
    for node, process in processes:
        process.send_signal(get_database(lab).stop_signal if node.stream else signal.SIGTERM)
    signal_nodes(lab, [node.name for node in nodes], signal.SIGCONT)
    wait_for_exits(lab, [process for _, process in processes])


def pause_nodes(lab: Lab, nodes: Sequence[Node]) -> None:
    def check_paused() -> None:
        if get_process_state(lab, node.name) != "paused":
            raise LabError("SIGSTOP has not taken effect")

    signal_nodes(lab, [node.name for node in nodes], signal.SIGSTOP)
    for node in nodes:
        wait_until_ready(lab, node, check_paused)


def wipe_node(lab: Lab, node: Node) -> None:
    """Deletes what the loss of the node's machine would."""
    if node.stream:
        get_database(lab).release_node(node)
    remove_directory(Path(node.data_directory))
    remove_directory(Path(f"{node.data_directory}.rejoin"))
    remove_directory(lab.runtime_directory / node.name)


def remove_directory(path: Path) -> None:
    if path.exists():
        shutil.rmtree(path)
