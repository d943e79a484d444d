#include <algorithm>

#include "base/units.h"
#include "operator/commands.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr Duration kReportInterval = std::chrono::seconds(1);

/// Polls a replica and its witness until the replica has the log that was committed when its slot
/// was first seen active. Reads the registry each time, so that it follows reconfigurations.
class WaitForReplicaCommand final : public Command {
 public:
  WaitForReplicaCommand(const ControlContext& context, const OperatorOptions& options,
                        ReplicaRequest request, Callback<void> on_done)
      : Command(context, options), request_(std::move(request)), on_done_(std::move(on_done)) {}

  void run() override {
    cluster_ = {};
    const std::vector keys = {kStreamKeyPrefix + request_.stream,
                              kNodeKeyPrefix + request_.replica};
    read_cluster(cluster_, keys, [this](const Status& status) {
      if (!status) return fail(status.error());
      const auto stream = get_operable_stream(cluster_, context_.nodes, request_.stream);
      stream ? probe_replica(stream->record.active) : fail(stream.error());
    });
  }

 private:
  void probe_replica(Configuration active) {
    if (active.primary.name == request_.replica) return std::exchange(on_done_, {})({});
    cluster_.refresh_addresses(active);
    const Member* replica = find_member(active.replicas, request_.replica);
    if (!replica) {
      return fail({ErrorCode::kNotFound, fmt::format("{} is not a replica of stream {}",
                                                     request_.replica, request_.stream)});
    }
    auto on_status = [this, active](const Result<DatabaseStatus>& status) {
      if (!status) return fail_probe(request_.replica, status.error());
      status->unusable_reason.empty()
          ? probe_witness(active)
          : continue_waiting("is resyncing: " + status->unusable_reason);
    };
    context_.nodes.get_database_status(active, *replica, context_.options.probe_timeout,
                                       lifetime_.guard(on_status));
  }

  void probe_witness(const Configuration& active) {
    auto on_status = [this, active](const Result<HostStatus>& host) {
      if (!host) return fail_probe(active.witness.name, host.error());
      check_replica_progress(summarize_stream({active}, {{active.witness.name, host}}, {}));
    };
    context_.nodes.get_host_status(active.witness, active.stream, context_.options.probe_timeout,
                                   lifetime_.guard(on_status));
  }

  void check_replica_progress(const StreamSummary& stream) {
    const ReplicaSummary& replica =
        *std::ranges::find(stream.replicas, request_.replica, &ReplicaSummary::name);
    if (replica.status.slot.state != SlotState::kActive || !replica.status.is_connected) {
      target_lsn_.reset();
      return continue_waiting("does not follow the log yet");
    }
    if (!target_lsn_) target_lsn_ = stream.status.commit_lsn;
    if (replica.status.slot.flush_lsn < *target_lsn_) {
      return continue_waiting(fmt::format("lags by {}", format_size(replica.lag_bytes)));
    }
    report_progress(
        fmt::format("{} is active at flush_lsn={}", request_.replica,
                    format_position(stream.record.active.database, replica.status.slot.flush_lsn)));
    std::exchange(on_done_, {})({});
  }

  void continue_waiting(const std::string& state) {
    if (const TimePoint now = context_.loop.get_time(); now >= next_report_time_) {
      next_report_time_ = now + kReportInterval;
      report_progress(request_.replica + " " + state);
    }
    extend_retry_deadline();
    run_after(kPollInterval);
  }

  void fail_probe(const std::string& node, const Error& error) {
    fail({error.code, fmt::format("cannot follow the progress of {}: {} is unreachable: {}",
                                  request_.replica, node, error.message)});
  }
  void fail(const Error& error) { retry_or_fail(error, on_done_); }

  ReplicaRequest request_;
  Callback<void> on_done_;
  ClusterState cluster_;
  std::optional<Lsn> target_lsn_;
  TimePoint next_report_time_;
};

}  // namespace

CommandPointer start_wait_for_replica(const ControlContext& context, const OperatorOptions& options,
                                      ReplicaRequest request, Callback<void> on_done) {
  return std::make_unique<WaitForReplicaCommand>(context, options, std::move(request),
                                                 std::move(on_done));
}

}  // namespace walwitness
