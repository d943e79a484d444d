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
  /// Passes `on_done` the end of the last record that the replay could reach with this repair, if
  /// the whole log were committed. Applies nothing. Asks other members until `fetch_deadline`.
  void find_repairable_end(TimePoint fetch_deadline, std::function<void(Lsn end_lsn)> on_done);

 private:
  /// The copy from one source. The sources are asked concurrently, so a silent one delays no other.
  struct Fetch {
    std::unique_ptr<LogStore> memory;
    std::optional<CachedLogStore> store;
    std::optional<LogFetcher> fetcher;
  };

  /// Receives the bytes from one source, or none once every source has failed.
  using FetchHandler = std::function<void(LogQueue data, const std::string& source_name)>;
  /// One call of find_repairable_end.
  struct Scan {
    std::unique_ptr<RecordScanner> scanner;
    /// The scanner has consumed the log up to here, and has returned `record_end_lsn`.
    Lsn next_lsn;
    Lsn record_end_lsn;
    std::function<void(Lsn end_lsn)> on_done;
    TimePoint fetch_deadline;
    std::unique_ptr<Timer> fetch_timer;
    std::list<Fetch> fetches;
  };
  using ScanIterator = std::list<Scan>::iterator;

  void start_round();
  ReadLog make_request(Lsn begin_lsn, Lsn limit_lsn) const;
  void start_fetches(std::list<Fetch>& fetches, const ReadLog& range, const FetchHandler& on_data);
  void start_fetch(std::list<Fetch>& fetches, const Member& source, const ReadLog& range,
                   const FetchHandler& on_data);
  void reread_local_log(const ReadLog& range);
  void end_round();
  void resume_replay(LogQueue data, std::string source_name);
  void resume_waiters();
  void scan_local_log(ScanIterator scan);
  void scan_fetched_log(ScanIterator scan);
  void continue_scan(ScanIterator scan, const std::vector<Bytes>& parts);
  void finish_scan(ScanIterator scan);

  const NodeContext context_;
  const Task on_exhausted_;
  bool is_active_ = false;
  bool is_exhausted_ = false;
  bool is_rereading_ = false;
  /// Where the replay was last resumed.
  std::optional<Lsn> resumed_lsn_;
  /// Those that have not failed in this round.
  std::list<Fetch> fetches_;
  std::list<Scan> scans_;
  std::vector<Task> waiters_;
  TimePoint wait_deadline_;
  std::unique_ptr<Timer> round_timer_;
  std::unique_ptr<Timer> wait_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
