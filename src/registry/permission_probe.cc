#include "registry/permission_probe.h"

#include <utility>

#include "io/base64.h"
#include "registry/etcd_codec.h"
#include "registry/schema.h"

namespace walwitness::etcd {

PermissionProbe::PermissionProbe(EventLoop& loop, const std::vector<std::string>& urls,
                                 const TlsFiles& tls,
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
        if (response.error || !decode_response(response.body)) return;
        if (!reported_paths_.insert(probe.path).second) return;
        on_unsafe_(fmt::format("etcd at {} checks no permission {}", url, probe.finding));
      };
      http_.start_request({url.substr(0, url.find_last_not_of('/') + 1) + probe.path, probe.body},
                          {.on_done = on_done});
    }
  }
}

}  // namespace walwitness::etcd
