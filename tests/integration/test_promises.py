"""Checks what clients saw during random faults against every promise. See docs/testing.md."""

import collections
import functools
import itertools
import os
import random
import re
import subprocess
from dataclasses import replace

import pytest
from promise_clients import BULK_LOAD, LARGE_RECORD_LOAD, SMALL_LOAD, RecordingClients
from promise_disk_faults import DISK_FAULTS, DiskFaultInjector
from promise_faults import FAULTS, FaultInjector
from promise_history import (
    Observation,
    Outage,
    Outcome,
    Read,
    TimedHistory,
    Write,
    find_violations,
)
from promise_registry_faults import REGISTRY_FAULTS, RegistryFaultInjector
from promise_retention_faults import (
    JOURNAL_FAULTS,
    SLOT_FAULTS,
    STREAM_CAP_BYTES,
    RetentionFaultInjector,
)

SEED = int(os.environ.get("WALWITNESS_SEED", 1))
FAULT_COUNT = int(os.environ.get("WALWITNESS_FAULT_COUNT", 0))
FAULT_PATTERN = os.environ.get("WALWITNESS_FAULT_PATTERN", "")
LAB_FLAGS = os.environ.get("WALWITNESS_LAB_FLAGS", "").split()
STREAMS = ("stream-0", "stream-1")
CAPACITY_BYTES = 128 << 20
BULK_CAPACITY_BYTES = 512 << 20
SAMPLE_FAULT_COUNT = 6


def select_faults(faults):
    faults = [fault for fault in faults if re.search(FAULT_PATTERN, " ".join(fault))]
    assert faults, f"no fault matches WALWITNESS_FAULT_PATTERN={FAULT_PATTERN}"
    return faults


def draw_faults(faults, fault_count):
    """Returns every fault once, in a random order, before it repeats one."""
    generator = random.Random(SEED)
    rounds = (generator.sample(faults, k=len(faults)) for _ in itertools.count())
    return list(itertools.islice(itertools.chain.from_iterable(rounds), fault_count))


def wait_for_repair(lab, all_clients):
    for clients in all_clients:
        clients.wait_for_commits()
        lab.wait_for_replicas(clients.stream)
        witness_count = lab.get_stream(clients.stream)["witness_count"]
        lab.wait_for_witnesses(witness_count, stream=clients.stream)


def check_disk_usage(lab, capacity_bytes):
    for name, node in lab.nodes.items():
        if node["kind"] == "witness":
            command = ["du", "--summarize", "--block-size=1", lab.get_data_directory(name)]
            # du reports a failure if a segment is renamed while it runs.
            output = subprocess.run(command, capture_output=True, text=True).stdout
            assert int(output.split()[0]) <= capacity_bytes


def run_campaign(lab, all_clients, injector_type, numbered_faults, capacity_bytes):
    outages = []
    try:
        wait_for_repair(lab, all_clients)
        for index, fault in numbered_faults:
            generator = random.Random(f"{SEED} {index}")
            clients = generator.choice(all_clients)
            print(f"fault {index} of {clients.stream}:", *fault)
            injector_type(lab, clients, outages, generator).inject_fault(*fault)
            wait_for_repair(lab, all_clients)
            check_disk_usage(lab, capacity_bytes)
    finally:
        for clients in all_clients:
            clients.stop_threads()

    for clients in all_clients:
        clients.record_final_state()
        history = replace(clients.history, outages=outages)
        counts = collections.Counter(write.outcome.name for write in history.writes)
        counts.update("LINEARIZABLE_READ" if r.is_linearizable else "READ" for r in history.reads)
        counts["TERM"] = len({observation.term for observation in history.observations})
        print(clients.stream, dict(counts))
        violations = find_violations(history)
        assert not violations
        assert counts["LINEARIZABLE_READ"] and counts["READ"] and counts["TERM"]


def run_small_campaign(start_lab, injector_type, numbered_faults):
    lab = start_lab(
        f"--streams={len(STREAMS)}",
        f"--capacity={CAPACITY_BYTES}B",
        "--stream-cap=4MiB",
        "--database-flags=--checkpoint-interval=4MiB",
        *LAB_FLAGS,
    )
    all_clients = [RecordingClients(lab, stream, SEED) for stream in STREAMS]
    run_campaign(lab, all_clients, injector_type, numbered_faults, CAPACITY_BYTES)


def run_bulk_campaign(start_lab, injector_type, numbered_faults):
    lab = start_lab(
        f"--streams={len(STREAMS)}",
        f"--capacity={BULK_CAPACITY_BYTES}B",
        f"--stream-cap={STREAM_CAP_BYTES}B",
        "--database-flags=--checkpoint-interval=4MiB",
        *LAB_FLAGS,
    )
    # The second stream leaves the segments that it shares with the first mostly dead.
    loads = (SMALL_LOAD, BULK_LOAD if SEED % 2 else LARGE_RECORD_LOAD)
    all_clients = [RecordingClients(lab, name, SEED, load) for name, load in zip(STREAMS, loads)]
    run_campaign(lab, all_clients, injector_type, numbered_faults, BULK_CAPACITY_BYTES)


# The last value is the number of labs among which one round of the group's faults is divided.
GROUPS = {
    "disk_faults": (run_bulk_campaign, DiskFaultInjector, DISK_FAULTS, 2),
    "slot_faults": (run_bulk_campaign, RetentionFaultInjector, SLOT_FAULTS, 3),
    "journal_faults": (run_bulk_campaign, RetentionFaultInjector, JOURNAL_FAULTS, 2),
    "registry_faults": (run_small_campaign, RegistryFaultInjector, REGISTRY_FAULTS, 2),
    "random_faults": (run_small_campaign, FaultInjector, FAULTS, 2),
}


def list_campaigns():
    """With WALWITNESS_FAULT_COUNT, each group has one lab."""
    for name, (*_, lab_count) in GROUPS.items():
        lab_count = 1 if FAULT_COUNT else lab_count
        for index in range(lab_count):
            yield pytest.param(name, slice(index, None, lab_count), id=f"{name}-{index}")


@pytest.mark.parametrize("witness_count", [1, 2])
def test_promises_hold_during_a_sample_of_faults(start_lab, witness_count):
    numbered_faults = enumerate(draw_faults(FAULTS, SAMPLE_FAULT_COUNT))
    run_small_campaign(
        functools.partial(start_lab, f"--witnesses={witness_count}"), FaultInjector, numbered_faults
    )


@pytest.mark.fault_campaign
@pytest.mark.parametrize("group, fault_slice", list_campaigns())
def test_promises_hold_during_every_fault(start_lab, group, fault_slice):
    run_group, injector_type, all_faults, _ = GROUPS[group]
    faults = select_faults(all_faults)
    numbered_faults = list(enumerate(draw_faults(faults, FAULT_COUNT or len(faults))))
    run_group(start_lab, injector_type, numbered_faults[fault_slice])


COMMITS = [
    Write("a", b"x", 1, 2, Outcome.ACKNOWLEDGED, 1, None),
    Write("a", b"y", 3, 4, Outcome.ACKNOWLEDGED, 2, b"x"),
]
OBSERVATIONS = [Observation(time, time + 0.5, 1, "a", ("host", "mirror")) for time in (0, 9)]
OLD_READ = Read("b", 7, 8, 1, b"x", 1, False)
CORRECT_HISTORY = TimedHistory(COMMITS, [OLD_READ], OBSERVATIONS, [], {b"x", b"y"}, 2)


def test_checker_accepts_a_correct_history():
    assert not find_violations(CORRECT_HISTORY)
    assert not find_violations(replace(CORRECT_HISTORY, outages=[Outage("host", 2.5, 5)]))


@pytest.mark.parametrize(
    "kind, changes",
    [
        ("lost_commit", {"final_rows": {b"x"}, "final_sequence": 1}),
        ("refused_write_applied", {"writes": [replace(COMMITS[0], outcome=Outcome.REFUSED)]}),
        ("unknown_row", {"writes": COMMITS[:1]}),
        ("partial_transaction", {"final_sequence": 3}),
        ("diverged_history", {"reads": [replace(OLD_READ, last_row=b"y")]}),
        ("diverged_history", {"reads": [Read("b", 7, 8, 3, b"z", 3, False)]}),
        ("gap", {"reads": [Read("b", 7, 8, 2, b"y", 1, False)]}),
        ("reordered_commit", {"writes": [replace(COMMITS[0], send_time=5), COMMITS[1]]}),
        ("backward_read", {"reads": [Read("b", 5, 6, 2, b"y", 2, False), OLD_READ]}),
        ("stale_primary_read", {"reads": [replace(OLD_READ, is_linearizable=True)]}),
        ("stale_primary_read", {"reads": [replace(OLD_READ, node="a", is_readonly=False)]}),
        ("stale_term_commit", {"writes": [COMMITS[0], replace(COMMITS[1], node="b")]}),
        ("commit_without_log_host", {"outages": [Outage("host", 2.5, 5), Outage("mirror", 2, 6)]}),
    ],
)
def test_checker_reports_a_violation(kind, changes):
    assert kind in find_violations(replace(CORRECT_HISTORY, **changes))
