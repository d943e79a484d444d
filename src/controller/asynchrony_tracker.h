#pragma once

#include "controller/stream_update.h"
#include "controller/supervision.h"

namespace walwitness {

/// Keeps kAsynchronousSetting in one stream's record. It sets the mark when a probe finds the
/// primary asynchronous, and removes it when first the witness and then a probe find otherwise.
class AsynchronyTracker {
 public:
  explicit AsynchronyTracker(Supervision& supervision) : supervision_(supervision) {}

  void record_report(const Configuration& active, const StreamStatus& status);
  /// Returns true if only a probe is missing for the removal of the mark.
  bool is_probe_due() const { return is_confirmed_ && !is_probed_; }
  /// Returns the handler for the answer to a probe that starts now.
  std::function<void(const DatabaseStatus&)> begin_probe(const Configuration& active);

 private:
  void set_mark(const Configuration& probed);
  void remove_mark(const Configuration& confirmed);
  void start_update(const std::string& stream, StreamUpdate::Edit edit);

  Supervision& supervision_;
  /// The configuration of the last report, and whether that report permits the mark's removal.
  std::pair<Term, uint64_t> reported_version_;
  bool is_confirmed_ = false;
  /// A probe has started since is_confirmed_ became true.
  bool is_probed_ = false;
  std::unique_ptr<StreamUpdate> update_;
  /// update_ sets the mark.
  bool is_setting_ = false;
};

}  // namespace walwitness
