"""Runs `walwitness postgres rejoin` for a lab's node, with a test's flags and programs."""

import subprocess
from pathlib import Path

from lab import HOME_NODE, PROGRAM_DIRECTORY, STREAM, TIMEOUT_SECONDS, CommandError
from postgres_lab import PostgresLab
from standalone_postgres import POSTGRES_DIRECTORY, SERVER_USER_ARGUMENTS

PROGRAM_NAMES = ("initdb", "pg_basebackup", "pg_controldata", "pg_ctl", "pg_rewind", "postgres")


def run_as_server_user(*arguments: str | Path, directory: Path = Path("/")) -> str:
    """Returns the standard error. Raises CommandError on a failure, and after a signal."""
    result = subprocess.run(
        arguments,
        cwd=directory,
        env={"PATH": "/usr/bin:/bin", "HOME": "/nonexistent"},
        capture_output=True,
        text=True,
        timeout=3 * TIMEOUT_SECONDS,
        **SERVER_USER_ARGUMENTS,
    )
    if result.returncode != 0:
        raise CommandError(f"exit_status={result.returncode}: {result.stderr}")
    return result.stderr


def replace_primary(lab: PostgresLab) -> str:
    """Kills HOME_NODE, and returns the new primary as soon as there is one."""
    lab.kill_nodes(HOME_NODE)
    return lab.wait_for_new_primary(HOME_NODE)


def fail_over(lab: PostgresLab) -> str:
    """Like replace_primary, but waits until the other standby is connected, if there is one. Before
    that, a rejoin would rewind a copy of the data."""
    primary = replace_primary(lab)
    lab.wait_for_stream(
        "the other standby is connected",
        lambda entry: all(
            replica["is_connected"] for replica in entry["replicas"] if replica["name"] != HOME_NODE
        ),
    )
    return primary


def run_rejoin(
    lab: PostgresLab,
    name: str,
    *flags: str,
    data_directory: Path | None = None,
    bin_directory: Path = POSTGRES_DIRECTORY,
) -> str:
    """Leaves the server stopped, and returns the reported steps."""
    return run_as_server_user(
        *("./walwitness", "postgres", "rejoin", STREAM, name, "--no-start", *flags),
        f"--etcd={lab.etcd_url}",
        f"--data-directory={data_directory or lab.get_data_directory(name)}",
        f"--bin-directory={bin_directory}",
        directory=PROGRAM_DIRECTORY,
    )


def wrap_programs(directory: Path, **commands: str) -> Path:
    """Returns a bin_directory whose programs run a shell command after their own work. In it, $PPID
    is the rejoin."""
    directory.mkdir(exist_ok=True)
    for name in PROGRAM_NAMES:
        program = POSTGRES_DIRECTORY / name
        script = f'#!/bin/sh\n{program} "$@"\nstatus=$?\n{commands.get(name, "")}\nexit $status\n'
        (directory / name).write_text(script)
        (directory / name).chmod(0o755)
    return directory
