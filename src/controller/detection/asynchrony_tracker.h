#pragma once

#include <set>

#include "controller/stream_update.h"
#include "controller/supervision.h"

namespace walwitness {

/// Keeps kAsynchronyField in one stream's record. It sets the mark when a probe finds the
/// primary asynchronous, and removes it when first every witness and then a probe find otherwise.
class AsynchronyTracker {
 public:
  explicit AsynchronyTracker(Supervision& supervision) : supervision_(supervision) {}

  /// `status` is nullptr if `host` did not list the stream.
  void record_report(const Configuration& active, const std::string& host,
                     const StreamStatus* status);
  /// Returns true if only a probe is missing for the removal of the mark.
  bool is_probe_due() const { return is_confirmed_ && !is_probed_; }
  /// Returns the handler for the answer to a probe that starts now.
  std::function<void(const DatabaseStatus&)> begin_probe(const Configuration& active);

 private:
  void set_mark(const Configuration& probed);
  void remove_mark(const Configuration& confirmed);
  void start_update(const std::string& stream, StreamUpdate::Edit edit);

  Supervision& supervision_;
  /// The configuration of the last report, the witnesses that have confirmed it, and whether all
  /// have.
  std::pair<Term, uint64_t> reported_version_;
  std::set<std::string> confirming_hosts_;
  bool is_confirmed_ = false;
  /// A probe has started since is_confirmed_ became true.
  bool is_probed_ = false;
  std::unique_ptr<StreamUpdate> update_;
  /// update_ sets the mark.
  bool is_setting_ = false;
};

}  // namespace walwitness
