#include "client/registry_verifier.h"

#include "base/logging.h"
#include "registry/mark_poll.h"

namespace walwitness {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);

}  // namespace

RegistryVerifier::RegistryVerifier(EventLoop& loop, Registry& registry, std::string node_name,
                                   const std::string& stream, RecordHandler on_record)
    : loop_(loop),
      registry_(registry),
      node_name_(std::move(node_name)),
      key_(kStreamKeyPrefix + stream),
      on_record_(std::move(on_record)),
      retry_delay_(kMinRetryDelay, kMaxRetryDelay),
      read_timer_(loop.create_timer([this] { start_read(); })) {}

void RegistryVerifier::request_record() {
  retry_delay_.reset();
  is_read_requested_ = true;
  // The new record can name another log host than the one that has not answered.
  if (std::exchange(client_, nullptr)) is_reading_ = false;
  if (!is_reading_) read_timer_->start({});
}

void RegistryVerifier::start_read() {
  is_reading_ = true;
  is_read_requested_ = false;
  registry_.read(key_, Registry::Match::kKey,
                 lifetime_.guard(std::bind_front(&RegistryVerifier::handle_entries, this)));
}

void RegistryVerifier::handle_entries(const Result<std::vector<RegistryEntry>>& entries) {
  is_reading_ = false;
  if (!entries) return schedule_retry(entries.error());
  if (is_read_requested_) return read_timer_->start({});
  if (entries->empty()) return;
  // The node's watch reports a malformed record, and the activation of a new one.
  const Result<StreamRecord> record = decode_record<StreamRecord>(entries->front().value);
  if (!record || record->is_deleted || record->active.term == Term{}) return;
  // If the pending term is active in a history that the registry has lost, its log host knows.
  const VerifyRecord request{make_stream_mark(*record),
                             record->pending ? record->pending->witness : ""};
  is_reading_ = true;
  client_ = std::make_unique<RpcClient>(loop_, record->active.witness.address);
  client_->call(request, 2 * MarkPoll::kRequestTimeout,
                [this, record = *record](const Result<EmptyResponse>& response) {
                  is_reading_ = false;
                  client_.reset();
                  response ? accept_record(record) : schedule_retry(response.error());
                });
}

void RegistryVerifier::accept_record(const StreamRecord& record) {
  if (std::exchange(logged_error_code_, std::nullopt)) {
    log_info("node {}: key {} has passed the rollback check", node_name_, key_);
  }
  // The copy keeps the handler alive if it destroys this verifier.
  RecordHandler{on_record_}(record);
}

void RegistryVerifier::schedule_retry(const Error& error) {
  if (std::exchange(logged_error_code_, error.code) != error.code) {
    log_warning("node {} serves no reads as a replica until key {} passes the rollback check: {}",
                node_name_, key_, error);
  }
  const Duration delay = retry_delay_.record_failure();
  read_timer_->start(delay / 2 + Duration(loop_.generate_random() % (delay.count() / 2)));
}

}  // namespace walwitness
