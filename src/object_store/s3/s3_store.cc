#include "object_store/s3/s3_store.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/checksum.h"
#include "base/cpu_yield.h"
#include "base/exponential_delay.h"
#include "io/base64.h"
#include "io/openssl.h"
#include "object_store/s3/credential_cache.h"
#include "object_store/s3/credential_sources.h"
#include "object_store/s3/responses.h"

namespace walwitness::s3 {
namespace {

using std::chrono::milliseconds;

constexpr int kMaxAttemptCount = 4;
/// Each delay is random, between half of its value and all of it.
constexpr Duration kMinRetryDelay = milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(5);
constexpr int kThrottlingDelayFactor = 4;
constexpr size_t kMaxListingBytes = 8 * kMiB;
/// An ETag is no checksum of an encrypted object, and not every server returns x-amz-checksum-*.
constexpr char kChecksumHeader[] = "x-amz-meta-crc32c";

Result<std::string> compute_digest(const EVP_MD* algorithm, const std::vector<Bytes>& parts) {
  const OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  if (EVP_DigestInit_ex(context.get(), algorithm, nullptr) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "OpenSSL does not provide {}: {}",
                      EVP_MD_get0_name(algorithm), take_openssl_error());
  }
  for (const Bytes& part : parts) {
    EVP_DigestUpdate(context.get(), part.data(), part.size());
    yield_cpu();
  }
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  EVP_DigestFinal_ex(context.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

std::string format_checksum(const std::vector<Bytes>& parts) {
  uint32_t checksum = 0;
  for (const Bytes& part : parts) checksum = compute_checksum(part.view(), checksum);
  return fmt::format("{:08x}", checksum);
}

/// Over TLS, the signature covers the body only through Content-MD5. That saves a pass of SHA-256;
/// see journal/object-store-client.md.
Result<std::string> format_payload_hash(const HttpRequest& request) {
  if (request.method == "PUT" && request.url.starts_with("https://")) return "UNSIGNED-PAYLOAD";
  ASSIGN_OR_RETURN(const std::string digest, compute_digest(EVP_sha256(), request.parts));
  std::string text;
  for (const char byte : digest) text += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  return text;
}

/// Returns 0 unless the response has Retry-After with a number of seconds.
Duration get_requested_delay(const HttpResponse& response) {
  const std::string text = get_setting(response.headers, "retry-after");
  uint16_t seconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), seconds);
  return std::chrono::seconds(seconds);
}

void sleep_unless_cancelled(RequestMonitor& monitor, Duration delay) {
  constexpr Duration kStep = milliseconds(50);
  for (; delay > Duration::zero() && !monitor.is_cancelled(); delay -= kStep) {
    std::this_thread::sleep_for(std::min(delay, kStep));
    monitor.record_progress();
  }
}

class S3Store final : public BlockingStore {
 public:
  S3Store(const StoreUrl& url, AwsSettings settings, size_t max_page_object_count)
      : settings_(std::move(settings)),
        bucket_url_(settings_.get_bucket_url(url.bucket)),
        root_prefix_(url.path.empty() ? "" : url.path + "/"),
        max_page_object_count_(max_page_object_count),
        client_(settings_.ca_file) {}

  Status put_object(RequestMonitor& monitor, const std::string& key,
                    const std::vector<Bytes>& parts, PutMode mode) override {
    // SeaweedFS verifies no other checksum than this one.
    ASSIGN_OR_RETURN(const std::string digest, compute_digest(EVP_md5(), parts));
    HttpRequest request{.method = "PUT",
                        .url = get_object_url(key),
                        .headers = {"Content-MD5: " + encode_base64(digest),
                                    "Content-Type: application/octet-stream",
                                    fmt::format("{}: {}", kChecksumHeader, format_checksum(parts))},
                        .parts = parts};
    if (mode == PutMode::kCreate) request.headers.emplace_back("If-None-Match: *");
    RETURN_IF_ERROR(
        send_with_retries(monitor, std::move(request), [](const HttpResponse& response) {
          // Any web server at a wrong endpoint may answer 200, but has stored nothing.
          if (response.headers.contains("etag")) return Status();
          return Status(
              make_error(ErrorCode::kProtocolError,
                         "the response has no ETag; check that the endpoint is an S3 server"));
        }));
    return {};
  }

  Result<Bytes> get_object(RequestMonitor& monitor, const std::string& key) override {
    Result<HttpResponse> response = send_with_retries(
        monitor, {.url = get_object_url(key), .max_response_bytes = kMaxObjectBytes},
        verify_object);
    if (response) return std::move(response->body);
    if (response.error().code == ErrorCode::kLimitExceeded) {
      response.error().code = ErrorCode::kCorruption;
    }
    return make_error(std::move(response.error()));
  }

  Result<ObjectPage> list_objects(RequestMonitor& monitor, const std::string& prefix,
                                  const std::string& continuation_token) override {
    // The signature needs the parameters in the order of their names.
    std::string url = bucket_url_ + "/?";
    if (!continuation_token.empty()) {
      url += fmt::format("continuation-token={}&", escape_url_component(continuation_token));
    }
    url += fmt::format("list-type=2&max-keys={}&prefix={}", max_page_object_count_,
                       escape_url_component(root_prefix_ + prefix));
    ASSIGN_OR_RETURN(
        const HttpResponse response,
        send_with_retries(monitor, {.url = url, .max_response_bytes = kMaxListingBytes}));
    ASSIGN_OR_RETURN(ObjectPage page, parse_listing(response.body.view(), root_prefix_, prefix));
    if (!continuation_token.empty() && page.continuation_token == continuation_token) {
      return make_error(ErrorCode::kProtocolError, "the server repeats its continuation token");
    }
    return page;
  }

  Status remove_object(RequestMonitor& monitor, const std::string& key) override {
    const auto response =
        send_with_retries(monitor, {.method = "DELETE", .url = get_object_url(key)});
    if (response || response.error().code == ErrorCode::kNotFound) return {};
    return make_error(response.error());
  }

 private:
  using Verifier = Status (*)(const HttpResponse&);

  /// Damage in transit must not count as a damaged object, so a mismatch repeats the request.
  static Status verify_object(const HttpResponse& response) {
    const std::string expected = get_setting(response.headers, kChecksumHeader);
    if (expected.empty() && !response.headers.contains("etag")) {
      return make_error(ErrorCode::kProtocolError,
                        "the response has no ETag; check that the endpoint is an S3 server");
    }
    if (expected.empty() || expected == format_checksum({response.body})) return {};
    return make_error(ErrorCode::kCorruption, "the {} bytes do not match their header {}",
                      response.body.size(), kChecksumHeader);
  }

  std::string get_object_url(const std::string& key) const {
    return fmt::format("{}/{}", bucket_url_, escape_url_path(root_prefix_ + key));
  }

  Result<Credentials> get_credentials(RequestMonitor& monitor) {
    return credential_cache_.get_credentials(
        [&] { return fetch_credentials(settings_, client_, monitor); });
  }

  /// Returns nullopt for a successful response that `verify` accepts.
  static std::optional<ResponseError> find_error(const Result<HttpResponse>& response,
                                                 const Credentials& credentials, Verifier verify) {
    if (!response) {
      const ErrorCode code = response.error().code;
      return ResponseError{response.error(),
                           code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout};
    }
    if (response->status != 200 && response->status != 204) {
      return classify_error(*response, {credentials.secret_access_key, credentials.session_token});
    }
    const Status status = verify != nullptr ? verify(*response) : Status();
    if (status) return std::nullopt;
    return ResponseError{status.error(), status.error().code == ErrorCode::kCorruption};
  }

  Result<HttpResponse> send_with_retries(RequestMonitor& monitor, HttpRequest request,
                                         Verifier verify = nullptr) {
    ASSIGN_OR_RETURN(const std::string payload_hash, format_payload_hash(request));
    request.headers.push_back("x-amz-content-sha256: " + payload_hash);
    request.signing_scope = settings_.region + ":s3";
    ExponentialDelay backoff(kMinRetryDelay, kMaxRetryDelay);
    for (int attempt_count = 1;; ++attempt_count) {
      monitor.record_progress();
      ASSIGN_OR_RETURN(const Credentials credentials, get_credentials(monitor));
      request.credentials = &credentials;
      Result<HttpResponse> response = client_.send_request(monitor, request);
      std::optional<ResponseError> failure = find_error(response, credentials, verify);
      if (!failure) return response;
      if (failure->concerns_credentials) {
        credential_cache_.report_refusal(credentials);
        ASSIGN_OR_RETURN(const Credentials renewed, get_credentials(monitor));
        failure->is_transient = !have_same_keys(renewed, credentials);
        failure->error.message += fmt::format(" (credentials from {})", credentials.source);
      }
      if (!failure->is_transient || attempt_count == kMaxAttemptCount || monitor.is_cancelled()) {
        return make_error(std::move(failure->error));
      }
      Duration delay = backoff.record_failure();
      if (failure->error.code == ErrorCode::kOverloaded) delay *= kThrottlingDelayFactor;
      delay -= Duration(std::random_device()() % (delay.count() / 2));
      if (response) delay = std::max(delay, get_requested_delay(*response));
      sleep_unless_cancelled(monitor, std::min(delay, kMaxRetryDelay));
      monitor.record_retry();
    }
  }

  const AwsSettings settings_;
  const std::string bucket_url_;
  /// Empty, or ends with "/".
  const std::string root_prefix_;
  const size_t max_page_object_count_;
  HttpClient client_;
  CredentialCache credential_cache_;
};

}  // namespace

std::unique_ptr<BlockingStore> create_s3_store(const StoreUrl& url, AwsSettings settings,
                                               size_t max_page_object_count) {
  return std::make_unique<S3Store>(url, std::move(settings), max_page_object_count);
}

}  // namespace walwitness::s3
