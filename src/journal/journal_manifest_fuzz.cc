#include "base/check.h"
#include "journal/catalog.h"

using namespace walwitness::journal;

namespace {

/// Returns false if applying `record` would only spend time on allocating segment states.
bool has_small_segment_ids(const ManifestRecord& record) {
  const auto is_small = [](SegmentId id) { return id < 1000 || id == kNoSegment; };
  return std::ranges::all_of(record.segments, is_small, &SegmentRecord::id) &&
         std::ranges::all_of(record.logs, [&](const LogRecord& log) {
           return std::ranges::all_of(log.extents, is_small, &Extent::segment_id);
         });
}

}  // namespace

/// Any record that decodes must leave a catalog whose extents are disjoint, and whose snapshot
/// decodes again.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::optional<ManifestRecord> record =
      decode_manifest_record({reinterpret_cast<const char*>(data), size});
  if (!record || !has_small_segment_ids(*record)) return 0;
  Catalog catalog;
  catalog.apply_record(std::move(*record));
  for (const auto& [log_id, log] : catalog.get_logs()) {
    walwitness::Lsn end_lsn = log.marks.start_lsn;
    for (const Extent& extent : log.extents) {
      CHECK(extent.begin_lsn >= end_lsn && extent.size > 0, "extent at lsn={} overlaps or is empty",
            extent.begin_lsn);
      end_lsn = extent.get_end_lsn();
    }
    CHECK(end_lsn <= log.flush_lsn, "end_lsn={} exceeds flush_lsn={}", end_lsn, log.flush_lsn);
  }
  const ManifestRecord snapshot = catalog.create_snapshot();
  std::string encoded;
  encode_manifest_record(snapshot, encoded);
  CHECK(encoded.size() <= estimate_encoded_bytes(snapshot), "size={} exceeds the estimate",
        encoded.size());
  CHECK(decode_manifest_record(encoded), "a snapshot of {} bytes does not decode", encoded.size());
  return 0;
}
