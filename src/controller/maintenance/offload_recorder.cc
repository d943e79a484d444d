#include "controller/maintenance/offload_recorder.h"

#include "base/logging.h"

namespace walwitness {
namespace {

/// Failovers share etcd with these writes.
constexpr size_t kMaxWriteCount = 16;
/// Without runs, a higher floor only frees objects whose upload was never recorded.
constexpr int kIdleIntervalFactor = 360;
constexpr int kRetriesPerInterval = 10;

}  // namespace

void OffloadRecorder::record_host_status(const HostStatus& host) {
  for (const StreamStatus& status : host.streams) {
    if (host.object_store_id == 0 && !cluster_.find_offload_record(status.stream)) continue;
    const StoredStream* stream = cluster_.find_stream(status.stream);
    if (!stream || status.role != WitnessRole::kServing) continue;
    const Configuration& active = stream->record.active;
    if (find_member(active.mirrors, host.name)) {
      streams_[status.stream].mirrors[host.name] = {status.term, status.revision,
                                                    status.needed_lsn};
    } else if (active.witness.name == host.name && !stream->record.pending &&
               status.term == active.term && status.revision == active.revision) {
      update_record(*stream, status, host.object_store_id != 0);
    }
  }
}

Lsn OffloadRecorder::find_needed_lsn(const Configuration& active, const StreamStatus& owner,
                                     const StreamState& state) {
  Lsn needed_lsn = owner.needed_lsn;
  for (const Member& mirror : active.mirrors) {
    const auto report = state.mirrors.find(mirror.name);
    if (report == state.mirrors.end() || report->second.term != active.term ||
        report->second.revision != active.revision) {
      return {};
    }
    needed_lsn = std::min(needed_lsn, report->second.needed_lsn);
  }
  return needed_lsn;
}

void OffloadRecorder::update_record(const StoredStream& stream, const StreamStatus& status,
                                    bool has_store) {
  const Configuration& active = stream.record.active;
  StreamState& state = streams_[active.stream];
  const TimePoint now = context_.loop.get_time();
  if (now < state.next_write_time || write_count_ >= kMaxWriteCount) return;
  if (!state.write_time) state.write_time = now;
  const OffloadRecord* stored = cluster_.find_offload_record(active.stream);
  if (stored && !is_record_of_stream(*stored, active)) stored = nullptr;
  if (!stored && (!has_store || !cluster_.check_feature_level(active, kFeatureLevelOf040))) {
    state.next_write_time = now + interval_ / kRetriesPerInterval;
    return;
  }
  const Lsn stored_floor_lsn = stored ? get_recorded_floor(*stored, active) : Lsn{};
  OffloadRecord record{
      .system_id = active.system_id,
      .term = active.term,
      .floor_lsn = std::max(stored_floor_lsn, find_needed_lsn(active, status, state)),
      .offload = status.offload};
  if (stored && record.offload.runs.empty()) {
    // A new owner may not have reached the store yet. The last runs also keep the floor rising
    // until it has passed them.
    record.offload = stored->offload;
    std::erase_if(record.offload.runs, [&](const OffloadedRun& run) {
      return run.end_lsn <= record.floor_lsn ||
             (!status.is_backfilling && record.floor_lsn >= status.needed_lsn);
    });
  }
  const bool has_runs = !record.offload.runs.empty();
  // A record whose floor the history cuts is replaced at once.
  if (stored && !has_runs && stored->offload.runs.empty() &&
      stored_floor_lsn == stored->floor_lsn &&
      (record.floor_lsn == stored_floor_lsn ||
       now - *state.write_time < kIdleIntervalFactor * interval_)) {
    return;
  }
  // Without runs the slots would not be kept current.
  if (has_runs) {
    for (const SlotStatus& entry : status.slots) record.slots.push_back(entry.slot);
  }
  if (!validate_offload_state(record.offload) || (stored && *stored == record)) return;
  state.write_time = now;
  // The first runs are recorded soon after the record's creation.
  state.next_write_time = now + (has_runs ? interval_ : interval_ / kRetriesPerInterval);
  write_record(stream, record);
}

/// A claim or an edit changes the stream's record, so no value of a former owner arrives after it.
void OffloadRecorder::write_record(const StoredStream& stream, const OffloadRecord& record) {
  const std::string& name = stream.record.active.stream;
  ++write_count_;
  context_.registry.write(
      {.key = kOffloadKeyPrefix + name,
       .value = encode_record(record),
       .expected_revision = stream.revision,
       .compared_key = kStreamKeyPrefix + name},
      lifetime_.guard([this, name](const Result<int64_t>& revision) {
        --write_count_;
        if (revision) return;
        log_debug("stream {}: cannot write its offload record: {}", name, revision.error());
        streams_[name].next_write_time = context_.loop.get_time() + interval_ / kRetriesPerInterval;
      }));
}

}  // namespace walwitness
