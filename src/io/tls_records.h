#pragma once

#include <array>
#include <optional>

#include "io/aes_gcm.h"
#include "io/byte_queue.h"
#include "walwitness/result.h"

/// The record layer of TLS 1.3 after the handshake (RFC 8446, 4.6 and 5 to 7), for the two AES-GCM
/// cipher suites. Unlike OpenSSL's, it reads its input where that is, so the cipher makes the only
/// pass over each byte. Performs no I/O. See journal/tls-records.md.
namespace walwitness::tls {

inline constexpr size_t kMaxPlaintextBytes = 16384;
inline constexpr size_t kHeaderBytes = 5;
/// What a record adds to its content: the header, the content type and the tag.
inline constexpr size_t kOverheadBytes = kHeaderBytes + 1 + AesGcm::kTagBytes;

enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

/// A peer can send other values.
enum class Alert : uint8_t {
  kCloseNotify = 0,
  kUnexpectedMessage = 10,
  kBadRecordMac = 20,
  kRecordOverflow = 22,
  kIllegalParameter = 47,
  kDecodeError = 50,
  kUserCanceled = 90,
};

/// One direction's application traffic secret. Its size selects the cipher suite.
struct TrafficSecret {
  static constexpr size_t kAes128Bytes = 32;
  static constexpr size_t kAes256Bytes = 48;

  ~TrafficSecret();

  std::array<uint8_t, kAes256Bytes> bytes{};
  size_t size = 0;
};

/// The key and the record sequence number of one direction.
class TrafficKey {
 public:
  TrafficKey(AesGcm::Direction direction, const TrafficSecret& secret, uint64_t record_count = 0);

  /// Returns the cipher, with the nonce of the next record.
  AesGcm& start_record(std::string_view header);
  /// Continues with the next traffic secret.
  void update_key();
  uint64_t get_record_count() const { return record_count_; }

 private:
  AesGcm::Direction direction_;
  TrafficSecret secret_;
  AesGcm cipher_;
  std::array<uint8_t, AesGcm::kNonceBytes> base_nonce_{};
  uint64_t record_count_;
};

/// Each method writes to `output`, and returns the end of what it wrote.
class RecordWriter {
 public:
  /// The most that write_data writes besides the plaintext: it may begin with a KeyUpdate.
  static constexpr size_t kMaxExtraBytes = 2 * kOverheadBytes + 5;

  /// `record_count` records were already written with `secret`.
  RecordWriter(const TrafficSecret& secret, uint64_t record_count, uint64_t max_records_per_key)
      : key_(AesGcm::Direction::kEncrypt, secret, record_count),
        max_records_per_key_(max_records_per_key) {}

  /// Removes the first `size` bytes of `plaintext`, at most kMaxPlaintextBytes, as one record.
  char* write_data(ByteQueue& plaintext, size_t size, char* output);
  /// Writes kOverheadBytes + 2 bytes.
  char* write_alert(Alert alert, char* output);
  /// Updates the key before the next data. Several requests until then cause one update.
  void request_key_update() { is_update_requested_ = true; }

 private:
  char* write_record(ContentType type, std::string_view content, char* output);

  TrafficKey key_;
  const uint64_t max_records_per_key_;
  bool is_update_requested_ = false;
};

/// Why a reader has ended.
struct ReadFailure {
  Alert alert;
  /// If false, the input is invalid, and the peer should be sent `alert`.
  bool is_from_peer = false;
};

class RecordReader {
 public:
  /// `record_count` records were already read with `secret`.
  RecordReader(const TrafficSecret& secret, uint64_t record_count, bool is_client)
      : key_(AesGcm::Direction::kDecrypt, secret, record_count), is_client_(is_client) {}

  /// Returns the size of the output that read_record needs, or nullopt if the first record of
  /// `ciphertext` is incomplete. Every failure of either method is final.
  static tl::expected<std::optional<size_t>, ReadFailure> measure_record(
      const ByteQueue& ciphertext);
  /// Removes the first record, for which measure_record returned output.size(). Returns how many
  /// bytes at the start of `output` are application data; the others are undefined.
  tl::expected<size_t, ReadFailure> read_record(ByteQueue& ciphertext, std::span<char> output);
  /// Returns true if the peer has asked for a KeyUpdate since the previous call.
  bool take_key_update_request() { return std::exchange(is_update_requested_, false); }

 private:
  /// Both return the failure, if any.
  std::optional<ReadFailure> read_alert(std::string_view content);
  std::optional<ReadFailure> read_handshake(std::string_view content);

  TrafficKey key_;
  const bool is_client_;
  /// The start of a handshake message, which can span records: its header, and a KeyUpdate's body.
  std::string message_prefix_;
  /// The rest of a NewSessionTicket, which is discarded because sessions are never resumed.
  size_t ticket_bytes_ = 0;
  bool is_update_requested_ = false;
  /// Consecutive records without application data.
  size_t empty_record_count_ = 0;
};

}  // namespace walwitness::tls
