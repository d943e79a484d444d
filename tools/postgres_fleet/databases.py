"""Creates and signals the PostgreSQL servers of one machine."""

import contextlib
import os
import shutil
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machine import Machine
from topology import Database, format_stream_name, get_database_port

SETTINGS = """unix_socket_directories=''
shared_buffers={buffer_megabytes}MB
max_wal_size={max_wal_megabytes}MB
min_wal_size={min_wal_megabytes}MB
dynamic_shared_memory_type=mmap
jit=off
log_checkpoints=off
log_timezone='UTC'
log_line_prefix='%m [%p] %a '
shared_preload_libraries='walwitness'
ssl=on
ssl_cert_file='{stem}.crt'
ssl_key_file='{stem}.key'
ssl_ca_file='{keys}/ca.crt'
ssl_crl_file='{keys}/ca.crl'
listen_addresses='{listen_address}'
port={port}
"""
HBA_RULES = """hostssl all,replication walwitness,walwitness_admin all cert clientname=DN map=own
host postgres application all trust
"""
IDENT_RULES = """own "/^CN=(witness:[^,]+|database:{stream}:[^,]+,OU=postgres-node)$" walwitness
own "/^CN=((controller|operator):[^,]+|database:{stream}:[^,]+,OU=postgres-node)$" walwitness_admin
"""


def compute_crc32c(data: bytes) -> int:
    value = 0xFFFFFFFF
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ 0x82F63B78 * (value & 1)
    return value ^ 0xFFFFFFFF


def add_to_system_identifier(data_directory: Path, increment: int) -> None:
    """Rewrites pg_control, its checksum and the long page header of each WAL segment."""
    path = data_directory / "global/pg_control"
    control = bytearray(path.read_bytes())
    checksum_offset = next(
        offset
        for offset in range(280, 400, 4)
        if struct.unpack_from("<I", control, offset)[0] == compute_crc32c(control[:offset])
    )
    former_identifier = bytes(control[:8])
    struct.pack_into("<Q", control, 0, struct.unpack("<Q", former_identifier)[0] + increment)
    struct.pack_into("<I", control, checksum_offset, compute_crc32c(control[:checksum_offset]))
    path.write_bytes(control)
    for segment in (data_directory / "pg_wal").glob("0*"):
        with open(segment, "r+b") as file:
            if os.pread(file.fileno(), 8, 24) == former_identifier:
                os.pwrite(file.fileno(), control[:8], 24)


def create_database(machine: Machine, database: Database, buffer_megabytes: int) -> None:
    directory = machine.get_data_directory(database)
    directory.mkdir()
    template_path = machine.site_directory / "template.tar.gz"
    subprocess.run(["tar", "-xzf", template_path, "-C", directory], check=True)
    index, keys = database.stream_index, machine.key_directory
    add_to_system_identifier(directory, index + 1)
    segment_megabytes = next((directory / "pg_wal").glob("0*")).stat().st_size >> 20
    stem = machine.get_key_stem(database.identity)
    settings = SETTINGS.format(
        buffer_megabytes=buffer_megabytes,
        min_wal_megabytes=2 * segment_megabytes,
        max_wal_megabytes=8 * segment_megabytes,
        stem=stem,
        keys=keys,
        listen_address=machine.listen_address,
        port=get_database_port(index),
    )
    (directory / "postgresql.conf").write_text(settings)
    (directory / "pg_hba.conf").write_text(HBA_RULES)
    (directory / "pg_ident.conf").write_text(IDENT_RULES.format(stream=format_stream_name(index)))
    conninfo = f"sslrootcert={keys}/ca.crt sslcrl={keys}/ca.crl"
    conninfo += f" sslcert={stem}.crt sslkey={stem}.key"
    if database.zone != "home":
        (directory / "standby.signal").touch()
        conninfo += f" host={machine.topology.get_database_address(index, 'home')}"
        conninfo += f" port={get_database_port(index)} user=walwitness"
    (directory / "postgresql.auto.conf").write_text(f"primary_conninfo = '{conninfo}'\n")
    subprocess.run(["chown", "-R", "postgres", directory, f"{stem}.crt", f"{stem}.key"], check=True)
    subprocess.run(
        ["pg_ctl", "start", "-s", "-D", directory, "-l", f"{directory}.log"],
        user="postgres",
        cwd="/",
        stdin=subprocess.DEVNULL,
        start_new_session=True,
        check=True,
    )


def create_databases(machine: Machine, buffer_megabytes: int) -> None:
    """Creates and starts this machine's PostgreSQL servers."""
    if not (databases := machine.list_databases()):
        return
    if subprocess.run(["id", "postgres"], capture_output=True).returncode != 0:
        subprocess.run(["useradd", "--system", "postgres"], check=True)
    parent = machine.get_data_directory(databases[0]).parent
    parent.mkdir()
    shutil.chown(parent, "postgres")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda d: create_database(machine, d, buffer_megabytes), databases))


def signal_database(machine: Machine, database: Database, signal_number: int) -> None:
    """Signals the postmaster and its children, if the recorded PID is still that server's."""
    directory = machine.get_data_directory(database)
    with contextlib.suppress(OSError, IndexError):
        pid = int((directory / "postmaster.pid").read_text().split()[0])
        if Path(f"/proc/{pid}/cwd").readlink() != directory:
            return
        child_pids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        for target_pid in (pid, *map(int, child_pids)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(target_pid, signal_number)
