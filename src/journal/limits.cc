#include "journal/limits.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace walwitness::journal {
namespace {

/// Each spare segment holds a file descriptor.
constexpr uint64_t kMaxSpareSegmentCount = 128;

/// Large segments make the manifest small; small ones make the restart scan and the reserves small.
uint64_t derive_segment_bytes(const JournalOptions& options) {
  const uint64_t preferred_bytes =
      std::min({options.capacity_bytes / 64, options.spare_bytes / 4, 128 * kMiB});
  const uint64_t min_bytes = std::clamp(options.capacity_bytes >> 16, 64 * kKiB, 256 * kMiB);
  return std::bit_floor(std::max(preferred_bytes, min_bytes));
}

Status validate_options(const JournalOptions& options) {
  if (const uint64_t size = options.segment_bytes;
      size != 0 &&
      (size % kBlockBytes != 0 || size < kMinSegmentBytes || size > kMaxSegmentBytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment_bytes={} must be a multiple of {} between {} and {}", size,
                      kBlockBytes, kMinSegmentBytes, kMaxSegmentBytes);
  }
  if (options.max_batch_bytes < kBlockBytes || options.max_batch_bytes > kMaxBatchBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_batch_bytes={} must be between {} and {}",
                      options.max_batch_bytes, kBlockBytes, kMaxBatchBytes);
  }
  if (options.latency_objective <= Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument, "latency_objective must be positive");
  }
  if (!(options.min_catch_up_ratio >= 0 && options.min_catch_up_ratio <= kMaxCatchUpRatio)) {
    return make_error(ErrorCode::kInvalidArgument, "min_catch_up_ratio={} must be between 0 and {}",
                      options.min_catch_up_ratio, kMaxCatchUpRatio);
  }
  return {};
}

}  // namespace

uint64_t Limits::get_max_segment_count(uint64_t manifest_bytes) const {
  const uint64_t reserved_bytes =
      2 * std::max({manifest_bytes, min_manifest_bytes, capacity_bytes / 256});
  const uint64_t pool_bytes = capacity_bytes - std::min(capacity_bytes, reserved_bytes);
  return std::min<uint64_t>(pool_bytes / segment_bytes, kMaxSegmentCount);
}

Result<Limits> derive_limits(const JournalOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  Limits limits{.capacity_bytes = options.capacity_bytes};
  limits.segment_bytes =
      options.segment_bytes != 0 ? options.segment_bytes : derive_segment_bytes(options);
  limits.min_manifest_bytes = align_up(std::clamp(limits.segment_bytes / 8, 32 * kKiB, kMiB));
  const uint64_t segment_count = limits.get_max_segment_count(0);
  if (segment_count < kMinSegmentCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "capacity_bytes={} holds {} segments of {} bytes; at least {} are required",
                      options.capacity_bytes, segment_count, limits.segment_bytes,
                      kMinSegmentCount);
  }
  limits.max_batch_bytes = align_down(std::min(options.max_batch_bytes, limits.segment_bytes / 4));
  limits.min_share_bytes = limits.max_batch_bytes / 16;
  limits.index_part_bytes = align_up(limits.max_batch_bytes / 8);
  limits.spare_segment_count =
      std::clamp(std::min(options.spare_bytes / limits.segment_bytes, segment_count / 4),
                 kAppendThresholdCount + 1, kMaxSpareSegmentCount);
  limits.cache_bytes = std::min(2 * limits.segment_bytes, 256 * kMiB);
  return limits;
}

}  // namespace walwitness::journal
