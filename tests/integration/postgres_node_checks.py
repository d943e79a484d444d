"""Checks of the tables and WAL files in a PostgreSQL lab. Each yields (check name, details)."""

import itertools
import subprocess
import tempfile
from pathlib import Path

from lab import get_replica_states
from postgres_lab import retry_sql
from postgres_stream import format_lsn
from standalone_postgres import POSTGRES_DIRECTORY

SEGMENT_BYTES = 16 << 20
BALANCE_STATEMENT = """
    SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
    UNION ALL SELECT sum(bbalance) FROM pgbench_branches
    UNION ALL SELECT coalesce(sum(delta), 0) FROM pgbench_history"""


def run_check(check_name, subject, program, *arguments):
    command = [POSTGRES_DIRECTORY / program, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        yield check_name, f"{subject}: {(result.stdout + result.stderr)[:1000]}"


def check_balances(lab, name, pgbench_commit_count):
    if len(set(sums := lab.query(name, BALANCE_STATEMENT))) != 1:
        yield "unbalanced_accounts", f"{name} has the sums {sums}"
    (row_count,) = lab.query(name, "SELECT count(*) FROM pgbench_history")
    if row_count < pgbench_commit_count:
        yield "lost_pgbench_transaction", f"{name} has {row_count} of {pgbench_commit_count}"


def check_pages(lab, name, *flags):
    flags += ("--all", "--heapallindexed", f"--maintenance-db={lab.get_conninfo(name)}")
    yield from run_check("amcheck", name, "pg_amcheck", *flags)


def check_dumps(lab, expected_dump, names):
    for name in names:
        if (dump := lab.dump_cluster(name)) != expected_dump:
            lines = itertools.zip_longest(expected_dump.splitlines(), dump.splitlines())
            expected, actual = next(pair for pair in lines if pair[0] != pair[1])
            yield "different_dump", f"{name} has the line {actual}; expected {expected}"


def get_segment_suffix(segment_lsn):
    return f"{segment_lsn >> 32:08X}{(segment_lsn & 0xFFFFFFFF) // SEGMENT_BYTES:08X}"


def read_segment(data_directory, segment_lsn):
    """Returns the file of the newest timeline, which starts with its parent's bytes, or None."""
    paths = sorted(data_directory.glob(f"pg_wal/????????{get_segment_suffix(segment_lsn)}"))
    try:
        return paths[-1].read_bytes() if paths else None
    except FileNotFoundError:
        return None


class WalComparison:
    """Compares WAL that a primary wrote with the copy that a standby received from a witness."""

    def __init__(self):
        self.compared_bytes = 0

    def check_range(self, primary_directory, standby_directory, begin_lsn, end_lsn):
        """Both LSNs are record ends. Skips the segments that either node has recycled."""
        subject = f"{standby_directory.name} against {primary_directory.name}"
        checked_lsn = end_lsn
        with tempfile.TemporaryDirectory(prefix="walwitness-wal-") as directory:
            while checked_lsn > begin_lsn:
                segment_lsn = (checked_lsn - 1) // SEGMENT_BYTES * SEGMENT_BYTES
                written = read_segment(primary_directory, segment_lsn)
                received = read_segment(standby_directory, segment_lsn)
                if not written or not received:
                    break
                part = slice(max(begin_lsn - segment_lsn, 0), checked_lsn - segment_lsn)
                if written[part] != received[part]:
                    yield "different_wal", f"{subject}: segment at {format_lsn(segment_lsn)}"
                # One timeline ID in all names lets pg_waldump cross timeline switches.
                Path(directory, f"00000001{get_segment_suffix(segment_lsn)}").write_bytes(received)
                checked_lsn = max(begin_lsn, segment_lsn)
            if checked_lsn < end_lsn:
                self.compared_bytes += end_lsn - checked_lsn
                flags = ("--quiet", f"--path={directory}", f"--start={format_lsn(checked_lsn)}")
                end_flag = f"--end={format_lsn(end_lsn)}"
                yield from run_check("waldump", subject, "pg_waldump", *flags, end_flag)


def check_replication(lab, begin_lsn):
    """Compares the standbys of an idle lab with its primary, and then destroys that primary."""
    entry = lab.get_stream()
    primary, standbys = entry["primary"], list(get_replica_states(entry))
    end_lsn = lab.commit_marker(primary)
    comparison = WalComparison()
    for name in standbys:
        retry_sql(lambda: lab.has_replayed(name, end_lsn), f"{name} replays the log")
        directories = map(lab.get_data_directory, (primary, name))
        yield from comparison.check_range(*directories, begin_lsn, end_lsn)
    assert comparison.compared_bytes == (end_lsn - begin_lsn) * len(standbys), "WAL was recycled"
    expected_dump = lab.dump_cluster(primary)
    print(f"comparing {end_lsn - begin_lsn} bytes of WAL and {len(expected_dump)} of dump")
    yield from check_dumps(lab, expected_dump, standbys)
    lab.kill_nodes(primary, wipe=True)
    new_primary = lab.wait_for_new_primary(primary)
    lab.commit_on_primary("SELECT")
    yield from check_dumps(lab, expected_dump, [new_primary])
    yield from check_pages(lab, new_primary, "--install-missing")
