#pragma once

#include "object_store/s3/http_client.h"

namespace walwitness::s3 {

/// What a response of S3 or of the Security Token Service with an error status means.
struct ResponseError {
  Error error;
  /// An immediate repetition can succeed.
  bool is_transient = false;
  /// Other credentials can succeed.
  bool concerns_credentials = false;
};

/// Gives kNotFound only for NoSuchKey, which a proxy or a missing bucket does not send. The message
/// has none of `secrets`, even if the server repeats them.
ResponseError classify_error(const HttpResponse& response, const std::vector<std::string>& secrets);

/// Parses the response to ListObjectsV2. Removes `root_prefix` from each key, and omits the names
/// that are not valid keys below `root_prefix` + `prefix`.
Result<ObjectPage> parse_listing(std::string_view text, const std::string& root_prefix,
                                 const std::string& prefix);

}  // namespace walwitness::s3
