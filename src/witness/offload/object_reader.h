#pragma once

#include <list>

#include "base/exponential_delay.h"
#include "object_store/object_codec.h"
#include "witness/offload/offload_context.h"

namespace walwitness {

/// Downloads a stream's objects whole, keeps them compressed while they are being read, and
/// verifies each block that it returns.
class ObjectReader {
 public:
  /// `on_lost` reports an object that is missing, or has the same damage, at two attempts, after
  /// each of which the store had its marker.
  ObjectReader(OffloadContext& context, std::function<void(const ObjectId&, const Error&)> on_lost)
      : context_(context), on_lost_(std::move(on_lost)) {}

  /// Reads between 1 and `max_bytes` bytes at `begin_lsn`, which `id` contains. Fails with
  /// kCorruption after on_lost, and with kUnavailable for any error that a retry can overcome.
  /// Waits for the host's memory budget, unless `is_urgent`.
  void read_object(const ObjectId& id, Lsn begin_lsn, size_t max_bytes, bool is_urgent,
                   Callback<Bytes> on_done);
  /// Completes a read that cannot start, outside of the call.
  void fail_read(Callback<Bytes> on_done, const Error& error) {
    complete_read(std::move(on_done), make_error(error));
  }
  /// Starts the download, unless the memory for that is short.
  void prefetch_object(const ObjectId& id);
  /// Returns how many objects should be prefetched. It starts at 0 and grows whenever a read has
  /// waited for a download, so a region that returns does not start hundreds at once.
  size_t get_prefetch_count() const { return prefetch_count_; }
  /// Drops all objects, and fails the pending reads.
  void cancel_reads();
  /// Drops the unused objects, and starts the downloads that wait for memory.
  void handle_tick(TimePoint now);
  /// Returns the error of the last download, if that was recent.
  const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  struct PendingRead {
    Lsn begin_lsn;
    size_t max_bytes = 0;
    Callback<Bytes> on_done;
  };
  struct Download {
    Download(ObjectId object_id, std::atomic<uint64_t>& total_bytes)
        : id(std::move(object_id)), charge(total_bytes, 0) {}

    ObjectId id;
    CounterShare charge;
    /// Both are empty until the object has arrived, and share their memory.
    Bytes object;
    std::vector<ObjectBlock> blocks;
    /// The verified log of each block, from its decompression until its last byte is read.
    std::vector<Bytes> block_logs;
    std::vector<PendingRead> reads;
    bool is_started = false;
    bool is_decoding = false;
    /// Of `object` at the first attempt, if that was missing or damaged.
    std::optional<uint32_t> failed_checksum;
    TimePoint expiry_time;
    Lifetime lifetime;
  };

  /// Returns nullptr if the object is not here, and either a retry is not due or not `may_create`.
  Download* acquire_download(const ObjectId& id, bool may_create);
  void start_download(Download& download, uint64_t budget_bytes);
  void request_object(Download& download);
  void serve_reads(Download& download);
  void decode_blocks(Download& download, size_t first_index);
  void handle_failure(Download& download, const Error& error);
  void abort_download(Download& download, const Error& error);
  void complete_read(Callback<Bytes> on_done, Result<Bytes> result);

  OffloadContext& context_;
  std::function<void(const ObjectId&, const Error&)> on_lost_;
  std::list<Download> downloads_;
  size_t prefetch_count_ = 0;
  std::optional<Error> last_error_;
  ExponentialDelay retry_delay_{std::chrono::milliseconds(100), std::chrono::seconds(2)};
  TimePoint retry_time_;
  Lifetime lifetime_;
};

}  // namespace walwitness
