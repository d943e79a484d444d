#include "client/record_verifier.h"

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
/// A rollback lasts until an operator acts, and every restarted node retries until then.
constexpr Duration kMaxRetryDelay = std::chrono::seconds(10);

}  // namespace

RecordVerifier::RecordVerifier(EventLoop& loop, Registry& registry, std::string node_name,
                               const std::string& stream, RecordHandler on_record)
    : loop_(loop),
      registry_(registry),
      node_name_(std::move(node_name)),
      key_(kStreamKeyPrefix + stream),
      on_record_(std::move(on_record)),
      retry_delay_(kMinRetryDelay, kMaxRetryDelay),
      read_timer_(loop.create_timer([this] { start_read(); })) {}

void RecordVerifier::request_record() {
  // A recovery rewrites the record shortly before it ends.
  retry_delay_.reset();
  is_read_requested_ = true;
  if (!is_reading_) read_timer_->start({});
}

void RecordVerifier::start_read() {
  is_reading_ = true;
  is_read_requested_ = false;
  registry_.read_guarded(key_,
                         lifetime_.guard(std::bind_front(&RecordVerifier::handle_entries, this)));
}

void RecordVerifier::handle_entries(const Result<std::vector<RegistryEntry>>& entries) {
  is_reading_ = false;
  if (!entries) return schedule_retry(entries.error());
  if (is_read_requested_) read_timer_->start({});
  if (std::exchange(logged_error_code_, std::nullopt)) {
    log_info("node {}: key {} has passed the rollback check", node_name_, key_);
  }
  if (entries->empty()) return;
  // The node's watch reports a malformed record.
  const Result<StreamRecord> record = decode_record<StreamRecord>(entries->front().value);
  // The copy keeps the handler alive if it destroys this verifier.
  if (record && !record->is_deleted) RecordHandler{on_record_}(*record);
}

void RecordVerifier::schedule_retry(const Error& error) {
  if (std::exchange(logged_error_code_, error.code) != error.code) {
    log_error("node {} serves no reads as a replica until key {} passes the rollback check: {}",
              node_name_, key_, error);
  }
  const Duration delay = retry_delay_.record_failure();
  read_timer_->start(delay / 2 + Duration(loop_.generate_random() % (delay.count() / 2)));
}

}  // namespace walwitness
