"""One PostgreSQL server outside a lab, with pg_receivewal as its synchronous standby."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psycopg

from lab import PROGRAM_DIRECTORY, TIMEOUT_SECONDS, wait_until
from walwitness_lab.postgres_programs import (
    find_bin_directory,
    get_server_user,
    give_to_server_user,
)
from walwitness_lab.processes import get_user_arguments

POSTGRES_DIRECTORY = find_bin_directory(os.environ.get("WALWITNESS_POSTGRES_BIN"))
MODULE_PATH = Path(
    os.environ.get("WALWITNESS_POSTGRES_MODULE", PROGRAM_DIRECTORY.parent / "lib/walwitness.so")
)
SERVER_USER_ARGUMENTS = get_user_arguments(get_server_user())


def query_value(connection, statement, *parameters):
    return connection.execute(statement, parameters or None).fetchone()[0]


class StandalonePostgres:
    """Listens only on a Unix socket in its own directory."""

    def __init__(self):
        # Not under pytest's directory, which another account cannot enter.
        self.directory = Path(tempfile.mkdtemp(prefix="walwitness-postgres-"))
        give_to_server_user(self.directory, is_recursive=False)
        self.module_path = shutil.copy(MODULE_PATH, self.directory)
        self.data_directory = self.directory / "data"
        self.log_path = self.directory / "log"
        self.postmaster = None
        self.receivers = []
        self.connections = []
        self.admin = None

    def start_program(self, program, *arguments):
        environment = {"PGHOST": self.directory, "PGUSER": "postgres", "PATH": os.environ["PATH"]}
        with self.log_path.open("a") as log:
            return subprocess.Popen(
                [POSTGRES_DIRECTORY / program, *map(str, arguments)],
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env=environment,
                **SERVER_USER_ARGUMENTS,
            )

    def run_program(self, program, *arguments):
        status = self.start_program(program, *arguments).wait(TIMEOUT_SECONDS)
        assert status == 0, f"{program} exited with {status}: {self.log_path.read_text()[-2000:]}"

    def create_cluster(self, segment_mib=1, **settings):
        flags = ("--username=postgres", "--auth=trust", "--no-sync", f"--wal-segsize={segment_mib}")
        self.run_program("initdb", "--encoding=UTF8", *flags, self.data_directory)
        settings |= {"listen_addresses": "", "unix_socket_directories": self.directory}
        with (self.data_directory / "postgresql.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def start_server(self):
        def connect_admin():
            assert self.postmaster.poll() is None, self.log_path.read_text()[-2000:]
            try:
                options = "-c walwitness.administrative=on"
                return self.connect("postgres", options=options, application_name="walwitness_test")
            except psycopg.OperationalError:
                return None

        self.postmaster = self.start_program("postgres", "-D", self.data_directory)
        self.admin = wait_until(connect_admin, "the server accepts connections")

    def stop_server(self, signal_number):
        self.postmaster.send_signal(signal_number)
        assert self.postmaster.wait(TIMEOUT_SECONDS) == 0

    def connect(self, user, **options):
        """Returns an autocommit connection, whose `notices` lists the messages of its notices."""
        connection = psycopg.connect(
            host=str(self.directory), dbname="postgres", user=user, autocommit=True, **options
        )
        connection.notices = []
        connection.add_notice_handler(
            lambda notice: connection.notices.append(notice.message_primary)
        )
        self.connections.append(connection)
        return connection

    def alter_system(self, name, value):
        """Returns once the postmaster has reloaded, and so has signaled the administrator."""
        self.admin.execute(f"ALTER SYSTEM SET {name} = '{value}'")
        load_time = query_value(self.admin, "SELECT pg_conf_load_time()")
        self.admin.execute("SELECT pg_reload_conf()")
        wait_until(
            lambda: query_value(self.admin, "SELECT pg_conf_load_time()") > load_time,
            "the configuration is reloaded",
        )

    def start_receiver(self, application_name):
        wal_directory = tempfile.mkdtemp(dir=self.directory)
        give_to_server_user(Path(wal_directory), is_recursive=False)
        flags = ("--synchronous", "--no-loop", "--status-interval=1")
        connection_string = f"--dbname=application_name={application_name}"
        self.receivers.append(
            self.start_program("pg_receivewal", *flags, connection_string, "-D", wal_directory)
        )
        statement = (
            "SELECT count(*) FROM pg_stat_replication"
            " WHERE application_name = %s AND state = 'streaming' AND flush_lsn IS NOT NULL"
        )
        wait_until(
            lambda: query_value(self.admin, statement, application_name),
            f"{application_name} streams",
        )

    def kill_receivers(self):
        while self.receivers:
            self.receivers[-1].kill()
            self.receivers.pop().wait()

    def destroy_cluster(self):
        """Returns the server's log."""
        self.kill_receivers()
        if self.postmaster:
            self.postmaster.send_signal(signal.SIGQUIT)
            self.postmaster.wait(TIMEOUT_SECONDS)
        for connection in self.connections:
            connection.close()
        log = self.log_path.read_text(errors="replace")
        wait_until(self.remove_directory, f"{self.directory} is removed")
        return log

    def remove_directory(self):
        """Can fail once, because an archive_command can outlive an immediate shutdown."""
        shutil.rmtree(self.directory, ignore_errors=True)
        return not self.directory.exists()
