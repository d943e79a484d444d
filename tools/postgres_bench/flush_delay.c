// Preloaded into a server whose files are on tmpfs, this models a disk of its own: each flush and
// each durable write takes FLUSH_DELAY_US microseconds longer.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)

#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long delay_ns;

__attribute__((constructor)) static void read_delay(void) {
  const char* text = getenv("FLUSH_DELAY_US");
  if (text != NULL) delay_ns = 1000 * strtol(text, NULL, 10);
}

static long delay_result(long result, bool is_durable) {
  if (result < 0 || !is_durable) return result;
  struct timespec remaining = {.tv_sec = delay_ns / 1000000000, .tv_nsec = delay_ns % 1000000000};
  while (nanosleep(&remaining, &remaining) != 0 && errno == EINTR) {
  }
  return result;
}

static bool has_durable_writes(int file) {
  return (fcntl(file, F_GETFL) & O_DSYNC) != 0;
}

// The symbols are named through labels, so that glibc's declarations do not apply.
int delay_fsync(int file) __asm__("fsync");
int delay_fdatasync(int file) __asm__("fdatasync");
ssize_t delay_pwritev(int file, const void* parts, int part_count, off_t offset) __asm__("pwritev");

int delay_fsync(int file) {
  return (int)delay_result(syscall(SYS_fsync, file), true);
}

int delay_fdatasync(int file) {
  return (int)delay_result(syscall(SYS_fdatasync, file), true);
}

ssize_t delay_pwritev(int file, const void* parts, int part_count, off_t offset) {
  return delay_result(syscall(SYS_pwritev, file, parts, part_count, offset, 0),
                      has_durable_writes(file));
}
