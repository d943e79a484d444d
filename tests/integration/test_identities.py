"""Certificates in the wrong place, and what one tenant can do to another through etcd."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
from datetime import datetime
from pathlib import Path

import psycopg2
import pytest
import redis
from etcd_backup import run_as_operator
from lab import (
    EAST_NODE,
    ETCD_MEMBERS,
    HOME_NODE,
    LOG_HOST,
    PROGRAM_DIRECTORY,
    STREAM,
    TIMEOUT_SECONDS,
    CommandError,
    run_program,
    wait_until,
)
from postgres_lab import PostgresLab
from test_access_control import STREAM_KEY, EtcdUser, encode_base64


def log_in_as_tenant(lab, name="cards-db1"):
    identity = f"database:cards:{name}"
    lab.issue_certificate(identity)
    lab.run_walwitness("access", "grant", f"--directory={lab.directory}/certificates", identity)
    user = EtcdUser(lab, identity)
    lab.refresh_nodes()
    return user


def create_tls_flags(directory, identity):
    run_program("walwitness", "certificates", "create", f"--directory={directory}", identity)
    stem = directory / identity.replace(":", "+")
    files = {"ca": directory / "ca.crt", "certificate": f"{stem}.crt", "key": f"{stem}.key"}
    return [f"--tls-{name}={path}" for name, path in files.items()]


def test_application_uses_only_the_client_port_of_its_stream(start_lab):
    lab = start_lab("--tls")
    lab.tls_files = lab.issue_certificate(f"application:{STREAM}:shop")
    assert wait_until(lambda: lab.create_client(HOME_NODE).set("key", 1), "a write commits")
    assert lab.fetch_page(LOG_HOST, "/metrics")[0] == 403
    lab.tls_files = lab.issue_certificate("application:cards:shop")
    with pytest.raises(redis.ResponseError, match="permission_denied"):
        lab.create_client(HOME_NODE).get("key")


def test_node_records_of_a_tenant_have_no_vote(start_lab):
    lab = start_lab("--tls", "--no-auto-failover")
    for name in (f"cards-db{index}" for index in range(4)):
        record = {"version": 1, "name": name, "kind": "witness", "zone": name}
        record["address"] = "127.0.0.1:1"
        entry = {"key": f"/walwitness/nodes/{name}", "value": json.dumps(record)}
        body = {field: encode_base64(text) for field, text in entry.items()}
        assert "error" not in log_in_as_tenant(lab, name).send_request("kv/put", body)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.set_on_primary("key", 1)
    with pytest.raises(CommandError, match="have one node name"):
        log_in_as_tenant(lab, LOG_HOST)


def test_large_grant_leaves_etcd_free_of_changes_most_of_the_time(start_lab):
    lab = start_lab("--tls")
    identities = [f"database:cards:cards-db{index}" for index in range(48)]
    directory_flag = f"--directory={lab.directory}/certificates"
    run_program("walwitness", "certificates", "create", directory_flag, *identities)
    lab.run_walwitness("access", "grant", directory_flag, *identities)
    changes = [
        json.loads(line)
        for line in lab.read_log(ETCD_MEMBERS[0]).splitlines()
        if "auth/store.go" in line and "cards-db" in line
    ]
    # No pause follows the last batch.
    while changes[-1]["msg"] != "added a user":
        changes.pop()
    times = [datetime.fromisoformat(change["ts"]).timestamp() for change in changes]
    intervals = sorted(later - earlier for earlier, later in itertools.pairwise(times))
    assert sum(intervals[-4:]) > sum(intervals) / 2


def test_password_is_not_sent_to_a_server_with_the_certificate_of_a_node(tmp_path):
    create_tls_flags(tmp_path, "database:cards:db1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*(tmp_path / f"database+cards+db1.{end}" for end in ("crt", "key")))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        command = [PROGRAM_DIRECTORY / "walwitness", "status"]
        command += [f"--etcd=https://127.0.0.1:{listener.getsockname()[1]}"]
        with subprocess.Popen(command + create_tls_flags(tmp_path, "operator:admin")) as process:
            try:
                with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                    request = connection.recv(4096)
            except (ConnectionError, ssl.SSLError):
                request = b""
            process.kill()
    assert request == b""


def test_node_does_not_start_with_the_certificate_of_another(tmp_path):
    flags = create_tls_flags(tmp_path, "database:cards:db1") + ["--etcd=https://127.0.0.1:1"]
    server_flags = ["--listen=127.0.0.1:0", f"--data-directory={tmp_path}/data"]
    for arguments in (
        ["walwitness", "serve", "--name=other", "--capacity=16MiB", *server_flags],
        ["walwitness", "controller", "--name=other"],
        ["walkv", "--name=db1", "--stream=ledger", "--peer-listen=127.0.0.1:0", *server_flags],
    ):
        with pytest.raises(CommandError, match="database:cards:db1, which does not match"):
            run_program(*arguments, *flags, timeout=30)


def test_reload_refuses_a_client_only_certificate_and_another_identity(start_lab):
    lab = start_lab("--tls", "--no-auto-failover")
    files = lab.issue_certificate(f"witness:{LOG_HOST}")
    for name, usage, refusal in (
        (LOG_HOST, "clientAuth", "must allow both server and client"),
        ("other", "clientAuth,serverAuth", "is that of witness:other"),
    ):
        command = ["openssl", "req", "-new", "-x509", "-key", files["key"], "-CA", files["ca"]]
        command += ["-CAkey", Path(files["ca"]).with_suffix(".key"), "-subj", f"/CN=witness:{name}"]
        command += ["-addext", "basicConstraints=CA:FALSE", "-addext", f"extendedKeyUsage={usage}"]
        subprocess.run([*command, "-out", files["certificate"]], check=True)
        os.kill(lab.nodes[LOG_HOST]["pid"], signal.SIGHUP)
        wait_until(lambda: refusal in lab.read_log(LOG_HOST), "the reload is refused")
        assert lab.fetch_page(LOG_HOST, "/metrics")[0] == 200


def test_insecure_flag_does_not_open_the_postgres_port(start_lab):
    lab = start_lab("--tls", "--streams=0", "--witness-flags=--insecure", lab_type=PostgresLab)
    port = lab.get_port(LOG_HOST)
    with pytest.raises(psycopg2.OperationalError, match="accepts only TLS"):
        psycopg2.connect(f"host=127.0.0.1 port={port} user=a replication=true sslmode=disable")


def test_tenant_cannot_use_a_nested_transaction(start_lab):
    lab = start_lab("--tls", "--no-auto-failover")
    operator_files = lab.tls_files
    record = run_as_operator(lab, "get", STREAM_KEY)
    tenant = log_in_as_tenant(lab)
    key = {"key": encode_base64(STREAM_KEY)}
    for operation in (
        {"request_range": key},
        {"request_put": key | {"value": encode_base64("{}")}},
        {"request_delete_range": key},
    ):
        for branch in ("success", "failure"):
            response = tenant.send_request(
                "kv/txn", {branch: [{"request_txn": {"success": [operation]}}]}
            )
            assert "too many operations" in response.get("message", ""), response

    lab.tls_files = operator_files
    assert run_as_operator(lab, "get", STREAM_KEY) == record


@pytest.mark.parametrize("is_limited", [True, False], ids=["packaged_etcd", "default_etcd"])
def test_status_reports_an_etcd_that_ignores_permissions(
    start_lab, monkeypatch, tmp_path, is_limited
):
    if not is_limited:
        # Of two values of a flag, etcd uses the last one.
        wrapper = tmp_path / "etcd"
        wrapper.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --max-txn-ops=128\n')
        wrapper.chmod(0o755)
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    lab = start_lab("--tls")
    command = [PROGRAM_DIRECTORY / "walwitness", "status", f"--etcd={lab.etcd_url}"]
    command += [f"--tls-{name}={path}" for name, path in lab.tls_files.items()]
    tenant = log_in_as_tenant(lab)
    read = {"request_range": {"key": encode_base64(STREAM_KEY)}}
    responses = {
        "nested transaction": tenant.send_request(
            "kv/txn", {"success": [{"request_txn": {"success": [read]}}]}
        ),
        "for an alarm": tenant.send_request(
            "maintenance/alarm", {"action": "DEACTIVATE", "alarm": "NOSPACE"}
        ),
    }
    expected = {finding for finding, response in responses.items() if "error" not in response}
    for _ in range(10):
        output = subprocess.run([*command, "--timeout=30s"], capture_output=True, text=True).stderr
        assert {finding for finding in responses if finding in output} == expected


def test_status_with_a_timeout_of_zero_ends_beside_a_silent_etcd_member(tmp_path):
    command = [PROGRAM_DIRECTORY / "walwitness", "status", "--timeout=0s"]
    command += create_tls_flags(tmp_path, "operator:admin")
    with socket.create_server(("127.0.0.1", 0)) as member:
        command.append(f"--etcd=https://127.0.0.1:{member.getsockname()[1]}")
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and "etcd" in result.stderr, result.stderr


@pytest.mark.xfail(reason="etcd 3.4.23 lets any client raise an alarm", raises=AssertionError)
def test_tenant_cannot_stop_a_promotion_with_an_alarm(start_lab):
    lab = start_lab("--tls", "--no-auto-failover")
    operator_files = lab.tls_files
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE"}
    log_in_as_tenant(lab).send_request("maintenance/alarm", alarm)
    lab.tls_files = operator_files
    with contextlib.suppress(CommandError):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=5s")
    assert lab.get_stream()["primary"] == EAST_NODE
