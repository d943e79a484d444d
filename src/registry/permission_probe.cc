#include "registry/permission_probe.h"

#include <algorithm>
#include <utility>

#include "io/base64.h"
#include "registry/schema.h"

namespace walwitness::etcd {
namespace {

constexpr long kHttpOk = 200;
/// A request with a timeout of 0 has none.
constexpr Duration kMinTimeout = std::chrono::milliseconds(1);

}  // namespace

PermissionProbe::PermissionProbe(EventLoop& loop, const std::vector<std::string>& urls,
                                 const TlsFiles& tls, Duration timeout,
                                 std::function<void(const std::string& message)> on_unsafe)
    : on_unsafe_(std::move(on_unsafe)), http_(loop, tls) {
  struct Probe {
    std::string path;
    std::string body;
    std::string_view finding;
  };
  const Probe probes[] = {
      {"/v3/kv/txn",
       fmt::format(
           R"({{"success":[{{"request_txn":{{"success":[{{"request_range":{{"key":"{}"}}}}]}}}}]}})",
           encode_base64(kRootKeyPrefix)),
       "in a nested transaction, so any node's key can change every stream; set "
       "ETCD_MAX_TXN_OPS=1"},
      // Releases that let only root raise an alarm also need a login for this.
      {"/v3/maintenance/alarm", R"({"action":"GET"})",
       "for an alarm, so any node's key can stop every failover; see \"What is not covered\" in "
       "docs/security.md"}};
  for (const std::string& url : urls) {
    for (const Probe& probe : probes) {
      const auto on_done = [this, url, probe](const HttpResponse& response) {
        // The response to an alarm request has no header.
        if (response.status == kHttpOk && reported_paths_.insert(probe.path).second) {
          on_unsafe_(fmt::format("etcd at {} checks no permission {}", url, probe.finding));
        }
        if (--pending_count_ == 0 && on_done_) std::exchange(on_done_, nullptr)();
      };
      ++pending_count_;
      http_.start_request({.url = url.substr(0, url.find_last_not_of('/') + 1) + probe.path,
                           .body = probe.body,
                           .timeout = std::max(timeout, kMinTimeout)},
                          {.on_done = on_done});
    }
  }
}

void PermissionProbe::wait_until_done(Task on_done) {
  if (pending_count_ == 0) return on_done();
  on_done_ = std::move(on_done);
}

}  // namespace walwitness::etcd
