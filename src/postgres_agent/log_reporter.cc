#include "postgres_agent/log_reporter.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "io/local_files.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "postgres_control/rejoin/local_wal.h"
#include "postgres_control/rejoin/rejoin.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr Duration kCheckInterval = std::chrono::seconds(2);
constexpr Duration kRescanDelay = std::chrono::seconds(8);
constexpr Duration kWitnessTimeout = std::chrono::seconds(1);

/// Returns 0 if there is no history file.
TimelineId find_newest_timeline(const filesystem::path& wal_directory) {
  TimelineId newest = 0;
  for (const auto& entry : filesystem::directory_iterator(wal_directory)) {
    const std::string name = entry.path().filename();
    const auto timeline = static_cast<TimelineId>(std::strtoul(name.c_str(), nullptr, /*base=*/16));
    if (name == get_history_file_name(timeline)) newest = std::max(newest, timeline);
  }
  return newest;
}

}  // namespace

LogReporter::LogReporter(ClusterClient& client, DataDirectory directory, std::string node)
    : client_(client),
      directory_(std::move(directory)),
      node_(std::move(node)),
      witnesses_(client.get_loop(), {}) {}

void LogReporter::update_log_report(const Configuration& active) {
  if (!find_member(active.replicas, node_) || client_.get_loop().get_time() < next_check_time_) {
    return;
  }
  const Result<LogReport> report = query_witnesses(active);
  next_check_time_ = client_.get_loop().get_time() + kCheckInterval;
  if (!report || *report == published_report_) return;
  const Result<bool> has_later_log = has_log_after(active, report->end_lsn);
  if (has_later_log.value_or(true)) {
    next_check_time_ += kRescanDelay;
    return log_warning("node {} may have log above lsn={}, which its log hosts lack: {}", node_,
                       format_lsn(report->end_lsn),
                       has_later_log ? "pg_wal has a later record" : has_later_log.error().message);
  }
  const Status status = client_.edit_node_record(node_, [&](NodeRecord& record) {
    return std::exchange(record.log_report, *report) != *report;
  });
  if (status) published_report_ = *report;
}

/// Fails unless every witness answers, and one has restarted.
Result<LogReport> LogReporter::query_witnesses(const Configuration& active) {
  if (active.history.empty()) return make_error(ErrorCode::kNotFound, "no term is active");
  LogReport report{.term = active.term, .end_lsn = active.history.back().start_lsn};
  bool has_restart = false;
  for (const Member& witness : list_witnesses(active)) {
    ASSIGN_OR_RETURN(const HostStatus host, client_.wait_for_result<HostStatus>([&](auto on_done) {
      witnesses_.get_host_status(witness, active.stream, kWitnessTimeout, std::move(on_done));
    }));
    const StreamStatus status = host.streams.empty() ? StreamStatus{} : host.streams.front();
    report.witness_incarnations.push_back(status.incarnation.value);
    has_restart |= status.incarnation != witness.incarnation;
    if (status.term == active.term) report.end_lsn = std::max(report.end_lsn, status.flush_lsn);
  }
  if (has_restart) return report;
  return make_error(ErrorCode::kNotFound, "no witness has restarted");
}

Result<bool> LogReporter::has_log_after(const Configuration& active, Lsn lsn) const {
  if (directory_.is_empty() || is_rejoin_incomplete(directory_)) return false;
  const filesystem::path wal_directory = directory_.get_path() / "pg_wal";
  ASSIGN_OR_RETURN(ControlData data, directory_.read_control_data());
  ClusterMetadata& node = data.metadata;
  if (const TimelineId timeline = find_newest_timeline(wal_directory); timeline > node.timeline) {
    node.timeline = timeline;
    ASSIGN_OR_RETURN(node.history_files[timeline],
                     read_file(wal_directory / get_history_file_name(timeline)));
    RETURN_IF_ERROR(validate_metadata(node));
  }
  // A node that has not followed the last promotion has received no commit since.
  if (node.system_id != active.system_id || node.timeline < get_reserved_timeline(active)) {
    return false;
  }
  ASSIGN_OR_RETURN(const bool has_record, has_record_after(wal_directory, node, lsn));
  // A restartpoint can have removed the segment of `lsn`, also during that scan.
  ASSIGN_OR_RETURN(const ControlData later_data, directory_.read_control_data());
  return has_record || later_data.checkpoint_lsn >= lsn;
}

}  // namespace walwitness::postgres
