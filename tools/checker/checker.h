#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "tools/checker/stream_history.h"

namespace walwitness::checker {

enum class ViolationKind : uint8_t {
  kIncompleteHistory,  ///< There is no final state, so lost writes cannot be ruled out.
  kLostWrite,          ///< An acknowledged write is not in the surviving history.
  kStaleTermWrite,     ///< A deposed primary acknowledged a write sent after the promotion.
  kRefusedWriteApplied,
  kReorderedWrite,  ///< A write was placed before an operation that ended before it was sent.
  kStaleRead,       ///< A primary read missed an operation that ended before it was sent.
  kBackwardRead,    ///< A node showed an earlier position than it had shown before.
  kDivergedRead,    ///< A node showed a state that is not a prefix of the surviving history.
  kNonAtomicWrite,  ///< The keys of one state belong to different positions.
  kCorruptValue,    ///< A node showed a value that no client had sent.
  kCommitWithoutWitness,
};

std::string_view get_violation_name(ViolationKind kind);

struct Violation {
  ViolationKind kind = ViolationKind::kIncompleteHistory;
  std::string message;
};

struct CheckResult {
  static constexpr uint64_t kMaxExamplesPerKind = 3;
  /// Empty if the history keeps every promise.
  std::map<ViolationKind, uint64_t> violation_counts;
  std::vector<Violation> examples;
};

/// Checks one stream in O(n log n) time. Accepts any input, and reports no violation for a history
/// that a correct system can produce.
CheckResult check_history(const StreamHistory& history);

}  // namespace walwitness::checker
