"""The witness's own client continues the session after each login that libpq supports, and no
session that libpq's TLS checks refuse."""

import re
import signal

import pytest
from lab import run_program, wait_until
from walwitness_lab.postgres_programs import give_to_server_user

PASSWORD = "sécret with:colon"
SESSION_QUERY = """SELECT max(coalesce(version || ' ' || cipher, 'plain'))
    FROM pg_stat_replication JOIN pg_stat_ssl USING (pid) WHERE application_name = 'walwitness_1'"""


class LoginSite:
    """A primary with TLS, and a witness that is restarted for each case."""

    def __init__(self, stream, monkeypatch):
        self.stream, self.monkeypatch = stream, monkeypatch
        stream.start_default()
        self.primary = stream.primary
        self.certificate_directory = self.primary.directory / "certificates"
        self.create_certificates(self.certificate_directory, "witness:server", "witness:client")
        give_to_server_user(self.certificate_directory, is_recursive=True)
        self.password_path = stream.directory / "passwords"
        self.password_path.touch(0o600)
        self.set_witness_password(PASSWORD)
        stream.witness.flags = ("--postgres-passfile", self.password_path)
        (self.primary.data_directory / "pg_ident.conf").write_text("log witness:client walwitness")
        self.primary.append_settings(
            ssl="on",
            ssl_ca_file=self.get_path("ca.crt"),
            ssl_cert_file=self.get_path("witness+server.crt"),
            ssl_key_file=self.get_path("witness+server.key"),
        )

    def create_certificates(self, directory, *identities):
        flags = ("--directory", directory, "--host", self.primary.address[0])
        run_program("walwitness", "certificates", "create", *flags, *identities)

    def get_path(self, name):
        return self.certificate_directory / name

    def set_witness_password(self, password):
        self.password_path.write_text("*:*:*:walwitness:" + password.replace(":", "\\:") + "\n")

    def restart_witness(self, rule, sslmode, **environment):
        """`rule` is the witness's line of pg_hba.conf, without the database, role and address."""
        stream, primary = self.stream, self.primary
        kind, method = rule.split(" ", 1)
        encryption = "md5" if method == "md5" else "scram-sha-256"
        primary.admin.execute(f"SET password_encryption = '{encryption}'")
        primary.admin.execute(f"ALTER ROLE walwitness PASSWORD '{PASSWORD}'")
        stream.configuration.settings["sslmode"] = sslmode
        stream.apply_configuration()
        assert stream.witness.stop_process(signal.SIGTERM) == 0
        (primary.data_directory / "pg_hba.conf").write_text(
            f"local all all trust\n{kind} all,replication walwitness 127.0.0.0/8 {method}\n"
        )
        primary.alter_system("ssl", "on")
        wait_until(lambda: not primary.query(SESSION_QUERY), "the former WAL sender has ended")
        with self.monkeypatch.context() as context:
            for name, value in environment.items():
                context.setenv(name, str(value))
            stream.restart_witness(stream.witness)

    def expect_streaming(self, expected_session):
        """Commits WAL that spans many messages and TLS records."""
        wait_until(lambda: self.stream.get_status().is_primary_connected, "the witness streams")
        self.stream.commit_rows(3000)
        assert self.primary.query(SESSION_QUERY).startswith(expected_session)

    def expect_refusal(self, reason):
        self.stream.wait_for_reason(reason)
        assert not self.stream.get_status().is_primary_connected


@pytest.fixture
def site(postgres_stream, monkeypatch):
    return LoginSite(postgres_stream, monkeypatch)


def test_witness_streams_after_each_login_method(site):
    for method in ("password", "md5", "scram-sha-256"):
        site.restart_witness(f"hostnossl {method}", "prefer")
        site.expect_streaming("plain")
    site.restart_witness("hostssl scram-sha-256", "allow", PGCHANNELBINDING="require")
    site.expect_streaming("TLSv1.3")
    key_path = site.stream.directory / "client.key"
    key_path.touch(0o600)
    key_path.write_bytes(site.get_path("witness+client.key").read_bytes())
    site.restart_witness(
        "hostssl cert map=log",
        "verify-full",
        PGSSLROOTCERT=site.get_path("ca.crt"),
        PGSSLCERT=site.get_path("witness+client.crt"),
        PGSSLKEY=key_path,
    )
    site.expect_streaming("TLSv1.3")
    site.restart_witness("hostssl scram-sha-256", "require", PGSSLMAXPROTOCOLVERSION="TLSv1.2")
    site.expect_streaming("TLSv1.2")
    witness_log = site.stream.witness.log_path.read_text()
    layers = re.findall(r"the (\S+) session with \S+ in (.+) record layer", witness_log)
    assert set(layers) == {("TLSv1.3", "the built-in"), ("TLSv1.2", "OpenSSL's")}
    assert "SSL error" not in site.primary.log_path.read_text()


def test_witness_refuses_each_login_that_fails_a_check(site):
    site.restart_witness("hostssl cert map=log", "require")
    site.expect_refusal("requires a valid client certificate")
    site.restart_witness("host md5", "require", PGCHANNELBINDING="require")
    site.expect_refusal("channel binding required")

    other_directory = site.stream.directory / "other"
    site.create_certificates(other_directory, "witness:other")
    site.restart_witness("host trust", "verify-ca", PGSSLROOTCERT=other_directory / "ca.crt")
    site.expect_refusal("certificate verify failed")

    flags = ("--directory", site.certificate_directory)
    run_program("walwitness", "certificates", "create", *flags, "--host=a.test", "witness:server")
    give_to_server_user(site.certificate_directory, is_recursive=True)
    root_certificate = {"PGSSLROOTCERT": site.get_path("ca.crt")}
    site.restart_witness("host trust", "verify-full", **root_certificate)
    site.expect_refusal("does not match host name")
    site.restart_witness("host trust", "verify-ca", **root_certificate)
    site.expect_streaming("TLSv1.3")

    run_program("walwitness", "certificates", "revoke", *flags, "witness:server")
    crl_path = site.get_path("ca.crl")
    site.restart_witness("host trust", "verify-ca", PGSSLCRL=crl_path, **root_certificate)
    site.expect_refusal("certificate verify failed")

    site.set_witness_password("wrong")
    site.restart_witness("host scram-sha-256", "disable")
    site.expect_refusal("password authentication failed")
