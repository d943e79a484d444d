#include "postgres_control/rejoin/wal_reader.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "io/local_files.h"
#include "postgres/wal_format.h"
#include "postgres/wal_scanner.h"
#include "postgres_control/rejoin/local_wal.h"

namespace walwitness::postgres {

std::vector<SegmentFile> list_segment_files(const std::filesystem::path& wal_directory,
                                            uint64_t segment_bytes) {
  constexpr size_t kFieldBytes = 8;
  std::vector<SegmentFile> files;
  for (const auto& entry : std::filesystem::directory_iterator(wal_directory)) {
    const std::string name = entry.path().filename();
    if (name.size() != 3 * kFieldBytes || name.find_first_not_of("0123456789ABCDEF") != name.npos)
      continue;
    const auto get_field = [&](size_t index) -> uint64_t {
      return std::stoul(name.substr(index * kFieldBytes, kFieldBytes), nullptr, 16);
    };
    files.push_back({entry.path(), static_cast<TimelineId>(get_field(0)),
                     Lsn{(get_field(1) << 32) + get_field(2) * segment_bytes}});
  }
  std::ranges::sort(files, {}, &SegmentFile::path);
  return files;
}

Result<LocalWalEnd> scan_local_wal(const std::filesystem::path& wal_directory,
                                   const ClusterMetadata& node, Lsn lsn,
                                   const std::function<bool(const LocalWalRecord&)>& visit) {
  Lsn segment_lsn = get_segment_start(lsn, node.segment_bytes);
  WalScanner scanner(get_layout(node), segment_lsn);
  LocalWalEnd end{.end_lsn = segment_lsn};
  std::string& bytes = end.incomplete_bytes;
  const auto stop_at = [&](Lsn invalid_lsn) {
    end.invalid_lsn = invalid_lsn;
    return end;
  };
  for (;; segment_lsn += node.segment_bytes) {
    const std::filesystem::path path = wal_directory / get_replayed_file_name(node, segment_lsn);
    if (!std::filesystem::exists(path)) return stop_at(segment_lsn);
    ASSIGN_OR_RETURN(const std::string file, read_file(path));
    // An error hides the records that the same call has passed.
    for (size_t offset = 0; offset < node.segment_bytes; offset += kRecordAlignment) {
      if (offset + kRecordAlignment > file.size()) return stop_at(segment_lsn + offset);
      const std::string_view word = std::string_view(file).substr(offset, kRecordAlignment);
      const Result<Lsn> end_lsn = scanner.scan(word);
      if (!end_lsn) return stop_at(segment_lsn + offset);
      // Crash recovery has abandoned the record that this page would have continued.
      if (offset % node.page_bytes == 0 &&
          (load_unaligned<uint16_t>(word.data() + offsetof(PageHeader, flags)) & kOverwriteFlag) !=
              0)
        bytes.clear();
      const bool is_page_header = offset < sizeof(PageHeader) + sizeof(SegmentHeader) ||
                                  offset % node.page_bytes < sizeof(PageHeader);
      if (!is_page_header &&
          (bytes.size() < kRecordPrefixBytes ||
           bytes[offsetof(WalRecordHeader, resource_manager)] == kTransactionResourceManager)) {
        bytes += word;
      }
      if (*end_lsn == end.end_lsn) continue;
      end.last_record_lsn = std::exchange(end.end_lsn, *end_lsn);
      if (*end_lsn > lsn && visit({end.last_record_lsn, *end_lsn, bytes})) return stop_at(kMaxLsn);
      bytes.clear();
    }
  }
}

}  // namespace walwitness::postgres
