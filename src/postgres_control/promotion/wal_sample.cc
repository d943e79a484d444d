#include "postgres_control/promotion/wal_sample.h"

#include <fmt/format.h>

#include <span>

#include "base/codec.h"
#include "postgres/wal_format.h"
#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

constexpr uint64_t kMaxSampleBytes = 8 * kKiB;

}  // namespace

WalSample locate_wal_sample(const Configuration& configuration, const ClusterMetadata& node,
                            Lsn end_lsn, Lsn start_lsn) {
  const Lsn segment_lsn = get_segment_start(Lsn{end_lsn.value - 1}, node.segment_bytes);
  const uint64_t size = std::min(end_lsn - std::max(segment_lsn, start_lsn), kMaxSampleBytes);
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

Lsn find_sample_end(const ClusterMetadata& node, Lsn end_lsn, std::string_view segment) {
  const Lsn segment_lsn = get_segment_start(Lsn{end_lsn.value - 1}, node.segment_bytes);
  for (segment = segment.substr(0, end_lsn - segment_lsn); !segment.empty();) {
    const size_t start = (segment.size() - 1) / node.page_bytes * node.page_bytes;
    if (segment.size() - start >= sizeof(PageHeader) &&
        load_unaligned<PageHeader>(segment.data() + start).page_lsn == segment_lsn + start) {
      return segment_lsn + (segment.find_last_not_of('\0') + 1);
    }
    segment = segment.substr(0, start);
  }
  return end_lsn;
}

// Reads backward by page, because a segment can exceed the size limit of a bytea.
std::string make_sample_end_query(const ClusterMetadata& node, Lsn end_lsn) {
  const WalSample sample = locate_wal_sample({}, node, end_lsn);
  const uint64_t end_offset = sample.offset + sample.size;
  return fmt::format(R"(
SELECT '{0}'::pg_lsn - coalesce((SELECT {1} - start - length(content)
  FROM generate_series(({1} - 1) / {2} * {2}, 0, -{2}) AS start,
    pg_read_binary_file({3}, start, least({2}, {1} - start), true) page,
    rtrim(page, decode('00', 'hex')) content
  WHERE {4} + start = (SELECT sum(get_byte(page, index) * 256::numeric ^ (index - 8))
    FROM generate_series(8, least(15, length(page) - 1)) AS index) LIMIT 1), 0))",
                     format_lsn(end_lsn), end_offset, node.page_bytes, quote_literal(sample.path),
                     end_lsn.value - end_offset);
}

std::string make_sample_hash_query(const WalSample& sample) {
  return fmt::format("SELECT sha256(pg_read_binary_file({}, {}, {}, true))",
                     quote_literal(sample.path), sample.offset, sample.size);
}

std::string make_comparison_query(const WalSample& sample, std::string_view expected_bytes) {
  const std::span bytes(reinterpret_cast<const uint8_t*>(expected_bytes.data()),
                        expected_bytes.size());
  return fmt::format("SELECT pg_read_binary_file({}, {}, {}, true) = decode('{:02x}', 'hex')",
                     quote_literal(sample.path), sample.offset, sample.size, fmt::join(bytes, ""));
}

}  // namespace walwitness::postgres
