"""The set-up commands of docs/postgresql.md, on machines with Debian's PostgreSQL clusters."""

import json
import re
import shutil

import pytest

from lab import REPOSITORY_DIRECTORY, CommandError, wait_until
from machines import Machines, can_create_machines

HOSTS = ("machine1", "machine2", "machine3")
NODES = ("db1", "db2", "db3")


@pytest.fixture
def machines(tmp_path):
    if not can_create_machines():
        pytest.skip("needs root, namespaces and overlayfs")
    machines = Machines(tmp_path)
    try:
        machines.start_machines(HOSTS + NODES)
        yield machines
    finally:
        machines.stop_machines()
        shutil.rmtree(tmp_path)


def create_cluster(machines, cluster, port):
    """A primary on db1, and standbys that stream from it."""
    directory = f"/var/lib/postgresql/15/{cluster}"
    for node in NODES:
        machines.run_script(
            node,
            f"""pg_createcluster 15 {cluster} -p {port} -o listen_addresses='*' \\
                  -o wal_log_hints=on -o shared_buffers=16MB -- --no-sync
                echo 'host replication postgres samenet trust' \\
                  >> /etc/postgresql/15/{cluster}/pg_hba.conf
                if [ {node} != db1 ]; then
                  rm -r {directory}
                  runuser -u postgres -- pg_basebackup -h db1 -p {port} -D {directory} -R -c fast -N
                fi
                pg_ctlcluster 15 {cluster} start""",
        )


def test_documented_commands_protect_a_cluster_and_a_second_one(machines, tmp_path):
    manual = (REPOSITORY_DIRECTORY / "docs/postgresql.md").read_text()
    site_script, cluster_script = re.findall(r"```sh\n(walwitness-setup .*?)```", manual, re.DOTALL)
    machines.run_script("admin", "mkdir /run/admin")

    def run_admin(script):
        return machines.run_script("admin", f"cd /run/admin; . site/environment; {script}")

    def run_sql(node, port, statement):
        login = f"-h {node} -p {port} -U walwitness_admin postgres"
        return run_admin(f"psql -XAt {login} -c '{statement}'")

    def wait_for_stream(stream, is_expected):
        def check_stream():
            (entry,) = json.loads(run_admin(f"walwitness status --json {stream}"))["streams"]
            is_healthy = all(replica["is_promotable"] for replica in entry["replicas"])
            if not (is_healthy and entry["is_protected"] and is_expected(entry)):
                raise CommandError(entry)
            return entry

        return wait_until(check_stream, f"{stream} has a primary and two standbys")

    def list_agent_ports(node):
        listeners = machines.run_script(node, "ss -Hltnp")
        return sorted(map(int, re.findall(r':(\d+) .*"walwitness"', listeners)))

    def hash_host_files():
        script = "find /etc/walwitness /etc/systemd -type f | sort | xargs sha256sum"
        return [machines.run_script(host, script) for host in HOSTS]

    create_cluster(machines, "main", 5432)
    site_script = re.sub(r"(?m)^walwitness-setup host .*$", r"\g<0> --capacity 512MiB", site_script)
    machines.run_script("admin", "cd /run/admin; " + site_script)
    host_hashes = hash_host_files()
    assert "stream ledger is protected" in run_admin(cluster_script)
    wait_for_stream("ledger", lambda entry: list(entry["pending_restarts"]) == ["ledger-db1"])

    run_sql("db1", 5432, "CREATE TABLE payment AS SELECT 7")
    run_admin("walwitness promote ledger --to ledger-db2")
    wait_for_stream("ledger", lambda entry: entry["primary"] == "ledger-db2")
    machines.run_script("db2", "pg_ctlcluster 15 main stop -m fast; rm -r ~postgres/15/main")
    wait_for_stream("ledger", lambda entry: entry["primary"] != "ledger-db2")
    for node in NODES:
        assert wait_until(lambda: run_sql(node, 5432, "TABLE payment"), f"{node} answers") == "7\n"

    create_cluster(machines, "second", 5433)
    second_script = cluster_script.replace("ledger", "cards").replace("5432", "5433")
    node_command = second_script.splitlines()[0]
    with pytest.raises(CommandError, match="HTTP port 8008 is in use.*--http-port.*walwitness"):
        run_admin(node_command)
    machines.run_script("db1", "test ! -e /etc/walwitness-agent/cards.toml")
    run_admin(f"{node_command} --http-port 8010")
    assert list_agent_ports("db1") == [8008, 8010]
    # The module is loaded, and admits clients although the cluster has no witness yet.
    machines.run_script("db1", "pg_ctlcluster 15 second restart")
    statement = "SELECT current_setting('walwitness.covers_replication') FROM pg_class LIMIT 1"
    command = "cd /; runuser -u postgres -- psql -XAt -p 5433"
    assert machines.run_script("db1", command, statement) == "on\n"
    second_script = re.sub(r"(?m)^walwitness-setup .*$", r"\g<0> --http-port 8009", second_script)
    assert "stream cards is protected" in run_admin(second_script)
    assert hash_host_files() == host_hashes
    run_admin(node_command)
    assert list_agent_ports("db1") == [8008, 8009]

    machines.run_script("db1", "sed -i s,15/second,14/second, /etc/walwitness-agent/cards.toml")
    with pytest.raises(CommandError, match="cards.toml has data_directory=.*/14/second, but"):
        run_admin(node_command)

    login = "set -a; . /etc/walwitness-agent/cards.env; runuser -u postgres -- psql -w -c SELECT "
    machines.run_script("db2", login + "-h db1 -p 5433")
    with pytest.raises(CommandError, match="certificate authentication failed"):
        machines.run_script("db2", login + "-h db1 -p 5432")
    host_login = login + "'host=machine1 port=7432 replication=true user=ledger'"
    with pytest.raises(CommandError, match="does not permit reading stream ledger"):
        machines.run_script("db2", host_login)

    list_links = "find /etc/systemd/system -type l -name 'wal*'"
    for name in ("machine1", "db1"):
        assert machines.run_script(name, list_links)
        machines.run_script(name, f"sh {REPOSITORY_DIRECTORY}/packaging/debian/postrm purge")
        assert not machines.run_script(name, list_links)
