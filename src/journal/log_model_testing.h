#pragma once

#include <deque>

#include "journal/journal_testing.h"

namespace walwitness::journal {

/// The states that one log may have after a crash, according to the LogStore contract.
class LogModel {
 public:
  struct State {
    /// Counts the mutations.
    uint64_t number = 0;
    /// Number of the last truncate or reset.
    uint64_t cut_number = 0;
    /// The state follows an append, which a crash may cut anywhere from here.
    std::optional<Lsn> append_lsn;
    Lsn write_lsn;
    LogMarks marks;
    std::string metadata;
    /// The salt of the bytes from each LSN.
    std::map<Lsn, uint64_t> salts;

    std::string get_bytes(Lsn begin_lsn, Lsn end_lsn) const {
      std::string bytes;
      for (Lsn lsn = begin_lsn; lsn < end_lsn; lsn = begin_lsn + bytes.size()) {
        const auto next = salts.upper_bound(lsn);
        if (next == salts.begin()) return "bytes that were never written";
        const Lsn part_end_lsn = next == salts.end() ? end_lsn : std::min(end_lsn, next->first);
        bytes += generate_bytes(std::prev(next)->second, lsn, part_end_lsn - lsn);
      }
      return bytes;
    }
  };

  const State& get_state() const { return states_.back(); }

  void append(uint64_t salt, uint64_t size, AppendMarks marks) {
    State& state = add_state();
    state.append_lsn = state.write_lsn;
    state.salts[state.write_lsn] = salt;
    state.write_lsn += size;
    state.marks.record_end_lsn = std::max(state.marks.record_end_lsn, marks.record_end_lsn);
    state.marks.commit_lsn =
        std::min(std::max(state.marks.commit_lsn, marks.commit_lsn), state.marks.record_end_lsn);
  }
  void truncate(Lsn end_lsn) {
    State& state = add_state();
    state.cut_number = state.number;
    state.salts.erase(state.salts.lower_bound(end_lsn), state.salts.end());
    state.write_lsn = state.marks.record_end_lsn = end_lsn;
    state.marks.commit_lsn = std::min(state.marks.commit_lsn, end_lsn);
  }
  void reset(Lsn start_lsn) {
    State& state = add_state();
    state.cut_number = state.number;
    state.salts.clear();
    state.write_lsn = start_lsn;
    state.marks = {start_lsn, start_lsn, Lsn{}};
  }
  /// `start_lsn` is the value that the store chose.
  void release(Lsn start_lsn) {
    max_start_lsn_ = std::max(max_start_lsn_, start_lsn);
    State& state = add_state();
    state.marks.start_lsn = start_lsn;
    const auto next = state.salts.upper_bound(start_lsn);
    if (next != state.salts.begin()) state.salts.erase(state.salts.begin(), std::prev(next));
  }
  void put_metadata(const std::string& metadata) { add_state().metadata = metadata; }

  /// The store reported the mutations up to `number` as durable.
  void confirm_mutations(uint64_t number) {
    while (states_.front().number < number) states_.pop_front();
    if (states_.front().number == number) states_.front().append_lsn.reset();
  }
  /// The store raised its flush_lsn.
  void confirm_bytes(Lsn flush_lsn) {
    confirm_mutations(get_state().cut_number);
    while (states_.size() > 1 && states_[1].write_lsn < flush_lsn) states_.pop_front();
    confirmed_ = {get_state().cut_number, flush_lsn};
  }

  /// Continues from the state that recovery found. Returns false if the contract forbids it.
  bool recover(const LogPositions& found, const std::string& metadata, const std::string& bytes) {
    for (size_t index = 0; index < states_.size(); ++index) {
      State state = states_[index];
      if (index > 0 && state.append_lsn && found.flush_lsn >= *state.append_lsn &&
          found.flush_lsn < state.write_lsn) {
        state.write_lsn = found.flush_lsn;
        state.marks = states_[index - 1].marks;
      }
      if (!matches(state, found, metadata, bytes)) continue;
      state.append_lsn.reset();
      state.marks.start_lsn = max_start_lsn_ = found.start_lsn;
      state.salts.erase(state.salts.lower_bound(state.write_lsn), state.salts.end());
      confirmed_ = {state.cut_number, state.write_lsn};
      states_ = {state};
      return true;
    }
    return false;
  }

 private:
  State& add_state() {
    State& state = states_.emplace_back(states_.back());
    ++state.number;
    state.append_lsn.reset();
    return state;
  }

  bool matches(const State& state, const LogPositions& found, const std::string& metadata,
               const std::string& bytes) const {
    // A release can overtake appends that wait for space.
    return found.flush_lsn == state.write_lsn && found.write_lsn == state.write_lsn &&
           std::pair(state.cut_number, state.write_lsn) >= confirmed_ &&
           found.record_end_lsn == state.marks.record_end_lsn &&
           found.commit_lsn == state.marks.commit_lsn && found.start_lsn >= state.marks.start_lsn &&
           found.start_lsn <= std::max(state.marks.start_lsn, max_start_lsn_) &&
           metadata == state.metadata && bytes == state.get_bytes(found.start_lsn, found.flush_lsn);
  }

  std::deque<State> states_{State()};
  std::pair<uint64_t, Lsn> confirmed_;
  Lsn max_start_lsn_;
};

}  // namespace walwitness::journal
