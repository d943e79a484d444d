#pragma once

#include "protocol/messages.h"

/// The requests with which a database node copies another one's state.
namespace walwitness {

struct OpenSnapshotResponse {
  uint64_t snapshot_id = 0;
  WALWITNESS_FIELDS(snapshot_id)
};

/// Creates a snapshot at or above min_lsn, and replaces any earlier one of the replica. Fails with
/// kUnavailable if the donor has no usable state, or does not reach min_lsn within kMaxWait.
struct OpenSnapshot {
  static constexpr MessageType kType = MessageType::kOpenSnapshot;
  static constexpr Duration kMaxWait = std::chrono::milliseconds(500);
  using Response = OpenSnapshotResponse;
  std::string stream;
  SystemId system_id;
  std::string replica;
  Lsn min_lsn;
  WALWITNESS_FIELDS(stream, system_id, replica, min_lsn)
};

struct ReadSnapshotResponse {
  /// The next bytes, in the checkpoint format. Can be empty, and is after the end block.
  std::string data;
  WALWITNESS_FIELDS(data)
};

/// Requests may be pipelined, and are answered in order. Fails with kNotFound if the snapshot was
/// replaced, or was not read for kIdleTimeout.
struct ReadSnapshot {
  static constexpr MessageType kType = MessageType::kReadSnapshot;
  static constexpr Duration kIdleTimeout = std::chrono::seconds(10);
  static constexpr uint64_t kMaxBytes = kMiB;
  using Response = ReadSnapshotResponse;
  std::string replica;
  uint64_t snapshot_id = 0;
  /// Counts from 0. A part cannot be read twice.
  uint64_t part_index = 0;
  WALWITNESS_FIELDS(replica, snapshot_id, part_index)
};

}  // namespace walwitness
