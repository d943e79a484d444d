#include "tests/environment/object_server.h"

namespace walwitness::simulation {

class ObjectServer::Client final : public ObjectStore {
 public:
  Client(ObjectServer& server, Process& process) : server_(server), process_(process) {}

  void put_object(EventLoop& loop, std::string key, std::vector<Bytes> parts, PutMode mode,
                  Callback<void> on_done) override {
    std::string content;
    for (const Bytes& part : parts) content += part.view();
    const Bytes object(std::move(content));
    if (server_.on_put && process_.is_alive()) server_.on_put(key, object);
    ++server_.put_count;
    send_request<void>(loop, server_.options.are_puts_blocked, std::move(on_done),
                       [&server = server_, key = std::move(key), object, mode]() -> Status {
                         if (server.options.appears_empty) return make_missing_bucket_error();
                         if (mode == PutMode::kCreate && server.objects.contains(key))
                           return make_error(ErrorCode::kAlreadyExists, "{} exists", key);
                         server.objects[key] = object;
                         return {};
                       });
  }

  void get_object(EventLoop& loop, std::string key, Callback<Bytes> on_done) override {
    ++server_.get_count;
    send_request<Bytes>(loop, false, std::move(on_done),
                        [&server = server_, key = std::move(key)]() -> Result<Bytes> {
                          const auto entry = server.objects.find(key);
                          if (entry == server.objects.end() || server.options.appears_empty)
                            return make_error(ErrorCode::kNotFound, "no object has the key {}",
                                              key);
                          return server.transfer_object(entry->second);
                        });
  }

  void list_objects(EventLoop& loop, std::string prefix, std::string continuation_token,
                    Callback<ObjectPage> on_done) override {
    send_request<ObjectPage>(
        loop, false, std::move(on_done),
        [&server = server_, prefix = std::move(prefix),
         token = std::move(continuation_token)]() -> Result<ObjectPage> {
          if (server.options.appears_empty) return make_missing_bucket_error();
          ObjectPage page;
          for (auto entry = server.objects.lower_bound(std::max(prefix, token));
               entry != server.objects.end() && entry->first.starts_with(prefix); ++entry) {
            if (page.objects.size() == server.options.max_page_size) {
              page.continuation_token = entry->first;
              break;
            }
            page.objects.push_back({entry->first, entry->second.size()});
            std::swap(page.objects.back(),
                      page.objects[server.world_.get_random().draw_below(page.objects.size())]);
          }
          return page;
        });
  }

  void remove_object(EventLoop& loop, std::string key, Callback<void> on_done) override {
    send_request<void>(loop, false, std::move(on_done),
                       [&server = server_, key = std::move(key)]() -> Status {
                         if (server.options.appears_empty) return make_missing_bucket_error();
                         if (server.objects.erase(key) > 0 && server.on_remove)
                           server.on_remove(key);
                         return {};
                       });
  }

  std::string get_url() const override { return "simulated://"; }

 private:
  static decltype(make_error(Error{})) make_missing_bucket_error() {
    return make_error(ErrorCode::kInvalidArgument, "the bucket does not exist");
  }

  template <typename Value>
  void send_request(EventLoop& loop, bool is_blocked, Callback<Value> on_done,
                    std::function<Result<Value>()> execute) {
    if (!process_.is_alive()) return;
    World& world = server_.world_;
    Random& random = world.get_random();
    const ObjectServerOptions& options = server_.options;
    const auto reply = [&world, &loop, on_done = std::move(on_done)](Duration delay,
                                                                     Result<Value> result) {
      world.schedule(delay, [&loop, on_done, result = std::move(result)] {
        loop.post([on_done, result] { on_done(result); });
      });
    };
    const Duration latency = random.draw_duration(options.latency);
    const auto timeout = make_error(ErrorCode::kTimeout, "the store has not answered");
    if (is_blocked || server_.partitioned_machines.contains(&process_.get_machine()))
      return reply(options.request_timeout, timeout);
    if (options.is_down) return reply(latency, make_error(ErrorCode::kUnavailable, "it is down"));
    if (random.draw_bool(options.throttle_probability))
      return reply(latency, make_error(ErrorCode::kOverloaded, "reduce the request rate"));
    if (random.draw_bool(options.lost_reply_probability)) {
      world.schedule(random.draw_duration({latency, latency + 2 * options.request_timeout}),
                     [execute] { static_cast<void>(execute()); });
      return reply(options.request_timeout, timeout);
    }
    world.schedule(latency, [execute, reply, delay = random.draw_duration(options.latency)] {
      reply(delay, execute());
    });
  }

  ObjectServer& server_;
  Process& process_;
};

Bytes ObjectServer::transfer_object(const Bytes& object) {
  Random& random = world_.get_random();
  if (options.transfer_error_probability == 0 ||
      !random.draw_bool(options.transfer_error_probability)) {
    return object;
  }
  // No client can tell the same error in two downloads from a damaged object.
  std::string content(object.view());
  char& byte = content[random.draw_below(content.size())];
  byte = static_cast<char>(byte ^ (1 + transfer_error_count_++ % 255));
  return Bytes(std::move(content));
}

ObjectStore& ObjectServer::create_client(Process& process) {
  return process.own(std::make_unique<Client>(*this, process));
}

}  // namespace walwitness::simulation
