"""What each certificate may do on a lab with TLS, on every port and in etcd."""

import base64
import http.client
import json
import os
import signal
import socket
import ssl
import stat
import subprocess
from pathlib import Path

import pytest
import redis
from etcd_backup import derive_password
from lab import (
    CONTROLLERS,
    EAST_NODE,
    ETCD_MEMBERS,
    HOME_NODE,
    LOG_HOST,
    PROGRAM_DIRECTORY,
    SPARE_HOST,
    STREAM,
    TIMEOUT_SECONDS,
    CommandError,
    run_program,
    wait_until,
)

TENANT = "database:stream-1:stream-1-home"
STREAM_KEY = f"/walwitness/streams/{STREAM}"


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


class EtcdUser:
    """Also makes `identity` the one that `lab` uses."""

    def __init__(self, lab, identity):
        lab.tls_files = lab.issue_certificate(identity)
        self._address = lab.nodes[ETCD_MEMBERS[0]]["address"]
        self._context = lab.create_tls_context()
        self.token = ""
        credentials = {"name": identity, "password": derive_password(lab.tls_files["key"])}
        self.token = self.send_request("auth/authenticate", credentials).get("token", "")

    def send_request(self, path, body):
        connection = http.client.HTTPSConnection(self._address, context=self._context)
        headers = {"Authorization": self.token} if self.token else {}
        connection.request("POST", f"/v3/{path}", json.dumps(body), headers)
        with connection.getresponse() as response:
            return json.loads(response.readline())

    def list_permitted_operations(self, key):
        """Changes nothing: etcd authorizes both branches of a transaction, and runs one."""
        target = {"key": encode_base64(key)}
        responses = {
            name: self.send_request("kv/txn", {"failure": [{f"request_{name}": target}]})
            for name in ("range", "put", "delete_range")
        }
        permitted = {name for name, response in responses.items() if "error" not in response}
        watch = self.send_request("watch", {"create_request": target})["result"]
        return permitted if watch.get("canceled") else permitted | {"watch"}


def open_tls_socket(lab, port):
    connection = socket.create_connection(("127.0.0.1", port), timeout=TIMEOUT_SECONDS)
    return lab.create_tls_context().wrap_socket(connection, server_hostname="127.0.0.1")


def read_until_closed(connection):
    try:
        return b"".join(iter(lambda: connection.recv(4096), b""))
    except (ConnectionError, ssl.SSLError):
        return b""


def test_each_identity_has_only_its_registry_keys(start_lab):
    lab = start_lab("--tls", "--streams=2")
    read, write = {"range", "watch"}, {"range", "watch", "put", "delete_range"}
    keys = [
        STREAM_KEY,
        "/walwitness/streams/stream-1",
        "/walwitness/streams/stream-10",
        "/walwitness/nodes/stream-1-home",
        f"/walwitness/nodes/{LOG_HOST}",
        f"/walwitness/shutdown/{LOG_HOST}",
        f"/walwitness/shutdown/{SPARE_HOST}",
        "/walwitness/leader",
        "/walwitness/rollback",
    ]
    expected_operations = {
        TENANT: [set(), read, set(), write, set(), set(), set(), set(), set()],
        f"witness:{LOG_HOST}": [read, read, read, read, write, write, read, read, read],
        f"controller:{CONTROLLERS[0]}": [write] * len(keys),
        "operator:lab": [write] * len(keys),
        "operator:never-granted": [set()] * len(keys),
    }
    for identity, expected in expected_operations.items():
        user = EtcdUser(lab, identity)
        assert [user.list_permitted_operations(key) for key in keys] == expected, identity

    for identity in ("monitor:prometheus", f"application:{STREAM}:shop"):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            EtcdUser(lab, identity)

    tenant = EtcdUser(lab, TENANT)
    assert "permission denied" in tenant.send_request("auth/disable", {})["error"]
    for command in (("status",), ("promote", STREAM), ("stream", "delete", STREAM)):
        with pytest.raises(CommandError, match="permission denied"):
            lab.run_walwitness(*command)

    lab.refresh_nodes()
    lab.run_walwitness("access", "revoke", TENANT)
    assert tenant.list_permitted_operations("/walwitness/streams/stream-1") == set()
    with pytest.raises(CommandError, match="its own access"):
        lab.run_walwitness("access", "revoke", "operator:lab")


def test_nodes_refuse_etcd_without_authentication(start_lab):
    lab = start_lab("--tls")
    assert "error" not in EtcdUser(lab, "operator:lab").send_request("auth/disable", {})
    with pytest.raises(CommandError, match="authentication disabled"):
        lab.run_walwitness("status")
    lab.run_walwitness("status", "--insecure")

    lab.run_walwitness("access", "grant", "--directory=unused", "operator:lab")
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_stream("a replica is promoted", lambda entry: entry["primary"] != HOME_NODE)
    lab.set_on_primary("key", 1)


def test_operator_cannot_grant_its_own_new_key(start_lab, tmp_path):
    lab = start_lab("--tls", "--streams=0")
    flag = f"--directory={tmp_path}/new"
    run_program("walwitness", "certificates", "create", "operator:lab", flag)
    with pytest.raises(CommandError, match="another operator must grant it"):
        lab.run_walwitness("access", "grant", flag, "operator:lab")


def test_database_certificate_cannot_act_as_a_log_host(start_lab, tmp_path):
    lab = start_lab("--tls", "--no-auto-failover")
    identity, refusal = "database:stream-1:extra", "does not permit acting as a log host"
    files = lab.issue_certificate(identity)
    lab.run_walwitness("access", "grant", f"--directory={lab.directory}/certificates", identity)
    address = lab.nodes[LOG_HOST]["address"]
    # A node's own registry key can claim that it is a log host.
    record = {"version": 1, "name": "extra", "kind": "witness", "zone": "home"}
    record |= {"address": address, "max_stream_count": 100}
    entry = {"key": "/walwitness/nodes/extra", "value": json.dumps(record)}
    body = {name: encode_base64(text) for name, text in entry.items()}
    assert "error" not in EtcdUser(lab, identity).send_request("kv/put", body)
    lab.refresh_nodes()
    # The grant has drained the name, which would refuse the move before any connection.
    lab.run_walwitness("drain", "extra", "--cancel")

    lab.kill_nodes(LOG_HOST)
    command = [PROGRAM_DIRECTORY / "walwitness", "serve", "--name=extra", f"--listen={address}"]
    command += [f"--tls-{name}={path}" for name, path in files.items()]
    command += [f"--data-directory={tmp_path}", "--capacity=16MiB"]
    command += [f"--runtime-directory={lab.nodes[LOG_HOST]['runtime_directory']}"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: refusal in lab.read_log(HOME_NODE), "the primary refuses it")
            with pytest.raises(CommandError, match=refusal):
                lab.run_walwitness("move", STREAM, "--to=extra", "--retry-timeout=0s")
        finally:
            process.kill()


def test_every_port_requires_a_certificate_and_closes_silent_connections(start_lab):
    lab = start_lab("--tls", "--streams=2")
    ports = {
        lab.get_port(name, field)
        for name in (HOME_NODE, LOG_HOST, CONTROLLERS[0], ETCD_MEMBERS[0])
        for field in ("address", "peer_address", "metrics_address")
        if lab.nodes[name][field]
    }
    etcd_ports = {lab.get_port(ETCD_MEMBERS[0], field) for field in ("address", "peer_address")}
    lab.tls_files = lab.issue_certificate(TENANT)
    silent_connections = []
    for port in ports - etcd_ports:
        silent_connections.append(socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS))
        silent_connections.append(open_tls_socket(lab, port))

    def read_response(port):
        try:
            with open_tls_socket(lab, port) as connection:
                connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return connection.recv(4096)
        except (ConnectionError, ssl.SSLError):
            return b""

    etcd_peer_port = lab.get_port(ETCD_MEMBERS[0], "peer_address")
    assert {port for port in ports if not read_response(port)} == {etcd_peer_port}
    with pytest.raises(redis.ResponseError, match="permission_denied"):
        lab.create_client(EAST_NODE).get("key")
    lab.tls_files = {"ca": lab.tls_files["ca"]}
    assert [port for port in ports if read_response(port)] == []
    for connection in silent_connections:
        read_until_closed(connection)


def test_certificates_reload_without_a_failed_commit(start_lab, start_workload):
    lab = start_lab("--tls", "--no-auto-failover")
    workload = start_workload(lab)
    failed_write_count, term = workload.failed_write_count, lab.get_stream()["term"]

    def read_serial_number(name):
        with open_tls_socket(lab, lab.get_port(name)) as connection:
            return connection.getpeercert()["serialNumber"]

    expiry_series = "walwitness_certificate_expiry_timestamp_seconds"
    expiry_time = lab.read_metrics(LOG_HOST)[expiry_series]
    identities = {LOG_HOST: f"witness:{LOG_HOST}", HOME_NODE: f"database:{STREAM}:{HOME_NODE}"}
    for name, identity in identities.items():
        old_serial_number = read_serial_number(name)
        Path(lab.issue_certificate(identity)["certificate"]).write_text("truncated")
        os.kill(lab.nodes[name]["pid"], signal.SIGHUP)
        wait_until(lambda: "keeping the current" in lab.read_log(name), "the reload fails")
        assert read_serial_number(name) == old_serial_number
        lab.issue_certificate(identity, "--days=5")
        os.kill(lab.nodes[name]["pid"], signal.SIGHUP)
        wait_until(lambda: read_serial_number(name) != old_serial_number, "the reload succeeds")
        workload.wait_for_commits()
    assert lab.read_metrics(LOG_HOST)[expiry_series] < expiry_time
    assert (workload.failed_write_count, lab.get_stream()["term"]) == (failed_write_count, term)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    workload.verify_history()


def test_revoked_certificate_is_refused_after_a_reload(start_lab, start_workload):
    lab = start_lab("--tls", "--no-auto-failover")
    workload = start_workload(lab)
    failed_write_count = workload.failed_write_count
    directory, identity = lab.directory / "certificates", "operator:leaked"
    files = lab.issue_certificate(identity)
    context = ssl.create_default_context(cafile=files["ca"])
    context.load_cert_chain(files["certificate"], files["key"])
    fields = {LOG_HOST: ("address", "metrics_address"), HOME_NODE: ("address", "peer_address")}
    ports = {lab.get_port(name, field) for name in fields for field in fields[name]}

    def is_refused(port):
        connection = socket.create_connection(("127.0.0.1", port), timeout=TIMEOUT_SECONDS)
        with context.wrap_socket(connection, server_hostname="127.0.0.1") as tls_socket:
            try:
                tls_socket.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return not tls_socket.recv(4096)
            except (ConnectionError, ssl.SSLError):
                return True

    assert not any(map(is_refused, ports))
    lab.run_walwitness("certificates", "revoke", f"--directory={directory}", identity)
    for name in fields:
        os.kill(lab.nodes[name]["pid"], signal.SIGHUP)
    wait_until(lambda: all(map(is_refused, ports)), "every port refuses it")
    workload.wait_for_commits()
    assert workload.failed_write_count == failed_write_count

    # A new key gives the identity its access again.
    files = lab.issue_certificate(identity)
    context.load_cert_chain(files["certificate"], files["key"])
    assert not any(map(is_refused, ports))
    workload.verify_history()

    lab.run_walwitness("status", f"--tls-crl={directory}/ca.crl")
    lab.run_walwitness("certificates", "revoke", f"--directory={directory}", "etcd:lab")
    # etcd reads its key for each handshake.
    (directory / "etcd+lab.key.revoked").rename(directory / "etcd+lab.key")
    with pytest.raises(CommandError, match="certificate revoked"):
        lab.run_walwitness("status", f"--tls-crl={directory}/ca.crl")


def test_files_are_private_and_secrets_are_not_logged_or_registered(start_lab):
    flags = [f"--{kind}-flags=--log-level=debug" for kind in ("witness", "database", "controller")]
    lab = start_lab("--tls", *flags)
    lab.set_on_primary("key", "secret-value")
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.set_on_primary("key", "secret-value")
    lab.start_nodes(HOME_NODE)
    lab.wait_for_replicas()

    key_paths = list((lab.directory / "certificates").glob("*.key"))
    secrets = ["secret-value", *map(derive_password, key_paths)]
    secrets += [path.read_text().splitlines()[1] for path in key_paths]
    all_keys = {"key": encode_base64("/"), "range_end": encode_base64("0")}
    entries = EtcdUser(lab, "operator:lab").send_request("kv/range", all_keys)["kvs"]
    texts = [base64.b64decode(entry["value"]).decode() for entry in entries]
    texts += map(lab.read_log, lab.nodes)
    assert [secret for secret in secrets if any(secret in text for text in texts)] == []

    # A running node renames and deletes files.
    lab.kill_nodes(LOG_HOST, HOME_NODE, EAST_NODE)
    paths = key_paths + list(Path(lab.nodes[LOG_HOST]["runtime_directory"]).iterdir())
    for name in (LOG_HOST, HOME_NODE, EAST_NODE):
        paths += lab.get_data_directory(name).rglob("*")
    assert [path for path in paths if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)] == []
