#pragma once

#include "journal/catalog.h"
#include "journal/raw_read.h"

namespace walwitness::journal {

/// Returns the extent that holds `lsn`, or the hole from there as an extent without a segment.
/// Fails with kLogNotRetained.
Result<Extent> locate_lsn(const Catalog& catalog, LogId log_id, Lsn lsn);

/// Returns everything but RawRead::parts for a read of `range`, which starts within `extent`.
/// `index` is null for a hole.
RawRead plan_read(const LogRange& range, const Extent& extent, const SegmentIndex* index,
                  uint64_t max_span_bytes);

}  // namespace walwitness::journal
