#include "operator/command.h"

#include "base/check.h"
#include "protocol/database_traits.h"
#include "registry/feature_level.h"

namespace walwitness {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr int kMaxWitnessConflictCount = 8;

}  // namespace

Status check_parallel_flush(const ClusterState& cluster, const Configuration& configuration) {
  if (!configuration.has_parallel_flush) return {};
  if (!get_database_traits(configuration).sends_after_flush) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--parallel-flush is for PostgreSQL; the primary of stream {} always sends "
                      "its log during its own flush",
                      configuration.stream);
  }
  if (has_external_leader(configuration)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stream {} cannot have --parallel-flush, because Patroni would rewind a "
                      "former primary without comparing its WAL",
                      configuration.stream);
  }
  return cluster.check_feature_level(configuration, kFeatureLevelOf040);
}

Command::Command(const ControlContext& context, const OperatorOptions& options)
    : context_(context),
      options_(options),
      retry_timer_(context.loop.create_timer([this] { run(); })) {
  extend_retry_deadline();
  retry_timer_->start({});
}

void Command::extend_retry_deadline() {
  retry_deadline_ = context_.loop.get_time() + options_.retry_timeout;
}

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kUnavailable ||
         error.code == ErrorCode::kTimeout;
}

bool Command::schedule_retry(const Error& error) {
  if (!is_transient(error) || context_.loop.get_time() >= retry_deadline_) return false;
  if (std::exchange(last_retry_message_, error.message) != error.message) {
    report_progress("retrying: " + error.message);
  }
  run_after(kMinRetryDelay +
            Duration(context_.loop.generate_random() % (3 * kMinRetryDelay.count())));
  return true;
}

void Command::run_after(Duration delay) {
  lifetime_.reset();
  retry_timer_->start(delay);
}

void Command::read_cluster(ClusterState& cluster, const std::vector<std::string>& prefixes,
                           Callback<void> on_done, Registry::Match match) {
  // Counts the outstanding reads, and is 0 after an error.
  const auto remaining_count = std::make_shared<size_t>(prefixes.size());
  auto on_read = [=, this, &cluster](const Result<std::vector<RegistryEntry>>& entries) {
    if (*remaining_count == 0) return;
    if (!entries) {
      *remaining_count = 0;
      return on_done(make_error(entries.error().code, "cannot read the registry: {}",
                                entries.error().message));
    }
    for (const RegistryEntry& entry : *entries) {
      const Status status = cluster.apply_entry(entry);
      if (!status) report_progress("ignoring " + status.error().message);
    }
    cluster.set_store_id(context_.registry.get_store_id());
    if (--*remaining_count == 0) on_done({});
  };
  for (const std::string& prefix : prefixes) {
    context_.registry.read(prefix, match, lifetime_.guard(on_read));
  }
}

void Command::match_witness_count(Configuration active,
                                  std::function<void(Configuration)> on_done) {
  const auto is_matched = [](const Configuration& configuration) {
    return configuration.mirrors.size() + 1 == configuration.witness_count &&
           list_counted_witnesses(configuration).size() == configuration.witness_count;
  };
  if (is_matched(active)) return on_done(std::move(active));
  auto on_changed = [=, this](const ReconfigurationResult& result) {
    if (result.configuration) {
      report_progress(result.summary);
      return on_done(*result.configuration);
    }
    const Error& error = result.configuration.error();
    if (error.code == ErrorCode::kConflict &&
        ++witness_conflict_count_ < kMaxWitnessConflictCount) {
      return match_witness_count(active, on_done);
    }
    report_progress(fmt::format("a controller will bring the stream to {} log hosts: {}",
                                active.witness_count, error.message));
    on_done(active);
  };
  witness_change_.reset();
  witness_cluster_ = {};
  read_cluster(witness_cluster_, {kRootKeyPrefix}, [=, this](const Status& status) {
    const Result<StoredStream> stream =
        status ? get_operable_stream(witness_cluster_, context_.nodes, active.stream)
               : make_error(status.error());
    if (!stream) return on_changed({make_error(stream.error())});
    const Configuration& current = stream->record.active;
    if (is_matched(current)) return on_done(current);
    ReconfigurationRequest request{
        .cause = Cause::kWitnessCount, .may_place = true, .changes_witnesses = true};
    const std::vector<Member> counted = list_counted_witnesses(current);
    if (counted.size() > current.witness_count) request.removed_witness = counted.back().name;
    witness_change_ = std::make_unique<Reconfiguration>(
        context_, witness_cluster_, *stream, std::move(request),
        [this](const std::string& message) { report_progress(message); }, on_changed);
  });
}

void Command::report_progress(const std::string& message) const {
  if (options_.on_progress) options_.on_progress(message);
}

Result<StoredStream> get_operable_stream(const ClusterState& cluster, const NodeClient& nodes,
                                         const std::string& name) {
  RETURN_IF_ERROR(validate_name("stream", name));
  const StoredStream* stream = cluster.find_stream(name);
  if (!stream) return make_error(ErrorCode::kNotFound, "stream {} does not exist", name);
  if (!nodes.has_driver(stream->record.active.database)) {
    return make_error(ErrorCode::kInvalidArgument, "no driver for the database of stream {}", name);
  }
  if (stream->record.active.term == Term{}) {
    return make_error(ErrorCode::kConflict, "stream {} is still being created", name);
  }
  return *stream;
}

Status check_host_registered(const ClusterState& cluster, const std::string& host) {
  RETURN_IF_ERROR(validate_name("host", host));
  const NodeRecord* node = cluster.find_node(host);
  if (node && node->kind == NodeKind::kWitness) return {};
  return make_error(ErrorCode::kNotFound, "{} is not a registered log host", host);
}

Result<Member> get_registered_member(const ClusterState& cluster, const std::string& stream,
                                     const std::string& name) {
  RETURN_IF_ERROR(validate_name("node", name));
  const NodeRecord* node = cluster.find_node(name);
  if (!node) {
    return make_error(ErrorCode::kUnavailable,
                      "node {} has not registered; start it with the same registry", name);
  }
  if (node->kind != NodeKind::kDatabase) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a log host, not a database node", name);
  }
  if (node->stream != stream) {
    return make_error(ErrorCode::kInvalidArgument, "node {} belongs to stream {}, not to {}", name,
                      node->stream, stream);
  }
  return Member{name, node->address};
}

}  // namespace walwitness
