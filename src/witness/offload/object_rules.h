#pragma once

#include "object_store/object_key.h"
#include "registry/offload_record.h"

namespace walwitness {

struct ObjectVerdict {
  /// The stream, or a later one that the registry does not show, may read the object.
  bool is_needed = false;
  /// The object's log from here on is not in the stream's history, and can be the only copy of
  /// acknowledged commits. nullopt if there is none.
  std::optional<Lsn> orphaned_lsn;
};

/// Decides whether an object under the stream's prefix may be deleted. Performs no I/O.
ObjectVerdict judge_object(const ObjectId& id, const StreamRecord& stream,
                           const OffloadRecord& offload);

}  // namespace walwitness
