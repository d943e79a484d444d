#pragma once

#include <optional>
#include <vector>

#include "witness/stream/stream_context.h"

namespace walwitness {

/// Carries out one Synchronize request, and answers its repetitions. The stream must have promised
/// request.term and installed request.base, both durably.
class Synchronizer {
 public:
  /// If `is_log_current`, the stored log holds all that the witness has acknowledged, so it is
  /// restarted at request.start_lsn only as far as that is committed.
  Synchronizer(StreamContext context, Synchronize request, bool is_log_current);

  Term get_term() const { return request_.term; }
  bool is_joining() const { return request_.is_joining; }
  bool is_running() const { return is_running_; }

  /// Answers a request of the same term when the copy ends or after Synchronize::kReplyInterval.
  /// Requires is_running.
  void add_waiter(const Synchronize& request, Callback<SynchronizeResponse> reply);
  /// Stops the copy and answers every waiter with `error`.
  void cancel(const Error& error);

 private:
  struct Waiter {
    Lsn end_lsn;
    Callback<SynchronizeResponse> reply;
  };

  bool is_fencing() const { return request_.term > request_.base.term; }
  bool copies_first_log_of_term() const;
  /// Returns the position at which a new head run would start, so that no offloaded log is copied.
  Lsn adopt_offloaded_log();
  void prepare_log(bool is_log_current);
  void copy_next_gap();
  void save_result();
  void finish(const Status& status);
  void answer_waiters(bool is_complete);

  StreamContext context_;
  Synchronize request_;
  bool is_running_ = true;
  std::vector<Waiter> waiters_;
  std::unique_ptr<Timer> reply_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
