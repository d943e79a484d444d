#pragma once

#include <map>
#include <mutex>

#include "object_store/blocking_store.h"
#include "object_store/s3/credentials.h"

namespace walwitness::s3 {

struct HttpRequest {
  std::string method = "GET";
  /// For a signed request, the path and the query are in the canonical form of Signature Version 4:
  /// libcurl 7.88 signs them as they are.
  std::string url;
  /// Each is "Name: value".
  std::vector<std::string> headers;
  /// The body of a PUT.
  std::vector<Bytes> parts;
  /// The body of a POST.
  std::string form;
  /// If set, the request is signed for `signing_scope`, which is "REGION:SERVICE".
  const Credentials* credentials = nullptr;
  std::string signing_scope;
  size_t max_response_bytes = kMiB;
  /// If false, the variables https_proxy, http_proxy and no_proxy apply, except on loopback.
  bool bypasses_proxy = false;
  Duration connect_timeout = std::chrono::seconds(5);
};

struct HttpResponse {
  long status = 0;
  /// The names are in lower case.
  std::map<std::string, std::string> headers;
  Bytes body;
};

/// Makes blocking HTTP/1.1 requests, and keeps their connections. Follows no redirect. Thread-safe.
class HttpClient {
 public:
  /// `ca_file` is empty for the system's certificate authorities.
  explicit HttpClient(std::string ca_file);
  HttpClient(const HttpClient&) = delete;
  ~HttpClient();

  /// Returns any complete response. Fails with kUnavailable, with kTimeout, with kLimitExceeded
  /// past max_response_bytes, and with kInvalidArgument for a certificate that is not trusted.
  Result<HttpResponse> send_request(RequestMonitor& monitor, const HttpRequest& request);

 private:
  void* take_handle();

  const std::string ca_file_;
  std::mutex mutex_;
  /// A stack of libcurl's easy handles, each with its connections.
  std::vector<void*> idle_handles_;
};

}  // namespace walwitness::s3
