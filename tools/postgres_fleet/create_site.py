#!/usr/bin/env python3
"""Writes a fleet's topology, certificates and PostgreSQL template into --site-directory."""

import argparse
import dataclasses
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from topology import ROLES, STORE_IDENTITY, ZONES, Service, Topology

TEMPLATE_STATEMENTS = """CREATE ROLE walwitness LOGIN REPLICATION
CREATE ROLE walwitness_admin LOGIN SUPERUSER
CREATE ROLE application LOGIN
CREATE TABLE public.ledger (id bigint PRIMARY KEY, payload text)
ALTER TABLE public.ledger OWNER TO application
UPDATE pg_database SET datistemplate = false WHERE datname = 'template0'
DROP DATABASE template0
"""


def create_template(runtime_directory: Path, output_path: Path, segment_megabytes: int) -> None:
    programs = (runtime_directory / "postgres-bin").resolve()
    with tempfile.TemporaryDirectory() as parent:
        shutil.chown(parent, "postgres")
        directory = f"{parent}/data"
        initdb = [f"{programs}/initdb", "-D", directory, "--no-sync", "--locale=C", "-E", "UTF8"]
        initdb += ["-A", "trust", "--data-checksums", f"--wal-segsize={segment_megabytes}"]
        backend = [f"{programs}/postgres", "--single", "-F", "-c", "exit_on_error=on"]
        for command in (initdb, [*backend, "-D", directory, "postgres"]):
            subprocess.run(
                command,
                input=TEMPLATE_STATEMENTS.encode(),
                stdout=subprocess.DEVNULL,
                user="postgres",
                cwd="/",
                check=True,
            )
        subprocess.run(["tar", "-czf", output_path, "-C", directory, "."], check=True)


def create_certificates(topology: Topology, runtime_directory: Path, output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:

        def create_identities(hosts: list[str], arguments: list[str]) -> None:
            command = [f"{runtime_directory}/bin/walwitness", "certificates", "create"]
            command += [f"--directory={directory}", *(f"--host={host}" for host in hosts)]
            subprocess.run([*command, *arguments], stdout=subprocess.DEVNULL, check=True)

        create_identities([], ["operator:admin"])
        etcd_hosts = [service.address for service in topology.list_services("control")]
        create_identities([*etcd_hosts, "127.0.0.1"], ["etcd:cluster"])
        if store_hosts := [service.address for service in topology.list_services("store")]:
            create_identities(store_hosts, [STORE_IDENTITY])
        for service in topology.services:
            flags = ["--postgres-node"] if service.role == "database" else []
            if identities := topology.list_identities(service):
                create_identities([service.address], [*flags, *identities])
        subprocess.run(["tar", "-czf", output_path, "-C", directory, "."], check=True)


def parse_group(text: str) -> list[Service]:
    kind, _, addresses = text.partition("=")
    role, _, zone = kind.partition("@")
    if role not in ROLES or zone not in ZONES or not all(addresses.split(",")):
        raise argparse.ArgumentTypeError(f"'{text}' is not ROLE@ZONE=ADDRESS[,ADDRESS...]")
    return [Service(role, zone, *entry) for entry in enumerate(addresses.split(","))]


def assign_failure_domain(service: Service, domain_count: int) -> Service:
    if service.zone != "home":
        return service
    return dataclasses.replace(service, failure_domain=f"domain-{service.rank % domain_count}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runtime-directory", type=Path, required=True)
    parser.add_argument("--site-directory", type=Path, required=True)
    parser.add_argument("--stream-count", type=int, required=True)
    parser.add_argument("--segment-megabytes", type=int, default=16)
    parser.add_argument(
        "--failure-domains", type=int, default=0, help="spreads each role of home over this many"
    )
    parser.add_argument("--listen-address", help="default: each machine's own address")
    parser.add_argument(
        "groups",
        nargs="+",
        type=parse_group,
        metavar="ROLE@ZONE=ADDRESS[,ADDRESS...]",
        help=f"ROLE is one of {ROLES}, and ZONE one of {ZONES}",
    )
    arguments = parser.parse_args()
    if not 0 < arguments.stream_count <= Topology.MAX_STREAM_COUNT:
        parser.error(f"--stream-count must be between 1 and {Topology.MAX_STREAM_COUNT}")
    services = [service for group in arguments.groups for service in group]
    if arguments.failure_domains > 0:
        services = [assign_failure_domain(s, arguments.failure_domains) for s in services]
    if {service.zone for service in services if service.role == "database"} != set(ZONES):
        parser.error(f"each of {ZONES} needs a database machine")
    os.environ["LD_LIBRARY_PATH"] = str(arguments.runtime_directory / "lib")
    site_directory: Path = arguments.site_directory
    site_directory.mkdir(parents=True, exist_ok=True)
    content = {
        "stream_count": arguments.stream_count,
        "listen_address": arguments.listen_address,
        "services": [dataclasses.asdict(service) for service in services],
    }
    (site_directory / "topology.json").write_text(json.dumps(content))
    create_template(
        arguments.runtime_directory, site_directory / "template.tar.gz", arguments.segment_megabytes
    )
    topology = Topology(site_directory / "topology.json")
    create_certificates(topology, arguments.runtime_directory, site_directory / "keys.tar.gz")


if __name__ == "__main__":
    main()
