#pragma once

#include <list>
#include <map>
#include <optional>

#include "replication/log_queue.h"
#include "witness/archive_retention.h"
#include "witness/backfill.h"
#include "witness/lifetime_estimator.h"
#include "witness/log_appender.h"
#include "witness/log_cursor.h"
#include "witness/retention_policy.h"

namespace walwitness {

/// Serves one term of one stream: acknowledges the writer, feeds the readers and applies the
/// retention policy. Exists while the witness is the term's witness, sealed or not.
class StreamService {
 public:
  explicit StreamService(StreamContext context);
  ~StreamService();

  /// Closes the writer and stops the backfill. The metadata must already promise a higher term.
  void seal(const Error& error);
  /// Also closes the readers. Must precede destruction, unless the whole stream is destroyed.
  void close(const Error& error);

  /// Requires that the stream is not sealed.
  std::unique_ptr<StreamWriter> open_writer(StreamWriter::Handlers handlers);
  /// These three may complete from inside the call.
  void open_reader(const ReaderRequest& request, Callback<std::unique_ptr<StreamReader>> on_done);
  void begin_resync(const BeginResync& request, Callback<BeginResyncResponse> on_done);
  void prepare_removal(const std::string& replica, Callback<EmptyResponse> on_done);
  ArchiveRetention& get_archive() { return archive_; }

  /// Acts on new positions: breaks slots, and notifies the writer and the readers.
  void update();
  void handle_saved();
  void handle_tick(TimePoint now);
  void fill_status(StreamStatus& status) const;

  // For LogAppender and LogCursor.

  Lsn get_commit_lsn() const {
    return std::min(context_.metadata.commit_lsn, context_.log.get_end_lsn());
  }
  /// See Acknowledge::cap_lsn. kMaxLsn if no replica is required, otherwise 0 if none is active.
  Lsn get_cap_lsn() const;
  const LogQueue& get_tail() const { return tail_; }
  ReadPriority get_read_priority(const LogCursor& reader) const;
  void schedule_update();
  void record_primary_message(TimePoint now) { primary_message_time_ = now; }
  void store_log(Bytes data, Lsn previous_record_end_lsn, Lsn record_end_lsn);
  void remove_writer();
  void remove_reader(LogCursor& reader);

 private:
  /// Rates over the last second.
  struct RateSample {
    TimePoint time;
    Lsn commit_lsn;
    std::vector<Slot> slots;
    uint64_t ingest_bytes_per_second = 0;
    std::map<std::string, double> lag_bytes_per_second;
  };

  bool is_sealed() const {
    return context_.metadata.promised_term > context_.metadata.configuration.term;
  }
  bool is_removal_prepared(const Slot& slot) const;
  /// Returns true if the slot is active, its removal is not prepared, and all committed log after
  /// it is stored here.
  bool can_take_over(const Slot& slot) const;
  bool may_acknowledge() const;
  LogCursor* find_reader(const std::string& replica) const;
  bool is_connected(const Slot& slot) const;
  /// Returns the first position that `slot` needs.
  Lsn get_needed_lsn(const Slot& slot) const;
  /// Returns the first position that any slot needs, which is at most commit_lsn.
  Lsn get_floor_lsn() const;
  std::vector<Lsn> list_needed_lsns() const;

  /// Fails if `slot` is active and no other replica could replace it.
  Status check_dispensable(const Slot& slot) const;
  Status move_slot_to_reader(const ReaderRequest& request);
  Status check_reader_range(const ReaderRequest& request) const;
  void break_slot(Slot& slot, std::string_view cause);
  void break_slots_below(Lsn lsn, const Error& error);

  RetentionPolicyInput make_policy_input() const;
  /// Applies the retention policy, and returns what the writer may be told.
  WriterProgress apply_retention();
  /// Breaks the evictable slots if the journal has asked for their space.
  void evict_slots(SlotSet evictable_slots);
  void update_retention_class(TimePoint now);
  void update_writer();
  void notify_readers();
  void trim_tail();
  bool has_slot_advanced(uint64_t min_bytes) const;
  void release_log();
  void sample_rates(TimePoint now);
  std::string describe_throttle() const;
  std::string describe_missing_protection() const;

  StreamContext context_;
  SlotTable& slot_table_;
  RetentionPolicy policy_;
  StreamLimits limits_;
  SlotSet evictable_slots_;
  LifetimeEstimator lifetime_estimator_;
  ArchiveRetention archive_;
  Backfill backfill_;
  /// The newest log, from the slowest reader, bounded by StreamLimits::tail_bytes.
  LogQueue tail_;
  LogAppender* writer_ = nullptr;
  std::list<LogCursor*> readers_;
  Lsn acknowledged_lsn_;
  bool is_update_scheduled_ = false;
  TimePoint primary_message_time_;
  TimePoint save_time_;
  TimePoint tick_time_;
  /// When a cap last limited the writer, and for which replica.
  std::optional<TimePoint> throttle_time_;
  std::string throttling_replica_;
  RateSample rates_;
  /// commit_lsn when the readers were last notified.
  Lsn forwarded_lsn_;
  /// Runs for forward_interval after that.
  std::unique_ptr<Timer> forward_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
