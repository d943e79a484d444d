#include "walwitness/history.h"

#include <algorithm>

namespace walwitness {

bool is_valid_history(const History& history) {
  const auto begin = history.begin() + (get_pruned_term(history) == Term{} ? 0 : 1);
  return std::adjacent_find(
             begin, history.end(), [](const Timeline& earlier, const Timeline& later) {
               return earlier.term >= later.term || earlier.start_lsn >= later.start_lsn;
             }) == history.end();
}

Term get_pruned_term(const History& history) {
  const bool is_pruned =
      history.size() > 1 && history[0] == Timeline{} && history[1].start_lsn == Lsn{};
  return is_pruned ? history[1].term : Term{};
}

History prune_history(History history, size_t timeline_count) {
  if (history.size() <= timeline_count) return history;
  history.erase(history.begin(), history.end() - static_cast<ptrdiff_t>(timeline_count));
  history.front().start_lsn = {};
  history.insert(history.begin(), Timeline{});
  return history;
}

bool are_comparable(const History& left, const History& right) {
  const Term term = std::max(get_pruned_term(left), get_pruned_term(right));
  const auto has_term = [&](const History& history) {
    return term == Term{} ? !history.empty()
                          : std::ranges::find(history, term, &Timeline::term) != history.end();
  };
  return has_term(left) && has_term(right);
}

Lsn find_divergence(const History& left, const History& right) {
  if (!are_comparable(left, right)) return Lsn{};
  auto left_begin = left.begin();
  auto right_begin = right.begin();
  if (const Term term = std::max(get_pruned_term(left), get_pruned_term(right)); term != Term{}) {
    // Two logs that have the same term also have the same log before it.
    left_begin = std::ranges::find(left, term, &Timeline::term) + 1;
    right_begin = std::ranges::find(right, term, &Timeline::term) + 1;
  }
  const auto [left_timeline, right_timeline] =
      std::mismatch(left_begin, left.end(), right_begin, right.end());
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
