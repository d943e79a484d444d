#pragma once

#include "base/check.h"
#include "client/node_testing.h"
#include "controller/controller.h"
#include "controller/decision_testing.h"
#include "operator/operations.h"

namespace walwitness {

using namespace std::chrono_literals;

/// Real witnesses, database nodes, controllers and commands in the simulated environment. The zones
/// home, east and west are 30 ms apart. Every primary appends a record every few milliseconds, and
/// every node's records are continuously compared with the longest committed log.
class ClusterTest : public testing::Test {
 protected:
  struct TestStream {
    /// By zone.
    std::map<std::string, std::unique_ptr<ListDatabase>> nodes;
    Records committed_records;
    TimePoint commit_time;
    Duration longest_pause{};
  };

  explicit ClusterTest(uint64_t seed = 1) : world_(seed) {
    set_log_level(std::getenv("WALWITNESS_TEST_LOG") ? LogLevel::kDebug : LogLevel::kOff);
    // As for an etcd member in each zone: a write takes one or two round trips between zones.
    world_.get_registry_server().options.latency = {15ms, 30ms};
    for (const char* name : {"host-home-0", "host-home-1", "host-east-0", "host-west-0"}) {
      start_host(name);
    }
    start_operator();
    world_.schedule({}, [this] { drive_load(); });
  }
  ~ClusterTest() override {
    for (const auto& [name, process] : processes_) process->crash();
    for (const auto& [name, stream] : streams_) {
      for (const auto& [zone, node] : stream.nodes) node->crash();
    }
  }

  /// The zone is the second part of the name.
  static std::string get_zone(const std::string& name) {
    return name.substr(name.find('-') + 1, 4);
  }
  simulation::Machine& get_machine(const std::string& name) {
    if (simulation::Machine* machine = world_.find_machine(name)) return *machine;
    simulation::Machine& machine = world_.add_machine(name);
    for (const simulation::Machine* other : machines_) {
      if (get_zone(other->get_name()) == get_zone(name)) continue;
      world_.get_fabric().set_latency(machine, *other, {15ms, 15ms});
    }
    machines_.push_back(&machine);
    return machine;
  }
  /// The default machine has the process's name.
  simulation::Process& start_process(const std::string& name, const std::string& machine = "") {
    if (processes_.contains(name)) processes_[name]->crash();
    return *(processes_[name] = &get_machine(machine.empty() ? name : machine).start_process());
  }
  void start_host(const std::string& name, int port = 1, const std::string& machine = "") {
    simulation::Process& process = start_process(name, machine);
    EventLoop* loop = &process.get_loop();
    WitnessOptions options{
        .name = name,
        .zone = get_zone(name),
        .failure_domain = failure_domains_[name],
        .listen_address = fmt::format("{}:{}", machine.empty() ? name : machine, port),
        .data_directories = {machine.empty() ? "/data" : "/" + name},
        .runtime_directory = "/run",
        .journal = {.capacity_bytes = host_capacity_bytes_, .spare_bytes = kMiB},
        .max_write_rate = max_write_rate_,
        .stream = {.slot_save_bytes = 16 * kKiB}};
    if (configure_host_) configure_host_(options, process);
    process.own(create_witness({loop, {loop}, {loop}}, &process.get_registry(), options,
                               [](const Status& status) { EXPECT_TRUE(status); })
                    .value());
  }
  Controller& start_controller(const std::string& name = "controller-west") {
    simulation::Process& process = start_process(name);
    controller_options_.name = name;
    return process.own(
        create_controller(process.get_loop(), process.get_registry(), controller_options_));
  }
  Controller& start_leader(const std::string& name = "controller-west") {
    Controller& controller = start_controller(name);
    EXPECT_TRUE(world_.run_until([&] { return controller.get_statistics().is_leader; }));
    world_.run_for(500ms);
    return controller;
  }
  void start_operator() {
    simulation::Process& process = start_process("operator-home");
    operator_options_.on_progress = [this](const std::string& line) {
      log_info("operator: {}", line);
      progress_ += line + "\n";
    };
    operator_ = &process.own(
        create_operator(process.get_loop(), process.get_registry(), operator_options_));
  }
  ListDatabase& start_database(const std::string& stream, const std::string& suffix) {
    auto& node = streams_[stream].nodes[suffix];
    node = std::make_unique<ListDatabase>(
        get_machine(stream + "-" + suffix),
        DatabaseNodeOptions{.stream = stream,
                            .zone = suffix.substr(0, 4),
                            .data_directory = "/data",
                            .log_capacity_bytes = 32 * kMiB,
                            .writer = {.compression = Compression::kNone},
                            .failure_domain = failure_domains_[stream + "-" + suffix]});
    EXPECT_TRUE(node->start());
    return *node;
  }
  CreateStreamRequest start_databases(const std::string& stream) {
    for (const char* zone : {"home", "east", "west"}) start_database(stream, zone);
    return {stream, stream + "-home", {stream + "-east", stream + "-west"}};
  }
  /// Creates s0, s1, ... on `host`, and waits until all their nodes have records.
  void create_streams(int stream_count = 1, const std::string& host = "host-home-0") {
    for (int index = 0; index < stream_count; ++index) {
      CreateStreamRequest request = start_databases(fmt::format("s{}", index));
      request.log_host = host;
      operator_->create_stream(request, [](const auto& result) { EXPECT_TRUE(result); });
    }
    expect_convergence();
    for (auto& [name, stream] : streams_) stream.longest_pause = {};
  }

  /// Runs one of the Operator's commands to its end.
  template <typename T, typename... Parameters, typename... Arguments>
  Result<T> run_command(void (Operator::*command)(Parameters...), Arguments... arguments) {
    std::optional<Result<T>> result;
    (operator_->*command)(arguments..., [&](Result<T> value) { result = std::move(value); });
    CHECK(world_.run_until([&] { return result.has_value(); }, 120s), "the command did not end");
    return *result;
  }
  Result<Configuration> promote(const PromoteRequest& request) {
    return run_command<Configuration>(&Operator::promote, request);
  }
  Result<Configuration> move_stream(const std::string& host) {
    return run_command<Configuration>(&Operator::move_stream, "s0", host);
  }
  Result<Configuration> move_stream_in_new_term(const std::string& host) {
    return run_command<Configuration>(&Operator::move_stream_in_new_term, "s0", host);
  }

  StreamRecord get_record(const std::string& stream = "s0") {
    const auto entries =
        world_.get_registry_server().read(kStreamKeyPrefix + stream, Registry::Match::kKey);
    return entries.empty() ? StreamRecord{} : decode_record<StreamRecord>(entries[0].value).value();
  }
  Configuration get_active(const std::string& stream = "s0") { return get_record(stream).active; }
  ListDatabase& get_node(const std::string& zone, const std::string& stream = "s0") {
    return *streams_.at(stream).nodes.at(zone);
  }
  Duration get_longest_pause() const {
    Duration pause{};
    for (const auto& [name, stream] : streams_) pause = std::max(pause, stream.longest_pause);
    return pause;
  }
  /// Evaluates `condition` every few milliseconds instead of after every event.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    const TimePoint deadline = world_.get_time() + timeout;
    while (!condition() && world_.get_time() < deadline) world_.run_for(2ms);
    return condition();
  }
  /// Every stream commits new records, and each running node of it applies them.
  void expect_convergence() {
    world_.run_for(100ms);
    std::map<std::string, size_t> record_counts;
    for (const auto& [name, stream] : streams_)
      record_counts[name] = stream.committed_records.size();
    for (const auto& [name, stream] : streams_) {
      for (const auto& [zone, node] : stream.nodes) {
        if (!is_running(*node)) continue;
        const size_t expected_count = record_counts[name] + 10;
        const ListDatabase& database = *node;
        EXPECT_TRUE(wait_until([&] { return database.records.size() >= expected_count; }))
            << node->options.name << " has " << node->records.size() << " of " << expected_count;
      }
    }
  }
  /// No stream commits during `duration`, apart from what was already on its way.
  void expect_no_commits(Duration duration) {
    world_.run_for(200ms);
    const size_t record_count = streams_.at("s0").committed_records.size();
    world_.run_for(duration);
    EXPECT_EQ(streams_.at("s0").committed_records.size(), record_count);
  }
  void isolate(const std::string& name) {
    for (const simulation::Machine* other : machines_) {
      if (other->get_name() != name) world_.get_fabric().partition(get_machine(name), *other);
    }
  }
  void partition(const std::string& left, const std::string& right) {
    world_.get_fabric().partition(get_machine(left), get_machine(right));
  }
  /// Cuts the power, and leaves `image` on the disk.
  void replace_disk(const std::string& name, const simulation::DiskImage& image = {}) {
    get_machine(name).lose_power();
    get_machine(name).get_disk().restore_image(image);
  }

  simulation::World world_;
  uint64_t max_write_rate_ = kDefaultMaxWriteRate;
  uint64_t host_capacity_bytes_ = 256 * kMiB;
  std::function<void(WitnessOptions&, simulation::Process&)> configure_host_;
  std::vector<const simulation::Machine*> machines_;
  std::map<std::string, simulation::Process*> processes_;
  std::map<std::string, TestStream> streams_;
  /// By node name, for the nodes that start later.
  std::map<std::string, std::string> failure_domains_;
  ControllerOptions controller_options_;
  OperatorOptions operator_options_;
  Operator* operator_ = nullptr;
  std::string progress_;
  Duration append_interval_ = 5ms;
  size_t record_bytes_ = 100;

 private:
  static bool is_running(const ListDatabase& node) {
    return node.process->is_alive() && !node.process->is_paused();
  }
  void drive_load() {
    for (auto& [name, stream] : streams_) {
      for (const auto& [zone, node] : stream.nodes) {
        if (!is_running(*node)) continue;
        check_records(stream, *node);
        if (node->role != NodeRole::kPrimary || node->node->is_full()) continue;
        const std::string record = fmt::format("{:<{}}", ++record_count_, record_bytes_);
        DatabaseNode& primary = *node->node;
        node->process->run_in_process([&] { std::ignore = primary.append(record); });
      }
    }
    world_.schedule(append_interval_, [this] { drive_load(); });
  }
  void check_records(TestStream& stream, const ListDatabase& node) {
    Records& committed = stream.committed_records;
    const size_t common_count = std::min(committed.size(), node.records.size());
    if (common_count > 0 && committed[common_count - 1] != node.records[common_count - 1]) {
      if (node.role == NodeRole::kLoading || testing::Test::HasFailure()) return;
      ADD_FAILURE() << node.options.name << " differs from the committed log at record "
                    << common_count - 1;
    } else if (node.records.size() > committed.size()) {
      committed.insert(committed.end(), node.records.begin() + common_count, node.records.end());
      const Duration pause =
          world_.get_time() - std::exchange(stream.commit_time, world_.get_time());
      stream.longest_pause = std::max(stream.longest_pause, pause);
    }
  }

  uint64_t record_count_ = 0;
};

}  // namespace walwitness
