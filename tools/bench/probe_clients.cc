#include "tools/bench/probe_clients.h"

#include "base/codec.h"
#include "tools/bench/probe_server.h"

namespace walwitness::bench {
namespace {

constexpr uint64_t kMaxUnacknowledgedBytes = 32 * kMiB;

std::unique_ptr<Connection> connect_to_probe(EventLoop& loop, const std::string& address,
                                             ProbeGreeting greeting,
                                             std::function<void(Bytes)> on_data) {
  std::unique_ptr<Connection> connection = loop.get_plain_network().connect(address);
  // A lost connection shows as failed commits or missing bytes.
  connection->set_handlers({.on_data = std::move(on_data), .on_closed = [](const Error&) {}});
  connection->send_copy(view_as_bytes(greeting));
  return connection;
}

}  // namespace

ProbePrimary::ProbePrimary(EventLoop& loop, const std::string& address, ProbeLog& log,
                           Duration send_interval)
    : loop_(loop),
      log_(log),
      send_interval_(send_interval),
      payloads_(*log.payloads, log.load.seed),
      connection_(
          connect_to_probe(loop, address, {log.stream_index, false},
                           [this](const Bytes& data) { receive_acknowledgements(data.view()); })),
      send_timer_(loop.create_timer([this] { send_log(); })) {}

void ProbePrimary::start_load(StreamMeter& meter) {
  meter_ = &meter;
  generator_.emplace(loop_, log_.load, meter, [this](TimePoint time) { return try_append(time); });
}

bool ProbePrimary::try_append(TimePoint scheduled_time) {
  if (appended_bytes_ - committed_bytes_ > kMaxUnacknowledgedBytes) return false;
  pending_.push_back({scheduled_time, payloads_.take_payload().size()});
  appended_bytes_ += pending_.back().byte_count;
  if (send_timer_->is_started()) return true;
  const Duration delay = next_send_time_ - loop_.get_time();
  if (committed_bytes_ < sent_bytes_ && delay > Duration{}) {
    send_timer_->start(delay);
  } else {
    send_log();
  }
  return true;
}

void ProbePrimary::send_log() {
  const TimePoint now = loop_.get_time();
  next_send_time_ = now + send_interval_;
  while (sent_bytes_ < appended_bytes_) {
    Bytes range = log_.payloads->get_bytes(log_.load.seed + sent_bytes_)
                      .slice(0, appended_bytes_ - sent_bytes_);
    sent_bytes_ += range.size();
    connection_->send(std::move(range));
  }
  log_.send_times.record_send(meter_->get_schedule(), sent_bytes_, now);
}

void ProbePrimary::receive_acknowledgements(std::string_view data) {
  input_ += data;
  const size_t complete_size = input_.size() - input_.size() % sizeof(uint64_t);
  if (complete_size == 0) return;
  const auto durable_bytes = load_unaligned<uint64_t>(&input_[complete_size - sizeof(uint64_t)]);
  input_.erase(0, complete_size);
  const TimePoint now = loop_.get_time();
  while (!pending_.empty() && committed_bytes_ + pending_.front().byte_count <= durable_bytes) {
    committed_bytes_ += pending_.front().byte_count;
    meter_->record_commit(pending_.front().scheduled_time, now, pending_.front().byte_count);
    generator_->release_slot(now);
    pending_.pop_front();
  }
  log_.committed_bytes.store(committed_bytes_, std::memory_order_relaxed);
  generator_->send_due();
}

void ProbePrimary::finish() {
  send_timer_->cancel();
  connection_.reset();
  for (const PendingCommit& commit : pending_) meter_->record_failure(commit.scheduled_time);
  generator_->finish();
}

ProbeReplica::ProbeReplica(EventLoop& loop, const std::string& address, const ProbeLog& log)
    : loop_(loop),
      log_(log),
      connection_(connect_to_probe(loop, address, {log.stream_index, true},
                                   [this](const Bytes& data) { receive_log(data.view()); })) {}

void ProbeReplica::receive_log(std::string_view data) {
  while (!data.empty()) {
    const std::string_view expected =
        log_.payloads->get_view(log_.load.seed + received_bytes_).substr(0, data.size());
    has_wrong_bytes_ |= !data.starts_with(expected);
    received_bytes_ += expected.size();
    data.remove_prefix(expected.size());
  }
  log_.send_times.record_lags(received_bytes_, loop_.get_time(), next_sample_index_, lags_ns_);
}

}  // namespace walwitness::bench
