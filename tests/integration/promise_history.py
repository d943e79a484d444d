"""A timed record of what the clients of one stream saw, and its check against docs/guarantees.md.

Each transaction increments `sequence`, reads and replaces `last_row`, and inserts its row. A read
returns `sequence`, `last_row` and the row count in one transaction. The check uses only replies,
registry records and the times of faults, and shares no code with the product's checker.
"""

import bisect
import enum
import itertools
from dataclasses import dataclass, field


class Outcome(enum.Enum):
    ACKNOWLEDGED = enum.auto()
    REFUSED = enum.auto()
    UNKNOWN = enum.auto()


@dataclass(slots=True)
class Write:
    node: str
    row: bytes
    send_time: float
    reply_time: float
    outcome: Outcome
    sequence: int = 0
    previous_row: bytes | None = None


@dataclass(slots=True)
class Read:
    node: str
    send_time: float
    reply_time: float
    sequence: int
    last_row: bytes | None
    row_count: int | None
    """None if the read did not count the rows."""
    is_linearizable: bool
    """The node reported role:primary, and the connection was not READONLY."""
    is_readonly: bool = True


@dataclass(slots=True)
class Observation:
    """A linearizable read of the stream's registry record."""

    send_time: float
    reply_time: float
    term: int
    primary: str
    witnesses: tuple
    """The hosts that the record lists, in any state."""
    revision: int = 0


@dataclass(slots=True)
class Outage:
    """The node was dead, paused or cut off during at least this interval."""

    node: str
    begin_time: float
    end_time: float


@dataclass
class TimedHistory:
    writes: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    observations: list = field(default_factory=list)
    outages: list = field(default_factory=list)
    final_rows: set = field(default_factory=set)
    final_sequence: int = 0

    def list_commits(self):
        return [write for write in self.writes if write.outcome == Outcome.ACKNOWLEDGED]


def find_durability_violations(history):
    for write in history.writes:
        if write.outcome == Outcome.ACKNOWLEDGED and write.row not in history.final_rows:
            yield "lost_commit", write
        if write.outcome == Outcome.REFUSED and write.row in history.final_rows:
            yield "refused_write_applied", write
    for row in history.final_rows - {write.row for write in history.writes}:
        yield "unknown_row", row
    if history.final_sequence != len(history.final_rows):
        yield "partial_transaction", history.final_sequence


def find_divergence_violations(history):
    """Every reply names the row at some position. All must agree with the final rows."""
    claims = [(read.sequence, read.last_row, read) for read in history.reads]
    for write in history.list_commits():
        claims.append((write.sequence, write.row, write))
        claims.append((write.sequence - 1, write.previous_row, write))
    row_by_sequence, sequence_by_row = {0: None}, {None: 0}
    for sequence, row, operation in claims:
        if (
            row_by_sequence.setdefault(sequence, row) != row
            or sequence_by_row.setdefault(row, sequence) != sequence
            or (row is not None and row not in history.final_rows)
        ):
            yield "diverged_history", operation
    for read in history.reads:
        if read.row_count not in (None, read.sequence):
            yield "gap", read


def create_floor_function(operations):
    """Returns a function from a time to the highest sequence of the replies before that time."""
    ordered = sorted(operations, key=lambda operation: operation.reply_time)
    reply_times = [operation.reply_time for operation in ordered]
    floors = [0, *itertools.accumulate((operation.sequence for operation in ordered), max)]
    return lambda time: floors[bisect.bisect_left(reply_times, time)]


def find_order_violations(history):
    commits = history.list_commits()
    get_stream_floor = create_floor_function(commits + history.reads)
    for write in commits:
        if write.sequence <= get_stream_floor(write.send_time):
            yield "reordered_commit", write
    for node in {read.node for read in history.reads}:
        reads = [read for read in history.reads if read.node == node]
        get_node_floor = create_floor_function(reads)
        for read in reads:
            if read.sequence < get_node_floor(read.send_time):
                yield "backward_read", read
            if read.is_linearizable and read.sequence < get_stream_floor(read.send_time):
                yield "stale_primary_read", read
    plain_reads = [read for read in history.reads if not read.is_readonly]
    for record, read in list_by_interval(history, plain_reads, lambda record: record.term):
        if read.node == record.primary and read.sequence < get_stream_floor(read.send_time):
            yield "stale_primary_read", read


def list_by_interval(history, operations, get_key):
    """Yields (observation, operation) for each operation within an interval in which `get_key` of
    the registry's record did not change."""
    for _, group in itertools.groupby(history.observations, get_key):
        observations = list(group)
        first, last = observations[0], observations[-1]
        for operation in operations:
            if first.reply_time <= operation.send_time and operation.reply_time <= last.send_time:
                yield first, operation


def find_fencing_violations(history):
    commits = history.list_commits()
    for record, write in list_by_interval(history, commits, lambda record: record.term):
        if write.node != record.primary:
            yield "stale_term_commit", write
    for record, write in list_by_interval(history, commits, lambda r: (r.term, r.revision)):
        failed_nodes = {
            outage.node
            for outage in history.outages
            if outage.begin_time < write.send_time and write.reply_time < outage.end_time
        }
        if failed_nodes.issuperset(record.witnesses):
            yield "commit_without_log_host", write


def find_violations(history):
    """Returns the first example of each kind of violation."""
    violations = {}
    for kind, example in itertools.chain(
        find_durability_violations(history),
        find_divergence_violations(history),
        find_order_violations(history),
        find_fencing_violations(history),
    ):
        violations.setdefault(kind, example)
    return violations
