#pragma once

#include <list>

#include "protocol/rpc_server.h"
#include "registry/mark_poll.h"
#include "witness/host/cluster_binding.h"
#include "witness/host/mark_store.h"

namespace walwitness {

/// Returns the subject of the mark that shows which ShutdownRecord of `host` was used last.
std::string get_shutdown_subject(const std::string& host);

/// Answers requests about a log host's marks, also while its journals recover, and polls the other
/// log hosts. It also stores which hosts have votes, since a restored registry can omit some. Used
/// only on the control loop.
class MarkService {
 public:
  /// `registry` may be null, and then every poll succeeds.
  MarkService(EventLoop& loop, Registry* registry, MarkStore& store, std::string host);

  /// The service must outlive `server`.
  void add_request_handlers(RpcServer& server);
  /// Call it once the host follows the stream records. `binding` must outlive the service.
  void start_storing_voters(const ClusterBinding& binding);
  /// See MarkPoll. Also fails with kUnavailable until the registry has listed the log hosts,
  /// and then completes at once.
  void poll_hosts(CheckMark request, std::string required_host, Callback<void> on_done);

 private:
  void check_mark(const Identity& identity, const CheckMark& request,
                  const Callback<CheckMarkResponse>& reply);
  ListMarksResponse list_marks(const ListMarks& request) const;
  void apply_entries(const std::string& prefix, const std::vector<RegistryEntry>& entries);
  /// Returns the marks that would make the stored list of voters equal to the registry's.
  std::vector<RegistryMark> list_voter_changes() const;
  void store_voters();

  EventLoop& loop_;
  Registry* registry_;
  MarkStore& store_;
  const std::string host_;
  const ClusterBinding* binding_ = nullptr;
  ClusterRecord cluster_record_;
  RpcPool clients_;
  /// The watched prefixes whose first listing has not arrived.
  std::set<std::string> unlisted_prefixes_;
  std::map<std::string, NodeRecord> hosts_;
  std::set<std::string> draining_hosts_;
  std::vector<std::unique_ptr<RegistryWatch>> watches_;
  std::list<std::optional<MarkPoll>> polls_;
  std::unique_ptr<Timer> voter_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
