#include "postgres_control/rejoin/dropped_wal.h"

#include "base/check.h"
#include "base/codec.h"
#include "io/local_files.h"
#include "postgres/wal_format.h"
#include "postgres/witness_list.h"
#include "postgres_control/node/node_state.h"
#include "postgres_control/rejoin/local_wal.h"
#include "postgres_control/rejoin/wal_reader.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

bool is_zero(std::string_view bytes) {
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

/// Returns true if no WAL was written to `page`: it is new, or has an older page. A recycled
/// segment has those, and a promotion fills the rest of its first segment with copies of one.
bool is_unused_page(const ClusterMetadata& node, std::string_view page, Lsn page_lsn) {
  const Lsn stored_lsn = load_unaligned<PageHeader>(page.data()).page_lsn;
  return is_zero(page) ||
         (stored_lsn != Lsn{} && stored_lsn < page_lsn && stored_lsn.value % node.page_bytes == 0);
}

/// Returns true if `bytes`, which are at `lsn`, may hold a record whose predecessor begins at or
/// after `min_lsn`. The records of a recycled segment link to older ones.
bool has_link(std::string_view bytes, Lsn lsn, Lsn min_lsn) {
  for (size_t offset = 0; offset + sizeof(Lsn) <= bytes.size(); offset += kRecordAlignment) {
    const auto link_lsn = load_unaligned<Lsn>(bytes.data() + offset);
    if (link_lsn >= min_lsn && link_lsn < lsn + offset) return true;
  }
  return false;
}

/// Tells the end of the WAL from damage, at which a scan stops too.
class WalEndCheck {
 public:
  WalEndCheck(const ControlData& data, const LocalWalEnd& end)
      : data_(data), end_(end), min_link_lsn_(std::max(end.last_record_lsn, Lsn{1})) {
    const Lsn page_lsn = get_page_start(end.invalid_lsn);
    const bool is_page_invalid = end.invalid_lsn < page_lsn + get_header_bytes(page_lsn);
    unused_lsn_ = is_page_invalid ? page_lsn : page_lsn + data.metadata.page_bytes;
    const std::string& bytes = end.incomplete_bytes;
    if (!is_page_invalid || bytes.size() < sizeof(WalRecordHeader) ||
        parse_transaction_record(bytes, data.major_version))
      return;
    const Lsn link_lsn = load_unaligned<WalRecordHeader>(bytes.data()).previous_record_lsn;
    has_incomplete_record_ = link_lsn >= min_link_lsn_ && link_lsn < end.end_lsn;
  }

  /// Returns the first position that may hold a record, or nullopt.
  Result<std::optional<Lsn>> find_further_data(const filesystem::path& wal_directory) const {
    const ClusterMetadata& node = data_.metadata;
    for (const SegmentFile& segment : list_segment_files(wal_directory, node.segment_bytes)) {
      if (segment.lsn + node.segment_bytes <= end_.end_lsn) continue;
      const Lsn first_lsn = std::max(segment.lsn, get_page_start(end_.end_lsn));
      if (segment.timeline > node.timeline) return first_lsn;
      if (segment.path.filename() != get_replayed_file_name(node, segment.lsn)) continue;
      ASSIGN_OR_RETURN(const std::string file, read_file(segment.path));
      if (file.size() != node.segment_bytes) return first_lsn;
      for (Lsn lsn = first_lsn; lsn < segment.lsn + file.size(); lsn += node.page_bytes) {
        if (has_record(std::string_view(file).substr(lsn - segment.lsn, node.page_bytes), lsn))
          return std::max(lsn, end_.end_lsn);
      }
    }
    return std::nullopt;
  }

 private:
  Lsn get_page_start(Lsn lsn) const { return get_segment_start(lsn, data_.metadata.page_bytes); }
  uint64_t get_header_bytes(Lsn page_lsn) const {
    return sizeof(PageHeader) +
           (page_lsn.value % data_.metadata.segment_bytes == 0 ? sizeof(SegmentHeader) : 0);
  }

  bool has_record(std::string_view page, Lsn page_lsn) const {
    if (page_lsn >= unused_lsn_) {
      // A damaged address can make the first of these pages look recycled.
      return !is_unused_page(data_.metadata, page, page_lsn) ||
             (page_lsn == unused_lsn_ && has_link(page, page_lsn, min_link_lsn_));
    }
    const Lsn lsn = std::max(end_.end_lsn, page_lsn + get_header_bytes(page_lsn));
    const std::string_view rest = page.substr(lsn - page_lsn);
    // A damaged length can make a record seem to cover its successors.
    if (has_incomplete_record_) return has_link(rest, lsn, end_.end_lsn);
    // A primary fills its last page with zeros, and a standby leaves what a recycled segment had.
    return data_.was_standby ? has_link(rest, lsn, min_link_lsn_) : !is_zero(rest);
  }

  const ControlData& data_;
  const LocalWalEnd& end_;
  const Lsn min_link_lsn_;
  /// No page from here on may have been written.
  Lsn unused_lsn_;
  /// The last record only lacks its later pages, and is no commit.
  bool has_incomplete_record_ = false;
};

}  // namespace

Result<DroppedWal> read_dropped_wal(const filesystem::path& wal_directory, const ControlData& data,
                                    Lsn start_lsn, DroppedWalLimits limits) {
  DroppedWal wal{start_lsn};
  const auto add_record = [&](const LocalWalRecord& local) {
    if (local.begin_lsn < start_lsn) wal.problem = "no record ends at " + format_lsn(start_lsn);
    if (const std::optional<TransactionRecord> record =
            parse_transaction_record(local.bytes, data.major_version)) {
      wal.records.push_back({local.end_lsn, *record});
    }
    return wal.records.size() >= limits.max_record_count;
  };
  ASSIGN_OR_RETURN(const LocalWalEnd end,
                   scan_local_wal(wal_directory, data.metadata, start_lsn, add_record));
  if (!wal.problem.empty() || end.invalid_lsn == kMaxLsn) return wal;
  if (end.end_lsn <= data.checkpoint_lsn ||
      end.end_lsn < std::max(start_lsn, data.min_recovery_lsn)) {
    wal.problem =
        fmt::format("pg_wal has no valid record at {}, although the WAL has reached {}",
                    format_lsn(end.end_lsn),
                    format_lsn(std::max({start_lsn, data.checkpoint_lsn, data.min_recovery_lsn})));
  } else if (!limits.is_server_running) {
    ASSIGN_OR_RETURN(const std::optional<Lsn> lsn,
                     WalEndCheck(data, end).find_further_data(wal_directory));
    if (lsn)
      wal.problem = fmt::format("its valid WAL ends at {}, but pg_wal has further data at {}",
                                format_lsn(end.end_lsn), format_lsn(*lsn));
  }
  return wal;
}

Result<Lsn> find_dropped_wal_start(const DataDirectory& directory, const ControlData& data,
                                   const Configuration& active, const ClusterMetadata& primary) {
  ASSIGN_OR_RETURN(const std::string names, directory.read_setting("synchronous_standby_names"));
  // A term that drops commits and keeps its primary has no new timeline.
  const Lsn timeline_lsn = find_timeline(data.metadata, data.metadata.timeline)->begin_lsn;
  return std::min(find_timeline_divergence(data.metadata, primary),
                  find_dropped_log_start(active, parse_witness_list(names).term, timeline_lsn));
}

}  // namespace walwitness::postgres
