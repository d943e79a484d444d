#include "base/check.h"
#include "postgres/transaction_record.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness::postgres;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  for (const int major_version : {15, 18}) {
    const std::optional<TransactionRecord> record = parse_transaction_record(bytes, major_version);
    CHECK(!record || !get_kind_name(record->kind).empty(), "size={}", size);
  }
  return 0;
}
