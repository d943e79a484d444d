#pragma once

#include "tools/bench/synthetic_primary.h"
#include "tools/bench/synthetic_replica.h"
#include "walwitness/log_writer.h"

/// Synthetic nodes that use the client library.
namespace walwitness::bench {

/// Overwrites the start of each payload.
struct RecordStamp {
  uint64_t record_index = 0;
  TimePoint append_time;
};
static_assert(sizeof(RecordStamp) == kMinRecordSize);

/// Checks that a stream's records arrive in order and with the generated content.
class RecordVerifier {
 public:
  RecordVerifier(const PayloadPool& payloads, uint64_t seed) : payloads_(payloads, seed) {}

  /// Returns the record's append time, or kCorruption.
  Result<TimePoint> verify_record(std::string_view payload);

 private:
  PayloadSequence payloads_;
  uint64_t record_count_ = 0;
};

std::unique_ptr<SyntheticPrimary> create_native_primary(EventLoop& loop, SyntheticStream& stream,
                                                        Compression compression);
std::unique_ptr<SyntheticReplica> create_native_replica(EventLoop& loop,
                                                        const SyntheticStream& stream,
                                                        std::string name);

}  // namespace walwitness::bench
