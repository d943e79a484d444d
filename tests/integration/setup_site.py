"""A site that walwitness-setup has prepared, on the machines of machines.py."""

import json
import re

from lab import REPOSITORY_DIRECTORY, CommandError, wait_until
from machines import Machines

HOSTS = ("machine1", "machine2", "machine3")


def read_documented_script(page, text):
    """Returns the shell block of `page` that contains `text`, for the CA's directory `site`."""
    manual = (REPOSITORY_DIRECTORY / "docs" / page).read_text()
    (script,) = (block for block in re.findall(r"(?s)```sh\n(.*?)```", manual) if text in block)
    return re.sub(r"\bca\b(?![.])", "site", script)


class Site(Machines):
    def run_admin(self, script):
        return self.run_script("admin", f"cd /run/admin; . site/environment; {script}")

    def has_succeeded(self, name, script):
        try:
            self.run_admin(script) if name == "admin" else self.run_script(name, f"cd /; {script}")
        except CommandError as error:
            print(error)
            return False
        return True

    def create_site(self):
        init_command = "walwitness-setup init site " + " ".join(HOSTS)
        self.run_script("admin", f"mkdir /run/admin; cd /run/admin; {init_command}")
        self.set_up_hosts()
        wait_until(lambda: self.run_admin("walwitness status").count(" up ") == 3, "hosts are up")

    def set_up_hosts(self):
        for host, zone in zip(HOSTS, "abc"):
            self.run_admin(f"walwitness-setup host {host}@zone-{zone} --capacity 256MiB")

    def set_up_node(self, node):
        self.run_admin(f"walwitness-setup node ledger ledger-{node}={node}:5432")

    def create_server(self, node, backup_login=None):
        """Does not start it. With `backup_login`, it is a base backup of db1."""
        script = """cd /; pg_createcluster 15 main -o listen_addresses='*' -o wal_log_hints=on \\
                      -o wal_keep_size=64MB -o shared_buffers=16MB -- --no-sync
                    echo 'host replication postgres samenet trust
                          host replication replicator samenet scram-sha-256' \\
                      >>/etc/postgresql/15/main/pg_hba.conf"""
        self.run_script(node, script)
        if backup_login:
            directory = "/var/lib/postgresql/15/main"
            backup = f'pg_basebackup -h db1 -d "$(cat)" -D {directory} -R -c fast -N'
            script = f"cd /; rm -r {directory}; runuser -u postgres -- {backup}"
            self.run_script(node, script, backup_login)

    def start_server(self, node):
        self.run_script(node, "pg_ctlcluster 15 main start")

    def attach_cluster(self, flags=""):
        self.set_up_node("db1")
        self.set_up_node("db2")
        self.run_attach(flags)

    def run_attach(self, flags):
        self.run_admin(
            f"walwitness postgres attach ledger --admin-user walwitness_admin {flags} "
            "--primary ledger-db1=db1:5432@zone-a --standby ledger-db2=db2:5432@zone-b"
        )

    def run_sql(self, node, statements):
        command = "cd /; runuser -u postgres -- psql -XAtq -v ON_ERROR_STOP=1 postgres"
        return self.run_script(node, command, statements).strip()

    def get_stream(self):
        return json.loads(self.run_admin("walwitness status --json ledger"))["streams"][0]

    def issue_certificate(self, identity):
        """Returns the stem of a copy of the files, which outlasts a revocation."""
        stem = identity.replace(":", "+")
        self.run_admin(f"walwitness certificates create --directory site {identity}")
        self.run_admin(f"cp site/{stem}.crt site/{stem}.key .")
        return stem

    def can_log_in(self, stem, user="walwitness_admin"):
        login = f"PGSSLCERT={stem}.crt PGSSLKEY={stem}.key psql -Xw -h db1 -U {user} postgres"
        return self.has_succeeded("admin", f"{login} -c 'SELECT 1'")

    def can_reach_etcd(self, stem):
        command = f"curl -fsS --cacert site/ca.crt --cert {stem}.crt --key {stem}.key"
        return self.has_succeeded("admin", f"{command} https://machine1:2379/version")
