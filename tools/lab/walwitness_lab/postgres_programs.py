"""Runs PostgreSQL's programs, which refuse to run as root."""

import ctypes
import os
import pwd
import shutil
import stat
import subprocess
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from .model import Lab, LabError
from .processes import get_base_environment, get_user_arguments

CAP_SYS_PTRACE = 19
IPC_RMID = 0
DETACH_TIMEOUT_SECONDS = 10


def get_server_user() -> pwd.struct_passwd | None:
    """Returns None unless the lab runs as root."""
    if os.geteuid() != 0:
        return None
    try:
        return pwd.getpwnam("postgres")
    except KeyError:
        raise LabError("as root, the lab needs the user 'postgres'; install postgresql") from None


def find_bin_directory(configured_directory: str | None) -> Path:
    if not configured_directory and shutil.which("pg_config"):
        configured_directory = subprocess.getoutput("pg_config --bindir")
    if not configured_directory or not Path(configured_directory, "initdb").exists():
        raise LabError("initdb is not installed; install postgresql or pass --postgres-bin")
    return Path(configured_directory).resolve()


def is_open_to_others(directory: Path) -> bool:
    return all(path.stat().st_mode & stat.S_IXOTH for path in (directory, *directory.parents))


def can_inspect_other_users() -> bool:
    status = Path("/proc/self/status").read_text()
    return bool(int(status.partition("CapEff:")[2].split()[0], 16) >> CAP_SYS_PTRACE & 1)


def give_to_server_user(directory: Path, is_recursive: bool) -> None:
    if user := get_server_user():
        for path in (directory, *(directory.rglob("*") if is_recursive else ())):
            os.chown(path, user.pw_uid, user.pw_gid, follow_symlinks=False)


def run_as_server_user(
    lab: Lab,
    arguments: Sequence[str],
    directory: Path = Path("/"),
    environment: Mapping[str, str] | None = None,
) -> str:
    """Returns the standard output."""
    try:
        result = subprocess.run(
            arguments,
            env=get_base_environment() | {"HOME": "/nonexistent", **(environment or {})},
            cwd=directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=lab.options.timeout,
            **get_user_arguments(get_server_user()),
        )
    except subprocess.TimeoutExpired:
        raise LabError(f"{arguments[0]} exceeded --timeout={lab.options.timeout:g}s") from None
    if result.returncode != 0:
        raise LabError(f"{Path(arguments[0]).name} failed: {result.stderr.strip()}")
    return str(result.stdout)


def release_shared_memory(data_directory: Path) -> None:
    """Removes the System V segment and the lock files of a killed server, once it has exited."""
    lock_path = data_directory / "postmaster.pid"
    if not lock_path.exists():
        return
    lines = lock_path.read_text().splitlines()
    key_and_id = " ".join(lines[6:7]).split()
    deadline = time.monotonic() + DETACH_TIMEOUT_SECONDS
    while True:
        segments = map(str.split, Path("/proc/sysvipc/shm").read_text().splitlines())
        segment = next((fields for fields in segments if fields[:2] == key_and_id), None)
        if not segment or segment[6] == "0":
            break
        if time.monotonic() > deadline:
            raise LabError(f"{segment[6]} processes still use {data_directory}")
        time.sleep(0.01)
    if segment:
        ctypes.CDLL(None).shmctl(int(segment[1]), IPC_RMID, None)
    # The next server would refuse to start while another process has the PID in either file.
    if len(lines) > 4 and lines[4]:
        (data_directory / lines[4] / f".s.PGSQL.{lines[3]}.lock").unlink(missing_ok=True)
    lock_path.unlink(missing_ok=True)
