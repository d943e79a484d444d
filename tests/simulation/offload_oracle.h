#pragma once

#include <map>
#include <set>

#include "object_store/object_key.h"
#include "registry/offload_record.h"
#include "tests/environment/object_server.h"
#include "tests/simulation/report.h"

namespace walwitness::simulation {

/// Checks every upload, deletion and OffloadRecord against the registry's history, and the log
/// hosts' disks against the store. The rules are those of journal/object-store.md.
class OffloadOracle {
 public:
  OffloadOracle(World& world, Report& report, ObjectServer& server, uint64_t object_bytes);

  /// Optional. Receives the log of each upload.
  std::function<void(const ObjectId& id, std::string_view log)> on_upload;
  /// Optional. Returns the end of a replica's durable log, if it has never lost any.
  std::function<std::optional<Lsn>(const std::string& replica)> find_replica_lsn;

  /// A fault has removed or damaged the object.
  void record_loss(const std::string& key) { lost_keys_.insert(key); }
  /// Checks what a power loss would leave of the journal in `directory`, which must be undamaged.
  void check_disk(Machine& machine, const std::string& directory);
  /// Returns an object or a record that should be gone now that no replica lags, or "".
  std::string find_leak() const;

 private:
  /// A stream from its creation to its deletion.
  struct StreamState {
    StreamRecord record;
    /// The highest that the registry has had.
    Lsn floor_lsn;
    bool is_deleted = false;
  };
  struct TermState {
    StreamState* stream = nullptr;
    /// Where a later term has started.
    Lsn end_lsn = kMaxLsn;
    /// The highest end of an upload.
    Lsn uploaded_lsn;
    /// The highest floor that the registry has had within the term's log.
    Lsn floor_lsn;
    /// That later term came from an override.
    bool is_overridden = false;
  };
  using TermKey = std::pair<std::string, Term>;

  void observe_stream_record(const StreamRecord& record);
  void observe_offload_record(const std::string& name, const OffloadRecord& record);
  void observe_put(const std::string& key, const Bytes& object);
  void observe_removal(const std::string& key);
  void observe_error(std::string_view message);
  void check_term_end(const TermKey& key, const TermState& term);
  void check_runs(std::string_view holder, const std::string& name, SystemId system_id,
                  const OffloadState& offload);
  bool is_needed(const ObjectId& id) const;

  RegistryServer& registry_;
  Report& report_;
  ObjectServer& server_;
  uint64_t object_bytes_;
  uint64_t cluster_id_ = 0;
  std::deque<StreamState> streams_;
  std::map<std::string, StreamState*> newest_streams_;
  std::map<TermKey, TermState> terms_;
  /// The checksum of each uploaded object's log.
  std::map<std::string, uint32_t> checksums_;
  std::set<std::string> removed_keys_;
  std::set<std::string> lost_keys_;
  /// By host, head run, term and revision: its start when it was first seen.
  std::map<std::tuple<std::string, uint64_t, Term, uint64_t>, Lsn> head_starts_;
};

}  // namespace walwitness::simulation
