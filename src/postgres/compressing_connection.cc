#include "postgres/compressing_connection.h"

#include <openssl/sha.h>

#include <algorithm>

#include "postgres/compressed_wal.h"
#include "postgres/wire.h"

namespace walwitness::postgres {
namespace {

/// A message's type and length.
constexpr size_t kFramingBytes = 5;
constexpr size_t kMaxHeaderBytes = kFramingBytes + kWalDataHeaderBytes;

Bytes encode_size_and_digest(const std::vector<Bytes>& parts) {
  std::string wal;
  for (const Bytes& part : parts) wal += part.view();
  std::string digest(kWalDigestBytes, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(wal.data()), wal.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  FieldWriter writer;
  writer.write_integer(static_cast<uint32_t>(wal.size())).write_bytes(digest);
  return Bytes(writer.take_output());
}

class CompressingConnection final : public Connection {
 public:
  CompressingConnection(std::shared_ptr<WalCompressor> compressor,
                        std::unique_ptr<Connection> connection, SentByteCount sent_bytes)
      : compressor_(std::move(compressor)),
        connection_(std::move(connection)),
        sent_bytes_(std::move(sent_bytes)) {}

  void send(Bytes data) override {
    while (!data.empty()) {
      const size_t message_bytes = get_message_bytes();
      const bool is_header = received_bytes_ < kMaxHeaderBytes;
      const size_t end_offset =
          is_header ? std::min(message_bytes, kMaxHeaderBytes) : message_bytes;
      Bytes part = data.slice(0, end_offset - received_bytes_);
      data.remove_prefix(part.size());
      received_bytes_ += part.size();
      if (is_header) {
        header_ += part.view();
      } else {
        parts_.push_back(std::move(part));
      }
      if (received_bytes_ == get_message_bytes()) send_message();
    }
  }
  void send_copy(std::string_view data) override { send(Bytes(std::string(data))); }

  void move_to(EventLoop& target, Task on_moved) override {
    connection_->move_to(target, std::move(on_moved));
  }

  void set_handlers(Handlers handlers) override { connection_->set_handlers(std::move(handlers)); }
  void flush() override { connection_->flush(); }
  size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  void set_reading_paused(bool is_paused) override { connection_->set_reading_paused(is_paused); }
  std::string get_peer_address() const override { return connection_->get_peer_address(); }
  std::optional<std::string> get_peer_name() const override { return connection_->get_peer_name(); }

 private:
  /// Returns the size of the current message, or the minimum while its length is incomplete.
  size_t get_message_bytes() const {
    if (header_.size() < kFramingBytes) return kFramingBytes;
    return 1 + FieldReader(std::string_view(header_).substr(1)).read_integer<uint32_t>();
  }

  Lsn get_begin_lsn() const {
    return Lsn{read_body_integer(header_, kFramingBytes + 1, sizeof(Lsn))};
  }

  void send_message() {
    if (header_[0] == 'd' && !parts_.empty()) encode_wal_data();
    connection_->send_copy(header_);
    for (Bytes& part : parts_) connection_->send(std::move(part));
    header_.clear();
    parts_.clear();
    received_bytes_ = 0;
  }

  void encode_wal_data() {
    if (header_[kFramingBytes] == kStoredWalDataType) {
      replace_wal(kStoredWalDataType, encode_size_and_digest(parts_));
    } else if (header_[kFramingBytes] != kWalDataType) {
      return;
    } else if (CompressedWal wal =
                   compressor_->compress_wal(get_begin_lsn(), parts_, stream_context_);
               !wal.content.empty()) {
      replace_wal(wal.type, std::move(wal.content));
    }
    *sent_bytes_ += get_message_bytes();
  }

  void replace_wal(char type, Bytes content) {
    header_[kFramingBytes] = type;
    header_ = encode_message('d', std::string_view(header_).substr(kFramingBytes), content.size());
    parts_ = {std::move(content)};
  }

  const std::shared_ptr<WalCompressor> compressor_;
  ZstdContext stream_context_{nullptr, ZSTD_freeCCtx};
  const std::unique_ptr<Connection> connection_;
  const SentByteCount sent_bytes_;
  /// The current message: up to kMaxHeaderBytes, and the rest.
  std::string header_;
  std::vector<Bytes> parts_;
  size_t received_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Connection> compress_connection(std::shared_ptr<WalCompressor> compressor,
                                                std::unique_ptr<Connection> connection,
                                                SentByteCount sent_bytes) {
  return std::make_unique<CompressingConnection>(std::move(compressor), std::move(connection),
                                                 std::move(sent_bytes));
}

}  // namespace walwitness::postgres
