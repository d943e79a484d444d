#pragma once

#include "client/log_receiver.h"
#include "client/membership.h"
#include "client/resync.h"

namespace walwitness {

/// A database node's work as a replica: follows the log, resyncs when it cannot, and decides from
/// when its state may be read.
class ReplicaRole {
 public:
  struct Handlers {
    /// `reconcile` must be called.
    std::function<void()> on_changed;
    /// is_readable may have changed.
    std::function<void()> on_read_floor;
    std::function<void(const std::vector<Slot>& slots)> on_slots;
    /// Nothing else may append to the log from now on.
    std::function<void(const Error& cause)> on_resync;
    /// A snapshot has replaced the log.
    std::function<void()> on_installed;
  };

  ReplicaRole(NodeContext context, Handlers handlers);

  bool is_receiving() const { return receiver_.has_value(); }
  bool is_requesting_permission() const { return permission_client_.has_value(); }
  /// Returns why only a snapshot can bring the node up to date, or an empty string.
  std::string get_resync_reason() const;
  /// See Resync::describe_progress.
  std::string describe_resync() const { return resync_ ? resync_->describe_progress() : ""; }
  /// See Resync::has_lacked_space.
  bool has_resync_lacked_space() const { return resync_ && resync_->has_lacked_space(); }

  /// Returns true once the applied state has reached a read floor.
  bool is_readable() const { return is_readable_; }
  void set_readable(bool is_readable) { is_readable_ = is_readable; }
  void check_read_floor();

  /// Starts or stops the receiver and the resync, as the membership and the state require. Neither
  /// starts while `is_log_busy` is true.
  void reconcile(bool is_log_busy);
  void stop_receiver() { receiver_.reset(); }
  void stop_resync() { resync_.reset(); }
  /// Follows a new revision of the same term.
  void apply_revision();
  /// A Synchronization is about to append to the log.
  void begin_copy();
  /// Forgets what held only for the previous term.
  void begin_term();
  /// Must be called when the log's durable position or the applied position has advanced.
  void handle_progress();

  /// Asks the witness to give up this replica's slot, which it refuses without a substitute.
  void request_resync_permission(Term term, Callback<void> on_done);
  /// Records that the log is up to date, so that no resync is needed.
  void clear_resync_reason();

 private:
  void start_receiver();
  void handle_receiver_stop(const Error& error);
  void install_snapshot(DownloadedSnapshot snapshot);

  const NodeContext context_;
  const Handlers handlers_;
  std::optional<LogReceiver> receiver_;
  /// While started, no receiver or resync starts.
  std::unique_ptr<Timer> retry_timer_;
  /// No earlier incarnation has served a read beyond this position. Valid for one term.
  std::optional<Lsn> read_floor_lsn_;
  bool is_readable_ = false;
  /// Why the witness cannot continue this replica's log, or an empty string.
  std::string witness_refusal_;
  /// Set while the witness decides on a RequestResync. No receiver starts until then.
  std::optional<RpcClient> permission_client_;
  std::optional<Resync> resync_;
  Lifetime lifetime_;
};

}  // namespace walwitness
