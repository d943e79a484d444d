#pragma once

#include "protocol/rpc_client.h"
#include "witness/stream/stream_context.h"

namespace walwitness {

/// Keeps a mirror's slot table a copy of the owner's, by polling. Idle on the owner.
class SlotFollower {
 public:
  /// `on_copied` is called when the table has been replaced.
  SlotFollower(StreamContext context, Task on_copied)
      : context_(context), on_copied_(std::move(on_copied)) {}

  /// Polls if commit_lsn has advanced by `step_bytes`, so that a busy stream frees its log.
  void handle_progress(uint64_t step_bytes);
  void handle_tick(TimePoint now);
  /// Polls at once, and ignores any answer to an earlier request.
  void apply_revision();
  /// Polls, unless a request is pending.
  void request_table();

  /// Returns true if the replica was connected to the owner at its last answer, and that is recent.
  bool is_connected(const Slot& slot) const;
  /// Returns a position below which the owner pins no slot that the copy lacks.
  Lsn get_owner_commit_lsn() const { return owner_commit_lsn_; }
  /// See StreamStatus::slot_revision.
  uint64_t get_durable_revision() const { return durable_revision_; }

 private:
  bool is_following() const { return context_.is_mirror() && !context_.is_frozen(); }
  void copy_table(GetSlotTableResponse table);

  StreamContext context_;
  Task on_copied_;
  std::optional<RpcClient> client_;
  TimePoint request_time_;
  TimePoint answer_time_;
  /// commit_lsn at request_time_.
  Lsn request_lsn_;
  /// The last answer changed nothing, and the copy lets this witness acknowledge commits.
  bool is_settled_ = false;
  std::vector<std::string> connected_replicas_;
  Lsn owner_commit_lsn_;
  uint64_t durable_revision_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
