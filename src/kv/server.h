#pragma once

#include <deque>
#include <map>

#include "kv/key_store.h"
#include "kv/reply.h"
#include "kv/session_scheduler.h"
#include "protocol/client_limits.h"
#include "walwitness/lifetime.h"

namespace walwitness::kv {

class Session;

inline bool is_primary(NodeRole role) {
  return role == NodeRole::kPrimary || role == NodeRole::kSealed;
}

struct ServerOptions {
  /// node.client_address defaults to the listener's address. node.commit_timeout is replaced.
  DatabaseNodeOptions node;
  /// Listener for Redis clients.
  std::string listen_address = "127.0.0.1:6379";
  /// A request that waits longer is answered with an error.
  Duration commit_timeout = std::chrono::seconds(5);
  size_t partition_count = 8192;
  /// At most half of the spare descriptors apply.
  size_t max_connection_count = 10000;
  /// For the requests and replies of all clients. Beyond it, the largest client is disconnected.
  /// One reply may have half of it.
  uint64_t client_memory_bytes = 256 * kMiB;
};

/// walkv: a key-value store that speaks the Redis protocol, as a primary or a replica.
class Server final : private StateMachine {
 public:
  /// Recovers the data directory and starts listening. `on_failed` reports an error after which the
  /// server must be destroyed, outside that call.
  static Result<std::unique_ptr<Server>> open(EventLoop& loop, Registry& registry,
                                              const ServerOptions& options,
                                              std::function<void(const Error&)> on_failed);
  ~Server() override;

  std::string get_address() const { return listener_->get_address(); }
  DatabaseNodeStatus get_status() const { return node_->get_status(); }
  const KeyStore& get_store() const { return store_; }

 private:
  friend class Session;

  /// An appended record whose client awaits the reply.
  struct AppendedWrite {
    Lsn end_lsn;
    uint64_t session_id = 0;
    uint64_t write_index = 0;
  };

  Server(EventLoop& loop, ServerOptions options, std::function<void(const Error&)> on_failed);

  void apply_record(Lsn end_lsn, std::string_view payload) override;
  void abandon_records(Lsn end_lsn) override;
  void handle_role_change(NodeRole role) override;
  void handle_space_available() override;
  void handle_failure(const Error& error) override;
  std::unique_ptr<Snapshot> create_snapshot() override { return store_.create_snapshot(); }
  void clear_state() override;
  Status restore_chunk(std::string_view chunk) override { return store_.restore_chunk(chunk); }

  void accept_connection(std::unique_ptr<Connection> connection);
  Session* find_session(uint64_t session_id) const;
  void fail_writes_above(Lsn end_lsn, std::string_view message);
  void grant_write_turns();
  void remove_session(uint64_t session_id);
  /// May destroy any session.
  void record_memory_usage(uint64_t session_id, size_t byte_count);

  EventLoop& loop_;
  ServerOptions options_;
  std::function<void(const Error&)> on_failed_;
  KeyStore store_;
  NodeRole role_ = NodeRole::kLoading;
  bool has_failed_ = false;
  bool has_withheld_replies_ = false;
  /// The sessions that wait for DatabaseNode::is_full to become false. They append one write each,
  /// in turn.
  std::deque<uint64_t> waiting_session_ids_;
  std::deque<AppendedWrite> appended_writes_;
  SessionScheduler scheduler_;
  std::map<uint64_t, std::unique_ptr<Session>> sessions_;
  ClientMemory client_memory_{options_.client_memory_bytes};
  uint64_t last_session_id_ = 0;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<DatabaseNode> node_;
  Lifetime lifetime_;
};

}  // namespace walwitness::kv
