#include "tests/simulation/workload.h"

#include <algorithm>

#include "tools/checker/checker.h"

namespace walwitness::simulation {
namespace {

/// A client sends nothing more on a connection with this many unanswered requests.
constexpr size_t kMaxPendingRequestCount = 50;
/// Probability that it closes such a connection instead. A peer without power never closes it.
constexpr double kClientTimeoutProbability = 0.01;
constexpr size_t kLargeValueBytes = 80 * kKiB;

}  // namespace

Workload::Workload(Cluster& cluster, Stream& stream, EventLoop& loop)
    : cluster_(cluster),
      stream_(stream),
      loop_(loop),
      random_(cluster.get_world().get_random()),
      timer_(loop.create_timer([this] { is_probing_ ? send_probe() : send_burst(); })) {
  timer_->start({});
}

void Workload::start_probing() {
  is_probing_ = true;
  timer_->start({});
}

void Workload::send_probe() {
  timer_->start(cluster_.get_scenario().database.commit_timeout);
  connections_.clear();
  send_write(draw_primary_index());
}

void Workload::send_burst() {
  const Scenario& scenario = cluster_.get_scenario();
  const int idle_factor = random_.draw_bool(0.005) ? 30 : 1;
  timer_->start(random_.draw_duration({{}, 2 * scenario.request_interval}) *
                (stream_.record.is_deleted ? 5 : idle_factor));
  if (random_.draw_bool(0.8)) {
    const size_t node_index = draw_primary_index();
    for (size_t count = random_.draw_between(1, scenario.max_burst_size); count > 0; --count) {
      send_write(node_index);
    }
  }
  if (random_.draw_bool(0.5)) send_read(draw_primary_index(), Purpose::kPrimaryRead);
  send_read(random_.draw_below(stream_.nodes.size()), Purpose::kReplicaRead);
}

/// Returns the term of which the registry names the node as the primary, if it does.
std::optional<Term> Workload::find_primary_term(size_t node_index) const {
  const Configuration& active = stream_.record.active;
  if (stream_.is_rolled_back || active.primary.name != stream_.nodes[node_index]->get_name())
    return std::nullopt;
  return active.term;
}

/// Prefers the registry's primary, and the nodes that believe that they are the primary.
size_t Workload::draw_primary_index() {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < stream_.nodes.size(); ++index) {
    const kv::Server* server = stream_.nodes[index]->get_database();
    const NodeRole role = server != nullptr ? server->get_status().role : NodeRole::kLoading;
    if (kv::is_primary(role) || find_primary_term(index)) indexes.push_back(index);
  }
  if (indexes.empty() || random_.draw_bool(0.03)) return random_.draw_below(stream_.nodes.size());
  return random_.draw_element(indexes);
}

bench::KvConnection& Workload::get_connection(size_t node_index, Purpose purpose) {
  std::unique_ptr<bench::KvConnection>& connection = connections_[{node_index, purpose}];
  if (connection && connection->get_pending_count() > kMaxPendingRequestCount &&
      random_.draw_bool(kClientTimeoutProbability)) {
    connection.reset();
  }
  if (!connection || !connection->is_open()) {
    connection = std::make_unique<bench::KvConnection>(
        loop_, stream_.nodes[node_index]->get_name() + std::string(kClientPort));
    if (purpose == Purpose::kReplicaRead) {
      connection->send(std::array{checker::Command{"READONLY"}}, [](const auto&) {});
    }
  }
  return *connection;
}

void Workload::send_write(size_t node_index) {
  bench::KvConnection& connection = get_connection(node_index, Purpose::kWrite);
  if (connection.get_pending_count() > kMaxPendingRequestCount) return;
  const Scenario& scenario = cluster_.get_scenario();
  const auto key_index = static_cast<uint32_t>(random_.draw_below(scenario.key_count));
  stream_.history.writes.push_back({.send_time = loop_.get_time(),
                                    .key_index = key_index,
                                    .node_index = static_cast<uint16_t>(node_index)});
  const checker::WriteId write_id = stream_.history.writes.size();
  const size_t size =
      random_.draw_below(random_.draw_bool(0.002) ? kLargeValueBytes : scenario.max_value_bytes);
  const std::string filler = random_.draw_bool() ? random_.draw_bytes(size) : std::string(size, 0);
  connection.send(key_space_.build_write(write_id, key_index, filler),
                  std::bind_front(&Workload::handle_write_reply, this, write_id));
}

void Workload::handle_write_reply(checker::WriteId write_id, const Result<bench::KvReply>& reply) {
  if (!reply) return;
  checker::WriteOperation& write = stream_.history.writes[write_id - 1];
  write.reply_time = loop_.get_time();
  if (reply->is_error) {
    report_error(write.node_index, *reply->text);
    if (!reply->text->starts_with("TIMEOUT")) write.outcome = checker::WriteOutcome::kRefused;
    return;
  }
  write.outcome = checker::WriteOutcome::kAcknowledged;
  write.sequence = checker::parse_counter(reply->elements.at(0));
  stream_.last_commit_time =
      std::max(stream_.last_commit_time.value_or(TimePoint{}), write.send_time);
  cluster_.get_report().add_count("total: acknowledged writes");
}

void Workload::send_read(size_t node_index, Purpose purpose) {
  bench::KvConnection& connection = get_connection(node_index, purpose);
  if (connection.get_pending_count() > kMaxPendingRequestCount) return;
  const auto read = std::make_shared<checker::ReadOperation>(checker::ReadOperation{
      .send_time = loop_.get_time(),
      .key_index = static_cast<uint32_t>(random_.draw_below(cluster_.get_scenario().key_count)),
      .node_index = static_cast<uint16_t>(node_index)});
  std::optional<Term> primary_term;
  if (purpose == Purpose::kPrimaryRead) {
    primary_term = find_primary_term(node_index);
    connection.send(std::array{checker::Command{"INFO", "replication"}},
                    [read](const Result<bench::KvReply>& reply) {
                      if (!reply || reply->text->find("role:primary") == std::string::npos) return;
                      read->mode = checker::ReadMode::kPrimary;
                    });
  }
  connection.send(std::array{key_space_.build_read(read->key_index)},
                  [this, read, primary_term](const Result<bench::KvReply>& reply) {
                    if (!reply) return;
                    if (reply->is_error) return report_error(read->node_index, *reply->text);
                    if (primary_term && primary_term == find_primary_term(read->node_index))
                      read->mode = checker::ReadMode::kPrimary;
                    read->reply_time = loop_.get_time();
                    checker::parse_read_reply(reply->elements, *read);
                    stream_.history.reads.push_back(*read);
                  });
}

void Workload::report_error(size_t node_index, const std::string& error) {
  cluster_.get_report().add_count("reply: " + get_message_template(error));
  const auto is_prefix = [&](const char* prefix) { return error.starts_with(prefix); };
  if (std::ranges::any_of(std::array{"READONLY", "LOADING", "OVERLOADED", "TIMEOUT"}, is_prefix))
    return;
  cluster_.get_report().add_violation("undocumented_error", "{} replied with {}",
                                      stream_.nodes[node_index]->get_name(), error);
}

checker::FinalState Workload::read_final_state(const Node& node) const {
  const auto read_value = [&](const std::string& key) {
    return checker::Value(node.get_database()->get_store().find_value(key));
  };
  checker::FinalState state{
      .node_index =
          static_cast<uint64_t>(std::ranges::find(stream_.nodes, &node) - stream_.nodes.begin()),
      .sequence = checker::parse_counter(read_value(key_space_.get_sequence_key())),
      .last_write_id = checker::parse_counter(read_value(key_space_.get_last_key()))};
  for (size_t index = 0; index <= stream_.history.writes.size() / checker::kWritesPerWord;
       ++index) {
    state.applied_words.push_back(
        checker::parse_counter(read_value(key_space_.get_word_key(index))));
  }
  for (uint32_t index = 0; index < cluster_.get_scenario().key_count; ++index) {
    state.keys.push_back(
        {index, checker::parse_data_value(read_value(key_space_.get_data_key(index)))});
  }
  return state;
}

void Workload::check_history() {
  if (!stream_.is_retired) {
    for (const Node* node : cluster_.list_members(stream_)) {
      stream_.history.final_states.push_back(read_final_state(*node));
    }
  }
  for (const checker::Violation& violation : checker::check_history(stream_.history).examples) {
    // A deleted stream has no final state.
    if (stream_.is_retired && violation.kind == checker::ViolationKind::kIncompleteHistory)
      continue;
    cluster_.get_report().add_violation(checker::get_violation_name(violation.kind), "{}",
                                        violation.message);
  }
}

}  // namespace walwitness::simulation
