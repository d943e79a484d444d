#pragma once

#include <map>
#include <memory>
#include <vector>

#include "witness/stream/stream.h"

namespace walwitness {

struct StreamKey {
  size_t device_index = 0;
  StreamId stream_id = 0;
  auto operator<=>(const StreamKey&) const = default;
};

/// The streams that run on one loop. Only the constructor, get_loop, guard and post may be used
/// from other threads.
class Shard {
 public:
  Shard(EventLoop& loop, EventLoop* forwarder_loop, const std::string& witness_name,
        const StreamOptions& options, const AdapterMap& adapters, OffloadHost& offload_host)
      : context_{loop,    forwarder_loop, witness_name,
                 options, adapters,       {loop, offload_host, options}} {}

  EventLoop& get_loop() { return context_.loop; }
  /// Returns a task that does nothing once the shard is destroyed.
  Task guard(Task task) const { return lifetime_.guard(std::move(task)); }
  void post(Task task) { context_.loop.post(guard(std::move(task))); }

  /// Opens the logs of a stream, without starting it. Returns nullptr, and deletes the logs, if the
  /// stream's metadata never became durable.
  Result<Stream*> recover_stream(Device& device, StreamKey key, const std::vector<RunId>& runs);
  void create_stream(Device& device, StreamKey key, StreamMetadata metadata);
  void start_stream(StreamKey key, Term promised_term);
  /// Both leave the logs in the journal.
  void close_stream(StreamKey key) { streams_.erase(key); }
  void close_all_streams();
  /// Lets each stream act on the space that the others have taken.
  void handle_space_change();

  /// Requires that the stream was started and not closed.
  Stream& get_stream(StreamKey key) { return *streams_.at(key).stream; }
  /// Returns nullptr after close_all_streams.
  Stream* find_stream(StreamKey key);
  std::vector<StreamStatus> list_stream_statuses() const;
  /// Both include the copies that were never started. An empty `stream` lists that of all streams.
  std::vector<OrphanStatus> list_orphans(const std::string& stream) const;
  void discard_orphans(const std::string& stream);
  const Histogram& get_acknowledge_latency() const { return context_.acknowledge_latency_ns; }

 private:
  struct Entry {
    std::unique_ptr<Stream> stream;
    bool is_started = false;
  };

  void handle_tick();

  ShardContext context_;
  std::map<StreamKey, Entry> streams_;
  std::unique_ptr<Timer> tick_timer_;
  StreamKey next_tick_key_;
  Lifetime lifetime_;
};

}  // namespace walwitness
