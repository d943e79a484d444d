#include "journal/recovery.h"

#include <fmt/ranges.h>

#include "base/check.h"
#include "journal/block_reader.h"
#include "journal/segment_scanner.h"

namespace walwitness::journal {
namespace {

class Recovery {
 public:
  Recovery(FileSystem& file_system, const std::string& directory,
           const std::optional<Watermark>& watermark)
      : file_system_(file_system), directory_(directory), watermark_(watermark) {}

  Result<RecoveredJournal> run(Manifest& manifest, bool is_read_only) {
    RETURN_IF_ERROR(
        manifest.load([&](ManifestRecord record) { catalog_.apply_record(std::move(record)); }));
    RETURN_IF_ERROR(list_segment_files());
    check_manifest(manifest);
    if (manifest.may_hide_records()) RETURN_IF_ERROR(handle_unknown_end(is_read_only));
    RETURN_IF_ERROR(scan_active_segments(is_read_only));
    find_durable_batches();
    check_unreadable_batches();
    if (!is_read_only) RETURN_IF_ERROR(rewrite_unconfirmed_batches());
    replay_batches();
    find_damaged_ranges();
    evaluate_completeness();
    const bool has_read_error = !unreadable_paths_.empty();
    const std::set<LogId> short_log_ids = list_logs_with_damaged_end();
    const auto has_loss = [&] { return result_.is_short || !short_log_ids.empty(); };
    result_.reaches_watermark &= !has_loss();
    if (is_read_only || has_loss() || has_read_error) RETURN_IF_ERROR(find_unlisted_batches());
    if ((has_read_error && has_loss()) || (may_hide_batch_ && !is_watermark_applicable())) {
      RETURN_IF_ERROR(handle_unknown_end(is_read_only));
    }
    result_.is_short |= catalog_.journal.is_recovered_short;
    if (!result_.is_short) result_.short_log_ids = short_log_ids;
    result_.is_short = has_loss();
    return std::move(result_);
  }

 private:
  struct ActiveBatch {
    SegmentId segment_id;
    ScannedBatch batch;
  };

  template <typename... Args>
  void add_problem(fmt::format_string<Args...> format, Args&&... args) {
    result_.problems.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  /// A start would overwrite what the unreadable blocks hold, although a later read may succeed.
  Status handle_unknown_end(bool is_read_only) {
    result_.is_short = true;
    if (is_read_only) return {};
    return make_error(ErrorCode::kIoError,
                      "cannot read a block of {} that may hold acknowledged writes, so the journal "
                      "is left as it is; 'walwitness journal export' copies the readable log",
                      fmt::join(unreadable_paths_, " and "));
  }

  Status list_segment_files() {
    ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
    std::vector<bool> is_present(catalog_.get_segments().size());
    for (const std::string& name : names) {
      const std::optional<SegmentId> segment_id = parse_segment_name(name);
      if (!segment_id) continue;
      if (catalog_.get_segment(*segment_id).state == SegmentState::kAbsent) {
        result_.unlisted_segment_ids.push_back(*segment_id);
      } else {
        is_present[*segment_id] = true;
      }
    }
    for (const Segment& segment : catalog_.get_segments()) {
      if (segment.state == SegmentState::kAbsent || is_present[segment.id]) continue;
      add_problem("{} is missing", get_segment_path(directory_, segment.id));
      if (segment.state == SegmentState::kFree) {
        catalog_.set_segment_state(segment.id, SegmentState::kAbsent);
      } else {
        missing_segment_ids_.insert(segment.id);
      }
    }
    return {};
  }

  void check_manifest(const Manifest& manifest) {
    for (size_t copy_index = 0; copy_index < Manifest::kCopyCount; ++copy_index) {
      if (!manifest.is_unreadable(copy_index)) continue;
      unreadable_paths_.insert(Manifest::get_path(directory_, copy_index));
      add_problem("{} has an unreadable block", Manifest::get_path(directory_, copy_index));
    }
    if (const std::optional<size_t> copy_index = manifest.find_stale_copy()) {
      add_problem("{} is missing, damaged or behind the other copy",
                  Manifest::get_path(directory_, *copy_index));
    }
    if (manifest.is_truncated(catalog_.journal.manifest_bytes)) {
      add_problem("the manifest in {} is shorter than its recorded size of {} bytes", directory_,
                  catalog_.journal.manifest_bytes);
      may_lack_end_ = true;
    }
    // The first manifest record precedes the first segment file.
    if (manifest.is_empty() && !result_.unlisted_segment_ids.empty()) {
      add_problem("both copies of the manifest in {} are missing or damaged", directory_);
      result_.is_short = true;
    }
  }

  Status scan_active_segments(bool is_read_only) {
    for (const SegmentId segment_id : catalog_.journal.active_segment_ids) {
      Segment& segment = catalog_.get_segment(segment_id);
      segment.index = std::make_shared<SegmentIndex>();
      auto file =
          open_existing_file(file_system_, get_segment_path(directory_, segment_id), is_read_only);
      if (!file && file.error().code == ErrorCode::kIoError) {
        add_problem("{}", file.error().message);
        unreadable_blocks_[segment_id].add_block(0);
        unreadable_blocks_[segment_id].add_block(segment.data_bytes);
        continue;
      }
      ASSIGN_OR_RETURN(segment.file, std::move(file));
      may_lack_end_ |= !segment.file;
      if (!segment.file) continue;
      // A segment has its full size before the manifest lists it as active.
      ASSIGN_OR_RETURN(const uint64_t file_bytes, segment.file->get_size());
      if (file_bytes < catalog_.journal.segment_bytes) {
        add_problem("{} is truncated to {} bytes", get_segment_path(directory_, segment_id),
                    file_bytes);
        may_lack_end_ = true;
      }
      // A write that a process crash interrupted can be readable without being durable.
      if (!is_read_only) RETURN_IF_ERROR(segment.file->sync());
      ASSIGN_OR_RETURN(unreadable_blocks_[segment_id],
                       scan_segment(*segment.file, segment, catalog_.journal.segment_bytes,
                                    [&](ScannedBatch batch) {
                                      batches_.push_back({segment_id, std::move(batch)});
                                    }));
    }
    std::ranges::stable_sort(
        batches_, {}, [](const ActiveBatch& active) { return active.batch.header.sequence; });
    return {};
  }

  bool is_watermark_applicable() const {
    return watermark_ && watermark_->incarnation == catalog_.journal.incarnation;
  }

  /// Requires a watermark. An empty directory may have held the watermark's journal.
  bool is_watermark_foreign() const {
    const Incarnation incarnation = catalog_.journal.incarnation;
    return incarnation != Incarnation{} &&
           ((incarnation.value ^ watermark_->incarnation.value) & kJournalIdMask) != 0;
  }

  void find_durable_batches() {
    durable_sequence_ = catalog_.journal.batch_sequence;
    if (is_watermark_applicable()) {
      durable_sequence_ = std::max(durable_sequence_, watermark_->batch_sequence);
    }
    for (const ActiveBatch& active : batches_) {
      durable_sequence_ = std::max(durable_sequence_, active.batch.header.durable_sequence);
    }
  }

  bool was_durable(uint64_t sequence) const { return sequence <= durable_sequence_; }

  /// Finds the unreadable blocks on which the replay depends: those in a batch that the manifest
  /// does not cover, and those where such a batch could begin.
  void check_unreadable_batches() {
    const auto check_range = [&](SegmentId segment_id, uint64_t offset, uint64_t size) {
      const bool is_unreadable = unreadable_blocks_[segment_id].overlaps(offset, size);
      if (is_unreadable) unreadable_paths_.insert(get_segment_path(directory_, segment_id));
      return is_unreadable;
    };
    for (const SegmentId segment_id : catalog_.journal.active_segment_ids) {
      may_hide_batch_ |=
          check_range(segment_id, catalog_.get_segment(segment_id).data_bytes, kBlockBytes);
    }
    for (const auto& [segment_id, batch] : batches_) {
      const BatchHeader& header = batch.header;
      if (header.sequence <= catalog_.journal.batch_sequence) continue;
      may_hide_batch_ |= check_range(segment_id, batch.get_end_offset(), kBlockBytes);
      if (!batch.is_intact() && check_range(segment_id, header.offset, header.get_batch_bytes())) {
        may_hide_batch_ |= !was_durable(header.sequence);
      }
    }
  }

  /// After a failed write or sync, a batch can be readable although no later sync makes it durable.
  /// The same bytes are written again, so a torn write changes nothing.
  Status rewrite_unconfirmed_batches() {
    for (const auto& [segment_id, batch] : batches_) {
      if (was_durable(batch.header.sequence) || !batch.is_intact()) continue;
      File& file = *catalog_.get_segment(segment_id).file;
      const Buffer buffer(batch.header.get_batch_bytes());
      // Damage that appears only now is left to the next read.
      if (file.read(batch.header.offset, {buffer.data(), buffer.size()}) != buffer.size()) continue;
      RETURN_IF_ERROR(file.write(batch.header.offset, {buffer.data(), buffer.size()}));
    }
    return {};
  }

  /// A batch is acknowledged only with all earlier ones, so the first torn one ends the journal.
  /// One of version 2 was acknowledged by itself.
  void replay_batches() {
    uint64_t& applied_sequence = catalog_.journal.batch_sequence;
    // A batch that has its first and last bytes can be damaged instead of torn.
    bool may_be_acknowledged = false;
    for (const auto& [segment_id, batch] : batches_) {
      const uint64_t sequence = batch.header.sequence;
      const bool lacks_dependency = batch.header.version == 1 &&
                                    sequence != std::max(applied_sequence, durable_sequence_) + 1;
      if (!was_durable(sequence) && (!batch.is_intact() || lacks_dependency)) {
        result_.has_torn_write = true;
        may_be_acknowledged |= batch.has_intact_entries && !batch.is_intact();
        if (may_be_acknowledged && !is_watermark_applicable()) record_uncertain_logs(batch);
        continue;
      }
      if (!batch.is_intact()) {
        add_problem("batch {} at offset={} of {} is corrupt", sequence, batch.header.offset,
                    get_segment_path(directory_, segment_id));
      }
      Segment& segment = catalog_.change_segment(segment_id);
      segment.data_bytes = std::max<uint32_t>(segment.data_bytes, batch.get_end_offset());
      batch.add_to_index(*segment.index);
      if (sequence <= applied_sequence || !batch.has_intact_entries) continue;
      record_lost_batches(applied_sequence, sequence - 1);
      for (const ScannedEntry& entry : batch.entries) replay_entry(entry, segment_id);
      applied_sequence = sequence;
    }
    record_lost_batches(applied_sequence, UINT64_MAX);
    result_.may_have_corrupt_end = !catalog_.journal.uncertain_log_ids.empty();
  }

  void record_uncertain_logs(const ScannedBatch& batch) {
    std::vector<LogId>& log_ids = catalog_.journal.uncertain_log_ids;
    for (const ScannedEntry& scanned : batch.entries) {
      const LogId log_id = scanned.entry.log_id;
      if (std::ranges::count(log_ids, log_id) == 0) log_ids.push_back(log_id);
    }
  }

  /// Reports the durable batches after `applied_sequence`, up to `last_sequence`.
  void record_lost_batches(uint64_t applied_sequence, uint64_t last_sequence) {
    const uint64_t lost_sequence = std::min(last_sequence, durable_sequence_);
    if (lost_sequence <= applied_sequence) return;
    add_problem("durable batches from {} to {} in {} are lost", applied_sequence + 1, lost_sequence,
                directory_);
    result_.is_short = true;
  }

  /// A log that lost anything but bytes ends there, so that it is a prefix of its mutations.
  void replay_entry(const ScannedEntry& scanned, SegmentId segment_id) {
    const Entry& entry = scanned.entry;
    if (stopped_log_ids_.contains(entry.log_id)) return;
    const LogState* found_log = catalog_.find_log(entry.log_id);
    const LogState& log = found_log != nullptr ? *found_log : empty_log_;
    const uint64_t lost_bytes =
        entry.type == EntryType::kReset ? 0 : entry.get_begin_lsn(log.flush_lsn) - log.flush_lsn;
    if (entry.control_count != log.control_count || lost_bytes > kMaxSegmentBytes ||
        (entry.type == EntryType::kMetadataPart && !scanned.is_payload_intact)) {
      add_problem("log {} lost a mutation and ends at lsn={}", entry.log_id, log.flush_lsn);
      stopped_log_ids_.insert(entry.log_id);
      result_.is_short = true;
      return;
    }
    catalog_.apply_entry(entry, segment_id, scanned.payload_offset, scanned.metadata_part);
  }

  void find_damaged_ranges() {
    std::vector<LogRange>& ranges = result_.damaged_ranges;
    std::vector<bool> is_suspect(catalog_.get_segments().size());
    for (const SegmentId id : missing_segment_ids_) is_suspect[id] = true;
    for (const SegmentId id : catalog_.journal.active_segment_ids) {
      // Reads report the gaps of a partial index, and may later find them readable.
      Segment& segment = catalog_.get_segment(id);
      segment.has_read_error = unreadable_blocks_[id].overlaps(0, segment.data_bytes);
      segment.index->is_partial = segment.has_read_error;
      is_suspect[id] = !segment.has_read_error;
      if (segment.has_read_error) {
        add_problem("{} has an unreadable block", get_segment_path(directory_, id));
      }
    }
    for (const auto& [log_id, log] : catalog_.get_logs()) {
      std::vector<LogRange> gaps;
      for (const Extent& extent : log.extents) {
        if (!is_suspect[extent.segment_id]) continue;
        if (missing_segment_ids_.contains(extent.segment_id)) {
          ranges.push_back({log_id, extent.begin_lsn, extent.get_end_lsn()});
        } else {
          const SegmentIndex& index = *catalog_.get_segment(extent.segment_id).index;
          std::ranges::copy(index.find_gaps(log_id, extent), std::back_inserter(gaps));
        }
      }
      for (const LogRange& gap : gaps) {
        catalog_.place_extent(log_id,
                              {gap.begin_lsn, static_cast<uint32_t>(gap.end_lsn - gap.begin_lsn)});
      }
      std::ranges::copy(catalog_.list_holes(log_id), std::back_inserter(ranges));
    }
  }

  /// If both copies of the manifest have lost their last records, then a segment that they do not
  /// list as active starts with a later batch. Reads every such segment, so a start skips it unless
  /// the journal is known to be short or has an unreadable block.
  Status find_unlisted_batches() {
    std::vector<SegmentId> segment_ids = result_.unlisted_segment_ids;
    for (const Segment& segment : catalog_.get_segments()) {
      if (segment.state != SegmentState::kAbsent) segment_ids.push_back(segment.id);
    }
    for (const SegmentId segment_id : segment_ids) {
      const auto file =
          open_existing_file(file_system_, get_segment_path(directory_, segment_id), true);
      if (file ? !*file : file.error().code == ErrorCode::kIoError) continue;
      RETURN_IF_ERROR(file);
      BlockReader reader(**file, 0);
      ASSIGN_OR_RETURN(const std::string_view block, reader.read(0, kBlockBytes));
      const std::optional<BatchHeader> header = parse_batch_header(block, std::nullopt, 0);
      if (header && header->generation != catalog_.get_segment(segment_id).generation) {
        result_.unlisted_sequence = std::max(result_.unlisted_sequence, header->sequence);
      }
    }
    if (result_.unlisted_sequence > catalog_.journal.batch_sequence) {
      add_problem("{} holds batch {}, but its manifest leads only to batch {}", directory_,
                  result_.unlisted_sequence, catalog_.journal.batch_sequence);
      result_.is_short = true;
      result_.reaches_watermark = false;
    }
    return {};
  }

  void evaluate_completeness() {
    const JournalRecord& journal = catalog_.journal;
    const bool is_behind = watermark_ && !is_watermark_foreign() &&
                           watermark_->batch_sequence > journal.batch_sequence;
    const bool is_end_known = is_watermark_applicable() && !is_behind;
    if (is_behind && !result_.is_short) {
      add_problem("{} ends at batch {}, but batch {} was durable", directory_,
                  journal.batch_sequence, watermark_->batch_sequence);
      result_.is_short = true;
    }
    result_.is_short |= may_lack_end_ && !is_end_known;
    result_.reaches_watermark = is_end_known && !result_.is_short;
  }

  std::set<LogId> list_logs_with_damaged_end() const {
    std::set<LogId> log_ids;
    for (const LogRange& range : result_.damaged_ranges) {
      if (range.end_lsn == catalog_.find_log(range.log_id)->flush_lsn) log_ids.insert(range.log_id);
    }
    return log_ids;
  }

  FileSystem& file_system_;
  const std::string& directory_;
  const std::optional<Watermark>& watermark_;
  RecoveredJournal result_;
  Catalog& catalog_ = result_.catalog;
  std::vector<ActiveBatch> batches_;
  /// The batches up to this one were durable for certain. Damage to them is
  /// corruption, and damage to any other is a torn write.
  uint64_t durable_sequence_ = 0;
  std::set<SegmentId> missing_segment_ids_;
  std::set<LogId> stopped_log_ids_;
  /// A file that could hold the last writes is missing or truncated.
  bool may_lack_end_ = false;
  /// Of the active segments.
  std::map<SegmentId, UnreadableBlocks> unreadable_blocks_;
  /// The files with an unreadable block on which the recovered state can depend.
  std::set<std::string> unreadable_paths_;
  /// Such a block may belong to an acknowledged batch of which nothing else on the disk knows.
  bool may_hide_batch_ = false;
  const LogState empty_log_;
};

}  // namespace

Result<RecoveredJournal> recover_journal(FileSystem& file_system, const std::string& directory,
                                         Manifest& manifest,
                                         const std::optional<Watermark>& watermark,
                                         bool is_read_only) {
  return Recovery(file_system, directory, watermark).run(manifest, is_read_only);
}

}  // namespace walwitness::journal
