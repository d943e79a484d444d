#include "operator/command.h"

#include "base/check.h"

namespace walwitness {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);

}  // namespace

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

bool Command::schedule_retry(const Error& error) {
  const bool is_transient = error.code == ErrorCode::kConflict ||
                            error.code == ErrorCode::kUnavailable ||
                            error.code == ErrorCode::kTimeout;
  if (!is_transient || context_.loop.get_time() >= retry_deadline_) return false;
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
                           Callback<void> on_done) {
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
    if (--*remaining_count == 0) on_done({});
  };
  for (const std::string& prefix : prefixes) {
    context_.registry.read(prefix, Registry::Match::kPrefix, lifetime_.guard(on_read));
  }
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
