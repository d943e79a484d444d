#include "journal/journal.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "journal/batch_applier.h"
#include "journal/checkpointer.h"
#include "journal/compactor.h"
#include "journal/group_writer.h"
#include "journal/recovery.h"
#include "journal/scrubber.h"
#include "journal/short_recovery.h"
#include "journal/zero_filler.h"

namespace walwitness {
namespace journal {
namespace {

constexpr Duration kTickInterval = std::chrono::seconds(1);
constexpr uint64_t kTicksPerProbe = 10;
/// A head other than 0 is closed if it took no batch between two reviews.
constexpr uint64_t kTicksPerHeadReview = 30;
constexpr Duration kCacheTimeout = std::chrono::seconds(10);
/// Expendable log is separated once this part of the usable space is live.
constexpr uint64_t kSeparationDivisor = 3;
/// Each run skips more sequences than can be in flight. Otherwise an older copy of the directory,
/// with unacknowledged batches that a crash lost, could reach a later watermark.
constexpr uint64_t kSequenceGap = 1 << 20;

/// Connects the components.
class SegmentJournal final : public Journal, private JournalPort {
 public:
  SegmentJournal(EventLoop& loop, const JournalOptions& options, const Limits& limits,
                 RecoveredJournal& recovered, const std::shared_ptr<Manifest>& manifest,
                 WatermarkFile watermark_file)
      : lanes_(std::make_shared<LaneContext>(options, limits, std::move(watermark_file), manifest)),
        context_(loop, options, limits, std::move(recovered.catalog), lanes_->sequencer, manifest),
        incarnation_(context_.catalog.journal.incarnation),
        was_recovered_short_(recovered.is_short),
        short_log_ids_(recovered.short_log_ids),
        uncertain_log_ids_(context_.catalog.journal.uncertain_log_ids),
        logs_(*this, lanes_, context_.catalog, recovered.damaged_ranges),
        budget_(loop, options),
        checkpointer_(context_, pool_, manifest),
        tick_timer_(loop.create_timer([this] { handle_tick(); })) {
    context_.on_maintenance = [this] { run_maintenance(); };
    context_.on_failure = [this](const Error& error) {
      logs_.post_failure(error);
      applier_.handle_failure();
    };
    context_.add_to_statistic(&JournalStatistics::recovery_problem_count,
                              recovered.problems.size());
  }
  ~SegmentJournal() override { lanes_->sequencer.close(); }

  /// Records the recovered state, and prepares the first segments. Blocks.
  Status start(const std::vector<SegmentId>& unlisted_segment_ids) {
    pool_.adopt_recovered_segments(unlisted_segment_ids);
    if (!context_.has_failed()) checkpointer_.start_checkpoint();
    context_.run_maintenance();
    if (const std::optional<Error> failure = get_failure()) return make_error(*failure);
    lanes_->sequencer.start(
        {incarnation_, context_.catalog.journal.batch_sequence},
        [&loop = context_.loop, task = context_.guard([this] { applier_.apply_batches(); })] {
          loop.post(task);
        },
        writer_->create_wakeup());
    context_.finish_opening();
    context_.loop.post(context_.guard([this] { handle_tick(); }));
    return {};
  }

  Incarnation get_incarnation() const override { return incarnation_; }
  Watermark get_watermark() const override { return lanes_->sequencer.get_watermark(); }
  bool was_recovered_short() const override { return was_recovered_short_; }
  std::vector<LogId> list_recovered_logs() const override { return logs_.get_recovered_log_ids(); }

  std::unique_ptr<RetainedLog> open_log(EventLoop& loop, LogId log_id) override {
    return logs_.open_log(loop, log_id);
  }
  void remove_log(std::unique_ptr<LogStore> log) override { logs_.remove_log(std::move(log)); }

  void write_checkpoint(Task on_done) override {
    if (context_.has_failed()) return;
    const uint64_t sequence = lanes_->sequencer.get_last_sequence();
    if (sequence == context_.catalog.journal.batch_sequence) {
      return checkpointer_.request_checkpoint(context_.guard(std::move(on_done)));
    }
    applier_.wait_for_batch(sequence, [this, on_done] { write_checkpoint(on_done); });
  }

  bool was_log_recovered_short(LogId log_id) const {
    return !short_log_ids_ || short_log_ids_->contains(log_id);
  }

  const std::vector<LogId>& get_uncertain_log_ids() const { return uncertain_log_ids_; }

  /// The checkpoint that clears the flag also covers the owner's records of the loss.
  void acknowledge_short_recovery() {
    applier_.wait_for_batch(lanes_->sequencer.get_last_sequence(), [this] {
      if (context_.has_failed()) return;
      context_.catalog.journal.is_recovered_short = false;
      context_.catalog.journal.uncertain_log_ids.clear();
      checkpointer_.force_checkpoint();
    });
  }

  void reserve_file_system_space(uint64_t byte_count) override {
    pool_.set_reserved_bytes(byte_count);
  }

  JournalSpace get_space() const override {
    return {context_.usable_bytes, context_.max_usable_bytes, logs_.get_live_bytes(),
            context_.disk_bytes};
  }
  JournalStatistics get_statistics() const override {
    JournalStatistics statistics = get_published(&PublishedState::statistics);
    lanes_->sequencer.add_statistics(statistics);
    return statistics;
  }
  std::optional<Error> get_failure() const override {
    return get_published(&PublishedState::failure);
  }

  bool is_starving_readers() const override {
    return get_published(&PublishedState::is_starving_readers);
  }
  Status check_progress() const override { return get_published(&PublishedState::progress); }
  Status check_read_progress() const override {
    return get_published(&PublishedState::read_progress);
  }

 private:
  template <typename T>
  T get_published(T PublishedState::* field) const {
    return context_.access_published([&](const PublishedState& state) { return state.*field; });
  }

  void submit_read(Lane& lane, const ReadRequest& request,
                   Callback<VerifiedRead> on_done) override {
    const Callback<RawRead> post_result =
        [&lane, on_done = std::move(on_done)](const Result<RawRead>& raw_read) {
          // On the lane, the verification would delay commits.
          lane.post([on_done, read = raw_read ? Result<VerifiedRead>(verify_read(*raw_read))
                                              : make_error(raw_read.error())]() mutable {
            on_done(std::move(read));
          });
        };
    context_.loop.post(context_.guard([this, request, post_result] {
      applier_.wait_for_batch(request.sequence, [this, request, post_result] {
        if (request.sequence <= context_.catalog.journal.batch_sequence)
          return reader_.read_range(request, post_result);
        post_result(make_error(*get_failure()));
      });
    }));
  }

  void add_live_bytes(int64_t byte_count) override { logs_.add_live_bytes(byte_count); }

  void count_damaged_range() override {
    context_.add_to_statistic(&JournalStatistics::damaged_range_count, 1);
  }

  void run_maintenance() {
    // The first call collects the lanes' changes, and the second publishes those of this pass.
    pool_.publish_supply();
    pool_.run_maintenance();
    checkpointer_.run_maintenance();
    if (context_.is_opening()) return;
    lanes_->separates_expendable_log =
        logs_.get_live_bytes() >= context_.usable_bytes / kSeparationDivisor;
    evictor_.run_maintenance();
    compactor_.run_maintenance();
    pool_.publish_supply();
    zero_filler_.run_maintenance();
  }

  /// A log host with current replicas reads nothing else before a failover needs its log. A journal
  /// with fails_on_stall belongs to a database node, which serves from memory.
  void start_read_check_if_due() {
    if (context_.options.fails_on_stall || context_.has_failed()) return;
    const uint64_t ticks_per_check =
        std::max(context_.options.stall_timeout, kTickInterval) / kTickInterval;
    if (tick_count_ % ticks_per_check == 0) context_.start_read_check();
  }

  void handle_tick() {
    context_.detect_stall(kTickInterval);
    context_.detect_hung_read(kTickInterval);
    context_.access_published(
        [&](PublishedState& state) { state.is_starving_readers = budget_.is_starving_readers(); });
    if (tick_count_ % kTicksPerHeadReview == 0) {
      const uint64_t sequence =
          std::exchange(reviewed_sequence_, context_.catalog.journal.batch_sequence);
      lanes_->sequencer.access_heads([&](HeadTable& heads) { heads.retire_extra_heads(sequence); });
    }
    if (++tick_count_ % kTicksPerProbe == 0 || pool_.is_limited_by_file_system()) {
      pool_.request_probe();
    }
    start_read_check_if_due();
    const TimePoint expiry_time = context_.loop.get_time() - kCacheTimeout;
    index_cache_.expire(expiry_time);
    block_cache_.expire(expiry_time);
    reader_.age_demand();
    checkpointer_.request_checkpoint();
    if (tick_count_ > 1) scrubber_.start_if_due();
    context_.run_maintenance();
    tick_timer_->start(kTickInterval);
  }

  const std::shared_ptr<LaneContext> lanes_;
  Context context_;
  const std::shared_ptr<GroupWriter> writer_ = std::make_shared<GroupWriter>(
      lanes_, context_.options.writer_loop ? *context_.options.writer_loop : context_.loop);
  const Incarnation incarnation_;
  const bool was_recovered_short_;
  const std::optional<std::set<LogId>> short_log_ids_;
  const std::vector<LogId> uncertain_log_ids_;
  LogTable logs_;
  IoBudget budget_;
  IndexCache index_cache_{context_};
  BlockCache block_cache_{context_, budget_};
  SegmentPool pool_{context_, index_cache_};
  Checkpointer checkpointer_;
  BatchApplier applier_{context_, budget_};
  Evictor evictor_{context_, pool_, logs_};
  ZeroFiller zero_filler_{context_, pool_, budget_};
  RangeReader reader_{context_, index_cache_, block_cache_, budget_};
  Compactor compactor_{context_, pool_, reader_, budget_, logs_, evictor_};
  Scrubber scrubber_{context_, index_cache_, block_cache_, logs_};
  uint64_t tick_count_ = 0;
  uint64_t reviewed_sequence_ = 0;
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
  if (recovered.reaches_watermark) return;
  const uint64_t kept_mask = journal.incarnation == Incarnation{} ? 0 : kJournalIdMask;
  journal.incarnation = Incarnation{(journal.incarnation.value & kept_mask) |
                                    (loop.generate_random() & ~kept_mask) | 1};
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
  if (!watermark && options.trusted_watermark) {
    // The caller has consumed its source, and the next start needs it if this one is refused.
    watermark = options.trusted_watermark;
    watermark_file.store(*watermark);
  }

  ASSIGN_OR_RETURN(RecoveredJournal recovered,
                   recover_journal(file_system, directory, *manifest, watermark, false));
  for (const auto& [log_id, log] : recovered.catalog.get_logs()) {
    if (options.check_metadata) RETURN_IF_ERROR(options.check_metadata(log_id, log.metadata.value));
  }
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

bool was_log_recovered_short(const Journal& journal, LogId log_id) {
  return dynamic_cast<const journal::SegmentJournal&>(journal).was_log_recovered_short(log_id);
}

bool is_log_end_uncertain(const Journal& journal, LogId log_id) {
  const auto& log_ids =
      dynamic_cast<const journal::SegmentJournal&>(journal).get_uncertain_log_ids();
  return std::ranges::count(log_ids, log_id) > 0;
}

bool may_have_recovered_short(const Journal& journal) {
  return journal.was_recovered_short() ||
         !dynamic_cast<const journal::SegmentJournal&>(journal).get_uncertain_log_ids().empty();
}

void acknowledge_short_recovery(Journal& journal) {
  dynamic_cast<journal::SegmentJournal&>(journal).acknowledge_short_recovery();
}

}  // namespace walwitness
