#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "walwitness/configuration.h"
#include "walwitness/log_store.h"

namespace walwitness {

/// A replica's side of forwarding, for one term: receives committed log from the witness, verifies
/// it, appends it to the local log and reports the durable position. Reconnects by itself. Used
/// only on its loop's thread; handlers are never invoked from inside a method, and may destroy the
/// reader.
class LogReader {
 public:
  struct Handlers {
    /// Delivers each record once, in order, when it is committed and durable locally. The
    /// records of a block follow each other at once, and only the last one's `end_lsn` is a
    /// boundary, from which another reader can continue.
    std::function<void(Lsn end_lsn, std::string_view payload)> on_record;
    /// Optional. A session was opened. No node has applied more than `witness_flush_lsn`.
    std::function<void(Lsn witness_flush_lsn)> on_connected;
    /// Optional. The witness reported the replicas' positions.
    std::function<void(const std::vector<Slot>& slots)> on_slots;
    /// The reader stopped for good: kResyncRequired, kHistoryDiverged, kStaleTerm, kWrongSystemId
    /// or a failure of the local log.
    std::function<void(Error error)> on_stopped;
  };

  virtual ~LogReader() = default;

  /// Returns the last boundary below which every record was delivered.
  virtual Lsn get_applied_lsn() const = 0;
  /// Follows a revision of the configuration that changes the owner or its address. Ignores other
  /// terms and older revisions.
  virtual void set_configuration(const Configuration& configuration) = 0;
};

/// `log` is a prefix of configuration.history, and records are delivered from `applied_lsn`. The
/// reader takes over the handlers of `log`, which must outlive it. The caller releases the log.
std::unique_ptr<LogReader> create_log_reader(EventLoop& loop, const Configuration& configuration,
                                             const std::string& replica_name, LogStore& log,
                                             Lsn applied_lsn, LogReader::Handlers handlers);

}  // namespace walwitness
