#include "journal/journal.h"

#include "base/check.h"
#include "base/logging.h"
#include "journal/checkpointer.h"
#include "journal/compactor.h"
#include "journal/recovery.h"
#include "journal/scrubber.h"
#include "journal/zero_filler.h"

namespace walwitness {
namespace journal {
namespace {

constexpr Duration kTickInterval = std::chrono::seconds(1);
constexpr uint64_t kTicksPerProbe = 10;
constexpr Duration kCacheTimeout = std::chrono::seconds(10);
/// Each run skips more sequences than can be in flight. Otherwise an older copy of the directory,
/// with unacknowledged batches that a crash lost, could reach a later watermark.
constexpr uint64_t kSequenceGap = 1024;

/// Connects the components.
class SegmentJournal final : public Journal, private JournalPort {
 public:
  SegmentJournal(EventLoop& loop, const JournalOptions& options, const Limits& limits,
                 RecoveredJournal& recovered, const std::shared_ptr<Manifest>& manifest,
                 WatermarkFile watermark_file)
      : context_(loop, options, limits, std::move(recovered.catalog), manifest),
        incarnation_(context_.catalog.journal.incarnation),
        was_recovered_short_(recovered.is_short),
        logs_(*this, loop, context_.catalog, recovered.damaged_ranges),
        queue_(limits, options.flush_mode),
        budget_(loop, options.min_catch_up_ratio),
        checkpointer_(context_, pool_, manifest),
        writer_(context_, queue_, pool_, budget_, std::move(watermark_file)),
        tick_timer_(loop.create_timer([this] { handle_tick(); })) {
    context_.on_maintenance = [this] { run_maintenance(); };
    context_.on_failure = [this](const Error& error) { logs_.post_failure(error); };
    context_.add_to_statistic(&JournalStatistics::recovery_problem_count,
                              recovered.problems.size());
  }

  /// Records the recovered state, and prepares the first segments. Blocks.
  Status start(const std::vector<SegmentId>& unlisted_segment_ids) {
    pool_.adopt_recovered_segments(unlisted_segment_ids);
    if (!context_.has_failed()) checkpointer_.start_checkpoint();
    context_.run_maintenance();
    if (const std::optional<Error> failure = get_failure()) return make_error(*failure);
    writer_.start();
    context_.finish_opening();
    context_.loop.post(context_.guard([this] { handle_tick(); }));
    return {};
  }

  Incarnation get_incarnation() const override { return incarnation_; }
  Watermark get_watermark() const override { return get_published(&PublishedState::watermark); }
  bool was_recovered_short() const override { return was_recovered_short_; }
  std::vector<LogId> list_recovered_logs() const override { return logs_.get_recovered_log_ids(); }

  std::unique_ptr<LogStore> open_log(EventLoop& loop, LogId log_id) override {
    return logs_.open_log(loop, log_id);
  }
  void remove_log(std::unique_ptr<LogStore> log) override { logs_.remove_log(std::move(log)); }

  void write_checkpoint(Task on_done) override {
    checkpointer_.request_checkpoint(context_.guard(std::move(on_done)));
  }

  JournalSpace get_space() const override {
    JournalSpace space = get_published(&PublishedState::space);
    space.live_bytes = logs_.get_live_bytes();
    return space;
  }
  JournalStatistics get_statistics() const override {
    return get_published(&PublishedState::statistics);
  }
  std::optional<Error> get_failure() const override {
    return get_published(&PublishedState::failure);
  }

  Status check_progress() const override { return context_.check_progress(); }

 private:
  template <typename T>
  T get_published(T PublishedState::* field) const {
    return context_.access_published([&](const PublishedState& state) { return state.*field; });
  }

  void run_on_journal_loop(const Shard& caller, Task task) {
    if (caller.is_on_journal_loop()) return task();
    context_.loop.post(context_.guard(std::move(task)));
  }

  void submit_mutations(Shard& shard, const std::vector<SharedLogPointer>& logs) override {
    const BatchQueue::Wakeup wakeup = queue_.submit(logs);
    if (wakeup == BatchQueue::Wakeup::kImmediate) {
      run_on_journal_loop(shard, [this] { writer_.write_batches(); });
    } else if (wakeup == BatchQueue::Wakeup::kLazy) {
      run_on_journal_loop(shard, [this] { writer_.schedule_lazy_write(); });
    }
  }

  void submit_read(Shard& shard, const ReadRequest& request, Callback<RawRead> on_done) override {
    run_on_journal_loop(shard, [this, &shard, request, on_done = std::move(on_done)]() mutable {
      reader_.read_range(request, [&shard, on_done = std::move(on_done)](Result<RawRead> read) {
        shard.post([on_done, read = std::move(read)]() mutable { on_done(std::move(read)); });
      });
    });
  }

  void count_damaged_range() override {
    context_.add_to_statistic(&JournalStatistics::damaged_range_count, 1);
  }

  void run_maintenance() {
    pool_.run_maintenance();
    checkpointer_.run_maintenance();
    if (context_.is_opening()) return;
    queue_.set_admission(pool_.get_admission());
    writer_.write_batches();
    compactor_.run_maintenance();
    zero_filler_.run_maintenance();
  }

  void handle_tick() {
    context_.detect_stall(kTickInterval);
    if (++tick_count_ % kTicksPerProbe == 0 || pool_.is_limited_by_file_system()) {
      pool_.request_probe();
    }
    const TimePoint expiry_time = context_.loop.get_time() - kCacheTimeout;
    index_cache_.expire(expiry_time);
    block_cache_.expire(expiry_time);
    context_.lagging_log_cache.expire(expiry_time);
    reader_.age_demand();
    checkpointer_.request_checkpoint();
    if (tick_count_ > 1) scrubber_.start_if_due();
    context_.run_maintenance();
    tick_timer_->start(kTickInterval);
  }

  Context context_;
  const Incarnation incarnation_;
  const bool was_recovered_short_;
  LogTable logs_;
  BatchQueue queue_;
  IoBudget budget_;
  IndexCache index_cache_{context_};
  BlockCache block_cache_{context_, budget_};
  SegmentPool pool_{context_, index_cache_};
  Checkpointer checkpointer_;
  BatchWriter writer_;
  ZeroFiller zero_filler_{context_, pool_, writer_, budget_};
  RangeReader reader_{context_, index_cache_, block_cache_, budget_};
  Compactor compactor_{context_, pool_, reader_, budget_, logs_};
  Scrubber scrubber_{context_, index_cache_, block_cache_, logs_};
  uint64_t tick_count_ = 0;
  std::unique_ptr<Timer> tick_timer_;
};

/// Fills in the sizes that an existing journal or the file system determines.
Result<JournalOptions> resolve_options(FileSystem& file_system, JournalOptions options,
                                       const JournalRecord& journal) {
  if (journal.segment_bytes != 0) options.segment_bytes = journal.segment_bytes;
  if (options.capacity_bytes == 0) options.capacity_bytes = journal.capacity_bytes;
  if (options.capacity_bytes == 0) {
    ASSIGN_OR_RETURN(const uint64_t available_bytes,
                     file_system.get_available_bytes(options.directory));
    options.capacity_bytes = available_bytes / 5 * 4;
  }
  return options;
}

void begin_run(EventLoop& loop, const Limits& limits, const std::optional<Watermark>& watermark,
               RecoveredJournal& recovered) {
  JournalRecord& journal = recovered.catalog.journal;
  journal.segment_bytes = limits.segment_bytes;
  journal.capacity_bytes = limits.capacity_bytes;
  journal.is_recovered_short = recovered.is_short;
  journal.batch_sequence = std::max({journal.batch_sequence, recovered.unlisted_sequence,
                                     watermark ? watermark->batch_sequence : 0}) +
                           kSequenceGap;
  if (!recovered.reaches_watermark) journal.incarnation = Incarnation{loop.generate_random() | 1};
}

}  // namespace
}  // namespace journal

Result<std::unique_ptr<Journal>> open_journal(EventLoop& loop, const JournalOptions& options) {
  using namespace journal;
  FileSystem& file_system = loop.get_file_system();
  const std::string& directory = options.directory;
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto manifest, Manifest::open(file_system, directory, false));
  ASSIGN_OR_RETURN(WatermarkFile watermark_file,
                   WatermarkFile::open(file_system, options.watermark_path));
  std::optional<Watermark> watermark = watermark_file.load();
  if (!watermark) watermark = options.trusted_watermark;

  ASSIGN_OR_RETURN(RecoveredJournal recovered,
                   recover_journal(file_system, directory, *manifest, watermark, false));
  for (const std::string& problem : recovered.problems) log_warning("journal: {}", problem);
  ASSIGN_OR_RETURN(const JournalOptions resolved_options,
                   resolve_options(file_system, options, recovered.catalog.journal));
  ASSIGN_OR_RETURN(const Limits limits, derive_limits(resolved_options));
  begin_run(loop, limits, watermark, recovered);

  auto opened = std::make_unique<SegmentJournal>(loop, resolved_options, limits, recovered,
                                                 manifest, std::move(watermark_file));
  RETURN_IF_ERROR(opened->start(recovered.unlisted_segment_ids));
  return std::unique_ptr<Journal>(std::move(opened));
}

}  // namespace walwitness
