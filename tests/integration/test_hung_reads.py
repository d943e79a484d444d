"""Reads of a log host hang or fail while its writes complete, through a library for preadv."""

import subprocess

import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, wait_until

LAB_FLAGS = ("--replicas=1", "--witness-flags=--stall-timeout=1s")
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t preadv(int descriptor, const struct iovec* parts, int part_count, off_t offset) {
  while (access(FAULT_PATH, F_OK) == 0) usleep(10000);
  if (access(FAULT_PATH ".error", F_OK) == 0) return errno = EIO, -1;
  return preadv2(descriptor, parts, part_count, offset, 0);
}
"""


@pytest.fixture
def restart_log_host(tmp_path, monkeypatch):
    """Returns a function that restarts LOG_HOST with the library, and returns FAULT_PATH."""
    path, library_path = tmp_path / "fault", tmp_path / "hung_reads.so"
    command = ["cc", "-shared", "-fPIC", f'-DFAULT_PATH="{path}"', "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)

    def restart(lab):
        lab.kill_nodes(LOG_HOST)
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(library_path))
            environment.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
            lab.start_nodes(LOG_HOST)
        wait_until(lambda: lab.read_log(LOG_HOST).count("is listening") == 2, "the host starts")
        return path

    yield restart
    path.unlink(missing_ok=True)


@pytest.fixture
def hang_reads(restart_log_host):
    """Returns a function after which the replica waits for a commit that LOG_HOST cannot read."""

    def start_fault(lab):
        lab.kill_nodes(EAST_NODE)
        assert lab.create_client(HOME_NODE).set("key", "value")
        # No controller may replace the log host, which then has that commit only on its device.
        lab.stop_nodes(*CONTROLLERS)
        path = restart_log_host(lab)
        assert lab.create_client(HOME_NODE).set("filler", "value")
        path.touch()
        lab.start_nodes(*CONTROLLERS, EAST_NODE)
        return path

    return start_fault


@pytest.mark.parametrize("suffix", ["", ".error"], ids=["hang", "error"])
def test_stream_with_current_replicas_leaves_an_unreadable_device(
    start_lab, restart_log_host, suffix
):
    lab = start_lab("--replicas=1", "--witness-flags=--stall-timeout=1s --scrub-rate=0")
    lab.stop_nodes(*CONTROLLERS)
    path = restart_log_host(lab)
    lab.set_on_primary("key", "value")
    wait_until(lambda: lab.create_client(EAST_NODE).get("key"), "the replica has the commit")
    path.with_suffix(suffix).touch()
    lab.start_nodes(*CONTROLLERS)

    lab.wait_for_stream(
        "the stream is protected on another host",
        lambda entry: entry["log_host"] != LOG_HOST and entry["is_protected"],
    )
    lab.set_on_primary("other", "value")


def test_stream_leaves_a_device_whose_reads_hang(start_lab, hang_reads):
    lab = start_lab(*LAB_FLAGS)
    hang_reads(lab)
    replica = lab.create_client(EAST_NODE)
    assert wait_until(lambda: replica.get("key"), "the replica has the commit") == b"value"


def test_only_log_host_reports_hung_reads_and_takes_a_new_term(start_lab, hang_reads):
    lab = start_lab(*LAB_FLAGS, "--log-hosts=1")
    for name in ("host-east-0", "host-west-0"):
        lab.run_walwitness("drain", name)
    path = hang_reads(lab)
    lab.wait_for_stream(
        "the read is reported", lambda entry: "a read of" in entry["unprotected_reason"]
    )
    assert lab.create_client(HOME_NODE).set("other", "value")
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.create_client(EAST_NODE).mget("key", "other") == [b"value", b"value"]

    path.unlink()
    lab.wait_for_stream(
        "the report ends", lambda entry: "a read of" not in entry["unprotected_reason"]
    )
