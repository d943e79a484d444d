#include "witness/storage/backfill.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness {
namespace {

/// Bounds the lag that a deferral adds to the replicas.
constexpr uint64_t kMaxDeferredBytes = 256 * kKiB;

}  // namespace

void Backfill::update() {
  StreamLog& log = context_.log;
  const Lsn commit_lsn = context_.get_commit_lsn();
  for (const Lsn needed_lsn : handlers_.list_needed_lsns()) {
    std::optional<LsnRange> gap = log.find_gap({needed_lsn, commit_lsn});
    if (!gap) continue;
    const uint64_t stored_bytes = log.get_stored_bytes();
    const StreamLimits limits = compute_stream_limits(
        context_.shard.options, context_.device.get_usage(), context_.get_occupied_bytes(), 0);
    // At the host cap, a little log just ahead of the slot still lets its replica advance.
    const Lsn limit_lsn = std::max(
        gap->begin_lsn + (limits.host_cap_bytes - std::min(limits.host_cap_bytes, stored_bytes)),
        needed_lsn + 2 * limits.save_bytes);
    if (limit_lsn <= gap->begin_lsn) continue;
    if (is_fetching_ && log.is_fetching_at(gap->begin_lsn)) {
      // A fetch that has passed failure_lsn_ can run for hours.
      if (gap->begin_lsn > failure_lsn_) last_error_.reset();
      return;
    }
    stop();
    if (should_defer(*gap)) return;
    gap->end_lsn = std::min(gap->end_lsn, limit_lsn);
    if (context_.shard.loop.get_time() >= retry_time_) start_fetch(*gap);
    return;
  }
  stop();
  last_error_.reset();
}

/// A PostgreSQL standby restarts at the start of its segment. After a failure of many streams,
/// those copies would take CPU time and bandwidth from the streams whose commits still wait.
bool Backfill::should_defer(LsnRange gap) const {
  return context_.device.starting_stream_count > 0 &&
         context_.shard.loop.get_time() < deferral_end_time_ &&
         context_.get_commit_lsn() - gap.end_lsn < kMaxDeferredBytes &&
         handlers_.is_replicated(gap.end_lsn);
}

void Backfill::stop() {
  if (std::exchange(is_fetching_, false)) context_.log.cancel_fetch();
}

bool Backfill::is_stalled() const {
  return last_error_ && context_.shard.loop.get_time() - first_failure_time_ >= kSessionTimeout;
}

void Backfill::start_fetch(LsnRange gap) {
  if (!last_error_) {
    log_info("stream {}: backfilling [{}, {})", context_.get_name(), gap.begin_lsn, gap.end_lsn);
  }
  is_fetching_ = true;
  context_.log.fetch(
      gap, [this] { return create_sources(); },
      [this, gap](const Status& status) { finish_fetch(gap, status); });
}

/// A leaving witness comes last: it has often failed, and its removal waits for this copy.
std::vector<std::unique_ptr<LogSource>> Backfill::create_sources() const {
  const Configuration& configuration = context_.metadata.configuration;
  std::vector<Member> witnesses;
  std::vector<Member> leaving;
  for (const Member& witness : list_witnesses(configuration)) {
    (witness.state == WitnessState::kLeaving ? leaving : witnesses).push_back(witness);
  }
  std::ranges::copy(configuration.previous_witnesses, std::back_inserter(witnesses));
  std::vector<Member> databases = configuration.replicas;
  if (is_stalled()) {
    std::erase_if(databases,
                  [this](const Member& replica) { return !handlers_.is_awaited(replica.name); });
  }
  databases.insert(databases.begin(), configuration.primary);
  auto sources = context_.create_sources(witnesses, databases, context_.metadata.adapter_metadata);
  std::ranges::move(context_.create_sources(leaving, {}, {}), std::back_inserter(sources));
  return sources;
}

void Backfill::finish_fetch(LsnRange gap, const Status& status) {
  is_fetching_ = false;
  const std::optional<LsnRange> remainder = context_.log.find_gap(gap);
  if (status || !remainder) {
    last_error_.reset();
    return update();
  }
  const TimePoint now = context_.shard.loop.get_time();
  if (!last_error_ || remainder->begin_lsn != failure_lsn_) {
    // A mirror's slots can be out of date, and need log that the owner has released.
    if (!context_.is_mirror())
      log_warning("stream {}: backfill failed: {}", context_.get_name(), status.error());
    failure_lsn_ = remainder->begin_lsn;
    first_failure_time_ = now;
  }
  last_error_ = status.error();
  retry_time_ = now + context_.shard.options.backfill_retry_interval;
  if (status.error().code == ErrorCode::kLogNotRetained ||
      now - first_failure_time_ >= context_.shard.options.backfill_timeout) {
    handlers_.on_unavailable(failure_lsn_, status.error());
  }
}

}  // namespace walwitness
