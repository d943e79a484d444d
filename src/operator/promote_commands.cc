#include "base/check.h"
#include "operator/commands.h"
#include "operator/reconfigure_command.h"

namespace walwitness {
namespace {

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
  void handle_refusal(const Configuration& active, const Error& error) override {
    const Member* node = find_member(active.replicas, request_.primary);
    if (!node || !has_external_leader(active)) {
      return ReconfigureCommand::handle_refusal(active, error);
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
      ReconfigureCommand::handle_refusal(active, error);
    };
    context_.nodes.get_database_status(active, *node, context_.options.probe_timeout,
                                       lifetime_.guard(on_status));
  }

  Result<ReconfigurationRequest> make_request(const StreamRecord& record) const override {
    const Configuration& active = record.active;
    ReconfigurationRequest request{
        .cause = Cause::kPromote,
        .may_promote = request_.primary.empty(),
        .may_place = true,
        .policy = {request_.trust_disk, request_.allow_data_loss, request_.allow_store_loss}};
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
