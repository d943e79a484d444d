"""A rejoin keeps the overrides of postgresql.conf that `attach` asks for."""

from lab import HOME_NODE
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_rejoin

# The value in postgresql.conf, and the one that overrides it.
SETTINGS = {
    "restore_command": ("false", ""),
    "recovery_target_timeline": ("current", "latest"),
    "default_transaction_read_only": ("on", "off"),
    "walwitness.enforce": ("detached", "on"),
}


def test_former_primary_keeps_its_overrides(start_lab):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    directory = lab.get_data_directory(HOME_NODE)
    for index, file_name in enumerate(("postgresql.conf", "postgresql.auto.conf")):
        with (directory / file_name).open("a") as file:
            file.writelines(f"{name} = '{values[index]}'\n" for name, values in SETTINGS.items())

    run_rejoin(lab, HOME_NODE)

    lab.run_lab("start", HOME_NODE)
    retry_sql(lambda: lab.query(HOME_NODE, "SELECT true"), "the standby answers")
    for name, (_, expected_value) in SETTINGS.items():
        assert lab.query(HOME_NODE, f"SHOW {name}") == [expected_value], name
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
