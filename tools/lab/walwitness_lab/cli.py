"""Dispatches the subcommands."""

import dataclasses
import json
import resource
import signal
import sys
from argparse import Namespace
from pathlib import Path

from . import cluster, nodes, partitions
from .arguments import build_parser
from .model import Lab, LabError, Options, load_lab
from .processes import signal_nodes
from .status import format_status, get_status


def run_up(directory: Path, arguments: Namespace) -> None:
    names = [field.name for field in dataclasses.fields(Options)]
    options = Options(**{name: getattr(arguments, name) for name in names})
    directory.mkdir(parents=True, exist_ok=True)
    with cluster.lock_directory(directory):
        print(format_status(get_status(cluster.create_lab(directory, options))))


def change_nodes(lab: Lab, arguments: Namespace) -> None:
    names = list(dict.fromkeys(arguments.nodes))
    selected_nodes = [lab.get_node(name) for name in names]
    match arguments.subcommand:
        case "start":
            nodes.restart_nodes(lab, selected_nodes)
        case "rejoin":
            nodes.rejoin_nodes(lab, selected_nodes)
        case "stop":
            nodes.stop_nodes(lab, selected_nodes)
        case "pause":
            nodes.pause_nodes(lab, selected_nodes)
        case "resume":
            signal_nodes(lab, names, signal.SIGCONT)
        case "kill":
            nodes.crash_nodes(lab, selected_nodes, arguments.wipe)


def change_lab(lab: Lab, arguments: Namespace) -> None:
    match arguments.subcommand:
        case "partition":
            partitions.partition_nodes(lab, arguments.node, arguments.peer, arguments.one_way)
        case "heal":
            partitions.heal_partitions(lab)
        case "add-replica":
            print(cluster.add_replica(lab, arguments.stream, arguments.region).name)
        case "down":
            cluster.destroy_lab(lab)
            if arguments.delete:
                cluster.delete_lab_files(lab)
        case _:
            change_nodes(lab, arguments)


def run_subcommand(directory: Path, arguments: Namespace) -> None:
    if arguments.subcommand == "up":
        run_up(directory, arguments)
    elif arguments.subcommand == "status":
        status = get_status(load_lab(directory))
        print(json.dumps(status, indent=2) if arguments.json else format_status(status))
    else:
        with cluster.lock_directory(directory):
            change_lab(load_lab(directory), arguments)


def main() -> int:
    parser = build_parser()
    arguments = parser.parse_args()
    if (directory := arguments.lab_directory or arguments.directory) is None:
        parser.error("--directory is required")
    # The proxy and the witnesses of a large lab inherit this limit.
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run_subcommand(directory.resolve(), arguments)
    except (LabError, OSError) as error:
        print(f"walwitness-lab: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        print("walwitness-lab: interrupted", file=sys.stderr)
        return 130
    return 0
