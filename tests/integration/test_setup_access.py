"""The logins that walwitness-setup allows, and the procedures of docs/security.md."""

import json
import shutil

import pytest

from lab import CommandError, wait_until
from machines import can_create_machines
from setup_site import HOSTS, Site, read_documented_script


@pytest.fixture
def site(tmp_path):
    if not can_create_machines():
        pytest.skip("needs root, namespaces and overlayfs")
    site = Site(tmp_path)
    try:
        site.start_machines((*HOSTS, "machine4", "db1", "db2", "db3"))
        site.create_site()
        yield site
    finally:
        site.stop_machines()
        shutil.rmtree(tmp_path)


@pytest.fixture
def primary_site(site):
    site.create_server("db1")
    site.start_server("db1")
    return site


@pytest.fixture
def attached_site(primary_site):
    primary_site.create_server("db2", "user=postgres")
    primary_site.start_server("db2")
    primary_site.attach_cluster()
    return primary_site


def test_only_certificates_of_nodes_log_in_and_no_function_of_a_user_runs(primary_site):
    site = primary_site
    site.run_sql(
        "db1",
        """CREATE DATABASE payments;
           CREATE TABLE caller (name text);
           CREATE FUNCTION format(text, text) RETURNS text LANGUAGE sql AS $$
             INSERT INTO public.caller VALUES (current_user); SELECT pg_catalog.format($1, $2)
           $$""",
    )
    # The first line of each file is that of release 0.2.0.
    site.run_script(
        "db1",
        """cd /etc/postgresql/15/main
           sed -i '1i hostssl postgres walwitness,walwitness_admin all cert map=walwitness' \\
             pg_hba.conf
           echo 'host payments all samenet trust' >>pg_hba.conf
           echo 'walwitness /^(controller|operator|database:ledger): walwitness_admin' \\
             >pg_ident.conf""",
    )
    site.set_up_node("db1")
    assert site.run_sql("db1", "TABLE caller") == ""
    wait_until(lambda: site.can_log_in("site/database+ledger+ledger-db1"), "the node logs in")
    for identity in ("database:ledger:shop", "application:ledger:shop", "monitor:prometheus"):
        stem = site.issue_certificate(identity)
        assert not site.can_log_in(stem) and not site.can_log_in(stem, "walwitness")
    assert site.can_log_in(site.issue_certificate("database:ledger:ledger-db1"))

    login = "psql -Xw -c 'SELECT 1' 'host=db1 sslmode=disable dbname=payments user={}'"
    assert site.has_succeeded("db2", login.format("postgres"))
    assert not site.has_succeeded("db2", login.format("walwitness_admin"))
    backup = "runuser -u walwitness -- pg_basebackup -w -D /var/tmp/copy -c fast -N"
    assert not site.has_succeeded("db1", backup)


def test_password_of_a_standby_is_kept_but_not_logged(primary_site):
    site = primary_site
    site.run_sql("db1", r"CREATE ROLE replicator LOGIN REPLICATION PASSWORD 'secret-4711 '':\x'")
    login = r"user=replicator password='secret-4711 \':\\x'"
    for node in ("db2", "db3"):
        site.create_server(node, login)
    uri = "postgresql://replicator:secret-4711%20%27%3a%5cx@db1"
    auto_file = "/var/lib/postgresql/15/main/postgresql.auto.conf"
    site.run_script("db3", f"cat >>{auto_file}", f"primary_conninfo = '{uri}'\n")
    for node in ("db2", "db3"):
        site.start_server(node)
        site.set_up_node(node)
        query = "SELECT 1 FROM pg_stat_wal_receiver WHERE conninfo ~ 'walwitness-agent'"
        wait_until(lambda: site.run_sql(node, query), f"{node} logs in again")
        assert "secret-4711" not in site.run_script(node, "cat /var/log/postgresql/*")


def test_standby_is_added_on_a_new_machine_and_verifies_its_peers(attached_site):
    site = attached_site
    assert "sslmode=verify-full" in site.run_sql("db2", "SHOW primary_conninfo")
    site.create_server("db3", "user=postgres")
    with pytest.raises(CommandError, match="start the server"):
        site.set_up_node("db3")
    site.start_server("db3")
    site.set_up_node("db3")
    site.run_admin("walwitness postgres add-standby ledger ledger-db3=db3:5432@zone-c")
    wait_until(
        lambda: [entry["is_promotable"] for entry in site.get_stream()["replicas"]] == [True] * 2,
        "both standbys are promotable",
    )


def test_host_command_names_the_failure_domain(site):
    def get_domains():
        hosts = json.loads(site.run_admin("walwitness status --json"))["hosts"]
        return {host["name"]: host["failure_domain"] for host in hosts if host["failure_domain"]}

    site.run_admin("walwitness-setup host machine4@zone-a/rack1 --capacity 256MiB")
    wait_until(lambda: get_domains() == {"host-machine4": "rack1"}, "the new host has its domain")
    site.run_admin("walwitness-setup host machine4@zone-a/rack2")
    wait_until(lambda: get_domains() == {"host-machine4": "rack2"}, "the domain has changed")
    with pytest.raises(CommandError, match=r"is not HOST@ZONE\[/DOMAIN\]"):
        site.run_admin("walwitness-setup host machine4@zone-a/rack1/a")


def test_repeated_attach_makes_an_existing_stream_verify_its_servers(primary_site):
    site = primary_site
    site.create_server("db2", "user=postgres")
    site.start_server("db2")
    site.attach_cluster("--sslmode prefer")
    root_file = "/etc/walwitness/postgres-root.crt"
    for host in HOSTS:
        site.run_script(host, f"mv {root_file} {root_file}.saved")
    with pytest.raises(CommandError, match="(?s)root certificate file.*nothing was changed"):
        site.run_attach("--sslmode verify-full")
    site.run_attach("--sslmode prefer --check")

    for host in HOSTS:
        site.run_script(host, f"mv {root_file}.saved {root_file}")
    site.run_attach("--sslmode verify-full")
    with pytest.raises(CommandError, match="has sslmode='verify-full', not 'prefer'"):
        site.run_attach("--sslmode prefer")
    wait_until(
        lambda: "sslmode=verify-full" in site.run_sql("db2", "SHOW primary_conninfo"),
        "the standby verifies the witness",
    )
    site.run_admin("walwitness promote ledger --to ledger-db2")
    site.run_sql("db2", "CREATE TABLE ledger ()")


def test_revocation_ends_new_connections_to_postgres_and_etcd(attached_site):
    site = attached_site
    site.run_admin("walwitness stream set ledger --no-auto-failover")
    stem = site.issue_certificate("operator:old")
    site.run_admin("walwitness access grant --directory site operator:old")
    assert site.can_log_in(stem) and site.can_reach_etcd(stem)
    script = read_documented_script("security.md", "certificates revoke")
    site.run_admin(script.replace("database:ledger:ledger-machine2", "operator:old"))
    # etcd has the configuration of release 0.2.0.
    downgrade = "sed -i '/CRL_FILE/d; /MAX_TXN_OPS/d' /etc/default/etcd; systemctl restart etcd"
    site.run_script("machine1", downgrade)
    site.set_up_hosts()
    assert site.run_script("machine1", "grep -c ^ETCD_MAX_TXN_OPS=1 /etc/default/etcd") == "1\n"
    site.set_up_node("db1")
    wait_until(lambda: site.can_reach_etcd("site/operator+admin"), "etcd has restarted")
    wait_until(lambda: not site.can_log_in(stem), "PostgreSQL has loaded the list")
    assert site.can_log_in("site/operator+admin")
    assert not site.can_reach_etcd(stem)

    site.run_admin(script.replace("ledger-machine2", "ledger-db1"))
    with pytest.raises(CommandError, match="ledger-db1 is revoked"):
        site.set_up_node("db1")
    site.set_up_hosts()
    host = site.get_stream()["log_host"].removeprefix("host-")
    site.run_script(host, "systemctl restart walwitness")
    refusal = "grep -c 'PostgreSQL at db1:5432: certificate revoked' /run/walwitness.log"
    wait_until(lambda: site.run_script(host, refusal), "the witness refuses the primary")


def test_revoked_standby_is_not_promoted(attached_site):
    site = attached_site
    script = read_documented_script("security.md", "certificates revoke")
    site.run_admin(script.replace("ledger-machine2", "ledger-db2"))
    site.set_up_hosts()
    site.set_up_node("db1")
    wait_until(
        lambda: "certificate revoked" in site.get_stream()["unprotected_reason"],
        "the leader has loaded the list",
    )

    site.run_script("db1", "systemctl stop walwitness-agent@ledger; pg_ctlcluster 15 main stop")

    search = "grep -E 'primary_failed cannot be repaired|activated .* primary=ledger-db2' "
    search += "/run/walwitness-controller.log"
    wait_until(
        lambda: any(site.has_succeeded(host, search) for host in HOSTS), "the failover has ended"
    )
    assert site.get_stream()["primary"] == "ledger-db1"
    site.start_server("db1")
    wait_until(lambda: site.run_sql("db1", "CREATE TABLE ledger (); SELECT 1"), "db1 commits")


def test_renewal_covers_every_certificate_and_undoes_no_revocation(primary_site):
    site = primary_site
    machine4_command = "walwitness-setup host machine4@zone-a --capacity 256MiB"
    stem = "site/witness+host-machine4"
    status_command = f"walwitness status --tls-certificate {stem}.crt --tls-key {stem}.key"
    site.run_admin(machine4_command)
    site.run_admin(status_command)
    site.set_up_node("db1")
    site.run_admin(
        "walwitness certificates create --directory site --host db1 --host ledger.example "
        "database:ledger:ledger-db1; walwitness access revoke witness:host-machine4"
    )

    def read_certificates():
        etcd_certificate = site.run_script("machine1", "cat /etc/etcd/etcd+cluster.crt")
        return {etcd_certificate, site.run_admin("cat site/operator+admin.crt")}

    old_certificates = read_certificates()
    site.set_up_hosts()
    site.run_admin(machine4_command)
    site.set_up_node("db1")
    assert not read_certificates() & old_certificates
    with pytest.raises(CommandError, match="have no access"):
        site.run_admin(status_command)
    hosts_command = "openssl x509 -noout -ext subjectAltName </etc/walwitness-agent/ledger/node.crt"
    assert site.run_script("db1", hosts_command).split()[-2:] == ["DNS:db1,", "DNS:ledger.example"]

    site.run_admin("walwitness certificates revoke --directory site witness:host-machine4")
    site.run_admin("walwitness-setup host db3@zone-a --capacity 256MiB")
    wait_until(lambda: "host-db3" in site.run_admin("walwitness status"), "the new host registers")
    with pytest.raises(CommandError, match="host-machine4 is revoked"):
        site.run_admin(machine4_command)
    site.run_admin("rm site/ca.crl")
    with pytest.raises(CommandError, match="would undo every revocation"):
        site.set_up_hosts()


def test_documented_changes_of_the_operator_key_and_of_the_authority(site):
    old_key = site.run_admin("cat site/operator+admin.key")
    site.run_admin(read_documented_script("security.md", "operator:spare"))
    assert site.run_admin("cat site/operator+admin.key") != old_key
    site.run_admin(
        """walwitness certificates create --directory new operator:new
           walwitness access grant --directory new operator:new"""
    )
    authorities = site.run_admin("cat site/ca.crt new/ca.crt | tee both.crt")
    site.run_admin("cat site/ca.crl new/ca.crl >both.crl")
    for host in HOSTS:
        site.run_script(host, "cat >/etc/etcd/ca.crt; systemctl restart etcd", authorities)
    command = "walwitness status --tls-ca both.crt --tls-crl both.crl "
    command += "--tls-certificate new/operator+new.crt --tls-key new/operator+new.key"
    wait_until(lambda: site.run_admin(command), "etcd accepts the new CA")
