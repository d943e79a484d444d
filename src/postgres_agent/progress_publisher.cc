#include "postgres_agent/progress_publisher.h"

#include "base/check.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kWriteInterval = std::chrono::seconds(1);
/// A restore of etcd brings back an older text.
constexpr Duration kCheckInterval = std::chrono::seconds(10);
/// Stays below kMaxNodeRecordBytes even if JSON escapes every byte.
constexpr size_t kMaxProgressBytes = 500;

}  // namespace

void ProgressPublisher::publish_progress(const std::string& text) {
  const bool is_published = published_text_ == text;
  const Duration interval = is_published ? kCheckInterval : kWriteInterval;
  if (write_time_ && client_.get_loop().get_time() < *write_time_ + interval) return;
  if (write_progress(text.substr(0, kMaxProgressBytes))) {
    published_text_ = text;
  } else if (!is_published) {
    published_text_.reset();
  }
  write_time_ = client_.get_loop().get_time();
}

Status ProgressPublisher::write_progress(const std::string& text) {
  return client_.edit_node_record(node_, [&](NodeRecord& record) {
    return std::exchange(record.agent_progress, text) != text;
  });
}

}  // namespace walwitness::postgres
