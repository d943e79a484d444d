#pragma once

#include "registry/etcd_client.h"

namespace walwitness::etcd {

/// Finds out which members etcd has, and which of their processes run. Must be destroyed together
/// with the client.
class MemberMonitor {
 public:
  using IdHandler = std::function<void(std::vector<uint64_t>)>;

  MemberMonitor(EventLoop& loop, Client& client);

  /// Lists the members periodically.
  void start_listing() { listing_timer_->start({}); }
  /// See Registry for both.
  std::vector<RegistryMember> get_members() const;
  void list_process_ids(const std::vector<uint64_t>& expected_ids, const IdHandler& on_done);

 private:
  struct Query {
    std::vector<uint64_t> expected_ids;
    IdHandler on_done;
    size_t outstanding_count = 0;
    std::vector<uint64_t> ids;
  };
  /// Has one request in flight. The queries that arrive meanwhile share the next one.
  struct Endpoint {
    std::vector<std::shared_ptr<Query>> waiting_queries;
    bool is_requesting = false;
    /// From its last metrics. nullopt if it did not answer, or is a proxy without them.
    std::optional<std::set<uint64_t>> connected_member_ids;
  };

  void list_members();
  bool is_from_member(const std::string& url, const Response& metrics) const;
  void request_process_id(const std::string& url);

  Client& client_;
  /// The configured URLs. If the members are more, as behind a load balancer, also their own.
  std::set<std::string> urls_;
  /// By URL.
  std::map<std::string, Endpoint> endpoints_;
  std::map<uint64_t, std::vector<std::string>> member_urls_;
  std::unique_ptr<Timer> listing_timer_;
  Lifetime lifetime_;
};

/// Returns the HOST:PORT of an http:// or https:// URL. A missing port is 0.
std::string get_url_address(std::string_view url);

}  // namespace walwitness::etcd
