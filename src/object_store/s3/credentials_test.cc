#include <gmock/gmock.h>

#include <future>

#include "io/local_files.h"
#include "object_store/s3/credential_cache.h"
#include "object_store/s3/mock_server_testing.h"

namespace walwitness::s3 {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr char kJsonCredentials[] =
    R"({"AccessKeyId": "JSON", "SecretAccessKey": "SECRET", "Token": "token",)"
    R"( "Expiration": "2999-01-01T00:00:00Z"})";
constexpr char kStsCredentials[] =
    "<Response><Result><Credentials><AccessKeyId>STS</AccessKeyId>"
    "<SecretAccessKey>SECRET</SecretAccessKey><SessionToken>token</SessionToken>"
    "<Expiration>2999-01-01T00:00:00.123Z</Expiration></Credentials></Result></Response>";

class ObjectStoreCredentialTest : public MockStoreTest {
 protected:
  std::string create_file(const std::string& name, std::string_view content) {
    std::filesystem::create_directories(home_.get_path(".aws"));
    get_value(write_file(home_.get_path(name), content));
    return home_.get_path(name);
  }
  /// Returns the access key ID that signs a request, or the error.
  std::string get_signing_key() {
    if (const Result<std::string> result = get_object("a"); !result) return result.error().message;
    const std::string header = server_.requests.back().headers["authorization"];
    const size_t index = header.find('=') + 1;
    return header.substr(index, header.find('/') - index);
  }
  std::string get_signing_key(Environment environment) {
    environment["HOME"] = home_.get_path();
    open_mock_store(environment);
    return get_signing_key();
  }

  TemporaryDirectory home_;
};

TEST_F(ObjectStoreCredentialTest, PrefersVariablesThenTheCredentialsFileThenTheConfigFile) {
  create_file(".aws/config",
              "\xef\xbb\xbf[default]\r\naws_access_key_id=CONFIG\r\naws_secret_access_key=s\r\n"
              "[ profile  other ] # comment\r\n; comment\r\ns3 =\r\n  region = nested\r\n"
              "REGION = eu-north-1 ; comment\r\n[services x]\r\nregion = ignored\r\n");
  EXPECT_EQ(get_signing_key({}), "CONFIG");
  create_file(".aws/credentials",
              "[default]\naws_access_key_id = FILE\naws_secret_access_key = s\n"
              "[other]\n  aws_access_key_id = OTHER\n  aws_secret_access_key = s");
  EXPECT_EQ(get_signing_key({}), "FILE");
  EXPECT_EQ(get_signing_key({{"AWS_PROFILE", "other"}}), "OTHER");
  EXPECT_THAT(server_.requests.back().headers["authorization"], HasSubstr("/eu-north-1/"));
  EXPECT_EQ(get_signing_key({{"AWS_ACCESS_KEY_ID", "ID\r"}, {"AWS_SECRET_ACCESS_KEY", "s"}}), "ID");
}

TEST_F(ObjectStoreCredentialTest, UsesARewrittenFileOnceTheServerRefusesTheOldKeys) {
  const std::string path = home_.get_path("keys");
  EXPECT_THAT(get_signing_key({{"AWS_SHARED_CREDENTIALS_FILE", path}}),
              HasSubstr("no credentials are configured"));
  create_file("keys", "[default]\naws_access_key_id=OLD\naws_secret_access_key=s");
  ASSERT_TRUE(run_until(*loop, [&] { return get_signing_key() == "OLD"; }));

  create_file("keys", "[default]\naws_access_key_id=NEW\naws_secret_access_key=s");
  run_for(*loop, CredentialCache::kMinFetchInterval);
  server_.responses = {create_error_response(400, "ExpiredToken"), {}};
  EXPECT_EQ(get_signing_key(), "NEW");
}

TEST_F(ObjectStoreCredentialTest, RunsACredentialProcess) {
  const std::string output_path = create_file("a file", kJsonCredentials);
  create_file(".aws/config", fmt::format("[default]\ncredential_process = cat '{}'", output_path));
  EXPECT_EQ(get_signing_key({}), "JSON");
  EXPECT_EQ(server_.requests.back().headers["x-amz-security-token"], "token");

  create_file("a file", R"({"SecretAccessKey": "SECRET)");
  EXPECT_THAT(get_signing_key({}),
              AllOf(HasSubstr("not a JSON object"), Not(HasSubstr("SECRET\""))));
  create_file(".aws/config", "[default]\ncredential_process = exit 3");
  EXPECT_THAT(get_signing_key({}), HasSubstr("status 3"));
  create_file(".aws/config", "[default]\ncredential_process = sleep 600");
  open_mock_store({{"HOME", home_.get_path()}}, 100ms);
  EXPECT_EQ(get_error_code(get_object("a")), ErrorCode::kTimeout);
}

TEST_F(ObjectStoreCredentialTest, ExchangesAWebIdentityToken) {
  const Environment environment{{"AWS_WEB_IDENTITY_TOKEN_FILE", create_file("jwt", "SECRET+\r\n")},
                                {"AWS_ROLE_ARN", "arn:role/a"}};
  credential_service_.responses = {{200, kStsCredentials},
                                   create_error_response(400, "InvalidIdentityToken", "SECRET+")};
  EXPECT_EQ(get_signing_key(environment), "STS");
  EXPECT_EQ(credential_service_.requests.at(0).body,
            "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn=arn%3Arole%2Fa"
            "&RoleSessionName=walwitness&WebIdentityToken=SECRET%2B");
  EXPECT_THAT(get_signing_key(environment), HasSubstr("InvalidIdentityToken: [redacted]"));
}

TEST_F(ObjectStoreCredentialTest, AssumesARoleWithTheKeysOfItsSourceProfile) {
  create_file(".aws/config",
              "[default]\nrole_arn = role\nsource_profile = base\nexternal_id = x\n"
              "[profile base]\naws_access_key_id = BASE\naws_secret_access_key = s\n"
              "[profile cycle]\nrole_arn = role\nsource_profile = cycle\n");
  credential_service_.responses = {{200, kStsCredentials}};
  EXPECT_EQ(get_signing_key({}), "STS");
  MockRequest& request = credential_service_.requests.at(0);
  EXPECT_THAT(request.body, HasSubstr("Action=AssumeRole&Version=2011-06-15&ExternalId=x&"));
  EXPECT_THAT(request.headers["authorization"], AllOf(HasSubstr("=BASE/"), HasSubstr("/sts/")));
  EXPECT_THAT(get_signing_key({{"AWS_PROFILE", "cycle"}}), HasSubstr("in a cycle"));
}

TEST_F(ObjectStoreCredentialTest, AsksTheContainersEndpointAgainWhenCredentialsHaveExpired) {
  credential_service_.responses = {
      {200, R"({"AccessKeyId":"OLD","SecretAccessKey":"s","Expiration":"2001-01-01T00:00:00Z"})"},
      {200, kJsonCredentials}};
  EXPECT_EQ(get_signing_key(
                {{"AWS_CONTAINER_CREDENTIALS_FULL_URI", credential_service_.get_url() + "/v1/keys"},
                 {"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", create_file("token", "first\n")}}),
            "OLD");
  create_file("token", "second\n");
  ASSERT_TRUE(run_until(*loop, [&] { return get_signing_key() == "JSON"; }));
  ASSERT_EQ(credential_service_.requests.size(), 2);
  EXPECT_EQ(credential_service_.requests[1].line, "GET /v1/keys");
  EXPECT_EQ(credential_service_.requests[1].headers["authorization"], "second");
}

TEST_F(ObjectStoreCredentialTest, AsksTheInstanceMetadataServiceUnlessItIsDisabled) {
  EXPECT_THAT(get_signing_key({}), HasSubstr("no credentials are configured"));
  EXPECT_TRUE(credential_service_.requests.empty());

  credential_service_.responses = {{200, "session"}, {200, "role\n"}, {200, kJsonCredentials}};
  EXPECT_EQ(get_signing_key({{"AWS_EC2_METADATA_DISABLED", "false"}}), "JSON");
  std::vector<MockRequest>& requests = credential_service_.requests;
  EXPECT_EQ(requests.at(0).line, "PUT /latest/api/token");
  EXPECT_EQ(requests.at(2).line, "GET /latest/meta-data/iam/security-credentials/role");
  EXPECT_EQ(requests.at(2).headers["x-aws-ec2-metadata-token"], "session");
}

TEST_F(ObjectStoreCredentialTest, SendsNothingWithIncompleteOrMalformedKeys) {
  EXPECT_THAT(get_signing_key({{"AWS_ACCESS_KEY_ID", "ID"}}),
              HasSubstr("secret access key is missing"));
  EXPECT_THAT(get_signing_key({{"AWS_ACCESS_KEY_ID", "ID"},
                               {"AWS_SECRET_ACCESS_KEY", "s"},
                               {"AWS_SESSION_TOKEN", "a\r\nHost: b"}}),
              HasSubstr("control character"));
  EXPECT_TRUE(server_.requests.empty());
}

// load_aws_settings only computes URLs.
TEST(AwsSettingsTest, DerivesUrlsFromTheRegionOrTheEndpoint) {
  const AwsSettings aws = get_value(load_aws_settings({{"AWS_DEFAULT_REGION", "eu-west-1"}}, ""));
  EXPECT_EQ(aws.get_bucket_url("logs"), "https://logs.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(aws.get_bucket_url("a.b"), "https://s3.eu-west-1.amazonaws.com/a.b");
  EXPECT_EQ(aws.sts_url, "https://sts.eu-west-1.amazonaws.com/");

  const AwsSettings other =
      get_value(load_aws_settings({{"AWS_ENDPOINT_URL_S3", "https://localhost:443/"}}, ""));
  EXPECT_FALSE(other.is_aws());
  EXPECT_EQ(other.region, "us-east-1");
  EXPECT_EQ(other.get_bucket_url("logs"), "https://localhost/logs");
  EXPECT_EQ(other.sts_url, "https://localhost/");
}

TEST(AwsSettingsTest, NamesTheInvalidSettingButNotItsValue) {
  const TemporaryDirectory directory;
  get_value(write_file(directory.get_path("config"), "[default]\nSECRET\n"));
  const std::vector<std::tuple<Environment, std::string, std::string>> cases = {
      {{}, "", "set AWS_REGION"},
      {{{"AWS_REGION", "a:SECRET"}}, "", "AWS_REGION must have"},
      {{{"AWS_PROFILE", "absent"}}, "", "AWS_PROFILE is 'absent'"},
      {{{"AWS_CONFIG_FILE", directory.get_path("config")}}, "", "config: line 2"},
      {{{"AWS_ENDPOINT_URL", "localhost:1"}}, "", "AWS_ENDPOINT_URL must be https://"},
      {{}, "http://id:SECRET@localhost", "without credentials"},
      {{}, "http://localhost/?SECRET", "no path or query"}};
  for (const auto& [environment, endpoint, text] : cases) {
    EXPECT_THAT(get_error_message(load_aws_settings(environment, endpoint)),
                AllOf(HasSubstr(text), Not(HasSubstr("SECRET"))));
  }
}

TEST(TimestampTest, ParsesOffsetsAndFractions) {
  for (const char* text :
       {"2001-09-09T01:46:40Z", "2001-09-09T01:46:40.999Z", "2001-09-09T03:46:40+02:00"}) {
    EXPECT_EQ(parse_timestamp(text), WallTime(1'000'000'000s)) << text;
  }
  for (const char* text : {"", "2001-09-09", "2001-09-09T01:46:40", "2001-09-09T01:46:40Zx"}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
}

class ObjectStoreCredentialCacheTest : public testing::Test {
 protected:
  /// Returns the number of the fetch that gave the credentials, or "error".
  std::string get_key_at(std::chrono::seconds time) {
    time_ = time;
    const Result<Credentials> credentials = cache_.get_credentials([&]() -> Result<Credentials> {
      ++fetch_count_;
      if (on_fetch_) on_fetch_();
      if (is_source_down_) return make_error(ErrorCode::kPermissionDenied, "down");
      Credentials fetched{std::to_string(fetch_count_), "secret"};
      if (lifetime_) fetched.expiration = WallTime(time + *lifetime_);
      return fetched;
    });
    return credentials ? credentials->access_key_id : "error";
  }

  std::chrono::seconds time_{};
  std::optional<std::chrono::seconds> lifetime_ = 1h;
  bool is_source_down_ = false;
  int fetch_count_ = 0;
  Task on_fetch_;
  CredentialCache cache_{
      [this] { return CredentialCache::Time{TimePoint(time_), WallTime(time_)}; }};
};

TEST_F(ObjectStoreCredentialCacheTest, RenewsBeforeExpirationWithoutBlockingOtherThreads) {
  EXPECT_EQ(get_key_at(0s), "1");
  EXPECT_EQ(get_key_at(55min - 1s), "1");
  on_fetch_ = [&] {
    EXPECT_EQ(std::async(std::launch::async, [&] { return get_key_at(55min); }).get(), "1");
  };
  EXPECT_EQ(get_key_at(55min), "2");
}

TEST_F(ObjectStoreCredentialCacheTest, KeepsValidCredentialsWhileTheSourceIsDown) {
  EXPECT_EQ(get_key_at(0s), "1");
  is_source_down_ = true;
  EXPECT_EQ(get_key_at(56min), "1");
  EXPECT_EQ(get_key_at(56min + 5s), "1");
  EXPECT_EQ(fetch_count_, 2);
  EXPECT_EQ(get_key_at(60min), "error");
  is_source_down_ = false;
  EXPECT_EQ(get_key_at(60min), "error");
  EXPECT_EQ(get_key_at(60min + 1s), "4");
}

TEST_F(ObjectStoreCredentialCacheTest, ReloadsPermanentCredentialsEachMinuteAndAfterARefusal) {
  lifetime_.reset();
  EXPECT_EQ(get_key_at(0s), "1");
  EXPECT_EQ(get_key_at(59s), "1");
  EXPECT_EQ(get_key_at(60s), "2");
  cache_.report_refusal({"1", "secret"});
  EXPECT_EQ(get_key_at(61s), "2");
  cache_.report_refusal({"2", "secret"});
  EXPECT_EQ(get_key_at(61s), "3");
}

}  // namespace
}  // namespace walwitness::s3
