#include "tools/bench/synthetic_replica.h"

#include "base/arithmetic.h"

namespace walwitness::bench {
namespace {

constexpr Duration kOfflinePollInterval = std::chrono::milliseconds(10);
/// A catch-up has ended when log arrives within this time of its append time.
constexpr Duration kCaughtUpLag = std::chrono::milliseconds(20);

}  // namespace

SyntheticReplica::SyntheticReplica(EventLoop& loop, const SyntheticStream& stream, std::string name)
    : loop_(loop),
      stream_(stream),
      name_(std::move(name)),
      offline_timer_(loop.create_timer([this] { handle_offline_timer(); })) {}

void SyntheticReplica::connect() {
  is_connected_ = true;
  open_session();
}

void SyntheticReplica::disconnect() {
  is_connected_ = false;
  offline_offset_ = received_bytes_;
  close_session();
}

void SyntheticReplica::start_run(const Schedule& schedule,
                                 const std::optional<OfflinePlan>& offline_plan) {
  schedule_ = &schedule;
  if (!offline_plan) return;
  offline_plan_ = *offline_plan;
  offline_time_ = schedule.measure_time + offline_plan->start_offset;
  offline_timer_->start(offline_time_ - loop_.get_time());
}

void SyntheticReplica::record_delivery(uint64_t end_offset, std::optional<TimePoint> append_time) {
  received_bytes_ = end_offset;
  const TimePoint now = loop_.get_time();
  const Duration lag = append_time ? std::max(Duration{}, now - *append_time) : Duration::max();
  if (catch_up_ && !catch_up_->end_time) {
    catch_up_->received_bytes = end_offset - offline_offset_;
    if (lag < kCaughtUpLag || end_offset >= stream_.committed_bytes) catch_up_->end_time = now;
  } else if (append_time && schedule_ != nullptr && schedule_->is_measured(*append_time)) {
    lags_ns_.record(lag.count());
  }
}

void SyntheticReplica::record_paced_delivery(uint64_t end_offset) {
  std::optional<TimePoint> send_time;
  do {
    send_time = stream_.send_times.take_time(end_offset, next_sample_index_);
    record_delivery(end_offset, send_time);
  } while (send_time);
}

void SyntheticReplica::record_wrong_log(std::string_view message) {
  ++verification_error_count_;
  record_error(message);
}

void SyntheticReplica::record_stop(const Error& error) {
  is_stopped_ = true;
  offline_timer_->cancel();
  is_slot_broken_ = error.code == ErrorCode::kResyncRequired;
  if (!is_slot_broken_) return record_wrong_log(fmt::format("{}", error));
  if (!catch_up_ || catch_up_->end_time) return record_error(fmt::format("{}", error));
  catch_up_->end_time = loop_.get_time();
  catch_up_->has_failed = true;
  if (catch_up_->received_bytes == 0) catch_up_.reset();
}

void SyntheticReplica::handle_offline_timer() {
  disconnect();
  const TimePoint now = loop_.get_time();
  const uint64_t backlog_bytes = subtract_saturating(stream_.committed_bytes, offline_offset_);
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
  return is_stopped_ || (is_connected_ && received_bytes_ >= stream_.committed_bytes);
}

void SyntheticReplica::finish(bool forbids_surplus) {
  const uint64_t committed_bytes = stream_.committed_bytes;
  const std::string message =
      fmt::format("received {} bytes, but {} were committed", received_bytes_, committed_bytes);
  if (received_bytes_ > committed_bytes && forbids_surplus) record_wrong_log(message);
  if (received_bytes_ < committed_bytes && !is_slot_broken_) record_error(message);
  offline_timer_->cancel();
  disconnect();
}

void SyntheticReplica::record_error(std::string_view message) {
  if (error_) return;
  error_ = fmt::format("stream {}, {}: {}", stream_.configuration.stream, name_, message);
}

}  // namespace walwitness::bench
