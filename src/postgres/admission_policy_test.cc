#include "postgres/admission_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

using namespace std::chrono_literals;

class AdmissionPolicyTest : public testing::Test {
 protected:
  /// Samples once a second. Returns the time until the postmaster counts as hung, or `duration`.
  Duration observe_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s, now_ += 1s) {
      fork_count_ += is_forking_;
      policy_.record_activity(now_,
                              state_.empty() ? "" : fmt::format("{} {}", fork_count_, state_));
      if (login_time_ && (is_admitting_ || now_ - *login_time_ >= AdmissionPolicy::kHangTimeout)) {
        policy_.record_login_end(/*has_timed_out=*/!is_admitting_);
        login_time_.reset();
      }
      if (policy_.is_login_due(now_)) {
        policy_.record_login_start(now_);
        login_time_ = now_;
        ++login_count_;
        fork_count_ += is_accepting_;
      }
      if (policy_.is_postmaster_hung(now_)) return elapsed;
    }
    return duration;
  }
  void hang_postmaster() {
    state_ = "busy";
    is_admitting_ = is_accepting_ = is_forking_ = false;
  }

  TimePoint now_{1h};
  AdmissionPolicy policy_{now_};
  std::string state_ = "idle";
  bool is_admitting_ = true;
  bool is_accepting_ = true;
  bool is_forking_ = false;
  int fork_count_ = 1;
  int login_count_ = 0;
  std::optional<TimePoint> login_time_;
};

TEST_F(AdmissionPolicyTest, IdlePostmasterGetsFourLoginsAMinute) {
  EXPECT_EQ(observe_for(601s), 601s);
  EXPECT_EQ(login_count_, 40);
}

TEST_F(AdmissionPolicyTest, HangIsFoundAsFastAfterAnyIdleTime) {
  for (Duration idle_duration = 15s; idle_duration <= 30s; idle_duration += 1s) {
    policy_ = AdmissionPolicy(now_);
    state_ = "idle";
    is_admitting_ = is_accepting_ = true;
    ASSERT_EQ(observe_for(idle_duration), idle_duration);
    hang_postmaster();
    EXPECT_LE(observe_for(60s), 17s);
  }
}

TEST_F(AdmissionPolicyTest, PostmasterThatWorksThroughItsQueueIsNotHung) {
  hang_postmaster();
  is_forking_ = true;
  EXPECT_EQ(observe_for(600s), 600s);
  EXPECT_TRUE(policy_.is_login_slow(now_));
  is_forking_ = false;
  EXPECT_LE(observe_for(60s), 15s);
}

TEST_F(AdmissionPolicyTest, OverloadEndsTenSecondsAfterItsLastSample) {
  hang_postmaster();
  is_forking_ = true;
  ASSERT_EQ(observe_for(5s), 5s);
  EXPECT_TRUE(policy_.is_overloaded(now_ + 8s));
  EXPECT_FALSE(policy_.is_overloaded(now_ + 9s));
}

TEST_F(AdmissionPolicyTest, OverloadNeedsForksABusyPostmasterAndASlowLogin) {
  for (int missing_index = 0; missing_index < 3; ++missing_index) {
    policy_ = AdmissionPolicy(now_);
    login_time_.reset();
    hang_postmaster();
    is_forking_ = missing_index != 0;
    state_ = missing_index == 1 ? "idle" : "busy";
    is_admitting_ = missing_index == 2;
    observe_for(60s);
    EXPECT_FALSE(policy_.is_overloaded(now_)) << "missing_index=" << missing_index;
  }
}

TEST_F(AdmissionPolicyTest, LateSampleIsNoEvidenceUntilItsSessionIsLost) {
  hang_postmaster();
  is_forking_ = true;
  ASSERT_EQ(observe_for(60s), 60s);
  EXPECT_FALSE(policy_.is_postmaster_hung(now_ + 30s));
  policy_.record_activity(now_ + 30s, "");
  EXPECT_TRUE(policy_.is_postmaster_hung(now_ + 30s));
}

TEST_F(AdmissionPolicyTest, SlowBackendIsNoHungPostmaster) {
  is_admitting_ = false;
  EXPECT_EQ(observe_for(600s), 600s);
}

TEST_F(AdmissionPolicyTest, IdlePostmasterThatNoConnectionReachesCountsAsHung) {
  is_admitting_ = is_accepting_ = false;
  EXPECT_LE(observe_for(60s), 30s);
}

TEST_F(AdmissionPolicyTest, TimeoutSufficesWithoutTheModule) {
  hang_postmaster();
  state_ = "";
  EXPECT_EQ(observe_for(60s), 17s);
}

}  // namespace
}  // namespace walwitness::postgres
