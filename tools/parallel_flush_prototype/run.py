#!/usr/bin/python3
"""Measures overlap.so against one primary. Needs psycopg 3; the product's modes also need etcd.

compare  prints one CSV row per run. A case is WORKLOAD:CLIENTS[:COMMITS_PER_SECOND].
phases   prints the median duration of each phase of one client's commits.
"""

import argparse
import contextlib
import csv
import mmap
import random
import statistics
import struct
import subprocess
import sys
from pathlib import Path

from servers import RECEIVER_FILE_BYTES, SEGMENT_BYTES, Cluster

WARM_UP_SECONDS = 0.5
# Excludes the exit of the first clients.
COOL_DOWN_SECONDS = 0.2
PREWRITTEN_SEGMENT_COUNT = 64
COLUMNS = ["storage", "case", "mode", "repeat", "p50_us", "p99_us", "commits_per_s", "wal_mb_per_s",
           "sender_cores", "busy_cores", "steal_cores", "early_percent", "compared_bytes",
           "differing_bytes"]
SCRIPTS = {
    "insert": "INSERT INTO payment VALUES (repeat('x', 1400))",
    # For the comparison of bytes: records of up to 400 kB, and segment switches.
    "mixed": """SELECT pg_logical_emit_message(true, '', repeat(md5(random()::text),
                  (exp(-60 * random()) * 12500)::int) || repeat('x', (random() * 32)::int)),
                CASE WHEN random() < 0.001 THEN pg_switch_wal() END""",
}
PWRITE, FDATASYNC, PREAD, SEND, RECV = range(5)


def parse_arguments(description: str, commands: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_option = parser.add_argument
    add_option("command", choices=commands)
    add_option("--storage", default="disk", help="disk, or microseconds per flush on tmpfs")
    add_option("--directory", default="/var/tmp", help="on the disk under test")
    add_option("--cases", nargs="+", default=["insert:1", "insert:16", "insert:64"])
    add_option("--modes", nargs="+", default=["none", "stock", "overlap"],
               choices=["none", "stock", "overlap", "cache+overlap", "product", "product+overlap"])
    add_option("--repeats", type=int, default=3)
    add_option("--seconds", type=int, default=2, help="per run, including the warm-up")
    add_option("--preload", choices=["shared", "session"], default="shared")
    add_option("--setting", action="append", default=[], help="a line for postgresql.conf")
    add_option("--pg-config", default="pg_config")
    add_option("--product-build", type=Path, help="walwitness's build/release")
    add_option("--witness-flags", default="--capacity=1GiB --threads=1 --poll-duration=500us")
    add_option("--primary-cpus", default="8-13", help="a range, which also runs pgbench")
    add_option("--standby-cpus", default="14-15")
    return parser.parse_args()


def read_cpu_seconds(cluster: Cluster, sender_pid: int | None) -> list[float]:
    """Returns the WAL sender's CPU time, and the busy and steal time of --primary-cpus."""
    first_cpu, last_cpu = map(int, cluster.arguments.primary_cpus.split("-"))
    lines = Path("/proc/stat").read_text().splitlines()[1 + first_cpu:2 + last_cpu]
    ticks = [sum(map(int, column)) for column in zip(*(line.split()[1:9] for line in lines))]
    sender_ns = Path(f"/proc/{sender_pid}/schedstat").read_text().split()[0] if sender_pid else 0
    return [int(sender_ns) / 1e9, (sum(ticks[:3]) + sum(ticks[5:7])) / 100, ticks[7] / 100]


def build_pgbench_command(cluster: Cluster, case: str) -> list[str]:
    workload, client_count, *rate = case.split(":")
    script_path = cluster.runtime_directory / "script.sql"
    script_path.write_text(SCRIPTS.get(workload, ""))
    return ["taskset", "-c", cluster.arguments.primary_cpus,
            str(cluster.binary_directory / "pgbench"), "--no-vacuum", "--protocol=prepared",
            f"--file={script_path}" if workload in SCRIPTS else f"--builtin={workload}",
            f"--client={client_count}", f"--jobs={min(int(client_count), 8)}",
            f"--time={cluster.arguments.seconds}", *(f"--rate={value}" for value in rate),
            cluster.conninfo]


def run_pgbench(cluster: Cluster, case: str, sender_pid: int | None) -> dict:
    """With a rate, latency counts from the scheduled start."""
    command = build_pgbench_command(cluster, case)
    times_before = read_cpu_seconds(cluster, sender_pid)
    begin_lsn = cluster.get_flush_lsn()
    subprocess.run([*command[:-1], "--log", command[-1]], cwd=cluster.runtime_directory,
                   check=True, stdout=subprocess.DEVNULL)
    times = zip(times_before, read_cpu_seconds(cluster, sender_pid))
    cores = [round((after - before) / cluster.arguments.seconds, 2) for before, after in times]
    commits = []
    for path in cluster.runtime_directory.glob("pgbench_log.*"):
        rows = map(str.split, path.read_text().splitlines())
        commits += [(int(row[4]) + int(row[5]) / 1e6, int(row[2])) for row in rows]
        path.unlink()
    begin_time, end_time = min(commits)[0] + WARM_UP_SECONDS, max(commits)[0] - COOL_DOWN_SECONDS
    latencies = sorted(latency for time, latency in commits if begin_time <= time < end_time)
    rate = len(latencies) / (end_time - begin_time)
    commit_bytes = (cluster.get_flush_lsn() - begin_lsn) / len(commits)
    return {"p50_us": latencies[len(latencies) // 2],
            "p99_us": latencies[len(latencies) * 99 // 100], "commits_per_s": round(rate),
            "wal_mb_per_s": round(commit_bytes * rate / 1e6),
            "sender_cores": cores[0], "busy_cores": cores[1], "steal_cores": cores[2]}


def verify_receiver(cluster: Cluster, receiver: subprocess.Popen) -> dict:
    """Stops the receiver, and compares what it has with the primary's WAL files."""
    cluster.run_query("SELECT pg_logical_emit_message(true, '', '')")
    cluster.wait_for_standby()
    receiver.terminate()
    begin_lsn, end_lsn, early_byte_count = map(int, receiver.stdout.read().split())
    early_percent = round(100 * early_byte_count / (end_lsn - begin_lsn), 1)
    begin_lsn = max(begin_lsn, end_lsn - RECEIVER_FILE_BYTES + SEGMENT_BYTES)
    return {"early_percent": early_percent, "compared_bytes": end_lsn - begin_lsn,
            "differing_bytes": cluster.count_differing_bytes(begin_lsn, end_lsn)}


def recycle_space(cluster: Cluster) -> None:
    cluster.run_query("TRUNCATE payment")
    redo_lsn = int(cluster.run_query("SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()"))
    if cluster.get_flush_lsn() - redo_lsn > PREWRITTEN_SEGMENT_COUNT * SEGMENT_BYTES // 2:
        cluster.run_query("CHECKPOINT")


def measure_mode(cluster: Cluster, case: str, mode: str) -> dict:
    # A checkpoint would give the next tpcb-like runs full-page images, and not the later ones.
    if not case.startswith("tpcb"):
        recycle_space(cluster)
    cluster.change_setting("overlap.enabled", "on" if mode.endswith("overlap") else "off")
    cluster.change_setting("overlap.page_cache", "on" if mode.startswith("cache") else "off")
    if mode == "none":
        return run_pgbench(cluster, case, None)
    if mode.startswith("product"):
        with cluster.use_log_host():
            return run_pgbench(cluster, case, cluster.wait_for_standby())
    with cluster.use_receiver() as receiver:
        figures = run_pgbench(cluster, case, cluster.wait_for_standby())
        return figures | verify_receiver(cluster, receiver)


def prewrite_segments(cluster: Cluster) -> None:
    for _ in range(PREWRITTEN_SEGMENT_COUNT):
        cluster.run_query("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
    cluster.run_query("CHECKPOINT")


def compare_modes(cluster: Cluster, arguments: argparse.Namespace) -> None:
    prewrite_segments(cluster)
    if any(case.startswith("tpcb") for case in arguments.cases):
        cluster.run_program("pgbench", "--initialize", "--scale=32", cluster.conninfo)
        cluster.run_query("CREATE EXTENSION pg_prewarm")
        cluster.run_query("SELECT pg_prewarm(oid) FROM pg_class WHERE relname LIKE 'pgbench%'")
    if any(mode.startswith("product") for mode in arguments.modes):
        cluster.start_log_host()
    writer = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n")
    writer.writeheader()
    for repeat in range(1, arguments.repeats + 1):
        for case in arguments.cases:
            for mode in random.sample(arguments.modes, len(arguments.modes)):
                row = {"storage": arguments.storage, "case": case, "mode": mode, "repeat": repeat}
                writer.writerow(row | measure_mode(cluster, case, mode))
                sys.stdout.flush()


def split_commits(events: list[tuple], sender_pid: int, receiver_pid: int) -> list[dict]:
    """Returns, per commit of the only client, the times of each role's first call of each kind."""
    flush_pids = [pid for pid, call, _, _ in events if call == FDATASYNC]
    roles = {statistics.mode(flush_pids): "backend", sender_pid: "sender", receiver_pid: "receiver"}
    commits: list[dict] = [{}]
    for pid, call, begin_ns, end_ns in sorted(events, key=lambda event: event[3]):
        key = (roles.get(pid), call)
        if key == ("backend", RECV):
            commits.append({})
        # The backend's last write before its flush is the WAL; an earlier one extends the table.
        if key == ("backend", PWRITE) or key not in commits[-1]:
            commits[-1][key] = (begin_ns, end_ns)
    return commits[100:-1]


def print_phases(cluster: Cluster, arguments: argparse.Namespace) -> None:
    prewrite_segments(cluster)
    with open(cluster.trace_path, "r+b") as file:
        trace = mmap.mmap(file.fileno(), 0)
    for mode in ["stock", "overlap"] * arguments.repeats:
        cluster.change_setting("overlap.enabled", "on" if mode == "overlap" else "off")
        with cluster.use_receiver() as receiver:
            sender_pid = cluster.wait_for_standby()
            struct.pack_into("QQ", trace, 0, 1, 0)
            run_pgbench(cluster, "insert:1", sender_pid)
            struct.pack_into("Q", trace, 0, 0)
        [event_count] = struct.unpack_from("Q", trace, 8)
        events = list(struct.iter_unpack("QQQQ", trace[16:16 + 32 * event_count]))
        samples: dict[str, list[float]] = {}
        for calls in split_commits(events, sender_pid, receiver.pid):
            with contextlib.suppress(KeyError):
                for name, duration_ns in compute_phases(calls, mode).items():
                    samples.setdefault(name, []).append(duration_ns / 1000)
        print(f"storage={arguments.storage} mode={mode} commits={len(samples['total'])}",
              *(f"{name}={statistics.median(values):.0f}" for name, values in samples.items()))


def compute_phases(calls: dict, mode: str) -> dict[str, int]:
    query_time, response_time = calls["backend", RECV][1], calls["backend", SEND][0]
    write_time, (sync_time, flush_time) = calls["backend", PWRITE][0], calls["backend", FDATASYNC]
    remote_write_time, remote_flush_time = calls["receiver", PWRITE]
    reply_time = calls["sender", RECV][1]
    is_stock = mode == "stock"
    wakeup_time = calls["sender", PREAD if is_stock else SEND][0]
    return {"execution": write_time - query_time, "local_write": sync_time - write_time,
            "local_fsync": flush_time - sync_time,
            "sender_wakeup": wakeup_time - (flush_time if is_stock else write_time),
            "send": remote_write_time - wakeup_time,
            "remote_write": remote_flush_time - remote_write_time,
            "reply": reply_time - remote_flush_time,
            "waiter_wakeup": response_time - max(reply_time, flush_time),
            "total": response_time - query_time}


def main() -> None:
    commands = {"compare": compare_modes, "phases": print_phases}
    arguments = parse_arguments(__doc__, list(commands))
    # Child processes inherit this. The default of 50 us would delay pgbench and modelled flushes.
    Path("/proc/self/timerslack_ns").write_text("1000")
    with contextlib.ExitStack() as cleanup:
        commands[arguments.command](Cluster(arguments, cleanup), arguments)


if __name__ == "__main__":
    main()
