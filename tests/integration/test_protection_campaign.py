"""Checks that a stream shows as protected exactly if a failover would succeed.

A seed draws a cluster and up to three mistakes, which determine the expected status. The case makes
them under load, waits 10 s, reads the status and destroys the primary. If the stream was
unprotected, the failover must follow the correction of the mistakes.

WALWITNESS_CASES=FIRST..LAST runs those seeds with the time limits. Otherwise a sample runs without.
"""

import json
import os
import random
import time
from dataclasses import dataclass

import pytest

import postgres_mistakes  # noqa: F401
from lab import EAST_NODE, HOME_NODE, STREAM, TIMEOUT_SECONDS, WEST_NODE, CommandError, Lab
from postgres_lab import PostgresLab, retry_sql
from protection_case import MISTAKES, Cluster, Effect

DETECTION_SECONDS = 10
FAILOVER_SECONDS = 5
SEED_RANGE = os.environ.get("WALWITNESS_CASES")
SAMPLE = {
    ("kv", "stop_replica"),
    ("kv", "stop_log_host"),
    ("postgres", "misspell_parameter"),
    ("postgres", "leave_restart_pending"),
    ("postgres", "omit_replication_hba_line"),
    ("postgres", "rotate_password_only_in_database"),
}


@dataclass
class Case:
    seed: int
    database: str
    replicas: list
    uses_tls: bool
    mistakes: dict
    """By replica, and under None the mistake that affects the whole stream."""

    def __str__(self):
        names = "+".join(mistake.name for mistake in self.mistakes.values())
        return f"{self.seed}-{self.database}-{len(self.replicas)}-{names}"

    def get_effect(self, target):
        return self.mistakes[target].effect if target in self.mistakes else Effect.HARMLESS

    def get_expected_status(self):
        """The best replica and the stream's own mistake both limit the protection."""
        ranking = [Effect.DISABLING, Effect.REPAIRABLE, Effect.HARMLESS]
        best_effect = max(map(self.get_effect, self.replicas), key=ranking.index)
        return min(best_effect, self.get_effect(None), key=ranking.index).value


def draw_case(seed):
    """The first seeds make each mistake alone, with one replica. Later ones add random others."""
    generator = random.Random(seed)
    first = MISTAKES[seed % len(MISTAKES)]
    is_combined = seed >= len(MISTAKES)
    replicas = [EAST_NODE, WEST_NODE][: 2 if is_combined and generator.random() < 0.8 else 1]
    mistakes = {generator.choice(replicas) if first.is_per_replica else None: first}
    if is_combined and (first.is_per_replica or first.effect is Effect.HARMLESS):
        choices = [mistake for mistake in MISTAKES if mistake.database == first.database]
        for target in (None, *replicas):
            candidates = [
                mistake
                for mistake in choices
                if (mistake.is_per_replica if target else not mistake.is_per_replica)
                and (target or mistake.effect is Effect.HARMLESS)
            ]
            if target not in mistakes and generator.random() < 0.6:
                mistakes[target] = generator.choice(candidates)
    uses_tls = generator.random() < 0.3 or any(m.needs_tls for m in mistakes.values())
    return Case(seed, first.database, replicas, uses_tls, mistakes)


def list_cases():
    if SEED_RANGE:
        first_seed, last_seed = map(int, SEED_RANGE.split(".."))
        return [draw_case(seed) for seed in range(first_seed, last_seed + 1)]
    return [draw_case(seed) for seed, m in enumerate(MISTAKES) if (m.database, m.name) in SAMPLE]


def read_status(cluster):
    """Returns the stream's entry and each stream_protected. A failure counts as unprotected."""
    lab = cluster.lab
    try:
        (entry,) = json.loads(lab.run_walwitness("status", "--json"))["streams"]
    except CommandError as error:
        entry = {"is_protected": False, "unprotected_reason": str(error), "replicas": []}
    entry["metrics"] = {
        name: value
        for name, node in lab.refresh_nodes().items()
        if node["metrics_address"] and node["state"] == "running"
        if name not in cluster.unreachable_nodes
        for series, value in lab.read_metrics(name).items()
        if series.startswith("walwitness_stream_protected{") and f'"{STREAM}"' in series
    }
    return entry


def check_status(case, entry):
    """Returns the names of the violated conditions."""
    is_protected = entry["is_protected"]
    status = "protected" if is_protected else "unprotected"
    conditions = {
        f"wrongly_{status}": case.get_expected_status() in (status, "either"),
        "reason_disagrees": bool(entry.get("unprotected_reason")) != is_protected,
        "metric_disagrees": set(entry["metrics"].values()) <= {float(is_protected)},
        "metric_missing": bool(entry["metrics"]) or not is_protected or None in case.mistakes,
        "healthy_primary_deposed": entry.get("primary", HOME_NODE) == HOME_NODE,
    }
    for replica in entry["replicas"] if case.get_effect(None) is Effect.HARMLESS else ():
        if (effect := case.get_effect(replica["name"])) is not Effect.REPAIRABLE:
            is_expected = replica.get("is_promotable") == (effect is Effect.HARMLESS)
            conditions[f"is_promotable_of_{replica['name']}"] = is_expected
    return [name for name, holds in conditions.items() if not holds]


def wait_for_status(case, cluster):
    time.sleep(DETECTION_SECONDS)
    deadline = time.monotonic() + (0 if SEED_RANGE else TIMEOUT_SECONDS)
    while check_status(case, entry := read_status(cluster)) and time.monotonic() < deadline:
        time.sleep(0.5)
    return entry


def wait_for_failover(cluster, old_primary, kill_time, timeout_seconds):
    """Returns the new primary and the time of its first commit, or None after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        for _, name, commit_time in cluster.acknowledgements.copy():
            if name != old_primary and commit_time > kill_time:
                return name, commit_time
        time.sleep(0.1)
    return None


def destroy_primary(cluster, entry, result):
    """Returns the names of the violated conditions."""
    primary, kill_time = entry.get("primary", HOME_NODE), time.monotonic()
    cluster.lab.kill_nodes(primary, wipe=True)
    timeout_seconds = 4 * FAILOVER_SECONDS if SEED_RANGE else TIMEOUT_SECONDS
    failover = wait_for_failover(
        cluster, primary, kill_time, timeout_seconds if entry["is_protected"] else FAILOVER_SECONDS
    )
    violations = []
    if failover:
        result["failover_seconds"] = round(failover[1] - kill_time, 2)
        if SEED_RANGE and entry["is_protected"] and result["failover_seconds"] > FAILOVER_SECONDS:
            violations.append("slow_failover")
    elif entry["is_protected"]:
        violations.append("protected_without_failover")
    if not failover and cluster.is_correctable:
        cluster.corrections.close()
        correction_time = time.monotonic()
        if failover := wait_for_failover(cluster, primary, kill_time, TIMEOUT_SECONDS):
            result["seconds_after_correction"] = round(failover[1] - correction_time, 2)
        else:
            violations.append("no_failover_after_correction")
    if failover:
        acknowledged_rows = {row_id for row_id, _, _ in cluster.acknowledgements.copy()}
        if not entry["is_protected"]:
            cluster.corrections.close()
        rows = retry_sql(lambda: cluster.read_rows(failover[0]), "a new client reads the rows")
        if acknowledged_rows - rows:
            violations.append("lost_commit")
    return violations


@pytest.mark.parametrize("case", list_cases(), ids=str)
def test_status_predicts_failover(case, start_lab, tmp_path, record_property):
    if os.geteuid() != 0 and any(mistake.needs_mount for mistake in case.mistakes.values()):
        pytest.skip("the case mounts a file system")
    password_path = tmp_path / "pgpass"
    password_path.touch(mode=0o600)
    password_path.write_text("*:*:*:walwitness:first\n")
    flags = [f"--replicas={len(case.replicas)}", *(["--tls"] if case.uses_tls else [])]
    if not SEED_RANGE:
        flags.append("--controller-flags=--failure-timeout=3s")
    if case.database == "postgres":
        flags.append(f"--witness-flags=--postgres-passfile={password_path}")
    lab = start_lab(*flags, lab_type=PostgresLab if case.database == "postgres" else Lab)
    cluster = Cluster(lab, case.database, random.Random(case.seed), password_path)
    result = {"expected": case.get_expected_status(), "uses_tls": case.uses_tls}

    with cluster.cleanups, cluster.corrections:
        cluster.start_writers()
        lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
        for target in (None, *case.replicas):
            if mistake := case.mistakes.get(target):
                print(time.strftime("%T"), mistake.name, target or "")
                mistake.inject(cluster, *filter(None, [target]))
        entry = wait_for_status(case, cluster)
        print(time.strftime("%T"), entry)
        result |= {name: entry.get(name) for name in ("is_protected", "unprotected_reason")}
        result["violations"] = check_status(case, entry) + destroy_primary(cluster, entry, result)

    record_property("result", json.dumps(result))
    assert not result["violations"], result
