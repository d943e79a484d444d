#include "io/tls_session.h"

#include <openssl/x509v3.h>

#include <cstring>

namespace walwitness {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

/// Returns false if `host` cannot be checked against a certificate.
bool set_expected_host(SSL* ssl, const std::string& host) {
  X509_VERIFY_PARAM* parameters = SSL_get0_param(ssl);
  X509_VERIFY_PARAM_set_hostflags(parameters, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  return X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) == 1 ||
         (!host.empty() && X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size()) == 1);
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, const TlsOptions& options, Connection& transport)
    : transport_(transport),
      ssl_(context.create_session()),
      max_records_per_key_(options.max_records_per_key) {
  // Never freed, because loop threads can outlive static destructors.
  static const BIO_METHOD* const kBioMethod = create_bio_method();
  BIO* bio = BIO_new(kBioMethod);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);

  const int required_flag =
      options.require_client_certificate ? SSL_VERIFY_FAIL_IF_NO_PEER_CERT : 0;
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER | required_flag, nullptr);
  if (options.role == TlsOptions::Role::kServer) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  if (!set_expected_host(ssl_.get(), options.server_host)) {
    error_ = {ErrorCode::kPermissionDenied,
              fmt::format("server_host='{}' is not a host name", options.server_host)};
  }
}

/// Unlike memory BIOs, this one copies ciphertext only once in each direction.
BIO_METHOD* TlsSession::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "connection");
  BIO_meth_set_read(method, [](BIO* bio, char* target, int size) {
    const int result = static_cast<TlsSession*>(BIO_get_data(bio))->read_ciphertext(target, size);
    BIO_clear_retry_flags(bio);
    if (result < 0) BIO_set_retry_read(bio);
    return result;
  });
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    static_cast<TlsSession*>(BIO_get_data(bio))->write_ciphertext(std::string_view(data, size));
    return size;
  });
  BIO_meth_set_ctrl(
      method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  return method;
}

int TlsSession::read_ciphertext(char* target, int size) {
  if (ciphertext_.get_size() == 0) return -1;
  const size_t byte_count = ciphertext_.get_parts().front().view().copy(target, size);
  ciphertext_.remove_prefix(byte_count);
  return byte_count;
}

void TlsSession::write_ciphertext(std::string_view data) {
  if (!is_attached_) return transport_.send_copy(data);
  std::memcpy(output_slabs_.reserve(data.size()).data(), data.data(), data.size());
  transport_.send(output_slabs_.commit(data.size()));
}

void TlsSession::set_loop(EventLoop* loop) {
  input_slabs_.set_loop(loop);
  output_slabs_.set_loop(loop);
  is_attached_ = loop != nullptr;
}

void TlsSession::advance_handshake() {
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) return record_error(result);
  is_established_ = true;
  if (const X509* certificate = SSL_get0_peer_certificate(ssl_.get())) {
    peer_name_ = get_common_name(*certificate);
  }
}

Result<Bytes> TlsSession::decrypt() {
  // SSL_get_error misreports a call that starts with a nonempty error queue.
  ERR_clear_error();
  const bool was_established = is_established_;
  if (!was_established && !error_) advance_handshake();
  if (error_) return make_error(*error_);
  const auto has_input = [&] { return ciphertext_.get_size() > 0 || SSL_pending(ssl_.get()) > 0; };
  if (!was_established || !has_input()) return Bytes();

  const std::span<char> memory = input_slabs_.reserve();
  size_t size = 0;
  while (size < memory.size() && has_input()) {
    const int result = SSL_read(ssl_.get(), memory.data() + size, memory.size() - size);
    if (result <= 0) {
      record_error(result);
      break;
    }
    size += result;
  }
  if (size == 0 && error_) return make_error(*error_);
  return input_slabs_.commit(size);
}

Status TlsSession::encrypt(ByteQueue& plaintext, size_t max_bytes) {
  ERR_clear_error();
  char merged_parts[kRecordBytes];
  for (size_t byte_count = 0; byte_count < max_bytes && plaintext.get_size() > 0 && !error_;) {
    const size_t record_size = std::min(plaintext.get_size(), kRecordBytes);
    auto part = plaintext.get_parts().begin();
    const char* record = part->data();
    if (part->size() < record_size) {
      for (size_t offset = 0; offset < record_size; ++part) {
        offset += part->view().copy(merged_parts + offset, record_size - offset);
      }
      record = merged_parts;
    }
    if (const int result = SSL_write(ssl_.get(), record, record_size); result <= 0) {
      // A handshake message of the peer is incomplete. The write is repeated after more input.
      record_error(result);
      break;
    }
    plaintext.remove_prefix(record_size);
    if (++record_count_ >= max_records_per_key_ && SSL_is_init_finished(ssl_.get()) &&
        SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      record_count_ = 0;
    }
    byte_count += record_size;
  }
  return error_ ? make_error(*error_) : Status();
}

void TlsSession::send_close_notify() {
  if (is_established_ && !error_) SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

void TlsSession::record_error(int result) {
  const int kind = SSL_get_error(ssl_.get(), result);
  if (kind == SSL_ERROR_WANT_READ) return;
  const std::string peer = transport_.get_peer_address();
  if (kind == SSL_ERROR_ZERO_RETURN) {
    error_ = {ErrorCode::kUnavailable, fmt::format("{} closed the connection", peer)};
    return;
  }
  // A TLS 1.3 client learns that its certificate was rejected from an alert after the handshake.
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  const bool is_handshake_error = !is_established_ || (alert > 0 && alert != SSL_AD_BAD_RECORD_MAC);
  std::string reason = take_openssl_error();
  if (const long verification = SSL_get_verify_result(ssl_.get()); verification != X509_V_OK) {
    reason += fmt::format(": {}", X509_verify_cert_error_string(verification));
  }
  error_ = {is_handshake_error ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
            fmt::format("TLS {} with {} failed: {}", is_handshake_error ? "handshake" : "session",
                        peer, reason)};
}

}  // namespace walwitness
