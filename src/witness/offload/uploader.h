#pragma once

#include <list>

#include "base/exponential_delay.h"
#include "replication/log_queue.h"
#include "witness/stream/stream_context.h"

namespace walwitness {

/// Stores a stream's committed log above the floor as objects, and adds each to the runs. Takes the
/// log from `tail` as far as that has it, and otherwise from the device.
class Uploader {
 public:
  /// `on_progress` is called when another upload may start.
  Uploader(StreamContext context, const LogQueue& tail, Task on_progress)
      : context_(context), tail_(tail), on_progress_(std::move(on_progress)) {}

  /// Starts the objects that are complete, as far as the limits allow.
  void start_uploads();
  /// Drops the uploads below the floor, and repeats the failed ones when their delay has passed.
  void update_uploads();
  void cancel_uploads();
  /// Returns true if the limits allow another upload.
  bool has_capacity() const;
  /// Returns the position from which `tail` should keep the log.
  Lsn get_hold_lsn() const;
  /// Returns the last failure, until an upload succeeds or none is left.
  const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  struct Upload {
    enum class State : uint8_t { kReading, kEncoding, kSending, kFailed };

    Upload(ObjectId object_id, std::atomic<uint64_t>& total_bytes)
        : id(std::move(object_id)), charge(total_bytes, id.end_lsn - id.begin_lsn) {}

    ObjectId id;
    CounterShare charge;
    State state = State::kReading;
    /// The log that has been read from the device, and from kSending on the encoded object.
    std::vector<Bytes> parts;
    /// The log from memory_lsn on.
    std::vector<Bytes> memory_parts;
    Lsn memory_lsn;
    Lifetime lifetime;
  };

  /// Returns the first complete object from `lsn` on that is only on the device.
  std::optional<ObjectId> find_next_object(Lsn lsn) const;
  void read_log(Upload& upload, Lsn lsn);
  void encode_log(Upload& upload);
  void send_object(Upload& upload);
  void record_failure(const Error& error);
  void remove_upload(const Upload& upload);

  StreamContext context_;
  OffloadedLog& offloaded_ = context_.log.get_offloaded_log();
  const LogQueue& tail_;
  Task on_progress_;
  std::list<Upload> uploads_;
  /// The highest end of an upload that has started.
  Lsn started_lsn_;
  std::optional<Error> last_error_;
  /// Short, because the device fills meanwhile. Each delay repeats only one upload.
  ExponentialDelay retry_delay_{std::chrono::milliseconds(100), std::chrono::milliseconds(500)};
  TimePoint retry_time_;
};

}  // namespace walwitness
