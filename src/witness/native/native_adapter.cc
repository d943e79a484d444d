#include "witness/native/native_adapter.h"

#include <list>
#include <variant>

#include "base/check.h"
#include "replication/record_format.h"
#include "witness/native/native_sessions.h"
#include "witness/native/replica_verifier.h"

namespace walwitness {
namespace {

/// A peer often learns of a term just before its witness. Its request waits instead of failing.
constexpr Duration kMaxTermWait = std::chrono::milliseconds(200);
constexpr size_t kMaxWaitingRequestCount = 2 * kMaxReplicaCount;

struct SessionRequest final : IncomingSession {
  void move_to(EventLoop& target, Task on_moved) override {
    channel->move_to(target, std::move(on_moved));
  }
  void send_refusal(const Error& error) override { channel->send_error(error, request_id); }

  std::variant<OpenWriter, OpenReader> message;
  uint32_t request_id = 0;
  std::unique_ptr<Channel> channel;
  TimePoint deadline;
};

Status check_request(const AdapterStream& stream, const OpenWriter& request) {
  const Configuration& configuration = stream.get_configuration();
  const Status session =
      stream.check_session(SessionKind::kWriter, request.system_id, request.term);
  const Member* member = find_witness(configuration, stream.get_host_name());
  // The state of another membership says nothing about the requested one.
  if (request.term == configuration.term &&
      (member ? member->added_revision != request.added_revision : request.added_revision > 0) &&
      (session || session.error().code != ErrorCode::kStaleTerm)) {
    return make_error(ErrorCode::kUnavailable,
                      "stream {}: revision={} does not list witness {} with added_revision={}",
                      request.stream, configuration.revision, stream.get_host_name(),
                      request.added_revision);
  }
  RETURN_IF_ERROR(session);
  const Member& primary = configuration.primary;
  if (request.primary != primary.name) {
    return make_error(ErrorCode::kNotPrimary, "stream {}: the primary of term={} is {}, not {}",
                      request.stream, request.term, primary.name, request.primary);
  }
  if (request.incarnation != primary.incarnation) {
    return make_error(ErrorCode::kWrongIncarnation,
                      "stream {}: primary {} has incarnation={}, but term={} belongs to {}",
                      request.stream, primary.name, request.incarnation, request.term,
                      primary.incarnation);
  }
  return {};
}

Status check_request(const AdapterStream& stream, const OpenReader& request) {
  RETURN_IF_ERROR(stream.check_session(SessionKind::kReader, request.system_id, request.term));
  if (contains_position(stream.get_configuration().history, request.position)) return {};
  return make_error(
      ErrorCode::kHistoryDiverged,
      "stream {}: the log of replica {} ends at lsn={} in term={}, which is not in the "
      "history of term={}",
      request.stream, request.replica, request.position.lsn, request.position.term, request.term);
}

class NativeStreamAdapter final : public StreamAdapter {
 public:
  explicit NativeStreamAdapter(AdapterStream& stream) : stream_(stream) {}

  std::unique_ptr<RecordScanner> create_scanner(Lsn begin_lsn) override {
    return create_native_scanner(begin_lsn);
  }
  std::unique_ptr<LogSource> create_source(const Member& node, const std::string&) override {
    return create_native_source(stream_.get_loop(), node);
  }

  void accept_session(std::unique_ptr<IncomingSession> session) override {
    std::unique_ptr<SessionRequest> request(static_cast<SessionRequest*>(session.release()));
    request->deadline = stream_.get_loop().get_time() + kMaxTermWait;
    try_request(std::move(request));
  }

  void handle_state_change() override {
    for (auto session = sessions_.begin(); session != sessions_.end();)
      (*session++)->handle_state_change();
    retry_requests();
  }

  void handle_slots_change() override {
    for (const auto& session : sessions_) session->handle_slots_change();
  }

  void handle_tick(TimePoint now) override {
    retry_requests();
    for (auto session = sessions_.begin(); session != sessions_.end();)
      (*session++)->handle_tick(now);
  }

 private:
  void retry_requests() {
    for (auto& request : std::exchange(waiting_requests_, {})) try_request(std::move(request));
  }

  void try_request(std::unique_ptr<SessionRequest> request) {
    const Status status = std::visit(
        [&](const auto& message) { return check_request(stream_, message); }, request->message);
    if (status) return verify_request(std::move(request));
    if (status.error().code != ErrorCode::kUnavailable ||
        stream_.get_loop().get_time() >= request->deadline ||
        waiting_requests_.size() >= kMaxWaitingRequestCount) {
      return request->send_refusal(status.error());
    }
    waiting_requests_.push_back(std::move(request));
  }

  void verify_request(std::shared_ptr<SessionRequest> request) {
    const auto* message = std::get_if<OpenReader>(&request->message);
    if (!message) return start_session(*request);
    // A refusal for the term or the history tells the replica what to do, so it takes precedence.
    verifier_.verify_replica(
        message->replica, message->incarnation, [this, request, message](const Status& verified) {
          Status status = check_request(stream_, *message);
          if (status) status = verified;
          status ? start_session(*request) : request->send_refusal(status.error());
        });
  }

  void start_session(SessionRequest& request) {
    const auto entry = sessions_.emplace(sessions_.end());
    const Task on_ended = [this, entry] { sessions_.erase(entry); };
    if (const auto* message = std::get_if<OpenReader>(&request.message)) {
      if (EventLoop* loop = stream_.find_forwarder_loop()) request.channel->offload_to(*loop);
      *entry = std::make_unique<NativeReaderSession>(
          stream_, std::move(request.channel), request.request_id, on_ended,
          ReaderRequest{message->replica, message->position.lsn});
    } else {
      *entry = std::make_unique<NativeWriterSession>(
          stream_, std::move(request.channel), request.request_id, on_ended,
          std::get<OpenWriter>(request.message).start_lsn);
    }
    (*entry)->open();
  }

  AdapterStream& stream_;
  ReplicaVerifier verifier_{stream_};
  std::vector<std::unique_ptr<SessionRequest>> waiting_requests_;
  std::list<std::unique_ptr<NativeSession>> sessions_;
};

class NativeAdapter final : public Adapter {
 public:
  explicit NativeAdapter(RpcServer& server) : server_(server) {}

  DatabaseKind get_database_kind() const override { return DatabaseKind::kNative; }

  Result<std::string> start_listening(AdapterHost& host) override {
    add_session_handler(host, &OpenWriter::primary);
    add_session_handler(host, &OpenReader::replica);
    return std::string();
  }

  /// The witness owns the server.
  void stop_listening() override {}

  std::unique_ptr<StreamAdapter> create_stream_adapter(AdapterStream& stream) const override {
    return std::make_unique<NativeStreamAdapter>(stream);
  }

 private:
  template <typename Message>
  void add_session_handler(AdapterHost& host, std::string Message::* node_field) {
    server_.add_session_handler<Message>([&host, node_field](const Identity& identity,
                                                             Message message, uint32_t request_id,
                                                             std::unique_ptr<Channel> channel) {
      const std::string& node = message.*node_field;
      Status status = validate_name("stream", message.stream);
      if (status) status = validate_name("node", node);
      if (status) status = authorize_session(identity, message.stream, node);
      if (!status) return channel->send_error(status.error(), request_id);
      auto request = std::make_unique<SessionRequest>();
      request->message = message;
      request->request_id = request_id;
      request->channel = std::move(channel);
      host.transfer_session(message.stream, DatabaseKind::kNative, std::move(request));
    });
  }

  RpcServer& server_;
};

}  // namespace

std::shared_ptr<Adapter> create_native_adapter(RpcServer& server) {
  return std::make_shared<NativeAdapter>(server);
}

}  // namespace walwitness
