#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "walwitness/file_system.h"
#include "walwitness/network.h"
#include "walwitness/types.h"

namespace walwitness {

using Task = std::function<void()>;

/// A one-shot timer. Destruction cancels it, and its task may destroy or restart it.
class Timer {
 public:
  virtual ~Timer() = default;
  /// Runs the task after `delay`, replacing any earlier deadline.
  virtual void start(Duration delay) = 0;
  virtual void cancel() = 0;
  virtual bool is_started() const = 0;
};

/// Destruction ends the notifications.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;
};

class SystemLoop;

/// One thread's access to time, randomness, the network and disks. Components use nothing else,
/// so a seeded simulator can run them. Only `post` and `get_time` are thread-safe. Every object
/// that uses a loop is destroyed before it.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  virtual TimePoint get_time() const = 0;
  /// Returns the time since 1970, for timestamps that people read. It can fall.
  virtual Duration get_unix_time() const { return get_time().time_since_epoch(); }
  virtual uint64_t generate_random() = 0;

  /// Runs `task` on this loop, in order with other tasks posted by the same thread.
  virtual void post(Task task) = 0;
  /// Runs `task` after the events of the current iteration and before queued bytes are sent.
  virtual void defer(Task task) = 0;
  virtual std::unique_ptr<Timer> create_timer(Task task) = 0;

  /// Returns the network, which uses mutual TLS if the loop was created with a TLS context.
  virtual Network& get_network() = 0;
  /// Returns the network without TLS, for protocols that negotiate it themselves.
  virtual Network& get_plain_network() = 0;
  virtual FileSystem& get_file_system() = 0;

  /// Writes the concatenation of `parts`. Concurrent writes complete in any order.
  virtual void write_file(std::shared_ptr<File> file, uint64_t offset, std::vector<Bytes> parts,
                          Callback<void> on_done) = 0;
  /// The result is shorter than `size` only at the end of the file.
  virtual void read_file(std::shared_ptr<File> file, uint64_t offset, size_t size,
                         Callback<Bytes> on_done) = 0;
  /// Runs `work` on a worker thread, then `on_done` on this loop. `work` must own what it uses.
  virtual void run_blocking(Task work, Task on_done) = 0;

  /// For a socket that a library owns: runs `on_ready` once, and then whenever more input or more
  /// buffer space arrives (edge-triggered). `on_ready` may destroy the watch. The socket stays
  /// open until the watch is destroyed. A simulated loop has no descriptors.
  virtual Result<std::unique_ptr<DescriptorWatch>> watch_descriptor(
      int descriptor, [[maybe_unused]] const Task& on_ready) {
    return make_error(ErrorCode::kUnavailable, "this loop cannot watch descriptor {}", descriptor);
  }
  /// Says that a write is awaited, so that the loop may poll; see LoopOptions::poll_duration.
  virtual void allow_polling() {}
  /// Returns how many files and sockets the process may have open now.
  virtual size_t get_descriptor_limit() const { return SIZE_MAX; }
  /// Returns a loop with the same TLS context, for another thread to run. A simulated loop has no
  /// threads, and returns nullptr.
  virtual Result<std::unique_ptr<SystemLoop>> create_background_loop();
};

/// An event loop on the operating system.
class SystemLoop : public EventLoop {
 public:
  Duration get_unix_time() const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  /// Processes events on the calling thread until `stop`. May be called again afterwards.
  virtual void run() = 0;
  /// Thread-safe.
  virtual void stop() = 0;
};

inline Result<std::unique_ptr<SystemLoop>> EventLoop::create_background_loop() {
  return nullptr;
}

class TlsContext;

struct LoopOptions {
  /// How long a busy loop polls for further events before it sleeps. It lowers the latency and
  /// takes a whole core, so only a witness with spare cores sets it; see
  /// journal/thread-layout.md.
  Duration poll_duration{};
  std::shared_ptr<TlsContext> tls;
  /// Runs one write_file at a time on the loop's own thread, which saves two wake-ups per write.
  /// Off because the loop does nothing else meanwhile; only a journal's writer loop sets it. See
  /// journal/lanes.md.
  bool blocks_on_writes = false;
};

Result<std::unique_ptr<SystemLoop>> create_system_loop(const LoopOptions& options = {});

/// PEM files for mutual TLS.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  /// Optional. If set, it must hold a revocation list of each CA whose certificates are accepted.
  std::string crl_file;
};

Result<std::shared_ptr<TlsContext>> load_tls_context(const TlsFiles& files);
/// Reads the files again, for new connections. On error the old certificates stay in use.
/// Thread-safe.
Status reload_tls_context(TlsContext& context);

}  // namespace walwitness
