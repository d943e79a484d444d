#include "base/check.h"
#include "object_store/s3/responses.h"
#include "object_store/store_url.h"

namespace walwitness::s3 {
namespace {

void check_response(const std::string& text) {
  for (const ListedObject& object :
       parse_listing(text, "p/", "v/").value_or(ObjectPage{}).objects) {
    CHECK(object.key.starts_with("v/") && validate_object_key(object.key), "key {} is listed",
          object.key);
  }
  const Error error = classify_error({404, {}, Bytes(text)}, {"%%"}).error;
  CHECK(error.message.find("%%") == std::string::npos && !has_control_character(error.message),
        "message '{}' is unsafe", error.message);
  if (const Result<Credentials> credentials = parse_sts_credentials(text)) {
    CHECK(!has_control_character(credentials->session_token), "the token is no header value");
  }
}

}  // namespace
}  // namespace walwitness::s3

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  walwitness::s3::check_response(input);
  // Expat is not instrumented, so the fuzzer would rarely find a well-formed document.
  const std::string first = input.substr(0, size / 2);
  const std::string second = input.substr(size / 2);
  walwitness::s3::check_response(fmt::format(
      "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>p/v/{0}</Key><Size>{1}"
      "</Size></Contents><Code>{0}</Code><Message>{1}</Message><AccessKeyId>a</AccessKeyId>"
      "<SecretAccessKey>s</SecretAccessKey><Token>{0}</Token><Expiration>{1}</Expiration>"
      "</ListBucketResult>",
      first, second));
  return 0;
}
