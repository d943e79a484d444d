#include "base/check.h"
#include "postgres/cluster_metadata.h"

using namespace walwitness;
using namespace walwitness::postgres;

namespace {

void check_metadata(const ClusterMetadata& metadata) {
  CHECK(decode_metadata(encode_metadata(metadata)).value() == metadata, "the encoding is lossy");
  CHECK(find_timeline_divergence(metadata, metadata) == kMaxLsn, "a history diverges from itself");
  for (const TimelineEnd& ancestor : get_ancestors(metadata)) {
    CHECK(get_timeline_at(metadata, ancestor.end_lsn).timeline > ancestor.timeline,
          "timeline {} continues past its end", ancestor.timeline);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  if (const auto lsn = parse_lsn(input)) {
    CHECK(parse_lsn(format_lsn(*lsn)).value() == *lsn, "lsn={} does not survive formatting", *lsn);
  }
  static_cast<void>(parse_size_setting("size", input));
  if (const auto metadata = decode_metadata(input)) check_metadata(*metadata);
  const ClusterMetadata metadata{
      .segment_bytes = kMiB, .page_bytes = 8192, .timeline = 99, .history_files = {{99, input}}};
  if (validate_metadata(metadata)) check_metadata(metadata);
  return 0;
}
