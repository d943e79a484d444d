#include "operator/host_survey.h"

#include "controller/cluster_testing.h"

namespace walwitness {
namespace {

class HostSurveyTest : public ClusterTest {
 protected:
  /// Returns the usable hosts, as seen by a process whose messages all take `latency`.
  std::set<std::string> survey_hosts(Duration latency, const Task& on_started = [] {}) {
    simulation::Process& process = start_process("survey-home");
    ClusterState cluster;
    for (const char* name : {"host-home-0", "host-home-1", "host-east-0"}) {
      add_host(cluster, name);
      world_.get_fabric().set_latency(get_machine("survey-home"), get_machine(name),
                                      {latency, latency});
    }
    NodeClient nodes(process.get_loop(), {});
    bool has_ended = false;
    const HostSurvey survey(
        {process.get_loop(), process.get_registry(), nodes, operator_options_.reconfiguration},
        cluster, "", [&] { has_ended = true; });
    on_started();
    EXPECT_TRUE(wait_until([&] { return has_ended; }));
    std::set<std::string> names;
    for (const auto& [name, host] : cluster.get_hosts()) {
      if (host.health == HostState::Health::kUsable) names.insert(name);
    }
    return names;
  }
};

TEST_F(HostSurveyTest, DelayOfAllAnswersIsNoFailure) {
  world_.run_for(1s);
  EXPECT_THAT(survey_hosts(900ms), testing::SizeIs(3));
}

TEST_F(HostSurveyTest, OwnDelayIsNoFailureOfTheLaterHosts) {
  world_.run_for(1s);
  const auto delay_process = [&] {
    processes_.at("host-home-1")->pause();
    world_.run_for(100ms);
    processes_.at("survey-home")->pause();
    world_.run_for(2s);
    processes_.at("survey-home")->resume();
    world_.run_for(100ms);
    processes_.at("host-home-1")->resume();
  };
  EXPECT_THAT(survey_hosts(1ms, delay_process), testing::SizeIs(3));
}

TEST_F(HostSurveyTest, SilentHostFailsOneTimeoutAfterTheOtherAnswers) {
  world_.run_for(1s);
  processes_.at("host-home-1")->pause();
  const TimePoint start_time = world_.get_time();
  EXPECT_THAT(survey_hosts(1ms), testing::ElementsAre("host-east-0", "host-home-0"));
  EXPECT_LT(world_.get_time() - start_time, 1100ms);
}

}  // namespace
}  // namespace walwitness
