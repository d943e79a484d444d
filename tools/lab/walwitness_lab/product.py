"""Command lines of the product's servers, and its operator commands."""

import subprocess
from collections.abc import Mapping, Sequence

from .etcd import get_client_urls
from .model import NODE_HOST, PROGRAM_DIRECTORY, PROXY_HOST, Lab, LabError, Node
from .processes import Command, get_base_environment
from .tls import get_identity, get_libpq_environment, get_tls_files

MIB = 1 << 20
WALWITNESS = str(PROGRAM_DIRECTORY / "walwitness")


def build_server_flags(
    lab: Lab, node: Node, defaults: Mapping[str, object], overrides: Sequence[str]
) -> list[str]:
    """Returns the flags that all servers share and `defaults`, unless `overrides` sets them."""
    etcd_urls = get_client_urls(lab, node.region)
    flags: dict[str, object] = {"name": node.name, "zone": node.region, "etcd": etcd_urls}
    if node.failure_domain:
        flags["failure-domain"] = node.failure_domain
    overridden_flags = {argument.partition("=")[0] for argument in overrides}
    for name, path in get_tls_files(lab, get_identity(node)).items():
        flags[f"tls-{name}"] = path
    if lab.options.tls:
        flags["tls-crl"] = lab.certificate_directory / "ca.crl"
    return [
        f"--{name}={value}"
        for name, value in {**flags, **defaults}.items()
        if f"--{name}" not in overridden_flags
    ] + [argument.replace("{node}", node.name) for argument in overrides]


def get_server_environment(lab: Lab, node: Node) -> dict[str, str]:
    return get_libpq_environment(get_tls_files(lab, get_identity(node)))


def get_object_store_flags(lab: Lab) -> dict[str, str]:
    options = lab.options
    flags = {"object-store": options.object_store}
    flags["object-store-endpoint"] = options.object_store_endpoint
    return {name: value for name, value in flags.items() if value is not None}


def check_object_store(lab: Lab) -> None:
    """A log host starts also if its store fails, so the lab would look healthy."""
    if flags := get_object_store_flags(lab):
        arguments = [f"--{name}={value}" for name, value in flags.items()]
        run_walwitness(["object-store", "check"], ["--require-unused", *arguments])


def build_witness_command(lab: Lab, node: Node) -> Command:
    defaults = {
        "listen": node.peer_address,
        "metrics-listen": node.metrics_address,
        "data-directory": node.data_directory,
        "runtime-directory": lab.runtime_directory / node.name,
        "capacity": lab.options.capacity,
        "spare-size": min(lab.options.capacity // 4, 32 * MIB),
        "max-streams": max(lab.options.streams, 40),
    }
    defaults.update(get_object_store_flags(lab))
    if lab.options.database == "postgres":
        defaults["postgres-listen"] = node.client_address
        if lab.options.tls:
            defaults["postgres-users"] = lab.postgres_users_path
    flags = build_server_flags(lab, node, defaults, lab.options.witness_flags)
    return Command([WALWITNESS, "serve", *flags], get_server_environment(lab, node))


def build_controller_command(lab: Lab, node: Node) -> Command:
    defaults = {"metrics-listen": node.metrics_address}
    flags = build_server_flags(lab, node, defaults, lab.options.controller_flags)
    if lab.options.no_auto_failover:
        flags.append("--no-auto-failover")
    for member in lab.select_nodes("etcd"):
        if member.failure_domain:
            flags.append(f"--etcd-failure-domain={member.client_address}={member.location}")
    return Command([WALWITNESS, "controller", *flags], get_server_environment(lab, node))


def create_certificates(lab: Lab, identities: Sequence[str]) -> None:
    if lab.options.tls:
        flags = [f"--directory={lab.certificate_directory}"]
        flags += [f"--host={host}" for host in (NODE_HOST, PROXY_HOST, "localhost")]
        run_walwitness(["certificates", "create"], [*identities, *flags])


def grant_access(lab: Lab, nodes: Sequence[Node]) -> None:
    if lab.options.tls:
        flags = [f"--directory={lab.certificate_directory}", *map(get_identity, nodes)]
        run_operator_command(lab, "access", "grant", *flags)
        lab.is_access_granted = True
        lab.save_state()


def run_operator_command(lab: Lab, *arguments: str) -> str:
    flags = [f"--tls-{name}={path}" for name, path in get_tls_files(lab).items()]
    return run_walwitness(arguments, [f"--etcd={get_client_urls(lab, 'home')}", *flags])


def run_walwitness(arguments: Sequence[str], unreported_arguments: Sequence[str]) -> str:
    """Returns the standard output."""
    result = subprocess.run(
        [WALWITNESS, *arguments, *unreported_arguments],
        env=get_base_environment(),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    if result.returncode != 0:
        raise LabError(f"'walwitness {' '.join(arguments)}' failed: {result.stderr.strip()}")
    return result.stdout


def get_placement_flags(lab: Lab, replicas: Sequence[Node], host: Node) -> list[str]:
    # With failure domains, the product's own placement keeps the host apart from the primary.
    flags = [] if lab.options.failure_domains else [f"--log-host={host.name}"]
    if lab.options.witnesses > 1:
        flags.append(f"--witnesses={lab.options.witnesses}")
    if lab.options.parallel_flush:
        flags.append("--parallel-flush")
    if lab.options.stream_cap is not None:
        flags.append(f"--cap={lab.options.stream_cap}")
    if not replicas:
        flags.append("--no-require-replica")
    return flags
