#include "object_store/store_url.h"

#include <arpa/inet.h>
#include <curl/curl.h>

#include <algorithm>
#include <memory>

namespace walwitness {
namespace {

constexpr size_t kNone = std::string_view::npos;
/// With kMaxObjectKeyBytes, it stays within the 1,024 bytes of an S3 key.
constexpr size_t kMaxPrefixBytes = 500;
constexpr size_t kMaxBucketBytes = 63;

using CurlText = std::unique_ptr<char, decltype(&curl_free)>;

std::string unescape_url(std::string_view text) {
  int size = 0;
  const CurlText result(curl_easy_unescape(nullptr, std::string(text).c_str(), 0, &size),
                        curl_free);
  return {result.get(), static_cast<size_t>(size)};
}

std::string remove_trailing_slashes(std::string path) {
  path.erase(path.find_last_not_of('/') + 1);
  return path;
}

Result<StoreUrl> parse_s3_location(std::string_view location) {
  const std::string_view bucket = location.substr(0, location.find('/'));
  if (bucket.size() < 3 || bucket.size() > kMaxBucketBytes ||
      bucket.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") != kNone ||
      std::isalnum(bucket.front()) == 0 || std::isalnum(bucket.back()) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the bucket of --object-store must have 3 to {} characters of [a-z0-9.-], "
                      "and start and end with a letter or digit; a server's address belongs in "
                      "--object-store-endpoint, and credentials in AWS's variables or files",
                      kMaxBucketBytes);
  }
  const std::string path = remove_trailing_slashes(std::string(location.substr(bucket.size())));
  const std::string prefix = path.empty() ? path : path.substr(1);
  const auto has_segment = [&](std::string_view name) {
    return (path + "/").find(fmt::format("/{}/", name)) != kNone;
  };
  if (prefix.size() > kMaxPrefixBytes || has_segment("") || has_segment(".") || has_segment("..") ||
      prefix.find('@') != kNone) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the prefix of --object-store must have at most {} bytes, no '@', and no "
                      "segment that is empty, '.' or '..'",
                      kMaxPrefixBytes);
  }
  return StoreUrl{std::string(bucket), prefix};
}

}  // namespace

std::string StoreUrl::format_url() const {
  if (bucket.empty()) return "file://" + escape_url_path(path);
  return fmt::format("s3://{}{}{}", bucket, path.empty() ? "" : "/", path);
}

Result<StoreUrl> parse_store_url(std::string_view url) {
  if (has_control_character(url) || url.find_first_of("?#") != kNone) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--object-store must contain no '?', '#' or control character");
  }
  if (url.starts_with("s3://")) return parse_s3_location(url.substr(5));
  if (!url.starts_with("file:///")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--object-store must be s3://BUCKET/PREFIX, or file:///PATH with an absolute "
                      "path; a server's address belongs in --object-store-endpoint");
  }
  std::string path = remove_trailing_slashes(unescape_url(url.substr(7)));
  if (path.empty() || has_control_character(path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the path of --object-store must be below '/', and contain no control "
                      "character");
  }
  return StoreUrl{.path = std::move(path)};
}

bool HttpUrl::is_loopback() const {
  in_addr address{};
  return host == "localhost" || host == "[::1]" ||
         (::inet_pton(AF_INET, host.c_str(), &address) == 1 &&
          ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

Result<HttpUrl> parse_http_url(std::string_view source, const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parser(curl_url(), curl_url_cleanup);
  const auto get_part = [&](CURLUPart part) {
    char* text = nullptr;
    curl_url_get(parser.get(), part, &text, CURLU_NO_DEFAULT_PORT);
    const CurlText owner(text, curl_free);
    return std::string(text != nullptr ? text : "");
  };
  const bool is_https = url.starts_with("https://");
  if ((!is_https && !url.starts_with("http://")) || has_control_character(url) ||
      url.find('@') != kNone ||
      curl_url_set(parser.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must be https://HOST[:PORT] or http://HOST[:PORT], without credentials",
                      source);
  }
  const std::string host = get_part(CURLUPART_HOST);
  const std::string port = get_part(CURLUPART_PORT);
  return HttpUrl{
      is_https, host,
      fmt::format("{}://{}{}{}", get_part(CURLUPART_SCHEME), host, port.empty() ? "" : ":", port),
      get_part(CURLUPART_PATH), url.find_first_of("?#") != kNone};
}

std::string escape_url_component(std::string_view text) {
  if (text.empty()) return {};
  return CurlText(curl_easy_escape(nullptr, text.data(), text.size()), curl_free).get();
}

std::string escape_url_path(std::string_view path) {
  std::string result;
  for (size_t index = 0; (index = path.find('/')) != kNone; path.remove_prefix(index + 1)) {
    result += escape_url_component(path.substr(0, index)) + "/";
  }
  return result + escape_url_component(path);
}

bool has_control_character(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; });
}

}  // namespace walwitness
