#pragma once

#include <map>
#include <set>

#include "object_store/object_store.h"
#include "tests/environment/world.h"

namespace walwitness::simulation {

struct ObjectServerOptions {
  /// Of a request, and again of its reply.
  DurationRange latency{std::chrono::milliseconds(1), std::chrono::milliseconds(10)};
  Duration request_timeout = std::chrono::seconds(2);
  /// Every request fails at once.
  bool is_down = false;
  /// Every put times out without an effect.
  bool are_puts_blocked = false;
  /// The store answers as an empty one, as a wrong bucket does. Writes fail.
  bool appears_empty = false;
  double throttle_probability = 0;
  /// The request times out and takes effect, possibly only after that.
  double lost_reply_probability = 0;
  /// A download has a flipped bit, although the object is intact.
  double transfer_error_probability = 0;
  size_t max_page_size = 1000;
};

/// A store of objects outside of every machine. Listings come in random order within a page.
class ObjectServer {
 public:
  explicit ObjectServer(World& world) : world_(world) {}

  /// Returns a client that `process` owns. Requests that it has sent outlive a crash.
  ObjectStore& create_client(Process& process);

  ObjectServerOptions options;
  /// Tests may edit it, to lose or damage an object.
  std::map<std::string, Bytes> objects;
  /// Their requests time out without an effect.
  std::set<const Machine*> partitioned_machines;
  /// Both are optional. on_put observes each request when it is sent, and on_remove each removal
  /// of an existing object.
  std::function<void(const std::string& key, const Bytes& object)> on_put;
  std::function<void(const std::string& key)> on_remove;
  uint64_t put_count = 0;
  uint64_t get_count = 0;

 private:
  class Client;

  Bytes transfer_object(const Bytes& object);

  World& world_;
  uint64_t transfer_error_count_ = 0;
};

}  // namespace walwitness::simulation
