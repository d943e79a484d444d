"""The directories, credentials and processes of one machine of a fleet."""

import contextlib
import hashlib
import json
import os
import resource
import subprocess
from collections.abc import Sequence
from pathlib import Path

from topology import Database, Service, Topology

STREAM_KEY_PREFIX = "/walwitness/streams/"


class Machine:
    """Sets this process's environment to that of the operator."""

    def __init__(
        self, site_directory: Path, runtime_directory: Path, work_directory: Path, address: str
    ) -> None:
        self.site_directory = site_directory
        self.work_directory = work_directory
        self.key_directory = work_directory / "keys"
        self.log_directory = work_directory / "logs"
        self.postgres_directory = (runtime_directory / "postgres-bin").resolve()
        self.topology = Topology(site_directory / "topology.json")
        self.address = address
        self.listen_address = self.topology.listen_address or address
        self.services = [s for s in self.topology.services if s.address == address]
        if not self.services:
            raise SystemExit(f"the topology has no service at --address={address}")
        self.zone = self.services[0].zone
        os.environ.update(
            self.get_environment("operator:admin"),
            PATH=f"{runtime_directory}/bin:{self.postgres_directory}:/usr/bin:/bin:/usr/sbin",
            LD_LIBRARY_PATH=f"{runtime_directory}/lib",
            HOME="/nonexistent",
            LC_ALL="C",
            no_proxy="*",
            NO_PROXY="*",
        )
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    def get_key_stem(self, identity: str) -> str:
        return f"{self.key_directory}/{identity.replace(':', '+')}"

    def get_environment(self, identity: str) -> dict[str, str]:
        stem = self.get_key_stem(identity)
        return {
            "WALWITNESS_ETCD": ",".join(self.topology.list_etcd_urls(self.zone)),
            "WALWITNESS_TLS_CA": f"{self.key_directory}/ca.crt",
            "WALWITNESS_TLS_CRL": f"{self.key_directory}/ca.crl",
            "WALWITNESS_TLS_CERTIFICATE": f"{stem}.crt",
            "WALWITNESS_TLS_KEY": f"{stem}.key",
            "PGSSLROOTCERT": f"{self.key_directory}/ca.crt",
            "PGSSLCERT": f"{stem}.crt",
            "PGSSLKEY": f"{stem}.key",
        }

    def list_services(self, role: str) -> list[Service]:
        return [service for service in self.services if service.role == role]

    def list_databases(self) -> list[Database]:
        return [entry for s in self.services for entry in self.topology.list_databases(s)]

    def get_data_directory(self, database: Database) -> Path:
        return self.work_directory / "databases" / database.name

    def start_process(
        self,
        name: str,
        command: Sequence[str],
        environment: dict[str, str] | None = None,
        user: str | None = None,
    ) -> None:
        with open(self.log_directory / f"{name}.log", "a") as log_file:
            process = subprocess.Popen(
                command,
                env=dict(os.environ) | (environment or {}),
                user=user,
                cwd="/",
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        (self.work_directory / f"{name}.pid").write_text(str(process.pid))

    def signal_process(self, name: str, signal_number: int) -> None:
        """Does nothing unless the recorded PID still belongs to a process of this fleet."""
        with contextlib.suppress(OSError):
            pid = int((self.work_directory / f"{name}.pid").read_text())
            if bytes(self.key_directory) in Path(f"/proc/{pid}/environ").read_bytes():
                os.kill(pid, signal_number)

    def make_etcdctl_command(self, zone: str) -> list[str]:
        key_path = os.environ["WALWITNESS_TLS_KEY"]
        key = subprocess.check_output(["openssl", "pkey", "-outform", "DER", "-in", key_path])
        os.environ.update(
            ETCDCTL_API="3",
            ETCDCTL_CACERT=os.environ["WALWITNESS_TLS_CA"],
            ETCDCTL_CERT=os.environ["WALWITNESS_TLS_CERTIFICATE"],
            ETCDCTL_KEY=key_path,
            ETCDCTL_USER="operator:admin",
            ETCDCTL_PASSWORD=hashlib.sha256(
                key + b"walwitness etcd password, version 1"
            ).hexdigest(),
        )
        url = self.topology.list_etcd_urls(zone)[0]
        return ["etcdctl", "--command-timeout=20s", "--dial-timeout=20s", f"--endpoints={url}"]

    def read_primary_zones(self) -> dict[int, str]:
        """By stream index."""
        command = [*self.make_etcdctl_command(self.zone), "get", "--prefix", "--print-value-only"]
        lines = subprocess.check_output([*command, STREAM_KEY_PREFIX], text=True).splitlines()
        return dict(parse_primary(line) for line in lines if line.startswith("{"))


def parse_primary(stream_record: str) -> tuple[int, str]:
    """Returns the stream's index and its primary's zone."""
    stream, zone = json.loads(stream_record)["active"]["primary"]["name"].split("-")
    return int(stream[1:]), zone
