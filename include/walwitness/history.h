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
///
/// A pruned history begins with term 0 at LSN 0, and then its oldest term, also at LSN 0. That term
/// stands for the log that it inherited too.
using History = std::vector<Timeline>;

/// The end of a log, with the term that wrote its last byte.
struct LogPosition {
  Term term;
  Lsn lsn;
  WALWITNESS_FIELDS(term, lsn)
};

bool is_valid_history(const History& history);

/// Returns the oldest term of a pruned history, and 0 for any other.
Term get_pruned_term(const History& history);

/// Returns `history` without the timelines before the last `timeline_count`, which is at least 1.
History prune_history(History history, size_t timeline_count);

/// Returns false if a history is empty, or lacks the oldest term of a pruned one. It is then
/// unknown how much log they share.
bool are_comparable(const History& left, const History& right);

/// Returns the first LSN that the histories assign to different terms, kMaxLsn if there is none, or
/// 0 if they are not comparable.
Lsn find_divergence(const History& left, const History& right);

/// Returns `history` cut at timeline.start_lsn and continued by `timeline`.
History extend_history(History history, Timeline timeline);

/// Returns the position of a log that follows `history` and ends at `end_lsn`.
LogPosition get_log_position(const History& history, Lsn end_lsn);

/// Returns true if a log that ends at `position` is a prefix of a log that follows `history`.
bool contains_position(const History& history, LogPosition position);

}  // namespace walwitness
