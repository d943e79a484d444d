#pragma once

#include <gmock/gmock.h>

#include "base/logging.h"
#include "io/loop_testing.h"
#include "protocol/rpc_client.h"
#include "registry/schema.h"
#include "tests/environment/world.h"
#include "walwitness/database_node.h"
#include "witness/witness.h"

namespace walwitness {

using Records = std::vector<std::string>;

/// A database whose state is the list of its records. Outlives the restarts of its node, so that it
/// can check that the readable state never shrinks.
class ListDatabase final : public StateMachine {
 public:
  ListDatabase(simulation::Machine& machine, const DatabaseNodeOptions& node_options)
      : machine(machine), options(node_options) {
    options.name = machine.get_name();
    options.listen_address = get_address();
  }

  std::string get_address() const { return options.name + ":1"; }
  Status start() {
    crash();
    process = &machine.start_process();
    records.clear();
    role = NodeRole::kLoading;
    failure.reset();
    auto opened = open_database_node(process->get_loop(), process->get_registry(), *this, options);
    if (!opened) return make_error(opened.error());
    node = &process->own(std::move(*opened));
    return {};
  }
  void crash() {
    if (process != nullptr && process->is_alive()) process->crash();
  }

  void apply_record(Lsn, std::string_view payload) override {
    records.emplace_back(payload);
    check_readable_state();
  }
  void abandon_records(Lsn end_lsn) override { abandoned_lsn = end_lsn; }
  void handle_role_change(NodeRole new_role) override {
    role = new_role;
    check_readable_state();
  }
  void handle_space_available() override { ++space_event_count; }
  void handle_failure(const Error& error) override { failure = error; }
  std::unique_ptr<Snapshot> create_snapshot() override {
    return std::make_unique<ListSnapshot>(records, snapshot_token);
  }
  void clear_state() override {
    EXPECT_EQ(role, NodeRole::kLoading);
    EXPECT_EQ(get_snapshot_count(), 0);
    records.clear();
    ++clear_count;
  }
  Status restore_chunk(std::string_view chunk) override {
    records.emplace_back(chunk);
    return {};
  }
  long get_snapshot_count() const { return snapshot_token.use_count() - 1; }

  simulation::Machine& machine;
  DatabaseNodeOptions options;
  simulation::Process* process = nullptr;
  /// Valid while `process` is alive.
  DatabaseNode* node = nullptr;
  Records records;
  size_t max_readable_count = 0;
  NodeRole role = NodeRole::kLoading;
  std::optional<Lsn> abandoned_lsn;
  std::optional<Error> failure;
  int clear_count = 0;
  int space_event_count = 0;
  std::shared_ptr<char> snapshot_token = std::make_shared<char>();

 private:
  class ListSnapshot final : public Snapshot {
   public:
    ListSnapshot(Records records, std::shared_ptr<char> token)
        : records_(std::move(records)), token_(std::move(token)) {}
    std::optional<std::string> read_chunk() override {
      if (next_index_ == records_.size()) return std::nullopt;
      return records_[next_index_++];
    }

   private:
    Records records_;
    std::shared_ptr<char> token_;
    size_t next_index_ = 0;
  };

  void check_readable_state() {
    if (role == NodeRole::kLoading) return;
    EXPECT_GE(records.size(), max_readable_count) << options.name << " went backward";
    max_readable_count = records.size();
  }
};

/// Three database nodes and two real witnesses. The test runs each reconfiguration step itself.
class NodeTest : public testing::Test {
 protected:
  static constexpr uint64_t kLogCapacityBytes = 8 * kMiB;
  static constexpr uint64_t kMaxLagBytes = 64 * kKiB;

  explicit NodeTest(uint64_t seed = 1) : world_(seed) {
    set_log_level(std::getenv("WALWITNESS_TEST_LOG") ? LogLevel::kDebug : LogLevel::kOff);
    start_witness(witness_);
    start_witness(spare_witness_);
  }
  ~NodeTest() override {
    for (ListDatabase* database : databases_) database->crash();
  }

  /// Activates term 1, with `first_` as the primary.
  void SetUp() override {
    for (ListDatabase* database : databases_) ASSERT_TRUE(database->start());
    active_ = {.stream = "stream", .system_id = SystemId{7}, .primary = get_member(first_)};
    active_.replicas = {get_member(second_), get_member(third_)};
    slots_ = {{"second"}, {"third"}};
    publish_record();
    ++claimed_term_.value;
    activate(first_, witness_);
    wait_for_convergence();
  }

  void start_witness(simulation::Machine& machine) {
    simulation::Process& process = machine.start_process();
    EventLoop* loop = &process.get_loop();
    const WitnessOptions options{.name = machine.get_name(),
                                 .listen_address = machine.get_name() + ":1",
                                 .data_directories = {"/data"},
                                 .runtime_directory = "/run",
                                 .journal = {.capacity_bytes = 64 * kMiB, .spare_bytes = kMiB},
                                 .stream = {.slot_save_bytes = 16 * kKiB}};
    std::optional<Status> status;
    process.own(create_witness({loop, {loop}, {loop}}, &process.get_registry(), options,
                               [&](Status result) { status = std::move(result); })
                    .value());
    EXPECT_TRUE(world_.run_until([&] { return status.has_value(); }) && *status);
  }

  static Member get_member(const ListDatabase& database) {
    return {database.options.name, database.get_address()};
  }
  static Member get_member(const simulation::Machine& witness) {
    return {witness.get_name(), witness.get_name() + ":1"};
  }

  template <typename Request>
  Result<typename Request::Response> call(const Member& target, const Request& request) {
    std::optional<Result<typename Request::Response>> response;
    RpcClient client(loop_, target.address);
    client.call(request, std::chrono::seconds(10), [&](auto result) { response = result; });
    EXPECT_TRUE(world_.run_until([&] { return response.has_value(); }));
    return *response;
  }
  DatabaseStatus get_status(const ListDatabase& database) {
    return call(get_member(database), GetDatabaseStatus{"stream"}).value();
  }
  const Slot& get_slot(const ListDatabase& replica) {
    const auto status = call(active_.witness, GetHostStatus{"stream"}).value();
    slots_.clear();
    for (const SlotStatus& slot : status.streams.at(0).slots) slots_.push_back(slot.slot);
    return *std::ranges::find(slots_, replica.options.name, &Slot::replica);
  }

  void publish_record(bool is_deleted = false) {
    const StreamRecord record{active_, claimed_term_, std::nullopt, is_deleted};
    ASSERT_TRUE(
        world_.get_registry_server().write({kStreamKeyPrefix + "stream", encode_record(record)}));
  }
  void publish_revision() {
    ++active_.revision;
    publish_record();
  }

  /// Claims a term, and takes the end of the log from `member`.
  void seal(const Member& member) {
    ++claimed_term_.value;
    const SealResponse response = call(member, Seal{active_, claimed_term_}).value();
    end_lsn_ = response.flush_lsn;
    slots_ = response.slots;
    sealed_member_ = member;
  }

  Result<SynchronizeResponse> synchronize(const Member& target, Term term) {
    Synchronize request{.base = active_, .term = term, .start_lsn = end_lsn_, .end_lsn = end_lsn_};
    if (!sealed_member_.name.empty()) request.witness_sources = {sealed_member_};
    for (const Slot& slot : slots_) {
      if (slot.state == SlotState::kBroken) continue;
      request.start_lsn = std::min(request.start_lsn, slot.flush_lsn);
    }
    request.slots = slots_;
    Result<SynchronizeResponse> response;
    for (int attempt = 0; attempt < 100 && response && !response->is_complete; ++attempt) {
      response = call(target, request);
    }
    return response;
  }

  /// Synchronizes both members for the claimed term, and activates it.
  void activate(const ListDatabase& primary, const simulation::Machine& witness) {
    Configuration next = active_;
    next.term = claimed_term_;
    next.history = extend_history(active_.history, {claimed_term_, end_lsn_});
    next.primary = get_member(primary);
    next.witness = get_member(witness);
    for (Member& replica : next.replicas) {
      if (replica.name != next.primary.name) continue;
      std::ranges::find(slots_, replica.name, &Slot::replica)->replica = active_.primary.name;
      replica = {active_.primary.name, active_.primary.address};
    }
    for (Member* member : {&next.primary, &next.witness}) {
      const Result<SynchronizeResponse> response = synchronize(*member, claimed_term_);
      ASSERT_TRUE(response && response->is_complete)
          << (response ? "incomplete" : response.error().message);
      member->incarnation = response->incarnation;
    }
    active_ = next;
    publish_record();
    ASSERT_TRUE(world_.run_until([&] { return primary.role == NodeRole::kPrimary; }));
  }

  void promote(const ListDatabase& replica) {
    seal(active_.witness);
    activate(replica, *world_.find_machine(active_.witness.name));
  }

  ListDatabase& get_primary() {
    return **std::ranges::find(databases_, active_.primary.name,
                               [](const ListDatabase* database) { return database->options.name; });
  }

  /// Appends a record that the test expects to commit sooner or later.
  Lsn append_record(std::string payload) {
    expected_records_.push_back(std::move(payload));
    return get_primary().node->append(expected_records_.back()).value();
  }
  void commit_records(size_t record_count, size_t record_bytes = 100) {
    const ListDatabase& primary = get_primary();
    for (size_t index = 0; index < record_count; ++index) {
      append_record(world_.get_random().draw_bytes(record_bytes));
      ASSERT_TRUE(
          world_.run_until([&] { return primary.records.size() == expected_records_.size(); }));
    }
  }

  void wait_for_records(const ListDatabase& database) {
    ASSERT_TRUE(world_.run_until([&] {
      return database.role != NodeRole::kLoading &&
             database.records.size() >= expected_records_.size();
    })) << database.options.name
        << " has " << database.records.size() << " records";
    ASSERT_TRUE(database.records == expected_records_) << database.options.name;
  }
  /// Waits until every running node serves exactly the expected records.
  void wait_for_convergence() {
    for (const ListDatabase* database : databases_) {
      if (database->process->is_alive()) wait_for_records(*database);
    }
  }

  /// Commits until every running node has a checkpoint and has released the start of its log.
  void commit_until_log_is_released() {
    commit_records(100, 2000);
    wait_for_convergence();
    world_.run_for(std::chrono::seconds(2));
    commit_records(1);
    ASSERT_GT(get_status(get_primary()).start_lsn, Lsn{});
  }

  simulation::World world_;
  simulation::Fabric& fabric_ = world_.get_fabric();
  EventLoop& loop_ = world_.add_machine("controller").start_process().get_loop();
  simulation::Machine& witness_ = world_.add_machine("witness");
  simulation::Machine& spare_witness_ = world_.add_machine("spare");
  const DatabaseNodeOptions node_options_{.stream = "stream",
                                          .data_directory = "/data",
                                          .log_capacity_bytes = kLogCapacityBytes,
                                          .log_spare_bytes = 256 * kKiB,
                                          .checkpoint_interval_bytes = 32 * kKiB,
                                          .snapshot_part_bytes = 16 * kKiB,
                                          .writer = {.max_lag_bytes = kMaxLagBytes}};
  ListDatabase first_{world_.add_machine("first"), node_options_};
  ListDatabase second_{world_.add_machine("second"), node_options_};
  ListDatabase third_{world_.add_machine("third"), node_options_};
  const std::array<ListDatabase*, 3> databases_ = {&first_, &second_, &third_};
  Configuration active_;
  Term claimed_term_;
  Member sealed_member_;
  Lsn end_lsn_;
  std::vector<Slot> slots_;
  Records expected_records_;
};

}  // namespace walwitness
