#include "postgres/transaction_record.h"

#include <array>

#include "base/codec.h"
#include "postgres/wal_format.h"

namespace walwitness::postgres {
namespace {

using Kind = TransactionRecord::Kind;

/// The constants of PostgreSQL's xact.h and xlogrecord.h.
constexpr uint8_t kOperationMask = 0x70, kHasInfoFlag = 0x80;
constexpr uint8_t kShortDataId = 255, kLongDataId = 254, kOriginId = 253, kTopLevelId = 252;
constexpr uint32_t kHasDatabase = 1, kHasSubtransactions = 2, kHasRelations = 4,
                   kHasInvalidations = 8, kHasStatistics = 256;
/// From the Unix epoch to 2000, which is PostgreSQL's.
constexpr std::chrono::seconds kEpochOffset(946'684'800);
/// Later than the year 9999.
constexpr int64_t kMaxTimestamp = int64_t{1} << 58;

/// Reads values in the byte order of this machine. After the end, each is 0.
class RecordReader {
 public:
  explicit RecordReader(std::string_view bytes) : bytes_(bytes) {}

  template <typename T>
  T read_value() {
    const T value = bytes_.size() < sizeof(T) ? T{} : load_unaligned<T>(bytes_.data());
    skip_bytes(sizeof(T));
    return value;
  }
  void skip_bytes(uint64_t count) {
    bytes_.remove_prefix(std::min<uint64_t>(count, bytes_.size()));
  }
  void skip_array(uint64_t element_bytes) { skip_bytes(read_value<uint32_t>() * element_bytes); }

  /// A transaction record refers to no block.
  void skip_data_headers() {
    for (;;) {
      const auto id = read_value<uint8_t>();
      if (id != kOriginId && id != kTopLevelId)
        return skip_bytes(id == kShortDataId ? 1 : id == kLongDataId ? 4 : UINT64_MAX);
      skip_bytes(id == kOriginId ? 2 : 4);
    }
  }

  std::optional<std::chrono::microseconds> read_time() {
    const auto timestamp = read_value<int64_t>();
    if (timestamp <= 0 || timestamp > kMaxTimestamp) return std::nullopt;
    return std::chrono::microseconds(timestamp) + kEpochOffset;
  }

 private:
  std::string_view bytes_;
};

std::optional<Kind> find_kind(const WalRecordHeader& header) {
  if (header.resource_manager == kMessageResourceManager) return Kind::kMessage;
  if (header.resource_manager != kTransactionResourceManager) return std::nullopt;
  switch (header.info & kOperationMask) {
    case 0x00:
      return Kind::kCommit;
    case 0x10:
      return Kind::kPrepare;
    case 0x30:
      return Kind::kCommitPrepared;
    case 0x40:
      return Kind::kAbortPrepared;
    default:
      return std::nullopt;
  }
}

/// The header of the record that ends a prepared transaction has no ID. `reader` follows its time.
uint32_t read_prepared_id(RecordReader& reader, int major_version) {
  const auto flags = reader.read_value<uint32_t>();
  if (flags & kHasDatabase) reader.skip_bytes(8);
  if (flags & kHasSubtransactions) reader.skip_array(4);
  if (flags & kHasRelations) reader.skip_array(12);
  if (flags & kHasStatistics) reader.skip_array(major_version >= 18 ? 16 : 12);
  if (flags & kHasInvalidations) reader.skip_array(16);
  return reader.read_value<uint32_t>();
}

}  // namespace

std::string_view get_kind_name(Kind kind) {
  constexpr std::array<std::string_view, 5> kNames = {"commit", "prepare", "commit_prepared",
                                                      "abort_prepared", "message"};
  return kNames.at(static_cast<size_t>(kind));
}

std::optional<TransactionRecord> parse_transaction_record(std::string_view bytes,
                                                          int major_version) {
  RecordReader reader(bytes);
  const auto header = reader.read_value<WalRecordHeader>();
  const std::optional<Kind> kind = find_kind(header);
  if (!kind) return std::nullopt;
  TransactionRecord record{*kind, header.transaction_id};
  if (kind == Kind::kMessage) return record;
  reader.skip_data_headers();
  // xl_xact_prepare starts with a magic number, a length, the transaction and the database.
  if (kind == Kind::kPrepare) reader.skip_bytes(16);
  record.time = reader.read_time();
  if ((kind == Kind::kCommitPrepared || kind == Kind::kAbortPrepared) &&
      (header.info & kHasInfoFlag)) {
    record.transaction_id = read_prepared_id(reader, major_version);
  }
  return record;
}

}  // namespace walwitness::postgres
