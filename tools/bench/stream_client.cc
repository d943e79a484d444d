#include "tools/bench/stream_client.h"

#include <algorithm>

namespace walwitness::bench {
namespace {

using namespace std::chrono_literals;
using checker::Command;
using checker::WriteOutcome;

constexpr Duration kReconnectInterval = 5ms;
constexpr Duration kMaintenanceInterval = 100ms;
/// How long a deposed primary is tested.
constexpr Duration kDeposedTestDuration = 30s;
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
constexpr size_t kMaxPendingWriteCount = 32768;
constexpr size_t kMaxPendingReadCount = 256;

}  // namespace

StreamClient::StreamClient(EventLoop& loop, const Context& context)
    : loop_(loop),
      context_(context),
      schedule_(context.meter.get_schedule()),
      random_(~context.load.seed),
      payloads_(context.payloads, context.load.seed),
      generator_(loop, context.load, context.meter,
                 [this](TimePoint time) { return refused_commits_.empty() && try_send({time}); }),
      primary_reads_(schedule_.start_time, context.load.group->primary_read_rate,
                     random_.draw_integer()),
      replica_reads_(schedule_.start_time, context.load.group->replica_read_rate,
                     random_.draw_integer()),
      read_timer_(loop.create_timer([this] { send_due_reads(); })),
      maintenance_timer_(loop.create_timer([this] { maintain_links(); })),
      reconnect_timer_(loop.create_timer([this] {
        for (Link& link : primary_links_) request_role(link);
      })) {
  send_due_reads();
  maintenance_timer_->start(Duration(random_.draw_below(kMaintenanceInterval.count())));
}

StreamClient::Link& StreamClient::add_link(std::list<Link>& links, const Endpoint& endpoint) {
  Link& link = links.emplace_back();
  link.endpoint = endpoint;
  link.node_index = context_.recorder.get_node_index(endpoint.name);
  link.is_replica_link = &links == &replica_links_;
  open_link(link);
  return link;
}

void StreamClient::apply_view(const StreamView& view) {
  context_.recorder.record_term(view, loop_.get_time());
  if (primary_links_.empty() || primary_links_.front().endpoint != view.primary) {
    replace_primary(view.primary);
  } else {
    // The primary's machine may have restarted. Only a new segment makes it reset the connection.
    for (Link& link : primary_links_) {
      if (link.connection->get_pending_count() == 0) continue;
      link.connection->send({{Command{"PING"}}}, [](const auto&) {});
    }
  }
  std::erase_if(replica_links_, [&](const Link& link) {
    return std::ranges::count(view.replicas, link.endpoint) == 0;
  });
  for (const Endpoint& replica : view.replicas) {
    if (std::ranges::count(replica_links_, replica, &Link::endpoint) > 0) continue;
    add_link(replica_links_, replica);
  }
}

void StreamClient::replace_primary(const Endpoint& primary) {
  const TimePoint now = loop_.get_time();
  for (Link& link : primary_links_) {
    link.tests_reads = &link == &primary_links_.front();
    link.tests_writes = &link == &primary_links_.back();
    link.expiry_time = now + std::max(kDeposedTestDuration, schedule_.timing.commit_timeout);
    for (; link.slot_count > 0; --link.slot_count) generator_.release_slot(now);
  }
  deposed_links_.splice(deposed_links_.end(), primary_links_);
  request_role(add_link(primary_links_, primary));
  write_links_.resize(context_.load.group->connection_count);
  for (Link*& link : write_links_) request_role(*(link = &add_link(primary_links_, primary)));
  test_deposed_nodes();
}

void StreamClient::open_link(Link& link) {
  if (link.connection && link.connection->is_open()) return;
  link.connection.emplace(loop_, link.endpoint.address);
  link.has_seen_primary = link.is_ready = false;
  if (link.is_replica_link) link.connection->send({{Command{"READONLY"}}}, [](const auto&) {});
}

void StreamClient::close_link(Link& link) {
  link.connection->close({ErrorCode::kUnavailable, "closed by the client"});
}

void StreamClient::request_role(Link& link) {
  open_link(link);
  if (link.is_ready || std::exchange(link.is_role_requested, true)) return;
  link.connection->send({{Command{"INFO", "replication"}}}, [this, &link](Result<KvReply> reply) {
    link.is_role_requested = false;
    link.is_ready = reply && reply->text.value_or("").find("role:primary") != std::string::npos;
    link.has_seen_primary |= link.is_ready;
    link.is_ready ? resume_writes() : schedule_reconnect();
  });
}

void StreamClient::schedule_reconnect() {
  if (!reconnect_timer_->is_started()) reconnect_timer_->start(kReconnectInterval);
}

void StreamClient::maintain_links() {
  maintenance_timer_->start(kMaintenanceInterval);
  for (Link& link : primary_links_) request_role(link);
  for (Link& link : replica_links_) open_link(link);
  test_deposed_nodes();
  resume_writes();
}

void StreamClient::test_deposed_nodes() {
  const TimePoint now = loop_.get_time();
  for (auto link = deposed_links_.begin(); link != deposed_links_.end();) {
    const bool is_tested = (link->tests_writes || link->tests_reads) && now < schedule_.end_time &&
                           link->endpoint != primary_links_.front().endpoint;
    if (now > *link->expiry_time || (!is_tested && link->connection->get_pending_count() == 0)) {
      close_link(*link);
      link = deposed_links_.erase(link);
      continue;
    }
    if (is_tested) {
      open_link(*link);
      link->tests_writes ? send_write(*link, std::nullopt) : send_read(*link);
    }
    ++link;
  }
}

StreamClient::Link* StreamClient::find_writable_link() {
  for (size_t attempt = 0; attempt < write_links_.size(); ++attempt) {
    Link* link = write_links_[next_link_index_++ % write_links_.size()];
    const KvConnection& connection = *link->connection;
    if (!connection.is_open()) {
      schedule_reconnect();
    } else if (link->is_ready && connection.get_queued_bytes() < kMaxQueuedBytes &&
               connection.get_pending_count() < kMaxPendingWriteCount) {
      return link;
    }
  }
  return nullptr;
}

bool StreamClient::try_send(const Commit& commit) {
  Link* link = find_writable_link();
  if (link == nullptr) return false;
  link->slot_count += commit.holds_slot ? 1 : 0;
  send_write(*link, commit);
  return true;
}

void StreamClient::send_write(Link& link, const std::optional<Commit>& commit) {
  HistoryRecorder& recorder = context_.recorder;
  const uint32_t key_index = context_.keys.draw_index(random_);
  const checker::WriteId id = recorder.record_write(loop_.get_time(), key_index, link.node_index);
  const std::string_view value = payloads_.take_payload();
  link.connection->send(
      recorder.get_key_space().build_write(id, key_index,
                                           value.substr(checker::KeySpace::kValueHeaderBytes)),
      [this, &link, id, commit, byte_count = value.size()](const Result<KvReply>& reply) {
        const WriteOutcome outcome =
            context_.recorder.record_write_reply(id, loop_.get_time(), reply);
        // Resending it would prolong the overload.
        const bool has_failed = reply && reply->is_overloaded();
        if (!commit) return;
        complete_commit(link, *commit, has_failed ? WriteOutcome::kUnknown : outcome, byte_count);
      });
}

void StreamClient::complete_commit(Link& link, Commit commit, WriteOutcome outcome,
                                   size_t byte_count) {
  commit.holds_slot = commit.holds_slot && !link.expiry_time;
  link.slot_count -= commit.holds_slot ? 1 : 0;
  if (outcome == WriteOutcome::kAcknowledged) {
    const TimePoint now = loop_.get_time();
    context_.meter.record_commit(commit.scheduled_time, now, byte_count);
    if (commit.holds_slot) generator_.release_slot(now);
  } else if (outcome == WriteOutcome::kRefused) {
    link.is_ready = false;
    schedule_reconnect();
    refused_commits_.push_back(commit);
  } else {
    fail_commit(commit);
  }
  if (std::exchange(is_resume_scheduled_, true)) return;
  loop_.defer(lifetime_.guard([this] {
    is_resume_scheduled_ = false;
    resume_writes();
  }));
}

void StreamClient::fail_commit(const Commit& commit) {
  context_.meter.record_failure(commit.scheduled_time);
  if (commit.holds_slot) generator_.release_slot(loop_.get_time());
}

void StreamClient::resume_writes() {
  for (; !refused_commits_.empty(); refused_commits_.pop_front()) {
    const Commit& commit = refused_commits_.front();
    if (loop_.get_time() - commit.scheduled_time > schedule_.timing.commit_timeout) {
      fail_commit(commit);
    } else if (!try_send(commit)) {
      break;
    }
  }
  generator_.send_due();
}

void StreamClient::send_read(Link& link) {
  KvConnection& connection = *link.connection;
  if (!connection.is_open() || connection.get_pending_count() >= kMaxPendingReadCount) return;
  const checker::ReadOperation read{
      .send_time = loop_.get_time(),
      .key_index = static_cast<uint32_t>(context_.keys.draw_index(random_)),
      .node_index = link.node_index,
      .mode = link.has_seen_primary ? checker::ReadMode::kPrimary : checker::ReadMode::kReplica};
  connection.send({{context_.recorder.get_key_space().build_read(read.key_index)}},
                  [this, read](const Result<KvReply>& reply) {
                    context_.recorder.record_read_reply(read, loop_.get_time(), reply);
                  });
}

void StreamClient::send_due_reads() {
  const TimePoint now = loop_.get_time();
  for (; primary_reads_.get_next_time() <= now; primary_reads_.schedule_next_arrival()) {
    if (!primary_links_.empty()) send_read(primary_links_.front());
  }
  for (; replica_reads_.get_next_time() <= now; replica_reads_.schedule_next_arrival()) {
    for (Link& link : replica_links_) send_read(link);
  }
  const TimePoint next = std::min(primary_reads_.get_next_time(), replica_reads_.get_next_time());
  if (next < schedule_.end_time) read_timer_->start(next - now);
}

void StreamClient::finish() {
  for (std::list<Link>* links : {&primary_links_, &replica_links_, &deposed_links_}) {
    for (Link& link : *links) close_link(link);
  }
  for (const Commit& commit : std::exchange(refused_commits_, {})) fail_commit(commit);
  generator_.finish();
  lifetime_.reset();
  for (Timer* timer : {read_timer_.get(), maintenance_timer_.get(), reconnect_timer_.get()}) {
    timer->cancel();
  }
}

}  // namespace walwitness::bench
