#include "registry/member_monitor.h"

#include <algorithm>

#include "base/logging.h"
#include "io/socket_address.h"

namespace walwitness::etcd {
namespace {

constexpr Duration kListingInterval = std::chrono::seconds(4);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

}  // namespace

MemberMonitor::MemberMonitor(EventLoop& loop, Client& client)
    : client_(client),
      urls_(client.get_urls().begin(), client.get_urls().end()),
      listing_timer_(loop.create_timer([this] { list_members(); })) {}

void MemberMonitor::list_members() {
  client_.send_request(encode_member_listing(), [this](Result<Response> response) {
    const bool is_denied = !response && response.error().code == ErrorCode::kPermissionDenied;
    listing_timer_->start(response || is_denied ? kListingInterval : kRetryDelay);
    if (!response) return log_debug("cannot list the members of etcd: {}", response.error());
    member_urls_ = std::move(response->member_urls);
    urls_ = {client_.get_urls().begin(), client_.get_urls().end()};
    if (urls_.size() < member_urls_.size()) urls_.merge(response->client_urls);
  });
}

std::vector<RegistryMember> MemberMonitor::get_members() const {
  std::optional<std::set<uint64_t>> connected_ids;
  for (const auto& [url, endpoint] : endpoints_) {
    if (!urls_.contains(url) || !endpoint.connected_member_ids) continue;
    if (!connected_ids) connected_ids.emplace();
    connected_ids->merge(std::set(*endpoint.connected_member_ids));
  }
  std::vector<RegistryMember> members;
  for (const auto& [id, urls] : member_urls_) {
    RegistryMember& member = members.emplace_back();
    std::ranges::transform(urls, std::back_inserter(member.addresses), get_url_address);
    member.is_reachable = !connected_ids || connected_ids->contains(id) || member_urls_.size() == 1;
  }
  return members;
}

void MemberMonitor::list_process_ids(const std::vector<uint64_t>& expected_ids,
                                     const IdHandler& on_done) {
  const auto query = std::make_shared<Query>(Query{expected_ids, on_done, urls_.size()});
  for (const std::string& url : urls_) {
    endpoints_[url].waiting_queries.push_back(query);
    request_process_id(url);
  }
}

/// An advertised URL such as localhost:2379 can lead to another cluster, whose process would
/// outlive a restore of this one.
bool MemberMonitor::is_from_member(const std::string& url, const Response& metrics) const {
  return std::ranges::count(client_.get_urls(), url) > 0 ||
         std::ranges::any_of(metrics.connected_member_ids,
                             [this](uint64_t id) { return member_urls_.contains(id); });
}

void MemberMonitor::request_process_id(const std::string& url) {
  Endpoint& endpoint = endpoints_[url];
  if (endpoint.waiting_queries.empty() || std::exchange(endpoint.is_requesting, true)) return;
  auto on_metrics =
      [this, url, &endpoint, token = lifetime_.get_token(),
       queries = std::exchange(endpoint.waiting_queries, {})](const Result<Response>& metrics) {
        endpoint.is_requesting = false;
        endpoint.connected_member_ids.reset();
        const bool is_valid = metrics && is_from_member(url, *metrics);
        if (is_valid) endpoint.connected_member_ids = metrics->connected_member_ids;
        request_process_id(url);
        const uint64_t process_id = is_valid ? metrics->process_id : 0;
        for (const std::shared_ptr<Query>& query : queries) {
          // A handler may destroy the registry.
          if (token.expired()) return;
          if (!query->on_done) continue;
          if (process_id != 0) query->ids.push_back(process_id);
          if (--query->outstanding_count == 0 ||
              std::ranges::count(query->expected_ids, process_id) > 0) {
            std::exchange(query->on_done, {})(std::move(query->ids));
          }
        }
      };
  client_.send_to_url(url, encode_metrics_query(), std::move(on_metrics));
}

std::string get_url_address(std::string_view url) {
  url.remove_prefix(url.find("//") == url.npos ? 0 : url.find("//") + 2);
  const std::string address(url.substr(0, url.find('/')));
  return parse_address(address) ? address : address + ":0";
}

}  // namespace walwitness::etcd
