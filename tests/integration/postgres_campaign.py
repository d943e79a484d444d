"""Injects seeded faults into PostgreSQL labs under load, and checks every promise.

A seed fixes the order and the parameters of the faults, but not the timing of the processes.
"""

import argparse
import collections
import contextlib
import multiprocessing
import random
import statistics
import sys
import tempfile
import time
import traceback
from dataclasses import dataclass, field
from pathlib import Path

from lab import CommandError, get_replica_states
from postgres_clients import RecordingClients
from postgres_faults import CAP_MEBIBYTES, FAILOVER_FAULTS, OTHER_FAULTS, Faults
from postgres_history import check_history, list_failover_gaps
from postgres_lab import PostgresLab, retry_sql
from postgres_node_checks import WalComparison, check_balances, check_dumps, check_pages
from postgres_stream import parse_lsn

LAB_FLAGS = (f"--stream-cap={CAP_MEBIBYTES}MiB",)
FAULTS = {fault.__name__: fault for fault in FAILOVER_FAULTS + OTHER_FAULTS}


@dataclass
class Report:
    violations: list[tuple[str, str]] = field(default_factory=list)
    counts: collections.Counter = field(default_factory=collections.Counter)
    failover_seconds: list[tuple[str, float]] = field(default_factory=list)
    """The fault's name, and the time between two primaries' acknowledgements."""


class Campaign:
    def __init__(self, lab, seed):
        self.lab = lab
        self.generator = random.Random(seed)
        self.clients = RecordingClients(lab, seed)
        self.report = Report()
        self.wal_comparison = WalComparison()
        self.fault_times = []
        self.compared_lsn = 0
        """WAL below this has been compared."""
        self.repair_lab()

    def run_fault(self, name):
        time.sleep(self.generator.uniform(0.2, 1.5))
        print(f"{time.strftime('%T')} time={time.monotonic():.3f} fault {name}", flush=True)
        self.fault_times.append((time.monotonic(), name))
        self.report.counts[f"fault {name}"] += 1
        faults = Faults(self.lab, self.clients, self.generator)
        FAULTS[name](faults)
        self.lab.run_lab("heal")
        # A restored disk no longer has the WAL that its node sent.
        if faults.primary not in faults.restored_nodes:
            self.compare_wal_of_old_primary(faults.primary)
        self.repair_lab()

    def run_failovers(self, failover_count, fault_names):
        while True:
            for name in self.generator.sample(fault_names, len(fault_names)):
                if len(list_failover_gaps(self.clients.history)) >= failover_count:
                    return
                self.run_fault(name)

    def compare_wal(self, primary, standby, end_lsn, may_lack_end=False):
        directories = map(self.lab.get_data_directory, (primary, standby))
        comparison = self.wal_comparison
        check = comparison.check_unflushed_range if may_lack_end else comparison.check_range
        self.report.violations += check(*directories, self.compared_lsn, end_lsn)

    def compare_wal_of_old_primary(self, old_primary):
        """Runs before a rejoin replaces the old primary's files."""
        entry = self.lab.get_stream()
        primary = entry["primary"]
        paths = sorted(self.lab.get_data_directory(primary).glob("pg_wal/*.history"))
        lines = paths[-1].read_text().split("\n") if paths else []
        switch_lsns = (parse_lsn(line.split()[1]) for line in lines if line)
        end_lsn = next((lsn for lsn in switch_lsns if lsn >= self.compared_lsn), None)
        if primary != old_primary and end_lsn:
            self.compare_wal(old_primary, primary, end_lsn, entry["has_parallel_flush"])

    def start_dead_nodes(self):
        """Starts the servers before the databases, whose rejoin needs them."""
        nodes = self.lab.refresh_nodes().values()
        dead_nodes = [node for node in nodes if node["state"] == "dead"]
        for node in sorted(dead_nodes, key=lambda node: node["kind"] == "postgres"):
            if node["kind"] != "postgres" and node["name"] not in self.lab.expected_dead_nodes:
                self.report.violations.append(("crash", node["name"]))
            self.lab.start_nodes(node["name"])

    def repair_lab(self):
        """Returns the primary and the standbys, once all have a new commit and answer reads."""
        commits = {}

        def get_replayed_commit():
            self.start_dead_nodes()
            entry = self.lab.get_stream()
            states = get_replica_states(entry)
            if entry["state"] != "serving" or entry["pending"] or {*states.values()} != {"active"}:
                raise CommandError(entry)
            if entry["term"] not in commits:
                commits[entry["term"]] = self.lab.commit_marker(entry["primary"])
            lsn = commits[entry["term"]]
            for name in states:
                if not self.lab.has_replayed(name, lsn):
                    raise CommandError(f"{name} has not replayed lsn={lsn:X}; status: {entry}")
            for name in (entry["primary"], *states):
                self.lab.query(name, "SELECT count(*) FROM register", options="")
            return entry["primary"], list(states), lsn

        primary, standbys, lsn = retry_sql(get_replayed_commit, "every node has a new commit")
        self.lab.wait_for_witnesses(self.lab.get_stream()["witness_count"])
        for name in standbys:
            self.compare_wal(primary, name, lsn)
        self.compared_lsn = lsn
        return primary, standbys

    def finish(self):
        """Stops the clients, runs the remaining checks and returns the report."""
        self.clients.wait_for_commit()
        self.clients.stop_threads()
        primary, standbys = self.repair_lab()
        history, report = self.clients.history, self.report
        rows = self.lab.query(primary, "SELECT ARRAY[id, key, version] FROM written")
        report.violations += check_history(history, {row[0]: tuple(row[1:]) for row in rows})
        for name in (primary, *standbys):
            report.violations += check_balances(self.lab, name, self.clients.pgbench_commit_count)
            report.violations += check_pages(self.lab, name)
        report.violations += check_dumps(self.lab, self.lab.dump_cluster(primary), standbys)
        for last_time, first_time in list_failover_gaps(history):
            earlier_faults = (entry for entry in self.fault_times if entry[0] < first_time)
            _, name = max(earlier_faults, default=(0, "none"))
            report.failover_seconds.append((name, first_time - last_time))
        for transaction in history.transactions:
            report.counts[f"transactions {transaction.outcome.name.lower()}"] += 1
            report.counts["transactions with a cancel"] += transaction.was_cancel_sent
        report.counts["transactions acknowledged without RETURNING"] = sum(
            transaction.is_deferrable for transaction in history.list_acknowledged()
        )
        report.counts["write replies checked for staleness"] = len(history.probes)
        report.counts["transactions of pgbench"] = self.clients.pgbench_commit_count
        report.counts["reads"] = len(history.reads)
        report.counts["reads checked for staleness"] = sum(
            read.is_primary and read.confirm_reads for read in history.reads
        )
        report.counts["failovers"] = len(report.failover_seconds)
        report.counts["WAL bytes compared"] = self.wal_comparison.compared_bytes
        return report


def run_seed(seed, options):
    directory = options.output_directory / f"seed-{seed}"
    directory.mkdir()
    lab, report = PostgresLab(directory), Report()
    with (directory / "campaign.log").open("w", 1) as log, contextlib.redirect_stdout(log):
        try:
            lab.start_cluster(*LAB_FLAGS, *options.lab_flags)
            campaign = Campaign(lab, seed)
            report = campaign.report
            campaign.run_failovers(options.failovers, options.faults)
            campaign.finish()
        except Exception:
            report.violations.append(("no_progress", traceback.format_exc()))
        finally:
            report.violations += [("crash", crash) for crash in lab.stop_cluster()]
    for check_name, details in dict(reversed(report.violations)).items():
        print(f"seed {seed} failed: {check_name}: {details}", flush=True)
    return report


def print_summary(reports):
    counts = sum((report.counts for report in reports), collections.Counter())
    for name, count in sorted(counts.items()):
        print(f"{count:12} {name}")
    seconds_by_fault = collections.defaultdict(list)
    for report in reports:
        for name, seconds in report.failover_seconds:
            seconds_by_fault[name].append(seconds)
    print("Seconds without an acknowledgement at a failover: count, minimum, median, maximum")
    for name, values in sorted(seconds_by_fault.items()):
        figures = (min(values), statistics.median(values), max(values))
        print(f"{len(values):12}", *(f"{figure:6.2f}" for figure in figures), name)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="one lab each, at once")
    parser.add_argument("--failovers", type=int, default=50, help="per seed")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("lab_flags", nargs="*", help="after --, flags of 'walwitness-lab up'")
    options = parser.parse_args()
    options.output_directory = Path(tempfile.mkdtemp(prefix="walwitness-campaign-"))
    print(f"logs: {options.output_directory}", flush=True)
    with multiprocessing.Pool(len(options.seeds)) as pool:
        reports = pool.starmap(run_seed, [(seed, options) for seed in options.seeds], 1)
    print_summary(reports)
    violation_count = sum(len(report.violations) for report in reports)
    print(f"{violation_count} violations")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
