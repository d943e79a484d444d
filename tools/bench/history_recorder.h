#pragma once

#include <deque>

#include "tools/bench/kv_reply.h"
#include "tools/bench/topology.h"

namespace walwitness::bench {

/// Builds one stream's history from requests and replies.
class HistoryRecorder {
 public:
  HistoryRecorder(std::string stream, std::string key_prefix);

  const checker::KeySpace& get_key_space() const { return key_space_; }
  uint16_t get_node_index(const std::string& node_name);

  checker::WriteId record_write(TimePoint send_time, uint32_t key_index, uint16_t node_index);
  checker::WriteOutcome record_write_reply(checker::WriteId write_id, TimePoint time,
                                           const Result<KvReply>& reply);
  /// `read` has its send_time, key, node and mode.
  void record_read_reply(checker::ReadOperation read, TimePoint time, const Result<KvReply>& reply);
  void record_term(const StreamView& view, TimePoint time);

  const std::deque<checker::WriteOperation>& get_writes() const { return writes_; }
  /// Returns the first reply that walkv must never send to this client.
  const std::optional<std::string>& get_unexpected_reply() const { return unexpected_reply_; }
  /// Leaves the recorder without operations.
  checker::StreamHistory take_history();

 private:
  /// Returns true if `reply` is neither a failure nor an error reply.
  bool check_reply(const Result<KvReply>& reply);

  checker::KeySpace key_space_;
  checker::StreamHistory history_;
  /// Not vectors, whose growth would stall the load.
  std::deque<checker::WriteOperation> writes_;
  std::deque<checker::ReadOperation> reads_;
  std::optional<std::string> unexpected_reply_;
};

}  // namespace walwitness::bench
