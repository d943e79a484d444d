#include "base/check.h"
#include "controller/detection/recovery_progress.h"
#include "operator/commands.h"

namespace walwitness {
namespace {

/// Runs the reconfiguration procedure unless the stream already serves as the command asks.
class ReconfigureCommand : public Command {
 public:
  ReconfigureCommand(const ControlContext& context, const OperatorOptions& options,
                     std::string stream, Callback<Configuration> on_done)
      : Command(context, options), name_(std::move(stream)), on_done_(std::move(on_done)) {}

  void run() final {
    collector_.reset();
    reconfiguration_.reset();
    cluster_ = {};
    read_cluster(cluster_, {kRootKeyPrefix}, [this](const Status& status) {
      if (!status) return retry_or_fail(status.error(), on_done_);
      const Result<StoredStream> stream = get_operable_stream(cluster_, context_.nodes, name_);
      stream ? review_stream(*stream) : retry_or_fail(stream.error(), on_done_);
    });
  }

 protected:
  /// Returns true if `active` has the members that the command asks for. `first` is the
  /// configuration that the command found when it began.
  virtual bool is_goal_reached(const Configuration& first, const Configuration& active) const = 0;
  virtual Result<ReconfigurationRequest> make_request(const StreamRecord& record) const = 0;
  /// Returns true if the command lasts until the primary has applied the new term.
  virtual bool awaits_primary() const { return false; }

  /// Decides whether to retry after an attempt that changed nothing.
  virtual void review_refusal(const Configuration& /*active*/, const Error& error) {
    retry_or_fail(error, on_done_);
  }
  void finish(Result<Configuration> result) { std::exchange(on_done_, {})(std::move(result)); }

  ClusterState cluster_;

 private:
  void review_stream(const StoredStream& stream) {
    const StreamRecord& record = stream.record;
    if (!first_configuration_) first_configuration_ = record.active;
    if (!activated_primary_.empty()) return wait_for_primary(record.active);
    if (is_competitor_running(stream)) {
      // Superseding each other in turn, two attempts might never finish.
      return retry_or_fail({ErrorCode::kConflict, fmt::format("stream {} is being reconfigured "
                                                              "(cause={})",
                                                              name_, record.pending->cause)},
                           on_done_);
    }
    if (!is_goal_reached(*first_configuration_, record.active)) return reconfigure(stream);
    if (record.active.term != first_configuration_->term) return wait_for_primary(record.active);
    if (record.pending) return reconfigure(stream);
    Configuration active = record.active;
    cluster_.refresh_addresses(active);
    auto on_change = [this, stream] {
      if (is_serving(stream.record.active, collector_->get_snapshot())) {
        return finish(stream.record.active);
      }
      if (collector_->is_complete()) reconfigure(stream);
    };
    collector_ = std::make_unique<StatusCollector>(context_, cluster_, active,
                                                   std::set<std::string>{}, on_change);
  }

  bool is_competitor_running(const StoredStream& stream) {
    const TimePoint now = context_.loop.get_time();
    if (std::exchange(seen_revision_, stream.revision) != stream.revision) seen_time_ = now;
    return was_superseded_ && stream.record.pending &&
           now - seen_time_ < context_.options.pending_timeout;
  }

  void reconfigure(const StoredStream& stream) {
    Result<ReconfigurationRequest> request = make_request(stream.record);
    if (!request) return finish(make_error(request.error()));
    reconfiguration_ = std::make_unique<Reconfiguration>(
        context_, cluster_, stream, std::move(*request),
        [this](const std::string& message) { report_progress(message); },
        [this, active = stream.record.active](ReconfigurationResult result) {
          handle_result(active, std::move(result));
        });
  }

  void handle_result(const Configuration& active, ReconfigurationResult result) {
    if (result.configuration) {
      report_progress(result.summary);
      // Another witness than the assigned one can have become the owner.
      if (result.attempt_id == 0 &&
          !is_goal_reached(*first_configuration_, *result.configuration)) {
        return retry_or_fail({ErrorCode::kConflict, "another log host took over"}, on_done_);
      }
      return wait_for_primary(*result.configuration);
    }
    const Error& error = result.configuration.error();
    was_superseded_ = error.code == ErrorCode::kConflict;
    // Each further try would pause commits again.
    if (!was_superseded_ && result.attempt_id != 0) return finish(make_error(error));
    review_refusal(active, error);
  }

  /// An activation ends even if the primary has failed to apply it, or is slow to.
  void wait_for_primary(Configuration active) {
    if (activated_primary_.empty()) {
      if (!awaits_primary()) return finish(active);
      activated_primary_ = active.primary.name;
      extend_retry_deadline();
    }
    if (active.primary.name != activated_primary_) {
      return finish(make_error(ErrorCode::kConflict, "{} was promoted, but {} has replaced it",
                               activated_primary_, active.primary.name));
    }
    cluster_.refresh_addresses(active);
    if (has_external_leader(active)) {
      // A cluster manager promotes the node only after its hook, this command, has returned.
      return context_.nodes.apply_configuration(
          active.primary, active, context_.options.request_timeout,
          lifetime_.guard([this, active](const Status& status) {
            status ? finish(active)
                   : retry_or_fail({ErrorCode::kUnavailable, status.error().message}, on_done_);
          }));
    }
    auto on_status = [this, active](const Result<DatabaseStatus>& status) {
      if (status && status->is_serving_primary && !status->is_replaying &&
          status->term >= active.term)
        return finish(active);
      // A node that has restarted never serves this term, however long it replays.
      if (status && status->incarnation == active.primary.incarnation &&
          (progress_.record_status(*status) || status->is_replaying)) {
        extend_retry_deadline();
      }
      const Error error{
          ErrorCode::kUnavailable,
          fmt::format("{} is the primary of term {}, but does not serve yet{}", active.primary.name,
                      active.term, status ? "" : ": " + status.error().message)};
      // No controller may be running to repeat the configuration.
      context_.nodes.apply_configuration(
          active.primary, active, context_.options.request_timeout,
          lifetime_.guard([this, error](const Status&) { retry_or_fail(error, on_done_); }));
    };
    context_.nodes.get_database_status(active, active.primary, context_.options.probe_timeout,
                                       lifetime_.guard(on_status));
  }

  std::string name_;
  Callback<Configuration> on_done_;
  std::optional<Configuration> first_configuration_;
  /// Set once the goal is reached, after which the command starts no reconfiguration.
  std::string activated_primary_;
  RecoveryProgress progress_;
  bool was_superseded_ = false;
  int64_t seen_revision_ = 0;
  TimePoint seen_time_;
  std::unique_ptr<StatusCollector> collector_;
  std::unique_ptr<Reconfiguration> reconfiguration_;
};

class PromoteCommand final : public ReconfigureCommand {
 public:
  PromoteCommand(const ControlContext& context, const OperatorOptions& options,
                 PromoteRequest request, Callback<Configuration> on_done)
      : ReconfigureCommand(context, options, request.stream, std::move(on_done)),
        request_(std::move(request)) {}

 private:
  /// Without a named node, a failover that someone else has completed is enough.
  bool is_goal_reached(const Configuration& first, const Configuration& active) const override {
    return request_.primary.empty() ? active.primary.name != first.primary.name
                                    : active.primary.name == request_.primary;
  }

  bool awaits_primary() const override { return true; }

  /// While this command runs as a hook, the cluster manager neither rewinds the node nor elects
  /// another one.
  void review_refusal(const Configuration& active, const Error& error) override {
    const Member* node = find_member(active.replicas, request_.primary);
    if (!node || !has_external_leader(active)) {
      return ReconfigureCommand::review_refusal(active, error);
    }
    auto on_status = [=, this](const Result<DatabaseStatus>& status) {
      const TimePoint now = context_.loop.get_time();
      if (!status || status->unusable_reason.empty()) {
        unusable_time_.reset();
      } else if (!unusable_time_) {
        unusable_time_ = now;
      } else if (now - *unusable_time_ >= kUnusableTimeout) {
        return finish(make_error(error));
      }
      ReconfigureCommand::review_refusal(active, error);
    };
    context_.nodes.get_database_status(active, *node, context_.options.probe_timeout,
                                       lifetime_.guard(on_status));
  }

  Result<ReconfigurationRequest> make_request(const StreamRecord& record) const override {
    const Configuration& active = record.active;
    ReconfigurationRequest request{.cause = Cause::kPromote,
                                   .may_promote = request_.primary.empty(),
                                   .may_place = true,
                                   .policy = {request_.trust_disk, request_.allow_data_loss}};
    if (request_.primary.empty()) return request;
    if (!find_member(list_database_nodes(active), request_.primary)) {
      return make_error(ErrorCode::kNotFound, "{} is not a replica of stream {}", request_.primary,
                        active.stream);
    }
    request.assignments = {{request_.primary, ""}};
    return request;
  }

  /// A former primary that needs no rewind becomes usable once it replays its successor's log.
  static constexpr Duration kUnusableTimeout = std::chrono::seconds(3);

  PromoteRequest request_;
  std::optional<TimePoint> unusable_time_;
};

class MoveCommand final : public ReconfigureCommand {
 public:
  MoveCommand(const ControlContext& context, const OperatorOptions& options, std::string stream,
              std::string host, bool takes_new_term, Callback<Configuration> on_done)
      : ReconfigureCommand(context, options, std::move(stream), std::move(on_done)),
        host_(std::move(host)),
        takes_new_term_(takes_new_term) {}

 private:
  bool is_goal_reached(const Configuration& first, const Configuration& active) const override {
    return active.witness.name == host_ && active.witness.state == WitnessState::kCounted &&
           (!takes_new_term_ || active.term != first.term);
  }

  Result<ReconfigurationRequest> make_request(const StreamRecord& record) const override {
    RETURN_IF_ERROR(check_host_registered(cluster_, host_));
    const std::string& primary = record.active.primary.name;
    if (cluster_.get_zone(host_) != cluster_.get_zone(primary)) {
      report_progress(
          fmt::format("{} is in zone {} and the primary in zone {}: every commit will "
                      "cross zones",
                      host_, cluster_.get_zone(host_), cluster_.get_zone(primary)));
    }
    const std::string& owner = record.active.witness.name;
    return ReconfigurationRequest{.cause = Cause::kMove,
                                  .assignments = {{primary, host_}},
                                  .is_foreign_zone_intended = true,
                                  .changes_witnesses = !takes_new_term_ && owner != host_,
                                  .removed_witness = owner};
  }

  std::string host_;
  bool takes_new_term_;
};

}  // namespace

CommandPointer start_promote(const ControlContext& context, const OperatorOptions& options,
                             PromoteRequest request, Callback<Configuration> on_done) {
  return std::make_unique<PromoteCommand>(context, options, std::move(request), std::move(on_done));
}

CommandPointer start_move(const ControlContext& context, const OperatorOptions& options,
                          std::string stream, std::string host, bool takes_new_term,
                          Callback<Configuration> on_done) {
  return std::make_unique<MoveCommand>(context, options, std::move(stream), std::move(host),
                                       takes_new_term, std::move(on_done));
}

}  // namespace walwitness
