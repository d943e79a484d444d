#include "tools/bench/final_state.h"

#include <algorithm>

#include "base/check.h"
#include "tools/bench/kv_connection.h"

namespace walwitness::bench {
namespace {

using checker::Command;
using checker::FinalState;
using checker::Value;

constexpr Duration kRequestTimeout = std::chrono::seconds(10);
/// Keeps a reply of the largest values within walkv's limit.
constexpr size_t kValuesPerCommand = 4;
constexpr size_t kCountersPerCommand = 1024;
constexpr size_t kPipelinedCommandCount = 16;

class BlockingConnection {
 public:
  BlockingConnection(EventLoop& loop, const Endpoint& endpoint)
      : name_(endpoint.name), connection_(std::array{&loop}, 1, [&](EventLoop&, size_t) {
          return std::make_unique<KvConnection>(loop, endpoint.address);
        }) {}

  std::future<Result<KvReply>> send(std::vector<Command> commands) const {
    auto promise = std::make_shared<std::promise<Result<KvReply>>>();
    connection_.post(0, [promise, commands = std::move(commands)](KvConnection& connection) {
      if (!connection.is_open()) {
        return promise->set_value(make_error(ErrorCode::kUnavailable, "the connection is closed"));
      }
      connection.send(commands, [promise](Result<KvReply> reply) { promise->set_value(reply); });
    });
    return promise->get_future();
  }

  static Result<KvReply> wait_for_reply(std::future<Result<KvReply>> reply) {
    if (reply.wait_for(kRequestTimeout) == std::future_status::ready) return reply.get();
    return make_error(ErrorCode::kTimeout, "no reply");
  }

  /// Turns an error reply into an error, and names the node.
  Result<KvReply> require_success(Result<KvReply> reply) const {
    if (reply && !reply->is_error) return reply;
    return make_error(ErrorCode::kUnavailable, "{}: {}", name_,
                      reply ? *reply->text : reply.error().message);
  }

  Result<KvReply> call(Command command) const {
    return require_success(wait_for_reply(send({std::move(command)})));
  }

  /// Runs the command `name` on all `keys`, in parts, and passes each returned value to `on_value`.
  Status call_for_keys(const std::string& name, std::span<const std::string> keys, size_t part_size,
                       const std::function<void(const Value&)>& on_value) const {
    std::deque<std::future<Result<KvReply>>> replies;
    while (!keys.empty() || !replies.empty()) {
      while (!keys.empty() && replies.size() < kPipelinedCommandCount) {
        const size_t key_count = std::min(part_size, keys.size());
        Command command = {name};
        command.insert(command.end(), keys.begin(), keys.begin() + key_count);
        keys = keys.subspan(key_count);
        replies.push_back(send({std::move(command)}));
      }
      ASSIGN_OR_RETURN(const KvReply reply, require_success(wait_for_reply(std::move(replies[0]))));
      replies.pop_front();
      std::ranges::for_each(reply.elements, on_value);
    }
    return {};
  }

 private:
  std::string name_;
  LoopObjects<KvConnection> connection_;
};

/// The keys that a stream's writes can have touched.
struct KeyList {
  template <typename Writes>
  KeyList(const checker::KeySpace& key_space, const Writes& writes)
      : sequence_key(key_space.get_sequence_key()), last_key(key_space.get_last_key()) {
    std::vector<bool> is_written;
    for (const checker::WriteOperation& write : writes) {
      is_written.resize(std::max<size_t>(is_written.size(), write.key_index + 1));
      if (is_written[write.key_index]) continue;
      is_written[write.key_index] = true;
      key_indexes.push_back(write.key_index);
      data_keys.push_back(key_space.get_data_key(write.key_index));
    }
    while (word_keys.size() <= writes.size() / checker::kWritesPerWord) {
      word_keys.push_back(key_space.get_word_key(word_keys.size()));
    }
  }

  std::string sequence_key;
  std::string last_key;
  std::vector<std::string> word_keys;
  std::vector<std::string> data_keys;
  std::vector<uint32_t> key_indexes;
};

Result<uint64_t> read_counter(const BlockingConnection& connection, const std::string& key) {
  ASSIGN_OR_RETURN(const KvReply reply, connection.call({"GET", key}));
  return checker::parse_counter(reply.text);
}

/// The image is consistent, because every write would have changed the sequence.
Result<FinalState> read_state(const BlockingConnection& connection, const KeyList& keys,
                              uint64_t node_index) {
  FinalState state{.node_index = node_index};
  ASSIGN_OR_RETURN(state.sequence, read_counter(connection, keys.sequence_key));
  ASSIGN_OR_RETURN(state.last_write_id, read_counter(connection, keys.last_key));
  RETURN_IF_ERROR(connection.call_for_keys(
      "MGET", keys.word_keys, kCountersPerCommand,
      [&](const Value& value) { state.applied_words.push_back(checker::parse_counter(value)); }));
  RETURN_IF_ERROR(
      connection.call_for_keys("MGET", keys.data_keys, kValuesPerCommand, [&](const Value& value) {
        const uint32_t key_index = keys.key_indexes[state.keys.size() % keys.key_indexes.size()];
        state.keys.push_back({key_index, checker::parse_data_value(value)});
      }));
  ASSIGN_OR_RETURN(const uint64_t sequence, read_counter(connection, keys.sequence_key));
  if (sequence == state.sequence) return state;
  return make_error(ErrorCode::kConflict, "a write was applied while the state was read");
}

Status commit_barrier(const BlockingConnection& primary, uint16_t node_index,
                      HistoryRecorder& recorder) {
  const checker::WriteId id = recorder.record_write(get_time(), 0, node_index);
  const Result<KvReply> reply = BlockingConnection::wait_for_reply(
      primary.send(recorder.get_key_space().build_write(id, 0, "")));
  recorder.record_write_reply(id, get_time(), reply);
  RETURN_IF_ERROR(primary.require_success(reply));
  return {};
}

Status wait_for_sequence(const BlockingConnection& replica, const KeyList& keys,
                         const std::string& name, uint64_t expected_sequence) {
  Result<uint64_t> sequence = 0;
  RETURN_IF_ERROR(poll_until(get_time() + kRequestTimeout, [&] {
    sequence = read_counter(replica, keys.sequence_key);
    return !sequence || *sequence >= expected_sequence;
  }));
  RETURN_IF_ERROR(sequence);
  if (*sequence == expected_sequence) return {};
  return make_error(ErrorCode::kUnavailable, "{} has sequence={}, but the primary has {}", name,
                    *sequence, expected_sequence);
}

}  // namespace

Status StreamInspector::check_serving() const {
  const StreamView view = topology.get_view(stream);
  if (view.is_reconfiguring) {
    return make_error(ErrorCode::kUnavailable, "a reconfiguration of {} is pending", stream);
  }
  const BlockingConnection primary(loop, view.primary);
  ASSIGN_OR_RETURN(const KvReply information, primary.call({"INFO", "replication"}));
  if (information.text.value_or("").find("role:primary") == std::string::npos) {
    return make_error(ErrorCode::kNotPrimary, "{} is not serving as the primary",
                      view.primary.name);
  }
  RETURN_IF_ERROR(primary.call({"DBSIZE"}));
  for (const Endpoint& replica : view.replicas) {
    RETURN_IF_ERROR(BlockingConnection(loop, replica).call({"DBSIZE"}));
  }
  return {};
}

Status StreamInspector::read_final_states(HistoryRecorder& recorder, Duration timeout,
                                          std::vector<FinalState>& states) const {
  return wait_until(timeout, [&]() -> Status {
    const StreamView view = topology.get_view(stream);
    const BlockingConnection primary(loop, view.primary);
    const uint16_t primary_index = recorder.get_node_index(view.primary.name);
    // An earlier image does not cover the write that follows.
    states.clear();
    RETURN_IF_ERROR(commit_barrier(primary, primary_index, recorder));
    const KeyList keys(recorder.get_key_space(), recorder.get_writes());
    ASSIGN_OR_RETURN(FinalState state, read_state(primary, keys, primary_index));
    states.push_back(state);
    for (const Endpoint& endpoint : view.replicas) {
      const BlockingConnection replica(loop, endpoint);
      RETURN_IF_ERROR(replica.call({"READONLY"}));
      RETURN_IF_ERROR(wait_for_sequence(replica, keys, endpoint.name, states.front().sequence));
      ASSIGN_OR_RETURN(state, read_state(replica, keys, recorder.get_node_index(endpoint.name)));
      if (state.sequence != states.front().sequence) {
        return make_error(ErrorCode::kConflict, "{} applied a later write", endpoint.name);
      }
      states.push_back(state);
    }
    return {};
  });
}

Status StreamInspector::delete_keys(const checker::KeySpace& key_space,
                                    const checker::StreamHistory& history) const {
  const KeyList keys(key_space, history.writes);
  const BlockingConnection primary(loop, topology.get_view(stream).primary);
  for (const std::vector<std::string>* list : {&keys.data_keys, &keys.word_keys}) {
    RETURN_IF_ERROR(primary.call_for_keys("DEL", *list, kCountersPerCommand, [](const Value&) {}));
  }
  RETURN_IF_ERROR(primary.call({"DEL", keys.sequence_key, keys.last_key}));
  return {};
}

}  // namespace walwitness::bench
