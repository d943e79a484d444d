#include "io/certificates.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <fstream>
#include <sstream>

#include "io/loop_testing.h"
#include "io/openssl.h"

namespace walwitness {
namespace {

namespace fs = std::filesystem;

class CertificatesTest : public testing::Test {
 protected:
  std::string read_file(std::string_view name) {
    return (std::ostringstream() << std::ifstream(directory_.get_path(name)).rdbuf()).str();
  }

  TemporaryDirectory directory_;
  CertificateRequest request_{directory_.get_path(), {"database:stream:node"}};
};

TEST_F(CertificatesTest, RenewalKeepsAuthorityAndPrivateKey) {
  ASSERT_TRUE(create_certificates(request_));
  const std::string authority = read_file("ca.crt");
  const std::string key = read_file("database+stream+node.key");
  const std::string certificate = read_file("database+stream+node.crt");
  ASSERT_TRUE(create_certificates(request_));
  EXPECT_EQ(read_file("ca.crt"), authority);
  EXPECT_EQ(read_file("database+stream+node.key"), key);
  EXPECT_NE(read_file("database+stream+node.crt"), certificate);
  for (const char* name : {"ca.key", "database+stream+node.key"}) {
    EXPECT_EQ(fs::status(directory_.get_path(name)).permissions(), fs::perms{0600});
  }
}

TEST_F(CertificatesTest, RenewalKeepsHostsUnlessItNamesOthers) {
  const auto issue_and_list_hosts = [&](std::vector<std::string> hosts) {
    request_.hosts = std::move(hosts);
    get_value(create_certificates(request_));
    const Certificate certificate = get_value(read_pem_file<Certificate>(
        directory_.get_path("database+stream+node.crt"), PEM_read_bio_X509));
    std::vector<std::string> valid_hosts;
    for (const char* host : {"localhost", "a.test", "b.test"}) {
      if (X509_check_host(certificate.get(), host, 0, 0, nullptr) == 1) {
        valid_hosts.emplace_back(host);
      }
    }
    return valid_hosts;
  };
  EXPECT_THAT(issue_and_list_hosts({}), testing::ElementsAre("localhost"));
  EXPECT_THAT(issue_and_list_hosts({"a.test"}), testing::ElementsAre("a.test"));
  EXPECT_THAT(issue_and_list_hosts({}), testing::ElementsAre("a.test"));
  EXPECT_THAT(issue_and_list_hosts({"b.test"}), testing::ElementsAre("b.test"));
  request_.should_keep_hosts = true;
  EXPECT_THAT(issue_and_list_hosts({"a.test"}), testing::ElementsAre("a.test", "b.test"));
}

TEST_F(CertificatesTest, NeverReplacesLostRevocationList) {
  ASSERT_TRUE(create_certificates(request_));
  fs::remove(directory_.get_path("ca.crl"));
  EXPECT_EQ(get_error_code(create_certificates(request_)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(revoke_certificates(request_.directory, request_.identities)),
            ErrorCode::kInvalidArgument);
  EXPECT_FALSE(fs::exists(directory_.get_path("ca.crl")));
}

TEST_F(CertificatesTest, InvalidRequestCreatesNoFile) {
  for (const char* identity : {"ca", "etcd:", "witness:../a", "database:../a:b", "admin:a"}) {
    EXPECT_EQ(get_error_code(create_certificates({directory_.get_path(), {"etcd:a", identity}})),
              ErrorCode::kInvalidArgument)
        << identity;
  }
  for (const char* host : {"", "localhost:1", "a,IP:127.0.0.1", "[::1]"}) {
    request_.hosts = {host};
    EXPECT_EQ(get_error_code(create_certificates(request_)), ErrorCode::kInvalidArgument) << host;
  }
  EXPECT_TRUE(fs::is_empty(directory_.get_path()));
}

TEST_F(CertificatesTest, RevocationOfUnknownIdentityChangesNothing) {
  ASSERT_TRUE(create_certificates(request_));
  const std::string list = read_file("ca.crl");
  for (const char* identity : {"witness:unknown", "ca", "witness:../a"}) {
    const Status status =
        revoke_certificates(request_.directory, {request_.identities[0], identity});
    EXPECT_EQ(get_error_code(status), ErrorCode::kInvalidArgument) << identity;
  }
  EXPECT_EQ(read_file("ca.crl"), list);
  EXPECT_TRUE(fs::exists(directory_.get_path("database+stream+node.key")));
}

TEST_F(CertificatesTest, NeverReplacesAuthorityWhoseKeyIsWrongOrMissing) {
  ASSERT_TRUE(create_certificates(request_));
  const std::string authority = read_file("ca.crt");
  fs::rename(directory_.get_path("database+stream+node.key"), directory_.get_path("ca.key"));
  EXPECT_THAT(create_certificates(request_).error().message, testing::HasSubstr("not the key of"));
  fs::remove(directory_.get_path("ca.key"));
  EXPECT_THAT(create_certificates(request_).error().message, testing::HasSubstr("ca.key"));
  EXPECT_EQ(read_file("ca.crt"), authority);
}

TEST_F(CertificatesTest, LoadsFilesWithCrlfAndByteOrderMark) {
  ASSERT_TRUE(create_certificates(request_));
  for (const char* name :
       {"ca.crt", "ca.crl", "database+stream+node.crt", "database+stream+node.key"}) {
    std::istringstream lines(read_file(name));
    std::ofstream file(directory_.get_path(name));
    file << "\xef\xbb\xbf";
    for (std::string line; std::getline(lines, line);) file << line << "\r\n";
  }
  EXPECT_TRUE(
      load_tls_context(get_certificate_files(directory_.get_path(), request_.identities[0])));
}

}  // namespace
}  // namespace walwitness
