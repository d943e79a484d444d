#include "base/check.h"
#include "registry/offload_record.h"

namespace walwitness {
namespace {

template <typename Record>
void check_record(const std::string& value) {
  const Result<Record> record = decode_record<Record>(value);
  if (!record) return;
  const std::string encoding = encode_record(*record);
  const Result<Record> copy = decode_record<Record>(encoding);
  CHECK(copy && encode_record(*copy) == encoding, "{} changes in a round trip", encoding);
}

}  // namespace
}  // namespace walwitness

/// The input is also tried as the value of several fields, to reach the nested conversions.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  const std::string input(reinterpret_cast<const char*>(data), size);
  check_record<StreamRecord>(input);
  for (const char* field :
       {"database", "term", "replicas", "history", "settings", "has_parallel_flush"}) {
    check_record<StreamRecord>(
        fmt::format(R"({{"version":1,"active":{{"stream":"s","primary":{{"name":"p"}},"{}":{}}}}})",
                    field, input));
  }
  check_record<NodeRecord>(R"({"version":1,"kind":)" + input + "}");
  check_record<ShutdownRecord>(R"({"version":1,"watermarks":)" + input + "}");
  for (const char* field : {"offload", "slots"}) {
    check_record<OffloadRecord>(fmt::format(R"({{"version":1,"{}":{}}})", field, input));
  }
  check_record<RollbackRecord>(input);
  return 0;
}
