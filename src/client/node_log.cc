#include "client/node_log.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/check.h"
#include "base/codec.h"
#include "journal/short_recovery.h"

namespace walwitness {
namespace {

constexpr LogId kLogId{1};
/// A node whose disk hangs stops after this long. Its keepalives would prevent a failover.
constexpr Duration kStallTimeout = std::chrono::seconds(30);
constexpr uint64_t kScrubBytesPerSecond = 256 * kKiB;
/// The cache holds this much in addition to a primary's uncommitted log.
constexpr uint64_t kCacheBytes = 32 * kMiB;

/// `encoded` is not empty.
Result<NodeMetadata> decode_metadata(std::string_view encoded, const DatabaseNodeOptions& options) {
  Result<NodeMetadata> metadata = decode_struct<NodeMetadata>(encoded);
  if (!metadata || metadata->version != NodeMetadata::kVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "data_directory={} does not have database node metadata of version={}",
                      options.data_directory, NodeMetadata::kVersion);
  }
  if (metadata->stream != options.stream) {
    return make_error(ErrorCode::kWrongSystemId,
                      "data_directory={} belongs to stream {}, not to stream {}",
                      options.data_directory, metadata->stream, options.stream);
  }
  return metadata;
}

}  // namespace

Result<std::unique_ptr<NodeLog>> NodeLog::open(EventLoop& loop, const DatabaseNodeOptions& options,
                                               LogStore::Handlers observer) {
  std::unique_ptr<NodeLog> log(new NodeLog());
  RETURN_IF_ERROR(loop.get_file_system().create_directories(options.data_directory));
  const auto check_metadata = [&options](LogId, std::string_view encoded) -> Status {
    if (!encoded.empty()) RETURN_IF_ERROR(decode_metadata(encoded, options));
    return {};
  };
  const JournalOptions journal_options{.directory = options.data_directory + "/log",
                                       .capacity_bytes = options.log_capacity_bytes,
                                       .spare_bytes = options.log_spare_bytes,
                                       .check_metadata = check_metadata,
                                       .scrub_bytes_per_second = kScrubBytesPerSecond,
                                       .stall_timeout = kStallTimeout,
                                       .fails_on_stall = true};
  ASSIGN_OR_RETURN(log->journal_, open_journal(loop, journal_options));
  log->journal_log_ = log->journal_->open_log(loop, kLogId);
  log->store_.emplace(*log->journal_log_, kCacheBytes + options.writer.max_uncommitted_bytes,
                      std::move(observer));
  RETURN_IF_ERROR(log->load_metadata(options));
  if (Journal& journal = *log->journal_; may_have_recovered_short(journal)) {
    log->store_->flush([&journal](const Status& status) {
      if (status) acknowledge_short_recovery(journal);
    });
  }
  return log;
}

Status NodeLog::load_metadata(const DatabaseNodeOptions& options) {
  if (store_->get_metadata().empty()) {
    metadata_.stream = options.stream;
    // Without a history, it is unknown which branch the bytes belong to.
    if (get_positions().write_lsn > Lsn{}) store_->reset({});
    return {};
  }
  ASSIGN_OR_RETURN(metadata_, decode_metadata(store_->get_metadata(), options));
  if (journal_->was_recovered_short()) set_metadata(&NodeMetadata::is_log_intact, false);
  if (is_log_end_uncertain(*journal_, kLogId)) set_metadata(&NodeMetadata::is_end_uncertain, true);
  truncate_to_durable_record(*store_);
  return {};
}

uint64_t NodeLog::get_max_record_bytes(uint64_t state_bytes) const {
  const auto space = journal_->get_space();
  // The node's two checkpoints lower the limit. Other files, which can be deleted, only delay it.
  const uint64_t min_bytes = subtract_saturating(space.max_usable_bytes, 2 * state_bytes);
  return std::max({space.usable_bytes, min_bytes, space.max_usable_bytes / 16}) / 16 * 7;
}

Term NodeLog::get_active_term() const {
  return metadata_.history.empty() ? Term{} : metadata_.history.back().term;
}

Lsn NodeLog::adopt_history(const History& history) {
  const Lsn divergence_lsn = find_divergence(metadata_.history, history);
  // In the opposite order, a crash would leave an abandoned branch under the new history.
  if (divergence_lsn < get_positions().start_lsn) {
    store_->reset(divergence_lsn);
  } else if (divergence_lsn < get_positions().write_lsn) {
    store_->truncate(divergence_lsn);
  }
  metadata_.history = history;
  metadata_.promised_term = std::max(metadata_.promised_term, get_active_term());
  put_metadata();
  return divergence_lsn;
}

void NodeLog::mark_log_intact() {
  set_metadata(&NodeMetadata::is_log_intact, true);
  set_metadata(&NodeMetadata::is_end_uncertain, false);
}

void NodeLog::put_metadata() {
  store_->put_metadata(encode_struct(metadata_));
}

}  // namespace walwitness
