#include "client/primary_role.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"

namespace walwitness {
namespace {

/// Smaller records are never refused for the space of a log host.
constexpr size_t kLargeRecordBytes = 64 * kKiB;
/// Each attempt to store a record without space costs all clients a new term, and a controller
/// takes several such terms in a row for a failed primary.
constexpr Duration kRecordLimitDuration = std::chrono::minutes(1);

}  // namespace

PrimaryRole::PrimaryRole(NodeContext context, std::unique_ptr<SystemLoop> background_loop,
                         Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      peers_(context.loop, context.options.name) {
  if (!background_loop) return;
  busy_reporter_.emplace(context.loop, std::move(background_loop), context.options.busy_timeout);
}

bool PrimaryRole::is_replaying() const {
  return writer_ && context_.state.get_applied_lsn() <
                        context_.membership.configuration->history.back().start_lsn;
}

void PrimaryRole::reconcile(const std::string& resync_reason) {
  const Membership& membership = context_.membership;
  if (!membership.is_term_current() || !membership.is_configured_primary()) {
    stop();
  } else if (writer_term_ < membership.configuration->term) {
    start_writer(resync_reason);
  }
  update_busy_reporter();
  if (membership.configuration) peers_.set_configuration(*membership.configuration);
}

void PrimaryRole::start_writer(const std::string& resync_reason) {
  const Configuration& configuration = *context_.membership.configuration;
  writer_term_ = configuration.term;
  next_witness_address_.clear();
  const Lsn start_lsn = configuration.history.back().start_lsn;
  const LogPositions& positions = context_.log.get_positions();
  has_mismatched_log_ = positions.record_end_lsn != start_lsn || positions.write_lsn != start_lsn;
  if (has_mismatched_log_ || !resync_reason.empty() || context_.state.has_unreadable_record()) {
    return log_error(
        "node {}: cannot serve term={} with start_lsn={} and flush_lsn={}: {}",
        context_.options.name, writer_term_, start_lsn, positions.record_end_lsn,
        resync_reason.empty() ? "its log is unreadable or ends elsewhere" : resync_reason);
  }
  fence_code_.reset();
  large_records_.clear();
  admission_ = std::make_unique<AdmissionControl>(context_.options.commit_timeout, start_lsn);
  writer_ = create_log_writer(context_.loop, configuration, context_.log.get_store(),
                              context_.options.writer,
                              {.on_commit =
                                   [this](Lsn lsn) {
                                     release_replies();
                                     context_.state.get_applier().advance_commit_lsn(lsn);
                                   },
                               .on_fenced =
                                   [this](const Error& error) {
                                     log_info("node {}: the witness refuses term={}: {}",
                                              context_.options.name, writer_term_, error);
                                     fence_code_ = error.code;
                                     handlers_.on_fenced();
                                   },
                               .on_slots = std::bind_front(&PrimaryRole::receive_slots, this),
                               .on_below_cap = handlers_.on_below_cap});
  writer_->allow_blocks(true);
}

bool PrimaryRole::is_awaiting_replica() {
  const Membership& membership = context_.membership;
  const bool is_awaiting =
      membership.configuration && released_term_ < membership.configuration->term &&
      membership.configuration->require_replica && membership.is_configured_primary();
  is_release_awaited_ |= is_awaiting;
  return is_awaiting;
}

void PrimaryRole::receive_slots(const std::vector<Slot>& slots) {
  handlers_.on_slots(slots);
  if (std::ranges::count(slots, SlotState::kActive, &Slot::state) > 0) release_replies();
}

void PrimaryRole::release_replies() {
  released_term_ = writer_term_;
  if (std::exchange(is_release_awaited_, false)) context_.state_machine.handle_space_available();
}

void PrimaryRole::apply_revision() {
  if (!writer_) return;
  writer_->set_configuration(*context_.membership.configuration);
  if (!context_.membership.configuration->require_replica) release_replies();
}

void PrimaryRole::set_next_witness(std::string address) {
  next_witness_address_ = std::move(address);
  update_busy_reporter();
}

void PrimaryRole::update_busy_reporter() {
  if (!busy_reporter_) return;
  // A sealed primary can still be applying a large record.
  const Membership& membership = context_.membership;
  if (!membership.is_configured_primary() || membership.configuration->term != writer_term_) {
    return busy_reporter_->set_target(std::nullopt);
  }
  const Configuration& configuration = *membership.configuration;
  std::vector<Member> witnesses = list_counted_witnesses(configuration);
  if (!next_witness_address_.empty()) witnesses.push_back({.address = next_witness_address_});
  busy_reporter_->set_target({{std::move(witnesses),
                               {configuration.stream, configuration.system_id, writer_term_,
                                configuration.primary.name, configuration.primary.incarnation}}});
}

Status PrimaryRole::check_record_size(size_t size) const {
  const size_t max_bytes = std::max(kLargeRecordBytes, dropped_record_bytes_ / 2);
  const TimePoint now = context_.loop.get_time();
  if (size <= max_bytes || now >= limit_end_time_) return peers_.check_record_size(size);
  return make_error(ErrorCode::kLimitExceeded,
                    "record has size={}; no log host had space for a record of size={}, so the "
                    "limit is {} bytes for the next {}",
                    size, dropped_record_bytes_, max_bytes, format_duration(limit_end_time_ - now));
}

Result<Lsn> PrimaryRole::append(std::string_view payload, Duration wait_duration) {
  ASSIGN_OR_RETURN(appended_lsn_, writer_->append(payload));
  admission_->record_append(context_.loop.get_time(), appended_lsn_, wait_duration);
  while (!large_records_.empty() &&
         large_records_.front().end_lsn <= context_.state.get_commit_lsn()) {
    large_records_.pop_front();
  }
  if (payload.size() > kLargeRecordBytes) large_records_.push_back({appended_lsn_, payload.size()});
  return appended_lsn_;
}

void PrimaryRole::confirm_term(Callback<void> on_done) {
  confirmations_.push_back(std::move(on_done));
  // The writer confirms in order. If it fails, the role changes, which fails the callbacks.
  writer_->confirm_term([this](const Status& status) {
    if (!status || confirmed_lsns_.size() == confirmations_.size()) return;
    confirmed_lsns_.push_back(context_.state.get_commit_lsn());
    complete_confirmations();
  });
}

void PrimaryRole::handle_progress() {
  if (writer_)
    admission_->record_progress(context_.loop.get_time(), context_.state.get_applied_lsn());
  complete_confirmations();
}

/// A replica can already show committed log that this node has not applied yet.
void PrimaryRole::complete_confirmations() {
  while (!confirmed_lsns_.empty() && confirmed_lsns_.front() <= context_.state.get_applied_lsn()) {
    const Callback<void> on_confirmed = std::move(confirmations_.front());
    confirmations_.pop_front();
    confirmed_lsns_.pop_front();
    on_confirmed({});
  }
}

std::deque<Callback<void>> PrimaryRole::take_confirmations() {
  confirmed_lsns_.clear();
  return std::exchange(confirmations_, {});
}

void PrimaryRole::abandon_records(Lsn divergence_lsn) {
  if (divergence_lsn >= appended_lsn_) return;
  appended_lsn_ = divergence_lsn;
  const auto dropped =
      std::ranges::upper_bound(large_records_, divergence_lsn, {}, &LargeRecord::end_lsn);
  if (fence_code_ == ErrorCode::kNoSpace && dropped != large_records_.end()) {
    dropped_record_bytes_ =
        std::ranges::max_element(dropped, large_records_.end(), {}, &LargeRecord::size)->size;
    limit_end_time_ = context_.loop.get_time() + kRecordLimitDuration;
  }
  context_.state_machine.abandon_records(divergence_lsn);
}

}  // namespace walwitness
