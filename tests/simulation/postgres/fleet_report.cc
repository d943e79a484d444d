#include "base/units.h"
#include "tests/simulation/postgres/fleet.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 60s;

void print_durations(std::string_view name, const std::vector<Duration>& durations) {
  fmt::print("{}: {} streams commit", name, durations.size());
  for (const size_t percent : {50, 90, 100}) {
    if (durations.empty()) break;
    fmt::print(", {}% after {}", percent,
               format_duration(durations[(durations.size() * percent + 99) / 100 - 1]));
  }
  fmt::print("\n");
  std::ignore = std::fflush(stdout);
}

}  // namespace

Status report_fleet(const FleetOptions& options) {
  Fleet fleet(options);
  const std::optional<Duration> delay = fleet.wait_for_protection(kTimeout);
  fmt::print("a new controller protects all streams: {}\n",
             delay ? format_duration(*delay + ReportReadiness::kValidity) : "never");
  // The second half of this period has the rate of full checks of any later one.
  fleet.measure_steady_costs(60s);
  const SteadyCosts costs = fleet.measure_steady_costs(60s);
  fmt::print(
      "idle: the controller uses {:.3f} cores for {:.1f} logins/s and {:.0f} queries/s; a standby "
      "gets up to {:.0f} logins a minute; up to {} streams are unprotected\n",
      costs.controller_core_count, costs.controller_login_rate, costs.controller_query_rate,
      60 * costs.standby_login_rate, costs.unprotected_count);
  print_durations("a log host is lost", fleet.lose_log_host(kTimeout));
  fleet.wait_for_protection(kTimeout);
  print_durations("40 primaries are lost", fleet.lose_primaries(40, kTimeout));
  fleet.wait_for_protection(kTimeout);
  print_durations("up to 400 more are lost", fleet.lose_primaries(400, kTimeout));
  const std::string violation = fleet.get_violation();
  return violation.empty() ? Status{} : make_error(ErrorCode::kDataLoss, "{}", violation);
}

Status report_evacuation(const FleetOptions& options, size_t concurrency) {
  for (const bool is_zone_lost : {false, true}) {
    Fleet fleet(options);
    fleet.wait_for_protection(kTimeout);
    if (is_zone_lost) fleet.lose_home_zone();
    std::vector<Duration> durations = fleet.evacuate(
        {.zone = "home", .concurrency = concurrency, .allow_data_loss = is_zone_lost},
        5 * kTimeout);
    const std::string name =
        fmt::format("{}, the command takes {}", is_zone_lost ? "after the zone's loss" : "planned",
                    format_duration(durations.back()));
    durations.pop_back();
    print_durations(name, durations);
    const std::string violation = fleet.get_violation();
    if (!violation.empty()) return make_error(ErrorCode::kDataLoss, "{}", violation);
  }
  return {};
}

}  // namespace walwitness::simulation
