#include "tests/environment/loop.h"
#include "tests/environment/registry_server.h"
#include "walwitness/lifetime.h"

namespace walwitness::simulation {
namespace {

constexpr Duration kWatchRetryInterval = std::chrono::milliseconds(100);

class Watch final : public RegistryWatch {
 public:
  Watch(Loop& loop, std::string key, Registry::Match match, Registry::WatchHandler on_change,
        std::shared_ptr<uint64_t> store_id)
      : loop_(loop),
        world_(loop.get_world()),
        server_(world_.get_registry_server()),
        key_(std::move(key)),
        match_(match),
        on_change_(std::move(on_change)),
        store_id_(std::move(store_id)) {
    schedule_poll(server_.options.latency);
  }

 private:
  void schedule_poll(DurationRange delay) {
    world_.schedule(world_.get_random().draw_duration(delay),
                    lifetime_.guard([this] { poll_server(); }));
  }

  void poll_server() {
    if (!loop_.get_process().is_alive()) return;
    if (!server_.is_reachable(loop_.get_process().get_machine())) {
      return schedule_poll({kWatchRetryInterval, 2 * kWatchRetryInterval});
    }
    const bool is_first = revision_ == 0;
    const bool is_restored =
        std::exchange(restore_count_, server_.get_restore_count()) != server_.get_restore_count();
    std::vector<RegistryEntry> entries =
        is_first || is_restored ? list_keys() : server_.list_changes(key_, match_, revision_);
    for (const RegistryEntry& entry : entries) reported_keys_.insert(entry.key);
    revision_ = server_.get_revision();
    if (!is_first && entries.empty()) {
      return server_.wait_for_change(lifetime_.guard([this] { schedule_poll({}); }));
    }
    Random& random = world_.get_random();
    Duration delay = random.draw_duration(server_.options.latency);
    if (!is_first) delay += random.draw_duration(server_.options.watch_delay);
    loop_.post_after(delay, lifetime_.guard([this, entries = std::move(entries),
                                             store_id = server_.get_store_id()] {
      *store_id_ = store_id;
      schedule_poll({});
      const Registry::WatchHandler on_change = on_change_;
      on_change(entries);
    }));
  }

  /// Lists the keys that have vanished as deleted.
  std::vector<RegistryEntry> list_keys() const {
    std::vector<RegistryEntry> entries = server_.read(key_, match_);
    for (const std::string& key : reported_keys_) {
      if (server_.read(key, Registry::Match::kKey).empty()) entries.push_back({key});
    }
    return entries;
  }

  Loop& loop_;
  World& world_;
  RegistryServer& server_;
  std::string key_;
  Registry::Match match_;
  Registry::WatchHandler on_change_;
  std::shared_ptr<uint64_t> store_id_;
  int64_t revision_ = 0;
  uint64_t restore_count_ = 0;
  std::set<std::string> reported_keys_;
  Lifetime lifetime_;
};

/// Runs `operation` on the server, subject to its faults, and `on_done` on `loop`. A response
/// sets `store_id`.
template <typename T>
void send_request(Loop& loop, const std::shared_ptr<uint64_t>& store_id,
                  std::function<Result<T>()> operation, Callback<T> on_done) {
  if (!loop.get_process().is_alive()) return;
  World& world = loop.get_world();
  RegistryServer& server = world.get_registry_server();
  Random& random = world.get_random();
  world.schedule(
      random.draw_duration(server.options.latency), [=, &loop, &world, &server, &random] {
        const bool is_reachable = server.is_reachable(loop.get_process().get_machine());
        if (is_reachable && !random.draw_bool(server.options.failure_probability)) {
          return loop.post_after(random.draw_duration(server.options.latency),
                                 [=, result = operation(), responding_id = server.get_store_id()] {
                                   *store_id = responding_id;
                                   on_done(result);
                                 });
        }
        const bool is_timeout = random.draw_bool();
        const Duration error_delay = is_timeout ? server.options.request_timeout
                                                : random.draw_duration(server.options.latency);
        if (is_reachable && random.draw_bool(0.7)) {
          const DurationRange late{error_delay, error_delay + server.options.request_timeout};
          world.schedule(random.draw_bool(0.7) ? Duration{} : random.draw_duration(late),
                         [operation] { std::ignore = operation(); });
        }
        loop.post_after(error_delay, [on_done, is_timeout] {
          on_done(make_error(is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
                             "injected registry failure"));
        });
      });
}

class RegistryClient final : public Registry {
 public:
  explicit RegistryClient(Loop& loop)
      : loop_(loop), server_(loop.get_world().get_registry_server()) {}

  void read(const std::string& key, Match match,
            Callback<std::vector<RegistryEntry>> on_done) override {
    send_request<std::vector<RegistryEntry>>(
        loop_, store_id_, [&server = server_, key, match] { return server.read(key, match); },
        lifetime_.guard(std::move(on_done)));
  }

  void write(RegistryWrite request, Callback<int64_t> on_done) override {
    send_request<int64_t>(
        loop_, store_id_, [&server = server_, request] { return server.write(request); },
        lifetime_.guard(std::move(on_done)));
  }

  std::unique_ptr<RegistryWatch> watch(const std::string& key, Match match,
                                       WatchHandler on_change) override {
    return std::make_unique<Watch>(loop_, key, match, lifetime_.guard(std::move(on_change)),
                                   store_id_);
  }

  void grant_lease(Duration time_to_live, Callback<int64_t> on_done) override {
    send_request<int64_t>(
        loop_, store_id_,
        [&server = server_, time_to_live] { return server.grant_lease(time_to_live); },
        lifetime_.guard(std::move(on_done)));
  }

  void renew_lease(int64_t lease_id, Callback<void> on_done) override {
    send_request<void>(
        loop_, store_id_, [&server = server_, lease_id] { return server.renew_lease(lease_id); },
        lifetime_.guard(std::move(on_done)));
  }

  uint64_t get_store_id() const override { return *store_id_; }

  void list_process_ids(const std::vector<uint64_t>& /*expected_ids*/,
                        const std::function<void(std::vector<uint64_t>)>& on_done) override {
    send_request<uint64_t>(
        loop_, std::make_shared<uint64_t>(),
        [&server = server_] { return server.get_process_id(); },
        lifetime_.guard([on_done](const Result<uint64_t>& process_id) {
          on_done(process_id ? std::vector{*process_id} : std::vector<uint64_t>());
        }));
  }

 private:
  Loop& loop_;
  RegistryServer& server_;
  const std::shared_ptr<uint64_t> store_id_ = std::make_shared<uint64_t>();
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Registry> RegistryServer::create_client(Loop& loop) {
  return std::make_unique<RegistryClient>(loop);
}

}  // namespace walwitness::simulation
