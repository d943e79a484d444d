#include "postgres/disk_probe.h"

#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(900);
constexpr Duration kFlushTimeout = std::chrono::seconds(5);
/// Above the timeout of PrimaryMonitor's check, so that a second connection has failed too.
constexpr Duration kStallTimeout = std::chrono::seconds(13);
constexpr std::string_view kDiskFullState = "53100";
constexpr std::string_view kIoErrorState = "58030";

// The timeout ends a wait for a lock or in the module, but not one for the disk. The insert
// position of an idle server can lie after a page header of up to 40 bytes, which no flush covers.
constexpr std::string_view kProbeQuery = R"(
SET LOCAL statement_timeout = '500ms'; SET LOCAL walwitness.confirm_reads = off;
SELECT set_config('synchronous_commit', 'local', true), pg_current_wal_insert_lsn() - 40,
  pg_export_snapshot())";
constexpr std::string_view kFlushColumn = ", pg_logical_emit_message(true, 'walwitness', '')";

}  // namespace

void DiskProbe::start_probe(PqConnection& connection, Lsn flush_lsn, TimePoint now) {
  if (now - probe_time_ < kProbeInterval) return;
  probe_time_ = now;
  if (!failure_time_) {
    failure_time_ = now;
    failure_ = "a write does not complete";
  }
  const bool is_flushed = flush_lsn >= insert_lsn_;
  std::string query(kProbeQuery);
  if (!is_flushed && now - insert_time_ >= kFlushTimeout) query += kFlushColumn;
  connection.execute(std::move(query), [=, this, &connection](const Result<PqResult>& result) {
    const std::string& sqlstate = connection.get_sqlstate();
    if (!result && (sqlstate == kDiskFullState || sqlstate == kIoErrorState)) {
      failure_ = result.error().message;
      return;
    }
    failure_time_.reset();
    if (!result || !is_flushed) return;
    insert_lsn_ = parse_lsn(result->get_text(0, 1)).value_or(Lsn{});
    insert_time_ = now;
  });
}

std::string DiskProbe::get_problem(TimePoint now) const {
  if (request_time_ && now - *request_time_ >= kStallTimeout) {
    return "a statement on the primary outlasts its timeout, so its disk hangs";
  }
  if (!failure_time_ || now - *failure_time_ < kStallTimeout) return "";
  return "the primary cannot write to its disk: " + failure_;
}

}  // namespace walwitness::postgres
