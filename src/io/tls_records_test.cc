#include <gmock/gmock.h>

#include <random>

#include "io/connection_testing.h"
#include "io/tls_observer.h"
#include "io/tls_records_testing.h"
#include "io/tls_session.h"

namespace walwitness::tls {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

const std::string kKeyUpdate = "\x18\0\0\1\0"s;

class RecordReaderTest : public testing::Test {
 protected:
  std::string make_record(const std::string& content, ContentType type, size_t padding_bytes = 0) {
    return encrypt_inner_plaintext(key_, content + char(type) + std::string(padding_bytes, '\0'));
  }
  std::string make_data(const std::string& content, size_t padding_bytes = 0) {
    return make_record(content, ContentType::kApplicationData, padding_bytes);
  }
  std::string make_handshake(const std::string& content) {
    return make_record(content, ContentType::kHandshake);
  }

  /// Reads `records` with a new reader, and starts a new sequence of records.
  ReadOutcome read_input(const std::vector<std::string>& records, bool is_client = true) {
    key_ = {AesGcm::Direction::kEncrypt, make_test_secret()};
    std::string input;
    for (const std::string& record : records) input += record;
    RecordReader reader(make_test_secret(), 0, is_client);
    return read_records(reader, input, /*part_bytes=*/7);
  }

  void expect_rejection(const std::vector<std::string>& records, Alert expected_alert) {
    const ReadOutcome outcome = read_input(records);
    ASSERT_TRUE(outcome.failure);
    EXPECT_EQ(outcome.failure->alert, expected_alert);
    EXPECT_FALSE(outcome.failure->is_from_peer);
    EXPECT_EQ(outcome.data, "");
  }

  TrafficKey key_{AesGcm::Direction::kEncrypt, make_test_secret()};
};

TEST_F(RecordReaderTest, RemovesPaddingButKeepsTrailingZerosOfContent) {
  const ReadOutcome outcome = read_input({make_data("a\0"s, 100), make_data(""), make_data("b")});
  EXPECT_EQ(outcome.data, "a\0b"s);
  EXPECT_FALSE(outcome.failure);
}

TEST_F(RecordReaderTest, DeliversNothingAfterAnyChangedBit) {
  const std::string record = make_data("debit");
  for (size_t bit_index = 0; bit_index < 8 * record.size(); ++bit_index) {
    std::string changed = record;
    changed[bit_index / 8] ^= 1 << bit_index % 8;
    // The zeros complete a record whose length has grown.
    const ReadOutcome outcome = read_input({changed, std::string(20000, '\0')});
    EXPECT_EQ(outcome.data, "") << bit_index;
    EXPECT_TRUE(outcome.failure) << bit_index;
  }
}

TEST_F(RecordReaderTest, RejectsRepeatedAndOmittedRecords) {
  const std::string first = make_data("");
  const std::string second = make_data("b");
  expect_rejection({first, first}, Alert::kBadRecordMac);
  expect_rejection({second}, Alert::kBadRecordMac);
}

TEST_F(RecordReaderTest, EnforcesRecordSizeLimits) {
  const std::string largest(kMaxPlaintextBytes, 'x');
  EXPECT_EQ(read_input({make_data(largest)}).data, largest);
  expect_rejection({make_data(largest + "x")}, Alert::kRecordOverflow);
  expect_rejection({make_data(largest, 1)}, Alert::kRecordOverflow);
  expect_rejection({"\x17\3\3\x41\x01"}, Alert::kRecordOverflow);
  expect_rejection({encrypt_inner_plaintext(key_, "")}, Alert::kBadRecordMac);
}

TEST_F(RecordReaderTest, RejectsUnexpectedContentTypes) {
  expect_rejection({"\x14\3\3\0\1\1"s}, Alert::kUnexpectedMessage);
  // An unencrypted close_notify would let anybody truncate the stream.
  expect_rejection({"\x15\3\3\0\2\1\0"s}, Alert::kUnexpectedMessage);
  expect_rejection({make_record("\1", ContentType{20})}, Alert::kUnexpectedMessage);
  expect_rejection({make_record("", ContentType{0}, 3)}, Alert::kUnexpectedMessage);
  expect_rejection({make_handshake("")}, Alert::kUnexpectedMessage);
  expect_rejection({make_handshake("\1\0\0\0"s)}, Alert::kUnexpectedMessage);
}

TEST_F(RecordReaderTest, RejectsLongSequenceOfRecordsWithoutData) {
  std::vector<std::string> records(33);
  for (std::string& record : records) record = make_data("");
  expect_rejection(records, Alert::kUnexpectedMessage);
  records.pop_back();
  EXPECT_FALSE(read_input(records).failure);
}

TEST_F(RecordReaderTest, EndsAtAlertsExceptUserCanceled) {
  const ReadOutcome outcome =
      read_input({make_record("\1\x5a", ContentType::kAlert), make_data("a"),
                  make_record("\1\0"s, ContentType::kAlert), make_data("b")});
  EXPECT_EQ(outcome.data, "a");
  ASSERT_TRUE(outcome.failure);
  EXPECT_EQ(outcome.failure->alert, Alert::kCloseNotify);
  EXPECT_TRUE(outcome.failure->is_from_peer);
  expect_rejection({make_record("\1", ContentType::kAlert)}, Alert::kDecodeError);
}

TEST_F(RecordReaderTest, AcceptsKeyUpdateThatSpansRecords) {
  std::vector<std::string> records;
  for (const char byte : kKeyUpdate) records.push_back(make_handshake({byte}));
  key_.update_key();
  records.push_back(make_data("a"));
  EXPECT_EQ(read_input(records).data, "a");
}

TEST_F(RecordReaderTest, RejectsInvalidKeyUpdates) {
  expect_rejection({make_handshake(kKeyUpdate), make_data("old key")}, Alert::kBadRecordMac);
  expect_rejection({make_handshake(kKeyUpdate + kKeyUpdate)}, Alert::kUnexpectedMessage);
  expect_rejection({make_handshake("\x18\0"s), make_data("a")}, Alert::kUnexpectedMessage);
  expect_rejection({make_handshake("\x18\0\0\2\0\0"s)}, Alert::kDecodeError);
  expect_rejection({make_handshake("\x18\0\0\1\2"s)}, Alert::kIllegalParameter);
}

TEST_F(RecordReaderTest, OnlyClientSkipsSessionTickets) {
  const std::vector records = {make_handshake("\4\0\0\3x"s), make_handshake("yz\4\0\0\1x"s),
                               make_data("a")};
  EXPECT_EQ(read_input(records).data, "a");
  const ReadOutcome outcome = read_input(records, /*is_client=*/false);
  ASSERT_TRUE(outcome.failure);
  EXPECT_EQ(outcome.failure->alert, Alert::kUnexpectedMessage);
  expect_rejection({make_handshake("\4\0\0\3x"s), make_data("a")}, Alert::kUnexpectedMessage);
}

/// Collects what a TlsSession sends.
struct RecordingTransport final : Connection {
  void set_handlers(Handlers) override {}
  void send(Bytes data) override { output += data.view(); }
  void send_copy(std::string_view data) override { output += data; }
  void flush() override {}
  size_t get_queued_bytes() const override { return output.size(); }
  void set_reading_paused(bool) override {}
  void move_to(EventLoop&, Task) override {}
  std::string get_peer_address() const override { return "peer"; }
  std::optional<std::string> get_peer_name() const override { return std::nullopt; }

  std::string output;
};

struct PeerCase {
  const char* cipher_suite;
  bool is_peer_server;
  /// The extension is left to OpenSSL.
  bool limits_fragments = false;
};

/// A TlsSession whose peer is OpenSSL alone.
class OpenSslPeerTest : public testing::TestWithParam<PeerCase> {
 protected:
  void SetUp() override {
    const PeerCase& peer_case = GetParam();
    SSL_set_bio(peer_.get(), peer_input_, peer_output_);
    SSL_set_ciphersuites(peer_.get(), peer_case.cipher_suite);
    SSL_set_num_tickets(peer_.get(), 2);
    SSL_set_block_padding(peer_.get(), 64);
    if (peer_case.limits_fragments) {
      SSL_set_tlsext_max_fragment_length(peer_.get(), TLSEXT_max_fragment_length_512);
    }
    peer_case.is_peer_server ? SSL_set_accept_state(peer_.get())
                             : SSL_set_connect_state(peer_.get());
    session_.set_loop(loop_.get());
    for (int round = 0; round < 4; ++round) exchange_records();
    ASSERT_TRUE(session_.is_established());
    ASSERT_STREQ(SSL_get_cipher_name(peer_.get()), peer_case.cipher_suite);
    ASSERT_EQ(session_.has_own_record_layer(), !peer_case.limits_fragments);
  }

  std::string take_peer_output() {
    std::string ciphertext(BIO_ctrl_pending(peer_output_), '\0');
    BIO_read(peer_output_, ciphertext.data(), ciphertext.size());
    return ciphertext;
  }

  /// Lets the session read the peer's output, in parts of random sizes, and then the reverse.
  void exchange_records() {
    for (std::string input = take_peer_output(); !error_;) {
      const std::string part = input.substr(0, 1 + random_() % (random_() % 2 ? 9 : 40000));
      session_.add_ciphertext(Bytes(part));
      input.erase(0, part.size());
      Result<Bytes> plaintext;
      while ((plaintext = session_.decrypt()) && !plaintext->empty())
        received_ += plaintext->view();
      if (!plaintext) error_ = plaintext.error();
      if (part.empty()) break;
    }
    BIO_write(peer_input_, transport_.output.data(), transport_.output.size());
    transport_.output.clear();
    ERR_clear_error();
    char buffer[4096];
    int size = 0;
    while ((size = SSL_read(peer_.get(), buffer, sizeof buffer)) > 0) {
      peer_received_.append(buffer, size);
    }
    peer_status_ = SSL_get_error(peer_.get(), size);
  }

  std::string generate_text(size_t max_bytes) {
    std::string text(1 + random_() % max_bytes, '\0');
    for (char& byte : text) byte = random_() % 3;
    return text;
  }

  TestCertificates certificates_;
  std::shared_ptr<TlsContext> context_ = certificates_.load_context("witness:node");
  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  RecordingTransport transport_;
  TlsSession session_{
      *context_,
      {.role = GetParam().is_peer_server ? TlsOptions::Role::kClient : TlsOptions::Role::kServer,
       .server_host = "localhost",
       .max_records_per_key = 300},
      transport_};
  SslPointer peer_ = context_->create_session();
  BIO* peer_input_ = BIO_new(BIO_s_mem());
  BIO* peer_output_ = BIO_new(BIO_s_mem());
  std::mt19937 random_{1};
  std::string received_;
  std::string peer_received_;
  std::optional<Error> error_;
  int peer_status_ = 0;
};

TEST_P(OpenSslPeerTest, ExchangesDataOfAnySizeAcrossKeyUpdates) {
  for (int round = 0; round < 700; ++round) {
    const size_t max_bytes = round % 10 == 0 ? 40000 : 40;
    if (round % 330 == 1) SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    const std::string request = generate_text(max_bytes);
    ASSERT_EQ(SSL_write(peer_.get(), request.data(), request.size()), request.size());
    std::string response;
    ByteQueue plaintext;
    for (int part_index = 0; part_index < 3; ++part_index) {
      const std::string part = generate_text(max_bytes);
      response += part;
      plaintext.append(Bytes(part));
    }
    get_value(session_.encrypt(plaintext, SIZE_MAX));
    exchange_records();
    ASSERT_EQ(std::exchange(received_, {}), request);
    ASSERT_EQ(std::exchange(peer_received_, {}), response);
  }
}

TEST_P(OpenSslPeerTest, AnswersRequestedKeyUpdateBeforeItsNextData) {
  SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED);
  SSL_write(peer_.get(), "a", 1);
  exchange_records();
  ByteQueue plaintext;
  plaintext.append_copy("b");
  get_value(session_.encrypt(plaintext, SIZE_MAX));
  EXPECT_EQ(transport_.output.size(), 2 * kOverheadBytes + kKeyUpdate.size() + 1);
  exchange_records();
  EXPECT_EQ(received_ + peer_received_, "ab");
}

TEST_P(OpenSslPeerTest, BothSidesRecognizeCloseNotify) {
  session_.send_close_notify();
  exchange_records();
  EXPECT_EQ(peer_status_, SSL_ERROR_ZERO_RETURN);
  SSL_write(peer_.get(), "last", 4);
  SSL_shutdown(peer_.get());
  exchange_records();
  EXPECT_EQ(received_, "last");
  ASSERT_TRUE(error_);
  EXPECT_EQ(error_->message, "peer closed the connection");
}

TEST_P(OpenSslPeerTest, ChangedRecordEndsSessionAfterEarlierDataAndAlertsPeer) {
  SSL_write(peer_.get(), "intact", 6);
  SSL_write(peer_.get(), "changed", 7);
  std::string ciphertext = take_peer_output();
  ciphertext.back() ^= 1;
  session_.add_ciphertext(Bytes(ciphertext));
  exchange_records();
  EXPECT_EQ(received_, "intact");
  ASSERT_TRUE(error_);
  EXPECT_EQ(error_->code, ErrorCode::kUnavailable);
  EXPECT_THAT(error_->message, HasSubstr("bad record mac"));
  EXPECT_THAT(take_openssl_error(), HasSubstr("alert bad record mac"));
}

TEST_P(OpenSslPeerTest, ObservedStateContinuesSessionThatOpenSslBegan) {
  ByteQueue plaintext;
  for (int index = 0; index < 3; ++index) {
    SSL_write(peer_.get(), "a", 1);
    plaintext.append_copy("b");
    get_value(session_.encrypt(plaintext, SIZE_MAX));
    exchange_records();
  }
  const std::optional<TrafficState> state = take_traffic_state(*peer_);
  ASSERT_EQ(state.has_value(), !GetParam().limits_fragments);
  if (!state) return;
  plaintext.append_copy("cd");
  char record[RecordWriter::kMaxExtraBytes + 1];
  RecordWriter writer(state->write_secret, state->written_record_count, UINT64_MAX);
  session_.add_ciphertext(Bytes(std::string(record, writer.write_data(plaintext, 1, record))));
  EXPECT_EQ(get_value(session_.decrypt()).view(), "c");
  get_value(session_.encrypt(plaintext, SIZE_MAX));
  RecordReader reader(state->read_secret, state->read_record_count, /*is_client=*/true);
  EXPECT_EQ(read_records(reader, transport_.output).data, "d");
}

TEST_P(OpenSslPeerTest, SessionStaysWithOpenSslInsideRecord) {
  transport_.output = "\x17\3";
  exchange_records();
  EXPECT_FALSE(take_traffic_state(*peer_));
}

TEST_P(OpenSslPeerTest, SessionStaysWithOpenSslAfterKeyUpdate) {
  SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  SSL_write(peer_.get(), "a", 1);
  exchange_records();
  EXPECT_FALSE(take_traffic_state(*peer_));
}

INSTANTIATE_TEST_SUITE_P(Peers, OpenSslPeerTest,
                         testing::Values(PeerCase{"TLS_AES_128_GCM_SHA256", false},
                                         PeerCase{"TLS_AES_128_GCM_SHA256", true},
                                         PeerCase{"TLS_AES_256_GCM_SHA384", false},
                                         PeerCase{"TLS_AES_256_GCM_SHA384", true},
                                         PeerCase{"TLS_AES_128_GCM_SHA256", false,
                                                  /*limits_fragments=*/true}),
                         [](const testing::TestParamInfo<PeerCase>& info) {
                           return fmt::format(
                               "{}_{}{}", info.param.cipher_suite,
                               info.param.is_peer_server ? "Server" : "Client",
                               info.param.limits_fragments ? "WithFragmentLimit" : "");
                         });

}  // namespace
}  // namespace walwitness::tls
