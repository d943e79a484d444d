#include "object_store/store_marker.h"

#include <algorithm>
#include <charconv>

#include "base/checksum.h"

namespace walwitness {
namespace {

/// Returns the hexadecimal number that follows `label`, or 0.
uint64_t find_number(std::string_view text, std::string_view label) {
  const size_t index = text.find(label);
  uint64_t value = 0;
  if (index == std::string_view::npos) return value;
  std::from_chars(text.data() + index + label.size(), text.data() + text.size(), value, 16);
  return value;
}

Result<uint64_t> get_store_id(const std::string& url, uint64_t cluster_id,
                              const Result<Bytes>& object) {
  if (!object) return make_error(object.error());
  const Result<StoreMarker> marker = decode_store_marker(object->view());
  if (!marker) {
    return make_error(marker.error().code,
                      "{}/{} {}; restore it, or give --object-store an unused prefix", url,
                      kStoreMarkerKey, marker.error().message);
  }
  if (marker->cluster_id != cluster_id) {
    return make_error(ErrorCode::kWrongSystemId,
                      "{} belongs to another cluster: its marker has cluster_id={:016x}, not "
                      "{:016x}; give --object-store an unused prefix",
                      url, marker->cluster_id, cluster_id);
  }
  return marker->store_id;
}

}  // namespace

std::string encode_store_marker(const StoreMarker& marker) {
  const std::string text =
      fmt::format("walwitness object store 1\ncluster_id={:016x}\nstore_id={:016x}\n",
                  marker.cluster_id, marker.store_id);
  return fmt::format("{}checksum={:08x}\n", text, compute_checksum(text));
}

Result<StoreMarker> decode_store_marker(std::string_view text) {
  // An operator may have restored the marker with an editor.
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  std::string clean_text(text);
  std::erase(clean_text, '\r');
  const StoreMarker marker{find_number(clean_text, "cluster_id="),
                           find_number(clean_text, "store_id=")};
  if (marker.store_id == 0 || encode_store_marker(marker) != clean_text) {
    return make_error(ErrorCode::kCorruption, "is not a valid store marker of version 1");
  }
  return marker;
}

void read_store_id(ObjectStore& store, EventLoop& loop, uint64_t cluster_id,
                   Callback<uint64_t> on_done) {
  store.get_object(
      loop, kStoreMarkerKey,
      [url = store.get_url(), cluster_id, on_done = std::move(on_done)](
          const Result<Bytes>& object) { on_done(get_store_id(url, cluster_id, object)); });
}

void read_or_create_store_id(ObjectStore& store, EventLoop& loop, uint64_t cluster_id,
                             Callback<uint64_t> on_done) {
  // The stored marker decides, since another log host may have created it first.
  const auto read_marker_again = [&store, &loop, cluster_id, on_done](const Status& status) {
    if (!status && status.error().code != ErrorCode::kAlreadyExists) {
      return on_done(make_error(status.error()));
    }
    read_store_id(store, loop, cluster_id, on_done);
  };
  read_store_id(store, loop, cluster_id,
                [&store, &loop, cluster_id, read_marker_again,
                 on_done = std::move(on_done)](Result<uint64_t> store_id) {
                  if (store_id || store_id.error().code != ErrorCode::kNotFound) {
                    return on_done(std::move(store_id));
                  }
                  const StoreMarker marker{cluster_id,
                                           std::max<uint64_t>(loop.generate_random(), 1)};
                  store.put_object(loop, kStoreMarkerKey, {Bytes(encode_store_marker(marker))},
                                   PutMode::kCreate, read_marker_again);
                });
}

}  // namespace walwitness
