#pragma once

#include <map>

#include "tests/simulation/cluster.h"
#include "tools/bench/kv_connection.h"
#include "tools/checker/key_space.h"

namespace walwitness::simulation {

/// The clients of one stream. They can reach every node, including deposed primaries, and record
/// what they send and receive in Stream::history.
class Workload {
 public:
  Workload(Cluster& cluster, Stream& stream, EventLoop& loop);

  void stop() { timer_->cancel(); }
  /// Replaces the load by one write at a time, each on a new connection.
  void start_probing();

  /// Checks the history. Unless the stream was deleted, all its members must be running.
  void check_history();

 private:
  enum class Purpose : uint8_t { kWrite, kPrimaryRead, kReplicaRead };

  void send_burst();
  void send_probe();
  std::optional<Term> find_primary_term(size_t node_index) const;
  size_t draw_primary_index();
  bench::KvConnection& get_connection(size_t node_index, Purpose purpose);
  void send_write(size_t node_index);
  void handle_write_reply(checker::WriteId write_id, const Result<bench::KvReply>& reply);
  void send_read(size_t node_index, Purpose purpose);
  void report_error(size_t node_index, const std::string& error);
  checker::FinalState read_final_state(const Node& node) const;

  Cluster& cluster_;
  Stream& stream_;
  EventLoop& loop_;
  Random& random_;
  checker::KeySpace key_space_{""};
  std::map<std::pair<size_t, Purpose>, std::unique_ptr<bench::KvConnection>> connections_;
  std::unique_ptr<Timer> timer_;
  bool is_probing_ = false;
};

}  // namespace walwitness::simulation
