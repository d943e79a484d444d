#pragma once

#include <map>

#include "protocol/status_messages.h"
#include "witness/offload/object_rules.h"
#include "witness/offload/offload_context.h"

namespace walwitness {

/// Deletes the objects that the registry shows to be unneeded, for the streams that this host owns
/// and for deleted ones. The same listings show the recorded objects that are missing. Lists one
/// stream at a time. Used only on the control loop.
class ObjectCollector {
 public:
  /// `on_missing` receives objects of one stream that a listing has omitted, in rising order.
  ObjectCollector(EventLoop& loop, OffloadHost& host, std::string witness_name,
                  const StreamOptions& options,
                  std::function<void(std::vector<ObjectId>)> on_missing);

  /// Takes the registry's values, as one watch has delivered them. Either can be null.
  void set_records(const std::string& stream, std::shared_ptr<const StreamRecord> stream_record,
                   std::shared_ptr<const OffloadRecord> offload_record);
  /// Returns the orphaned log that the last listings have found. An empty `stream` selects all.
  std::vector<OrphanStatus> list_orphans(const std::string& stream) const;
  /// Deletes that log soon, and returns its size. After a restart it can be reported again.
  uint64_t discard_orphans(const std::string& stream);

 private:
  struct StreamState {
    std::shared_ptr<const StreamRecord> stream_record;
    std::shared_ptr<const OffloadRecord> offload_record;
    /// The next sweep is due at the later of these.
    TimePoint due_time;
    TimePoint earliest_time;
    /// By the term that wrote it.
    std::map<Term, OrphanStatus> orphans;
    /// Orphaned log of the terms up to this one may be deleted.
    Term discarded_term;
  };

  void start_sweep();
  void judge_objects(const std::vector<ObjectId>& objects);
  void find_missing_objects(const OffloadRecord& record, const std::vector<ObjectId>& objects);
  void remove_objects();
  void record_failure(const Error& error);

  EventLoop& loop_;
  OffloadHost& host_;
  std::string witness_name_;
  const StreamOptions& options_;
  std::function<void(std::vector<ObjectId>)> on_missing_;
  std::map<std::string, StreamState> streams_;
  /// Empty between sweeps.
  std::string swept_stream_;
  std::vector<ObjectId> unneeded_objects_;
  size_t removal_count_ = 0;
  bool has_failed_ = false;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
