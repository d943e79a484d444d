#include "tests/simulation/postgres/cost_model.h"

#include <algorithm>

#include "protocol/colocation.h"
#include "tests/environment/loop.h"
#include "tests/simulation/postgres/sql_text.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

/// The CPU time of the client and of the server. The steps are the TCP handshake with the loading
/// of the certificates, the request for TLS, and the TLS handshake with the backend's start.
constexpr std::pair<Duration, Duration> kHandshakeSteps[] = {
    {1500us, 1ms}, {200us, 0ms}, {2000us, 9ms}};
constexpr Duration kClientQueryCost = 100us;

/// The server's CPU time, by the first text that occurs in a query.
constexpr std::pair<std::string_view, Duration> kServerQueryCosts[] = {
    {"PGSERVICEFILE", 30ms},
    {"pg_isready", 10ms},
    {"TO PROGRAM", 4ms},
    {"PREPARE ", 7ms},
    {"EXECUTE ", 1200us},
    {"WITH file_settings", 3ms},
    {"pg_catalog.pg_settings", 3ms},
    {"ALTER SYSTEM", 1500us},
    {"IDENTIFY_SYSTEM", 50us},
    {"", 300us}};

thread_local CostModel* instance = nullptr;

Task post_unless_expired(EventLoop& loop, const std::weak_ptr<void>& owner, const Task& task) {
  return [&loop, owner, task] {
    loop.post([owner, task] {
      if (!owner.expired()) task();
    });
  };
}

}  // namespace

void Processor::submit_job(Duration cost, std::weak_ptr<void> owner, Task on_done) {
  jobs_.push_back({cost * slowdown_, std::move(owner), std::move(on_done)});
  start_jobs();
}

void Processor::start_jobs() {
  for (; idle_core_count_ > 0 && !jobs_.empty(); jobs_.pop_front()) {
    Job& job = jobs_.front();
    if (job.owner.expired()) continue;
    --idle_core_count_;
    busy_time_ += job.cost;
    world_.schedule(job.cost, [this, on_done = std::move(job.on_done)] {
      ++idle_core_count_;
      start_jobs();
      on_done();
    });
  }
}

CostModel::CostModel(World& world, Duration cross_zone_round_trip)
    : world_(world), cross_zone_round_trip_(cross_zone_round_trip) {
  instance = this;
}

CostModel::~CostModel() {
  instance = nullptr;
}

CostModel* CostModel::find_instance() {
  return instance;
}

CostModel::Site& CostModel::get_client_site(EventLoop& loop) {
  return sites.at(dynamic_cast<Loop&>(loop).get_process().get_machine().get_name());
}

void CostModel::delay_login(EventLoop& loop, const std::string& address,
                            const std::weak_ptr<void>& owner, const Task& on_done) {
  Site& client = get_client_site(loop);
  const std::string machine(get_machine_name(address));
  Site& server = sites.at(machine);
  ++client.outgoing_login_count;
  ++server.incoming_login_count;
  const Task resume = post_unless_expired(loop, owner, on_done);
  if (!is_charging) return resume();
  if (world_.find_machine(machine)->is_powered()) {
    return run_handshake_step(client, server, 0, owner, resume);
  }
  client.processor->submit_job(kHandshakeSteps[0].first, owner, resume);
}

void CostModel::run_handshake_step(Site& client, Site& server, int step_index,
                                   const std::weak_ptr<void>& owner, const Task& on_done) {
  if (step_index == std::ssize(kHandshakeSteps)) return on_done();
  const Task run_server_step = [=, this, &client, &server] {
    server.processor->submit_job(
        kHandshakeSteps[step_index].second, owner, [=, this, &client, &server] {
          run_handshake_step(client, server, step_index + 1, owner, on_done);
        });
  };
  const Duration round_trip = client.zone == server.zone ? 200us : cross_zone_round_trip_;
  client.processor->submit_job(kHandshakeSteps[step_index].first, owner,
                               [=, this] { world_.schedule(round_trip, run_server_step); });
}

void CostModel::delay_query(EventLoop& loop, const std::string& address, std::string_view text,
                            const std::weak_ptr<void>& owner, const Task& on_done) {
  Site& client = get_client_site(loop);
  ++client.outgoing_query_count;
  const Task resume = post_unless_expired(loop, owner, on_done);
  if (!is_charging) return resume();
  client.processor->add_busy_time(kClientQueryCost);
  const auto* cost = std::ranges::find_if(
      kServerQueryCosts, [&](const auto& entry) { return contains_text(text, entry.first); });
  sites.find(get_machine_name(address))->second.processor->submit_job(cost->second, owner, resume);
}

}  // namespace walwitness::simulation
