#include "client/peer_monitor.h"

#include <algorithm>

namespace walwitness {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::seconds(1);

}  // namespace

PeerMonitor::PeerMonitor(EventLoop& loop, std::string node_name)
    : loop_(loop),
      node_name_(std::move(node_name)),
      timer_(loop.create_timer([this] { send_requests(); })) {}

void PeerMonitor::set_configuration(const Configuration& configuration) {
  stream_ = configuration.stream;
  is_primary_ = configuration.primary.name == node_name_;
  std::vector<Member> members = configuration.replicas;
  members.push_back(configuration.primary);
  std::erase_if(members, [&](const Member& member) { return member.name == node_name_; });
  std::erase_if(peers_, [&](const auto& peer) { return !find_member(members, peer.first); });
  for (const Member& member : members) {
    std::unique_ptr<RpcClient>& client = peers_[member.name].client;
    if (client && client->get_address() == member.address) continue;
    client = std::make_unique<RpcClient>(loop_, member.address);
    timer_->start({});
  }
}

Status PeerMonitor::check_record_size(size_t size) const {
  for (const auto& [name, peer] : peers_) {
    const uint64_t max_bytes = peer.status ? peer.status->max_record_bytes : 0;
    if (max_bytes == 0 || size <= max_bytes) continue;
    return make_error(ErrorCode::kLimitExceeded,
                      "record has size={}; the log's usable space on node {} permits {} bytes",
                      size, name, max_bytes);
  }
  return {};
}

void PeerMonitor::send_requests() {
  timer_->start(kPollInterval);
  for (auto& entry : peers_) {
    const Peer& peer = entry.second;
    const bool is_known = !is_primary_ && peer.status;
    if (is_known || peer.client->has_pending_calls()) continue;
    peer.client->call(GetDatabaseStatus{stream_}, kRequestTimeout,
                      [this, &entry](const Result<DatabaseStatus>& status) {
                        Peer& asked = entry.second;
                        // A limit that a full file system has lowered must not outlast the node's
                        // answers.
                        if (!status && asked.status) {
                          asked.status->max_record_bytes = std::max(
                              asked.status->max_record_bytes, asked.status->capacity_record_bytes);
                        }
                        if (!status || status->name != entry.first) return;
                        asked.status = *status;
                      });
  }
}

}  // namespace walwitness
