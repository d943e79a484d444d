#include "base/check.h"
#include "base/logging.h"
#include "postgres_control/postgres_driver.h"
#include "tests/simulation/postgres/fleet.h"

namespace walwitness::simulation {

using namespace std::chrono_literals;

void Fleet::lose_home_zone() {
  for (auto& [name, stream] : streams_) stream.databases.front().server = nullptr;
  for (const auto& [name, site] : costs_.sites) {
    if (site.zone == "home") world_.find_machine(name)->lose_power();
  }
}

std::vector<Duration> Fleet::evacuate(const EvacuateRequest& request, Duration timeout) {
  Processor& processor = processors_
                             .try_emplace("operator", world_, options_.controller_core_count,
                                          options_.controller_slowdown)
                             .first->second;
  Process& process = add_machine("operator", "east", processor).start_process();
  OperatorOptions options{.on_progress = [](const std::string& line) { log_info("{}", line); }};
  options.reconfiguration.driver_factories[DatabaseKind::kPostgres] = [&process](EventLoop& loop) {
    return postgres::create_postgres_driver(loop, process.get_registry());
  };
  const TimePoint start_time = world_.get_time();
  std::optional<Duration> command_duration;
  process.own(create_operator(process.get_loop(), process.get_registry(), options))
      .evacuate(request, [&](const Result<std::vector<StreamEvacuation>>& evacuations) {
        for (const StreamEvacuation& entry : evacuations.value()) {
          if (!entry.status)
            report_.add_violation("evacuation", "stream {}: {}", entry.stream,
                                  entry.status.error());
        }
        command_duration = world_.get_time() - start_time;
      });
  // A stream is written from the activation of its new primary until that confirms a row.
  std::map<Stream*, std::optional<uint64_t>> last_rows;
  for (auto& [name, stream] : streams_) last_rows[&stream];
  std::vector<Duration> durations;
  while ((!command_duration || !last_rows.empty()) && world_.get_time() - start_time < timeout) {
    world_.run_for(10ms);
    observed_streams_.clear();
    const size_t count = std::erase_if(last_rows, [](const auto& entry) {
      return entry.second && entry.first->oracle.get_confirmed_row() > *entry.second;
    });
    durations.insert(durations.end(), count, world_.get_time() - start_time);
    for (auto& [stream, last_row] : last_rows) {
      if (stream->active.primary.name == stream->databases.front().machine.get_name()) continue;
      // A former primary shuts down.
      stream->databases.front().server = nullptr;
      if (!last_row) last_row = stream->oracle.get_newest_row();
      observed_streams_.push_back(stream);
    }
  }
  observed_streams_.clear();
  process.crash();
  if (command_duration) durations.push_back(*command_duration);
  return durations;
}

}  // namespace walwitness::simulation
