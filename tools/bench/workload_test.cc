#include "tools/bench/workload.h"

#include <gmock/gmock.h>

#include "replication/record_format.h"
#include "tools/bench/native_nodes.h"
#include "tools/bench/payload.h"

namespace walwitness::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(WorkloadFileTest, ReadsFileWithByteOrderMarkAndCrlf) {
  const Result<Workload> workload = parse_workload(
      "\xEF\xBB\xBFseed = 7\r\nduration = \"3s\"\r\n[cluster]\r\nregion_rtt = \"10ms\"\r\n"
      "[[group]]\r\nstreams = 3\r\nrate = 1100\r\nstream_skew = 1\r\n"
      "record_size = \"100:9, 4MB:1\"\r\n"
      "[[fault]]\r\nat = \"1s\"\r\naction = \"drain\"\r\ncount = \"all\"\r\n",
      "test.toml");
  ASSERT_TRUE(workload.has_value()) << workload.error().message;
  EXPECT_EQ(workload->seed, 7U);
  EXPECT_EQ(workload->timing.duration, 3s);
  EXPECT_THAT(workload->lab_arguments, ElementsAre("--region-rtt=10ms"));
  EXPECT_EQ(workload->groups[0].sizes.at(1).byte_count, 4'000'000U);
  EXPECT_EQ(workload->faults.at(0).role, Role::kLogHost);
  EXPECT_EQ(workload->faults.at(0).target_count, 0U);
  const std::vector<StreamLoad> streams = list_streams(*workload);
  EXPECT_NEAR(streams.at(0).rate, 600, 1e-6);
  EXPECT_NEAR(streams.at(2).rate, 200, 1e-6);
}

TEST(WorkloadFileTest, NamesTheCauseOfEachError) {
  const std::string group = "[[group]]\nrate = 1\n";
  const std::string fault = group + "[[fault]]\nat = '1s'\n";
  const std::map<std::string, std::string> expected_messages = {
      {"", "'group' is required"},
      {"seed = = 1", "line 1"},
      {"version = 2\n" + group, "version=2"},
      {"[[group]]\nrat = 1", "line 2: unknown key 'rat'"},
      {"[[group]]\nrate = 'fast'", "rate must be a number"},
      {"[[group]]\nrate = nan", "rate=nan must be between"},
      {"duration = 10\n" + group, "line 1: duration"},
      {group + "streams = -1", "streams must be a non-negative integer"},
      {group + "streams = 0", "streams=0 must be between 1 and"},
      {group + "arrival = 'steady'", "not one of: bursty, closed, poisson"},
      {group + "record_size = 3", "record_size=3"},
      {group + "record_size = '100:x'", "not SIZE:WEIGHT"},
      {group + group, "two groups have name='main'"},
      {fault, "'action' is required"},
      {fault + "action = 'move'\nrole = 'primary'", "does not apply to role=primary"},
      {fault + "action = 'kill'\ngroup = 'other'", "no group has name='other'"},
      {"duration = '10ms'\n" + fault + "action = 'kill'", "fault 1: at="},
      {group + "[random_faults]\nactions = ['promote']\nroles = ['etcd']", "none of the roles"},
      {std::string(1000, '.'), "dots"}};
  for (const auto& [text, expected_message] : expected_messages) {
    const Result<Workload> workload = parse_workload(text, "test.toml");
    ASSERT_FALSE(workload.has_value()) << text;
    EXPECT_THAT(workload.error().message, HasSubstr(expected_message));
  }
}

/// Returns the share of 1 ms slots that hold an arrival, and checks the mean rate.
double measure_occupancy(double burst_factor) {
  constexpr double kRate = 20000;
  ArrivalSchedule arrivals(TimePoint{}, kRate, 5, burst_factor, 100ms);
  std::set<int64_t> slots;
  double arrival_count = 0;
  for (TimePoint previous; arrivals.get_next_time() < TimePoint(10s);
       arrivals.schedule_next_arrival()) {
    EXPECT_GE(arrivals.get_next_time(), previous);
    previous = arrivals.get_next_time();
    slots.insert(previous.time_since_epoch() / 1ms);
    ++arrival_count;
  }
  EXPECT_NEAR(arrival_count / 10, kRate, kRate * 0.02);
  return static_cast<double>(slots.size()) / 10000;
}

TEST(ArrivalScheduleTest, BurstsKeepTheMeanRate) {
  EXPECT_NEAR(measure_occupancy(1), 1, 0.01);
  EXPECT_NEAR(measure_occupancy(5), 0.2, 0.02);
  EXPECT_EQ(ArrivalSchedule(TimePoint{}, 0, 1).get_next_time(), TimePoint::max());
}

TEST(ArrivalScheduleTest, SurgeMultipliesTheRateOnlyDuringItsInterval) {
  ArrivalSchedule arrivals(TimePoint{}, 10000, 5, 1, 1s, {5, 1s, 2s});
  std::array<double, 4> counts{};
  for (; arrivals.get_next_time() < TimePoint(4s); arrivals.schedule_next_arrival()) {
    counts.at(arrivals.get_next_time().time_since_epoch() / 1s) += 1e-4;
  }
  EXPECT_THAT(counts, testing::Pointwise(testing::DoubleNear(0.1), {1.0, 5.0, 5.0, 1.0}));
}

double measure_compression_ratio(PayloadKind kind) {
  const PayloadPool pool({.payload = kind}, 1);
  PayloadSequence payloads(pool, 1);
  std::string record(get_max_record_size(1500), '\0');
  double record_bytes = 0;
  for (uint64_t index = 0; index < 100; ++index) {
    record_bytes += static_cast<double>(
        encode_log_record({}, payloads.take_payload(), Compression::kLz4, record.data()));
  }
  return 100 * 1500 / record_bytes;
}

TEST(PayloadPoolTest, OnlyLedgerRecordsCompressAndOnlyModerately) {
  EXPECT_LT(measure_compression_ratio(PayloadKind::kRandom), 1);
  EXPECT_THAT(measure_compression_ratio(PayloadKind::kLedger),
              testing::AllOf(testing::Gt(1.2), testing::Lt(3)));
}

TEST(PayloadPoolTest, MixedSizesDoNotRepeatWithinThePeriod) {
  const PayloadPool pool({.sizes = {{100, 50}, {1500, 49.9}, {400000, 0.1}}}, 1);
  PayloadSequence payloads(pool, kPayloadPeriod - 1000);
  std::string log;
  while (log.size() < kPayloadPeriod + kMiB) log += payloads.take_payload();
  for (const size_t offset : {0, 990, 500000}) {
    EXPECT_EQ(log.find(log.substr(offset, 32), offset + 1), offset + kPayloadPeriod);
  }
}

TEST(RecordVerifierTest, RejectsWrongOrderSizeAndContent) {
  const PayloadPool pool({}, 1);
  PayloadSequence payloads(pool, 9);
  const auto create_record = [&](uint64_t index) {
    std::string payload(payloads.take_payload());
    const RecordStamp stamp{index, TimePoint(5s)};
    std::memcpy(payload.data(), &stamp, sizeof stamp);
    return payload;
  };
  RecordVerifier verifier(pool, 9);
  EXPECT_EQ(verifier.verify_record(create_record(0)).value(), TimePoint(5s));
  EXPECT_THAT(verifier.verify_record(create_record(2)).error().message, HasSubstr("expected 1"));
  EXPECT_THAT(verifier.verify_record(create_record(2) + "x").error().message, HasSubstr("size"));
  std::string damaged = create_record(3);
  damaged.back() ^= 1;
  EXPECT_THAT(verifier.verify_record(damaged).error().message, HasSubstr("wrong content"));
}

}  // namespace
}  // namespace walwitness::bench
