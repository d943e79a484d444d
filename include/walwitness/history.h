#pragma once

#include <vector>

#include "walwitness/fields.h"
#include "walwitness/types.h"

namespace walwitness {

/// The log from start_lsn up to the next timeline's start_lsn was written in `term`.
struct Timeline {
  Term term;
  Lsn start_lsn;
  WALWITNESS_FIELDS(term, start_lsn)
  bool operator==(const Timeline&) const = default;
};

/// Timelines with rising terms and start positions. The last one has no end.
using History = std::vector<Timeline>;

/// The end of a log, with the term that wrote its last byte.
struct LogPosition {
  Term term;
  Lsn lsn;
  WALWITNESS_FIELDS(term, lsn)
};

bool is_valid_history(const History& history);

/// Returns the first LSN that the histories assign to different terms, or kMaxLsn if there is none.
/// An empty history agrees with no other history.
Lsn find_divergence(const History& left, const History& right);

/// Returns `history` cut at timeline.start_lsn and continued by `timeline`.
History extend_history(History history, Timeline timeline);

/// Returns the position of a log that follows `history` and ends at `end_lsn`.
LogPosition get_log_position(const History& history, Lsn end_lsn);

/// Returns true if a log that ends at `position` is a prefix of a log that follows `history`.
bool contains_position(const History& history, LogPosition position);

}  // namespace walwitness
