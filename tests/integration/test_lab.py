"""walwitness-lab itself: process management and the network between nodes."""

import contextlib
import json
import os
import random
import select
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import pytest
from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    TIMEOUT_SECONDS,
    CommandError,
    Lab,
    wait_until,
)

# Copies standard input to a port and the replies to standard output.
TUNNEL_SCRIPT = """
import os, socket, sys, threading
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
def send_input():
    while data := os.read(0, 65536):
        connection.sendall(data)
threading.Thread(target=send_input, daemon=True).start()
while data := connection.recv(65536):
    os.write(1, data)
"""


def is_alive(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    return False


def list_pids(lab):
    return [int(path.read_text().split()[0]) for path in (lab.directory / "pids").iterdir()]


@contextlib.contextmanager
def open_tunnel(lab, source, target):
    """Connects to the Redis port of `target` with the network identity of `source`."""
    entries = Path(f"/proc/{lab.nodes[source]['pid']}/environ").read_bytes().split(b"\0")
    with subprocess.Popen(
        [sys.executable, "-c", TUNNEL_SCRIPT, str(lab.get_port(target))],
        env=dict(entry.split(b"=", 1) for entry in entries if entry),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as tunnel:
        try:
            yield tunnel
        finally:
            tunnel.kill()


def send_echo(tunnel, text):
    """Returns the expected reply."""
    tunnel.stdin.write(b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n" % (len(text), text))
    tunnel.stdin.flush()
    return b"$%d\r\n%s\r\n" % (len(text), text)


def measure_echo_seconds(tunnel, text):
    start_time = time.monotonic()
    expected_reply = send_echo(tunnel, text)
    assert tunnel.stdout.read(len(expected_reply)) == expected_reply
    return time.monotonic() - start_time


def is_silent(tunnel):
    return not select.select([tunnel.stdout], [], [], 1)[0]


def test_status_describes_every_node(start_lab):
    lab = start_lab("--streams=2", "--log-hosts=3", "--replicas=3")
    nodes = lab.nodes.values()

    def list_regions(kind):
        return sorted(node["region"] for node in nodes if node["kind"] == kind)

    assert list_regions("etcd") == list_regions("controller") == ["east", "home", "west"]
    assert list_regions("witness") == ["east"] * 2 + ["home"] * 3 + ["west"] * 2
    assert list_regions("kv") == ["east"] * 4 + ["home"] * 2 + ["west"] * 2
    assert all(is_alive(node["pid"]) and Path(node["data_directory"]).is_dir() for node in nodes)
    assert lab.create_client("stream-1-home").dbsize() == 0


def test_down_ends_paused_processes_and_spares_a_reused_pid(start_lab, tmp_path):
    lab = start_lab(f"--witness-directory={tmp_path}")
    assert lab.get_data_directory(LOG_HOST).is_relative_to(tmp_path)
    lab.run_lab("pause", HOME_NODE, "etcd-home")
    lab.kill_nodes(SPARE_HOST)
    pids = list_pids(lab)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        pid_path = lab.directory / "pids" / SPARE_HOST
        pid_path.write_text(f"{unrelated_process.pid} {pid_path.read_text().split(' ', 1)[1]}")

        lab.run_lab("down")

        assert unrelated_process.poll() is None
    assert not any(map(is_alive, pids))
    assert not Path(lab.nodes[LOG_HOST]["runtime_directory"]).parent.exists()
    assert not list(tmp_path.iterdir())
    lab.expected_dead_nodes.update(lab.nodes)


def test_failed_up_shows_the_log_and_leaves_no_process(tmp_path):
    lab = Lab(tmp_path)
    with pytest.raises(CommandError, match=r"(?s)host-home-0 has exited.*--nonsense"):
        lab.run_lab("up", "--witness-flags=--nonsense")
    assert not any(map(is_alive, list_pids(lab)))

    lab.run_lab("down", "--delete")
    assert not list(tmp_path.iterdir())


def test_up_leaves_foreign_files_alone(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "file").touch()
    with pytest.raises(CommandError, match="belongs to no lab"):
        Lab(tmp_path).run_lab("up")
    assert (tmp_path / "data" / "file").exists()


def test_invalid_commands_are_refused(start_lab):
    lab = start_lab()
    for arguments, message in [
        (["up"], "already up"),
        (["up", "--region-rtt=30"], "units"),
        (["up", "--log-hosts=0"], "from 1 to"),
        (["start", HOME_NODE], "still running"),
        (["partition", "missing"], "no node 'missing'"),
        (["add-replica", "missing"], "no stream 'missing'"),
    ]:
        with pytest.raises(CommandError, match=message):
            lab.run_lab(*arguments)
    lab.set_on_primary("key", 1)


def test_etcd_url_outlives_each_member_and_its_disk(start_lab):
    lab = start_lab("--streams=0")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def is_healthy():
        with contextlib.suppress(OSError), opener.open(f"{lab.etcd_url}/health") as response:
            return json.load(response)["health"] == "true"

    lab.kill_nodes("etcd-home", wipe=True)
    wait_until(is_healthy, "etcd answers without etcd-home")
    lab.start_nodes("etcd-home")
    lab.kill_nodes("etcd-east")
    wait_until(is_healthy, "etcd-home is part of the quorum")


@pytest.mark.parametrize("target", [HOME_NODE, EAST_NODE], ids=["direct", "proxied"])
def test_partition_is_silent_and_heal_leaves_the_stream_intact(start_lab, target):
    lab = start_lab("--no-auto-failover")
    with open_tunnel(lab, SPARE_HOST, target) as old_tunnel:
        measure_echo_seconds(old_tunnel, b"before")
        lab.run_lab("partition", SPARE_HOST, target)
        with open_tunnel(lab, SPARE_HOST, target) as new_tunnel:
            tunnels = [old_tunnel, new_tunnel]
            replies = [send_echo(tunnel, os.urandom(10_000)) for tunnel in tunnels]
            assert all(map(is_silent, tunnels))
            assert lab.create_client(target).ping()
            with open_tunnel(lab, LOG_HOST, target) as other_tunnel:
                measure_echo_seconds(other_tunnel, b"other")

            lab.run_lab("heal")

            for tunnel, reply in zip(tunnels, replies):
                assert tunnel.stdout.read(len(reply)) == reply


@pytest.mark.parametrize("flags", [(), ("--proxy-all-links",)], ids=["direct", "proxied"])
def test_one_way_partition_delivers_the_other_direction(start_lab, flags):
    lab = start_lab("--no-auto-failover", "--database-flags=--commit-timeout=60s", *flags)
    with open_tunnel(lab, SPARE_HOST, HOME_NODE) as tunnel:
        # The paused witness holds back the reply until the partition is in force.
        lab.run_lab("pause", LOG_HOST)
        flush_lsn = lab.get_info(HOME_NODE)["flush_lsn"]
        tunnel.stdin.write(b"SET key 1\r\n")
        tunnel.stdin.flush()
        wait_until(lambda: lab.get_info(HOME_NODE)["flush_lsn"] > flush_lsn, "the request arrives")
        lab.run_lab("partition", SPARE_HOST, HOME_NODE, "--one-way")
        lab.run_lab("resume", LOG_HOST)

        assert tunnel.stdout.readline() == b"+OK\r\n"
        send_echo(tunnel, b"dropped")
        assert is_silent(tunnel)


def test_partition_isolates_an_etcd_member_from_its_peers(start_lab):
    lab = start_lab("--streams=0")

    def can_write(name):
        command = ["etcdctl", f"--endpoints={lab.nodes[name]['address']}", "put", "key", "1"]
        return subprocess.run(command, capture_output=True).returncode == 0

    lab.run_lab("partition", "etcd-home")
    assert not can_write("etcd-home")
    wait_until(lambda: can_write("etcd-east"), "the majority commits")
    lab.run_lab("heal")
    wait_until(lambda: can_write("etcd-home"), "the member rejoins")


def test_links_are_no_faster_than_their_conditions(start_lab):
    lab = start_lab(
        "--zone-rtt=20ms", "--region-rtt=100ms", "--region-jitter=20ms", "--region-bandwidth=4MB"
    )
    with open_tunnel(lab, SPARE_HOST, HOME_NODE) as tunnel:
        assert min(measure_echo_seconds(tunnel, b"zone") for _ in range(5)) >= 0.02
    with open_tunnel(lab, SPARE_HOST, EAST_NODE) as tunnel:
        assert min(measure_echo_seconds(tunnel, b"region") for _ in range(5)) >= 0.1
        assert measure_echo_seconds(tunnel, random.Random(1).randbytes(2_000_000)) >= 1


def test_dead_target_closes_proxied_connections(start_lab):
    lab = start_lab()
    with open_tunnel(lab, SPARE_HOST, EAST_NODE) as tunnel:
        measure_echo_seconds(tunnel, b"before")
        lab.kill_nodes(EAST_NODE)
        assert tunnel.wait(TIMEOUT_SECONDS) == 0
    with open_tunnel(lab, SPARE_HOST, EAST_NODE) as tunnel:
        assert tunnel.wait(TIMEOUT_SECONDS) == 0
