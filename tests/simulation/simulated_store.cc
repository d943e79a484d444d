#include "tests/simulation/simulated_store.h"

#include <algorithm>

#include "object_store/store_marker.h"

namespace walwitness::simulation {

using namespace std::chrono_literals;

SimulatedStore::SimulatedStore(World& world, Report& report, uint64_t typical_log_bytes)
    : world_(world),
      random_(world.get_random()),
      report_(report),
      server_(world),
      healthy_options_{.latency = random_.draw_element<DurationRange>({{100us, 2ms}, {1ms, 30ms}}),
                       .request_timeout = random_.draw_element({300ms, 2000ms}),
                       .max_page_size = random_.draw_element<size_t>({7, 1000})},
      object_bytes_(typical_log_bytes / random_.draw_element({16, 64, 128})),
      lag_bytes_(object_bytes_ * random_.draw_element({1, 2, 4}) / 2),
      budget_bytes_(object_bytes_ * random_.draw_element({8, 64, 1024})),
      record_interval_(random_.draw_element({50ms, 1000ms, 10000ms})),
      fault_interval_(random_.draw_element({500ms, 2000ms, 20000ms})),
      oracle_(world, report, server_, object_bytes_) {
  server_.options = healthy_options_;
}

void SimulatedStore::configure_witness(WitnessOptions& options, Process& process) {
  if (std::ranges::count(hosts_, &process.get_machine()) == 0)
    hosts_.push_back(&process.get_machine());
  options.object_store = &server_.create_client(process);
  StreamOptions& stream = options.stream;
  stream.object_bytes = object_bytes_;
  stream.offload_lag_bytes = lag_bytes_;
  stream.upload_budget_bytes = stream.download_budget_bytes = budget_bytes_;
  stream.store_probe_interval = 2s;
  stream.object_sweep_interval = 5s;
}

void SimulatedStore::configure_controller(ControllerOptions& options) const {
  options.offload_record_interval = record_interval_;
}

void SimulatedStore::start_faults(std::function<bool()> may_lose_object) {
  may_lose_object_ = std::move(may_lose_object);
  base_options_.transfer_error_probability = random_.draw_element({0.0, 0.0, 0.3});
  server_.options = base_options_;
  inject_periodically();
}

void SimulatedStore::stop_faults() {
  may_lose_object_ = {};
  server_.options = healthy_options_;
  server_.partitioned_machines.clear();
}

void SimulatedStore::inject_periodically() {
  world_.schedule(random_.draw_duration({{}, 2 * fault_interval_}), [this] {
    if (!may_lose_object_) return;
    inject_fault();
    inject_periodically();
  });
}

void SimulatedStore::inject_fault() {
  ObjectServerOptions& options = server_.options;
  const double probability = random_.draw_element({0.2, 0.9});
  const auto [name, inject] = random_.draw_element<std::pair<std::string_view, Task>>(
      {{"is slow", [&] { options.latency = {20ms, options.request_timeout / 2}; }},
       {"is down", [&] { options.is_down = true; }},
       {"blocks puts", [&] { options.are_puts_blocked = true; }},
       {"appears empty", [&] { options.appears_empty = true; }},
       {"throttles", [&] { options.throttle_probability = probability; }},
       {"loses replies", [&] { options.lost_reply_probability = probability; }},
       {"damages downloads", [&] { options.transfer_error_probability = probability; }},
       {"is partitioned",
        [&] { server_.partitioned_machines.insert(random_.draw_element(hosts_)); }},
       {"loses an object", [&] { lose_object(); }}});
  report_.add_trace("fault: the store {}", name);
  report_.add_count(fmt::format("fault: the store {}", name));
  inject();
  const Duration duration = random_.draw_duration({{}, random_.draw_element({300ms, 3000ms})});
  world_.schedule(duration, [this, fault_count = ++fault_count_] {
    if (fault_count != fault_count_ || !may_lose_object_) return;
    report_.add_trace("the store is healthy");
    server_.options = base_options_;
    server_.partitioned_machines.clear();
  });
}

void SimulatedStore::lose_object() {
  if (server_.objects.size() < 2 || !may_lose_object_()) return;
  for (int count = random_.draw_element({1, 3, 20}); count > 0; --count) {
    const std::string key = random_.draw_element(server_.objects).first;
    if (key == kStoreMarkerKey) continue;
    report_.add_trace("damage: object {}", key);
    report_.add_count("total: lost or damaged objects");
    oracle_.record_loss(key);
    std::string content(server_.objects.at(key).view());
    if (random_.draw_bool(0.3)) {
      server_.objects.erase(key);
      continue;
    }
    if (random_.draw_bool(0.2)) {
      content.resize(random_.draw_between(1, content.size()));
    } else {
      content[random_.draw_below(content.size())] ^= 1 << random_.draw_below(8);
    }
    server_.objects[key] = Bytes(std::move(content));
  }
}

}  // namespace walwitness::simulation
