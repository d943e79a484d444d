"""Detached processes, identified so that a reused PID is never signalled."""

import contextlib
import os
import pwd
import select
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .model import Lab, LabError, write_atomically

REDIRECT_LIBRARY = "libwalwitness-redirect.so"
# Indexes into the fields of /proc/PID/stat that follow the command name.
STATE_FIELD, PARENT_FIELD, START_TIME_FIELD = 0, 1, 19


@dataclass
class Command:
    arguments: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    inherited_descriptors: Sequence[int] = ()
    user: pwd.struct_passwd | None = None
    """None runs the command as the lab's own user."""
    working_directory: Path | None = None
    log_name: str | None = None
    """Selects the log of another process."""
    before_exec: Callable[[], None] | None = None
    """Runs in the child process."""


@dataclass(frozen=True)
class Process:
    pid: int
    start_time: str
    boot_id: str

    @contextlib.contextmanager
    def open_pidfd(self) -> Iterator[int | None]:
        """Yields None if the process is gone."""
        try:
            pidfd = os.pidfd_open(self.pid)
        except OSError as error:
            # /proc can still list a process that is being reaped.
            if not isinstance(error, ProcessLookupError) and identify_process(self.pid) == self:
                raise
            yield None
            return
        try:
            yield pidfd if identify_process(self.pid) == self else None
        finally:
            os.close(pidfd)

    def send_signal(self, signal_number: int) -> None:
        with self.open_pidfd() as pidfd, contextlib.suppress(ProcessLookupError):
            if pidfd is not None:
                signal.pidfd_send_signal(pidfd, signal_number)

    def wait_for_exit(self, timeout_seconds: float) -> bool:
        """Returns True once every thread has exited, so that ports and file locks are free."""
        with self.open_pidfd() as pidfd:
            if pidfd is None:
                return True
            poller = select.poll()
            poller.register(pidfd, select.POLLIN)
            return bool(poller.poll(timeout_seconds * 1000))

    def is_runnable(self) -> bool:
        fields = read_stat_fields(self.pid)
        return bool(fields) and fields[STATE_FIELD] == "R"

    def get_state(self) -> str:
        fields = read_stat_fields(self.pid)
        if not fields or self.wait_for_exit(0):
            return "dead"
        return "paused" if fields[STATE_FIELD] == "T" else "running"


def read_stat_fields(pid: int) -> list[str]:
    """Returns an empty list if there is no such process."""
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].decode().split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def identify_process(pid: int) -> Process | None:
    if not (fields := read_stat_fields(pid)):
        return None
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return Process(pid, fields[START_TIME_FIELD], boot_id)


def find_server(data_directory: str) -> Process | None:
    """Returns the PostgreSQL server that runs in `data_directory`, whoever started it."""
    with contextlib.suppress(OSError, ValueError):
        pid = int(Path(data_directory, "postmaster.pid").read_text().partition("\n")[0])
        if os.fsencode(data_directory) in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
            return identify_process(pid)
    return None


def find_process(lab: Lab, name: str) -> Process | None:
    """Returns the process that was last started under `name`. It may be dead."""
    for node in lab.nodes if lab.options.agents else ():
        if node.name == name and node.http_port and (server := find_server(node.data_directory)):
            return server
    try:
        pid, start_time, boot_id = lab.get_pid_path(name).read_text().split()
    except FileNotFoundError:
        return None
    return Process(int(pid), start_time, boot_id)


def get_process_state(lab: Lab, name: str) -> str:
    process = find_process(lab, name)
    return process.get_state() if process else "dead"


def list_process_trees(lab: Lab, names: Iterable[str]) -> list[Process]:
    """Returns the live processes of the named nodes, followed by their descendants."""
    children: dict[int, list[int]] = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if fields := read_stat_fields(pid):
            children.setdefault(int(fields[PARENT_FIELD]), []).append(pid)
    roots = filter(None, (find_process(lab, name) for name in names))
    processes = [root for root in roots if root.get_state() != "dead"]
    for process in processes:
        processes.extend(filter(None, map(identify_process, children.get(process.pid, []))))
    return processes


def spawn_process(lab: Lab, name: str, command: Command) -> None:
    """Starts `command` in its own session, with its output appended to the log of `name`."""
    with lab.get_log_path(command.log_name or name).open("ab") as log_file, defer_interrupts():
        # Dropping this object reaps a child that has already exited.
        child = subprocess.Popen(
            command.arguments,
            env=get_base_environment() | command.environment,
            cwd=command.working_directory or lab.directory,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            pass_fds=command.inherited_descriptors,
            start_new_session=True,
            preexec_fn=command.before_exec,
            **get_user_arguments(command.user),
        )
        pid = child.pid
        process = identify_process(pid)
        assert process, f"pid={pid} is an unreaped child"
        write_atomically(lab.get_pid_path(name), f"{pid} {process.start_time} {process.boot_id}\n")


def get_user_arguments(user: pwd.struct_passwd | None) -> dict[str, Any]:
    """Returns the arguments of subprocess.Popen that switch to `user`."""
    return {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []} if user else {}


def get_base_environment() -> dict[str, str]:
    """Returns the environment without the settings that point to another cluster."""
    return {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("ETCD", "PG", "WALWITNESS_"))
        and not name.lower().endswith("_proxy")
    }


@contextlib.contextmanager
def defer_interrupts() -> Iterator[None]:
    """Delays SIGINT and SIGTERM without the signal mask, which a child would inherit."""
    received_signals: list[int] = []
    previous_handlers = {
        number: signal.signal(number, lambda received, _: received_signals.append(received))
        for number in (signal.SIGINT, signal.SIGTERM)
    }
    try:
        yield
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)
        if received_signals:
            signal.raise_signal(received_signals[0])


def signal_nodes(lab: Lab, names: Iterable[str], signal_number: int) -> list[Process]:
    processes = list_process_trees(lab, names)
    for process in processes:
        process.send_signal(signal_number)
    return processes


def wait_for_exits(lab: Lab, processes: Iterable[Process]) -> None:
    for process in processes:
        if not process.wait_for_exit(lab.options.timeout):
            raise LabError(f"pid={process.pid} did not exit within {lab.options.timeout:g}s")


def kill_nodes(lab: Lab, names: Sequence[str]) -> None:
    # A stopped parent cannot fork a child that the last listing would miss. SIGSTOP does not
    # interrupt a fork that has begun, so each process must have left the run queue.
    stopped_processes: set[Process] = set()
    while new_processes := set(signal_nodes(lab, names, signal.SIGSTOP)) - stopped_processes:
        deadline = time.monotonic() + lab.options.timeout
        while any(map(Process.is_runnable, new_processes)) and time.monotonic() < deadline:
            time.sleep(0.001)
        stopped_processes |= new_processes
    wait_for_exits(lab, signal_nodes(lab, names, signal.SIGKILL))
