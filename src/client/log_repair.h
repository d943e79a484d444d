#pragma once

#include <list>

#include "client/membership.h"
#include "replication/log_fetcher.h"

namespace walwitness {

/// Gets the committed bytes at which the replay has failed from the stream's other members, or from
/// the device once it reads them again. The replay continues with them, and the log stays as it is,
/// because the part behind the damage may be the only copy of commits.
class LogRepair {
 public:
  /// `on_exhausted` is invoked when is_exhausted becomes true.
  LogRepair(NodeContext context, Task on_exhausted);

  /// Starts or ends the repair. Must follow each change of the state's unreadable record.
  void reconcile();
  /// Returns true if every source has failed at the unreadable record. They are asked again at
  /// intervals.
  bool is_exhausted() const { return is_exhausted_; }
  /// Asks the sources again, and invokes `on_done` once the replay has passed the known damage or
  /// cannot, or after a timeout. Without damage, it does so before it returns.
  void wait_for_outcome(Task on_done);

 private:
  /// The copy from one source. The sources are asked concurrently, so a silent one delays no other.
  struct Fetch {
    std::unique_ptr<LogStore> memory;
    std::optional<CachedLogStore> store;
    std::optional<LogFetcher> fetcher;
  };

  void start_round();
  void start_fetch(const Member& source, const ReadLog& range);
  void reread_local_log(const ReadLog& range);
  void end_round();
  void resume_replay(LogQueue data, std::string source_name);
  void review_waiters();

  const NodeContext context_;
  const Task on_exhausted_;
  bool is_active_ = false;
  bool is_exhausted_ = false;
  bool is_rereading_ = false;
  /// Where the replay was last resumed.
  std::optional<Lsn> resumed_lsn_;
  /// Those that have not failed in this round.
  std::list<Fetch> fetches_;
  std::vector<Task> waiters_;
  TimePoint wait_deadline_;
  std::unique_ptr<Timer> round_timer_;
  std::unique_ptr<Timer> wait_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
