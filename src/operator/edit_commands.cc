#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "operator/commands.h"
#include "protocol/failover_policy.h"

namespace walwitness {
namespace {

/// Reads a stream and the nodes, optionally checks them, edits the configuration and announces it.
class EditCommand : public Command {
 public:
  EditCommand(const ControlContext& context, const OperatorOptions& options, std::string stream,
              Callback<Configuration> on_done)
      : Command(context, options), name_(std::move(stream)), on_done_(std::move(on_done)) {}

  void run() final {
    cluster_ = {};
    read_cluster(cluster_,
                 {kNodeKeyPrefix, kStreamKeyPrefix + name_, kRecoveryKey, kShutdownKeyPrefix,
                  kLeaderKey, kClusterKey, kControllerKeyPrefix},
                 [this](const Status& status) {
                   if (!status) return fail(status.error());
                   if (const Status current = cluster_.check_no_rollback(); !current)
                     return fail(current.error());
                   const Result<StoredStream> stream =
                       get_operable_stream(cluster_, context_.nodes, name_);
                   stream ? handle_stream(*stream) : fail(stream.error());
                 });
  }

 protected:
  virtual void handle_stream(const StoredStream& stream) = 0;
  virtual void handle_edit(const Configuration& active) { finish(active); }

  void start_edit(const StoredStream& stream, ChangeOrigin origin,
                  std::function<Result<bool>(Configuration&)> change) {
    auto on_updated = [this](const Result<StoredStream>& updated) {
      if (!updated) return fail(updated.error());
      const Configuration& active = updated->record.active;
      notification_ =
          std::make_unique<Notification>(context_, active, [this, active] { handle_edit(active); });
    };
    update_ = std::make_unique<StreamUpdate>(context_, name_, stream,
                                             make_configuration_edit(name_, std::move(change)),
                                             on_updated, std::move(origin));
  }

  Error describe_non_replica(const Configuration& active, const std::string& node) const {
    if (node == active.primary.name) {
      return {ErrorCode::kInvalidArgument,
              fmt::format("{} is the primary of stream {}; promote a replica first", node, name_)};
    }
    return {ErrorCode::kNotFound, fmt::format("{} is not a replica of stream {}", node, name_)};
  }

  void fail(const Error& error) { retry_or_fail(error, on_done_); }
  void finish(Configuration active) { std::exchange(on_done_, {})(std::move(active)); }

  std::string name_;
  ClusterState cluster_;

 private:
  Callback<Configuration> on_done_;
  std::unique_ptr<StreamUpdate> update_;
  std::unique_ptr<Notification> notification_;
};

template <typename Request>
class RequestCommand : public EditCommand {
 public:
  RequestCommand(const ControlContext& context, const OperatorOptions& options, Request request,
                 Callback<Configuration> on_done)
      : EditCommand(context, options, request.stream, std::move(on_done)),
        request_(std::move(request)) {}

 protected:
  Request request_;
};

class SetStreamCommand final : public RequestCommand<SetStreamRequest> {
  using RequestCommand::RequestCommand;

  void handle_stream(const StoredStream& stream) override {
    start_edit(stream, {"set"}, [this](Configuration& active) { return apply_request(active); });
  }

  void handle_edit(const Configuration& active) override {
    if (!request_.witness_count) return finish(active);
    match_witness_count(active, [this](Configuration matched) { finish(std::move(matched)); });
  }

  Result<bool> apply_request(Configuration& active) const {
    const auto values = std::tie(active.retention_cap_bytes, active.require_replica,
                                 active.settings, active.witness_count, active.has_parallel_flush);
    const std::tuple previous_values(active.retention_cap_bytes, active.require_replica,
                                     active.settings, active.witness_count,
                                     active.has_parallel_flush);
    if (request_.has_parallel_flush) {
      active.has_parallel_flush = *request_.has_parallel_flush;
      RETURN_IF_ERROR(check_parallel_flush(cluster_, active));
    }
    active.witness_count = request_.witness_count.value_or(active.witness_count);
    active.retention_cap_bytes = request_.retention_cap_bytes.value_or(active.retention_cap_bytes);
    active.require_replica = request_.require_replica.value_or(active.require_replica);
    set_auto_failover(active,
                      request_.is_auto_failover_enabled.value_or(is_auto_failover_enabled(active)));
    for (const auto& [node, priority] : request_.priorities) {
      if (!find_member(list_database_nodes(active), node)) {
        return make_error(describe_non_replica(active, node));
      }
      set_priority(active, node, priority);
    }
    if (has_failover_policy(active) && has_external_leader(active)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a cluster manager chooses the primary of stream {}; pause failovers and "
                        "set priorities there",
                        name_);
    }
    return values != previous_values;
  }
};

class AddReplicaCommand final : public RequestCommand<ReplicaRequest> {
  using RequestCommand::RequestCommand;

  void handle_stream(const StoredStream& stream) override {
    const Result<Member> replica = get_registered_member(cluster_, name_, request_.replica);
    if (!replica) return fail(replica.error());
    start_edit(stream, {"add_replica"},
               [this, replica = *replica](Configuration& active) -> Result<bool> {
                 if (replica.name == active.primary.name) {
                   return make_error(ErrorCode::kInvalidArgument, "{} is the primary of stream {}",
                                     replica.name, name_);
                 }
                 if (find_member(active.replicas, replica.name)) return false;
                 active.replicas.push_back(replica);
                 return true;
               });
  }
};

class RemoveReplicaCommand final : public RequestCommand<ReplicaRequest> {
  using RequestCommand::RequestCommand;

  void handle_stream(const StoredStream& stream) override {
    const Configuration& checked = stream.record.active;
    const std::string& replica = request_.replica;
    if (!find_member(checked.replicas, replica)) {
      if (was_replica_ && replica != checked.primary.name) return finish(checked);
      return fail(describe_non_replica(checked, replica));
    }
    was_replica_ = true;
    if (checked.require_replica && checked.replicas.size() == 1 && !request_.force) {
      return fail({ErrorCode::kInvalidArgument,
                   fmt::format("{} is the only replica of stream {}, so commits would wait until "
                               "another one is added; --force accepts that",
                               replica, name_)});
    }
    auto remove_replica = [checked, replica](Configuration& active) -> Result<bool> {
      // After a rollback of the registry, the record can also be older or a fork.
      if (encode_struct(active) != encode_struct(checked)) {
        return make_error(ErrorCode::kConflict, "the configuration changed");
      }
      std::erase_if(active.replicas, [&](const Member& member) { return member.name == replica; });
      set_priority(active, replica, kDefaultPriority);
      return true;
    };
    const ChangeOrigin origin{"remove_replica",
                              request_.force && checked.require_replica ? "force" : ""};
    if (request_.force || !checked.require_replica)
      return start_edit(stream, origin, remove_replica);
    prepare_removal(checked, [=, this] { start_edit(stream, origin, remove_replica); });
  }

  /// The witness decides, and keeps its decision valid for as long as the edit can succeed.
  void prepare_removal(Configuration active, Task on_prepared) {
    cluster_.refresh_addresses(active);
    auto on_answer = [=, this](const Result<EmptyResponse>& answer) {
      if (answer) return on_prepared();
      fail({ErrorCode::kUnavailable,
            fmt::format("log host {} does not permit the removal: {}; --force skips this check",
                        active.witness.name, answer.error().message)});
    };
    context_.nodes.call(active.witness, PrepareRemoval{active, request_.replica},
                        context_.options.request_timeout, lifetime_.guard(on_answer));
  }

  bool was_replica_ = false;
};

class ResyncCommand final : public RequestCommand<ReplicaRequest> {
  using RequestCommand::RequestCommand;

  void handle_stream(const StoredStream& stream) override {
    Configuration active = stream.record.active;
    cluster_.refresh_addresses(active);
    const Member* replica = find_member(active.replicas, request_.replica);
    if (!replica) return fail(describe_non_replica(active, request_.replica));
    const bool requires_substitute = active.require_replica && !request_.force;
    auto on_requested = [=, this](const Status& status) {
      if (status) return finish(active);
      const Error& error = status.error();
      const bool may_force = requires_substitute && error.code == ErrorCode::kUnavailable;
      fail({error.code == ErrorCode::kStaleTerm ? ErrorCode::kConflict : error.code,
            fmt::format("replica {}: {}{}", request_.replica, error.message,
                        may_force ? "; --force does not ask the log host" : "")});
    };
    context_.nodes.get_driver(active.database)
        .request_resync(*replica, active, requires_substitute, context_.options.request_timeout,
                        lifetime_.guard(on_requested));
  }
};

class DeleteStreamCommand final : public Command {
 public:
  DeleteStreamCommand(const ControlContext& context, const OperatorOptions& options,
                      std::string stream, Callback<void> on_done)
      : Command(context, options), name_(std::move(stream)), on_done_(std::move(on_done)) {}

  void run() override {
    auto delete_record = [this](StoredStream& stream) -> Result<bool> {
      RETURN_IF_ERROR(validate_name("stream", name_));
      StreamRecord& record = stream.record;
      // A retry must not delete a stream that was created again in the meantime.
      if (system_id_ && (record.is_deleted || record.active.system_id != *system_id_)) return false;
      RETURN_IF_ERROR(check_stream_exists(name_, stream));
      system_id_ = record.active.system_id;
      record.is_deleted = true;
      record.pending.reset();
      // A term of its own fences the active one on every node.
      ++record.claimed_term.value;
      return true;
    };
    update_ = std::make_unique<StreamUpdate>(
        context_, name_, std::nullopt, delete_record,
        [this](const Result<StoredStream>& stream) {
          stream ? std::exchange(on_done_, {})({}) : retry_or_fail(stream.error(), on_done_);
        },
        ChangeOrigin{"delete"});
  }

 private:
  std::string name_;
  Callback<void> on_done_;
  std::optional<SystemId> system_id_;
  std::unique_ptr<StreamUpdate> update_;
};

}  // namespace

CommandPointer start_delete_stream(const ControlContext& context, const OperatorOptions& options,
                                   std::string stream, Callback<void> on_done) {
  return std::make_unique<DeleteStreamCommand>(context, options, std::move(stream),
                                               std::move(on_done));
}

CommandPointer start_set_stream(const ControlContext& context, const OperatorOptions& options,
                                SetStreamRequest request, Callback<Configuration> on_done) {
  return std::make_unique<SetStreamCommand>(context, options, std::move(request),
                                            std::move(on_done));
}

CommandPointer start_add_replica(const ControlContext& context, const OperatorOptions& options,
                                 ReplicaRequest request, Callback<Configuration> on_done) {
  return std::make_unique<AddReplicaCommand>(context, options, std::move(request),
                                             std::move(on_done));
}

CommandPointer start_remove_replica(const ControlContext& context, const OperatorOptions& options,
                                    ReplicaRequest request, Callback<Configuration> on_done) {
  return std::make_unique<RemoveReplicaCommand>(context, options, std::move(request),
                                                std::move(on_done));
}

CommandPointer start_resync_replica(const ControlContext& context, const OperatorOptions& options,
                                    ReplicaRequest request, Callback<Configuration> on_done) {
  return std::make_unique<ResyncCommand>(context, options, std::move(request), std::move(on_done));
}

}  // namespace walwitness
