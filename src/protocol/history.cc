#include "walwitness/history.h"

#include <algorithm>

namespace walwitness {

bool is_valid_history(const History& history) {
  return std::ranges::adjacent_find(history, [](const Timeline& earlier, const Timeline& later) {
           return earlier.term >= later.term || earlier.start_lsn >= later.start_lsn;
         }) == history.end();
}

Lsn find_divergence(const History& left, const History& right) {
  if (left.empty() || right.empty()) return Lsn{};
  const auto [left_timeline, right_timeline] = std::ranges::mismatch(left, right);
  return std::min(left_timeline == left.end() ? kMaxLsn : left_timeline->start_lsn,
                  right_timeline == right.end() ? kMaxLsn : right_timeline->start_lsn);
}

History extend_history(History history, Timeline timeline) {
  std::erase_if(history,
                [&](const Timeline& earlier) { return earlier.start_lsn >= timeline.start_lsn; });
  history.push_back(timeline);
  return history;
}

LogPosition get_log_position(const History& history, Lsn end_lsn) {
  const auto next = std::ranges::lower_bound(history, end_lsn, {}, &Timeline::start_lsn);
  return {next == history.begin() ? Term{} : std::prev(next)->term, end_lsn};
}

bool contains_position(const History& history, LogPosition position) {
  return get_log_position(history, position.lsn).term == position.term;
}

}  // namespace walwitness
