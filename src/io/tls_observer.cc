#include "io/tls_observer.h"

#include "base/check.h"
#include "io/openssl.h"

namespace walwitness {
namespace {

struct ObservedDirection {
  tls::TrafficSecret secret;
  /// The sizes of all records, to be compared with what the BIO has transferred.
  uint64_t byte_count = 0;
  /// The records since Finished. Unset before it, and after a KeyUpdate.
  std::optional<uint64_t> record_count;
  bool has_finished = false;

  bool can_continue(uint64_t transferred_bytes) const {
    return secret.size > 0 && record_count && byte_count == transferred_bytes;
  }
};

struct Observation {
  ObservedDirection read;
  ObservedDirection write;
};

int get_observation_index() {
  static const int kIndex =
      SSL_get_ex_new_index(0, nullptr, nullptr, nullptr,
                           [](void*, void* observation, CRYPTO_EX_DATA*, int, long, void*) {
                             delete static_cast<Observation*>(observation);
                           });
  return kIndex;
}

Observation* find_observation(const SSL* ssl) {
  return static_cast<Observation*>(SSL_get_ex_data(ssl, get_observation_index()));
}

/// A line is "LABEL CLIENT_RANDOM SECRET", with the last two in hexadecimal.
void observe_secret(const SSL* ssl, const char* key_log_line) {
  const std::string_view line = key_log_line;
  Observation* observation = find_observation(ssl);
  const bool is_of_server = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!observation || !(is_of_server || line.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
  const bool is_own = is_of_server == (SSL_is_server(ssl) == 1);
  tls::TrafficSecret& secret = (is_own ? observation->write : observation->read).secret;
  CHECK(OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &secret.size,
                              key_log_line + line.rfind(' ') + 1, '\0') == 1,
        "cannot parse a traffic secret: {}", take_openssl_error());
}

/// OpenSSL reports a record's header before the message that ends in that record.
void observe_message(int is_write, int, int type, const void* data, size_t size, SSL* ssl, void*) {
  Observation* observation = find_observation(ssl);
  if (!observation) return;
  ObservedDirection& direction = is_write ? observation->write : observation->read;
  const auto* bytes = static_cast<const uint8_t*>(data);
  if (type == SSL3_RT_HEADER && size == tls::kHeaderBytes) {
    direction.byte_count += size + (bytes[3] << 8 | bytes[4]);
    if (direction.record_count) ++*direction.record_count;
  } else if (type == SSL3_RT_HANDSHAKE && size > 0) {
    if (bytes[0] == SSL3_MT_KEY_UPDATE) direction.record_count.reset();
    if (bytes[0] == SSL3_MT_FINISHED && !std::exchange(direction.has_finished, true)) {
      direction.record_count = 0;
    }
  }
}

void observe_context(SSL_CTX& context) {
  // Since OpenSSL 3.2, a session reports its plaintext records only if it inherits the callback.
  SSL_CTX_set_msg_callback(&context, observe_message);
  SSL_CTX_set_info_callback(&context, [](const SSL* ssl, int event, int) {
    if (event == SSL_CB_HANDSHAKE_START && SSL_in_before(ssl) && !find_observation(ssl)) {
      observe_tls_handshake(*const_cast<SSL*>(ssl));
    }
  });
}

bool has_supported_parameters(const SSL& ssl) {
  const uint32_t suite = SSL_CIPHER_get_id(SSL_get_current_cipher(&ssl));
  return (suite == TLS1_3_CK_AES_128_GCM_SHA256 || suite == TLS1_3_CK_AES_256_GCM_SHA384) &&
         SSL_SESSION_get_max_fragment_length(SSL_get_session(&ssl)) ==
             TLSEXT_max_fragment_length_DISABLED;
}

}  // namespace

void observe_tls_handshake(SSL& ssl) {
  CHECK(!find_observation(&ssl) && SSL_set_ex_data(&ssl, get_observation_index(), new Observation),
        "cannot observe a TLS handshake: {}", take_openssl_error());
  SSL_set_msg_callback(&ssl, observe_message);
  // Earlier sessions of a shared context may be reading the callback.
  if (SSL_CTX* context = SSL_get_SSL_CTX(&ssl);
      SSL_CTX_get_keylog_callback(context) != observe_secret) {
    SSL_CTX_set_keylog_callback(context, observe_secret);
  }
}

void observe_new_tls_sessions(const std::function<void()>& task) {
  thread_local bool is_in_task = false;
  // OpenSSL calls this function inside each SSL_CTX_new of the process. Its counterpart in SSL_new
  // is too early: since OpenSSL 3.2, that session cannot be used yet.
  [[maybe_unused]] static const int kIndex = SSL_CTX_get_ex_new_index(
      0, nullptr,
      [](void* context, void*, CRYPTO_EX_DATA*, int, long, void*) {
        if (is_in_task) observe_context(*static_cast<SSL_CTX*>(context));
      },
      nullptr, nullptr);
  is_in_task = true;
  task();
  is_in_task = false;
}

std::optional<TrafficState> take_traffic_state(SSL& ssl) {
  const std::unique_ptr<Observation> observation(find_observation(&ssl));
  if (!observation) return std::nullopt;
  SSL_set_ex_data(&ssl, get_observation_index(), nullptr);
  SSL_set_msg_callback(&ssl, nullptr);
  const auto& [read, write] = *observation;
  if (!SSL_is_init_finished(&ssl) || SSL_has_pending(&ssl) || SSL_get_shutdown(&ssl) != 0 ||
      !has_supported_parameters(ssl) || !read.can_continue(BIO_number_read(SSL_get_rbio(&ssl))) ||
      !write.can_continue(BIO_number_written(SSL_get_wbio(&ssl)))) {
    return std::nullopt;
  }
  SSL_free_buffers(&ssl);
  return TrafficState{read.secret, write.secret, *read.record_count, *write.record_count};
}

}  // namespace walwitness
