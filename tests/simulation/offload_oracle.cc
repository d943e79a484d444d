#include "tests/simulation/offload_oracle.h"

#include "base/checksum.h"
#include "journal/offline_journal.h"
#include "object_store/object_codec.h"
#include "protocol/override_term.h"
#include "witness/storage/stream_metadata.h"

namespace walwitness::simulation {

OffloadOracle::OffloadOracle(World& world, Report& report, ObjectServer& server,
                             uint64_t object_bytes)
    : registry_(world.get_registry_server()),
      report_(report),
      server_(server),
      object_bytes_(object_bytes) {
  auto& on_change = world.get_registry_server().on_change;
  on_change = [this, other_observer = on_change](const RegistryEntry& entry) {
    other_observer(entry);
    if (entry.key.starts_with(kStreamKeyPrefix)) {
      observe_stream_record(decode_record<StreamRecord>(entry.value).value());
    } else if (entry.key.starts_with(kOffloadKeyPrefix)) {
      report_.add_trace("offload record: {}", entry.value);
      observe_offload_record(entry.key.substr(kOffloadKeyPrefix.size()),
                             decode_record<OffloadRecord>(entry.value).value());
    }
  };
  server.on_put = std::bind_front(&OffloadOracle::observe_put, this);
  server.on_remove = std::bind_front(&OffloadOracle::observe_removal, this);
  report.on_error = std::bind_front(&OffloadOracle::observe_error, this);
}

void OffloadOracle::observe_stream_record(const StreamRecord& record) {
  const Configuration& active = record.active;
  StreamState*& stream = newest_streams_[active.stream];
  if (!stream || (stream->is_deleted && !record.is_deleted)) stream = &streams_.emplace_back();
  stream->is_deleted = record.is_deleted;
  if (active.term <= stream->record.active.term) return;
  for (auto& [key, term] : terms_) {
    if (term.stream != stream || active.history.back().start_lsn >= term.end_lsn) continue;
    term.end_lsn = active.history.back().start_lsn;
    term.is_overridden |= get_override_term(active) > stream->record.active.term;
    check_term_end(key, term);
  }
  stream->record = record;
  terms_[{active.stream, active.term}] = {stream};
}

/// Rule 1: without an override, uploaded log stays in the history.
void OffloadOracle::check_term_end(const TermKey& key, const TermState& term) {
  if (term.uploaded_lsn <= term.end_lsn) return;
  report_.add_count("total: terms with orphaned objects");
  if (term.is_overridden) return;
  report_.add_violation("uploaded_uncommitted",
                        "term={} of {} ends at lsn={}, but has an object to {}", key.second,
                        key.first, term.end_lsn, term.uploaded_lsn);
}

void OffloadOracle::observe_put(const std::string& key, const Bytes& object) {
  const std::optional<ObjectId> id = parse_object_key(key);
  if (!id) return;
  report_.add_trace("put {} term={} [{}, {})", id->stream, id->term, id->begin_lsn, id->end_lsn);
  report_.add_count("total: uploads");
  cluster_id_ = id->cluster_id;
  const auto term = terms_.find({id->stream, id->term});
  const Result<std::vector<Bytes>> parts = read_object_log(*id, object);
  if (term == terms_.end() || !parts)
    return report_.add_violation("invalid_object", "{} is malformed, or of no active term", key);
  std::string log;
  for (const Bytes& part : *parts) log += part.view();
  const uint32_t checksum = compute_checksum(log);
  if (checksums_.try_emplace(key, checksum).first->second != checksum)
    report_.add_violation("object_changed", "{} is uploaded with two different logs", key);
  term->second.uploaded_lsn = std::max(term->second.uploaded_lsn, id->end_lsn);
  check_term_end(term->first, term->second);
  if (on_upload) on_upload(*id, log);
}

bool OffloadOracle::is_needed(const ObjectId& id) const {
  const TermState& term = terms_.at({id.stream, id.term});
  return id.end_lsn > term.end_lsn ||
         (!term.stream->is_deleted && id.end_lsn > term.stream->floor_lsn);
}

/// Rule 6: only what the registry has given up is deleted, and never orphaned log.
void OffloadOracle::observe_removal(const std::string& key) {
  const ObjectId id = parse_object_key(key).value();
  report_.add_trace("remove {} term={} [{}, {})", id.stream, id.term, id.begin_lsn, id.end_lsn);
  report_.add_count("total: deleted objects");
  removed_keys_.insert(key);
  const TermState& term = terms_.at({id.stream, id.term});
  // An override can fork below a floor that the deletion was based on.
  if (!is_needed(id) || id.end_lsn <= term.floor_lsn) return;
  report_.add_violation(id.end_lsn > term.end_lsn ? "deleted_orphan" : "deleted_above_floor",
                        "{} is deleted, with floor_lsn={} and term_end_lsn={}", key,
                        term.stream->floor_lsn, term.end_lsn);
}

/// Rule 7: no fault of the connection or the bucket makes an intact object count as lost.
void OffloadOracle::observe_error(std::string_view message) {
  if (message.find(" is lost: ") == std::string_view::npos) return;
  const size_t index = message.find(" object v1/");
  if (index == std::string_view::npos) return;
  message.remove_prefix(index + std::string_view(" object ").size());
  const std::string key(message.substr(0, message.find(' ')));
  report_.add_count("total: objects found lost");
  if (!lost_keys_.contains(key) && !removed_keys_.contains(key))
    report_.add_violation("intact_object_lost", "{} counts as lost, but is intact", key);
}

/// Rule 6: the floor passes no replica that has a usable slot.
void OffloadOracle::observe_offload_record(const std::string& name, const OffloadRecord& record) {
  StreamState& stream = *terms_.at({name, record.term}).stream;
  report_.add_count("total: offload records with runs", !record.offload.runs.empty());
  if (record.floor_lsn > stream.floor_lsn) {
    stream.floor_lsn = record.floor_lsn;
    for (auto& [key, term] : terms_) {
      if (term.stream == &stream)
        term.floor_lsn = std::max(term.floor_lsn, std::min(record.floor_lsn, term.end_lsn));
    }
    for (const Slot& slot : record.slots) {
      const std::optional<Lsn> lsn =
          find_replica_lsn ? find_replica_lsn(slot.replica) : std::nullopt;
      if (slot.state != SlotState::kActive || lsn.value_or(kMaxLsn) >= record.floor_lsn) continue;
      report_.add_violation("floor_above_replica", "{} has floor_lsn={}, but {} has flush_lsn={}",
                            name, record.floor_lsn, slot.replica, *lsn);
    }
  }
  check_runs("the registry", name, record.system_id, record.offload);
}

/// Rule 3: a run names only objects that have been stored.
void OffloadOracle::check_runs(std::string_view holder, const std::string& name, SystemId system_id,
                               const OffloadState& offload) {
  for (const OffloadedRun& run : offload.runs) {
    for (Lsn lsn = run.begin_lsn; lsn < run.end_lsn;) {
      const ObjectRange range =
          get_object_range({run.begin_lsn, run.stored_end_lsn}, lsn, object_bytes_);
      lsn = range.end_lsn;
      const std::string key = format_object_key(
          {cluster_id_, name, system_id, run.term, range.begin_lsn, range.end_lsn});
      if (server_.objects.contains(key) || removed_keys_.contains(key) || lost_keys_.contains(key))
        continue;
      return report_.add_violation("run_without_object",
                                   "{} has a run with {}, which was never stored", holder, key);
    }
  }
}

/// Rule 3: what an owner has released above its slots is in its durable runs.
void OffloadOracle::check_disk(Machine& machine, const std::string& directory) {
  if (checksums_.empty()) return;
  World world;
  Machine& copy = world.add_machine("copy");
  copy.get_disk().restore_image(machine.get_disk().copy_durable_image());
  const auto journal = OfflineJournal::open(copy.start_process().get_file_system(), directory);
  if (!journal) return;
  std::map<LogId, OfflineJournal::Log> logs;
  for (OfflineJournal::Log& log : (*journal)->list_logs()) logs[log.id] = std::move(log);
  for (const auto& [log_id, log] : logs) {
    if (get_run_id(log_id) != kMetadataRunId || log.metadata.empty()) continue;
    const StreamMetadata metadata = decode_stream_metadata(log.metadata).value();
    const Configuration& configuration = metadata.configuration;
    check_runs(machine.get_name(), configuration.stream, configuration.system_id, metadata.offload);
    if (!metadata.runs.head || !metadata.is_synchronized || !lost_keys_.empty() ||
        metadata.promised_term != configuration.term ||
        configuration.witness.name != machine.get_name()) {
      continue;
    }
    const auto head = logs.find(make_log_id(get_stream_id(log_id), *metadata.runs.head));
    if (head == logs.end()) continue;
    const Lsn start_lsn = head->second.positions.start_lsn;
    Lsn lsn = kMaxLsn;
    for (const Slot& slot : metadata.slot_table.slots) {
      if (slot.state == SlotState::kActive) lsn = std::min(lsn, slot.flush_lsn);
    }
    const std::tuple key(machine.get_name(), head->first.value, configuration.term,
                         configuration.revision);
    lsn = std::max(
        {lsn, metadata.offload_floor_lsn, head_starts_.try_emplace(key, start_lsn).first->second});
    report_.add_count("total: checks of released log", lsn < start_lsn);
    for (const OffloadedRun& run : metadata.offload.runs) {
      if (run.begin_lsn <= lsn) lsn = std::max(lsn, run.end_lsn);
    }
    if (lsn >= start_lsn) continue;
    report_.add_violation("released_unstored_log", "{} has released [{}, {}) of {} without a run",
                          machine.get_name(), lsn, start_lsn, configuration.stream);
  }
}

/// Rule 6: a crash leaks no object for good.
std::string OffloadOracle::find_leak() const {
  // A rollback of the registry lowers the floors, and is not observed.
  std::map<const StreamState*, Lsn> floors;
  for (const RegistryEntry& entry : registry_.read(kOffloadKeyPrefix, Registry::Match::kPrefix)) {
    const std::string name = entry.key.substr(kOffloadKeyPrefix.size());
    const OffloadRecord record = decode_record<OffloadRecord>(entry.value).value();
    floors[terms_.at({name, record.term}).stream] = record.floor_lsn;
    if (record.offload.runs.empty() || terms_.at({name, record.term}).stream->is_deleted) continue;
    return fmt::format("the registry has a run of {} to lsn={}", name,
                       record.offload.runs.back().end_lsn);
  }
  for (const auto& [key, object] : server_.objects) {
    const std::optional<ObjectId> id = parse_object_key(key);
    if (!id) continue;
    const StreamState& stream = *newest_streams_.at(id->stream);
    // A pruned history or a new stream does not show what an override has dropped.
    if (get_override_term(stream.record.active) > id->term) continue;
    const StreamState* owner = terms_.at({id->stream, id->term}).stream;
    if (!owner->is_deleted && id->end_lsn > floors[owner]) continue;
    return key + " is not deleted";
  }
  return "";
}

}  // namespace walwitness::simulation
