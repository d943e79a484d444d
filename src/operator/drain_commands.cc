#include <algorithm>
#include <deque>

#include "base/check.h"
#include "operator/commands.h"
#include "protocol/override_term.h"

namespace walwitness {
namespace {

/// Replaces drain_concurrency when no log is copied from the host: it is lost, or only released.
constexpr size_t kMaxConcurrency = 1024;
constexpr Duration kBackfillPollInterval = std::chrono::milliseconds(200);
constexpr Duration kReportInterval = std::chrono::seconds(5);

/// Works in rounds. Each reads the registry, moves the host's streams, and releases the host as a
/// previous witness where its log is no longer needed. The last round finds nothing to do.
class DrainCommand final : public Command {
 public:
  DrainCommand(const ControlContext& context, const OperatorOptions& options, std::string host,
               Callback<void> on_done)
      : Command(context, options), host_(std::move(host)), on_done_(std::move(on_done)) {}

  void run() override {
    moves_.clear();
    updates_.clear();
    cluster_ = {};
    read_cluster(cluster_, {kRootKeyPrefix}, [this](Status status) {
      if (status) status = check_host_registered(cluster_, host_);
      if (!status) return retry_or_fail(status.error(), on_done_);
      if (cluster_.get_host(host_).is_draining) return start_round();
      if (has_started_) {
        return finish(make_error(ErrorCode::kConflict, "the drain of {} was cancelled", host_));
      }
      context_.registry.write({kDrainKeyPrefix + host_, encode_record(DrainRecord{host_})},
                              lifetime_.guard([this](const Result<int64_t>& revision) {
                                revision ? run_after({})
                                         : retry_or_fail(revision.error(), on_done_);
                              }));
    });
  }

 private:
  void start_round() {
    has_started_ = true;
    first_error_.reset();
    backfilling_count_ = 0;
    for (const auto& [name, stream] : cluster_.get_streams()) {
      const bool is_listed = cluster_.get_host(host_).streams.contains(name) ||
                             find_member(stream.record.active.previous_witnesses, host_);
      if (is_listed && !stream.record.is_deleted) queued_streams_.push_back(name);
    }
    if (queued_streams_.empty()) return report_completion();
    stream_count_ = moved_count_ + cluster_.get_host(host_).streams.size();
    probe_host();
  }

  bool has_override() const {
    return std::ranges::any_of(cluster_.get_streams(), [](const auto& entry) {
      return get_override_term(entry.second.record.active) != Term{};
    });
  }

  /// The operator's next step is often to empty the host's disks.
  void report_completion() {
    auto on_status = [this](const Result<HostStatus>& status) {
      const HostStatus host_status = status.value_or(HostStatus{});
      for (const OrphanStatus& orphan : host_status.orphans) {
        report_progress("warning: " + describe_orphan(orphan));
      }
      if (!status && has_override()) {
        report_progress(fmt::format(
            "warning: {} does not answer, and may have commits that an override has dropped; "
            "run 'journal list' and 'journal export' on it before you empty its disks",
            host_));
      }
      report_progress(host_ + " holds no stream, and may be stopped");
      finish({});
    };
    const HostState& host = cluster_.get_host(host_);
    if (has_probe_failed_ || !host.node)
      return on_status(make_error(ErrorCode::kUnavailable, "no answer"));
    context_.nodes.get_host_status({host_, host.node->address}, "", context_.options.probe_timeout,
                                   lifetime_.guard(on_status));
  }

  /// Finds out once whether the host answers, so that not every stream waits for that timeout.
  void probe_host() {
    const HostState& host = cluster_.get_host(host_);
    is_host_lost_ = false;
    concurrency_ = kMaxConcurrency;
    if (host.streams.empty() || !host.node) return start_streams();
    context_.nodes.get_host_status({host_, host.node->address}, *host.streams.begin(),
                                   context_.options.probe_timeout,
                                   lifetime_.guard([this](const Result<HostStatus>& status) {
                                     cluster_.record_host_status(host_, status);
                                     has_probe_failed_ = is_host_lost_ = !status;
                                     if (status) concurrency_ = options_.drain_concurrency;
                                     start_streams();
                                   }));
  }

  void start_streams() {
    while (running_count_ < concurrency_ && !queued_streams_.empty()) {
      const std::string name = std::move(queued_streams_.front());
      queued_streams_.pop_front();
      const Result<StoredStream> stream = get_operable_stream(cluster_, context_.nodes, name);
      if (!stream) {
        record_error(name, stream.error());
      } else if (stream->record.pending && !is_abandoned(*stream)) {
        record_error(name, {ErrorCode::kConflict, "it is being reconfigured"});
      } else {
        ++running_count_;
        cluster_.get_host(host_).streams.contains(name) ? move_stream(*stream)
                                                        : release_host(*stream);
      }
    }
    if (running_count_ == 0) end_round();
  }

  bool is_abandoned(const StoredStream& stream) {
    const TimePoint now = context_.loop.get_time();
    return now - pending_times_.try_emplace(stream.revision, now).first->second >=
           context_.options.pending_timeout;
  }

  void move_stream(const StoredStream& stream) {
    const std::string name = stream.record.active.stream;
    ReconfigurationRequest request{.cause = Cause::kDrain,
                                   .assignments = {{stream.record.active.primary.name, ""}},
                                   .may_place = true,
                                   .changes_witnesses = !stream.record.pending,
                                   .removed_witness = host_};
    if (is_host_lost_) request.unreachable_nodes = {host_};
    moves_.push_back(std::make_unique<Reconfiguration>(
        context_, cluster_, stream, std::move(request),
        [this, name](const std::string& line) { report_progress("stream " + name + ": " + line); },
        [this, name](const ReconfigurationResult& result) {
          if (!result.configuration)
            return end_stream(name, make_error(result.configuration.error()));
          report_progress(result.summary);
          report_progress(
              fmt::format("moved {} of {} streams off {}", ++moved_count_, stream_count_, host_));
          end_stream(name, {});
        }));
  }

  void release_host(const StoredStream& stream) {
    Configuration checked = stream.record.active;
    cluster_.refresh_addresses(checked);
    auto on_status = [this, stream, checked](const Result<HostStatus>& host) {
      if (!host) return end_stream(checked.stream, make_error(host.error()));
      const StreamStatus* status = host->streams.empty() ? nullptr : &host->streams.front();
      if (status && can_prune_witnesses(checked, *status)) return prune_witnesses(stream);
      if (!status || status->role != WitnessRole::kServing) {
        return end_stream(checked.stream, make_error(ErrorCode::kUnavailable,
                                                     "{} does not serve it", checked.witness.name));
      }
      ++backfilling_count_;
      end_stream(checked.stream, {});
    };
    context_.nodes.get_host_status(checked.witness, checked.stream, context_.options.probe_timeout,
                                   lifetime_.guard(on_status));
  }

  void prune_witnesses(const StoredStream& stream) {
    const Configuration& checked = stream.record.active;
    auto prune = [checked](Configuration& active) {
      if (!is_same_configuration(active, checked)) return false;
      active.previous_witnesses.clear();
      return true;
    };
    updates_.push_back(std::make_unique<StreamUpdate>(
        context_, checked.stream, stream, make_configuration_edit(checked.stream, prune),
        discard_value<StoredStream>(
            [this, name = checked.stream](const Status& status) { end_stream(name, status); }),
        ChangeOrigin{"drain"}));
  }

  void end_stream(const std::string& name, const Status& status) {
    --running_count_;
    status ? extend_retry_deadline() : record_error(name, status.error());
    start_streams();
  }

  void record_error(const std::string& name, const Error& error) {
    if (error.code == ErrorCode::kNotFound && !cluster_.find_stream(name)) return;
    if (!first_error_) {
      first_error_ = {error.code, fmt::format("{} still holds stream {}, and stays excluded from "
                                              "placement: {}",
                                              host_, name, error.message)};
    }
  }

  void end_round() {
    if (first_error_) return retry_or_fail(*first_error_, on_done_);
    if (backfilling_count_ == 0) return run_after({});
    const TimePoint now = context_.loop.get_time();
    if (now - report_time_ >= kReportInterval) {
      report_time_ = now;
      report_progress(
          fmt::format("{} streams still copy older log from {}", backfilling_count_, host_));
    }
    run_after(kBackfillPollInterval);
  }

  void finish(const Status& status) { std::exchange(on_done_, {})(status); }

  std::string host_;
  Callback<void> on_done_;
  bool has_started_ = false;
  bool is_host_lost_ = false;
  /// The result of the last probe, also if a later round has needed none.
  bool has_probe_failed_ = false;
  ClusterState cluster_;
  std::deque<std::string> queued_streams_;
  size_t stream_count_ = 0;
  size_t moved_count_ = 0;
  size_t concurrency_ = 0;
  size_t running_count_ = 0;
  size_t backfilling_count_ = 0;
  std::optional<Error> first_error_;
  TimePoint report_time_;
  /// When each revision with a pending configuration was first seen.
  std::map<int64_t, TimePoint> pending_times_;
  std::vector<std::unique_ptr<Reconfiguration>> moves_;
  std::vector<std::unique_ptr<StreamUpdate>> updates_;
};

class CancelDrainCommand final : public Command {
 public:
  CancelDrainCommand(const ControlContext& context, const OperatorOptions& options,
                     std::string host, Callback<void> on_done)
      : Command(context, options), host_(std::move(host)), on_done_(std::move(on_done)) {}

  void run() override {
    cluster_ = {};
    read_cluster(cluster_, {kNodeKeyPrefix + host_, kDrainKeyPrefix}, [this](Status status) {
      if (status && !cluster_.get_host(host_).is_draining) {
        status = check_host_registered(cluster_, host_);
      }
      if (!status) return retry_or_fail(status.error(), on_done_);
      context_.registry.write(
          {kDrainKeyPrefix + host_}, lifetime_.guard([this](const Result<int64_t>& revision) {
            revision ? std::exchange(on_done_, {})({}) : retry_or_fail(revision.error(), on_done_);
          }));
    });
  }

 private:
  std::string host_;
  Callback<void> on_done_;
  ClusterState cluster_;
};

}  // namespace

CommandPointer start_drain(const ControlContext& context, const OperatorOptions& options,
                           std::string host, Callback<void> on_done) {
  return std::make_unique<DrainCommand>(context, options, std::move(host), std::move(on_done));
}

CommandPointer start_cancel_drain(const ControlContext& context, const OperatorOptions& options,
                                  std::string host, Callback<void> on_done) {
  return std::make_unique<CancelDrainCommand>(context, options, std::move(host),
                                              std::move(on_done));
}

}  // namespace walwitness
