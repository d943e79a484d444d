#include "witness/offload/read_pacer.h"

#include <gtest/gtest.h>

#include <list>

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Returns the MB that one of `reader_count` readers gets in a second.
double measure_read_rate(size_t reader_count, uint64_t log_bytes_per_second) {
  OffloadHost host;
  std::list<ReadPacer> pacers;
  while (pacers.size() < reader_count) pacers.emplace_back(host, TimePoint{}, Lsn{});
  uint64_t read_bytes = 0;
  for (uint64_t step = 0; step < 1000; ++step) {
    const Lsn commit_lsn{log_bytes_per_second * step / 1000};
    while (pacers.front().compute_delay(TimePoint{} + step * 1ms, commit_lsn) == Duration{}) {
      pacers.front().record_read(256 * kKiB);
      read_bytes += 256 * kKiB;
    }
  }
  return static_cast<double>(read_bytes) / 1e6;
}

TEST(ReadPacerTest, GrantsTwiceTheWriteRateOrAShareOfTheHost) {
  EXPECT_NEAR(measure_read_rate(40, 60'000'000), 132, 1);
  EXPECT_NEAR(measure_read_rate(40, 0), 13.4, 0.5);
  EXPECT_NEAR(measure_read_rate(1, 60'000'000), 535, 3);
}

TEST(ReadPacerTest, StartsReadersOneAtATime) {
  OffloadHost host;
  std::list<ReadPacer> pacers;
  const auto add_reader = [&](TimePoint now) {
    return pacers.emplace_back(host, now, Lsn{}).compute_delay(now, Lsn{});
  };
  for (int index = 0; index < 40; ++index) EXPECT_EQ(add_reader(TimePoint{}), index * 25ms);
  EXPECT_EQ(pacers.back().compute_delay(TimePoint{975ms}, Lsn{}), 0ms);
  EXPECT_EQ(add_reader(TimePoint{1s}), 0ms);
  EXPECT_EQ(add_reader(TimePoint{1s}), 25ms);
  pacers.clear();
  EXPECT_EQ(add_reader(TimePoint{1s}), 0ms);
}

}  // namespace
}  // namespace walwitness
