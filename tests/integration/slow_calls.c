// Preloaded into PostgreSQL. While the data directory has the file slow_FUNCTION, a process whose
// title contains that file's text stays in FUNCTION. It keeps waking up, as during slow disk I/O.
// The file slow_fork instead delays each fork by a second.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

enum { kMaxTextBytes = 256 };

static int read_text(const char* path, char text[kMaxTextBytes]) {
  const int descriptor = open(path, O_RDONLY);
  if (descriptor < 0) return 0;
  const ssize_t size = read(descriptor, text, kMaxTextBytes - 1);
  close(descriptor);
  text[size > 0 ? size : 0] = '\0';
  return size > 0;
}

static void wait_for_removal(const char* marker_path) {
  const int saved_errno = errno;
  char expected_title[kMaxTextBytes];
  char title[kMaxTextBytes];
  if (read_text(marker_path, expected_title) && read_text("/proc/self/cmdline", title) &&
      strstr(title, expected_title)) {
    close(creat("slow_call_reached", 0600));
    while (access(marker_path, F_OK) == 0) usleep(10000);
  }
  errno = saved_errno;
}

#define CALL_NEXT(name, ...) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

int unlink(const char* path) {
  wait_for_removal("slow_unlink");
  return CALL_NEXT(unlink, path);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  wait_for_removal("slow_pread");
  return CALL_NEXT(pread, descriptor, buffer, size, offset);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  wait_for_removal("slow_pwrite");
  return CALL_NEXT(pwrite, descriptor, buffer, size, offset);
}

int fsync(int descriptor) {
  wait_for_removal("slow_fsync");
  return CALL_NEXT(fsync, descriptor);
}

pid_t fork(void) {
  if (access("slow_fork", F_OK) == 0) sleep(1);
  return CALL_NEXT(fork);
}
