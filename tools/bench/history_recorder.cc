#include "tools/bench/history_recorder.h"

#include <algorithm>
#include <utility>

namespace walwitness::bench {
namespace {

bool is_refusal(const KvReply& reply) {
  return reply.is_error && (reply.text->starts_with("READONLY") ||
                            reply.text->starts_with("LOADING") || reply.is_overloaded());
}

}  // namespace

HistoryRecorder::HistoryRecorder(std::string stream, std::string key_prefix)
    : key_space_(std::move(key_prefix)),
      history_{.stream = std::move(stream),
               .unix_epoch = get_time() - std::chrono::system_clock::now().time_since_epoch()} {}

uint16_t HistoryRecorder::get_node_index(const std::string& node_name) {
  std::vector<std::string>& names = history_.node_names;
  const size_t index = std::ranges::find(names, node_name) - names.begin();
  if (index == names.size()) names.push_back(node_name);
  return index;
}

checker::WriteId HistoryRecorder::record_write(TimePoint send_time, uint32_t key_index,
                                               uint16_t node_index) {
  writes_.push_back({.send_time = send_time, .key_index = key_index, .node_index = node_index});
  return writes_.size();
}

bool HistoryRecorder::check_reply(const Result<KvReply>& reply) {
  if (!reply) {
    if (reply.error().code == ErrorCode::kProtocolError && !unexpected_reply_) {
      unexpected_reply_ = reply.error().message;
    }
    return false;
  }
  const bool is_expected = reply->is_error
                               ? is_refusal(*reply) || reply->text->starts_with("TIMEOUT")
                               : reply->elements.size() == 3;
  if (!is_expected && !unexpected_reply_) {
    unexpected_reply_ = reply->text.value_or(fmt::format("{} elements", reply->elements.size()));
  }
  return is_expected && !reply->is_error;
}

checker::WriteOutcome HistoryRecorder::record_write_reply(checker::WriteId write_id, TimePoint time,
                                                          const Result<KvReply>& reply) {
  checker::WriteOperation& write = writes_[write_id - 1];
  write.reply_time = time;
  if (check_reply(reply)) {
    write.outcome = checker::WriteOutcome::kAcknowledged;
    write.sequence = checker::parse_counter(reply->elements.front());
  } else if (reply && is_refusal(*reply)) {
    write.outcome = checker::WriteOutcome::kRefused;
  }
  return write.outcome;
}

void HistoryRecorder::record_read_reply(checker::ReadOperation read, TimePoint time,
                                        const Result<KvReply>& reply) {
  if (!check_reply(reply)) return;
  read.reply_time = time;
  checker::parse_read_reply(reply->elements, read);
  reads_.push_back(read);
}

void HistoryRecorder::record_term(const StreamView& view, TimePoint time) {
  if (!history_.promotions.empty() && history_.promotions.back().term >= view.term) return;
  history_.promotions.push_back({.term = view.term,
                                 .node_index = get_node_index(view.primary.name),
                                 .completion_time = time,
                                 .witness_index = get_node_index(view.witnesses.front()),
                                 .claim_time = view.claim_time});
}

checker::StreamHistory HistoryRecorder::take_history() {
  checker::StreamHistory history = history_;
  history.writes.assign(writes_.begin(), writes_.end());
  history.reads.assign(reads_.begin(), reads_.end());
  writes_.clear();
  reads_.clear();
  return history;
}

}  // namespace walwitness::bench
