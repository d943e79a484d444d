#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tests/environment/inode.h"
#include "walwitness/event_loop.h"

namespace walwitness::simulation {

class Process;

/// What a power loss does to unsynced and in-flight writes and unsynced directory operations.
enum class PowerLossMode : uint8_t {
  kRandom,   ///< One of the modes below, chosen separately for each file.
  kDropAll,  ///< None survives.
  kKeepAll,  ///< All survive.
  kTear,     ///< Each 512-byte sector and each directory operation survives or not.
};

/// A device that serves one asynchronous read or write at a time, in order of submission.
struct SerialDevice {
  Duration read_overhead{};
  Duration write_overhead{};
  uint64_t read_bytes_per_second = 0;
  uint64_t write_bytes_per_second = 0;
};

struct DiskOptions {
  DurationRange latency{std::chrono::microseconds(50), std::chrono::microseconds(300)};
  /// Bounds the sum of the file sizes, each rounded up to a page.
  uint64_t capacity_bytes = 64 * kGiB;
  /// Probabilities of kIoError. A failed write or sync leaves a random subset of its sectors.
  double read_error_probability = 0;
  double write_error_probability = 0;
  /// Opening a file and syncing a directory fail with kUnavailable, as with EMFILE.
  bool is_at_descriptor_limit = false;
  /// If set, its queueing and service time are added to `latency`.
  std::optional<SerialDevice> serial_device;
};

struct DiskCounters {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t sync_count = 0;
  uint64_t injected_error_count = 0;
  /// The power losses and I/O errors that left a part of a file's unsynced sectors.
  uint64_t torn_write_count = 0;
  uint64_t no_space_count = 0;
  uint64_t peak_used_bytes = 0;
};

/// A copy of a disk's files and directories.
struct DiskImage {
  std::map<std::string, Inode> files;
  std::set<std::string> directories;
};

/// One machine's file system. Paths are absolute; "/" always exists.
class Disk {
 public:
  explicit Disk(Random& random) : random_(random) {}

  /// Both can be changed at any time.
  DiskOptions options;
  DiskCounters counters;

  uint64_t get_used_bytes() const;
  /// Returns the sorted paths of all files.
  std::vector<std::string> list_files() const;
  /// These three require an existing file, and bypass options and counters.
  std::string read_file(const std::string& path) const;
  void flip_bit(const std::string& path, uint64_t offset, unsigned bit_index = 0);
  /// Durably overwrites part of the file.
  void overwrite_file(const std::string& path, uint64_t offset, std::string_view data);
  /// Durably creates or replaces a file, without a check of the capacity.
  void put_file(const std::string& path, Inode inode);
  /// Durably removes the name. Open handles keep working.
  void delete_file(const std::string& path);

  /// Returns what processes see now.
  DiskImage copy_image() const;
  /// Returns what a power loss with kDropAll would leave.
  DiskImage copy_durable_image() const;
  /// Replaces all content durably. An empty image erases the disk. Stop the processes first.
  void restore_image(const DiskImage& image);

  /// Runs `task` before the mutation (write, sync, allocation or directory operation) that follows
  /// the next `skipped_count` ones. `task` may crash the process or cut the power, which interrupts
  /// a blocking job part-way. An empty `task` cancels the trigger.
  void set_mutation_trigger(uint64_t skipped_count, Task task);

  // The remaining members serve Machine, Process and the FileSystem implementation.

  struct PendingWrite {
    const Process* process;
    std::shared_ptr<Inode> inode;
    uint64_t offset;
    std::vector<Bytes> parts;
    bool is_direct;
  };

  Duration draw_latency() { return random_.draw_duration(options.latency); }
  /// Queues an asynchronous transfer, and returns the time until it completes.
  Duration schedule_transfer(TimePoint now, uint64_t size, bool is_write);
  void count_mutation();
  void lose_power(PowerLossMode mode);
  void release_process(const Process& process);

  Result<size_t> read(const Inode& inode, uint64_t offset, std::span<char> target);
  Status write(Inode& inode, uint64_t offset, std::string_view data, bool is_direct);
  /// Returns the write_id.
  uint64_t start_write(PendingWrite write);
  Status finish_write(uint64_t write_id);
  Status sync(Inode& inode);
  Status allocate(Inode& inode, uint64_t size);
  bool try_lock(const Inode& inode, const Process& process);
  void unlock(const Inode& inode) { lock_holders_.erase(&inode); }

  /// Returns nullptr for a missing file.
  std::shared_ptr<Inode> find_inode(const std::string& path) const;
  const std::set<std::string>& get_directories() const { return directories_; }
  void add_directory(const std::string& path) { directories_.insert(path); }
  /// Creates (no `from_path`), removes (no `to_path`) or renames a file.
  void change_name(const std::string& from_path, const std::string& to_path);
  void sync_directory(const std::string& path);

 private:
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  struct NameChange {
    std::string from_path;
    std::string to_path;
    std::shared_ptr<Inode> inode;
    void apply_to(Names& names) const;
  };

  Inode& get_inode(const std::string& path) const;
  Status inject_error(double probability);
  Status reserve_space(const Inode& inode, uint64_t size);
  double draw_survival_probability(PowerLossMode mode);
  void sync_partially(Inode& inode, PowerLossMode mode);

  Random& random_;
  Names names_;
  Names durable_names_;
  std::vector<NameChange> unsynced_name_changes_;
  std::set<std::string> directories_{"/"};
  std::map<uint64_t, PendingWrite> pending_writes_;
  uint64_t next_write_id_ = 0;
  std::map<const Inode*, const Process*> lock_holders_;
  uint64_t trigger_countdown_ = 0;
  Task trigger_;
  TimePoint device_idle_time_;
};

/// Returns "/" for an entry of the root directory.
std::string get_parent_path(const std::string& path);

}  // namespace walwitness::simulation
