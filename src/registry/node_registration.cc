#include "registry/node_registration.h"

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

NodeRecord add_feature_level(NodeRecord record) {
  record.feature_level = kFeatureLevel;
  return record;
}

bool is_member(const Result<StreamRecord>& stream, const std::string& name) {
  return stream && !stream->is_deleted &&
         (stream->active.primary.name == name || find_member(stream->active.replicas, name));
}

}  // namespace

NodeRegistration::NodeRegistration(EventLoop& loop, Registry& registry, RpcServer& server,
                                   NodeRecord record,
                                   std::function<void(const Error& error)> on_refused)
    : loop_(loop),
      registry_(registry),
      record_(add_feature_level(std::move(record))),
      key_(kNodeKeyPrefix + record_.name),
      value_(encode_record(record_)),
      process_id_(loop.generate_random()),
      on_refused_(std::move(on_refused)),
      retry_timer_(loop.create_timer([this] { reconcile_entry(); })) {
  server.add_request_handler<GetProcessIdentity>(
      [identity = ProcessIdentity{record_.name, process_id_}](
          const Identity&, const GetProcessIdentity&, const Callback<ProcessIdentity>& reply) {
        reply(identity);
      });
  watch_ = registry.watch(key_, Registry::Match::kKey,
                          std::bind_front(&NodeRegistration::receive_entries, this));
}

void NodeRegistration::receive_entries(const std::vector<RegistryEntry>& entries) {
  if (!on_refused_) return;
  if (!entries.empty()) entry_ = entries.back().revision == 0 ? RegistryEntry{} : entries.back();
  reconcile_lifetime_.reset();
  probe_client_.reset();
  retry_timer_->cancel();
  reconcile_entry();
}

void NodeRegistration::reconcile_entry() {
  has_registered_ |= replaced_entry_ && is_registered();
  if (has_registered_ && is_registered()) return last_failure_.clear();
  const Result<NodeRecord> holder = decode_record<NodeRecord>(entry_.value);
  if (!holder) return write_record();
  // The previous holder has written its record again, so it runs although it cannot be reached. A
  // restored registry can bring the record back too, but with its old revision.
  if (replaced_entry_ && entry_.value == replaced_entry_->value &&
      entry_.revision > replaced_entry_->revision) {
    return refuse_name("the running process at " + holder->address);
  }
  if (has_registered_ || (holder->kind == record_.kind && holder->stream == record_.stream)) {
    return probe_holder(*holder);
  }
  // Another kind of node is no replacement for the holder, even while the holder is down.
  if (holder->kind == NodeKind::kWitness) return refuse_name("the log host at " + holder->address);
  check_stream_membership(*holder);
}

void NodeRegistration::check_stream_membership(const NodeRecord& holder) {
  auto on_read = [this, holder](const Result<std::vector<RegistryEntry>>& entries) {
    // With access control, an operator has given this identity the name.
    if (!entries && entries.error().code != ErrorCode::kPermissionDenied) {
      return schedule_retry(entries.error());
    }
    if (entries && !entries->empty() &&
        is_member(decode_record<StreamRecord>(entries->front().value), holder.name)) {
      return refuse_name(fmt::format("the node of stream {} at {}", holder.stream, holder.address));
    }
    probe_holder(holder);
  };
  registry_.read(kStreamKeyPrefix + holder.stream, Registry::Match::kKey,
                 reconcile_lifetime_.guard(on_read));
}

/// Also probes this process's own address, which a copy of its machine advertises too.
void NodeRegistration::probe_holder(const NodeRecord& holder) {
  auto on_answer = [this, address = holder.address](const Result<ProcessIdentity>& identity) {
    const bool is_in_use =
        identity && identity->name == record_.name && identity->process_id != process_id_;
    probe_client_.reset();
    if (!is_in_use) return write_record();
    if (!has_registered_) return refuse_name("the running process at " + address);
    schedule_retry(
        {ErrorCode::kAlreadyExists, "the process at " + address + " has taken the name"});
  };
  probe_client_.emplace(loop_, holder.address);
  probe_client_->call(GetProcessIdentity{}, kProbeTimeout, on_answer);
}

void NodeRegistration::write_record() {
  if (is_registered()) {
    has_registered_ = true;
    return;
  }
  if (!has_registered_) replaced_entry_ = entry_;
  registry_.write({key_, value_, entry_.revision},
                  reconcile_lifetime_.guard([this](const Result<int64_t>& revision) {
                    if (!revision) schedule_retry(revision.error());
                  }));
}

void NodeRegistration::schedule_retry(const Error& error) {
  if (std::exchange(last_failure_, error.message) != error.message) {
    log_warning("cannot register {}, retrying: {}", key_, error);
  }
  retry_timer_->start(kRetryDelay);
}

void NodeRegistration::refuse_name(const std::string& holder_description) {
  std::exchange(on_refused_, {})(
      {ErrorCode::kAlreadyExists,
       fmt::format("node name {} belongs to {}; choose another --name, which defaults to the host "
                   "name",
                   record_.name, holder_description)});
}

}  // namespace walwitness
