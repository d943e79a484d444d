#include "base/check.h"
#include "object_store/s3/aws_settings.h"
#include "object_store/s3/credentials.h"

namespace walwitness::s3 {
namespace {

void check_profiles(const std::string& text, ProfileFile file) {
  Profiles profiles;
  const Status status = parse_profiles(text, file, profiles);
  std::string crlf_text;
  for (const char character : text) {
    if (character == '\n') crlf_text += '\r';
    crlf_text += character;
  }
  Profiles crlf_profiles;
  CHECK(parse_profiles(crlf_text, file, crlf_profiles).has_value() == status.has_value() &&
            crlf_profiles == profiles,
        "CRLF changes the profiles");
}

void check_input(const std::string& text) {
  check_profiles(text, ProfileFile::kConfig);
  check_profiles(text, ProfileFile::kCredentials);
  for (const char* scheme : {"", "s3://", "file:///", "http://"}) {
    if (const Result<StoreUrl> url = parse_store_url(scheme + text)) {
      const Result<StoreUrl> copy = parse_store_url(url->format_url());
      CHECK(copy && copy->path == url->path, "URL {} is not canonical", url->format_url());
    }
    if (const Result<HttpUrl> url = parse_http_url("URL", scheme + text)) {
      CHECK(!url->host.empty(), "URL {} has no host", url->origin);
    }
  }
  if (const Result<Credentials> credentials = parse_json_credentials(text)) {
    CHECK(!has_control_character(credentials->session_token), "the token is no header value");
  }
  parse_timestamp(text);
}

}  // namespace
}  // namespace walwitness::s3

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  walwitness::s3::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
