"""Writes a large backlog in the first stream, and records what backlog_report.py evaluates."""

import json
import shutil
import subprocess
import time
from pathlib import Path

from machine import Machine
from operations import read_streams
from topology import get_database_port

MESSAGE_BYTES = 128 * 1024
CLIENT_COUNT = 32
SAMPLE_INTERVAL_SECONDS = 2
# A standby's archiver sees each segment as it was received.
SETTINGS = """max_wal_size=2GB
min_wal_size=2GB
wal_buffers=64MB
archive_mode=always
archive_command='cksum %p >>{checksum_path}'
"""
SAMPLE_STATEMENTS = f"""CREATE TABLE sample (id int PRIMARY KEY, content bytea);
ALTER TABLE sample ALTER content SET STORAGE EXTERNAL;
GRANT SELECT ON sample TO application;
\\lo_import :sample_path
\\set sample_oid :LASTOID
INSERT INTO sample SELECT id, lo_get(:sample_oid, id * {MESSAGE_BYTES}, {MESSAGE_BYTES})
  FROM generate_series(0, :message_count - 1) id;
SELECT lo_unlink(:sample_oid);
"""
TRANSACTION = """\\set id random(0, :message_count - 1)
SELECT pg_logical_emit_message(true, 'backlog', content) FROM sample WHERE id = :id;
"""


def enable_segment_checksums(machine: Machine) -> None:
    """Restarts this machine's servers so that they log the checksum of each WAL segment."""
    for database in machine.list_databases():
        directory = machine.get_data_directory(database)
        checksum_path = machine.log_directory / f"{database.name}.checksums"
        checksum_path.touch()
        shutil.chown(checksum_path, "postgres")
        with open(directory / "postgresql.conf", "a") as file:
            file.write(SETTINGS.format(checksum_path=checksum_path))
        subprocess.run(
            ["pg_ctl", "restart", "-s", "-D", directory, "-l", f"{directory}.log"],
            user="postgres",
            cwd="/",
            stdin=subprocess.DEVNULL,
            start_new_session=True,
            check=True,
        )


def format_conninfo(machine: Machine, parameters: str) -> str:
    address = machine.topology.get_database_address(0, "home")
    return f"host={address} port={get_database_port(0)} dbname=postgres {parameters}"


def load_wal_sample(machine: Machine, wal: Path) -> None:
    """Stores --wal, from scripts/generate-pgbench-wal.sh, as the messages of write-wal."""
    message_count = len(wal.read_bytes().rstrip(b"\0")) // MESSAGE_BYTES
    command = ["psql", "-Xq", "--set=ON_ERROR_STOP=1", f"--set=sample_path={wal}"]
    command += [f"--set=message_count={message_count}", "--output=/dev/null"]
    command += [format_conninfo(machine, "user=walwitness_admin")]
    subprocess.run(command, input=SAMPLE_STATEMENTS, text=True, check=True)


def write_wal(machine: Machine, label: str, megabytes_per_second: float, seconds: int) -> None:
    """Starts pgbench, which commits pieces of the sample as logical messages, at open loop."""
    conninfo = format_conninfo(machine, "user=application sslmode=disable")
    query = ["psql", "-XAtc", "SELECT count(*) FROM sample", conninfo]
    message_count = int(subprocess.check_output(query))
    script_path = machine.work_directory / "write-wal.sql"
    script_path.write_text(TRANSACTION)
    command = ["pgbench", "--no-vacuum", "--protocol=prepared", f"--file={script_path}"]
    command += [f"--define=message_count={message_count}", f"--client={CLIENT_COUNT}"]
    command += [f"--rate={megabytes_per_second * 1e6 / MESSAGE_BYTES}", f"--time={seconds}"]
    command += [f"--progress={SAMPLE_INTERVAL_SECONDS}", "--progress-timestamp", conninfo]
    machine.start_process(label, command)


def record_backlog(machine: Machine, seconds: float) -> None:
    """Appends the first stream's status to backlog.log every 2 s."""
    end_time = time.time() + seconds
    while (start_time := time.time()) < end_time:
        for stream in read_streams()[0][:1]:
            with open(machine.log_directory / "backlog.log", "a") as file:
                file.write(json.dumps({"time": start_time, **stream}) + "\n")
        time.sleep(max(0, start_time + SAMPLE_INTERVAL_SECONDS - time.time()))
