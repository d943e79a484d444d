#pragma once

#include <map>
#include <memory>

#include "controller/database/database_driver.h"
#include "protocol/mark_messages.h"
#include "protocol/rpc_pool.h"
#include "registry/shared_mark_polls.h"

namespace walwitness {

/// Reaches witnesses and database nodes, with one connection per address. Callbacks follow the
/// rules of DatabaseDriver.
class NodeClient {
 public:
  NodeClient(EventLoop& loop, const DriverFactories& driver_factories);
  /// Has its own connections for the native protocol, and shares the other drivers of `other`.
  NodeClient(NodeClient& other, EventLoop& loop);

  /// Sends a request of the native protocol.
  template <typename Request>
  void call(const Member& node, const Request& request, Duration timeout,
            Callback<typename Request::Response> on_done) {
    clients_.get_client(node.address).call(request, timeout, std::move(on_done));
  }

  /// All three fail if another node answers at the address. An empty `stream` selects every stream.
  void get_host_status(const Member& host, const std::string& stream, Duration timeout,
                       Callback<HostStatus> on_done) {
    poll_host(host, {stream}, timeout, std::move(on_done));
  }
  void poll_host(const Member& host, const GetHostStatus& request, Duration timeout,
                 Callback<HostStatus> on_done);
  void get_database_status(const Configuration& configuration, const Member& node, Duration timeout,
                           Callback<DatabaseStatus> on_done);

  /// Returns the marks of all streams.
  void list_marks(const Member& host, Duration timeout, Callback<ListMarksResponse> on_done,
                  std::vector<RegistryMark> listed_marks = {});

  /// Sends `configuration` to a database node of it, or to a witness.
  void apply_configuration(const Member& node, const Configuration& configuration, Duration timeout,
                           Callback<void> on_done);

  RpcPool& get_clients() { return clients_; }
  SharedMarkPolls& get_mark_polls() { return mark_polls_; }
  bool has_driver(DatabaseKind kind) const { return drivers_.contains(kind); }
  /// Requires has_driver(kind).
  DatabaseDriver& get_driver(DatabaseKind kind) { return *drivers_.at(kind); }

 private:
  RpcPool clients_;
  SharedMarkPolls mark_polls_;
  std::map<DatabaseKind, std::shared_ptr<DatabaseDriver>> drivers_;
};

/// Returns the driver for databases that embed the client library.
std::unique_ptr<DatabaseDriver> create_native_driver(EventLoop& loop, NodeClient& nodes);

/// Adapts `on_done` to an operation whose value is not needed.
template <typename T>
Callback<T> discard_value(Callback<void> on_done) {
  return [on_done = std::move(on_done)](const Result<T>& result) {
    on_done(result ? Status{} : make_error(result.error()));
  };
}

}  // namespace walwitness
