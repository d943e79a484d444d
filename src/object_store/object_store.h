#pragma once

#include <string>
#include <vector>

#include "walwitness/event_loop.h"

namespace walwitness {

inline constexpr size_t kMaxObjectKeyBytes = 512;
inline constexpr size_t kMaxObjectBytes = 64 * kMiB;

/// A key is relative to the store's PREFIX. It has at most kMaxObjectKeyBytes, and consists of
/// segments that "/" separates. A segment has characters of [A-Za-z0-9._-], and does not start
/// with ".". No key may be a leading part of another that ends at a segment.
Status validate_object_key(std::string_view key);

enum class PutMode : uint8_t {
  kReplace,
  /// Fails with kAlreadyExists if the key has an object, also one that an earlier attempt of the
  /// same call has stored. Some servers ignore the condition.
  kCreate,
};

struct ListedObject {
  std::string key;
  uint64_t size = 0;
  friend auto operator<=>(const ListedObject&, const ListedObject&) = default;
};

struct ObjectPage {
  /// In no specified order. May be empty although more pages follow.
  std::vector<ListedObject> objects;
  /// Empty on the last page.
  std::string continuation_token;
};

/// A store of whole objects that all log hosts of a cluster share. See journal/object-store.md.
///
/// Every method is thread-safe and does not block. `on_done` runs on `loop`, never inside the call.
/// Requests complete in any order and cannot be cancelled, so guard `on_done` with a Lifetime.
/// Destruction drops the outstanding callbacks, and must precede that of the loops.
///
/// A put or remove that failed may have taken effect, or may take effect later. A store repeats a
/// request a few times at most, so the caller retries with backoff after any of these errors:
///   kUnavailable, kTimeout  the store is down or unreachable
///   kOverloaded             the store throttles requests
///   kPermissionDenied       the credentials are missing, wrong or expired
///   kInvalidArgument        the bucket is missing, or its region or endpoint is wrong
///   kNoSpace, kIoError, kProtocolError
/// None of them says anything about an object. Only kNotFound and kCorruption do.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  /// Stores the concatenation of `parts`, of at most kMaxObjectBytes, atomically. Success means
  /// that the object is durable.
  virtual void put_object(EventLoop& loop, std::string key, std::vector<Bytes> parts, PutMode mode,
                          Callback<void> on_done) = 0;
  /// Returns one complete version of the object. Fails with kNotFound only if the store itself
  /// reports that the key has none, and with kCorruption if it exceeds kMaxObjectBytes.
  virtual void get_object(EventLoop& loop, std::string key, Callback<Bytes> on_done) = 0;
  /// Returns a page of the objects whose keys start with `prefix`, which is empty or ends with "/".
  /// `continuation_token` is empty for the first page. Objects may be removed between pages. Names
  /// that are not valid keys are omitted.
  virtual void list_objects(EventLoop& loop, std::string prefix, std::string continuation_token,
                            Callback<ObjectPage> on_done) = 0;
  /// Succeeds also if the key has no object.
  virtual void remove_object(EventLoop& loop, std::string key, Callback<void> on_done) = 0;

  /// Returns the store's URL for messages. It contains no secret.
  virtual std::string get_url() const = 0;
};

}  // namespace walwitness
