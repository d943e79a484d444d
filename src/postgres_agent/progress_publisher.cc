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
  return client_.edit_node_record(node_, [&](NodeRecord& record) {
    return std::exchange(record.agent_progress, text.substr(0, kMaxProgressBytes)) != text;
  });
}

}  // namespace walwitness::postgres
