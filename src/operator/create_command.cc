#include "base/check.h"
#include "controller/placement/placement.h"
#include "operator/commands.h"
#include "operator/host_survey.h"
#include "protocol/database_traits.h"
#include "protocol/override_term.h"

namespace walwitness {
namespace {

/// Probes first, then writes a record with term 0, places the stream and activates its first term.
/// If that fails for good, the record becomes a tombstone again.
class CreateCommand final : public Command {
 public:
  CreateCommand(const ControlContext& context, const OperatorOptions& options,
                CreateStreamRequest request, Callback<Configuration> on_done)
      : Command(context, options), request_(std::move(request)), on_done_(std::move(on_done)) {}

  void run() override {
    survey_.reset();
    update_.reset();
    reconfiguration_.reset();
    cluster_ = {};
    if (const Status status = validate_name("stream", request_.stream); !status) {
      return handle_error(status.error());
    }
    // Only a database that chooses its own system_id can have had a stream of another name.
    const bool has_own_system_id = get_database_traits(request_.database).has_own_system_id;
    const std::vector prefixes = {kNodeKeyPrefix, kDrainKeyPrefix, kLeaderKey, kControllerKeyPrefix,
                                  kStreamKeyPrefix + (has_own_system_id ? "" : request_.stream)};
    read_cluster(cluster_, prefixes, [this](const Status& status) {
      if (!status) return handle_error(status.error());
      if (const Status built = build_configuration(); !built) return handle_error(built.error());
      survey_ = std::make_unique<HostSurvey>(context_, cluster_, request_.stream,
                                             [this] { choose_origin(); });
    });
  }

 private:
  Status build_configuration() {
    if (const StoredStream* stream = cluster_.find_stream(request_.stream)) {
      RETURN_IF_ERROR(check_ownership(*stream));
    }
    if (!context_.nodes.has_driver(request_.database)) {
      return make_error(ErrorCode::kInvalidArgument, "no driver for this kind of database");
    }
    if (request_.require_replica && request_.replicas.empty()) {
      report_progress("commits will wait until the stream has a replica");
    }
    configuration_ = {.stream = request_.stream,
                      .database = request_.database,
                      .system_id = configuration_.system_id,
                      .retention_cap_bytes = request_.retention_cap_bytes,
                      .require_replica = request_.require_replica,
                      .settings = request_.settings,
                      .witness_count = request_.witness_count,
                      .has_parallel_flush = request_.has_parallel_flush};
    ASSIGN_OR_RETURN(configuration_.primary,
                     get_registered_member(cluster_, request_.stream, request_.primary));
    for (const std::string& replica : request_.replicas) {
      ASSIGN_OR_RETURN(configuration_.replicas.emplace_back(),
                       get_registered_member(cluster_, request_.stream, replica));
    }
    RETURN_IF_ERROR(check_parallel_flush(cluster_, configuration_));
    return validate_configuration(configuration_);
  }

  /// A controller may have finished the record that this command wrote.
  Status check_ownership(const StoredStream& stream) const {
    const StreamRecord& record = stream.record;
    const bool is_own = was_written_ && record.active.system_id == configuration_.system_id &&
                        (record.creation_revision != 0 ||
                         (record.pending && record.pending->attempt_id == creation_id_));
    if (is_own) return {};
    return make_error(ErrorCode::kAlreadyExists, "stream {} already exists", request_.stream);
  }

  void choose_origin() {
    if (was_written_) return write_record();
    if (!request_.log_host.empty()) {
      Status status = check_host(cluster_, request_.log_host, request_.stream);
      if (status)
        status = check_separation(cluster_, request_.stream, request_.log_host, request_.primary);
      if (!status) return handle_error(status.error());
    } else {
      PlacementRequest placement{.stream = request_.stream};
      separate_from_node(cluster_, request_.primary, placement);
      if (const auto host = choose_host(cluster_, placement); !host)
        return handle_error(host.error());
    }
    auto on_origin = [this](const Result<StreamOrigin>& origin) {
      if (!origin) {
        return handle_error({origin.error().code, fmt::format("primary {}: {}", request_.primary,
                                                              origin.error().message)});
      }
      configuration_.system_id = origin->system_id;
      write_record();
    };
    context_.nodes.get_driver(request_.database)
        .choose_origin(configuration_, context_.options.request_timeout,
                       lifetime_.guard(on_origin));
  }

  /// A database tells witnesses apart by their term, and one of a deleted stream can still run.
  Term find_last_deleted_term() const {
    Term term;
    for (const auto& [name, stream] : cluster_.get_streams()) {
      if (stream.record.is_deleted && stream.record.active.system_id == configuration_.system_id) {
        term = std::max(term, stream.record.claimed_term);
      }
    }
    return term;
  }

  void write_record() {
    auto create_record = [this](StoredStream& stream) -> Result<bool> {
      if (check_stream_exists(request_.stream, stream)) {
        RETURN_IF_ERROR(check_ownership(stream));
        return false;
      }
      if (was_written_ && stream.record.claimed_term > initial_claimed_term_) {
        return make_error(ErrorCode::kNotFound, "stream {} was deleted during its creation",
                          request_.stream);
      }
      was_written_ = true;
      initial_claimed_term_ = std::max(stream.record.claimed_term, find_last_deleted_term());
      // A log host that has been down since an override of the deleted stream must keep its log.
      const Term override_term = get_override_term(stream.record.active);
      stream.record = {.active = configuration_, .claimed_term = initial_claimed_term_};
      if (override_term != Term{}) set_override_term(stream.record.active, override_term);
      stream.record.pending = {request_.primary, request_.log_host,
                               std::string(get_cause_name(Cause::kCreate)), creation_id_};
      return true;
    };
    start_update(create_record, [this](const Result<StoredStream>& stream) {
      if (!stream) return handle_error(stream.error());
      if (stream->record.active.term != Term{}) return finish(stream->record.active);
      extend_first_retry_deadline();
      read_cluster(cluster_, {kStreamKeyPrefix}, [this, stream = *stream](const Status& status) {
        status ? activate_stream(stream) : handle_error(status.error());
      });
    });
  }

  /// Many commands at once can take long to get this far, which is no reason to give up sooner.
  void extend_first_retry_deadline() {
    if (!std::exchange(is_deadline_extended_, true)) extend_retry_deadline();
  }

  void activate_stream(const StoredStream& stream) {
    const Result<std::string> host = choose_first_host(cluster_, request_.stream);
    if (!host) return handle_error(host.error());
    ReconfigurationRequest request{.cause = Cause::kCreate,
                                   .assignments = {{request_.primary, *host}},
                                   .may_place = request_.log_host.empty(),
                                   .is_foreign_zone_intended = !request_.log_host.empty()};
    reconfiguration_ = std::make_unique<Reconfiguration>(
        context_, cluster_, stream, std::move(request),
        [this](const std::string& message) { report_progress(message); },
        [this](ReconfigurationResult result) {
          if (!result.configuration) return handle_error(result.configuration.error());
          report_progress(result.summary);
          finish(std::move(result.configuration));
        });
  }

  void handle_error(const Error& error) {
    Callback<void> fail_creation = [this, error](const Status&) {
      was_written_ ? withdraw_record(error) : finish(make_error(error));
    };
    retry_or_fail(error, fail_creation);
  }

  void withdraw_record(const Error& error) {
    auto delete_record = [this](StoredStream& stream) -> Result<bool> {
      RETURN_IF_ERROR(check_stream_exists(request_.stream, stream));
      RETURN_IF_ERROR(check_ownership(stream));
      if (stream.record.active.term != Term{}) return false;
      stream.record.is_deleted = true;
      stream.record.pending.reset();
      return true;
    };
    start_update(delete_record, [this, error](const Result<StoredStream>& stream) {
      if (stream && !stream->record.is_deleted) return finish(stream->record.active);
      finish(make_error(error));
    });
  }

  void start_update(StreamUpdate::Edit edit, Callback<StoredStream> on_done) {
    update_ = std::make_unique<StreamUpdate>(context_, request_.stream, std::nullopt,
                                             std::move(edit), std::move(on_done));
  }

  /// Only a native primary serves from its first activation, and can take a mirror at once.
  void finish(Result<Configuration> result) {
    if (!result || !get_database_traits(*result).embeds_client_library) {
      return std::exchange(on_done_, {})(std::move(result));
    }
    match_witness_count(std::move(*result), [this](Configuration active) {
      std::exchange(on_done_, {})(std::move(active));
    });
  }

  CreateStreamRequest request_;
  Callback<Configuration> on_done_;
  uint64_t creation_id_ = context_.loop.generate_random() | 1;
  Configuration configuration_;
  bool was_written_ = false;
  /// Of the record that this command wrote. A deletion raises it.
  Term initial_claimed_term_;
  bool is_deadline_extended_ = false;
  ClusterState cluster_;
  std::unique_ptr<HostSurvey> survey_;
  std::unique_ptr<StreamUpdate> update_;
  std::unique_ptr<Reconfiguration> reconfiguration_;
};

}  // namespace

CommandPointer start_create_stream(const ControlContext& context, const OperatorOptions& options,
                                   CreateStreamRequest request, Callback<Configuration> on_done) {
  return std::make_unique<CreateCommand>(context, options, std::move(request), std::move(on_done));
}

}  // namespace walwitness
