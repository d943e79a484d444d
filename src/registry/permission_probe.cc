#include "registry/permission_probe.h"

#include <utility>

#include "io/base64.h"
#include "registry/etcd_codec.h"
#include "registry/schema.h"

namespace walwitness::etcd {

PermissionProbe::PermissionProbe(EventLoop& loop, const std::vector<std::string>& urls,
                                 const TlsFiles& tls,
                                 std::function<void(const std::string& url)> on_unsafe)
    : on_unsafe_(std::move(on_unsafe)), http_(loop, tls) {
  const std::string body = fmt::format(
      R"({{"success":[{{"request_txn":{{"success":[{{"request_range":{{"key":"{}"}}}}]}}}}]}})",
      encode_base64(kRootKeyPrefix));
  for (const std::string& url : urls) {
    const auto on_done = [this, url](const HttpResponse& response) {
      if (response.error || !decode_response(response.body) || !on_unsafe_) return;
      std::exchange(on_unsafe_, {})(url);
    };
    http_.start_request({url.substr(0, url.find_last_not_of('/') + 1) + "/v3/kv/txn", body},
                        {.on_done = on_done});
  }
}

}  // namespace walwitness::etcd
