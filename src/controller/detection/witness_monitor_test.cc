#include "controller/detection/witness_monitor.h"

#include "controller/decision_testing.h"
#include "controller/maintenance/witness_rules.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class WitnessMonitorTest : public testing::Test {
 protected:
  WitnessMonitorTest() {
    active_.revision = 1;
    active_.mirrors = {{"mirror", "mirror:1", kConfigured, 1}};
    owner_.revision = mirror_.revision = 1;
    monitor_.follow_configuration(active_, now_);
    run_for(2s);
  }

  /// Both hosts report every 200 ms, while the log grows.
  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 200ms) {
      owner_.flush_lsn += 100;
      mirror_.flush_lsn += mirror_step_bytes_;
      monitor_.record_report(active_, "host-home-0", now_, &owner_);
      monitor_.record_report(active_, "mirror", now_, &mirror_);
    }
  }
  std::optional<Cause> find_cause() const {
    const std::optional<WitnessFailure> failure = monitor_.find_failure(now_);
    EXPECT_TRUE(!failure || failure->name == "mirror");
    return failure ? std::optional(failure->cause) : std::nullopt;
  }

  Configuration active_ = make_base();
  StreamStatus owner_ = make_stream_status(500);
  StreamStatus mirror_ = owner_;
  uint64_t mirror_step_bytes_ = 100;
  TimePoint now_{1h};
  WitnessMonitor monitor_{DetectionTimes(1s), [](const std::string&) { return HostContact{}; }};
};

TEST_F(WitnessMonitorTest, ToleratesAShortLag) {
  mirror_.flush_lsn = Lsn{mirror_.flush_lsn.value - 300};
  run_for(5s);
  EXPECT_EQ(find_cause(), std::nullopt);
}

TEST_F(WitnessMonitorTest, FindsAMirrorThatKeepsAnActiveSlotThatTheOwnerLacks) {
  owner_.slots = {{.slot = {"east", SlotState::kResyncing}}};
  mirror_.slots = {{.slot = {"east", SlotState::kActive}}};
  run_for(1500ms);
  EXPECT_EQ(find_cause(), std::nullopt);
  run_for(1s);
  EXPECT_EQ(find_cause(), Cause::kLinkFailed);
  mirror_.slots = owner_.slots;
  run_for(200ms);
  EXPECT_EQ(find_cause(), std::nullopt);
}

TEST_F(WitnessMonitorTest, FindsALagThatGrows) {
  mirror_step_bytes_ = 50;
  run_for(5s);
  EXPECT_EQ(find_cause(), Cause::kWitnessSlow);
}

TEST_F(WitnessMonitorTest, ToleratesALagWhileRetentionThrottlesBoth) {
  mirror_step_bytes_ = 0;
  owner_.throttle_reason = mirror_.throttle_reason = "near the cap";
  run_for(5s);
  EXPECT_EQ(find_cause(), std::nullopt);
}

TEST_F(WitnessMonitorTest, ToleratesOneGapButNotRepeatedSkips) {
  owner_.slots = mirror_.slots = {{.slot = {"east", SlotState::kActive, Lsn{300}}}};
  mirror_.start_lsn = Lsn{400};
  run_for(5s);
  EXPECT_EQ(find_cause(), std::nullopt);
  mirror_.start_lsn = mirror_.flush_lsn;
  run_for(2s);
  EXPECT_EQ(find_cause(), Cause::kWitnessSlow);
}

TEST_F(WitnessMonitorTest, FindsASlowOwnerWhoseSlotsTheMirrorHasReleased) {
  active_.require_replica = false;
  mirror_.is_mirror = true;
  mirror_.effective_cap_bytes = 100;
  mirror_step_bytes_ = 1000;
  for (int round = 0; round < 25; ++round) {
    mirror_.slots = {{.slot = {"east", SlotState::kActive, owner_.flush_lsn}}};
    mirror_.commit_lsn = mirror_.flush_lsn;
    mirror_.start_lsn = Lsn{mirror_.commit_lsn.value - mirror_.effective_cap_bytes};
    run_for(200ms);
  }
  const std::optional<WitnessFailure> failure = monitor_.find_failure(now_);
  ASSERT_TRUE(failure);
  EXPECT_EQ(failure->name, "host-home-0");
  EXPECT_EQ(failure->cause, Cause::kWitnessSlow);
}

TEST_F(WitnessMonitorTest, ResyncingSlotNeedsItsLogWhileNoneIsActive) {
  mirror_.start_lsn = Lsn{400};
  mirror_.slots = {{.slot = {"east", SlotState::kResyncing, Lsn{300}}}};
  EXPECT_FALSE(has_contiguous_log(mirror_));
  mirror_.slots.push_back({.slot = {"west", SlotState::kActive, Lsn{400}}});
  EXPECT_TRUE(has_contiguous_log(mirror_));
}

TEST_F(WitnessMonitorTest, SilentPrimaryRemovesNoWitnessEvenAsItResumes) {
  owner_.primary_silence = mirror_.primary_silence = 3s;
  run_for(3s);
  EXPECT_FALSE(monitor_.has_healthy_witness(now_));
  owner_.primary_silence = {};
  run_for(600ms);
  EXPECT_EQ(find_cause(), std::nullopt);
  run_for(600ms);
  EXPECT_EQ(find_cause(), Cause::kLinkFailed);
}

TEST_F(WitnessMonitorTest, RemovesARestartedWitnessOnlyWhileTheOtherCommits) {
  mirror_.incarnation = kRestarted;
  run_for(200ms);
  EXPECT_EQ(find_cause(), Cause::kWitnessStale);
  owner_.is_primary_connected = false;
  run_for(200ms);
  EXPECT_EQ(find_cause(), std::nullopt);
}

}  // namespace
}  // namespace walwitness
