#pragma once

#include "registry/schema.h"
#include "witness/rollback_detector.h"
#include "witness/stream_directory.h"

namespace walwitness {

/// Watches the stream records in the registry, and passes each to its stream. Used only on the
/// control loop.
class RegistryFollower {
 public:
  RegistryFollower(std::string witness_name, StreamDirectory& directory)
      : witness_name_(std::move(witness_name)), directory_(directory) {}

  /// Also raises `marks` to the records, and reports those that are rolled back.
  void start_watching(EventLoop& loop, Registry& registry, MarkStore& marks);
  void stop_watching();

  /// Passes the latest record of stream `name`, or its absence, to the stream.
  void forward_record(const std::string& name);
  /// Returns a stale status for each stream whose record names this witness, and which it does not
  /// have. Reports only `stream` unless it is empty.
  std::vector<StreamStatus> list_missing_streams(const std::string& stream) const;

  /// Returns nullptr if the registry has no record of stream `name`.
  const StreamRecord* find_record(const std::string& name) const {
    return records_.contains(name) ? records_.at(name).get() : nullptr;
  }

 private:
  void apply_entry(const RegistryEntry& entry);

  std::string witness_name_;
  StreamDirectory& directory_;
  std::map<std::string, std::shared_ptr<const StreamRecord>> records_;
  std::set<std::string> missing_streams_;
  std::optional<RollbackDetector> rollback_detector_;
  std::unique_ptr<RegistryWatch> watch_;
};

}  // namespace walwitness
