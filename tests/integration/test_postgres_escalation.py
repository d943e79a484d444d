"""A reconfiguration acts on the cause of a problem, and verifies its members first."""

import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, SPARE_HOST, STREAM, WEST_NODE
from lab import CommandError, wait_until

RELOAD = "SELECT pg_reload_conf()"


def prepend_line(lab, name, file_name, line):
    """Returns a function that restores the file."""
    path = lab.get_data_directory(name) / file_name
    content = path.read_text()

    def load_content(new_content):
        path.write_text(new_content)
        lab.query(name, RELOAD)

    load_content(f"{line}\n{content}")
    return lambda: load_content(content)


def test_login_that_every_node_refuses_deposes_no_primary(start_postgres):
    lab, workload = start_postgres()
    line = "host replication walwitness 127.0.0.0/8 reject"
    nodes = (EAST_NODE, WEST_NODE, HOME_NODE)
    restorations = [prepend_line(lab, name, "pg_hba.conf", line) for name in nodes]
    lab.query(HOME_NODE, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication")

    def count_refusals():
        logs = "".join(map(lab.read_log, CONTROLLERS))
        return logs.count("cause=link_failed cannot be repaired")

    wait_until(count_refusals, "the controller has checked every candidate")
    assert lab.get_stream()["term"] == 1

    for restore_file in reversed(restorations):
        restore_file()
    workload.wait_for_commits()
    assert lab.get_stream()["primary"] == HOME_NODE


def test_node_that_ignores_reloads_gets_no_new_term(start_postgres):
    lab, workload = start_postgres()
    for name in (HOME_NODE, EAST_NODE):
        prepend_line(lab, name, "postgresql.conf", "work_memory = 8MB")
    for arguments in (("move", STREAM, "--to", SPARE_HOST), ("promote", STREAM, "--to", EAST_NODE)):
        with pytest.raises(CommandError, match="work_memory"):
            lab.run_walwitness(*arguments, "--retry-timeout=0")
    entry = lab.get_stream()
    assert (entry["term"], entry["log_host"]) == (1, LOG_HOST)
    workload.wait_for_commits()

    lab.kill_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == WEST_NODE
    workload.wait_for_commits()
