#include "io/tls_session.h"

#include <openssl/x509v3.h>

#include <cstring>

#include "base/logging.h"
#include "io/tls_observer.h"

namespace walwitness {
namespace {

Error make_close_error(const std::string& peer) {
  return {ErrorCode::kUnavailable, fmt::format("{} closed the connection", peer)};
}

Error make_tls_error(bool is_handshake_error, const std::string& peer, std::string_view reason) {
  return {is_handshake_error ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
          fmt::format("TLS {} with {} failed: {}", is_handshake_error ? "handshake" : "session",
                      peer, reason)};
}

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
  install_bio();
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

TlsSession::TlsSession(SslPointer established, Connection& transport)
    : transport_(transport),
      ssl_(std::move(established)),
      // TLS 1.2 has no KeyUpdate.
      max_records_per_key_(SSL_version(ssl_.get()) >= TLS1_3_VERSION
                               ? TlsOptions().max_records_per_key
                               : UINT64_MAX),
      is_established_(true) {
  start_own_record_layer();
  install_bio();
  log_debug("continuing the {} session with {} in {} record layer", SSL_get_version(ssl_.get()),
            transport.get_peer_address(), has_own_record_layer() ? "the built-in" : "OpenSSL's");
}

void TlsSession::install_bio() {
  // Never freed, because loop threads can outlive static destructors.
  static const BIO_METHOD* const kBioMethod = create_bio_method();
  BIO* bio = BIO_new(kBioMethod);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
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

void TlsSession::start_own_record_layer() {
  const std::optional<TrafficState> state = take_traffic_state(*ssl_);
  if (!state) return;
  reader_.emplace(state->read_secret, state->read_record_count, !SSL_is_server(ssl_.get()));
  writer_.emplace(state->write_secret, state->written_record_count, max_records_per_key_);
}

void TlsSession::advance_handshake() {
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) return record_error(result);
  is_established_ = true;
  start_own_record_layer();
  if (const X509* certificate = SSL_get0_peer_certificate(ssl_.get())) {
    peer_name_ = get_common_name(*certificate);
  }
}

Result<Bytes> TlsSession::decrypt() {
  Bytes plaintext;
  if (error_) return make_error(*error_);
  if (reader_) {
    plaintext = decrypt_records();
  } else {
    // SSL_get_error misreports a call that starts with a nonempty error queue.
    ERR_clear_error();
    if (is_established_) {
      plaintext = decrypt_with_openssl();
    } else {
      advance_handshake();
    }
  }
  if (plaintext.empty() && error_) return make_error(*error_);
  return plaintext;
}

/// Decrypts into another slab, not in place: that takes no further pass over the bytes, makes the
/// records' contents adjacent, and lets the transport reuse its cached buffer at once.
Bytes TlsSession::decrypt_records() {
  std::span<char> memory;
  size_t size = 0;
  while (true) {
    const auto record_bytes = tls::RecordReader::measure_record(ciphertext_);
    if (!record_bytes) record_failure(record_bytes.error());
    if (!record_bytes || !*record_bytes) break;
    if (size == 0) memory = input_slabs_.reserve(**record_bytes);
    if (**record_bytes > memory.size() - size) break;
    const auto data_bytes = reader_->read_record(ciphertext_, memory.subspan(size, **record_bytes));
    if (!data_bytes) {
      record_failure(data_bytes.error());
      break;
    }
    size += *data_bytes;
  }
  if (reader_->take_key_update_request()) writer_->request_key_update();
  return size == 0 ? Bytes() : input_slabs_.commit(size);
}

Bytes TlsSession::decrypt_with_openssl() {
  const auto has_input = [&] { return ciphertext_.get_size() > 0 || SSL_pending(ssl_.get()) > 0; };
  if (!has_input()) return {};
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
  return input_slabs_.commit(size);
}

Status TlsSession::encrypt(ByteQueue& plaintext, size_t max_bytes) {
  for (size_t byte_count = 0; byte_count < max_bytes && plaintext.get_size() > 0 && !error_;) {
    const size_t size = std::min(plaintext.get_size(), tls::kMaxPlaintextBytes);
    if (writer_) {
      encrypt_record(plaintext, size);
    } else if (!encrypt_with_openssl(plaintext, size)) {
      break;
    }
    byte_count += size;
  }
  return error_ ? make_error(*error_) : Status();
}

void TlsSession::encrypt_record(ByteQueue& plaintext, size_t size) {
  const size_t max_bytes = size + tls::RecordWriter::kMaxExtraBytes;
  if (!is_attached_) {
    std::string record(max_bytes, '\0');
    return transport_.send_copy(
        {record.data(), writer_->write_data(plaintext, size, record.data())});
  }
  char* record = output_slabs_.reserve(max_bytes).data();
  transport_.send(output_slabs_.commit(writer_->write_data(plaintext, size, record) - record));
}

bool TlsSession::encrypt_with_openssl(ByteQueue& plaintext, size_t size) {
  char merged_parts[tls::kMaxPlaintextBytes];
  auto part = plaintext.get_parts().begin();
  const char* record = part->data();
  if (part->size() < size) {
    for (size_t offset = 0; offset < size; ++part) {
      offset += part->view().copy(merged_parts + offset, size - offset);
    }
    record = merged_parts;
  }
  ERR_clear_error();
  if (const int result = SSL_write(ssl_.get(), record, size); result <= 0) {
    // A handshake message of the peer is incomplete. The write is repeated after more input.
    record_error(result);
    return false;
  }
  plaintext.remove_prefix(size);
  if (++record_count_ >= max_records_per_key_ && SSL_is_init_finished(ssl_.get()) &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 0;
  }
  return true;
}

void TlsSession::send_close_notify() {
  if (!is_established_ || error_) return;
  if (writer_) return send_alert(tls::Alert::kCloseNotify);
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

void TlsSession::send_alert(tls::Alert alert) {
  char record[tls::kOverheadBytes + 2];
  transport_.send_copy({record, writer_->write_alert(alert, record)});
}

void TlsSession::record_failure(const tls::ReadFailure& failure) {
  const std::string peer = transport_.get_peer_address();
  const int code = static_cast<int>(failure.alert);
  if (!failure.is_from_peer) {
    send_alert(failure.alert);
    error_ = make_tls_error(false, peer, SSL_alert_desc_string_long(code));
  } else if (failure.alert == tls::Alert::kCloseNotify) {
    error_ = make_close_error(peer);
  } else {
    // A client learns that its certificate was rejected from an alert after the handshake.
    const char* reason =
        ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + code));
    error_ = make_tls_error(failure.alert != tls::Alert::kBadRecordMac, peer,
                            reason != nullptr ? reason : fmt::format("alert {}", code));
  }
}

void TlsSession::record_error(int result) {
  const int kind = SSL_get_error(ssl_.get(), result);
  if (kind == SSL_ERROR_WANT_READ) return;
  const std::string peer = transport_.get_peer_address();
  if (kind == SSL_ERROR_ZERO_RETURN) {
    error_ = make_close_error(peer);
    return;
  }
  // A TLS 1.3 client learns that its certificate was rejected from an alert after the handshake.
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  const bool is_handshake_error = !is_established_ || (alert > 0 && alert != SSL_AD_BAD_RECORD_MAC);
  std::string reason = take_openssl_error();
  if (const long verification = SSL_get_verify_result(ssl_.get()); verification != X509_V_OK) {
    reason += fmt::format(": {}", X509_verify_cert_error_string(verification));
  }
  error_ = make_tls_error(is_handshake_error, peer, reason);
}

}  // namespace walwitness
