"""The output of the status subcommand."""

import shlex
from typing import Any

from .model import PROXY_NAME, Lab, Node
from .processes import find_process
from .tls import get_tls_files

TABLE_COLUMNS = ("name", "kind", "region", "state", "pid", "address")


def describe_node(lab: Lab, node: Node) -> dict[str, Any]:
    process = find_process(lab, node.name)
    agent = find_process(lab, node.agent_name)
    return {
        "name": node.name,
        "kind": node.kind,
        "stream": node.stream,
        "region": node.region,
        "failure_domain": node.failure_domain,
        "pid": process.pid if process else None,
        "state": process.get_state() if process else "dead",
        "address": node.client_address,
        "peer_address": node.peer_address,
        "metrics_address": node.metrics_address,
        "http_address": node.http_address,
        "agent_pid": agent.pid if agent else None,
        "data_directory": node.data_directory,
        "runtime_directory": str(lab.runtime_directory / node.name),
        "log_file": str(lab.get_log_path(node.name)),
    }


def get_status(lab: Lab) -> dict[str, Any]:
    proxy = find_process(lab, PROXY_NAME)
    return {
        "etcd": lab.etcd_url,
        "tls": get_tls_files(lab) or None,
        "proxy_pid": proxy.pid if proxy else None,
        "nodes": [describe_node(lab, node) for node in lab.nodes],
    }


def format_status(status: dict[str, Any]) -> str:
    rows = [[column.upper() for column in TABLE_COLUMNS]]
    rows += [[str(node[column] or "-") for column in TABLE_COLUMNS] for node in status["nodes"]]
    widths = [max(map(len, column)) for column in zip(*rows)]
    lines = ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
    lines += ["", f"export WALWITNESS_ETCD={status['etcd']}"]
    for name, path in (status["tls"] or {}).items():
        lines.append(f"export WALWITNESS_TLS_{name.upper()}={shlex.quote(path)}")
    return "\n".join(lines)
