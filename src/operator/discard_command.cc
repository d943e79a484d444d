#include <fmt/ranges.h>

#include "base/units.h"
#include "operator/commands.h"

namespace walwitness {
namespace {

/// Asks every registered log host, because no record lists the hosts that have orphaned log.
class DiscardOrphanedCommand final : public Command {
 public:
  DiscardOrphanedCommand(const ControlContext& context, const OperatorOptions& options,
                         std::string stream, Callback<uint64_t> on_done)
      : Command(context, options), stream_(std::move(stream)), on_done_(std::move(on_done)) {}

  void run() override {
    if (const Status status = validate_name("stream", stream_); !status) {
      return std::exchange(on_done_, {})(make_error(status.error()));
    }
    cluster_ = {};
    problems_.clear();
    read_cluster(cluster_, {kNodeKeyPrefix, kStreamKeyPrefix + stream_}, [this](Status status) {
      if (!status) return retry_or_fail(status.error(), on_done_);
      outstanding_count_ = 1;
      for (const auto& [name, host] : cluster_.get_hosts()) {
        if (host.node) query_host({name, host.node->address});
      }
      count_answer();
    });
  }

 private:
  /// A log host of release 0.3.0 reports no orphaned log, and so gets no request that it lacks.
  void query_host(const Member& host) {
    ++outstanding_count_;
    auto on_status = [this, host](const Result<HostStatus>& status) {
      if (!status) {
        problems_.push_back(
            fmt::format("log host {} does not answer ({})", host.name, status.error().message));
      } else if (!status->object_store_error.empty()) {
        problems_.push_back(fmt::format("log host {} cannot use its object store ({})", host.name,
                                        status->object_store_error));
      }
      status && !status->orphans.empty() ? discard_log(host) : count_answer();
    };
    context_.nodes.get_host_status(host, stream_, options_.status_timeout,
                                   lifetime_.guard(on_status));
  }

  void discard_log(const Member& host) {
    auto on_response = [this, host](const Result<DiscardOrphanedLogResponse>& response) {
      if (response) {
        byte_count_ += response->byte_count;
        report_progress(fmt::format("log host {} has deleted {}", host.name,
                                    format_size(response->byte_count)));
      } else {
        error_ = {response.error().code,
                  fmt::format("log host {}: {}", host.name, response.error().message)};
      }
      count_answer();
    };
    context_.nodes.call(host, DiscardOrphanedLog{stream_}, context_.options.request_timeout,
                        lifetime_.guard(on_response));
  }

  void count_answer() {
    if (--outstanding_count_ > 0) return;
    if (const std::optional<Error> error = std::exchange(error_, std::nullopt)) {
      return retry_or_fail(*error, on_done_);
    }
    if (!problems_.empty()) {
      return std::exchange(on_done_, {})(make_error(
          ErrorCode::kUnavailable,
          "deleted {}, but orphaned log of stream {} can remain: {}; repeat this command after the "
          "repair, or after the removal of a log host that is lost",
          format_size(byte_count_), stream_, fmt::join(problems_, "; ")));
    }
    // Orphaned log outlasts the deletion of its stream.
    if (byte_count_ == 0 && !cluster_.get_streams().contains(stream_)) {
      return std::exchange(
          on_done_, {})(make_error(ErrorCode::kNotFound, "stream {} does not exist", stream_));
    }
    std::exchange(on_done_, {})(uint64_t{byte_count_});
  }

  const std::string stream_;
  Callback<uint64_t> on_done_;
  ClusterState cluster_;
  size_t outstanding_count_ = 0;
  uint64_t byte_count_ = 0;
  std::optional<Error> error_;
  /// Why a host may keep orphaned log that it has not reported or cannot delete.
  std::vector<std::string> problems_;
};

}  // namespace

CommandPointer start_discard_orphaned(const ControlContext& context, const OperatorOptions& options,
                                      std::string stream, Callback<uint64_t> on_done) {
  return std::make_unique<DiscardOrphanedCommand>(context, options, std::move(stream),
                                                  std::move(on_done));
}

}  // namespace walwitness
