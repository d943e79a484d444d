"""Settings and triggers that are meant for applications hinder no failover or switchover."""

import psycopg
import pytest

from lab import EAST_NODE, HOME_NODE, STREAM, WEST_NODE, wait_until
from postgres_lab import PostgresLab
from test_postgres_agent import get_http_status

LOGIN_TRIGGER = """
CREATE TABLE login_log (user_name text);
CREATE FUNCTION record_login() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_is_in_recovery() THEN INSERT INTO public.login_log VALUES (session_user); END IF;
END $$;
CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION record_login();
ALTER EVENT TRIGGER record_login ENABLE ALWAYS"""


def test_defaults_of_sessions_refuse_no_switchover(start_lab):
    lab = start_lab("--agents", "--replicas=1", lab_type=PostgresLab)
    for name in (HOME_NODE, EAST_NODE):
        lab.alter_system(name, "standard_conforming_strings", "off")
        lab.alter_system(name, "default_transaction_isolation", "serializable")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        wait_until(lambda: not lab.query(EAST_NODE, "SELECT 1"), "the standby has reloaded")
    wait_until(lambda: get_http_status(lab, EAST_NODE, "/replica") == 200, "the standby is healthy")
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, f"--to={EAST_NODE}")
    lab.commit_on_primary("CREATE TABLE payment ()")


def test_login_trigger_blocks_no_new_term(start_lab):
    lab = start_lab(lab_type=PostgresLab)
    if int(lab.query(HOME_NODE, "SHOW server_version_num")[0]) < 170000:
        pytest.skip("login triggers need PostgreSQL 17")
    lab.commit_on_primary(LOGIN_TRIGGER)
    entry = lab.get_stream()
    lab.kill_nodes(entry["log_host"])
    lab.wait_for_term_above(entry["term"])
    lab.kill_nodes(HOME_NODE, wipe=True)
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.commit_on_primary("CREATE TABLE payment ()")
    assert lab.query(primary, "SELECT DISTINCT user_name FROM login_log") == ["postgres"]


def test_status_names_the_settings_that_stop_a_standby(start_lab):
    lab = start_lab("--no-auto-failover", lab_type=PostgresLab)
    settings = {
        "max_connections": 300,
        "max_worker_processes": 9,
        "max_wal_senders": 11,
        "max_prepared_transactions": 2,
        "max_locks_per_transaction": 65,
    }
    for name, value in settings.items():
        lab.alter_system(HOME_NODE, name, value)
    lab.stop_nodes(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, f"--to={HOME_NODE}")

    def get_reason(entry):
        return next(item for item in entry["replicas"] if item["name"] == WEST_NODE)[
            "unpromotable_reason"
        ]

    entry = lab.wait_for_stream("a fix is named", lambda entry: "; run " in get_reason(entry))
    assert "pg_wal_replay_resume" not in get_reason(entry)
    for name, value in settings.items():
        assert f"run ALTER SYSTEM SET {name} = {value} and restart" in get_reason(entry)
        lab.alter_system(WEST_NODE, name, value)
    lab.stop_nodes(WEST_NODE)
    lab.start_nodes(WEST_NODE)
    lab.wait_for_stream("the standby is promotable", lambda entry: not get_reason(entry))
