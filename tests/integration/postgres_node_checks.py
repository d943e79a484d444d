"""Checks of the tables and WAL files in a PostgreSQL lab. Each yields (check name, details)."""

import itertools
import re
import subprocess
import tempfile
from pathlib import Path

from lab import get_replica_states
from postgres_lab import retry_sql
from postgres_stream import format_lsn, parse_lsn
from standalone_postgres import POSTGRES_DIRECTORY

SEGMENT_BYTES = 16 << 20
PAGE_BYTES = 8192
# With --parallel-flush, a killed primary can lack this much of the WAL that it has sent.
MAX_UNFLUSHED_BYTES = 1 << 20
# A crash recovery writes one of these records first.
RECOVERY_RECORD_PATTERN = "desc: (CHECKPOINT_SHUTDOWN|OVERWRITE_CONTRECORD) "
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


def dump_records(data_directory, begin_lsn, end_lsn):
    """Returns pg_waldump's lines for the valid records from `begin_lsn`, by their LSN, and whether
    they reach `end_lsn`."""
    with tempfile.TemporaryDirectory(prefix="walwitness-wal-") as directory:
        for lsn in range(begin_lsn - begin_lsn % SEGMENT_BYTES, end_lsn, SEGMENT_BYTES):
            segment = read_segment(data_directory, lsn) or bytes(SEGMENT_BYTES)
            Path(directory, f"00000001{get_segment_suffix(lsn)}").write_bytes(segment)
        command = [POSTGRES_DIRECTORY / "pg_waldump", f"--path={directory}"]
        command += [f"--start={format_lsn(begin_lsn)}", f"--end={format_lsn(end_lsn)}"]
        result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    matches = re.finditer(r"^rmgr: .*? lsn: (\w+/\w+),.*", result.stdout, re.MULTILINE)
    return {parse_lsn(match[1]): match[0] for match in matches}, result.returncode == 0


def has_foreign_bits(primary_directory, standby_directory, begin_lsn, end_lsn):
    """Returns True unless each of the primary's pages in the range is unwritten, or is the
    standby's with zeros in place of unfinished insertions."""
    for segment_lsn in range(begin_lsn - begin_lsn % SEGMENT_BYTES, end_lsn, SEGMENT_BYTES):
        written = read_segment(primary_directory, segment_lsn) or b""
        received = read_segment(standby_directory, segment_lsn) or b""
        begin_offset = max(begin_lsn - segment_lsn, 0) // PAGE_BYTES * PAGE_BYTES
        end_offset = min(end_lsn - segment_lsn, len(written))
        for offset in range(begin_offset, end_offset, PAGE_BYTES):
            part = slice(offset, min(offset + PAGE_BYTES, end_offset))
            page_lsn = int.from_bytes(written[offset + 8:offset + 16], "little")
            foreign_bits = int.from_bytes(written[part]) & ~int.from_bytes(received[part])
            if page_lsn == segment_lsn + offset and foreign_bits:
                return True
    return False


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

    def check_unflushed_range(self, primary_directory, standby_directory, begin_lsn, end_lsn):
        """Like check_range, for a primary whose log can end up to MAX_UNFLUSHED_BYTES earlier. It
        must have the standby's bytes up to there, and no next record but that of a crash recovery.
        """
        subject = f"{standby_directory.name} against {primary_directory.name}"
        start_lsn = max(begin_lsn, end_lsn - 2 * MAX_UNFLUSHED_BYTES)
        if start_lsn < end_lsn and read_segment(standby_directory, start_lsn):
            written, _ = dump_records(primary_directory, start_lsn, end_lsn)
            received, is_complete = dump_records(standby_directory, start_lsn, end_lsn)
            if not is_complete:
                yield "waldump", f"{subject}: invalid WAL below {format_lsn(end_lsn)}"
            lsn = next((lsn for lsn, line in received.items() if written.get(lsn) != line), None)
            if lsn and read_segment(primary_directory, start_lsn):
                own_line = next((line for own_lsn, line in written.items() if own_lsn >= lsn), None)
                if own_line and not re.search(RECOVERY_RECORD_PATTERN, own_line):
                    yield "different_wal", f"{subject}: the primary has {own_line}"
                directories = (primary_directory, standby_directory)
                if not own_line and has_foreign_bits(*directories, lsn, end_lsn):
                    yield "different_wal", f"{subject}: invalid record at {format_lsn(lsn)}"
                if end_lsn - lsn > MAX_UNFLUSHED_BYTES + PAGE_BYTES:
                    yield "different_wal", f"{subject}: the primary lacks {format_lsn(lsn)}"
                # The page header before the record can be missing too.
                header_bytes = 40 if lsn % SEGMENT_BYTES < PAGE_BYTES else 24
                end_lsn = lsn - header_bytes if lsn % PAGE_BYTES == header_bytes else lsn
        yield from self.check_range(primary_directory, standby_directory, begin_lsn, end_lsn)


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
