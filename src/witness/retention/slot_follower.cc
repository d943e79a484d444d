#include "witness/retention/slot_follower.h"

#include <algorithm>

#include "base/codec.h"

namespace walwitness {
namespace {

constexpr Duration kBusyPollInterval = std::chrono::milliseconds(150);
constexpr Duration kIdlePollInterval = std::chrono::seconds(1);

}  // namespace

void SlotFollower::handle_progress(uint64_t step_bytes) {
  if (client_ && context_.get_commit_lsn() - request_lsn_ >= step_bytes) request_table();
}

void SlotFollower::handle_tick(TimePoint now) {
  const bool is_idle = is_settled_ && context_.get_commit_lsn() == request_lsn_;
  if (now - request_time_ >= (is_idle ? kIdlePollInterval : kBusyPollInterval)) request_table();
}

void SlotFollower::apply_revision() {
  client_.reset();
  request_table();
}

bool SlotFollower::is_connected(const Slot& slot) const {
  return context_.shard.loop.get_time() - answer_time_ < kSessionTimeout &&
         std::ranges::count(connected_replicas_, slot.replica) > 0;
}

void SlotFollower::request_table() {
  if (!is_following()) return client_.reset();
  const Configuration& configuration = context_.metadata.configuration;
  if (!client_) client_.emplace(context_.shard.loop, configuration.witness.address);
  if (client_->has_pending_calls()) return;
  request_time_ = context_.shard.loop.get_time();
  request_lsn_ = context_.get_commit_lsn();
  client_->call(GetSlotTable{configuration.stream, configuration.system_id, configuration.term},
                kSessionTimeout, [this](Result<GetSlotTableResponse> table) {
                  is_settled_ = false;
                  if (table && is_following() && validate_slots(table->slots) &&
                      validate_offload_state(table->offload))
                    copy_table(std::move(*table));
                });
}

void SlotFollower::copy_table(GetSlotTableResponse table) {
  StreamMetadata& metadata = context_.metadata;
  const auto encode_copy = [&] {
    return std::tuple(metadata.slot_table.resync_counts, metadata.prepared_removals,
                      encode_struct(metadata.archive), metadata.has_final_slots);
  };
  const auto previous_copy = encode_copy();
  bool has_advanced = false;
  // Advanced positions are saved as on the owner, after slot_save_bytes or slot_save_interval.
  bool must_save = table.revision != durable_revision_;
  // The two revisions can list different replicas.
  for (Slot& slot : metadata.slot_table.slots) {
    const Slot* copy = find_slot(table.slots, slot.replica);
    if (!copy) continue;
    has_advanced |= copy->flush_lsn > slot.flush_lsn;
    must_save |= copy->state != slot.state || copy->flush_lsn < slot.flush_lsn;
    slot = *copy;
  }
  SlotTable& slot_table = metadata.slot_table;
  slot_table.resync_counts = std::move(table.resync_counts);
  slot_table.match_replicas(metadata.configuration.replicas, metadata.commit_lsn);
  metadata.prepared_removals = std::move(table.prepared_removals);
  std::erase_if(metadata.prepared_removals,
                [&](const std::string& replica) { return !slot_table.find_slot(replica); });
  metadata.archive = std::move(table.archive);
  context_.log.get_offloaded_log().add_runs(table.offload);
  connected_replicas_ = std::move(table.connected_replicas);
  answer_time_ = context_.shard.loop.get_time();
  owner_commit_lsn_ = table.commit_lsn;
  metadata.has_final_slots |= metadata.configuration.witness.state == WitnessState::kLeaving &&
                              table.revision >= metadata.configuration.revision;
  must_save |= encode_copy() != previous_copy;
  // A copy without an active slot withholds acknowledgements, so it must not be outdated for long.
  is_settled_ = !must_save && !has_advanced && table.revision == metadata.configuration.revision &&
                (slot_table.slots.empty() || has_active_slot(slot_table.slots));
  if (must_save) {
    context_.store.save(lifetime_.guard([this, revision = table.revision](const Status& status) {
      if (status) durable_revision_ = revision;
    }));
  }
  on_copied_();
}

}  // namespace walwitness
