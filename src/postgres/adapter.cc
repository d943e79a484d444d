#include "postgres/adapter.h"

#include <algorithm>
#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "base/check.h"
#include "postgres/login_file_monitor.h"
#include "postgres/node_source.h"
#include "postgres/primary_link.h"
#include "postgres/primary_login_check.h"
#include "postgres/slot_ownership.h"
#include "protocol/client_limits.h"

namespace walwitness::postgres {
namespace {

/// Bounds the memory of the send queues. Replicas are admitted beyond it.
constexpr size_t kMaxHostSessionCount = 4096;

class PostgresStreamAdapter final : public StreamAdapter {
 public:
  PostgresStreamAdapter(AdapterStream& stream, AdapterOptions options,
                        std::shared_ptr<std::atomic<size_t>> host_session_count,
                        std::shared_ptr<WalCompressor> compressor)
      : stream_(stream),
        options_(std::move(options)),
        host_session_count_(std::move(host_session_count)),
        compressor_(std::move(compressor)),
        cluster_(stream) {}
  ~PostgresStreamAdapter() override { *host_session_count_ -= sessions_.size(); }

  std::unique_ptr<RecordScanner> create_scanner(Lsn begin_lsn) override {
    const Result<ClusterMetadata>& metadata = cluster_.get_metadata();
    if (!metadata) return nullptr;
    return std::make_unique<WalScanner>(get_layout(*metadata), begin_lsn);
  }

  std::unique_ptr<LogSource> create_source(const Member& node,
                                           const std::string& adapter_metadata) override {
    return create_node_source(
        stream_.get_loop(), node.name,
        make_node_options(stream_.get_configuration(), node, options_.password_file,
                          ConnectionPurpose::kReadLog),
        make_node_options(stream_.get_configuration(), node, options_.password_file,
                          ConnectionPurpose::kMonitor),
        adapter_metadata);
  }

  void accept_session(std::unique_ptr<IncomingSession> session) override {
    std::unique_ptr<Client> client(static_cast<Client*>(session.release()));
    remove_closed_sessions();
    if (const Status status = check_session_limits(); !status) {
      if (!find_member(stream_.get_configuration().replicas, client->application_name)) {
        return client->send_refusal(status.error());
      }
      // Other clients must not lock out a replica.
      const auto replaced = std::ranges::find(sessions_, false, &StandbySession::owns_slot);
      if (replaced != sessions_.end()) replaced->close(status.error());
    }
    ++*host_session_count_;
    sessions_.emplace_back(cluster_, std::move(client), compressor_).handle_state_change();
  }

  void handle_state_change() override {
    cluster_.reload_metadata();
    const bool is_serving =
        stream_.get_role() == WitnessRole::kServing && !cluster_.get_own_name().empty();
    if (link_ && !(is_serving && link_->matches_configuration())) link_.reset();
    if (is_serving && !link_) {
      link_ = std::make_unique<PrimaryLink>(cluster_, options_.password_file);
    }
    for (StandbySession& session : sessions_) session.handle_state_change();
  }

  void handle_slots_change() override {
    if (link_) link_->handle_slots_change();
  }

  void handle_tick(TimePoint now) override {
    Feedback feedback = cluster_.collect_replica_feedback();
    for (StandbySession& session : sessions_) {
      session.handle_tick(now);
      feedback = merge_feedback(feedback, session.get_feedback());
    }
    remove_closed_sessions();
    slot_ownership_.handle_tick(now);
    if (link_) link_->handle_tick(now, feedback);
  }

  Lsn get_retained_lsn(Lsn slot_lsn) const override { return cluster_.get_retained_lsn(slot_lsn); }
  uint64_t get_release_unit_bytes(const std::string& adapter_metadata) const override {
    const Result<ClusterMetadata> metadata = decode_metadata(adapter_metadata);
    return metadata ? metadata->segment_bytes : 0;
  }
  bool is_durable_log_committed() const override { return true; }
  Lsn find_committed_lsn(Lsn end_lsn) const override {
    if (!stream_.get_configuration().has_parallel_flush) return end_lsn;
    return link_ ? link_->find_committed_lsn(end_lsn) : Lsn{};
  }
  std::string get_parallel_flush_problem() const override {
    if (!stream_.get_configuration().has_parallel_flush) return "";
    return link_ ? link_->get_parallel_flush_problem() : "the primary is not connected";
  }
  uint64_t get_unverified_bytes() const override { return slot_ownership_.get_unverified_bytes(); }

  PendingRestart get_primary_restart() const override {
    return link_ ? link_->get_primary_restart() : PendingRestart{};
  }

  std::string get_unprotected_reason() const override {
    if (options_.listen_address.empty()) return "standbys cannot connect: set --postgres-listen";
    if (!has_space_for_promotions(stream_.get_adapter_metadata())) {
      return "the timeline history is near the limit of a witness; pg_upgrade starts a new one";
    }
    if (link_) return link_->get_unprotected_reason();
    // A joining or leaving witness leaves the primary's checks to a counted one.
    if (stream_.get_role() == WitnessRole::kServing) return "";
    return "the witness is sealed for a reconfiguration";
  }

 private:
  void remove_closed_sessions() {
    *host_session_count_ -= sessions_.remove_if(std::mem_fn(&StandbySession::is_closed));
  }

  Status check_session_limits() const {
    if (sessions_.size() >= options_.max_stream_session_count) {
      return make_error(ErrorCode::kLimitExceeded, "stream {}: the limit is {} connections",
                        cluster_.get_name(), options_.max_stream_session_count);
    }
    const size_t host_limit = get_connection_limit(stream_.get_loop(), kMaxHostSessionCount, 4);
    if (*host_session_count_ < host_limit) return {};
    return make_error(ErrorCode::kLimitExceeded, "the log host's limit is {} connections",
                      host_limit);
  }

  AdapterStream& stream_;
  const AdapterOptions options_;
  const std::shared_ptr<std::atomic<size_t>> host_session_count_;
  const std::shared_ptr<WalCompressor> compressor_;
  ClusterView cluster_;
  std::unique_ptr<PrimaryLink> link_;
  std::list<StandbySession> sessions_;
  SlotOwnership slot_ownership_{cluster_, sessions_, options_.password_file};
};

class PostgresAdapter final : public Adapter {
 public:
  explicit PostgresAdapter(AdapterOptions options) : options_(std::move(options)) {}

  DatabaseKind get_database_kind() const override { return DatabaseKind::kPostgres; }

  Result<std::string> start_listening(AdapterHost& host) override {
    EventLoop& loop = host.get_control_loop();
    login_files_.emplace(loop, options_.password_file);
    if (options_.listen_address.empty()) return std::string();
    if (!options_.users_file.empty()) {
      ASSIGN_OR_RETURN(users_, UserTable::load(loop, options_.users_file));
    }
    ASSIGN_OR_RETURN(listener_, loop.get_plain_network().listen(
                                    options_.listen_address,
                                    [this, &host](std::unique_ptr<Connection> connection) {
                                      start_handshake(host, std::move(connection));
                                    }));
    return options_.advertise_address.empty() ? listener_->get_address()
                                              : options_.advertise_address;
  }

  void stop_listening() override {
    listener_.reset();
    handshakes_.clear();
    users_.reset();
    login_files_.reset();
  }

  uint64_t get_login_fingerprint() const override {
    return (login_files_ ? login_files_->get_fingerprint() : 0) ^
           (users_ ? users_->get_fingerprint() : 0);
  }

  std::shared_ptr<void> check_primary_login(EventLoop& loop, const Configuration& configuration,
                                            const Member& node,
                                            const Callback<void>& on_done) const override {
    return std::make_shared<PrimaryLoginCheck>(loop, configuration, node, options_.password_file,
                                               on_done);
  }

  std::unique_ptr<StreamAdapter> create_stream_adapter(AdapterStream& stream) const override {
    EventLoop* forwarder_loop = stream.find_forwarder_loop();
    return std::make_unique<PostgresStreamAdapter>(
        stream, options_, session_count_,
        get_compressor(forwarder_loop ? *forwarder_loop : stream.get_loop()));
  }

 private:
  /// Thread-safe.
  std::shared_ptr<WalCompressor> get_compressor(EventLoop& loop) const {
    const std::lock_guard lock(compressors_mutex_);
    std::shared_ptr<WalCompressor>& compressor = compressors_[&loop];
    if (!compressor) compressor = std::make_shared<WalCompressor>(loop);
    return compressor;
  }

  void start_handshake(AdapterHost& host, std::unique_ptr<Connection> connection) {
    const size_t limit =
        get_connection_limit(host.get_control_loop(), options_.max_handshake_count, 8);
    while (handshakes_.size() >= limit) handshakes_.pop_front();
    const auto entry = handshakes_.emplace(handshakes_.end());
    *entry = std::make_unique<ClientHandshake>(
        host.get_control_loop(), std::move(connection),
        AccessPolicy{users_.get(), options_.tls.get(), options_.require_tls},
        [this, &host, entry](std::unique_ptr<Client> client) {
          handshakes_.erase(entry);
          if (!client) return;
          const std::string stream = client->stream;
          host.transfer_session(stream, DatabaseKind::kPostgres, std::move(client));
        });
  }

  const AdapterOptions options_;
  const std::shared_ptr<std::atomic<size_t>> session_count_ =
      std::make_shared<std::atomic<size_t>>();
  mutable std::mutex compressors_mutex_;
  mutable std::map<const EventLoop*, std::shared_ptr<WalCompressor>> compressors_;
  std::unique_ptr<UserTable> users_;
  std::optional<LoginFileMonitor> login_files_;
  std::list<std::unique_ptr<ClientHandshake>> handshakes_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

std::shared_ptr<Adapter> create_adapter(AdapterOptions options) {
  return std::make_shared<PostgresAdapter>(std::move(options));
}

}  // namespace walwitness::postgres
