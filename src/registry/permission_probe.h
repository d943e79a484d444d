#pragma once

#include "registry/etcd_http.h"

namespace walwitness::etcd {

/// Finds a member that checks no permission inside a nested transaction, as etcd 3.4.23 does not.
/// It reads one unused key without a login. An unreachable member is not reported.
class PermissionProbe {
 public:
  /// Calls `on_unsafe` at most once, with the member's URL.
  PermissionProbe(EventLoop& loop, const std::vector<std::string>& urls, const TlsFiles& tls,
                  std::function<void(const std::string& url)> on_unsafe);

 private:
  std::function<void(const std::string& url)> on_unsafe_;
  HttpClient http_;
};

}  // namespace walwitness::etcd
