#include "postgres_agent/progress_publisher.h"

#include "base/check.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kWriteInterval = std::chrono::seconds(1);
/// Stays below kMaxNodeRecordBytes even if JSON escapes every byte.
constexpr size_t kMaxProgressBytes = 500;

}  // namespace

void ProgressPublisher::publish_progress(const std::string& text) {
  if (published_text_ == text || client_.get_loop().get_time() < next_write_time_) return;
  published_text_.reset();
  if (write_progress(text)) published_text_ = text;
  next_write_time_ = client_.get_loop().get_time() + kWriteInterval;
}

Status ProgressPublisher::write_progress(const std::string& text) {
  ASSIGN_OR_RETURN(const auto entries, client_.read_registry(key_, Registry::Match::kKey));
  if (entries.empty()) return make_error(ErrorCode::kNotFound, "the node is not registered");
  ASSIGN_OR_RETURN(NodeRecord record, decode_record<NodeRecord>(entries.front().value));
  if (std::exchange(record.agent_progress, text.substr(0, kMaxProgressBytes)) == text) return {};
  return client_.write_registry({key_, encode_record(record), entries.front().revision});
}

}  // namespace walwitness::postgres
