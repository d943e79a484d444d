#include <gmock/gmock.h>

#include "object_store/s3/mock_server_testing.h"
#include "object_store/s3/responses.h"
#include "object_store/s3/xml_document.h"

namespace walwitness::s3 {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using Fault = MockResponse::Fault;

class ObjectStoreS3Test : public MockStoreTest {
 protected:
  ObjectStoreS3Test() { open_mock_store(environment_); }

  const Environment environment_{{"AWS_ACCESS_KEY_ID", "ID"},
                                 {"AWS_SECRET_ACCESS_KEY", "SECRET1"},
                                 {"AWS_SESSION_TOKEN", "SECRET2"},
                                 {"AWS_REGION", "eu-west-1"}};
};

TEST_F(ObjectStoreS3Test, SignsAPutWithItsChecksumsAndReusesTheConnection) {
  get_value(put_object("v1/a", "123456789"));
  get_value(remove_object("v1/a"));

  MockRequest& request = server_.requests.at(0);
  EXPECT_EQ(request.line, "PUT /bucket/pre%20fix/v1/a");
  EXPECT_EQ(request.body, "123456789");
  EXPECT_EQ(request.headers["content-md5"], "JfnnlDI7RTiF9RgfG2JNCw==");
  EXPECT_EQ(request.headers["x-amz-meta-crc32c"], "e3069283");
  EXPECT_EQ(request.headers["x-amz-content-sha256"],
            "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225");
  EXPECT_EQ(request.headers["x-amz-security-token"], "SECRET2");
  EXPECT_THAT(request.headers["authorization"],
              AllOf(HasSubstr("Credential=ID/"), HasSubstr("/eu-west-1/s3/aws4_request"),
                    HasSubstr("content-md5;"), HasSubstr("x-amz-security-token"),
                    Not(HasSubstr("SECRET1"))));
  EXPECT_EQ(server_.requests.at(1).line, "DELETE /bucket/pre%20fix/v1/a");
  EXPECT_EQ(server_.get_connection_count(), 1);
}

TEST_F(ObjectStoreS3Test, RepeatsTheWholeBodyAfterTransientErrors) {
  const std::string content(kMiB + 1, 'x');
  server_.responses = {{.fault = Fault::kClose},
                       create_error_response(400, "BadDigest"),
                       create_error_response(500, "InternalError"),
                       {}};
  get_value(put_object("a", content));
  EXPECT_EQ(server_.requests.size(), 4);
  for (const MockRequest& request : server_.requests) EXPECT_TRUE(request.body == content);
  EXPECT_EQ(store->get_counters()[0].retry_count, 3);
}

TEST_F(ObjectStoreS3Test, BacksOffWhenThrottledAndStopsAfterFourAttempts) {
  server_.responses = {{429, "", "Retry-After: 2\r\n"}, create_error_response(503, "SlowDown")};
  const TimePoint start_time = loop->get_time();
  EXPECT_EQ(get_error_code(put_object("a", "x")), ErrorCode::kOverloaded);
  EXPECT_EQ(server_.requests.size(), 4);
  EXPECT_GE(loop->get_time() - start_time, 2s + 400ms + 800ms);
}

TEST_F(ObjectStoreS3Test, ReportsPermanentErrorsAtOnce) {
  MockResponse redirect = create_error_response(301, "PermanentRedirect");
  redirect.headers = "X-Amz-Bucket-Region: ap-south-1\r\nLocation: " + server_.get_url() + "\r\n";
  const std::vector<std::tuple<MockResponse, ErrorCode, std::string>> cases = {
      {create_error_response(404, "NoSuchKey"), ErrorCode::kNotFound, "NoSuchKey"},
      {create_error_response(404, "NoSuchBucket"), ErrorCode::kInvalidArgument,
       "create the bucket"},
      {{404, "<html>Not Found</html>"}, ErrorCode::kProtocolError, "is an S3 server"},
      {{200, "<html>Welcome</html>", ""}, ErrorCode::kProtocolError, "is an S3 server"},
      {redirect, ErrorCode::kInvalidArgument, "region is ap-south-1"},
      {create_error_response(403, "SignatureDoesNotMatch"), ErrorCode::kPermissionDenied,
       "credentials from AWS_ACCESS_KEY_ID"},
      {create_error_response(403, "RequestTimeTooSkewed"), ErrorCode::kPermissionDenied, "clock"},
      {create_error_response(507, "XMinioStorageFull"), ErrorCode::kNoSpace, "HTTP 507"}};
  for (const auto& [response, code, text] : cases) {
    server_.responses = {response};
    server_.requests.clear();
    const Result<std::string> result = get_object("a");
    EXPECT_EQ(get_error_code(result), code) << text;
    EXPECT_THAT(get_error_message(result),
                AllOf(HasSubstr("s3://bucket/pre fix/a"), HasSubstr(text)));
    EXPECT_EQ(server_.requests.size(), 1) << text;
  }
}

TEST_F(ObjectStoreS3Test, CountsNoPutAsStoredWithoutAnEtag) {
  server_.responses = {{200, "<html>Welcome</html>", ""}};
  EXPECT_EQ(get_error_code(put_object("a", "x")), ErrorCode::kProtocolError);
}

TEST_F(ObjectStoreS3Test, RepeatsNoSecretThatTheServerReturns) {
  server_.responses = {create_error_response(400, "InvalidToken", "SECRET2 and\nSECRET1"),
                       {400, "x-amz-security-token: SECRET2"}};
  EXPECT_THAT(get_error_message(get_object("a")), HasSubstr("[redacted] and?[redacted]"));
  EXPECT_THAT(get_error_message(get_object("a")), Not(HasSubstr("SECRET")));
}

TEST_F(ObjectStoreS3Test, ReadsAgainAfterDamageInTransit) {
  const std::string header = "x-amz-meta-crc32c: e3069283\r\n";
  server_.responses = {{200, "1234", header, Fault::kTruncate},
                       {200, "123456780", header},
                       {200, "123456789", header},
                       {200, "123456780", header}};
  EXPECT_EQ(get_value(get_object("a")), "123456789");
  EXPECT_EQ(get_error_code(get_object("a")), ErrorCode::kCorruption);
}

TEST_F(ObjectStoreS3Test, TimesOutOnASilentServerAndRecovers) {
  open_mock_store(environment_, 200ms);
  server_.responses = {{.fault = Fault::kStall}};
  EXPECT_EQ(get_error_code(get_object("a")), ErrorCode::kTimeout);
  server_.responses = {{200, "log"}};
  EXPECT_TRUE(run_until(*loop, [&] { return get_object("a").has_value(); }));
}

TEST_F(ObjectStoreS3Test, FollowsContinuationTokensAndOmitsForeignNames) {
  server_.responses = {
      {200,
       "<ListBucketResult xmlns='x'><IsTruncated>true</IsTruncated>"
       "<NextContinuationToken>a/b+c=&amp;</NextContinuationToken>"
       "<Contents><Key>pre fix/v1/a</Key><Size>5</Size></Contents>"
       "<Contents><Key>pre fix/v1/</Key><Size>0</Size></Contents>"
       "<Contents><Key>pre fix/v2/a</Key><Size>1</Size></Contents></ListBucketResult>"}};
  const ObjectPage page = get_value(list_objects("v1/"));
  EXPECT_THAT(page.objects, testing::ElementsAre(ListedObject{"v1/a", 5}));

  EXPECT_THAT(get_error_message(list_objects("v1/", page.continuation_token)),
              HasSubstr("repeats"));
  EXPECT_EQ(server_.requests.at(1).line,
            "GET /bucket/?continuation-token=a%2Fb%2Bc%3D%26&list-type=2&max-keys=1000"
            "&prefix=pre%20fix%2Fv1%2F");
}

TEST(S3ResponseTest, TakesNoIncompleteListingForTheLastPage) {
  for (const char* text :
       {"", "<html/>", "<ListBucketResult/>", "<ListBucketResult><IsTruncated>false</IsTruncated>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}) {
    EXPECT_EQ(get_error_code(parse_listing(text, "", "")), ErrorCode::kProtocolError) << text;
  }
}

TEST(S3ResponseTest, RefusesEntitiesAndDeepNesting) {
  EXPECT_FALSE(parse_xml("<!DOCTYPE a [<!ENTITY b 'c'>]><a>&b;</a>"));
  std::string text = "<a/>";
  for (int depth = 0; depth < 100; ++depth) text = fmt::format("<a>{}</a>", text);
  EXPECT_FALSE(parse_xml(text));
}

}  // namespace
}  // namespace walwitness::s3
