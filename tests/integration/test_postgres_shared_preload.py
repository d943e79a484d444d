"""`attach` adds the module to shared_preload_libraries, and agents restart the standbys."""

import re
import shutil
import signal
import subprocess

import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, STREAM, WEST_NODE, CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from standalone_postgres import POSTGRES_DIRECTORY
from test_postgres_attach import STREAM as ATTACHED_STREAM
from test_postgres_attach import cluster  # noqa: F401
from test_postgres_missing_tablespace import unmount_tablespace
from test_postgres_rejoin_files import ROW_COUNT, count_accounts, link_directories

RESTART_LOCK_KEY = 8602275993311014515
START_TIME = "SELECT pg_postmaster_start_time()"


def restart_server(server):
    server.stop_server(signal.SIGINT)
    server.start_server()


def copy_library(path):
    pg_config = [POSTGRES_DIRECTORY / "pg_config", "--pkglibdir"]
    library_directory = subprocess.check_output(pg_config, text=True).strip()
    shutil.copy(f"{library_directory}/auto_explain.so", path)


def wait_for_pending_restarts(lab, names, stream=STREAM):
    return lab.wait_for_stream(
        f"{names} need a restart", lambda entry: set(entry["pending_restarts"]) == names, stream
    )


def test_attach_and_detach_keep_the_other_libraries(cluster):  # noqa: F811
    lab, primary, standby = cluster.lab, cluster.primary, cluster.standby
    library = primary.directory / """it's a "quoted", name.so"""
    copy_library(library)
    # Neither list is in effect yet.
    literal = str(library).replace("'", "''")
    standby.admin.execute(f"ALTER SYSTEM SET shared_preload_libraries = '{literal}', plpgsql")
    with (primary.data_directory / "postgresql.conf").open("a") as file:
        file.write("shared_preload_libraries = ' auto_explain ,\"plpgsql\"'\n")
    quoted_library = '"{}"'.format(str(library).replace('"', '""'))

    assert "is protected" in cluster.attach()
    wait_for_pending_restarts(lab, {primary.name, standby.name}, ATTACHED_STREAM)
    assert f"needs a restart of {primary.name}" in lab.run_walwitness("status")
    with pytest.raises(CommandError, match="streams with a problem: 1"):
        lab.run_walwitness("status", "--check")
    restart_server(standby)
    wait_for_pending_restarts(lab, {primary.name}, ATTACHED_STREAM)
    with lab.pause_nodes(*CONTROLLERS):
        restart_server(primary)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"], ATTACHED_STREAM)
    wait_for_pending_restarts(lab, set(), ATTACHED_STREAM)
    cluster.attach()
    for server, others in ((primary, "auto_explain"), (standby, quoted_library)):
        expected_list = f'{others}, plpgsql, "{primary.module_path}"'
        assert server.get_setting("shared_preload_libraries") == expected_list

    assert "is not preloaded" not in primary.log_path.read_text()
    with (standby.data_directory / "postgresql.conf").open("a") as file:
        file.write("shared_preload_libraries = '$libdir/plpgsql.so, passwordcheck'\n")
    restart_server(standby)
    ignored_libraries = re.findall(r'"(.*)" is not preloaded', standby.log_path.read_text())
    assert ignored_libraries == ["passwordcheck"]

    lab.run_walwitness("stream", "delete", ATTACHED_STREAM)
    assert "shared_preload" not in (primary.data_directory / "postgresql.auto.conf").read_text()
    restart_server(standby)
    assert standby.get_setting("shared_preload_libraries") == f"{quoted_library}, plpgsql"


def test_attach_without_the_module_removes_the_preload_of_the_setup(cluster):  # noqa: F811
    servers = (cluster.primary, cluster.standby)
    for server in servers:
        with (server.data_directory / "postgresql.auto.conf").open("a") as file:
            file.write("walwitness.enforce = detached\n")
            file.write(f"shared_preload_libraries = 'plpgsql, {server.module_path}'\n")
    nodes = (f"--primary={servers[0].specification}", f"--standby={servers[1].specification}")
    cluster.lab.run_walwitness("postgres", "attach", ATTACHED_STREAM, *nodes, "--no-module")
    for server in servers:
        settings = (server.data_directory / "postgresql.auto.conf").read_text()
        assert "shared_preload_libraries = 'plpgsql'\n" in settings
        assert "walwitness.enforce" not in settings


def use_session_preload(lab, *standbys):
    """Gives the standbys the state in which release 0.3.0 has attached them, and returns the
    module's path."""
    (module,) = lab.query(HOME_NODE, "SHOW shared_preload_libraries")
    module = module.strip('"')
    for name in standbys:
        lab.alter_system(name, "session_preload_libraries", module)
        lab.stop_nodes(name)
        with (lab.get_data_directory(name) / "postgresql.conf").open("a") as file:
            file.write("shared_preload_libraries = ''\n")
        lab.start_nodes(name)
    wait_for_pending_restarts(lab, set(standbys))
    return module


def attach_again(lab, module):
    nodes = [
        f"--{'primary' if name == HOME_NODE else 'standby'}={name}={lab.nodes[name]['address']}"
        for name in lab.list_database_nodes()
    ]
    lab.run_walwitness("postgres", "attach", STREAM, *nodes, f"--module={module}")


def wait_for_refusal(lab, name, reason):
    wait_until(lambda: reason in lab.read_log(name), f"the agent of {name} reports '{reason}'")


def test_agents_restart_one_standby_at_a_time(start_lab):
    lab = start_lab("--agents", lab_type=PostgresLab)
    module = use_session_preload(lab, EAST_NODE, WEST_NODE)
    start_times = {name: lab.query(name, START_TIME) for name in lab.list_database_nodes()}
    # The agent must not apply a change that the operator has not finished.
    lab.alter_system(WEST_NODE, "max_connections", "5")
    with lab.connect(HOME_NODE) as holder:
        holder.execute("SELECT pg_advisory_lock(%s)", [RESTART_LOCK_KEY])
        attach_again(lab, module)
        wait_for_refusal(lab, EAST_NODE, "another standby is restarting")
        wait_for_refusal(lab, WEST_NODE, "other changes of max_connections")
        assert start_times == {name: lab.query(name, START_TIME) for name in start_times}
        lab.query(WEST_NODE, "ALTER SYSTEM RESET max_connections")
        lab.query(WEST_NODE, "SELECT pg_reload_conf()")

    def have_restarted():
        entry = lab.get_stream()
        assert any(replica["is_connected"] for replica in entry["replicas"])
        are_promotable = all(replica["is_promotable"] for replica in entry["replicas"])
        return are_promotable and not entry["pending_restarts"]

    wait_until(have_restarted, "both standbys have the module")
    for name in (EAST_NODE, WEST_NODE):
        assert lab.query(name, "SHOW walwitness.covers_replication") == ["on"]
    assert lab.query(HOME_NODE, START_TIME) == start_times[HOME_NODE]


def test_agent_keeps_a_standby_that_would_not_start(start_lab, server_directory):
    lab = start_lab("--agents", lab_type=PostgresLab)
    module = use_session_preload(lab, EAST_NODE)
    library, directory = server_directory / "extra.so", lab.get_data_directory(EAST_NODE)
    copy_library(library)
    lab.stop_nodes(EAST_NODE)
    with (directory / "postgresql.conf").open("a") as file:
        file.write(f"shared_preload_libraries = '{library}'\n")
    lab.start_nodes(EAST_NODE)
    start_time = retry_sql(lambda: lab.query(EAST_NODE, START_TIME), "the standby answers")
    library.unlink()
    attach_again(lab, module)
    wait_for_refusal(lab, EAST_NODE, "extra.so is missing")

    rules = (directory / "pg_hba.conf").read_text()
    (directory / "pg_hba.conf").write_text(rules + "invalid\n")
    wait_for_refusal(lab, EAST_NODE, "pg_hba.conf has an error in line 3")
    assert lab.query(EAST_NODE, START_TIME) == start_time

    copy_library(library)
    (directory / "pg_hba.conf").write_text(rules)
    wait_for_pending_restarts(lab, set())


@pytest.fixture
def tablespace_lab(start_lab, server_directory):
    """Returns a lab with a tablespace, whose only standby has been attached but not restarted."""
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    link_directories(lab, server_directory)
    lab.start_nodes(EAST_NODE)
    retry_sql(lambda: lab.query(EAST_NODE, START_TIME), "the standby answers")
    attach_again(lab, use_session_preload(lab, EAST_NODE))
    return lab


def test_standby_with_a_tablespace_is_promotable_only_after_its_restart(tablespace_lab):
    lab = tablespace_lab
    problem = "can lose changes of a tablespace"
    lab.wait_for_stream("it says why", lambda entry: problem in entry["unprotected_reason"])
    lab.stop_nodes(EAST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])


def test_tablespace_that_is_mounted_again_unobserved_has_every_table(
    tablespace_lab, server_directory
):
    lab = tablespace_lab
    lab.stop_nodes(EAST_NODE)
    mount_tablespace = unmount_tablespace(server_directory / "a=b")
    with lab.pause_nodes(*CONTROLLERS):
        lab.start_nodes(EAST_NODE)
        lab.query(HOME_NODE, "CREATE TABLE payment TABLESPACE fast AS SELECT 1", options="")
        lab.query(HOME_NODE, "CHECKPOINT")
        lab.wait_until_stopped(EAST_NODE)
        mount_tablespace()
    lab.start_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE)
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT
    assert retry_sql(lambda: lab.query(EAST_NODE, "TABLE payment"), "it answers") == [1]
