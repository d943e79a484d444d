"""The faults of a PostgreSQL campaign. Each starts on a healthy stream, and leaves the repair to
the campaign: it heals the network, resumes paused nodes and starts dead ones."""

import contextlib
import os
import signal
import time

from lab import CONTROLLERS, ETCD_MEMBERS, REGIONS, STREAM, CommandError, list_witnesses
from postgres_lab import retry_sql

CAP_MEBIBYTES = 96
CUT_RECORD_BYTES = 24 << 20


class Faults:
    """The methods in FAILOVER_FAULTS replace the primary. Those in OTHER_FAULTS need not."""

    def __init__(self, lab, clients, generator):
        self.lab = lab
        self.clients = clients
        self.generator = generator
        self.entry = lab.get_stream()
        self.primary, self.log_host = self.entry["primary"], self.entry["log_host"]
        self.witnesses = list_witnesses(self.entry)
        self.standbys = sorted(replica["name"] for replica in self.entry["replicas"])
        generator.shuffle(self.standbys)
        self.restored_nodes = set()

    def sleep_up_to(self, seconds):
        time.sleep(self.generator.uniform(0, seconds))

    def wait_for_failover(self):
        new_primary = self.lab.wait_for_new_primary(self.primary)
        self.clients.wait_for_commit()
        self.clients.wait_for_reads(new_primary)

    def wait_for_new_log_host(self):
        entry = self.lab.wait_for_stream(
            f"a host other than {self.log_host} serves",
            lambda new: new["log_host"] != self.log_host and new["state"] == "serving",
        )
        self.clients.wait_for_commit()
        self.clients.wait_for_reads(entry["primary"])

    def restart_from_copy(self, name):
        self.lab.revert_to_copy(name, wipe=True)
        self.restored_nodes.add(name)
        self.lab.start_nodes(name)

    def restart_from_old_disk(self, name):
        self.lab.copy_data_directory(name)
        self.clients.wait_for_commit()
        self.sleep_up_to(1)
        self.restart_from_copy(name)
        self.sleep_up_to(2)

    def restore_behind_replaced_log_host(self, name):
        """The node's old disk meets the replaced witness, which still has the old term."""
        with self.lab.pause_nodes(*CONTROLLERS):
            for peer in (*CONTROLLERS, *ETCD_MEMBERS):
                self.lab.run_lab("partition", self.log_host, peer)
            self.lab.run_lab("pause", self.log_host)
            self.lab.copy_data_directory(name)
        self.wait_for_new_log_host()
        for standby in self.standbys:
            self.wait_for_catch_up(standby)
        with self.lab.pause_nodes(*CONTROLLERS):
            self.restart_from_copy(name)
            self.lab.run_lab("resume", self.log_host)
            time.sleep(4)

    def wait_for_catch_up(self, name):
        lsn = self.lab.commit_marker(self.lab.get_stream()["primary"])
        retry_sql(lambda: self.lab.has_replayed(name, lsn), f"{name} replays lsn={lsn:X}")
        self.clients.wait_for_reads(name)

    def kill_primary(self):
        self.lab.kill_nodes(self.primary)
        self.wait_for_failover()

    def destroy_primary(self):
        self.lab.kill_nodes(self.primary, wipe=True)
        self.wait_for_failover()

    def shut_down_primary(self):
        self.lab.stop_nodes(self.primary)
        self.wait_for_failover()

    def destroy_primary_while_standbys_lag(self):
        for name in self.standbys:
            self.lab.run_lab("partition", name, self.log_host)
        self.clients.wait_for_commit()
        self.lab.kill_nodes(self.primary, wipe=True)
        self.sleep_up_to(3)
        self.lab.run_lab("heal")
        self.wait_for_failover()

    def freeze_primary(self):
        """The controllers cannot reach it after it wakes, so it keeps receiving transactions."""
        with self.lab.pause_nodes(self.primary):
            self.wait_for_failover()
            for name in CONTROLLERS:
                self.lab.run_lab("partition", self.primary, name)
        time.sleep(2)

    def wake_primary_during_promotion(self):
        with self.lab.pause_nodes(self.primary):
            self.lab.wait_for_stream(
                "a term is claimed", lambda new: new["pending"] or new["term"] > self.entry["term"]
            )

    def isolate_primary(self):
        self.lab.run_lab("partition", self.primary, *self.generator.choice(([], ["--one-way"])))
        self.wait_for_failover()
        time.sleep(2)

    def cut_record(self):
        """Kills the primary while socket buffers hold only the start of a large record."""
        message = f"pg_logical_emit_message(true, 'cut', repeat('x', {CUT_RECORD_BYTES}))"
        is_cut_statement = f"""
            SELECT bool_or(sent_lsn - flush_lsn > 1e6 AND sent_lsn - flush_lsn < {CUT_RECORD_BYTES})
                IS NOT FALSE AND pg_current_wal_flush_lsn() - '{{}}' > {CUT_RECORD_BYTES}
            FROM pg_stat_replication WHERE starts_with(application_name, 'walwitness_')"""
        # The statement must run while the paused witness confirms nothing.
        options = "-c walwitness.confirm_reads=off"
        with contextlib.closing(self.lab.connect(self.primary, options)) as connection:
            with self.lab.pause_nodes(*CONTROLLERS, *self.witnesses):
                (lsn,) = self.lab.query(self.primary, "SELECT pg_current_wal_flush_lsn()")
                connection.pgconn.send_query(f"SELECT {message}".encode())
                retry_sql(
                    lambda: self.lab.query(self.primary, is_cut_statement.format(lsn))[0],
                    "the start of the record is sent",
                )
                self.lab.kill_nodes(self.primary, wipe=self.generator.random() < 0.5)
        self.wait_for_failover()

    def kill_primary_and_restart_log_host(self):
        self.lab.kill_nodes(self.primary, self.log_host)
        self.sleep_up_to(2)
        self.lab.start_nodes(self.log_host)
        self.wait_for_failover()

    def kill_primary_and_controllers(self):
        self.lab.kill_nodes(self.primary)
        self.lab.wait_for_stream(
            "a term is claimed", lambda new: new["pending"] or new["term"] > self.entry["term"]
        )
        self.lab.kill_nodes(*CONTROLLERS)
        self.lab.start_nodes(*CONTROLLERS)
        self.wait_for_failover()

    def kill_primary_and_successor(self):
        self.lab.kill_nodes(self.primary)
        entry = self.lab.wait_for_stream(
            "another node is the primary", lambda new: new["primary"] != self.primary
        )
        self.sleep_up_to(0.3)
        self.lab.kill_nodes(entry["primary"])
        self.sleep_up_to(4)

    def kill_primary_after_move(self):
        """The standby that is down needs log from before the move."""
        self.lab.kill_nodes(self.standbys[0])
        self.move_stream()
        self.destroy_primary()

    def restore_primary_from_old_disk(self):
        with self.lab.pause_nodes(*CONTROLLERS):
            self.restart_from_old_disk(self.primary)
        self.wait_for_failover()

    def restore_primary_behind_replaced_log_host(self):
        self.restore_behind_replaced_log_host(self.primary)
        self.wait_for_failover()

    def restart_standbys_while_primary_is_down(self):
        """The standbys refuse reads until a new primary confirms the witness's term."""
        with self.lab.pause_nodes(*CONTROLLERS):
            self.lab.kill_nodes(self.primary, wipe=True)
            self.lab.kill_nodes(*self.standbys)
            self.lab.start_nodes(*self.standbys)
            self.sleep_up_to(2)
        self.wait_for_failover()
        self.clients.wait_for_reads(*self.standbys)

    def destroy_primary_after_reconnects(self):
        """What the witness's old connections leave must not make the primary asynchronous."""
        with self.lab.pause_nodes(*CONTROLLERS):
            for _ in range(3):
                self.lab.run_lab("partition", self.primary, self.log_host)
                self.sleep_up_to(4)
                if self.generator.random() < 0.5:
                    self.lab.kill_nodes(self.log_host)
                    self.lab.start_nodes(self.log_host)
                self.lab.run_lab("heal")
                self.sleep_up_to(0.5)
            self.lab.kill_nodes(self.primary, wipe=True)
        self.wait_for_failover()

    def destroy_primary_while_a_witness_lags(self):
        with self.lab.pause_nodes(*CONTROLLERS):
            self.lab.run_lab("partition", self.primary, self.generator.choice(self.witnesses))
            self.sleep_up_to(2)
            self.lab.kill_nodes(self.primary, wipe=True)
        self.wait_for_failover()

    def destroy_primary_while_a_witness_is_replaced(self):
        with self.lab.pause_nodes(self.generator.choice(self.witnesses)):
            self.sleep_up_to(3)
            self.lab.kill_nodes(self.primary, wipe=True)
        self.wait_for_failover()

    def destroy_primary_after_restart(self):
        self.restart_primary()
        self.sleep_up_to(1)
        if self.lab.get_stream()["primary"] == self.primary:
            self.destroy_primary()

    def switch_over_without_log_host(self):
        with self.lab.pause_nodes(*CONTROLLERS):
            self.lab.kill_nodes(self.log_host, wipe=True)
            self.switch_over()

    def switch_over(self):
        self.lab.race_walwitness("promote", STREAM, "--to", self.standbys[0])

    def move_stream(self):
        spare_host = self.lab.find_spare_host(self.primary, self.log_host)
        self.lab.race_walwitness("move", STREAM, "--to", spare_host)

    def restart_primary(self):
        with self.lab.pause_nodes(*CONTROLLERS):
            self.lab.kill_nodes(self.primary)
            self.lab.start_nodes(self.primary)
            self.sleep_up_to(1)

    def crash_backend(self):
        with contextlib.closing(self.lab.connect(self.primary)) as connection:
            os.kill(connection.info.backend_pid, signal.SIGKILL)

    def crash_backend_in_record(self):
        """Crash recovery keeps the term, and overwrites the rest of the record that is cut."""
        message = f"pg_logical_emit_message(true, 'cut', repeat('x', {2 * CUT_RECORD_BYTES}))"
        with contextlib.closing(self.lab.connect(self.primary)) as connection:
            with self.lab.pause_nodes(*CONTROLLERS), self.lab.connect(self.primary) as observer:
                (lsn,) = observer.execute("SELECT pg_current_wal_flush_lsn()").fetchone()
                connection.pgconn.send_query(f"SELECT {message}".encode())
                statement = f"SELECT pg_current_wal_flush_lsn() - '{lsn}' > 4e6"
                # The interval of retry_sql is longer than the write of the record.
                retry_sql(
                    lambda: any(observer.execute(statement).fetchone()[0] for _ in range(10_000)),
                    "the start of the record is flushed",
                )
                os.kill(connection.info.backend_pid, signal.SIGKILL)
                self.clients.wait_for_commit()

    def destroy_log_host(self):
        self.lab.run_lab("partition", self.standbys[0], self.log_host)
        self.clients.wait_for_commit()
        self.lab.kill_nodes(self.log_host, wipe=True)
        self.wait_for_new_log_host()

    def restart_log_host(self):
        self.lab.kill_nodes(self.log_host)
        if self.generator.random() < 0.5:
            self.lab.clear_tmpfs_state(self.log_host)
        self.sleep_up_to(1)

    def cut_link_to_log_host(self):
        self.lab.run_lab("partition", self.primary, self.log_host)
        self.wait_for_new_log_host()

    def freeze_log_host(self):
        """Nothing replaces the witness, so every commit waits and its client cancels it."""
        with self.lab.pause_nodes(*CONTROLLERS):
            with self.lab.pause_nodes(*list_witnesses(self.lab.get_stream())):
                begin_time = time.monotonic()
                time.sleep(2)
                self.clients.history.witness_outages.append((begin_time, time.monotonic()))

    def disrupt_network(self):
        """Overlaps partitions and pauses, which start and interrupt reconfigurations."""
        names = [*self.standbys, *[self.primary, self.log_host] * 2]
        for _ in range(6):
            name, region = self.generator.choice(names), self.generator.choice(REGIONS)
            action = self.generator.choice(("isolate", "one_way", "region", "pause", "heal"))
            if action == "pause":
                with contextlib.suppress(CommandError), self.lab.pause_nodes(name):
                    self.sleep_up_to(2)
            elif action == "heal":
                self.lab.run_lab("heal")
            else:
                arguments = {"isolate": [name], "one_way": [name, "--one-way"], "region": [region]}
                self.lab.run_lab("partition", *arguments[action])
            self.sleep_up_to(1.6)

    def kill_standby(self):
        self.lab.kill_nodes(self.standbys[0])
        self.sleep_up_to(1)

    def destroy_standby(self):
        self.lab.kill_nodes(self.standbys[0], wipe=True)

    def restore_standby_from_old_disk(self):
        """The witness may have released the log that the old disk lacks."""
        self.restart_from_old_disk(self.standbys[0])
        self.lab.run_lab("rejoin", self.standbys[0])

    def restore_standby_behind_replaced_log_host(self):
        self.restore_behind_replaced_log_host(self.standbys[0])
        self.lab.run_lab("rejoin", self.standbys[0])

    def exceed_cap(self):
        self.lab.stop_nodes(self.standbys[0])
        self.lab.write_log(CAP_MEBIBYTES + 16)
        self.lab.wait_for_replica_state(self.standbys[0], "broken")
        self.lab.run_lab("rejoin", self.standbys[0])


FAILOVER_FAULTS = (
    Faults.kill_primary,
    Faults.destroy_primary,
    Faults.shut_down_primary,
    Faults.destroy_primary_while_standbys_lag,
    Faults.freeze_primary,
    Faults.wake_primary_during_promotion,
    Faults.isolate_primary,
    Faults.cut_record,
    Faults.kill_primary_and_restart_log_host,
    Faults.kill_primary_and_controllers,
    Faults.kill_primary_and_successor,
    Faults.kill_primary_after_move,
    Faults.restore_primary_from_old_disk,
    Faults.restore_primary_behind_replaced_log_host,
    Faults.restart_standbys_while_primary_is_down,
    Faults.destroy_primary_after_reconnects,
    Faults.destroy_primary_while_a_witness_lags,
    Faults.destroy_primary_while_a_witness_is_replaced,
    Faults.destroy_primary_after_restart,
    Faults.switch_over,
    Faults.switch_over_without_log_host,
)
OTHER_FAULTS = (
    Faults.move_stream,
    Faults.restart_primary,
    Faults.crash_backend,
    Faults.crash_backend_in_record,
    Faults.destroy_log_host,
    Faults.restart_log_host,
    Faults.cut_link_to_log_host,
    Faults.freeze_log_host,
    Faults.disrupt_network,
    Faults.kill_standby,
    Faults.destroy_standby,
    Faults.restore_standby_from_old_disk,
    Faults.restore_standby_behind_replaced_log_host,
    Faults.exceed_cap,
)
