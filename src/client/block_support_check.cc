#include "client/block_support_check.h"

#include <algorithm>

#include "protocol/status_messages.h"

namespace walwitness {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(3);
constexpr Duration kRetryInterval = std::chrono::seconds(1);

}  // namespace

BlockSupportCheck::BlockSupportCheck(EventLoop& loop, std::string node_name, Task on_changed)
    : loop_(loop),
      node_name_(std::move(node_name)),
      on_changed_(std::move(on_changed)),
      timer_(loop.create_timer([this] { send_requests(); })) {}

void BlockSupportCheck::set_configuration(const Configuration& configuration) {
  stream_ = configuration.stream;
  std::vector<Member> members = configuration.replicas;
  members.push_back(configuration.primary);
  std::erase_if(members, [&](const Member& member) { return member.name == node_name_; });
  std::erase_if(peers_, [&](const auto& peer) { return !find_member(members, peer.first); });
  for (const Member& member : members) peers_[member.name].address = member.address;
  if (!is_supported() && !timer_->is_started()) timer_->start({});
}

bool BlockSupportCheck::is_supported() const {
  return std::ranges::all_of(peers_, [](const auto& peer) { return peer.second.has_confirmed; });
}

void BlockSupportCheck::send_requests() {
  if (is_supported()) return;
  timer_->start(kRetryInterval);
  for (auto& entry : peers_) {
    Peer& peer = entry.second;
    if (peer.has_confirmed || peer.client) continue;
    peer.client = std::make_unique<RpcClient>(loop_, peer.address);
    peer.client->call(GetDatabaseStatus{stream_}, kRequestTimeout,
                      [this, &entry](const Result<DatabaseStatus>& status) {
                        entry.second.has_confirmed =
                            status && status->name == entry.first && status->supports_blocks;
                        on_changed_();
                        entry.second.client.reset();
                      });
  }
}

}  // namespace walwitness
