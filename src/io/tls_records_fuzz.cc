#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "io/tls_records_testing.h"

using namespace walwitness;
using namespace walwitness::tls;

/// Mixes authentic records of arbitrary content with arbitrary bytes. The reader must deliver only
/// authentic application data, in order, and the same however the input is split.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  const bool is_client = provider.ConsumeBool();
  const auto part_bytes = provider.ConsumeIntegralInRange<size_t>(1, 100);
  TrafficKey key(AesGcm::Direction::kEncrypt, make_test_secret());
  std::string input;
  std::string authentic_data;
  while (provider.remaining_bytes() > 0) {
    const int action = provider.ConsumeIntegralInRange(0, 7);
    const std::string bytes = provider.ConsumeRandomLengthString(kMaxPlaintextBytes + 300);
    if (action == 0) {
      input += bytes;
    } else if (action == 1) {
      key.update_key();
    } else {
      input += encrypt_inner_plaintext(key, bytes);
      const size_t type_index = bytes.find_last_not_of('\0');
      if (type_index != bytes.npos && bytes[type_index] == char(ContentType::kApplicationData)) {
        authentic_data.append(bytes, 0, type_index);
      }
    }
  }
  RecordReader whole_reader(make_test_secret(), 0, is_client);
  RecordReader split_reader(make_test_secret(), 0, is_client);
  const ReadOutcome whole = read_records(whole_reader, input);
  const ReadOutcome split = read_records(split_reader, input, part_bytes);
  CHECK(authentic_data.starts_with(whole.data), "{} delivered bytes are not the authentic ones",
        whole.data.size());
  CHECK(whole.data == split.data && whole.failure.has_value() == split.failure.has_value(),
        "part_bytes={} changed the outcome", part_bytes);
  return 0;
}
