#include "witness/stream_service.h"

#include <algorithm>

#include "base/units.h"

namespace walwitness {

StreamService::StreamService(StreamContext context)
    : context_(context),
      slot_table_(context.metadata.slot_table),
      policy_(context.shard.options),
      archive_(context),
      backfill_(context, {.list_needed_lsns =
                              [this] {
                                std::vector<Lsn> needed_lsns = list_needed_lsns();
                                needed_lsns.push_back(archive_.get_needed_lsn());
                                return needed_lsns;
                              },
                          .on_unavailable =
                              [this](Lsn lsn, const Error& error) {
                                break_slots_below(lsn, error);
                                archive_.skip_missing_log(lsn);
                              }}),
      tail_(context.log.get_end_lsn()),
      acknowledged_lsn_(context.adapter.is_durable_log_committed()
                            ? context.metadata.configuration.history.back().start_lsn
                            : get_commit_lsn()),
      primary_message_time_(context.shard.loop.get_time()),
      save_time_(primary_message_time_),
      tick_time_(primary_message_time_),
      rates_{.time = primary_message_time_, .commit_lsn = get_commit_lsn()},
      forward_timer_(context.shard.loop.create_timer([this] { update(); })) {
  context_.log.record_head_history();
  ++context_.device.stream_count;
  ++context_.device.host_stream_count;
  update();
  if (!is_sealed()) backfill_.update();
}

StreamService::~StreamService() {
  if (writer_) writer_->detach();
  for (LogCursor* reader : readers_) reader->detach();
  --context_.device.stream_count;
  --context_.device.host_stream_count;
}

void StreamService::seal(const Error& error) {
  backfill_.stop();
  if (writer_) writer_->close(error);
}

void StreamService::close(const Error& error) {
  seal(error);
  while (!readers_.empty()) readers_.front()->close(error);
}

std::unique_ptr<StreamWriter> StreamService::open_writer(StreamWriter::Handlers handlers) {
  if (writer_)
    writer_->close({ErrorCode::kUnavailable, "a newer writer session replaced this one"});
  auto writer = std::make_unique<LogAppender>(*this, context_, std::move(handlers));
  writer_ = writer.get();
  writer_->raise_progress(apply_retention());
  primary_message_time_ = context_.shard.loop.get_time();
  return writer;
}

void StreamService::remove_writer() {
  writer_ = nullptr;
  context_.log.drop_partial_record();
  tail_.truncate(context_.log.get_end_lsn());
}

void StreamService::remove_reader(LogCursor& reader) {
  readers_.remove(&reader);
}

void StreamService::store_log(Bytes data, Lsn previous_record_end_lsn, Lsn record_end_lsn) {
  policy_.record_boundary_step(previous_record_end_lsn, record_end_lsn);
  tail_.append(data);
  context_.log.find_head()->append(std::move(data), {record_end_lsn, get_commit_lsn()});
}

void StreamService::schedule_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  context_.shard.loop.defer(lifetime_.guard([this] {
    is_update_scheduled_ = false;
    update();
  }));
}

void StreamService::update() {
  if (context_.adapter.is_durable_log_committed()) {
    context_.metadata.commit_lsn =
        std::max(context_.metadata.commit_lsn, context_.log.get_end_lsn());
  }
  update_writer();
  notify_readers();
  trim_tail();
  if (!context_.store.is_saving() && has_slot_advanced(limits_.save_bytes)) context_.store.save();
}

bool StreamService::is_removal_prepared(const Slot& slot) const {
  return std::ranges::count(context_.metadata.prepared_removals, slot.replica) > 0;
}

bool StreamService::can_take_over(const Slot& slot) const {
  return slot.state == SlotState::kActive && !is_removal_prepared(slot) &&
         !context_.log.find_gap({slot.flush_lsn, get_commit_lsn()});
}

bool StreamService::may_acknowledge() const {
  return !context_.metadata.configuration.require_replica ||
         (std::ranges::any_of(slot_table_.slots,
                              [this](const Slot& slot) { return can_take_over(slot); }) &&
          has_active_slot(context_.store.get_durable_slots()));
}

Lsn StreamService::get_cap_lsn() const {
  if (!context_.metadata.configuration.require_replica) return kMaxLsn;
  Lsn cap_lsn;
  for (const Slot& slot : slot_table_.slots) {
    if (slot.state != SlotState::kActive) continue;
    const uint64_t cap_bytes = RetentionPolicy::get_slot_cap(slot_table_, slot, limits_);
    cap_lsn = std::max(cap_lsn, slot.flush_lsn + cap_bytes);
  }
  return cap_lsn;
}

RetentionPolicyInput StreamService::make_policy_input() const {
  const LogPositions& head = context_.log.find_head()->get_positions();
  RetentionPolicyInput input{
      .limits = limits_,
      .require_replica = context_.metadata.configuration.require_replica,
      .is_sealed = is_sealed(),
      .commit_lsn = get_commit_lsn(),
      .record_end_lsn = writer_ ? writer_->get_record_end_lsn() : head.write_lsn,
      .write_lsn = head.write_lsn,
      .now = context_.shard.loop.get_time()};
  const std::vector<Slot>& slots = slot_table_.slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    input.connected_slots[index] = is_connected(slots[index]) && can_take_over(slots[index]);
  }
  return input;
}

WriterProgress StreamService::apply_retention() {
  const Configuration& configuration = context_.metadata.configuration;
  const LogPositions& head = context_.log.find_head()->get_positions();
  const DeviceUsage usage = context_.device.get_usage();
  context_.device.report_usage(usage);
  limits_ = compute_stream_limits(context_.shard.options, usage, context_.log.get_stored_bytes(),
                                  configuration.retention_cap_bytes);
  const RetentionPolicyInput input = make_policy_input();
  std::vector<Slot>& slots = slot_table_.slots;
  RetentionPolicy::clear_finished_resyncs(slot_table_, input);
  const RetentionDecision decision = policy_.evaluate(slot_table_, input);
  for (size_t index = 0; index < slots.size(); ++index) {
    if (!decision.slots_to_break[index]) continue;
    Slot& slot = slots[index];
    break_slot(
        slot,
        fmt::format("its lag={} exceeds the cap={}", format_size(input.commit_lsn - slot.flush_lsn),
                    format_size(RetentionPolicy::get_slot_cap(slot_table_, slot, limits_))));
  }
  evictable_slots_ = decision.evictable_slots;
  evict_slots(decision.evictable_slots & ~decision.slots_to_break);
  const Lsn window_end_lsn = head.flush_lsn + limits_.window_bytes;
  if (decision.is_near_cap && decision.limit_lsn < window_end_lsn) {
    throttle_time_ = input.now;
    throttling_replica_ = decision.limiting_slot ? slots[*decision.limiting_slot].replica : "";
  }
  if (may_acknowledge()) acknowledged_lsn_ = head.record_end_lsn;
  return {acknowledged_lsn_, std::min(window_end_lsn, decision.limit_lsn)};
}

void StreamService::evict_slots(SlotSet evictable_slots) {
  const Lsn eviction_lsn = context_.log.find_head()->take_eviction_lsn();
  if (eviction_lsn == Lsn{}) return;
  // Another evictable slot may be the substitute on which each of them relies.
  const SlotSet usable = RetentionPolicy::find_usable_slots(slot_table_, make_policy_input());
  std::vector<Slot>& slots = slot_table_.slots;
  std::optional<size_t> best_index;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (usable[index] && (!best_index || slots[index].flush_lsn > slots[*best_index].flush_lsn))
      best_index = index;
  }
  for (size_t index = 0; index < slots.size(); ++index) {
    if (!evictable_slots[index] || index == best_index || slots[index].flush_lsn >= eviction_lsn)
      continue;
    break_slot(slots[index], fmt::format("its lag={} pins segments that the journal needs",
                                         format_size(get_commit_lsn() - slots[index].flush_lsn)));
  }
}

void StreamService::update_retention_class(TimePoint now) {
  LifetimeEstimator::Sample sample{
      .time = now,
      .commit_lsn = get_commit_lsn(),
      .slot_lsn = get_commit_lsn(),
      .needed_lsn = std::min(get_floor_lsn(), archive_.get_needed_lsn())};
  Lsn unevictable_lsn = std::min(sample.commit_lsn, archive_.get_needed_lsn());
  for (size_t index = 0; index < slot_table_.slots.size(); ++index) {
    const Slot& slot = slot_table_.slots[index];
    if (slot.state == SlotState::kBroken) continue;
    sample.slot_lsn = std::min(sample.slot_lsn, slot.flush_lsn);
    if (!evictable_slots_[index]) unevictable_lsn = std::min(unevictable_lsn, slot.flush_lsn);
    sample.has_disconnected_slot |= !is_connected(slot);
  }
  sample.is_evictable = unevictable_lsn - sample.slot_lsn > sample.commit_lsn - unevictable_lsn;
  context_.log.find_head()->set_retention_class(lifetime_estimator_.classify(sample));
}

ReadPriority StreamService::get_read_priority(const LogCursor& reader) const {
  if (is_sealed()) return ReadPriority::kForeground;
  const bool has_better_replica = std::ranges::any_of(slot_table_.slots, [&](const Slot& slot) {
    const LogCursor* other = find_reader(slot.replica);
    return other && other != &reader && can_take_over(slot) &&
           other->get_next_lsn() >= tail_.get_start_lsn();
  });
  if (has_better_replica || reader.get_replica().empty()) return ReadPriority::kBackground;
  // Commits are about to wait for this replica.
  const bool is_near_cap = get_commit_lsn() - reader.get_next_lsn() >= limits_.cap_bytes / 2;
  return is_near_cap ? ReadPriority::kForeground : ReadPriority::kGuaranteed;
}

void StreamService::update_writer() {
  const WriterProgress progress = apply_retention();
  if (!writer_) return;
  const uint64_t partial_bytes = writer_->get_write_lsn() - writer_->get_record_end_lsn();
  if (partial_bytes > limits_.cap_bytes && !has_space_past_cap(context_.device.get_usage())) {
    return writer_->close(
        {ErrorCode::kNoSpace,
         fmt::format("stream {}: the device is full after {} bytes of the record at lsn={}",
                     context_.get_name(), partial_bytes, writer_->get_record_end_lsn())});
  }
  if (writer_->raise_progress(progress)) writer_->notify_progress();
}

void StreamService::notify_readers() {
  const StreamOptions& options = context_.shard.options;
  const Lsn commit_lsn = get_commit_lsn();
  // The tail must still hold the delayed bytes.
  const uint64_t max_delayed_bytes = std::min(options.forward_bytes, limits_.window_bytes / 2);
  if (forward_timer_->is_started() && commit_lsn < forwarded_lsn_ + max_delayed_bytes) return;
  if (std::exchange(forwarded_lsn_, commit_lsn) != commit_lsn && !readers_.empty() &&
      options.forward_interval > Duration::zero()) {
    forward_timer_->start(options.forward_interval);
  }
  for (auto reader = readers_.begin(); reader != readers_.end();) (*reader++)->notify_if_readable();
}

void StreamService::trim_tail() {
  const uint64_t end_offset = tail_.get_end_lsn().value;
  const Lsn min_lsn{end_offset - std::min(end_offset, limits_.tail_bytes)};
  Lsn start_lsn = std::max(get_commit_lsn(), min_lsn);
  for (const LogCursor* reader : readers_) {
    // A reader below min_lsn reads from disk, so the tail keeps nothing for it.
    if (reader->get_next_lsn() >= min_lsn) start_lsn = std::min(start_lsn, reader->get_next_lsn());
  }
  tail_.release(start_lsn);
}

/// Compares the positions with their saved values. Without slots, commit_lsn alone frees log.
bool StreamService::has_slot_advanced(uint64_t min_bytes) const {
  const std::vector<Slot>& durable = context_.store.get_durable_slots();
  const std::vector<Slot>& slots = slot_table_.slots;
  bool has_pinning_slot = false;
  for (size_t index = 0; index < std::min(slots.size(), durable.size()); ++index) {
    if (slots[index].flush_lsn - durable[index].flush_lsn >= min_bytes) return true;
    has_pinning_slot |= slots[index].state != SlotState::kBroken;
  }
  return !has_pinning_slot &&
         context_.metadata.commit_lsn - context_.store.get_durable_commit_lsn() >= min_bytes;
}

void StreamService::handle_saved() {
  save_time_ = context_.shard.loop.get_time();
  for (auto entry = readers_.begin(); entry != readers_.end();) {
    LogCursor& reader = **entry++;
    if (reader.get_replica().empty()) continue;
    const Slot* slot = find_slot(context_.store.get_durable_slots(), reader.get_replica());
    if (!slot) {
      reader.close({ErrorCode::kNotFound, fmt::format("stream {}: replica {} was removed",
                                                      context_.get_name(), reader.get_replica())});
    } else if (const Slot* current = slot_table_.find_slot(slot->replica);
               slot->state == SlotState::kBroken && current &&
               current->state == SlotState::kBroken) {
      reader.close(make_broken_slot_error(context_.get_name(), *slot));
    }
  }
  release_log();
  schedule_update();
}

/// The next witness copies from the positions that Seal reported, so a sealed one frees nothing.
void StreamService::release_log() {
  if (is_sealed()) return;
  Lsn durable_lsn = context_.store.get_durable_commit_lsn();
  for (const Slot& slot : context_.store.get_durable_slots()) {
    if (slot.state != SlotState::kBroken) durable_lsn = std::min(durable_lsn, slot.flush_lsn);
  }
  archive_.enforce_cap(get_commit_lsn(), limits_.cap_bytes);
  context_.log.release(std::min({get_floor_lsn(), context_.adapter.get_retained_lsn(durable_lsn),
                                 archive_.get_needed_lsn()}));
}

void StreamService::handle_tick(TimePoint now) {
  const Duration elapsed = now - std::exchange(tick_time_, now);
  if (writer_) policy_.advance_throttle(writer_->get_progress().limit_lsn, elapsed);
  update();
  if (!context_.store.is_saving() &&
      now - save_time_ >= context_.shard.options.slot_save_interval && has_slot_advanced(1)) {
    context_.store.save();
  }
  release_log();
  if (!is_sealed()) backfill_.update();
  sample_rates(now);
  update_retention_class(now);
}

}  // namespace walwitness
