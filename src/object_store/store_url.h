#pragma once

#include <string>

#include "walwitness/result.h"

namespace walwitness {

/// The value of --object-store.
struct StoreUrl {
  /// Empty for a directory.
  std::string bucket;
  /// An absolute directory, or the bucket's prefix, which may be empty. Never ends with "/".
  std::string path;

  std::string format_url() const;
};

/// Parses s3://BUCKET/PREFIX or file:///PATH. As in other programs, only the second is
/// percent-decoded. An error repeats no URL that could contain a secret.
Result<StoreUrl> parse_store_url(std::string_view url);

struct HttpUrl {
  bool is_https = false;
  /// An IPv6 address is in brackets.
  std::string host;
  /// SCHEME://HOST[:PORT], without a default port.
  std::string origin;
  /// Starts with "/".
  std::string path;
  bool has_query = false;

  bool is_loopback() const;
};

/// Parses an http:// or https:// URL without a user. `source` names it in an error, which never
/// repeats the URL.
Result<HttpUrl> parse_http_url(std::string_view source, const std::string& url);

/// Percent-encodes all but unreserved characters, as Signature Version 4 requires.
std::string escape_url_component(std::string_view text);
/// Also keeps "/".
std::string escape_url_path(std::string_view path);

bool has_control_character(std::string_view text);

}  // namespace walwitness
