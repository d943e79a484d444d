#include "base/check.h"
#include "postgres/wal_testing.h"

using namespace walwitness;
using namespace walwitness::postgres;

/// The input describes a valid log and one change to it, and then serves as WAL itself. The result
/// must not depend on where the bytes are cut.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  if (size < 4) return 0;
  WalBuilder builder;
  for (const uint8_t code : input.substr(4, 12)) {
    if (code == 255) builder.add_abandoned_record();
    builder.add_record(24 + code * (code % 2 == 0 ? 1 : 41));
  }
  std::string log = std::string(builder.get_log()) + std::string(input);
  const size_t changed_offset = load_unaligned<uint16_t>(input.data()) % log.size();
  log[changed_offset] ^= input[2];

  const Result<Lsn> whole = WalScanner(kTestLayout, WalBuilder::kBeginLsn).scan(log);
  WalScanner scanner(kTestLayout, WalBuilder::kBeginLsn);
  Result<Lsn> parts = WalBuilder::kBeginLsn;
  Lsn record_end_lsn = *parts;
  for (size_t offset = 0; offset < log.size() && parts; offset += data[3] + 1) {
    parts = scanner.scan(std::string_view(log).substr(offset, data[3] + 1));
    CHECK(!parts || *parts >= record_end_lsn, "record_end_lsn={} fell", record_end_lsn);
    record_end_lsn = parts.value_or(record_end_lsn);
  }
  CHECK(whole.value_or(kMaxLsn) == parts.value_or(kMaxLsn), "the cuts changed the result");
  CHECK(record_end_lsn <= WalBuilder::kBeginLsn + log.size(), "lsn={} is unread", record_end_lsn);
  for (const uint64_t offset : {0, 8, 8192}) {
    static_cast<void>(WalScanner(kTestLayout, WalBuilder::kBeginLsn + offset).scan(input));
  }
  return 0;
}
