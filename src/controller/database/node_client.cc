#include "controller/database/node_client.h"

namespace walwitness {
namespace {

template <typename NodeStatus>
Callback<NodeStatus> verify_name(const Member& node, Callback<NodeStatus> on_done) {
  return [node, on_done = std::move(on_done)](Result<NodeStatus> status) {
    if (!status || status->name == node.name) return on_done(std::move(status));
    on_done(make_error(ErrorCode::kUnavailable, "node {} answers at {}, expected {}", status->name,
                       node.address, node.name));
  };
}

}  // namespace

NodeClient::NodeClient(EventLoop& loop, const DriverFactories& driver_factories)
    : clients_(loop), mark_polls_(loop, clients_) {
  for (const auto& [kind, create_driver] : driver_factories) drivers_[kind] = create_driver(loop);
  drivers_.try_emplace(DatabaseKind::kNative, create_native_driver(loop, *this));
}

NodeClient::NodeClient(NodeClient& other, EventLoop& loop)
    : clients_(loop), mark_polls_(loop, clients_), drivers_(other.drivers_) {
  drivers_[DatabaseKind::kNative] = create_native_driver(loop, *this);
}

void NodeClient::poll_host(const Member& host, const GetHostStatus& request, Duration timeout,
                           Callback<HostStatus> on_done) {
  call(host, request, timeout, verify_name(host, std::move(on_done)));
}

void NodeClient::get_database_status(const Configuration& configuration, const Member& node,
                                     Duration timeout, Callback<DatabaseStatus> on_done) {
  get_driver(configuration.database)
      .get_status(configuration, node, timeout, verify_name(node, std::move(on_done)));
}

void NodeClient::list_marks(const Member& host, Duration timeout,
                            Callback<ListMarksResponse> on_done,
                            std::vector<RegistryMark> listed_marks) {
  const ListMarks request{listed_marks.empty() ? "" : listed_marks.back().subject};
  call(host, request, timeout,
       [this, host, timeout, on_done = std::move(on_done),
        marks = std::move(listed_marks)](const Result<ListMarksResponse>& response) mutable {
         if (!response) return on_done(make_error(response.error()));
         if (response->marks.empty())
           return on_done(ListMarksResponse{std::move(marks), response->voters});
         marks.insert(marks.end(), response->marks.begin(), response->marks.end());
         list_marks(host, timeout, std::move(on_done), std::move(marks));
       });
}

void NodeClient::apply_configuration(const Member& node, const Configuration& configuration,
                                     Duration timeout, Callback<void> on_done) {
  const bool is_witness = find_witness(configuration, node.name) ||
                          find_member(configuration.previous_witnesses, node.name);
  get_driver(is_witness ? DatabaseKind::kNative : configuration.database)
      .apply_configuration(node, configuration, timeout, std::move(on_done));
}

}  // namespace walwitness
