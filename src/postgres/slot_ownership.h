#pragma once

#include <list>
#include <map>

#include "postgres/pq_connection.h"
#include "postgres/standby_session.h"

namespace walwitness::postgres {

/// Decides which session may move each replica's slot, and how far.
///
/// A copy of a standby inherits its slot name and its password, so a session proves nothing. The
/// witness therefore asks the node at the replica's configured address how much log it has. A slot
/// belongs to the most advanced session whose reports that answer covers, and never passes it.
class SlotOwnership {
 public:
  SlotOwnership(ClusterView& cluster, std::list<StandbySession>& sessions,
                std::string password_file)
      : cluster_(cluster), sessions_(sessions), password_file_(std::move(password_file)) {}

  void handle_tick(TimePoint now);
  /// A standby that restarts during a transaction with over 64 subtransactions streams, but admits
  /// no connection until that has ended. See StreamAdapter::get_unverified_bytes.
  uint64_t get_unverified_bytes() const { return unverified_bytes_; }

 private:
  /// Exists while a session names the replica.
  struct NodeQuery {
    std::string address;
    std::unique_ptr<PqConnection> connection;
    TimePoint request_time;
    TimePoint answer_time;
    std::string last_failure;
    Duration retry_interval{};
    /// The node's last answer was that it is starting.
    bool is_starting = false;
  };

  std::vector<StandbySession*> list_sessions(const std::string& replica) const;
  void check_replica_position(const Member& replica, TimePoint now);
  Result<Lsn> parse_flush_lsn(const Result<PqResult>& result) const;
  void handle_answer(const std::string& replica, const Result<Lsn>& flush_lsn);

  ClusterView& cluster_;
  std::list<StandbySession>& sessions_;
  const std::string password_file_;
  std::map<std::string, NodeQuery> queries_;
  uint64_t unverified_bytes_ = 0;
};

}  // namespace walwitness::postgres
