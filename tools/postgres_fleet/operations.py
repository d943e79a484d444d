"""What the operator of a fleet does."""

import json
import re
import subprocess
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from machine import Machine
from quantiles import format_quantiles
from topology import ZONES, Database, format_stream_name, get_database_port

JsonObject = dict[str, Any]
MAX_TRY_COUNT = 3


def grant_access(machine: Machine) -> None:
    """Gives every identity its permissions in etcd, and makes the home member etcd's leader."""
    topology = machine.topology
    identities = [name for s in topology.services for name in topology.list_identities(s)]
    command = ["walwitness", "access", "grant", f"--directory={machine.key_directory}"]
    subprocess.run([*command, *identities], stdout=subprocess.DEVNULL, check=True)
    listing = subprocess.check_output([*machine.make_etcdctl_command("home"), "member", "list"])
    [member_id] = re.findall(r"^(\w+), \w+, home,", listing.decode(), re.MULTILINE)
    for service in topology.list_services("control"):
        # Only the leader accepts this.
        command = [*machine.make_etcdctl_command(service.zone), "move-leader", member_id]
        subprocess.run(command, capture_output=True)


def run_command(stream_index: int, arguments: list[str]) -> list[JsonObject]:
    """Returns a record of each try, with the time of each line of output."""
    records: list[JsonObject] = []
    while len(records) < MAX_TRY_COUNT and (not records or records[-1]["exit_code"] != 0):
        record: JsonObject = {"stream": stream_index, "start_time": time.time()}
        process = subprocess.Popen(
            ["walwitness", *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        record["lines"] = [(time.time(), line.rstrip()) for line in process.stdout or ()]
        records.append(record | {"exit_code": process.wait(), "end_time": time.time()})
    return records


def run_commands(
    machine: Machine, label: str, commands: dict[int, list[str]], concurrency: int
) -> None:
    start_time = time.time()
    with ThreadPoolExecutor(concurrency) as executor:
        tries = list(executor.map(run_command, commands.keys(), commands.values()))
    records = [record for stream_tries in tries for record in stream_tries]
    text = "".join(json.dumps(record) + "\n" for record in records)
    (machine.log_directory / f"{label}.commands.log").write_text(text)
    successes = [record for record in records if record["exit_code"] == 0]
    failures = [record for record in records if record["exit_code"] != 0]
    unprotected = [r for r in successes if any("unprotected" in line for _, line in r["lines"])]
    print(
        f"{label}: start_time={start_time:.2f} stream_count={len(commands)} "
        f"failed_try_count={len(failures)} unprotected_count={len(unprotected)}"
    )
    print("completion:", format_quantiles(r["end_time"] - start_time for r in successes))
    print("duration:", format_quantiles(r["end_time"] - r["start_time"] for r in successes))
    for record in failures[:3] + unprotected[:3] + successes[-1:]:
        print(record["exit_code"], *(line[:400] for _, line in record["lines"][-1:]))
    if len(successes) < len(commands):
        raise SystemExit(f"the command failed for {len(commands) - len(successes)} streams")


def attach_streams(machine: Machine, label: str, concurrency: int, witnesses: int) -> None:
    """Runs 'walwitness postgres attach' for every stream."""
    commands = {}
    for index in range(machine.topology.stream_count):
        command = ["postgres", "attach", format_stream_name(index), f"--witnesses={witnesses}"]
        for zone in ZONES:
            service = machine.topology.get_database_service(index, zone)
            node = f"{Database(index, zone).name}={service.address}:{get_database_port(index)}"
            node += f"@{zone}/{service.failure_domain}".rstrip("/")
            command += ["--primary" if zone == "home" else "--standby", node]
        commands[index] = [*command, "--admin-user=walwitness_admin"]
    run_commands(machine, label, commands, concurrency)


def promote_streams(machine: Machine, label: str, concurrency: int, to_zone: str) -> None:
    """Switches every stream whose primary is elsewhere over to --to-zone."""
    commands = {
        index: ["promote", format_stream_name(index), f"--to={Database(index, to_zone).name}"]
        for index, zone in machine.read_primary_zones().items()
        if zone != to_zone
    }
    run_commands(machine, label, commands, concurrency)


def set_witness_counts(machine: Machine, label: str, concurrency: int, witnesses: int) -> None:
    """Runs 'walwitness stream set --witnesses' for every stream."""
    commands = {
        index: ["stream", "set", format_stream_name(index), f"--witnesses={witnesses}"]
        for index in range(machine.topology.stream_count)
    }
    run_commands(machine, label, commands, concurrency)


def evacuate_streams(machine: Machine, label: str, flags: str) -> None:
    """Runs 'walwitness evacuate' once with --flags, and records each stream's lines."""
    command = ["walwitness", "evacuate", "--log-level=debug", *flags.split()]
    start_time = time.time()
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines = [(time.time(), line.rstrip()) for line in process.stdout or ()]
    exit_code, end_time = process.wait(), time.time()
    text = "".join(f"{line_time - start_time:.3f} {line}\n" for line_time, line in lines)
    (machine.log_directory / f"{label}.output").write_text(text)
    stream_lines = defaultdict(list)
    for line_time, line in lines:
        if match := re.search(r"\bs(\d+)\b", line):
            stream_lines[int(match[1])].append((line_time, line))
    records = ({"stream": i, "start_time": start_time, "lines": v} for i, v in stream_lines.items())
    text = "".join(json.dumps(record) + "\n" for record in records)
    (machine.log_directory / f"{label}.commands.log").write_text(text)
    errors = [line for _, line in lines if " error=" in line]
    loss_count = sum(" loss=" in line and not line.endswith("loss=none") for _, line in lines)
    print(
        f"{label}: start_time={start_time:.2f} seconds={end_time - start_time:.2f} "
        f"error_count={len(errors)} override_count={loss_count}"
    )
    times = (line_time - start_time for line_time, line in lines if line.endswith(" serves"))
    print("completion:", format_quantiles(times))
    if exit_code != 0:
        raise SystemExit("\n".join(line[:400] for line in [*errors[:3], lines[-1][1]]))


def read_streams() -> tuple[list[JsonObject], JsonObject]:
    """Returns the streams in 'walwitness status', and a summary."""
    start_time = time.time()
    result = subprocess.run(["walwitness", "status", "--json"], capture_output=True, text=True)
    status = json.loads(result.stdout or "{}")
    counts: Counter[str] = Counter()
    for stream in status.get("streams", []):
        counts.update([stream["state"], "primary_" + stream["primary"].split("-")[1]])
        counts["protected"] += stream["is_protected"]
        states = [witness["state"] for witness in stream["witnesses"]]
        counts["with_all_witnesses"] += states == ["counted"] * stream["witness_count"]
        counts["with_promotable"] += any(replica["is_promotable"] for replica in stream["replicas"])
        counts["term_sum"] += stream["term"]
        counts["connected"] += sum(replica["is_connected"] for replica in stream["replicas"])
        counts["promotable"] += sum(replica["is_promotable"] for replica in stream["replicas"])
    summary = {"time": round(start_time, 2), "seconds": round(time.time() - start_time, 2)}
    summary |= {"leader": status.get("controller", result.stderr[-200:]), **counts}
    return status.get("streams", []), summary


def wait_until_healthy(machine: Machine, timeout_seconds: float) -> None:
    """Waits until every stream is protected, and has its witnesses and two promotable standbys."""
    start_time, stream_count = time.time(), machine.topology.stream_count
    while True:
        streams, summary = read_streams()
        counts = {summary.get("protected"), summary.get("with_all_witnesses")}
        is_healthy = counts == {stream_count} and summary["promotable"] == 2 * stream_count
        if is_healthy or time.time() - start_time > timeout_seconds:
            break
        time.sleep(1)
    print(f"seconds={time.time() - start_time:.1f}", json.dumps(summary))
    problems = defaultdict(list)
    for stream in streams:
        texts = {stream["name"]: stream["unprotected_reason"]} | stream["agent_progress"]
        replica_texts = [(r["name"], r["unpromotable_reason"]) for r in stream["replicas"]]
        for name, text in [*texts.items(), *replica_texts]:
            if text:
                problems[re.sub(r"\d", "", text)[:90]].append(f"{name}: {text[:300]}")
    for entries in sorted(problems.values(), key=len, reverse=True)[:6]:
        print(len(entries), entries[0])
    if not is_healthy:
        raise SystemExit("the fleet is not healthy")


def record_status(machine: Machine, seconds: float) -> None:
    """Appends a summary of the status to status.log every 2 s, and prints the worst one."""
    end_time, summaries = time.time() + seconds, []
    while time.time() < end_time:
        streams, summary = read_streams()
        summaries.append(summary)
        unprotected = [stream for stream in streams if not stream["is_protected"]]
        summary["reasons"] = {s["name"]: s["unprotected_reason"] for s in unprotected[:3]}
        with open(machine.log_directory / "status.log", "a") as file:
            file.write(json.dumps(summary) + "\n")
        time.sleep(max(0.2, summary["time"] + 2 - time.time()))
    for name in ("protected", "with_promotable"):
        print(f"{name}:", format_quantiles((s.get(name, 0) for s in summaries), (0, 0.5, 1)))
