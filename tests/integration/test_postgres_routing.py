"""The documented ways for a client to find the primary, through a failure that closes nothing."""

import contextlib
import ctypes
import os
import re
import select
import signal
import socket
import struct
import subprocess
from concurrent import futures

import psycopg
import pytest

from lab import HOME_NODE, REPOSITORY_DIRECTORY, TIMEOUT_SECONDS, wait_until
from postgres_lab import retry_sql
from standalone_postgres import SERVER_USER_ARGUMENTS
from walwitness_lab.model import load_lab

SO_ATTACH_FILTER = 26
BPF_RETURN_CONSTANT = 6
PORT_QUERY = "SELECT current_setting('port')::int"


def drop_incoming_packets(connection):
    """A paused server's kernel would still answer keepalives."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN_CONSTANT, 0, 0, 0))
    with socket.socket(fileno=os.dup(connection.fileno())) as client:
        program = struct.pack("HP", 1, ctypes.addressof(instruction))
        client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def query_port(conninfo):
    """Before 3.1.13, psycopg applies connect_timeout to all hosts together, so this uses libpq."""
    connection = psycopg.pq.PGconn.connect(conninfo.encode())
    with contextlib.closing(psycopg.Connection(connection)) as client:
        return client.execute(PORT_QUERY).fetchone()[0]


@pytest.fixture
def start_example(server_directory):
    """Runs a program as the server's user, on an example file with the given replacements."""
    processes = []

    def start(arguments, file_name, replacements):
        text = (REPOSITORY_DIRECTORY / "packaging/config" / file_name).read_text()
        for old_text, new_text in replacements.items():
            assert old_text in text
            text = text.replace(old_text, new_text)
        (path := server_directory / file_name).write_text(text)
        processes.append(subprocess.Popen([*arguments, path], **SERVER_USER_ARGUMENTS))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


def test_clients_leave_a_silent_primary(start_postgres, start_example, server_directory):
    lab, workload = start_postgres("--agents")
    names = lab.list_database_nodes()
    primary_port, replica_port, pool_port = load_lab(lab.directory).free_ports[:3]
    haproxy_replacements = {
        f"db{number}:5432 port 8008": "{} port {}".format(
            lab.nodes[name]["address"], lab.get_port(name, "http_address")
        )
        for number, name in enumerate(names, 1)
    }
    haproxy_replacements["bind :5000"] = f"bind 127.0.0.1:{primary_port}"
    haproxy_replacements["bind :5001"] = f"bind 127.0.0.1:{replica_port}"
    start_example(["/usr/sbin/haproxy", "-f"], "haproxy.cfg", haproxy_replacements)
    (server_directory / "userlist.txt").write_text('"postgres" "secret"\n')
    pool_replacements = {
        "port=5000": f"port={primary_port}",
        "listen_addr = *": "listen_addr = 127.0.0.1\nunix_socket_dir =",
        "6432": str(pool_port),
        "/etc/pgbouncer/userlist.txt": f"{server_directory}/userlist.txt",
    }
    start_example(["/usr/sbin/pgbouncer"], "pgbouncer.ini", pool_replacements)
    manual = (REPOSITORY_DIRECTORY / "docs/postgresql.md").read_text()
    hosts = ",".join(lab.nodes[name]["address"] for name in names)
    url = f"postgresql://postgres@{hosts}/postgres" + re.search(r"postgresql://.*(\?.*)", manual)[1]
    login = "host=127.0.0.1 user=postgres password=secret dbname=postgres port="
    conninfos = [url, f"{login}{primary_port}", f"{login}{pool_port}"]

    def wait_for_routes(primary):
        port = lab.get_port(primary)
        for conninfo in conninfos:
            retry_sql(
                lambda: {query_port(conninfo) for _ in names} == {port},
                f"{conninfo} leads to {primary}",
            )
        retry_sql(
            lambda: port not in {query_port(f"{login}{replica_port}") for _ in names},
            "the replica port leads to standbys",
        )

    wait_for_routes(HOME_NODE)
    connections = [psycopg.connect(conninfo, autocommit=True) for conninfo in conninfos]
    executor = futures.ThreadPoolExecutor()
    statements = [executor.submit(entry.execute, "SELECT pg_sleep(1000)") for entry in connections]
    sleep_query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    wait_until(lambda: len(lab.query(HOME_NODE, sleep_query)) == 3, "the statements run")
    drop_incoming_packets(connections[0])
    os.kill(lab.nodes[HOME_NODE]["agent_pid"], signal.SIGSTOP)
    lab.run_lab("pause", HOME_NODE)
    for statement in statements:
        assert isinstance(statement.exception(TIMEOUT_SECONDS), psycopg.OperationalError)
    wait_for_routes(lab.wait_for_new_primary(HOME_NODE))
    workload.verify_nodes(absent_nodes={HOME_NODE})


class MockServers:
    """The example's HAProxy in front of three servers, of which only db2's agent answers."""

    def __init__(self, stack, start_example, replacements):
        self.stack = stack
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
        ports = [listener.getsockname()[1] for listener in listeners]
        for index in range(3):
            server = f"127.0.0.1:{ports[index]} port {ports[index + 3]}"
            replacements[f"db{index + 1}:5432 port 8008"] = server
        replacements["bind :5000"] = f"bind 127.0.0.1:{ports[6]}"
        replacements["bind :5001"] = f"bind 127.0.0.1:{ports[7]}"
        for listener in listeners[6:]:
            listener.close()
        self.servers, self.agent, self.primary_port = listeners[:3], listeners[4], ports[6]
        self.haproxy = start_example(["/usr/sbin/haproxy", "-f"], "haproxy.cfg", replacements)

    def connect_and_list_servers(self):
        with contextlib.suppress(ConnectionError):
            self.stack.enter_context(socket.create_connection(("127.0.0.1", self.primary_port)))
        ready_listeners = select.select([*self.servers, self.agent], [], [], 0.1)[0]
        if self.agent in ready_listeners:
            check = self.stack.enter_context(self.agent.accept()[0])
            with contextlib.suppress(ConnectionError):
                check.recv(1024)
                check.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        return [index for index in range(3) if self.servers[index] in ready_listeners]


def test_haproxy_routes_to_no_server_before_its_first_check(start_example):
    """The agents of db1 and db3 never answer, so HAProxy counts both as up for its timeout."""
    with contextlib.ExitStack() as stack:
        mocks = MockServers(stack, start_example, {})
        assert wait_until(mocks.connect_and_list_servers, "a connection reaches a server") == [1]


def test_reloaded_haproxy_keeps_no_connection_to_a_silent_primary(start_example):
    with contextlib.ExitStack() as stack:
        mocks = MockServers(stack, start_example, {"after 30s": "after 1s"})
        wait_until(mocks.connect_and_list_servers, "a connection reaches a server")
        connection = stack.enter_context(mocks.servers[1].accept()[0])
        # A reload sends this to the former worker, which then runs no checks.
        mocks.haproxy.send_signal(signal.SIGUSR1)
        connection.settimeout(TIMEOUT_SECONDS)
        with contextlib.suppress(ConnectionResetError):
            assert connection.recv(1) == b""
