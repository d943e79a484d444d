#pragma once

#include <memory>

#include "protocol/messages.h"
#include "walwitness/log_store.h"

namespace walwitness {

/// Another node from which log can be copied. No callback is invoked after destruction.
class LogSource {
 public:
  virtual ~LogSource() = default;
  virtual const std::string& get_name() const = 0;
  /// Has the contract of ReadLog, and completes within a bounded time. Reads may be concurrent.
  virtual void read_log(const ReadLog& request, Callback<Bytes> on_done) = 0;
};

/// Returns a source that sends ReadLog to a witness or a native database node.
std::unique_ptr<LogSource> create_native_source(EventLoop& loop, const Member& member);

/// Reads between 1 and `max_bytes` local bytes, as LogStore::read does.
using LocalLogRead = std::function<void(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done)>;

/// Answers ReadLog from a local log, after the caller has checked the stream and system_id.
/// `get_history` returns the history that the local bytes follow. It is checked again after every
/// read, and both functions are called only from this call or from a completed read.
void serve_read_log(ReadLog request, std::function<const History&()> get_history, LocalLogRead read,
                    Callback<ReadLogResponse> reply);

}  // namespace walwitness
