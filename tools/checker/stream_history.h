#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "walwitness/types.h"

/// What the clients of one stream sent and received. See docs/benchmarking.md.
///
/// Every write is one transaction that
///   - increments `sequence` and returns it, which is the write's position in the history,
///   - adds its own bit to the applied set,
///   - sets `last` to its write_id, and
///   - sets one data key to a value that starts with its write_id.
/// Every read returns `sequence`, `last` and one data key atomically. A write is never retried
/// under the same write_id. All times come from one clock.
namespace walwitness::checker {

/// One more than the write's index in StreamHistory::writes.
using WriteId = uint64_t;
inline constexpr WriteId kNoWrite = 0;
/// Stands for a value that no write of the stream could have stored.
inline constexpr WriteId kInvalidWrite = UINT64_MAX;

/// Write N adds 1 << (N % kWritesPerWord) to word N / kWritesPerWord of the applied set. A word is
/// a signed 64-bit integer, and a write that is applied twice must not overflow it.
inline constexpr uint64_t kWritesPerWord = 62;

enum class WriteOutcome : uint16_t {
  kUnknown,  ///< No reply, or TIMEOUT.
  kAcknowledged,
  kRefused,  ///< READONLY, LOADING or OVERLOADED.
};

struct WriteOperation {
  TimePoint send_time;
  /// Set unless the outcome is kUnknown.
  TimePoint reply_time;
  /// Set if the outcome is kAcknowledged. The first write of a stream has sequence 1.
  uint64_t sequence = 0;
  uint32_t key_index = 0;
  uint16_t node_index = 0;
  WriteOutcome outcome = WriteOutcome::kUnknown;
};

enum class ReadMode : uint16_t {
  kReplica,  ///< May be stale.
  kPrimary,  ///< Was served by a node that claimed to be the primary, and must be linearizable.
};

/// A read that succeeded. Failed reads are not recorded.
struct ReadOperation {
  TimePoint send_time;
  TimePoint reply_time;
  uint64_t sequence = 0;
  WriteId last_write_id = kNoWrite;
  /// The write whose value the data key held.
  WriteId key_write_id = kNoWrite;
  uint32_t key_index = 0;
  uint16_t node_index = 0;
  ReadMode mode = ReadMode::kReplica;
};

/// `term` was known to be active, with this primary, at `completion_time`.
struct Promotion {
  Term term;
  uint64_t node_index = 0;
  TimePoint completion_time;
  /// The checker ignores the members below, from which a fault log's outages are derived.
  uint64_t witness_index = 0;
  /// When the first claim of the reconfiguration was seen.
  TimePoint claim_time;
  /// The start of the last linearizable registry read that showed `term` as active, if any.
  TimePoint confirmation_time;
};

/// Throughout this interval, the witness of the active configuration could not acknowledge.
struct WitnessOutage {
  TimePoint begin_time;
  TimePoint end_time;
};

struct KeyState {
  uint64_t key_index = 0;
  WriteId write_id = kNoWrite;
};

/// A consistent image of one node, read after every recorded operation.
struct FinalState {
  uint64_t node_index = 0;
  uint64_t sequence = 0;
  WriteId last_write_id = kNoWrite;
  /// Missing trailing words are 0.
  std::vector<uint64_t> applied_words;
  /// Any subset of the data keys.
  std::vector<KeyState> keys;
};

struct StreamHistory {
  std::string stream;
  /// Indexed by node_index.
  std::vector<std::string> node_names;
  std::vector<WriteOperation> writes;
  std::vector<ReadOperation> reads;
  /// With rising terms and times. Terms may be missing.
  std::vector<Promotion> promotions;
  std::vector<WitnessOutage> outages;
  /// The first is the primary's, and defines the surviving history. The others may lag behind it.
  std::vector<FinalState> final_states;
  /// The Unix epoch on the clock of this history.
  TimePoint unix_epoch;
};

}  // namespace walwitness::checker
