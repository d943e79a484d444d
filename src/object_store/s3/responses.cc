#include "object_store/s3/responses.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "object_store/s3/aws_settings.h"
#include "object_store/s3/xml_document.h"

namespace walwitness::s3 {
namespace {

constexpr size_t kMaxServerTextBytes = 300;

struct ErrorRule {
  std::vector<std::string_view> server_codes;
  ErrorCode code;
  bool is_transient = false;
  std::string_view remedy;
};

/// The codes whose meaning does not follow from the HTTP status.
const ErrorRule* find_rule(std::string_view server_code) {
  // Never destroyed, because a blocked request may outlive main.
  static const auto& rules = *new std::vector<ErrorRule>{
      {{"NoSuchKey"}, ErrorCode::kNotFound},
      {{"PreconditionFailed"}, ErrorCode::kAlreadyExists},
      {{"NoSuchBucket", "InvalidBucketName"},
       ErrorCode::kInvalidArgument,
       false,
       "create the bucket, or correct --object-store"},
      {{"PermanentRedirect", "AuthorizationHeaderMalformed", "IllegalLocationConstraintException",
        "InvalidRegion"},
       ErrorCode::kInvalidArgument,
       false,
       "set AWS_REGION to the bucket's region"},
      {{"InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "InvalidTokenId",
        "InvalidClientTokenId", "InvalidIdentityToken"},
       ErrorCode::kPermissionDenied,
       false,
       "correct the credentials"},
      {{"ExpiredToken", "ExpiredTokenException", "TokenRefreshRequired"},
       ErrorCode::kPermissionDenied,
       false,
       "renew the credentials"},
      {{"AccessDenied"},
       ErrorCode::kPermissionDenied,
       false,
       "see the permissions in docs/object-store.md"},
      {{"RequestTimeTooSkewed"}, ErrorCode::kPermissionDenied, false, "set this machine's clock"},
      {{"InvalidObjectState"},
       ErrorCode::kUnavailable,
       false,
       "restore the object, and exclude the prefix from archival storage classes"},
      {{"SlowDown", "SlowDownRead", "SlowDownWrite", "Throttling", "ThrottlingException",
        "RequestLimitExceeded"},
       ErrorCode::kOverloaded,
       true},
      {{"RequestTimeout"}, ErrorCode::kTimeout, true},
      // The body was damaged in transit, or another request changed the key meanwhile.
      {{"BadDigest", "XAmzContentSHA256Mismatch", "IncompleteBody", "OperationAborted",
        "ConditionalRequestConflict", "IDPCommunicationError"},
       ErrorCode::kUnavailable,
       true},
      {{"QuotaExceeded", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded"},
       ErrorCode::kNoSpace}};
  const auto rule = std::ranges::find_if(rules, [&](const ErrorRule& candidate) {
    return std::ranges::count(candidate.server_codes, server_code) > 0;
  });
  return rule != rules.end() ? &*rule : nullptr;
}

ErrorRule get_status_rule(long status) {
  if (status == 401 || status == 403) return {{}, ErrorCode::kPermissionDenied};
  if (status == 408) return {{}, ErrorCode::kTimeout, true};
  if (status == 412) return {{}, ErrorCode::kAlreadyExists};
  if (status == 429) return {{}, ErrorCode::kOverloaded, true};
  if (status == 507) return {{}, ErrorCode::kNoSpace};
  if (status >= 500 && status != 501) return {{}, ErrorCode::kUnavailable, true};
  if (status >= 300 && status < 400) {
    return {{}, ErrorCode::kInvalidArgument, false, "check AWS_REGION and --object-store-endpoint"};
  }
  return {{}, ErrorCode::kProtocolError, false, "check that the endpoint is an S3 server"};
}

std::string redact_secrets(std::string text, const std::vector<std::string>& secrets) {
  constexpr std::string_view kReplacement = "[redacted]";
  for (const std::string& secret : secrets) {
    if (secret.empty()) continue;
    std::string result;
    size_t begin_index = 0;
    for (size_t index = 0; (index = text.find(secret, begin_index)) != std::string::npos;
         begin_index = index + secret.size()) {
      result.append(text, begin_index, index - begin_index).append(kReplacement);
    }
    text = result.append(text, begin_index);
  }
  return text;
}

}  // namespace

ResponseError classify_error(const HttpResponse& response,
                             const std::vector<std::string>& secrets) {
  // Other elements, and bodies of other formats, can repeat the request with its session token.
  const XmlElement document = parse_xml(response.body.view()).value_or(XmlElement{});
  const std::string server_code = document.get_text("Code");
  const ErrorRule* known_rule = find_rule(server_code);
  const ErrorRule rule = known_rule != nullptr ? *known_rule : get_status_rule(response.status);

  std::string message = fmt::format("HTTP {}", response.status);
  const auto add_text = [&](std::string_view label, const std::string& text) {
    if (text.empty()) return;
    std::string safe_text = redact_secrets(text, secrets).substr(0, kMaxServerTextBytes);
    // The message reaches JSON documents and terminals.
    std::ranges::replace_if(
        safe_text, [](unsigned char byte) { return byte < 0x20 || byte >= 0x7f; }, '?');
    if (safe_text.ends_with('.')) safe_text.pop_back();
    message += fmt::format("{}{}", label, safe_text);
  };
  add_text(" ", server_code);
  add_text(": ", document.get_text("Message"));
  if (rule.code == ErrorCode::kInvalidArgument) {
    add_text("; the bucket's region is ", get_setting(response.headers, "x-amz-bucket-region"));
  }
  if (!rule.remedy.empty()) message += fmt::format("; {}", rule.remedy);
  return {{rule.code, message}, rule.is_transient, rule.code == ErrorCode::kPermissionDenied};
}

Result<ObjectPage> parse_listing(std::string_view text, const std::string& root_prefix,
                                 const std::string& prefix) {
  ASSIGN_OR_RETURN(const XmlElement root, parse_xml(text));
  const std::string truncation = root.get_text("IsTruncated");
  ObjectPage page;
  if (truncation == "true") page.continuation_token = root.get_text("NextContinuationToken");
  if (root.name != "ListBucketResult" ||
      (truncation != "false" && page.continuation_token.empty())) {
    return make_error(ErrorCode::kProtocolError,
                      "the response is no ListBucketResult that either is complete or has a "
                      "NextContinuationToken");
  }
  for (const XmlElement& element : root.children) {
    const std::string name = element.name == "Contents" ? element.get_text("Key") : "";
    if (!name.starts_with(root_prefix + prefix)) continue;
    ListedObject object{name.substr(root_prefix.size())};
    if (!validate_object_key(object.key)) continue;
    const std::string size = element.get_text("Size");
    const auto [end, error] = std::from_chars(size.data(), size.data() + size.size(), object.size);
    if (error != std::errc() || end != size.data() + size.size()) {
      return make_error(ErrorCode::kProtocolError, "key {} has an invalid Size", object.key);
    }
    page.objects.push_back(std::move(object));
  }
  return page;
}

}  // namespace walwitness::s3
