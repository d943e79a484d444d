#include "postgres_control/wal_sample.h"

#include <fmt/format.h>

#include <span>

#include "postgres_control/statements.h"

namespace walwitness::postgres {
namespace {

constexpr uint64_t kMaxSampleBytes = 8 * kKiB;

}  // namespace

WalSample locate_wal_sample(const Configuration& configuration, const ClusterMetadata& node,
                            Lsn end_lsn) {
  const Lsn segment_lsn = get_segment_start(Lsn{end_lsn.value - 1}, node.segment_bytes);
  const uint64_t size = std::min(end_lsn - segment_lsn, kMaxSampleBytes);
  const Lsn begin_lsn{end_lsn.value - size};
  // A timeline's first file begins with a copy of its parent's log.
  const TimelineId timeline =
      get_timeline_at(node, segment_lsn + (node.segment_bytes - 1)).timeline;
  return {
      {configuration.stream, configuration.system_id, configuration.history, begin_lsn, end_lsn},
      "pg_wal/" + get_segment_file_name(timeline, segment_lsn, node.segment_bytes),
      begin_lsn - segment_lsn,
      size};
}

std::string make_comparison_query(const WalSample& sample, std::string_view expected_bytes) {
  const std::span bytes(reinterpret_cast<const uint8_t*>(expected_bytes.data()),
                        expected_bytes.size());
  return fmt::format("SELECT pg_read_binary_file({}, {}, {}, true) = decode('{:02x}', 'hex')",
                     quote_literal(sample.path), sample.offset, sample.size, fmt::join(bytes, ""));
}

}  // namespace walwitness::postgres
