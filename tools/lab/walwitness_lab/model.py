"""A lab's options and nodes, and the files that hold them."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path

STATE_VERSION = 1
STATE_FILE_NAME = "lab.json"
REGIONS = ("home", "east", "west")
NODE_HOST = "127.0.0.1"
PROXY_HOST = "127.0.0.2"
PROXY_NAME = "proxy"
LIBRARY_DIRECTORY = Path(__file__).resolve().parents[1]
PROGRAM_DIRECTORY = LIBRARY_DIRECTORY.parents[1] / "bin"


class LabError(Exception):
    """A failure that is reported to the user without a traceback."""


@dataclass
class Options:
    """The flags of `up`. Durations are in seconds, sizes in bytes."""

    streams: int
    replicas: int
    log_hosts: int
    database: str
    region_rtt: float
    zone_rtt: float
    region_jitter: float
    zone_jitter: float
    region_bandwidth: int
    zone_bandwidth: int
    proxy_all_links: bool
    stream_cap: int | None
    capacity: int
    no_auto_failover: bool
    tls: bool
    database_directory: str | None
    replica_directory: str | None
    witness_directory: str | None
    witness_flags: list[str]
    database_flags: list[str]
    controller_flags: list[str]
    timeout: float
    postgres_bin: str | None = None
    postgres_module: str | None = None
    agents: bool = False
    agent_flags: list[str] = field(default_factory=list)
    witnesses: int = 1
    object_store: str | None = None
    object_store_endpoint: str | None = None
    parallel_flush: bool = False
    failure_domains: int = 0


@dataclass
class Node:
    name: str
    kind: str
    region: str
    index: int
    """Identifies the node in the link table. Starts at 1."""
    data_directory: str
    stream: str | None = None
    client_port: int | None = None
    peer_port: int | None = None
    """Equal to client_port if one listener serves both clients and other nodes."""
    metrics_port: int | None = None
    http_port: int | None = None
    """Set if the node has an agent."""
    failure_domain: str | None = None

    @property
    def location(self) -> str:
        """ZONE or ZONE/DOMAIN."""
        return "/".join(filter(None, (self.region, self.failure_domain)))

    @property
    def agent_name(self) -> str:
        return f"{self.name}-agent"

    @property
    def http_address(self) -> str | None:
        return f"{NODE_HOST}:{self.http_port}" if self.http_port else None

    @property
    def client_address(self) -> str | None:
        return f"{NODE_HOST}:{self.client_port}" if self.client_port else None

    @property
    def peer_address(self) -> str | None:
        return f"{NODE_HOST}:{self.peer_port}" if self.peer_port else None

    @property
    def metrics_address(self) -> str | None:
        return f"{NODE_HOST}:{self.metrics_port}" if self.metrics_port else None


@dataclass
class Lab:
    directory: Path
    identifier: str
    """Random. Names the directories that the lab creates outside `directory`."""
    options: Options
    gateway_port: int = 0
    is_access_granted: bool = False
    """True once etcd requires authentication."""
    free_ports: list[int] = field(default_factory=list)
    """Reserved for this lab, and not yet assigned to a node."""
    nodes: list[Node] = field(default_factory=list)

    @property
    def runtime_directory(self) -> Path:
        return self.get_external_directory("/dev/shm") / "runtime"

    @property
    def link_table_path(self) -> Path:
        return self.runtime_directory / "link-table"

    @property
    def certificate_directory(self) -> Path:
        return self.directory / "certificates"

    @property
    def postgres_users_path(self) -> Path:
        return self.certificate_directory / "postgres-users"

    @property
    def url_scheme(self) -> str:
        return "https" if self.options.tls else "http"

    @property
    def etcd_url(self) -> str:
        return f"{self.url_scheme}://{PROXY_HOST}:{self.gateway_port}"

    def get_external_directory(self, parent: str) -> Path:
        return Path(parent) / f"walwitness-lab-{self.identifier}"

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def get_pid_path(self, name: str) -> Path:
        return self.directory / "pids" / name

    def get_node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise LabError(f"the lab in {self.directory} has no node '{name}'; 'status' lists them")

    def select_nodes(self, kind: str, region: str | None = None) -> list[Node]:
        return [node for node in self.nodes if node.kind == kind and region in (None, node.region)]

    def save_state(self) -> None:
        state = dataclasses.asdict(self) | {"version": STATE_VERSION}
        del state["directory"]
        write_atomically(self.directory / STATE_FILE_NAME, json.dumps(state, indent=1))


def load_lab(directory: Path) -> Lab:
    path = directory / STATE_FILE_NAME
    try:
        state = json.loads(path.read_text())
        if (version := state.pop("version")) != STATE_VERSION:
            raise LabError(f"{path} has version {version}; expected {STATE_VERSION}")
        state["options"] = Options(**state["options"])
        state["nodes"] = [Node(**node) for node in state["nodes"]]
        return Lab(directory=directory, **state)
    except FileNotFoundError:
        raise LabError(f"{directory} holds no lab; create one with 'up'") from None
    except (ValueError, KeyError, TypeError, AttributeError) as error:
        raise LabError(f"{path} is not a lab's state file: {error!r}") from None


def write_atomically(path: Path, text: str) -> None:
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.write_text(text)
    temporary_path.replace(path)
