"""Mistakes and resource limits of PostgreSQL nodes.

journal/protection-campaign.md lists the bug reports that they come from.
"""

import contextlib
import functools
import os
import signal

import psycopg

from cluster_mistakes import DISABLING, HARMLESS, REPAIRABLE, get_pid, start_if_dead
from lab import HOME_NODE
from postgres_lab import ADMINISTRATIVE, retry_sql
from protection_case import register_mistake

# The preferred key of the advisory lock that serializes the changes of a node.
ADVISORY_LOCK_KEY = 8602275989016047219
# Nodes of other zones connect through the lab's proxy, from 127.0.0.1.
OWN_ZONE_NETWORK = "127.1.0.0/16"
register_postgres_mistake = functools.partial(register_mistake, databases=("postgres",))


def reload_node(cluster, name):
    node = cluster.lab.refresh_nodes()[name]
    if node["state"] != "dead":
        os.kill(node["pid"], signal.SIGHUP)


def edit_file(cluster, name, file_name, prefix="", suffix="", needs_reload=True):
    path = cluster.lab.get_data_directory(name) / file_name

    def remove_edit():
        if path.exists():
            path.write_text(path.read_text().replace(prefix or suffix, "", 1))
            reload_node(cluster, name)

    path.write_text(prefix + path.read_text() + suffix)
    cluster.corrections.callback(remove_edit)
    if needs_reload:
        reload_node(cluster, name)


def add_settings(cluster, name, *lines, needs_reload=True):
    suffix = "".join(f"{line}\n" for line in lines)
    edit_file(cluster, name, "postgresql.conf", suffix=suffix, needs_reload=needs_reload)


def add_hba_lines(cluster, name, *lines):
    edit_file(cluster, name, "pg_hba.conf", prefix="".join(f"{line}\n" for line in lines))


def restart_node(cluster, name):
    cluster.lab.stop_nodes(name)
    cluster.lab.start_nodes(name)


def leak_connections(cluster, connect):
    """Takes each connection slot that becomes free, as a pool without a limit would."""
    connections = []

    def open_connections(stop_event):
        while not stop_event.is_set():
            connections.append(connect())

    def close_connections():
        for connection in connections:
            connection.close()

    cluster.corrections.callback(close_connections)
    cluster.repeat_in_thread(cluster.corrections, open_connections)


def require_password(cluster, statement):
    """The lab trusts loopback. The password file of its log hosts has the password `first`."""
    cluster.lab.commit_on_primary("ALTER ROLE walwitness PASSWORD 'first'")
    databases = ("all", "replication")
    for name in cluster.database_nodes:
        lines = (f"host {database} walwitness 127.0.0.0/8 scram-sha-256" for database in databases)
        add_hba_lines(cluster, name, *lines)
    cluster.lab.commit_on_primary(statement)


def restrict_role(cluster, statement):
    cluster.lab.commit_on_primary(statement)
    cluster.is_correctable = False


@register_postgres_mistake(DISABLING)
def misspell_parameter(cluster, replica):
    add_settings(cluster, replica, "checkpoint_segments = 32")


@register_postgres_mistake(DISABLING)
def leave_syntax_error_without_reload(cluster, replica):
    add_settings(cluster, replica, "log_line_prefix = '%m", needs_reload=False)


@register_postgres_mistake(DISABLING)
def include_missing_file(cluster, replica):
    add_settings(cluster, replica, "include 'tuning.conf'", needs_reload=False)


@register_postgres_mistake(HARMLESS)
def leave_restart_pending(cluster, replica):
    add_settings(cluster, replica, "shared_buffers = 48MB", "max_connections = 120")


@register_postgres_mistake(HARMLESS)
def tune_standby(cluster, replica):
    add_settings(cluster, replica, "work_mem = 16MB", "hot_standby_feedback = on")


@register_postgres_mistake(HARMLESS)
def set_short_session_timeouts(cluster, replica):
    names = ("statement_timeout", "lock_timeout", "idle_session_timeout")
    add_settings(cluster, replica, *(f"{name} = 50ms" for name in names))


@register_postgres_mistake(HARMLESS)
def change_output_formats(cluster, replica):
    lines = ("datestyle = 'German'", "timezone = 'Asia/Kolkata'", "bytea_output = escape")
    add_settings(cluster, replica, *lines, "client_min_messages = debug1")


@register_postgres_mistake(REPAIRABLE)
def default_to_serializable(cluster, replica):
    add_settings(cluster, replica, "default_transaction_isolation = serializable")


@register_postgres_mistake(DISABLING)
def default_to_read_only(cluster, replica):
    add_settings(cluster, replica, "default_transaction_read_only = on")


@register_postgres_mistake(DISABLING)
def disable_fsync(cluster, replica):
    add_settings(cluster, replica, "fsync = off")


@register_postgres_mistake(DISABLING)
def delay_replay(cluster, replica):
    add_settings(cluster, replica, "recovery_min_apply_delay = 3h")


@register_postgres_mistake(DISABLING)
def pause_replay(cluster, replica):
    cluster.lab.query(replica, "SELECT pg_wal_replay_pause()")
    statement = "SELECT pg_wal_replay_resume() WHERE pg_is_in_recovery()"
    cluster.corrections.callback(cluster.lab.query, replica, statement)


@register_postgres_mistake(DISABLING)
def preload_missing_library(cluster, replica):
    line = "session_preload_libraries = 'auto_explian'\n"
    edit_file(cluster, replica, "postgresql.auto.conf", suffix=line)


@register_postgres_mistake(DISABLING)
def disable_hot_standby(cluster, replica):
    cluster.corrections.callback(restart_node, cluster, replica)
    add_settings(cluster, replica, "hot_standby = off")
    restart_node(cluster, replica)


@register_postgres_mistake(DISABLING)
def omit_replication_hba_line(cluster, replica):
    add_hba_lines(cluster, replica, "host replication all 127.0.0.0/8 reject")


@register_postgres_mistake(DISABLING)
def omit_log_host_sql_hba_line(cluster, replica):
    add_hba_lines(cluster, replica, "host all walwitness 127.0.0.0/8 reject")


@register_postgres_mistake(REPAIRABLE)
def reject_controller_of_own_zone(cluster, replica):
    add_hba_lines(cluster, replica, f"host all postgres {OWN_ZONE_NETWORK} reject")


@register_postgres_mistake(HARMLESS)
def reject_log_hosts_of_own_zone(cluster, replica):
    add_hba_lines(cluster, replica, f"host replication all {OWN_ZONE_NETWORK} reject")


@register_postgres_mistake(HARMLESS)
def break_hba_syntax(cluster, replica):
    """The server refuses the file and keeps its previous rules."""
    add_hba_lines(cluster, replica, "host all reporting 10.0.0.0/8 scram")


@register_postgres_mistake(DISABLING)
def write_protect_auto_configuration(cluster, replica):
    path = cluster.lab.get_data_directory(replica) / "postgresql.auto.conf"
    path.chmod(0o400)
    cluster.corrections.callback(path.chmod, 0o600)


@register_postgres_mistake(DISABLING)
def write_protect_wal_directory(cluster, replica):
    path = cluster.lab.get_data_directory(replica) / "pg_wal"
    path.chmod(0o500)
    cluster.lab.expected_dead_nodes.add(replica)
    cluster.corrections.callback(start_if_dead, cluster, replica)
    cluster.corrections.callback(path.chmod, 0o700)


@register_postgres_mistake(DISABLING)
def use_all_replication_slots(cluster, replica):
    statement = """
        SELECT pg_create_physical_replication_slot('backup_' || n) FROM generate_series(
            (SELECT count(*) + 1 FROM pg_replication_slots),
            current_setting('max_replication_slots')::int) n"""
    retry_sql(lambda: cluster.lab.query(replica, statement), "the slots exist")
    statement = """SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
        WHERE slot_name LIKE 'backup%'"""
    cluster.corrections.callback(cluster.lab.query, replica, statement)


@register_postgres_mistake(HARMLESS)
def leave_unused_slot(cluster, replica):
    cluster.lab.query(replica, "SELECT pg_create_physical_replication_slot('backup', true)")


@register_postgres_mistake(DISABLING)
def use_all_wal_senders(cluster, replica):
    conninfo = cluster.lab.get_conninfo(replica)
    leak_connections(cluster, lambda: psycopg.connect(conninfo, replication="true"))


@register_postgres_mistake(REPAIRABLE)
def use_all_standby_connections(cluster, replica):
    leak_connections(cluster, lambda: cluster.connect_application(replica))


@register_postgres_mistake(HARMLESS)
def block_replay_with_reader(cluster, replica):
    table = replica.replace("-", "_")
    add_settings(cluster, replica, "max_standby_streaming_delay = -1")
    cluster.lab.commit_on_primary(f"CREATE TABLE {table} (); GRANT ALL ON {table} TO application")
    reader = retry_sql(lambda: cluster.connect_application(replica), "the reader connects")
    cluster.corrections.callback(reader.close)
    retry_sql(lambda: reader.execute(f"TABLE {table}"), "the table is replayed")
    reader.execute(f"BEGIN; TABLE {table}")
    cluster.lab.commit_on_primary(f"ALTER TABLE {table} ADD COLUMN note text")


@register_postgres_mistake(HARMLESS)
def hold_advisory_lock(cluster, replica):
    session = retry_sql(lambda: cluster.connect_application(replica), "the session connects")
    cluster.corrections.callback(session.close)
    retry_sql(lambda: session.execute(f"SELECT pg_advisory_lock({ADVISORY_LOCK_KEY})"), "a lock")


@register_postgres_mistake(DISABLING)
def begin_smart_shutdown(cluster, replica):
    session = cluster.lab.connect(replica)
    os.kill(get_pid(cluster, replica), signal.SIGTERM)
    cluster.lab.expected_dead_nodes.add(replica)
    cluster.corrections.callback(cluster.lab.run_lab, "start", replica)
    cluster.corrections.callback(cluster.lab.kill_nodes, replica)
    cluster.cleanups.callback(session.close)


@register_postgres_mistake(DISABLING)
def promote_by_hand(cluster, replica):
    cluster.lab.expected_dead_nodes.add(replica)
    with contextlib.suppress(psycopg.OperationalError):
        cluster.lab.query(replica, "SELECT pg_promote()")
    cluster.is_correctable = False


@register_postgres_mistake(REPAIRABLE)
def point_standby_at_primary(cluster, replica):
    cluster.lab.alter_system(replica, "primary_slot_name", "")
    cluster.lab.alter_system(replica, "primary_conninfo", cluster.lab.get_conninfo(HOME_NODE))
    cluster.is_correctable = False


@register_postgres_mistake(REPAIRABLE)
def reset_all_standby_settings(cluster, replica):
    cluster.lab.query(replica, "ALTER SYSTEM RESET ALL")
    reload_node(cluster, replica)
    cluster.is_correctable = False


@register_postgres_mistake(DISABLING)
def rotate_password_only_in_database(cluster):
    require_password(cluster, "ALTER ROLE walwitness PASSWORD 'second'")


@register_postgres_mistake(HARMLESS)
def rotate_password_everywhere(cluster):
    require_password(cluster, "ALTER ROLE walwitness PASSWORD 'second'")
    cluster.password_path.write_text("*:*:*:walwitness:second\n")


@register_postgres_mistake(DISABLING)
def let_password_expire(cluster):
    require_password(cluster, "ALTER ROLE walwitness VALID UNTIL '2020-01-01'")


@register_postgres_mistake(DISABLING)
def make_password_file_readable(cluster):
    """libpq ignores such a file."""
    require_password(cluster, "SELECT")
    cluster.password_path.chmod(0o644)


@register_postgres_mistake(DISABLING)
def remove_replication_attribute(cluster):
    restrict_role(cluster, "ALTER ROLE walwitness NOREPLICATION")


@register_postgres_mistake(DISABLING)
def revoke_connect(cluster):
    statement = "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC"
    restrict_role(cluster, f"GRANT CONNECT ON DATABASE postgres TO application; {statement}")


@register_postgres_mistake(HARMLESS)
def restrict_connect_as_documented(cluster):
    cluster.lab.commit_on_primary(
        "GRANT CONNECT ON DATABASE postgres TO application, walwitness;"
        "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC"
    )


@register_postgres_mistake(HARMLESS)
def set_role_timeouts(cluster):
    for name in ("statement_timeout", "idle_session_timeout"):
        cluster.lab.commit_on_primary(f"ALTER ROLE walwitness SET {name} = '50ms'")


@register_postgres_mistake(DISABLING)
def clear_synchronous_standby_names(cluster):
    cluster.lab.alter_system(HOME_NODE, "synchronous_standby_names", "")
    cluster.is_correctable = False


@register_postgres_mistake(HARMLESS)
def use_all_primary_connections(cluster):
    leak_connections(cluster, lambda: cluster.connect_application(HOME_NODE))


@register_postgres_mistake(HARMLESS)
def commit_large_transaction(cluster):
    message = "pg_logical_emit_message(true, 'bulk', repeat('x', 1048576))"
    cluster.lab.commit_on_primary(f"SELECT count({message}) FROM generate_series(1, 100)")


@register_postgres_mistake(HARMLESS)
def leave_transaction_open(cluster):
    session = cluster.lab.connect(HOME_NODE, ADMINISTRATIVE)
    cluster.corrections.callback(session.close)
    session.execute("BEGIN; CREATE TABLE migration AS SELECT 1")
