"""With --tls, every link of a PostgreSQL lab is encrypted and authenticated."""

import psycopg
import pytest

from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE, wait_until
from postgres_lab import retry_sql

# The tests' own sessions and the lab's psql are no link of the product.
SESSIONS_QUERY = """
    SELECT ARRAY[ssl::text, coalesce(client_dn, '')]
    FROM pg_stat_activity JOIN pg_stat_ssl USING (pid)
    WHERE starts_with(application_name, 'walwitness') OR backend_type = 'walsender'"""


def wait_for_clients(lab, name, *identities):
    """Checks each session of the product on `name`, until each of `identities` has had one."""
    client_names = set()

    def has_seen_all():
        for is_encrypted, client_name in lab.query(name, SESSIONS_QUERY):
            assert is_encrypted == "true"
            client_names.add(client_name)
        return all(f"CN={identity}" in " ".join(client_names) for identity in identities)

    retry_sql(has_seen_all, f"{identities} connect to {name}")


def test_every_link_of_a_postgres_lab_uses_tls(start_postgres):
    lab, workload = start_postgres("--tls", "--agents")

    wait_for_clients(lab, HOME_NODE, f"witness:{LOG_HOST}", "controller:")
    for name in (HOME_NODE, EAST_NODE, WEST_NODE):
        wait_for_clients(lab, name, f"database:{STREAM}:{name}")
    for name in (EAST_NODE, WEST_NODE):
        assert "sslmode=require" in lab.query(name, "SELECT conninfo FROM pg_stat_wal_receiver")[0]
    with psycopg.connect(lab.get_conninfo(HOME_NODE), sslmode="disable") as connection:
        assert connection.execute("SELECT 1").fetchone() == (1,)
    workload.verify_nodes()

    # The readiness check's probe is refused without a warning, unlike any other client.
    (port,) = lab.query(EAST_NODE, "SELECT sender_port FROM pg_stat_wal_receiver")
    address = f"host=127.0.0.1 port={port} sslmode=disable"
    for user in ("walwitness_check", "other"):
        with pytest.raises(psycopg.OperationalError, match="accepts only TLS"):
            psycopg.connect(address, user=user, gssencmode="disable")
    wait_until(lambda: "user 'other'" in lab.read_log(LOG_HOST), "the refusal is logged")
    assert "walwitness_check" not in lab.read_log(LOG_HOST)
