"""A PostgreSQL server for the module's tests, with pg_receivewal in the role of the witness."""

import contextlib
import re
from concurrent import futures

from lab import TIMEOUT_SECONDS, wait_until
from standalone_postgres import StandalonePostgres, query_value

WITNESS = "walwitness_1"
COUNT = "SELECT count(*) FROM payment"
NAMES = "synchronous_standby_names"
SCHEMA = """
    SET LOCAL synchronous_commit = local;
    CREATE ROLE application LOGIN;
    GRANT CREATE ON SCHEMA public TO application;
    CREATE TABLE payment (id int PRIMARY KEY);
    ALTER TABLE payment OWNER TO application;
    CREATE PROCEDURE insert_payments(row_count int) LANGUAGE plpgsql AS $$ BEGIN
      FOR id IN 1..row_count LOOP INSERT INTO payment VALUES (id); COMMIT; END LOOP;
    END $$"""
PRELOAD_SETTINGS = ["session_preload_libraries", "shared_preload_libraries"]


class ModuleServer(StandalonePostgres):
    has_module = False

    def connect_client(self, options=""):
        return self.connect("application", options=options)

    def connect_with_short_timeout(self, user="application"):
        self.admin.execute(f"ALTER ROLE {user} SET walwitness.confirmation_timeout = '200ms'")
        return self.connect(user)

    def start_server(self):
        super().start_server()
        self.admin.execute("SET synchronous_commit = local")

    def wait_for_event(self, pid, event):
        statement = "SELECT wait_event FROM pg_stat_activity WHERE pid = %s"
        wait_until(lambda: query_value(self.admin, statement, pid) == event, f"{pid} is in {event}")

    def start_waiting(self, connection, statement, event="SyncRep"):
        """Returns the future of `statement`, once its backend reports the wait `event`."""
        pid = connection.info.backend_pid
        executor = futures.ThreadPoolExecutor(1)
        future = executor.submit(connection.execute, statement)
        executor.shutdown(wait=False)
        self.wait_for_event(pid, event)
        return future

    def disconnect_witness(self):
        self.kill_receivers()
        statement = "SELECT count(*) = 0 FROM pg_stat_replication"
        wait_until(lambda: query_value(self.admin, statement), "the WAL senders exit")

    def complete_with_witness(self, *waiting_futures, name=WITNESS):
        """Checks that the statements succeed after the witness connects, and not before."""
        assert not futures.wait(waiting_futures, 0.5, futures.FIRST_COMPLETED).done
        self.start_receiver(name)
        return [future.result(TIMEOUT_SECONDS) for future in waiting_futures]

    def count_visible_rows(self):
        return query_value(self.admin, COUNT)


@contextlib.contextmanager
def run_module_server(preload_setting, **extra_settings):
    """A primary whose witness confirmed the whole log and then disconnected."""
    server = ModuleServer()
    settings = {NAMES: WITNESS, "max_prepared_transactions": 2, "fsync": "off"}
    settings["walwitness.confirmation_timeout"] = f"{TIMEOUT_SECONDS}s"
    # Statements must reach their commit while no witness is connected.
    settings["walwitness.confirm_reads"] = "off"
    if preload_setting:
        settings[preload_setting] = server.module_path
        server.has_module = True
    try:
        server.create_cluster(**settings | extra_settings)
        server.start_server()
        server.admin.execute(SCHEMA)
        server.start_receiver(WITNESS)
        server.connect_client().execute("TRUNCATE payment")
        server.disconnect_witness()
        yield server
    finally:
        log = server.destroy_cluster()
        print(log)
    assert not re.search(r"PANIC|terminated by signal", log)
