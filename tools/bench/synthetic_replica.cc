#include "tools/bench/synthetic_replica.h"

#include "base/codec.h"

namespace walwitness::bench {
namespace {

constexpr Duration kOfflinePollInterval = std::chrono::milliseconds(10);
/// A catch-up has ended when a record arrives within this time of its append time.
constexpr Duration kCaughtUpLag = std::chrono::milliseconds(20);

}  // namespace

Result<TimePoint> RecordVerifier::verify_record(std::string_view payload) {
  const uint64_t record_index = record_count_++;
  const std::string_view expected = payloads_.take_payload();
  if (payload.size() != expected.size()) {
    return make_error(ErrorCode::kCorruption, "record_index={} has size={}, expected {}",
                      record_index, payload.size(), expected.size());
  }
  const auto stamp = load_unaligned<RecordStamp>(payload.data());
  if (stamp.record_index != record_index) {
    return make_error(ErrorCode::kCorruption, "received record_index={}, expected {}",
                      stamp.record_index, record_index);
  }
  if (payload.substr(sizeof stamp) != expected.substr(sizeof stamp)) {
    return make_error(ErrorCode::kCorruption, "record_index={} has wrong content", record_index);
  }
  return stamp.append_time;
}

SyntheticReplica::SyntheticReplica(EventLoop& loop, const SyntheticStream& stream, std::string name)
    : loop_(loop),
      stream_(stream),
      name_(std::move(name)),
      verifier_(*stream.payloads, stream.load.seed),
      log_(create_memory_log_store(loop)),
      offline_timer_(loop.create_timer([this] { handle_offline_timer(); })) {
  connect();
}

void SyntheticReplica::connect() {
  reader_ = create_log_reader(
      loop_, stream_.configuration, name_, *log_, applied_lsn_,
      {.on_record = [this](Lsn end_lsn, std::string_view data) { handle_record(end_lsn, data); },
       .on_stopped = [this](const Error& error) { handle_stop(error); }});
}

void SyntheticReplica::disconnect() {
  reader_.reset();
  offline_lsn_ = applied_lsn_;
}

void SyntheticReplica::start_run(const Schedule& schedule,
                                 const std::optional<OfflinePlan>& offline_plan) {
  schedule_ = &schedule;
  if (!offline_plan) return;
  offline_plan_ = *offline_plan;
  offline_time_ = schedule.measure_time + offline_plan->start_offset;
  offline_timer_->start(offline_time_ - loop_.get_time());
}

void SyntheticReplica::handle_record(Lsn end_lsn, std::string_view payload) {
  applied_lsn_ = end_lsn;
  if (!std::exchange(is_release_scheduled_, true)) {
    loop_.defer(lifetime_.guard([this] {
      is_release_scheduled_ = false;
      log_->release(applied_lsn_);
    }));
  }
  const Result<TimePoint> append_time = verifier_.verify_record(payload);
  if (!append_time) {
    ++verification_error_count_;
    return record_error(append_time.error().message);
  }
  const TimePoint now = loop_.get_time();
  const Duration lag = std::max(Duration{}, now - *append_time);
  if (catch_up_ && !catch_up_->end_time) {
    catch_up_->received_bytes = end_lsn - offline_lsn_;
    if (lag < kCaughtUpLag || end_lsn.value >= stream_.committed_bytes) catch_up_->end_time = now;
  } else if (schedule_ != nullptr && schedule_->is_measured(*append_time)) {
    lags_ns_.record(lag.count());
  }
}

void SyntheticReplica::handle_stop(const Error& error) {
  is_stopped_ = true;
  offline_timer_->cancel();
  is_slot_broken_ = error.code == ErrorCode::kResyncRequired;
  if (is_slot_broken_ && catch_up_ && !catch_up_->end_time) {
    catch_up_->end_time = loop_.get_time();
    if (catch_up_->received_bytes == 0) catch_up_.reset();
    return;
  }
  if (!is_slot_broken_) ++verification_error_count_;
  record_error(fmt::format("{}", error));
}

void SyntheticReplica::handle_offline_timer() {
  disconnect();
  const TimePoint now = loop_.get_time();
  const uint64_t backlog_bytes = Lsn{stream_.committed_bytes} - offline_lsn_;
  const OfflinePlan& plan = offline_plan_;
  if (now < schedule_->end_time && (plan.byte_count == 0 || backlog_bytes < plan.byte_count) &&
      (plan.duration == Duration{} || now < offline_time_ + plan.duration)) {
    return offline_timer_->start(kOfflinePollInterval);
  }
  catch_up_ = {.begin_time = now, .backlog_bytes = backlog_bytes};
  if (backlog_bytes == 0) catch_up_->end_time = now;
  connect();
}

bool SyntheticReplica::is_finished() const {
  return is_stopped_ || (reader_ && verifier_.get_record_count() >= stream_.committed_count);
}

void SyntheticReplica::finish() {
  const uint64_t record_count = verifier_.get_record_count();
  const uint64_t committed_count = stream_.committed_count;
  if (record_count > committed_count) ++verification_error_count_;
  if (record_count > committed_count || (record_count < committed_count && !is_slot_broken_)) {
    record_error(
        fmt::format("received {} records, but {} were committed", record_count, committed_count));
  }
  offline_timer_->cancel();
  reader_.reset();
}

void SyntheticReplica::record_error(std::string_view message) {
  if (error_) return;
  error_ = fmt::format("stream {}, {}: {}", stream_.configuration.stream, name_, message);
}

}  // namespace walwitness::bench
