#include "tools/checker/checker.h"

#include <algorithm>
#include <bit>

namespace walwitness::checker {
namespace {

using enum ViolationKind;

/// The highest sequence that any reply had shown by a given time.
class SequenceFloor {
 public:
  void add_reply(TimePoint reply_time, uint64_t sequence) {
    replies_.emplace_back(reply_time, sequence);
  }
  /// Must be called after the last add_reply.
  void build_index() {
    std::ranges::sort(replies_);
    uint64_t maximum = 0;
    for (auto& [time, sequence] : replies_) sequence = maximum = std::max(maximum, sequence);
  }
  /// Considers only replies strictly before `time`.
  uint64_t get_floor(TimePoint time) const {
    const auto next = std::ranges::lower_bound(replies_, std::pair(time, uint64_t{0}));
    return next == replies_.begin() ? 0 : std::prev(next)->second;
  }

 private:
  std::vector<std::pair<TimePoint, uint64_t>> replies_;
};

bool contains_write(const FinalState& state, WriteId write_id) {
  const uint64_t word_index = write_id / kWritesPerWord;
  return word_index < state.applied_words.size() &&
         ((state.applied_words[word_index] >> (write_id % kWritesPerWord)) & 1) != 0;
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const StreamHistory& history)
      : history_(history),
        positions_(history.writes.size() + 1),
        occupants_(history.writes.size() + 1) {}

  CheckResult run_checks() {
    if (history_.final_states.empty()) {
      report(kIncompleteHistory, "the final state of the primary was not read");
    }
    for_each_write([&](WriteId id, const WriteOperation& write) { check_outcome(id, write); });
    for (const FinalState& state : history_.final_states) {
      check_position(state.node_index, state.sequence, state.last_write_id);
    }
    for (const ReadOperation& read : history_.reads) {
      check_position(read.node_index, read.sequence, read.last_write_id);
    }
    build_key_index();
    for (const FinalState& state : history_.final_states) check_final_state(state);
    for (const ReadOperation& read : history_.reads) {
      check_key(read.node_index, read.sequence, {read.key_index, read.key_write_id});
      check_visibility(read, read.last_write_id);
      if (read.key_write_id != read.last_write_id) check_visibility(read, read.key_write_id);
    }
    check_real_time_order();
    return std::move(result_);
  }

 private:
  template <typename... Args>
  void report(ViolationKind kind, fmt::format_string<Args...> format, Args&&... args) {
    if (++result_.violation_counts[kind] > CheckResult::kMaxExamplesPerKind) return;
    const std::string detail = fmt::format(format, std::forward<Args>(args)...);
    result_.examples.push_back({kind, fmt::format("stream {}: {}", history_.stream, detail)});
  }

  template <typename Visitor>
  void for_each_write(Visitor visit) const {
    for (WriteId id = 1; id <= history_.writes.size(); ++id) visit(id, get_write(id));
  }

  bool is_valid_id(WriteId id) const { return id != kNoWrite && id <= history_.writes.size(); }
  const WriteOperation& get_write(WriteId id) const { return history_.writes[id - 1]; }

  std::string_view get_node_name(uint64_t node_index) const {
    if (node_index >= history_.node_names.size()) return "(unnamed)";
    return history_.node_names[node_index];
  }

  bool is_surviving(WriteId id) const {
    return history_.final_states.empty() || contains_write(history_.final_states.front(), id);
  }

  /// Records that write `id` has position `sequence`. Returns false if that is a contradiction.
  bool assign_position(WriteId id, uint64_t sequence) {
    if (sequence == 0 || sequence >= occupants_.size()) return false;
    if (!history_.final_states.empty() && sequence > history_.final_states.front().sequence) {
      return false;
    }
    if (positions_[id] != 0 || occupants_[sequence] != kNoWrite) return positions_[id] == sequence;
    positions_[id] = sequence;
    occupants_[sequence] = id;
    return true;
  }

  void check_outcome(WriteId id, const WriteOperation& write) {
    if (write.outcome == WriteOutcome::kRefused && !history_.final_states.empty() &&
        is_surviving(id)) {
      report(kRefusedWriteApplied, "write_id={} was refused by {}, but is in the final state", id,
             get_node_name(write.node_index));
    }
    if (write.outcome != WriteOutcome::kAcknowledged) return;
    if (!is_surviving(id)) {
      report(kLostWrite, "write_id={} was acknowledged by {} at sequence={}, but is missing", id,
             get_node_name(write.node_index), write.sequence);
    } else if (!assign_position(id, write.sequence)) {
      report(kLostWrite, "write_id={} was acknowledged by {} at sequence={}, which it does not own",
             id, get_node_name(write.node_index), write.sequence);
    }
    check_term(id, write);
    if (is_within_outage(write.send_time, write.reply_time)) {
      report(kCommitWithoutWitness, "write_id={} was acknowledged by {} while the witness was down",
             id, get_node_name(write.node_index));
    }
  }

  void check_term(WriteId id, const WriteOperation& write) {
    const std::vector<Promotion>& promotions = history_.promotions;
    const auto next = std::ranges::partition_point(promotions, [&](const Promotion& promotion) {
      return promotion.completion_time < write.send_time;
    });
    if (next == promotions.begin()) return;
    const Promotion& current = *std::prev(next);
    if (current.node_index == write.node_index) return;
    // A surviving write is legal if its node can have been the primary of a later term.
    for (auto later = next; later != promotions.end() && is_surviving(id); ++later) {
      const bool follows_missing_term = later->term.value != std::prev(later)->term.value + 1;
      if (later->node_index == write.node_index || follows_missing_term) return;
    }
    report(kStaleTermWrite, "{} acknowledged write_id={}, sent after {} became primary of term={}",
           get_node_name(write.node_index), id, get_node_name(current.node_index), current.term);
  }

  bool is_within_outage(TimePoint begin_time, TimePoint end_time) const {
    return std::ranges::any_of(history_.outages, [&](const WitnessOutage& outage) {
      return outage.begin_time < begin_time && end_time < outage.end_time;
    });
  }

  /// Returns true if write `id`, which a node showed, belongs to the surviving history.
  bool check_shown_write(uint64_t node_index, WriteId id) {
    if (!is_valid_id(id)) {
      report(kCorruptValue, "{} showed a value that no client sent", get_node_name(node_index));
    } else if (get_write(id).outcome == WriteOutcome::kRefused) {
      report(kRefusedWriteApplied, "{} showed write_id={}, which was refused",
             get_node_name(node_index), id);
    } else if (!is_surviving(id)) {
      report(kDivergedRead, "{} showed write_id={}, which is not in the surviving history",
             get_node_name(node_index), id);
    } else {
      return true;
    }
    return false;
  }

  void check_position(uint64_t node_index, uint64_t sequence, WriteId last_write_id) {
    if ((sequence == 0) != (last_write_id == kNoWrite)) {
      return report(kNonAtomicWrite, "{} showed sequence={} with last write_id={}",
                    get_node_name(node_index), sequence, last_write_id);
    }
    if (sequence == 0 || !check_shown_write(node_index, last_write_id)) return;
    if (!assign_position(last_write_id, sequence)) {
      report(kDivergedRead, "{} showed write_id={} at sequence={}, which that write does not own",
             get_node_name(node_index), last_write_id, sequence);
    }
  }

  void build_key_index() {
    for (uint64_t sequence = 1; sequence < occupants_.size(); ++sequence) {
      if (occupants_[sequence] == kNoWrite) {
        unassigned_positions_.push_back(sequence);
      } else {
        key_versions_.emplace_back(get_write(occupants_[sequence]).key_index, sequence);
      }
    }
    std::ranges::sort(key_versions_);
  }

  /// Returns true if a write of unknown position can lie in (`after_sequence`, `sequence`].
  bool has_unassigned_position(uint64_t after_sequence, uint64_t sequence) const {
    const auto next = std::ranges::upper_bound(unassigned_positions_, after_sequence);
    return next != unassigned_positions_.end() && *next <= sequence;
  }

  /// At `sequence`, a key must hold the last write to it at or before that position.
  void check_key(uint64_t node_index, uint64_t sequence, KeyState key) {
    if (key.write_id != kNoWrite && !check_shown_write(node_index, key.write_id)) return;
    const auto next = std::ranges::upper_bound(key_versions_, std::pair(key.key_index, sequence));
    const bool has_version =
        next != key_versions_.begin() && std::prev(next)->first == key.key_index;
    const uint64_t version = has_version ? std::prev(next)->second : 0;
    if (key.write_id == occupants_[version]) return;
    if (key.write_id != kNoWrite && get_write(key.write_id).key_index == key.key_index &&
        positions_[key.write_id] == 0 && has_unassigned_position(version, sequence)) {
      return;
    }
    report(kNonAtomicWrite, "{} showed write_id={} in key_index={} at sequence={}, expected {}",
           get_node_name(node_index), key.write_id, key.key_index, sequence, occupants_[version]);
  }

  void check_visibility(const ReadOperation& read, WriteId id) {
    if (!is_valid_id(id)) return;
    const TimePoint send_time = get_write(id).send_time;
    if (send_time > read.reply_time) {
      report(kCorruptValue, "{} showed write_id={} before it was sent",
             get_node_name(read.node_index), id);
    } else if (is_within_outage(send_time, read.reply_time)) {
      report(kCommitWithoutWitness, "{} showed write_id={} while the witness was down",
             get_node_name(read.node_index), id);
    }
  }

  void check_final_state(const FinalState& state) {
    const std::string_view node = get_node_name(state.node_index);
    uint64_t bit_count = 0;
    for (const uint64_t word : state.applied_words) bit_count += std::popcount(word);
    uint64_t applied_count = 0;
    for_each_write([&](WriteId id, const WriteOperation&) {
      const bool is_applied = contains_write(state, id);
      const bool is_expected =
          positions_[id] != 0 ? positions_[id] <= state.sequence : is_applied && is_surviving(id);
      applied_count += is_applied ? 1 : 0;
      if (is_applied == is_expected) return;
      report(kDivergedRead, "the final state of {} at sequence={} {} write_id={}", node,
             state.sequence, is_applied ? "contains" : "lacks", id);
    });
    if (bit_count != state.sequence || applied_count != state.sequence) {
      report(kNonAtomicWrite, "the final state of {} has sequence={}, {} bits and {} sent writes",
             node, state.sequence, bit_count, applied_count);
    }
    for (const KeyState& key : state.keys) check_key(state.node_index, state.sequence, key);
  }

  void check_real_time_order() {
    SequenceFloor stream_floor;
    std::map<uint64_t, SequenceFloor> node_floors;
    const auto add_reply = [&](const auto& operation) {
      stream_floor.add_reply(operation.reply_time, operation.sequence);
      node_floors[operation.node_index].add_reply(operation.reply_time, operation.sequence);
    };
    for (const WriteOperation& write : history_.writes) {
      if (write.outcome == WriteOutcome::kAcknowledged) add_reply(write);
    }
    std::ranges::for_each(history_.reads, add_reply);
    stream_floor.build_index();
    for (auto& [node_index, floor] : node_floors) floor.build_index();

    for_each_write([&](WriteId id, const WriteOperation& write) {
      const uint64_t floor = stream_floor.get_floor(write.send_time);
      if (positions_[id] == 0 || positions_[id] > floor) return;
      report(kReorderedWrite,
             "write_id={} has sequence={}, but was sent after sequence={} was seen", id,
             positions_[id], floor);
    });
    const auto check_forward = [&](uint64_t node_index, uint64_t sequence, TimePoint send_time) {
      const uint64_t floor = node_floors[node_index].get_floor(send_time);
      if (sequence >= floor) return;
      report(kBackwardRead, "{} showed sequence={} after sequence={}", get_node_name(node_index),
             sequence, floor);
    };
    for (const ReadOperation& read : history_.reads) {
      check_forward(read.node_index, read.sequence, read.send_time);
      const uint64_t floor = stream_floor.get_floor(read.send_time);
      if (read.mode != ReadMode::kPrimary || read.sequence >= floor) continue;
      report(kStaleRead, "primary {} showed sequence={} after sequence={} was seen",
             get_node_name(read.node_index), read.sequence, floor);
    }
    for (const FinalState& state : history_.final_states) {
      check_forward(state.node_index, state.sequence, TimePoint::max());
    }
  }

  const StreamHistory& history_;
  /// Indexed by write_id: the sequence that a reply showed for the write, or 0.
  std::vector<uint64_t> positions_;
  /// Indexed by sequence: the inverse of positions_.
  std::vector<WriteId> occupants_;
  std::vector<uint64_t> unassigned_positions_;
  /// Sorted (key_index, sequence) of the writes with a known position.
  std::vector<std::pair<uint64_t, uint64_t>> key_versions_;
  CheckResult result_;
};

}  // namespace

std::string_view get_violation_name(ViolationKind kind) {
  switch (kind) {
    case kIncompleteHistory:
      return "incomplete_history";
    case kLostWrite:
      return "lost_write";
    case kStaleTermWrite:
      return "stale_term_write";
    case kRefusedWriteApplied:
      return "refused_write_applied";
    case kReorderedWrite:
      return "reordered_write";
    case kStaleRead:
      return "stale_read";
    case kBackwardRead:
      return "backward_read";
    case kDivergedRead:
      return "diverged_read";
    case kNonAtomicWrite:
      return "non_atomic_write";
    case kCorruptValue:
      return "corrupt_value";
    case kCommitWithoutWitness:
      return "commit_without_witness";
  }
  return "unknown";
}

CheckResult check_history(const StreamHistory& history) {
  return HistoryChecker(history).run_checks();
}

}  // namespace walwitness::checker
