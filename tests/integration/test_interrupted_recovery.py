"""A log host starts on an old copy of its disk, and crashes before every stream has saved that."""

import contextlib
import re
import subprocess
import time

import pytest
from lab import EAST_NODE, LOG_HOST, CommandError, run_program, wait_until

STREAMS = [f"stream-{index}" for index in range(6)]
SEQUENCE_GAP = 1 << 20
# Writes of batches above MAX_SEQUENCE hang. See the batch header in docs/disk-format.md.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdint.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t pwritev(int descriptor, const struct iovec* parts, int part_count, off_t offset) {
  const char* header = parts[0].iov_base;
  if (parts[0].iov_len >= 32 && memcmp(header + 4, "BTCH", 4) == 0) {
    while (*(const uint64_t*)(header + 24) > MAX_SEQUENCE) pause();
  }
  return pwritev2(descriptor, parts, part_count, offset, 0);
}
"""


def get_last_sequence(directory):
    listing = run_program("walwitness", "journal", "list", directory)
    return int(re.search(r"last batch (\d+)", listing)[1])


def test_every_stream_stays_short_after_a_crash_in_the_start(start_lab, tmp_path, monkeypatch):
    flags = ("--log-hosts=1", "--replicas=1", "--no-auto-failover", "--witness-flags=--threads=6")
    lab = start_lab(f"--streams={len(STREAMS)}", *flags)
    lab.kill_nodes(*(f"{stream}-east" for stream in STREAMS))
    lab.copy_data_directory(LOG_HOST)
    for stream in STREAMS:
        lab.set_on_primary("key", "acknowledged", stream)
    lab.kill_nodes(*(f"{stream}-home" for stream in STREAMS))
    lab.kill_nodes(LOG_HOST)
    directory = lab.get_data_directory(LOG_HOST)
    first_sequence = get_last_sequence(directory) + SEQUENCE_GAP + 1
    lab.restore_data_directory(LOG_HOST)

    library_path = tmp_path / "hanging_writes.so"
    command = ["cc", "-shared", "-fPIC", f"-DMAX_SEQUENCE={first_sequence}", "-xc", "-"]
    subprocess.run([*command, "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(library_path))
        lab.start_nodes(LOG_HOST)
    wait_until(lambda: lab.read_log(LOG_HOST).count("is listening") == 2, "the host has started")
    time.sleep(2)
    lab.kill_nodes(LOG_HOST)

    exported_streams = []
    for stream in STREAMS:
        with contextlib.suppress(CommandError):
            flags = (f"--stream={stream}", f"--output-directory={tmp_path / stream}")
            run_program("walwitness", "journal", "export", directory, *flags)
            exported_streams.append(stream)
    assert not exported_streams


@pytest.mark.parametrize("name", [EAST_NODE, LOG_HOST])
def test_journal_is_no_longer_short_once_its_owner_has_saved_the_loss(start_lab, name):
    lab = start_lab("--replicas=1", "--no-auto-failover")
    lab.set_on_primary("key", "value")
    lab.stop_nodes(name)
    directory = lab.get_data_directory(name) / ("log" if name == EAST_NODE else "")
    for path in directory.glob("segment-*"):
        path.unlink()

    def is_short():
        return "durable writes are lost" in run_program("walwitness", "journal", "list", directory)

    def is_complete_after_restart():
        lab.start_nodes(name)
        time.sleep(1)
        lab.kill_nodes(name)
        return not is_short()

    assert is_short()
    wait_until(is_complete_after_restart, "the short recovery is acknowledged")
