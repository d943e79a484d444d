"""Reads of one sector fail with EIO, through a library that replaces preadv and read."""

import contextlib
import os
import re
import subprocess

import pytest
from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, CommandError, wait_until

SECTOR_BYTES = 4096
VALUES = [b"<value %04d>" % index * 800 for index in range(120)]
DATABASE_FLAGS = "--database-flags=--compression=none"
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_unreadable(int descriptor, off_t offset, off_t end_offset) {
  unsigned long inode = 0;
  long sector_offset = 0;
  FILE* fault = fopen(FAULT_PATH, "re");
  const int has_fault = fault && fscanf(fault, "%lu %ld", &inode, &sector_offset) == 2;
  if (fault) fclose(fault);
  struct stat attributes;
  return has_fault && fstat(descriptor, &attributes) == 0 && attributes.st_ino == inode &&
         offset < sector_offset + 4096 && sector_offset < end_offset;
}

ssize_t preadv(int descriptor, const struct iovec* parts, int part_count, off_t offset) {
  off_t end_offset = offset;
  for (int index = 0; index < part_count; ++index) end_offset += parts[index].iov_len;
  if (is_unreadable(descriptor, offset, end_offset)) return errno = EIO, -1;
  return preadv2(descriptor, parts, part_count, offset, 0);
}

ssize_t read(int descriptor, void* buffer, size_t size) {
  const off_t offset = lseek(descriptor, 0, SEEK_CUR);
  if (offset >= 0 && is_unreadable(descriptor, offset, offset + size)) return errno = EIO, -1;
  return readv(descriptor, &(struct iovec){buffer, size}, 1);
}
"""


@pytest.fixture
def fault_path(tmp_path, monkeypatch):
    """While this file exists, the sector that it names by inode and offset is unreadable."""
    path, library_path = tmp_path / "fault", tmp_path / "unreadable_sector.so"
    command = ["cc", "-shared", "-fPIC", f'-DFAULT_PATH="{path}"', "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    return path


def commit_values(lab, indexes):
    primary = lab.create_client(HOME_NODE)
    for index in indexes:
        assert primary.set(f"key-{index}", VALUES[index])


def read_values(lab, name):
    return lab.create_client(name).mget([f"key-{index}" for index in range(len(VALUES))])


def wait_for_release(lab):
    """Waits until the witness has released the first half of what is committed."""
    lab.wait_for_replicas()
    lsn = lab.get_info(HOME_NODE)["applied_lsn"] // 2
    lab.wait_for_stream("the witness releases log", lambda entry: entry["start_lsn"] > lsn)


def fail_sector(fault_path, lab, name, pattern, value):
    """Fails the second sector of `value`, in a file of node `name` that matches `pattern`."""
    for path in lab.get_data_directory(name).rglob(pattern):
        if (offset := path.read_bytes().find(value[:100])) >= 0:
            sector_offset = (offset // SECTOR_BYTES + 1) * SECTOR_BYTES
            return fault_path.write_text(f"{path.stat().st_ino} {sector_offset}")
    raise AssertionError(f"no file with pattern={pattern} of {name} has {value[:12]}")


def start_unreadable_only_copy(start_lab, fault_path):
    """Returns a lab whose primary is lost, and whose replica cannot read the record of key-50."""
    lab = start_lab("--replicas=1", DATABASE_FLAGS)
    commit_values(lab, range(120))
    wait_for_release(lab)
    lab.stop_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE, wipe=True)
    fail_sector(fault_path, lab, EAST_NODE, "segment-*", VALUES[50])
    lab.start_nodes(EAST_NODE)
    wait_until(lambda: "is unreadable" in lab.read_log(EAST_NODE), "the replay has failed")
    return lab


def test_replica_takes_over_once_its_log_is_readable_again(start_lab, fault_path):
    lab = start_unreadable_only_copy(start_lab, fault_path)
    fault_path.unlink()
    lab.wait_for_stream("the replica is promoted", lambda entry: entry["primary"] == EAST_NODE)
    assert wait_until(lambda: read_values(lab, EAST_NODE), "the primary answers") == VALUES


def test_unreadable_checkpoint_keeps_the_log_of_the_witness(start_lab, fault_path):
    lab = start_lab("--replicas=1", f"{DATABASE_FLAGS} --checkpoint-interval=256KiB")
    commit_values(lab, range(100))
    wait_for_release(lab)
    checkpoint_path = lab.get_data_directory(EAST_NODE) / "checkpoint"

    def has_later_checkpoint():
        """By then the replica has released the start of its log, and cannot replay it all."""
        assert lab.create_client(HOME_NODE).set("filler", VALUES[-1])
        return checkpoint_path.exists() and b"filler" in checkpoint_path.read_bytes()

    wait_until(has_later_checkpoint, "the replica has a later checkpoint")
    lab.stop_nodes(EAST_NODE)
    commit_values(lab, range(100, 120))
    lab.kill_nodes(HOME_NODE, wipe=True)

    fail_sector(fault_path, lab, EAST_NODE, "checkpoint", VALUES[0])
    lab.start_nodes(EAST_NODE)

    def has_reacted():
        log = lab.read_log(EAST_NODE)
        return "keeping the unreadable data" in log or "retrying the resync" in log

    wait_until(has_reacted, "the replica has noticed the error")
    assert "resyncing" not in lab.read_log(EAST_NODE)
    fault_path.unlink()
    lab.kill_nodes(EAST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("the replica is promoted", lambda entry: entry["primary"] == EAST_NODE)
    assert wait_until(lambda: read_values(lab, EAST_NODE), "the primary answers") == VALUES


def test_allow_data_loss_keeps_the_log_before_an_unreadable_sector(start_lab, fault_path):
    lab = start_unreadable_only_copy(start_lab, fault_path)
    lab.run_walwitness("promote", STREAM, "--allow-data-loss")
    assert read_values(lab, EAST_NODE)[:40] == VALUES[:40]


def start_with_unreadable_next_sector(lab, fault_path, name):
    """Starts the dead node `name`, after a reboot, and waits until it runs or has refused to."""
    if name == LOG_HOST:
        lab.clear_tmpfs_state(name)
    for path in lab.get_data_directory(name).rglob("segment-*"):
        if VALUES[9][:100] in (content := path.read_bytes()):
            sector_count = len(content.rstrip(b"\0")) // SECTOR_BYTES + 1
            fault_path.write_text(f"{path.stat().st_ino} {sector_count * SECTOR_BYTES}")

    with contextlib.suppress(CommandError):
        lab.start_nodes(name)
    lab.expected_dead_nodes.add(name)

    def has_finished_start():
        log = lab.read_log(name)
        return "cannot read a block" in log or len(re.findall("is listening|listens on", log)) > 1

    wait_until(has_finished_start, "the start has succeeded or failed")


@pytest.mark.xfail(
    reason="without a watermark, the sector may hide a commit",
    raises=pytest.fail.Exception,
    strict=False,
)
@pytest.mark.parametrize("name", [EAST_NODE, LOG_HOST])
def test_unused_sector_after_the_last_write_permits_a_start(start_lab, fault_path, name):
    lab = start_lab("--replicas=1", DATABASE_FLAGS)
    commit_values(lab, range(10))
    lab.wait_for_replicas()
    lab.kill_nodes(name)
    start_with_unreadable_next_sector(lab, fault_path, name)
    if "cannot read a block" in lab.read_log(name):
        pytest.fail("the start is refused")


def test_only_copy_starts_after_the_dd_step_of_the_runbook(start_lab, fault_path):
    lab = start_lab("--replicas=1", DATABASE_FLAGS)
    lab.kill_nodes(EAST_NODE)
    commit_values(lab, range(10))
    lab.kill_nodes(LOG_HOST, HOME_NODE)
    start_with_unreadable_next_sector(lab, fault_path, LOG_HOST)
    [path] = set(re.findall(r"cannot read a block of (\S+)", lab.read_log(LOG_HOST)))

    command = ["dd", f"if={path}", f"of={path}.copy", "bs=4096", "conv=noerror,sync,fsync"]
    assert "Input/output error" in subprocess.run(command, capture_output=True, text=True).stderr
    os.replace(f"{path}.copy", path)
    fault_path.unlink()
    lab.start_nodes(LOG_HOST, EAST_NODE)
    lab.retry_walwitness("promote", STREAM, "--trust-disk")
    assert read_values(lab, EAST_NODE)[:10] == VALUES[:10]
