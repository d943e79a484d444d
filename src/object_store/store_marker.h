#pragma once

#include "object_store/object_store.h"

namespace walwitness {

inline constexpr char kStoreMarkerKey[] = "cluster";

/// The object that binds a store's PREFIX to one cluster. See docs/disk-format.md.
struct StoreMarker {
  uint64_t cluster_id = 0;
  /// Random and never 0. Log hosts that read the same value share their objects.
  uint64_t store_id = 0;
  friend bool operator==(const StoreMarker&, const StoreMarker&) = default;
};

std::string encode_store_marker(const StoreMarker& marker);
/// Fails with kCorruption.
Result<StoreMarker> decode_store_marker(std::string_view text);

/// Returns the store_id. Fails with kNotFound if the store has no marker, with kWrongSystemId if it
/// has that of another cluster, with kCorruption, or with an error of the store.
void read_store_id(ObjectStore& store, EventLoop& loop, uint64_t cluster_id,
                   Callback<uint64_t> on_done);
/// Like read_store_id, but first creates a missing marker. Concurrent callers get one store_id if
/// the store honors PutMode::kCreate.
void read_or_create_store_id(ObjectStore& store, EventLoop& loop, uint64_t cluster_id,
                             Callback<uint64_t> on_done);

}  // namespace walwitness
