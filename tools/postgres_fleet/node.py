#!/usr/bin/env python3
"""Performs one action for the services that a fleet's topology assigns to --address."""

import argparse
import os
from collections.abc import Callable
from pathlib import Path

import backlog
import clients
import databases
import object_store
import operations
import services
from machine import Machine

# The function of each action, and the defaults of its options. A type marks a required option.
ACTIONS: dict[str, tuple[Callable[..., None], dict[str, object]]] = {
    "prepare": (services.prepare_machine, {}),
    "create": (databases.create_databases, {"buffer_megabytes": 16}),
    "grant": (operations.grant_access, {}),
    "start": (
        services.start_services,
        {"capacity": "12GiB", "tmpfs_directory": Path, "cpu_list": ""},
    ),
    "start-controller": (services.start_controller, {"cpu_list": ""}),
    "signal": (services.signal_services, {"signal_name": str, "only": ""}),
    "attach": (operations.attach_streams, {"label": str, "concurrency": 64, "witnesses": 1}),
    "promote": (operations.promote_streams, {"label": str, "concurrency": 64, "to_zone": str}),
    "set-witnesses": (
        operations.set_witness_counts,
        {"label": str, "concurrency": 32, "witnesses": int},
    ),
    "evacuate": (operations.evacuate_streams, {"label": str, "flags": str}),
    "list-dropped-transactions": (services.list_dropped_transactions, {}),
    "discard-lost-commits": (services.discard_lost_commits, {}),
    "wait": (operations.wait_until_healthy, {"timeout_seconds": 60.0}),
    "record-status": (operations.record_status, {"seconds": 60.0}),
    "load": (clients.run_load, {"label": str, "rate": 4000.0, "seconds": 30.0}),
    "stop-load": (clients.stop_load, {"label": str}),
    "verify": (clients.verify_commits, {"plant_loss": False}),
    "start-store": (object_store.start_store, {"program": Path, "drive_directory": Path}),
    "create-bucket": (object_store.create_bucket, {}),
    "enable-segment-checksums": (backlog.enable_segment_checksums, {}),
    "load-wal-sample": (backlog.load_wal_sample, {"wal": Path}),
    "write-wal": (backlog.write_wal, {"label": str, "megabytes_per_second": float, "seconds": int}),
    "record-backlog": (backlog.record_backlog, {"seconds": float}),
    "collect": (services.collect_logs, {"output_directory": Path, "all_logs": False}),
}


def execute_program(_: Machine, command: list[str]) -> None:
    """Runs a program with the operator's environment."""
    os.execvp(command[0], command)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    directory_names = ("site_directory", "runtime_directory", "work_directory")
    for name in directory_names:
        parser.add_argument("--" + name.replace("_", "-"), type=Path, required=True)
    parser.add_argument("--address", required=True)
    subparsers = parser.add_subparsers(required=True)
    for name, (function, defaults) in ACTIONS.items():
        action = subparsers.add_parser(name, help=function.__doc__)
        action.set_defaults(function=function)
        for key, default in defaults.items():
            flag = "--" + key.replace("_", "-")
            if default is False:
                action.add_argument(flag, action="store_true")
            elif isinstance(default, type):
                action.add_argument(flag, type=default, required=True)
            else:
                action.add_argument(flag, type=type(default), default=default)
    action = subparsers.add_parser("execute", help=execute_program.__doc__)
    action.set_defaults(function=execute_program)
    action.add_argument("command", nargs="+")
    options = vars(parser.parse_args())
    directories = {name: options.pop(name).absolute() for name in directory_names}
    machine = Machine(address=options.pop("address"), **directories)
    options.pop("function")(machine, **options)


if __name__ == "__main__":
    main()
