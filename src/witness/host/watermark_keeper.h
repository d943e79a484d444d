#pragma once

#include <string>
#include <vector>

#include "walwitness/lifetime.h"
#include "witness/host/mark_service.h"
#include "witness/witness.h"

namespace walwitness {

/// Carries the journals' watermarks across a reboot, through the registry.
///
/// A ShutdownRecord must not outlive the first acknowledgement of the next start, or it could
/// validate an older copy of the disk. So the watermark files are deleted before the record is
/// written: a start that finds its files knows that there is no record, and needs no registry.
/// A rollback of the registry can bring a record back, so its use is marked on the log hosts.
class WatermarkKeeper {
 public:
  /// `registry` may be null.
  WatermarkKeeper(EventLoop& loop, Registry* registry, MarkService& marks,
                  const WitnessOptions& options);

  /// Returns an empty path without a runtime directory.
  std::string get_watermark_path(size_t device_index) const;

  /// Returns true if take_watermarks will read the registry.
  bool needs_registry() const { return registry_ != nullptr && !has_all_files(); }
  /// Deletes the ShutdownRecord if one can exist, and passes on its watermarks. Retries for as long
  /// as the registry is unavailable.
  void take_watermarks(std::function<void(std::vector<Watermark>)> on_done);
  /// Nothing may be acknowledged afterwards. Keeps the files if the registry is unavailable.
  void save_watermarks(std::vector<Watermark> watermarks, Callback<void> on_done);

 private:
  bool has_all_files() const;
  Status remove_files() const;
  void read_record();
  void delete_record(const RegistryEntry& entry);
  void mark_record_used(const RegistryMark& mark, const std::vector<Watermark>& watermarks,
                        TimePoint deadline);
  void retry_read(const Error& error);

  EventLoop& loop_;
  Registry* registry_;
  MarkService& marks_;
  const WitnessOptions& options_;
  std::string key_;
  std::function<void(std::vector<Watermark>)> on_taken_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> poll_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
