#include "postgres_control/archive/archive_keeper.h"

#include "base/check.h"
#include "base/logging.h"
#include "controller/reconfiguration/archive_handover.h"
#include "io/base64.h"
#include "postgres_control/archive/archive_barrier.h"
#include "postgres_control/node/server_program.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/timeline_plan.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "protocol/archive_messages.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);
/// While the primary has inherited files.
constexpr Duration kBusyInterval = std::chrono::milliseconds(250);
/// A round lists pg_wal, so large directories are listed less often. The maximum is well below
/// kBarrierLeaseSeconds.
constexpr Duration kIntervalPerFile = std::chrono::microseconds(100);
constexpr Duration kMaxInterval = std::chrono::seconds(60);
/// Between reads of the archive, which can be a remote service.
constexpr Duration kReadInterval = std::chrono::seconds(10);
constexpr Duration kRequestTimeout = std::chrono::seconds(10);
/// Allows for the copy of one segment of the largest size.
constexpr Duration kRoundTimeout = std::chrono::minutes(3);
/// A witness can wait for an hour for a failed host. Later files wait only this long for it.
constexpr Duration kMissingSegmentTimeout = std::chrono::seconds(30);
constexpr uint64_t kMaxRoundCopyBytes = 128 * kMiB;
/// Copies stop at this backlog, because the same one may have filled the old primary's disk.
constexpr uint64_t kMaxQueuedBytes = 8 * kGiB;

/// Statements carry WAL, which does not belong in the server's log or statistics.
constexpr std::string_view kSessionOptions =
    " -c log_statement=none -c log_min_duration_statement=-1 -c log_min_duration_sample=-1 "
    "-c log_transaction_sample_rate=0 -c log_min_error_statement=panic "
    "-c pg_stat_statements.track=none";

/// PostgreSQL removes files with this prefix after a crash.
constexpr std::string_view kTemporaryPrefix = "xlogtemp.walwitness.";

/// The session's callbacks own the round.
class ArchiveRound : public std::enable_shared_from_this<ArchiveRound> {
 public:
  ArchiveRound(NodeSession& session, NodeClient& witnesses, uint64_t round_id,
               Configuration configuration, const StreamStatus& witness, bool may_read_archive,
               TimePoint start_time, AwaitedSegment& awaited_segment,
               Callback<std::optional<Duration>> on_done)
      : session_(session),
        witnesses_(witnesses),
        temporary_path_(fmt::format("pg_wal/{}{}", kTemporaryPrefix, round_id)),
        configuration_(std::move(configuration)),
        archive_(witness.archive),
        commit_lsn_(witness.commit_lsn),
        may_read_archive_(may_read_archive),
        start_time_(start_time),
        awaited_segment_(awaited_segment),
        on_done_(std::move(on_done)) {}

  /// A round is the first request that follows every promotion, also one by a cluster manager.
  void start() {
    session_.run_query("SHOW recovery_end_command", keep_alive([this](const PqResult& result) {
                         if (result.get_text(0, 0) != kRecoveryEndCommand)
                           return read_archive_mode();
                         session_.run_statements({make_reset_statement("recovery_end_command"),
                                                  std::string(kReloadStatement)},
                                                 keep_alive([this] { read_archive_mode(); }));
                       }));
  }

 private:
  template <typename Function>
  struct Continuation {
    std::shared_ptr<ArchiveRound> round;
    Function function;
    void operator()(const auto&... arguments) const { function(arguments...); }
  };
  template <typename Function>
  Continuation<Function> keep_alive(Function function) {
    return {shared_from_this(), std::move(function)};
  }

  void read_archive_mode() {
    session_.run_query(
        "SHOW archive_mode", keep_alive([this](const PqResult& result) {
          is_archiving_ = result.get_text(0, 0) != "off";
          if (!is_archiving_ && !archive_.archived_lsn) return finish(std::nullopt);
          session_.read_state(keep_alive([this](const NodeState& state) { handle_state(state); }));
        }));
  }

  void handle_state(const NodeState& state) {
    state_ = state;
    if (state.is_in_recovery || state.incarnation != configuration_.primary.incarnation) {
      return session_.fail({ErrorCode::kUnavailable, "the node is not the term's primary"});
    }
    if (is_archiving_) {
      return session_.run_query(std::string(get_archive_listing_query()),
                                keep_alive([this](const PqResult& rows) { handle_listing(rows); }));
    }
    // archive_mode changes only with a restart, which starts a new term.
    const bool is_inherited =
        state.metadata.timeline > 1 &&
        get_segment_start(*archive_.archived_lsn, state.metadata.segment_bytes) <=
            get_fork_segment_start(state.metadata);
    if (is_inherited) plan_.report = {.archived_lsn = archive_.archived_lsn, .is_disabled = true};
    send_report([this] { finish(std::nullopt); });
  }

  void handle_listing(const PqResult& rows) {
    const ArchiveListing listing = parse_archive_listing(rows);
    restore_command_ = listing.restore_command;
    min_interval_ = std::min<Duration>(kIntervalPerFile * listing.wal_files.size(), kMaxInterval);
    plan_ = plan_archiving(state_, listing, archive_, kMaxQueuedBytes,
                           get_reserved_timeline(configuration_) != 0);
    // The primary can archive log that it has not sent, and that a promotion then drops.
    plan_.report.truncate(get_segment_start(commit_lsn_, state_.metadata.segment_bytes));
    handle_missing_segment(listing);
    renew_barrier(listing);
    if (listing.archiver_pid && plan_.should_wake_archiver) {
      plan_.commands.push_back(fmt::format("kill -USR1 {}", *listing.archiver_pid));
    }
    Statements statements;
    if (!plan_.commands.empty()) {
      statements.push_back(
          make_program_statement("cd pg_wal/archive_status && sh -e", plan_.commands));
    }
    session_.run_statements(std::move(statements), keep_alive([this] {
                              log_findings();
                              send_report([this] { read_archive(); });
                            }));
  }

  /// The barrier itself can be why an archive_command fails, so it expires during failures once the
  /// primary has every inherited segment. The archiver takes those first in any case.
  void renew_barrier(const ArchiveListing& listing) {
    const std::string barrier = get_archive_barrier_name(state_.metadata.timeline);
    const bool is_failing = !listing.failed_file.empty() && !listing.has_succeeded;
    if (listing.status_files.contains(barrier) && !(is_failing && plan_.copies.empty())) {
      plan_.commands.push_back("touch -c " + barrier);
    }
  }

  void handle_missing_segment(const ArchiveListing& listing) {
    const std::string name = plan_.copies.empty() ? "" : plan_.copies.front().name;
    if (awaited_segment_.name != name) awaited_segment_ = {name, start_time_};
    if (name.empty() || start_time_ - awaited_segment_.first_time < kMissingSegmentTimeout) return;
    plan_.report.missing_file = name;
    const std::string barrier = get_archive_barrier_name(state_.metadata.timeline);
    if (!listing.status_files.contains(barrier)) return;
    plan_.commands.push_back(make_remove_barrier_command(barrier));
    plan_.should_wake_archiver = true;
  }

  void read_archive() {
    if (!may_read_archive_ || restore_command_.empty()) return copy_segment(0);
    const std::vector<std::string> commands =
        plan_archive_reads(plan_, state_.metadata.timeline, restore_command_, temporary_path_);
    session_.run_statements({make_program_statement("sh -e", commands)},
                            keep_alive([this] { copy_segment(0); }));
  }

  void log_findings() const {
    const ArchiveState& report = plan_.report;
    if (report.has_gap() && (report.gap_begin_lsn < archive_.gap_begin_lsn ||
                             report.gap_end_lsn > archive_.gap_end_lsn)) {
      log_error("stream {}: neither {} nor the witness has the unarchived log from {} to {}",
                configuration_.stream, configuration_.primary.name,
                format_lsn(report.gap_begin_lsn), format_lsn(report.gap_end_lsn));
    }
  }

  void send_report(const Task& on_done) {
    const ArchiveState& report = plan_.report;
    if (report.archived_lsn == archive_.archived_lsn && !report.has_gap() &&
        report.archived_ranges == archive_.archived_ranges &&
        report.archived_timelines == archive_.archived_timelines &&
        report.refused_file == archive_.refused_file &&
        report.missing_file == archive_.missing_file &&
        report.superseding_timeline == archive_.superseding_timeline &&
        report.is_disabled == archive_.is_disabled) {
      return on_done();
    }
    call_witness(UpdateArchive{configuration_.stream, configuration_.system_id, configuration_.term,
                               UpdateArchive::Action::kReportProgress, report},
                 [on_done](const EmptyResponse&) { on_done(); });
  }

  template <typename Request>
  void call_witness(const Request& request,
                    const std::function<void(const typename Request::Response&)>& on_response) {
    auto on_result = [this, on_response](const Result<typename Request::Response>& response) {
      response ? on_response(*response) : session_.fail(response.error());
    };
    witnesses_.call(configuration_.witness, request, kRequestTimeout,
                    session_.guard(keep_alive(on_result)));
  }

  void copy_segment(size_t index) {
    if (index == plan_.copies.size() ||
        index * state_.metadata.segment_bytes >= kMaxRoundCopyBytes) {
      return finish(
          std::max(min_interval_, plan_.has_inherited_files ? kBusyInterval : kReportInterval));
    }
    copy_part(index, 0);
  }

  void copy_part(size_t index, uint64_t offset) {
    const SegmentCopy& copy = plan_.copies[index];
    const uint64_t segment_bytes = state_.metadata.segment_bytes;
    const Lsn lsn = copy.begin_lsn + offset;
    const bool is_last = offset + ReadLog::kMaxBytes == segment_bytes;
    std::string program = "base64 -d >> " + temporary_path_;
    if (index == 0 && offset == 0) {
      // Rounds can overlap, so this removes only the files of those that have timed out.
      program = fmt::format("find pg_wal/ -maxdepth 1 -name '{}*' -mmin +5 -delete; {}",
                            kTemporaryPrefix, program);
    }
    if (is_last) {
      // Without a status file, a checkpoint queues the segment instead of removing it.
      program += fmt::format(
          " && test $(wc -c < {0}) = {2} && sync {0} && rm -f pg_wal/archive_status/{1}.done && mv "
          "{0} pg_wal/{1}",
          temporary_path_, copy.name, segment_bytes);
    }
    call_witness(ReadLog{configuration_.stream, configuration_.system_id, configuration_.history,
                         lsn, lsn + ReadLog::kMaxBytes},
                 [=, this](const ReadLogResponse& log) {
                   session_.run_query(make_program_statement(program, {encode_base64(log.data)}),
                                      keep_alive([=, this](const PqResult&) {
                                        is_last ? copy_segment(index + 1)
                                                : copy_part(index, offset + ReadLog::kMaxBytes);
                                      }));
                 });
  }

  void finish(std::optional<Duration> interval) { session_.finish(on_done_, interval); }

  NodeSession& session_;
  NodeClient& witnesses_;
  const std::string temporary_path_;
  const Configuration configuration_;
  const ArchiveState archive_;
  const Lsn commit_lsn_;
  const bool may_read_archive_;
  const TimePoint start_time_;
  AwaitedSegment& awaited_segment_;
  const Callback<std::optional<Duration>> on_done_;
  bool is_archiving_ = false;
  std::string restore_command_;
  Duration min_interval_{};
  NodeState state_;
  ArchivePlan plan_;
};

}  // namespace

void ArchiveKeeper::start_round(const Configuration& configuration, const StreamStatus& witness,
                                Callback<std::optional<Duration>> on_done) {
  PqOptions options = make_admin_options(configuration, configuration.primary.address);
  options.parameters["options"] += kSessionOptions;
  NodeSession& session =
      sessions_.open_session(std::move(options), kRoundTimeout,
                             [on_done](Error error) { on_done(make_error(std::move(error))); });
  const TimePoint now = loop_.get_time();
  std::erase_if(read_times_,
                [&](const auto& entry) { return entry.second + kReadInterval <= now; });
  const bool may_read_archive = read_times_.try_emplace(configuration.stream, now).second;
  std::make_shared<ArchiveRound>(session, witnesses_, loop_.generate_random(), configuration,
                                 witness, may_read_archive, now,
                                 awaited_segments_[configuration.stream], std::move(on_done))
      ->start();
}

Callback<SealResponse> ArchiveKeeper::add_state_to_seal(const Configuration& base,
                                                        const Member& node, Duration timeout,
                                                        Callback<SealResponse> on_done) {
  if (node.name != base.primary.name || !archiving_streams_.contains(base.stream)) return on_done;
  struct Results {
    std::optional<SealResponse> response;
    std::optional<ArchiveState> archive;
  };
  const auto results = std::make_shared<Results>();
  const Task finish_if_complete = [results, on_done] {
    if (!results->response || !results->archive) return;
    results->response->archive = *results->archive;
    on_done(*results->response);
  };
  read_state(base, timeout / 2, [=](const Result<ArchiveState>& state) {
    results->archive = state.value_or(ArchiveState{});
    finish_if_complete();
  });
  return [=](const Result<SealResponse>& response) {
    if (!response) return on_done(response);
    results->response = *response;
    finish_if_complete();
  };
}

void ArchiveKeeper::read_state(const Configuration& configuration, Duration timeout,
                               const Callback<ArchiveState>& on_done) {
  NodeSession& session = sessions_.open_session(
      make_admin_options(configuration, configuration.primary.address), timeout,
      [on_done](Error error) { on_done(make_error(std::move(error))); });
  const ArchiveState recorded{.archived_lsn = kArchivedLsnField.get_value(configuration)};
  const bool has_promoted = get_reserved_timeline(configuration) != 0;
  auto on_state = [=, &session](const NodeState& state) {
    if (state.is_in_recovery) return session.finish(on_done, ArchiveState{});
    session.run_query(std::string(get_archive_listing_query()), [=, &session](const auto& rows) {
      session.finish(
          on_done,
          plan_archiving(state, parse_archive_listing(rows), recorded, 0, has_promoted).report);
    });
  };
  session.run_query("SHOW archive_mode", [=, &session](const PqResult& result) {
    if (result.get_text(0, 0) == "off") return session.finish(on_done, ArchiveState{});
    session.read_state(on_state);
  });
}

}  // namespace walwitness::postgres
