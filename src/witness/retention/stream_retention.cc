#include "witness/retention/stream_retention.h"

#include <algorithm>

#include "base/units.h"

namespace walwitness {

StreamRetention::StreamRetention(StreamContext context, SlotTracker& slots,
                                 const StreamOffloader& offloader)
    : context_(context),
      slot_table_(context.metadata.slot_table),
      slots_(slots),
      offloader_(offloader),
      policy_(context.shard.options),
      archive_(context),
      backfill_(
          context,
          {.list_needed_lsns =
               [this] {
                 std::vector<Lsn> needed_lsns = slots_.list_needed_lsns();
                 needed_lsns.push_back(archive_.get_needed_lsn());
                 return needed_lsns;
               },
           .on_unavailable =
               [this](Lsn lsn, const Error& error) {
                 if (offloader_.is_searching() && error.code == ErrorCode::kLogNotRetained) return;
                 slots_.break_slots_below(lsn, error);
                 archive_.skip_missing_log(lsn, error);
               },
           .is_awaited =
               [this](const std::string& replica) { return slots_.is_awaited_source(replica); },
           .is_replicated =
               [this](Lsn lsn) {
                 return std::ranges::any_of(slot_table_.slots, [&](const Slot& slot) {
                   return slot.flush_lsn >= lsn && slots_.can_take_over(slot);
                 });
               }}),
      save_time_(context.shard.loop.get_time()) {}

Lsn StreamRetention::get_cap_lsn() const {
  if (!context_.metadata.configuration.require_replica) return kMaxLsn;
  Lsn cap_lsn;
  for (const Slot& slot : slot_table_.slots) {
    if (slot.state != SlotState::kActive) continue;
    cap_lsn = std::max(cap_lsn, slot.flush_lsn + get_slot_cap(slot));
  }
  return cap_lsn;
}

uint64_t StreamRetention::get_expected_cap(const Slot* slot) const {
  if (!context_.is_mirror() && offloader_.is_working()) {
    const bool is_resyncing = slot && slot_table_.get_resync_count(slot->replica) > 0;
    return is_resyncing ? limits_.resync_stream_cap_bytes : limits_.stream_cap_bytes;
  }
  if (slot) return get_slot_cap(*slot);
  const Lsn lsn = slots_.get_floor_lsn();
  return limits_.get_lag_limit(lsn).get_end_lsn() - lsn;
}

RetentionPolicyInput StreamRetention::make_policy_input() const {
  const LogPositions& head = context_.log.find_head()->get_positions();
  RetentionPolicyInput input{.limits = limits_,
                             .require_replica = context_.metadata.configuration.require_replica,
                             .is_sealed = context_.is_frozen(),
                             .commit_lsn = context_.get_commit_lsn(),
                             .record_end_lsn = head.write_lsn,
                             .write_lsn = head.write_lsn,
                             .now = context_.shard.loop.get_time()};
  const std::vector<Slot>& slots = slot_table_.slots;
  SlotSet complete_slots;
  SlotSet waiting_slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    const Slot& slot = slots[index];
    const bool is_connected = slots_.is_connected(slot);
    complete_slots[index] = slots_.can_take_over(slot);
    input.connected_slots[index] = is_connected && complete_slots[index];
    input.colocated_slots[index] = slots_.is_colocated(slot);
    waiting_slots[index] = is_connected && !complete_slots[index] && slots_.is_dependable(slot);
  }
  // Without a replica on another machine, waiting for one slot protects no more than any other
  // does.
  if (input.colocated_slots.count() == slots.size()) input.colocated_slots.reset();
  if (!context_.is_mirror() && backfill_.is_stalled() &&
      (complete_slots & ~input.colocated_slots).any()) {
    input.stranded_slots = waiting_slots;
  }
  return input;
}

SlotSet StreamRetention::find_usable_slots() const {
  return RetentionPolicy::find_usable_slots(slot_table_, make_policy_input());
}

Lsn StreamRetention::apply_policy(Lsn record_end_lsn) {
  const Configuration& configuration = context_.metadata.configuration;
  const LogPositions& head = context_.log.find_head()->get_positions();
  const DeviceUsage usage = context_.device.get_usage();
  context_.device.report_usage(usage);
  limits_ = compute_stream_limits(context_.shard.options, usage, context_.get_occupied_bytes(),
                                  configuration.retention_cap_bytes,
                                  context_.log.get_offloaded_log().has_store());
  limits_.offloaded_lsn = offloader_.get_offloaded_lsn();
  limits_.stream_cap_bytes += context_.adapter.get_unverified_bytes();
  limits_.resync_stream_cap_bytes += context_.adapter.get_unverified_bytes();
  for (uint64_t* cap_bytes : {&limits_.cap_bytes, &limits_.resync_cap_bytes}) {
    *cap_bytes =
        std::min(*cap_bytes + context_.adapter.get_unverified_bytes(), limits_.host_cap_bytes);
  }
  RetentionPolicyInput input = make_policy_input();
  input.record_end_lsn = record_end_lsn;
  std::vector<Slot>& slots = slot_table_.slots;
  RetentionPolicy::clear_finished_resyncs(slot_table_, input);
  const RetentionDecision decision = policy_.evaluate(slot_table_, input);
  slots_.retain_slots_except(decision.slots_to_break | decision.evictable_slots);
  for (size_t index = 0; index < slots.size(); ++index) {
    if (!decision.slots_to_break[index] || !slots_.is_retained(slots[index])) continue;
    Slot& slot = slots[index];
    slots_.break_slot(slot, fmt::format("its lag={} exceeds the cap={}",
                                        format_size(input.commit_lsn - slot.flush_lsn),
                                        format_size(get_slot_cap(slot))));
  }
  evictable_slots_ = decision.evictable_slots;
  if (evictable_slots_.any()) exempt_best_slot(input);
  evict_slots(evictable_slots_ & ~decision.slots_to_break);
  const Lsn window_end_lsn = head.flush_lsn + limits_.window_bytes;
  if (decision.is_near_cap && decision.limit_lsn < window_end_lsn) {
    last_throttle_ = {input.now,
                      decision.limiting_slot ? slots[*decision.limiting_slot].replica : ""};
  }
  return std::min({window_end_lsn, decision.limit_lsn, get_unreported_limit_lsn()});
}

/// Bounds the log that a mirror keeps for the owner while no slot of its copy limits the stream.
Lsn StreamRetention::get_unreported_limit_lsn() const {
  if (!context_.is_mirror() || !context_.metadata.configuration.require_replica ||
      slot_table_.slots.empty() || std::ranges::any_of(slot_table_.slots, [this](const Slot& slot) {
        return slots_.is_retained(slot);
      })) {
    return kMaxLsn;
  }
  return std::max(slots_.get_unreported_lsn(limits_.cap_bytes), context_.log.get_start_lsn()) +
         limits_.cap_bytes;
}

/// Each of two lagging slots can be the substitute of the other. An eviction leaves the better one,
/// so the log that it needs is not expendable.
void StreamRetention::exempt_best_slot(const RetentionPolicyInput& input) {
  const SlotSet usable = RetentionPolicy::find_usable_slots(slot_table_, input);
  const std::vector<Slot>& slots = slot_table_.slots;
  std::optional<size_t> best_index;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (usable[index] && (!best_index || slots[index].flush_lsn > slots[*best_index].flush_lsn))
      best_index = index;
  }
  if (best_index) evictable_slots_.reset(*best_index);
}

void StreamRetention::evict_slots(SlotSet evictable_slots) {
  const Lsn eviction_lsn = context_.log.find_head()->take_eviction_lsn();
  if (eviction_lsn == Lsn{}) return;
  std::vector<Slot>& slots = slot_table_.slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (!evictable_slots[index] || slots[index].flush_lsn >= eviction_lsn) continue;
    slots_.break_slot(slots[index],
                      fmt::format("its lag={} pins segments that the journal needs",
                                  format_size(context_.get_commit_lsn() - slots[index].flush_lsn)));
  }
}

void StreamRetention::update_retention_class(TimePoint now) {
  if (release_unit_bytes_ == 0)
    release_unit_bytes_ =
        context_.adapter.get_release_unit_bytes(context_.metadata.adapter_metadata);
  LifetimeEstimator::Sample sample{
      .time = now,
      .commit_lsn = context_.get_commit_lsn(),
      .slot_lsn = context_.get_commit_lsn(),
      .needed_lsn = std::min(context_.get_commit_lsn(), archive_.get_needed_lsn()),
      .release_unit_bytes = release_unit_bytes_};
  Lsn unevictable_lsn = sample.needed_lsn;
  for (size_t index = 0; index < slot_table_.slots.size(); ++index) {
    const Slot& slot = slot_table_.slots[index];
    if (!slots_.is_retained(slot)) continue;
    sample.slot_lsn = std::min(sample.slot_lsn, slot.flush_lsn);
    if (!evictable_slots_[index]) unevictable_lsn = std::min(unevictable_lsn, slot.flush_lsn);
    sample.has_disconnected_slot |= !slots_.is_connected(slot);
  }
  if (offloader_.is_working()) {
    // The new log stays on the device only until it is uploaded, however far a replica lags.
    sample.needed_lsn = std::max(get_needed_lsn(), offloader_.get_transient_lsn());
    sample.slot_lsn = sample.commit_lsn;
    sample.has_disconnected_slot = false;
  }
  sample.is_evictable = unevictable_lsn - sample.slot_lsn > sample.commit_lsn - unevictable_lsn;
  context_.log.find_head()->set_retention_class(lifetime_estimator_.classify(sample));
}

/// The next witness copies from the positions that Seal reported, so a frozen one frees nothing.
void StreamRetention::release_log() {
  if (context_.is_frozen()) return;
  Lsn durable_lsn = context_.store.get_durable_commit_lsn();
  for (const Slot& slot : context_.store.get_durable_slots()) {
    const Slot* current = slot_table_.find_slot(slot.replica);
    const bool is_released =
        current && current->state != SlotState::kBroken && !slots_.is_retained(*current);
    if (slot.state != SlotState::kBroken && !is_released)
      durable_lsn = std::min(durable_lsn, slot.flush_lsn);
  }
  durable_lsn = std::min(durable_lsn, slots_.get_unreported_lsn(limits_.cap_bytes));
  archive_.enforce_cap(context_.get_commit_lsn(), limits_);
  const Lsn needed_lsn = std::min(get_needed_lsn(), context_.adapter.get_retained_lsn(durable_lsn));
  context_.log.release(needed_lsn, offloader_.get_local_lsn(limits_));
  // A mirror keeps the owner's runs also for the slots that exceed its own cap.
  OffloadedLog& offloaded = context_.log.get_offloaded_log();
  if (!context_.is_mirror() && (offloaded.has_store() || offloaded.find_record()))
    offloaded.raise_floor(needed_lsn);
}

void StreamRetention::update_backfill() {
  if (!context_.is_frozen()) backfill_.update();
}

void StreamRetention::save_advanced_slots() {
  if (!context_.store.is_saving() && slots_.has_slot_advanced(limits_.save_bytes))
    context_.store.save();
}

void StreamRetention::handle_saved() {
  save_time_ = context_.shard.loop.get_time();
  release_log();
}

void StreamRetention::handle_tick(TimePoint now) {
  if (!context_.store.is_saving() &&
      now - save_time_ >= context_.shard.options.slot_save_interval &&
      slots_.has_slot_advanced(1)) {
    context_.store.save();
  }
  release_log();
  update_backfill();
  update_retention_class(now);
}

}  // namespace walwitness
