"""Runs PostgreSQL's regression suite on a lab's primary, with the module loaded. Then checks that
every node has the same dump and WAL, and that the dump survives the loss of the primary."""

import argparse
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from lab import HOME_NODE
from postgres_lab import PostgresLab
from postgres_node_checks import check_replication
from standalone_postgres import POSTGRES_DIRECTORY

# The WAL is kept for the comparison.
LAB_FLAGS = ("--capacity=4GiB", "--database-flags=--shared_buffers=128MB --wal_keep_size=2GB")


def get_build_setting(name):
    command = [POSTGRES_DIRECTORY / "pg_config", f"--{name}"]
    return subprocess.check_output(command, text=True).strip()


def build_libraries(suite_directory):
    flags = [f"-I{get_build_setting(name)}" for name in ("includedir-server", "includedir")]
    compiler = ("cc", "-shared", "-fPIC", "-O", "-D_GNU_SOURCE", "-fwrapv", "-fno-strict-aliasing")
    command = [*compiler, *flags, "regress.c", "-o", "regress.so"]
    subprocess.run(command, cwd=suite_directory, check=True)
    for name in ("autoinc.so", "refint.so"):
        shutil.copy(Path(get_build_setting("pkglibdir"), name), suite_directory)


def run_suite(lab, suite_directory):
    """Returns True if every test passes."""
    # The server, which may run as another user, writes files there.
    (suite_directory / "results").mkdir(exist_ok=True)
    owner = lab.get_data_directory(HOME_NODE).owner()
    shutil.chown(suite_directory / "results", owner)
    command = [
        Path(get_build_setting("pgxs")).parents[1] / "test/regress/pg_regress",
        *(f"--bindir={POSTGRES_DIRECTORY}", f"--dlpath={suite_directory}"),
        *("--host=127.0.0.1", f"--port={lab.get_port(HOME_NODE)}", "--user=postgres"),
        "--schedule=parallel_schedule",
    ]
    return subprocess.run(command, cwd=suite_directory).returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_directory", type=Path, help="sources of the server's version")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="walwitness-regression-"))
    directory.chmod(0o755)
    suite_directory = directory / "regress"
    shutil.copytree(options.source_directory / "src/test/regress", suite_directory)
    build_libraries(suite_directory)
    lab = PostgresLab(directory)
    try:
        lab.start_cluster(*LAB_FLAGS)
        begin_lsn = lab.commit_marker(HOME_NODE)
        violations = [] if run_suite(lab, suite_directory) else [("pg_regress", suite_directory)]
        violations += check_replication(lab, begin_lsn)
    finally:
        crashes = lab.stop_cluster()
    for check_name, details in violations + [("crash", crash) for crash in crashes]:
        print(f"failed: {check_name}: {details}")
    return 1 if violations or crashes else 0


if __name__ == "__main__":
    sys.exit(main())
