#pragma once

#include "io/byte_queue.h"
#include "io/slab_allocator.h"
#include "io/tls.h"
#include "io/tls_context.h"
#include "io/tls_records.h"

namespace walwitness {

/// Encrypts and decrypts one connection's byte streams. Performs no I/O, but queues ciphertext on
/// the transport. Every error is final.
///
/// OpenSSL does the handshake. After it, io/tls_records.h handles the records of TLS 1.3 with
/// AES-GCM, and OpenSSL those of any other session.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, const TlsOptions& options, Connection& transport);
  /// Continues a session whose handshake has ended, and replaces its BIOs. It has no peer name.
  TlsSession(SslPointer established, Connection& transport);
  TlsSession(const TlsSession&) = delete;

  /// See SlabAllocator::set_loop.
  void set_loop(EventLoop* loop);

  void add_ciphertext(Bytes data) { ciphertext_.append(std::move(data)); }
  /// Advances the handshake, or after it returns the next plaintext, which is empty if more
  /// ciphertext is needed. Plaintext that precedes an error is returned first.
  Result<Bytes> decrypt();
  /// Encrypts and removes the first bytes of `plaintext`, in full records, until `max_bytes` is
  /// reached. Requires is_established().
  Status encrypt(ByteQueue& plaintext, size_t max_bytes);
  /// Queues the alert that distinguishes the end of the stream from truncation.
  void send_close_notify();

  /// Returns true if OpenSSL no longer handles the records.
  bool has_own_record_layer() const { return reader_.has_value(); }
  bool is_established() const { return is_established_; }
  const std::optional<std::string>& get_peer_name() const { return peer_name_; }

 private:
  static BIO_METHOD* create_bio_method();
  void install_bio();
  int read_ciphertext(char* target, int size);
  void write_ciphertext(std::string_view data);
  void advance_handshake();
  /// Does nothing unless take_traffic_state has a result.
  void start_own_record_layer();
  Bytes decrypt_records();
  Bytes decrypt_with_openssl();
  /// Both encrypt and remove the first `size` bytes. The second returns false if it could not.
  void encrypt_record(ByteQueue& plaintext, size_t size);
  bool encrypt_with_openssl(ByteQueue& plaintext, size_t size);
  void send_alert(tls::Alert alert);
  void record_failure(const tls::ReadFailure& failure);
  /// Sets error_ unless the OpenSSL call that returned `result` only needs more ciphertext.
  void record_error(int result);

  Connection& transport_;
  SslPointer ssl_;
  const uint64_t max_records_per_key_;
  /// Records that OpenSSL sent under the current key.
  uint64_t record_count_ = 0;
  std::optional<tls::RecordReader> reader_;
  std::optional<tls::RecordWriter> writer_;
  ByteQueue ciphertext_;
  SlabAllocator input_slabs_;
  SlabAllocator output_slabs_;
  /// False while output_slabs_ has no loop.
  bool is_attached_ = false;
  bool is_established_ = false;
  std::optional<std::string> peer_name_;
  std::optional<Error> error_;
};

}  // namespace walwitness
