#pragma once

#include <optional>
#include <vector>

#include "witness/stream/stream_context.h"

namespace walwitness {

/// Fetches committed log that slots need and the witness lacks: log from before the witness took
/// over the stream, skipped log and damaged ranges. Fills one gap at a time.
class Backfill {
 public:
  /// How long after the start of its service a stream defers a backfill, or makes others defer one.
  static constexpr Duration kMaxDeferral = std::chrono::seconds(3);

  struct Handlers {
    /// Returns the positions from which the slots need the log, most urgent first.
    std::function<std::vector<Lsn>()> list_needed_lsns;
    /// The byte at `lsn` cannot be obtained, so no slot may need it any longer.
    std::function<void(Lsn lsn, const Error& error)> on_unavailable;
    /// Returns false if a fetch that keeps failing should no longer wait for this replica.
    std::function<bool(const std::string& replica)> is_awaited;
    /// Returns true if a replica that could take over has the log below `lsn`.
    std::function<bool(Lsn lsn)> is_replicated;
  };

  Backfill(StreamContext context, Handlers handlers)
      : context_(context),
        handlers_(std::move(handlers)),
        deferral_end_time_(context.shard.loop.get_time() + kMaxDeferral) {}

  /// Starts, redirects or stops the fetch, according to the current gaps and space.
  void update();
  /// Must be called before the log is used for another fetch.
  void stop();
  /// Returns the failure of the last fetch, unless the gap has shrunk since.
  const std::optional<Error>& get_last_error() const { return last_error_; }
  /// Returns true if fetches have failed at one position for longer than a reconnection takes.
  bool is_stalled() const;

 private:
  bool should_defer(LsnRange gap) const;
  void start_fetch(LsnRange gap);
  std::vector<std::unique_ptr<LogSource>> create_sources() const;
  void finish_fetch(LsnRange gap, const Status& status);

  StreamContext context_;
  Handlers handlers_;
  const TimePoint deferral_end_time_;
  bool is_fetching_ = false;
  TimePoint retry_time_;
  std::optional<Error> last_error_;
  /// The position at which fetches have been failing, and since when.
  Lsn failure_lsn_;
  TimePoint first_failure_time_;
};

}  // namespace walwitness
