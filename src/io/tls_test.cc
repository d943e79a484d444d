#include "io/tls.h"

#include <gmock/gmock.h>

#include <fstream>

#include "io/connection_testing.h"
#include "io/tls_context.h"
#include "io/tls_session.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
namespace fs = std::filesystem;

/// Makes the holder of `target` trust the CA of `source` too.
void append_authority(const TlsFiles& source, const TlsFiles& target) {
  std::ofstream(target.ca_file, std::ios::app) << std::ifstream(source.ca_file).rdbuf();
  std::ofstream(target.crl_file, std::ios::app) << std::ifstream(source.crl_file).rdbuf();
}

class TlsTest : public testing::Test {
 protected:
  /// Connects client_ and server_ without TLS.
  void connect_plain() {
    client_ = {};
    server_ = {};
    const auto listener = get_value(loop_->get_network().listen(
        "127.0.0.1:0", [this](auto connection) { server_.attach(std::move(connection)); }));
    client_.attach(loop_->get_network().connect(listener->get_address()));
    ASSERT_TRUE(run_until(*loop_, [&] { return server_.connection != nullptr; }));
  }
  void upgrade(Endpoint& endpoint, const TlsContext& context, const TlsOptions& options = {}) {
    endpoint.received.clear();
    endpoint.attach(start_tls(*loop_, std::move(endpoint.connection), context, options));
  }

  /// Returns true if data flows both ways. Otherwise both sides have an error.
  bool exchange_data(const TlsContext& client_context,
                     const std::string& server_host = "localhost") {
    connect_plain();
    upgrade(server_, *server_context_);
    upgrade(client_, client_context,
            {.role = TlsOptions::Role::kClient, .server_host = server_host});
    client_.connection->send_copy("request");
    server_.connection->send_copy("response");
    EXPECT_TRUE(run_until(*loop_, [&] {
      return (client_.error && server_.error) ||
             (server_.received == "request" && client_.received == "response");
    }));
    return !client_.error;
  }

  void expect_rejection(const Endpoint& rejecting_side, const std::string& reason) {
    ASSERT_TRUE(client_.error && server_.error);
    EXPECT_EQ(client_.error->code, ErrorCode::kPermissionDenied) << client_.error->message;
    EXPECT_EQ(server_.error->code, ErrorCode::kPermissionDenied) << server_.error->message;
    EXPECT_THAT(rejecting_side.error->message, HasSubstr(reason));
    EXPECT_EQ(client_.received + server_.received, "");
  }

  /// Runs a client that has no certificate, and sends "request" if the handshake succeeds.
  void run_anonymous_client(bool require_client_certificate);

  TestCertificates certificates_;
  TlsFiles server_files_ = certificates_.create_files("witness:server");
  std::shared_ptr<TlsContext> server_context_ = get_value(load_tls_context(server_files_));
  std::shared_ptr<TlsContext> client_context_ = certificates_.load_context("database:stream:node");
  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  Endpoint client_;
  Endpoint server_;
};

void TlsTest::run_anonymous_client(bool require_client_certificate) {
  connect_plain();
  upgrade(server_, *server_context_, {.require_client_certificate = require_client_certificate});
  const SslPointer ssl = client_context_->create_session();
  SSL_certs_clear(ssl.get());
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  SSL_set_bio(ssl.get(), input, output);
  SSL_set_connect_state(ssl.get());
  bool has_sent = false;
  ASSERT_TRUE(run_until(*loop_, [&] {
    BIO_write(input, client_.received.data(), client_.received.size());
    client_.received.clear();
    has_sent = has_sent || SSL_write(ssl.get(), "request", 7) > 0;
    std::string ciphertext(BIO_ctrl_pending(output), '\0');
    BIO_read(output, ciphertext.data(), ciphertext.size());
    client_.connection->send_copy(ciphertext);
    return server_.error || !server_.received.empty();
  }));
  EXPECT_STREQ(SSL_get_cipher_name(ssl.get()), "TLS_AES_128_GCM_SHA256");
}

TEST_F(TlsTest, ReportsVerifiedNamesOfBothPeers) {
  ASSERT_TRUE(exchange_data(*client_context_, "::1"));
  EXPECT_EQ(client_.connection->get_peer_name(), "witness:server");
  EXPECT_EQ(server_.connection->get_peer_name(), "database:stream:node");
}

TEST_F(TlsTest, ClientRejectsServerWithoutItsHostName) {
  server_context_ =
      get_value(load_tls_context(certificates_.create_files("witness:a", {"a.test"})));
  EXPECT_TRUE(exchange_data(*client_context_, "a.test"));
  for (const char* host : {"localhost", "127.0.0.1", "witness:a"}) {
    EXPECT_FALSE(exchange_data(*client_context_, host));
    expect_rejection(client_, "mismatch");
  }
}

TEST_F(TlsTest, EachSideRejectsCertificateOfAnotherAuthority) {
  TestCertificates other_certificates;
  const TlsFiles files = other_certificates.create_files("operator:other");
  append_authority(server_files_, files);
  const std::shared_ptr<TlsContext> other_context = get_value(load_tls_context(files));
  EXPECT_FALSE(exchange_data(*other_context));
  expect_rejection(server_, "certificate verify failed");
  server_context_ = other_context;
  EXPECT_FALSE(exchange_data(*client_context_));
  expect_rejection(client_, "certificate verify failed");
}

TEST_F(TlsTest, ServerRejectsExpiredCertificate) {
  const std::string directory = fs::path(server_files_.ca_file).parent_path();
  const TlsFiles files = certificates_.create_files("operator:old");
  const std::shared_ptr<TlsContext> context = get_value(load_tls_context(files));
  get_value(create_certificates({directory, {"operator:old"}, {}, /*validity_days=*/-1}));
  // Imitates an expiry after the load, which would refuse this file.
  ASSERT_EQ(SSL_CTX_use_certificate_chain_file(SSL_get_SSL_CTX(context->create_session().get()),
                                               files.certificate_file.c_str()),
            1);
  EXPECT_FALSE(exchange_data(*context));
  expect_rejection(server_, "expired");
}

TEST_F(TlsTest, ClientCertificateIsRequiredUnlessOptional) {
  run_anonymous_client(true);
  ASSERT_TRUE(server_.error);
  EXPECT_EQ(server_.error->code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(server_.received, "");
  run_anonymous_client(false);
  EXPECT_EQ(server_.received, "request");
  EXPECT_EQ(server_.connection->get_peer_name(), std::nullopt);
}

TEST_F(TlsTest, ServerRejectsPlaintextClient) {
  connect_plain();
  upgrade(server_, *server_context_);
  client_.connection->send_copy("WW plaintext frame of twenty bytes");
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.error.has_value(); }));
  EXPECT_EQ(server_.error->code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(server_.received, "");
}

TEST_F(TlsTest, HandshakeTimesOutAfterQueuedPlaintextWasSent) {
  connect_plain();
  server_.connection->send_copy("S");
  upgrade(server_, *server_context_, {.handshake_timeout = 20ms});
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.error && client_.received == "S"; }));
  EXPECT_THAT(server_.error->message, HasSubstr("did not finish within 20ms"));
}

TEST_F(TlsTest, ReloadAffectsOnlyNewConnectionsAndKeepsCertificatesOnError) {
  ASSERT_TRUE(exchange_data(*client_context_));
  const TlsFiles new_files = certificates_.create_files("witness:new");
  fs::rename(new_files.certificate_file, server_files_.certificate_file);
  const Status mismatch = reload_tls_context(*server_context_);
  ASSERT_EQ(get_error_code(mismatch), ErrorCode::kInvalidArgument);
  EXPECT_THAT(mismatch.error().message, HasSubstr(server_files_.key_file));
  ASSERT_TRUE(exchange_data(*client_context_));

  fs::rename(new_files.key_file, server_files_.key_file);
  ASSERT_TRUE(reload_tls_context(*server_context_));
  server_.connection->send_copy("!");
  ASSERT_TRUE(run_until(*loop_, [&] { return client_.received == "response!"; }));
  EXPECT_EQ(client_.connection->get_peer_name(), "witness:server");
  ASSERT_TRUE(exchange_data(*client_context_));
  EXPECT_EQ(client_.connection->get_peer_name(), "witness:new");
}

TEST_F(TlsTest, ReloadRefusesCertificateThatPeersWouldReject) {
  const auto expect_refused_reload = [&](const std::string& reason) {
    const Status status = reload_tls_context(*server_context_);
    ASSERT_EQ(get_error_code(status), ErrorCode::kInvalidArgument);
    EXPECT_THAT(status.error().message, HasSubstr(reason));
    EXPECT_TRUE(exchange_data(*client_context_));
  };
  const std::string directory = fs::path(server_files_.ca_file).parent_path();
  get_value(create_certificates({directory, {"witness:server"}, {}, /*validity_days=*/-1}));
  expect_refused_reload("certificate has expired");

  TestCertificates other_certificates;
  const TlsFiles other_files = other_certificates.create_files("witness:server");
  fs::rename(other_files.certificate_file, server_files_.certificate_file);
  fs::rename(other_files.key_file, server_files_.key_file);
  expect_refused_reload("unable to get local issuer certificate");
}

TEST_F(TlsTest, RevocationCoversEarlierRenewalsButNotALaterKey) {
  const std::string directory = fs::path(server_files_.ca_file).parent_path();
  const auto other_context = certificates_.load_context("database:stream:other");
  const auto renewed_context = certificates_.load_context("database:stream:node");
  get_value(revoke_certificates(directory, {"database:stream:node"}));
  // A later revocation keeps the earlier entries.
  const TlsFiles revoked_files = certificates_.create_files("monitor:unused");
  get_value(revoke_certificates(directory, {"monitor:unused"}));
  get_value(reload_tls_context(*server_context_));
  for (const auto& context : {client_context_, renewed_context}) {
    EXPECT_FALSE(exchange_data(*context));
    expect_rejection(server_, "certificate revoked");
  }
  EXPECT_TRUE(exchange_data(*other_context));
  EXPECT_FALSE(fs::exists(revoked_files.key_file));
  EXPECT_TRUE(exchange_data(*certificates_.load_context("database:stream:node")));

  get_value(revoke_certificates(directory, {"witness:server"}));
  get_value(reload_tls_context(*other_context));
  EXPECT_FALSE(exchange_data(*other_context));
  expect_rejection(client_, "certificate revoked");
}

TEST_F(TlsTest, TwoAuthoritiesOfOneNameKeepTheirOwnRevocationLists) {
  TestCertificates new_certificates;
  const TlsFiles new_files = new_certificates.create_files("operator:new");
  get_value(
      revoke_certificates(fs::path(server_files_.ca_file).parent_path(), {"database:stream:node"}));
  const TlsFiles old_files = certificates_.create_files("operator:old");
  append_authority(new_files, server_files_);
  append_authority(server_files_, new_files);
  get_value(reload_tls_context(*server_context_));
  EXPECT_TRUE(exchange_data(*get_value(load_tls_context(new_files))));
  EXPECT_TRUE(exchange_data(*get_value(load_tls_context(old_files))));
  EXPECT_FALSE(exchange_data(*client_context_));
  expect_rejection(server_, "certificate revoked");
}

TEST_F(TlsTest, ReloadRefusesRevocationListThatIsEmptyOrOfAnotherAuthority) {
  TestCertificates other_certificates;
  fs::rename(other_certificates.create_files("operator:other").crl_file, server_files_.crl_file);
  EXPECT_EQ(get_error_code(reload_tls_context(*server_context_)), ErrorCode::kInvalidArgument);
  fs::resize_file(server_files_.crl_file, 0);
  const Status status = reload_tls_context(*server_context_);
  ASSERT_EQ(get_error_code(status), ErrorCode::kInvalidArgument);
  EXPECT_THAT(status.error().message, HasSubstr("revocation list"));
  EXPECT_TRUE(exchange_data(*client_context_));
}

TEST_F(TlsTest, ExpiryTimeIsThatOfTheAuthorityIfItExpiresFirst) {
  const auto get_remaining_days = [&] {
    return (server_context_->get_expiry_time() - std::time(nullptr)) / 86400.0;
  };
  EXPECT_NEAR(get_remaining_days(), 730, 1);
  const std::string directory = fs::path(server_files_.ca_file).parent_path();
  get_value(create_certificates({directory, {"witness:server"}, {}, /*validity_days=*/9000}));
  get_value(reload_tls_context(*server_context_));
  EXPECT_NEAR(get_remaining_days(), 3650, 1);
}

TEST_F(TlsTest, UpdatesTheKeyAfterMaxRecordsPerKey) {
  connect_plain();
  TlsSession client(
      *client_context_,
      {.role = TlsOptions::Role::kClient, .server_host = "localhost", .max_records_per_key = 2},
      *client_.connection);
  TlsSession server(*server_context_, {}, *server_.connection);
  client.set_loop(loop_.get());
  server.set_loop(loop_.get());
  std::string received;
  const auto exchange_records = [&] {
    client.add_ciphertext(Bytes(std::exchange(client_.received, {})));
    server.add_ciphertext(Bytes(std::exchange(server_.received, {})));
    get_value(client.decrypt());
    received += get_value(server.decrypt()).view();
    return server.is_established();
  };
  ASSERT_TRUE(run_until(*loop_, exchange_records));

  std::vector<size_t> ciphertext_sizes;
  for (const char* text : {"a", "b", "c", "d", "e"}) {
    ByteQueue plaintext;
    plaintext.append_copy(text);
    get_value(client.encrypt(plaintext, kKiB));
    ciphertext_sizes.push_back(client_.connection->get_queued_bytes());
    ASSERT_TRUE(run_until(*loop_, [&] { return exchange_records() && received.ends_with(text); }));
  }
  // A record with one byte takes 23 bytes, and a KeyUpdate 27.
  EXPECT_THAT(ciphertext_sizes, testing::ElementsAre(23, 23, 50, 23, 50));
}

}  // namespace
}  // namespace walwitness
