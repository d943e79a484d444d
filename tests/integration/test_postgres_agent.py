"""Labs with an agent beside each node. No test repairs a node itself."""

import fcntl
import http.client
import json
import os
import re
import shlex
import signal
import subprocess

import pytest

from etcd_backup import run_as_operator
from lab import EAST_NODE, ETCD_MEMBERS, HOME_NODE, STREAM, WEST_NODE
from lab import CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_as_server_user, run_rejoin
from standalone_postgres import POSTGRES_DIRECTORY, SERVER_USER_ARGUMENTS
from walwitness_lab.postgres_programs import give_to_server_user


def get_http_status(lab, name, path, method="GET"):
    connection = http.client.HTTPConnection(lab.nodes[name]["http_address"])
    connection.request(method, path)
    with connection.getresponse() as response:
        return response.status


def wait_for_roles(lab):
    """Returns the primary, once the agents and the witness agree that every node has its role."""

    def get_primary():
        entry = lab.get_stream()
        replicas = entry["replicas"]
        is_healthy = get_http_status(lab, entry["primary"], "/primary") == 200 and all(
            replica["is_connected"] and get_http_status(lab, replica["name"], "/replica") == 200
            for replica in replicas
        )
        if not is_healthy or entry["agent_progress"]:
            raise CommandError(entry)
        return entry["primary"]

    return wait_until(get_primary, "every node has its role")


def wait_for_progress(lab, name, text):
    lab.wait_for_stream(
        f"the agent of {name} reports '{text}'",
        lambda entry: text in entry["agent_progress"].get(name, ""),
    )


def test_agents_repair_deposed_wiped_and_crashed_nodes_with_their_own_identities(start_postgres):
    lab, workload = start_postgres("--agents", "--tls")
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert wait_for_roles(lab) == EAST_NODE
    assert lab.count_base_backups() == 0
    lab.kill_nodes(EAST_NODE, wipe=True)
    lab.wait_for_new_primary(EAST_NODE)
    wait_for_roles(lab)
    assert lab.count_base_backups() == 1
    for name in lab.list_database_nodes():
        os.kill(lab.refresh_nodes()[name]["pid"], signal.SIGKILL)
        wait_for_roles(lab)
    workload.verify_nodes()


def test_roles_follow_the_confirmed_term_and_need_no_registry(start_postgres):
    lab, workload = start_postgres("--agents")
    wait_for_roles(lab)
    lab.run_lab("pause", *ETCD_MEMBERS)
    for name, expected_statuses in ((HOME_NODE, [200, 503, 200]), (EAST_NODE, [503, 200, 200])):
        paths = ("/primary", "/replica", "/health")
        wait_until(
            lambda: [get_http_status(lab, name, path) for path in paths] == expected_statuses,
            f"{name} answers {expected_statuses}",
        )
    wait_until(lambda: get_http_status(lab, HOME_NODE, "/", "OPTIONS") == 200, "OPTIONS works")
    assert get_http_status(lab, HOME_NODE, "/other") == 404
    lab.run_lab("resume", *ETCD_MEMBERS)
    lab.run_lab("partition", HOME_NODE)
    assert get_http_status(lab, HOME_NODE, "/primary") == 503
    lab.wait_for_new_primary(HOME_NODE)
    assert get_http_status(lab, HOME_NODE, "/primary") == 503
    lab.run_lab("heal")
    assert wait_for_roles(lab) != HOME_NODE
    workload.verify_nodes()


def test_probe_session_neither_delays_a_smart_shutdown_nor_hides_it(start_postgres):
    lab, workload = start_postgres("--agents")
    wait_for_roles(lab)
    workload.stop_threads()
    lab.expected_dead_nodes.update((EAST_NODE, WEST_NODE))
    paths = [lab.get_data_directory(name) / "postmaster.pid" for name in (EAST_NODE, WEST_NODE)]
    # This client keeps EAST_NODE in its shutdown. The agent of WEST_NODE gets no further request.
    with lab.connect(EAST_NODE):
        for lock_path in paths:
            os.kill(int(lock_path.read_text().split()[0]), signal.SIGTERM)
        wait_until(lambda: "stopping" in paths[0].read_text(), "the shutdown has begun")
        for path in ("/replica", "/read-only", "/health"):
            assert get_http_status(lab, EAST_NODE, path) == 503
    wait_until(lambda: not any(path.exists() for path in paths), "both shutdowns have ended")


def test_agent_reports_a_standby_whose_postmaster_accepts_no_connection(start_postgres):
    lab, _ = start_postgres("--agents")
    wait_for_roles(lab)
    pid = lab.refresh_nodes()[EAST_NODE]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: get_http_status(lab, EAST_NODE, "/replica") == 503, "it is down")
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_for_roles(lab)


def test_agent_logs_a_refused_login_of_its_health_checks_once(start_postgres):
    lab, _ = start_postgres("--agents")
    wait_for_roles(lab)
    path = lab.get_data_directory(EAST_NODE) / "pg_hba.conf"
    rules = path.read_text()
    with lab.connect(EAST_NODE) as session:
        path.write_text("local all all reject\nhost all all all reject\n" + rules)
        session.execute("SELECT pg_reload_conf()")

        def count_refusals():
            session.execute(
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
                " WHERE application_name = 'walwitness_agent'"
            )
            get_http_status(lab, EAST_NODE, "/health")
            return len(re.findall("health checks fail.*pg_hba.conf", lab.read_log(EAST_NODE)))

        wait_until(count_refusals, "the agent logs the refusal")
        assert [count_refusals() for _ in range(3)] == [1, 1, 1]
        path.write_text(rules)
        session.execute("SELECT pg_reload_conf()")
    wait_for_roles(lab)
    assert "health checks can log in again" in lab.read_log(EAST_NODE)


def test_server_that_was_shut_down_stays_down_and_resyncs_after_its_start(start_postgres):
    lab, workload = start_postgres("--agents", "--stream-cap=64MiB")
    lab.stop_nodes(WEST_NODE)
    wait_for_progress(lab, WEST_NODE, "was shut down")
    os.kill(lab.nodes[WEST_NODE]["agent_pid"], signal.SIGTERM)
    lab.write_log(80)
    lab.wait_for_replica_state(WEST_NODE, "broken")
    lab.run_lab("kill", WEST_NODE)
    wait_until(lambda: lab.read_log(WEST_NODE).count("was shut down, and") == 2, "it restarts")
    assert lab.refresh_nodes()[WEST_NODE]["state"] == "dead"
    assert get_http_status(lab, WEST_NODE, "/health") == 503
    lab.start_nodes(WEST_NODE)
    wait_for_roles(lab)
    assert lab.count_base_backups() == 1
    workload.verify_nodes()


def test_standby_that_a_controller_stopped_as_diverged_is_rejoined(start_postgres):
    lab, workload = start_postgres("--agents")
    wait_for_roles(lab)
    # What a controller does: this setting, and then a fast shutdown.
    lab.query(WEST_NODE, "ALTER SYSTEM SET primary_slot_name = 'walwitness_diverged'")
    lab.stop_nodes(WEST_NODE)
    wait_until(lambda: "a controller has stopped it" in lab.read_log(WEST_NODE), "it is rejoined")
    wait_for_roles(lab)
    workload.verify_nodes()


def test_only_copy_of_dropped_commits_is_kept(start_postgres):
    lab, workload = start_postgres("--agents", "--no-auto-failover")
    workload.stop_threads()
    for name in (EAST_NODE, WEST_NODE):
        lab.run_lab("partition", name, "home")
    lab.commit_on_primary("CREATE TABLE only_copy ()")
    (table_path,) = lab.query(HOME_NODE, "SELECT pg_relation_filepath('only_copy')")
    lab.run_lab("pause", HOME_NODE)
    lab.kill_nodes(lab.get_stream()["log_host"], wipe=True)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE, "--allow-data-loss")
    # Any earlier, the proxy would deliver the WAL that it holds, and no commit would be dropped.
    lab.run_lab("heal")
    assert lab.query(EAST_NODE, "SELECT to_regclass('only_copy')") == [None]
    lab.kill_nodes(HOME_NODE)
    wait_for_progress(lab, HOME_NODE, "may hold the only copy")
    assert (lab.get_data_directory(HOME_NODE) / table_path).exists()


def test_rejoin_of_an_operator_resets_the_backoff(start_postgres):
    lab, _ = start_postgres("--agents")
    data_directory = lab.get_data_directory(WEST_NODE)
    path = data_directory / "postgresql.conf"
    content = path.read_text()
    path.write_text(content + "not a setting\n")
    lab.kill_nodes(WEST_NODE)

    def list_delays():
        """Returns the delays that the agent has logged since it last saw a rejoin."""
        text = lab.read_log(WEST_NODE).rpartition("an operator's rejoin is running")[2]
        return re.findall(r"the next repair can start in (\S+)", text)

    wait_until(lambda: "2s" in list_delays(), "the delay has doubled")
    # A rejoin holds this lock.
    work_directory = data_directory.with_name(data_directory.name + ".rejoin")
    run_as_server_user("mkdir", "-p", work_directory)
    descriptor = os.open(work_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        wait_for_progress(lab, WEST_NODE, "an operator's rejoin is running")
    finally:
        os.close(descriptor)
    assert wait_until(list_delays, "the next repair has failed")[0] == "1s"
    path.write_text(content)
    wait_for_roles(lab)


def test_invalid_configuration_is_reported_and_replaces_no_data(start_postgres):
    lab, workload = start_postgres("--agents")
    path = lab.get_data_directory(WEST_NODE) / "postgresql.conf"
    content = path.read_text()
    path.write_text(content + "not a setting\n")
    lab.kill_nodes(WEST_NODE)
    wait_for_progress(lab, WEST_NODE, "contains errors")
    path.write_text(content)
    lab.kill_nodes(WEST_NODE)
    wait_for_roles(lab)
    assert lab.count_base_backups() == 0
    workload.verify_nodes()


@pytest.mark.parametrize("fault", ["frozen_source", "power_loss"])
def test_interrupted_copy_is_repeated(start_postgres, fault):
    lab, workload = start_postgres("--agents")
    activity = "SELECT pid FROM pg_stat_activity WHERE "
    (checkpointer_pid,) = lab.query(HOME_NODE, activity + "backend_type = 'checkpointer'")
    os.kill(checkpointer_pid, signal.SIGSTOP)
    lab.kill_nodes(WEST_NODE, wipe=True)
    wait_for_progress(lab, WEST_NODE, "copying a base backup")
    if fault == "frozen_source":
        lab.run_lab("pause", HOME_NODE)
        lab.wait_for_new_primary(HOME_NODE)
        wait_until(lambda: get_http_status(lab, WEST_NODE, "/replica") == 200, "the copy is redone")
        lab.run_lab("resume", HOME_NODE)
    else:
        lab.kill_nodes(WEST_NODE)
        os.kill(checkpointer_pid, signal.SIGCONT)
    wait_for_roles(lab)
    workload.verify_nodes()


def test_standby_that_starts_from_an_old_disk_gets_new_data(start_postgres):
    lab, workload = start_postgres("--agents")
    lab.copy_data_directory(WEST_NODE)
    copy_directory = lab.directory / "copies" / WEST_NODE
    (copy_directory / "postmaster.pid").unlink()
    old_lsn = lab.commit_marker(HOME_NODE)
    lab.write_log(40)
    lab.wait_for_stream("the log is released", lambda entry: entry["start_lsn"] > old_lsn)
    lab.stop_nodes(WEST_NODE)
    agent_pid = lab.nodes[WEST_NODE]["agent_pid"]
    os.kill(agent_pid, signal.SIGSTOP)
    lab.restore_data_directory(WEST_NODE)
    give_to_server_user(lab.get_data_directory(WEST_NODE), is_recursive=True)
    os.kill(agent_pid, signal.SIGCONT)
    wait_for_roles(lab)
    assert "the witness no longer has the log" in lab.read_log(WEST_NODE)
    workload.verify_nodes()


def stop_immediately(lab, name):
    directory = lab.get_data_directory(name)
    run_as_server_user(POSTGRES_DIRECTORY / "pg_ctl", "stop", "--mode=immediate", "-D", directory)


def test_standby_that_has_crashed_repeatedly_is_started_for_a_failover(start_postgres):
    lab, workload = start_postgres("--agents", "--replicas=1")
    for _ in range(3):
        stop_immediately(lab, EAST_NODE)
        retry_sql(lambda: lab.query(EAST_NODE, "SELECT 1"), "the agent starts the standby")
    agent_pid = lab.nodes[EAST_NODE]["agent_pid"]
    os.kill(agent_pid, signal.SIGSTOP)
    try:
        stop_immediately(lab, EAST_NODE)
        lab.kill_nodes(HOME_NODE, wipe=True)
    finally:
        os.kill(agent_pid, signal.SIGCONT)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    workload.verify_nodes()


def test_server_starts_although_another_process_has_its_old_pid(start_postgres):
    lab, workload = start_postgres("--agents")
    lock_path = lab.get_data_directory(WEST_NODE) / "postmaster.pid"
    lines = lock_path.read_text().splitlines(keepends=True)
    agent_pid = lab.nodes[WEST_NODE]["agent_pid"]
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, **SERVER_USER_ARGUMENTS) as process:
        os.kill(agent_pid, signal.SIGSTOP)
        try:
            stop_immediately(lab, WEST_NODE)
            lock_path.write_text("".join([f"{process.pid}\n", *lines[1:]]))
            give_to_server_user(lock_path, is_recursive=False)
        finally:
            os.kill(agent_pid, signal.SIGCONT)
        retry_sql(lambda: lab.query(WEST_NODE, "SELECT 1"), "the agent starts the standby")
    assert lab.count_base_backups() == 0
    workload.verify_nodes()


NEEDS_PGBACKREST = pytest.mark.skipif(
    "WALWITNESS_POSTGRES_BIN" in os.environ, reason="Debian's pgBackRest knows only version 15"
)


def get_pgbackrest_command(server_directory):
    return f"pgbackrest --config={server_directory}/pgbackrest.conf --stanza=main"


def get_restore_command(server_directory):
    return f'{get_pgbackrest_command(server_directory)} --pg1-path="$PGDATA" --type=standby restore'


def get_archive_flags(server_directory):
    return f"--database-flags=--archive_mode=on --unix_socket_directories={server_directory}"


def take_old_backup(lab, primary, server_directory):
    """The backup is older than the witness's log, so the archive must supply the rest."""
    pgbackrest = get_pgbackrest_command(server_directory)
    (server_directory / "pgbackrest.conf").write_text(
        f"[global]\nrepo1-path={server_directory}/repository\nlock-path={server_directory}\n"
        "log-level-file=off\nstart-fast=y\ncompress-type=lz4\nrepo1-bundle=y\n[main]\n"
        f"pg1-path={lab.get_data_directory(primary)}\npg1-port={lab.get_port(primary)}\n"
        f"pg1-socket-path={server_directory}\npg1-user=postgres\n"
    )
    with (lab.get_data_directory(primary) / "pg_hba.conf").open("a") as file:
        file.write("local all all trust\n")
    lab.alter_system(primary, "archive_command", f"{pgbackrest} archive-push %p")
    for command in ("stanza-create", "backup"):
        subprocess.run([*pgbackrest.split(), command], check=True, cwd="/", **SERVER_USER_ARGUMENTS)
    backup_lsn = lab.commit_marker(primary)
    lab.write_log(40)
    lab.wait_for_stream("the log is released", lambda entry: entry["start_lsn"] > backup_lsn)


@NEEDS_PGBACKREST
@pytest.mark.parametrize("variant", ["after_promotion", "external_configuration"])
def test_rejoin_restores_with_pgbackrest(start_postgres, server_directory, variant):
    lab, workload = start_postgres(get_archive_flags(server_directory))
    flags = ["--restore-command", get_restore_command(server_directory)]
    if variant == "after_promotion":
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
        lab.wait_until_stopped(HOME_NODE)
        lab.start_nodes(HOME_NODE)
    else:
        # As on Debian, the file names the data directory.
        directory = lab.get_data_directory(WEST_NODE)
        settings = (directory / "postgresql.conf").read_text() + f"data_directory = '{directory}'\n"
        (server_directory / "postgresql.conf").write_text(settings)
        flags.append(f"--config-file={server_directory}/postgresql.conf")
    take_old_backup(lab, lab.get_stream()["primary"], server_directory)
    lab.kill_nodes(WEST_NODE, wipe=True)
    assert "replaying the archive" in run_rejoin(lab, WEST_NODE, *flags)
    lab.start_nodes(WEST_NODE)
    workload.verify_nodes()


@NEEDS_PGBACKREST
def test_wiped_node_is_restored_with_pgbackrest(start_postgres, server_directory):
    lab, workload = start_postgres(
        "--agents",
        "--agent-flags=" + shlex.join(["--restore-command", get_restore_command(server_directory)]),
        get_archive_flags(server_directory),
    )
    take_old_backup(lab, HOME_NODE, server_directory)
    lab.kill_nodes(WEST_NODE, wipe=True)
    wait_for_roles(lab)
    assert lab.count_base_backups() == 0
    assert lab.query(WEST_NODE, "SHOW restore_command") == [""]
    workload.verify_nodes()


def test_agent_replaces_the_progress_that_a_restore_of_etcd_brings_back(start_lab):
    lab = start_lab("--agents", "--replicas=1", lab_type=PostgresLab)
    wait_for_roles(lab)
    key = f"/walwitness/nodes/{EAST_NODE}"
    record = json.loads(run_as_operator(lab, "get", key, "--print-value-only"))

    run_as_operator(lab, "put", key, json.dumps(record | {"agent_progress": "an old repair"}))

    lab.wait_for_stream(
        "the report has ended", lambda entry: entry["is_known"] and not entry["agent_progress"]
    )
