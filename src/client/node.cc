#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "client/registry_verifier.h"
#include "client/request_server.h"
#include "registry/node_registration.h"

namespace walwitness {
namespace {

constexpr Duration kMinStallTimeout = std::chrono::milliseconds(100);

Status validate_options(const DatabaseNodeOptions& options) {
  RETURN_IF_ERROR(validate_name("node", options.name));
  RETURN_IF_ERROR(validate_name("stream", options.stream));
  RETURN_IF_ERROR(validate_name("zone", options.zone));
  if (!options.failure_domain.empty())
    RETURN_IF_ERROR(validate_name("failure domain", options.failure_domain));
  if (options.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "data_directory is empty");
  }
  if (options.snapshot_part_bytes == 0 || options.snapshot_part_bytes > ReadSnapshot::kMaxBytes) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot_part_bytes={} is not in [1, {}]",
                      options.snapshot_part_bytes, ReadSnapshot::kMaxBytes);
  }
  if (options.stall_timeout < kMinStallTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "stall_timeout={} is below {}",
                      format_duration(options.stall_timeout), format_duration(kMinStallTimeout));
  }
  if (options.commit_timeout <= Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument, "commit_timeout={} is not positive",
                      format_duration(options.commit_timeout));
  }
  return {};
}

/// Returns true if the stream of `record` can have been created after one that reached `term`.
bool starts_after(const StreamRecord& record, Term term) {
  return std::ranges::all_of(record.active.history, [&](const Timeline& timeline) {
    return timeline.term == Term{} || timeline.term > term;
  });
}

/// Creates and connects the parts of a database node, and passes the registry's records to them.
class Node final : public DatabaseNode {
 public:
  Node(EventLoop& loop, StateMachine& state_machine, DatabaseNodeOptions options)
      : loop_(loop),
        state_machine_(state_machine),
        options_(std::move(options)),
        incarnation_{loop.generate_random() | 1} {}
  Status open(Registry& registry);

  Result<Lsn> append(std::string_view payload, Duration wait_duration) override;
  bool is_full() const override { return roles_->get_storage().is_full(); }
  bool is_awaiting_replica() override { return roles_->get_primary().is_awaiting_replica(); }
  void confirm_term(Callback<void> on_done) override;
  DatabaseNodeStatus get_status() const override;

 private:
  bool is_primary() {
    return roles_->get_role() == NodeRole::kPrimary && roles_->get_primary().find_writer();
  }
  void receive_registry_entries(const std::vector<RegistryEntry>& entries);
  void receive_stream_record(const StreamRecord& record);
  void receive_verified_record(const StreamRecord& record);
  void fail(const Error& error);

  EventLoop& loop_;
  StateMachine& state_machine_;
  const DatabaseNodeOptions options_;
  const Incarnation incarnation_;
  std::unique_ptr<NodeLog> log_;
  std::optional<AppliedState> state_;
  std::optional<Membership> membership_;
  /// Exists until the membership is verified.
  std::optional<RegistryVerifier> verifier_;
  std::optional<RoleCoordinator> roles_;
  std::optional<RequestServer> requests_;
  std::optional<NodeRegistration> registration_;
  std::unique_ptr<RegistryWatch> watch_;
  Lifetime lifetime_;
};

Status Node::open(Registry& registry) {
  ASSIGN_OR_RETURN(log_, NodeLog::open(loop_, options_,
                                       {.on_flushed = [this] { roles_->handle_flush(); },
                                        .on_failed = [this](const Error& error) { fail(error); },
                                        .on_damaged =
                                            [this](Lsn begin_lsn, Lsn end_lsn) {
                                              state_->record_log_damage(begin_lsn, end_lsn);
                                            }}));
  state_.emplace(loop_, options_, *log_, state_machine_,
                 AppliedState::Handlers{.on_applied = [this] { roles_->handle_applied_records(); },
                                        .on_changed = [this] { roles_->reconcile(); }});
  RETURN_IF_ERROR(state_->recover());
  membership_.emplace(options_, incarnation_, *log_);
  const NodeContext context{loop_, options_, state_machine_, *log_, *state_, *membership_};
  ASSIGN_OR_RETURN(auto background_loop, loop_.create_background_loop());
  roles_.emplace(context, std::move(background_loop));

  RpcServer& server = requests_.emplace(context, *roles_).get_server();
  RETURN_IF_ERROR(server.listen(options_.listen_address));
  const std::string address =
      options_.advertise_address.empty() ? server.get_address() : options_.advertise_address;
  registration_.emplace(loop_, registry, server,
                        NodeRecord{.name = options_.name,
                                   .kind = NodeKind::kDatabase,
                                   .zone = options_.zone,
                                   .address = address,
                                   .client_address = options_.client_address,
                                   .stream = options_.stream,
                                   .failure_domain = options_.failure_domain},
                        std::bind_front(&Node::fail, this));
  verifier_.emplace(loop_, registry, options_.name, options_.stream,
                    std::bind_front(&Node::receive_verified_record, this));
  watch_ = registry.watch(kStreamKeyPrefix + options_.stream, Registry::Match::kKey,
                          std::bind_front(&Node::receive_registry_entries, this));
  const std::string unusable_reason = roles_->get_unusable_reason();
  log_info("node {} of stream {} listens on {} with checkpoint_lsn={} and flush_lsn={}{}{}",
           options_.name, options_.stream, address, state_->get_checkpoint_lsn(),
           log_->get_positions().record_end_lsn,
           unusable_reason.empty() ? "" : "; unusable: ", unusable_reason);
  return {};
}

Result<Lsn> Node::append(std::string_view payload, Duration wait_duration) {
  if (!is_primary()) {
    return make_error(ErrorCode::kNotPrimary, "node {} is not the primary of stream {}",
                      options_.name, options_.stream);
  }
  RETURN_IF_ERROR(roles_->get_storage().check_record_size(payload.size()));
  if (roles_->get_storage().must_refuse_write()) {
    return make_error(roles_->get_primary().get_admission().refuse_write());
  }
  return roles_->get_primary().append(payload, wait_duration);
}

void Node::confirm_term(Callback<void> on_done) {
  if (is_primary()) return roles_->get_primary().confirm_term(std::move(on_done));
  loop_.defer(lifetime_.guard([this, on_done = std::move(on_done)] {
    on_done(make_error(ErrorCode::kNotPrimary, "node {} is not the primary", options_.name));
  }));
}

DatabaseNodeStatus Node::get_status() const {
  return {roles_->get_role(), log_->get_active_term(), log_->get_positions().record_end_lsn,
          state_->get_applied_lsn()};
}

void Node::receive_registry_entries(const std::vector<RegistryEntry>& entries) {
  for (const RegistryEntry& entry : entries) {
    if (entry.revision == 0 || membership_->failure) continue;
    if (const auto record = decode_record<StreamRecord>(entry.value)) {
      receive_stream_record(*record);
    } else {
      log_error("node {}: ignoring registry key {}: {}", options_.name, entry.key, record.error());
    }
  }
  roles_->reconcile();
}

void Node::receive_stream_record(const StreamRecord& record) {
  const NodeMetadata& metadata = log_->get_metadata();
  if (record.is_deleted) {
    if (record.active.system_id != metadata.system_id || membership_->is_deleted) return;
    log_warning("node {}: stream {} was deleted; data_directory={} is kept", options_.name,
                options_.stream, options_.data_directory);
    membership_->is_deleted = true;
    return roles_->raise_promised_term(record.claimed_term);
  }
  const Status status = roles_->accept_configuration(record.active, record.claimed_term);
  if (status) {
    if (verifier_) verifier_->request_record();
    return roles_->adopt_configuration(record.active);
  }
  if (status.error().code != ErrorCode::kWrongSystemId) {
    return log_error("node {}: ignoring the registry's configuration: {}", options_.name,
                     status.error());
  }
  // The watch can lag behind a request that announced a new database of the same name, and a
  // restore of the registry can bring back an earlier one, or another cluster's.
  const bool is_running = membership_->configuration && !membership_->is_deleted;
  if (record.claimed_term < metadata.promised_term ||
      (is_running && !starts_after(record, log_->get_active_term()))) {
    return log_warning(
        "node {}: ignoring system_id={} in the registry, because data_directory={} has "
        "system_id={} and promised_term={}; if etcd was restored, run 'walwitness registry "
        "recover', and otherwise check --etcd and the directory",
        options_.name, record.active.system_id, options_.data_directory, metadata.system_id,
        metadata.promised_term);
  }
  fail({status.error().code,
        status.error().message + ", unless --etcd is wrong or holds another cluster's snapshot"});
}

/// If `record` is newer than the configuration, the watch will deliver it and request another read.
void Node::receive_verified_record(const StreamRecord& record) {
  const std::optional<Configuration>& configuration = membership_->configuration;
  if (!configuration || configuration->system_id != record.active.system_id ||
      is_newer(record.active, *configuration)) {
    return;
  }
  membership_->is_verified = true;
  verifier_.reset();
  roles_->reconcile();
}

void Node::fail(const Error& error) {
  if (membership_->failure) return;
  log_error("node {} stops: {}", options_.name, error);
  membership_->failure = error;
  state_->invalidate(error.message);
  roles_->reconcile();
  loop_.defer(lifetime_.guard([this, error] { state_machine_.handle_failure(error); }));
}

}  // namespace

Result<std::unique_ptr<DatabaseNode>> open_database_node(EventLoop& loop, Registry& registry,
                                                         StateMachine& state_machine,
                                                         const DatabaseNodeOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  auto node = std::make_unique<Node>(loop, state_machine, options);
  RETURN_IF_ERROR(node->open(registry));
  return std::unique_ptr<DatabaseNode>(std::move(node));
}

}  // namespace walwitness
