"""The writes to one of a log host's two devices hang, through a library for pwritev."""

import subprocess
import time

import pytest
import redis
from lab import HOME_NODE, LOG_HOST, wait_until

OBSERVATION_SECONDS = 10
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t pwritev(int descriptor, const struct iovec* parts, int part_count, off_t offset) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, DEVICE_PATH "/segment-")) {
    while (access(FAULT_PATH, F_OK) == 0) usleep(10000);
  }
  return pwritev2(descriptor, parts, part_count, offset, 0);
}
"""


@pytest.mark.xfail(reason="a stalled device keeps its streams", raises=TimeoutError, strict=True)
def test_stream_leaves_a_hung_device_for_another_of_its_host(start_lab, tmp_path, monkeypatch):
    path, library_path = tmp_path / "fault", tmp_path / "hung_writes.so"
    command = ["cc", "-shared", "-fPIC", f'-DFAULT_PATH="{path}"', '-DDEVICE_PATH="-first"']
    command += ["-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    flags = [f"--data-directory={tmp_path}/{{node}}-{name}" for name in ("first", "second")]
    flags.append("--stall-timeout=1s")
    lab = start_lab("--replicas=1", "--log-hosts=1", f"--witness-flags={' '.join(flags)}")
    for name in ("host-east-0", "host-west-0"):
        lab.run_walwitness("drain", name)
    path.touch()
    try:
        with pytest.raises(redis.RedisError):
            lab.create_client(HOME_NODE, timeout_seconds=1).set("key", "value")
        wait_until(lambda: "no write to" in lab.read_log(LOG_HOST), "the device is stalled")
        time.sleep(OBSERVATION_SECONDS)
        if lab.get_stream()["state"] != "serving":
            raise TimeoutError("the stream does not serve")
    finally:
        path.unlink()
