#pragma once

#include "walwitness/configuration.h"

namespace walwitness {

/// Bounds the encoded configuration of a new term.
inline constexpr size_t kMaxPrunedConfigurationBytes = 128 * kKiB;

/// A node that has missed every term of a pruned history cannot show that its log belongs to it,
/// and must resync.
struct HistoryLimits {
  /// At least 2, so that consecutive configurations have a term in common.
  size_t min_timeline_count = 100;
  /// Up to this many are kept for any slot that is not broken. The most advanced active slot keeps
  /// as many as fit, because its replica may be the last. Without an active slot, every other one
  /// does.
  size_t max_timeline_count = 1000;
};

/// Returns the history of a new configuration without the timelines that none of its `slots` needs.
History plan_history(const Configuration& next, const std::vector<Slot>& slots,
                     const HistoryLimits& limits);

}  // namespace walwitness
