"""The procedures of docs/operations.md, docs/upgrades.md and docs/postgresql-passwords.md."""

import json
import os

from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE, wait_until
from standalone_postgres import POSTGRES_DIRECTORY

ROLES = ("walwitness", "postgres")


def set_lab_option(lab, name, value):
    """Applies to each node from its next start."""
    path = lab.directory / "lab.json"
    state = json.loads(path.read_text())
    state["options"][name] = value
    path.write_text(json.dumps(state))


def test_failover_and_rejoin_use_rotated_passwords(start_postgres, tmp_path, monkeypatch):
    # Log hosts, controllers, commands and this test read this file.
    home_file = tmp_path / ".pgpass"
    home_file.touch(mode=0o600)
    monkeypatch.setenv("HOME", str(tmp_path))
    lab, workload = start_postgres(
        "--tls", "--agents", f"--witness-flags=--postgres-passfile={home_file}"
    )
    node_file = lab.get_data_directory(HOME_NODE).with_name("postgres-support") / "pgpass"
    users_file = lab.directory / "certificates/postgres-users"
    passwords = {STREAM: users_file.read_text().split()[-1]}

    def set_password(user, password):
        if user == STREAM:
            users_file.write_text(f"{STREAM} {STREAM} {password}\n")
        else:
            lab.query(HOME_NODE, f"ALTER ROLE {user} PASSWORD '{password}'", options="")
        passwords[user] = password
        for path in (home_file, node_file):
            path.write_text("".join(f"*:*:*:{name}:{value}\n" for name, value in passwords.items()))

    for role in ROLES:
        set_password(role, f"first-{role}")
    for name in lab.list_database_nodes():
        path = lab.get_data_directory(name) / "pg_hba.conf"
        path.write_text(path.read_text().replace("trust", "scram-sha-256"))
        lab.query(name, "SELECT pg_reload_conf()")

    for user in (*ROLES, STREAM):
        set_password(user, f"second-{user}")
        lab.retry_walwitness("status", "--check")
    assert lab.get_stream()["primary"] == HOME_NODE

    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_new_primary(HOME_NODE)
    lab.retry_walwitness("status", "--check")
    workload.verify_nodes()


def test_minor_upgrade_of_postgres_under_load(start_postgres):
    """WALWITNESS_NEXT_POSTGRES_BIN names the later release. The default is the same one."""
    lab, workload = start_postgres()
    bin_directory = os.environ.get("WALWITNESS_NEXT_POSTGRES_BIN", str(POSTGRES_DIRECTORY))
    set_lab_option(lab, "postgres_bin", bin_directory)
    for name in (EAST_NODE, WEST_NODE):
        lab.stop_nodes(name)
        lab.start_nodes(name)
        lab.retry_walwitness("status", "--check")
    lab.run_walwitness("promote", STREAM)
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    lab.retry_walwitness("status", "--check")
    workload.verify_nodes()
    assert len({lab.query(name, "SELECT version()")[0] for name in lab.list_database_nodes()}) == 1


def test_added_disk_receives_a_stream(start_lab, start_workload):
    lab = start_lab("--streams=2", "--log-hosts=2")
    streams = ("stream-0", "stream-1")
    workloads = [start_workload(lab, stream) for stream in streams]
    first_directory = lab.get_data_directory(LOG_HOST)
    added_directory = first_directory.with_name(f"{LOG_HOST}-added")
    added_directory.mkdir()
    flags = [f"--data-directory={path}" for path in (first_directory, added_directory)]
    set_lab_option(lab, "witness_flags", flags)

    lab.run_walwitness("drain", LOG_HOST)
    lab.stop_nodes(LOG_HOST)
    lab.start_nodes(LOG_HOST)
    lab.run_walwitness("drain", LOG_HOST, "--cancel")
    for stream in streams:
        lab.retry_walwitness("move", stream, "--to", LOG_HOST)

    for path in (first_directory, added_directory):
        series = f'walwitness_journal_appended_bytes_total{{directory="{path}"}}'
        expected_bytes = lab.read_metrics(LOG_HOST)[series] + 20_000
        wait_until(lambda: lab.read_metrics(LOG_HOST)[series] > expected_bytes, f"{path} is used")
    for workload in workloads:
        workload.verify_history()
