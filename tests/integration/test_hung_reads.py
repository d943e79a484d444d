"""Reads of a log host's segments hang while its writes complete, through a library for preadv."""

import subprocess
import time

import pytest
from lab import EAST_NODE, HOME_NODE, LOG_HOST, wait_until

OBSERVATION_SECONDS = 10
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <sys/uio.h>
#include <unistd.h>

ssize_t preadv(int descriptor, const struct iovec* parts, int part_count, off_t offset) {
  while (access(FAULT_PATH, F_OK) == 0) usleep(10000);
  return preadv2(descriptor, parts, part_count, offset, 0);
}
"""


@pytest.mark.xfail(reason="only writes count for the stall timeout", strict=True)
def test_stream_leaves_a_device_whose_reads_hang(start_lab, tmp_path, monkeypatch):
    path, library_path = tmp_path / "fault", tmp_path / "hung_reads.so"
    command = ["cc", "-shared", "-fPIC", f'-DFAULT_PATH="{path}"', "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    lab = start_lab("--replicas=1", "--witness-flags=--stall-timeout=1s")
    lab.kill_nodes(EAST_NODE)
    assert lab.create_client(HOME_NODE).set("key", "value")
    # The restarted log host has that commit only on its device.
    lab.kill_nodes(LOG_HOST)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(library_path))
        environment.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        lab.start_nodes(LOG_HOST)
    wait_until(lambda: lab.read_log(LOG_HOST).count("is listening") == 2, "the host has started")
    path.touch()
    lab.start_nodes(EAST_NODE)
    try:
        time.sleep(OBSERVATION_SECONDS)
        assert lab.get_info(EAST_NODE)["applied_lsn"] == lab.get_info(HOME_NODE)["applied_lsn"]
    finally:
        path.unlink()
