#include "witness/host/stream_directory.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/logging.h"
#include "journal/short_recovery.h"

namespace walwitness {
namespace {

constexpr Duration kCheckpointTimeout = std::chrono::seconds(1);
constexpr Duration kIgnoredCopyInterval = std::chrono::seconds(10);

/// Returns true if another copy on this host, with `ignored_rank`, can hold no log that is needed.
bool replaces_other_copy(const Stream& stream, const CopyRank& ignored_rank) {
  const StreamMetadata& metadata = stream.get_metadata();
  if (metadata.deleted_term > ignored_rank.term) return true;
  const std::optional<StreamStatus> status = stream.get_status();
  const ArchiveState& archive = metadata.archive;
  return status && status->role == WitnessRole::kServing && status->is_primary_connected &&
         !status->is_backfilling && !archive.has_gap() &&
         status->start_lsn <= archive.archived_lsn.value_or(kMaxLsn);
}

Status check_log_owner(const std::string& directory, const std::string& witness_name, LogId log_id,
                       std::string_view encoded) {
  if (get_run_id(log_id) != kMetadataRunId || encoded.empty()) return {};
  const Result<StreamMetadata> metadata = decode_stream_metadata(encoded);
  const Status status =
      metadata ? check_witness_name(*metadata, witness_name) : make_error(metadata.error());
  if (status) return {};
  return make_error(status.error().code, "cannot use data directory {}: {}", directory,
                    status.error().message);
}

}  // namespace

StreamDirectory::StreamDirectory(const WitnessLoops& loops, const WitnessOptions& options,
                                 const AdapterMap& adapters, OffloadHost& offload_host)
    : loops_(loops),
      options_(options),
      shard_stream_counts_(loops.shards.size()),
      device_stream_counts_(loops.devices.size()) {
  while (devices_.size() < loops.devices.size()) devices_.emplace_back(host_stream_count_);
  for (Device& device : devices_) {
    device.on_growth = [this] {
      for (Shard& shard : shards_) shard.post([&shard] { shard.handle_space_change(); });
    };
  }
  for (EventLoop* loop : loops.shards) {
    const std::vector<EventLoop*>& forwarders = loops.forwarders;
    EventLoop* forwarder =
        forwarders.empty() ? nullptr : forwarders[shards_.size() % forwarders.size()];
    shards_.emplace_back(*loop, forwarder, options.name, options.stream, adapters, offload_host);
  }
}

template <typename Value>
void StreamDirectory::gather(const std::vector<EventLoop*>& loops,
                             std::function<Value(size_t index)> work,
                             std::function<void(std::vector<Value>)> on_done) {
  struct Gathering {
    std::vector<Value> values;
    size_t missing_count;
    std::function<void(std::vector<Value>)> on_done;
  };
  const auto gathering = std::make_shared<Gathering>(
      Gathering{std::vector<Value>(loops.size()), loops.size(), std::move(on_done)});
  for (size_t index = 0; index < loops.size(); ++index) {
    loops[index]->post(lifetime_.guard([this, work, gathering, index] {
      loops_.control->post(lifetime_.guard([gathering, index, value = work(index)]() mutable {
        gathering->values[index] = std::move(value);
        if (--gathering->missing_count > 0) return;
        std::exchange(gathering->on_done, {})(std::move(gathering->values));
      }));
    }));
  }
}

void StreamDirectory::recover(const std::vector<JournalOptions>& journal_options,
                              Callback<void> on_done) {
  gather<Status>(
      loops_.devices,
      [this, journal_options](size_t index) -> Status {
        JournalOptions options = journal_options[index];
        if (!loops_.writers.empty()) options.writer_loop = loops_.writers[index];
        options.check_metadata = std::bind_front(check_log_owner, options.directory, options_.name);
        ASSIGN_OR_RETURN(devices_[index].journal, open_journal(*loops_.devices[index], options));
        return {};
      },
      [this, on_done](const std::vector<Status>& statuses) {
        for (const Status& status : statuses) {
          if (!status) return on_done(status);
        }
        recover_streams(on_done);
      });
}

void StreamDirectory::recover_streams(Callback<void> on_done) {
  using RunsByStream = std::map<StreamKey, std::vector<RunId>>;
  RunsByStream all_runs;
  for (size_t index = 0; index < devices_.size(); ++index) {
    for (const LogId log_id : devices_[index].journal->list_recovered_logs()) {
      all_runs[{index, get_stream_id(log_id)}].push_back(get_run_id(log_id));
    }
  }
  const auto shard_runs = std::make_shared<std::vector<RunsByStream>>(shards_.size());
  std::vector<size_t> recovered_counts(shards_.size());
  for (const auto& entry : all_runs) {
    const size_t shard_index = choose_shard(entry.first.device_index, recovered_counts);
    ++recovered_counts[shard_index];
    (*shard_runs)[shard_index].insert(entry);
    used_keys_.insert(entry.first);
  }
  using ShardResult = Result<std::vector<RecoveredStream>>;
  gather<ShardResult>(
      loops_.shards,
      [this, shard_runs](size_t index) -> ShardResult {
        std::vector<RecoveredStream> streams;
        for (const auto& [key, runs] : (*shard_runs)[index]) {
          ASSIGN_OR_RETURN(const Stream* stream,
                           shards_[index].recover_stream(devices_[key.device_index], key, runs));
          if (!stream) continue;
          const StreamMetadata& metadata = stream->get_metadata();
          streams.push_back({{index, key},
                             metadata.configuration.stream,
                             CopyRank(metadata, stream->get_flush_lsn())});
        }
        return streams;
      },
      [this, on_done](const std::vector<ShardResult>& results) {
        std::vector<RecoveredStream> streams;
        for (const ShardResult& result : results) {
          if (!result) return on_done(make_error(result.error()));
          streams.insert(streams.end(), result->begin(), result->end());
        }
        start_streams(std::move(streams));
        on_done({});
      });
}

/// Two devices hold the same stream if one of them was absent or replaced for a time. The copy with
/// the newest log is used, under the highest promise of all copies.
void StreamDirectory::start_streams(std::vector<RecoveredStream> streams) {
  std::map<std::string, Term> promised_terms;
  for (const RecoveredStream& stream : streams) {
    promised_terms[stream.name] = std::max(promised_terms[stream.name], stream.rank.promised_term);
  }
  std::ranges::stable_sort(streams, std::greater(), &RecoveredStream::rank);
  for (const RecoveredStream& stream : streams) {
    Shard& shard = get_shard(stream.location);
    const StreamKey key = stream.location.key;
    if (locations_.contains(stream.name)) {
      log_warning("stream {}: ignoring a second copy with term={} and end_lsn={} in {}",
                  stream.name, stream.rank.term, stream.rank.end_lsn,
                  options_.data_directories[key.device_index]);
      std::unique_ptr<Timer>& timer = ignored_copy_timers_[key];
      timer = loops_.control->create_timer([this, stream] { collect_ignored_copy(stream); });
      timer->start(kIgnoredCopyInterval);
      continue;
    }
    add_location(stream.name, stream.location);
    shard.post(
        [&shard, key, term = promised_terms[stream.name]] { shard.start_stream(key, term); });
  }
  for (size_t index = 0; index < devices_.size(); ++index) {
    if (may_have_recovered_short(*devices_[index].journal)) save_short_recovery(index);
  }
}

void StreamDirectory::collect_ignored_copy(const RecoveredStream& ignored) {
  const StreamKey key = ignored.location.key;
  ignored_copy_timers_.at(key)->start(kIgnoredCopyInterval);
  const auto delete_copy = lifetime_.guard([this, ignored, key](const Configuration& current) {
    if (ignored_copy_timers_.erase(key) == 0) return;
    log_info("stream {}: deleting the log of the second copy in {}", ignored.name,
             options_.data_directories[key.device_index]);
    post_to_stream(ignored.location, [current](Stream& copy) { copy.discard_log(current); });
  });
  post_to_stream(locations_.at(ignored.name),
                 [control = loops_.control, rank = ignored.rank, delete_copy](Stream& stream) {
                   if (!replaces_other_copy(stream, rank)) return;
                   control->post(std::bind_front(delete_copy, stream.get_metadata().configuration));
                 });
}

void StreamDirectory::save_short_recovery(size_t device_index) {
  // The initial count is this function's own, for a device without streams.
  const auto pending_count = std::make_shared<size_t>(1);
  const Task count_save = lifetime_.guard([this, device_index, pending_count] {
    if (--*pending_count > 0) return;
    loops_.devices[device_index]->post(lifetime_.guard(
        [this, device_index] { acknowledge_short_recovery(*devices_[device_index].journal); }));
  });
  for (const auto& [name, location] : locations_) {
    if (location.key.device_index != device_index) continue;
    ++*pending_count;
    post_to_stream(location, [control = loops_.control, count_save](Stream& stream) {
      stream.save_metadata([control, count_save](const Status& status) {
        if (status) control->post(count_save);
      });
    });
  }
  count_save();
}

/// Each shard that a device uses is a lane of it, so devices share shards only if there are too
/// few.
size_t StreamDirectory::choose_shard(size_t device_index,
                                     const std::vector<size_t>& stream_counts) const {
  size_t best_index = device_index % shards_.size();
  for (size_t index = best_index; index < shards_.size(); index += devices_.size()) {
    if (stream_counts[index] < stream_counts[best_index]) best_index = index;
  }
  return best_index;
}

void StreamDirectory::add_location(const std::string& name, const Location& location) {
  locations_[name] = location;
  ++shard_stream_counts_[location.shard_index];
  ++device_stream_counts_[location.key.device_index];
}

void StreamDirectory::close(std::function<void(std::vector<Watermark>)> on_done) {
  gather<Status>(
      loops_.shards,
      [this](size_t index) {
        shards_[index].close_all_streams();
        return Status();
      },
      [this, on_done](const std::vector<Status>&) {
        close_devices([this, on_done] {
          std::vector<Watermark> watermarks;
          watermarks.reserve(devices_.size());
          for (const Device& device : devices_)
            watermarks.push_back(device.journal->get_watermark());
          on_done(std::move(watermarks));
        });
      });
}

void StreamDirectory::close_devices(Task on_done) {
  close_timer_ = loops_.control->create_timer(std::move(on_done));
  close_timer_->start(kCheckpointTimeout);
  open_device_count_ = devices_.size();
  const Task count_device = lifetime_.guard([this] {
    if (--open_device_count_ == 0 && close_timer_->is_started()) close_timer_->start({});
  });
  for (size_t index = 0; index < devices_.size(); ++index) {
    loops_.devices[index]->post(lifetime_.guard([this, index, count_device] {
      devices_[index].journal->write_checkpoint(
          [control = loops_.control, count_device] { control->post(count_device); });
    }));
  }
}

const StreamDirectory::Location* StreamDirectory::find_location(const std::string& name) const {
  const auto entry = locations_.find(name);
  return entry == locations_.end() ? nullptr : &entry->second;
}

Result<StreamKey> StreamDirectory::allocate_key() {
  std::optional<size_t> device_index;
  const auto rank_device = [this](size_t index) {
    return std::pair(!devices_[index].journal->check_read_progress(), device_stream_counts_[index]);
  };
  for (size_t index = 0; index < devices_.size(); ++index) {
    if (devices_[index].check_health() &&
        (!device_index || rank_device(index) < rank_device(*device_index))) {
      device_index = index;
    }
  }
  if (!device_index) {
    return make_error(ErrorCode::kIoError,
                      "every device of witness {} has failed, is stalled or is full",
                      options_.name);
  }
  StreamKey key{*device_index};
  do {
    key.stream_id = static_cast<StreamId>(loops_.control->generate_random());
  } while (!used_keys_.insert(key).second);
  return key;
}

Result<const StreamDirectory::Location*> StreamDirectory::create_stream(const std::string& name) {
  ASSIGN_OR_RETURN(const StreamKey key, allocate_key());
  const Location location{choose_shard(key.device_index, shard_stream_counts_), key};
  add_location(name, location);
  Shard& shard = get_shard(location);
  shard.post([&shard, &device = devices_[key.device_index], key, name] {
    shard.create_stream(device, key, {.configuration = {.stream = name}});
  });
  return find_location(name);
}

/// The stream keeps its shard, so that no request falls between the two copies.
bool StreamDirectory::replace_failed_copy(const std::string& name) {
  Location& location = locations_.at(name);
  if (!devices_[location.key.device_index].journal->get_failure()) return false;
  const Result<StreamKey> key = allocate_key();
  if (!key) return false;
  const StreamKey failed_key = std::exchange(location.key, *key);
  --device_stream_counts_[failed_key.device_index];
  ++device_stream_counts_[key->device_index];
  log_warning("stream {}: leaving the failed device {} for {}", name,
              options_.data_directories[failed_key.device_index],
              options_.data_directories[key->device_index]);
  Shard& shard = get_shard(location);
  shard.post([&shard, &device = devices_[key->device_index], failed_key, key = *key, name] {
    const StreamMetadata& failed = shard.get_stream(failed_key).get_metadata();
    StreamMetadata metadata{.configuration = {.stream = name},
                            .promised_term = failed.promised_term,
                            .deleted_term = failed.deleted_term,
                            .created_term = failed.created_term};
    shard.close_stream(failed_key);
    shard.create_stream(device, key, std::move(metadata));
  });
  return true;
}

void StreamDirectory::post_to_stream(const Location& location, std::function<void(Stream&)> task) {
  Shard& shard = get_shard(location);
  shard.post([&shard, key = location.key, task = std::move(task)] {
    if (Stream* stream = shard.find_stream(key)) task(*stream);
  });
}

void StreamDirectory::collect_status(const std::string& stream,
                                     std::function<void(WitnessMetrics)> on_done) {
  std::optional<StreamKey> key;
  if (const Location* location = find_location(stream)) key = location->key;
  gather<WitnessMetrics>(
      loops_.shards,
      [this, key, stream](size_t index) {
        Shard& shard = shards_[index];
        WitnessMetrics part;
        part.status.orphans = shard.list_orphans(stream);
        if (stream.empty()) {
          part.status.streams = shard.list_stream_statuses();
          part.acknowledge_latency_ns = shard.get_acknowledge_latency();
        } else if (const Stream* selected = key ? shard.find_stream(*key) : nullptr) {
          if (auto status = selected->get_status()) part.status.streams = {std::move(*status)};
        }
        return part;
      },
      [this, on_done = std::move(on_done)](std::vector<WitnessMetrics> parts) {
        WitnessMetrics metrics{.status = {.name = options_.name}};
        HostStatus& host = metrics.status;
        for (WitnessMetrics& part : parts) {
          std::ranges::move(part.status.streams, std::back_inserter(host.streams));
          std::ranges::move(part.status.orphans, std::back_inserter(host.orphans));
          metrics.acknowledge_latency_ns.merge(part.acknowledge_latency_ns);
        }
        bool has_working_device = false;
        for (const Device& device : devices_) {
          const JournalSpace space = device.journal->get_space();
          host.disk_bytes += space.disk_bytes;
          if (const Status health = device.check_health(); !health) {
            host.failure = health.error().message;
            ++metrics.failed_device_count;
            continue;
          }
          has_working_device = true;
          host.usable_bytes += space.usable_bytes;
          host.live_bytes += space.live_bytes;
          host.has_hung_reads |= !device.journal->check_read_progress();
          host.is_catch_up_starved |= device.journal->is_starving_readers();
          host.missing_bytes += space.max_usable_bytes - space.usable_bytes;
        }
        if (has_working_device) host.failure.clear();
        on_done(std::move(metrics));
      });
}

void StreamDirectory::discard_orphans(const std::string& stream,
                                      std::function<void(uint64_t)> on_done) {
  gather<uint64_t>(
      loops_.shards,
      [this, stream](size_t index) {
        const uint64_t byte_count = sum_orphaned_bytes(shards_[index].list_orphans(stream));
        shards_[index].discard_orphans(stream);
        return byte_count;
      },
      [on_done = std::move(on_done)](const std::vector<uint64_t>& byte_counts) {
        on_done(std::reduce(byte_counts.begin(), byte_counts.end()));
      });
}

std::vector<JournalStatistics> StreamDirectory::list_journal_statistics() const {
  std::vector<JournalStatistics> statistics;
  statistics.reserve(devices_.size());
  for (const Device& device : devices_) statistics.push_back(device.journal->get_statistics());
  return statistics;
}

}  // namespace walwitness
