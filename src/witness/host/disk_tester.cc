#include "witness/host/disk_tester.h"

namespace walwitness {
namespace {

constexpr Duration kResultValidity = std::chrono::seconds(2);

}  // namespace

void DiskTester::start_test() {
  if (start_time_) return;
  start_time_ = loop_.get_time();
  marks_.rewrite_marks(lifetime_.guard([this](const Status& status) {
    end_time_ = loop_.get_time();
    latency_ = status ? *end_time_ - *start_time_ : MarkStore::kSaveTimeout;
    start_time_.reset();
  }));
}

std::optional<Duration> DiskTester::get_latency() const {
  const TimePoint now = loop_.get_time();
  std::optional<Duration> latency;
  if (end_time_ && now - *end_time_ < kResultValidity) latency = latency_;
  if (start_time_) latency = std::max(latency.value_or(Duration{}), now - *start_time_);
  return latency;
}

}  // namespace walwitness
