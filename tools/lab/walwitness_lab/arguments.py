"""The command line of walwitness-lab."""

import os
import shlex
from argparse import ArgumentParser, ArgumentTypeError
from pathlib import Path

from .model import REGIONS
from .nodes import DATABASES
from .units import make_count_parser, parse_duration, parse_size

MAX_LINK_DELAY_SECONDS = 10


def parse_link_delay(text: str) -> float:
    if (seconds := parse_duration(text)) > MAX_LINK_DELAY_SECONDS:
        raise ArgumentTypeError(f"'{text}' exceeds the limit of {MAX_LINK_DELAY_SECONDS}s")
    return seconds


def parse_directory(text: str) -> str:
    if not Path(text).is_dir():
        raise ArgumentTypeError(f"'{text}' is not a directory")
    return str(Path(text).resolve())


def add_up_arguments(parser: ArgumentParser) -> None:
    add = parser.add_argument
    for flag, minimum, maximum, default_count, description in (
        ("--streams", 0, 1300, 1, "streams, each with its primary in home"),
        ("--replicas", 0, 32, 2, "replicas per stream, alternately in east and west"),
        ("--log-hosts", 1, 100, 2, "log hosts in home; east and west have up to 2"),
        ("--witnesses", 1, 2, 1, "witnesses per stream"),
        ("--failure-domains", 0, 100, 0, "failure domains per region; 0 names none"),
    ):
        add(
            flag,
            type=make_count_parser(minimum, maximum),
            default=default_count,
            metavar="N",
            help=f"{description} (default {default_count})",
        )
    add("--database", choices=DATABASES, default="kv", help="(default kv)")
    for name, metavar, description in (
        ("bin", "DIR", "directory of initdb and postgres (default: pg_config --bindir)"),
        ("module", "FILE", "walwitness.so for that version (default: the one of this build)"),
    ):
        variable = f"WALWITNESS_POSTGRES_{name.upper()}"
        text = f"{description}; also {variable}"
        add(f"--postgres-{name}", default=os.environ.get(variable), metavar=metavar, help=text)
    for scope, links, default_rtt in (("region", "between", "30ms"), ("zone", "within", "0ms")):
        for flag, parse_value, default, metavar, description in (
            ("rtt", parse_link_delay, default_rtt, "DURATION", "round trip time"),
            ("jitter", parse_link_delay, "0ms", "DURATION", "random addition to the round trip"),
            ("bandwidth", parse_size, "0", "SIZE", "bytes per second per link (0: unlimited)"),
        ):
            text = f"{description} {links} regions (default {default})"
            add(f"--{scope}-{flag}", type=parse_value, default=default, metavar=metavar, help=text)
    add("--proxy-all-links", action="store_true", help="also proxy links without conditions")
    add("--stream-cap", type=parse_size, metavar="SIZE", help="retention cap of each stream")
    add(
        "--capacity",
        type=parse_size,
        default="1GiB",
        metavar="SIZE",
        help="journal capacity of each log host (default 1GiB)",
    )
    add("--object-store", metavar="URL", help="an unused s3://BUCKET/PREFIX or file:///PATH")
    add("--object-store-endpoint", metavar="URL", help="for an S3 server other than AWS's")
    add("--no-auto-failover", action="store_true", help="leave failover to the operator")
    add("--agents", action="store_true", help="keep each PostgreSQL node running with an agent")
    add("--parallel-flush", action="store_true", help="send PostgreSQL's WAL during its flush")
    add("--tls", action="store_true", help="use mutual TLS on every link, also PostgreSQL's")
    for role in ("database", "replica", "witness"):
        text = f"keep {role} data in a temporary subdirectory of DIR, such as /dev/shm"
        add(f"--{role}-directory", type=parse_directory, metavar="DIR", help=text)
    for role in ("database", "witness", "controller", "agent"):
        text = f"flags for each {role}, as --{role}-flags='--FLAG VALUE'"
        add(f"--{role}-flags", type=shlex.split, default="", metavar="FLAGS", help=text)
    add(
        "--timeout",
        type=parse_duration,
        default="120s",
        metavar="DURATION",
        help="limit of each wait for a node, also in later subcommands (default 120s)",
    )


def build_parser() -> ArgumentParser:
    parser = ArgumentParser(prog="walwitness-lab", description="Runs a cluster on one machine.")
    parser.add_argument("--directory", type=Path, metavar="DIR", help="the lab's directory")
    subparsers = parser.add_subparsers(dest="subcommand", required=True, metavar="SUBCOMMAND")

    def add_subcommand(name: str, description: str, takes_nodes: bool = False) -> ArgumentParser:
        subparser = subparsers.add_parser(name, help=description, description=description)
        subparser.add_argument(
            "--directory", type=Path, dest="lab_directory", metavar="DIR", help="(required)"
        )
        if takes_nodes:
            subparser.add_argument("nodes", nargs="+", metavar="NODE")
        return subparser

    add_up_arguments(add_subcommand("up", "Start a lab and wait until every stream commits"))
    add_subcommand("status", "List the nodes").add_argument("--json", action="store_true")
    add_subcommand("start", "Restart dead nodes on whatever their directories hold", True)
    add_subcommand("rejoin", "Restart PostgreSQL standbys from a new base backup", True)
    add_subcommand("stop", "Stop nodes cleanly with SIGTERM", True)
    kill = add_subcommand("kill", "End nodes with SIGKILL", True)
    kill.add_argument("--wipe", action="store_true", help="also delete their data and tmpfs state")
    add_subcommand("pause", "Freeze nodes with SIGSTOP", True)
    add_subcommand("resume", "Continue paused nodes", True)
    partition = add_subcommand("partition", "Silently drop traffic between nodes or regions")
    partition.add_argument("node", metavar="NODE", help="a node or a region")
    partition.add_argument("peer", metavar="PEER", nargs="?", help="default: all other nodes")
    partition.add_argument("--one-way", action="store_true", help="drop only what NODE sends")
    add_subcommand("heal", "End all partitions")
    replica = add_subcommand("add-replica", "Start a new replica and print its name")
    replica.add_argument("stream", metavar="STREAM")
    replica.add_argument("--region", choices=REGIONS, default="east", help="(default east)")
    down = add_subcommand("down", "End every process of the lab")
    down.add_argument("--delete", action="store_true", help="also delete the data and the logs")
    return parser
