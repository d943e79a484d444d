"""Drives a cluster through the walwitness-lab and walwitness commands."""

import contextlib
import http.client
import json
import os
import re
import shutil
import ssl
import subprocess
import time
from pathlib import Path

import redis

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = Path(
    os.environ.get("WALWITNESS_BIN", REPOSITORY_DIRECTORY / "build/release/bin")
).resolve()
TIMEOUT_SECONDS = 90
CRASH_PATTERN = re.compile(
    r"^.*(invariant `|Sanitizer|runtime error:|terminate called).*$", re.MULTILINE
)

# The nodes of stream-0 in a new lab.
STREAM = "stream-0"
HOME_NODE, EAST_NODE, WEST_NODE = "stream-0-home", "stream-0-east", "stream-0-west"
LOG_HOST, SPARE_HOST = "host-home-0", "host-home-1"
REGIONS = ("home", "east", "west")
ETCD_MEMBERS = [f"etcd-{region}" for region in REGIONS]
CONTROLLERS = [f"controller-{region}" for region in REGIONS]


class CommandError(Exception):
    pass


def run_program(program, *arguments, **options):
    """Returns the standard output. Raises CommandError with the standard error on failure."""
    result = subprocess.run(
        [PROGRAM_DIRECTORY / program, *map(str, arguments)],
        capture_output=True,
        text=True,
        **options,
    )
    if result.returncode != 0:
        assert result.returncode > 0 and result.stderr, f"{program} {arguments}: {result}"
        raise CommandError(result.stderr)
    return result.stdout


def wait_until(get_value, description):
    """Returns the first true result of `get_value`. Retries after client and command errors."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            if value := get_value():
                return value
        except (redis.RedisError, CommandError) as error:
            value = error
        assert time.monotonic() < deadline, f"timeout until {description}; last result: {value!r}"
        time.sleep(0.05)


class Lab:
    def __init__(self, directory):
        self.directory = directory
        self.program_directory = PROGRAM_DIRECTORY
        self.nodes = {}
        self.etcd_url = None
        self.tls_files = {}
        self.expected_dead_nodes = set()

    def run_lab(self, subcommand, *arguments):
        print(f"{time.strftime('%T')} walwitness-lab {subcommand}", *arguments)
        program = self.program_directory / "walwitness-lab"
        return run_program(program, subcommand, "--directory", self.directory, *arguments)

    def run_walwitness(self, *arguments):
        if arguments[0] != "status":
            print(f"{time.strftime('%T')} walwitness", *arguments)
        environment = os.environ | {"WALWITNESS_ETCD": self.etcd_url}
        for name, path in self.tls_files.items():
            environment[f"WALWITNESS_TLS_{name.upper()}"] = path
        return run_program(self.program_directory / "walwitness", *arguments, env=environment)

    def retry_walwitness(self, *arguments):
        """Repeats a command that is refused until a restarted or healed node is ready."""
        wait_until(lambda: [self.run_walwitness(*arguments)], f"{arguments} succeeds")

    def race_walwitness(self, *arguments):
        """Runs a command that a controller's own reconfiguration may supersede."""
        try:
            self.run_walwitness(*arguments)
        except CommandError as error:
            print(error)

    def start_cluster(self, *flags):
        print(f"logs: {self.directory}/logs")
        self.run_lab("up", *flags)
        self.refresh_nodes()

    def stop_cluster(self):
        """Deletes everything but the logs, and returns a description of each crash."""
        if not self.nodes:
            return []
        crashes = [
            f"{name} exited: {self.read_log(name)[-1000:]}"
            for name, node in self.refresh_nodes().items()
            if node["state"] == "dead" and name not in self.expected_dead_nodes
        ]
        for name in [*(self.nodes.keys() - ETCD_MEMBERS), "proxy"]:
            crashes += [f"{name}: {hit[0]}" for hit in CRASH_PATTERN.finditer(self.read_log(name))]
        self.run_lab("down")
        for name in ("data", "copies"):
            shutil.rmtree(self.directory / name, ignore_errors=True)
        return crashes

    def refresh_nodes(self):
        arguments = ("status", "--directory", self.directory, "--json")
        status = json.loads(run_program(self.program_directory / "walwitness-lab", *arguments))
        self.etcd_url = status["etcd"]
        self.tls_files = status["tls"] or {}
        self.nodes = {node["name"]: node for node in status["nodes"]}
        return self.nodes

    def kill_nodes(self, *names, wipe=False):
        self.expected_dead_nodes.update(names)
        self.run_lab("kill", *names, *(["--wipe"] if wipe else []))

    def stop_nodes(self, *names):
        self.expected_dead_nodes.update(names)
        self.run_lab("stop", *names)

    def start_nodes(self, *names):
        self.run_lab("start", *names)
        self.expected_dead_nodes.difference_update(names)

    def recover_nodes(self, *names):
        """Starts the nodes, and waits for their recovery, during which an override ignores them."""

        def count_starts(name):
            return len(re.findall("is listening on|listens on", self.read_log(name)))

        start_counts = {name: count_starts(name) for name in names}
        self.start_nodes(*names)
        wait_until(
            lambda: all(count_starts(name) > count for name, count in start_counts.items()),
            f"{names} have recovered",
        )

    @contextlib.contextmanager
    def pause_nodes(self, *names):
        self.run_lab("pause", *names)
        yield
        self.run_lab("resume", *names)

    def find_spare_host(self, primary, log_host):
        """Returns a log host in the region of `primary`, other than `log_host`."""
        region = self.nodes[primary]["region"]
        return min({f"host-{region}-0", f"host-{region}-1"} - {log_host})

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def count_resyncs(self, name):
        return self.read_log(name).count("received a snapshot")

    def clear_tmpfs_state(self, name):
        """Deletes what a reboot would."""
        shutil.rmtree(self.nodes[name]["runtime_directory"], ignore_errors=True)

    def get_data_directory(self, name):
        return Path(self.nodes[name]["data_directory"])

    def copy_data_directory(self, name):
        """Takes a crash-consistent copy, as a disk snapshot would."""
        with self.pause_nodes(name):
            shutil.copytree(self.get_data_directory(name), self.directory / "copies" / name)

    def restore_data_directory(self, name):
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)
        shutil.copytree(self.directory / "copies" / name, self.get_data_directory(name))

    def revert_to_copy(self, name, wipe):
        """Kills the node, and replaces its data directory with the copy, which is then deleted."""
        self.kill_nodes(name, wipe=wipe)
        self.restore_data_directory(name)
        shutil.rmtree(self.directory / "copies" / name)

    def get_port(self, name, field="address"):
        return int(self.nodes[name][field].rpartition(":")[2])

    def create_client(self, name, readonly=False, timeout_seconds=TIMEOUT_SECONDS):
        def initialize_connection(connection):
            connection.on_connect()
            if readonly:
                connection.send_command("READONLY")
                connection.read_response()

        return redis.Redis(
            host="127.0.0.1",
            port=self.get_port(name),
            socket_timeout=timeout_seconds,
            redis_connect_func=initialize_connection,
            ssl=bool(self.tls_files),
            ssl_ca_certs=self.tls_files.get("ca"),
            ssl_certfile=self.tls_files.get("certificate"),
            ssl_keyfile=self.tls_files.get("key"),
        )

    def issue_certificate(self, identity, *flags):
        """Creates or renews a certificate of the lab's CA, and returns a value for tls_files."""
        directory = self.directory / "certificates"
        hosts = ("--host=127.0.0.1", "--host=127.0.0.2")
        arguments = ("certificates", "create", identity, f"--directory={directory}", *hosts, *flags)
        run_program("walwitness", *arguments)
        stem = directory / identity.replace(":", "+")
        return {"ca": f"{directory}/ca.crt", "certificate": f"{stem}.crt", "key": f"{stem}.key"}

    def fetch_page(self, name, path):
        """Returns the HTTP status and body from the node's monitoring listener."""
        address = self.nodes[name]["metrics_address"]
        connection = http.client.HTTPConnection(address)
        if self.tls_files:
            connection = http.client.HTTPSConnection(address, context=self.create_tls_context())
        connection.request("GET", path)
        with connection.getresponse() as response:
            return response.status, response.read().decode()

    def read_metrics(self, name):
        """Returns the value of each series, by its name and labels as the page spells them."""
        status, page = self.fetch_page(name, "/metrics")
        assert status == 200, page
        samples = (line.rpartition(" ") for line in page.splitlines() if not line.startswith("#"))
        return {series: float(value) for series, _, value in samples}

    def create_tls_context(self):
        context = ssl.create_default_context(cafile=self.tls_files["ca"])
        if "key" in self.tls_files:
            context.load_cert_chain(self.tls_files["certificate"], self.tls_files["key"])
        return context

    def get_info(self, name):
        return self.create_client(name).info("replication")

    def get_stream(self, stream=STREAM):
        def read_stream():
            streams = json.loads(self.run_walwitness("status", "--json"))["streams"]
            return next((entry for entry in streams if entry["name"] == stream), None)

        return wait_until(read_stream, f"status lists {stream}")

    def wait_for_stream(self, description, is_expected, stream=STREAM):
        entries = []

        def check_stream():
            entries[:] = [self.get_stream(stream)]
            if not is_expected(entries[0]):
                raise CommandError(entries[0])
            return entries[0]

        return wait_until(check_stream, description)

    def destroy_owning_witness(self) -> None:
        owner = self.get_stream()["log_host"]
        self.kill_nodes(owner, wipe=True)
        self.wait_for_stream("the mirror is the owner", lambda entry: entry["log_host"] != owner)

    def wait_for_witnesses(self, count, excluded_hosts=(), stream=STREAM):
        """Waits for `count` counted witnesses, each with what is committed at the call."""
        commit_lsn = self.get_stream(stream)["commit_lsn"]

        def is_expected(entry):
            return len(entry["witnesses"]) == count and all(
                witness["state"] == "counted"
                and witness["name"] not in excluded_hosts
                and witness["flush_lsn"] >= commit_lsn
                for witness in entry["witnesses"]
            )

        return self.wait_for_stream(f"{count} witnesses are counted", is_expected, stream)

    def wait_until_unthrottled(self, *hosts, stream=STREAM):
        """A mirror acknowledges commits only once it has copied an active slot from the owner."""
        series = f'walwitness_stream_throttled{{stream="{stream}"}}'
        wait_until(
            lambda: all(self.read_metrics(host).get(series) == 0 for host in hosts),
            f"{hosts} acknowledge commits",
        )

    def wait_for_replica_state(self, name, state):
        self.wait_for_stream(
            f"{name} is {state}",
            lambda entry: get_replica_states(entry).get(name) == state,
            self.nodes[name]["stream"],
        )

    def wait_for_replicas(self, stream=STREAM):
        """Waits until all replicas are active and have applied what is committed at the call."""
        entry = self.wait_for_stream(
            "all replicas are active",
            lambda entry: set(get_replica_states(entry).values()) == {"active"},
            stream,
        )
        for name in get_replica_states(entry):
            self.wait_for_position(name, entry["term"], entry["commit_lsn"])

    def wait_for_position(self, name, term, lsn):
        def has_applied():
            info = self.get_info(name)
            if info["loading"] or info["term"] < term or info["applied_lsn"] < lsn:
                raise CommandError(info)
            return True

        wait_until(has_applied, f"{name} has applied term={term} lsn={lsn}")

    def set_on_primary(self, key, value, stream=STREAM):
        def set_key():
            return self.create_client(self.get_stream(stream)["primary"]).set(key, value)

        wait_until(set_key, f"the primary of {stream} commits")


def list_witnesses(entry):
    return [witness["name"] for witness in entry["witnesses"]]


def get_replica_states(entry):
    return {replica["name"]: replica["state"] for replica in entry["replicas"]}
