#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "witness/host/shard.h"
#include "witness/witness.h"

namespace walwitness {

/// Owns a witness's devices and shards, and knows where each stream runs. Used only on the control
/// loop, where its callbacks also run.
class StreamDirectory {
 public:
  struct Location {
    size_t shard_index = 0;
    StreamKey key;
  };

  StreamDirectory(const WitnessLoops& loops, const WitnessOptions& options,
                  const AdapterMap& adapters, OffloadHost& offload_host);

  /// Opens the journals, one options struct per device, and then starts the streams in them.
  void recover(const std::vector<JournalOptions>& journal_options, Callback<void> on_done);
  /// Stops every stream, gives the journals a bounded time for a checkpoint, and passes on the
  /// final watermarks.
  void close(std::function<void(std::vector<Watermark>)> on_done);

  /// Returns nullptr if the witness has no such stream.
  const Location* find_location(const std::string& name) const;
  /// Creates an empty stream on the least loaded shard and working device.
  Result<const Location*> create_stream(const std::string& name);
  /// If the stream's device has failed and another one works, gives its location an empty stream
  /// there, with the same promises, and returns true. Requires that the stream exists.
  bool replace_failed_copy(const std::string& name);
  Shard& get_shard(const Location& location) { return shards_[location.shard_index]; }
  /// Runs `task` on the stream's shard, unless the stream is closed by then.
  void post_to_stream(const Location& location, std::function<void(Stream&)> task);

  /// Reports only `stream` unless it is empty. Leaves WitnessMetrics::journals empty.
  void collect_status(const std::string& stream, std::function<void(WitnessMetrics)> on_done);
  /// Passes on the size of the deleted log.
  void discard_orphans(const std::string& stream, std::function<void(uint64_t)> on_done);
  std::vector<JournalStatistics> list_journal_statistics() const;

 private:
  struct RecoveredStream {
    Location location;
    std::string name;
    CopyRank rank;
  };

  /// Runs each `work` on its loop, and then `on_done` with the results on the control loop.
  template <typename Value>
  void gather(const std::vector<EventLoop*>& loops, std::function<Value(size_t index)> work,
              std::function<void(std::vector<Value>)> on_done);
  void recover_streams(Callback<void> on_done);
  void start_streams(std::vector<RecoveredStream> streams);
  /// Deletes the log of a stream's ignored copy once the copy in use needs nothing from it.
  void collect_ignored_copy(const RecoveredStream& ignored);
  /// Acknowledges the device's short recovery once each of its streams has saved the loss.
  void save_short_recovery(size_t device_index);
  void close_devices(Task on_done);
  /// Returns an unused key on the least loaded working device.
  Result<StreamKey> allocate_key();
  size_t choose_shard(size_t device_index, const std::vector<size_t>& stream_counts) const;
  void add_location(const std::string& name, const Location& location);

  WitnessLoops loops_;
  const WitnessOptions& options_;
  std::atomic<size_t> host_stream_count_ = 0;
  std::deque<Device> devices_;
  std::deque<Shard> shards_;
  std::map<std::string, Location> locations_;
  std::set<StreamKey> used_keys_;
  std::vector<size_t> shard_stream_counts_;
  std::vector<size_t> device_stream_counts_;
  std::map<StreamKey, std::unique_ptr<Timer>> ignored_copy_timers_;
  std::unique_ptr<Timer> close_timer_;
  size_t open_device_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
