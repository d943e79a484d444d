#include "tests/simulation/postgres/fleet.h"

#include "base/check.h"
#include "postgres/adapter.h"
#include "postgres_control/postgres_driver.h"
#include "protocol/override_term.h"
#include "protocol/protection.h"
#include "tests/simulation/postgres/deployment.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 3> kZones = {"home", "east", "west"};
constexpr Duration kRoundTrip = 30ms;
constexpr DurationRange kLocalLatency{50us, 150us};
constexpr size_t kStreamsPerHost = 40;
constexpr size_t kCoresPerMachine = 8;
constexpr Duration kWriteInterval = 50ms;

/// The home zone has a spare one.
size_t count_hosts(std::string_view zone, size_t stream_count) {
  const size_t count = (stream_count + kStreamsPerHost - 1) / kStreamsPerHost;
  return zone == kZones[0] ? count + 1 : (3 * count + 9) / 10;
}

}  // namespace

Fleet::Fleet(const FleetOptions& options)
    : options_(options),
      report_(world_, options.is_tracing),
      costs_(world_, kRoundTrip),
      behavior_{.max_send_bytes = 128 * kKiB,
                .flush_latency = {200us, 1ms},
                .statement_latency = {20us, 100us},
                .reload_latency = {1ms, 10ms},
                .replay_latency = {20us, 100us},
                .promotion_latency = {100ms, 200ms}} {
  world_.get_fabric().options = {.latency = {kRoundTrip / 2, kRoundTrip / 2},
                                 .split_probability = 0};
  world_.get_registry_server().options.latency = {kRoundTrip / 2, kRoundTrip / 2 + 2ms};
  world_.get_registry_server().on_change = std::bind_front(&Fleet::handle_registry_change, this);
  Processor& processor = processors_
                             .try_emplace("controller", world_, options.controller_core_count,
                                          options.controller_slowdown)
                             .first->second;
  service_machines_["home"].push_back(&add_machine("controller", "home", processor));
  for (const std::string_view zone : kZones) {
    for (size_t index = 0; index < count_hosts(zone, options.stream_count); ++index) {
      add_log_host(fmt::format("host-{}-{}", zone, index), std::string(zone));
    }
  }
  Process& observer = machines_.emplace_back(&world_.add_machine("observer"))->start_process();
  observer_ = &observer.own(std::make_unique<NodeClient>(observer.get_loop(), DriverFactories{}));
  world_.run_for(1s);
  for (size_t index = 0; index < options.stream_count; ++index) add_stream(index);
  start_controller();
  write_rows();
  CHECK(wait_for_protection(120s), "the streams did not start");
  costs_.is_charging = true;
  replace_controller({});
  // The findings of the first controller expire.
  world_.run_for(ReportReadiness::kValidity);
}

Fleet::~Fleet() {
  // The processes refer to the members.
  world_.get_registry_server().on_change = nullptr;
  for (Machine* machine : machines_) machine->lose_power();
}

Machine& Fleet::add_machine(const std::string& name, const std::string& zone,
                            Processor& processor) {
  Machine& machine = *machines_.emplace_back(&world_.add_machine(name));
  for (const Machine* other : service_machines_[zone]) {
    world_.get_fabric().set_latency(machine, *other, kLocalLatency);
  }
  costs_.sites[name] = {zone, &processor};
  return machine;
}

void Fleet::add_log_host(const std::string& name, const std::string& zone) {
  Machine& machine =
      add_machine(name, zone, processors_.try_emplace(name, world_, 4).first->second);
  service_machines_[zone].push_back(&machine);
  hosts_.push_back({name, name + ":7000"});
  Process& process = machine.start_process();
  EventLoop& loop = process.get_loop();
  const WitnessOptions options{
      .name = name,
      .zone = zone,
      .listen_address = hosts_.back().address,
      .data_directories = {"/data"},
      .runtime_directory = "/run",
      .journal = {.capacity_bytes = kGiB, .segment_bytes = 256 * kKiB, .spare_bytes = 256 * kKiB},
      .adapters = {postgres::create_adapter({name + std::string(kPostgresPort)})}};
  process.own(create_witness({&loop, {&loop}, {&loop}}, &process.get_registry(), options,
                             [](const Status& status) { CHECK(status, "{}", status.error()); })
                  .value());
}

/// Writes a record without a term, whose creation the controller finishes.
void Fleet::add_stream(size_t index) {
  const std::string name = fmt::format("s{:05}", index);
  Stream& stream = streams_.emplace(name, Stream{name, RowOracle(report_)}).first->second;
  Configuration active{.stream = name,
                       .database = DatabaseKind::kPostgres,
                       .system_id = kPostgresSystemId,
                       .witness = hosts_[index % (count_hosts("home", options_.stream_count) - 1)]};
  ServerFiles files{.checkpoint = {.lsn = Lsn{kWalSegmentBytes}}, .settings = get_fixed_settings()};
  files.wal.write_record(files.checkpoint, {.size = 100});
  for (const std::string_view zone : kZones) {
    files.is_standby = zone != kZones[0];
    // The standbys of one machine's primaries are spread over the machines of their zone.
    const size_t machine_index =
        files.is_standby ? index % ((options_.stream_count + 79) / 80) : index / kStreamsPerHost;
    Processor& processor =
        processors_.try_emplace(fmt::format("{}-{}", zone, machine_index), world_, kCoresPerMachine)
            .first->second;
    const std::string node = fmt::format("{}-{}", name, zone);
    const Member member{node, node + std::string(kPostgresPort)};
    (files.is_standby ? active.replicas.emplace_back() : active.primary) = member;
    Database& database = stream.databases.emplace_back(
        Database{add_machine(node, std::string(zone), processor), files});
    Process& process = database.machine.start_process();
    database.server = &process.own(
        std::make_unique<Server>(process, report_, stream.oracle, database.files, behavior_));
    const NodeRecord record{node,           NodeKind::kDatabase, std::string(zone),
                            member.address, member.address,      name};
    world_.get_registry_server().write({kNodeKeyPrefix + node, encode_record(record)}).value();
    // As 'access grant' does.
    world_.get_registry_server()
        .write({kDrainKeyPrefix + node, encode_record(DrainRecord{node})})
        .value();
  }
  world_.get_registry_server()
      .write({kStreamKeyPrefix + name, encode_record(StreamRecord{active})})
      .value();
}

void Fleet::start_controller() {
  Process& process = world_.find_machine("controller")->start_process();
  ControllerOptions options;
  options.reconfiguration.driver_factories[DatabaseKind::kPostgres] = [&process](EventLoop& loop) {
    return postgres::create_postgres_driver(loop, process.get_registry());
  };
  process.own(create_controller(process.get_loop(), process.get_registry(), options));
}

void Fleet::replace_controller(Duration delay) {
  world_.schedule(delay, [this] {
    world_.find_machine("controller")->lose_power();
    start_controller();
  });
}

void Fleet::handle_registry_change(const RegistryEntry& entry) {
  if (!entry.key.starts_with(kStreamKeyPrefix)) return;
  const Configuration active = decode_record<StreamRecord>(entry.value).value().active;
  Stream& stream = streams_.at(active.stream);
  const Term previous_term = std::exchange(stream.active, active).term;
  if (active.term == previous_term) return;
  stream.oracle.record_activation(active.term,
                                  /*allows_data_loss=*/get_override_term(active) == active.term);
  if (previous_term != Term{}) return;
  // The part of 'postgres attach' that follows the first activation.
  for (Database& database : stream.databases) {
    database.files.settings = database.server->settings =
        make_standby_settings(active, database.machine.get_name());
    database.server->reload_settings();
  }
}

void Fleet::write_rows() {
  for (Stream* stream : observed_streams_) {
    for (const Database& database : stream->databases) {
      if (database.server && !database.server->recovery) database.server->commit_row(100);
    }
  }
  world_.schedule(kWriteInterval, [this] { write_rows(); });
}

size_t Fleet::count_unprotected_streams() {
  size_t protected_count = 0;
  size_t outstanding_count = 0;
  for (const Member& host : hosts_) {
    if (!world_.find_machine(host.name)->is_powered()) continue;
    ++outstanding_count;
    observer_->get_host_status(host, "", 1s, [&](const Result<HostStatus>& status) {
      --outstanding_count;
      if (!status) return;
      protected_count += std::ranges::count_if(status->streams, [](const StreamStatus& stream) {
        return stream.role == WitnessRole::kServing && describe_unprotected(stream).empty();
      });
    });
  }
  world_.run_for(1s + 1ms);
  CHECK(outstanding_count == 0, "outstanding_count={}", outstanding_count);
  return streams_.size() - protected_count;
}

std::optional<Duration> Fleet::wait_for_protection(Duration timeout) {
  const TimePoint start_time = world_.get_time();
  for (Duration elapsed{}; elapsed < timeout; elapsed = world_.get_time() - start_time) {
    if (count_unprotected_streams() == 0) return elapsed;
  }
  return std::nullopt;
}

SteadyCosts Fleet::measure_steady_costs(Duration duration) {
  for (auto& [name, site] : costs_.sites) site = {site.zone, site.processor};
  const CostModel::Site& controller = costs_.sites.at("controller");
  const Duration busy_time = controller.processor->get_busy_time();
  const TimePoint start_time = world_.get_time();
  SteadyCosts costs;
  while (world_.get_time() - start_time < duration) {
    costs.unprotected_count = std::max(costs.unprotected_count, count_unprotected_streams());
  }
  const double seconds = (world_.get_time() - start_time) / 1.0s;
  costs.controller_core_count =
      (controller.processor->get_busy_time() - busy_time) / 1.0s / seconds;
  costs.controller_login_count = controller.outgoing_login_count;
  costs.controller_login_rate = static_cast<double>(controller.outgoing_login_count) / seconds;
  costs.controller_query_rate = static_cast<double>(controller.outgoing_query_count) / seconds;
  for (const auto& [name, stream] : streams_) {
    for (const Member& replica : stream.active.replicas) {
      const auto count = static_cast<double>(costs_.sites.at(replica.name).incoming_login_count);
      costs.standby_login_rate = std::max(costs.standby_login_rate, count / seconds);
    }
  }
  return costs;
}

std::vector<Duration> Fleet::lose_primaries(size_t count, Duration timeout) {
  std::vector<Stream*> affected_streams;
  for (auto& [name, stream] : streams_) {
    Database& database = stream.databases.front();
    if (!database.server || affected_streams.size() == count) continue;
    database.server = nullptr;
    database.machine.lose_power();
    affected_streams.push_back(&stream);
  }
  return wait_for_commits(affected_streams, timeout);
}

std::vector<Duration> Fleet::lose_log_host(Duration timeout) {
  const std::string host = streams_.rbegin()->second.active.witness.name;
  world_.find_machine(host)->lose_power();
  std::vector<Stream*> affected_streams;
  for (auto& [name, stream] : streams_) {
    if (stream.active.witness.name == host) affected_streams.push_back(&stream);
  }
  return wait_for_commits(affected_streams, timeout);
}

std::vector<Duration> Fleet::wait_for_commits(const std::vector<Stream*>& streams,
                                              Duration timeout) {
  std::map<const Stream*, uint64_t> last_rows;
  for (const Stream* stream : streams) last_rows[stream] = stream->oracle.get_newest_row();
  const TimePoint start_time = world_.get_time();
  std::vector<Duration> durations;
  for (observed_streams_ = streams;
       !observed_streams_.empty() && world_.get_time() - start_time < timeout;) {
    world_.run_for(10ms);
    const size_t count = std::erase_if(observed_streams_, [&](const Stream* stream) {
      return stream->oracle.get_confirmed_row() > last_rows.at(stream);
    });
    durations.insert(durations.end(), count, world_.get_time() - start_time);
  }
  observed_streams_.clear();
  return durations;
}

}  // namespace walwitness::simulation
