#include "witness/native/replica_verifier.h"

namespace walwitness {
namespace {

/// Below the timeouts of the requests that wait for the result.
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(1500);
constexpr size_t kMaxPendingCount = 2 * kMaxReplicaCount;

}  // namespace

std::string get_replica_address(const Configuration& configuration, const std::string& replica) {
  const Member* member = find_member(configuration.replicas, replica);
  return member ? member->address : "";
}

void ReplicaVerifier::verify_replica(const std::string& replica, Incarnation incarnation,
                                     Callback<void> on_done) {
  if (incarnation == Incarnation{}) return on_done({});
  const std::string stream = stream_.get_configuration().stream;
  const std::string address = get_replica_address(stream_.get_configuration(), replica);
  if (address.empty()) {
    return on_done(
        make_error(ErrorCode::kNotFound, "stream {} has no replica {}", stream, replica));
  }
  if (clients_.size() == kMaxPendingCount) {
    return on_done(make_error(ErrorCode::kUnavailable, "stream {}: {} replicas are being verified",
                              stream, clients_.size()));
  }
  const auto client = clients_.emplace(clients_.end(), stream_.get_loop(), address);
  auto on_status = [=, this](const Result<DatabaseStatus>& status) {
    clients_.erase(client);
    if (status && status->incarnation == incarnation &&
        get_replica_address(stream_.get_configuration(), replica) == address) {
      return on_done({});
    }
    on_done(make_error(ErrorCode::kUnavailable,
                       "stream {}: the slot of replica {} belongs to the process at {}, which {}",
                       stream, replica, address,
                       status ? "is not this one" : "does not answer: " + status.error().message));
  };
  client->call(GetDatabaseStatus{stream}, kAnswerTimeout, std::move(on_status));
}

}  // namespace walwitness
