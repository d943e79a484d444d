#pragma once

#include "registry/offload_record.h"
#include "witness/offload/object_reader.h"
#include "witness/offload/run_list.h"
#include "witness/storage/stream_metadata.h"

namespace walwitness {

/// The part of a stream's log that is in the object store. The runs are in the stream's metadata,
/// and follow its history. Every change but truncate and clear starts a save.
///
/// No object counts that ends at or below the floor, because it may be deleted at any time.
class OffloadedLog {
 public:
  OffloadedLog(OffloadContext& context, MetadataStore& store);

  const OffloadedRuns& get_runs() const { return state_.runs; }
  Lsn get_floor_lsn() const { return metadata_.offload_floor_lsn; }
  /// Returns the end of the log from `lsn` on that the device need not keep.
  Lsn skip_durable_log(Lsn lsn) const;
  /// Returns true if the host has a store, or had one when it offloaded the runs.
  bool has_store() const { return context_.host.store || !state_.runs.empty(); }
  /// Fails unless the host's store is known, and is that of the runs.
  Status check_store() const;
  /// Also fails if the store's last answers suggest that a read would.
  Status check_readable() const;
  const std::optional<Error>& get_read_error() const { return reader_.get_last_error(); }
  ObjectId create_object_id(Term term, ObjectRange range) const;

  /// Takes the registry's values, as one watch has delivered them. Either can be null.
  void set_records(std::shared_ptr<const StreamRecord> stream_record,
                   std::shared_ptr<const OffloadRecord> offload_record);
  /// Returns nullptr unless the registry has a record for this stream, rather than a former one.
  const OffloadRecord* find_record() const;
  /// Returns true if the watch has shown `witness_name` as the owner of the stream's term. It has
  /// then also shown every floor that an earlier owner has reported.
  bool is_recorded_owner(std::string_view witness_name) const;

  /// Adds the runs of `state` that are in this host's store and the stream's history, up to
  /// `end_lsn`. Does nothing if that would exceed OffloadState::kMaxRunCount.
  void add_runs(const OffloadState& state, Lsn end_lsn = kMaxLsn);
  /// The same for those objects of a listing that end above `begin_lsn`.
  void add_listed_objects(const std::vector<ObjectId>& objects, Lsn begin_lsn,
                          Lsn end_lsn = kMaxLsn);
  /// Drops what the stream's term has replaced; see get_object_history.
  void drop_replaced_log();
  /// Takes over the floor and the runs of the registry's record.
  void adopt_record(Lsn end_lsn = kMaxLsn);
  bool has_room_for(const ObjectId& id) const;
  /// Adds an object that this witness has stored, if there is room for it.
  void add_uploaded_object(const ObjectId& id);
  void raise_floor(Lsn floor_lsn);
  void truncate(Lsn end_lsn);
  void clear() { truncate(Lsn{}); }

  /// As ObjectReader::read_object. A run must contain `begin_lsn`. A lost object leaves its run.
  void read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done);
  /// Reads those of `objects` that are in a run, one at a time and the last first, so that each
  /// lost one leaves its run. Stops at the first that the store neither returns nor reports as
  /// lost.
  void verify_objects(std::vector<ObjectId> objects);
  void handle_tick(TimePoint now) { reader_.handle_tick(now); }

 private:
  void store_runs(const OffloadedRuns& added);
  ObjectId locate_object(const OffloadedRun& run, Lsn lsn) const;
  bool contains_object(const ObjectId& id) const;
  void verify_next_object();
  void drop_lost_object(const ObjectId& id, const Error& error);

  OffloadContext& context_;
  MetadataStore& store_;
  StreamMetadata& metadata_;
  OffloadState& state_;
  uint64_t grid_bytes_;
  ObjectReader reader_;
  std::shared_ptr<const StreamRecord> stream_record_;
  std::shared_ptr<const OffloadRecord> offload_record_;
  /// The end of the last lost object. The runs of others may still list it, so they count from
  /// here.
  Lsn lost_end_lsn_;
  /// The last one is being read.
  std::vector<ObjectId> unverified_objects_;
};

}  // namespace walwitness
