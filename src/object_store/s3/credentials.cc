#include "object_store/s3/credentials.h"

#include <algorithm>
#include <ctime>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "object_store/s3/aws_settings.h"
#include "object_store/s3/xml_document.h"

namespace walwitness::s3 {
namespace {

/// `get_field` returns an empty string for a missing field.
Result<Credentials> create_credentials(const std::function<std::string(const char*)>& get_field) {
  Credentials credentials{get_field("AccessKeyId"), get_field("SecretAccessKey"),
                          get_field("SessionToken")};
  if (credentials.session_token.empty()) credentials.session_token = get_field("Token");
  if (const std::string expiration = get_field("Expiration"); !expiration.empty()) {
    credentials.expiration = parse_timestamp(expiration);
    if (!credentials.expiration) {
      return make_error(ErrorCode::kProtocolError, "Expiration is not an RFC 3339 time");
    }
  }
  return validate_credentials(std::move(credentials));
}

}  // namespace

Result<Credentials> validate_credentials(Credentials credentials) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the {} is missing",
                      credentials.access_key_id.empty() ? "access key ID" : "secret access key");
  }
  if (has_control_character(credentials.access_key_id + credentials.secret_access_key +
                            credentials.session_token)) {
    return make_error(ErrorCode::kInvalidArgument, "a key or token contains a control character");
  }
  return credentials;
}

Result<Credentials> parse_json_credentials(std::string_view text) {
  const auto document = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) {
    return make_error(ErrorCode::kProtocolError, "{} bytes are not a JSON object", text.size());
  }
  return create_credentials([&](const char* name) {
    const auto field = document.find(name);
    return field != document.end() && field->is_string() ? field->get<std::string>() : "";
  });
}

Result<Credentials> parse_sts_credentials(std::string_view text) {
  ASSIGN_OR_RETURN(const XmlElement root, parse_xml(text));
  return create_credentials(
      [&](const char* name) { return std::string(trim_text(root.get_text(name))); });
}

std::optional<WallTime> parse_timestamp(std::string_view text) {
  std::string input(text);
  if (const size_t index = input.find('.'); index != std::string::npos) {
    input.erase(index, input.find_first_not_of("0123456789", index + 1) - index);
  }
  std::tm fields{};
  const char* end = ::strptime(input.c_str(), "%Y-%m-%dT%H:%M:%S%z", &fields);
  if (end != input.c_str() + input.size()) return std::nullopt;
  const long offset_seconds = fields.tm_gmtoff;
  return WallTime(std::chrono::seconds(::timegm(&fields) - offset_seconds));
}

}  // namespace walwitness::s3
