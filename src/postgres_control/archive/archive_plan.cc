#include "postgres_control/archive/archive_plan.h"

#include <algorithm>
#include <ranges>
#include <regex>

#include "io/base64.h"
#include "postgres_control/archive/archive_barrier.h"
#include "postgres_control/promotion/timeline_plan.h"
#include "postgres_control/promotion/timeline_reservation.h"

namespace walwitness::postgres {
namespace {

/// A predecessor can have archived a file after the last report, and many archive commands refuse a
/// file that exists. No exit status tells that from a failure, so the file stays unarchived, and is
/// deferred to let others pass. It is queued again after each success up to this many times, and
/// then only while the archiver is idle.
constexpr int kMaxEagerRetryCount = 3;
/// The archiver takes history files first, so those of skipped IDs would starve the segments of a
/// slow archive. From this many waiting segments on, they are queued one at a time, and only
/// after the segments below their fork. A promotion has queued all but one for its own fork.
constexpr size_t kMaxSegmentBacklog = 4;
/// Bounds the files and the timelines that one round reads from the archive.
constexpr size_t kMaxReadCount = 8;

/// Followed by the name of a history file that the archive holds.
constexpr std::string_view kSupersedingPrefix = "walwitness_superseding_";
constexpr std::string_view kPositionPrefix = "walwitness_position_";
constexpr std::string_view kGapPrefix = "walwitness_gap_";
/// Followed by a timeline, and the end of its segments that were removed with archive_mode = off.
constexpr std::string_view kRemovedPrefix = "walwitness_removed_";
constexpr std::string_view kQueued = "queued";
constexpr std::string_view kDeferred = "deferred";
constexpr std::string_view kArchived = "archived";

struct Marker {
  std::string state;
  int round_count = 0;
};

std::string format_marker_name(const std::string& file, TimelineId timeline, const Marker& marker) {
  return fmt::format("{}.walwitness_{:08X}_{}{}", file, timeline, marker.state, marker.round_count);
}

class ArchivePlanner {
 public:
  ArchivePlanner(const NodeState& primary, const ArchiveListing& listing,
                 const ArchiveState& archive, bool has_promoted)
      : primary_(primary),
        metadata_(primary.metadata),
        listing_(listing),
        archive_(archive),
        has_promoted_(has_promoted),
        own_prefix_(fmt::format("{:08X}", metadata_.timeline)),
        fork_lsn_(get_fork_segment_start(metadata_)) {}

  ArchivePlan make_plan(uint64_t max_queued_bytes) {
    read_status_files();
    const Lsn start_lsn = find_start_lsn();
    const Lsn own_start_lsn = plan_own_backlog(std::max(start_lsn, fork_lsn_));
    const Lsn own_end_lsn = find_own_unarchived_lsn(own_start_lsn);
    unarchived_lsn_ = own_end_lsn;
    plan_segments(start_lsn, own_start_lsn, max_queued_bytes);
    plan_history_files(start_lsn);
    plan_.report.add_archived_range(own_start_lsn, own_end_lsn);
    plan_other_files();
    plan_barrier_removal();
    finish_report();
    const std::string& failed_file = listing_.failed_file;
    plan_.should_wake_archiver =
        !plan_.commands.empty() || (is_failing(failed_file) && markers_.contains(failed_file) &&
                                    !ready_files_.contains(failed_file));
    record_gap();
    record_position();
    return std::move(plan_);
  }

 private:
  bool has_status(const std::string& file, std::string_view suffix) const {
    return listing_.status_files.contains(fmt::format("{}.{}", file, suffix));
  }
  bool is_failing(const std::string& file) const {
    return file == listing_.failed_file && !listing_.has_succeeded;
  }
  std::string get_segment_name(Lsn begin_lsn) const {
    const uint64_t segment_bytes = metadata_.segment_bytes;
    const TimelineId timeline =
        get_timeline_at(metadata_, begin_lsn + (segment_bytes - 1)).timeline;
    return get_segment_file_name(timeline, begin_lsn, segment_bytes);
  }
  std::string get_marker_name(const std::string& file, const Marker& marker) const {
    return format_marker_name(file, metadata_.timeline, marker);
  }

  void finish_report() {
    ArchiveState& report = plan_.report;
    report.archived_lsn = unarchived_lsn_;
    std::erase_if(report.archived_ranges,
                  [&](const ArchivedRange& range) { return range.end_lsn <= unarchived_lsn_; });
    std::ranges::sort(plan_.refused_files);
    const std::string history_file = get_history_file_name(metadata_.timeline);
    if (has_status(history_file, "done")) {
      report.archived_timelines.push_back(metadata_.timeline);
    } else if (is_failing(history_file)) {
      // It is never deferred: if another server has this ID, the segments must not join its own.
      plan_.refused_files.insert(plan_.refused_files.begin(), history_file);
    }
    if (!plan_.refused_files.empty()) report.refused_file = plan_.refused_files.front();
    const size_t max_count = unarchived_lsn_ > fork_lsn_ ? 0 : ArchiveState::kMaxTimelineCount;
    report.archived_timelines.resize(std::min(report.archived_timelines.size(), max_count));
  }

  /// Keeps the position among the inherited segments on the primary too, for a witness that lost
  /// it.
  void record_position() {
    const Lsn lsn = std::min(unarchived_lsn_, fork_lsn_ + metadata_.segment_bytes);
    if (metadata_.timeline == 1 || recorded_lsn_ >= lsn || plan_.report.has_gap()) return;
    plan_.commands.push_back(make_position_command(metadata_.timeline, lsn));
    remove_position_file();
  }

  /// Keeps the gap on the primary too, and reports it to a witness that lacks it.
  void record_gap() {
    static const std::regex kPattern(std::string(kGapPrefix) + R"((\d{1,19})_(\d{1,19}))");
    ArchiveState recorded;
    for (const std::string& name : listing_.status_files) {
      std::smatch match;
      if (!name.starts_with(kGapPrefix) || !std::regex_match(name, match, kPattern)) continue;
      const Lsn end_lsn{std::stoull(match[2])};
      if (end_lsn <= archive_.reset_lsn) {
        plan_.commands.push_back("rm -f " + name);
      } else {
        recorded.add_gap(Lsn{std::stoull(match[1])}, end_lsn);
      }
    }
    if (!archive_.has_gap()) {
      plan_.report.add_gap(recorded.gap_begin_lsn, recorded.gap_end_lsn);
    } else if (recorded.gap_end_lsn < archive_.gap_end_lsn) {
      plan_.commands.push_back(
          fmt::format(": > {}{}_{}", kGapPrefix, archive_.gap_begin_lsn, archive_.gap_end_lsn));
    }
  }

  void read_position_file(const std::string& name) {
    static const std::regex kPattern(std::string(kPositionPrefix) + R"(([0-9A-F]{8})_(\d{1,19}))");
    std::smatch match;
    if (!std::regex_match(name, match, kPattern)) return;
    const Lsn lsn{std::stoull(match[2])};
    if (match[1] != own_prefix_ || recorded_lsn_ > lsn) {
      return plan_.commands.push_back("rm -f " + name);
    }
    remove_position_file();
    recorded_lsn_ = lsn;
  }

  void remove_position_file() {
    if (!recorded_lsn_) return;
    plan_.commands.push_back(
        fmt::format("rm -f {}{}_{}", kPositionPrefix, own_prefix_, *recorded_lsn_));
  }

  void read_superseding_file(const std::string& name) {
    static const std::regex kPattern(std::string(kSupersedingPrefix) + R"(([0-9A-F]{8})\.history)");
    std::smatch match;
    if (!std::regex_match(name, match, kPattern)) return;
    const auto timeline = static_cast<TimelineId>(std::stoul(match[1], nullptr, 16));
    if (timeline <= metadata_.timeline) return plan_.commands.push_back("rm -f " + name);
    plan_.report.superseding_timeline = std::max(plan_.report.superseding_timeline, timeline);
  }

  /// Only names that match these patterns reach a shell command.
  void read_status_files() {
    static const std::regex kPattern(
        R"(([0-9A-F]{8}(?:[0-9A-F]{16}(?:\.partial|\.[0-9A-F]{8}\.backup)?|\.history)))"
        R"(\.(?:ready|walwitness_([0-9A-F]{8})_([a-z]+)(\d)))");
    for (const std::string& name : listing_.status_files) {
      if (name.starts_with(kPositionPrefix)) read_position_file(name);
      if (name.starts_with(kSupersedingPrefix)) read_superseding_file(name);
      std::smatch match;
      if (name.ends_with(".done") || !std::regex_match(name, match, kPattern)) continue;
      if (!match[2].matched) {
        ready_files_.insert(match[1]);
      } else if (match[2] != own_prefix_ ||
                 !markers_.try_emplace(match[1], match[3], std::stoi(match[4])).second) {
        plan_.commands.push_back("rm -f " + name);
      }
    }
  }

  /// Without a known position, every inherited segment that the node has may be unarchived.
  Lsn find_start_lsn() const {
    const uint64_t segment_bytes = metadata_.segment_bytes;
    if (const auto lsn = std::max(archive_.archived_lsn, recorded_lsn_)) {
      return get_segment_start(*lsn, segment_bytes);
    }
    const Lsn oldest_lsn = get_segment_start(primary_.start_lsn, segment_bytes);
    Lsn lsn = get_segment_start(primary_.end_lsn, segment_bytes);
    for (Lsn own_lsn = std::max(oldest_lsn, fork_lsn_); own_lsn < lsn; own_lsn += segment_bytes) {
      if (ready_files_.contains(get_segment_name(own_lsn))) lsn = own_lsn;
    }
    if (oldest_lsn > fork_lsn_ || metadata_.timeline == 1) return lsn;
    for (lsn = fork_lsn_; lsn > oldest_lsn; lsn.value -= segment_bytes) {
      if (!listing_.wal_files.contains(get_segment_name(Lsn{lsn.value - segment_bytes}))) break;
    }
    return lsn;
  }

  /// A server that left recovery with archive_mode = off has queued neither its history file nor
  /// its segments. Those that it has removed count as inherited. Returns their end, or
  /// `start_lsn` if that is higher.
  Lsn plan_own_backlog(Lsn start_lsn) {
    static const std::regex kPattern(std::string(kRemovedPrefix) + R"(([0-9A-F]{8})_(\d{1,19}))");
    Lsn end_lsn = start_lsn;
    for (const std::string& name : listing_.status_files) {
      std::smatch match;
      if (!name.starts_with(kRemovedPrefix) || !std::regex_match(name, match, kPattern)) continue;
      const Lsn lsn{std::stoull(match[2])};
      if (match[1] == own_prefix_ && lsn > start_lsn) {
        end_lsn = std::max(end_lsn, lsn);
      } else {
        plan_.commands.push_back("rm -f " + name);
      }
    }
    const std::string history_file = get_history_file_name(metadata_.timeline);
    if (!is_unarchived(history_file) || ready_files_.contains(history_file)) return end_lsn;
    const uint64_t segment_bytes = metadata_.segment_bytes;
    const Lsn current_lsn = get_segment_start(primary_.end_lsn, segment_bytes);
    while (end_lsn < current_lsn && !listing_.wal_files.contains(get_segment_name(end_lsn))) {
      end_lsn += segment_bytes;
    }
    plan_own_file(history_file, fmt::format("{}{}_{}", kRemovedPrefix, own_prefix_, end_lsn));
    for (Lsn lsn = end_lsn; lsn < current_lsn; lsn += segment_bytes) {
      const std::string name = get_segment_name(lsn);
      if (is_unarchived(name) && !ready_files_.contains(name)) plan_own_file(name, name + ".ready");
    }
    plan_own_file(history_file, history_file + ".ready");
    return end_lsn;
  }

  /// Creates `status_file` if `file` has no status. A listing can miss one that is being renamed.
  void plan_own_file(const std::string& file, const std::string& status_file) {
    plan_.commands.push_back(
        fmt::format("test -e {0}.ready || test -e {0}.done || : > {1}", file, status_file));
  }

  /// For a file of the primary's timeline.
  bool is_unarchived(const std::string& file) const {
    return listing_.wal_files.contains(file) && !has_status(file, "done");
  }

  /// From `start_lsn` on, the primary removes a segment only after it has archived it. A recovery
  /// finds no segment without the history file.
  Lsn find_own_unarchived_lsn(Lsn start_lsn) const {
    if (is_unarchived(get_history_file_name(metadata_.timeline))) return start_lsn;
    const uint64_t segment_bytes = metadata_.segment_bytes;
    const Lsn end_lsn = get_segment_start(primary_.end_lsn, segment_bytes);
    for (Lsn lsn = std::max(start_lsn, get_segment_start(primary_.start_lsn, segment_bytes));
         lsn < end_lsn; lsn += segment_bytes) {
      if (is_unarchived(get_segment_name(lsn))) return lsn;
    }
    return end_lsn;
  }

  /// Returns how many files of skipped IDs may wait for the archiver, for a fork in segment `lsn`.
  size_t get_skipped_file_limit(Lsn lsn) const {
    const size_t own_count = std::ranges::count_if(ready_files_, [&](const std::string& file) {
      return file.starts_with(own_prefix_) && file.find('.') == std::string::npos;
    });
    if (own_count + waiting_segments_.size() < kMaxSegmentBacklog) return kSkippedTimelineCount;
    return waiting_segments_.empty() || waiting_segments_.front() >= lsn ? 1 : 0;
  }

  /// Includes timelines that are no ancestors: a recovery stops its search at a missing ID. A
  /// standby that follows the archive adopts the last ID that this search finds, and never leaves a
  /// skipped one (rescanLatestTimeLine). So the first skipped ID of a fork waits for all higher
  /// IDs.
  void plan_history_files(Lsn start_lsn) {
    size_t queued_count = 0;
    bool has_pending_successor = ready_files_.contains(get_history_file_name(metadata_.timeline));
    TimelineId id = metadata_.timeline - 1;
    for (const TimelineEnd& ancestor : get_ancestors(metadata_) | std::views::reverse) {
      const Lsn lsn = get_segment_start(ancestor.end_lsn, metadata_.segment_bytes);
      if (lsn < start_lsn) break;
      const size_t max_queued_count = get_skipped_file_limit(lsn);
      for (; id > ancestor.timeline; --id) {
        const std::string name = get_history_file_name(id);
        const bool is_skipped = is_skipped_timeline(metadata_, id);
        // A recovery before the attach has skipped this ID because the archive has its file.
        const bool is_foreign = is_skipped && !has_promoted_ && !listing_.wal_files.contains(name);
        const bool is_archived =
            is_foreign || std::ranges::count(archive_.archived_timelines, id) > 0;
        const bool is_held = is_skipped && !is_archived && !markers_.contains(name) &&
                             (queued_count >= max_queued_count ||
                              (has_pending_successor && !is_skipped_timeline(metadata_, id - 1)));
        if (is_held) {
          plan_.has_inherited_files = true;
          planned_files_.insert(name);
          // An earlier term can have queued it. If it failed, the archiver would try no higher ID.
          if (ready_files_.contains(name)) plan_.commands.push_back("rm -f " + name + ".ready");
        } else if (is_archived || plan_inherited_file(name)) {
          plan_.report.archived_timelines.push_back(id);
          continue;
        }
        queued_count += is_skipped && !is_refused(name);
        has_pending_successor |= is_pending(name);
        add_unarchived_file(name, lsn);
        // A base backup copies only the newest history file.
        if (!listing_.wal_files.contains(name)) {
          plan_.commands.push_back(make_history_file_command(id, get_history_file(metadata_, id)));
        }
      }
    }
    std::ranges::reverse(plan_.report.archived_timelines);
  }

  void add_unarchived_file(const std::string& file, Lsn segment_lsn) {
    if (plan_.unarchived_file.empty()) plan_.unarchived_file = file;
    has_pending_file_ |= is_pending(file);
    unarchived_lsn_ = std::min(unarchived_lsn_, segment_lsn);
  }

  /// A barrier of another timeline is left from an abandoned promotion, or copied by pg_rewind.
  void plan_barrier_removal() {
    for (const std::string& name : listing_.status_files) {
      if (!name.ends_with(".ready") || !is_archive_barrier_name(name)) continue;
      if (has_pending_file_ && name == get_archive_barrier_name(metadata_.timeline)) continue;
      plan_.commands.push_back(make_remove_barrier_command(name));
    }
  }

  /// Returns true if later files wait for the unarchived `file`: the archiver has not tried it, or
  /// tries it again after a success, which can be the end of an outage.
  bool is_pending(const std::string& file) const {
    if (!is_refused(file)) return true;
    const Marker& marker = markers_.at(file);
    return marker.state == kQueued ? !is_failing(file) : is_eager_retry_due(marker);
  }

  bool is_eager_retry_due(const Marker& marker) const {
    return marker.state == kDeferred && listing_.has_succeeded &&
           marker.round_count < kMaxEagerRetryCount;
  }

  bool is_refused(const std::string& file) const {
    return std::ranges::count(plan_.refused_files, file) > 0;
  }

  void plan_segments(Lsn start_lsn, Lsn end_lsn, uint64_t max_queued_bytes) {
    const uint64_t segment_bytes = metadata_.segment_bytes;
    uint64_t queued_bytes = 0;
    for (Lsn lsn = start_lsn; lsn < end_lsn; lsn += segment_bytes) {
      const std::string name = get_segment_name(lsn);
      if (archive_.has_archived_range(lsn, lsn + segment_bytes) || plan_inherited_file(name)) {
        plan_.report.add_archived_range(lsn, lsn + segment_bytes);
        continue;
      }
      if (!listing_.wal_files.contains(name)) {
        if (lsn < archive_.retained_lsn) {
          plan_.report.add_gap(lsn, lsn + segment_bytes);
          continue;
        }
        if (queued_bytes <= max_queued_bytes) plan_.copies.push_back({name, lsn});
      }
      queued_bytes += segment_bytes;
      if (!is_refused(name)) waiting_segments_.push_back(lsn);
      add_unarchived_file(name, lsn);
    }
  }

  /// Returns true if the file is archived.
  bool plan_inherited_file(const std::string& file) {
    plan_.has_inherited_files = true;
    planned_files_.insert(file);
    if (markers_.contains(file)) return advance_file(file);
    if (listing_.wal_files.contains(file)) {
      plan_.commands.push_back(make_queue_command(file, metadata_.timeline));
    }
    return false;
  }

  /// A promotion queues a partial segment, and pg_rewind copies its source's status files.
  void plan_other_files() {
    for (const std::string& file : ready_files_) {
      if (file.starts_with(own_prefix_) || markers_.contains(file) || planned_files_.contains(file))
        continue;
      if (is_known_archived(file)) {
        plan_.commands.push_back(fmt::format(": > {0}.done; rm -f {0}.ready", file));
      } else if (is_failing(file)) {
        set_marker(file, {std::string(kQueued)});
      }
    }
    for (const auto& [file, marker] : markers_) {
      if (planned_files_.contains(file)) continue;
      if (marker.state == kArchived || !listing_.wal_files.contains(file)) {
        plan_.commands.push_back("rm -f " + get_marker_name(file, marker));
      } else if (is_known_archived(file)) {
        abandon_file(file);
      } else {
        plan_.has_inherited_files = true;
        advance_file(file);
      }
    }
  }

  /// For a file of an earlier timeline that this plan does not queue.
  bool is_known_archived(const std::string& file) const {
    return archive_.archived_lsn && !archive_.has_gap() && !file.ends_with(".partial") &&
           !file.ends_with(".backup");
  }

  /// A checkpoint can remove a file just as it is queued, so only FILE.done shows success.
  bool advance_file(const std::string& file) {
    const Marker& marker = markers_.at(file);
    if (marker.state == kArchived) return true;
    const bool is_ready = ready_files_.contains(file);
    if (!is_ready && has_status(file, "done")) {
      set_marker(file, {std::string(kArchived)});
      return true;
    }
    if (!listing_.wal_files.contains(file)) return false;
    if (marker.state == kDeferred || marker.round_count > 0 || is_failing(file)) {
      // A recovery reads neither a partial segment nor a backup history file.
      const bool is_needed = !file.ends_with(".partial") && !file.ends_with(".backup");
      if (is_needed ? is_reset() : marker.round_count >= kMaxEagerRetryCount) {
        return abandon_file(file);
      }
      if (is_needed) plan_.refused_files.push_back(file);
    }
    if (is_eager_retry_due(marker)) {
      set_marker(file, {std::string(kQueued), marker.round_count + 1});
      plan_.commands.push_back(fmt::format(": > {}.ready", file));
    } else if (!is_ready && (marker.state == kQueued || ready_files_.empty())) {
      plan_.commands.push_back(fmt::format(": > {}.ready", file));
    } else if (is_ready && is_failing(file) && ready_files_.size() > 1) {
      if (marker.state == kQueued) set_marker(file, {std::string(kDeferred), marker.round_count});
      plan_.commands.push_back(fmt::format("rm -f {}.ready", file));
    }
    return false;
  }

  /// The operator has a base backup of this timeline, which needs no inherited file.
  bool is_reset() const {
    return archive_.reset_lsn > find_timeline(metadata_, metadata_.timeline)->begin_lsn;
  }

  bool abandon_file(const std::string& file) {
    plan_.commands.push_back(fmt::format(": > {0}.done; rm -f {0}.ready", file));
    set_marker(file, {std::string(kArchived)});
    return true;
  }

  void set_marker(const std::string& file, const Marker& marker) {
    const auto current = markers_.find(file);
    const std::string name = get_marker_name(file, marker);
    plan_.commands.push_back(
        current == markers_.end()
            ? ": > " + name
            : fmt::format("mv {} {}", get_marker_name(file, current->second), name));
  }

  const NodeState& primary_;
  const ClusterMetadata& metadata_;
  const ArchiveListing& listing_;
  const ArchiveState& archive_;
  const bool has_promoted_;
  /// Begins the name of each file of the primary's timeline.
  const std::string own_prefix_;
  const Lsn fork_lsn_;
  std::set<std::string> ready_files_;
  std::map<std::string, Marker> markers_;
  std::set<std::string> planned_files_;
  /// The unarchived inherited segments that the archiver has not refused, in ascending order.
  std::vector<Lsn> waiting_segments_;
  bool has_pending_file_ = false;
  std::optional<Lsn> recorded_lsn_;
  Lsn unarchived_lsn_;
  ArchivePlan plan_;
};

/// Returns a shell command that succeeds only if it has copied `file` from the archive to `path`.
std::string make_read_command(const std::string& restore_command, const std::string& file,
                              const std::string& path) {
  const std::map<char, std::string> values{
      {'f', file}, {'p', path}, {'r', std::string(24, '0')}, {'%', "%"}};
  std::string command;
  for (size_t index = 0; index < restore_command.size(); ++index) {
    const bool is_placeholder =
        restore_command[index] == '%' && values.contains(restore_command[index + 1]);
    command +=
        is_placeholder ? values.at(restore_command[++index]) : restore_command.substr(index, 1);
  }
  return fmt::format(
      R"sh(rm -f {0} && timeout 45 sh -c "$(echo {1} | base64 -d)" </dev/null >/dev/null 2>&1 && )sh"
      "test -s {0}",
      path, encode_base64(command));
}

}  // namespace

std::vector<std::string> plan_archive_reads(const ArchivePlan& plan, TimelineId timeline,
                                            const std::string& restore_command,
                                            const std::string& temporary_path) {
  std::vector<std::string> commands{fmt::format("trap 'rm -f {}' EXIT", temporary_path)};
  for (const std::string& file : plan.refused_files | std::views::take(kMaxReadCount)) {
    // Of the history files below its target, a recovery tests only that they exist.
    const bool is_content_read =
        !file.ends_with(".history") || file == get_history_file_name(timeline);
    commands.push_back(fmt::format(
        "if {0} && {1}; then : > {2}.done; rm -f {2}.ready; fi",
        make_read_command(restore_command, file, temporary_path),
        is_content_read ? fmt::format("cmp -s {} pg_wal/{}", temporary_path, file) : "true",
        "pg_wal/archive_status/" + file));
  }
  const TimelineId first_id = std::max(timeline + 1, plan.report.superseding_timeline);
  for (TimelineId id = first_id; id - first_id < kMaxReadCount; ++id) {
    const std::string file = get_history_file_name(id);
    commands.push_back(
        fmt::format("if {0}; then : > {1}; else rm -f {1}; exit 0; fi",
                    make_read_command(restore_command, file, temporary_path),
                    fmt::format("pg_wal/archive_status/{}{}", kSupersedingPrefix, file)));
  }
  return commands;
}

ArchivePlan plan_archiving(const NodeState& primary, const ArchiveListing& listing,
                           const ArchiveState& archive, uint64_t max_queued_bytes,
                           bool has_promoted) {
  return ArchivePlanner(primary, listing, archive, has_promoted).make_plan(max_queued_bytes);
}

std::string make_queue_command(const std::string& file, TimelineId timeline) {
  return fmt::format("rm -f {0}.done; : > {0}.ready; : > {1}", file,
                     format_marker_name(file, timeline, {std::string(kQueued)}));
}

std::string make_position_command(TimelineId timeline, Lsn lsn) {
  return fmt::format(": > {}{:08X}_{}", kPositionPrefix, timeline, lsn);
}

Lsn get_fork_segment_start(const ClusterMetadata& metadata) {
  return get_segment_start(find_timeline(metadata, metadata.timeline)->begin_lsn,
                           metadata.segment_bytes);
}

}  // namespace walwitness::postgres
