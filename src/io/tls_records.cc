#include "io/tls_records.h"

#include <openssl/hmac.h>

#include <algorithm>

#include "base/check.h"
#include "io/openssl.h"

namespace walwitness::tls {
namespace {

constexpr size_t kMaxCiphertextBytes = kMaxPlaintextBytes + 256;
constexpr size_t kMessageHeaderBytes = 4;
constexpr char kNewSessionTicketType = 4;
constexpr char kKeyUpdateType = 24;
/// A KeyUpdate that requests none in return.
constexpr std::array<char, 5> kKeyUpdate = {kKeyUpdateType, 0, 0, 1, 0};
/// Bounds the work that a peer causes without sending data. OpenSSL has the same limit.
constexpr size_t kMaxEmptyRecordCount = 32;

/// HKDF-Expand-Label with an empty context. One block suffices, since size <= secret.size.
TrafficSecret expand_secret(const TrafficSecret& secret, std::string_view label, size_t size) {
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string input = std::string{0, char(size), char(full_label.size())} + full_label +
                            std::string{/*context size*/ 0, /*block number*/ 1};
  TrafficSecret output{.size = size};
  CHECK(HMAC(secret.size == TrafficSecret::kAes128Bytes ? EVP_sha256() : EVP_sha384(),
             secret.bytes.data(), secret.size, reinterpret_cast<const uint8_t*>(input.data()),
             input.size(), output.bytes.data(), nullptr) != nullptr,
        "HMAC failed: {}", take_openssl_error());
  return output;
}

AesGcm create_cipher(AesGcm::Direction direction, const TrafficSecret& secret) {
  CHECK(secret.size == TrafficSecret::kAes128Bytes || secret.size == TrafficSecret::kAes256Bytes,
        "a traffic secret has size={}", secret.size);
  const TrafficSecret key =
      expand_secret(secret, "key", secret.size == TrafficSecret::kAes128Bytes ? 16 : 32);
  return {direction, std::span(key.bytes).first(key.size)};
}

/// Passes the first `size` bytes of `queue` to `visit`, in parts.
void visit_prefix(const ByteQueue& queue, size_t size, auto visit) {
  for (auto part = queue.get_parts().begin(); size > 0; ++part) {
    const std::string_view view = part->view().substr(0, size);
    visit(view);
    size -= view.size();
  }
}

template <size_t kSize>
std::array<char, kSize> copy_prefix(const ByteQueue& queue) {
  std::array<char, kSize> prefix{};
  char* end = prefix.data();
  visit_prefix(queue, kSize, [&](std::string_view part) { end += part.copy(end, part.size()); });
  return prefix;
}

size_t load_big_endian(std::string_view bytes) {
  size_t value = 0;
  for (const uint8_t byte : bytes) value = value << 8 | byte;
  return value;
}

/// `write_content` passes `content_bytes` bytes through the cipher.
char* encrypt_record(TrafficKey& key, ContentType type, size_t content_bytes, char* output,
                     auto write_content) {
  const size_t size = content_bytes + kOverheadBytes - kHeaderBytes;
  const std::array<char, kHeaderBytes> header = {char(ContentType::kApplicationData), 3, 3,
                                                 char(size >> 8), char(size)};
  AesGcm& cipher = key.start_record({header.data(), header.size()});
  output = std::ranges::copy(header, output).out;
  write_content([&](std::string_view part) { output = cipher.transform_part(part, output); });
  const char type_byte = char(type);
  return cipher.write_tag(cipher.transform_part({&type_byte, 1}, output));
}

tl::unexpected<ReadFailure> reject_input(Alert alert) {
  return tl::unexpected(ReadFailure{alert});
}

}  // namespace

TrafficSecret::~TrafficSecret() {
  OPENSSL_cleanse(bytes.data(), bytes.size());
}

TrafficKey::TrafficKey(AesGcm::Direction direction, const TrafficSecret& secret,
                       uint64_t record_count)
    : direction_(direction),
      secret_(secret),
      cipher_(create_cipher(direction, secret)),
      record_count_(record_count) {
  std::copy_n(expand_secret(secret, "iv", base_nonce_.size()).bytes.begin(), base_nonce_.size(),
              base_nonce_.begin());
}

AesGcm& TrafficKey::start_record(std::string_view header) {
  auto nonce = base_nonce_;
  uint64_t sequence = record_count_++;
  for (auto byte = nonce.rbegin(); sequence != 0; ++byte, sequence >>= 8) *byte ^= sequence;
  cipher_.start_message(nonce, header);
  return cipher_;
}

void TrafficKey::update_key() {
  *this = TrafficKey(direction_, expand_secret(secret_, "traffic upd", secret_.size));
}

char* RecordWriter::write_record(ContentType type, std::string_view content, char* output) {
  return encrypt_record(key_, type, content.size(), output, [&](auto write) { write(content); });
}

char* RecordWriter::write_data(ByteQueue& plaintext, size_t size, char* output) {
  CHECK(size <= std::min(kMaxPlaintextBytes, plaintext.get_size()),
        "size={} exceeds a record or the queued {} bytes", size, plaintext.get_size());
  if (std::exchange(is_update_requested_, false) ||
      key_.get_record_count() >= max_records_per_key_) {
    output = write_record(ContentType::kHandshake, {kKeyUpdate.data(), kKeyUpdate.size()}, output);
    key_.update_key();
  }
  output = encrypt_record(key_, ContentType::kApplicationData, size, output,
                          [&](auto write) { visit_prefix(plaintext, size, write); });
  plaintext.remove_prefix(size);
  return output;
}

char* RecordWriter::write_alert(Alert alert, char* output) {
  const char level = alert == Alert::kCloseNotify ? /*warning*/ 1 : /*fatal*/ 2;
  return write_record(ContentType::kAlert, std::string{level, char(alert)}, output);
}

tl::expected<std::optional<size_t>, ReadFailure> RecordReader::measure_record(
    const ByteQueue& ciphertext) {
  if (ciphertext.get_size() < kHeaderBytes) return std::nullopt;
  // The version is ignored, but authenticated.
  const auto header = copy_prefix<kHeaderBytes>(ciphertext);
  const size_t size = load_big_endian({&header[3], 2});
  if (header[0] != char(ContentType::kApplicationData)) {
    return reject_input(Alert::kUnexpectedMessage);
  }
  if (size > kMaxCiphertextBytes) return reject_input(Alert::kRecordOverflow);
  if (size <= AesGcm::kTagBytes) return reject_input(Alert::kBadRecordMac);
  if (ciphertext.get_size() < kHeaderBytes + size) return std::nullopt;
  return size - AesGcm::kTagBytes;
}

tl::expected<size_t, ReadFailure> RecordReader::read_record(ByteQueue& ciphertext,
                                                            std::span<char> output) {
  const auto header = copy_prefix<kHeaderBytes>(ciphertext);
  ciphertext.remove_prefix(kHeaderBytes);
  AesGcm& cipher = key_.start_record({header.data(), header.size()});
  char* end = output.data();
  visit_prefix(ciphertext, output.size(),
               [&](std::string_view part) { end = cipher.transform_part(part, end); });
  ciphertext.remove_prefix(output.size());
  const auto tag = copy_prefix<AesGcm::kTagBytes>(ciphertext);
  ciphertext.remove_prefix(tag.size());
  if (!cipher.verify_tag(tag)) return reject_input(Alert::kBadRecordMac);
  if (output.size() > kMaxPlaintextBytes + 1) return reject_input(Alert::kRecordOverflow);

  // The content is followed by its type, and then by zeros.
  const std::string_view padded(output.data(), output.size());
  const size_t size = padded.find_last_not_of('\0');
  if (size == padded.npos) return reject_input(Alert::kUnexpectedMessage);
  const auto type = static_cast<ContentType>(padded[size]);
  const std::string_view content = padded.substr(0, size);

  const bool has_data = type == ContentType::kApplicationData && size > 0;
  empty_record_count_ = has_data ? 0 : empty_record_count_ + 1;
  const bool interrupts_message =
      type != ContentType::kHandshake && (!message_prefix_.empty() || ticket_bytes_ > 0);
  if (empty_record_count_ > kMaxEmptyRecordCount || interrupts_message) {
    return reject_input(Alert::kUnexpectedMessage);
  }
  if (type == ContentType::kApplicationData) return size;
  if (size == 0 || (type != ContentType::kAlert && type != ContentType::kHandshake)) {
    return reject_input(Alert::kUnexpectedMessage);
  }
  const std::optional<ReadFailure> failure =
      type == ContentType::kAlert ? read_alert(content) : read_handshake(content);
  if (failure) return tl::unexpected(*failure);
  return 0;
}

std::optional<ReadFailure> RecordReader::read_alert(std::string_view content) {
  if (content.size() != 2) return ReadFailure{Alert::kDecodeError};
  // The level is ignored. A close_notify follows user_canceled.
  const auto alert = static_cast<Alert>(content[1]);
  if (alert == Alert::kUserCanceled) return std::nullopt;
  return ReadFailure{alert, /*is_from_peer=*/true};
}

std::optional<ReadFailure> RecordReader::read_handshake(std::string_view content) {
  while (!content.empty()) {
    if (ticket_bytes_ > 0) {
      const size_t size = std::min(ticket_bytes_, content.size());
      content.remove_prefix(size);
      ticket_bytes_ -= size;
      continue;
    }
    message_prefix_ += content.front();
    content.remove_prefix(1);
    if (message_prefix_.size() < kMessageHeaderBytes) continue;
    const size_t body_bytes = load_big_endian(std::string_view(message_prefix_).substr(1, 3));
    if (message_prefix_[0] == kNewSessionTicketType && is_client_) {
      ticket_bytes_ = body_bytes;
      message_prefix_.clear();
      continue;
    }
    if (message_prefix_[0] != kKeyUpdateType) return ReadFailure{Alert::kUnexpectedMessage};
    if (body_bytes != 1) return ReadFailure{Alert::kDecodeError};
    if (message_prefix_.size() == kMessageHeaderBytes) continue;
    const uint8_t request = message_prefix_.back();
    if (request > 1) return ReadFailure{Alert::kIllegalParameter};
    // The rest of the record would be protected by the old key.
    if (!content.empty()) return ReadFailure{Alert::kUnexpectedMessage};
    message_prefix_.clear();
    is_update_requested_ |= request == 1;
    key_.update_key();
  }
  return std::nullopt;
}

}  // namespace walwitness::tls
