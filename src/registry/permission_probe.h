#pragma once

#include <set>

#include "registry/etcd_http.h"

namespace walwitness::etcd {

/// Finds permission checks that a member omits, as etcd 3.4.23 does. It sends requests that change
/// nothing, without a login. An unreachable member is not reported.
class PermissionProbe {
 public:
  /// Calls `on_unsafe` at most once per kind of request, with a message that names the member.
  PermissionProbe(EventLoop& loop, const std::vector<std::string>& urls, const TlsFiles& tls,
                  Duration timeout, std::function<void(const std::string& message)> on_unsafe);

  /// Calls `on_done` once every request has been answered or has timed out, which can be at once.
  void wait_until_done(Task on_done);

 private:
  std::function<void(const std::string& message)> on_unsafe_;
  std::set<std::string> reported_paths_;
  size_t pending_count_ = 0;
  Task on_done_;
  HttpClient http_;
};

}  // namespace walwitness::etcd
