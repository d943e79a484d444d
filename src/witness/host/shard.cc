#include "witness/host/shard.h"

#include "base/check.h"

namespace walwitness {
namespace {

/// A shard with more streams spreads their ticks over kKeepaliveInterval, so that no commit waits
/// for all of them. A PostgreSQL stream's tick sends a query to each standby.
constexpr size_t kMinStreamsPerTick = 4;
/// Per kKeepaliveInterval, which bounds the wake-ups of a shard with many idle streams.
constexpr size_t kMaxTickCount = 10;

}  // namespace

Result<Stream*> Shard::recover_stream(Device& device, StreamKey key,
                                      const std::vector<RunId>& runs) {
  Journal& journal = *device.journal;
  const auto open_log = [&](RunId run_id) {
    return journal.open_log(context_.loop, make_log_id(key.stream_id, run_id));
  };
  std::vector<RunId> data_runs = runs;
  std::erase(data_runs, kMetadataRunId);
  std::unique_ptr<LogStore> metadata_log = open_log(kMetadataRunId);
  if (metadata_log->get_metadata().empty()) {
    for (const RunId run_id : data_runs) journal.remove_log(open_log(run_id));
    journal.remove_log(std::move(metadata_log));
    return static_cast<Stream*>(nullptr);
  }
  ASSIGN_OR_RETURN(StreamMetadata metadata, decode_stream_metadata(metadata_log->get_metadata()));
  if (!context_.adapters.contains(metadata.configuration.database)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stream {} has database kind={}, for which this witness has no adapter",
                      metadata.configuration.stream,
                      static_cast<int>(metadata.configuration.database));
  }
  std::unique_ptr<Stream>& stream = streams_[key].stream;
  stream = std::make_unique<Stream>(context_, device, key.stream_id, std::move(metadata_log),
                                    std::move(metadata), data_runs);
  return stream.get();
}

void Shard::create_stream(Device& device, StreamKey key, StreamMetadata metadata) {
  streams_[key].stream = std::make_unique<Stream>(
      context_, device, key.stream_id,
      device.journal->open_log(context_.loop, make_log_id(key.stream_id, kMetadataRunId)),
      std::move(metadata), std::vector<RunId>());
  start_stream(key, Term{});
}

void Shard::start_stream(StreamKey key, Term promised_term) {
  streams_.at(key).is_started = true;
  get_stream(key).start(promised_term);
  if (tick_timer_) return;
  tick_timer_ = context_.loop.create_timer([this] { handle_tick(); });
  tick_timer_->start(kKeepaliveInterval);
}

void Shard::close_all_streams() {
  tick_timer_.reset();
  streams_.clear();
}

void Shard::handle_space_change() {
  for (const auto& [key, entry] : streams_) {
    if (entry.is_started) entry.stream->handle_space_change();
  }
}

Stream* Shard::find_stream(StreamKey key) {
  return streams_.contains(key) ? &get_stream(key) : nullptr;
}

std::vector<StreamStatus> Shard::list_stream_statuses() const {
  std::vector<StreamStatus> statuses;
  for (const auto& [key, entry] : streams_) {
    if (!entry.is_started) continue;
    if (auto status = entry.stream->get_status()) statuses.push_back(std::move(*status));
  }
  return statuses;
}

std::vector<OrphanStatus> Shard::list_orphans(const std::string& stream) const {
  std::vector<OrphanStatus> orphans;
  for (const auto& [key, entry] : streams_) {
    for (OrphanStatus& orphan : entry.stream->list_orphans()) {
      if (stream.empty() || orphan.stream == stream) orphans.push_back(std::move(orphan));
    }
  }
  return orphans;
}

void Shard::discard_orphans(const std::string& stream) {
  for (const auto& [key, entry] : streams_) {
    if (entry.stream->get_metadata().configuration.stream == stream)
      entry.stream->discard_orphans();
  }
}

void Shard::handle_tick() {
  const size_t last_index = std::max<size_t>(streams_.size(), 1) - 1;
  const size_t streams_per_tick = std::max(kMinStreamsPerTick, last_index / kMaxTickCount + 1);
  const size_t tick_count = last_index / streams_per_tick + 1;
  tick_timer_->start(kKeepaliveInterval / tick_count);
  const TimePoint now = context_.loop.get_time();
  auto entry = streams_.lower_bound(next_tick_key_);
  for (size_t count = 0; count < streams_per_tick && entry != streams_.end(); ++count, ++entry) {
    if (entry->second.is_started) entry->second.stream->handle_tick(now);
  }
  next_tick_key_ = entry == streams_.end() ? StreamKey{} : entry->first;
}

}  // namespace walwitness
