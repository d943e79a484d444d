"""A PostgreSQL server for the module's tests, with pg_receivewal in the role of the witness."""

from concurrent import futures

from lab import TIMEOUT_SECONDS, wait_until
from standalone_postgres import StandalonePostgres, query_value

WITNESS = "walwitness_1"
COUNT = "SELECT count(*) FROM payment"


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
