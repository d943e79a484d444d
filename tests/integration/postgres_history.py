"""What the clients of a PostgreSQL stream sent and received, and the checks of that record.

Each transaction increments the version of one register and stores its own ID there, and inserts
(ID, register, version) into a table. The final table thus names the writer of every version.
"""

import bisect
import collections
import enum
import itertools
from dataclasses import dataclass, field

REGISTER_COUNT = 64


class Outcome(enum.Enum):
    ACKNOWLEDGED = enum.auto()
    ABORTED = enum.auto()
    UNKNOWN = enum.auto()


@dataclass
class Transaction:
    id: int
    node: str
    start_time: float
    end_time: float = float("inf")
    outcome: Outcome = Outcome.UNKNOWN
    timeline: int = 0
    """Valid if acknowledged."""
    was_cancel_sent: bool = False
    is_deferrable: bool = False
    """The statement has no RETURNING, so it can run before the term is confirmed."""


@dataclass
class Read:
    node: str
    end_time: float
    versions: list[int]
    writer_ids: list[int]
    """Both lists are indexed by register. Version 0 has the writer ID 0."""
    is_balanced: bool = True
    start_time: float = 0
    is_primary: bool = False
    """The node had left recovery before `start_time`."""
    confirm_reads: bool = True
    """The session's walwitness.confirm_reads."""


@dataclass
class Probe:
    """An autocommit write that changes nothing. Its reply shows whether the node has a transaction
    that was acknowledged before the probe was sent."""

    node: str
    transaction_id: int
    is_visible: bool


@dataclass
class History:
    transactions: list[Transaction] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    """In order for each node and value of `confirm_reads`, which have one reader."""
    witness_outages: list[tuple[float, float]] = field(default_factory=list)
    """Intervals in which the witness was paused and could not be replaced."""
    probes: list[Probe] = field(default_factory=list)

    def list_acknowledged(self):
        acknowledged = (t for t in self.transactions.copy() if t.outcome is Outcome.ACKNOWLEDGED)
        return sorted(acknowledged, key=lambda transaction: transaction.end_time)


def check_outcomes(history, final_rows):
    for transaction in history.transactions:
        if transaction.outcome is Outcome.ACKNOWLEDGED and transaction.id not in final_rows:
            yield "lost_transaction", transaction
        if transaction.outcome is Outcome.ABORTED and transaction.id in final_rows:
            yield "aborted_transaction_applied", transaction


def check_fencing(history):
    """Once a timeline has acknowledged, no earlier one may acknowledge a later transaction."""
    acknowledged = history.list_acknowledged()
    end_times = [transaction.end_time for transaction in acknowledged]
    newest_timelines = [0, *itertools.accumulate((t.timeline for t in acknowledged), max)]
    primaries = {}
    for transaction in acknowledged:
        newest_timeline = newest_timelines[bisect.bisect(end_times, transaction.start_time)]
        primary = primaries.setdefault(transaction.timeline, transaction.node)
        if transaction.timeline < newest_timeline or transaction.node != primary:
            yield "fenced_acknowledgement", transaction


def check_witness_outages(history):
    for begin_time, end_time in history.witness_outages:
        sent = {t.id: t for t in history.transactions if begin_time < t.start_time < end_time}
        for transaction in sent.values():
            if transaction.outcome is Outcome.ACKNOWLEDGED and transaction.end_time < end_time:
                yield "commit_without_witness", transaction
        for read in history.reads:
            if begin_time < read.end_time < end_time and sent.keys() & read.writer_ids:
                yield "unconfirmed_read", f"{read.node} showed {sent.keys() & read.writer_ids}"


def check_reads(history, final_rows):
    previous_reads = {}
    for read in history.reads:
        previous = previous_reads.get((read.node, read.confirm_reads), read)
        previous_reads[read.node, read.confirm_reads] = read
        location = f"{read.node} at time={read.end_time:.3f}"
        if not read.is_balanced:
            yield "non_atomic_read", location
        if any(new < old for new, old in zip(read.versions, previous.versions)):
            counts = f"{sum(previous.versions)} transactions, then {sum(read.versions)}"
            yield "backward_read", f"{location} showed {counts}"
        for register, (version, writer_id) in enumerate(zip(read.versions, read.writer_ids)):
            if version and final_rows.get(writer_id) != (register, version):
                yield "abandoned_read", f"{location} showed transaction {writer_id}"


def check_primary_reads(history, final_rows):
    """A primary's read shows every transaction that was acknowledged before it was sent."""
    acknowledged = collections.deque(history.list_acknowledged())
    min_versions = [0] * REGISTER_COUNT
    reads = (read for read in history.reads.copy() if read.is_primary and read.confirm_reads)
    for read in sorted(reads, key=lambda read: read.start_time):
        while acknowledged and acknowledged[0].end_time < read.start_time:
            register, version = final_rows.get(acknowledged.popleft().id, (0, 0))
            min_versions[register] = max(min_versions[register], version)
        if any(version < minimum for version, minimum in zip(read.versions, min_versions)):
            counts = f"{sum(read.versions)} transactions; expected {sum(min_versions)} or more"
            yield "stale_read", f"{read.node} at time={read.start_time:.3f} showed {counts}"


def check_history(history, final_rows):
    """Yields (check name, details). `final_rows` maps a transaction ID to (register, version)."""
    yield from check_outcomes(history, final_rows)
    yield from check_fencing(history)
    yield from check_witness_outages(history)
    yield from check_reads(history, final_rows)
    yield from check_primary_reads(history, final_rows)
    yield from (("stale_write_reply", probe) for probe in history.probes if not probe.is_visible)


def list_failover_gaps(history):
    """Returns the times of each timeline's last acknowledgement and of its successor's first."""
    first_times, last_times = {}, {}
    for transaction in history.list_acknowledged():
        first_times.setdefault(transaction.timeline, transaction.end_time)
        if transaction.timeline == max(first_times):
            last_times[transaction.timeline] = transaction.end_time
    pairs = itertools.pairwise(sorted(last_times))
    return [(last_times[old], first_times[new]) for old, new in pairs]
