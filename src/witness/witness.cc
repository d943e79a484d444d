#include "witness/witness.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/logging.h"
#include "protocol/readiness_responder.h"
#include "registry/node_registration.h"
#include "witness/host/disk_tester.h"
#include "witness/host/readiness_store.h"
#include "witness/host/registry_follower.h"
#include "witness/host/stream_directory.h"
#include "witness/host/watermark_keeper.h"
#include "witness/native/native_adapter.h"

namespace walwitness {
namespace {

using Location = StreamDirectory::Location;

Status validate_options(const WitnessLoops& loops, const WitnessOptions& options) {
  RETURN_IF_ERROR(validate_name("witness", options.name));
  RETURN_IF_ERROR(validate_name("zone", options.zone));
  if (!options.failure_domain.empty())
    RETURN_IF_ERROR(validate_name("failure domain", options.failure_domain));
  const std::vector<std::string>& directories = options.data_directories;
  if (directories.empty() ||
      std::set(directories.begin(), directories.end()).size() < directories.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a witness needs at least one data directory, and each only once");
  }
  if (!loops.control || loops.shards.empty() || loops.devices.size() != directories.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a witness needs a control loop, a shard loop and {} device loops",
                      directories.size());
  }
  const StreamOptions& stream = options.stream;
  if (stream.min_window_bytes == 0 || stream.max_window_bytes == 0 || stream.read_bytes == 0 ||
      stream.slot_save_bytes == 0 || stream.throttle_horizon <= Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "min_window_bytes, max_window_bytes, read_bytes, slot_save_bytes and "
                      "throttle_horizon must be positive");
  }
  return {};
}

/// The control loop's part of a witness: the listener, the registration and the routing of
/// requests.
class LogHost final : public Witness, private AdapterHost {
 public:
  LogHost(const WitnessLoops& loops, Registry* registry, WitnessOptions options)
      : loop_(*loops.control),
        registry_(registry),
        options_(std::move(options)),
        offload_host_{options_.object_store},
        directory_(loops, options_, adapters_, offload_host_),
        mark_store_(loop_, options_.data_directories),
        mark_service_(loop_, registry, mark_store_, options_.name),
        watermark_keeper_(loop_, registry, mark_service_, options_),
        store_monitor_(loop_, offload_host_, options_.stream.store_probe_interval),
        object_collector_(
            loop_, offload_host_, options_.name, options_.stream,
            [this](const std::vector<ObjectId>& objects) {
              if (const auto* location = directory_.find_location(objects[0].stream)) {
                directory_.post_to_stream(
                    *location, [objects](Stream& stream) { stream.verify_objects(objects); });
              }
            }),
        registry_follower_(options_.name, directory_, store_monitor_, object_collector_) {}

  ~LogHost() override {
    stop_listening();
    for (const auto& transfer : transfers_) {
      if (const auto session = transfer.lock()) session->reset();
    }
  }

  Status start(Callback<void> on_started);

  std::string get_address() const override { return address_; }
  void collect_metrics(Callback<WitnessMetrics> on_done) override;
  void shut_down(Callback<void> on_done) override;

 private:
  enum class State : uint8_t { kStarting, kRunning, kStopping };

  EventLoop& get_control_loop() override { return loop_; }
  void transfer_session(const std::string& stream, DatabaseKind database,
                        std::unique_ptr<IncomingSession> session) override;

  void add_request_handlers();
  void add_readiness_handlers();
  /// `method` can take the result of RpcServer::get_caller_token as its third parameter.
  template <typename Request, typename... Token>
  void add_stream_handler(void (Stream::*method)(Request, Callback<typename Request::Response>,
                                                 Token...));
  Result<const Location*> route_request(const Identity& identity, const Seal& request);
  Result<const Location*> route_request(const Identity& identity, const Synchronize& request);
  Result<const Location*> route_request(const Identity& identity,
                                        const ApplyConfiguration& request);
  Result<const Location*> route_request(const Identity& identity, const GetConfiguration& request);
  Result<const Location*> route_request(const Identity& identity, const ReadLog& request);
  Result<const Location*> route_request(const Identity& identity, const BeginResync& request);
  Result<const Location*> route_request(const Identity& identity, const ReportBusy& request);
  Result<const Location*> route_request(const Identity& identity, const PrepareRemoval& request);
  Result<const Location*> route_request(const Identity& identity, const UpdateArchive& request);
  Result<const Location*> route_request(const Identity& identity, const GetSlotTable& request);
  template <typename Request>
  Result<const Location*> route_claim(const Identity& identity, const Request& request);
  Status check_running() const;
  Status check_adapter(const Configuration& configuration) const;
  Result<const Location*> locate_stream(const std::string& name) const;

  void recover_streams(const Callback<void>& on_started);
  void update_registration(const Status& cluster_status, const Callback<void>& on_started);
  void finish_start(const Status& status, const Callback<void>& on_started);
  void report_status(const Identity& identity, const GetHostStatus& request,
                     const Callback<HostStatus>& reply);
  void discard_orphans(const Identity& identity, const DiscardOrphanedLog& request,
                       const Callback<DiscardOrphanedLogResponse>& reply);
  void collect_status(const std::string& stream, Callback<WitnessMetrics> on_done);
  void stop_listening();

  EventLoop& loop_;
  Registry* registry_;
  WitnessOptions options_;
  AdapterMap adapters_;
  OffloadHost offload_host_;
  StreamDirectory directory_;
  ClusterBinding cluster_binding_{loop_, options_.data_directories};
  /// Exists while the start waits for the registry's cluster_id.
  std::unique_ptr<RegistryWatch> cluster_watch_;
  MarkStore mark_store_;
  MarkService mark_service_;
  WatermarkKeeper watermark_keeper_;
  DiskTester disk_tester_{loop_, mark_store_};
  /// See HostStatus::leadership.
  uint64_t leadership_ = 0;
  TimePoint leader_time_ = loop_.get_time();
  State state_ = State::kStarting;
  /// The registry is known not to belong to another cluster than the host.
  bool is_own_cluster_ = false;
  std::unique_ptr<RpcServer> server_;
  std::string address_;
  std::string client_address_;
  std::unique_ptr<NodeRegistration> registration_;
  StoreMonitor store_monitor_;
  ObjectCollector object_collector_;
  RegistryFollower registry_follower_;
  std::optional<ReadinessResponder> readiness_responder_;
  std::optional<ReadinessStore> readiness_store_;
  /// Sessions on their way to a shard. Tracked so that none outlives the witness.
  std::deque<std::weak_ptr<std::unique_ptr<IncomingSession>>> transfers_;
  Lifetime lifetime_;
};

Status LogHost::start(Callback<void> on_started) {
  if (!options_.runtime_directory.empty()) {
    RETURN_IF_ERROR(loop_.get_file_system().create_directories(options_.runtime_directory));
  }
  server_ = std::make_unique<RpcServer>(loop_);
  RETURN_IF_ERROR(cluster_binding_.load_files());
  RETURN_IF_ERROR(mark_store_.load_marks());
  // The registration replaces this handler.
  server_->add_request_handler<GetProcessIdentity>(
      [identity = ProcessIdentity{options_.name, loop_.generate_random()}](
          const Identity&, const GetProcessIdentity&, const Callback<ProcessIdentity>& reply) {
        reply(identity);
      });
  mark_service_.add_request_handlers(*server_);
  add_request_handlers();
  add_readiness_handlers();
  RETURN_IF_ERROR(server_->listen(options_.listen_address));
  address_ = server_->get_address();
  adapters_[DatabaseKind::kNative] = create_native_adapter(*server_);
  for (const auto& adapter : options_.adapters) adapters_[adapter->get_database_kind()] = adapter;
  for (const auto& [kind, adapter] : adapters_) {
    ASSIGN_OR_RETURN(const std::string client_address, adapter->start_listening(*this));
    if (!client_address.empty()) client_address_ = client_address;
  }
  if (cluster_binding_.get_cluster_id() == 0 || !watermark_keeper_.needs_registry()) {
    recover_streams(on_started);
    return {};
  }
  // Without its own cluster's ShutdownRecord, the host would lose its incarnation.
  auto on_listed = [this, on_started](const std::vector<RegistryEntry>& entries) {
    const Status status = cluster_binding_.check_cluster(
        entries.empty() ? 0 : decode_cluster_entry(entries.back()).cluster_id);
    cluster_watch_.reset();
    status ? recover_streams(on_started) : on_started(status);
  };
  cluster_watch_ = registry_->watch(kClusterKey, Registry::Match::kKey, on_listed);
  return {};
}

void LogHost::recover_streams(const Callback<void>& on_started) {
  watermark_keeper_.take_watermarks([this, on_started](const std::vector<Watermark>& watermarks) {
    if (state_ != State::kStarting) return;
    std::vector<JournalOptions> journals(options_.data_directories.size(), options_.journal);
    for (size_t index = 0; index < journals.size(); ++index) {
      journals[index].directory = options_.data_directories[index];
      journals[index].watermark_path = watermark_keeper_.get_watermark_path(index);
      journals[index].trusted_watermark.reset();
      if (index < watermarks.size() && watermarks[index].incarnation != Incarnation{})
        journals[index].trusted_watermark = watermarks[index];
    }
    directory_.recover(
        journals, [this, on_started](const Status& status) { finish_start(status, on_started); });
  });
}

void LogHost::finish_start(const Status& status, const Callback<void>& on_started) {
  if (state_ != State::kStarting) return;
  if (!status) return on_started(status);
  state_ = State::kRunning;
  log_info("witness {} is listening on {}", options_.name, address_);
  if (registry_) {
    if (cluster_binding_.get_cluster_id() == 0) update_registration({}, on_started);
    registry_follower_.start_watching(
        loop_, *registry_, mark_store_, cluster_binding_,
        [this, on_started](const Status& checked) { update_registration(checked, on_started); });
    mark_service_.start_storing_voters(cluster_binding_);
    readiness_store_.emplace(loop_, *registry_);
  }
  on_started({});
}

/// A host that has registered keeps serving if another cluster's data appears in its registry.
void LogHost::update_registration(const Status& cluster_status, const Callback<void>& on_started) {
  const bool was_own_cluster = std::exchange(is_own_cluster_, cluster_status.has_value());
  if (!cluster_status) {
    registration_.reset();
    if (!was_own_cluster) return on_started(cluster_status);
    return log_error("ignoring the registry: {}", cluster_status.error());
  }
  if (was_own_cluster) return;
  registration_ = std::make_unique<NodeRegistration>(
      loop_, *registry_, *server_,
      NodeRecord{
          .name = options_.name,
          .kind = NodeKind::kWitness,
          .zone = options_.zone,
          .address = options_.advertise_address.empty() ? address_ : options_.advertise_address,
          .client_address = client_address_,
          .max_stream_count = options_.max_stream_count,
          .max_write_rate = options_.max_write_rate,
          .failure_domain = options_.failure_domain},
      [on_started](const Error& error) { on_started(make_error(error)); });
}

void LogHost::add_request_handlers() {
  add_stream_handler(&Stream::seal);
  add_stream_handler(&Stream::synchronize);
  add_stream_handler(&Stream::apply_configuration);
  add_stream_handler(&Stream::report_configuration);
  add_stream_handler(&Stream::serve_log);
  add_stream_handler(&Stream::begin_resync);
  add_stream_handler(&Stream::record_busy_primary);
  add_stream_handler(&Stream::prepare_removal);
  add_stream_handler(&Stream::update_archive);
  add_stream_handler(&Stream::report_slot_table);
  server_->add_request_handler<GetHostStatus>(std::bind_front(&LogHost::report_status, this));
  server_->add_request_handler<DiscardOrphanedLog>(
      std::bind_front(&LogHost::discard_orphans, this));
}

void LogHost::report_status(const Identity& identity, const GetHostStatus& request,
                            const Callback<HostStatus>& reply) {
  if (const Status status = authorize_status(identity, request.stream); !status) {
    return reply(make_error(status.error()));
  }
  if (request.stream.empty() && request.leadership != 0) {
    leadership_ = request.leadership;
    leader_time_ = loop_.get_time();
  }
  auto on_collected = [reply, address = client_address_,
                       cluster_id = cluster_binding_.get_cluster_id(), leadership = leadership_,
                       leader_silence = loop_.get_time() - leader_time_,
                       disk_latency = disk_tester_.get_latency()](Result<WitnessMetrics> metrics) {
    if (!metrics) return reply(make_error(metrics.error()));
    HostStatus& status = metrics->status;
    status.client_address = address;
    status.cluster_id = cluster_id;
    status.leadership = leadership;
    status.leader_silence = leader_silence;
    status.disk_latency = disk_latency;
    reply(std::move(status));
  };
  collect_status(request.stream, std::move(on_collected));
  if (request.stream.empty() && request.should_test_disk && state_ == State::kRunning) {
    disk_tester_.start_test();
  }
}

void LogHost::discard_orphans(const Identity& identity, const DiscardOrphanedLog& request,
                              const Callback<DiscardOrphanedLogResponse>& reply) {
  Status status = authorize_control(identity);
  if (status) status = check_running();
  if (status) status = validate_name("stream", request.stream);
  if (!status) return reply(make_error(status.error()));
  const uint64_t offloaded_bytes = object_collector_.discard_orphans(request.stream);
  directory_.discard_orphans(request.stream, [reply, offloaded_bytes](uint64_t byte_count) {
    reply(DiscardOrphanedLogResponse{byte_count + offloaded_bytes});
  });
}

void LogHost::add_readiness_handlers() {
  readiness_responder_.emplace(loop_);
  server_->add_request_handler<CheckReadiness>([this](const Identity& identity,
                                                      const CheckReadiness& request,
                                                      Callback<NodeReadiness> reply) {
    Status status = authorize_control(identity);
    if (status) status = check_running();
    if (status) status = check_adapter(request.configuration);
    if (!status) return reply(make_error(status.error()));
    if (request.primary.name.empty()) {
      const auto rewrite_marks = [&](const Callback<void>& on_done) {
        mark_store_.rewrite_marks(on_done, request.configuration.stream);
        return nullptr;
      };
      NodeReadiness findings;
      for (const auto& [kind, adapter] : adapters_) {
        findings.fingerprint ^= adapter->get_login_fingerprint();
      }
      return readiness_responder_->answer_request(request, findings, "store a mark", rewrite_marks,
                                                  std::move(reply));
    }
    const auto check_login = [&](const Callback<void>& on_done) {
      return adapters_.at(request.configuration.database)
          ->check_primary_login(loop_, request.configuration, request.primary, on_done);
    };
    readiness_responder_->answer_request(request, {}, "log in", check_login, std::move(reply));
  });
  server_->add_request_handler<ReportReadiness>([this](const Identity& identity,
                                                       const ReportReadiness& report,
                                                       const Callback<EmptyResponse>& reply) {
    const Status status = authorize_control(identity);
    if (status && readiness_store_) readiness_store_->store_report(report);
    status ? reply(EmptyResponse{}) : reply(make_error(status.error()));
  });
}

/// A null location means that the request needs no action.
template <typename Request, typename... Token>
void LogHost::add_stream_handler(void (Stream::*method)(Request,
                                                        Callback<typename Request::Response>,
                                                        Token...)) {
  using Response = typename Request::Response;
  server_->add_request_handler<Request>([this, method](const Identity& identity, Request request,
                                                       Callback<Response> reply) {
    const Result<const Location*> location = route_request(identity, request);
    if (!location) return reply(make_error(location.error()));
    if constexpr (std::is_same_v<Request, GetConfiguration>) {
      reply = [reply, observed = registry_follower_.find_newest_configuration(request.stream)](
                  Result<Response> response) {
        if (response) response->observed_configuration = observed;
        reply(std::move(response));
      };
    }
    if (!*location) return reply(Response{});
    const Callback<Response> post_reply = [&loop = loop_, reply](Result<Response> response) {
      loop.post([reply, response = std::move(response)]() mutable { reply(std::move(response)); });
    };
    directory_.post_to_stream(**location,
                              [method, request = std::move(request), post_reply,
                               token = server_->get_caller_token()](Stream& stream) mutable {
                                (stream.*method)(std::move(request), post_reply, Token(token)...);
                              });
  });
}

template <typename Request>
Result<const Location*> LogHost::route_claim(const Identity& identity, const Request& request) {
  RETURN_IF_ERROR(authorize_control(identity));
  RETURN_IF_ERROR(check_running());
  RETURN_IF_ERROR(validate_request(request));
  RETURN_IF_ERROR(check_adapter(request.base));
  const std::string& name = request.base.stream;
  if (const Location* location = directory_.find_location(name)) return location;
  ASSIGN_OR_RETURN(const Location* location, directory_.create_stream(name));
  registry_follower_.forward_record(name);
  return location;
}

Result<const Location*> LogHost::route_request(const Identity& identity, const Seal& request) {
  return route_claim(identity, request);
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const Synchronize& request) {
  ASSIGN_OR_RETURN(const Location* location, route_claim(identity, request));
  // Until this host is chosen again, the copy on a failed device remains a source of log.
  if (directory_.replace_failed_copy(request.base.stream)) {
    registry_follower_.forward_record(request.base.stream);
  }
  return location;
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const ApplyConfiguration& request) {
  RETURN_IF_ERROR(authorize_control(identity));
  RETURN_IF_ERROR(check_running());
  RETURN_IF_ERROR(validate_request(request));
  const Configuration& configuration = request.configuration;
  RETURN_IF_ERROR(check_adapter(configuration));
  if (find_witness(configuration, options_.name)) return locate_stream(configuration.stream);
  return directory_.find_location(configuration.stream);
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const GetConfiguration& request) {
  RETURN_IF_ERROR(authorize_control(identity));
  RETURN_IF_ERROR(check_running());
  return directory_.find_location(request.stream);
}

Result<const Location*> LogHost::route_request(const Identity& identity, const ReadLog& request) {
  RETURN_IF_ERROR(validate_name("stream", request.stream));
  RETURN_IF_ERROR(authorize_read(identity, request.stream));
  return locate_stream(request.stream);
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const BeginResync& request) {
  RETURN_IF_ERROR(validate_name("stream", request.stream));
  RETURN_IF_ERROR(validate_name("replica", request.replica));
  RETURN_IF_ERROR(authorize_session(identity, request.stream, request.replica));
  return locate_stream(request.stream);
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const ReportBusy& request) {
  RETURN_IF_ERROR(validate_name("stream", request.stream));
  RETURN_IF_ERROR(validate_name("primary", request.primary));
  RETURN_IF_ERROR(authorize_session(identity, request.stream, request.primary));
  return locate_stream(request.stream);
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const PrepareRemoval& request) {
  RETURN_IF_ERROR(authorize_control(identity));
  RETURN_IF_ERROR(validate_request(request));
  RETURN_IF_ERROR(check_adapter(request.base));
  return locate_stream(request.base.stream);
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const UpdateArchive& request) {
  RETURN_IF_ERROR(authorize_control(identity));
  RETURN_IF_ERROR(validate_name("stream", request.stream));
  return locate_stream(request.stream);
}

Result<const Location*> LogHost::route_request(const Identity& identity,
                                               const GetSlotTable& request) {
  RETURN_IF_ERROR(validate_name("stream", request.stream));
  RETURN_IF_ERROR(authorize_read(identity, request.stream));
  return locate_stream(request.stream);
}

Status LogHost::check_running() const {
  if (state_ == State::kRunning) return {};
  return make_error(ErrorCode::kUnavailable, "witness {} is {}", options_.name,
                    state_ == State::kStarting ? "starting" : "shutting down");
}

Status LogHost::check_adapter(const Configuration& configuration) const {
  if (adapters_.contains(configuration.database)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "witness {} has no adapter for database kind={} of stream {}", options_.name,
                    static_cast<int>(configuration.database), configuration.stream);
}

Result<const Location*> LogHost::locate_stream(const std::string& name) const {
  RETURN_IF_ERROR(check_running());
  if (const Location* location = directory_.find_location(name)) return location;
  return make_error(ErrorCode::kNotFound, "witness {} has no stream {}", options_.name, name);
}

void LogHost::transfer_session(const std::string& stream, DatabaseKind database,
                               std::unique_ptr<IncomingSession> session) {
  const Result<const Location*> location = locate_stream(stream);
  if (!location) return session->send_refusal(location.error());
  while (!transfers_.empty() && transfers_.front().expired()) transfers_.pop_front();
  IncomingSession& moving = *session;
  const auto transfer = std::make_shared<std::unique_ptr<IncomingSession>>(std::move(session));
  transfers_.push_back(transfer);
  Shard& shard = directory_.get_shard(**location);
  moving.move_to(shard.get_loop(),
                 shard.guard([&shard, key = (*location)->key, database, transfer] {
                   std::unique_ptr<IncomingSession> arrived = std::move(*transfer);
                   if (Stream* target = shard.find_stream(key))
                     target->accept_session(database, std::move(arrived));
                 }));
}

void LogHost::collect_status(const std::string& stream, Callback<WitnessMetrics> on_done) {
  if (const Status status = check_running(); !status) return on_done(make_error(status.error()));
  const std::vector<StreamStatus> missing = registry_follower_.list_missing_streams(stream);
  directory_.collect_status(
      stream, lifetime_.guard([this, stream, missing, on_done](WitnessMetrics metrics) {
        metrics.status.object_store_id = offload_host_.store_id;
        metrics.status.object_store_error = store_monitor_.get_error();
        std::ranges::move(object_collector_.list_orphans(stream),
                          std::back_inserter(metrics.status.orphans));
        std::vector<StreamStatus>& streams = metrics.status.streams;
        streams.insert(streams.end(), missing.begin(), missing.end());
        std::ranges::sort(streams, {}, &StreamStatus::stream);
        if (readiness_store_) {
          for (StreamStatus& status : streams) readiness_store_->fill_status(status);
        }
        on_done(std::move(metrics));
      }));
}

void LogHost::collect_metrics(Callback<WitnessMetrics> on_done) {
  loop_.post(lifetime_.guard([this, on_done = std::move(on_done)] {
    collect_status({}, [this, on_done](Result<WitnessMetrics> metrics) {
      if (metrics) metrics->journals = directory_.list_journal_statistics();
      on_done(std::move(metrics));
    });
  }));
}

void LogHost::stop_listening() {
  for (const auto& [kind, adapter] : adapters_) adapter->stop_listening();
  server_.reset();
  cluster_watch_.reset();
  registry_follower_.stop_watching();
  readiness_responder_.reset();
  readiness_store_.reset();
  registration_.reset();
}

void LogHost::shut_down(Callback<void> on_done) {
  stop_listening();
  if (std::exchange(state_, State::kStopping) != State::kRunning) {
    return loop_.post(lifetime_.guard([on_done] { on_done({}); }));
  }
  directory_.close([this, on_done](std::vector<Watermark> watermarks) {
    if (registry_ && cluster_binding_.get_cluster_id() != 0 && !is_own_cluster_) {
      return on_done(make_error(ErrorCode::kUnavailable,
                                "etcd has not been found to belong to this host's cluster"));
    }
    watermark_keeper_.save_watermarks(std::move(watermarks), on_done);
  });
}

}  // namespace

Result<std::unique_ptr<Witness>> create_witness(const WitnessLoops& loops, Registry* registry,
                                                const WitnessOptions& options,
                                                Callback<void> on_started) {
  RETURN_IF_ERROR(validate_options(loops, options));
  auto witness = std::make_unique<LogHost>(loops, registry, options);
  RETURN_IF_ERROR(witness->start(std::move(on_started)));
  return std::unique_ptr<Witness>(std::move(witness));
}

}  // namespace walwitness
