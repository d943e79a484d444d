#include <gmock/gmock.h>

#include "base/logging.h"
#include "controller/controller.h"
#include "protocol/rpc_server.h"
#include "registry/schema.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

constexpr int kStreamCount = 10'000;
constexpr int kHostCount = 260;
constexpr Incarnation kIncarnation{1};
constexpr Duration kRoundTrip = 30ms;

/// What the fake nodes share. They hold no log, and answer from the configuration alone.
struct Fleet {
  simulation::World world;
  std::map<std::string, Configuration> configurations;
  /// When each failed node failed.
  std::map<std::string, TimePoint> failure_times;
  uint64_t database_request_count = 0;
  /// The requests that were readiness checks.
  uint64_t check_count = 0;

  Duration get_silence(const std::string& node) const {
    return failure_times.contains(node) ? world.get_time() - failure_times.at(node) : Duration{};
  }
};

class FakeHost {
 public:
  FakeHost(Fleet& fleet, EventLoop& loop, std::string name)
      : fleet_(fleet), name_(std::move(name)), server_(loop) {
    server_.add_request_handler<GetHostStatus>(
        [this](const Identity&, const GetHostStatus& request, const Callback<HostStatus>& reply) {
          reply(get_status(request.stream));
        });
    server_.add_request_handler<Seal>(
        [](const Identity&, const Seal&, const auto& reply) { reply(SealResponse{kIncarnation}); });
    server_.add_request_handler<Synchronize>([](const Identity&, const auto&, const auto& reply) {
      reply(SynchronizeResponse{kIncarnation, true});
    });
    server_.add_request_handler<ApplyConfiguration>(
        [this](const Identity&, const ApplyConfiguration& request, const auto& reply) {
          apply_configuration(request.configuration);
          reply(EmptyResponse{});
        });
    server_.add_request_handler<CheckMark>(
        [this](const Identity&, const CheckMark& request, const auto& reply) {
          reply(CheckMarkResponse{std::nullopt, name_, request.further_marks.size()});
        });
    server_.add_request_handler<ListMarks>(
        [](const Identity&, const auto&, const auto& reply) { reply(ListMarksResponse{}); });
    server_.add_request_handler<CheckReadiness>(
        [](const Identity&, const auto&, const auto& reply) { reply(NodeReadiness{}); });
    EXPECT_TRUE(server_.listen(name_ + ":1"));
  }

  void apply_configuration(const Configuration& configuration) {
    streams_.erase(configuration.stream);
    if (configuration.witness.name != name_) return;
    streams_[configuration.stream] = &(fleet_.configurations[configuration.stream] = configuration);
  }

 private:
  HostStatus get_status(const std::string& stream) const {
    HostStatus status{.name = name_, .usable_bytes = kGiB};
    for (const auto& [name, active] : streams_) {
      if (!stream.empty() && name != stream) continue;
      status.streams.push_back({.stream = name,
                                .role = WitnessRole::kServing,
                                .term = active->term,
                                .revision = active->revision,
                                .incarnation = kIncarnation,
                                .is_primary_connected = true,
                                .primary_silence = fleet_.get_silence(active->primary.name)});
      for (const Member& replica : active->replicas) {
        status.streams.back().slots.push_back({{replica.name}, true});
      }
    }
    return status;
  }

  Fleet& fleet_;
  std::string name_;
  std::map<std::string, const Configuration*> streams_;
  RpcServer server_;
};

class FakeDriver final : public DatabaseDriver {
 public:
  FakeDriver(Fleet& fleet, EventLoop& loop) : fleet_(fleet), loop_(loop) {}

  void choose_origin(const Configuration&, Duration, Callback<StreamOrigin>) override { FAIL(); }
  void get_status(const Configuration& active, const Member& node, Duration timeout,
                  Callback<DatabaseStatus> on_done) override {
    answer(node, timeout, on_done,
           DatabaseStatus{.name = node.name,
                          .system_id = active.system_id,
                          .incarnation = kIncarnation,
                          .term = active.term,
                          .is_serving_primary = node.name == active.primary.name,
                          .witness_silence = fleet_.get_silence(active.witness.name)});
  }
  void seal(const Member& node, const Seal&, Duration timeout,
            Callback<SealResponse> on_done) override {
    answer(node, timeout, on_done, SealResponse{kIncarnation});
  }
  void synchronize(const Member& node, const Synchronize&, Duration timeout,
                   Callback<SynchronizeResponse> on_done) override {
    answer(node, timeout, on_done, SynchronizeResponse{kIncarnation, true});
  }
  void apply_configuration(const Member& node, const Configuration&, Duration timeout,
                           Callback<void> on_done) override {
    answer(node, timeout, on_done, Status{});
  }
  void request_resync(const Member&, const Configuration&, bool, Duration,
                      Callback<void>) override {
    FAIL();
  }
  void check_readiness(const Configuration&, const Member& node, const std::vector<NodeRecord>&,
                       Duration timeout, Callback<NodeReadiness> on_done) override {
    ++fleet_.check_count;
    answer(node, timeout, on_done, NodeReadiness{});
  }

 private:
  template <typename T, typename Value>
  void answer(const Member& node, Duration timeout, const Callback<T>& on_done, Value value) {
    const uint64_t request_id = ++fleet_.database_request_count;
    const bool has_failed = fleet_.failure_times.contains(node.name);
    const Result<T> result =
        has_failed ? make_error(ErrorCode::kTimeout, "silent") : Result<T>(value);
    timers_[request_id] = loop_.create_timer([=, this] {
      const auto timer = timers_.extract(request_id);
      on_done(result);
    });
    timers_[request_id]->start(has_failed ? timeout : kRoundTrip);
  }

  Fleet& fleet_;
  EventLoop& loop_;
  std::map<uint64_t, std::unique_ptr<Timer>> timers_;
};

class ScaleTest : public testing::Test {
 protected:
  void start_fleet(int stream_count, int host_count, uint64_t max_stream_count) {
    set_log_level(LogLevel::kOff);
    world_.get_fabric().options = {.latency = {kRoundTrip / 2, kRoundTrip / 2},
                                   .split_probability = 0};
    world_.get_registry_server().options.latency = {15ms, 30ms};
    std::vector<FakeHost*> hosts;
    for (int index = 0; index < host_count; ++index) {
      const std::string name = fmt::format("host-{}", index);
      simulation::Process& process = world_.add_machine(name).start_process();
      hosts.push_back(&process.own(std::make_unique<FakeHost>(fleet_, process.get_loop(), name)));
      write_node({.name = name, .address = name + ":1", .max_stream_count = max_stream_count});
    }
    for (int index = 0; index < stream_count; ++index) {
      hosts[index % host_count]->apply_configuration(write_stream(index, index % host_count));
    }
    simulation::Process& process = world_.add_machine("controller").start_process();
    ControllerOptions options;
    options.reconfiguration.driver_factories[DatabaseKind::kPostgres] = [this](EventLoop& loop) {
      return std::make_unique<FakeDriver>(fleet_, loop);
    };
    controller_ =
        &process.own(create_controller(process.get_loop(), process.get_registry(), options));
    world_.run_for(1s);
  }

  void write_node(NodeRecord node) {
    node.feature_level = kFeatureLevel;
    EXPECT_TRUE(
        world_.get_registry_server().write({kNodeKeyPrefix + node.name, encode_record(node)}));
  }
  Configuration write_stream(int index, int host_index) {
    const std::string name = fmt::format("s{}", index);
    const std::string host = fmt::format("host-{}", host_index);
    const Configuration active{.stream = name,
                               .database = DatabaseKind::kPostgres,
                               .term = Term{1},
                               .primary = {name + "-0", "", kIncarnation},
                               .witness = {host, host + ":1", kIncarnation},
                               .replicas = {{name + "-1"}, {name + "-2"}},
                               .history = {{Term{1}, Lsn{}}}};
    for (const char* suffix : {"-0", "-1", "-2"}) {
      write_node({.name = name + suffix, .kind = NodeKind::kDatabase, .stream = name});
    }
    EXPECT_TRUE(world_.get_registry_server().write(
        {kStreamKeyPrefix + name, encode_record(StreamRecord{active, Term{1}})}));
    return active;
  }
  /// Returns how long it takes until `stream_count` streams are reconfigured for `cause`.
  Duration measure_recovery(Cause cause, uint64_t stream_count) {
    const TimePoint start_time = world_.get_time();
    while (world_.get_time() - start_time < 60s) {
      ControllerStatistics statistics = controller_->get_statistics();
      EXPECT_LE(statistics.running_reconfiguration_count,
                ControllerOptions{}.max_reconfiguration_count);
      if (statistics.reconfigurations[cause].activated_count >= stream_count) break;
      world_.run_for(20ms);
    }
    RecordProperty(std::string(get_cause_name(cause)) + "_ms",
                   (world_.get_time() - start_time) / 1ms);
    return world_.get_time() - start_time;
  }

  Fleet fleet_;
  simulation::World& world_ = fleet_.world;
  Controller* controller_ = nullptr;
};

TEST_F(ScaleTest, ReplacesAHostWithAThousandStreamsAtOnce) {
  start_fleet(3000, 3, 1500);
  world_.find_machine("host-0")->lose_power();
  fleet_.failure_times["host-0"] = world_.get_time();
  EXPECT_LT(measure_recovery(Cause::kWitnessFailed, 1000), 2000ms);
}

TEST_F(ScaleTest, HoldsTenThousandStreams) {
  start_fleet(kStreamCount, kHostCount, 40);
  const int64_t revision = world_.get_registry_server().get_revision();
  world_.run_for(1s);
  EXPECT_EQ(controller_->get_statistics().stream_count, kStreamCount);
  EXPECT_EQ(fleet_.database_request_count, fleet_.check_count);
  EXPECT_LE(fleet_.check_count, 2 * kStreamCount) << "at most one for each replica";
  EXPECT_EQ(world_.get_registry_server().get_revision(), revision);

  for (const char* host : {"host-0", "host-1"}) {
    world_.find_machine(host)->lose_power();
    fleet_.failure_times[host] = world_.get_time();
  }
  EXPECT_LT(measure_recovery(Cause::kWitnessFailed, 2 * 39), 2500ms);
  for (int index = 0; index < 1000; ++index) {
    fleet_.failure_times[fmt::format("s{}-0", index * 10)] = world_.get_time();
  }
  EXPECT_LT(measure_recovery(Cause::kPrimaryFailed, 1000), 10s);

  std::map<std::string, int> stream_counts;
  uint64_t new_term_count = 0;
  for (const auto& [name, active] : fleet_.configurations) {
    ++stream_counts[active.witness.name];
    new_term_count += active.term.value - 1;
  }
  EXPECT_EQ(new_term_count, 2 * 39 + 1000);
  EXPECT_EQ(stream_counts.size(), kHostCount - 2);
  for (const auto& [host, stream_count] : stream_counts) EXPECT_LE(stream_count, 39) << host;
}

}  // namespace
}  // namespace walwitness
