"""Starts and stops the services of one machine."""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from databases import signal_database
from machine import Machine
from object_store import get_store_environment, list_store_flags
from topology import Database, Service, format_stream_name, get_agent_port


def prepare_machine(machine: Machine) -> None:
    """Installs the certificates, and starts etcd and the resource monitor."""
    machine.log_directory.mkdir(parents=True, exist_ok=True)
    keys = machine.key_directory
    keys.mkdir(exist_ok=True)
    subprocess.run(["tar", "-xzf", machine.site_directory / "keys.tar.gz", "-C", keys], check=True)
    keys.chmod(0o755)
    for name in ("ca.crt", "ca.crl"):
        (keys / name).chmod(0o644)
    # Services that listen on their own addresses can share one machine.
    if machine.topology.listen_address or machine.services[0] == machine.topology.services[0]:
        monitor_path = Path(__file__).resolve().with_name("monitor.py")
        machine.start_process("monitor", [sys.executable, str(monitor_path)])
    for service in machine.list_services("control"):
        start_etcd(machine, service)


def start_etcd(machine: Machine, service: Service) -> None:
    members = machine.topology.list_services("control")
    stem, keys = machine.get_key_stem("etcd:cluster"), machine.key_directory
    command = ["etcd", f"--name={service.zone}", f"--data-dir={machine.work_directory}/etcd"]
    command += [
        f"--listen-client-urls=https://{machine.listen_address}:2379",
        f"--advertise-client-urls=https://{machine.address}:2379",
        f"--listen-peer-urls=https://{machine.listen_address}:2380",
        f"--initial-advertise-peer-urls=https://{machine.address}:2380",
        "--initial-cluster=" + ",".join(f"{m.zone}=https://{m.address}:2380" for m in members),
        f"--client-crl-file={keys}/ca.crl",
        f"--peer-crl-file={keys}/ca.crl",
    ]
    command += ["--pre-vote", "--heartbeat-interval=50", "--election-timeout=500"]
    command += ["--auto-compaction-retention=10s", "--bcrypt-cost=4", "--max-txn-ops=1"]
    command += ["--peer-client-cert-auth", "--peer-cert-allowed-cn=etcd:cluster"]
    for prefix in ("--", "--peer-"):
        command += [f"{prefix}trusted-ca-file={keys}/ca.crt"]
        command += [f"{prefix}cert-file={stem}.crt", f"{prefix}key-file={stem}.key"]
    machine.start_process("etcd", command)


def start_log_host(machine: Machine, service: Service, capacity: str, tmpfs: Path) -> None:
    [identity] = machine.topology.list_identities(service)
    name = identity.split(":")[1]
    command = ["walwitness", "serve", f"--name={name}", *service.list_location_flags()]
    for prefix, port in (("--", 7400), ("--postgres-", 7432)):
        command += [f"{prefix}listen={machine.listen_address}:{port}"]
        command += [f"{prefix}advertise={machine.address}:{port}"]
    command += [f"--data-directory={machine.work_directory}/journal", f"--capacity={capacity}"]
    command += [f"--runtime-directory={tmpfs / name}", *list_store_flags(machine)]
    environment = machine.get_environment(identity) | get_store_environment(machine)
    machine.start_process("log_host", command, environment)


def start_controller(machine: Machine, cpu_list: str, delay_seconds: float = 0) -> None:
    """Starts this machine's controller, on the CPUs in --cpu-list if that is not empty."""
    for service in machine.list_services("control"):
        time.sleep(delay_seconds)
        [identity] = machine.topology.list_identities(service)
        command = ["taskset", "--cpu-list", cpu_list] if cpu_list else []
        command += ["walwitness", "controller", f"--name={identity.split(':')[1]}"]
        command += service.list_location_flags()
        machine.start_process("controller", command, machine.get_environment(identity))


def get_agent_environment(machine: Machine, database: Database) -> dict[str, str]:
    return machine.get_environment(database.identity) | {
        "PGUSER": "walwitness_admin",
        "PGDATABASE": "postgres",
        "PGSSLCRL": f"{machine.key_directory}/ca.crl",
    }


def start_services(machine: Machine, capacity: str, tmpfs_directory: Path, cpu_list: str) -> None:
    """Starts the log host, the controller and the agents. The home controller leads."""
    for service in machine.list_services("log_host"):
        start_log_host(machine, service, capacity, tmpfs_directory)
    start_controller(machine, cpu_list, 1 if machine.zone == "home" else 5)
    for database in machine.list_databases():
        command = ["walwitness", "postgres", "agent", f"--name={database.name}"]
        command += [
            f"--stream={format_stream_name(database.stream_index)}",
            f"--http-listen={machine.listen_address}:{get_agent_port(database.stream_index)}",
            f"--bin-directory={machine.postgres_directory}",
            f"--data-directory={machine.get_data_directory(database)}",
        ]
        environment = get_agent_environment(machine, database)
        machine.start_process(f"agent-{database.name}", command, environment, "postgres")


def run_on_refused_nodes(machine: Machine, action: str, flags: list[str]) -> list[str]:
    """Runs 'walwitness postgres ACTION' for each node whose agent refuses to discard commits.

    Returns the outputs, and exits if a command has failed without any.
    """

    def is_refused(database: Database) -> bool:
        lines = (machine.log_directory / f"agent-{database.name}.log").read_text().splitlines()
        return any("--discard-lost-commits" in line for line in lines[-2:])

    def run_command(database: Database) -> subprocess.CompletedProcess[str]:
        stream = format_stream_name(database.stream_index)
        command = ["walwitness", "postgres", action, stream, database.name, *flags]
        command += [f"--bin-directory={machine.postgres_directory}"]
        command += [f"--data-directory={machine.get_data_directory(database)}"]
        environment = dict(os.environ) | get_agent_environment(machine, database)
        return subprocess.run(
            command, env=environment, user="postgres", cwd="/", capture_output=True, text=True
        )

    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(run_command, filter(is_refused, machine.list_databases())))
    errors = [r.stderr[-400:] for r in results if r.returncode != 0 and not r.stdout]
    if results:
        print(f"node_count={len(results)} error_count={len(errors)}")
    if errors:
        raise SystemExit(errors[0])
    return [result.stdout for result in results]


def list_dropped_transactions(machine: Machine) -> None:
    """Appends the dropped transactions of the nodes that refuse to rejoin to dropped.log."""
    if not (outputs := run_on_refused_nodes(machine, "dropped-transactions", ["--json"])):
        return
    with open(machine.log_directory / "dropped.log", "a") as file:
        file.writelines(outputs)
    listings = [json.loads(output) for output in outputs]
    counts = [len(listing["records"]) for listing in listings]
    incomplete_count = sum(not listing["is_complete"] for listing in listings)
    print(f"record_count={sum(counts)} empty_count={counts.count(0)} {incomplete_count=}")


def discard_lost_commits(machine: Machine) -> None:
    """Rejoins this machine's nodes whose agents refuse that because of dropped commits."""
    run_on_refused_nodes(machine, "rejoin", ["--no-start", "--discard-lost-commits"])


def signal_services(machine: Machine, signal_name: str, only: str) -> None:
    """Sends a signal, such as KILL or STOP, to every process of the fleet, or to --only NAME."""
    signal_number = signal.Signals[f"SIG{signal_name}"]
    for path in machine.work_directory.glob(f"{only or '*'}.pid"):
        machine.signal_process(path.stem, signal_number)
    for database in [] if only else machine.list_databases():
        # After SIGKILL, a server would leave its shared memory behind.
        is_kill = signal_number == signal.SIGKILL
        signal_database(machine, database, signal.SIGQUIT if is_kill else signal_number)


def collect_logs(machine: Machine, output_directory: Path, all_logs: bool) -> None:
    """Writes ADDRESS.tar.xz. Only --all-logs includes those of the agents and the servers."""
    output_directory.mkdir(parents=True, exist_ok=True)
    paths = [*machine.log_directory.iterdir(), *machine.work_directory.glob("databases/*.log")]
    names = [str(path.relative_to(machine.work_directory)) for path in paths]
    if not all_logs:
        names = [name for name in names if not name.startswith(("logs/agent-", "databases/"))]
    command = ["tar", "-I", "xz -1 -T0", "-cf", f"{output_directory}/{machine.address}.tar.xz"]
    command += ["--warning=no-file-changed", "-C", str(machine.work_directory), *names]
    # Status 1 means that a log has grown meanwhile.
    if subprocess.run(command).returncode > 1:
        raise SystemExit(f"cannot archive the logs of {machine.address}")
