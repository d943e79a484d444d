#pragma once

#include <map>
#include <memory>

#include "witness/adapter.h"
#include "witness/retention/space_reservation.h"
#include "witness/storage/stream_log.h"

namespace walwitness {

using AdapterMap = std::map<DatabaseKind, std::shared_ptr<Adapter>>;

/// What the streams of one shard share.
struct ShardContext {
  EventLoop& loop;
  EventLoop* forwarder_loop;
  const std::string& witness_name;
  const StreamOptions& options;
  const AdapterMap& adapters;
  OffloadContext offload;
  Histogram acknowledge_latency_ns;
  /// The latest end of a stream's forwarding interval; see LogForwarder.
  TimePoint last_forward_deadline;
};

/// What the parts of one stream share. Everything it refers to outlives those parts.
struct StreamContext {
  ShardContext& shard;
  Device& device;
  MetadataStore& store;
  StreamMetadata& metadata;
  StreamLog& log;
  StreamAdapter& adapter;
  const SpaceReservation& reservation;

  /// Returns what the stream counts for in the host cap of the others.
  uint64_t get_occupied_bytes() const {
    return log.get_stored_bytes() + reservation.get_unused_bytes();
  }
  const std::string& get_name() const { return metadata.configuration.stream; }
  Lsn get_commit_lsn() const { return std::min(metadata.commit_lsn, log.get_end_lsn()); }
  bool is_sealed() const { return metadata.promised_term > metadata.configuration.term; }
  /// The next three require that the configuration lists this witness.
  bool is_mirror() const { return metadata.configuration.witness.name != shard.witness_name; }
  bool is_leaving() const {
    return find_witness(metadata.configuration, shard.witness_name)->state ==
           WitnessState::kLeaving;
  }
  /// Returns true if another witness is taking over the log and the slots as they are.
  bool is_frozen() const { return is_sealed() || is_leaving(); }
  /// Continues the log at `start_lsn`, a committed record boundary above its end. The gap is left
  /// to the backfill. Survives a crash only after the next save.
  void skip_log(Lsn start_lsn) const {
    log.start_head(start_lsn);
    metadata.commit_lsn = std::max(metadata.commit_lsn, start_lsn);
  }
  /// As StreamLog::read. A sealed stream's reads are never paced, because commits wait while a new
  /// primary or witness copies its log.
  void read_log(Lsn begin_lsn, size_t max_bytes, ReadPriority priority,
                Callback<Bytes> on_done) const {
    log.read(begin_lsn, max_bytes, is_sealed() ? ReadPriority::kForeground : priority,
             std::move(on_done));
  }
  /// Returns a source per member other than this witness, witnesses first.
  std::vector<std::unique_ptr<LogSource>> create_sources(const std::vector<Member>& witnesses,
                                                         const std::vector<Member>& databases,
                                                         const std::string& adapter_metadata) const;
};

}  // namespace walwitness
