#include "tests/simulation/postgres/deployment.h"

#include "postgres/adapter.h"
#include "postgres/naming.h"
#include "postgres_control/postgres_driver.h"
#include "postgres_control/promotion/data_losses.h"
#include "protocol/safety_fields.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;
using enum PostgresNode::Type;

constexpr DurationRange kSupervisorInterval{5ms, 60ms};

const ServerSettings kFixedSettings = {{"archive_mode", "off"},
                                       {"data_directory_mode", "0700"},
                                       {"fsync", "on"},
                                       {"full_page_writes", "on"},
                                       {"max_replication_slots", "10"},
                                       {"max_wal_senders", "10"},
                                       {"recovery_end_command", ""},
                                       {"server_version", std::string(kServerVersion)},
                                       {"server_version_num", "150018"},
                                       {"synchronous_commit", "on"},
                                       {"wal_block_size", std::to_string(kWalPageBytes)},
                                       {"wal_segment_size", "1MB"},
                                       {"walwitness.version", "0.4.0"}};

ServerBehavior draw_behavior(Random& random) {
  const auto draw_latency = [&](Duration maximum) {
    return DurationRange{20us, random.draw_element({maximum / 100, maximum / 10, maximum})};
  };
  return {.max_send_bytes = random.draw_element({2 * kKiB, 128 * kKiB}),
          .flush_latency = draw_latency(10ms),
          .statement_latency = draw_latency(5ms),
          .reload_latency = draw_latency(50ms),
          .replay_latency = draw_latency(5ms),
          .promotion_latency = draw_latency(500ms)};
}

}  // namespace

const ServerSettings& get_fixed_settings() {
  return kFixedSettings;
}

ServerSettings make_standby_settings(const Configuration& active, const std::string& node) {
  ServerSettings settings = kFixedSettings;
  settings["synchronous_standby_names"] = postgres::get_witness_name(active.term);
  settings["primary_slot_name"] = postgres::get_slot_name(node);
  settings["primary_conninfo"] =
      fmt::format("host={} port={} user={} application_name={}", active.witness.name,
                  kPostgresPort.substr(1), active.stream, node);
  return settings;
}

Deployment::Deployment(World& seed_world, Report& seed_report, bool uses_two_witnesses,
                       bool uses_object_store, bool has_parallel_flush)
    : world(seed_world),
      report(seed_report),
      operator_process(world.add_machine("operator").start_process()) {
  Random& random = world.get_random();
  cross_zone_latency_ = random.draw_element<DurationRange>({{100us, 1ms}, {14ms, 16ms}});
  controller_options_.failure_timeout = random.draw_element({400ms, 1000ms});
  const size_t zone_count = random.draw_between(1, 3);
  for (size_t index = 0; index < zone_count + 2; ++index) {
    add_node(kWitness, fmt::format("host-{}", index), index % zone_count);
  }
  for (size_t index = 0; index < 2; ++index) {
    add_node(kController, fmt::format("controller-{}", index), index % zone_count);
  }
  add_databases(zone_count);
  world.get_registry_server().on_change =
      std::bind_front(&Deployment::handle_registry_change, this);
  if (uses_object_store) store.emplace(world, report, /*typical_log_bytes=*/kWalSegmentBytes / 4);
  supervise_nodes();
  create_stream(uses_two_witnesses || random.draw_bool() ? 2 : 1, has_parallel_flush);
}

Deployment::~Deployment() {
  // The processes refer to the members.
  world.get_registry_server().on_change = nullptr;
  for (PostgresNode& node : nodes) node.machine.lose_power();
  operator_process.crash();
}

PostgresNode& Deployment::add_node(PostgresNode::Type type, const std::string& name,
                                   size_t zone_index) {
  PostgresNode& node = nodes.emplace_back(
      PostgresNode{type, fmt::format("zone-{}", zone_index), world.add_machine(name)});
  for (const PostgresNode& other : nodes) {
    if (other.zone == node.zone) continue;
    world.get_fabric().set_latency(node.machine, other.machine, cross_zone_latency_);
  }
  return node;
}

void Deployment::add_databases(size_t zone_count) {
  Random& random = world.get_random();
  ServerFiles files{.checkpoint = {.lsn = Lsn{kWalSegmentBytes}}, .settings = kFixedSettings};
  // Some logs soon cross a segment boundary.
  files.wal.write_record(files.checkpoint,
                         {.size = random.draw_bool(0.1) ? kWalSegmentBytes * 95 / 100 : 100});
  const bool has_archive = random.draw_bool();
  for (size_t index = 0, count = random.draw_between(3, 4); index < count; ++index) {
    PostgresNode& node = add_node(kDatabase, fmt::format("db-{}", index), index % zone_count);
    node.files = files;
    node.files->is_standby = index > 0;
    node.behavior = draw_behavior(random);
    node.behavior.has_archive = has_archive;
    const std::string address = node.get_name() + std::string(kPostgresPort);
    const NodeRecord node_record{node.get_name(), NodeKind::kDatabase, node.zone, address,
                                 address,         kPostgresStream};
    world.get_registry_server()
        .write({kNodeKeyPrefix + node.get_name(), encode_record(node_record)})
        .value();
  }
}

ReconfigurationOptions Deployment::make_options(Process& process) const {
  ReconfigurationOptions options;
  options.driver_factories[DatabaseKind::kPostgres] = [&process](EventLoop& loop) {
    return postgres::create_postgres_driver(loop, process.get_registry());
  };
  return options;
}

void Deployment::create_stream(uint64_t witness_count, bool has_parallel_flush) {
  EventLoop& loop = operator_process.get_loop();
  witnesses = &operator_process.own(std::make_unique<NodeClient>(loop, DriverFactories{}));
  operator_ =
      &operator_process.own(create_operator(loop, operator_process.get_registry(),
                                            {.reconfiguration = make_options(operator_process),
                                             .on_progress = [this](const std::string& line) {
                                               report.add_trace("operator: {}", line);
                                             }}));
  CreateStreamRequest request{.stream = kPostgresStream, .database = DatabaseKind::kPostgres};
  request.witness_count = witness_count;
  request.has_parallel_flush = has_parallel_flush;
  for (const PostgresNode* node : list_nodes(kDatabase)) {
    (request.primary.empty() ? request.primary : request.replicas.emplace_back()) =
        node->get_name();
  }
  operator_->create_stream(request, [this](const Result<Configuration>& result) {
    if (!result) report.add_violation("no_progress", "cannot create: {}", result.error());
  });
}

void Deployment::handle_registry_change(const RegistryEntry& entry) {
  if (entry.key != kStreamKeyPrefix + kPostgresStream) return;
  const Configuration previous =
      std::exchange(record, decode_record<StreamRecord>(entry.value).value()).active;
  const Configuration& active = record.active;
  report.add_trace("registry: term={} revision={} primary={} witness={} mirrors={} pending={}",
                   active.term, active.revision, active.primary.name, active.witness.name,
                   active.mirrors.size(), record.pending ? record.pending->cause : "");
  oracle.record_claim(record.claimed_term);
  if (active.term != previous.term) {
    report.add_count("total: terms");
    oracle.record_activation(active.term, allows_data_loss && kDataLossLsnField.has_value(active));
    if (on_override && postgres::get_data_loss_lsn(active) != postgres::get_data_loss_lsn(previous))
      on_override();
    if (active.primary.name != previous.primary.name) allows_data_loss = false;
  } else {
    report.add_count("total: witnesses added", active.mirrors.size() > previous.mirrors.size());
  }
  // The part of 'postgres attach' that follows the first activation.
  if (previous.term == Term{} && active.term != Term{}) {
    for (PostgresNode* node : list_nodes(kDatabase)) {
      node->files->settings = node->server->settings =
          make_standby_settings(active, node->get_name());
      node->server->reload_settings();
    }
  }
  if (on_record_changed) on_record_changed();
}

PostgresNode* Deployment::find_node(const std::string& name) {
  const auto node = std::ranges::find(nodes, name, &PostgresNode::get_name);
  return node == nodes.end() ? nullptr : &*node;
}

std::vector<PostgresNode*> Deployment::list_nodes(PostgresNode::Type type) {
  std::vector<PostgresNode*> result;
  for (PostgresNode& node : nodes) {
    if (node.type == type) result.push_back(&node);
  }
  return result;
}

Server* Deployment::find_primary() {
  const PostgresNode* node = find_node(record.active.primary.name);
  Server* server = node ? node->find_server() : nullptr;
  return server && !server->recovery ? server : nullptr;
}

void Deployment::promote(const PromoteRequest& request) {
  report.add_trace("promote to='{}' trust_disk={} allow_data_loss={}", request.primary,
                   request.trust_disk, request.allow_data_loss);
  ++promotion_count;
  has_forced_promotion |= request.trust_disk || request.allow_data_loss;
  operator_->promote(request, [this](const Result<Configuration>& result) {
    --promotion_count;
    failed_promotion_count += !result;
    if (!result) report.add_trace("promote failed: {}", result.error());
  });
}

void Deployment::move_stream(const std::string& host) {
  operator_->move_stream(kPostgresStream, host, [](const Result<Configuration>&) {});
}

void Deployment::supervise_nodes() {
  for (PostgresNode& node : nodes) {
    const bool has_data = node.type != kDatabase || node.files;
    if (!node.is_running() && has_data && node.restart_time <= world.get_time()) start_node(node);
  }
  world.schedule(world.get_random().draw_duration(kSupervisorInterval),
                 [this] { supervise_nodes(); });
}

void Deployment::start_node(PostgresNode& node) {
  report.add_trace("start {}", node.get_name());
  Process& process = *(node.process = &node.machine.start_process());
  EventLoop& loop = process.get_loop();
  node.restart_time = world.get_time() + 300ms;
  if (node.type == kDatabase) {
    node.behavior.is_replay_blocked = node.behavior.is_replay_paused = false;
    node.server =
        &process.own(std::make_unique<Server>(process, report, oracle, *node.files, node.behavior));
  } else if (node.type == kController) {
    controller_options_.name = node.get_name();
    controller_options_.reconfiguration = make_options(process);
    if (store) store->configure_controller(controller_options_);
    process.own(create_controller(loop, process.get_registry(), controller_options_));
  } else {
    WitnessOptions options{
        .name = node.get_name(),
        .zone = node.zone,
        .listen_address = node.get_name() + ":7000",
        .data_directories = {"/data"},
        .runtime_directory = "/run",
        .journal = {.capacity_bytes = 64 * kMiB,
                    .segment_bytes = 256 * kKiB,
                    .spare_bytes = 256 * kKiB},
        .adapters = {postgres::create_adapter({node.get_name() + std::string(kPostgresPort)})}};
    if (store) store->configure_witness(options, process);
    auto on_status = [this, &process](const Status& status) {
      if (!status) world.schedule({}, [&process] { process.crash(); });
    };
    process.own(
        create_witness({&loop, {&loop}, {&loop}}, &process.get_registry(), options, on_status)
            .value());
  }
}

}  // namespace walwitness::simulation
