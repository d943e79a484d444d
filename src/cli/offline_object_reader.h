#pragma once

#include <map>

#include "object_store/object_key.h"
#include "object_store/object_store.h"
#include "walwitness/lifetime.h"
#include "witness/storage/stream_metadata.h"

namespace walwitness {

/// Reads the offloaded log of one stream for an export, a few objects ahead. Every method blocks,
/// and runs the loop.
class OfflineObjectReader {
 public:
  /// Fails unless `store` is the one that holds the runs of `metadata`.
  static Result<std::unique_ptr<OfflineObjectReader>> open(SystemLoop& loop, ObjectStore& store,
                                                           const StreamMetadata& metadata);

  /// Returns at least one verified byte from `lsn`, which lies in `run`. The result can exceed the
  /// run. An error for a missing or damaged object says where the stored log continues.
  Result<Bytes> read_log(const OffloadedRun& run, Lsn lsn);

 private:
  OfflineObjectReader(SystemLoop& loop, ObjectStore& store, const Configuration& configuration,
                      uint64_t cluster_id);

  ObjectId get_object_id(const OffloadedRun& run, Lsn lsn) const;
  void start_download(const ObjectId& id);
  /// Retries while the store is unreachable or throttles, for a limited time.
  Result<Bytes> wait_for_object(const ObjectId& id);
  Status load_object(const OffloadedRun& run, Lsn lsn);
  /// Returns the start of the first listed object after `id` in `run`, or the end of the run.
  Result<Lsn> find_next_object(const OffloadedRun& run, const ObjectId& id);

  SystemLoop& loop_;
  ObjectStore& store_;
  const DatabaseKind database_;
  /// Without a term and a range.
  const ObjectId stream_id_;
  /// By key. nullopt while the request is outstanding.
  std::map<std::string, std::optional<Result<Bytes>>> downloads_;
  ObjectId loaded_id_;
  /// The log of loaded_id_, by the first LSN of each block.
  std::map<Lsn, Bytes> loaded_blocks_;
  Lifetime lifetime_;
};

}  // namespace walwitness
