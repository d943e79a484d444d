"""Maps the streams and services of a fleet to addresses and ports."""

import json
from dataclasses import dataclass
from pathlib import Path

ZONES = ("home", "east", "west")
ROLES = ("control", "log_host", "database", "client", "operator", "store")
STORE_IDENTITY = "witness:object-store"


@dataclass(frozen=True)
class Service:
    role: str
    zone: str
    rank: int
    """Its index among the services of its role and zone."""
    address: str
    failure_domain: str = ""

    def list_location_flags(self) -> list[str]:
        domain_flags = [f"--failure-domain={self.failure_domain}"] if self.failure_domain else []
        return [f"--zone={self.zone}", *domain_flags]


@dataclass(frozen=True)
class Database:
    stream_index: int
    zone: str

    @property
    def name(self) -> str:
        return f"{format_stream_name(self.stream_index)}-{self.zone}"

    @property
    def identity(self) -> str:
        return f"database:{format_stream_name(self.stream_index)}:{self.name}"


def format_stream_name(stream_index: int) -> str:
    return f"s{stream_index:03d}"


def get_database_port(stream_index: int) -> int:
    return 8000 + stream_index


def get_agent_port(stream_index: int) -> int:
    return 12000 + stream_index


class Topology:
    MAX_STREAM_COUNT = 4000

    def __init__(self, path: Path) -> None:
        content = json.loads(path.read_text())
        self.stream_count: int = content["stream_count"]
        self.listen_address: str | None = content["listen_address"]
        self.services = [Service(**fields) for fields in content["services"]]

    def list_services(self, role: str, zone: str | None = None) -> list[Service]:
        return [s for s in self.services if s.role == role and zone in (None, s.zone)]

    def get_database_address(self, stream_index: int, zone: str) -> str:
        return self.get_database_service(stream_index, zone).address

    def get_database_service(self, stream_index: int, zone: str) -> Service:
        """Spreads the standbys of one home machine over all machines of each other zone."""
        machines = self.list_services("database", zone)
        divisor = 1 if zone == "home" else len(self.list_services("database", "home"))
        return machines[stream_index // divisor % len(machines)]

    def list_databases(self, service: Service) -> list[Database]:
        return [
            Database(index, service.zone)
            for index in range(self.stream_count if service.role == "database" else 0)
            if self.get_database_address(index, service.zone) == service.address
        ]

    def list_identities(self, service: Service) -> list[str]:
        if service.role == "control":
            return [f"controller:controller-{service.zone}"]
        if service.role == "log_host":
            return [f"witness:host-{service.zone}-{service.rank}"]
        return [database.identity for database in self.list_databases(service)]

    def list_etcd_urls(self, nearest_zone: str) -> list[str]:
        services = sorted(self.list_services("control"), key=lambda s: s.zone != nearest_zone)
        return [f"https://{service.address}:2379" for service in services]
