#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "object_store/object_codec.h"
#include "object_store/store_marker.h"

namespace walwitness {
namespace {

/// Returns an object with a valid header for `id`, whose block table and blocks are `body`.
Bytes create_object(const ObjectId& id, uint32_t block_count, std::string_view body) {
  std::string object = "WWOB";
  Encoder encoder(object);
  encoder.write(uint32_t{1});
  for (const uint64_t value :
       {id.cluster_id, id.system_id.value, id.term.value, id.begin_lsn.value, id.end_lsn.value}) {
    encoder.write(value);
  }
  encoder.write(block_count);
  const std::string_view table = body.substr(0, size_t{block_count} * 12);
  object += table;
  encoder.write(compute_checksum(object));
  object += body.substr(table.size());
  return Bytes(std::move(object));
}

void check_object(const ObjectId& id, const Bytes& object) {
  const Result<std::vector<Bytes>> log = read_object_log(id, object);
  if (!log) return;
  size_t log_bytes = 0;
  for (const Bytes& part : *log) log_bytes += part.size();
  CHECK(log_bytes == id.end_lsn - id.begin_lsn, "the object has log_bytes={}", log_bytes);
}

void check_input(std::string_view input) {
  if (const std::optional<ObjectId> id = parse_object_key(input)) {
    CHECK(format_object_key(*id) == input, "key {} is not canonical", input);
  }
  if (const Result<StoreMarker> marker = decode_store_marker(input)) {
    CHECK(marker->store_id != 0, "a marker has store_id=0");
  }
  if (input.size() < 2) return;
  const ObjectId id{1, "s", SystemId{2}, Term{3}, Lsn{0}, Lsn{static_cast<uint8_t>(input[0])}};
  check_object(id, Bytes(std::string(input)));
  check_object(id, create_object(id, static_cast<uint8_t>(input[1]), input.substr(2)));
}

}  // namespace
}  // namespace walwitness

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  walwitness::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
